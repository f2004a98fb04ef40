//! Hedging: an attempt that is late gets a *rival* at another gateway, and neither is cancelled until one
//! of them has answered (O-80).
//!
//! So the client need not know what ails a gateway, and a wrong guess costs one more request, and
//! throws away no work. Rivals carry the same key, so a write takes effect once, whichever commits first
//! and however late the other arrives (O-17). A change that has no key gets no rival.

mod policy;
mod race;

use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::RetryBudget;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub(crate) use self::policy::{Elsewhere, LEAST_DELAY, Step, has_outrun};
use self::policy::{Usual, patience};
pub(crate) use self::race::{Entrant, Goal};
use crate::Client;
use crate::pool::Link;

/// How soon an attempt that is late looks again for a gateway, a slot or the budget. One that has
/// waited for long looks less often, since an overload makes thousands late.
const LOOK_AGAIN: Duration = Duration::from_millis(10);
const LOOKS_PER_DOUBLING: u32 = 8;

/// What all of a client's races share.
pub(crate) struct Hedges {
    budget: RetryBudget,
    /// By [`Step`]. That of transfers stays as it began.
    usual: [Mutex<Usual>; 4],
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

    fn delay(&self, step: Step) -> Duration {
        self.usual[step as usize].lock().delay()
    }

    /// An attempt has been answered in `took`.
    fn record(&self, step: Step, took: Duration) {
        self.usual[step as usize].lock().record(took);
        self.budget.earn();
    }
}

/// An attempt that waits for its gateway.
pub(crate) struct Waiter<'a> {
    pub(crate) client: &'a Client,
    pub(crate) step: Step,
    pub(crate) since: Instant,
    /// No rival goes to these.
    pub(crate) gateways: &'a [Arc<str>],
}

impl Waiter<'_> {
    /// Waits until the attempt is late, and `open` has made use of a connection to another gateway, which
    /// this pays for. The attempt is not late while it `has_excuse`.
    pub(crate) async fn until_late<T>(
        &self,
        has_excuse: impl Fn() -> bool,
        open: impl Fn(&Arc<Link>) -> Option<T>,
    ) -> T {
        let (pool, hedges) = (self.client.pool(), &self.client.shared.hedges);
        loop {
            let (waited, usual) = (self.since.elapsed(), hedges.delay(self.step));
            let early = patience(self.step, usual, Elsewhere::default()).saturating_sub(waited);
            // An excuse is looked for a little early, since that may take a ping.
            if early <= LEAST_DELAY / 2
                && !has_excuse()
                && early.is_zero()
                && let Some((link, elsewhere)) = pool.link_for_rival(self.gateways)
                && waited >= patience(self.step, usual, elsewhere)
                && hedges.budget.try_spend()
            {
                match open(&link) {
                    Some(opened) => return opened,
                    None => hedges.budget.grant(1),
                }
            }
            sleep(early.max(LOOK_AGAIN).max(waited / LOOKS_PER_DOUBLING)).await;
        }
    }
}
