//! Lets interrupted transfers resume one after another.
//!
//! A transfer that resumes sends or fetches again much that it had moved, as fast as it can. When all of
//! a farm's do that at once, they fill every queue that small operations pass through. So each waits for
//! a *turn*, and turns come the more slowly the longer this client's pings and small operations take.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use super::{Link, Pool};
use crate::timing::POLL_PERIOD;

/// So many need not wait.
const BURST: usize = 16;

/// Turns are apart by so many times the latency, beyond its link's own, of the quickest connection. With
/// less, small operations are slower meanwhile. With more, the last transfer resumes later.
const TIMES_THE_DELAY: u32 = 2;

/// The first turns come before any delay can show, at every client of a farm.
const LEAST_SPACING: Duration = Duration::from_millis(5);

pub(crate) struct Turns {
    free: Semaphore,
    taken: Notify,
}

impl Turns {
    pub(super) fn new() -> Self {
        Self { free: Semaphore::new(BURST), taken: Notify::new() }
    }

    /// Waits for a turn, but leaves the transfer time of what it has `left`.
    pub(crate) async fn take(&self, left: Duration) {
        let longest = left.mul_f64(rand::random_range(0.3..0.6));
        if let Ok(Ok(turn)) = timeout(longest, self.free.acquire()).await {
            turn.forget();
            self.taken.notify_one();
        }
    }

    /// `delay` gives `None` while there is no connection, when turns would only pile up.
    async fn give_out(&self, delay: impl Fn() -> Option<Duration>) {
        loop {
            self.taken.notified().await;
            while self.free.available_permits() < BURST {
                let spacing = delay().map(|it| TIMES_THE_DELAY * it);
                sleep(spacing.map_or(POLL_PERIOD, |it| it.clamp(LEAST_SPACING, POLL_PERIOD))).await;
                self.free.add_permits(spacing.is_some().into());
            }
        }
    }
}

/// A task gives the turns out, so that a transfer which is no longer polled holds up no other (P5.d).
pub(super) async fn run(pool: Arc<Pool>) {
    let delay = |link: Arc<Link>| {
        link.load
            .latency(Instant::now())
            .saturating_sub(link.connection.best_round_trip().unwrap_or_default())
    };
    pool.turns.give_out(|| pool.links().map(delay).min()).await;
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// When the last of 116 transfers resumes, in milliseconds, if connections are back after a second.
    async fn last_turn_ms(delay: Duration, timeout: Duration) -> u128 {
        let (turns, began) = (Turns::new(), Instant::now());
        tokio::select! {
            _ = join_all((0..BURST + 100).map(|_| turns.take(timeout))) => {}
            () = turns.give_out(|| (began.elapsed() >= 1000 * MS).then_some(delay)) => {}
        }
        began.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn p6_d_transfers_resume_as_fast_as_delays_allow_and_none_waits_out_its_timeout() {
        assert_eq!(last_turn_ms(MS, 60_000 * MS).await, 1500);
        assert_eq!(last_turn_ms(20 * MS, 60_000 * MS).await, 5000);
        assert_eq!(last_turn_ms(500 * MS, 60_000 * MS).await, 11_000);
        assert!((1500..=3000).contains(&last_turn_ms(500 * MS, 5000 * MS).await));
    }
}
