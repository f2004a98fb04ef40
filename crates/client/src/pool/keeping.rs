//! Turns at the streams that keep versions for readers which have none of their own.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::sleep;

/// More would take slots that the tenant's other clients may need.
const USUAL_STREAMS: usize = 4;

/// A version that has waited for a quarter of `grace` may have one of so many more. In turns of a second or two,
/// each connection then keeps about 1,000 versions through the default `grace`.
const EXTRA_STREAMS_PER_CONNECTION: usize = 16;

/// A longer `grace` counts as this, since an operator may shorten it.
const DEFAULT_GRACE_MS: u64 = 120_000;

pub(crate) struct Keeping {
    usual: Semaphore,
    extra: Semaphore,
    grace_ms: AtomicU64,
}

impl Keeping {
    pub(super) fn new(connections: usize) -> Self {
        let extra = Semaphore::new(EXTRA_STREAMS_PER_CONNECTION * connections);
        Self { usual: Semaphore::new(USUAL_STREAMS), extra, grace_ms: DEFAULT_GRACE_MS.into() }
    }

    /// Takes in what a gateway's welcome says, which is 0 if it says nothing.
    pub(super) fn learn_grace(&self, grace_ms: u64) {
        if grace_ms > 0 {
            self.grace_ms.store(grace_ms.min(DEFAULT_GRACE_MS), Relaxed);
        }
    }

    pub(crate) async fn turn(&self) -> SemaphorePermit<'_> {
        let turn = tokio::select! {
            biased;
            turn = self.usual.acquire() => turn,
            turn = async {
                sleep(Duration::from_millis(self.grace_ms.load(Relaxed) / 4)).await;
                self.extra.acquire().await
            } => turn,
        };
        turn.expect("neither is ever closed")
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::Instant;

    use super::*;

    /// The longest wait for a turn, and the most turns at once.
    async fn keep(versions: usize, grace_ms: u64) -> (Duration, usize) {
        let (keeping, open, worst) =
            (Keeping::new(4), Cell::new(0), Cell::new((Duration::ZERO, 0)));
        keeping.learn_grace(grace_ms);
        let keep_one = async || {
            for _ in 0..3 {
                let since = Instant::now();
                let _turn = keeping.turn().await;
                open.set(open.get() + 1);
                worst.update(|(wait, most)| (wait.max(since.elapsed()), most.max(open.get())));
                sleep(Duration::from_secs(2)).await;
                open.set(open.get() - 1);
            }
        };
        join_all((0..versions).map(|_| keep_one())).await;
        worst.get()
    }

    #[tokio::test(start_paused = true)]
    async fn p4_d_many_versions_all_get_their_turns_in_time_and_few_take_few_streams() {
        assert!(keep(1000, 0).await.0 < Duration::from_secs(60));
        assert_eq!(keep(50, 0).await.1, 4);
    }

    #[tokio::test(start_paused = true)]
    async fn p4_d_turns_come_sooner_if_grace_is_short() {
        assert!(keep(300, 20_000).await.0 < Duration::from_secs(18));
    }
}
