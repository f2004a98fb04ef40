//! Turning a stripe of a body into a cell for each piece.

use std::sync::Arc;

use keelhaul_coding::{CELL_BLOCKS, CodedChunk, stripe_blocks};
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::checksum::{BlockPosition, ChunkSum};
use keelhaul_model::chunk::{Piece, Scheme};
use keelhaul_model::defect::Defect;
use keelhaul_mux::{Block, Lease};

use super::pool::Reservation;
use super::rows::{Rows, parity_of};

/// Verified blocks of a body, with the memory for all that they will become.
pub(crate) struct Stripe {
    pub(crate) scheme: Scheme,
    pub(crate) blocks: Vec<Block>,
    pub(crate) lease: Lease,
    pub(crate) reservation: Reservation,
}

impl Stripe {
    /// How many more blocks it takes. It takes none after a short one.
    pub(super) fn room(&self) -> usize {
        match self.blocks.last() {
            Some(last) if last.len() < BLOCK_SIZE => 0,
            _ => stripe_blocks(self.scheme) as usize - self.blocks.len(),
        }
    }

    /// Whether it has less than a whole stripe's bytes.
    pub(crate) fn is_short(&self) -> bool {
        self.room() > 0 || self.blocks.last().is_some_and(|last| last.len() < BLOCK_SIZE)
    }

    /// Takes as many of `blocks` as it has room for. From then on they are charged to its own
    /// lease, so the stream that they came on gets its credit back as if they had been sent.
    pub(super) fn fill_from(&mut self, blocks: &mut Vec<Block>) {
        for mut block in blocks.drain(..self.room().min(blocks.len())) {
            self.lease.take_over(&mut block);
            self.blocks.push(block);
        }
    }
}

/// What the seals of an open coded chunk will say about its pieces.
pub(crate) struct Pieces {
    /// By index.
    checksums: Vec<ChunkSum>,
    row_sums: Vec<u32>,
    /// The last stripe, if it is to travel with the seals.
    pub(crate) last: Option<Arc<(Cells, Option<Reservation>)>>,
}

/// One stripe, ready to be sent.
pub(crate) struct Cells {
    pub(crate) first_row: u32,
    /// By index.
    pub(crate) blocks: Vec<Vec<Block>>,
}

impl Pieces {
    pub(crate) fn new(scheme: Scheme) -> Self {
        Self {
            checksums: vec![ChunkSum::default(); scheme.pieces()],
            row_sums: Vec::new(),
            last: None,
        }
    }

    /// Codes the `blocks` of the last stripe that `coded` has so far. `lease` is for the parity.
    pub(crate) fn add(
        &mut self,
        coded: &CodedChunk,
        blocks: Vec<Block>,
        mut lease: Lease,
    ) -> Cells {
        let (chunk, geometry, scheme) = (coded.chunk(), coded.geometry(), coded.chunk().scheme());
        let first_row = self.row_sums.len() as u32;
        // Parity is never rewritten, so a stripe can follow only full ones.
        assert!(first_row.is_multiple_of(CELL_BLOCKS));
        let first_block = first_row * scheme.data() as u32;
        assert_eq!(first_block + blocks.len() as u32, chunk.size.div_ceil(BLOCK_SIZE as u32));

        let origin = BlockPosition { salt: chunk.salt, offset: chunk.origin };
        let swaps =
            Defect::WrongIndex.is_planted() && geometry.piece_size(1) == geometry.piece_size(0);
        let mut cells = vec![Rows::default(); scheme.data()];
        for (block, number) in blocks.into_iter().zip(first_block..) {
            let place = geometry.locate(number);
            let index = place.index ^ usize::from(swaps && place.index < 2);
            let in_chunk = origin.advance(u64::from(number) * BLOCK_SIZE as u64);
            let checksum = in_chunk.rebind(block.checksum(), coded.binding(index, place.row));
            cells[index].blocks.push(block.with_checksum(checksum));
        }
        let parity = parity_of(coded, first_row, &cells, &mut lease);
        self.row_sums.extend(&parity[0].sums);
        let blocks: Vec<_> = cells.into_iter().chain(parity).map(|cell| cell.blocks).collect();
        for (sum, cell) in self.checksums.iter_mut().zip(&blocks) {
            cell.iter().for_each(|block| sum.update(block.checksum()));
        }
        Cells { first_row, blocks }
    }

    /// The description of one piece, for its seal.
    pub(crate) fn describe(&self, coded: &CodedChunk, index: usize) -> Piece {
        let row_sums = self.row_sums[..coded.geometry().row_sums(index) as usize].to_vec();
        Piece { index: index as u32, checksum: self.checksums[index].0, row_sums }
    }
}
