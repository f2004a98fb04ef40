//! How a move outlasts a loss of writes that an operator has accepted, as with the override.
//!
//! If the root forgot a move, nothing would lead to the keys that had moved, nor to a new shard that
//! has them, which a gateway with the later map could go on writing to. So a move begins only once
//! every member of the root has it in its map. Whichever disk is left, the move is then finished.
//!
//! If the source forgot that it had given the range up, that would have two owners. So a range is
//! frozen only once every member of the source knows that it is departing. After a pardon such a range
//! is [in doubt](Departure::is_in_doubt), and serves nobody until the destination or the map has said
//! how far the move had come.
//!
//! If the destination forgot the move, the range would have no owner. So the freeze also waits until
//! every member there has the copy, and the source keeps its own until every one has taken the range.

use keelhaul_model::Epoch;
use keelhaul_model::cluster::{ClusterMap, Shard};

use super::copy::MovingKeys;
use super::{Mover, State, Step};
use crate::client::map::Maps;
use crate::client::retry::Retry;
use crate::client::routes::Range;
use crate::format::commands::{Entry, Swap};
use crate::format::guard::{Departure, Guard};
use crate::format::keys::{MAP, MoveKeys};
use crate::format::records::Counter;
use crate::{Error, Result, format};

/// Comes before the root serves gateways again, since it may believe that it still has a range which
/// it has given away.
pub(in crate::client) async fn recover_root(maps: &Maps, retry: &mut Retry) -> Result<()> {
    let map = maps.known();
    let root = map.shards.first().map(|shard| shard.id);
    let Some(plan) = &map.range_move else { return Ok(()) };
    if plan.source.as_ref().map(|range| range.shard) != root {
        return Ok(());
    }
    let mut mover = Mover::new(maps, &map, plan)?;
    // The root refuses a gateway's other requests until this is done.
    mover.source.shard = maps.home.clone();
    mover.recover(&mover.state(retry).await?).await.map(drop)
}

/// For a `range` of the `map` whose shard may have forgotten how a move ended. The range has the move's
/// epoch if its other part was given away, and still has its own if the move was called off.
pub(super) async fn recover_ended(maps: &Maps, map: &ClusterMap, range: &Range) -> Result<()> {
    let (shard, retry) = (&range.shard, &mut maps.retry());
    let [guard, latest] = shard.values([range.guard_key.clone(), MoveKeys::LATEST], retry).await?;
    let guard: Guard = format::decode_value(&guard)?.unwrap_or_default();
    let Some(Departure { epoch, start, .. }) = &guard.departure else { return Ok(()) };
    let kept = map.ranges.iter().find(|it| it.start == range.start && it.epoch == range.epoch);
    let Some(kept) = kept else { return Ok(()) };
    let has_ended = map.epoch > *epoch && map.range_move.iter().all(|it| it.epoch != *epoch);
    if has_ended && range.epoch == guard.epoch {
        return shard.swap(call_off(range, &guard, *epoch), retry).await.map(drop);
    } else if range.epoch != *epoch || kept.start >= *start {
        return Ok(());
    }
    let mut swap = release_again(range, &guard, *epoch);
    // No sweep may be to come. But keys that have arrived since then could lie among the stale ones.
    let arrived = format::decode_value::<Counter>(&latest)?.unwrap_or_default().value;
    let next_own = map.ranges.iter().find(|it| it.shard == kept.shard && it.start >= *start);
    if arrived < epoch.0 && next_own.is_none_or(|it| it.start > *start) {
        let end = next_own.map(|it| it.start.clone());
        let moved = MovingKeys { range: kept.start.clone(), start: start.clone(), end };
        swap.checks.push(Entry { key: MoveKeys::LATEST, value: latest });
        swap.removals.extend(moved.records().into_iter().chain([MoveKeys(*epoch).log()]));
    }
    shard.swap(swap, retry).await.map(drop)
}

/// The destination has the range, and so all that the source had when it first gave that up.
fn release_again(range: &Range, guard: &Guard, epoch: Epoch) -> Swap {
    let mut swap = replace_guard(range, guard, &Guard { epoch, departure: None, ..guard.clone() });
    swap.writes.push(Entry::new(MoveKeys::RELEASED, Some(&Counter { value: epoch.0 })));
    swap
}

/// It leaves a record for ever, so that a mover which wakes late cannot begin the move again.
pub(super) fn call_off(range: &Range, guard: &Guard, epoch: Epoch) -> Swap {
    let departure = guard.departure.clone().filter(|it| it.epoch != epoch);
    let mut swap = replace_guard(range, guard, &Guard { departure, ..guard.clone() });
    swap.writes.push(Entry::new(MoveKeys(epoch).called_off(), Some(&())));
    swap.removals.push(MoveKeys(epoch).log());
    swap
}

fn replace_guard(range: &Range, old: &Guard, new: &Guard) -> Swap {
    let [checks, writes] = [old, new].map(|it| vec![Entry::new(range.guard_key.clone(), Some(it))]);
    Swap { checks, writes, ..Swap::default() }
}

/// A member counts as well only once it has applied all that any other had.
pub(super) async fn check_members(maps: &Maps, shard: Option<&Shard>) -> Result<()> {
    let Some(shard) = shard else { return Ok(()) };
    for member in maps.cluster.shard(shard).members().await {
        member.state.map_err(|why| {
            Error::Unavailable(format!(
                "the move of a key range waits for the member of shard {} at {}: {why}",
                shard.id, member.address
            ))
        })?;
    }
    Ok(())
}

impl Mover<'_> {
    /// Fails unless this move is in the map on every member of the root.
    pub(super) async fn check_root_keeps_plan(&self) -> Result<()> {
        let stored = self.maps.home.get::<ClusterMap>(MAP, &mut self.maps.retry()).await?;
        let stored = stored.filter(|map| map.range_move.as_ref() == Some(self.plan));
        check_members(self.maps, stored.ok_or(Error::Conflict)?.shards.first()).await
    }

    /// Fails unless every member of the source knows how far the move has come. The root need not,
    /// since it serves no gateway after a loss until [`recover_root`] has been through its map.
    pub(super) async fn check_source(&self) -> Result<()> {
        let source = self.plan.source.as_ref().map(|range| range.shard);
        check_members(self.maps, self.map.shards.iter().skip(1).find(|it| Some(it.id) == source))
            .await
    }

    /// The same for the destination.
    pub(super) async fn check_destination(&self) -> Result<()> {
        check_members(self.maps, self.map.shards.iter().find(|it| it.id == self.plan.destination))
            .await
    }

    /// Takes the step that is due, if the source may have lost writes during the move.
    pub(super) async fn recover(&self, state: &State) -> Result<Option<Step>> {
        let (guard, pardon, epoch) = (&state.guard, state.source_pardon, self.plan.epoch);
        if guard.epoch != self.source.epoch || state.is_called_off {
            return Ok(None);
        }
        match &state.arrival {
            Some(arrival) if arrival.active => {
                let mut swap = release_again(&self.source, guard, epoch);
                swap.checks.push(Entry::absent(self.keys.called_off()));
                swap.writes.push(Entry::new(self.keys.leftovers(), Some(&())));
                return self.swap(&self.source.shard, swap).await.map(|()| Some(Step::Released));
            }
            // The source would reuse the numbers of log entries that count as delivered. This also
            // stops a mover that has seen the forgotten release, and has yet to act on it.
            Some(arrival) if arrival.source_pardon != pardon => {
                self.discard_copy(arrival, pardon).await?;
            }
            _ if guard.departure.as_ref().is_none_or(|it| it.pardon == pardon) => return Ok(None),
            _ => {}
        }
        if let Some(departure) = guard.departure.clone().filter(|it| it.epoch == epoch) {
            let departure = Some(Departure { pardon, ..departure });
            let swap = replace_guard(&self.source, guard, &Guard { departure, ..guard.clone() });
            self.swap(&self.source.shard, swap).await?;
        } else if guard.departure.is_some() {
            return Err(Error::Conflict);
        }
        Ok(Some(Step::Marked))
    }
}
