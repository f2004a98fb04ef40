//! Turns at the streams that keep versions for readers which have none of their own.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::sleep;

/// More would take slots that the tenant's other clients may need.
const USUAL_STREAMS: usize = 4;

/// A version that has waited for a quarter of the default `grace` may have one of so many more. In turns
/// of a second or two, each connection then keeps about 1,000 versions through that `grace`.
const EXTRA_STREAMS_PER_CONNECTION: usize = 16;
const EXTRA_AFTER: Duration = Duration::from_secs(30);

pub(crate) struct Keeping {
    usual: Semaphore,
    extra: Semaphore,
}

impl Keeping {
    pub(super) fn new(connections: usize) -> Self {
        let extra = Semaphore::new(EXTRA_STREAMS_PER_CONNECTION * connections);
        Self { usual: Semaphore::new(USUAL_STREAMS), extra }
    }

    pub(crate) async fn turn(&self) -> SemaphorePermit<'_> {
        let turn = tokio::select! {
            biased;
            turn = self.usual.acquire() => turn,
            turn = async {
                sleep(EXTRA_AFTER).await;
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
    async fn keep(versions: usize) -> (Duration, usize) {
        let (keeping, open, worst) =
            (Keeping::new(4), Cell::new(0), Cell::new((Duration::ZERO, 0)));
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
        assert!(keep(1000).await.0 < Duration::from_secs(60));
        assert_eq!(keep(50).await.1, 4);
    }
}
