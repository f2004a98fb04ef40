//! What one segment holds, found at a cost that does not grow with the store.

use std::io;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::Core;
use super::files::{FileId, Kind};
use super::record;
use super::salvage::Salvage;
use super::sealed::{Listed, Sealed};
use super::segment::{self, Table};
use super::slot_set::SlotSet;
use crate::disk::{File, Reach};

/// Neighbouring records are read together, up to so many bytes, and across gaps of up to so many.
const STRETCH_BYTES: u64 = 1 << 20;
const GAP_BYTES: u64 = 32 << 10;

/// How many chunks are looked at before others get a turn at the index's lock.
const INDEX_BATCH: usize = 1024;

/// How many of a table's entries are read at once.
const TABLE_BATCH: u32 = 16 << 10;

/// All that a start needs to know of a segment.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Contents {
    /// In order of column and key.
    pub(super) chunks: Vec<Listed>,
    /// The heap's slots that they name.
    pub(super) slots: SlotSet,
}

/// What was wrong with a segment.
#[derive(Default, PartialEq)]
pub(super) struct Flaws {
    pub(super) damaged: Vec<Listed>,
    /// How many entries that were once durable can no longer be read.
    pub(super) lost: u32,
    /// Part of the file could not be read at all.
    pub(super) has_gaps: bool,
}

impl Core {
    /// Reads a closed segment's table, and every record that lists slots or may be torn.
    pub(super) fn scan(&self, id: FileId, file: &dyn File) -> io::Result<(Contents, Flaws)> {
        // What is found here counts as durable from now on. The first sync may only be passing on a
        // failure that the last process did not live to hear of; reading past the cache deals with that.
        // If syncs keep failing, the start does too. That is no damage, and must hide no chunk.
        if !self.is_read_only() {
            file.sync().or_else(|_| file.sync()).map_err(io::Error::other)?;
        }
        let (size, reader) = (file.size()?, &mut Salvage::new(file));
        // The last batch may have failed its sync, and be whole only in the cache. Small chunks are
        // worth keeping there, at the price of reading their table twice if that is in doubt.
        if id.kind == Kind::Large {
            file.evict()?;
        }
        let mut table = Table::read(reader, self.disk_id, id.number)?;
        if table.chunks.last().is_some_and(|(_, it)| it.is_small() && it.entry >= table.synced) {
            file.evict()?;
            table = Table::read(reader, self.disk_id, id.number)?;
        }
        let Table { mut chunks, synced, lost } = table;
        let trusted = chunks.partition_point(|(_, it)| it.is_small() && it.entry < synced);
        let (trusted, to_read) = chunks.split_at(trusted);
        // The table is at the front, so it survives when the file is cut short.
        let mut damaged =
            Vec::from_iter(trusted.iter().filter(|it| it.1.span().end > size).copied());

        let (mut slots, mut torn, mut ends) =
            (SlotSet::default(), Vec::new(), FxHashMap::default());
        for (span, chunks) in stretches(to_read) {
            let bytes = match span.end.min(size).checked_sub(span.start) {
                Some(length) => reader.read(span.start, length as usize, Reach::Device)?,
                None => Vec::new(),
            };
            for &(column, sealed) in chunks {
                let bytes = sealed.within(&bytes, span.start);
                let is_intact = bytes.is_some_and(|bytes| record::is_intact(&sealed, bytes));
                if !is_intact && sealed.entry >= synced {
                    tracing::info!(chunk = ?sealed.key, "dropping a seal whose write was torn");
                    torn.push(sealed.entry);
                    continue;
                }
                // Even a damaged table is mostly right, and this copy may be the last.
                let mut named = bytes.map_or_else(Vec::new, |bytes| record::slots(&sealed, bytes));
                if let Some(last) = named.iter().max().filter(|_| is_intact) {
                    // If a heap file has gone missing, a new one must not take its number.
                    self.files.skip_past(last.file());
                }
                let count = named.len();
                named.retain(|slot| {
                    slot.index()
                        < *ends.entry(slot.file()).or_insert_with(|| self.heap.end_of(slot.file()))
                });
                slots.insert(&named);
                if !is_intact || named.len() < count {
                    damaged.push((column, sealed));
                }
            }
        }
        chunks.retain(|(_, sealed)| torn.binary_search(&sealed.entry).is_err());
        chunks.sort_unstable_by_key(|(column, sealed)| (*column, sealed.key));
        Ok((Contents { chunks, slots }, Flaws { damaged, lost, has_gaps: reader.has_gaps() }))
    }

    /// The chunks that the index has in a segment, in order of offset.
    pub(super) fn chunks_in(&self, id: FileId) -> Vec<Listed> {
        let mut found = self.chunks_by_table(id).unwrap_or_else(|| self.chunks_by_index(id));
        found.sort_unstable_by_key(|(_, sealed)| sealed.offset);
        found
    }

    /// `None` unless that is all of them, for the table may have been damaged since the start.
    fn chunks_by_table(&self, id: FileId) -> Option<Vec<Listed>> {
        let usage = self.index.read().segments.get(&id).copied().unwrap_or_default();
        let mut found = Vec::new();
        for first in (0..usage.entries).step_by(TABLE_BATCH as usize) {
            let entries = first..usage.entries.min(first + TABLE_BATCH);
            let entries = self.read_entries(id, entries, Reach::Device).ok()?.into_iter().flatten();
            found.extend(entries.map(|(listed, _)| listed).filter(|it| self.is_current(it)));
        }
        (found.iter().map(|(_, it)| it.footprint()).sum::<u64>() == usage.live).then_some(found)
    }

    fn chunks_by_index(&self, id: FileId) -> Vec<Listed> {
        let mut found = Vec::new();
        let columns = self.index.read().columns();
        for column in columns {
            let mut after = None;
            loop {
                let page = self.index.read().page(column, after, INDEX_BATCH);
                let Some(last) = page.last() else { break };
                after = Some(last.key);
                let inside = page.into_iter().filter(|sealed| sealed.file() == id);
                found.extend(inside.map(|sealed| (column, sealed)));
            }
        }
        found
    }

    /// See [`segment::read_entries`].
    pub(super) fn read_entries(
        &self,
        id: FileId,
        entries: Range<u32>,
        reach: Reach,
    ) -> io::Result<Vec<Option<(Listed, bool)>>> {
        let file = self.files.reader(id, Reach::Device)?;
        segment::read_entries(&*file, self.disk_id, id.number, entries, reach)
    }

    /// Whether this is the record that the index has for its chunk.
    pub(super) fn is_current(&self, (column, sealed): &Listed) -> bool {
        self.index.read().get(*column, sealed.key) == Some(*sealed)
    }

    /// The record of each chunk, unchecked.
    pub(super) fn read_records(
        &self,
        chunks: &[Listed],
    ) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        stretches(chunks).flat_map(move |(span, chunks)| {
            let read = |file: &dyn File| {
                file.read_vec(span.start, (span.end - span.start) as usize, Reach::Device)
            };
            let file = self.files.reader(chunks[0].1.file(), Reach::Device);
            let bytes = file.and_then(|file| read(&*file)).unwrap_or_default();
            chunks.iter().map(move |(_, sealed)| match sealed.within(&bytes, span.start) {
                Some(record) => Ok(record.to_vec()),
                // What could not be read may lie beside it.
                None => self.read_record(sealed, record::length(sealed)),
            })
        })
    }
}

/// Divides chunks into those whose records one read can fetch, each with the bytes to read.
pub(super) fn stretches(mut chunks: &[Listed]) -> impl Iterator<Item = (Range<u64>, &[Listed])> {
    std::iter::from_fn(move || {
        let (_, first) = chunks.first()?;
        let mut span = first.span();
        let mut takes = |sealed: &Sealed| {
            let Range { start, end } = sealed.span();
            let joined = start.min(span.start)..end.max(span.end);
            let is_near = sealed.segment == first.segment
                && start.max(span.start) <= end.min(span.end) + GAP_BYTES
                && joined.end - joined.start <= STRETCH_BYTES;
            if is_near {
                span = joined;
            }
            is_near
        };
        let count = 1 + chunks[1..].iter().take_while(|(_, sealed)| takes(sealed)).count();
        Some((span, chunks.split_off(..count)?))
    })
}
