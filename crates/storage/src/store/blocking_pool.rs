//! A few threads for work that blocks.

use keelhaul_mux::task;
use keelhaul_queue::{FairQueue, RequestContext};
use tokio::sync::oneshot;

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
        let (tell, told) = oneshot::channel();
        tokio::task::spawn_blocking(move || {
            let output = work();
            drop(permit);
            // This thread goes on with the caller's task, and so writes its reply without waking another.
            task::run_woken(|| drop(tell.send(output)));
        });
        told.await.ok()
    }
}
