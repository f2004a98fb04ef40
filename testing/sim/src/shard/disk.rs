//! A member's log and store, in memory.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use bytes::Bytes;
use keelhaul_catalog::evaluate::{Effect, Keys};
use keelhaul_shard::replica::{
    Applied, DiskError, LogPosition, LogReader, LogState, LogWrite, Store, StoredLog,
};
use raft::eraftpb::Entry;

use super::rules;

/// How a disk has gone bad.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Loss {
    /// It is as it was at some earlier time.
    Old,
    Empty,
}

/// What a power cut would leave of a member.
#[derive(Clone, Default)]
pub(super) struct Disk {
    pub(super) log: Log,
    pub(super) store: MemoryStore,
}

impl Disk {
    /// The disk of a member of a shard that has never run.
    pub(super) fn created() -> Self {
        let mut disk = Self::default();
        disk.log.state.is_intact = true;
        disk
    }
}

/// The keys of a store. A clone is cheap, and does not see later changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Contents(Rc<BTreeMap<Bytes, Bytes>>);

impl Contents {
    pub(super) fn value(&self, key: &[u8]) -> Option<Bytes> {
        self.0.get(key).cloned()
    }

    pub(super) fn apply(&mut self, effect: Effect) {
        let keys = Rc::make_mut(&mut self.0);
        match effect {
            Effect::Put(key, value) => drop(keys.insert(key, value)),
            Effect::Delete(key) => drop(keys.remove(&key)),
            Effect::DeleteSpan(start, end) => keys.retain(|key, _| !(&start..&end).contains(&key)),
            Effect::Ingest(file) => keys.extend([rules::read_file(&file)]),
        }
    }
}

impl Keys for Contents {
    fn get(&mut self, key: &[u8]) -> Option<Bytes> {
        self.value(key)
    }
}

#[derive(Clone, Default)]
pub(super) struct MemoryStore {
    pub(super) applied: Applied,
    pub(super) contents: Contents,
}

impl Store for MemoryStore {
    fn applied(&self) -> Applied {
        self.applied
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(self.contents.value(key))
    }

    fn apply(&mut self, effects: Vec<Effect>, applied: Applied) -> Result<(), DiskError> {
        effects.into_iter().for_each(|effect| self.contents.apply(effect));
        self.applied = applied;
        Ok(())
    }
}

#[derive(Clone, Default)]
pub(super) struct Log {
    pub(super) state: LogState,
    /// Those after `state.trimmed`.
    entries: VecDeque<Entry>,
}

impl Log {
    pub(super) fn write(&mut self, write: &LogWrite) {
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

    pub(super) fn end(&self) -> LogPosition {
        let position = |entry: &Entry| LogPosition { term: entry.term, index: entry.index };
        self.entries.back().map_or(self.state.trimmed, position)
    }

    /// The term of the entry at `index`, if it is in the log or the last that was trimmed.
    pub(super) fn term_at(&self, index: u64) -> Option<u64> {
        match index.checked_sub(self.state.trimmed.index)? {
            0 => Some(self.state.trimmed.term),
            offset => self.entries.get(offset as usize - 1).map(|entry| entry.term),
        }
    }

    pub(super) fn stored(&self) -> StoredLog {
        StoredLog {
            state: self.state.clone(),
            last_index: self.entries.back().map_or(0, |entry| entry.index),
            bytes: self.entries.iter().map(|entry| entry.data.len() as u64).sum(),
        }
    }
}

/// Reads only what has been synced, as the real log does.
#[derive(Clone)]
pub(super) struct Reader {
    pub(super) disk: Rc<RefCell<Disk>>,
    pub(super) reads: Rc<Cell<u64>>,
}

impl LogReader for Reader {
    fn read(&self, first: u64, end: u64, max_bytes: u64) -> Result<Vec<Entry>, DiskError> {
        self.reads.update(|reads| reads + 1);
        let (log, mut bytes) = (&self.disk.borrow().log, 0);
        let start = log.state.trimmed.index + 1;
        if first < start || end <= first || end > log.end().index + 1 {
            return Err(DiskError::Damaged(format!("entries {first}..{end} are not on the disk")));
        }
        let wanted = log.entries.range((first - start) as usize..(end - start) as usize);
        let fitting = wanted.take_while(|entry| {
            let has_room = bytes <= max_bytes;
            bytes += entry.data.len() as u64;
            has_room
        });
        Ok(fitting.cloned().collect())
    }
}
