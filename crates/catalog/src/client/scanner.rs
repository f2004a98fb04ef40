//! Goes through all the records of one kind, a page at a time.
//!
//! Each `age` here is by the range's own clock. At least that much time has really passed, whatever
//! any wall clock says.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use keelhaul_model::chunk::{Layout, Owner, UploadId};
use keelhaul_model::cluster::{DateSpan, KeySpan};
use keelhaul_model::{Stamp, Version};

use super::router::{Bounds, Router, Scan};
use crate::format::decode;
use crate::format::guard::Guard;
use crate::format::keys::{self, Space};
use crate::format::records::{GarbageRecord, Multipart, Progress};
use crate::map::routes::Range;
use crate::transport::Sieve;
use crate::{Object, Referrer, Result};

/// A pass waits a round trip for each page. The shard bounds a page's bytes.
const PAGE_ROWS: usize = 1024;
/// Few of these are sent, and each request carries the sieve.
const SIFTED_ROWS: usize = 4096;

/// What is left of a scan. The default is all of the catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    from: Vec<u8>,
    until: Option<Vec<u8>>,
}

impl From<KeySpan> for Cursor {
    fn from(KeySpan { from, until }: KeySpan) -> Self {
        Self { from, until }
    }
}

impl From<Cursor> for KeySpan {
    fn from(Cursor { from, until }: Cursor) -> Self {
        Self { from, until }
    }
}

/// Part of a scan. It may be empty without being the last.
#[derive(Clone, Debug)]
pub struct Page<T> {
    /// What was found.
    pub items: Vec<T>,
    /// Where to go on, unless this was the end.
    pub next: Option<Cursor>,
}

/// The chunks that one record keeps alive.
#[derive(Clone, Debug)]
pub struct Reference {
    /// The name that they belong to.
    pub owner: Owner,
    /// The chunks.
    pub layout: Layout,
}

/// Chunks that are probably no longer needed.
#[derive(Clone, Debug)]
pub struct Garbage {
    /// The name that they were written for.
    pub owner: Owner,
    /// How long ago the note was made.
    pub age: Duration,
    /// The candidates. A version has none if a shared layout owns its chunks.
    pub layout: Layout,
    /// The replaced or deleted version that they belong to, which downloads may still be reading.
    pub version: Option<Version>,
    /// It was made by [`Collector::suspect`](crate::Collector::suspect), so its upload may be alive.
    pub is_suspect: bool,
    pub(super) result: Option<Version>,
    pub(super) brief: bool,
    pub(super) is_sharing: bool,
    pub(super) key: Bytes,
    /// Where it was found.
    pub(super) range: Arc<Range>,
}

/// An upload that has a checkpoint.
#[derive(Clone, Debug)]
pub struct Unfinished {
    /// The name that it is for.
    pub owner: Owner,
    /// How long ago it last made progress, or was resumed.
    pub age: Duration,
    /// What it has saved.
    pub layout: Layout,
    /// The name's position, and then the digest of the idempotency key.
    pub(super) position: Bytes,
    pub(super) holder: UploadId,
    pub(super) stamp_ms: Stamp,
}

/// Where a multipart upload stands.
#[derive(Clone, Debug)]
pub struct MultipartState {
    /// The name that it is for.
    pub owner: Owner,
    /// Its id.
    pub id: UploadId,
    /// How long ago a part last made progress.
    pub age: Duration,
    /// It stands in for a put, and so should last no longer than a checkpoint.
    pub for_put: bool,
    /// It has been completed or aborted, and has only to be cleared.
    pub has_ended: bool,
    /// Its bucket's, when it began.
    pub generation: u64,
    pub(super) stamp_ms: Stamp,
}

/// Scans the catalog for the keeper. Get it from [`Catalog::scanner`](crate::Catalog::scanner).
#[derive(Clone, Copy)]
pub struct Scanner<'a>(pub(super) &'a Router);

impl Scanner<'_> {
    /// Divides a scan by key ranges, so that the shards can work on it side by side.
    pub async fn cursors(self) -> Result<Vec<Cursor>> {
        let routes = self.0.maps.routes(&mut self.0.retry()).await?;
        let ranges = routes.ranges.iter();
        Ok(ranges.map(|it| Cursor { from: it.start.to_vec(), until: it.end.clone() }).collect())
    }

    /// The dates of which some range refuses keys or uploads, in no order.
    pub async fn refused_dates(self) -> Result<Vec<DateSpan>> {
        let (maps, retry) = (&self.0.maps, &mut self.0.retry());
        let routes = maps.routes(retry).await?;
        // A range that is moving has its guard in one shard or the other, and the next call finds it.
        let read = async |range: &Range| {
            range.shard.get::<Guard>(range.guard_key.clone(), &mut self.0.retry()).await
        };
        let ranges = routes.ranges.iter().chain([&maps.root]);
        let guards = try_join_all(ranges.map(|range| read(range))).await?;
        Ok(guards.into_iter().flatten().flat_map(Guard::refused_dates).collect())
    }

    /// The live objects of all buckets.
    pub async fn objects(self, cursor: &Cursor) -> Result<Page<(Owner, Object)>> {
        self.page(Space::Object, cursor, |_, owner, _, value| Ok((owner, Object::decode(value)?)))
            .await
    }

    /// The chunks that records of one kind list. To miss none, scan [`Referrer::ALL`] in order.
    pub async fn references(self, referrer: Referrer, cursor: &Cursor) -> Result<Page<Reference>> {
        let parse = |_: &Scan, owner, _: &Bytes, value: &Bytes| {
            Ok(Reference { owner, layout: referrer.layout(value)? })
        };
        self.page(referrer.space(), cursor, parse).await
    }

    /// Those of the [references](Self::references) that pass `sieve`. The shard leaves out the others.
    pub async fn references_through(
        self,
        sieve: &Sieve,
        referrer: Referrer,
        Cursor { from, until }: &Cursor,
    ) -> Result<Page<Reference>> {
        let (space, limit) = (referrer.space(), SIFTED_ROWS);
        let bounds = Bounds { space, from, until: until.as_deref(), limit };
        let scan = self.0.sift(bounds, Some(sieve), &mut self.0.retry()).await?;
        let parse = |(at, value): &(Bytes, Bytes)| {
            Ok(Reference { owner: keys::owner_at(at)?, layout: referrer.layout(value)? })
        };
        let next = scan.next.map(|from| Cursor { from, until: until.clone() });
        Ok(Page { items: scan.rows.iter().map(parse).collect::<Result<_>>()?, next })
    }

    /// The garbage notes.
    pub async fn garbage(self, cursor: &Cursor) -> Result<Page<Garbage>> {
        let parse = |scan: &Scan, owner, position: &Bytes, value: &Bytes| {
            let GarbageRecord { stamp_ms, layout, info, result, brief, suspect, shared, .. } =
                decode(value)?;
            Ok(Garbage {
                owner,
                age: scan.age(stamp_ms),
                layout: if shared.is_some() { Layout::default() } else { layout },
                is_sharing: shared.is_some(),
                version: info.map(|info| Version(info.version)),
                is_suspect: suspect,
                result: result.map(Version),
                brief,
                key: Space::Garbage.key(position),
                range: scan.range.clone(),
            })
        };
        self.page(Space::Garbage, cursor, parse).await
    }

    /// The checkpoints.
    pub async fn checkpoints(self, cursor: &Cursor) -> Result<Page<Unfinished>> {
        let parse = |scan: &Scan, owner, position: &Bytes, value: &Bytes| {
            let Progress { stamp_ms, layout, holder, .. } = decode(value)?;
            let (age, position) = (scan.age(stamp_ms), position.clone());
            Ok(Unfinished { owner, age, layout, position, holder, stamp_ms })
        };
        self.page(Space::Checkpoint, cursor, parse).await
    }

    /// The multipart uploads.
    pub async fn multiparts(self, cursor: &Cursor) -> Result<Page<MultipartState>> {
        let parse = |scan: &Scan, owner, _: &Bytes, value: &Bytes| {
            let Multipart { id, stamp_ms, for_put, used, generation, .. } = decode(value)?;
            let (age, has_ended) = (scan.age(stamp_ms), used.is_some());
            Ok(MultipartState { owner, id, age, for_put, has_ended, generation, stamp_ms })
        };
        self.page(Space::Multipart, cursor, parse).await
    }

    async fn page<T>(
        self,
        space: Space,
        cursor: &Cursor,
        parse: impl Fn(&Scan, Owner, &Bytes, &Bytes) -> Result<T>,
    ) -> Result<Page<T>> {
        let (scan, next) = self.rows(space, cursor).await?;
        let items =
            scan.rows.iter().map(|(at, value)| parse(&scan, keys::owner_at(at)?, at, value));
        Ok(Page { items: items.collect::<Result<_>>()?, next })
    }

    /// A page of rows, and where to go on.
    pub(super) async fn rows(
        self,
        space: Space,
        cursor: &Cursor,
    ) -> Result<(Scan, Option<Cursor>)> {
        let Cursor { from, until } = cursor;
        let bounds = Bounds { space, from, until: until.as_deref(), limit: PAGE_ROWS };
        let mut scan = self.0.scan(bounds, &mut self.0.retry()).await?;
        let next = scan.next.take().map(|from| Cursor { from, until: until.clone() });
        Ok((scan, next))
    }
}
