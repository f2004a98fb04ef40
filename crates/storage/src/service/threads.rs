//! The threads that serve gateways' links. Each has a runtime to itself, and a link stays on one.
//!
//! A request here is a few microseconds of work between two system calls. Waking another thread to
//! share it costs more than doing it, and takes its blocks out of the cache.
//!
//! Bulk links have a set of threads apart, or a small request would wait at every step for a round
//! of everyone's encrypting and copying.

use std::sync::Arc;

use keelhaul_env::runtime::start_thread;
use keelhaul_mux::task::EVENT_INTERVAL;
use keelhaul_node::Shutdown;
use parking_lot::Mutex;
use tokio::runtime::Handle;

/// A link's place on a thread. The clones that exist are the thread's load.
pub(super) type ThreadHandle = Arc<Handle>;

pub(super) struct Threads {
    name: &'static str,
    most: usize,
    started: Mutex<Vec<ThreadHandle>>,
    stop: Shutdown,
}

impl Threads {
    /// Up to as many as the caller's runtime has. They end, with all their tasks, at `stop`.
    pub(super) fn new(name: &'static str, stop: Shutdown) -> Self {
        let most = Handle::current().metrics().num_workers();
        Self { name, most, started: Mutex::default(), stop }
    }

    /// A thread handle on the thread with the fewest links. `None` if no thread can be started.
    pub(super) fn thread_handle(&self) -> Option<ThreadHandle> {
        let mut started = self.started.lock();
        if started.len() < self.most
            && started.iter().all(|thread_handle| Arc::strong_count(thread_handle) > 1)
        {
            match start_thread(self.name, EVENT_INTERVAL, self.stop.clone().cancelled_owned()) {
                Ok(handle) => started.push(Arc::new(handle)),
                Err(error) => tracing::warn!(%error, "cannot start a thread"),
            }
        }
        started.iter().min_by_key(|thread_handle| Arc::strong_count(thread_handle)).cloned()
    }
}
