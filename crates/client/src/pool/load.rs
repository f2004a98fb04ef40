//! How long a small operation should expect to wait on one connection. No I/O and no clock.
//!
//! A latency that rises at once and falls slowly, as in the rule known as *peak EWMA*, shows a sudden trouble.
//! It is too noisy to show a machine that is always somewhat slow, which the usual lag of many pings does.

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

/// The usual lag is the mean of about so many, which a busy connection has in five seconds. Fewer follow
/// chance, and more are slow to notice a change.
const LAG_SAMPLES: u32 = 32;

/// A request crosses its gateway's machine four times as often as a ping, and a slow one meets twice the usual lag.
const LAGS_PER_REQUEST: u32 = 8;

/// So many outstanding requests double the cost. With fewer, the one or two that a good gateway happens to
/// have would send the next to a slow one.
const CROWD: u32 = 8;

pub(super) struct Load {
    epoch: Instant,
    state: Mutex<State>,
}

/// Its times are counted from the epoch.
#[derive(Default)]
struct State {
    peak: Duration,
    peak_at: Duration,
    /// The usual one, and of how many pings it is the mean.
    lag: Duration,
    lags: u32,
    outstanding: u32,
    /// The sum of the times at which those began.
    starts: Duration,
}

impl Load {
    pub(super) fn new(now: Instant) -> Arc<Self> {
        Arc::new(Self { epoch: now, state: Mutex::default() })
    }

    /// Notes by how much a ping was late, or is.
    pub(super) fn record_lag(&self, lag: Duration, now: Instant) {
        let (now, mut state) = (now - self.epoch, self.state.lock());
        let usual = state.lag(now);
        state.record(lag, now);
        state.lags = LAG_SAMPLES.min(state.lags + 1);
        state.lag = (usual * (state.lags - 1) + lag.min(LONGEST)) / state.lags;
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
        let (now, state) = (now - self.epoch, self.state.lock());
        let alone = state.latency(now).max(LAGS_PER_REQUEST * state.lag(now));
        alone * (CROWD + state.outstanding) / CROWD
    }

    pub(super) fn usual_lag(&self, now: Instant) -> Duration {
        self.state.lock().lag(now - self.epoch)
    }

    /// The longest that an answer or a ping has lately taken, or that answers are taking.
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

    /// It fades with the peak, or a gateway would be passed over for a minute after one bad second.
    fn lag(&self, now: Duration) -> Duration {
        self.lag.min(self.peak(now))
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
        self.load.state.lock().record(LONGEST, Instant::now() - self.load.epoch);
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
        for took in [64 * MS].into_iter().chain([MS; 100]) {
            load.state.lock().record(took, Duration::ZERO);
        }
        assert_eq!(load.cost(Instant::now()), 64 * MS);
        assert_eq!(load.cost(Instant::now() + 5 * HALF_LIFE), 2 * MS);
    }

    #[tokio::test(start_paused = true)]
    async fn requests_count_by_their_number_and_age_before_any_is_answered() {
        let load = Load::new(Instant::now());
        let first = load.begin(Instant::now());
        advance(20 * MS).await;
        let second = load.begin(Instant::now());
        assert_eq!(load.cost(Instant::now()), 10 * MS * (CROWD + 2) / CROWD);
        drop((first, second));
        assert_eq!(load.cost(Instant::now()), 20 * MS);
    }

    #[tokio::test(start_paused = true)]
    async fn pings_that_always_lag_cost_more_than_one_slow_answer_and_are_soon_forgotten() {
        let [sound, slow] = [(); 2].map(|()| Load::new(Instant::now()));
        for _ in 0..50 {
            advance(100 * MS).await;
            sound.record_lag(5 * MS, Instant::now());
            slow.record_lag(20 * MS, Instant::now());
        }
        let answer = sound.begin(Instant::now());
        advance(100 * MS).await;
        drop(answer);
        assert!(slow.cost(Instant::now()) > sound.cost(Instant::now()) * 5 / 4);
        assert!(slow.cost(Instant::now() + 8 * HALF_LIFE) < MS);
    }

    #[tokio::test(start_paused = true)]
    async fn a_prompt_refusal_is_not_a_quick_answer() {
        let load = Load::new(Instant::now());
        load.begin(Instant::now()).was_in_vain();
        assert_eq!(load.cost(Instant::now()), LONGEST);
    }
}
