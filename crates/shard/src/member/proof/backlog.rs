//! The writes that the archive may still lack.
//!
//! Each note brings its witness those of them that it has not had. So a write that is confirmed is in the
//! archive in two domains, as are all before it. That includes what earlier leaders committed and did not
//! confirm, which a new one reads from its log.

use std::collections::VecDeque;

use bytes::Bytes;
use keelhaul_catalog::evaluate::Effect;
use keelhaul_model::note::{HISTORY_KEY, History, Logged, Mark, TailWrite};
use prost::Message as _;
use raft::eraftpb::Entry;

use crate::member::message::{Payload, parse_history};
use crate::member::{Applied, Archived, DiskError};

/// With this much, only the commands that need no proof are taken. With twice as much it is given up.
const FULL_BYTES: usize = 16 << 20;
/// A note takes no further write once it has this much.
const NOTE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Backlog {
    /// The write before them.
    archived: Mark,
    writes: VecDeque<Logged>,
    bytes: usize,
}

impl Backlog {
    /// One with no writes, after the write `last`.
    pub(super) fn after(last: Mark) -> Self {
        Self { archived: last, ..Self::default() }
    }

    /// That of a new leader, unless its log is too short. `entries_after` gives the next few of the log.
    pub(super) fn inherit(
        applied: Applied,
        entries_after: impl Fn(u64) -> Vec<Entry>,
    ) -> Result<Option<Self>, DiskError> {
        let Archived { mark, through: mut read } = applied.archived;
        let mut backlog = Self::after(mark);
        while backlog.last().write < applied.last_write {
            let entries = entries_after(read);
            if entries.is_empty() || backlog.is_overgrown() {
                return Ok(None);
            }
            for Entry { index, data, .. } in entries {
                read = index;
                // A write may have been archived before it was applied, and so be beyond `through`.
                let is_due = (mark.write + 1..=applied.last_write).contains(&index);
                if is_due && Payload::parse(data.clone())?.has_effects() {
                    let (entry, history) = without_key(data)?;
                    let own = Mark { write: index, ..backlog.last() };
                    let own =
                        history.filter(|it| it.stop.is_none()).map_or(own, |it| it.tip(index));
                    backlog.push(own, applied.clock_ms, entry);
                }
            }
        }
        Ok(Some(backlog))
    }

    pub(super) fn push(&mut self, mark: Mark, clock_ms: u64, entry: Vec<u8>) {
        self.bytes += entry.len();
        let after = Some(self.last());
        self.writes.push_back(Logged { mark: Some(mark), after, clock_ms, entry });
    }

    /// Two domains have the writes up to `index`.
    pub(super) fn confirm(&mut self, index: u64) {
        while let Some(write) = self.writes.pop_front_if(|it| index_of(it) <= index) {
            self.bytes -= write.entry.len();
            self.archived = write.mark.unwrap_or_default();
        }
    }

    pub(super) fn fills_a_note(&self) -> bool {
        self.bytes >= NOTE_BYTES
    }

    pub(super) fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES
    }

    pub(super) fn is_overgrown(&self) -> bool {
        self.bytes >= 2 * FULL_BYTES
    }

    /// How far the archive has got, if the store has `applied` so much. The rest may never be committed.
    pub(super) fn archived(&self, applied: &Applied) -> Archived {
        let next = self.writes.front().map_or(u64::MAX, index_of);
        Archived { mark: self.archived, through: applied.position.index.min(next - 1) }
    }

    /// The last write that is confirmed, or has at most this index.
    pub(super) fn last_through(&self, index: u64) -> Mark {
        let count = self.writes.partition_point(|it| index_of(it) <= index);
        self.writes.range(..count).next_back().and_then(|it| it.mark).unwrap_or(self.archived)
    }

    /// What goes with a note that covers the writes up to `through` and has this `tail`, to a node that has
    /// had those up to `noted`. Also says how far that gets the node.
    pub(super) fn due(&self, noted: u64, through: u64, tail: &[TailWrite]) -> (Vec<Logged>, u64) {
        let (mut log, mut bytes) = (Vec::new(), 0);
        for write in self.writes.iter().filter(|it| (noted + 1..=through).contains(&index_of(it))) {
            if bytes >= NOTE_BYTES {
                return (log, write.after.unwrap_or_default().write);
            }
            bytes += write.entry.len();
            let is_in_tail = tail.iter().any(|it| it.index == index_of(write));
            let entry = if is_in_tail { Vec::new() } else { write.entry.clone() };
            log.push(Logged { entry, ..*write });
        }
        (log, through)
    }

    fn last(&self) -> Mark {
        self.writes.back().and_then(|write| write.mark).unwrap_or(self.archived)
    }
}

fn index_of(write: &Logged) -> u64 {
    write.mark.unwrap_or_default().write
}

/// An entry's data as storage nodes may see it, and the history that it writes, if it does.
pub(super) fn without_key(data: Bytes) -> Result<(Vec<u8>, Option<History>), DiskError> {
    let (mut shown, mut written) = (Payload::default(), None);
    for effect in Payload::parse(data)?.into_effects() {
        shown.push(match effect? {
            Effect::Put(key, value) if key == HISTORY_KEY => {
                let history = written.insert(History { key: Vec::new(), ..parse_history(value)? });
                Effect::Put(key, history.encode_to_vec().into())
            }
            other => other,
        });
    }
    Ok((shown.encode_to_vec(), written))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A write that named itself as the one before it would break the archive's log there.
    #[test]
    fn p1_a_write_that_was_archived_before_it_was_applied_is_not_inherited() {
        let mark = |write| Mark { write, ..Mark::default() };
        let archived = Archived { mark: mark(5), through: 4 };
        let applied = Applied { archived, last_write: 6, ..Applied::default() };
        let entry = |index| {
            let mut payload = Payload::default();
            payload.push(Effect::Put("key".into(), "value".into()));
            Entry { index, data: payload.encode_to_vec().into(), ..Entry::default() }
        };
        let backlog = Backlog::inherit(applied, |after| (after + 1..=6).map(entry).collect());
        let writes = backlog.unwrap().unwrap().writes.into_iter().map(|it| (it.after, it.mark));
        assert_eq!(Vec::from_iter(writes), [(Some(mark(5)), Some(mark(6)))]);
    }
}
