//! A few threads for work that blocks.

use keelhaul_queue::{FairQueue, RequestContext};

pub(super) struct BlockingPool {
    threads: FairQueue,
}

impl BlockingPool {
    pub(super) fn new(threads: u32) -> Self {
        Self { threads: FairQueue::new([threads]) }
    }

    /// Runs `work` on another thread, to its end even if the caller gives up. `None` if it panics.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let permit = self.threads.acquire(&RequestContext::BACKGROUND, 1).await;
        let working = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            work()
        });
        working.await.ok()
    }
}
