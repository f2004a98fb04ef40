//! How a shard on a copy from before a move comes to serve the keys that it kept, and no others.
//!
//! Such a copy has no trace of the move, so its guard would admit a gateway that still has the map
//! from before. Therefore a pardon leaves a shard [unchecked](Lineage::is_unchecked). A gateway that
//! it refuses compares its guards with the root's map, and has those that are behind *skip* to the
//! map's epoch, as if they had seen the moves. The same write ends the wait. Whatever a gateway or a
//! mover then sends under an earlier map names another epoch, and is refused.
//!
//! The rows of the keys that left are not removed, since they may be the last copy. They lie outside
//! the shard's ranges, where nothing reads. If the root gives the moves up, the guard skips back and
//! they are served again. They go only when a later move [brings](super::copy) the live rows there.
//!
//! The root's guards need none of this, since they are as old as its map.

use std::sync::Weak;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_model::cluster::{ClusterMap, KeyRange, RangeMove, Shard as Listed};
use keelhaul_model::{Epoch, ShardId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::client::map::Maps;
use crate::client::retry::Retry;
use crate::client::shard::Shard;
use crate::format::commands::{Entry, Swap};
use crate::format::guard::{Departure, Guard};
use crate::format::keys::{self, MoveKeys};
use crate::format::records::{Counter, Skip};
use crate::timers::{SILENT_AFTER, SUSPECT_AFTER};
use crate::transport::Query;
use crate::transport::remote::lineage::Lineage;
use crate::{Error, Result, format};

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
        let check = Check { maps, map: &map, shard: &shard, id: listed.id, lineage: &lineage };
        let swap = check.swap(stored, retry).await?;
        if shard.swap(swap, retry).await? {
            return Ok(());
        }
        retry.pause("the shard has changed meanwhile").await?;
    }
}

/// The root's map, unless there is reason to think that it has forgotten a move too. A root on old
/// copies may not have been noticed yet, so the storage nodes are always asked.
async fn trusted_map(maps: &Maps, retry: &mut Retry) -> Result<ClusterMap> {
    let lineage = maps.home.get::<Lineage>(Lineage::KEY, retry).await?;
    if lineage.is_some_and(|it| it.has_gone_back) {
        return Err(Error::Unavailable("the root shard has gone back in time".into()));
    }
    maps.check_moves(retry).await
}

/// One shard, and a map that was read after its lineage.
struct Check<'a> {
    maps: &'a Maps,
    map: &'a ClusterMap,
    shard: &'a Shard,
    id: ShardId,
    lineage: &'a Lineage,
}

impl Check<'_> {
    /// The write that brings every guard into line with the map, and replaces the `stored` lineage.
    async fn swap(&self, stored: Option<Bytes>, retry: &mut Retry) -> Result<Swap> {
        let mut swap = self.lineage.clone().checked().swap(stored);
        let keys = |it: &KeyRange| [keys::guard(&it.start, it.epoch), MoveKeys::skip(&it.start)];
        let query = Query::keys(self.map.ranges.iter().flat_map(keys));
        let values = self.shard.read(query, retry).await?.values;
        for (range, values) in self.map.ranges.iter().zip(values.as_chunks().0) {
            let ([guard_key, skip_key], [guard_value, skip_value]) = (keys(range), values);
            let Some(guard) = format::decode_value::<Guard>(guard_value)? else { continue };
            swap.checks.push(Entry { key: guard_key.clone(), value: guard_value.clone() });
            swap.checks.push(Entry { key: skip_key.clone(), value: skip_value.clone() });
            let skip = format::decode_value::<Skip>(skip_value)?.filter(|it| it.to == guard.epoch);
            let from = skip.map_or(guard.epoch, |it| it.from);
            if from > range.epoch {
                continue;
            }
            let epoch = if self.has_rows_of(range, from) { range.epoch } else { Guard::VACANT };
            if epoch != guard.epoch {
                let skip = (from != epoch).then_some(Skip { from, to: epoch });
                swap.writes.extend([
                    Entry::new(skip_key, skip.as_ref()),
                    Entry::new(MoveKeys::UNSWEPT, Some(&())),
                    Entry::new(MoveKeys::RELEASED, Some(&Counter { value: range.epoch.0 })),
                    // That move is over, and its mover must not sweep rows that are served again.
                    Entry::absent(MoveKeys(from).leftovers()),
                ]);
            }
            let owned = KeyRange { shard: self.id, epoch, ..range.clone() };
            let departure = self.departure(&owned, &guard, &mut swap, retry).await?;
            let next = Guard { epoch, departure, ..guard.clone() };
            if next != guard {
                swap.writes.push(Entry::new(guard_key, Some(&next)));
            }
        }
        Ok(swap)
    }

    /// Whether the rows that the shard had at the epoch `from` will do for `range`. They will if it has
    /// only shrunk since. If it has been away, or restored, they lack writes that the shard never had.
    fn has_rows_of(&self, range: &KeyRange, from: Epoch) -> bool {
        let is_kept = range.shard == self.id && range.kept_since.is_some_and(|it| it <= from.0);
        from == range.epoch || is_kept
    }

    /// The departure that `guard` is to have, once it is that of `range`.
    async fn departure(
        &self,
        range: &KeyRange,
        guard: &Guard,
        swap: &mut Swap,
        retry: &mut Retry,
    ) -> Result<Option<Departure>> {
        let pardon = self.lineage.last_pardon;
        let plan = self.map.range_move.as_ref().filter(|it| it.source.as_ref() == Some(range));
        if let Some(departure) = &guard.departure {
            let is_planned = plan.is_some_and(|it| it.epoch == departure.epoch);
            let has_just_begun = departure.pardon == pardon && departure.epoch > self.map.epoch;
            if guard.epoch == range.epoch && (is_planned || has_just_begun) {
                return Ok(Some(departure.clone()));
            }
            swap.removals.push(MoveKeys(departure.epoch).log());
        }
        let Some(plan) = plan else { return Ok(None) };
        if !self.has_begun_to_copy(plan, retry).await? {
            return Ok(None);
        }
        // The destination may even have taken the range. So the departure is in doubt, and the move
        // recovers as after any other pardon.
        swap.checks.push(Entry::absent(MoveKeys(plan.epoch).called_off()));
        let (epoch, start) = (plan.epoch, plan.start.clone());
        Ok(Some(Departure { epoch, start, pardon: !pardon, ..Departure::default() }))
    }

    /// Whether it has, and has not been called off.
    async fn has_begun_to_copy(&self, plan: &RangeMove, retry: &mut Retry) -> Result<bool> {
        let keys = MoveKeys(plan.epoch);
        let [None] = self.shard.values([keys.called_off()], retry).await? else { return Ok(false) };
        let destination = match self.map.shards.iter().skip(1).find(|it| it.id == plan.destination)
        {
            Some(listed) => Shard(self.maps.cluster.shard_for_map(listed)),
            None => self.maps.home.clone(),
        };
        let [arrival] = destination.values([keys.arrival()], retry).await?;
        Ok(arrival.is_some())
    }
}
