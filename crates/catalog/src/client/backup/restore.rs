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

use std::collections::BTreeSet;
use std::io::{Read, Seek};
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use keelhaul_model::cluster::{ClusterMap, KeyRange};
use keelhaul_model::level;
use keelhaul_model::{Epoch, Version, now_ms};
use tokio::sync::mpsc;

use super::buckets::Buckets;
use super::conversion::{Conversion, Rules, is_by_position};
use super::file::{Reader, Row};
use super::loader::{Batch, Loader, is_loading, set_guard};
use super::{BATCH_ROWS, Backup, BackupError, Progress};
use crate::format::commands::{Entry, Swap};
use crate::format::guard::{Dates, Guard, Restored};
use crate::format::keys::{DRAFT_MAP, LAST_BUCKET_ID, MAP_EPOCH, RESTORING, ROOT_GUARD, Space};
use crate::format::records::Counter;
use crate::map::routes::{Range, Routes};
use crate::map::{self, Maps};
use crate::transport::recovery::Carried;
use crate::transport::{MemberStatus, Query};
use crate::{Error, format};

/// Sends a restore's commands for the root.
struct Restoring;

impl crate::shard::Sender for Restoring {}

/// The dates up to the latest clock are refused, so a member that is ahead by more than this would
/// have the gateways give out dates that are far from true.
const CLOCK_TOLERANCE_MS: u64 = 60_000;
const BATCH_BYTES: usize = 1 << 20;
/// A salvage has a few batches of one range in a row, and the others must not run dry meanwhile.
const QUEUED_BATCHES: usize = 8;

pub(crate) async fn restore(
    maps: &Maps,
    backup: Backup<impl Read + Seek>,
    leap: u64,
    progress: &Progress,
) -> Result<(), BackupError> {
    let Backup { map, mut buckets, retentions, successors, used_dates, mut file, .. } = backup;
    let (parcels, holders) = (&backup.parcels, &backup.holders);
    if maps.exists().await? && maps.refresh().await?.origin == leap {
        return Ok(());
    }
    buckets.withdraw_claims(map.origin);
    let mut map = map_after_restore(map, leap);
    map.raise_level(*level::served().start());
    level::learn(map.levels.unwrap_or_default()).map_err(|it| Error::Invalid(it.to_string()))?;
    let routes = maps.plan(&map)?;
    let mut past = Dates::up_to(latest_clock_ms(&routes).await?);
    used_dates.into_values().for_each(|date_ms| past.insert(date_ms, now_ms()));
    map::witnesses::enlist(maps, &map).await?;
    reserve(maps, &routes, leap).await?;

    let rules = Arc::new(Rules { states: buckets.states.clone(), retentions, leap });
    let begin = async |(range, listed): (&Arc<Range>, &KeyRange)| {
        let carried = Carried { dates: past.clone(), ..Carried::default() };
        let (rules, range_start) = (rules.clone(), range.start.clone());
        let mut conversion = Conversion { rules, range_start, carried };
        let first = Batch::plain(conversion.first_writes(), 0);
        Loader::take_over(maps, range, leap).await?.write(first).await?;
        let shard = map.shards.iter().find(|it| it.id == listed.shard);
        let to = (&**range, shard.expect("the routes have been made from this map"));
        for parcel in parcels {
            conversion.carried = parcel.deliver(maps, holders, to, &conversion, progress).await?;
        }
        Ok::<_, BackupError>((Loader::take_over(maps, range, leap).await?, conversion))
    };
    let begun = try_join_all(routes.ranges.iter().zip(map.ranges.iter()).map(begin)).await?;
    file.rewind()?;
    let (queues, rows): (Vec<_>, Vec<_>) =
        routes.ranges.iter().map(|_| mpsc::channel(QUEUED_BATCHES)).unzip();
    let loaders = begun.into_iter().zip(rows).map(async |((mut loader, conversion), rows)| {
        let conversion = loader.load(conversion, rows, None, progress).await?;
        loader.write(Batch::plain(conversion.last_writes(), 0)).await?;
        Ok(conversion.carried.dates)
    });
    let dealer = deal(successors.rows(Reader::start(file)?), &routes, queues, &buckets);
    let (dates, ()) = futures::try_join!(try_join_all(loaders), dealer)?;
    dates.iter().for_each(|it| past.include(it, now_ms()));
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
    maps.root.shard.swap(&Restoring, publish, &mut maps.retry()).await?;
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

/// Marks the root as being restored with this leap, if it is, or if no shard has anything but part of such a load.
async fn reserve(maps: &Maps, routes: &Routes, leap: u64) -> Result<(), BackupError> {
    let mut is_used = false;
    for range in &routes.ranges {
        let guards = Query::span(Space::Guard.key(&[]), Space::Guard.end(), Some(1));
        for (_, guard) in range.shard.read(guards, &mut maps.retry()).await?.rows {
            is_used |= !is_loading(&format::decode(&guard)?, leap);
        }
    }
    let (root, mark) = (&maps.root.shard, Counter { value: leap });
    if !is_used {
        let checks = [MAP_EPOCH, DRAFT_MAP, RESTORING].map(Entry::absent).into();
        let writes = vec![Entry::new(RESTORING, Some(&mark))];
        root.swap(&Restoring, Swap { checks, writes, ..Swap::default() }, &mut maps.retry())
            .await?;
    }
    let is_ours = root.get(RESTORING, &mut maps.retry()).await? == Some(mark);
    if is_ours { Ok(()) } else { Err(BackupError::NotEmpty) }
}

/// Gives each row to the queue of its range.
async fn deal(
    rows: impl Iterator<Item = Result<Row, BackupError>>,
    routes: &Routes,
    queues: Vec<mpsc::Sender<Vec<Row>>>,
    buckets: &Buckets,
) -> Result<(), BackupError> {
    let mut batches = vec![(Vec::new(), 0); queues.len()];
    let is_of_buckets = |row: &Row| Buckets::SPACES.iter().any(|it| row.key[0] == *it as u8);
    let others = rows.filter(|row| !row.as_ref().is_ok_and(is_of_buckets));
    for row in buckets.rows().into_iter().map(Ok).chain(others) {
        let row = row?;
        // The first range is the root shard's, which has the buckets too.
        let position = if is_by_position(&row.key) { &row.key[1..] } else { &[] };
        let at = routes.ranges.partition_point(|range| *range.start <= *position) - 1;
        let (batch, bytes) = &mut batches[at];
        // A feed has the name once more.
        *bytes += 2 * row.key.len() + row.value.len();
        batch.push(row);
        if batch.len() >= 2 * BATCH_ROWS || *bytes >= BATCH_BYTES {
            let _ = queues[at].send(std::mem::take(&mut batches[at]).0).await;
        }
    }
    for (queue, (batch, _)) in queues.iter().zip(batches) {
        let _ = queue.send(batch).await;
    }
    Ok(())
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
    use keelhaul_model::cluster::{Shard, Topology};

    use super::*;

    #[test]
    fn a_cluster_that_has_grown_to_more_shards_than_partitions_can_be_restored() {
        let starts = [&[][..], &[0, 9], &[1]];
        let range = |(start, id): (&[u8], _)| KeyRange {
            start: start.into(),
            shard: ShardId(id),
            epoch: Epoch(1),
        };
        let restored = |shards| {
            let shards =
                (0..shards).map(|id| Shard { id: ShardId(id), ..Shard::default() }).collect();
            let ranges = starts.into_iter().zip(0..).map(range).collect();
            let map = Topology { partitions: 2, shards, ranges, ..Topology::default() };
            Vec::from_iter(
                map_after_restore(map.into(), 7).ranges.iter().map(|it| it.start.clone()),
            )
        };
        assert_eq!(restored(3), starts);
        assert_eq!(restored(4), [&[][..], &[1]]);
    }
}
