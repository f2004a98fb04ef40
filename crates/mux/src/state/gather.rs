//! Holding a slow sender's blocks back, so that they travel together.
//!
//! A lone block costs every node that it passes a wake-up, a request and a reply, which together
//! are several times the cost of its bytes. Nobody is waiting for the middle of a slow upload.

use std::time::Duration;

use tokio::time::Instant;

use super::Shortage;
use crate::budget::Block;

/// This many are worth a trip.
const ENOUGH_BLOCKS: usize = 8;

/// The longest that a block is meant to wait.
const PATIENCE: Duration = Duration::from_millis(1200);

#[derive(Debug, Default)]
pub(super) struct Gathered {
    blocks: Vec<Block>,
    /// When the oldest of `blocks` came.
    first_at: Option<Instant>,
    /// When the latest block came, whether or not it has left.
    last_at: Option<Instant>,
}

impl Gathered {
    /// Returns whether to send: there are enough, or at this pace the next would come too late.
    ///
    /// Deciding as blocks arrive keeps streams out of step. Left to the sweep, they would all
    /// leave at once, and small requests would wait behind the burst.
    pub(super) fn add(&mut self, blocks: Vec<Block>, now: Instant) -> bool {
        self.blocks.extend(blocks);
        let waited = now - *self.first_at.get_or_insert(now);
        let gap = self.last_at.replace(now).map_or(Duration::ZERO, |last| now - last);
        self.blocks.len() >= ENOUGH_BLOCKS || waited + gap > PATIENCE
    }

    /// Whether the sender has stopped, or its pages are needed.
    pub(super) fn is_overdue(&self, now: Instant, shortage: Shortage) -> bool {
        self.first_at.is_some_and(|first| now - first > PATIENCE || shortage == Shortage::Reserve)
    }

    pub(super) fn take(&mut self) -> Vec<Block> {
        self.first_at = None;
        std::mem::take(&mut self.blocks)
    }
}
