//! Builds a bucket's [indexes by time](crate::format::index), and deletes what they show to be due.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_model::Stamp;
use keelhaul_model::cluster::{ExpiryRule, ExpiryTarget, KeyRange};

use super::buckets::{BucketName, Known};
use super::handle::Catalog;
use super::purge::Retention;
use crate::format::commands::{Action, PurgeLimits};
use crate::format::footprint::Footprint;
use crate::format::index::{Expire, Index, IndexKeys, IndexList, Indexed, Reindex};
use crate::format::keys::{self, KeySpan, NamePosition, Space};
use crate::format::placement::Runs;
use crate::format::records::{BucketState, Counter, Kept};
use crate::format::replies::Reply;
use crate::map::routes::Range;
use crate::transport::{Answer, Proof, Query};
use crate::{Error, Result, format};

/// How many rows one step takes on.
const PAGE_ROWS: usize = 1024;
/// A shard takes about a millisecond over so many, and clients' commands wait behind that.
const DELETES_PER_COMMAND: usize = 128;
const RECORDS_PER_COMMAND: usize = 512;
/// More expires objects sooner, and clients' commands wait behind more of them.
const PARALLEL_COMMANDS: usize = 4;
const PARALLEL_READS: usize = 32;

/// One bucket's indexes in one range, as they were when [opened](Self::open).
///
/// Its methods fail with [`Error::Conflict`] if the range has moved since, or another keeper has
/// changed the indexes.
pub struct Indexes<'a> {
    catalog: &'a Catalog,
    range: Arc<Range>,
    bucket: Known,
    list: IndexList,
    /// Of the bucket's state.
    revision: u64,
    fence: u64,
    /// The range's time.
    now_ms: u64,
}

/// What an index has for expiry.
#[derive(Debug)]
pub enum Due {
    /// Nothing, for at least this long.
    After(Duration),
    /// Its oldest entries, and where to go on unless they are all.
    Now(Vec<Aged>, Option<Bytes>),
}

/// An index's entry for one record.
#[derive(Clone, Debug)]
pub struct Aged {
    /// At least this much time has passed since its birth, whatever any wall clock says.
    pub age: Duration,
    /// What a wall clock said then.
    pub date_ms: u64,
    key: Bytes,
}

/// What became of some entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expired {
    /// How many records were deleted.
    pub deleted: u32,
    /// No more than so many entries are still there.
    pub spared: u32,
}

impl<'a> Indexes<'a> {
    /// The tenant and the name of each bucket that has any in `range`.
    pub async fn buckets(catalog: &Catalog, range: &KeyRange) -> Result<Vec<(String, String)>> {
        let range = catalog.router.pin(range).await?;
        let lists = catalog.router.all_in(&range, IndexKeys(&range.start).lists()).await?;
        lists
            .iter()
            .map(|(_, it)| keys::bucket_in(&format::decode::<IndexList>(it)?.bucket))
            .collect()
    }

    /// It finds those of a deleted bucket too.
    pub async fn open(
        catalog: &'a Catalog,
        range: &KeyRange,
        bucket: BucketName<'_>,
    ) -> Result<Self> {
        let (router, buckets) = (&catalog.router, catalog.buckets());
        let bucket = buckets.resolve_ever(bucket, Proof::Confirmed, &mut router.retry()).await?;
        let range = router.pin(range).await?;
        let query = Query::keys([
            IndexKeys(&range.start).list(bucket.id),
            keys::bucket_state(&range.start, bucket.id),
        ]);
        let (guard, answer) = router.read_in(&range, query).await?;
        let list = format::decode_value(&answer.values[0])?.unwrap_or_default();
        let BucketState { revision, expiry_fence: fence, .. } =
            format::decode_value(&answer.values[1])?.unwrap_or_default();
        Ok(Self {
            catalog,
            range,
            bucket,
            list,
            revision,
            fence,
            now_ms: guard.now_ms(answer.clock),
        })
    }

    /// Whether they are those that `rules` need, or will be once they are [built](Self::build).
    pub fn suit(&self, rules: &[ExpiryRule]) -> bool {
        self.suited_to(rules) == self.list.indexes
    }

    /// Makes them so.
    pub async fn follow(&mut self, rules: &[ExpiryRule]) -> Result<()> {
        self.replace(self.suited_to(rules)).await
    }

    fn suited_to(&self, rules: &[ExpiryRule]) -> Vec<Index> {
        let wanted = Vec::from_iter(rules.iter().map(index_for));
        let mut indexes = self.list.indexes.clone();
        for index in &mut indexes {
            let is_retired = !wanted.iter().any(|it| it.id() == index.id());
            if is_retired != index.is_retired {
                (index.is_retired, index.cursor) = (is_retired, Some(Bytes::new()));
            }
        }
        for index in wanted {
            if !indexes.iter().any(|it| it.id() == index.id()) {
                indexes.push(index);
            }
        }
        indexes
    }

    /// Whether any is being filled or emptied.
    pub fn are_unfinished(&self) -> bool {
        self.list.indexes.iter().any(|index| index.cursor.is_some())
    }

    /// Takes a step with one of those, each in its turn. Says whether the next can follow at once.
    pub async fn build(&mut self, rules: &[ExpiryRule]) -> Result<bool> {
        let mut indexes = self.list.indexes.clone();
        let Some(at) = indexes.iter().position(|it| it.cursor.is_some()) else { return Ok(false) };
        let mut index = indexes.remove(at);
        let from = index.cursor.take().unwrap_or_default();
        if index.is_retired {
            index.cursor = self.empty(&index, &from).await?;
        } else {
            self.fill(&mut index, &from, rules).await?;
        }
        let begins_again = index.cursor.as_ref().is_some_and(Bytes::is_empty);
        indexes.extend(Some(index).filter(|it| !it.is_retired || it.cursor.is_some()));
        let mut cursors = indexes.iter().filter_map(|it| it.cursor.as_ref());
        let goes_on = cursors.any(|at| !begins_again || !at.is_empty());
        self.replace(indexes).await.map(|()| goes_on)
    }

    /// Indexes a page of the records that are older than `index`. Commits index the others.
    async fn fill(&self, index: &mut Index, from: &[u8], rules: &[ExpiryRule]) -> Result<()> {
        let rows;
        (rows, index.cursor) = self.records(index, from).await?;
        match self.add(rows.iter().map(|(key, _)| key.clone()).collect(), true).await {
            // A rule may be what is to make room, so what is due is indexed even then.
            Err(Error::Full) => {
                let rules = rules.iter().filter(|rule| index_for(rule).covers(index));
                let after = Duration::from_millis(rules.map(|it| it.after_ms).min().unwrap_or(0));
                let mut due = Vec::new();
                for (key, value) in rows {
                    let birth = Footprint::of(&key, Some(&value))?.birth;
                    due.extend(birth.filter(|it| self.age(it.stamp_ms) >= after).map(|_| key));
                }
                index.has_gaps = true;
                self.add(due, false).await?;
            }
            added => added?,
        }
        if index.cursor.is_none() && std::mem::take(&mut index.has_gaps) {
            index.cursor = Some(Bytes::new());
        }
        Ok(())
    }

    /// A page of the range's records that have the prefix of `index`, and the position to go on from.
    async fn records(
        &self,
        index: &Index,
        from: &[u8],
    ) -> Result<(Vec<(Bytes, Bytes)>, Option<Bytes>)> {
        let (router, space, mut rows) = (&self.catalog.router, index.space(), Vec::new());
        let partitions = router.maps.routes(&mut router.retry()).await?.partitions;
        for head in Vec::from_iter(Runs::under(partitions, self.bucket.id, "").heads()) {
            let named = KeySpan::of_prefix(space.suffixed(&head, &index.prefix));
            let own = self.range.keys_in(space);
            let start = named.start.max(own.start).max(space.key(from));
            let span = KeySpan { start, end: named.end.min(own.end) };
            if span.start >= span.end {
                continue;
            } else if rows.len() == PAGE_ROWS {
                return Ok((rows, Some(span.start.slice(1..))));
            }
            let answer = self.read(span, PAGE_ROWS - rows.len()).await?;
            rows.extend(answer.rows);
            if let Some(next) = answer.next {
                return Ok((rows, Some(next.slice(1..))));
            }
        }
        Ok((rows, None))
    }

    async fn add(&self, records: Vec<Bytes>, needs_room: bool) -> Result<()> {
        let step = |it: &[Bytes]| Reindex { records: it.into(), needs_room, ..Reindex::default() };
        let steps = stream::iter(Vec::from_iter(records.chunks(RECORDS_PER_COMMAND).map(step)));
        steps.map(|step| self.reindex(step)).buffer_unordered(PARALLEL_COMMANDS).try_collect().await
    }

    /// Moves a page of a retired index's entries to the indexes that now suit them, if any do.
    async fn empty(&self, index: &Index, from: &[u8]) -> Result<Option<Bytes>> {
        let KeySpan { start: prefix, end } = self.keys().entries(self.bucket.id, index);
        let start = [&prefix, from].concat().into();
        let Answer { rows, next, .. } = self.read(KeySpan { start, end }, PAGE_ROWS).await?;
        let is_related = |it: &Index| !it.is_retired && (it.covers(index) || index.covers(it));
        let has_heir = self.list.indexes.iter().any(is_related);
        for rows in rows.chunks(RECORDS_PER_COMMAND) {
            let entries = Vec::from_iter(rows.iter().map(|(key, _)| key.clone()));
            let own = entries.iter().filter(|_| has_heir).filter_map(|key| self.own(key));
            let records = own.map(Indexed::record_key).collect();
            self.reindex(Reindex { entries, records, ..Reindex::default() }).await?;
        }
        Ok(next.map(|key| key.slice(prefix.len()..)))
    }

    /// The entries of the index for `rule` that are as old as it asks, from `cursor` on.
    pub async fn due(&self, rule: &ExpiryRule, cursor: Option<Bytes>) -> Result<Due> {
        let all = self.keys().entries(self.bucket.id, &index_for(rule));
        let after = Duration::from_millis(rule.after_ms.max(1));
        let start = match cursor {
            Some(start) => start,
            None => match self.aged(self.read(all.clone(), 1).await?.rows)?.pop() {
                Some(oldest) if oldest.age >= after => oldest.key,
                oldest => {
                    return Ok(Due::After(after - oldest.map_or(Duration::ZERO, |it| it.age)));
                }
            },
        };
        let too_young = self.now_ms.saturating_sub(rule.after_ms.max(1) - 1);
        let end = [&all.start[..], &too_young.to_be_bytes()].concat().into();
        let Answer { rows, next, .. } = self.read(KeySpan { start, end }, PAGE_ROWS).await?;
        Ok(Due::Now(self.aged(rows)?, next))
    }

    fn aged(&self, rows: Vec<(Bytes, Bytes)>) -> Result<Vec<Aged>> {
        let aged = |(key, value): (Bytes, Bytes)| {
            let entry =
                Indexed::parse(&key).ok_or_else(|| Error::Corrupt("an index's key".into()))?;
            let (age, Counter { value: date_ms }) =
                (self.age(entry.stamp_ms), format::decode(&value)?);
            Ok(Aged { age, date_ms, key })
        };
        rows.into_iter().map(aged).collect()
    }

    /// Deletes the records of `entries`. It spares those that have been written again,
    /// versions that are locked, and markers that still hide a version.
    pub async fn expire(&self, entries: Vec<Aged>, retention: Retention) -> Result<Expired> {
        let (own, entries): (Vec<_>, Vec<_>) =
            entries.into_iter().map(|it| it.key).partition(|key| self.own(key).is_some());
        if !entries.is_empty() {
            self.reindex(Reindex { entries, ..Reindex::default() }).await?;
        }
        let count = own.len() as u32;
        let (markers, mut own): (Vec<_>, Vec<_>) = (own.into_iter())
            .partition(|key| self.own(key).is_some_and(|it| it.target == ExpiryTarget::Markers));
        let markers = stream::iter(markers).map(|key| self.if_lone(key)).buffered(PARALLEL_READS);
        own.extend(markers.try_collect::<Vec<_>>().await?.into_iter().flatten());
        let batches = stream::iter(own).chunks(DELETES_PER_COMMAND);
        let counts =
            batches.map(|batch| self.delete(batch, retention)).buffer_unordered(PARALLEL_COMMANDS);
        let deleted = counts.try_fold(0, async |sum, count| Ok(sum + count as u32)).await?;
        Ok(Expired { deleted, spared: count.saturating_sub(deleted) })
    }

    /// Gives back a delete marker's entry, if its name has no kept version.
    async fn if_lone(&self, key: Bytes) -> Result<Option<Bytes>> {
        let name = NamePosition::within(self.own(&key).map_or(&[], |it| it.position));
        let kept = self.read(KeySpan::of_prefix(Space::Kept.key(name.as_bytes())), 2).await?;
        // A marker that has become the latest again has two rows.
        let second =
            kept.rows.get(1).map(|(_, value)| crate::format::decode::<Kept>(value)).transpose()?;
        Ok((kept.next.is_none() && second.is_none_or(|it| it.replaced.is_none())).then_some(key))
    }

    async fn delete(&self, entries: Vec<Bytes>, retention: Retention) -> Result<u64> {
        let (router, &Known { id: bucket_id, has_feed, .. }) = (&self.catalog.router, &self.bucket);
        let first = entries.first().and_then(|key| self.own(key));
        let name = NamePosition::within(first.map_or(&[], |it| it.position));
        let (PurgeLimits { brief_ms, lasting_ms, .. }, revision) =
            (retention.limits(), self.revision);
        let expire = Expire {
            bucket_id,
            has_feed,
            entries,
            revision,
            brief_ms,
            lasting_ms,
            fence: self.fence,
        };
        match router.execute_in(&self.range, Action::Expire(expire)).await? {
            Reply::Removed(count) => Ok(count),
            Reply::Declined(()) => Err(Error::Conflict),
            Reply::Closed(()) => {
                let (buckets, retry) = (self.catalog.buckets(), router.retry());
                buckets.settle(&self.bucket, &name, &retry).await.map(|()| 0)
            }
            other => Err(other.unexpected()),
        }
    }

    /// A split leaves behind the entries of the records that it takes. They must not be followed, since
    /// the shard may still have stale copies of those.
    fn own<'k>(&self, key: &'k [u8]) -> Option<Indexed<'k>> {
        Indexed::parse(key).filter(|entry| self.range.contains(entry.position))
    }

    async fn replace(&mut self, indexes: Vec<Index>) -> Result<()> {
        let revision = if indexes.is_empty() { 0 } else { rand::random_range(1..=u64::MAX) };
        let list = IndexList { revision, bucket: self.bucket.name.clone().into(), indexes };
        self.reindex(Reindex { list: Some(list.clone()), ..Reindex::default() }).await?;
        self.list = list;
        Ok(())
    }

    async fn reindex(&self, step: Reindex) -> Result<()> {
        let step = Reindex { bucket_id: self.bucket.id, revision: self.list.revision, ..step };
        let reply = self.catalog.router.execute_in(&self.range, Action::Reindex(step)).await?;
        reply.is_done()?.then_some(()).ok_or(Error::Conflict)
    }

    async fn read(&self, KeySpan { start, end }: KeySpan, rows: usize) -> Result<Answer> {
        let query = Query::span(start, end, Some(rows as u32));
        Ok(self.catalog.router.read_in(&self.range, query).await?.1)
    }

    fn age(&self, stamp_ms: Stamp) -> Duration {
        Duration::from_millis(self.now_ms.saturating_sub(stamp_ms.0))
    }

    fn keys(&self) -> IndexKeys<'_> {
        IndexKeys(&self.range.start)
    }
}

fn index_for(rule: &ExpiryRule) -> Index {
    Index::new(rule.target(), &rule.prefix)
}
