//! Keeps a process's links to half of its memory budget.
//!
//! A link is charged for as long as it is open. With enough storage nodes, links would take the
//! whole budget, and leave no page to move over any of them.

use keelhaul_mux::{Budget, CONNECTION_BYTES};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::timers::POLL;

/// Enough for any one request, whatever the budget.
const LEAST: u64 = 16;

pub(crate) struct Room {
    places: Semaphore,
    wanted: Notify,
}

impl Room {
    pub(crate) fn new(budget: &Budget) -> Self {
        let places = (budget.usage().limit / 2 / CONNECTION_BYTES).clamp(LEAST, u32::MAX.into());
        Self { places: Semaphore::new(places as usize), wanted: Notify::new() }
    }

    /// The right to have one link open. It is always `Some`, since the semaphore is never closed.
    pub(crate) async fn enter(&self) -> Option<SemaphorePermit<'_>> {
        if let Ok(place) = self.places.try_acquire() {
            return Some(place);
        }
        let mut place = std::pin::pin!(self.places.acquire());
        loop {
            self.wanted.notify_one();
            if let Ok(place) = timeout(POLL, &mut place).await {
                return place.ok();
            }
        }
    }

    /// Resolves when a link should close, for the one that has waited here longest.
    pub(crate) async fn wanted(&self) {
        self.wanted.notified().await;
    }
}
