//! Making and changing the cluster map, by compare-and-swap.

use std::sync::Arc;

use futures::future::try_join_all;
use keelhaul_model::Epoch;
use keelhaul_model::cluster::{ClusterMap, KeyRange, Shard};

use super::delta::Delta;
use super::rows::{Head, entries};
use super::{Maps, delta_key, witnesses};
use crate::format::commands::{Entry, Swap};
use crate::format::guard::Guard;
use crate::format::keys::{DRAFT_MAP, MAP_EPOCH, RESTORING};
use crate::map::routes::Range;
use crate::{Error, Result, format};

/// Sends the changes of the map. The map has the revocations, so no change gets past one.
struct MapEditor;

impl crate::shard::Sender for MapEditor {}

/// More partitions spread consecutive names over more shards, and a list must read every one of them.
const DEFAULT_PARTITIONS: u32 = 16;

/// The first map is stored as a draft, then each shard gets its witnesses and its guards, and then it is
/// published. Whoever finds a draft finishes that one.
pub(crate) async fn create(maps: &Maps, map: ClusterMap) -> Result<Arc<ClusterMap>> {
    let proposal = complete(map);
    maps.plan(&proposal)?;
    let (root, retry) = (&maps.home(), &mut maps.retry());
    loop {
        let obstacles = [MAP_EPOCH, RESTORING, DRAFT_MAP];
        let swap = match root.values(obstacles.clone(), retry).await? {
            [Some(_), _, _] => return maps.refresh().await,
            [_, Some(_), _] => {
                let unfinished = Error::Unavailable("a restore has not been finished".into());
                return Err(retry.failure(unfinished));
            }
            [_, _, None] => Swap {
                checks: obstacles.map(Entry::absent).into(),
                writes: vec![Entry::new(DRAFT_MAP, Some(&proposal))],
                ..Swap::default()
            },
            [_, _, Some(draft)] => {
                let draft = format::decode(&draft)?;
                let routes = maps.plan(&draft)?;
                witnesses::enlist(maps, &draft).await?;
                try_join_all(routes.ranges.iter().map(|range| create_guard(maps, range))).await?;
                let writes =
                    entries(&draft).into_iter().chain([Entry::absent(DRAFT_MAP)]).collect();
                Swap { checks: vec![Entry::absent(MAP_EPOCH)], writes, ..Swap::default() }
            }
        };
        root.swap(&MapEditor, swap, retry).await?;
    }
}

async fn create_guard(maps: &Maps, range: &Range) -> Result<()> {
    let guard = Guard { epoch: range.epoch, is_counted: true, ..Guard::default() };
    let checks = vec![Entry::absent(range.guard_key.clone())];
    let writes = vec![Entry::new(range.guard_key.clone(), Some(&guard))];
    range
        .shard
        .swap(&MapEditor, Swap { checks, writes, ..Swap::default() }, &mut maps.retry())
        .await
        .map(drop)
}

pub(crate) async fn update(maps: &Maps, mut next: ClusterMap) -> Result<Arc<ClusterMap>> {
    let base = (next.epoch.0, next.stamp);
    (next.epoch, next.stamp) = (next.epoch.next(), rand::random());
    maps.plan(&next)?;
    let (root, retry) = (&maps.home(), &mut maps.retry());
    loop {
        let head = root.get::<Head>(MAP_EPOCH, retry).await?;
        if head.as_ref().is_some_and(|it| it.is_of(&next)) {
            break;
        }
        if head.as_ref().is_none_or(|it| it.epoch < base.0) && !maps.options.takes_older_maps {
            let reason = "the root shard has lost the cluster map that this node has: restart it";
            return Err(retry.failure(Error::Unavailable(reason.into())));
        }
        let Some(head) = head.filter(|it| (it.epoch, it.stamp) == base) else {
            return Err(retry.failure(Error::Conflict));
        };
        let mut stored = maps.known();
        if !head.is_of(&stored) {
            stored = Arc::new(maps.read_whole(head.clone(), retry).await?);
        }
        if !head.is_of(&stored) {
            continue;
        } else if stored.partitions != next.partitions {
            return Err(Error::Invalid("the number of partitions cannot change".into()));
        }
        let delta = Delta::between(&stored, &next);
        let mut writes = head.writes(&stored, &next);
        writes.push(Entry::new(delta_key(next.epoch), Some(&delta)));
        let checks = vec![Entry::new(MAP_EPOCH, Some(&head))];
        if root.swap(&MapEditor, Swap { checks, writes, ..Swap::default() }, retry).await? {
            // The same map, but one that shares the pages which its editor copied and left as they were.
            next = delta.apply(&stored).unwrap_or(next);
            break;
        }
    }
    let next = Arc::new(next);
    maps.adopt(&next, None)?;
    Ok(next)
}

/// Gives each shard one range of whole partitions. If there are too few of those, the keeper fills the last shards.
pub(crate) fn complete(mut map: ClusterMap) -> ClusterMap {
    (map.epoch, map.stamp) = (Epoch(1), rand::random());
    if map.shards.is_empty() {
        map.shards.push(Shard::default());
    }
    let shards = map.shards.len() as u32;
    if map.partitions == 0 {
        map.partitions = DEFAULT_PARTITIONS.max(shards);
    }
    if map.ranges.is_empty() {
        let shards = shards.min(map.partitions);
        let range = |(index, shard): (u32, &Shard)| {
            let partition = (index.saturating_mul(map.partitions) / shards) as u8;
            let start = if index == 0 { Vec::new() } else { vec![partition] };
            KeyRange { start, shard: shard.id, epoch: Epoch(1) }
        };
        map.ranges = (0..shards).zip(&map.shards).map(range).collect();
    }
    map
}
