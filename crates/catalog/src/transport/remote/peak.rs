//! The longest of some recent times.

use std::time::Duration;

use tokio::time::Instant;

/// Longer spares more leaders on a machine that is short of cores now and then, and meets a real fault
/// later after such a time.
const HALF_LIFE: Duration = Duration::from_secs(5);

/// It rises at once, and falls slowly.
#[derive(Clone, Copy, Default)]
pub struct Peak(Option<(Duration, Instant)>);

impl Peak {
    /// The peak, with one more `sample`.
    pub fn after(&mut self, sample: Duration, now: Instant) -> Duration {
        let faded = self.0.map_or(Duration::ZERO, |(peak, at)| {
            peak.mul_f64((-now.saturating_duration_since(at).div_duration_f64(HALF_LIFE)).exp2())
        });
        self.0.insert((faded.max(sample), now)).0
    }
}
