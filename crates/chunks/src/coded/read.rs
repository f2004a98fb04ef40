//! One bounded read of a coded chunk: from the piece that has the blocks, or else decoded from
//! the others.

use std::pin::pin;
use std::sync::Arc;

use futures::future::{Either, select};
use keelhaul_coding::{BlockLocation, CodedChunk};
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind};
use keelhaul_mux::{Account, Block, Lease, Page};
use tokio::time::Instant;

use super::Recovery;
use crate::client::StorageClient;
use crate::held_back::is_network_full;
use crate::node::{Node, Preference};
use crate::scope::RequestScope;
use crate::wanted::Wanted;

/// A row of 5+4 takes 12 pages, and 20 while every piece of its group is moving.
const MOST_SPARE_PAGES: u32 = 24;

/// The least size of [`Config::decoding_memory`](crate::Config::decoding_memory). A budget keeps the
/// last of itself for other purposes than pages.
pub const DECODING_BYTES: u64 = (MOST_SPARE_PAGES as u64 + 4) * BLOCK_SIZE as u64;

/// Some blocks of one cell.
#[derive(Clone, Copy)]
struct CellRead<'a> {
    storage: &'a StorageClient,
    scope: &'a RequestScope,
    account: &'a Account,
    coded: &'a CodedChunk,
    place: BlockLocation,
}

impl StorageClient {
    /// As [`read`](Self::read), but it stops at the end of the first block's cell.
    pub(crate) async fn read_coded(
        &self,
        coded: CodedChunk,
        Wanted { chunk, first_block, scope }: Wanted<'_>,
        mut lease: Lease,
        account: &Account,
    ) -> Result<Vec<Block>, Error> {
        let place = coded.geometry().locate(first_block);
        let read = CellRead { storage: self, scope, account, coded: &coded, place };
        drop(lease.split(lease.pages().saturating_sub(place.run)));
        let blocks = match read.first_try(lease).await {
            Err(error) if !scope.context.is_expired() && error.kind != ErrorKind::TimedOut => {
                Box::pin(read.last_try()).await?
            }
            result => result?,
        };
        let origin = BlockPosition { salt: chunk.salt, offset: chunk.origin };
        let rebind = |(block, nth): (Block, u32)| {
            let in_chunk = origin.advance(u64::from(first_block + nth) * BLOCK_SIZE as u64);
            let in_piece = coded.binding(place.index, place.row + nth);
            let checksum = in_piece.rebind(block.checksum(), in_chunk);
            block.with_checksum(checksum)
        };
        Ok(blocks.into_iter().zip(0..).map(rebind).collect())
    }
}

impl CellRead<'_> {
    /// A node that is down or slow is not asked, if enough others are neither.
    async fn first_try(self, lease: Lease) -> Result<Vec<Block>, Error> {
        let (piece, now) = (self.coded.piece(self.place.index), Instant::now());
        let is_good = |node: &Arc<Node>| node.read_preference(now) == Preference::Good;
        let mut holders = self.storage.topology().readers(&piece)?;
        if !holders.iter().all(is_good)
            && self.sources()?.iter().filter(|(_, node)| is_good(node)).count() >= self.needed()
        {
            holders.retain(is_good);
        }
        self.race(&holders, lease).await
    }

    /// One block, from any node at all. Many pieces may be damaged within a cell, and yet each row
    /// have enough that are good.
    async fn last_try(self) -> Result<Vec<Block>, Error> {
        let holders = self.storage.topology().readers(&self.coded.piece(self.place.index))?;
        self.race(&holders, self.account.child().lease(1).await).await
    }

    /// Asks `holders`, and decodes the blocks as soon as they have failed or take unusually long.
    async fn race(self, holders: &[Arc<Node>], lease: Lease) -> Result<Vec<Block>, Error> {
        let (piece, count) = (self.coded.piece(self.place.index), lease.pages());
        let Some(first) = holders.first() else {
            drop(lease);
            return Box::pin(self.decode(count)).await;
        };
        let wanted = Wanted { chunk: &piece, first_block: self.place.row, scope: self.scope };
        let mut direct = pin!(self.storage.race(wanted, holders, lease, self.account));
        let hedging = self.storage.hedging(self.scope.context.priority);
        let is_full =
            || self.sources().is_ok_and(|all| is_network_full(all.iter().map(|it| &it.1)));
        // Decoding is a read of so many nodes. The most promising stands for them all.
        let place = async {
            let (_, node) = self.sources().ok()?.into_iter().next()?;
            node.place_for_hedge(&self.scope.context, count * self.needed() as u32).await
        };
        let (late, _place) = match hedging.wait(&mut direct, is_full, self.needed(), place).await {
            Ok(Ok(blocks)) => return Ok(blocks),
            Ok(Err(error)) if self.scope.context.is_expired() => return Err(error),
            Ok(Err(_)) => return Box::pin(self.decode(count)).await,
            Err(late) => late,
        };
        self.storage.shared.metrics.hedges.inc();
        match select(direct, Box::pin(self.decode(count))).await {
            Either::Left((Ok(blocks), _)) => Ok(blocks),
            Either::Left((Err(_), decoding)) => decoding.await,
            Either::Right((Ok(blocks), _)) => {
                first.read_was_late(late);
                Ok(blocks)
            }
            Either::Right((Err(_), direct)) => direct.await,
        }
    }

    /// At least one block, and at most `count`.
    async fn decode(self, count: u32) -> Result<Vec<Block>, Error> {
        let Self { storage, scope, coded, place: BlockLocation { index, row, .. }, .. } = self;
        let sources = self.sources()?;
        let sources: Vec<_> = sources.iter().map(|(index, node)| (*index, &**node)).collect();
        let read = async |index, node, lease| {
            let wanted = Wanted { chunk: &coded.piece(index), first_block: row, scope };
            let rows = wanted.read(node, lease).await;
            rows.inspect_err(|_| _ = storage.shared.metrics.failed_reads.inc())
        };
        let hedge_delay = storage.hedging(scope.context.priority).delay();
        let recovery = Recovery { coded, index, rows: row..row + count, hedge_delay };
        let rows = pin!(async {
            let (lease, home) = self.memory(recovery.pages_a_row(&sources), count).await;
            let blocks = recovery.run_in(lease, &sources, read).await?.blocks;
            let Some(mut page) = home else { return Ok(blocks) };
            page.extend(&blocks[0]);
            Ok(vec![page.into_block(blocks[0].checksum())])
        });
        let rows = scope.unless_expired(rows).await;
        let rows =
            rows.unwrap_or_else(|| Err(Error::new(ErrorKind::TimedOut, "waiting for pieces")));
        // Pieces may have moved.
        let blocks = rows.inspect_err(|_| storage.shared.map_doubted.notify_one())?;
        storage.shared.metrics.decoded_reads.inc();
        Ok(blocks)
    }

    /// The pages to decode up to `rows` rows in, from whichever memory has them first.
    ///
    /// The memory that was set aside gives one row. No client may be able to keep any of that, so a
    /// page of the stream's comes with it, into which the result must be copied (P5.g).
    async fn memory(self, pages_a_row: u32, rows: u32) -> (Lease, Option<Page>) {
        let spare = self.storage.shared.config.decoding_memory.as_ref();
        let from_spare = async {
            let spare = spare.filter(|_| pages_a_row <= MOST_SPARE_PAGES)?;
            // This comes first, since the wait for it may be a wait for a client.
            let home = self.account.child().lease(1).await.page()?;
            Some((spare.account("").child().lease_units(pages_a_row, 1).await, home))
        };
        tokio::select! {
            biased;
            lease = self.account.lease_units(pages_a_row, rows) => (lease, None),
            Some((lease, home)) = from_spare => (lease, Some(home)),
        }
    }

    /// The nodes that may have the other pieces, with their indexes, the most promising first.
    fn sources(self) -> Result<Vec<(usize, Arc<Node>)>, Error> {
        let (topology, number) = (self.storage.topology(), self.coded.chunk().group);
        let holders = topology.group(number)?.holders_of(number).filter_map(|holder| {
            Some((self.coded.index_at(holder.column.position?), topology.node(holder.node).ok()?))
        });
        let mut sources: Vec<_> = holders.filter(|(index, _)| *index != self.place.index).collect();
        let now = Instant::now();
        sources.sort_by_cached_key(|(index, node)| (node.read_preference(now), *index));
        Ok(sources)
    }

    fn needed(self) -> usize {
        self.coded.geometry().scheme.data()
    }
}
