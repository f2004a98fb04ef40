//! Keeps a process's links to those that it has paid for, or else to half of its memory budget.
//!
//! A link is charged for as long as it is open. With enough storage nodes, links would take the
//! whole budget, and leave no page to move over any of them.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use keelhaul_mux::CONNECTION_BYTES;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::timers::POLL;

/// Enough for any one request, whatever the budget.
const LEAST: usize = 16;

pub(crate) struct LinkLimit {
    permits: Semaphore,
    /// How many there are, taken or not.
    total: AtomicUsize,
    wanted: Notify,
}

/// The most links that a process with so many `bytes` to spend has open at once.
pub fn most_links(bytes: u64) -> usize {
    (bytes / 2 / CONNECTION_BYTES).min(u32::MAX.into()) as usize
}

impl LinkLimit {
    pub(crate) fn new(links: usize) -> Self {
        let total = links.max(LEAST);
        Self { permits: Semaphore::new(total), total: total.into(), wanted: Notify::new() }
    }

    pub(crate) fn raise_to(&self, links: usize) {
        self.permits.add_permits(links.saturating_sub(self.total.fetch_max(links, Relaxed)));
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
