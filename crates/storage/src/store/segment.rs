//! A file of records, with a table of them at its front.
//!
//! ```text
//! | entry 0 | entry 1 | entry 2 | ->          zeros          <- | record 2 | record 1 | record 0 |
//!
//! entry   id 20 | group u32 | size u32 | checksum u64 | offset u32 | head length u16 | type u16 |
//!         synced u32 | scheme u8 | piece's index u8 | spare 6 | CRC u32 | dead u32
//! ```
//!
//! Entries have fixed places and their own CRCs, which settles most of what is hard about a log:
//!
//! - A restart reads the tables and not the data.
//! - Nothing marks the end, so a damaged entry costs only itself.
//! - `synced` is how many entries were durable when this one was written. Past the highest such
//!   count a record may be torn, and recovery checks it. Before it, anything bad is damage.
//! - Deleting sets `dead` in place. That needs no space, and leaves no tombstone to look after.
//!
//! A segment is added to by one process only, and never after a write or a sync has failed.

#[cfg(fuzzing)]
pub(super) mod fuzzing;

use std::io::{self, IoSlice};
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use keelhaul_model::ColumnId;
use keelhaul_model::checksum::crc32c;
use keelhaul_model::defect::Defect;

use super::chunk::ChunkKey;
use super::files::FileId;
use super::index::SegmentUse;
use super::piece_role::PieceRole;
use super::record::{self, ENTRY_BYTES, Record};
use super::salvage::Salvage;
use super::sealed::{Listed, Sealed};
use super::{Core, Error};
use crate::disk::{File, Mode, Reach};

const CRC_AT: usize = 56;
const DEAD_AT: usize = 60;

const TYPE_CHUNK: u16 = 1;
/// The last entry of a segment that was closed in good order. It only carries `synced`.
const TYPE_CLOSING: u16 = 2;

/// Recovery reads a table in pieces that double from the one size to the other.
const SCAN_BYTES: (u64, u64) = (4 << 10, 4 << 20);

/// The kernel sizes its folios by the write that makes them, and a commit pays for the size of
/// each folio that it touches.
static ZEROS: [u8; 64 << 10] = [0; 64 << 10];

/// Zeros are synced this often, so that they never form a queue in front of a commit.
const ZEROS_SYNC_BYTES: u64 = 512 << 10;

/// The open end of a segment.
pub(super) struct SegmentWriter {
    core: Arc<Core>,
    id: FileId,
    file: Arc<dyn File>,
    size: u64,
    entries: u32,
    /// Where the latest record starts.
    floor: u64,
    failed: bool,
}

impl SegmentWriter {
    /// Makes a segment in `size` bytes that the caller has taken from the store's space.
    pub(super) fn create(core: &Arc<Core>, id: FileId, size: u64) -> io::Result<Self> {
        let created = core.files.create(id, Mode::Create);
        // Even a failure may have left a file, which is then removed like any empty segment.
        let usage = SegmentUse { size, closed: created.is_err(), ..SegmentUse::default() };
        core.index.write().segments.insert(id, usage);
        let core = Arc::clone(core);
        Ok(Self { core, id, file: created?, size, entries: 0, floor: size, failed: false })
    }

    /// The size of a segment that just holds records with these footprints.
    pub(super) fn size_for(footprints: u64) -> u64 {
        footprints + ENTRY_BYTES as u64
    }

    /// Writes the whole file once. From then on a sync has only data to write, and does not wait
    /// for the filesystem's journal, which waits for bulk data.
    pub(super) fn fill_with_zeros(&mut self) -> io::Result<()> {
        self.failed = true;
        for offset in (0..self.size).step_by(ZEROS.len()) {
            let end = self.size.min(offset + ZEROS.len() as u64);
            self.file.write_slice(&ZEROS[..(end - offset) as usize], offset)?;
            if end.is_multiple_of(ZEROS_SYNC_BYTES) || end == self.size {
                self.file.sync()?;
            }
        }
        self.failed = false;
        Ok(())
    }

    pub(super) fn size(&self) -> u64 {
        self.size
    }

    /// The total footprint of the records that it can still take.
    pub(super) fn room(&self) -> u64 {
        if self.failed { 0 } else { self.floor.saturating_sub(entry_offset(self.entries + 1)) }
    }

    /// Gives each record a place, and makes them all durable with two writes and one sync.
    pub(super) fn commit(&mut self, records: &mut [Record]) -> Result<(), Error> {
        assert!(records.iter().map(|record| record.sealed.footprint()).sum::<u64>() <= self.room());
        let synced = self.entries;
        let mut table = Vec::with_capacity(records.len() * ENTRY_BYTES);
        for Record { column, sealed, .. } in records.iter_mut() {
            self.floor -= record::length(sealed) as u64;
            sealed.segment = self.id.number;
            sealed.entry = self.entries;
            sealed.offset = self.floor as u32;
            let entry = Entry { kind: TYPE_CHUNK, column: *column, sealed: *sealed, synced };
            table.extend(entry.encode(self.core.disk_id));
            self.entries += 1;
        }
        let parts = records.iter().rev().flat_map(|record| &record.parts);
        let mut parts: Vec<_> = parts.map(|part| IoSlice::new(part)).collect();

        self.failed = true;
        self.file.write(&mut parts, self.floor)?;
        self.file.write_slice(&table, entry_offset(synced))?;
        if !Defect::NoSync.is_planted() {
            // Whatever the reason, the records may yet turn up, so this is never a mere refusal.
            self.file.sync().map_err(|error| Error::Disk(error.into()))?;
        }
        self.failed = false;
        Ok(())
    }

    /// Vouches for the last batch, so that damage to it is not later taken for a torn write. The
    /// mark is true as soon as it is written, and nothing is lost without it, so it is not synced.
    fn write_closing_entry(&self) -> io::Result<()> {
        let sealed = Sealed { segment: self.id.number, entry: self.entries, ..Sealed::default() };
        let entry = Entry { kind: TYPE_CLOSING, column: ColumnId(0), sealed, synced: self.entries };
        self.file.write_slice(&entry.encode(self.core.disk_id), entry_offset(self.entries))
    }
}

impl Drop for SegmentWriter {
    fn drop(&mut self) {
        if !self.failed
            && let Err(error) = self.write_closing_entry()
        {
            tracing::warn!(%error, segment = self.id.name(), "cannot mark a segment as closed");
        }
        self.core.index.write().segments.entry(self.id).or_default().closed = true;
    }
}

/// Durably marks entries of one segment as dead.
pub(super) fn kill(file: &dyn File, entries: impl IntoIterator<Item = u32>) -> io::Result<()> {
    for entry in entries {
        file.write_slice(&[0xff; 4], entry_offset(entry) + DEAD_AT as u64)?;
    }
    file.sync()
}

/// Whether a restart would find this chunk's entry.
pub(super) fn is_listed(file: &dyn File, disk_id: u64, sealed: &Sealed) -> io::Result<bool> {
    let bytes = file.read_vec(entry_offset(sealed.entry), ENTRY_BYTES, Reach::PastCache)?;
    let entry = Entry::decode(&bytes, disk_id, sealed.segment, sealed.entry);
    Ok(entry.is_some_and(|entry| entry.sealed == *sealed) && !is_dead(&bytes))
}

/// What each of some entries lists, unless it is damaged, and whether it is dead.
pub(super) fn read_entries(
    file: &dyn File,
    disk_id: u64,
    segment: u32,
    entries: Range<u32>,
    reach: Reach,
) -> io::Result<Vec<Option<(Listed, bool)>>> {
    let table = file.read_vec(entry_offset(entries.start), entries.len() * ENTRY_BYTES, reach)?;
    let decode = |(bytes, number)| {
        let Entry { column, sealed, .. } = Entry::decode(bytes, disk_id, segment, number)?;
        Some(((column, sealed), is_dead(bytes)))
    };
    Ok(table.chunks_exact(ENTRY_BYTES).zip(entries).map(decode).collect())
}

/// Whether the file is as it was before this entry was written. Mere damage does not look so.
pub(super) fn is_unwritten(file: &dyn File, entry: u32) -> io::Result<bool> {
    match file.read_vec(entry_offset(entry), ENTRY_BYTES, Reach::Device) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(true),
        read => Ok(read?.iter().all(|&byte| byte == 0)),
    }
}

/// What a segment's table says.
#[derive(Default)]
pub(super) struct Table {
    /// The chunks that are not dead, with their groups.
    pub(super) chunks: Vec<(ColumnId, Sealed)>,
    /// Entries from this one on may belong to a write that was torn.
    pub(super) synced: u32,
    /// How many entries that were once durable can no longer be read.
    pub(super) lost: u32,
}

impl Table {
    pub(super) fn read(file: &mut Salvage<'_>, disk_id: u64, segment: u32) -> io::Result<Self> {
        let mut table = Self::default();
        let mut readable = Vec::new();
        let mut floor = file.size()?;
        let mut number = 0;
        while entry_offset(number + 1) <= floor {
            let start = entry_offset(number);
            let length = (floor - start).min(start.clamp(SCAN_BYTES.0, SCAN_BYTES.1)) as usize;
            // A deletion that failed its sync may have left marks in the cache that the disk lacks.
            let window = file.read(start, length, Reach::PastCache)?;
            for bytes in window.chunks_exact(ENTRY_BYTES) {
                if let Some(entry) = Entry::decode(bytes, disk_id, segment, number) {
                    table.synced = table.synced.max(entry.synced);
                    readable.push(number);
                    // A closing entry's offset is 0, which ends the scan.
                    floor = floor.min(entry.sealed.offset.into());
                    if entry.kind == TYPE_CHUNK && !is_dead(bytes) {
                        table.chunks.push((entry.column, entry.sealed));
                    }
                }
                number += 1;
                if entry_offset(number + 1) > floor {
                    break;
                }
            }
        }
        table.lost = table.synced - readable.partition_point(|&entry| entry < table.synced) as u32;
        Ok(table)
    }
}

struct Entry {
    kind: u16,
    column: ColumnId,
    sealed: Sealed,
    synced: u32,
}

impl Entry {
    fn encode(&self, disk_id: u64) -> [u8; ENTRY_BYTES] {
        let mut bytes = [0; ENTRY_BYTES];
        let mut rest = &mut bytes[..];
        rest.put_slice(&self.sealed.key.0);
        rest.put_u32(self.column.0);
        rest.put_u32(self.sealed.size);
        rest.put_u64(self.sealed.checksum);
        rest.put_u32(self.sealed.offset);
        rest.put_u16(self.sealed.head_length);
        rest.put_u16(self.kind);
        rest.put_u32(self.synced);
        rest.put_slice(&self.sealed.role.to_bytes());
        let crc = entry_crc(&bytes, disk_id, self.sealed.segment, self.sealed.entry);
        bytes[CRC_AT..DEAD_AT].copy_from_slice(&crc.to_be_bytes());
        bytes
    }

    fn decode(bytes: &[u8], disk_id: u64, segment: u32, entry: u32) -> Option<Self> {
        let mut rest = bytes;
        let mut key = ChunkKey::default();
        rest.copy_to_slice(&mut key.0);
        let (column, size, checksum) = (rest.get_u32(), rest.get_u32(), rest.get_u64());
        let (offset, head_length, kind) = (rest.get_u32(), rest.get_u16(), rest.get_u16());
        let (synced, role) =
            (rest.get_u32(), PieceRole::from_bytes([rest.get_u8(), rest.get_u8()])?);
        let (spare, crc) = (rest.get_uint(6), rest.get_u32());
        // A scan may run into torn records. These checks, on top of the CRC, keep their bytes from
        // passing for an entry by chance.
        let is_valid = matches!(kind, TYPE_CHUNK | TYPE_CLOSING)
            && (spare == 0 && synced <= entry)
            && crc == entry_crc(bytes, disk_id, segment, entry);
        let sealed = Sealed { key, size, checksum, role, segment, entry, offset, head_length };
        is_valid.then_some(Self { kind, column: ColumnId(column), sealed, synced })
    }
}

/// Binds an entry to its place, and to a number that clients cannot know, so that they cannot
/// upload bytes that look like one.
fn entry_crc(bytes: &[u8], disk_id: u64, segment: u32, entry: u32) -> u32 {
    let mut covered = [0; CRC_AT + 16];
    let mut rest = &mut covered[..];
    rest.put_u64(disk_id);
    rest.put_u32(segment);
    rest.put_u32(entry);
    rest.put_slice(&bytes[..CRC_AT]);
    crc32c(&covered)
}

/// The mark is outside the CRC, so its bits vote: a few flips neither kill nor revive a chunk.
fn is_dead(bytes: &[u8]) -> bool {
    bytes[DEAD_AT..].iter().map(|byte| byte.count_ones()).sum::<u32>() > 16
}

fn entry_offset(entry: u32) -> u64 {
    u64::from(entry) * ENTRY_BYTES as u64
}
