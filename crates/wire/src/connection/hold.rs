//! Bulk that waits for the network: this end's blocks, and the credit for the peer's.
//!
//! A [`Pacer`](crate::policy::Pacer) says how much of each may go. Small bodies and other frames never wait.

use std::collections::VecDeque;
use std::mem;

use super::Connection;
use crate::StreamId;
use crate::credit::Inflow;
use crate::policy::Mark;

/// A stream is given this much credit before the next one is: the largest stripe, which holds memory until
/// it is full.
const CREDIT_RUN: u32 = 96;

/// A stream that has waited for credit for so many ticks gets one block's, full though the network is. Its sender
/// might take a longer wait for a fault. With fewer, more uploads begin stripes that they cannot fill.
const MOST_TICKS: u8 = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Hold {
    /// Blocks of bulk since they were last counted, and the most that may be sent.
    pub(super) sent: u32,
    pub(super) received: u32,
    limit: Option<u32>,
    /// The streams that have withheld credit, and what the first has been given in its run.
    withholding: VecDeque<StreamId>,
    run: u32,
}

impl Hold {
    pub(super) fn may_send(&self) -> bool {
        self.limit.is_none_or(|limit| self.sent < limit)
    }
}

impl Inflow {
    /// How much withheld credit the peer would spend at once, if it may have a `window` and be so far `ahead`.
    fn releasable(&self, (window, ahead): (u32, u32)) -> u64 {
        let ahead = if self.asked_to > 0 || self.is_answer { ahead.into() } else { 0 };
        let wanted = (self.asked_to + ahead).saturating_sub(self.window.granted + self.unannounced);
        let unspent = self.window.available() + self.unannounced;
        self.withheld.min(wanted).min(u64::from(window).saturating_sub(unspent))
    }
}

impl<B> Connection<B> {
    /// From now on, the credit for a new stream's bulk is withheld until it is released. At a client every
    /// stream is bulk. At a server, what it receives is unless [it is small](Self::expect_small), and what it
    /// sends is after its first blocks, or if [it is marked](Self::mark_bulk).
    pub fn hold_bulk(&mut self) {
        self.hold.get_or_insert_default();
    }

    /// Says that a stream which has sent nothing yet will send more than a small body.
    pub fn mark_bulk(&mut self, id: StreamId) {
        self.streams.entry(id).and_modify(|stream| stream.is_bulk = true);
    }

    /// Says that the peer's body is small, which releases its credit. Returns whether there was any.
    pub fn expect_small(&mut self, id: StreamId) -> bool {
        let flow = self.streams.get_mut(&id).and_then(|stream| stream.inflow.as_mut());
        let Some(flow) = flow.filter(|it| it.is_bulk) else { return false };
        let withheld = mem::take(&mut flow.withheld);
        (flow.is_bulk, flow.unannounced) = (false, flow.unannounced + withheld);
        self.change(id, |_| withheld > 0).unwrap_or(false)
    }

    /// Whether a block of bulk has credit, and waits to be sent.
    pub fn has_bulk(&self) -> bool {
        self.scheduler.has_bulk()
    }

    /// Sets how many blocks of bulk may leave, and returns how many have since the last call.
    pub fn limit_bulk(&mut self, limit: Option<u32>) -> u32 {
        let Some(hold) = &mut self.hold else { return 0 };
        hold.limit = limit;
        mem::take(&mut hold.sent)
    }

    /// How many blocks of bulk have arrived since the last call.
    pub fn count_bulk_received(&mut self) -> u32 {
        self.hold.as_mut().map_or(0, |hold| mem::take(&mut hold.received))
    }

    pub(super) fn withhold(&mut self, id: StreamId, blocks: u32) -> bool {
        let Some(hold) = &mut self.hold else { return false };
        let flow = self.streams.get_mut(&id).and_then(|stream| stream.inflow.as_mut());
        let Some(flow) = flow.filter(|it| it.is_bulk) else { return false };
        if flow.withheld == 0 && !hold.withholding.contains(&id) {
            hold.withholding.push_back(id);
        }
        flow.withheld += u64::from(blocks);
        true
    }

    /// Whether any credit is withheld.
    pub fn withholds_credit(&mut self) -> bool {
        let Some(hold) = &mut self.hold else { return false };
        let withholds = |id: &StreamId| {
            self.streams.get(id).and_then(|it| it.inflow.as_ref()).is_some_and(|it| it.withheld > 0)
        };
        while hold.withholding.pop_front_if(|id| !withholds(id)).is_some() {
            hold.run = 0;
        }
        !hold.withholding.is_empty()
    }

    /// Releases all of it.
    pub fn release_all_credit(&mut self) {
        while let Some(id) = self.hold.as_mut().and_then(|hold| hold.withholding.pop_front()) {
            self.change(id, |stream| {
                stream.inflow.as_mut().map(|flow| flow.unannounced += mem::take(&mut flow.withheld))
            });
        }
    }

    /// The first stream for which [`release_credit`](Self::release_credit) would release any. `bounds` are the
    /// most credit that it may have, and how far that may be ahead of what its sender has asked for.
    pub fn awaiting_credit(&self, bounds: (u32, u32)) -> Option<StreamId> {
        let is_waiting =
            |id: &StreamId| self.inflow(*id).is_some_and(|it| it.releasable(bounds) > 0);
        self.hold.as_ref()?.withholding.iter().copied().find(is_waiting)
    }

    /// Releases up to `most` of one stream's credit. Gives how much, and what will show that it has been spent.
    pub fn release_credit(&mut self, most: u32, bounds: (u32, u32)) -> Option<(u32, Mark)> {
        let id = self.awaiting_credit(bounds)?;
        let (blocks, granted) = self.change(id, |stream| {
            let flow = stream.inflow.as_mut()?;
            let blocks = flow.releasable(bounds).min(most.into());
            (flow.withheld, flow.unannounced) = (flow.withheld - blocks, flow.unannounced + blocks);
            flow.ticks_waited = 0;
            Some((blocks as u32, flow.window.granted + flow.unannounced))
        })??;
        let hold = self.hold.as_mut()?;
        hold.run += blocks;
        if hold.run >= CREDIT_RUN {
            hold.run = 0;
            hold.withholding.retain(|other| *other != id);
            hold.withholding.push_back(id);
        }
        Some((blocks, Mark::Credit(id, granted)))
    }

    pub(super) fn release_overdue_credit(&mut self) {
        for id in self.hold.as_ref().map(|hold| hold.withholding.clone()).unwrap_or_default() {
            self.change(id, |stream| {
                let Some(flow) = &mut stream.inflow else { return };
                flow.ticks_waited =
                    if flow.releasable((1, 0)) > 0 { flow.ticks_waited + 1 } else { 0 };
                if flow.ticks_waited >= MOST_TICKS {
                    (flow.withheld, flow.unannounced, flow.ticks_waited) =
                        (flow.withheld - 1, 1, 0);
                }
            });
        }
    }

    /// How many blocks a stream's sender has asked for, and has not had credit for because that is withheld.
    pub fn kept_waiting(&self, id: StreamId) -> u32 {
        let flow = self.inflow(id).filter(|it| it.withheld > 0);
        flow.map_or(0, |it| it.asked_to.saturating_sub(it.window.granted) as u32)
    }

    /// Whether a stream's sender has asked for credit for blocks that have yet to arrive.
    pub fn has_announced(&self, id: StreamId) -> bool {
        self.inflow(id).is_some_and(|it| it.asked_to > it.window.spent + it.window.forfeited)
    }

    /// Drops a stream's withheld credit, and returns how much that was.
    pub fn drop_withheld(&mut self, id: StreamId) -> u32 {
        let flow = self.streams.get_mut(&id).and_then(|stream| stream.inflow.as_mut());
        flow.map_or(0, |flow| mem::take(&mut flow.withheld) as u32)
    }

    /// What the next ping's answer will show.
    pub fn next_pong(&self) -> Mark {
        Mark::Pong(self.pings.sent + 1)
    }

    /// How many blocks before `mark` are not known to have arrived.
    pub fn missing(&self, mark: Mark) -> u64 {
        match mark {
            Mark::Pong(number) if number > self.pings.answered => u64::MAX,
            Mark::Pong(_) => 0,
            Mark::Credit(id, granted) => self
                .inflow(id)
                .map_or(0, |it| granted.saturating_sub(it.window.spent + it.window.forfeited)),
        }
    }

    fn inflow(&self, id: StreamId) -> Option<&Inflow> {
        self.streams.get(&id)?.inflow.as_ref()
    }
}
