//! Giving the space of deleted chunks back to the filesystem.
//!
//! Garbage is let lie until there is a fair amount of it, since that makes for longer holes and
//! emptier segments. The limits here keep a node within 1.3 times its live bytes plus 256 MiB.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::files::{FileId, Kind};
use super::heap::{self, Garbage, SLOT_BYTES};
use super::index::SegmentUse;
use super::record::{self, ENTRY_BYTES, Record};
use super::salvage::is_damage;
use super::sealed::Sealed;
use super::segment::SegmentWriter;
use super::{Core, Error, Store};
use crate::disk::BallastedDisk;
use keelhaul_model::ColumnId;

/// Padding adds up to 6% to the heap's live bytes.
const HEAP_GARBAGE_PERCENT: u64 = 15;
const SEGMENT_GARBAGE_PERCENT: u64 = 20;

/// A segment with less garbage than this is not worth copying,
const LEAST_VICTIM_GARBAGE_PERCENT: u64 = 10;
/// unless the room is needed, and it has at least this much.
const LEAST_NEEDED_GARBAGE_PERCENT: u64 = 1;
const MAX_VICTIMS: usize = 32;

/// Compaction writes and syncs this much at a time, so that commits can pass it.
const COPY_BATCH_BYTES: u64 = 512 << 10;

/// How many chunks are moved before others get a turn at the index's lock.
const INDEX_BATCH: usize = 128;

impl Store {
    /// Does one bounded step of reclaiming, and says whether there may be more to do.
    pub(crate) async fn reclaim(&self) -> Result<bool, Error> {
        // Garbage that is still in memory holds space that nothing here could free.
        if self.is_full() {
            self.appender.flush();
        }
        self.blocking(|core| {
            let _alone = core.alone()?;
            core.space.observe(core.files.disk.free_bytes()?);
            core.remove_empty_segments()?;
            let heap = Reclaimer(core).reclaim_heap();
            let segments = Reclaimer(core).compact();
            Ok(core.summarise_one() | heap? | segments?)
        })
        .await
    }

    pub(crate) async fn fill_ballast(&self, disk: BallastedDisk) -> Result<(), Error> {
        self.blocking(move |core| {
            let _alone = core.alone()?;
            core.check_writable()?;
            Ok(disk.fill(core.space.used())?)
        })
        .await
    }

    pub(crate) fn forget_idle_chunks(&self, lifetime: Duration) {
        let forgotten = self.core.open.expire(&self.core.heap, lifetime);
        self.core.metrics.expired_chunks.inc_by(forgotten as u64);
    }
}

impl Core {
    pub(super) fn remove_empty_segments(&self) -> Result<(), Error> {
        let empty = self.closed_segments(|usage| usage.live == 0);
        if empty.is_empty() {
            return Ok(());
        }
        let removed = empty.iter().try_for_each(|&(id, _)| {
            self.discard_summary(id)?;
            self.files.remove(id)
        });
        self.noting_failure(removed.and_then(|()| self.files.disk.sync()))?;
        for (id, usage) in empty {
            let removed = self.index.write().segments.remove(&id);
            assert!(removed.is_none_or(|it| it.live == 0), "a deleted segment has gained a record");
            self.space.release(usage.size);
        }
        Ok(())
    }

    fn closed_segments(&self, wanted: impl Fn(&SegmentUse) -> bool) -> Vec<(FileId, SegmentUse)> {
        let index = self.index.read();
        let closed = index.segments.iter().filter(|(_, usage)| usage.closed && wanted(usage));
        closed.map(|(&id, &usage)| (id, usage)).collect()
    }
}

/// One step of reclaiming. Whoever makes it must be [alone](Core::alone).
struct Reclaimer<'a>(&'a Arc<Core>);

impl Reclaimer<'_> {
    fn tolerates(&self, garbage: u64, live: u64, percent: u64) -> bool {
        let slack = self.0.tuning.garbage_slack_bytes.min(self.0.space.limit() / 32);
        !self.needs_room_of(garbage) && garbage <= slack + live / 100 * percent
    }

    /// Garbage must go before the disk is full, for by then writes are being refused.
    fn needs_room_of(&self, garbage: u64) -> bool {
        self.0.space.is_full() || garbage > self.0.space.room()
    }

    fn reclaim_heap(&self) -> Result<bool, Error> {
        let (live, garbage) = self.0.heap.usage();
        let found = self.0.heap.garbage(!self.tolerates(garbage, live, HEAP_GARBAGE_PERCENT));
        let Some(garbage) = found else { return Ok(false) };
        self.0.noting_failure(self.give_back(&garbage))?;
        self.0.heap.reclaimed(&garbage);
        self.0.space.release(u64::from(garbage.slots) * SLOT_BYTES);
        Ok(true)
    }

    /// Nothing is synced: if a crash undoes this, recovery finds the same garbage again.
    fn give_back(&self, garbage: &Garbage) -> std::io::Result<()> {
        let id = heap::file_id(garbage.file);
        let Some(holes) = &garbage.holes else { return self.0.files.remove(id) };
        match self.0.files.writer(id) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            opened => opened.and_then(|file| super::holes::punch(&*file, holes)),
        }
    }

    /// Copies what is live in the emptiest segments into a new one, and removes them. After a crash
    /// in between, recovery finds two records of a chunk, and kills one.
    fn compact(&self) -> Result<bool, Error> {
        let victims = self.choose_victims();
        let Some(&FileId { kind, .. }) = victims.first() else { return Ok(false) };
        match self.copy(kind, &self.chunks_in(&victims)) {
            Ok(()) => self.0.remove_empty_segments().map(|()| true),
            Err(error) => {
                self.0.note_failure(&error);
                if matches!(error, Error::Full) {
                    // Somebody else has used up the reserve. This makes room for the next attempt.
                    self.punch_dirtiest()?;
                }
                Err(error)
            }
        }
    }

    fn choose_victims(&self) -> BTreeSet<FileId> {
        let mut segments = self.0.closed_segments(|usage| usage.live > 0 && !usage.pinned);
        let total_garbage = segments.iter().map(|(_, usage)| garbage(usage)).sum();
        let total_live = segments.iter().map(|(_, usage)| usage.live).sum();
        if self.tolerates(total_garbage, total_live, SEGMENT_GARBAGE_PERCENT) {
            return BTreeSet::new();
        }
        let least_percent = match self.needs_room_of(total_garbage) {
            true => LEAST_NEEDED_GARBAGE_PERCENT,
            false => LEAST_VICTIM_GARBAGE_PERCENT,
        };
        segments.retain(|(_, usage)| garbage(usage) * 100 >= usage.size.max(1) * least_percent);
        segments.sort_by_key(|(_, usage)| usage.live * 1000 / usage.size);

        let (mut victims, mut copied) = (BTreeSet::new(), 0);
        let of_one_kind = segments.iter().filter(|(id, _)| id.kind == segments[0].0.kind);
        for (id, usage) in of_one_kind.take(MAX_VICTIMS) {
            copied += usage.live;
            if copied > self.0.max_segment_bytes(id.kind) && !victims.is_empty() {
                break;
            }
            victims.insert(*id);
        }
        victims
    }

    /// They come in the order of their places.
    fn chunks_in(&self, segments: &BTreeSet<FileId>) -> Vec<(ColumnId, Sealed)> {
        segments.iter().flat_map(|&id| self.0.chunks_in(id)).collect()
    }

    /// Moves all of the chunks to a new segment, or none.
    fn copy(&self, kind: Kind, chunks: &[(ColumnId, Sealed)]) -> Result<(), Error> {
        let size = SegmentWriter::size_for(chunks.iter().map(|(_, s)| s.footprint()).sum());
        self.0.space.overdraw(size);
        let id = self.0.files.next_id(kind);
        let mut segment = SegmentWriter::create(self.0, id, size)?;
        assert!(
            chunks.iter().all(|(_, it)| it.file().kind == kind),
            "a record would change its kind"
        );
        let mut moved = Vec::with_capacity(chunks.len());
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for ((&(column, sealed), bytes), count) in
            chunks.iter().zip(self.0.read_records(chunks)).zip(1..)
        {
            let bytes = bytes.inspect_err(|error| {
                self.0.metrics.unreadable_files.inc_by(is_damage(error).into());
                self.0.index.write().segments.entry(sealed.file()).or_default().pinned = true;
            })?;
            batch.push(Record { column, sealed, parts: [bytes, Vec::new()] });
            batch_bytes += sealed.footprint();
            if batch_bytes >= COPY_BATCH_BYTES || count == chunks.len() {
                segment.commit(&mut batch)?;
                moved.extend(batch.drain(..).map(|record| (record.column, record.sealed)));
                batch_bytes = 0;
            }
        }
        assert_eq!(moved.len(), chunks.len(), "a record was left out of its new segment");
        {
            // A chunk must not escape the scrubber by being moved.
            let segments = &mut self.0.index.write().segments;
            let mut victims = chunks.chunk_by(|a, b| a.1.segment == b.1.segment);
            if victims.any(|chunks| segments[&chunks[0].1.file()].entries_to_scrub > 0) {
                segments.entry(id).or_default().entries_to_scrub = moved.len() as u32;
            }
        }
        for batch in moved.chunks(INDEX_BATCH) {
            let mut index = self.0.index.write();
            batch.iter().for_each(|&(column, sealed)| index.relocate(column, sealed));
        }
        self.0.metrics.compacted_bytes.inc_by(size);
        Ok(())
    }

    /// Frees garbage where it lies, in the segments that have gained the most since that was last done.
    fn punch_dirtiest(&self) -> Result<(), Error> {
        let unpunched = |it: &SegmentUse| {
            it.punched_at.map_or(garbage(it), |live| live.saturating_sub(it.live))
        };
        let mut segments =
            self.0.closed_segments(|it| it.live > 0 && !it.pinned && unpunched(it) > 0);
        segments.sort_by_key(|(_, usage)| Reverse(unpunched(usage)));
        segments.truncate(MAX_VICTIMS);
        let chunks = self.chunks_in(&segments.iter().map(|(id, _)| *id).collect());
        for (id, usage) in segments {
            self.0.index.write().segments.entry(id).or_default().punched_at = Some(usage.live);
            self.punch_around(id, &chunks)?;
        }
        Ok(())
    }

    /// Punches out the gaps between a segment's live records, which are in order of offset.
    fn punch_around(&self, id: FileId, chunks: &[(ColumnId, Sealed)]) -> Result<(), Error> {
        let file = self.0.files.writer(id)?;
        let live = || chunks.iter().map(|(_, sealed)| sealed).filter(|sealed| sealed.file() == id);
        // Entries past the last live one are of no more use either.
        let entries = live().map(|sealed| u64::from(sealed.entry) + 1).max().unwrap_or(0);
        let mut start = entries * ENTRY_BYTES as u64;
        let records = live().map(|sealed| (sealed.offset.into(), record::length(sealed) as u64));
        for (offset, length) in records.chain([(file.size()?, 0)]) {
            if start < offset {
                file.punch(start..offset)?;
            }
            start = offset + length;
        }
        Ok(())
    }
}

fn garbage(usage: &SegmentUse) -> u64 {
    usage.size.saturating_sub(SegmentWriter::size_for(usage.live))
}
