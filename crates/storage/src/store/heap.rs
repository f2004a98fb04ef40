//! The heap: files of block-sized slots, which are filled in order of arrival and never reused.
//!
//! However many slow uploads there are, the disk sees one sequential writer. The files hold bare
//! blocks; what each belongs to is known only to records and to the table of open chunks. Nothing
//! is ever moved: space goes back to the filesystem as holes, and as whole files.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, IoSliceMut};
use std::ops::Range;

use parking_lot::Mutex;

use super::Error;
use super::files::{FileId, Files, Kind};
use super::slot_set::{self, Bitmap, SlotSet};
pub(super) use super::slot_set::{FILE_SLOTS, HeapSlot, SLOT_BYTES};
use crate::disk::Reach;

pub(super) fn file_id(number: u32) -> FileId {
    FileId { number, kind: Kind::Heap }
}

/// Fills each buffer from its slot, with one read for each run of neighbours.
pub(super) fn read(
    files: &Files,
    slots: &[HeapSlot],
    mut buffers: &mut [IoSliceMut<'_>],
    reach: Reach,
) -> io::Result<()> {
    for run in slots.chunk_by(|a, b| a.0.wrapping_add(1) == b.0 && a.file() == b.file()) {
        let (filling, rest) = buffers.split_at_mut(run.len());
        files.reader(file_id(run[0].file()), reach)?.read(filling, run[0].offset(), reach)?;
        buffers = rest;
    }
    Ok(())
}

/// Brings slots into the page cache.
pub(super) fn load(files: &Files, slots: &[HeapSlot]) -> io::Result<()> {
    let mut bytes = vec![0; slots.len() * SLOT_BYTES as usize];
    let mut buffers = Vec::from_iter(bytes.chunks_mut(SLOT_BYTES as usize).map(IoSliceMut::new));
    read(files, slots, &mut buffers, Reach::Device)
}

/// Which slots are in use. It is kept only in memory, and rebuilt from the records at a restart.
#[derive(Default)]
pub(super) struct Heap {
    files: Mutex<HeapFiles>,
}

/// With totals, so that no question costs a look at each of a large disk's files.
#[derive(Default)]
struct HeapFiles {
    by_number: BTreeMap<u32, HeapFile>,
    live_slots: u64,
    garbage_slots: u64,
    /// Each file's rank, and its number.
    ranking: BTreeSet<(Rank, u32)>,
}

/// Whether a file is dead, and how much garbage it has.
type Rank = (bool, u32);

impl HeapFiles {
    fn insert(&mut self, number: u32, file: HeapFile) {
        self.garbage_slots += u64::from(file.garbage_slots);
        self.ranking.insert((file.rank(), number));
        self.by_number.insert(number, file);
    }

    /// Nothing in it may be live.
    fn remove(&mut self, number: u32) {
        if let Some(file) = self.by_number.remove(&number) {
            self.garbage_slots -= u64::from(file.garbage_slots);
            self.ranking.remove(&(file.rank(), number));
        }
    }

    fn edit<T>(&mut self, number: u32, edit: impl FnOnce(&mut HeapFile) -> T) -> Option<T> {
        let file = self.by_number.get_mut(&number)?;
        let (rank, live, garbage) = (file.rank(), file.live_slots, file.garbage_slots);
        let result = edit(file);
        self.live_slots = self.live_slots + u64::from(file.live_slots) - u64::from(live);
        self.garbage_slots =
            self.garbage_slots + u64::from(file.garbage_slots) - u64::from(garbage);
        if file.rank() != rank {
            self.ranking.remove(&(rank, number));
            self.ranking.insert((file.rank(), number));
        }
        Some(result)
    }
}

fn is_set(bitmap: &Bitmap, index: u32) -> bool {
    bitmap[index as usize / 64] & (1 << (index % 64)) != 0
}

struct HeapFile {
    live: Box<Bitmap>,
    /// See [`Heap::spare_garbage`].
    spared: Option<Box<Bitmap>>,
    live_slots: u32,
    /// Slots that have been written, are not live, and still take space.
    garbage_slots: u32,
    /// Slots from this one on have not been handed out.
    end: u32,
    /// Slots from this one on have not been written, so their space cannot be had back yet.
    written: u32,
    is_growing: bool,
    /// A write or a sync failed, so slots from this one on may not hold their blocks.
    lost_from: Option<(HeapSlot, Error)>,
}

/// The space that can be had back from one file.
pub(super) struct Garbage {
    pub(super) file: u32,
    pub(super) slots: u32,
    /// `None` if the whole file can go.
    pub(super) holes: Option<Vec<Range<u64>>>,
}

impl Heap {
    /// Adds a file that an earlier process wrote. It is all garbage until records say otherwise.
    pub(super) fn adopt(&self, file: u32, size: u64, footprint: u64) {
        let end = (size / SLOT_BYTES).min(FILE_SLOTS.into()) as u32;
        let garbage_slots = (footprint / SLOT_BYTES).min(end.into()) as u32;
        let adopted = HeapFile { end, written: end, garbage_slots, ..HeapFile::new() };
        self.files.lock().insert(file, adopted);
    }

    /// How many slots a file has, or 0 if there is none.
    pub(super) fn end_of(&self, file: u32) -> u32 {
        self.files.lock().by_number.get(&file).map_or(0, |file| file.end)
    }

    /// Whether all of the slots exist.
    pub(super) fn has(&self, slots: &SlotSet) -> bool {
        slots.files().all(|(file, bitmap)| {
            let mut beyond = *bitmap;
            slot_set::fill(&mut beyond, 0..self.end_of(file), false);
            beyond.iter().all(|&word| word == 0)
        })
    }

    /// Marks slots that records name as live. They must all exist.
    pub(super) fn revive(&self, slots: &SlotSet) {
        for (number, bitmap) in slots.files() {
            self.files.lock().edit(number, |file| {
                let revived = file.merge(bitmap, |live, named| live | named);
                file.garbage_slots = file.garbage_slots.saturating_sub(revived);
            });
        }
    }

    /// Frees the slots of records that are dead.
    pub(super) fn release(&self, slots: &SlotSet) {
        for (number, bitmap) in slots.files() {
            self.files.lock().edit(number, |file| {
                file.garbage_slots += file.merge(bitmap, |live, named| live & !named);
            });
        }
    }

    /// Keeps for good every slot that no record has claimed so far, since a record that could not
    /// be read may name it. Slots that are freed later are garbage as usual.
    pub(super) fn spare_garbage(&self) {
        let mut files = self.files.lock();
        for (_, number) in
            files.ranking.clone().into_iter().filter(|((_, garbage), _)| *garbage > 0)
        {
            files.edit(number, |file| {
                file.spared = Some(Box::new(file.live.map(|word| !word)));
                file.garbage_slots = 0;
            });
        }
    }

    /// Adds an empty file. The one that was growing no longer is.
    pub(super) fn begin(&self, file: u32) {
        let mut files = self.files.lock();
        if let Some((&latest, _)) = files.by_number.last_key_value() {
            files.edit(latest, |file| file.is_growing = false);
        }
        files.insert(file, HeapFile { is_growing: true, ..HeapFile::new() });
    }

    /// Hands out the next `count` slots of a file, unless that would take it past `limit` slots or
    /// it has lost any.
    pub(super) fn extend(&self, number: u32, count: u32, limit: u32) -> Option<HeapSlot> {
        self.files.lock().edit(number, |file| {
            let first = file.end;
            if file.lost_from.is_some() || first + count > limit {
                return None;
            }
            file.end += count;
            for index in first..file.end {
                let was_free = file.set_live(index, true);
                assert!(was_free, "two blocks would share a slot");
            }
            Some(HeapSlot::new(number, first))
        })?
    }

    pub(super) fn free(&self, slots: impl IntoIterator<Item = HeapSlot>) {
        let mut slots = slots.into_iter().peekable();
        while let Some(number) = slots.peek().map(|slot| slot.file()) {
            let mut of_file = std::iter::from_fn(|| slots.next_if(|slot| slot.file() == number));
            self.files.lock().edit(number, |file| {
                for slot in &mut of_file {
                    let was_live = file.set_live(slot.index(), false);
                    file.garbage_slots += u32::from(was_live && slot.index() < file.written);
                }
            });
            // The file may have gone missing.
            of_file.for_each(drop);
        }
    }

    /// Records that the write of a file's next `count` slots has ended, well or badly.
    pub(super) fn note_written(&self, first: HeapSlot, count: u32) {
        self.files.lock().edit(first.file(), |file| {
            file.written = first.index() + count;
            let freed = (first.index()..file.written).filter(|&index| !file.is_live(index));
            file.garbage_slots += freed.count() as u32;
        });
    }

    /// Records that a file's slots from `first` on may not hold their blocks.
    pub(super) fn spoil(&self, file: u32, first: HeapSlot, reason: Error) {
        if let Some(file) = self.files.lock().by_number.get_mut(&file)
            && file.lost_from.as_ref().is_none_or(|(known, _)| first < *known)
        {
            file.lost_from = Some((first, reason));
        }
    }

    /// Fails if any of the slots has been lost.
    pub(super) fn check(&self, slots: &[HeapSlot]) -> Result<(), Error> {
        let files = self.files.lock();
        let loss = |slot: &HeapSlot| {
            let (first, reason) = files.by_number.get(&slot.file())?.lost_from.as_ref()?;
            (slot >= first).then(|| reason.clone())
        };
        slots.iter().find_map(loss).map_or(Ok(()), Err)
    }

    /// Whether every slot that has been handed out has been written.
    #[cfg(test)]
    pub(super) fn is_written(&self) -> bool {
        self.files.lock().by_number.values().all(|file| file.written == file.end)
    }

    /// The bytes of live slots, and of garbage.
    pub(super) fn usage(&self) -> (u64, u64) {
        let files = self.files.lock();
        (files.live_slots * SLOT_BYTES, files.garbage_slots * SLOT_BYTES)
    }

    /// A file that has nothing live in it, or else, if holes are wanted, the one with the most garbage.
    pub(super) fn garbage(&self, wants_holes: bool) -> Option<Garbage> {
        let files = self.files.lock();
        let &((is_dead, slots), file) = files.ranking.last()?;
        let holes = || (!is_dead).then(|| files.by_number[&file].holes());
        (is_dead || wants_holes && slots > 0).then(|| Garbage { file, slots, holes: holes() })
    }

    /// Records that `garbage` has gone back to the filesystem.
    pub(super) fn reclaimed(&self, garbage: &Garbage) {
        let mut files = self.files.lock();
        match garbage.holes {
            None => files.remove(garbage.file),
            Some(_) => _ = files.edit(garbage.file, |file| file.garbage_slots -= garbage.slots),
        }
    }
}

impl HeapFile {
    fn new() -> Self {
        Self {
            live: Box::new([0; _]),
            spared: None,
            live_slots: 0,
            garbage_slots: 0,
            end: 0,
            written: 0,
            is_growing: false,
            lost_from: None,
        }
    }

    fn rank(&self) -> Rank {
        let is_settled = !self.is_growing && self.written == self.end;
        (self.live_slots == 0 && self.spared.is_none() && is_settled, self.garbage_slots)
    }

    /// Returns by how many the live slots have changed.
    fn merge(&mut self, other: &Bitmap, merge: impl Fn(u64, u64) -> u64) -> u32 {
        self.live.iter_mut().zip(other).for_each(|(word, &other)| *word = merge(*word, other));
        let live_slots = self.live.iter().map(|word| word.count_ones()).sum();
        std::mem::replace(&mut self.live_slots, live_slots).abs_diff(live_slots)
    }

    fn is_live(&self, index: u32) -> bool {
        is_set(&self.live, index)
    }

    /// Returns whether that changed anything.
    fn set_live(&mut self, index: u32, live: bool) -> bool {
        if self.is_live(index) == live {
            return false;
        }
        self.live[index as usize / 64] ^= 1 << (index % 64);
        self.live_slots = if live { self.live_slots + 1 } else { self.live_slots - 1 };
        true
    }

    /// The byte ranges between the slots that are live or spared.
    fn holes(&self) -> Vec<Range<u64>> {
        let mut holes: Vec<Range<u64>> = Vec::new();
        let is_spared = |index| self.spared.as_ref().is_some_and(|it| is_set(it, index));
        for index in (0..self.written).filter(|&index| !self.is_live(index) && !is_spared(index)) {
            let start = u64::from(index) * SLOT_BYTES;
            match holes.last_mut() {
                Some(hole) if hole.end == start => hole.end += SLOT_BYTES,
                _ => holes.push(start..start + SLOT_BYTES),
            }
        }
        holes
    }
}
