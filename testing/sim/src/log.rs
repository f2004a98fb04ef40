//! A Raft log in memory, for all the simulations.

use std::collections::VecDeque;

use keelhaul_model::Term;
use keelhaul_shard::member::{DiskError, LogPosition, LogReader, LogState, LogWrite, StoredLog};
use raft::eraftpb::Entry;

/// What a member's log holds.
#[derive(Clone, Default)]
pub struct MemoryLog {
    /// What is kept beside the entries.
    pub state: LogState,
    /// Those after `state.trimmed`.
    entries: VecDeque<Entry>,
}

impl MemoryLog {
    /// Applies a write. It panics if that would leave a gap.
    pub fn write(&mut self, write: &LogWrite) {
        if write.clear {
            self.entries.clear();
        }
        if let Some(state) = &write.state {
            self.state = state.clone();
            while self.entries.pop_front_if(|it| it.index <= state.trimmed.index).is_some() {}
        }
        for entry in &write.entries {
            while self.entries.pop_back_if(|old| old.index >= entry.index).is_some() {}
            assert_eq!(entry.index, self.end().index + 1, "a write leaves a gap in the log");
            self.entries.push_back(entry.clone());
        }
    }

    pub(crate) fn end(&self) -> LogPosition {
        let position = LogPosition::of;
        self.entries.back().map_or(self.state.trimmed, position)
    }

    /// The term of the entry at `index`, if it is in the log or the last that was trimmed.
    pub(crate) fn term_at(&self, index: u64) -> Option<Term> {
        match index.checked_sub(self.state.trimmed.index)? {
            0 => Some(self.state.trimmed.term),
            offset => self.entries.get(offset as usize - 1).map(|entry| Term(entry.term)),
        }
    }

    /// What a member that starts would find.
    pub fn stored(&self) -> StoredLog {
        StoredLog {
            state: self.state.clone(),
            last_index: self.entries.back().map_or(0, |entry| entry.index),
            bytes: self.entries.iter().map(|entry| entry.data.len() as u64).sum(),
        }
    }
}

impl LogReader for MemoryLog {
    fn read(&self, first: u64, end: u64, max_bytes: u64) -> Result<Vec<Entry>, DiskError> {
        let (start, mut bytes) = (self.state.trimmed.index + 1, 0);
        if first < start || end <= first || end > self.end().index + 1 {
            return Err(DiskError::Damaged(format!("entries {first}..{end} are not on the disk")));
        }
        let wanted = self.entries.range((first - start) as usize..(end - start) as usize);
        let fitting = wanted.take_while(|entry| {
            let has_room = bytes <= max_bytes;
            bytes += entry.data.len() as u64;
            has_room
        });
        Ok(fitting.cloned().collect())
    }
}
