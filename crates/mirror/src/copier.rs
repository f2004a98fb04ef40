//! Brings one name up to date.
//!
//! It looks at the destination first and at the source second, and writes only if the destination has
//! not changed since. So of two writes that succeed, the later one has read the source later.

use keelhaul_client::{
    ChangeKind, Client, CompleteOptions, Condition, DeleteOptions, ErrorKind, Metadata, NameState,
    ObjectInfo, ObjectSource, PutOptions, SetOptions, Tag,
};
use keelhaul_model::limits::SMALL_BYTES;
use tokio::time::Instant;

use crate::clearance::{Clearance, Sighting};
use crate::echoes::Echoes;
use crate::error::{Error, Result};
use crate::lanes::{LARGE_BYTES, Lanes};
use crate::mark::{End, Marks, labels};
use crate::metrics::Metrics;
use crate::route::Route;

/// What else may be on its way to a name at the destination, from a mirror that is paused or dead.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rivals {
    /// Nothing that this look has to stop.
    None,
    /// This version of the source's, or with `None`, a delete.
    Only(Option<u64>),
    Any,
}

pub(crate) struct Copier {
    pub(crate) source: Client,
    pub(crate) dest: Client,
    pub(crate) route: Route,
    pub(crate) metrics: Metrics,
    pub(crate) lanes: Lanes,
    pub(crate) echoes: Echoes,
    pub(crate) clearance: Clearance,
    pub(crate) source_origin: u64,
    pub(crate) dest_origins: Vec<u64>,
    /// As in the place.
    pub(crate) adopted_ms: u64,
    pub(crate) adopted_below: u64,
    /// The version that a recovery gave the destination's objects, unless they have all been read since.
    pub(crate) unread_version: Option<u64>,
    /// Any copy may have lost its bytes.
    pub(crate) has_losses: bool,
}

/// A name in full, at the source and at the destination.
struct Pair {
    from: String,
    to: String,
}

/// What a probe has shown of a name.
#[derive(Clone, Copy)]
struct Seen {
    /// It holds until the name is written.
    unchanged: Condition,
    /// Its next version follows this one.
    last: u64,
    undo_number: u64,
}

async fn probe(
    client: &Client,
    bucket: &str,
    name: &str,
) -> keelhaul_client::Result<(Option<ObjectInfo>, Seen)> {
    let NameState { object, unchanged, last, undo_number } =
        client.name_state(bucket, name).await?;
    Ok((object, Seen { unchanged, last, undo_number }))
}

impl Copier {
    fn marks<'a>(&'a self, pair: &'a Pair) -> Marks<'a> {
        let Route { source, dest, .. } = &self.route;
        Marks {
            from: End {
                bucket: &source.bucket,
                name: &pair.from,
                origins: std::slice::from_ref(&self.source_origin),
            },
            to: End { bucket: &dest.bucket, name: &pair.to, origins: &self.dest_origins },
        }
    }

    /// Gives `name` a state that the source has had since this call. `size` is what it is likely to have.
    pub(crate) async fn update(
        &self,
        name: &str,
        size: u64,
        rivals: Rivals,
        sighting: Option<Sighting>,
    ) -> Result<()> {
        let _turn = self.lanes.enter(size).await;
        let pair = self.pair(name);
        // A folder's own marker has no name at the top of a bucket.
        if pair.to.is_empty() || pair.from.is_empty() {
            return Ok(());
        }
        let mut most_at_once = LARGE_BYTES;
        loop {
            // Boxed, so that the many names which wait do not carry room for it.
            match Box::pin(self.attempt(&pair, size, rivals, sighting, most_at_once)).await {
                Err(Error::Dest(error)) if error.cause_kind() == ErrorKind::ConditionFailed => {
                    // It may fail each time, so the bytes now go ahead of the condition.
                    most_at_once = SMALL_BYTES;
                }
                result => return result,
            }
        }
    }

    /// The same, after a change at the destination. A name that the source lacks is none of its writes.
    pub(crate) async fn restore(&self, name: &str) -> Result<()> {
        let turn = self.lanes.enter(0).await;
        let Some(wanted) = Box::pin(self.head(&self.pair(name))).await? else { return Ok(()) };
        drop(turn);
        self.update(name, wanted.size, Rivals::None, None).await
    }

    fn pair(&self, name: &str) -> Pair {
        Pair { from: self.route.source.full_name(name), to: self.route.dest.full_name(name) }
    }

    async fn attempt(
        &self,
        pair: &Pair,
        size: u64,
        rivals: Rivals,
        sighting: Option<Sighting>,
        most_at_once: u64,
    ) -> Result<()> {
        let probed = probe(&self.dest, &self.route.dest.bucket, &pair.to).await;
        let (found, seen) = probed.map_err(Error::Dest)?;
        // A get saves a round trip if the bytes are needed, and wastes the link if they are not.
        let is_small_change = size <= SMALL_BYTES && rivals != Rivals::None;
        let is_new = is_small_change
            || (size <= LARGE_BYTES && found.as_ref().is_none_or(|it| it.size != size));
        let body = if is_new { if_found(self.open(pair, None).await)? } else { None };
        let wanted = if is_new {
            body.as_ref().map(|it| it.info().clone())
        } else {
            self.head(pair).await?
        };
        self.expect_same_source().await?;
        self.metrics.compared.inc();

        // Even if the two agree, a rival could land later, with nobody left to put that right.
        let version = wanted.as_ref().map(|it| it.version);
        let known = sighting.filter(|it| it.version == version).map_or(Instant::now(), |it| it.at);
        let must_fence = rivals != Rivals::None && rivals != Rivals::Only(version);
        let content = |it: &ObjectInfo| (it.size, it.checksum, labels(it));
        if let Some(found) = &found
            && wanted.as_ref().map_or(self.route.deletes, |it| content(it) != content(found))
        {
            self.account_for(pair, (found, seen), version).await?;
        }
        match (wanted, found) {
            // A rival that sends a copy again, after a delete at the destination, has no put in the source's feed.
            (None, found) if self.route.deletes && (found.is_some() || rivals != Rivals::None) => {
                self.await_clearance(pair, known).await?;
                self.delete(pair, seen).await
            }
            (None, _) => Ok(()),
            (Some(wanted), Some(found))
                if (wanted.size, wanted.checksum) == (found.size, found.checksum)
                    && (Some(found.version) != self.unread_version && !self.has_losses
                        || self.can_be_read(pair).await) =>
            {
                if labels(&wanted) != labels(&found)
                    || is_rewrite(self.marks(pair), &wanted, &found)
                {
                    let tag = self.marks(pair).tag_for(&wanted, seen.last);
                    self.await_clearance(pair, known).await?;
                    self.set(pair, seen, relabelling(&wanted, tag)).await?;
                    self.metrics.copied.inc();
                } else if must_fence {
                    let renumber = SetOptions { in_place: true, ..SetOptions::default() };
                    self.set(pair, seen, renumber).await?;
                }
                Ok(())
            }
            (Some(wanted), _) => {
                self.await_clearance(pair, known).await?;
                let body = match body {
                    Some(body) => body,
                    None => self.open(pair, version).await.map_err(Error::Source)?,
                };
                match wanted.size <= most_at_once {
                    true => self.put(pair, seen, body).await?,
                    false => Box::pin(self.put_in_parts(pair, seen, body)).await?,
                }
                self.metrics.copied.inc();
                self.metrics.copied_bytes.inc_by(wanted.size);
                Ok(())
            }
        }
    }

    /// Returns once the saved place covers what was `known` of the name by that time.
    async fn await_clearance(&self, pair: &Pair, known: Instant) -> Result<()> {
        if self.clearance.covers(known, None).await {
            return Ok(());
        }
        let shard = self.source.shard_of(&self.route.source.bucket, &pair.from).await;
        let shard = shard.map_err(Error::Source)?;
        // The name may only just have been moved to that shard.
        match self.clearance.covers(Instant::now(), Some(shard)).await {
            true => Ok(()),
            false => Err(Error::ShardIsDown),
        }
    }

    /// Fails unless `found` may be replaced by this version of the source's, or with `None`, removed.
    async fn account_for(
        &self,
        pair: &Pair,
        (found, seen): (&ObjectInfo, Seen),
        by: Option<u64>,
    ) -> Result<()> {
        // The date speaks for the time after a recovery, when the destination gives no numbers.
        if seen.undo_number < self.adopted_below && found.modified_ms <= self.adopted_ms {
            return Ok(());
        } else if found.past.as_ref().is_some_and(|it| !it.absences.is_empty()) {
            // Someone has put it back, by removing the version or the delete marker that had replaced it.
            return Err(Error::NotACopy);
        }
        let original = self.marks(pair).original_of(found).ok_or(Error::NotACopy)?;
        let is_later = match by {
            Some(version) => version > original,
            None => {
                let probed = probe(&self.source, &self.route.source.bucket, &pair.from).await;
                probed.map_err(Error::Source)?.1.last >= original
            }
        };
        if is_later { Ok(()) } else { Err(Error::SourceWentBack) }
    }

    /// A recovery can bring back a record whose bytes have been freed. If this errs, they are only sent again.
    async fn can_be_read(&self, pair: &Pair) -> bool {
        let read = async {
            let mut download = self
                .dest
                .uncached()
                .get(&self.route.dest.bucket, &pair.to, Default::default())
                .await?;
            while download.next().await?.is_some() {}
            keelhaul_client::Result::<()>::Ok(())
        };
        Box::pin(read).await.is_ok()
    }

    /// A recovery gives old bytes new versions, which must not replace what the source has lost.
    pub(crate) async fn expect_same_source(&self) -> Result<()> {
        let origin = self.source.origin().await.map_err(Error::Source)?;
        if origin == self.source_origin { Ok(()) } else { Err(Error::SourceWentBack) }
    }

    async fn head(&self, pair: &Pair) -> Result<Option<ObjectInfo>> {
        if_found(self.source.head(&self.route.source.bucket, &pair.from, None).await)
    }

    async fn open(
        &self,
        pair: &Pair,
        version: Option<u64>,
    ) -> keelhaul_client::Result<ObjectSource> {
        ObjectSource::open(&self.source, &self.route.source.bucket, &pair.from, version).await
    }

    async fn delete(&self, pair: &Pair, seen: Seen) -> Result<()> {
        let options = DeleteOptions { condition: Some(seen.unchanged), ..DeleteOptions::default() };
        self.echoes.expect(&pair.to, ChangeKind::Delete, seen.last);
        let deleted = self.dest.delete(&self.route.dest.bucket, &pair.to, options).await;
        self.metrics.deleted.inc_by(deleted.map_err(Error::Dest)?.is_some().into());
        Ok(())
    }

    async fn set(&self, pair: &Pair, seen: Seen, options: SetOptions) -> Result<()> {
        let options = SetOptions { condition: Some(seen.unchanged), ..options };
        self.dest
            .set(&self.route.dest.bucket, &pair.to, options)
            .await
            .map(drop)
            .map_err(Error::Dest)
    }

    async fn put(&self, pair: &Pair, seen: Seen, body: ObjectSource) -> Result<()> {
        let (metadata, tag) =
            (labels(body.info()).0, self.marks(pair).tag_for(body.info(), seen.last));
        let body = body.with_tag(tag);
        let options =
            PutOptions { condition: Some(seen.unchanged), metadata, ..PutOptions::default() };
        self.echoes.expect(&pair.to, ChangeKind::Put, seen.last + 1);
        let written = self.dest.put(&self.route.dest.bucket, &pair.to, body, options).await;
        written.map(drop).map_err(Error::Dest)
    }

    /// An absent name's condition can become false through other names' deletes. In the hours that a
    /// large object may take it surely would, so the look is repeated without the bytes.
    async fn put_in_parts(&self, pair: &Pair, mut seen: Seen, opened: ObjectSource) -> Result<()> {
        // Each part has a download of its own, and a clone has none.
        let (bucket, body) = (&self.route.dest.bucket, opened.clone());
        drop(opened);
        let (upload, parts) =
            self.dest.stage(bucket, &pair.to, &body).await.map_err(Error::Dest)?;
        loop {
            let (metadata, tag) = (
                Some(labels(body.info()).0),
                Some(self.marks(pair).tag_for(body.info(), seen.last)),
            );
            let options = CompleteOptions {
                condition: Some(seen.unchanged),
                metadata,
                tag,
                ..CompleteOptions::default()
            };
            let refusal = match upload.complete(&parts, options).await {
                Err(error) if error.kind() == ErrorKind::ConditionFailed => error,
                result => return result.map(drop).map_err(Error::Dest),
            };
            let found;
            (found, seen) = probe(&self.dest, bucket, &pair.to).await.map_err(Error::Dest)?;
            if found.is_some()
                || self.head(pair).await?.is_none_or(|it| it.version != body.info().version)
            {
                // If this fails, the upload expires in a few minutes.
                _ = upload.abort(None).await;
                return Err(Error::Dest(refusal));
            }
        }
    }
}

/// Whether the source's object has been written again since `found` was. Expiry and retention count from then.
fn is_rewrite(marks: Marks<'_>, wanted: &ObjectInfo, found: &ObjectInfo) -> bool {
    wanted.modified_ms > found.modified_ms
        && marks.original_of(found) != Some(wanted.version)
        && marks.back().original_of(wanted) != Some(found.version)
}

fn if_found<T>(read: keelhaul_client::Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some).map_err(Error::Source),
    }
}

fn relabelling(wanted: &ObjectInfo, tag: Tag) -> SetOptions {
    let Metadata { content_type, attributes } = labels(wanted).0;
    SetOptions {
        clear: true,
        content_type: Some(content_type),
        attributes: attributes.iter().map(|(name, value)| (name.into(), value.into())).collect(),
        tag: Some(tag),
        ..SetOptions::default()
    }
}
