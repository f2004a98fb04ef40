//! A few threads for work that blocks, and whether they are getting anywhere.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// A crew that is full, and has started nothing for this long, is stuck and not merely busy.
pub(super) const STUCK_AFTER: Duration = Duration::from_secs(20);

pub(super) struct Crew {
    places: Arc<Semaphore>,
    last_start: Mutex<Instant>,
}

impl Crew {
    pub(super) fn new(threads: usize) -> Self {
        Self { places: Arc::new(Semaphore::new(threads)), last_start: Mutex::new(Instant::now()) }
    }

    /// Runs `work` on another thread, to its end even if the caller gives up. `None` if it panics.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let place = Arc::clone(&self.places).acquire_owned().await;
        *self.last_start.lock() = Instant::now();
        let working = tokio::task::spawn_blocking(move || {
            let _place = place;
            work()
        });
        working.await.ok()
    }

    pub(super) fn is_stuck(&self) -> bool {
        self.places.available_permits() == 0 && self.last_start.lock().elapsed() >= STUCK_AFTER
    }
}
