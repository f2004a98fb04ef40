//! What a server sets aside for requests that have not come yet: stream slots, and the opening
//! allowance. Both are credit, both are backed by the budget, and both follow demand.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use keelhaul_wire::StreamId;

use super::window::Idle;
use super::{Shortage, Wire};
use crate::Config;
use crate::budget::{Account, Budget, Charge, Lease, Purpose, QueueEntry, Tenant};

/// A server's stream slots on one connection.
#[derive(Debug)]
pub(super) struct Slots {
    budget: Budget,
    tenant: Arc<Tenant>,
    most: u32,
    bytes_each: u64,
    /// One for each slot but the first, which is part of the connection's own charge so that no
    /// connection can be shut out.
    charges: Vec<Charge>,
    ticket: Option<QueueEntry>,
    /// Streams whose work has not ended (T-14).
    busy: u32,
    /// The most that `busy` has been lately.
    peak: u32,
    /// The newest stream that the client has callers waiting for.
    pub(super) wanted: StreamId,
    pub(super) reserved: ReservedSlots,
}

/// Slots that a client keeps for small operations, and that its connection's charge pays for. They
/// are renewed without waiting in any line, so slow streams cannot take them away (T-19, P5.m).
#[derive(Debug, Default)]
pub(super) struct ReservedSlots {
    /// Zero unless the client has asked for them.
    pub(super) most: u32,
    busy: u32,
    /// Whether the client is waiting for ordinary slots that it cannot be given.
    is_short: bool,
    /// For how many more sweeps they are renewed. A client cannot know that a download is small
    /// before it has asked, so one that it tries here may be wasted. They are therefore granted
    /// only once a shortage has lasted until a sweep.
    sweeps_left: u8,
}

impl ReservedSlots {
    const SWEEPS: u8 = 40;

    fn sweep(&mut self) {
        self.sweeps_left =
            if self.is_short { Self::SWEEPS } else { self.sweeps_left.saturating_sub(1) };
    }

    fn settle(&mut self, wire: &mut Wire, is_short: bool) {
        self.is_short = is_short;
        if self.sweeps_left > 0 {
            wire.grant_reserved_slots(self.most - self.busy - wire.spare_reserved_slots());
        }
    }
}

impl Slots {
    pub(super) fn new(connection: &Account, config: &Config) -> Self {
        let (budget, tenant) = (connection.budget().clone(), connection.tenant());
        let (charges, ticket, busy, peak, wanted, reserved) = Default::default();
        let (most, bytes_each) = (config.max_streams.max(1), config.stream_charge);
        Self { budget, tenant, most, bytes_each, charges, ticket, busy, peak, wanted, reserved }
    }

    pub(super) fn occupy(&mut self, is_reserved: bool) {
        *self.busy_in(is_reserved) += 1;
        self.peak = self.peak.max(self.busy);
    }

    pub(super) fn vacate(&mut self, is_reserved: bool) {
        *self.busy_in(is_reserved) -= 1;
    }

    fn busy_in(&mut self, is_reserved: bool) -> &mut u32 {
        if is_reserved { &mut self.reserved.busy } else { &mut self.busy }
    }

    pub(super) fn sweep(&mut self) {
        self.peak = self.busy.max(self.peak - self.peak.div_ceil(8));
        self.reserved.sweep();
    }

    /// Grants the slots that are due and can be backed, and frees the charges of those that are not.
    /// While the client has enough, a grant waits for a frame that is leaving anyway.
    pub(super) fn settle(&mut self, wire: &mut Wire, is_writing: bool, cx: &mut Context<'_>) {
        let promised = self.busy + wire.spare_slots();
        let callers = self.wanted.0.saturating_sub(wire.used_slots());
        let needed = self.busy.saturating_add(callers).clamp(1, self.most);
        let target = self.forecast().clamp(needed, self.most);

        // When others are waiting, a finished stream's charge goes to the front of the line.
        let keep = if self.budget.has_waiters() { promised } else { promised.max(target) };
        self.charges.truncate(keep.saturating_sub(1) as usize);
        while self.backed() < target {
            let charge = if self.backed() < needed { self.poll_line(cx) } else { self.try_take() };
            let Some(charge) = charge else { break };
            self.charges.push(charge);
        }
        if self.backed() >= needed {
            self.ticket = None;
        }
        let due = self.backed().saturating_sub(promised);
        if is_writing || wire.spare_slots() < due.max(callers) {
            wire.grant_slots(due);
        }
        self.reserved.settle(wire, callers > wire.spare_slots());
    }

    /// Gives back all but the charges of streams that are still being served.
    pub(super) fn close(&mut self) {
        self.ticket = None;
        self.charges.truncate(self.busy as usize);
    }

    /// How many slots to have ready, so that a request need not ask first. Slots cannot be taken
    /// back, so the fuller the budget, the fewer are given on a guess.
    fn forecast(&self) -> u32 {
        match self.budget.overhead_percent() {
            _ if self.tenant.is_near_limit() => self.busy,
            ..25 => self.peak + 8,
            25..50 => self.peak.max(self.busy + 4),
            50..70 => self.busy + 2,
            _ => self.busy,
        }
    }

    fn backed(&self) -> u32 {
        self.charges.len() as u32 + 1
    }

    fn try_take(&self) -> Option<Charge> {
        let claim = self.tenant.claim_slot(self.bytes_each)?;
        Some(self.budget.try_take(Purpose::Stream, self.bytes_each)?.backing(claim))
    }

    /// A tenant that is at its quota waits in no line: the next frame or tick brings it back here.
    fn poll_line(&mut self, cx: &mut Context<'_>) -> Option<Charge> {
        let Some(claim) = self.tenant.claim_slot(self.bytes_each) else {
            self.ticket = None;
            return None;
        };
        let charge = poll_line(
            &mut self.ticket,
            (&self.budget, &self.tenant),
            Purpose::Stream,
            self.bytes_each,
            cx,
        );
        let reserve = || self.tenant.take_reserve(&self.budget, self.bytes_each);
        Some(charge.or_else(reserve)?.backing(claim))
    }
}

/// Takes memory, or waits in line for it. A connection has one place in line, however many of its
/// streams are waiting, so connections take turns.
pub(super) fn poll_line(
    ticket: &mut Option<QueueEntry>,
    (budget, tenant): (&Budget, &Arc<Tenant>),
    purpose: Purpose,
    bytes: u64,
    cx: &mut Context<'_>,
) -> Option<Charge> {
    if ticket.is_none()
        && let Some(charge) = budget.try_take(purpose, bytes)
    {
        return Some(charge);
    }
    let waiting =
        ticket.get_or_insert_with(|| budget.enqueue(purpose, Some(tenant.clone()), bytes));
    let Poll::Ready(charge) = Pin::new(waiting).poll(cx) else { return None };
    *ticket = None;
    Some(charge)
}

/// A server's opening allowance on one connection: credit that a small upload can use without
/// asking (T-30).
#[derive(Debug)]
pub(super) struct Allowance {
    credit: Lease,
    size: u32,
    most: u32,
    idle: Idle,
}

impl Allowance {
    /// Enough for any one small object.
    const USUAL: u32 = 16;
    /// Enough for nine thumbnails in ten.
    const TIGHT: u32 = 3;

    pub(super) fn new(connection: &Account, config: &Config) -> Self {
        let crowded = connection.budget().overhead_percent() >= 25;
        let most = config.opening_allowance;
        let size = most.min(if crowded { Self::TIGHT } else { Self::USUAL });
        Self { credit: connection.child().empty_lease(), size, most, idle: Idle::default() }
    }

    /// The pages that a new stream has drawn.
    pub(super) fn draw(&mut self, blocks: u32) -> Lease {
        self.idle.spent_since_sweep = self.idle.spent_since_sweep.saturating_add(blocks);
        self.credit.split(blocks)
    }

    /// A request had to go without, because the allowance was `short` by this much.
    pub(super) fn missed(&mut self, short: u32) {
        self.size = self.size.saturating_add(short.max(self.size)).min(self.most);
        self.idle = Idle::default();
    }

    pub(super) fn forfeit(&mut self, blocks: u32) {
        drop(self.credit.split(blocks));
    }

    /// Refills the allowance from the surplus. Unless it is running low, that waits for a frame
    /// that is leaving anyway, so that it never costs a packet of its own.
    pub(super) fn settle(&mut self, wire: &mut Wire, is_writing: bool) {
        let room = self.size.saturating_sub(self.credit.pages());
        if (room > self.size / 2 || (room > 0 && is_writing))
            && let Some(lease) = self.credit.account().try_lease(room)
        {
            wire.grant(StreamId::CONNECTION, lease.pages());
            self.credit.merge(lease);
        }
    }

    pub(super) fn sweep(&mut self, wire: &mut Wire, shortage: Shortage) {
        let keep = match shortage {
            Shortage::None => Self::USUAL,
            Shortage::Surplus => Self::TIGHT,
            Shortage::Reserve => 0,
        };
        if self.idle.sweep(self.credit.pages()) >= shortage.idle_sweeps_allowed()
            && self.size > keep
        {
            self.size = keep;
            wire.reclaim(StreamId::CONNECTION);
        }
    }

    pub(super) fn close(&mut self) {
        self.size = 0;
        self.forfeit(u32::MAX);
    }
}
