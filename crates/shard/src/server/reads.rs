//! The reads that are waiting for the disk. One that never ends reports no error.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// When each began, oldest first. There is at most one for each thread. Clones share the list.
#[derive(Clone, Default)]
pub(super) struct Reads(Arc<Mutex<Vec<Instant>>>);

impl Reads {
    pub(super) fn time<T>(&self, read: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.0.lock().push(began);
        let result = read();
        let mut all = self.0.lock();
        if let Some(index) = all.iter().position(|it| *it == began) {
            all.remove(index);
        }
        result
    }

    pub(super) fn oldest_age(&self, now: Instant) -> Duration {
        self.0.lock().first().map_or(Duration::ZERO, |began| now.saturating_duration_since(*began))
    }
}
