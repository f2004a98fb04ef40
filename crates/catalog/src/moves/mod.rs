//! Moves a range of positions to another shard while it is being written.
//!
//! The map says which move is under way. All else about it is in the two shards, so any process
//! can take the next [`Step`], several may try at once, and one may stop or be paused anywhere.
//! No step rests on a clock, or on being the only mover. Three rules make that so:
//!
//! 1. Every commit checks its range's guard. So from the moment when the guard asks for it, every
//!    commit also [logs](log) the keys that it changes; and once the guard is frozen, none commits.
//! 2. A mover reads the destination's [`Arrival`], *then* the source, and writes only if the
//!    arrival is unchanged, changing it. So a value never replaces one that was read later.
//! 3. The source gives the range up only under the very freeze in which its log was seen empty,
//!    and the destination takes it only after that. So there is never a second owner.
//!
//! Until the release, a move can be [called off](call_off).
//!
//! `journal/range-moves.md` has the alternatives and the measurements.

mod call_off;
mod carry;
pub(crate) mod log;
mod plan;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use keelhaul_model::cluster::{ClusterMap, KeyRange, RangeMove};

use self::carry::{Cargo, Side, Writes};
use crate::engine::{Answer, Query, Transaction};
use crate::keys::Space;
use crate::records::{self, Arrival, Departure, Guard, Leftovers};
use crate::routes::Range;
use crate::{Catalog, Error, Result};

/// A log this short is carried with the range frozen.
const SHORT_LOG: usize = 32;

/// What [`Catalog::advance_move`] did. They come in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The range's writers have begun to log their changes.
    Marked,
    /// One more page of records is on the destination.
    Copied,
    /// The destination has nearly caught up, and writes to the range wait.
    Frozen,
    /// It has caught up, and the source has given the range up. Reads wait too.
    Released,
    /// The destination owns the range.
    Activated,
    /// The map says so, and the waiting is over.
    Published,
    /// In place of those three: the destination is not wanted, and the source keeps the range.
    CalledOff,
    /// One more page of old records is gone from the source.
    Swept,
    /// The move is off the map.
    Finished,
    /// Nothing: another mover got there first, or a writer lifted the freeze.
    Overtaken,
}

impl Catalog {
    /// Takes the next step of the move in this process's map, if there is one.
    pub async fn advance_move(&self) -> Result<Option<Step>> {
        let map = self.map().await;
        let Some(plan) = &map.range_move else { return Ok(None) };
        match Mover::new(self, &map, plan)?.advance().await {
            Err(Error::Conflict) => self.refresh_map().await.map(|_| Some(Step::Overtaken)),
            step => step.map(Some),
        }
    }

    /// For a caller whom `range`'s guard keeps refusing. If a mover has given the range up and then
    /// died, this takes the steps that are left before it can be served, so that no request ever
    /// depends on a keeper. It is boxed because those steps read the catalog in their turn.
    pub(crate) fn finish_hand_over<'a>(&'a self, range: &'a Range) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            let Ok(_turn) = self.0.handing_over.try_lock() else { return };
            let map = self.map().await;
            let is_of_range = |plan: &&RangeMove| {
                plan.source
                    .as_ref()
                    .is_some_and(|it| it.start == range.start && it.epoch == range.epoch)
            };
            let Some(plan) = map.range_move.as_ref().filter(is_of_range) else { return };
            if let Ok(mover) = Mover::new(self, &map, plan)
                && !is_published(&map, plan)
            {
                while let Ok(step @ (Step::Activated | Step::Published)) = mover.carry().await {
                    tracing::warn!(?step, "took a step of a range move for its mover");
                    if step == Step::Published {
                        return;
                    }
                }
            }
        })
    }
}

fn is_published(map: &ClusterMap, plan: &RangeMove) -> bool {
    map.ranges.iter().any(|range| range.start == plan.start && range.epoch == plan.epoch)
}

fn arrival_key(epoch: u64) -> Bytes {
    Space::Move.suffixed(b"arrival", &epoch.to_be_bytes())
}

/// Its methods fail with [`Error::Conflict`] when what they read has changed.
struct Mover<'a> {
    catalog: &'a Catalog,
    map: &'a ClusterMap,
    plan: &'a RangeMove,
    cargo: Cargo,
    source: Side<'a>,
    destination: Side<'a>,
    /// The source's.
    guard_key: Bytes,
}

impl<'a> Mover<'a> {
    fn new(catalog: &'a Catalog, map: &'a ClusterMap, plan: &'a RangeMove) -> Result<Self> {
        let engines = catalog.0.router.engines(map);
        let side = |shard| match engines.iter().find(|(id, _)| *id == shard) {
            Some((_, engine)) => Ok(Side { catalog, engine: Arc::clone(engine) }),
            None => {
                Err(Error::Invalid(format!("a move names shard {shard}, and the map does not")))
            }
        };
        let source = plan.source.clone().unwrap_or_default();
        let end = map.ranges.iter().map(|range| &range.start).find(|start| **start > plan.start);
        Ok(Self {
            catalog,
            map,
            plan,
            source: side(source.shard)?,
            destination: side(plan.destination)?,
            guard_key: Space::Guard.key(&source.start),
            cargo: Cargo { range: source.start, start: plan.start.clone(), end: end.cloned() },
        })
    }

    async fn advance(&self) -> Result<Step> {
        if is_published(self.map, self.plan) {
            return self.sweep().await;
        }
        match self.call_off().await? {
            Some(step) => Ok(step),
            None => self.carry().await,
        }
    }

    /// The steps before the map changes.
    async fn carry(&self) -> Result<Step> {
        let arrival = self.destination.get::<Arrival>(&self.arrival_key()).await?;
        let guard = self.guard().await?;
        let copied = arrival.as_ref().is_some_and(|arrival| arrival.copied);
        match &guard.departure {
            _ if arrival.as_ref().is_some_and(|arrival| arrival.active) => self.publish().await,
            _ if guard.epoch >= self.plan.epoch && copied => self.activate(arrival, &guard).await,
            _ if !self.is_owned(&guard) => Err(Error::Conflict),
            None => self.mark(guard).await,
            Some(_) if !copied => self.copy_page(arrival).await,
            Some(departure) if !departure.frozen => self.freeze().await,
            Some(_) => self.release(guard).await,
        }
    }

    async fn mark(&self, guard: Guard) -> Result<Step> {
        let departure = Departure { start: self.plan.start.clone(), ..Departure::default() };
        let marked = Guard { departure: Some(departure), ..guard.clone() };
        self.swap_guard(&guard, &marked, Vec::new()).await?;
        Ok(Step::Marked)
    }

    async fn copy_page(&self, arrival: Option<Arrival>) -> Result<Step> {
        // Were the shards one database under two names, the sweep would delete the only copy.
        if arrival.is_none()
            && self.departing_guard(self.destination.get(&self.guard_key).await?).is_ok()
        {
            return Err(Error::Invalid("the two shards of a move are the same one".into()));
        }
        let from = arrival.as_ref().map_or(&[][..], |arrival| &arrival.next);
        let (rows, next) = self.source.page(self.cargo.spans(true), from).await?;
        let rows = rows.into_iter().map(|(key, value)| (key, Some(value))).collect();
        let progress = |arrival: &mut Arrival| {
            (arrival.copied, arrival.next) = (next.is_none(), next.unwrap_or_default());
        };
        self.deliver(arrival, rows, progress).await?;
        Ok(Step::Copied)
    }

    /// Carries the log until it is short, or gets no shorter.
    async fn freeze(&self) -> Result<Step> {
        let mut before = usize::MAX;
        loop {
            let carried = self.carry_log().await?;
            if carried <= SHORT_LOG || carried >= std::mem::replace(&mut before, carried) {
                break;
            }
        }
        let guard = self.departing_guard(Some(self.guard().await?))?;
        let mut frozen = guard.clone();
        if let Some(departure) = &mut frozen.departure {
            (departure.frozen, departure.freezes) = (true, departure.freezes + 1);
        }
        self.swap_guard(&guard, &frozen, Vec::new()).await?;
        Ok(Step::Frozen)
    }

    /// What stays behind gets the move's epoch too, so every older map is refused.
    async fn release(&self, frozen: Guard) -> Result<Step> {
        self.carry_log().await?;
        let released = Guard { epoch: self.plan.epoch, departure: None, ..frozen.clone() };
        let leftovers = vec![(self.leftovers_key(), Some(records::encode(&Leftovers::default())))];
        self.swap_guard(&frozen, &released, leftovers).await?;
        Ok(Step::Released)
    }

    /// `released` was read after the last purge of the moved records, so it covers them all.
    async fn activate(&self, arrival: Option<Arrival>, released: &Guard) -> Result<Step> {
        let guard = Guard { epoch: self.plan.epoch, departure: None, ..released.clone() };
        let guard = vec![(Space::Guard.key(&self.plan.start), Some(records::encode(&guard)))];
        let active = Arrival { active: true, ..arrival.clone().unwrap_or_default() };
        self.destination.swap(&self.arrival_key(), arrival.as_ref(), Some(&active), guard).await?;
        Ok(Step::Activated)
    }

    async fn publish(&self) -> Result<Step> {
        let RangeMove { start, destination, epoch, .. } = self.plan.clone();
        let hand_over = |map: &mut ClusterMap| {
            let at = map.ranges.partition_point(|range| range.start < self.cargo.range);
            let kept = map.ranges.drain(at..=at).next().filter(|old| old.start < start);
            let kept = kept.map(|old| KeyRange { epoch, ..old });
            let moved = KeyRange { start: start.clone(), shard: destination, epoch };
            map.ranges.splice(at..at, kept.into_iter().chain([moved]));
        };
        self.edit_map(hand_over).await?;
        Ok(Step::Published)
    }

    /// Each page is deleted only if the record of leftovers is unchanged, and that record is never
    /// made again. So a mover that wakes after the range has come back deletes nothing.
    async fn sweep(&self) -> Result<Step> {
        let key = self.leftovers_key();
        let Some(leftovers) = self.source.get::<Leftovers>(&key).await? else {
            self.edit_map(|map| map.range_move = None).await?;
            return Ok(Step::Finished);
        };
        let spans = self.cargo.spans(self.cargo.is_whole());
        let (rows, next) = self.source.page(spans, &leftovers.next).await?;
        let removals = rows.into_iter().map(|(key, _)| (key, None)).collect();
        let rest = next.map(|next| Leftovers { next });
        self.source.swap(&key, Some(&leftovers), rest.as_ref(), removals).await?;
        Ok(Step::Swept)
    }

    async fn edit_map(&self, edit: impl FnOnce(&mut ClusterMap)) -> Result<()> {
        let mut map = ClusterMap::clone(self.map);
        edit(&mut map);
        self.catalog.update_map(map).await.map(drop)
    }

    /// Fails unless `guard` shows that this move has begun, and the source still has the range.
    fn departing_guard(&self, guard: Option<Guard>) -> Result<Guard> {
        guard.filter(|it| self.is_owned(it) && it.departure.is_some()).ok_or(Error::Conflict)
    }

    /// Whether the source still has the range, as it was when the move began.
    fn is_owned(&self, guard: &Guard) -> bool {
        self.plan.source.as_ref().is_some_and(|source| source.epoch == guard.epoch)
    }

    /// Reads from the source, if it still has the range.
    async fn read_departing(&self, query: Query) -> Result<Answer> {
        let (guard, answer) = self.read_with_guard(query).await?;
        self.departing_guard(guard).map(|_| answer)
    }

    async fn guard(&self) -> Result<Guard> {
        let (guard, _) = self.read_with_guard(Query { keys: Vec::new(), span: None }).await?;
        Ok(guard.unwrap_or_default())
    }

    /// Fails if the move has been called off, since the guard may then be a later move's.
    async fn read_with_guard(&self, mut query: Query) -> Result<(Option<Guard>, Answer)> {
        query.keys.extend([self.guard_key.clone(), self.called_off_key()]);
        let mut answer = self.source.read(query).await?;
        if answer.values.pop().flatten().is_some() {
            return Err(Error::Conflict);
        }
        let guard = answer.values.pop().flatten().as_deref().map(records::decode).transpose()?;
        Ok((guard, answer))
    }

    /// Replaces the source's guard and makes `writes`, unless the move has been called off.
    async fn swap_guard(&self, old: &Guard, new: &Guard, mut writes: Writes) -> Result<()> {
        let entry = |guard| (self.guard_key.clone(), Some(records::encode(guard)));
        writes.push(entry(new));
        let checks = vec![entry(old), (self.called_off_key(), None)];
        self.source.commit(Transaction { checks, writes, ..Transaction::default() }).await
    }

    fn arrival_key(&self) -> Bytes {
        arrival_key(self.plan.epoch)
    }

    fn leftovers_key(&self) -> Bytes {
        Space::Move.suffixed(b"leftovers", &self.plan.epoch.to_be_bytes())
    }
}
