//! The retry policy: whether to try again, when, and what to report if not.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use keelhaul_model::{ErrorKind, Outcome};
use tokio::time::Instant;

use crate::error::{Error, Fault};

const FIRST_BACKOFF: Duration = Duration::from_millis(20);

/// Short enough that service returns within seconds of the cluster.
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// Stops an upload that moves bytes, and so never times out, but always fails at the same place.
const MAX_FAILURES: u32 = 100;

/// Another gateway or replica may do better, but damage that persists will not mend in a moment.
const MAX_GARBLED: u8 = 3;

/// Stands for "never" where a timeout is too long to add to the clock.
const FOREVER: Duration = Duration::from_secs(30 * 365 * 24 * 3600);

/// How long to wait after `failures` failures in a row, not counting this one.
///
/// The jitter is full (anything from nothing to the limit), so that clients that failed together
/// do not come back together.
pub(crate) fn backoff(failures: u32) -> Duration {
    let limit = FIRST_BACKOFF.saturating_mul(1 << failures.min(16)).min(MAX_BACKOFF);
    limit.mul_f64(rand::random())
}

/// From `least` to twice that.
pub(crate) fn at_least(least: Duration) -> Duration {
    least.mul_f64(1.0 + rand::random::<f64>())
}

/// Keeps retries from multiplying the load on a cluster that is in trouble already.
///
/// A prompt retry costs what ten successes earn. With nothing left, operations are not failed,
/// since that would turn a leader election into errors. They wait the longest backoff instead.
pub(crate) struct RetryBudget(AtomicU32);

impl RetryBudget {
    const COST: u32 = 10;
    const FULL: u32 = 500 * Self::COST;

    pub(crate) fn new() -> Self {
        Self(AtomicU32::new(Self::FULL))
    }

    pub(crate) fn earn(&self) {
        _ = self.0.fetch_update(Relaxed, Relaxed, |left| (left < Self::FULL).then_some(left + 1));
    }

    fn spend(&self) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(Self::COST)).is_ok()
    }
}

/// The times that bound an operation.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// How long it may go without progress.
    pub(crate) timeout: Duration,
    /// When it must end.
    pub(crate) deadline: Option<Instant>,
}

/// What one operation's attempts have come to so far.
pub(crate) struct Retry {
    limits: Limits,
    progress_at: Instant,
    failures: u32,
    garbled: u8,
    /// An attempt sent its end mark, and its outcome never came back.
    in_doubt: bool,
}

impl Retry {
    pub(crate) fn new(limits: Limits) -> Self {
        Self { limits, progress_at: Instant::now(), failures: 0, garbled: 0, in_doubt: false }
    }

    /// When the operation gives up, unless it makes progress first.
    pub(crate) fn limit(&self) -> Instant {
        let limit = self.progress_at + self.limits.timeout.min(FOREVER);
        self.limits.deadline.map_or(limit, |deadline| deadline.min(limit))
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.limits.deadline
    }

    /// Bytes have moved, or the wait so far was the application's own.
    pub(crate) fn restart_clock(&mut self) {
        self.progress_at = Instant::now();
    }

    /// The operation has got further than ever before.
    pub(crate) fn forget_failures(&mut self) {
        self.failures = 0;
        self.garbled = 0;
    }

    pub(crate) fn doubt(&mut self) {
        self.in_doubt = true;
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        self.in_doubt
    }

    /// How long to wait before the next attempt, or the error with which the operation ends.
    pub(crate) fn after(&mut self, fault: Fault, budget: &RetryBudget) -> Result<Duration, Error> {
        let least = match &fault {
            Fault::Answered(error) if error.outcome() != Outcome::Failed => error.retry_after,
            Fault::Lost(_) => Duration::ZERO,
            Fault::Garbled(_) if self.garbled < MAX_GARBLED => {
                self.garbled += 1;
                Duration::ZERO
            }
            _ => return Err(self.verdict(fault)),
        };
        // Work that loses its connection is not extra load, and the pool paces the redial.
        let moving = self.failures == 0 && matches!(fault, Fault::Lost(_));
        let delay = if moving {
            Duration::ZERO
        } else if budget.spend() {
            backoff(self.failures)
        } else {
            at_least(MAX_BACKOFF / 2)
        };
        let delay = delay.max(at_least(least));
        self.failures += 1;
        if self.failures > MAX_FAILURES || Instant::now() + delay >= self.limit() {
            return Err(self.verdict(fault));
        }
        Ok(delay)
    }

    /// The error for an operation that ends with `fault`.
    ///
    /// While an earlier attempt is in doubt, only an answer that comes from a receipt is
    /// definite: that attempt would meet the same receipt, however late it arrived.
    fn verdict(&self, fault: Fault) -> Error {
        // Of all writes, only a copy can end with `NotFound`, and that is its result (O-17).
        use ErrorKind::{ConditionFailed, KeyReused, NotFound};
        let has_receipt = matches!(fault, Fault::Answered(_))
            && matches!(fault.kind(), KeyReused | ConditionFailed | NotFound);
        match fault {
            fault if self.in_doubt && !has_receipt => fault.into_error().in_doubt(),
            Fault::Answered(error) if error.kind == ErrorKind::OutcomeUnknown => {
                // No end mark was sent, so we know better than the gateway.
                Error::new(ErrorKind::Unavailable, error.reason)
            }
            fault => fault.into_error(),
        }
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_model as model;

    use super::*;

    fn retry() -> Retry {
        Retry::new(Limits { timeout: Duration::from_secs(30), deadline: None })
    }

    fn answer(kind: ErrorKind) -> Fault {
        Fault::Answered(kind.into())
    }

    #[test]
    fn a_definite_failure_is_not_retried() {
        let error = retry().after(answer(ErrorKind::Forbidden), &RetryBudget::new()).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Forbidden);
    }

    #[test]
    fn p2_e_only_a_receipt_settles_an_attempt_in_doubt() {
        let verdict = |kind| {
            let mut retry = retry();
            retry.doubt();
            retry.after(answer(kind), &RetryBudget::new()).unwrap_err().kind()
        };
        for kind in [ErrorKind::StorageFull, ErrorKind::KeyExpired, ErrorKind::Unauthenticated] {
            assert_eq!(verdict(kind), ErrorKind::OutcomeUnknown);
        }
        for kind in [ErrorKind::ConditionFailed, ErrorKind::KeyReused, ErrorKind::NotFound] {
            assert_eq!(verdict(kind), kind);
        }
        assert_eq!(verdict(ErrorKind::BucketNotFound), ErrorKind::OutcomeUnknown);
    }

    #[test]
    fn retry_after_is_respected() {
        let wait = Duration::from_secs(3);
        let busy = Fault::Answered(model::Error::from(ErrorKind::Busy).retry_after(wait));
        assert!(retry().after(busy, &RetryBudget::new()).unwrap() >= wait);
    }

    #[test]
    fn an_empty_budget_slows_retries_until_successes_refill_it() {
        let budget = RetryBudget::new();
        while budget.spend() {}
        let first_delay = |fault| retry().after(fault, &budget).unwrap();
        assert!(first_delay(answer(ErrorKind::Busy)) >= MAX_BACKOFF / 2);
        assert_eq!(first_delay(Fault::Lost(String::new())), Duration::ZERO);
        (0..RetryBudget::COST).for_each(|_| budget.earn());
        assert!(first_delay(answer(ErrorKind::Busy)) <= FIRST_BACKOFF);
    }

    #[tokio::test(start_paused = true)]
    async fn only_time_without_progress_counts() {
        let (mut retry, budget) = (retry(), RetryBudget::new());
        tokio::time::advance(Duration::from_secs(3600)).await;
        retry.restart_clock();
        assert!(retry.after(answer(ErrorKind::Busy), &budget).is_ok());
        tokio::time::advance(Duration::from_secs(30)).await;
        let error = retry.after(answer(ErrorKind::Busy), &budget).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Busy);
    }

    #[test]
    fn p6_backoff_spreads_over_its_whole_range() {
        let delays: Vec<_> = (0..1000).map(|_| backoff(u32::MAX)).collect();
        assert!(delays.iter().all(|&delay| delay <= MAX_BACKOFF));
        assert!(delays.iter().any(|&delay| delay < MAX_BACKOFF / 10));
        assert!(delays.iter().any(|&delay| delay > MAX_BACKOFF * 9 / 10));
    }
}
