//! What a relay has found out for its followers.

use std::collections::VecDeque;
use std::sync::Arc;

use keelhaul_model::Error;

use super::source::{Placed, Source, end_of};

/// The most that a relay keeps. More lets followers share a larger flush, and holds more pages for a moment.
pub(super) const RECENT_BLOCKS: usize = 512;

/// The most that it reads at once, and that a follower copies: as much as a small operation moves.
pub(super) const STEP_BLOCKS: usize = 16;

#[derive(Default)]
pub(crate) struct News {
    /// `None` until the catalog has answered. An error is the last news.
    pub(crate) source: Option<Result<Arc<Source>, Error>>,
    /// How far the upload is known to have got.
    pub(crate) size: u64,
    /// Its latest blocks, with no gap between them.
    pub(super) recent: VecDeque<Placed>,
}

impl News {
    /// Some recent blocks, from the one that has the byte at `offset`. None, if no recent block has it.
    pub(crate) fn recent_from(&self, offset: u64) -> impl ExactSizeIterator<Item = &Placed> {
        let has_it = |placed: &Placed| (placed.0.offset..end_of(placed)).contains(&offset);
        self.recent
            .range(self.recent.iter().rposition(has_it).unwrap_or(self.recent.len())..)
            .take(STEP_BLOCKS)
    }

    pub(super) fn set_source(&mut self, source: Arc<Source>) {
        self.size = self.size.max(source.saved);
        self.source = Some(Ok(source));
    }

    /// A block takes the place of its preview. No more is kept than so many `followers` would hold for themselves.
    pub(super) fn add(&mut self, blocks: Vec<Placed>, followers: usize) {
        for placed in blocks {
            self.recent.pop_back_if(|last| last.0.offset == placed.0.offset);
            if self.recent.back().is_some_and(|last| end_of(last) != placed.0.offset) {
                self.recent.clear();
            }
            self.size = self.size.max(end_of(&placed));
            self.recent.push_back(placed);
        }
        let most = (followers * STEP_BLOCKS).min(RECENT_BLOCKS);
        self.recent.drain(..self.recent.len().saturating_sub(most));
    }

    /// Frees the blocks that have nothing after the first `size` bytes.
    pub(super) fn forget(&mut self, size: u64) {
        self.recent.retain(|placed| end_of(placed) > size);
    }
}
