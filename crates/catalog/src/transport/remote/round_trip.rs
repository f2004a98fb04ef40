//! How long the network takes, as apart from queues and stalls.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The estimate rises by one part in the first with each longer sample, and falls by one in the second with each
/// shorter. So it rests where a quarter of them are shorter.
const STEP_PARTS: (u64, u64) = (24, 8);
/// A first sample may have waited for anything.
const MOST_AT_FIRST: Duration = Duration::from_millis(20);

/// An estimate of the lower quartile of some round trips. It is zero until there has been one.
#[derive(Debug, Default)]
pub struct RoundTrip(AtomicU64);

impl RoundTrip {
    /// One has taken this long.
    pub fn took(&self, time: Duration) {
        let next_us = match self.0.load(Relaxed) {
            0 => time.min(MOST_AT_FIRST).as_micros() as u64,
            us if time.as_micros() > us.into() => us + us.div_ceil(STEP_PARTS.0),
            us => us - us / STEP_PARTS.1,
        };
        self.0.store(next_us, Relaxed);
    }

    /// The estimate.
    pub fn get(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_the_network_and_not_the_stalls() {
        let trip = RoundTrip::default();
        for ms in [1, 20, 1] {
            let samples = [ms, 500, ms, 80].map(Duration::from_millis);
            samples.iter().cycle().take(1000).for_each(|it| trip.took(*it));
            assert!((samples[0] * 3 / 4..samples[0] * 5 / 4).contains(&trip.get()), "{trip:?}");
        }
    }
}
