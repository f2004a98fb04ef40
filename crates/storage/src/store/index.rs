//! What is sealed and where its record is: about 28 bytes of memory a chunk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use keelhaul_model::chunk::{Damage, GroupDigest};
use keelhaul_model::{ColumnId, Epoch};

use super::chunk::ChunkKey;
use super::files::FileId;
use super::sealed::Sealed;
use super::sorted_index::SortedIndex;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SegmentUse {
    pub(super) size: u64,
    /// The footprints of its live records.
    pub(super) live: u64,
    /// Nothing more will be added to it.
    pub(super) closed: bool,
    /// Part of it could not be read, so compaction leaves it alone.
    pub(super) pinned: bool,
    /// What was live when holes were last punched in its garbage.
    pub(super) punched_at: Option<u64>,
    /// No entry from this one on has been live.
    pub(super) entries: u32,
    /// How many of them the scrubber's pass is to check, or 0 once it has.
    pub(super) entries_to_scrub: u32,
    /// `None` if it is sure to have no summary.
    pub(super) summary: Option<SummaryUse>,
    /// This process has failed to summarise it.
    pub(super) is_unfit_for_summary: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SummaryUse {
    pub(super) bytes: u64,
    /// If not, it must be removed before the segment changes.
    pub(super) is_current: bool,
}

impl SegmentUse {
    pub(super) fn count(&mut self, record: &Sealed) {
        self.live += record.footprint();
        self.entries = self.entries.max(record.entry + 1);
    }

    /// A segment is deleted when this count reaches 0, so it must never run ahead.
    pub(super) fn forget(&mut self, record: &Sealed) {
        self.live = self.live.checked_sub(record.footprint()).expect("each live record is counted");
    }
}

#[derive(Default)]
pub(super) struct Index {
    columns: BTreeMap<ColumnId, ColumnIndex>,
    pub(super) segments: BTreeMap<FileId, SegmentUse>,
    /// That of the columns' chunks.
    bytes: usize,
}

#[derive(Default)]
pub(super) struct ColumnIndex {
    chunks: SortedIndex,
    damaged: BTreeSet<ChunkKey>,
    /// Of the chunks that are not damaged.
    good: Totals,
}

impl ColumnIndex {
    /// Adds chunks that are in order of key, and returns those that it had already.
    pub(super) fn extend(&mut self, chunks: &[Sealed]) -> Vec<Sealed> {
        let repeats = self.chunks.extend(chunks);
        chunks.iter().for_each(|sealed| self.good.add(sealed));
        repeats.iter().for_each(|sealed| self.good.subtract(sealed));
        repeats
    }
}

#[derive(Clone, Copy, Default)]
struct Totals {
    chunks: u64,
    bytes: u64,
    stored_bytes: u64,
    fingerprints: u64,
}

impl Totals {
    fn add(&mut self, sealed: &Sealed) {
        self.chunks += 1;
        self.bytes += u64::from(sealed.size);
        self.stored_bytes += u64::from(sealed.stored_size());
        self.fingerprints = self.fingerprints.wrapping_add(sealed.fingerprint());
    }

    fn subtract(&mut self, sealed: &Sealed) {
        self.chunks -= 1;
        self.bytes -= u64::from(sealed.size);
        self.stored_bytes -= u64::from(sealed.stored_size());
        self.fingerprints = self.fingerprints.wrapping_sub(sealed.fingerprint());
    }
}

impl Index {
    /// The memory that its chunks take.
    pub(super) fn bytes(&self) -> u64 {
        self.bytes as u64
    }

    pub(super) fn get(&self, column: ColumnId, key: ChunkKey) -> Option<Sealed> {
        self.columns.get(&column)?.chunks.get(key)
    }

    /// Adds a column that is new and not empty. Its segments must have counted its records.
    pub(super) fn adopt(&mut self, id: ColumnId, column: ColumnIndex) {
        self.bytes += column.chunks.bytes();
        self.columns.insert(id, column);
    }

    /// The chunk must be new to the column.
    pub(super) fn insert(&mut self, column: ColumnId, sealed: Sealed) {
        self.segments.entry(sealed.file()).or_default().count(&sealed);
        let column = self.columns.entry(column).or_default();
        column.good.add(&sealed);
        self.bytes -= column.chunks.bytes();
        let is_new = column.chunks.insert(&sealed);
        assert!(is_new, "a seal's claim keeps a chunk from being added twice");
        self.bytes += column.chunks.bytes();
    }

    pub(super) fn remove(&mut self, id: ColumnId, key: ChunkKey) {
        let Some(column) = self.columns.get_mut(&id) else { return };
        let bytes = column.chunks.bytes();
        let Some(sealed) = column.chunks.remove(key) else { return };
        self.bytes -= bytes;
        if !column.damaged.remove(&key) {
            column.good.subtract(&sealed);
        }
        if column.chunks.is_empty() {
            self.columns.remove(&id);
        } else {
            self.bytes += column.chunks.bytes();
        }
        self.segments.entry(sealed.file()).or_default().forget(&sealed);
    }

    /// Points a chunk at a copy of its record.
    pub(super) fn relocate(&mut self, column: ColumnId, moved: Sealed) {
        let Some(sealed) = self.get(column, moved.key) else { return };
        let content = |it: &Sealed| (it.size, it.checksum, it.role);
        assert_eq!(content(&sealed), content(&moved), "a chunk has become another by being moved");
        let is_damaged = self.is_damaged(column, moved.key);
        self.remove(column, moved.key);
        self.insert(column, moved);
        if is_damaged {
            self.mark_damaged(column, &moved);
        }
    }

    /// Stops counting a chunk as a copy. Returns false if it has been moved or removed since
    /// `sealed` was looked up, for then the damage says nothing about it.
    pub(super) fn mark_damaged(&mut self, column: ColumnId, sealed: &Sealed) -> bool {
        let Some(column) = self.columns.get_mut(&column) else { return false };
        let is_current = column.chunks.get(sealed.key) == Some(*sealed);
        if is_current && column.damaged.insert(sealed.key) {
            column.good.subtract(sealed);
        }
        is_current
    }

    pub(super) fn is_damaged(&self, column: ColumnId, key: ChunkKey) -> bool {
        self.columns.get(&column).is_some_and(|column| column.damaged.contains(&key))
    }

    /// Up to `limit` of the damaged chunks.
    pub(super) fn damage(&self, limit: usize) -> Vec<Damage> {
        let damage = self.columns.iter().flat_map(|(&column, index)| {
            index.damaged.iter().map(move |&key| Damage { column, id: Some(key.into()) })
        });
        damage.take(limit).collect()
    }

    /// Up to `limit` of a column's chunks, in order.
    pub(super) fn page(
        &self,
        column: ColumnId,
        after: Option<ChunkKey>,
        limit: usize,
    ) -> Vec<Sealed> {
        let chunks = self.columns.get(&column).into_iter().flat_map(|g| g.chunks.after(after));
        chunks.take(limit).collect()
    }

    /// The columns that have any chunk.
    pub(super) fn columns(&self) -> Vec<ColumnId> {
        self.columns.keys().copied().collect()
    }

    /// The sizes of the good copies and pieces, added up.
    pub(super) fn live_bytes(&self) -> u64 {
        self.columns.values().map(|column| column.good.stored_bytes).sum()
    }

    /// When the uploads of a column's first and last chunks began.
    pub(super) fn times(&self, column: ColumnId) -> Option<(u64, u64)> {
        let chunks = &self.columns.get(&column)?.chunks;
        Some((chunks.after(None).next()?.key.started_ms(), chunks.last()?.key.started_ms()))
    }

    /// Sums up a column, leaving out the chunks whose uploads began within `skipped_ms`.
    pub(super) fn digest(&self, id: ColumnId, skipped_ms: Range<u64>) -> GroupDigest {
        let Some(column) = self.columns.get(&id) else {
            return GroupDigest { column: id, ..GroupDigest::default() };
        };
        let mut totals = column.good;
        let from = column.chunks.after(skipped_ms.start.checked_sub(1).map(ChunkKey::last_at));
        from.take_while(|sealed| skipped_ms.contains(&sealed.key.started_ms()))
            .filter(|sealed| !column.damaged.contains(&sealed.key))
            .for_each(|sealed| totals.subtract(&sealed));
        GroupDigest {
            column: id,
            chunks: totals.chunks,
            bytes: totals.bytes,
            digest: totals.fingerprints,
            damaged_chunks: column.damaged.len() as u64,
            min_epoch: Epoch(0),
            newest_ms: column.chunks.last().map_or(0, |last| last.key.started_ms()),
        }
    }
}
