//! Repair of a coded chunk's piece: copying it from a node that had its position, or else
//! computing it from other pieces.

use std::ops::Range;

use keelhaul_chunks::{Recovery, Rows};
use keelhaul_coding::{CELL_BLOCKS, CodedChunk};
use keelhaul_model::checksum::ChunkSum;
use keelhaul_model::chunk::{Chunk, Fetch, Holding, Piece};
use keelhaul_model::defect::Defect;
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind};
use keelhaul_mux::{Account, Block, Lease};
use keelhaul_queue::Permit;

use super::StorageService;
use super::fetch::{CONTEXT, Got, STEP_OVERHEAD_BYTES, Source, Unfinished};
use super::rate_limiter::FetchLimits;
use crate::store::{Draft, Error as StoreError, Label};
use crate::timers::HUNG_AFTER;

/// The piece that is being made, and where others are.
struct Rebuild<'a> {
    service: &'a StorageService,
    coded: CodedChunk,
    index: usize,
    /// Those that have the same piece: leavers, strays, or this node if its own is damaged.
    originals: Vec<&'a Source>,
    /// The rest, with their indexes. Among equals data comes first, since it needs no decoding.
    others: Vec<(usize, &'a Source)>,
    account: Account,
}

impl StorageService {
    pub(super) async fn rebuild(
        &self,
        coded: CodedChunk,
        Holding { owner, damaged, .. }: Holding,
        fetch: &Fetch,
        sources: &[Source],
        limits: FetchLimits,
        permit: Permit,
    ) -> Result<Got, Error> {
        let (geometry, index) = (coded.geometry(), index_at(&coded, fetch.position)?);
        let label = |checksum, row_sums| {
            let piece = Piece { index: index as u32, checksum, row_sums };
            Label::new(Some(*coded.chunk()), owner.clone(), Some(piece))
        };
        let unsummed = label(0, vec![0; geometry.row_sums(index) as usize])?;
        let draft = Draft::by_repair(unsummed.key);
        let _unfinished = Unfinished(&self.store, draft);
        if self.has_already(&unsummed, fetch.epoch).await? {
            return Ok(Got::Already);
        }

        let positions = fetch.source_positions.iter().map(|&position| index_at(&coded, position));
        let indexes: Vec<_> = positions.collect::<Result<_, _>>()?;
        let mut rebuild = Rebuild::new(self, coded, index, indexes.into_iter().zip(sources));
        if damaged && index >= geometry.scheme.data() {
            // It may pass its checksums and yet be wrong. It can help to decode, since that is checked.
            rebuild.others.extend(rebuild.originals.drain(..).map(|source| (index, source)));
        }
        let (mut next, mut sum, mut row_sums) = (0, ChunkSum::default(), Vec::new());
        while next < geometry.piece_blocks(index) {
            let rows = next..geometry.piece_blocks(index).min(next + CELL_BLOCKS);
            let Rows { blocks, sums } = rebuild.step(rows, limits).await?;
            blocks.iter().for_each(|block| sum.update(block.checksum()));
            row_sums.extend(sums);
            let count = blocks.len() as u32;
            self.store.append(draft, unsummed.position, next, blocks, CONTEXT).await?;
            next += count;
        }
        // A spinning disk gathers seals for a while, and the next pieces are to be among them.
        let _permit = Some(permit).filter(|_| !self.store.is_spinning());
        self.store.seal(draft, &label(sum.0, row_sums)?, fetch.epoch, CONTEXT).await?;
        self.metrics.fetched_bytes.inc_by(unsummed.size.into());
        Ok(Got::Copied)
    }

    /// Computes some rows of one of this node's pieces of parity afresh, and counts the piece as
    /// damaged if they differ. Its own checksums cannot show that it was computed wrongly.
    pub(crate) async fn check_some_parity(&self) -> Result<(), Error> {
        let Some((coded, index)) = self.store.sample_parity().await? else { return Ok(()) };
        let (map, group) = (self.map.lock().clone(), coded.chunk().group);
        let members = map.groups.get(group.index()).into_iter().flat_map(|it| it.members_of(group));
        let indexed = members.filter_map(|it| Some((coded.index_at(it.column.position?), it.node)));
        let sources: Vec<_> =
            indexed.map(|(index, node)| (index, Source::new(node, false))).collect();
        let sources = sources.iter().map(|(index, source)| (*index, source));
        let rebuild = Rebuild::new(self, coded, index, sources);

        // The last row is the one with short and absent blocks.
        let rows = coded.geometry().rows();
        for row in [rand::random_range(0..rows), rows - 1] {
            let Rows { blocks, sums } = rebuild.recover(row..row + 1).await?;
            let expected = (blocks[0].checksum(), sums[0]);
            self.store.check_parity(&coded.piece(index), row, expected).await?;
        }
        self.metrics.checked_parity.inc();
        Ok(())
    }
}

impl<'a> Rebuild<'a> {
    fn new(
        service: &'a StorageService,
        coded: CodedChunk,
        index: usize,
        sources: impl Iterator<Item = (usize, &'a Source)>,
    ) -> Self {
        let (same, mut others): (Vec<_>, Vec<_>) = sources.partition(|(it, _)| *it == index);
        others.sort_by_key(|(index, _)| *index);
        let originals = same.into_iter().map(|(_, source)| source).collect();
        let account = service.dialer.budget.account("repair").child();
        Self { service, coded, index, originals, others, account }
    }

    /// At least the first of `rows`. It is paced by the bytes that it reads.
    async fn step(&mut self, rows: Range<u32>, limits: FetchLimits) -> Result<Rows, Error> {
        let cost = (rows.len() * BLOCK_SIZE) as u64 + STEP_OVERHEAD_BYTES;
        if Defect::AnyPosition.is_planted()
            && let Some(rows) = self.old_rows(rows.clone()).await
        {
            return Ok(rows);
        }
        let mut is_damaged = false;
        while !is_damaged && let Some(&original) = self.originals.last() {
            self.pace(cost, limits).await;
            let lease = self.account.lease(rows.len() as u32).await;
            match self.read(self.index, original, rows.start, lease).await {
                Ok(rows) => return Ok(rows),
                // Its other rows may be the only good ones.
                Err(error) if error.kind == ErrorKind::ChunkDamaged => is_damaged = true,
                Err(_) => _ = self.originals.pop(),
            }
        }
        self.pace(cost * self.coded.geometry().scheme.data() as u64, limits).await;
        // A step waits for its slowest source, and decoding costs far less than a seek.
        self.others.sort_by_cached_key(|&(index, it)| (self.service.backlog_at(it), index));
        match self.recover(rows.clone()).await {
            // Many pieces may be damaged within a cell, and yet each row have enough that are good.
            Err(error)
                if (is_damaged || error.kind == ErrorKind::ChunkDamaged) && rows.len() > 1 =>
            {
                Box::pin(self.step(rows.start..rows.start + 1, limits)).await
            }
            recovered => recovered.inspect(|rows| {
                self.service.metrics.rebuilt_blocks.inc_by(rows.blocks.len() as u64);
            }),
        }
    }

    /// A spinning disk writes all the pieces of a round at once, so a step costs it no seek.
    async fn pace(&self, bytes: u64, limits: FetchLimits) {
        match self.service.store.is_spinning() {
            true => self.service.rate_limiter.admit(bytes, limits).await,
            false => self.service.pace(bytes, limits).await,
        }
    }

    /// For the planted defect: rows of another piece that this node has, as if they were this one's.
    async fn old_rows(&self, rows: Range<u32>) -> Option<Rows> {
        let whole_in = |index| Chunk { size: self.coded.chunk().size, ..self.coded.piece(index) };
        let is_here = |index| self.service.store.upkeep().find(&[whole_in(index)]) == [true];
        let &(old, source) = self.others.iter().find(|(index, _)| is_here(*index))?;
        let lease = self.account.lease(rows.len() as u32).await;
        let blocks = self.read(old, source, rows.start, lease).await.ok()?.blocks.into_iter();
        let rebind = |(block, row): (Block, _)| {
            let checksum = self.coded.binding(self.index, row).checksum(&block);
            block.with_checksum(checksum)
        };
        let blocks: Vec<_> = blocks.zip(rows).map(rebind).collect();
        let sums = vec![0; blocks.len().min(self.coded.geometry().row_sums(self.index) as usize)];
        Some(Rows { blocks, sums })
    }

    async fn recover(&self, rows: Range<u32>) -> Result<Rows, Error> {
        let read = |index, source, lease| self.read(index, source, rows.start, lease);
        let (coded, index) = (&self.coded, self.index);
        // If the sources of some rows are all silent for this long, one more is asked.
        let recovery = Recovery { coded, index, rows: rows.clone(), hedge_delay: HUNG_AFTER / 10 };
        recovery.run(&self.others, &self.account, read).await
    }

    async fn read(
        &self,
        index: usize,
        source: &Source,
        first_row: u32,
        lease: Lease,
    ) -> Result<Rows, Error> {
        self.service.read_rows(source, &self.coded.piece(index), first_row, lease).await
    }
}

fn index_at(coded: &CodedChunk, position: u32) -> Result<usize, StoreError> {
    match u8::try_from(position) {
        Ok(position) if usize::from(position) < coded.geometry().scheme.pieces() => {
            Ok(coded.index_at(position))
        }
        _ => Err(StoreError::Invalid("the chunk's scheme has no such position")),
    }
}
