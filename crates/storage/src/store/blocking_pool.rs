//! A few threads for work that blocks, and whether they are getting anywhere.

use keelhaul_queue::{FairQueue, RequestContext};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::timers::HUNG_AFTER;

pub(super) struct BlockingPool {
    threads: FairQueue,
    last_start: Mutex<Instant>,
}

impl BlockingPool {
    pub(super) fn new(threads: u32) -> Self {
        Self { threads: FairQueue::new([threads]), last_start: Mutex::new(Instant::now()) }
    }

    /// Runs `work` on another thread, to its end even if the caller gives up. `None` if it panics.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let permit = self.threads.acquire(&RequestContext::BACKGROUND, 1).await;
        *self.last_start.lock() = Instant::now();
        let working = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            work()
        });
        working.await.ok()
    }

    pub(super) fn is_stuck(&self) -> bool {
        let is_full = || self.threads.try_acquire(&RequestContext::BACKGROUND, 1).is_none();
        // A pool that is full, and has started nothing for this long, is stuck and not merely busy.
        is_full() && self.last_start.lock().elapsed() >= 2 * HUNG_AFTER
    }
}
