//! The async runtime. Each command makes its own, since only it knows how many threads it wants.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use anyhow::Context;

/// Runs `work` with so many worker threads, or with one for each core.
pub(crate) fn block_on<T>(
    threads: Option<usize>,
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads.unwrap_or_else(keelhaul_node::machine::cores).max(1))
        .event_interval(keelhaul_mux::task::EVENT_INTERVAL)
        .enable_all()
        .build()
        .context("cannot start the runtime")?;
    let result = catch_unwind(AssertUnwindSafe(|| runtime.block_on(work)));
    // A thread that is blocked on a pipe or a dead disk must not keep the process from ending.
    runtime.shutdown_background();
    result.unwrap_or_else(|panic| resume_unwind(panic))
}
