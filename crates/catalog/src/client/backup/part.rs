//! Reads one range's rows from a copy of its shard, as a backup has them.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::chunk::Owner;
use keelhaul_model::{BucketId, Stamp};
use tokio::sync::mpsc;

use super::error::BackupError;
use super::file::{Row, Writer};
use super::versions::VersionRows;
use super::work::{BATCH_ROWS, Progress};
use crate::client::history::History;
use crate::evaluate::Clock;
use crate::format::guard::Guard;
use crate::format::keys::{self, Space};
use crate::format::records::{Bucket, BucketState, Counter, Receipt};
use crate::format::{self, decode};
use crate::transport::Query;
use crate::transport::recovery::{Contents, Visit};
use crate::transport::remote::protocol::{self, Found};

/// The positions that one member has.
#[derive(Clone)]
pub(super) struct Part {
    pub(super) member: Visit,
    pub(super) start: Bytes,
    pub(super) end: Option<Bytes>,
    pub(super) guard: Guard,
    pub(super) standing: Standing,
}

/// What became of a range on one shard, as of its guard's epoch. The better ones come later.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// It had been copied there, and the last writes at its source were still to come.
    Arriving,
    GivenUp,
    Kept,
}

/// Takes the rows that have been read.
#[derive(Clone)]
pub(super) enum Pages {
    /// To the file.
    Encoded(mpsc::Sender<Writer<Vec<u8>>>),
    /// To a courier.
    Rows(mpsc::Sender<Vec<Row>>),
}

impl Pages {
    /// If the other end has failed, that ends the reading.
    pub(super) async fn send(&self, rows: Vec<Row>) -> Result<(), BackupError> {
        match self {
            Self::Encoded(pages) => {
                let mut writer = Writer::aside();
                writer.add_all(rows)?;
                let _ = pages.send(writer).await;
            }
            Self::Rows(pages) => drop(pages.send(rows).await),
        }
        Ok(())
    }
}

impl Part {
    pub(super) fn whole(member: &Visit) -> Self {
        Self {
            member: member.clone(),
            start: Bytes::new(),
            end: None,
            guard: Guard::default(),
            standing: Standing::Kept,
        }
    }

    pub(super) fn of(store: Visit, Contents { start, end, guard, .. }: Contents) -> Self {
        Self { start, end, guard, ..Self::whole(&store) }
    }

    pub(super) fn contents(&self, store: u64) -> Contents {
        Contents {
            store,
            start: self.start.clone(),
            end: self.end.clone(),
            guard: self.guard.clone(),
        }
    }

    /// All that is keyed by position, and that a new generation keeps.
    pub(super) async fn copy_all(
        &self,
        pages: &Pages,
        progress: &Progress,
    ) -> Result<(), BackupError> {
        self.copy_versions(pages, progress).await?;
        self.copy(Space::Receipt, pages).await?;
        self.copy(Space::OldReceipt, pages).await
    }

    fn age(&self, page: &Found, stamp_ms: Stamp) -> Duration {
        self.guard.age(Clock { now_ms: page.clock_ms, period_ms: 0 }, stamp_ms)
    }

    /// Cut at the start of each partition.
    pub(super) fn by_partition(&self, partitions: u32) -> impl Iterator<Item = Self> {
        let cuts = (0..partitions).map(|it| Bytes::from(vec![it as u8]));
        let cuts =
            cuts.filter(|it| *it > self.start && self.end.as_ref().is_none_or(|end| it < end));
        let ends = cuts.clone().map(Some).chain([self.end.clone()]);
        let starts = [self.start.clone()].into_iter().chain(cuts);
        starts.zip(ends).map(|(start, end)| Self { start, end, ..self.clone() })
    }

    pub(super) async fn copy(&self, space: Space, pages: &Pages) -> Result<(), BackupError> {
        let (mut next, saved) = (
            Some(space.key(&self.start)),
            if space == Space::OldReceipt { Space::Receipt } else { space },
        );
        while let Some(from) = next {
            let (mut page, mut rows) = (self.page(space, from, 4 * BATCH_ROWS).await?, Vec::new());
            for protocol::Row { key, value } in std::mem::take(&mut page.rows) {
                let receipt =
                    (saved == Space::Receipt).then(|| decode::<Receipt>(&value)).transpose()?;
                let age_ms =
                    receipt.map_or(0, |it| self.age(&page, it.stamp_ms).as_millis() as u64);
                rows.push(Row { key: saved.key(&key[1..]), value, age_ms });
            }
            pages.send(rows).await?;
            next = page.next;
        }
        Ok(())
    }

    /// Copies the states of those `buckets` that have versioning here, unless it was an earlier generation's.
    pub(super) async fn copy_versioning(
        &self,
        buckets: &[Bucket],
        pages: &Pages,
    ) -> Result<(), BackupError> {
        for buckets in buckets.chunks(BATCH_ROWS / 8) {
            let keys_of = |it: &Bucket| {
                [keys::bucket_state(&self.start, it.id), keys::generation(&self.start, it.id)]
            };
            let query = Query::keys(buckets.iter().flat_map(keys_of));
            let found = self.member.read(query).await.map_err(BackupError::Member)?;
            let mut rows = Vec::new();
            for (bucket, [state, generation]) in buckets.iter().zip(found.values.as_chunks().0) {
                let state: BucketState = format::decode_value(&state.bytes)?.unwrap_or_default();
                let generation: Counter =
                    format::decode_value(&generation.bytes)?.unwrap_or_default();
                if state.versioning.is_some() && generation.value >= bucket.generation {
                    let (key, value) =
                        (keys::bucket_state(&self.start, bucket.id), format::encode(&state));
                    rows.push(Row { key, value, age_ms: 0 });
                }
            }
            pages.send(rows).await?;
        }
        Ok(())
    }

    async fn copy_versions(&self, pages: &Pages, progress: &Progress) -> Result<(), BackupError> {
        let (mut history, mut rows) = (History::default(), VersionRows::default());
        let rows_of = |page: &Found| {
            page.rows.iter().map(|it| (it.key.slice(1..), it.value.clone())).collect()
        };
        let next_of = |page: &Found| page.next.as_ref().map(|key| key.slice(1..));
        let mut next = Some(self.start.clone());
        while let Some(from) = next {
            let objects =
                self.page(Space::Object, Space::Object.key(&from), 4 * BATCH_ROWS).await?;
            let end = next_of(&objects).or_else(|| self.end.clone());
            let kept =
                self.page_until(Space::Kept, Space::Kept.key(&from), end, 4 * BATCH_ROWS).await?;
            let versions =
                history.join(rows_of(&objects), rows_of(&kept), next_of(&kept).as_deref(), 0)?;
            let (page, count) = rows.of_all(versions, |it| self.age(&kept, it));
            progress.add(count);
            pages.send(page).await?;
            next = next_of(&kept).or_else(|| next_of(&objects));
        }
        Ok(())
    }

    pub(super) async fn page(
        &self,
        space: Space,
        from: Bytes,
        rows: usize,
    ) -> Result<Found, BackupError> {
        self.page_until(space, from, self.end.clone(), rows).await
    }

    async fn page_until(
        &self,
        space: Space,
        from: Bytes,
        end: Option<Bytes>,
        rows: usize,
    ) -> Result<Found, BackupError> {
        let end = end.map_or(space.end(), |end| space.key(&end));
        let mut query = Query::span(from, end, Some(rows as u32));
        query.span.iter_mut().for_each(|span| span.max_bytes = Some(1 << 20));
        self.member.read(query).await.map_err(BackupError::Member)
    }

    pub(super) async fn each(
        &self,
        space: Space,
        mut take: impl FnMut(&Found, protocol::Row) -> Result<(), BackupError>,
    ) -> Result<(), BackupError> {
        let mut next = Some(space.key(&self.start));
        while let Some(from) = next {
            let mut page = self.page(space, from, 4 * BATCH_ROWS).await?;
            std::mem::take(&mut page.rows).into_iter().try_for_each(|row| take(&page, row))?;
            next = page.next;
        }
        Ok(())
    }

    /// It leaps over the rest of a known bucket's run, so it reads little unless much is lost.
    pub(super) async fn orphans(
        &self,
        buckets: &HashSet<BucketId>,
    ) -> Result<(u64, Option<Owner>), BackupError> {
        let (mut count, mut first, mut next) = (0, None, Some(Space::Object.key(&self.start)));
        while let Some(from) = next {
            let page = self.page(Space::Object, from, BATCH_ROWS / 4).await?;
            for row in &page.rows {
                let owner = keys::owner_at(&row.key[1..])?;
                if !buckets.contains(&owner.bucket_id) {
                    (count, first) = (count + 1, first.or(Some(owner)));
                }
            }
            let Some(key) = page.next else { break };
            let bucket = keys::owner_at(&key[1..])?.bucket_id;
            next = match buckets.contains(&bucket) {
                true => keys::successor(&key[..=keys::NAME_OFFSET]).map(Bytes::from),
                false => Some(key),
            };
        }
        Ok((count, first))
    }
}
