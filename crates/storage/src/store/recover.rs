//! Rebuilding the index and the heap's bookkeeping from the segments' tables.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use keelhaul_model::ColumnId;
use parking_lot::Mutex;

use super::Core;
use super::files::{FileId, Kind};
use super::index::SegmentUse;
use super::record;
use super::salvage::{Salvage, is_damage};
use super::sealed::Sealed;
use super::segment::{self, Table};
use crate::disk::{File, Reach};

/// Enough to keep a solid-state disk busy.
const THREADS: usize = 8;

/// What the segments hold. A chunk may be here twice.
#[derive(Default)]
struct Findings {
    columns: BTreeMap<ColumnId, Vec<Sealed>>,
    damaged: Vec<(ColumnId, Sealed)>,
    /// The segments that could not be read in full.
    unreadable: Vec<FileId>,
}

/// Unless it `accepts_losses`, it fails if any file cannot be read, and has then changed nothing.
pub(super) fn recover(core: &Core, files: &[FileId], accepts_losses: bool) -> io::Result<()> {
    // The last process may have been killed between making or removing a file and syncing that.
    if !core.is_read_only() {
        core.files.disk.sync()?;
    }
    let (heap_files, segments): (Vec<FileId>, Vec<FileId>) =
        files.iter().partition(|id| id.kind == Kind::Heap);
    files.iter().for_each(|id| core.files.skip_past(id.number));
    for id in heap_files {
        match open(core, id).and_then(|file| Ok((file.size()?, file.footprint()?))) {
            Ok((size, footprint)) => core.heap.adopt(id.number, size, footprint),
            // Its chunks are found to be damaged, as if it were gone.
            Err(error) if is_damage(&error) && accepts_losses => {
                tracing::error!(file = id.name(), %error, "cannot open");
                core.metrics.unreadable_files.inc();
            }
            Err(error) => return Err(error),
        }
    }

    let findings = Mutex::<Findings>::default();
    let next = AtomicUsize::new(0);
    let scan_some = || {
        while let Some(&id) = segments.get(next.fetch_add(1, Ordering::Relaxed)) {
            match scan(core, id, &findings) {
                Err(error) if is_damage(&error) => findings.lock().unreadable.push(id),
                scanned => scanned?,
            }
        }
        io::Result::Ok(())
    };
    thread::scope(|scope| {
        let spawn = |_| thread::Builder::new().spawn_scoped(scope, scan_some);
        let threads: io::Result<Vec<_>> = segments.iter().take(THREADS).map(spawn).collect();
        threads?.into_iter().try_for_each(|thread| {
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    })?;
    let mut findings = findings.into_inner();
    let unreadable = std::mem::take(&mut findings.unreadable);
    if let Some(id) = unreadable.first().filter(|_| !accepts_losses) {
        return Err(io::Error::other(format!("{} cannot be read in full", id.name())));
    }
    unreadable.iter().for_each(|&id| preserve(core, id));
    build_index(core, findings)?;

    let (live, garbage) = core.heap.usage();
    core.space.overdraw(live + garbage);
    if unreadable.iter().any(|id| id.kind == Kind::Large) {
        core.heap.spare_garbage();
    }
    core.space.observe(core.files.disk.free_bytes()?);
    Ok(())
}

fn open(core: &Core, id: FileId) -> io::Result<Arc<dyn File>> {
    core.files.disk.open(&id.name(), core.access)
}

/// Keeps a segment from being compacted or removed. Its unreadable chunks are missing from the
/// index, so repair replaces them. But the error may pass, and theirs may be the last copies.
fn preserve(core: &Core, id: FileId) {
    tracing::error!(segment = id.name(), "a segment cannot be read in full; replace this disk");
    core.metrics.unreadable_files.inc();
    let mut index = core.index.write();
    let usage = index.segments.entry(id).or_default();
    // This stands for the unknown chunks, which nothing can delete.
    usage.live += 1;
    usage.pinned = true;
}

fn scan(core: &Core, id: FileId, findings: &Mutex<Findings>) -> io::Result<()> {
    let file = open(core, id)?;
    // What is found here counts as durable from now on. The first sync may only be passing on a
    // failure that the last process did not live to hear of; reading past the cache deals with that.
    // If syncs keep failing, the start does too. That is no damage, and must hide no chunk.
    if !core.is_read_only() {
        file.sync().or_else(|_| file.sync()).map_err(io::Error::other)?;
    }
    let size = file.size()?;
    core.space.overdraw(size);
    let usage = SegmentUse { size, closed: true, ..SegmentUse::default() };
    core.index.write().segments.insert(id, usage);

    let reader = &mut Salvage::new(&*file);
    let mut table = Table::read(reader, core.disk_id, id.number)?;
    if table.chunks.last().is_some_and(|(_, sealed)| sealed.entry >= table.synced) {
        // The last batch may have failed its sync, and be whole only in the cache.
        file.evict()?;
        table = Table::read(reader, core.disk_id, id.number)?;
    }
    let Table { chunks, synced, lost } = table;
    if lost > 0 {
        tracing::error!(segment = id.name(), lost, "entries are damaged, and their chunks lost");
        core.metrics.damage_found.inc_by(lost.into());
    }
    // Records of large chunks are all needed, to learn which slots are live.
    let to_read = |sealed: &Sealed| !sealed.is_small() || sealed.entry >= synced;
    let records = Records::read(reader, chunks.iter().map(|(_, s)| s).filter(|s| to_read(s)))?;

    let (mut found, mut damaged) = (Vec::with_capacity(chunks.len()), Vec::new());
    for (column, sealed) in chunks {
        if to_read(&sealed) {
            let bytes = records.get(&sealed);
            let is_intact = bytes.is_some_and(|bytes| record::is_intact(&sealed, bytes));
            if !is_intact && sealed.entry >= synced {
                tracing::info!(chunk = ?sealed.key, "dropping a seal whose write was torn");
                continue;
            }
            let has_blocks = bytes.is_some_and(|bytes| revive(core, &sealed, bytes, is_intact));
            if !(is_intact && has_blocks) {
                damaged.push((column, sealed));
            }
        } else if u64::from(sealed.offset) + record::length(&sealed) as u64 > size {
            // The table is at the front, so it survives when the file is cut short.
            damaged.push((column, sealed));
        }
        found.push((column, sealed));
    }
    let mut findings = findings.lock();
    findings.damaged.append(&mut damaged);
    findings.unreadable.extend(reader.has_gaps().then_some(id));
    found.into_iter().for_each(|(column, s)| findings.columns.entry(column).or_default().push(s));
    Ok(())
}

/// Keeps a chunk's slots, and returns whether the heap has them all. Even a damaged table is
/// mostly right, and this copy may be the last.
fn revive(core: &Core, sealed: &Sealed, bytes: &[u8], is_intact: bool) -> bool {
    if sealed.is_small() {
        return true;
    }
    let slots = || record::rows(sealed, record::table(sealed, bytes)).map(|row| row.slot);
    if is_intact {
        // If a heap file has gone missing, a new one must not take its number.
        core.files.skip_past(slots().max().unwrap_or_default().file());
    }
    core.heap.revive(slots())
}

fn build_index(core: &Core, findings: Findings) -> io::Result<()> {
    let place = |sealed: &Sealed| (sealed.segment, sealed.entry);
    let damaged: BTreeSet<_> = findings.damaged.iter().map(|(_, sealed)| place(sealed)).collect();
    let mut index = core.index.write();
    let mut duplicates: BTreeMap<FileId, Vec<u32>> = BTreeMap::new();
    for (column, mut chunks) in findings.columns {
        chunks.sort_unstable_by_key(|sealed| (sealed.key, sealed.segment));
        for records in chunks.chunk_by(|a, b| a.key == b.key) {
            let is_suspect = |sealed: &Sealed| damaged.contains(&place(sealed));
            let (kept, is_sound) = choose(core, records, is_suspect)?;
            index.insert(column, *kept);
            if !is_sound {
                index.mark_damaged(column, kept);
            }
            for duplicate in records.iter().filter(|&sealed| sealed != kept) {
                duplicates.entry(duplicate.file()).or_default().push(duplicate.entry);
                free_unshared_slots(core, duplicate, kept);
            }
        }
    }
    for (column, sealed) in findings.damaged {
        tracing::warn!(chunk = ?sealed.key, %column, "a chunk is damaged");
        core.metrics.damage_found.inc_by(index.mark_damaged(column, &sealed).into());
    }
    // Left alone, a second record would bring its chunk back after it had been deleted.
    for (id, entries) in duplicates {
        if index.segments.get(&id).is_some_and(|usage| usage.live > 0) && !core.is_read_only() {
            segment::kill(&*core.files.writer(id)?, entries)?;
        }
    }
    Ok(())
}

/// The one to keep of a chunk's records, and whether it may be sound. Any good one will do, and
/// keeping the earliest undoes an unfinished compaction. But one may be a damaged copy that another was
/// written to replace, and only reading them tells which.
fn choose<'a>(
    core: &Core,
    records: &'a [Sealed],
    is_suspect: impl Fn(&Sealed) -> bool,
) -> io::Result<(&'a Sealed, bool)> {
    if let [only] = records {
        return Ok((only, true));
    }
    let candidates = Vec::from_iter(records.iter().filter(|sealed| !is_suspect(sealed)));
    let Some(&first) = candidates.first() else { return Ok((&records[0], false)) };
    let slots = core.slots_of(first);
    if !slots.is_empty() && candidates[1..].iter().all(|other| core.slots_of(other) == slots) {
        return Ok((first, true));
    }
    for candidate in candidates {
        if core.reads_back(candidate)? {
            return Ok((candidate, true));
        }
    }
    Ok((first, false))
}

/// A copy made by compaction names the same slots. A failed seal and its retry name different ones.
fn free_unshared_slots(core: &Core, duplicate: &Sealed, kept: &Sealed) {
    let (slots, kept_slots) = (core.slots_of(duplicate), core.slots_of(kept));
    if !kept_slots.is_empty() && slots != kept_slots {
        core.heap.free(slots);
    }
}

/// The stretch of a segment that holds some records.
struct Records {
    start: u64,
    bytes: Vec<u8>,
}

impl Records {
    fn read<'a>(
        file: &mut Salvage<'_>,
        chunks: impl Iterator<Item = &'a Sealed>,
    ) -> io::Result<Self> {
        let (mut start, mut end) = (u64::MAX, 0);
        for sealed in chunks {
            start = start.min(sealed.offset.into());
            end = end.max(u64::from(sealed.offset) + record::length(sealed) as u64);
        }
        let bytes = match end.min(file.size()?).checked_sub(start) {
            Some(length) => file.read(start, length as usize, Reach::Device)?,
            None => Vec::new(),
        };
        Ok(Self { start, bytes })
    }

    /// `None` if the file ends too soon.
    fn get(&self, sealed: &Sealed) -> Option<&[u8]> {
        let start = (u64::from(sealed.offset) - self.start) as usize;
        self.bytes.get(start..start + record::length(sealed))
    }
}
