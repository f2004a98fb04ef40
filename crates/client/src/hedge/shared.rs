//! The budget for rivals, and the times that calls usually take.

use std::time::Duration;

use keelhaul_model::RetryBudget;
use parking_lot::Mutex;

use super::policy::{Step, Usual};

/// What all of a client's races share.
pub(crate) struct Hedges {
    pub(super) budget: RetryBudget,
    /// By [`Step`]. Those of transfers and trials stay as they began.
    usual: [Mutex<Usual>; 5],
}

impl Hedges {
    /// Rivals that do not win add a fiftieth to the load, once a burst has been spent that covers every
    /// stream of two connections. More would prolong an overload.
    const CALLS_PER_RIVAL: u32 = 50;
    const BURST: u32 = 256;

    pub(crate) fn new() -> Self {
        let budget = RetryBudget::new(Self::CALLS_PER_RIVAL, Self::BURST);
        Self { budget, usual: Default::default() }
    }

    pub(super) fn delay(&self, step: Step) -> Duration {
        self.usual[step as usize].lock().delay()
    }

    /// A rival has been no extra load, and gets its price back.
    pub(crate) fn refund(&self) {
        self.budget.grant(1);
    }

    /// An attempt has been answered in `took`.
    pub(super) fn record(&self, step: Step, took: Duration) {
        if step != Step::Transfer {
            self.usual[step as usize].lock().record(took);
        }
        self.budget.earn();
    }
}
