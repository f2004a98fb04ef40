//! Chunks that have been begun and not sealed. Each costs a table entry and 16 bytes a block, and
//! that of a live upload also its preview. None outlives the process.

use std::collections::hash_map::Entry;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::checksum::{BlockPosition, ChunkSum};
use keelhaul_mux::{Budget, Charge};
use keelhaul_queue::Tenant;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Error;
use super::chunk::{ChunkKey, Label, block_count, block_length};
use super::heap::{Heap, HeapSlot};

/// The table may take this part of the node's budget. More lets more slow uploads go on at once, but
/// with the index's half it would leave no room for the streams that seal their chunks.
const BUDGET_PARTS: u64 = 6;
/// It is charged in steps of this part of its share. It keeps the first, so few appends touch the budget.
const STEPS: u64 = 16;
/// Previews may take so many of them, and one more.
const PREVIEW_STEPS: u64 = 6;
/// For a chunk's entry, in a hash table that may be under half full.
const ENTRY_BYTES: u64 = 256;
/// An abandon is remembered until at least this many more have come, or fewer with a small budget.
const REMEMBERED_ABANDONS: u64 = 1 << 15;
/// For a place in each of two hash sets.
const ABANDON_BYTES: u64 = 136;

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

/// The start of a block that a live upload has yet to complete.
pub(super) struct Preview {
    pub(super) number: u16,
    pub(super) checksum: u32,
    pub(super) bytes: Box<[u8]>,
}

impl Preview {
    /// Where in its chunk it ends.
    fn end(&self) -> usize {
        usize::from(self.number) * BLOCK_SIZE + self.bytes.len()
    }
}

pub(super) struct OpenChunks {
    table: Mutex<Table>,
}

struct Table {
    chunks: FxHashMap<Draft, OpenChunk>,
    memory: Memory,
    /// The latest abandons, and those before them. An abandon may overtake its chunk's appends,
    /// which travel on another link.
    abandoned: [FxHashSet<Draft>; 2],
    remembered_abandons: usize,
}

impl Table {
    fn reserve(
        &mut self,
        draft: Draft,
        tenant: Tenant,
        position: BlockPosition,
        count: usize,
    ) -> Result<&mut OpenChunk, Error> {
        let touched = Instant::now();
        let Table { chunks, memory, abandoned, .. } = self;
        let held = chunks.get(&draft).map_or(0, |chunk| chunk.blocks.len());
        let places = places_for(held + count);
        let chunk = match chunks.entry(draft) {
            Entry::Occupied(chunk) => chunk.into_mut(),
            Entry::Vacant(_) if abandoned.iter().any(|drafts| drafts.contains(&draft)) => {
                return Err(Error::Incomplete);
            }
            Entry::Vacant(entry) => {
                memory.take(tenant, chunk_bytes(places), true)?;
                let (blocks, preview) = Default::default();
                entry.insert(OpenChunk { tenant, position, blocks, preview, places, touched })
            }
        };
        if chunk.position != position {
            return Err(Error::Invalid("the chunk was begun with another salt or origin"));
        }
        if places > chunk.places {
            memory.take(chunk.tenant, chunk_bytes(places) - chunk_bytes(chunk.places), false)?;
            chunk.places = places;
        }
        chunk.blocks.reserve_exact(chunk.places - held);
        chunk.touched = touched;
        Ok(chunk)
    }

    fn remove(&mut self, draft: Draft) -> Option<OpenChunk> {
        let chunk = self.chunks.remove(&draft)?;
        self.memory.give_back(chunk.tenant, chunk_bytes(chunk.places) + chunk.preview_bytes());
        self.memory.preview_bytes -= chunk.preview_bytes();
        Some(chunk)
    }
}

/// Charges the table to the node's memory budget (P5.l).
struct Memory {
    budget: Budget,
    step_bytes: u64,
    /// For the first step, and for the abandons.
    _fixed: Charge,
    further_steps: Vec<Charge>,
    bytes: u64,
    /// Those of them that are in previews.
    preview_bytes: u64,
    by_tenant: FxHashMap<Tenant, u64>,
}

impl Memory {
    /// The last steps go only to a tenant that holds less than is left, so that none can shut the
    /// others out (P5.i). New chunks meet that rule first, so that those which are open can go on.
    fn take(&mut self, tenant: Tenant, bytes: u64, is_new: bool) -> Result<(), Error> {
        let (all, own) = (self.bytes + bytes, self.by_tenant.get(&tenant).unwrap_or(&0));
        let for_anyone = if is_new { STEPS * 3 / 4 } else { STEPS * 7 / 8 };
        if all > for_anyone * self.step_bytes && all + own > STEPS * self.step_bytes {
            return Err(Error::Busy("too many chunks are open"));
        }
        while self.further_steps.len() < self.further_steps_for(all) {
            let step = self.budget.grow_table(self.step_bytes);
            self.further_steps.push(step.ok_or(Error::Busy("there is no memory for open chunks"))?);
        }
        self.bytes = all;
        *self.by_tenant.entry(tenant).or_default() += bytes;
        Ok(())
    }

    /// No seal frees a preview that has no block before it. So previews alone may never crowd the table, and the
    /// last of their share goes only to a tenant that holds little.
    fn resize_preview(&mut self, tenant: Tenant, old: u64, new: u64) -> Result<(), Error> {
        let all = self.preview_bytes + new - old;
        let holds_little = self.by_tenant.get(&tenant).is_none_or(|own| *own < self.step_bytes);
        if new <= old {
            self.give_back(tenant, old - new);
        } else if all > (PREVIEW_STEPS + u64::from(holds_little)) * self.step_bytes {
            return Err(Error::Busy("there is no memory for previews"));
        } else {
            self.take(tenant, new - old, false)?;
        }
        self.preview_bytes = all;
        Ok(())
    }

    fn give_back(&mut self, tenant: Tenant, bytes: u64) {
        self.bytes -= bytes;
        self.further_steps.truncate(self.further_steps_for(self.bytes));
        if let Entry::Occupied(mut own) = self.by_tenant.entry(tenant) {
            *own.get_mut() -= bytes;
            if *own.get() == 0 {
                own.remove();
            }
        }
    }

    fn further_steps_for(&self, bytes: u64) -> usize {
        (bytes.saturating_sub(1) / self.step_bytes) as usize
    }
}

/// A chunk's places grow by an eighth at most, so that chunks which grow in step cannot take the room
/// that a crowded table has left all at once.
fn places_for(blocks: usize) -> usize {
    blocks.next_multiple_of((blocks.next_power_of_two() / 16).max(1))
}

fn chunk_bytes(places: usize) -> u64 {
    ENTRY_BYTES + (places * size_of::<HeapBlock>()) as u64
}

struct OpenChunk {
    tenant: Tenant,
    position: BlockPosition,
    /// In order of number.
    blocks: Vec<HeapBlock>,
    preview: Option<Arc<Preview>>,
    /// For how many blocks it has been charged.
    places: usize,
    touched: Instant,
}

impl OpenChunks {
    pub(super) fn new(budget: &Budget) -> io::Result<Self> {
        let limit = budget.usage().limit;
        let step_bytes = (limit / BUDGET_PARTS / STEPS).max(1);
        let abandons = REMEMBERED_ABANDONS.min((limit >> 12).next_power_of_two());
        let fixed = budget.set_aside(step_bytes + abandons * ABANDON_BYTES);
        let memory = Memory {
            budget: budget.clone(),
            step_bytes,
            _fixed: fixed.ok_or(io::ErrorKind::OutOfMemory)?,
            further_steps: Vec::new(),
            bytes: 0,
            preview_bytes: 0,
            by_tenant: FxHashMap::default(),
        };
        let (chunks, abandoned) = Default::default();
        let table = Table { chunks, memory, abandoned, remembered_abandons: abandons as usize };
        Ok(Self { table: Mutex::new(table) })
    }

    pub(super) fn count(&self) -> usize {
        self.table.lock().chunks.len()
    }

    /// Whether writers should seal their chunks early. They hear of it long before any is refused.
    pub(super) fn is_crowded(&self) -> bool {
        let memory = &self.table.lock().memory;
        memory.bytes > STEPS / 2 * memory.step_bytes
    }

    /// Opens a chunk if need be, and makes room in it for `count` more blocks.
    pub(super) fn reserve(
        &self,
        draft: Draft,
        tenant: Tenant,
        position: BlockPosition,
        count: usize,
    ) -> Result<(), Error> {
        self.table.lock().reserve(draft, tenant, position, count).map(drop)
    }

    /// Adds blocks to a chunk, in place of any with the same numbers. If it fails, their slots are
    /// still the caller's.
    pub(super) fn add(
        &self,
        heap: &Heap,
        draft: Draft,
        tenant: Tenant,
        position: BlockPosition,
        blocks: impl ExactSizeIterator<Item = HeapBlock>,
    ) -> Result<(), Error> {
        let mut table = self.table.lock();
        let chunk = table.reserve(draft, tenant, position, blocks.len())?;
        for block in blocks {
            match chunk.blocks.binary_search_by_key(&block.number, |block| block.number) {
                Ok(place) => heap.free([std::mem::replace(&mut chunk.blocks[place], block).slot]),
                Err(place) => chunk.blocks.insert(place, block),
            }
        }
        Ok(())
    }

    /// Gives a chunk a preview, unless it has one that goes further.
    pub(super) fn set_preview(
        &self,
        draft: Draft,
        tenant: Tenant,
        position: BlockPosition,
        preview: Preview,
    ) -> Result<(), Error> {
        let table = &mut *self.table.lock();
        let chunk = table.reserve(draft, tenant, position, 0)?;
        if chunk.preview.as_ref().is_some_and(|old| old.end() >= preview.end()) {
            return Ok(());
        }
        let (tenant, old) = (chunk.tenant, chunk.preview_bytes());
        table.memory.resize_preview(tenant, old, preview.bytes.len() as u64)?;
        table.chunks.entry(draft).and_modify(|chunk| chunk.preview = Some(Arc::new(preview)));
        Ok(())
    }

    /// How many bytes a chunk has before its first gap.
    pub(super) fn readable_size(&self, draft: Draft) -> Option<u32> {
        let table = self.table.lock();
        let (blocks, preview) = table.chunks.get(&draft)?.readable();
        let end =
            |last: &HeapBlock| usize::from(last.number) * BLOCK_SIZE + usize::from(last.length);
        Some(preview.map(|it| it.end()).or(blocks.last().map(end)).unwrap_or(0) as u32)
    }

    /// Up to `most` of the blocks before a chunk's first gap, from `first` on. The preview counts as one.
    pub(super) fn readable(
        &self,
        draft: Draft,
        first: usize,
        most: usize,
    ) -> Option<(BlockPosition, Vec<HeapBlock>, Option<Arc<Preview>>)> {
        let table = self.table.lock();
        let chunk = table.chunks.get(&draft)?;
        let (blocks, preview) = chunk.readable();
        let blocks = Vec::from_iter(blocks.get(first..)?.iter().take(most).copied());
        let preview = preview.filter(|_| blocks.len() < most).cloned();
        Some((chunk.position, blocks, preview))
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
        let Table { abandoned: [latest, earlier], remembered_abandons, .. } =
            &mut *self.table.lock();
        if latest.len() >= *remembered_abandons {
            *earlier = std::mem::take(latest);
        }
        latest.insert(draft);
    }

    pub(super) fn contains(&self, draft: Draft) -> bool {
        self.table.lock().chunks.contains_key(&draft)
    }

    /// Forgets the chunks that have not been added to for `lifetime`, and says how many.
    pub(super) fn expire(&self, heap: &Heap, lifetime: Duration) -> usize {
        let now = Instant::now();
        let idle: Vec<_> = {
            let mut table = self.table.lock();
            let idle = table.chunks.iter().filter(|(_, chunk)| now - chunk.touched >= lifetime);
            let drafts = Vec::from_iter(idle.map(|(draft, _)| *draft));
            let idle = drafts.into_iter().filter_map(|draft| table.remove(draft)).collect();
            // The entries that have gone are no longer charged.
            table.chunks.shrink_to_fit();
            idle
        };
        heap.free(idle.iter().flat_map(OpenChunk::slots));
        idle.len()
    }
}

impl OpenChunk {
    /// Its blocks before the first that is missing, and the preview of that one.
    fn readable(&self) -> (&[HeapBlock], Option<&Arc<Preview>>) {
        let is_in_place = |(index, block): (usize, &HeapBlock)| usize::from(block.number) == index;
        let count =
            self.blocks.iter().enumerate().rposition(is_in_place).map_or(0, |last| last + 1);
        (&self.blocks[..count], self.preview.as_ref().filter(|it| usize::from(it.number) == count))
    }

    fn preview_bytes(&self) -> u64 {
        self.preview.as_ref().map_or(0, |it| it.bytes.len() as u64)
    }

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
