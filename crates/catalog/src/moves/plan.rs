//! Chooses the next move: half of the heaviest range to a shard that has none, or a range off a
//! shard that is to leave. When there is no such move, one may [even out](balance) what has been measured.

use keelhaul_model::ShardId;
use keelhaul_model::cluster::{ClusterMap, KeyRange, RangeMove};

use super::balance::{self, Choice};
use super::gauge::{Load, Loads};
use super::median;
use crate::Result;
use crate::client::router::Router;
use crate::map;
use crate::map::routes::Range;

pub(super) async fn plan(router: &Router) -> Result<bool> {
    let (maps, map) = (&router.maps, router.maps.latest().await);
    if map.range_move.is_some() {
        return Ok(true);
    }
    let Some((index, destination)) = choose(&map) else { return Ok(false) };
    let range = &map.ranges[index];
    let is_leaving = map.shards.iter().any(|shard| shard.id == range.shard && shard.leaving);
    let start = match partitions_of(&map, index) {
        _ if is_leaving => Some(range.start.clone()),
        partitions if partitions.len() > 1 => {
            Some(vec![partitions.start.midpoint(partitions.end) as u8])
        }
        _ => median::cut(router, &maps.plan(&map)?.ranges[index], 0.5).await?,
    };
    begin(router, &map, index, start, destination).await
}

pub(super) async fn even_out(
    router: &Router,
    loads: &Loads,
    least: Load,
    able: &[ShardId],
) -> Result<bool> {
    let map = router.maps.latest().await;
    let choice = balance::choose(&map, loads, least, able);
    let Some(Choice { range, destination, piece, staying }) = choice else { return Ok(false) };
    let mut start = Some(loads.0[piece].start.clone());
    if let Some(share) = staying {
        let Range { shard, epoch, .. } = &*router.maps.plan(&map)?.ranges[range].clone();
        let (from, end) =
            (start.unwrap_or_default(), loads.0.get(piece + 1).map(|it| it.start.clone()));
        start = median::cut(router, &Range::new(shard.clone(), from.into(), end, *epoch), share)
            .await?;
    }
    begin(router, &map, range, start, destination).await
}

/// Puts a move into the map, if it has a `start`, and says whether the map has any.
async fn begin(
    router: &Router,
    map: &ClusterMap,
    range: usize,
    start: Option<Vec<u8>>,
    destination: ShardId,
) -> Result<bool> {
    let (maps, range) = (&router.maps, &map.ranges[range]);
    let Some(start) = start else { return Ok(false) };
    // Finding the cut takes a while, and only these parts of the map went into the choice.
    let mut next = ClusterMap::clone(&*maps.refresh().await?);
    if next.range_move.is_none() && (&next.ranges, &next.shards) == (&map.ranges, &map.shards) {
        let (source, epoch) = (Some(range.clone()), next.epoch.next());
        next.range_move = Some(RangeMove { source, start, destination, epoch });
        map::update(maps, next).await?;
    }
    Ok(maps.latest().await.range_move.is_some())
}

/// The range that is to lose positions, and the shard that is to get them.
fn choose(map: &ClusterMap) -> Option<(usize, ShardId)> {
    let weights = weights(map);
    let load = |shard: ShardId| -> u64 {
        map.ranges.iter().zip(&weights).filter(|(it, _)| it.shard == shard).map(|(_, w)| w).sum()
    };
    let staying = map.shards.iter().filter(|shard| !shard.leaving).map(|shard| shard.id);
    let lightest = staying.clone().min_by_key(|&shard| load(shard))?;
    let stays = |range: &KeyRange| staying.clone().any(|shard| shard == range.shard);
    let index = match map.ranges.iter().position(|range| !stays(range)) {
        Some(homeless) => homeless,
        None if load(lightest) > 0 => return None,
        None => (0..weights.len()).max_by_key(|&at| (load(map.ranges[at].shard), weights[at]))?,
    };
    Some((index, lightest))
}

/// Names are hashed to partitions, so all partitions weigh the same. Ranges that share one split it.
fn weights(map: &ClusterMap) -> Vec<u64> {
    const PARTITION: u64 = 1 << 32;
    let spans: Vec<_> = (0..map.ranges.len()).map(|index| partitions_of(map, index)).collect();
    let sharers = |partition| spans.iter().filter(|span| span.contains(&partition)).count() as u64;
    spans
        .iter()
        .map(|span| span.clone().map(|partition| PARTITION / sharers(partition)).sum())
        .collect()
}

/// The partitions that a range has any part of.
fn partitions_of(map: &ClusterMap, index: usize) -> std::ops::Range<u32> {
    let first = map.ranges[index].start.first().map_or(0, |&partition| partition.into());
    let end = match map.ranges.get(index + 1).map(|next| &next.start[..]) {
        Some(&[partition]) => partition.into(),
        Some(&[partition, ..]) => u32::from(partition) + 1,
        _ => map.partitions,
    };
    first..end
}
