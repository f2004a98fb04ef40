//! The wall clock by which a process dates its changes.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use keelhaul_model::now_ms;
use tokio::time::Instant;

/// This machine's wall clock, kept between two bounds that other machines' clocks have set. The bounds go on
/// by the monotonic clock, so a step of the wall clock is corrected at once. At first there are none.
pub struct WallClock {
    start: Instant,
    /// As of `start`.
    least_ms: AtomicU64,
    most_ms: AtomicU64,
}

/// What each of a [`WallClock`]'s bounds may have been at some moment.
#[derive(Debug, PartialEq)]
pub struct Readings {
    /// For the lower bound.
    pub least_ms: RangeInclusive<u64>,
    /// For the upper.
    pub most_ms: RangeInclusive<u64>,
}

/// Readings are in whole milliseconds, and their rounding must not correct a clock that is right.
const ROUNDING_MS: u64 = 3;

impl WallClock {
    pub(crate) fn new() -> Self {
        Self { start: Instant::now(), least_ms: 0.into(), most_ms: u64::MAX.into() }
    }

    /// The Unix time.
    pub fn now_ms(&self) -> u64 {
        self.correct(now_ms())
    }

    /// The lower bound: a time that has come, whatever this machine's clock says.
    pub fn least_ms(&self) -> u64 {
        self.least_ms.load(Relaxed).saturating_add(self.ms_at(Instant::now()))
    }

    /// Moves each bound only as far as the readings of that moment require, so that vague ones spoil nothing.
    pub fn set(&self, at: Instant, Readings { least_ms, most_ms }: Readings) {
        for (bound, range) in [(&self.least_ms, least_ms), (&self.most_ms, most_ms)] {
            let [first, last] =
                <[u64; 2]>::from(range.into_inner()).map(|it| it.saturating_sub(self.ms_at(at)));
            bound.store(bound.load(Relaxed).min(last).max(first), Relaxed);
        }
    }

    /// Corrects a reading of this machine's clock that has just been taken.
    pub(crate) fn correct(&self, own_ms: u64) -> u64 {
        let passed_ms = self.ms_at(Instant::now());
        let now = |bound: &AtomicU64| bound.load(Relaxed).saturating_add(passed_ms);
        own_ms
            .min(now(&self.most_ms).saturating_add(ROUNDING_MS))
            .max(now(&self.least_ms).saturating_sub(ROUNDING_MS))
    }

    fn ms_at(&self, time: Instant) -> u64 {
        (time - self.start).as_millis() as u64
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_wrong_clock_is_kept_between_bounds_that_vague_readings_do_not_loosen() {
        let clock = WallClock::new();
        let corrected = || [1000, 50_005, 90_000].map(|it| clock.correct(it));
        assert_eq!(corrected(), [1000, 50_005, 90_000]);
        let both =
            |range: RangeInclusive<u64>| Readings { least_ms: range.clone(), most_ms: range };
        clock.set(Instant::now(), both(50_000..=50_010));
        assert_eq!(corrected(), [49_997, 50_005, 50_013]);

        tokio::time::advance(Duration::from_secs(1)).await;
        clock.set(Instant::now(), both(0..=u64::MAX));
        assert_eq!(corrected(), [50_997, 50_997, 51_013]);
        clock.set(Instant::now(), both(20_000..=20_000));
        assert_eq!(corrected(), [19_997, 20_003, 20_003]);
    }
}
