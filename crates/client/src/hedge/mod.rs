//! Hedging: an attempt that is late gets a *rival* at another gateway, and neither is cancelled until one
//! of them has answered (O-80).
//!
//! So the client need not know what ails a gateway, and a wrong guess costs one more request, and
//! throws away no work. Rivals carry the same key, so a write takes effect once, whichever commits first
//! and however late the other arrives (O-17). A change that has no key gets no rival.

mod policy;
mod race;
mod shared;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use self::policy::patience;
pub(crate) use self::policy::{Elsewhere, LEAST_DELAY, Step, has_outrun};
pub(crate) use self::race::{Entrant, Goal};
pub(crate) use self::shared::Hedges;
use crate::pool::{Link, Pool};

/// How soon an attempt that is late looks again for a gateway, a slot or the budget. One that has
/// waited for long looks less often, since an overload makes thousands late.
const LOOK_AGAIN: Duration = Duration::from_millis(10);
const LOOKS_PER_DOUBLING: u32 = 8;

/// An attempt that waits for its gateway.
pub(crate) struct Waiter<'a> {
    pub(crate) pool: &'a Pool,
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
        loop {
            let (waited, usual) = (self.since.elapsed(), self.pool.hedges.delay(self.step));
            let early = patience(self.step, usual, Elsewhere::default()).saturating_sub(waited);
            // An excuse is looked for a little early, since that may take a ping.
            if early <= LEAST_DELAY / 2
                && !has_excuse()
                && early.is_zero()
                && let Some(opened) = self.if_late(&open)
            {
                return opened;
            }
            sleep(early.max(LOOK_AGAIN).max(waited / LOOKS_PER_DOUBLING)).await;
        }
    }

    /// The same, if it is late already.
    pub(crate) fn if_late<T>(&self, open: impl FnOnce(&Arc<Link>) -> Option<T>) -> Option<T> {
        let (hedges, (link, elsewhere)) =
            (&self.pool.hedges, self.pool.link_for_rival(self.gateways)?);
        let is_late =
            self.since.elapsed() >= patience(self.step, hedges.delay(self.step), elsewhere);
        let opened = (is_late && hedges.budget.try_spend()).then(|| open(&link))?;
        if opened.is_none() {
            hedges.refund();
        }
        opened
    }
}
