//! Chunks that have been begun and not sealed. Each costs a table entry and 16 bytes a block, and
//! none outlives the process.

use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use keelhaul_model::checksum::{BlockPosition, ChunkSum};
use keelhaul_queue::Tenant;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Error;
use super::chunk::{ChunkKey, Label, block_count, block_length};
use super::heap::{Heap, HeapSlot};

/// More lets more slow uploads go on at once, and each open chunk takes memory.
const MAX_OPEN_CHUNKS: usize = 1 << 18;
/// Further places, for when those are taken. A tenant gets one only while it has fewer chunks open
/// than there are places left, so none can shut the others out (P5.i).
const RESERVED_CHUNKS: usize = 1 << 15;
/// An abandon is remembered until at least this many more have come.
const REMEMBERED_ABANDONS: usize = 1 << 15;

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
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    chunks: FxHashMap<Draft, OpenChunk>,
    /// How many of them each tenant has.
    counts: FxHashMap<Tenant, usize>,
    /// The latest abandons, and those before them. An abandon may overtake its chunk's appends,
    /// which travel on another link.
    abandoned: [FxHashSet<Draft>; 2],
}

impl Table {
    fn open(&mut self, draft: Draft, chunk: OpenChunk) -> Result<&mut OpenChunk, Error> {
        if !self.chunks.contains_key(&draft) {
            if self.abandoned.iter().any(|drafts| drafts.contains(&draft)) {
                return Err(Error::Incomplete);
            }
            let (all, own) = (self.chunks.len(), self.counts.get(&chunk.tenant).unwrap_or(&0));
            if all >= MAX_OPEN_CHUNKS && all + own >= MAX_OPEN_CHUNKS + RESERVED_CHUNKS {
                return Err(Error::Busy("too many chunks are open"));
            }
            *self.counts.entry(chunk.tenant).or_default() += 1;
        }
        Ok(self.chunks.entry(draft).or_insert(chunk))
    }

    fn remove(&mut self, draft: Draft) -> Option<OpenChunk> {
        let chunk = self.chunks.remove(&draft)?;
        if let Entry::Occupied(mut count) = self.counts.entry(chunk.tenant) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        Some(chunk)
    }
}

struct OpenChunk {
    tenant: Tenant,
    position: BlockPosition,
    /// In order of number.
    blocks: Vec<HeapBlock>,
    touched: Instant,
}

impl OpenChunks {
    pub(super) fn count(&self) -> usize {
        self.table.lock().chunks.len()
    }

    /// Adds blocks to a chunk, in place of any with the same numbers. If it fails, their slots are
    /// still the caller's.
    pub(super) fn add(
        &self,
        heap: &Heap,
        draft: Draft,
        tenant: Tenant,
        position: BlockPosition,
        blocks: impl Iterator<Item = HeapBlock>,
    ) -> Result<(), Error> {
        let touched = Instant::now();
        let mut table = self.table.lock();
        let chunk =
            table.open(draft, OpenChunk { tenant, position, blocks: Vec::new(), touched })?;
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
        let mut table = self.table.lock();
        let chunk = table.chunks.get(&draft);
        if chunk.is_some_and(|chunk| chunk.position != label.position) {
            return Err(Error::WrongChecksum);
        }
        check(chunk.map_or(&[], |chunk| &chunk.blocks), label)?;
        Ok(table.remove(draft).map_or_else(Vec::new, |chunk| chunk.blocks))
    }

    pub(super) fn forget(&self, heap: &Heap, draft: Draft) {
        let chunk = self.table.lock().remove(draft);
        heap.free(chunk.iter().flat_map(OpenChunk::slots));
    }

    /// Keeps a chunk that is not open from being opened, for a while.
    pub(super) fn bar(&self, draft: Draft) {
        let [latest, earlier] = &mut self.table.lock().abandoned;
        if latest.len() >= REMEMBERED_ABANDONS {
            *earlier = std::mem::take(latest);
        }
        latest.insert(draft);
    }

    /// Forgets the chunks that have not been added to for `lifetime`, and says how many.
    pub(super) fn expire(&self, heap: &Heap, lifetime: Duration) -> usize {
        let now = Instant::now();
        let idle: Vec<_> = {
            let mut table = self.table.lock();
            let idle = table.chunks.iter().filter(|(_, chunk)| now - chunk.touched >= lifetime);
            let drafts = Vec::from_iter(idle.map(|(draft, _)| *draft));
            drafts.into_iter().filter_map(|draft| table.remove(draft)).collect()
        };
        heap.free(idle.iter().flat_map(OpenChunk::slots));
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
