//! A member's log and store, in memory.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use keelhaul_catalog::evaluate::{Effect, Keys};
use keelhaul_shard::member::{Applied, DiskError, LogReader, Store};
use raft::eraftpb::Entry;

use super::rules;
use crate::MemoryLog;

/// How a disk has gone bad.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Loss {
    /// It is as it was at some earlier time.
    Old,
    Empty,
}

/// What a power cut would leave of a member.
#[derive(Clone, Default)]
pub(crate) struct Disk {
    pub(crate) log: MemoryLog,
    pub(super) store: MemoryStore,
}

impl Disk {
    /// The disk of a member of a shard that has never run.
    pub(crate) fn created() -> Self {
        let mut disk = Self::default();
        disk.log.state.is_intact = true;
        disk
    }
}

/// The keys of a store. A clone is cheap, and does not see later changes.
#[derive(Clone, Debug, Default)]
pub(super) struct Contents(Rc<BTreeMap<Bytes, Bytes>>);

/// The shard's history is left out, since no command writes it.
impl PartialEq for Contents {
    fn eq(&self, other: &Self) -> bool {
        let is_commands = |(key, _): &(&Bytes, &Bytes)| *key != keelhaul_model::note::HISTORY_KEY;
        self.0.iter().filter(is_commands).eq(other.0.iter().filter(is_commands))
    }
}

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
pub(crate) struct MemoryStore {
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

/// Reads only what has been synced, as the real log does.
#[derive(Clone)]
pub(crate) struct Reader {
    pub(crate) disk: Rc<RefCell<Disk>>,
    pub(crate) reads: Rc<Cell<u64>>,
}

impl LogReader for Reader {
    fn read(&self, first: u64, end: u64, max_bytes: u64) -> Result<Vec<Entry>, DiskError> {
        self.reads.update(|reads| reads + 1);
        self.disk.borrow().log.read(first, end, max_bytes)
    }
}
