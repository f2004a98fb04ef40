//! The steps of one move. They need only the map and the two shards.

use std::sync::Arc;

use bytes::Bytes;
use keelhaul_model::cluster::{ClusterMap, KeyRange, RangeMove};
use keelhaul_model::note::Order;

use super::copy::MovingKeys;
use crate::format::commands::{Action, Entry, Release, Swap};
use crate::format::guard::{Departure, Guard};
use crate::format::keys::{MoveKeys, Space};
use crate::format::records::Arrival;
use crate::format::replies::Reply;
use crate::map::routes::Range;
use crate::map::{self, Maps};
use crate::shard::Shard;
use crate::shard::retry::Retry;
use crate::transport::{Proof, Query};
use crate::{Error, Result, format};

/// Sends a move's commands.
pub(super) struct Moving;

impl crate::shard::Sender for Moving {}

/// So few entries of the log are delivered with the range frozen.
const SHORT_LOG: u64 = 32;

/// What [`Moves::advance`](super::Moves::advance) did. They come in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The source has begun to log the range's changes.
    Marked,
    /// Up to a few more megabytes of records are on the destination.
    Copied,
    /// The destination has nearly caught up, and writes to the range wait.
    Frozen,
    /// It has caught up, and the source has given the range up. Reads wait too.
    Released,
    /// The destination owns the range.
    Activated,
    /// The map says so, and the waiting is over. If the destination does not answer, this comes first.
    Published,
    /// In place of those three: the destination is not wanted, and the source keeps the range.
    CalledOff,
    /// The old records are gone from the source.
    Swept,
    /// The move is off the map.
    Finished,
    /// Nothing: another mover got there first, or a writer lifted the freeze.
    Overtaken,
}

/// If a mover has given `range` up and then died, this takes the steps that are left before the
/// range can be served again.
pub(crate) async fn finish_hand_over(maps: &Arc<Maps>, range: &Range) {
    let map = maps.latest().await;
    let Some(Ok(mover)) = map.range_move.as_ref().map(|plan| Mover::new(maps, &map, plan)) else {
        return;
    };
    let (source, plan) = (&mover.source, mover.plan);
    if mover.is_published() {
        if (&*plan.start, plan.epoch) == (&*range.start, range.epoch) {
            // Its caller tries again in any case.
            let _ = mover.carry().await;
        }
    } else if (&source.start, source.epoch) == (&range.start, range.epoch) {
        while let Ok(step @ (Step::Activated | Step::Published)) = mover.carry().await {
            tracing::warn!(?step, "took a step of a range move for its mover");
            if step == Step::Published {
                return;
            }
        }
    }
}

/// What the two shards say of a move. The destination was read first.
struct State {
    arrival: Option<Arrival>,
    guard: Guard,
    /// The range's time.
    now_ms: u64,
    is_released: bool,
    is_called_off: bool,
}

/// Its methods fail with [`Error::Conflict`] when what they read has changed.
///
/// What it reads in one shard it acts on in another, so it reads only what is confirmed.
pub(super) struct Mover<'a> {
    pub(super) maps: &'a Maps,
    pub(super) map: &'a ClusterMap,
    pub(super) plan: &'a RangeMove,
    pub(super) keys: MoveKeys,
    pub(super) moving: MovingKeys,
    /// The range that loses positions, as it was when the move began.
    pub(super) source: Range,
    pub(super) destination: Shard,
}

impl<'a> Mover<'a> {
    pub(super) fn new(maps: &'a Maps, map: &'a ClusterMap, plan: &'a RangeMove) -> Result<Self> {
        let routes = maps.plan(map)?;
        let shard = |id| {
            let unknown =
                || Error::Invalid(format!("a move names shard {id}, and the map does not"));
            routes.shard(id).map(|it| it.with(Proof::Confirmed)).ok_or_else(unknown)
        };
        let KeyRange { start, shard: source, epoch, .. } = plan.source.clone().unwrap_or_default();
        let end = routes.range_at(&plan.start).end.clone();
        Ok(Self {
            maps,
            map,
            plan,
            keys: MoveKeys(plan.epoch),
            moving: MovingKeys {
                range: start.clone(),
                start: plan.start.clone(),
                end: end.clone(),
            },
            source: Range::new(shard(source)?, start.into(), end, epoch),
            destination: shard(plan.destination)?,
        })
    }

    fn is_published(&self) -> bool {
        let RangeMove { start, epoch, .. } = self.plan;
        self.map.ranges.iter().any(|range| range.start == *start && range.epoch == *epoch)
    }

    /// A shard that has keys of its own has to run until they have left, so it can take these too.
    fn is_unwanted(&self) -> bool {
        let id = self.plan.destination;
        self.map.shards.iter().any(|shard| shard.id == id && shard.leaving)
            && self.map.ranges.iter().all(|range| range.shard != id)
    }

    pub(super) async fn advance(&self) -> Result<Step> {
        if self.is_published() {
            return self.sweep().await;
        }
        // This is decided on the source alone, since the destination may never answer again.
        let keys = [self.keys.called_off(), self.source.guard_key.clone()];
        let [called_off, stored] = self.source.shard.values(keys, &mut self.maps.retry()).await?;
        let guard: Guard = format::decode_value(&stored)?.unwrap_or_default();
        if called_off.is_some() {
            self.finish().await
        } else if self.is_unwanted() && guard.epoch == self.source.epoch {
            self.call_off(guard, stored).await
        } else {
            let has_left_a_part = guard.epoch == self.plan.epoch && !self.moving.is_whole();
            match self.carry().await {
                // What stays is served only under its new epoch, and must not wait for the destination.
                Err(Error::Unavailable(_) | Error::Unknown(_)) if has_left_a_part => {
                    self.publish().await
                }
                step => step,
            }
        }
    }

    /// It leaves a record for ever, so that a mover which wakes late cannot begin the move again.
    async fn call_off(&self, mut guard: Guard, stored: Option<Bytes>) -> Result<Step> {
        guard.departure.take_if(|it| it.epoch == self.plan.epoch);
        let key = &self.source.guard_key;
        let swap = Swap {
            checks: vec![Entry { key: key.clone(), value: stored }],
            writes: vec![
                Entry::new(key.clone(), Some(&guard)),
                Entry::new(self.keys.called_off(), Some(&())),
            ],
            removals: vec![self.keys.log()],
            ..Swap::default()
        };
        self.swap(&self.source.shard, swap).await.map(|()| Step::CalledOff)
    }

    async fn state(&self, retry: &mut Retry) -> Result<State> {
        let arrival = self.destination.get::<Arrival>(self.keys.arrival(), retry).await?;
        let guard_key = self.source.guard_key.clone();
        let keys = [guard_key, self.keys.leftovers(), self.keys.called_off()];
        let answer = self.source.shard.read(Query::keys(keys), retry).await?;
        let guard: Guard = format::decode_value(&answer.values[0])?.unwrap_or_default();
        let [is_released, is_called_off] = [1, 2].map(|at| answer.values[at].is_some());
        let now_ms = guard.now_ms(answer.clock);
        Ok(State { arrival, guard, now_ms, is_released, is_called_off })
    }

    /// The steps before the sweep.
    async fn carry(&self) -> Result<Step> {
        let State { arrival, guard, now_ms, is_released, is_called_off } =
            self.state(&mut self.maps.retry()).await?;
        match (arrival, &guard.departure) {
            _ if is_called_off => Err(Error::Conflict),
            (Some(arrival), _) if arrival.active && self.is_published() => Err(Error::Conflict),
            (Some(arrival), _) if arrival.active => self.publish().await,
            (Some(arrival), _) if is_released && arrival.copied => {
                self.activate(arrival, now_ms, guard).await
            }
            _ if guard.epoch != self.source.epoch => Err(Error::Conflict),
            (_, None) => self.mark().await,
            (_, Some(departure)) if departure.epoch != self.plan.epoch => Err(Error::Conflict),
            (Some(arrival), Some(departure)) if arrival.copied => match departure.frozen {
                false => self.freeze(arrival).await,
                true => self.release(arrival).await,
            },
            (arrival, Some(_)) => self.copy(arrival).await.map(|()| Step::Copied),
        }
    }

    async fn mark(&self) -> Result<Step> {
        // If the root lost the plan, nothing would lead to the keys that had moved.
        if self.maps.confirmed_move().await?.as_ref() != Some(self.plan) {
            return Err(Error::Conflict);
        }
        let (epoch, start) = (self.plan.epoch, self.plan.start.clone());
        self.tell_source(Action::BeginMove(Departure { epoch, start, ..Departure::default() }))
            .await?;
        Ok(Step::Marked)
    }

    /// Delivers the log first, until little is added to it meanwhile, or no less than before.
    async fn freeze(&self, mut arrival: Arrival) -> Result<Step> {
        let mut last_count = u64::MAX;
        loop {
            let before = arrival.delivered;
            arrival = self.deliver_log(arrival).await?;
            let count = arrival.delivered - before;
            if count <= SHORT_LOG || count >= std::mem::replace(&mut last_count, count) {
                break;
            }
        }
        self.tell_source(Action::Freeze(self.plan.epoch.0)).await?;
        Ok(Step::Frozen)
    }

    async fn release(&self, arrival: Arrival) -> Result<Step> {
        let Arrival { delivered, .. } = self.deliver_log(arrival).await?;
        let release = Release { epoch: self.plan.epoch, delivered };
        self.tell_source(Action::Release(release)).await?;
        Ok(Step::Released)
    }

    /// `released` was read after the last purge of the moved records, so it covers them all.
    ///
    /// The range's time goes on from `time_ms`. It was read before the destination's clock, and is
    /// reached only at that clock's next tick. So the move makes no record older than it is.
    async fn activate(&self, arrival: Arrival, time_ms: u64, released: Guard) -> Result<Step> {
        if self.plan.destination != self.map.shards[0].id {
            self.tie_to_root().await?;
        }
        let query = Query::keys([self.keys.arrival()]);
        let clock = self.destination.read(query, &mut self.maps.retry()).await?.clock;
        let offset_ms = time_ms.wrapping_sub(clock.stamp_ms()).cast_signed();
        let guard = Guard { epoch: self.plan.epoch, offset_ms, departure: None, ..released };
        let writes = vec![Entry::new(Space::Guard.key(&self.plan.start), Some(&guard))];
        let active = Arrival { active: true, ..arrival.clone() };
        self.deliver(Some(&arrival), &active, Swap { writes, ..Swap::default() }).await?;
        Ok(Step::Activated)
    }

    /// Has the destination record how far the root has come. It then never confirms a write while a
    /// root that has forgotten this move serves, even if the storage nodes have forgotten it too.
    async fn tie_to_root(&self) -> Result<()> {
        let (retry, mut depends_on) = (&mut self.maps.retry(), None);
        loop {
            if depends_on.is_none() {
                depends_on = self.maps.home().order(Order::default(), retry).await?.confirmed;
            }
            let order = Order { depends_on, ..Order::default() };
            let recorded = self.destination.order(order, retry).await?.depends_on;
            if depends_on.is_some() && recorded >= depends_on {
                return Ok(());
            }
            retry.pause("the destination has yet to record the root's mark").await?;
        }
    }

    async fn publish(&self) -> Result<Step> {
        let RangeMove { start, destination, epoch, .. } = self.plan.clone();
        let mut map = self.map.clone();
        let at = map.ranges.partition_point(|range| range.start < self.source.start);
        let kept = map.ranges.drain(at..=at).next().filter(|old| old.start < start);
        let kept = kept.map(|old| KeyRange { epoch, ..old });
        let moved = KeyRange { start, shard: destination, epoch };
        map.ranges.splice(at..at, kept.into_iter().chain([moved]));
        map::update(self.maps, map).await?;
        Ok(Step::Published)
    }

    /// The stale copy goes together with the record that says there is one, and that record is
    /// never made again. So a mover that wakes after the range has come back deletes nothing.
    async fn sweep(&self) -> Result<Step> {
        let (key, retry) = (self.keys.leftovers(), &mut self.maps.retry());
        let [value @ Some(_)] = self.source.shard.values([key.clone()], retry).await? else {
            return self.finish().await;
        };
        let arrival = self.destination.get::<Arrival>(self.keys.arrival(), retry).await?;
        if !arrival.is_some_and(|it| it.active) {
            return self.carry().await;
        }
        let mut removals = self.moving.records();
        removals.push(self.keys.log());
        let checks = vec![Entry { key: key.clone(), value }];
        let mut writes = vec![Entry::absent(key)];
        if self.moving.is_whole() {
            removals.extend(self.moving.range_rows());
            writes.push(self.moving.vacant_guard());
        }
        self.swap(&self.source.shard, Swap { checks, writes, removals, ..Swap::default() }).await?;
        Ok(Step::Swept)
    }

    async fn finish(&self) -> Result<Step> {
        let mut next = self.map.clone();
        next.range_move = None;
        map::update(self.maps, next).await?;
        Ok(Step::Finished)
    }

    async fn tell_source(&self, step: Action) -> Result<()> {
        match self
            .source
            .shard
            .execute(&Moving, self.source.command(step), &mut self.maps.retry())
            .await?
        {
            Reply::Done(()) => Ok(()),
            _ => Err(Error::Conflict),
        }
    }

    /// Makes `swap` on the destination, and replaces its record of the move, if that is still `old`.
    pub(super) async fn deliver(
        &self,
        old: Option<&Arrival>,
        new: &Arrival,
        mut swap: Swap,
    ) -> Result<()> {
        swap.checks.push(Entry::new(self.keys.arrival(), old));
        swap.writes.push(Entry::new(self.keys.arrival(), Some(new)));
        self.swap(&self.destination, swap).await
    }

    /// A repeat of an attempt that was applied after all is a conflict, which does no harm.
    async fn swap(&self, shard: &Shard, swap: Swap) -> Result<()> {
        shard
            .swap(&Moving, swap, &mut self.maps.retry())
            .await?
            .then_some(())
            .ok_or(Error::Conflict)
    }
}
