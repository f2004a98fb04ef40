//! The threads that serve gateways' links. Each has a runtime to itself, and a link stays on one.
//!
//! A request here is a few microseconds of work between two system calls. Waking another thread to
//! share it costs more than doing it, and takes its blocks out of the cache.

use std::sync::Arc;

use keelhaul_env::runtime::start_thread;
use keelhaul_env::scheduling::give_way;
use keelhaul_mux::task::EVENT_INTERVAL;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::Shutdown;

/// A link's place on a thread. The clones that exist are the thread's load.
pub type LinkThread = Arc<Handle>;

/// A set of threads, which are started as links need them.
pub struct LinkThreads {
    name: &'static str,
    most: usize,
    /// What each thread does first.
    prepare: fn(),
    started: Mutex<Vec<LinkThread>>,
    stop: Shutdown,
}

impl LinkThreads {
    /// Up to as many as the caller's runtime has. They end, with all their tasks, at `stop`.
    pub fn new(name: &'static str, stop: Shutdown) -> Self {
        let most = Handle::current().metrics().num_workers();
        Self { name, most, prepare: || (), started: Mutex::default(), stop }
    }

    /// The same, for threads that are to [give way](give_way) to all others.
    pub fn for_bulk(name: &'static str, stop: Shutdown) -> Self {
        Self { prepare: give_way, ..Self::new(name, stop) }
    }

    /// The thread with the fewest links. `None` if no thread can be started.
    pub fn assign(&self) -> Option<LinkThread> {
        let mut started = self.started.lock();
        if started.len() < self.most && started.iter().all(|thread| Arc::strong_count(thread) > 1) {
            let (prepare, stop) = (self.prepare, self.stop.clone());
            let life = async move {
                prepare();
                stop.cancelled().await;
            };
            match start_thread(self.name, EVENT_INTERVAL, life) {
                Ok(handle) => started.push(Arc::new(handle)),
                Err(error) => tracing::warn!(%error, "cannot start a thread"),
            }
        }
        started.iter().min_by_key(|thread| Arc::strong_count(thread)).cloned()
    }
}
