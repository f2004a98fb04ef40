//! How many stream slots a server offers on one connection.

use crate::{ServerConnection, StreamId};

/// For how many ticks reserved slots are renewed after a shortage of ordinary ones. With fewer, a
/// shortage that comes and goes would make small operations wait for a tick each time.
const RESERVED_TICKS: u8 = 40;

/// For how many ticks spare slots must have lain unused before they are asked back. With fewer, a client
/// that only pauses would wait a round trip for them more often.
const UNUSED_TICKS: u8 = 4;

/// Decides how many slots a connection should have, and grants those that memory stands behind.
#[derive(Debug, Default)]
pub struct SlotController {
    most: u32,
    /// Streams whose work has not ended (T-14).
    busy: u32,
    /// The most that `busy` has been lately.
    peak: u32,
    /// The newest stream that the client has callers waiting for.
    wanted: StreamId,
    /// For how many ticks it has had slots that others may need, since it last asked for any.
    unused_ticks: u8,
    reserved: Reserved,
}

/// Slots that a client keeps for small operations, and that its connection's charge pays for. They
/// are renewed without waiting for memory, so slow streams cannot take them away (T-19, P5.m).
#[derive(Debug, Default)]
struct Reserved {
    /// Zero unless the client has asked for them.
    most: u32,
    busy: u32,
    /// Whether the client is waiting for ordinary slots that it cannot be given.
    is_short: bool,
    /// For how many more ticks they are renewed. A client cannot know that a download is small
    /// before it has asked, so one that it tries here may be wasted. They are therefore granted
    /// only once a shortage has lasted until a tick.
    ticks_left: u8,
}

/// Counts of ordinary slots, busy ones included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotDemand {
    /// Those that have been granted. Memory must stay behind them.
    pub promised: u32,
    /// Those that would serve the client's waiting callers. They are worth waiting for memory.
    pub needed: u32,
    /// Those, and some for requests to come. They are worth having if the memory is free.
    pub target: u32,
}

impl SlotController {
    /// From this percentage of overhead on, a connection no longer keeps the slots of its last peak.
    pub const RATIONED_FROM: u64 = 50;

    /// For a connection that may have `most` ordinary slots and `reserved` others.
    pub fn new(most: u32, reserved: u32) -> Self {
        let reserved = Reserved { most: reserved, ..Reserved::default() };
        Self { most: most.max(1), reserved, ..Self::default() }
    }

    /// A stream has been opened.
    pub fn occupy(&mut self, is_reserved: bool) {
        *self.busy_in(is_reserved) += 1;
        self.peak = self.peak.max(self.busy);
    }

    /// A stream's work has ended.
    pub fn vacate(&mut self, is_reserved: bool) {
        let busy = self.busy_in(is_reserved);
        *busy = busy.checked_sub(1).expect("a slot is vacated only once");
    }

    /// The client would like to open streams up to `newest`.
    pub fn on_wanted(&mut self, newest: StreamId) {
        (self.wanted, self.unused_ticks) = (newest, 0);
        // It has given its slots back, so its past is no reason to grant them again.
        if newest == StreamId::CONNECTION {
            self.peak = self.busy;
        }
    }

    /// How many ordinary slots have a stream.
    pub fn busy(&self) -> u32 {
        self.busy
    }

    /// Lets the memory of past demand fade.
    pub fn tick(&mut self) {
        self.peak = self.busy.max(self.peak - self.peak.div_ceil(8));
        let Reserved { is_short, ticks_left, .. } = &mut self.reserved;
        *ticks_left = if *is_short { RESERVED_TICKS } else { ticks_left.saturating_sub(1) };
    }

    /// Call it at each tick while slots are scarce. Callers that asked for them may have gone since.
    pub fn reclaim_unused<B>(&mut self, wire: &mut ServerConnection<B>) {
        if wire.spare_slots() > 2 && self.busy + wire.spare_slots() > self.peak + 2 {
            self.unused_ticks = self.unused_ticks.saturating_add(1);
            if self.unused_ticks == UNUSED_TICKS {
                wire.reclaim_slots();
            }
        }
    }

    /// How many slots to find memory for. A client need not give slots back, so fewer are given on a guess
    /// as `overhead_percent` rises, which is the part of the budget that connections and slots take,
    /// and none if the tenant `is_near_limit`.
    pub fn demand<B>(
        &self,
        wire: &ServerConnection<B>,
        overhead_percent: u64,
        is_near_limit: bool,
    ) -> SlotDemand {
        let forecast = match overhead_percent {
            _ if is_near_limit => self.busy,
            ..25 => self.peak + 8,
            25..Self::RATIONED_FROM => self.peak.max(self.busy + 4),
            Self::RATIONED_FROM..70 => self.busy + 2,
            _ => self.busy,
        };
        let needed = self.busy.saturating_add(self.callers(wire)).clamp(1, self.most);
        let promised = self.busy + wire.spare_slots();
        SlotDemand { promised, needed, target: forecast.clamp(needed, self.most) }
    }

    /// Grants what is due, now that there is memory for `backed` slots. While the client has enough,
    /// a grant waits until a frame `is_writing` anyway.
    pub fn grant<B>(&mut self, wire: &mut ServerConnection<B>, backed: u32, is_writing: bool) {
        let promised = self.busy + wire.spare_slots();
        let due = backed.checked_sub(promised).expect("memory stays behind a promised slot");
        let callers = self.callers(wire);
        if is_writing || wire.spare_slots() < due.max(callers) {
            wire.grant_slots(due);
        }
        let reserved = &mut self.reserved;
        reserved.is_short = callers > wire.spare_slots();
        if reserved.ticks_left > 0 {
            wire.grant_reserved_slots(reserved.most - reserved.busy - wire.spare_reserved_slots());
        }
    }

    fn callers<B>(&self, wire: &ServerConnection<B>) -> u32 {
        self.wanted.0.saturating_sub(wire.used_slots())
    }

    fn busy_in(&mut self, is_reserved: bool) -> &mut u32 {
        if is_reserved { &mut self.reserved.busy } else { &mut self.busy }
    }
}
