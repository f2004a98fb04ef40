//! The heap: files of block-sized slots, which are filled in order of arrival and never reused.
//!
//! However many slow uploads there are, the disk sees one sequential writer. The files hold bare
//! blocks; what each belongs to is known only to records and to the table of open chunks. Nothing
//! is ever moved: space goes back to the filesystem as holes, and as whole files.

use std::collections::BTreeMap;
use std::io::{self, IoSliceMut};
use std::ops::Range;

use keelhaul_model::BLOCK_SIZE;
use parking_lot::Mutex;

use super::Error;
use super::files::{FileId, Files, Kind};
use crate::disk::Reach;

pub(super) const SLOT_BYTES: u64 = BLOCK_SIZE as u64;

/// 256 MiB.
pub(super) const FILE_SLOTS: u32 = 1 << 14;

/// A block's place in the heap. Later writes get higher slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct HeapSlot(pub(super) u64);

impl HeapSlot {
    pub(super) fn new(file: u32, index: u32) -> Self {
        Self(u64::from(file) * u64::from(FILE_SLOTS) + u64::from(index))
    }

    pub(super) fn file(self) -> u32 {
        (self.0 / u64::from(FILE_SLOTS)) as u32
    }

    pub(super) fn offset(self) -> u64 {
        u64::from(self.index()) * SLOT_BYTES
    }

    fn index(self) -> u32 {
        (self.0 % u64::from(FILE_SLOTS)) as u32
    }
}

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

/// Which slots are in use. It is kept only in memory, and rebuilt from the records at a restart.
#[derive(Default)]
pub(super) struct Heap {
    files: Mutex<BTreeMap<u32, HeapFile>>,
}

/// A bit for each slot of a file.
type Bitmap = [u64; FILE_SLOTS as usize / 64];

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

    /// Marks slots that a record names as live. Returns whether they all exist.
    pub(super) fn revive(&self, slots: impl Iterator<Item = HeapSlot>) -> bool {
        let mut files = self.files.lock();
        let mut all_exist = true;
        for slot in slots {
            match files.get_mut(&slot.file()).filter(|file| slot.index() < file.end) {
                Some(file) => {
                    let revived = file.set_live(slot.index(), true);
                    file.garbage_slots = file.garbage_slots.saturating_sub(revived.into());
                }
                None => all_exist = false,
            }
        }
        all_exist
    }

    /// Keeps for good every slot that no record has claimed so far, since a record that could not
    /// be read may name it. Slots that are freed later are garbage as usual.
    pub(super) fn spare_garbage(&self) {
        for file in self.files.lock().values_mut().filter(|file| file.garbage_slots > 0) {
            file.spared = Some(Box::new(file.live.map(|word| !word)));
            file.garbage_slots = 0;
        }
    }

    /// Adds an empty file. The one that was growing no longer is.
    pub(super) fn begin(&self, file: u32) {
        let mut files = self.files.lock();
        if let Some(mut latest) = files.last_entry() {
            latest.get_mut().is_growing = false;
        }
        files.insert(file, HeapFile { is_growing: true, ..HeapFile::new() });
    }

    /// Hands out the next `count` slots of a file, unless that would take it past `limit` slots or
    /// it has lost any.
    pub(super) fn extend(&self, number: u32, count: u32, limit: u32) -> Option<HeapSlot> {
        let mut files = self.files.lock();
        let file = files.get_mut(&number)?;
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
    }

    pub(super) fn free(&self, slots: impl IntoIterator<Item = HeapSlot>) {
        let mut files = self.files.lock();
        for slot in slots {
            if let Some(file) = files.get_mut(&slot.file()) {
                let was_live = file.set_live(slot.index(), false);
                file.garbage_slots += u32::from(was_live && slot.index() < file.written);
            }
        }
    }

    /// Records that the write of a file's next `count` slots has ended, well or badly.
    pub(super) fn note_written(&self, first: HeapSlot, count: u32) {
        if let Some(file) = self.files.lock().get_mut(&first.file()) {
            file.written = first.index() + count;
            let freed = (first.index()..file.written).filter(|&index| !file.is_live(index));
            file.garbage_slots += freed.count() as u32;
        }
    }

    /// Records that a file's slots from `first` on may not hold their blocks.
    pub(super) fn spoil(&self, file: u32, first: HeapSlot, reason: Error) {
        if let Some(file) = self.files.lock().get_mut(&file)
            && file.lost_from.as_ref().is_none_or(|(known, _)| first < *known)
        {
            file.lost_from = Some((first, reason));
        }
    }

    /// Fails if any of the slots has been lost.
    pub(super) fn check(&self, slots: &[HeapSlot]) -> Result<(), Error> {
        let files = self.files.lock();
        let loss = |slot: &HeapSlot| {
            let (first, reason) = files.get(&slot.file())?.lost_from.as_ref()?;
            (slot >= first).then(|| reason.clone())
        };
        slots.iter().find_map(loss).map_or(Ok(()), Err)
    }

    /// Whether every slot that has been handed out has been written.
    #[cfg(test)]
    pub(super) fn is_written(&self) -> bool {
        self.files.lock().values().all(|file| file.written == file.end)
    }

    /// The bytes of live slots, and of garbage.
    pub(super) fn usage(&self) -> (u64, u64) {
        let files = self.files.lock();
        let bytes = |slots: fn(&HeapFile) -> u32| {
            files.values().map(|file| u64::from(slots(file)) * SLOT_BYTES).sum()
        };
        (bytes(|file| file.live_slots), bytes(|file| file.garbage_slots))
    }

    /// A file that has nothing live in it.
    pub(super) fn dead_file(&self) -> Option<Garbage> {
        let files = self.files.lock();
        let is_dead = |f: &HeapFile| {
            f.live_slots == 0 && f.spared.is_none() && !f.is_growing && f.written == f.end
        };
        let (&number, file) = files.iter().find(|(_, file)| is_dead(file))?;
        Some(Garbage { file: number, slots: file.garbage_slots, holes: None })
    }

    /// The file with the most garbage, if any has some.
    pub(super) fn dirtiest_file(&self) -> Option<Garbage> {
        let files = self.files.lock();
        let (&number, file) = files.iter().max_by_key(|(_, file)| file.garbage_slots)?;
        let slots = file.garbage_slots;
        (slots > 0).then(|| Garbage { file: number, slots, holes: Some(file.holes()) })
    }

    /// Records that `garbage` has gone back to the filesystem.
    pub(super) fn reclaimed(&self, garbage: &Garbage) {
        let mut files = self.files.lock();
        if garbage.holes.is_none() {
            files.remove(&garbage.file);
        } else if let Some(file) = files.get_mut(&garbage.file) {
            file.garbage_slots -= garbage.slots;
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
