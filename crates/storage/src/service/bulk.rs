//! The threads that serve bulk links.
//!
//! A runtime takes its tasks in turn, so beside bulk a small request waits at every step for a
//! round of everyone's encrypting and copying. With bulk on threads of its own, and those at a lower
//! priority, the kernel lets a small request interrupt it instead.

use std::io;

use rustix::process::{getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Handle, Runtime};

/// When cores are short, a bulk thread gets a third of the share of any other.
const NICENESS: i32 = 5;

pub(crate) struct BulkThreads {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl BulkThreads {
    /// As many as the caller's runtime has.
    pub(crate) fn start() -> io::Result<Self> {
        let niceness = getpriority_process(None)? + NICENESS;
        let runtime = Builder::new_multi_thread()
            .worker_threads(Handle::current().metrics().num_workers())
            .thread_name("bulk")
            // On Linux this sets the calling thread's alone. Only latency depends on it.
            .on_thread_start(move || _ = setpriority_process(None, niceness))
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
