//! When a read or a small write has taken long enough that another replica, or another group, should be asked too.

use std::time::Duration;

use futures::future::{Either, select};
use keelhaul_model::RetryBudget;
use keelhaul_mux::{Latency, Overdue, await_peer};
use parking_lot::Mutex;

use crate::timers::SUSPECT_AFTER;

/// When everything is slow at once, because this process or the whole cluster is overloaded, hedges
/// add a twentieth.
const READS_PER_HEDGE: u32 = 20;

/// Enough for the reads that are in flight to one node when it stops.
const HEDGE_BURST: u32 = 64;

/// The policy for one kind of request. Its figures cover all nodes, since a figure for each node would learn
/// to excuse a slow one.
pub(crate) struct Hedging {
    min_delay: Duration,
    latency: Mutex<Latency<32>>,
    budget: RetryBudget,
}

impl Hedging {
    pub(crate) fn new(min_delay: Duration) -> Self {
        let budget = RetryBudget::new(READS_PER_HEDGE, HEDGE_BURST);
        Self { min_delay, latency: Mutex::default(), budget }
    }

    /// Notes a success.
    pub(crate) fn record(&self, took: Duration) {
        self.latency.lock().record(took);
        self.budget.earn();
    }

    pub(crate) fn usual(&self) -> Duration {
        self.latency.lock().mean()
    }

    /// How long a read runs before it is hedged, if the budget [`permits`](Self::permits).
    pub(crate) fn delay(&self) -> Duration {
        self.latency.lock().hedge_delay().min(SUSPECT_AFTER).max(self.min_delay)
    }

    /// How much longer it runs if the budget does not. This grows with the load, or an overload
    /// that made every read late would triple itself.
    pub(crate) fn further_delay(&self) -> Duration {
        (2 * self.latency.lock().hedge_delay()).max(SUSPECT_AFTER)
    }

    /// Waits for `read`, until it is time for a hedge that takes so many `reads`, and that has its `place`.
    /// The first delay is not enough if the network `is_full`.
    pub(crate) async fn wait<F: Future + Unpin, P>(
        &self,
        mut read: F,
        is_full: impl FnOnce() -> bool,
        reads: usize,
        place: impl Future<Output = P>,
    ) -> Result<F::Output, (Overdue, P)> {
        let mut result = await_peer(self.delay(), &mut read).await;
        if result.is_err() && (is_full() || !(0..reads).all(|_| self.permits())) {
            result = await_peer(self.further_delay(), &mut read).await;
        }
        match result {
            Ok(output) => Ok(output),
            Err(late) => match select(read, Box::pin(place)).await {
                Either::Left((output, _)) => Ok(output),
                Either::Right((place, _)) => Err((late, place)),
            },
        }
    }

    /// Whether a read that has passed the delay may be hedged now.
    pub(crate) fn permits(&self) -> bool {
        self.budget.try_spend()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn when_every_read_is_slow_few_are_hedged() {
        let hedging = Hedging::new(Duration::from_millis(5));
        let hedged = (0..10_000).filter(|_| {
            hedging.record(Duration::from_secs(2));
            hedging.permits()
        });
        assert!((500..600).contains(&hedged.count()));
        assert!(hedging.further_delay() > Duration::from_secs(2));
    }
}
