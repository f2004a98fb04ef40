//! Notices a disk that takes every write, and keeps losing what it took.

use std::collections::VecDeque;

use keelhaul_model::ColumnId;

use super::chunk::ChunkKey;

const MOST_REMEMBERED: usize = 1024;

/// Chance does not damage so many chunks twice, since repair writes each to another place.
pub(super) const MOST_RELAPSES: usize = 8;

/// Counts the chunks that this process has mended, and then found damaged again.
#[derive(Default)]
pub(super) struct Relapses {
    mended: VecDeque<(ColumnId, ChunkKey)>,
    count: usize,
}

impl Relapses {
    pub(super) fn note_mended(&mut self, chunk: (ColumnId, ChunkKey)) {
        self.mended.truncate(MOST_REMEMBERED - 1);
        self.mended.push_front(chunk);
    }

    pub(super) fn note_damaged(&mut self, chunk: (ColumnId, ChunkKey)) {
        self.count += usize::from(self.mended.contains(&chunk));
        self.mended.retain(|it| *it != chunk);
    }

    pub(super) fn are_too_many(&self) -> bool {
        self.count > MOST_RELAPSES
    }
}
