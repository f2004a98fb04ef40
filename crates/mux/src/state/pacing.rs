//! Holds bulk back while the network has a queue. Its [`Pacer`] decides for how long.

use std::mem;
use std::task::Context;
use std::time::SystemTime;

use keelhaul_wire::policy::Direction::{self, In, Out};
use keelhaul_wire::policy::{Crowds, Pacer};
use tokio::time::Instant;

use super::pace::Pace;
use super::{Shared, State};
use crate::budget::Budget;
use crate::socket::Batch;

impl Shared {
    /// Has this end pace the connection, in turn with the others of `budget`, if that paces at all.
    pub(crate) fn pace(&self, budget: &Budget, new: fn(Crowds, u64) -> Pacer) {
        if !budget.paces() {
            return;
        }
        let pacer = new(budget.crowds().clone(), self.account.tenant().id.0);
        let clock = budget.pace_clock();
        self.with(|state| {
            let pace = Pace {
                pacer,
                clock,
                now: clock.now(),
                pong: None,
                owes_ping: false,
                was_held: [false; 2],
            };
            state.pace = Some(Box::new(pace));
            state.wire.hold_bulk();
            state.ping(Instant::now());
            state.wakers.wake_driver();
        });
    }
}

impl State {
    /// Learns from the frames of a read, whose last byte `arrived` at that time.
    pub(crate) fn measure(&mut self, arrived: Option<SystemTime>) {
        let transits = self.times.on_read(arrived);
        let Some(pace) = &mut self.pace else { return };
        let now = pace.clock.now();
        pace.now = now;
        if let Some(late) = arrived.and_then(|it| it.elapsed().ok()) {
            pace.pacer.on_read(late.as_secs_f64());
        }
        let blocks = self.wire.count_bulk_received();
        let should_ping = blocks > 0 && pace.pacer.on_moved(In, blocks, now);
        if transits != [None; 2] {
            pace.pacer.on_transits(transits.map(|it| Some(it? as f64 / 1e6)), now);
        }
        pace.pong.take().into_iter().for_each(|number| pace.pacer.on_pong(number, now));
        pace.pacer.settle(|mark| self.wire.missing(mark), now);
        if should_ping && !self.wire.is_pinging() {
            self.ping(Instant::now());
        }
    }

    /// Releases what credit may go, and sets how many blocks may, if the socket `can_write`.
    pub(super) fn give_leave(&mut self, can_write: bool, cx: &Context<'_>) {
        let Some(pace) = &mut self.pace else { return };
        let now = pace.now;
        if !can_write {
            [Out, In].into_iter().for_each(|direction| pace.pacer.give_back(direction, now));
            return self.wakers.due.extend(pace.pacer.woken());
        }
        let limit = self.ask(Out, cx);
        self.wire.limit_bulk(limit);
        let leave = self.ask(In, cx);
        let Some(pace) = &mut self.pace else { return };
        let Some((mut leave, bounds)) = leave.zip(pace.credit_bounds()) else {
            return self.wire.release_all_credit();
        };
        while leave > 0
            && let Some((blocks, mark)) = self.wire.release_credit(leave, bounds)
        {
            pace.pacer.spend(In, blocks, Some(mark), now);
            pace.owes_ping |= !pace.pacer.has_times();
            leave -= blocks;
        }
    }

    /// Accounts for the bulk in a batch that is otherwise complete, and asks for the next turn.
    pub(super) fn finish_paced(&mut self, batch: &mut Batch, cx: &Context<'_>) {
        let Some(pace) = &mut self.pace else { return };
        let (blocks, now) = (self.wire.limit_bulk(Some(0)), pace.now);
        if blocks > 0 {
            let should_ping = pace.pacer.on_moved(Out, blocks, now) && !self.wire.is_pinging();
            pace.owes_ping |= should_ping || pace.pacer.needs_pong(now);
            pace.pacer.spend(Out, blocks, pace.owes_ping.then(|| self.wire.next_pong()), now);
        }
        let is_held = [Out, In].map(|direction| (direction, pace.pacer.is_holding(direction)));
        let [sending, receiving] = is_held.map(|it| it.1);
        if mem::replace(&mut pace.was_held, [sending, receiving]) != [sending, receiving] {
            tracing::debug!(sending, receiving, "pacing bulk");
        }
        for (direction, _) in is_held.into_iter().filter(|it| it.1) {
            match self.ask(direction, cx) {
                Some(1..) => self.wakers.due.push(cx.waker().clone()),
                // Blocks that wait here hold pages, as those that wait for the socket do.
                _ if direction == Out && self.wire.has_bulk() => self.on_blocked(),
                _ => {}
            }
        }
        if let Some(pace) = &mut self.pace
            && pace.pacer.wants_ping() | pace.owes_ping
        {
            pace.owes_ping = true;
            self.ping(Instant::now());
            self.fill_while(batch, |state, _| state.pace.as_ref().is_some_and(|it| it.owes_ping));
        }
        self.wakers.due.extend(self.pace.iter_mut().flat_map(|it| it.pacer.woken()));
    }

    /// How many blocks may go that way, if there is a limit.
    fn ask(&mut self, direction: Direction, cx: &Context<'_>) -> Option<u32> {
        let pace = self.pace.as_mut()?;
        let is_waiting = match direction {
            Out => self.wire.has_bulk(),
            In => {
                self.wire.withholds_credit()
                    && pace.credit_bounds().is_none_or(|it| self.wire.awaiting_credit(it).is_some())
            }
        };
        if is_waiting {
            self.times.want();
            return pace.pacer.ask(direction, cx.waker(), pace.now);
        }
        pace.pacer.give_back(direction, pace.now);
        pace.pacer.is_holding(direction).then_some(0)
    }

    pub(super) fn end_pacing(&mut self) {
        if let Some(mut pace) = mem::take(&mut self.pace) {
            pace.pacer.end(pace.clock.now());
            self.wakers.due.extend(pace.pacer.woken());
        }
    }
}
