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

pub(crate) struct LinkLimit {
    permits: Semaphore,
    wanted: Notify,
}

impl LinkLimit {
    pub(crate) fn new(budget: &Budget) -> Self {
        let permits = (budget.usage().limit / 2 / CONNECTION_BYTES).clamp(LEAST, u32::MAX.into());
        Self { permits: Semaphore::new(permits as usize), wanted: Notify::new() }
    }

    /// The right to have one link open. It is always `Some`, since the semaphore is never closed.
    pub(crate) async fn acquire(&self) -> Option<SemaphorePermit<'_>> {
        if let Ok(permit) = self.permits.try_acquire() {
            return Some(permit);
        }
        let mut permit = std::pin::pin!(self.permits.acquire());
        loop {
            self.wanted.notify_one();
            if let Ok(permit) = timeout(POLL, &mut permit).await {
                return permit.ok();
            }
        }
    }

    /// Resolves when a link should close, for the one that has waited here longest.
    pub(crate) async fn wanted(&self) {
        self.wanted.notified().await;
    }
}
