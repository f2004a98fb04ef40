//! Charges the index to the node's memory budget (P5.l).

use keelhaul_mux::{Budget, Charge};
use parking_lot::Mutex;

use super::Error;
use super::write_buffers::WriteBuffers;

/// The index is charged in steps of this part of its share, so that few seals touch the budget.
const STEPS: u64 = 256;

pub(super) struct IndexMemory {
    budget: Budget,
    step_bytes: u64,
    steps: Mutex<Vec<Charge>>,
}

impl IndexMemory {
    /// The index and `buffers` may have all of the budget but 1 GiB, and between half and three quarters.
    /// The rest is for streams, without which a node whose index is full could be neither read nor emptied.
    pub(super) fn new(budget: &Budget, buffers: &WriteBuffers) -> Self {
        let limit = budget.usage().limit;
        let share = limit.saturating_sub(1 << 30).clamp(limit / 2, limit - limit / 4);
        let step_bytes = ((share - buffers.charged_bytes) / STEPS).max(1);
        Self { budget: budget.clone(), step_bytes, steps: Mutex::default() }
    }

    pub(super) fn is_full(&self, index_bytes: u64) -> bool {
        index_bytes >= STEPS * self.step_bytes
    }

    /// Brings the charge into line with an index of this size, and fails unless that may grow.
    pub(super) fn follow(&self, index_bytes: u64) -> Result<(), Error> {
        let wanted = index_bytes.div_ceil(self.step_bytes).min(STEPS) as usize;
        let mut steps = self.steps.lock();
        steps.truncate(wanted);
        while steps.len() < wanted {
            let step = self.budget.grow_table(self.step_bytes);
            steps.push(step.ok_or(Error::Busy("there is no memory for the index just now"))?);
        }
        if self.is_full(index_bytes) { Err(Error::IndexFull) } else { Ok(()) }
    }
}
