//! Bounds the memory of the lists that are being put together from the cluster's shorter pages.
//!
//! A list that has its turn waits only for the cluster, never for its client or for more memory. So
//! the others can wait for it, and none is refused.

use std::sync::Arc;

use prost::Message;
use tokio::sync::{Semaphore, SemaphorePermit};

/// What a list may gather out of its connection's own share of memory.
const OWN_BYTES: usize = 32 << 10;

/// For all the longer ones: some 50 full pages of ordinary names, or 12 of the longest.
pub(crate) const SHARED_BYTES: usize = 16 << 20;

/// One key always leaves room for another's.
const BYTES_OF_A_KEY: usize = SHARED_BYTES * 3 / 4;

/// The memory for one key's lists.
pub(crate) struct Room {
    of_key: Semaphore,
    of_front: Arc<Semaphore>,
}

impl Room {
    pub(crate) fn of_a_front() -> Arc<Semaphore> {
        Arc::new(Semaphore::new(SHARED_BYTES))
    }

    pub(crate) fn within(of_front: Arc<Semaphore>) -> Self {
        Self { of_key: Semaphore::new(BYTES_OF_A_KEY), of_front }
    }

    /// For a list of up to `limit` entries.
    pub(crate) fn begin(&self, limit: usize) -> Gathering<'_> {
        Gathering { room: self, limit, entries: 0, bytes: 0, turn: Vec::new() }
    }
}

/// One list's use of the [`Room`], until it is dropped.
pub(crate) struct Gathering<'a> {
    room: &'a Room,
    limit: usize,
    entries: usize,
    bytes: usize,
    turn: Vec<SemaphorePermit<'a>>,
}

impl Gathering<'_> {
    pub(crate) fn has_turn(&self) -> bool {
        !self.turn.is_empty()
    }

    /// Counts an entry. Once the list is long, this waits for room for all of it, at that size of entry.
    pub(crate) async fn count(&mut self, entry: &impl Message) {
        self.entries += 1;
        self.bytes += size_of_val(entry) + entry.encoded_len();
        if self.turn.is_empty() && self.bytes > OWN_BYTES {
            let bytes = (self.bytes / self.entries * self.limit).min(BYTES_OF_A_KEY) as u32;
            for room in [&self.room.of_key, &self.room.of_front] {
                self.turn.extend(room.acquire_many(bytes).await);
            }
        }
    }
}
