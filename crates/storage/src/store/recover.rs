//! Rebuilding the index and the heap's bookkeeping from the segments, or from their summaries.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use keelhaul_model::ColumnId;
use parking_lot::Mutex;

use super::Core;
use super::contents::{Contents, Flaws};
use super::files::{FileId, Kind};
use super::index::{ColumnIndex, SummaryUse};
use super::salvage::is_damage;
use super::sealed::{Listed, Sealed};
use crate::disk::File;

/// Enough to keep a solid-state disk busy.
const THREADS: usize = 8;

/// What the segments hold.
#[derive(Default)]
struct Findings {
    /// Each has its own lock, so that the threads can add to different ones at once.
    columns: BTreeMap<ColumnId, Arc<Mutex<ColumnIndex>>>,
    /// Further records of chunks that are in `columns`.
    repeats: Vec<Listed>,
    damaged: Vec<Listed>,
    /// The segments that could not be read in full.
    unreadable: Vec<FileId>,
}

/// `files` must be in order.
///
/// Unless it `accepts_losses`, it fails if any file cannot be read, and has then changed nothing.
pub(super) fn recover(core: &Core, files: &[FileId], accepts_losses: bool) -> io::Result<()> {
    // The last process may have been killed between making or removing a file and syncing that.
    if !core.is_read_only() {
        core.files.disk.sync()?;
    }
    let has = |id: FileId| files.binary_search(&id).is_ok();
    let of = |kinds: &'static [Kind]| files.iter().copied().filter(|id| kinds.contains(&id.kind));
    let segments = Vec::from_iter(of(&[Kind::Small, Kind::Large]));
    for orphan in of(&[Kind::Summary]).filter(|&id| !has(FileId { kind: Kind::Large, ..id })) {
        // If it stays, so does its claim to its number.
        let _ = core.files.remove(orphan);
    }
    files.iter().for_each(|id| core.files.skip_past(id.number));
    for id in of(&[Kind::Heap]) {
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
            match load(core, id, has(id.summary()), &findings) {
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

fn load(core: &Core, id: FileId, has_summary: bool, findings: &Mutex<Findings>) -> io::Result<()> {
    let summary = has_summary.then(SummaryUse::default);
    core.edit_usage(id, |usage| (usage.closed, usage.summary) = (true, summary));
    let file = open(core, id)?;
    let size = file.size()?;
    core.space.overdraw(size);
    core.edit_usage(id, |usage| usage.size = size);
    let recalled = if has_summary { core.recall(id, size)? } else { None };
    let (Contents { chunks, slots }, Flaws { mut damaged, lost, has_gaps }) = match recalled {
        Some(contents) => (contents, Flaws::default()),
        None => core.scan(id, &*file)?,
    };
    if lost > 0 {
        tracing::error!(segment = id.name(), lost, "entries are damaged, and their chunks lost");
        core.metrics.damage_found.inc_by(lost.into());
    }
    core.heap.revive(&slots);

    let (mut usage, mut repeats) = (core.edit_usage(id, |usage| *usage), Vec::new());
    for chunks in chunks.chunk_by(|a, b| a.0 == b.0) {
        let (column, chunks) = (chunks[0].0, Vec::from_iter(chunks.iter().map(|it| it.1)));
        let index = Arc::clone(findings.lock().columns.entry(column).or_default());
        repeats.extend(index.lock().extend(&chunks).into_iter().map(|sealed| (column, sealed)));
        chunks.iter().for_each(|sealed| usage.count(sealed));
    }
    repeats.iter().for_each(|(_, sealed)| usage.forget(sealed));
    core.edit_usage(id, |it| *it = usage);
    let mut findings = findings.lock();
    findings.repeats.append(&mut repeats);
    findings.damaged.append(&mut damaged);
    findings.unreadable.extend(has_gaps.then_some(id));
    Ok(())
}

fn build_index(core: &Core, mut findings: Findings) -> io::Result<()> {
    let place = |sealed: &Sealed| (sealed.segment, sealed.entry);
    let damaged: BTreeSet<_> = findings.damaged.iter().map(|(_, sealed)| place(sealed)).collect();
    let mut index = core.index.write();
    for (id, column) in findings.columns {
        index.adopt(id, std::mem::take(&mut column.lock()));
    }
    let mut duplicates: BTreeMap<FileId, Vec<Listed>> = BTreeMap::new();
    findings.repeats.sort_unstable_by_key(|(column, sealed)| (*column, sealed.key));
    for repeats in findings.repeats.chunk_by(|a, b| (a.0, a.1.key) == (b.0, b.1.key)) {
        let (column, Sealed { key, .. }) = repeats[0];
        let mut records =
            Vec::from_iter(repeats.iter().map(|it| it.1).chain(index.get(column, key)));
        records.sort_unstable_by_key(place);
        let (kept, is_sound) = choose(core, &records, |sealed| damaged.contains(&place(sealed)))?;
        index.remove(column, key);
        index.insert(column, *kept);
        if !is_sound {
            index.mark_damaged(column, kept);
        }
        for duplicate in records.iter().filter(|&sealed| sealed != kept) {
            duplicates.entry(duplicate.file()).or_default().push((column, *duplicate));
            free_unshared_slots(core, duplicate, kept);
        }
    }
    for (column, sealed) in findings.damaged {
        tracing::warn!(chunk = ?sealed.key, %column, "a chunk is damaged");
        core.metrics.damage_found.inc_by(index.mark_damaged(column, &sealed).into());
    }
    // Left alone, a second record would bring its chunk back after it had been deleted.
    duplicates.retain(|id, _| index.segments[id].live > 0 && !core.is_read_only());
    drop(index);
    duplicates.into_iter().try_for_each(|(id, records)| core.kill(id, &records).map(drop))
}

/// The one to keep of a chunk's records, and whether it may be sound. Any good one will do, and
/// keeping the earliest undoes an unfinished compaction. But one may be a damaged copy that another was
/// written to replace, and only reading them tells which.
fn choose<'a>(
    core: &Core,
    records: &'a [Sealed],
    is_suspect: impl Fn(&Sealed) -> bool,
) -> io::Result<(&'a Sealed, bool)> {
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
