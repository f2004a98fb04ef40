//! The latest mark that a shard has given this process, which it shows with each request.
//!
//! Storage nodes are the shard's witnesses. This is for when their disks have gone back too.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::protocol::{Request, Response, Shown};

/// Clones share it.
#[derive(Clone, Default)]
pub(super) struct Memory {
    latest: Arc<Mutex<Option<Shown>>>,
    was_shown: Arc<AtomicBool>,
}

impl Memory {
    pub(super) fn show(&self) -> Option<Shown> {
        self.was_shown.store(true, Ordering::Relaxed);
        *self.latest.lock()
    }

    /// Answers may overtake each other. An old copy has later reigns too, so only a leader that has
    /// been shown the latest mark may replace it with one of another.
    pub(super) fn learn(&self, request: &Request, response: &Response) {
        let (Some(mark), creation) = (response.mark, response.status.creation) else { return };
        let mut latest = self.latest.lock();
        let follows = |old: Shown| old.mark.reign_id == mark.reign_id || request.shown == Some(old);
        if latest.is_none_or(|old| old.creation != creation || old.mark < mark && follows(old)) {
            *latest = Some(Shown { creation, mark });
        }
    }

    /// Whether there is a mark that no request has shown since this was last asked.
    pub(super) fn is_unshown(&self) -> bool {
        !self.was_shown.swap(false, Ordering::Relaxed) && self.latest.lock().is_some()
    }
}
