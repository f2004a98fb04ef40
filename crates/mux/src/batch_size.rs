//! How much to write at once.
//!
//! A small answer must wait for the batch that is being written and for what the kernel holds, so
//! on a slow link batches should be short. On a fast one, short batches waste the processor on
//! system calls and wake-ups. The size is therefore set in time: what the socket takes in about
//! half a millisecond.

use std::time::Duration;

use keelhaul_wire::BLOCK_SIZE;
use tokio::time::Instant;

use crate::budget::{Budget, Charge};

/// The connection's own charge pays for batches of this size.
pub(crate) const SMALL_BATCH: usize = 2 * BLOCK_SIZE;
const LARGE_BATCH: usize = 16 * BLOCK_SIZE;

/// A large batch waiting in TLS, and up to one and a half in the kernel.
const LARGE_BATCH_BYTES: u64 = 5 * LARGE_BATCH as u64 / 2;

/// How long a full batch should take to leave, to within half of this either way. Longer saves system
/// calls, and a small answer waits that much longer behind bulk.
const BATCH_TIME: Duration = Duration::from_micros(600);

#[derive(Debug)]
pub(crate) struct BatchSize {
    budget: Budget,
    size: usize,
    /// When a full batch began to be written, until it has gone.
    started: Option<Instant>,
    /// Whether there has been a full batch since the timer last fired.
    is_busy: bool,
    /// Pays for batches above the small size.
    charge: Option<Charge>,
}

impl BatchSize {
    pub(crate) fn new(budget: Budget) -> Self {
        Self { budget, size: SMALL_BATCH, started: None, is_busy: false, charge: None }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.size
    }

    /// Only full batches say anything about the socket.
    pub(crate) fn start_full_batch(&mut self) {
        (self.started, self.is_busy) = (Some(Instant::now()), true);
    }

    /// The kernel has taken all that there was to write.
    pub(crate) fn flushed(&mut self) {
        let Some(time) = self.started.take().map(|started| started.elapsed()) else { return };
        if time > BATCH_TIME * 3 / 2 {
            self.size = (self.size / 2).max(SMALL_BATCH);
        } else if time < BATCH_TIME / 2 && self.size < LARGE_BATCH {
            if self.charge.is_none() {
                self.charge = self.budget.try_charge(LARGE_BATCH_BYTES);
            }
            if self.charge.is_some() {
                self.size *= 2;
            }
        }
    }

    /// Gives the memory back once the connection has gone quiet.
    pub(crate) fn on_timer(&mut self) {
        if !std::mem::take(&mut self.is_busy) && self.started.is_none() {
            (self.size, self.charge) = (SMALL_BATCH, None);
        }
    }
}
