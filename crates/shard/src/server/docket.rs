//! Where callers ask for a [trial](super::trial), and learn its outcome.

use std::time::Duration;

use keelhaul_catalog::transport::remote::Peak;
use keelhaul_model::note::WitnessList;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

/// One trial answers all who had asked when it began.
#[derive(Default)]
pub(super) struct Docket {
    pub(super) wanted: Notify,
    pub(super) last: watch::Sender<Option<Outcome>>,
    /// For a shard that has no witnesses yet: those that it is to have.
    pub(super) intended: Mutex<Option<WitnessList>>,
    pub(super) strain: Mutex<Strain>,
}

/// How long a leader that has much to do has lately waited for a core. Its successor would get the work, and
/// with it the waits. One that has little to do is short of cores for some other reason, and may as well go.
#[derive(Default)]
pub(super) struct Strain {
    /// How many operations it had served by then.
    counted: Option<(u64, Instant)>,
    is_busy: bool,
    peak: Peak,
}

impl Strain {
    /// A leader is busy if it serves so many operations a second. They are counted over this long at least.
    const BUSY: (f64, Duration) = (50.0, Duration::from_millis(250));

    pub(super) fn after(&mut self, lag: Duration, served: u64, now: Instant) -> Duration {
        let (before, since) = *self.counted.get_or_insert((served, now));
        if now >= since + Self::BUSY.1 {
            self.is_busy = (served - before) as f64 >= Self::BUSY.0 * (now - since).as_secs_f64();
            self.counted = Some((served, now));
        }
        self.peak.after(if self.is_busy { lag } else { Duration::ZERO }, now)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Outcome {
    /// When it could have begun, if it was wanted by then.
    pub(super) due: Instant,
    pub(super) began: Instant,
    pub(super) ended: Instant,
    /// If it has passed: for how long it has waited for Raft's thread.
    pub(super) passed: Option<Duration>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_leader_is_excused_by_its_waits_for_a_core_and_not_for_long() {
        let [lag, second] = [40, 1000].map(Duration::from_millis);
        for (served, excused) in [(10, Duration::ZERO), (500, lag)] {
            let (mut strain, now) = (Strain::default(), Instant::now());
            strain.after(Duration::ZERO, 0, now);
            assert_eq!(strain.after(lag, served, now + second), excused);
            assert_eq!(strain.after(Duration::ZERO, served, now + 11 * second), excused / 4);
        }
    }
}
