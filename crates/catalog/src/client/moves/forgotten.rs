//! How a shard on a copy from before a move is kept from serving the keys that it gave away.
//!
//! Such a copy has no trace of the move, so its guard would admit a gateway that still has the map
//! from before. Therefore a pardon leaves a shard [unchecked](Lineage::is_unchecked). A gateway that
//! it refuses compares its guards with the root's map, and puts those [in doubt](Departure::is_in_doubt)
//! that the map has left behind. The same write ends the wait. No record is removed.
//!
//! The root's guards need none of this, since they are as old as its map.

use std::sync::Weak;

use futures::future::join_all;
use keelhaul_model::Epoch;
use keelhaul_model::cluster::{ClusterMap, KeyRange, RangeMove, Shard as Listed};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::client::map::Maps;
use crate::client::retry::Retry;
use crate::client::shard::Shard;
use crate::format::commands::Entry;
use crate::format::guard::{Departure, Guard};
use crate::format::keys::{self, MAP, MoveKeys};
use crate::timers::{SILENT_AFTER, SUSPECT_AFTER};
use crate::transport::Query;
use crate::transport::remote::lineage::Lineage;
use crate::{Error, Result, format};

/// Stands for moves of which the shard knows nothing. No move has this epoch, so only a later check can end the doubt.
const FORGOTTEN: Epoch = Epoch(u64::MAX);

/// Checks the shards whenever one has refused this process for want of that.
pub(in crate::client) async fn check_on_demand(maps: Weak<Maps>, mut refused: watch::Receiver<()>) {
    while refused.changed().await.is_ok()
        && let Some(maps) = maps.upgrade()
    {
        let check_one = async |shard: &Listed| {
            let retry = &mut Retry::until(Instant::now() + 4 * SILENT_AFTER);
            if let Err(error) = check(&maps, shard, retry).await {
                tracing::warn!(shard = %shard.id, %error, "cannot check a shard against the map");
            }
        };
        let map = maps.known();
        join_all(map.shards.iter().skip(1).map(check_one)).await;
        drop(maps);
        sleep(SUSPECT_AFTER).await;
    }
}

/// Any number of gateways may do this at once. It takes effect only under the pardon that it first read.
async fn check(maps: &Maps, listed: &Listed, retry: &mut Retry) -> Result<()> {
    let shard = Shard(maps.cluster.shard_for_map(listed));
    loop {
        let [stored] = shard.values([Lineage::KEY], retry).await?;
        let lineage = Lineage::read(&stored)?;
        if !lineage.is_unchecked {
            return Ok(());
        }
        let map = trusted_map(maps, retry).await?;
        let keys = Vec::from_iter(map.ranges.iter().map(|it| keys::guard(&it.start, it.epoch)));
        let values = shard.read(Query::keys(keys.clone()), retry).await?.values;
        let pardon = !lineage.last_pardon;
        let mut swap = lineage.checked().swap(stored);
        for ((range, key), value) in map.ranges.iter().zip(keys).zip(values) {
            let Some(guard) = format::decode_value::<Guard>(&value)? else { continue };
            swap.checks.push(Entry { key: key.clone(), value });
            // If it has the move's own departure, the pardon has put that in doubt, and it can recover.
            let knows = |epoch| guard.departure.as_ref().is_some_and(|it| it.epoch == epoch);
            let owned = KeyRange { shard: listed.id, epoch: guard.epoch, ..range.clone() };
            let departure = match &map.range_move {
                _ if guard.epoch < range.epoch && !knows(range.epoch) => {
                    Some(Departure { epoch: FORGOTTEN, ..Departure::default() })
                }
                Some(plan) if plan.source.as_ref() == Some(&owned) && !knows(plan.epoch) => {
                    lost_departure(maps, &map, plan, &shard, retry).await?
                }
                // The root has since given those moves up.
                _ if owned == *range && knows(FORGOTTEN) => {
                    swap.writes.push(Entry::new(key, Some(&Guard { departure: None, ..guard })));
                    continue;
                }
                _ => None,
            };
            if let Some(departure) = departure {
                swap.checks.push(Entry::absent(MoveKeys(departure.epoch).called_off()));
                let departure = Some(Departure { pardon, ..departure });
                swap.writes.push(Entry::new(key, Some(&Guard { departure, ..guard })));
            }
        }
        if shard.swap(swap, retry).await? {
            return Ok(());
        }
        retry.pause("the shard has changed meanwhile").await?;
    }
}

/// The root's map, unless there is reason to think that it has forgotten a move too.
async fn trusted_map(maps: &Maps, retry: &mut Retry) -> Result<ClusterMap> {
    let [map, lineage] = maps.home.values([MAP, Lineage::KEY], retry).await?;
    let lineage = Lineage::read(&lineage)?;
    if lineage.has_gone_back {
        return Err(Error::Unavailable("the root shard has gone back in time".into()));
    } else if lineage.is_unannounced {
        // The root may be waiting for this shard, as the destination of a move.
        maps.check_moves(retry).await?;
    }
    format::decode_value(&map)?.ok_or_else(|| Error::Unavailable("the root has no map".into()))
}

/// The departure that `source` should have, if the map's move has begun to copy its range.
/// The destination may even have taken it. With that departure, the move [recovers](super::recovery).
async fn lost_departure(
    maps: &Maps,
    map: &ClusterMap,
    plan: &RangeMove,
    source: &Shard,
    retry: &mut Retry,
) -> Result<Option<Departure>> {
    let keys = MoveKeys(plan.epoch);
    let [None] = source.values([keys.called_off()], retry).await? else { return Ok(None) };
    let destination = match map.shards.iter().skip(1).find(|it| it.id == plan.destination) {
        Some(listed) => Shard(maps.cluster.shard_for_map(listed)),
        None => maps.home.clone(),
    };
    let [arrival] = destination.values([keys.arrival()], retry).await?;
    let (epoch, start) = (plan.epoch, plan.start.clone());
    Ok(arrival.map(|_| Departure { epoch, start, ..Departure::default() }))
}
