//! What the index keeps of each sealed chunk.

use keelhaul_model::ColumnId;
use keelhaul_model::chunk::Chunk;

use super::chunk::{ChunkKey, Label, SMALL_BYTES};
use super::files::{FileId, Kind};
use super::piece_role::PieceRole;

/// A sealed chunk, and the place of its record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Sealed {
    pub(super) key: ChunkKey,
    /// These two are of the whole chunk, even if only a piece of it is here.
    pub(super) size: u32,
    pub(super) checksum: u64,
    pub(super) role: PieceRole,
    pub(super) segment: u32,
    /// Its place in the segment's table.
    pub(super) entry: u32,
    pub(super) offset: u32,
    pub(super) head_length: u16,
}

/// The same, with its column.
pub(super) type Listed = (ColumnId, Sealed);

impl Sealed {
    pub(super) fn is_small(&self) -> bool {
        self.size <= SMALL_BYTES && self.role.is_copy()
    }

    /// How many of the chunk's bytes, or of its parity, are here.
    pub(super) fn stored_size(&self) -> u32 {
        self.role.stored_size(self.size)
    }

    /// What the index knows of the chunk, given that it is in column `column`.
    pub(super) fn chunk(&self, column: ColumnId) -> Chunk {
        let Self { key, size, checksum, role, .. } = *self;
        let (group, scheme) = (column.group(), role.scheme().into());
        Chunk { id: Some(key.into()), group, size, checksum, scheme, salt: 0, origin: 0 }
    }

    pub(super) fn file(&self) -> FileId {
        let kind = if self.is_small() { Kind::Small } else { Kind::Large };
        FileId { number: self.segment, kind }
    }

    /// Nodes compare sums of these, so the function can never change.
    pub(super) fn fingerprint(&self) -> u64 {
        let key_words = self.key.0.as_chunks().0.iter().map(|word| u32::from_be_bytes(*word));
        key_words.chain([self.size]).fold(self.checksum, |state, word| {
            // A CRC would not do: it is linear, so two differences could cancel in the sum.
            let state = (state ^ u64::from(word)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let state = (state ^ (state >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93);
            state ^ (state >> 29)
        })
    }
}

impl Label {
    /// What the index will have of it, but for the place of its record.
    pub(super) fn sealed(&self) -> Sealed {
        let (size, checksum, role) = match &self.piece {
            Some(piece) => (piece.chunk_size, piece.chunk_checksum, piece.role),
            None => (self.size, self.checksum, PieceRole::default()),
        };
        Sealed { key: self.key, size, checksum, role, ..Sealed::default() }
    }
}
