//! How much of the disk the store has taken, and may take.

use std::time::Instant;

use parking_lot::Mutex;

use super::Error;
use crate::timers::RECENT;

/// Left free on the filesystem, because compaction must write before it can remove.
const RESERVE_BYTES: u64 = 64 << 20;

/// With less room than this, a batch of appends would not fit.
const LEAST_ROOM_BYTES: u64 = 2 << 20;

pub(super) struct Space {
    capacity: u64,
    state: Mutex<State>,
}

struct State {
    used: u64,
    /// The capacity, or less if the filesystem has less to give.
    limit: u64,
    refused_at: Option<Instant>,
}

impl Space {
    pub(super) fn new(capacity: u64) -> Self {
        Self { capacity, state: Mutex::new(State { used: 0, limit: capacity, refused_at: None }) }
    }

    pub(super) fn take(&self, bytes: u64) -> Result<(), Error> {
        let mut state = self.state.lock();
        if state.used + bytes > state.limit {
            return Err(Error::Full);
        }
        state.used += bytes;
        Ok(())
    }

    /// Takes space even past the limit, for work that frees or saves much more than it needs.
    pub(super) fn overdraw(&self, bytes: u64) {
        self.state.lock().used += bytes;
    }

    pub(super) fn release(&self, bytes: u64) {
        self.state.lock().used -= bytes;
    }

    /// Follows the filesystem's free space, which others may be using too.
    pub(super) fn observe(&self, free_bytes: u64) {
        let mut state = self.state.lock();
        let total = state.used.saturating_add(free_bytes);
        state.limit = self.capacity.min(total - RESERVE_BYTES.min(total / 8));
    }

    pub(super) fn note_refusal(&self) {
        self.state.lock().refused_at = Some(Instant::now());
    }

    pub(super) fn is_full(&self) -> bool {
        let state = self.state.lock();
        state.used + LEAST_ROOM_BYTES > state.limit
            || state.refused_at.is_some_and(|at| at.elapsed() < RECENT)
    }

    /// What can still be taken before the store counts as full.
    pub(super) fn room(&self) -> u64 {
        let state = self.state.lock();
        state.limit.saturating_sub(state.used + LEAST_ROOM_BYTES)
    }

    pub(super) fn used(&self) -> u64 {
        self.state.lock().used
    }

    pub(super) fn limit(&self) -> u64 {
        self.state.lock().limit
    }
}
