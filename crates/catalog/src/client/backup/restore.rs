//! Fills empty shards from a backup.
//!
//! The cluster went on after the backup, and issued versions, epochs and ids that it does not
//! show. None of them may come round again, so a restore raises every counter to the *leap*, which is
//! the number of the new generation.
//!
//! Each object goes on from the age that it had at the backup. The time since then is not counted.
//!
//! A restore gives every object a new version, so it begins each feed with a put of each object.
//! The old entries would name versions that no longer exist, and objects that were lost.

use std::collections::{BTreeSet, HashMap};
use std::io::{Read, Seek};

use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::{join_all, try_join_all};
use futures::{SinkExt, StreamExt};
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::object::{ChangeKind, ObjectInfo};
use keelhaul_model::{Epoch, Stamp, Version, now_ms};

use super::buckets::Buckets;
use super::file::{Reader, Row};
use super::restrictions::Retentions;
use super::{BATCH_ROWS, Backup, BackupError, Progress};
use crate::format::commands::{Entry, Swap};
use crate::format::footprint::Footprint;
use crate::format::guard::{Dates, Guard, Restored};
use crate::format::keys::{
    self, DRAFT_MAP, LAST_BUCKET_ID, MAP_EPOCH, RESTORING, ROOT_GUARD, Space,
};
use crate::format::records::{Bucket, BucketState, Counter, FeedEntry, Kept, Receipt, Record};
use crate::format::usage::{Sums, TallyKeys};
use crate::map::routes::{Range, Routes};
use crate::map::{self, Maps};
use crate::transport::{MemberStatus, Query};
use crate::{Error, Referrer, format};

/// The dates up to the latest clock are refused, so a member that is ahead by more than this would
/// have the gateways give out dates that are far from true.
const CLOCK_TOLERANCE_MS: u64 = 60_000;
const BATCH_BYTES: usize = 1 << 20;
/// Where each range's time begins. It leaves room for the stamps of objects that are 100 years old.
const START_MS: u64 = 100 * 365 * 86_400_000;

pub(crate) async fn restore(
    maps: &Maps,
    Backup { map, mut buckets, retentions, successors, used_dates, mut file, .. }: Backup<
        impl Read + Seek,
    >,
    leap: u64,
    progress: &Progress,
) -> Result<(), BackupError> {
    if maps.exists().await? && maps.refresh().await?.origin == leap {
        return Ok(());
    }
    buckets.withdraw_claims(map.origin);
    let map = map_after_restore(map, leap);
    let routes = maps.plan(&map)?;
    let mut past = Dates::up_to(latest_clock_ms(&routes).await?);
    used_dates.into_values().for_each(|date_ms| past.insert(date_ms, now_ms()));
    map::witnesses::enlist(maps, &map).await?;
    reserve(maps, &routes, leap).await?;

    // Each batch compares this guard and counts in it, so one that arrives late does nothing, even if it is
    // of an earlier run.
    let loading = Guard { floor: Version(leap), feed_origin: rand::random(), ..Guard::default() };
    try_join_all(routes.ranges.iter().map(|range| set_guard(maps, range, &loading))).await?;
    file.rewind()?;
    let (queues, batches): (Vec<_>, Vec<_>) =
        routes.ranges.iter().map(|_| mpsc::channel(1)).unzip();
    let loaders = routes.ranges.iter().zip(batches);
    let loaders = loaders.map(|(range, batches)| load(maps, range, &loading, batches, progress));
    let rows = successors.rows(Reader::start(file)?);
    let dealer = deal(rows, &routes, queues, (&buckets, &retentions), leap, &mut past);
    futures::try_join!(try_join_all(loaders), dealer)?;
    let restored = Some(Restored { origin: map.origin, earlier_dates: past });
    let root_guard = Guard { restored, ..Guard::default() };
    let (epoch, floor) = (Epoch(leap), Version(leap));
    let guard = Guard { epoch, floor, feed_origin: leap, is_counted: true, ..root_guard.clone() };
    try_join_all(routes.ranges.iter().map(|range| set_guard(maps, range, &guard))).await?;

    let mut writes = map::entries(&map);
    writes.push(Entry::absent(RESTORING));
    writes.push(Entry::new(ROOT_GUARD, Some(&root_guard)));
    writes.push(Entry::new(LAST_BUCKET_ID, Some(&Counter { value: leap })));
    let publish = Swap { checks: vec![Entry::absent(MAP_EPOCH)], writes, ..Swap::default() };
    maps.root.shard.swap(publish, &mut maps.retry()).await?;
    Ok(())
}

/// The present, by the clock that is furthest ahead among this machine's and the members'.
async fn latest_clock_ms(routes: &Routes) -> Result<u64, BackupError> {
    let mut latest_ms = now_ms();
    for MemberStatus { address, wall_ms, .. } in
        join_all(routes.ranges.iter().map(|range| range.shard.0.members())).await.concat()
    {
        let ahead_ms = wall_ms.saturating_sub(now_ms());
        if ahead_ms > CLOCK_TOLERANCE_MS {
            return Err(BackupError::ClocksDiffer { member: address, seconds: ahead_ms / 1000 });
        }
        latest_ms = latest_ms.max(wall_ms);
    }
    Ok(latest_ms)
}

/// Marks the root as being restored with this leap, if it is, or if all shards are empty.
async fn reserve(maps: &Maps, routes: &Routes, leap: u64) -> Result<(), BackupError> {
    let mut is_used = false;
    for range in &routes.ranges {
        let guards = Query::span(Space::Guard.key(&[]), Space::Guard.end(), Some(1));
        is_used |= !range.shard.read(guards, &mut maps.retry()).await?.rows.is_empty();
    }
    let (root, mark) = (&maps.root.shard, Counter { value: leap });
    if !is_used {
        let checks = [MAP_EPOCH, DRAFT_MAP, RESTORING].map(Entry::absent).into();
        let writes = vec![Entry::new(RESTORING, Some(&mark))];
        root.swap(Swap { checks, writes, ..Swap::default() }, &mut maps.retry()).await?;
    }
    let is_ours = root.get(RESTORING, &mut maps.retry()).await? == Some(mark);
    if is_ours { Ok(()) } else { Err(BackupError::NotEmpty) }
}

/// A guard that is to serve starts its range's time.
async fn set_guard(maps: &Maps, range: &Range, guard: &Guard) -> Result<(), Error> {
    let (key, retry, mut sent) = (&range.guard_key, &mut maps.retry(), None);
    loop {
        let mut answer = range.shard.read(Query::keys([key.clone()]), retry).await?;
        let stored = Entry { key: key.clone(), value: answer.values.pop().flatten() };
        // A swap whose answer was lost is sent again, and then fails against its own write.
        if sent.as_ref() == Some(&stored) {
            return Ok(());
        }
        let offset_ms = START_MS.wrapping_sub(answer.clock.stamp_ms()).cast_signed();
        let offset_ms = if guard.epoch == Epoch(0) { 0 } else { offset_ms };
        let write = Entry::new(key.clone(), Some(&Guard { offset_ms, ..guard.clone() }));
        let (checks, writes) = (vec![stored], vec![sent.insert(write).clone()]);
        if range.shard.swap(Swap { checks, writes, ..Swap::default() }, retry).await? {
            return Ok(());
        }
    }
}

/// Rows for one range, which are written together.
#[derive(Default)]
struct Batch {
    writes: Vec<Entry>,
    bytes: usize,
    objects: u64,
}

/// Writes a range's batches in order. Later ones write some rows again, such as the end of a feed.
async fn load(
    maps: &Maps,
    range: &Range,
    loading: &Guard,
    mut batches: mpsc::Receiver<Batch>,
    progress: &Progress,
) -> Result<(), BackupError> {
    let (key, mut guard) = (&range.guard_key, loading.clone());
    while let Some(Batch { mut writes, objects, .. }) = batches.next().await {
        let checks = vec![Entry::new(key.clone(), Some(&guard))];
        guard.feed_origin = guard.feed_origin.wrapping_add(1);
        writes.push(Entry::new(key.clone(), Some(&guard)));
        if !range.shard.swap(Swap { checks, writes, ..Swap::default() }, &mut maps.retry()).await?
            && range.shard.get(key.clone(), &mut maps.retry()).await?.as_ref() != Some(&guard)
        {
            return Err(BackupError::NotEmpty);
        }
        progress.add(objects);
    }
    Ok(())
}

/// Gives each row to the queue of its range. A queue is closed only if its loader has failed.
///
/// Adds to `past` the dates of the records, in case every clock here is behind the gateways'.
async fn deal(
    rows: impl Iterator<Item = Result<Row, BackupError>>,
    routes: &Routes,
    mut queues: Vec<mpsc::Sender<Batch>>,
    (buckets, retentions): (&Buckets, &Retentions),
    leap: u64,
    past: &mut Dates,
) -> Result<(), BackupError> {
    let mut batches = Vec::from_iter(queues.iter().map(|_| Batch::default()));
    let mut tallies = vec![Sums::default(); queues.len()];
    let mut feeds = NewFeeds { buckets, leap, ends: HashMap::new() };
    for (queue, range) in queues.iter_mut().zip(&routes.ranges) {
        let states =
            buckets.states.iter().filter(|it| it.1.versioning.is_some() || it.1.is_closed());
        let writes = Vec::from_iter(states.map(|(id, state)| {
            let state = BucketState { feed_start: leap, feed_end: leap, ..*state };
            Entry::new(keys::bucket_state(&range.start, *id), Some(&state))
        }));
        for writes in writes.chunks(BATCH_ROWS) {
            let _ = queue.feed(Batch { writes: writes.into(), ..Batch::default() }).await;
        }
    }
    let is_of_buckets = |row: &Row| Buckets::SPACES.iter().any(|it| row.key[0] == *it as u8);
    let others = rows.filter(|row| !row.as_ref().is_ok_and(is_of_buckets));
    for row in buckets.rows().into_iter().map(Ok).chain(others) {
        let Row { key, value, age_ms } = row?;
        let is_object = key[0] == Space::Object as u8;
        // The first range is the root shard's, which has the buckets too.
        let mut at = 0;
        if Referrer::of_key(&key).is_some() || key[0] == Space::Receipt as u8 {
            // Its bucket was lost, or was made and deleted while the backup ran.
            let state = buckets.states.get(&keys::owner_at(&key[1..])?.bucket_id);
            if state.is_none_or(|it| it.is_closed() && key[0] != Space::Receipt as u8) {
                continue;
            }
            at = routes.ranges.partition_point(|range| *range.start <= key[1..]) - 1;
        }
        let Some(value) = after_restore(&key, &value, age_ms, leap, (buckets, retentions))? else {
            continue;
        };
        if let Some(bucket_id) = Footprint::space_of(&key).and(keys::bucket_id_at(&key[1..])) {
            tallies[at].add(bucket_id, Footprint::of(&key, Some(&value))?.usage);
        }
        let (batch, mut in_feed) = (&mut batches[at], Vec::new());
        if is_object {
            past.insert(format::decode::<Record>(&value)?.info.modified_ms, now_ms());
            in_feed = feeds.append(&routes.ranges[at], &key, &value)?;
            batch.objects += 1;
        }
        for entry in in_feed.into_iter().chain([Entry { key, value: Some(value) }]) {
            batch.bytes += entry.key.len() + entry.value.as_ref().map_or(0, Bytes::len);
            batch.writes.push(entry);
        }
        if batch.writes.len() >= BATCH_ROWS || batch.bytes >= BATCH_BYTES {
            let _ = queues[at].feed(std::mem::take(batch)).await;
        }
    }
    for (queue, batch) in queues.iter_mut().zip(batches) {
        let _ = queue.feed(batch).await;
    }
    for ((queue, range), sums) in queues.iter_mut().zip(&routes.ranges).zip(tallies) {
        let rows =
            sums.iter().flat_map(|(id, usage)| TallyKeys(&range.start).first_rows(id, usage));
        for writes in Vec::from_iter(rows).chunks(BATCH_ROWS) {
            let _ = queue.feed(Batch { writes: writes.into(), ..Batch::default() }).await;
        }
    }
    Ok(())
}

/// The feeds that a restore is writing.
struct NewFeeds<'a> {
    buckets: &'a Buckets,
    leap: u64,
    /// The next number in each log, by the key of its bucket's state.
    ends: HashMap<Bytes, u64>,
}

impl NewFeeds<'_> {
    /// The writes that add a restored object to its bucket's feed, if that has one.
    fn append(&mut self, range: &Range, key: &[u8], record: &Bytes) -> Result<Vec<Entry>, Error> {
        let owner = keys::owner_at(&key[1..])?;
        let state = self.buckets.states[&owner.bucket_id];
        if !state.has_feed {
            return Ok(Vec::new());
        }
        let ObjectInfo { version, size, modified_ms, .. } = format::decode::<Record>(record)?.info;
        let (name, kind) = (owner.name, ChangeKind::Put.into());
        let (stamp_ms, version) = (Stamp(START_MS), Version(version));
        let entry = FeedEntry { stamp_ms, name, kind, version, size, modified_ms };
        let state_key = keys::bucket_state(&range.start, owner.bucket_id);
        let end = self.ends.entry(state_key.clone()).or_insert(self.leap);
        let entry_key = keys::feed_entry(&range.start, owner.bucket_id, *end);
        *end += 1;
        let (feed_start, feed_end) = (self.leap, *end);
        let state = BucketState { feed_start, feed_end, ..state };
        Ok(vec![Entry::new(entry_key, Some(&entry)), Entry::new(state_key, Some(&state))])
    }
}

/// What to store for a row, if anything.
fn after_restore(
    key: &[u8],
    value: &Bytes,
    age_ms: u64,
    leap: u64,
    (buckets, retentions): (&Buckets, &Retentions),
) -> Result<Option<Bytes>, Error> {
    let stamp_ms = Stamp(START_MS.saturating_sub(age_ms));
    if key[0] == Space::Object as u8 {
        let mut record: Record = format::decode(value)?;
        retentions.extend(key, &mut record.info)?;
        if buckets.states[&keys::owner_at(&key[1..])?.bucket_id].versioning.is_some() {
            record.info.renumber(leap);
        }
        (record.info.version, record.stamp_ms) = (leap, stamp_ms);
        Ok(Some(format::encode(&record)))
    } else if key[0] == Space::Kept as u8 {
        let mut kept: Kept = format::decode(value)?;
        retentions.extend(key, &mut kept.record.info)?;
        if let Some(replaced) = &mut kept.replaced {
            let current_for_ms = replaced.stamp_ms.0.saturating_sub(kept.record.stamp_ms.0);
            replaced.stamp_ms =
                Stamp(START_MS.saturating_sub(age_ms.saturating_sub(current_for_ms)));
        }
        kept.record.stamp_ms = stamp_ms;
        if kept.replaced.is_none() {
            kept.record.info.renumber(leap);
        }
        Ok(Some(format::encode(&kept)))
    } else if key[0] == Space::Receipt as u8 || key[0] == Space::BucketReceipt as u8 {
        // The time of the root's own rows begins anew, so a bucket's receipt is kept for its whole term.
        let stamp_ms = if key[0] == Space::Receipt as u8 { stamp_ms } else { Stamp(0) };
        let receipt = Receipt { stamp_ms, ..format::decode(value)? };
        // A reservation would vouch that its key has no result, and that may have been lost.
        Ok((!receipt.is_reservation()).then(|| format::encode(&receipt)))
    } else if key[0] == Space::Bucket as u8 {
        // A delete that was under way has failed. The new ranges know of no generation but 0.
        // And the new root has another clock, by which no old stamp can be read.
        let old = format::decode(value)?;
        Ok(Some(format::encode(&Bucket { deleter: None, generation: 0, refused_ms: None, ..old })))
    } else if key[0] == Space::FormerBucket as u8 {
        Ok(Some(format::encode(&Bucket { refused_ms: None, ..format::decode(value)? })))
    } else if Buckets::SPACES.iter().chain([&Space::Shared]).any(|it| key[0] == *it as u8) {
        Ok(Some(value.clone()))
    } else {
        Ok(None)
    }
}

/// Groups that have moved since the backup are found on their new nodes, as strays, and repaired.
fn map_after_restore(mut map: ClusterMap, leap: u64) -> ClusterMap {
    // The same shards keep their ranges, which may have been evened out.
    let owners = BTreeSet::from_iter(map.ranges.iter().map(|range| range.shard));
    if !owners.into_iter().eq(map.shards.iter().map(|shard| shard.id)) {
        map.ranges.clear();
    }
    map.range_move = None;
    let mut map = map::complete(map);
    (map.epoch, map.origin) = (Epoch(leap), leap);
    map.ranges.iter_mut().for_each(|range| range.epoch = Epoch(leap));
    map.groups.iter_mut().for_each(|group| group.epoch = Epoch(leap));
    map
}

#[cfg(test)]
mod tests {
    use keelhaul_model::ShardId;
    use keelhaul_model::cluster::{KeyRange, Shard, Topology};

    use super::*;

    #[test]
    fn a_cluster_that_has_grown_to_more_shards_than_partitions_can_be_restored() {
        let starts = [&[][..], &[0, 9], &[1]];
        let range = |(start, id): (&[u8], _)| KeyRange { start: start.into(), shard: ShardId(id), epoch: Epoch(1) };
        let restored = |shards| {
            let shards = (0..shards).map(|id| Shard { id: ShardId(id), ..Shard::default() }).collect();
            let ranges = starts.into_iter().zip(0..).map(range).collect();
            let map = Topology { partitions: 2, shards, ranges, ..Topology::default() };
            Vec::from_iter(map_after_restore(map.into(), 7).ranges.iter().map(|it| it.start.clone()))
        };
        assert_eq!(restored(3), starts);
        assert_eq!(restored(4), [&[][..], &[1]]);
    }
}
