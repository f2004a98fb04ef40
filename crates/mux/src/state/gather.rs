//! Holding a slow sender's blocks back, so that they travel together.
//!
//! A lone block costs every node that it passes a wake-up, a request and a reply, which together
//! are several times the cost of its bytes. Nobody is waiting for the middle of a slow upload.

use super::Shortage;
use crate::budget::Block;

/// This many are worth a trip.
const ENOUGH_BLOCKS: usize = 8;

/// About a second.
const MOST_SWEEPS: u8 = 5;

#[derive(Debug, Default)]
pub(super) struct Gathered {
    blocks: Vec<Block>,
    sweeps: u8,
}

impl Gathered {
    /// Returns whether there are now enough to send.
    pub(super) fn add(&mut self, blocks: Vec<Block>) -> bool {
        self.blocks.extend(blocks);
        self.blocks.len() >= ENOUGH_BLOCKS
    }

    /// Returns whether they have waited long enough.
    pub(super) fn sweep(&mut self, shortage: Shortage) -> bool {
        self.sweeps += u8::from(!self.blocks.is_empty());
        self.sweeps >= if shortage == Shortage::Reserve { 1 } else { MOST_SWEEPS }
    }

    pub(super) fn take(&mut self) -> Vec<Block> {
        std::mem::take(self).blocks
    }
}
