//! The bytes that describe one sealed chunk.
//!
//! ```text
//! head    CRC u32 | table's CRC u32 | salt u64 | origin u64 | bucket id u64 |
//!         in a piece of parity, each row's sum u32 | object name
//! table   for each block: checksum u32, and in a large chunk its heap slot u64
//! data    a small chunk's bytes
//! ```
//!
//! The head's CRC covers the rest of the head and the chunk's id. A read needs only its own rows of
//! the table and no CRC for them: if a row is wrong, its block fails its checksum. A record does
//! not depend on where it is, so compaction copies it unread.

use std::ops::Range;

use bytes::{Buf, BufMut};
use keelhaul_model::checksum::{BlockPosition, crc32c};
use keelhaul_model::chunk::Owner;
use keelhaul_model::{BLOCK_SIZE, BucketId, ColumnId};

use super::chunk::{self, ChunkKey, Label, block_count};
use super::heap::HeapSlot;
use super::sealed::Sealed;

/// What each record has in its segment's table.
pub(super) const ENTRY_BYTES: usize = 64;

const FIXED_HEAD_BYTES: usize = 32;

/// One block's row of the table.
#[derive(Clone, Copy, Debug)]
pub(super) struct Row {
    pub(super) checksum: u32,
    /// Means nothing in a small chunk.
    pub(super) slot: HeapSlot,
}

/// A record that has no place yet.
pub(super) struct Record {
    pub(super) column: ColumnId,
    pub(super) sealed: Sealed,
    /// The record is these, end to end. Having two saves copying a small chunk's data.
    pub(super) parts: [Vec<u8>; 2],
}

impl Record {
    pub(super) fn new(label: &Label, rows: impl Iterator<Item = Row>, data: Vec<u8>) -> Self {
        let Label { key, column, position, ref owner, .. } = *label;
        let row_sums = label.piece.as_ref().map_or(&[][..], |piece| &piece.row_sums);
        let head_length = FIXED_HEAD_BYTES + size_of_val(row_sums) + owner.name.len();
        let sealed = Sealed { head_length: head_length as u16, ..label.sealed() };

        let mut bytes = Vec::with_capacity(data_start(&sealed));
        bytes.put_u64(0);
        bytes.put_u64(position.salt);
        bytes.put_u64(position.offset);
        bytes.put_u64(owner.bucket_id.0);
        row_sums.iter().for_each(|&sum| bytes.put_u32(sum));
        bytes.put_slice(owner.name.as_bytes());
        for row in rows {
            bytes.put_u32(row.checksum);
            if !sealed.is_small() {
                bytes.put_u64(row.slot.0);
            }
        }
        let (head, table) = bytes.split_at_mut(head_length);
        head[4..8].copy_from_slice(&crc32c(table).to_be_bytes());
        let crc = head_crc(key, &head[4..]);
        head[..4].copy_from_slice(&crc.to_be_bytes());

        assert_eq!(bytes.len() + data.len(), length(&sealed));
        Self { column, sealed, parts: [bytes, data] }
    }
}

pub(super) struct Head<'a> {
    table_crc: u32,
    pub(super) position: BlockPosition,
    bucket_id: BucketId,
    row_sums: &'a [u8],
    name: &'a [u8],
}

impl<'a> Head<'a> {
    /// Reads the head at the start of `record`, unless it is damaged.
    pub(super) fn parse(sealed: &Sealed, record: &'a [u8]) -> Option<Self> {
        let mut rest = record.get(..sealed.head_length.into())?;
        if rest.len() < FIXED_HEAD_BYTES || rest.get_u32() != head_crc(sealed.key, rest) {
            return None;
        }
        Some(Self {
            table_crc: rest.get_u32(),
            position: BlockPosition { salt: rest.get_u64(), offset: rest.get_u64() },
            bucket_id: BucketId(rest.get_u64()),
            row_sums: rest.split_off(..size_of::<u32>() * sealed.role.row_sums(sealed.size))?,
            name: rest,
        })
    }

    pub(super) fn row_sums(&self) -> impl Iterator<Item = u32> + use<'a> {
        self.row_sums.as_chunks().0.iter().map(|sum| u32::from_be_bytes(*sum))
    }

    pub(super) fn owner(&self) -> Owner {
        Owner { bucket_id: self.bucket_id, name: String::from_utf8_lossy(self.name).into_owned() }
    }
}

impl Sealed {
    /// What it takes of its segment.
    pub(super) fn footprint(&self) -> u64 {
        (ENTRY_BYTES + length(self)) as u64
    }

    /// Where its record lies in its segment.
    pub(super) fn span(&self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + length(self) as u64
    }

    /// Its record, if all of that is in `bytes`, which were read from its segment at `start`.
    pub(super) fn within<'a>(&self, bytes: &'a [u8], start: u64) -> Option<&'a [u8]> {
        bytes.get((u64::from(self.offset) - start) as usize..)?.get(..length(self))
    }
}

/// Whether `record` is whole. That says nothing about a large chunk's blocks.
pub(super) fn is_intact(sealed: &Sealed, record: &[u8]) -> bool {
    let Some(head) = Head::parse(sealed, record) else { return false };
    let (table, data) = (table(sealed, record), &record[data_start(sealed)..]);
    let mut blocks = data.chunks(BLOCK_SIZE).zip(rows(sealed, table)).zip(0..);
    crc32c(table) == head.table_crc
        && blocks.all(|((bytes, row), n)| chunk::matches(head.position, n, bytes, row.checksum))
}

/// The table of a whole record.
pub(super) fn table<'a>(sealed: &Sealed, record: &'a [u8]) -> &'a [u8] {
    &record[sealed.head_length.into()..data_start(sealed)]
}

/// The slots that a whole record names.
pub(super) fn slots(sealed: &Sealed, record: &[u8]) -> Vec<HeapSlot> {
    let table = if sealed.is_small() { &[] } else { table(sealed, record) };
    rows(sealed, table).map(|row| row.slot).collect()
}

/// Decodes any whole rows of a chunk's table.
pub(super) fn rows(sealed: &Sealed, table: &[u8]) -> impl Iterator<Item = Row> {
    table.chunks_exact(row_length(sealed)).map(|mut row| Row {
        checksum: row.get_u32(),
        slot: HeapSlot(row.try_get_u64().unwrap_or_default()),
    })
}

/// Where the rows for `blocks` lie in a record.
pub(super) fn rows_span(sealed: &Sealed, blocks: Range<u32>) -> Range<usize> {
    let start_of = |block| usize::from(sealed.head_length) + block as usize * row_length(sealed);
    start_of(blocks.start)..start_of(blocks.end)
}

pub(super) fn data_start(sealed: &Sealed) -> usize {
    rows_span(sealed, 0..block_count(sealed.stored_size())).end
}

pub(super) fn length(sealed: &Sealed) -> usize {
    data_start(sealed) + if sealed.is_small() { sealed.size as usize } else { 0 }
}

fn row_length(sealed: &Sealed) -> usize {
    if sealed.is_small() { 4 } else { 12 }
}

pub(super) fn head_crc(key: ChunkKey, rest_of_head: &[u8]) -> u32 {
    crc32c(&key.0) ^ crc32c(rest_of_head)
}
