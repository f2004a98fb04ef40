//! The log as raft-rs sees it: recent entries in memory, and older ones on the disk.

use std::cell::Cell;
use std::collections::VecDeque;

use keelhaul_model::Term;
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use super::{DiskError, LogPosition, LogReader, LogState, LogWrite, Settings, StoredLog};

/// The log's size is known in runs of this many bytes, and so is trimmed no more exactly.
const RUN_BYTES: u64 = 1 << 20;

pub(super) struct Log<L> {
    disk: L,
    voters: ConfState,
    /// The index that the store had applied at the start, which is therefore committed.
    committed_at_start: u64,
    state: LogState,
    last_index: u64,
    /// The end of the log. It includes every entry that is not yet on the disk.
    cache: VecDeque<Entry>,
    cache_bytes: u64,
    cache_limit: u64,
    /// The last index and the size of each run of entries, oldest first.
    runs: VecDeque<(u64, u64)>,
    /// The state as of the last write that was handed out.
    written_state: LogState,
    must_clear: bool,
    /// raft-rs panics on most errors, so it is given no entries instead, and the error is kept here.
    failure: Cell<Option<DiskError>>,
}

impl<L> Log<L> {
    /// `applied` is where the store is.
    pub(super) fn new(
        disk: L,
        stored: StoredLog,
        settings: &Settings,
        applied: LogPosition,
    ) -> Result<Self, DiskError> {
        let StoredLog { state, last_index, bytes } = stored;
        if applied.index < state.trimmed.index {
            return Err(DiskError::Damaged("the store is older than the start of the log".into()));
        }
        let last_index = last_index.max(state.trimmed.index);
        let mut log = Self {
            disk,
            voters: ConfState {
                voters: (1..=settings.size as u64).collect(),
                ..ConfState::default()
            },
            committed_at_start: applied.index,
            written_state: state.clone(),
            state,
            last_index,
            cache: VecDeque::new(),
            cache_bytes: 0,
            cache_limit: settings.log_cache_bytes,
            runs: VecDeque::from([(last_index, bytes)]),
            must_clear: false,
            failure: Cell::new(None),
        };
        // The member stopped after it had installed a copied store, and before it cleared its log.
        if log.term_at(applied.index) != Some(applied.term) {
            log.restart_at(applied);
            if applied.term > log.state.term {
                log.set_vote(applied.term, 0);
            }
        }
        Ok(log)
    }

    pub(super) fn is_intact(&self) -> bool {
        self.state.is_intact
    }

    pub(super) fn mark_intact(&mut self) {
        self.state.is_intact = true;
    }

    pub(super) fn set_vote(&mut self, term: Term, vote: u64) {
        (self.state.term, self.state.vote) = (term, vote);
    }

    /// Discards every entry, since the store now holds all up to `position`.
    pub(super) fn restart_at(&mut self, position: LogPosition) {
        (self.state.trimmed, self.last_index, self.must_clear) = (position, position.index, true);
        self.state.term_starts.clear();
        self.cache.clear();
        self.cache_bytes = 0;
        self.runs.clear();
    }

    /// Adds `entries`, and returns the write that makes all changes so far durable, if there are any.
    pub(super) fn append(&mut self, number: u64, entries: Vec<Entry>) -> Option<LogWrite> {
        if let Some(first) = entries.first() {
            assert!(first.index > self.state.trimmed.index && first.index <= self.last_index + 1);
            self.state.term_starts.retain(|start| start.index < first.index);
            while let Some(replaced) = self.cache.pop_back_if(|old| old.index >= first.index) {
                self.cache_bytes -= size_of_entry(&replaced);
            }
        }
        entries.iter().for_each(|entry| self.push(entry.clone()));

        let state = (self.must_clear || self.state != self.written_state).then(|| {
            self.written_state = self.state.clone();
            self.state.clone()
        });
        let clear = std::mem::take(&mut self.must_clear);
        (state.is_some() || !entries.is_empty()).then_some(LogWrite {
            number,
            clear,
            state,
            entries,
        })
    }

    fn push(&mut self, entry: Entry) {
        let LogPosition { term, index } = LogPosition::of(&entry);
        if term != self.state.term_starts.last().unwrap_or(&self.state.trimmed).term {
            self.state.term_starts.push(LogPosition { term, index });
        }
        let bytes = size_of_entry(&entry);
        let open = self.runs.pop_back_if(|(_, size)| *size < RUN_BYTES);
        self.runs.push_back((index, open.map_or(0, |(_, size)| size) + bytes));
        (self.last_index, self.cache_bytes) = (index, self.cache_bytes + bytes);
        self.cache.push_back(entry);
    }

    /// Whether [`Self::append`] would return a write even with no entries.
    pub(super) fn is_dirty(&self) -> bool {
        self.must_clear || self.state != self.written_state
    }

    /// Forgets entries that are on the disk, as all are up to `persisted`, if the cache is too large.
    pub(super) fn evict(&mut self, persisted: u64) {
        let trimmed = self.state.trimmed.index;
        while let Some(entry) = self.cache.pop_front_if(|entry| {
            entry.index <= trimmed
                || entry.index <= persisted && self.cache_bytes > self.cache_limit
        }) {
            self.cache_bytes -= size_of_entry(&entry);
        }
    }

    /// Removes the entries up to `index`, which the store must have flushed.
    pub(super) fn trim(&mut self, index: u64) {
        if let Some(term) = self.term_at(index) {
            self.state.trimmed = LogPosition { term, index };
            self.state.term_starts.retain(|start| start.index > index);
            self.runs.retain(|(last, _)| *last > index);
        }
    }

    /// How far the log must be trimmed to be about `limit` bytes long.
    pub(super) fn index_within(&self, limit: u64) -> u64 {
        let mut newer = 0;
        let mut runs = self.runs.iter().rev();
        let too_old = runs.find(|(_, size)| {
            let is_over = newer >= limit;
            newer += size;
            is_over
        });
        too_old.map_or(0, |(last, _)| *last)
    }

    /// How far the log must be trimmed to have `count` entries.
    pub(super) fn index_before_last(&self, count: u64) -> u64 {
        self.last_index.saturating_sub(count)
    }

    pub(super) fn take_failure(&self) -> Result<(), DiskError> {
        self.failure.take().map_or(Ok(()), Err)
    }

    fn term_at(&self, index: u64) -> Option<Term> {
        let LogState { trimmed, term_starts, .. } = &self.state;
        let start = term_starts.iter().rfind(|start| start.index <= index).unwrap_or(trimmed);
        (trimmed.index..=self.last_index).contains(&index).then_some(start.term)
    }
}

fn size_of_entry(entry: &Entry) -> u64 {
    (size_of::<Entry>() + entry.data.len()) as u64
}

impl<L: LogReader> raft::Storage for Log<L> {
    fn initial_state(&self) -> raft::Result<RaftState> {
        // The commit index is not stored, so a commit costs a follower no write of its own.
        let (term, vote, commit) = (self.state.term, self.state.vote, self.committed_at_start);
        let hard_state = HardState { term: term.0, vote, commit, ..HardState::default() };
        Ok(RaftState::new(hard_state, self.voters.clone()))
    }

    fn entries(
        &self,
        first: u64,
        end: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if first <= self.state.trimmed.index {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_bytes.into().unwrap_or(u64::MAX);
        let cached = self.cache.front().map_or(self.last_index + 1, |entry| entry.index);
        if first < cached {
            let read = self.disk.read(first, end.min(cached), max_bytes);
            return Ok(read.map_err(|error| self.failure.set(Some(error))).unwrap_or_default());
        }
        let mut bytes = 0;
        let wanted = self.cache.range((first - cached) as usize..(end - cached) as usize);
        let fitting = wanted.take_while(|entry| {
            let has_room = bytes == 0 || bytes < max_bytes;
            bytes += size_of_entry(entry);
            has_room
        });
        Ok(fitting.cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let is_ahead = index > self.last_index;
        let error = if is_ahead { StorageError::Unavailable } else { StorageError::Compacted };
        Ok(self.term_at(index).ok_or(error)?.0)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.state.trimmed.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last_index)
    }

    /// It carries no data. It tells a follower where the log begins, and the follower copies a store.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Ok(self.snapshot_at(self.state.trimmed))
    }
}

impl<L> Log<L> {
    pub(super) fn snapshot_at(&self, position: LogPosition) -> Snapshot {
        let mut snapshot = Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (position.term.0, position.index);
        metadata.set_conf_state(self.voters.clone());
        snapshot
    }
}
