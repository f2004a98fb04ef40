//! When a read has taken long enough that another replica should be asked too.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelhaul_model::RetryBudget;

/// After this long a read is worth hedging, whatever the statistics say.
const MAX_DELAY: Duration = Duration::from_millis(500);

/// When everything is slow at once, because this process or the whole cluster is overloaded, hedges
/// add a twentieth.
const READS_PER_HEDGE: u32 = 20;

/// Enough for the reads that are in flight to one node when it stops.
const HEDGE_BURST: u32 = 64;

/// The policy for one priority. Its figures cover all nodes, since a figure for each node would learn
/// to excuse a slow one.
pub(crate) struct Hedging {
    min_delay: Duration,
    mean_us: AtomicU64,
    deviation_us: AtomicU64,
    budget: RetryBudget,
}

impl Hedging {
    pub(crate) fn new(min_delay: Duration) -> Self {
        let (mean_us, deviation_us) = Default::default();
        let budget = RetryBudget::new(READS_PER_HEDGE, HEDGE_BURST);
        Self { min_delay, mean_us, deviation_us, budget }
    }

    /// Notes a successful read.
    pub(crate) fn record(&self, took: Duration) {
        let (took_us, mean_us) = (took.as_micros() as u64, self.mean_us.load(Relaxed));
        let blend = |old: u64, new: u64| (old * 31 + new) / 32;
        self.mean_us.store(blend(mean_us, took_us), Relaxed);
        let deviation_us = blend(self.deviation_us.load(Relaxed), took_us.abs_diff(mean_us));
        self.deviation_us.store(deviation_us, Relaxed);
        self.budget.earn();
    }

    /// How long a read runs before it is hedged, if the budget [`permits`](Self::permits).
    pub(crate) fn delay(&self) -> Duration {
        self.unusually_long().clamp(self.min_delay, MAX_DELAY)
    }

    /// How much longer it runs if the budget does not. This grows with the load, or an overload
    /// that made every read late would triple itself.
    pub(crate) fn further_delay(&self) -> Duration {
        (2 * self.unusually_long()).max(MAX_DELAY)
    }

    /// Whether a read that has passed the delay may be hedged now.
    pub(crate) fn permits(&self) -> bool {
        self.budget.try_spend()
    }

    /// A time that few healthy reads exceed.
    fn unusually_long(&self) -> Duration {
        Duration::from_micros(2 * self.mean_us.load(Relaxed) + 6 * self.deviation_us.load(Relaxed))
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
