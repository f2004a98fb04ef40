//! The threads that serve bulk links.
//!
//! A runtime takes its tasks in turn, so beside bulk a small request waits at every step for a
//! round of everyone's encrypting and copying. With bulk on threads of its own, a small request
//! gets another core, or at worst the kernel's next turn.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

pub(crate) struct BulkThreads {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl BulkThreads {
    /// As many as the caller's runtime has.
    pub(crate) fn start() -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(Handle::current().metrics().num_workers())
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
