//! How much is copied at once. Objects wait only behind others of about their own size.

use keelhaul_model::limits::{MAX_CHUNK_BYTES, SMALL_BYTES};
use tokio::sync::{Semaphore, SemaphorePermit};

/// A larger object goes in parts, over all the connections.
pub(crate) const LARGE_BYTES: u64 = 2 * MAX_CHUNK_BYTES as u64;

/// With the parts of large objects, these nearly fill a connection's 128 slots.
const SMALL_PER_CONNECTION: usize = 104;
const MEDIUM_PER_CONNECTION: usize = 18;
/// A large object counts for its parts, up to half of these. So one flows while another begins or ends.
const LARGE_PARTS: u64 = 24;

/// An object counts once more for each so many bytes. That bounds the memory of small ones, which are
/// held whole, and lets medium ones end in turn.
const SMALL_UNIT_BYTES: u64 = 64 << 10;
const MEDIUM_UNIT_BYTES: u64 = LARGE_BYTES / 8;

pub(crate) struct Lanes {
    small: Semaphore,
    medium: Semaphore,
    large: Semaphore,
}

impl Lanes {
    pub(crate) fn new(connections: usize) -> Self {
        Self {
            small: Semaphore::new(SMALL_PER_CONNECTION * connections),
            medium: Semaphore::new(MEDIUM_PER_CONNECTION * connections),
            large: Semaphore::new(LARGE_PARTS as usize),
        }
    }

    /// Waits for an object's turn, which lasts until the result is dropped.
    pub(crate) async fn enter(&self, size: u64) -> Option<SemaphorePermit<'_>> {
        let (lane, extra) = if size <= SMALL_BYTES {
            (&self.small, size / SMALL_UNIT_BYTES)
        } else if size <= LARGE_BYTES {
            (&self.medium, size / MEDIUM_UNIT_BYTES)
        } else {
            (&self.large, (size / MAX_CHUNK_BYTES as u64).min(LARGE_PARTS / 2 - 1))
        };
        lane.acquire_many(1 + extra as u32).await.ok()
    }
}
