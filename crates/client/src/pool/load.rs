//! How long a small operation should expect to wait on one connection. No I/O and no clock.
//!
//! This is the rule known as *peak EWMA*: the requests that are outstanding, weighted by a latency
//! that rises at once and falls slowly.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::timing::ANSWER_TIME;

/// Only a request shows that a gateway has mended, and one is sent when the peak has faded. So
/// shorter gives a gateway its share back sooner, and delays more requests if it has not mended.
const HALF_LIFE: Duration = Duration::from_secs(1);

/// The most that one request counts for. It bounds the time that a peak takes to fade.
const LONGEST: Duration = ANSWER_TIME;

pub(super) struct Load {
    epoch: Instant,
    state: Mutex<State>,
}

/// Its times are counted from the epoch.
#[derive(Default)]
struct State {
    peak: Duration,
    peak_at: Duration,
    outstanding: u32,
    /// The sum of the times at which those began.
    starts: Duration,
}

impl Load {
    pub(super) fn new(now: Instant) -> Arc<Self> {
        Arc::new(Self { epoch: now, state: Mutex::default() })
    }

    /// Notes how long an answer took, or a ping is taking.
    pub(super) fn record(&self, took: Duration, now: Instant) {
        self.state.lock().record(took, now - self.epoch);
    }

    /// Counts a request as outstanding, until the result is dropped.
    pub(super) fn begin(self: &Arc<Self>, now: Instant) -> Outstanding {
        let (start, mut state) = (now - self.epoch, self.state.lock());
        state.outstanding += 1;
        state.starts += start;
        Outstanding { load: self.clone(), start }
    }

    /// The mean age of the requests that are outstanding.
    pub(super) fn waiting(&self, now: Instant) -> Duration {
        self.state.lock().waiting(now - self.epoch)
    }

    /// The cost of one more request. The age of those that are outstanding counts as a latency too,
    /// so a gateway that has stopped answering is noticed before any request has ended.
    pub(super) fn cost(&self, now: Instant) -> Duration {
        let state = self.state.lock();
        state.latency(now - self.epoch) * (state.outstanding + 1)
    }

    /// The same, if that request were alone.
    pub(super) fn latency(&self, now: Instant) -> Duration {
        self.state.lock().latency(now - self.epoch)
    }
}

impl State {
    fn waiting(&self, now: Duration) -> Duration {
        now.saturating_sub(self.starts.checked_div(self.outstanding).unwrap_or(now))
    }

    fn latency(&self, now: Duration) -> Duration {
        self.peak(now).max(self.waiting(now).min(LONGEST))
    }

    fn peak(&self, now: Duration) -> Duration {
        let half_lives = now.saturating_sub(self.peak_at).div_duration_f64(HALF_LIFE);
        self.peak.mul_f64((-half_lives).exp2())
    }

    fn record(&mut self, took: Duration, now: Duration) {
        (self.peak, self.peak_at) = (self.peak(now).max(took.min(LONGEST)), now);
    }
}

/// A request that has no answer yet. Dropping it records how long it took.
pub(crate) struct Outstanding {
    load: Arc<Load>,
    start: Duration,
}

impl Outstanding {
    /// The request must be sent again. That counts as the slowest of answers, or a gateway that
    /// refuses everything at once would attract all requests.
    pub(crate) fn was_in_vain(self) {
        self.load.record(LONGEST, Instant::now());
    }
}

impl Drop for Outstanding {
    fn drop(&mut self) {
        let (now, mut state) = (Instant::now() - self.load.epoch, self.load.state.lock());
        state.outstanding -= 1;
        state.starts -= self.start;
        state.record(now.saturating_sub(self.start), now);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[tokio::test(start_paused = true)]
    async fn one_slow_answer_outweighs_many_quick_ones_until_it_fades() {
        let load = Load::new(Instant::now());
        load.record(64 * MS, Instant::now());
        (0..100).for_each(|_| load.record(MS, Instant::now()));
        assert_eq!(load.cost(Instant::now()), 64 * MS);
        assert_eq!(load.cost(Instant::now() + 5 * HALF_LIFE), 2 * MS);
    }

    #[tokio::test(start_paused = true)]
    async fn requests_count_by_their_number_and_age_before_any_is_answered() {
        let load = Load::new(Instant::now());
        let first = load.begin(Instant::now());
        advance(20 * MS).await;
        let second = load.begin(Instant::now());
        assert_eq!(load.cost(Instant::now()), 3 * 10 * MS);
        drop((first, second));
        assert_eq!(load.cost(Instant::now()), 20 * MS);
    }

    #[tokio::test(start_paused = true)]
    async fn a_prompt_refusal_is_not_a_quick_answer() {
        let load = Load::new(Instant::now());
        load.begin(Instant::now()).was_in_vain();
        assert_eq!(load.cost(Instant::now()), LONGEST);
    }
}
