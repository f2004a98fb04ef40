//! Appends and reads.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_coding::CELL_BLOCKS;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{Append, Appended, ChunkId, Read, ReadLatest, RowSums};
use keelhaul_model::limits::MAX_TRANSFER_BLOCKS;
use keelhaul_model::{BLOCK_SIZE, ColumnId, Error, ErrorKind, NameHash, Priority};
use keelhaul_mux::Block;
use keelhaul_queue::RequestContext;
use prost::Message;
use tokio::time::Instant;

use super::{Exchange, StorageService};
use crate::store::{Blocks, ChunkKey, Draft, Label, Staged, block_count};

/// The longest that a seal lingers, whatever its writer allows. Its chunk is open meanwhile.
const MOST_LINGER: Duration = Duration::from_secs(1);

/// Comes after each wait and before each use of the disk, so that the disk does no work whose
/// result nobody wants (P6.d).
fn check_deadline(context: &RequestContext) -> Result<(), Error> {
    if context.is_expired() {
        return Err(Error::new(ErrorKind::TimedOut, "the caller has stopped waiting"));
    }
    Ok(())
}

impl StorageService {
    /// Says how long its seal lingered.
    pub(super) async fn append(
        &self,
        append: Append,
        context: &RequestContext,
        exchange: &mut Exchange,
    ) -> Result<Duration, Error> {
        let key = ChunkKey::try_from(append.id)?;
        let draft = Draft::by_writer(key);
        let position = BlockPosition { salt: append.salt, offset: append.origin };
        let linger_ms = append.seal.as_ref().map_or(0, |seal| seal.linger_ms);
        let seal = match append.seal {
            Some(seal) => Some((Label::new(seal.chunk, seal.owner, seal.piece)?, seal.epoch)),
            None => None,
        };
        if seal.as_ref().is_some_and(|(label, _)| label.key != key) {
            return Err(Error::new(ErrorKind::Invalid, "the seal is for another chunk"));
        }

        let mut blocks = self.receive(exchange).await?;
        if let Some((label, epoch)) = &seal
            && (append.first_block, position) == (0, label.position)
            && !blocks.is_empty()
            && label.piece.is_none()
            && let Some(mut staged) = self.store.stage(label.size, context)
        {
            while !blocks.is_empty() {
                blocks.into_iter().try_for_each(|block| staged.push(&block, block.checksum()))?;
                blocks = self.receive(exchange).await?;
            }
            check_deadline(context)?;
            self.store.seal_staged(draft, label, *epoch, staged, context).await?;
            return Ok(Duration::ZERO);
        }

        // Whatever has arrived is written and let go before more is waited for (P5.g).
        let mut next_block = append.first_block;
        while !blocks.is_empty() {
            let first = next_block;
            check_deadline(context)?;
            if let Some(cell) = self.store.stage_cell(context) {
                let cell = Box::pin(self.gather(cell, &mut blocks, exchange)).await?;
                next_block = first.saturating_add(cell.count() as u32);
                self.store.append(draft, position, first, cell, context).await?;
            } else {
                next_block = first.saturating_add(blocks.len() as u32);
                self.store
                    .append(draft, position, first, std::mem::take(&mut blocks), context)
                    .await?;
            }
            if blocks.is_empty() {
                blocks = self.receive(exchange).await?;
            }
        }
        let mut lingered = Duration::ZERO;
        if linger_ms > 0 {
            let longest = Duration::from_millis(linger_ms.into()).min(MOST_LINGER);
            lingered = Box::pin(self.store.linger(longest)).await;
        }
        if let Some((label, epoch)) = &seal {
            check_deadline(context)?;
            self.store.seal(draft, label, *epoch, context).await?;
        }
        Ok(lingered)
    }

    /// Copies `blocks` into `cell`, and then those that follow, until it is full or the body has ended.
    async fn gather(
        &self,
        mut cell: Staged,
        blocks: &mut Vec<Block>,
        exchange: &mut Exchange,
    ) -> Result<Staged, Error> {
        while !blocks.is_empty() {
            let count = blocks.len().min(CELL_BLOCKS as usize - cell.count());
            blocks.drain(..count).try_for_each(|block| cell.push(&block, block.checksum()))?;
            if cell.count() == CELL_BLOCKS as usize {
                break;
            }
            *blocks = self.receive(exchange).await?;
        }
        Ok(cell)
    }

    /// The answer to an append that has succeeded.
    pub(super) fn appended(&self, lingered: Duration) -> Bytes {
        let lingered_us = lingered.as_micros().try_into().unwrap_or(u32::MAX);
        Appended { is_crowded: self.store.is_crowded(), lingered_us }.encode_to_vec().into()
    }

    /// The blocks that have arrived: at least one, until the body has ended.
    async fn receive(&self, exchange: &mut Exchange) -> Result<Vec<Block>, Error> {
        let blocks = exchange.receive().await?;
        let bytes = blocks.iter().map(|block| block.len() as u64).sum();
        self.metrics.received_bytes.inc_by(bytes);
        self.rate_limiter.note_served(bytes);
        Ok(blocks)
    }

    pub(super) async fn read_latest(
        &self,
        ReadLatest { name, group, commit_us }: ReadLatest,
        context: &RequestContext,
        exchange: &mut Exchange,
    ) -> Result<Bytes, Error> {
        let (ago, column) = (Duration::from_micros(commit_us.into()), ColumnId(group.0));
        let key = self.latest.lock().get(NameHash(name), ago, Instant::now());
        let Some(key) = key.filter(|key| self.store.size_of(column, *key).is_ok()) else {
            return Ok(Bytes::new());
        };
        let id = ChunkId::from(key);
        let read = Read { id: Some(id), column, blocks: MAX_TRANSFER_BLOCKS, ..Read::default() };
        let _counted = self.metrics.begin(&Operation::Read(read));
        self.read(read, context, exchange).await?;
        Ok(id.encode_to_vec().into())
    }

    /// The answer has the [`RowSums`] of a piece.
    pub(super) async fn read(
        &self,
        read: Read,
        context: &RequestContext,
        exchange: &mut Exchange,
    ) -> Result<Bytes, Error> {
        let key = ChunkKey::try_from(read.id)?;
        if read.blocks > MAX_TRANSFER_BLOCKS {
            return Err(Error::new(ErrorKind::Invalid, "too many blocks in one read"));
        }
        let size = self.store.size_of(read.column, key)?;
        let end = read.first_block.saturating_add(read.blocks).min(block_count(size));
        if read.blocks > 0 && read.first_block >= end {
            return Err(ErrorKind::BadRange.into());
        }

        if context.priority != Priority::Background {
            let blocks = end.saturating_sub(read.first_block);
            self.rate_limiter.note_served(size.min(blocks * BLOCK_SIZE as u32).into());
        }
        let sums = self.store.row_sums(read.column, key, read.first_block..end, context).await?;
        let mut next = read.first_block;
        while next < end {
            let pages = exchange.pages(end - next).await?;
            check_deadline(context)?;
            let count = pages.len() as u32;
            for (mut page, filled) in
                self.store.read(read.column, key, next, pages, context).await?
            {
                page.set_len(filled.length);
                exchange.send(page.into_block(filled.checksum))?;
                self.metrics.sent_bytes.inc_by(filled.length as u64);
            }
            next += count;
        }
        Ok(sums.map(|sums| RowSums { sums }.encode_to_vec().into()).unwrap_or_default())
    }
}
