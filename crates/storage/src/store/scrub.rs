//! Reading everything back from the device, to find damage while there are other copies.
//!
//! A pass goes in the order of the files, since a spinning disk could not seek to each chunk in time. It
//! reads a stretch of a segment's table, then those entries' records, and then their blocks in the heap's
//! order. That takes no lock, so what fails is only a *suspect*, and is read again as a client would.

use std::collections::{BTreeSet, VecDeque};
use std::io;

use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::{BLOCK_SIZE, ColumnId};

use super::chunk::{ChunkKey, block_count, block_length};
use super::contents::stretches;
use super::files::{FileId, Kind};
use super::heap;
use super::read::{is_lost, mismatch};
use super::record::{self, Head};
use super::sealed::{Listed, Sealed};
use super::slot_set::{HeapSlot, SLOT_BYTES};
use super::superblock::ScrubPlace;
use super::{Core, Error, Store, segment};
use crate::disk::{File, Reach};

/// About how much one step checks.
const STEP_BYTES: u64 = 1 << 20;

/// What a chunk costs however small it is, as far as the pace goes.
const CHUNK_OVERHEAD_BYTES: u64 = 4096;

/// How much is read at once, which is all that a client's read can find ahead of it.
struct Stride {
    entries: u32,
    bytes: u64,
    /// Reading so much that is not wanted is quicker than passing over it.
    gap_bytes: u64,
}

const SOLID_STATE: Stride = Stride { entries: 1024, bytes: 256 << 10, gap_bytes: 0 };
const SPINNING: Stride = Stride { entries: 8192, bytes: 4 << 20, gap_bytes: 1 << 20 };

/// One pass over the chunks that were there when it began. Later ones are left to the next pass, since
/// they may come faster than they can be checked.
pub(crate) struct Scrub {
    /// The first entry that has not been read.
    place: ScrubPlace,
    /// The chunks whose entries have been read, and whose records have not.
    chunks: VecDeque<Listed>,
    /// The blocks whose records have been read, in order of slot.
    blocks: VecDeque<Block>,
    suspects: BTreeSet<(ColumnId, ChunkKey)>,
}

struct Block {
    chunk: (ColumnId, ChunkKey),
    slot: HeapSlot,
    length: u32,
    position: BlockPosition,
    checksum: u32,
}

impl Store {
    /// Goes on with the pass that was under way, in this process or the last, or else begins one.
    pub(crate) fn begin_scrub(&self) -> Scrub {
        let segments = &mut self.core.index.write().segments;
        let last_segment = segments.last_key_value().map_or(0, |(id, _)| id.number);
        let whole = ScrubPlace { segment: 0, entry: 0, last_segment };
        // Forgotten damage may lie anywhere.
        let place =
            self.core.scrub_place.lock().filter(|_| !self.has_forgotten_damage()).unwrap_or(whole);
        for (id, usage) in segments {
            let is_due = (place.segment..=place.last_segment).contains(&id.number);
            usage.entries_to_scrub = if is_due { usage.entries } else { 0 };
        }
        Scrub { place, chunks: VecDeque::new(), blocks: VecDeque::new(), suspects: BTreeSet::new() }
    }

    /// What the steps of a whole pass would cost together.
    pub(crate) fn scrub_cost(&self) -> u64 {
        let status = self.upkeep().status();
        status.live_bytes + status.chunks * CHUNK_OVERHEAD_BYTES
    }

    /// Checks a little more. Unless the pass is over, returns it and the bytes that the step cost.
    pub(crate) async fn scrub(&self, mut pass: Scrub) -> Result<Option<(Scrub, u64)>, Error> {
        self.blocking(move |core| {
            let mut cost = 0;
            while cost < STEP_BYTES {
                let Some(checked) = pass.advance(core)? else {
                    *core.scrub_place.lock() = None;
                    core.metrics.scrub_passes.inc();
                    core.note_all_checked();
                    return Ok(None);
                };
                cost += checked;
            }
            Ok(Some((pass, cost)))
        })
        .await
    }
}

impl Scrub {
    /// Makes one read, and returns its cost, or `None` at the end.
    fn advance(&mut self, core: &Core) -> io::Result<Option<u64>> {
        let stride = if core.is_spinning() { &SPINNING } else { &SOLID_STATE };
        let cost = if !self.blocks.is_empty() {
            Some(self.check_blocks(core, stride)?)
        } else if !self.chunks.is_empty() {
            Some(self.check_records(core, stride)?)
        } else {
            self.check_entries(core, stride)?
        };
        if !self.suspects.is_empty() {
            self.blocks.retain(|block| !self.suspects.contains(&block.chunk));
            std::mem::take(&mut self.suspects).into_iter().try_for_each(|it| core.examine(it))?;
        }
        if self.blocks.is_empty() {
            let entry = self.chunks.front().map_or(self.place.entry, |(_, sealed)| sealed.entry);
            *core.scrub_place.lock() = Some(ScrubPlace { entry, ..self.place });
        }
        Ok(cost)
    }

    fn check_entries(&mut self, core: &Core, stride: &Stride) -> io::Result<Option<u64>> {
        let Some((id, end)) = self.next_segment(core) else { return Ok(None) };
        let entries = self.place.entry..end.min(self.place.entry + stride.entries);
        let read = unless_lost(core.read_entries(id, entries.clone(), Reach::PastCache))?;
        if read.iter().flatten().count() < entries.len() {
            let is_garbled = |entry: u32| {
                entries.contains(&entry)
                    && !matches!(read.get((entry - entries.start) as usize), Some(Some(_)))
            };
            let unlisted = core.chunks_in(id).into_iter().filter(|(_, it)| is_garbled(it.entry));
            self.suspects.extend(unlisted.map(|(column, sealed)| (column, sealed.key)));
        }
        for (listed, is_dead) in read.into_iter().flatten().filter(|it| core.is_current(&it.0)) {
            self.suspects.extend(is_dead.then_some((listed.0, listed.1.key)));
            self.chunks.push_back(listed);
        }
        self.place.entry = entries.end;
        Ok(Some((entries.len() * record::ENTRY_BYTES) as u64))
    }

    /// Moves on to a segment that has entries left to check, and gives it with the end of those.
    fn next_segment(&mut self, core: &Core) -> Option<(FileId, u32)> {
        let (place, mut index) = (&mut self.place, core.index.write());
        for (&id, usage) in
            index.segments.range_mut(FileId { number: place.segment, kind: Kind::Small }..)
        {
            let entry = if id.number == place.segment { place.entry } else { 0 };
            if entry < usage.entries_to_scrub {
                *place = ScrubPlace {
                    segment: id.number,
                    entry,
                    last_segment: place.last_segment.max(id.number),
                };
                return Some((id, usage.entries_to_scrub));
            }
            usage.entries_to_scrub = 0;
        }
        None
    }

    fn check_records(&mut self, core: &Core, stride: &Stride) -> io::Result<u64> {
        let (chunks, mut total) = (self.chunks.make_contiguous(), 0);
        let fitting = chunks.iter().take_while(|(_, sealed)| {
            total += sealed.footprint();
            total <= stride.bytes
        });
        let fitting = fitting.count().max(1);
        let Some((span, chunks)) = stretches(&chunks[..fitting]).next() else { return Ok(0) };
        let bytes = read_past_cache(core, chunks[0].1.file(), span.start, span.end)?;
        let (count, mut checked) = (chunks.len(), 0);
        for (column, sealed) in self.chunks.drain(..count) {
            let chunk = (column, sealed.key);
            match sealed.within(&bytes, span.start).filter(|it| record::is_intact(&sealed, it)) {
                None => _ = self.suspects.insert(chunk),
                Some(_) if sealed.is_small() => checked += u64::from(sealed.size),
                Some(record) => self.blocks.extend(blocks_of(chunk, &sealed, record)),
            }
        }
        self.blocks.make_contiguous().sort_unstable_by_key(|block| block.slot);
        core.metrics.scrubbed_bytes.inc_by(checked);
        Ok(checked + count as u64 * CHUNK_OVERHEAD_BYTES)
    }

    fn check_blocks(&mut self, core: &Core, stride: &Stride) -> io::Result<u64> {
        let first = self.blocks[0].slot;
        let (start, mut end) = (first.offset(), first.offset());
        let near = self.blocks.iter().map(|block| block.slot).take_while(|slot| {
            let is_near = slot.file() == first.file()
                && slot.offset() <= end + stride.gap_bytes
                && slot.offset() < start + stride.bytes;
            end = if is_near { slot.offset() + SLOT_BYTES } else { end };
            is_near
        });
        let (count, id, mut checked) = (near.count(), heap::file_id(first.file()), 0);
        let bytes = read_past_cache(core, id, start, end)?;
        for Block { chunk, slot, length, position, checksum } in self.blocks.drain(..count) {
            let at = (slot.offset() - start) as usize;
            if bytes
                .get(at..at + length as usize)
                .is_none_or(|it| position.checksum(it) != checksum)
            {
                self.suspects.insert(chunk);
            }
            checked += u64::from(length);
        }
        if core.is_spinning()
            && let Ok(file) = core.files.reader(id, Reach::Device)
        {
            // There each miss costs a seek, so a pass must not push all else out of the cache.
            file.forget(start..end);
        }
        core.metrics.scrubbed_bytes.inc_by(checked);
        Ok(checked)
    }
}

fn blocks_of(
    chunk: (ColumnId, ChunkKey),
    sealed: &Sealed,
    record: &[u8],
) -> impl Iterator<Item = Block> {
    let first = Head::parse(sealed, record).expect("the record is intact").position;
    let size = sealed.stored_size();
    record::rows(sealed, record::table(sealed, record)).zip(0..).map(move |(row, number)| Block {
        chunk,
        slot: row.slot,
        length: block_length(size, number) as u32,
        position: first.advance(u64::from(number) * SLOT_BYTES),
        checksum: row.checksum,
    })
}

/// Gives no bytes if they cannot be read.
fn read_past_cache(core: &Core, id: FileId, start: u64, end: u64) -> io::Result<Vec<u8>> {
    let file = core.files.reader(id, Reach::Device);
    unless_lost(file.and_then(|it| it.read_vec(start, (end - start) as usize, Reach::PastCache)))
}

fn unless_lost<T>(read: io::Result<Vec<T>>) -> io::Result<Vec<T>> {
    read.or_else(|error| if is_lost(&error) { Ok(Vec::new()) } else { Err(error) })
}

impl Core {
    /// Reads a chunk wherever it now is, and marks it if it is damaged.
    pub(super) fn examine(&self, (column, key): (ColumnId, ChunkKey)) -> io::Result<()> {
        let examined = self.with_chunk(column, key, |sealed| {
            let mut buffers =
                vec![Box::new([0; BLOCK_SIZE]); SOLID_STATE.bytes as usize / BLOCK_SIZE];
            for first in (0..block_count(sealed.stored_size()).max(1)).step_by(buffers.len()) {
                self.read(sealed, first, &mut buffers, Reach::PastCache)?;
            }
            let segment = self.files.reader(sealed.file(), Reach::Device)?;
            self.is_listed(&*segment, sealed)?.then_some(()).ok_or_else(mismatch)
        });
        examined.map(drop)
    }

    fn is_listed(&self, file: &dyn File, sealed: &Sealed) -> io::Result<bool> {
        if segment::is_listed(file, self.disk_id, sealed)? {
            return Ok(true);
        }
        // A deletion marks the entry before it changes the index. Once that is over, the caller
        // can tell it from damage.
        drop(self.alone());
        Ok(false)
    }
}
