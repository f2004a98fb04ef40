//! What sets a piece of a coded chunk apart from a copy.
//!
//! A piece is appended, sealed and read as a chunk of its own size, and each [`Column`] is to the
//! store a group of its own, but for its epoch. The index has the size and checksum of the whole
//! chunk, so the members of a coded group have equal digests although their bytes differ.

use std::ops::Range;
use std::sync::Arc;

use keelhaul_coding::CodedChunk;
use keelhaul_model::chunk::Chunk;
use keelhaul_model::{BLOCK_SIZE, ColumnId};
use keelhaul_queue::RequestContext;
use rand::seq::IteratorRandom;

use super::chunk::ChunkKey;
use super::read::mismatch;
use super::record::{self, Head};
use super::sealed::Sealed;
use super::{Core, Error, Store};
use crate::disk::Reach;

/// How many pieces of a column a sample is drawn from.
const SAMPLE_RUN: usize = 64;

impl Store {
    /// The sums of some rows, if what is kept under `key` is a piece of parity.
    pub(crate) async fn row_sums(
        &self,
        column: ColumnId,
        key: ChunkKey,
        rows: Range<u32>,
        context: &RequestContext,
    ) -> Result<Option<Vec<u32>>, Error> {
        let has_sums = |sealed: Sealed| sealed.role.row_sums(sealed.size) > 0;
        if !column.is_coded() || !self.core.index.read().get(column, key).is_some_and(has_sums) {
            return Ok(None);
        }
        let core = Arc::clone(&self.core);
        let read = move |(): &mut (), reach| {
            core.with_chunk(column, key, |sealed| core.row_sums(sealed, rows.clone(), reach))
        };
        self.readers.run(context, 1, (), read).await?.1.map(Some)
    }

    /// One of the pieces of parity that are here, and its index. It is drawn at random, though not
    /// evenly, and there may be none even if there are some.
    pub(crate) async fn sample_parity(&self) -> Result<Option<(CodedChunk, usize)>, Error> {
        self.blocking(|core| {
            let Some((column, sealed)) = core.draw_parity() else { return Ok(None) };
            let holding = core.holding(column, &sealed)?.filter(|holding| !holding.damaged);
            let coded = holding.and_then(|holding| CodedChunk::new(holding.chunk?));
            Ok(coded.map(|coded| (coded, sealed.role.index())))
        })
        .await
    }

    /// Counts a `piece` of parity as damaged, unless `row` has this checksum and this row sum.
    pub(crate) async fn check_parity(
        &self,
        piece: &Chunk,
        row: u32,
        expected: (u32, u32),
    ) -> Result<(), Error> {
        let (column, key) = (piece.column_id(), ChunkKey::try_from(piece.id)?);
        self.blocking(move |core| {
            core.with_chunk(column, key, |sealed| {
                let filled =
                    core.read(sealed, row, &mut [Box::new([0; BLOCK_SIZE])], Reach::Once)?;
                let sums = core.row_sums(sealed, row..row + 1, Reach::Device)?;
                let found = filled.iter().map(|block| block.checksum).zip(sums);
                found.eq([expected]).then_some(()).ok_or_else(mismatch)
            })?
        })
        .await
    }
}

impl Core {
    fn row_sums(
        &self,
        sealed: &Sealed,
        rows: Range<u32>,
        reach: Reach,
    ) -> std::io::Result<Vec<u32>> {
        let file = self.files.reader(sealed.file(), reach)?;
        let bytes =
            file.read_vec(sealed.offset.into(), record::rows_span(sealed, 0..0).start, reach)?;
        let sums = Head::parse(sealed, &bytes).ok_or_else(mismatch)?.row_sums();
        Ok(sums.skip(rows.start as usize).take(rows.len()).collect())
    }

    fn draw_parity(&self) -> Option<(ColumnId, Sealed)> {
        let (index, rng) = (self.index.read(), &mut rand::rng());
        let is_coded = |column: &ColumnId| column.is_coded();
        let column = index.columns().into_iter().filter(is_coded).choose(rng)?;
        let (oldest, newest) = index.times(column)?;
        let from_ms = rand::random_range(oldest..=newest);
        let run = index.page(column, from_ms.checked_sub(1).map(ChunkKey::last_at), SAMPLE_RUN);
        let sealed = run.into_iter().filter(|it| it.role.row_sums(it.size) > 0).choose(rng)?;
        Some((column, sealed))
    }
}
