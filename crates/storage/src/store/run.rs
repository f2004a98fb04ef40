//! Neighbouring blocks of one heap file, in memory that a direct write can take as it is.

use keelhaul_model::BLOCK_SIZE;

use super::heap::Slot;
use crate::disk::DIRECT_ALIGNMENT;

/// The size of one write. Smaller ones cost more CPU, and larger ones keep a small chunk's sync
/// waiting for longer at the device.
const RUN_BYTES: usize = 512 << 10;

pub(super) struct Run {
    first: Slot,
    /// Never grows, so it never moves.
    memory: Vec<u8>,
    /// The aligned place in `memory` where the blocks start.
    start: usize,
    small_blocks: usize,
}

impl Default for Run {
    fn default() -> Self {
        let memory = Vec::<u8>::with_capacity(RUN_BYTES + DIRECT_ALIGNMENT);
        let start = memory.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT;
        Self { first: Slot::default(), memory, start, small_blocks: 0 }
    }
}

impl Run {
    /// An empty run in the same memory.
    pub(super) fn starting_at(mut self, first: Slot) -> Self {
        self.memory.resize(self.start, 0);
        Self { first, small_blocks: 0, ..self }
    }

    /// Fills the next slot. A short block is padded.
    pub(super) fn push(&mut self, block: &[u8], is_small: bool) {
        let end = self.memory.len() + BLOCK_SIZE;
        self.memory.extend_from_slice(block);
        self.memory.resize(end, 0);
        self.small_blocks += usize::from(is_small);
    }

    pub(super) fn first(&self) -> Slot {
        self.first
    }

    pub(super) fn bytes(&self) -> &[u8] {
        &self.memory[self.start..]
    }

    pub(super) fn blocks(&self) -> u32 {
        (self.bytes().len() / BLOCK_SIZE) as u32
    }

    /// How many of its blocks belong to small objects, and how many to bulk.
    pub(super) fn counts(&self) -> (usize, usize) {
        (self.small_blocks, self.blocks() as usize - self.small_blocks)
    }

    pub(super) fn is_full(&self) -> bool {
        self.bytes().len() == RUN_BYTES
    }

    pub(super) fn block(&self, slot: Slot) -> Option<&[u8; BLOCK_SIZE]> {
        let index = slot.0.checked_sub(self.first.0)?;
        self.bytes().as_chunks().0.get(usize::try_from(index).ok()?)
    }
}
