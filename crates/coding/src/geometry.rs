//! Where each block of a coded chunk is, and which node keeps each piece.

use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::chunk::{Chunk, Scheme};
use keelhaul_model::column::Column;

/// A full cell is 256 KiB, so that a small range is nearly always one read.
pub const CELL_BLOCKS: u32 = 16;

const BLOCK_BYTES: u32 = BLOCK_SIZE as u32;

/// How many of a body's blocks fill a stripe.
pub fn stripe_blocks(scheme: Scheme) -> u32 {
    scheme.data() as u32 * CELL_BLOCKS
}

/// The salt of a chunk whose piece with this index is [bound](CodedChunk::binding) to `piece_salt`.
pub fn chunk_salt(piece_salt: u64, index: usize) -> u64 {
    piece_salt.wrapping_sub(1 + index as u64)
}

/// How a chunk of some size is cut into pieces. Data pieces have the lowest indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Geometry {
    /// It must be a coded one.
    pub scheme: Scheme,
    /// Of the chunk, in bytes.
    pub size: u32,
}

/// Where one of a chunk's blocks is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockLocation {
    /// Of its piece.
    pub index: usize,
    /// Its number within that piece.
    pub row: u32,
    /// How many of the chunk's blocks lie side by side from here, up to the end of the cell.
    pub run: u32,
}

impl Geometry {
    /// Where `block` is, which must be one of the chunk's.
    pub fn locate(self, block: u32) -> BlockLocation {
        let (stripe, within) = (block / self.stripe_blocks(), block % self.stripe_blocks());
        let cell = self.cell_blocks(stripe);
        let run = (cell - within % cell).min(self.blocks() - block);
        BlockLocation {
            index: (within / cell) as usize,
            row: stripe * CELL_BLOCKS + within % cell,
            run,
        }
    }

    /// How many rows there are.
    pub fn rows(self) -> u32 {
        self.piece_blocks(0)
    }

    /// How many blocks a piece has. Some of a short chunk's pieces may have none.
    pub fn piece_blocks(self, index: usize) -> u32 {
        self.piece_size(index).div_ceil(BLOCK_BYTES)
    }

    /// In bytes. Parity is as long as the first piece, which is the longest.
    pub fn piece_size(self, index: usize) -> u32 {
        let index = if index < self.scheme.data() { index as u32 } else { 0 };
        let stripe_bytes = self.stripe_blocks() * BLOCK_BYTES;
        let (full, rest) = (self.size / stripe_bytes, self.size % stripe_bytes);
        let last_cell = self.cell_blocks(full) * BLOCK_BYTES;
        full * CELL_BLOCKS * BLOCK_BYTES + rest.saturating_sub(index * last_cell).min(last_cell)
    }

    /// The length of a piece's block in `row`; 0 if the piece ends before it.
    pub fn block_length(self, index: usize, row: u32) -> usize {
        self.piece_size(index).saturating_sub(row * BLOCK_BYTES).min(BLOCK_BYTES) as usize
    }

    /// How many [row sums](crate::row_sum) are kept with a piece: one for each row, if it is parity.
    pub fn row_sums(self, index: usize) -> u32 {
        if index < self.scheme.data() { 0 } else { self.rows() }
    }

    fn blocks(self) -> u32 {
        self.size.div_ceil(BLOCK_BYTES)
    }

    fn stripe_blocks(self) -> u32 {
        stripe_blocks(self.scheme)
    }

    fn cell_blocks(self, stripe: u32) -> u32 {
        let left = self.blocks() - stripe * self.stripe_blocks();
        left.div_ceil(self.scheme.data() as u32).min(CELL_BLOCKS)
    }
}

/// A chunk that is kept as pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodedChunk(Chunk);

impl CodedChunk {
    /// `None` if `chunk` is kept as copies.
    pub fn new(chunk: Chunk) -> Option<Self> {
        chunk.scheme().is_coded().then_some(Self(chunk))
    }

    /// The whole of it.
    pub fn chunk(&self) -> &Chunk {
        &self.0
    }

    /// How it is cut.
    pub fn geometry(&self) -> Geometry {
        Geometry { scheme: self.0.scheme(), size: self.0.size }
    }

    /// The index of the piece that belongs at a position of the chunk's group.
    pub fn index_at(&self, position: u8) -> usize {
        (usize::from(position) + self.rotation()) % self.0.scheme().pieces()
    }

    /// The column that keeps the piece with this index.
    pub fn column_of(&self, index: usize) -> Column {
        let pieces = self.0.scheme().pieces();
        assert!(index < pieces, "there is no piece {index}");
        let position = (index + pieces - self.rotation()) % pieces;
        Column { group: self.0.group, position: Some(position as u8) }
    }

    /// The columns whose pieces have no bytes. Those are known without being read, so they count
    /// towards decoding even if their nodes have lost them.
    pub fn empty_columns(self) -> impl Iterator<Item = Column> {
        let is_empty = move |index: &usize| self.geometry().piece_size(*index) == 0;
        (0..self.0.scheme().data()).filter(is_empty).map(move |index| self.column_of(index))
    }

    /// What the checksum of a piece's block in `row` is bound to. Each index has a salt of its own,
    /// so a block of one piece never passes for a block of another.
    pub fn binding(&self, index: usize, row: u32) -> BlockPosition {
        let first = BlockPosition {
            salt: self.0.salt.wrapping_add(1 + index as u64),
            offset: self.0.origin,
        };
        first.advance(u64::from(row * BLOCK_BYTES))
    }

    /// A piece, described as a chunk of one copy in its column. That is how it is appended to and
    /// read. The checksum stays that of the whole chunk.
    pub fn piece(&self, index: usize) -> Chunk {
        let whole = self.0.in_column(self.column_of(index).id());
        Chunk {
            size: self.geometry().piece_size(index),
            salt: self.binding(index, 0).salt,
            scheme: Scheme::Copies.into(),
            ..whole
        }
    }

    /// Roles rotate from chunk to chunk, or the nodes that keep parity would serve no reads.
    fn rotation(&self) -> usize {
        let id = self.0.id.unwrap_or_default();
        let turn = id.upload.unwrap_or_default().random.wrapping_add(id.sequence.into());
        (turn % self.0.scheme().pieces() as u64) as usize
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_model::chunk::{ChunkId, UploadId};
    use keelhaul_model::limits::MAX_CHUNK_BYTES;

    use super::*;

    const SCHEMES: [Scheme; 3] = [Scheme::Rs4Plus2, Scheme::Rs6Plus3, Scheme::Rs5Plus4];

    #[test]
    fn p1_g_the_blocks_of_any_size_fill_the_pieces_in_order_with_no_gap() {
        let near_blocks = (1..300).flat_map(|n| [-1, 0, 1].map(|by| n * BLOCK_SIZE as i32 + by));
        let sizes =
            near_blocks.map(|size| size as u32).chain([1, MAX_CHUNK_BYTES - 1, MAX_CHUNK_BYTES]);
        for geometry in sizes.flat_map(|size| SCHEMES.map(|scheme| Geometry { scheme, size })) {
            let mut filled = vec![0; geometry.scheme.data()];
            for block in 0..geometry.blocks() {
                let BlockLocation { index, row, run } = geometry.locate(block);
                let length = (geometry.size - block * BLOCK_BYTES).min(BLOCK_BYTES);
                assert_eq!(filled[index], row * BLOCK_BYTES, "{geometry:?}");
                assert_eq!(geometry.block_length(index, row), length as usize);
                let last = geometry.locate(block + run - 1);
                assert_eq!(last, BlockLocation { index, row: row + run - 1, run: 1 });
                filled[index] += length;
            }
            let sizes = (0..geometry.scheme.pieces()).map(|index| geometry.piece_size(index));
            let longest = filled.iter().copied().max().unwrap();
            filled.resize(geometry.scheme.pieces(), longest);
            assert_eq!(sizes.collect::<Vec<_>>(), filled, "{geometry:?}");
        }
    }

    #[test]
    fn each_position_has_one_piece_of_a_chunk_and_takes_each_role_in_turn() {
        for scheme in SCHEMES {
            let coded = |sequence| {
                let id = Some(ChunkId { upload: Some(UploadId::default()), sequence });
                CodedChunk::new(Chunk { id, scheme: scheme.into(), ..Chunk::default() }).unwrap()
            };
            for turn in 0..scheme.pieces() {
                let coded = coded(turn as u32);
                assert_eq!(coded.index_at(0), turn);
                for position in 0..scheme.pieces() as u8 {
                    assert_eq!(coded.column_of(coded.index_at(position)).position, Some(position));
                }
            }
        }
    }
}
