//! Chunks that have been begun and not sealed. Each costs a table entry and 16 bytes a block, and
//! none outlives the process.

use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use keelhaul_model::checksum::{BlockPosition, ChunkSum};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::Error;
use super::chunk::{ChunkKey, Label, block_count, block_length};
use super::heap::{Heap, HeapSlot};

/// More lets more slow uploads go on at once, and each open chunk takes memory.
const MAX_OPEN_CHUNKS: usize = 1 << 18;

/// Names an open chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Draft {
    key: ChunkKey,
    /// Keeps a repair apart from the chunk's writer, which may still be sending it or abandon it.
    author: u64,
}

impl Draft {
    pub(crate) fn by_writer(key: ChunkKey) -> Self {
        Self { key, author: 0 }
    }

    pub(crate) fn by_repair(key: ChunkKey) -> Self {
        Self { key, author: rand::random_range(1..=u64::MAX) }
    }
}

/// A block that is in the heap.
#[derive(Clone, Copy)]
pub(super) struct HeapBlock {
    pub(super) slot: HeapSlot,
    pub(super) checksum: u32,
    pub(super) number: u16,
    pub(super) length: u16,
}

#[derive(Default)]
pub(super) struct OpenChunks {
    chunks: Mutex<FxHashMap<Draft, OpenChunk>>,
}

struct OpenChunk {
    position: BlockPosition,
    /// In order of number.
    blocks: Vec<HeapBlock>,
    touched: Instant,
}

impl OpenChunks {
    pub(super) fn count(&self) -> usize {
        self.chunks.lock().len()
    }

    /// Adds blocks to a chunk, in place of any with the same numbers. If it fails, their slots are
    /// still the caller's.
    pub(super) fn add(
        &self,
        heap: &Heap,
        draft: Draft,
        position: BlockPosition,
        blocks: impl Iterator<Item = HeapBlock>,
    ) -> Result<(), Error> {
        let touched = Instant::now();
        let mut chunks = self.chunks.lock();
        let is_crowded = chunks.len() >= MAX_OPEN_CHUNKS;
        let chunk = match chunks.entry(draft) {
            Entry::Vacant(_) if is_crowded => return Err(Error::Busy("too many chunks are open")),
            entry => entry.or_insert(OpenChunk { position, blocks: Vec::new(), touched }),
        };
        if chunk.position != position {
            return Err(Error::Invalid("the chunk was begun with another salt or origin"));
        }
        chunk.touched = touched;
        for block in blocks {
            match chunk.blocks.binary_search_by_key(&block.number, |block| block.number) {
                Ok(place) => heap.free([std::mem::replace(&mut chunk.blocks[place], block).slot]),
                Err(place) => chunk.blocks.insert(place, block),
            }
        }
        Ok(())
    }

    /// Takes a chunk's blocks out, if they are exactly what `label` describes.
    pub(super) fn take(&self, draft: Draft, label: &Label) -> Result<Vec<HeapBlock>, Error> {
        let mut chunks = self.chunks.lock();
        let Entry::Occupied(chunk) = chunks.entry(draft) else {
            return check(&[], label).map(|()| Vec::new());
        };
        if chunk.get().position != label.position {
            return Err(Error::WrongChecksum);
        }
        check(&chunk.get().blocks, label)?;
        Ok(chunk.remove().blocks)
    }

    pub(super) fn forget(&self, heap: &Heap, draft: Draft) {
        let chunk = self.chunks.lock().remove(&draft);
        heap.free(chunk.iter().flat_map(OpenChunk::slots));
    }

    /// Forgets the chunks that have not been added to for `lifetime`, and says how many.
    pub(super) fn expire(&self, heap: &Heap, lifetime: Duration) -> usize {
        let now = Instant::now();
        let is_idle = |_: &Draft, chunk: &mut OpenChunk| now - chunk.touched >= lifetime;
        let idle: Vec<_> = self.chunks.lock().extract_if(is_idle).collect();
        heap.free(idle.iter().flat_map(|(_, chunk)| chunk.slots()));
        idle.len()
    }
}

impl OpenChunk {
    fn slots(&self) -> impl Iterator<Item = HeapSlot> {
        self.blocks.iter().map(|block| block.slot)
    }
}

fn check(blocks: &[HeapBlock], label: &Label) -> Result<(), Error> {
    let count = block_count(label.size) as usize;
    if blocks.iter().take_while(|block| usize::from(block.number) < count).count() < count {
        return Err(Error::Incomplete);
    }
    let is_right_length = |block: &HeapBlock| {
        usize::from(block.length) == block_length(label.size, block.number.into())
    };
    if !blocks.iter().all(is_right_length) {
        return Err(Error::WrongSize);
    }
    check_sum(blocks.iter().map(|block| block.checksum), label)
}

/// Whether these are the block checksums of the chunk that `label` describes.
pub(super) fn check_sum(checksums: impl Iterator<Item = u32>, label: &Label) -> Result<(), Error> {
    let mut sum = ChunkSum::default();
    checksums.for_each(|checksum| sum.update(checksum));
    if sum.0 == label.checksum { Ok(()) } else { Err(Error::WrongChecksum) }
}
