//! How much of its uploads one tenant may have in hand. An [`IntakeController`] decides that.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use keelhaul_wire::policy::{InHand, IntakeController, TICK};
use parking_lot::Mutex;
use tokio::time::Instant;

/// After so many ticks with no report, all that went before has faded.
const MOST_TICKS: u32 = 64;

/// What one tenant's connections share. Each has its own, so that one's backlog narrows no other's windows.
#[derive(Debug, Default)]
pub(crate) struct TenantIntake {
    /// And when it last had a tick.
    controller: Mutex<(IntakeController, Option<Instant>)>,
    /// Its ceiling, or zero.
    ceiling: AtomicU32,
}

/// One connection's part in that.
#[derive(Debug)]
pub(crate) struct Intake {
    tenant: Arc<TenantIntake>,
    /// As of its last report.
    in_hand: InHand,
    received: u32,
}

impl Intake {
    pub(crate) fn new(tenant: Arc<TenantIntake>) -> Self {
        Self { tenant, in_hand: InHand::default(), received: 0 }
    }

    pub(crate) fn ceiling(&self) -> Option<u32> {
        Some(self.tenant.ceiling.load(Relaxed)).filter(|it| *it > 0)
    }

    /// `received` counts all the connection's blocks, and wraps. The reports also keep the controller's time.
    pub(crate) fn report(&mut self, in_hand: InHand, received: u32) {
        let (controller, ticked_at) = &mut *self.tenant.controller.lock();
        let arrived = received.wrapping_sub(mem::replace(&mut self.received, received));
        controller.report(mem::replace(&mut self.in_hand, in_hand), in_hand, arrived);
        let ticked_at = ticked_at.get_or_insert_with(Instant::now);
        let ticks = ticked_at.elapsed().div_duration_f64(TICK) as u32;
        *ticked_at += ticks * TICK;
        (0..ticks.min(MOST_TICKS)).for_each(|_| controller.tick());
        self.tenant.ceiling.store(controller.ceiling().unwrap_or(0), Relaxed);
    }
}

impl Drop for Intake {
    fn drop(&mut self) {
        self.report(InHand::default(), self.received);
    }
}
