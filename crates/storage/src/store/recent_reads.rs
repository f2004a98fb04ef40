//! Which cells have been read lately, and so may be worth a place in the page cache.
//!
//! Writes go past that cache, and on a full disk most cells are not read twice while it could hold
//! them. To bring one in costs three times the CPU of reading it directly. Asking the kernel whether
//! it has a cell would already bring it in.

use std::hash::BuildHasher;

use keelhaul_coding::CELL_BLOCKS;
use rustc_hash::FxBuildHasher;

use super::chunk::ChunkKey;

/// That is 16 GiB. Less than the page cache holds would send reads to the disk which it could serve.
const GENERATION_CELLS: u32 = 1 << 16;

/// With eight bits for each cell, about one first read in ten is taken for a second.
const WORDS: usize = GENERATION_CELLS as usize / 8;

/// Two generations of a Bloom filter, in 128 KiB.
pub(super) struct RecentReads {
    /// The newer generation's word, and the older's.
    words: Box<[[u64; 2]]>,
    cells: u32,
}

impl Default for RecentReads {
    fn default() -> Self {
        Self { words: vec![[0; 2]; WORDS].into(), cells: 0 }
    }
}

impl RecentReads {
    /// Notes a read of the cell that has `block`, and says whether it is the first for a while.
    pub(super) fn is_first(&mut self, key: ChunkKey, block: u32) -> bool {
        if self.cells == GENERATION_CELLS {
            self.words.iter_mut().for_each(|pair| *pair = [0, pair[0]]);
            self.cells = 0;
        }
        let hash = FxBuildHasher.hash_one((block / CELL_BLOCKS, key));
        let bits = 1 << (hash >> 58) | 1 << (hash >> 52 & 63) | 1 << (hash >> 46 & 63);
        let [newer, older] = &mut self.words[hash as usize % WORDS];
        let is_new = *newer & bits != bits;
        *newer |= bits;
        self.cells += u32::from(is_new);
        is_new && *older & bits != bits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn most_of_a_scan_is_new_and_a_popular_cell_never_is() {
        let (mut reads, popular) = (RecentReads::default(), ChunkKey([0xff; 20]));
        assert!(reads.is_first(popular, 0));
        let new = (0..5 * GENERATION_CELLS).filter(|cell| {
            let mut key = ChunkKey::default();
            key.0[..4].copy_from_slice(&(cell / 32).to_be_bytes());
            assert!(cell % 50_000 != 0 || !reads.is_first(popular, CELL_BLOCKS - 1));
            reads.is_first(key, cell % 32 * CELL_BLOCKS)
        });
        assert!(new.count() > 5 * GENERATION_CELLS as usize * 9 / 10);
    }
}
