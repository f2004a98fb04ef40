//! What one read is for, and whether it has got that.

use std::ops::Range;

use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::chunk::Chunk;

use crate::scope::RequestScope;

/// Which blocks are wanted: as many as there is memory for, from `first_block` on.
#[derive(Clone, Copy)]
pub(crate) struct Wanted<'a> {
    pub(crate) chunk: &'a Chunk,
    pub(crate) first_block: u32,
    pub(crate) scope: &'a RequestScope,
}

impl Wanted<'_> {
    /// The numbers of the first `count`.
    pub(crate) fn blocks(self, count: u32) -> Range<u32> {
        self.first_block..self.first_block + count
    }

    pub(crate) fn is_small(self) -> bool {
        self.scope.context.priority.is_small()
    }

    /// Whether each block, with its checksum, has the size and the bytes that belong at its place
    /// (P4.f, P4.g).
    pub(crate) fn matches<'b>(self, blocks: impl Iterator<Item = (&'b [u8], u32)>) -> bool {
        let origin = BlockPosition { salt: self.chunk.salt, offset: self.chunk.origin };
        let offsets = (u64::from(self.first_block)..).map(|index| index * BLOCK_SIZE as u64);
        blocks.zip(offsets).all(|((block, checksum), offset)| {
            block.len() as u64 == (u64::from(self.chunk.size) - offset).min(BLOCK_SIZE as u64)
                && origin.advance(offset).checksum(block) == checksum
        })
    }
}
