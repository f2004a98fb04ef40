//! The places of blocks in the heap, and sets of them.

use std::collections::BTreeMap;
use std::ops::Range;

use keelhaul_model::BLOCK_SIZE;
use prost::Message;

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

    pub(super) fn index(self) -> u32 {
        (self.0 % u64::from(FILE_SLOTS)) as u32
    }
}

/// A bit for each slot of a file.
pub(super) type Bitmap = [u64; FILE_SLOTS as usize / 64];

#[derive(Debug, Default, PartialEq)]
pub(super) struct SlotSet(BTreeMap<u32, Box<Bitmap>>);

/// One file's part of a set, as a [summary](super::summary) stores it.
#[derive(Clone, PartialEq, Message)]
pub(super) struct StoredSlots {
    #[prost(uint32, tag = "1")]
    file: u32,
    /// The lengths of runs that are out of the set and in it, by turns.
    #[prost(uint32, repeated, tag = "2")]
    runs: Vec<u32>,
}

impl SlotSet {
    pub(super) fn insert(&mut self, slots: &[HeapSlot]) {
        for of_one_file in slots.chunk_by(|a, b| a.file() == b.file()) {
            let bitmap = self.bitmap(of_one_file[0].file());
            of_one_file
                .iter()
                .for_each(|it| bitmap[it.index() as usize / 64] |= 1 << (it.index() % 64));
        }
    }

    pub(super) fn files(&self) -> impl Iterator<Item = (u32, &Bitmap)> {
        self.0.iter().map(|(&file, bitmap)| (file, &**bitmap))
    }

    pub(super) fn to_stored(&self) -> Vec<StoredSlots> {
        self.files().map(|(file, bitmap)| StoredSlots { file, runs: runs(bitmap) }).collect()
    }

    /// Puts slots into the set, or takes them out. `None` if any is past the end of its file.
    pub(super) fn apply(&mut self, stored: &[StoredSlots], are_in: bool) -> Option<()> {
        for StoredSlots { file, runs } in stored {
            let (bitmap, mut end) = (self.bitmap(*file), 0u32);
            for &[gap, length] in runs.as_chunks().0 {
                end = end.checked_add(gap)?.checked_add(length).filter(|&end| end <= FILE_SLOTS)?;
                fill(bitmap, end - length..end, are_in);
            }
            if bitmap.iter().all(|&word| word == 0) {
                self.0.remove(file);
            }
        }
        Some(())
    }

    fn bitmap(&mut self, file: u32) -> &mut Bitmap {
        self.0.entry(file).or_insert_with(|| Box::new([0; _]))
    }
}

pub(super) fn fill(bitmap: &mut Bitmap, Range { mut start, end }: Range<u32>, value: bool) {
    while start < end {
        let count = (end - start).min(64 - start % 64);
        let (word, mask) =
            (&mut bitmap[start as usize / 64], u64::MAX >> (64 - count) << (start % 64));
        *word = if value { *word | mask } else { *word & !mask };
        start += count;
    }
}

fn runs(bitmap: &Bitmap) -> Vec<u32> {
    let (mut runs, mut last_edge, mut carry) = (Vec::new(), 0, 0);
    for (&word, first) in bitmap.iter().chain([&0]).zip((0..).step_by(64)) {
        let mut edges = word ^ (word << 1 | carry);
        while edges != 0 {
            let edge: u32 = first + edges.trailing_zeros();
            runs.push(edge - last_edge);
            (last_edge, edges) = (edge, edges & (edges - 1));
        }
        carry = word >> 63;
    }
    runs
}
