//! Chunks and blocks as the store sees them: checked, and of fixed size where that is possible.

use std::cmp::Ordering;
use std::fmt;

use bytes::{Buf, BufMut};
use keelhaul_coding::CodedChunk;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::chunk::{Chunk, ChunkId, Owner, Piece, UploadId};
use keelhaul_model::limits::{MAX_CHUNK_BYTES, MAX_NAME_BYTES};
use keelhaul_model::{BLOCK_SIZE, ColumnId};

use super::Error;
use super::piece_role::PieceRole;

/// A chunk of up to this size is stored whole in its record. The blocks of a larger one, and
/// of any piece, stay in the heap. So the format on disk depends on this size.
pub(crate) const SMALL_BYTES: u32 = keelhaul_model::limits::SMALL_BYTES as u32;

pub(super) const MAX_BLOCKS: u32 = MAX_CHUNK_BYTES / BLOCK_SIZE as u32;

/// A chunk id, packed so that it sorts by the time of its upload.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct ChunkKey(pub(super) [u8; 20]);

impl ChunkKey {
    pub(super) fn new(upload: UploadId, sequence: u32) -> Self {
        let mut key = Self::default();
        key.0[..8].copy_from_slice(&upload.started_ms.to_be_bytes());
        key.0[8..16].copy_from_slice(&upload.random.to_be_bytes());
        key.0[16..].copy_from_slice(&sequence.to_be_bytes());
        key
    }

    /// The highest key of an upload that began at `started_ms`.
    pub(super) fn last_at(started_ms: u64) -> Self {
        let mut key = Self([0xff; _]);
        (&mut key.0[..]).put_u64(started_ms);
        key
    }

    pub(super) fn started_ms(self) -> u64 {
        (&self.0[..]).get_u64()
    }
}

/// The order of the bytes, without the call to `memcmp` that a derived one would make.
impl Ord for ChunkKey {
    fn cmp(&self, other: &Self) -> Ordering {
        let (mut ours, mut theirs) = (&self.0[..], &other.0[..]);
        (ours.get_u128(), ours.get_u32()).cmp(&(theirs.get_u128(), theirs.get_u32()))
    }
}

impl PartialOrd for ChunkKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl TryFrom<Option<ChunkId>> for ChunkKey {
    type Error = Error;

    fn try_from(id: Option<ChunkId>) -> Result<Self, Error> {
        let Some(ChunkId { upload: Some(upload), sequence }) = id else {
            return Err(Error::Invalid("the chunk id is missing"));
        };
        Ok(Self::new(upload, sequence))
    }
}

impl From<ChunkKey> for ChunkId {
    fn from(key: ChunkKey) -> Self {
        let mut rest = &key.0[..];
        let upload = UploadId { started_ms: rest.get_u64(), random: rest.get_u64() };
        Self { upload: Some(upload), sequence: rest.get_u32() }
    }
}

impl fmt::Debug for ChunkKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut rest = &self.0[..];
        write!(f, "{}-{:016x}-{}", rest.get_u64(), rest.get_u64(), rest.get_u32())
    }
}

/// All that a seal says about a copy of a chunk, or about a piece of it.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Label {
    pub(crate) key: ChunkKey,
    /// The number of its column.
    pub(crate) column: ColumnId,
    /// These three are of the blocks that are kept here.
    pub(crate) size: u32,
    pub(crate) checksum: u64,
    pub(crate) position: BlockPosition,
    pub(crate) owner: Owner,
    pub(crate) piece: Option<PieceLabel>,
}

/// What a seal says besides, if its chunk is coded.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct PieceLabel {
    pub(super) role: PieceRole,
    pub(super) chunk_size: u32,
    pub(super) chunk_checksum: u64,
    pub(super) row_sums: Vec<u32>,
}

impl Label {
    /// There must be a `piece` if the chunk is coded, and only then.
    pub(crate) fn new(
        chunk: Option<Chunk>,
        owner: Option<Owner>,
        piece: Option<Piece>,
    ) -> Result<Self, Error> {
        let chunk = chunk.ok_or(Error::Invalid("the chunk is missing"))?;
        let owner = owner.ok_or(Error::Invalid("the chunk's owner is missing"))?;
        if chunk.size > MAX_CHUNK_BYTES {
            return Err(Error::Invalid("the chunk is too large"));
        }
        if owner.name.len() > MAX_NAME_BYTES {
            return Err(Error::Invalid("the owner's name is too long"));
        }
        if chunk.column_id().is_coded() {
            return Err(Error::Invalid("there is no such group"));
        }
        let role = PieceRole::new(chunk.scheme, piece.as_ref().map_or(0, |piece| piece.index));
        let role = role.ok_or(Error::Invalid("there is no such scheme or piece"))?;
        let (kept, piece) = match (CodedChunk::new(chunk), piece) {
            (None, None) => (chunk, None),
            (Some(coded), Some(Piece { checksum, row_sums, .. }))
                if row_sums.len() == role.row_sums(chunk.size) =>
            {
                let (chunk_size, chunk_checksum) = (chunk.size, chunk.checksum);
                let label = PieceLabel { role, chunk_size, chunk_checksum, row_sums };
                (Chunk { checksum, ..coded.piece(role.index()) }, Some(label))
            }
            _ => return Err(Error::Invalid("the piece does not fit the chunk")),
        };
        Ok(Self {
            key: kept.id.try_into()?,
            column: kept.column_id(),
            size: kept.size,
            checksum: kept.checksum,
            position: BlockPosition { salt: kept.salt, offset: kept.origin },
            owner,
            piece,
        })
    }
}

/// Consecutive blocks of a chunk, on their way to the disk. Whatever memory they hold is released
/// when they have been written, and that is the store's backpressure.
pub(crate) trait Blocks: Send + 'static {
    fn count(&self) -> usize;

    /// The bytes and checksum of one of them.
    fn block(&self, index: usize) -> (&[u8], u32);
}

/// Checks blocks that claim to start at `first_block` of the chunk at `position`.
pub(crate) fn verify(
    blocks: &impl Blocks,
    position: BlockPosition,
    first_block: u32,
) -> Result<(), Error> {
    if first_block as usize + blocks.count() > MAX_BLOCKS as usize {
        return Err(Error::Invalid("the blocks lie past the end of the largest chunk"));
    }
    for (index, number) in (0..blocks.count()).zip(first_block..) {
        let (bytes, checksum) = blocks.block(index);
        if !(1..=BLOCK_SIZE).contains(&bytes.len()) || !matches(position, number, bytes, checksum) {
            return Err(Error::BadBlock(number));
        }
    }
    Ok(())
}

/// Whether `bytes` are block `number` of the chunk at `position`.
pub(super) fn matches(position: BlockPosition, number: u32, bytes: &[u8], checksum: u32) -> bool {
    position.advance(u64::from(number) * BLOCK_SIZE as u64).checksum(bytes) == checksum
}

/// How many blocks a chunk of `size` bytes has.
pub(crate) fn block_count(size: u32) -> u32 {
    size.div_ceil(BLOCK_SIZE as u32)
}

/// The length of block `number` in a chunk of `size` bytes.
pub(super) fn block_length(size: u32, number: u32) -> usize {
    (size as usize).saturating_sub(number as usize * BLOCK_SIZE).min(BLOCK_SIZE)
}
