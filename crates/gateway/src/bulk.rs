//! The threads that move bulk.
//!
//! A runtime takes its tasks in turn, so on a busy gateway a small request would wait at each of
//! its steps for a round of everyone's checksums and encrypting. Requests that turn out to be
//! large therefore move to a second runtime, where their links to storage nodes run too.

use std::future::poll_fn;
use std::io;
use std::task::Poll;

use futures::future::BoxFuture;
use tokio::runtime::{Builder, Handle, Runtime};

pub(crate) struct BulkThreads {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl BulkThreads {
    /// Half as many as the caller's runtime has.
    pub(crate) fn start() -> io::Result<Self> {
        let threads = std::env::var("KB")
            .map_or(Handle::current().metrics().num_workers().div_ceil(2), |v| v.parse().unwrap());
        if threads == 0 {
            return Ok(Self { handle: Handle::current(), runtime: None });
        }
        let runtime = Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("bulk")
            .enable_all()
            .build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }

    pub(crate) fn handle(&self) -> &Handle {
        &self.handle
    }
}

impl Drop for BulkThreads {
    /// A runtime's own drop blocks, which async code may not.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Runs `work` here until it `is_bulk`, and then on `threads`.
pub(crate) async fn move_when(
    mut work: BoxFuture<'static, ()>,
    is_bulk: impl Fn() -> bool,
    threads: &Handle,
) {
    let must_move = poll_fn(|cx| match work.as_mut().poll(cx) {
        Poll::Ready(()) => Poll::Ready(false),
        Poll::Pending if is_bulk() => Poll::Ready(true),
        Poll::Pending => Poll::Pending,
    });
    if must_move.await {
        let _ = threads.spawn(work).await;
    }
}
