//! What only a server keeps: the memory behind its stream slots and its opening allowance, which
//! are both credit for requests that have not come yet.

use std::sync::Arc;
use std::task::Context;

use keelhaul_wire::policy::{AllowanceController, Shortage, SlotController, SlotDemand};
use keelhaul_wire::{ServerConnection, StreamId};

use crate::Config;
use crate::budget::{Account, Block, Budget, Charge, Lease, Purpose, QueueEntry, Tenant};

#[derive(Debug)]
pub(super) struct ServerEnd {
    pub(super) wire: ServerConnection<Block>,
    pub(super) slots: SlotController,
    slot_charges: SlotCharges,
    reclaims_slots: bool,
    pub(super) allowance: AllowanceController,
    /// One page for each block that is left of the allowance.
    allowance_pages: Lease,
}

impl ServerEnd {
    pub(super) fn new(connection: &Account, config: &Config, reserved_slots: u32) -> Self {
        let budget = connection.budget();
        Self {
            wire: ServerConnection::default(),
            slots: SlotController::new(config.max_streams, reserved_slots),
            slot_charges: SlotCharges {
                budget: budget.clone(),
                tenant: connection.tenant(),
                bytes_each: config.stream_charge,
                charges: Vec::new(),
                queue_entry: None,
            },
            reclaims_slots: config.reclaims_slots,
            allowance: AllowanceController::new(
                config.opening_allowance,
                budget.overhead_percent(),
            ),
            allowance_pages: connection.child().empty_lease(),
        }
    }

    /// Takes out of the allowance the pages of blocks that were drawn or given back.
    pub(super) fn take_from_allowance(&mut self, blocks: u32) -> Lease {
        self.allowance_pages.split_exactly(blocks)
    }

    /// Grants the slots and the allowance that are due, as far as there is memory for them.
    pub(super) fn renew(&mut self, is_writing: bool, cx: &mut Context<'_>) {
        if self.wire.is_going_away() {
            return;
        }
        let SlotCharges { budget, tenant, .. } = &self.slot_charges;
        let demand =
            self.slots.demand(&self.wire, budget.overhead_percent(), tenant.is_near_limit());
        self.slot_charges.meet(demand, cx);
        self.slots.grant(&mut self.wire, self.slot_charges.backed(), is_writing);

        let due = self.allowance.due(self.allowance_pages.pages(), is_writing);
        if due > 0
            && let Some(lease) = self.allowance_pages.account().try_lease(due)
        {
            self.wire.grant(StreamId::CONNECTION, lease.pages());
            self.allowance_pages.merge(lease);
        }
    }

    pub(super) fn tick(&mut self, shortage: Shortage) {
        let pages = self.allowance_pages.pages();
        debug_assert_eq!(self.wire.promised(StreamId::CONNECTION), pages.into());
        self.slots.tick();
        let SlotCharges { budget, tenant, .. } = &self.slot_charges;
        let is_rationed = || budget.overhead_percent() >= SlotController::RATIONED_FROM;
        if self.reclaims_slots && (tenant.is_near_limit() || is_rationed()) {
            self.slots.reclaim_unused(&mut self.wire);
        }
        if self.allowance.tick(pages, shortage) {
            self.wire.reclaim(StreamId::CONNECTION);
        }
    }

    /// Gives back all but the charges of streams that are still being served.
    pub(super) fn close(&mut self) {
        self.slot_charges.queue_entry = None;
        self.slot_charges.charges.truncate(self.slots.busy() as usize);
        self.allowance.close();
        drop(self.take_from_allowance(self.allowance_pages.pages()));
    }
}

/// The memory behind a connection's ordinary slots.
#[derive(Debug)]
struct SlotCharges {
    budget: Budget,
    tenant: Arc<Tenant>,
    bytes_each: u64,
    /// One for each slot but the first, which is part of the connection's own charge so that no
    /// connection can be shut out.
    charges: Vec<Charge>,
    queue_entry: Option<QueueEntry>,
}

impl SlotCharges {
    fn backed(&self) -> u32 {
        self.charges.len() as u32 + 1
    }

    /// Takes the charges that `demand` calls for and that can be had, and frees those that it does not.
    fn meet(&mut self, SlotDemand { promised, needed, target }: SlotDemand, cx: &mut Context<'_>) {
        // When others are waiting, a finished stream's charge goes to the front of their queue.
        let keep = if self.budget.has_waiters() { promised } else { promised.max(target) };
        self.charges.truncate(keep.saturating_sub(1) as usize);
        while self.backed() < target {
            let charge = if self.backed() < needed { self.poll_take(cx) } else { self.try_take() };
            let Some(charge) = charge else { break };
            self.charges.push(charge);
        }
        if self.backed() >= needed {
            self.queue_entry = None;
        }
    }

    fn try_take(&self) -> Option<Charge> {
        let claim = self.tenant.claim_slot(self.bytes_each)?;
        Some(self.budget.try_take(Purpose::Stream, self.bytes_each)?.backing(claim))
    }

    /// A tenant that is at its quota waits in no queue: the next frame or tick brings it back here.
    fn poll_take(&mut self, cx: &mut Context<'_>) -> Option<Charge> {
        let Self { budget, tenant, bytes_each, queue_entry, .. } = self;
        let Some(claim) = tenant.claim_slot(*bytes_each) else {
            *queue_entry = None;
            return None;
        };
        let charge = budget.poll_take(queue_entry, tenant, Purpose::Stream, *bytes_each, cx);
        Some(charge.or_else(|| tenant.take_reserve(budget, *bytes_each))?.backing(claim))
    }
}
