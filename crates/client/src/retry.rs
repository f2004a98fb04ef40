//! The retry policy: whether to try again, and when.

use std::time::Duration;

use keelhaul_model::{ErrorKind, Outcome, RetryBudget};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::clock::Clock;
use crate::error::Fault;
use crate::timing::POLL_PERIOD;

/// The longest pause between attempts. Longer would spare a cluster that is down, and service would
/// return that much later than the cluster does. The first pause is a fiftieth of it.
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// Stops an upload that always fails at the same place, however long its timeout is.
const MAX_FAILURES: u32 = 100;

/// Another gateway or replica may do better, but damage that persists will not mend in a moment.
const MAX_GARBLED: u8 = 3;

/// How long to wait after `failures` failures in a row, not counting this one.
///
/// The jitter is full (anything from nothing to the limit), so that clients that failed together
/// do not come back together.
pub(crate) fn backoff(failures: u32) -> Duration {
    let limit = (MAX_BACKOFF / 50).saturating_mul(1 << failures.min(16)).min(MAX_BACKOFF);
    limit.mul_f64(rand::random())
}

/// From `least` to twice that.
pub(crate) fn at_least(least: Duration) -> Duration {
    least.mul_f64(1.0 + rand::random::<f64>())
}

/// The retry budget of all of a client's operations (O-77).
///
/// An empty budget fails no operation, since that would turn a leader election into errors. It only
/// makes them wait.
pub(crate) struct SharedBudget {
    earned: RetryBudget,
    /// When a retry may next go unpaid. These find out that an overload is over.
    next_probe: Mutex<Instant>,
}

impl SharedBudget {
    /// Retries add at most a tenth to the load, once a burst has been spent that covers nearly every stream of
    /// four connections. More would recover sooner from a passing fault, and prolong an overload.
    const SUCCESSES_PER_RETRY: u32 = 10;
    const BURST: u32 = 500;

    pub(crate) fn new() -> Self {
        let earned = RetryBudget::new(Self::SUCCESSES_PER_RETRY, Self::BURST);
        Self { earned, next_probe: Mutex::new(Instant::now()) }
    }

    fn try_spend(&self) -> bool {
        if self.earned.try_spend() {
            return true;
        }
        let (now, mut next_probe) = (Instant::now(), self.next_probe.lock());
        let is_due = now >= *next_probe;
        if is_due {
            *next_probe = now + POLL_PERIOD;
        }
        is_due
    }
}

/// What one operation's attempts have come to so far.
pub(crate) struct Retry {
    pub(crate) clock: Clock,
    failures: u32,
    garbled: u8,
    has_retried: bool,
}

impl Retry {
    pub(crate) fn new(clock: Clock) -> Self {
        Self { clock, failures: 0, garbled: 0, has_retried: false }
    }

    /// Whether an attempt has failed since the operation last got further.
    pub(crate) fn is_failing(&self) -> bool {
        self.failures > 0
    }

    /// The operation has got further than ever before.
    pub(crate) fn progress(&mut self) {
        self.clock.got_further();
        self.forget_failures();
    }

    pub(crate) fn forget_failures(&mut self) {
        (self.failures, self.garbled) = (0, 0);
    }

    /// The operation has succeeded. A retry that succeeds pays for two more, so that when an
    /// overload ends, the operations that are waiting all go within a second or so.
    pub(crate) fn succeed(&self, budget: &SharedBudget) {
        budget.earned.earn();
        if self.has_retried {
            budget.earned.grant(2);
        }
    }

    /// Returns when it is time for the next attempt, or with the fault that ends the operation.
    pub(crate) async fn wait(&mut self, fault: Fault, budget: &SharedBudget) -> Result<(), Fault> {
        let least = match &fault {
            Fault::Answered(error) if error.outcome() != Outcome::Failed => error.retry_after,
            Fault::Lost(_) => Duration::ZERO,
            Fault::Garbled(_) if self.garbled < MAX_GARBLED => {
                self.garbled += 1;
                Duration::ZERO
            }
            _ => return Err(fault),
        };
        // Work that loses its connection is not extra load, and the pool paces the redial.
        let is_moving = self.failures == 0 && matches!(fault, Fault::Lost(_));
        let mut is_paid = is_moving || budget.try_spend();
        let mut delay = match (is_moving, is_paid) {
            (true, _) => Duration::ZERO,
            (_, true) => backoff(self.failures),
            (_, false) => at_least(MAX_BACKOFF / 2),
        }
        .max(at_least(least));
        // An upload that rests may fail for any time, and keeps half of its attempts for when it wakes.
        self.failures += u32::from(!self.clock.is_stopped() || self.failures < MAX_FAILURES / 2);
        self.has_retried = true;
        loop {
            if self.failures > MAX_FAILURES || !self.clock.allows(delay) {
                return Err(fault);
            }
            if !delay.is_zero() {
                self.clock.wait(tokio::time::sleep(delay), || None).await;
            }
            // Only a retry that would add to an overload waits until it can be paid for. After any
            // other fault, one part's outage would hold up the retries that need other parts.
            is_paid = is_paid || fault.kind() != ErrorKind::Busy || budget.try_spend();
            if is_paid {
                return Ok(());
            }
            delay = at_least(MAX_BACKOFF / 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_model as model;

    use super::*;
    use crate::clock::Limits;

    fn retry() -> Retry {
        Retry::new(Clock::new(Limits { timeout: Duration::from_secs(30), deadline: None }))
    }

    fn answer(kind: ErrorKind) -> Fault {
        Fault::Answered(kind.into())
    }

    /// How long `retry` waits after `fault`, or the kind of error with which it ends.
    async fn wait(
        retry: &mut Retry,
        fault: Fault,
        budget: &SharedBudget,
    ) -> Result<Duration, ErrorKind> {
        let started = Instant::now();
        retry.wait(fault, budget).await.map(|()| started.elapsed()).map_err(|error| error.kind())
    }

    #[tokio::test]
    async fn a_definite_failure_is_not_retried() {
        let result = wait(&mut retry(), answer(ErrorKind::Forbidden), &SharedBudget::new()).await;
        assert_eq!(result, Err(ErrorKind::Forbidden));
    }

    #[tokio::test(start_paused = true)]
    async fn retry_after_is_respected() {
        let least = Duration::from_secs(3);
        let busy = Fault::Answered(model::Error::from(ErrorKind::Busy).retry_after(least));
        assert!(wait(&mut retry(), busy, &SharedBudget::new()).await.unwrap() >= least);
    }

    #[tokio::test(start_paused = true)]
    async fn an_empty_budget_slows_retries_until_successes_refill_it() {
        let budget = SharedBudget::new();
        let first_delay = async |fault| wait(&mut retry(), fault, &budget).await.unwrap();
        while budget.try_spend() {}
        assert_eq!(first_delay(Fault::Lost(String::new())).await, Duration::ZERO);
        assert!(first_delay(answer(ErrorKind::Unavailable)).await >= MAX_BACKOFF / 2);
        while budget.try_spend() {}
        (0..SharedBudget::SUCCESSES_PER_RETRY).for_each(|_| retry().succeed(&budget));
        assert!(first_delay(answer(ErrorKind::Busy)).await <= 2 * MAX_BACKOFF / 50);
    }

    /// 5,000 operations are refused for 20 s. Backoff alone would send about 100,000 retries.
    #[tokio::test(start_paused = true)]
    async fn p6_d_an_overload_gets_few_retries_and_all_succeed_soon_after_it() {
        let (budget, overload_ends) = (SharedBudget::new(), Instant::now() + 20 * MAX_BACKOFF);
        let operation = async |_| {
            let (mut retry, mut refusals) = (retry(), 0);
            while Instant::now() < overload_ends {
                refusals += 1;
                wait(&mut retry, answer(ErrorKind::Busy), &budget).await.unwrap();
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            retry.succeed(&budget);
            refusals - 1
        };
        let retries: u32 = futures::future::join_all((0..5000).map(operation)).await.iter().sum();
        assert!(retries <= SharedBudget::BURST + 20 * 10 + 1, "{retries} retries");
        assert!(overload_ends.elapsed() < 2 * MAX_BACKOFF, "{:?}", overload_ends.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn only_time_without_progress_counts() {
        let (mut retry, budget) = (retry(), SharedBudget::new());
        tokio::time::advance(Duration::from_secs(3600)).await;
        assert!(wait(&mut retry, answer(ErrorKind::Busy), &budget).await.is_ok());
        retry.clock.wait(tokio::time::sleep(Duration::from_secs(30)), || None).await;
        assert_eq!(wait(&mut retry, answer(ErrorKind::Busy), &budget).await, Err(ErrorKind::Busy));
    }

    #[tokio::test(start_paused = true)]
    async fn sending_the_same_bytes_again_does_not_outlast_the_timeout() {
        let timeout = Duration::from_secs(2);
        let mut retry = Retry::new(Clock::new(Limits { timeout, deadline: None }));
        let budget = SharedBudget::new();
        // Getting further than before earns the whole timeout again.
        for _ in 0..2 {
            let started = Instant::now();
            while wait(&mut retry, answer(ErrorKind::Unavailable), &budget).await.is_ok() {
                let moving = || Some(Instant::now());
                retry.clock.wait(tokio::time::sleep(Duration::from_millis(50)), moving).await;
                retry.clock.end_attempt(true, moving);
            }
            let (took, rounding) = (started.elapsed(), Duration::from_millis(100));
            assert!((timeout - MAX_BACKOFF..timeout + rounding).contains(&took), "{took:?}");
            retry.progress();
        }
    }

    #[test]
    fn p6_backoff_spreads_over_its_whole_range() {
        let delays: Vec<_> = (0..1000).map(|_| backoff(u32::MAX)).collect();
        assert!(delays.iter().all(|&delay| delay <= MAX_BACKOFF));
        assert!(delays.iter().any(|&delay| delay < MAX_BACKOFF / 10));
        assert!(delays.iter().any(|&delay| delay > MAX_BACKOFF * 9 / 10));
    }
}
