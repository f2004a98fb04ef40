//! Keeps a process's links to those that it has paid for, or else to half of its memory budget.
//!
//! A link is charged for as long as it is open. With enough storage nodes, links would take the
//! whole budget, and leave no page to move over any of them. So a quiet link *rests* when another
//! needs its memory: it stays open, for a fifth of the charge. If too many rest, it closes.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use keelhaul_mux::{CONNECTION_BYTES, RESTING_PER_LINK};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::timers::POLL;

/// Enough for any one request, whatever the budget.
const LEAST: usize = 16;

/// Few processes have requests under way on more links at once.
const BUSY: usize = 1024;

pub(crate) struct LinkLimit {
    /// A link that rests has one, and one that works has [`RESTING_PER_LINK`].
    shares: Semaphore,
    /// The rights to rest. They leave a quarter of the shares, and those of [`LEAST`] links, for work.
    rests: Semaphore,
    /// How many links the shares are for, taken or not.
    total: AtomicUsize,
    wanted: Notify,
}

/// The most links that a process with so many `bytes` to spend pays for.
pub fn most_links(bytes: u64) -> usize {
    (bytes / 2 / CONNECTION_BYTES).min(u32::MAX.into()) as usize
}

/// How many links a process must pay for, to keep so many `open`.
pub fn links_to_pay_for(open: usize) -> usize {
    open.min(BUSY) + open.saturating_sub(BUSY).div_ceil(RESTING_PER_LINK)
}

fn rests_among(links: usize) -> usize {
    (links - (links / 4).max(LEAST)) * RESTING_PER_LINK
}

impl LinkLimit {
    pub(crate) fn new(links: usize) -> Self {
        let total = links.max(LEAST);
        Self {
            shares: Semaphore::new(total * RESTING_PER_LINK),
            rests: Semaphore::new(rests_among(total)),
            total: total.into(),
            wanted: Notify::new(),
        }
    }

    pub(crate) fn raise_to(&self, links: usize) {
        let before = self.total.fetch_max(links, Relaxed);
        if links > before {
            self.shares.add_permits((links - before) * RESTING_PER_LINK);
            self.rests.add_permits(rests_among(links) - rests_among(before));
        }
    }

    /// The right to have one link at work. It is always `Some`, since the semaphore is never closed.
    pub(crate) async fn acquire(&self) -> Option<SemaphorePermit<'_>> {
        if let Ok(permit) = self.shares.try_acquire_many(RESTING_PER_LINK as u32) {
            return Some(permit);
        }
        let mut permit = std::pin::pin!(self.shares.acquire_many(RESTING_PER_LINK as u32));
        loop {
            // One link that comes to rest frees too little.
            (0..2).for_each(|_| self.want());
            if let Ok(permit) = timeout(POLL, &mut permit).await {
                return permit.ok();
            }
        }
    }

    /// Exchanges that for the right to rest, unless too many links do.
    pub(crate) fn rest<'a>(
        &'a self,
        mut working: SemaphorePermit<'a>,
    ) -> Option<[SemaphorePermit<'a>; 2]> {
        Some([self.rests.try_acquire().ok()?, working.split(1)?])
    }

    /// Asks the link that has been quiet for longest to make room.
    pub(crate) fn want(&self) {
        self.wanted.notify_one();
    }

    pub(crate) async fn wanted(&self) {
        self.wanted.notified().await;
    }
}
