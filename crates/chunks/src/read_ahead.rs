//! Reading an object ahead of an owner that waits only for other nodes, as a copy does.

use std::future::pending;

use keelhaul_model::{BLOCK_SIZE, Error};
use keelhaul_mux::Block;

use crate::reader::Reader;

/// The most that are ready or on their way: 2 MiB, or a cell for each of a reader's reads.
const MOST_BLOCKS: u32 = 128;

/// Another read is worth its request only for this many.
const FEWEST_BLOCKS: u32 = 16;

/// Keeps a [`Reader`]'s reads in flight, as far as there is memory to spare, and collects their blocks.
///
/// It has no task of its own. Its owner must wait for [`progress`](Self::progress) beside whatever
/// else it waits for, since reads hold permits that other requests need.
pub struct ReadAhead {
    reader: Reader,
    blocks: Vec<Block>,
}

impl ReadAhead {
    /// Nothing is read before the first wait for progress.
    pub fn new(reader: Reader) -> Self {
        Self { reader, blocks: Vec::new() }
    }

    /// How many blocks can be taken now. Only the last may be short, as one that ends a part is.
    pub fn ready(&self) -> u32 {
        let short = self.blocks.iter().position(|block| block.len() < BLOCK_SIZE);
        short.map_or(self.blocks.len(), |place| place + 1) as u32
    }

    /// The next `count` of those.
    pub fn take(&mut self, count: u32) -> Vec<Block> {
        self.blocks.drain(..count as usize).collect()
    }

    /// Whether no block is ready or on its way, so that it may be waiting for memory.
    pub fn is_idle(&self) -> bool {
        self.room() == MOST_BLOCKS
    }

    /// Whether every block has been taken.
    pub fn is_done(&self) -> bool {
        self.reader.is_done() && self.blocks.is_empty()
    }

    /// Returns when it has ceased to be idle, or has more blocks ready. Cancel-safe.
    pub async fn progress(&mut self) -> Result<(), Error> {
        if self.is_idle() && !self.is_done() {
            return self.reader.fetch(MOST_BLOCKS).await;
        }
        while self.room() >= FEWEST_BLOCKS && self.reader.fetch_ahead(self.room()) {}
        if self.reader.promised() == 0 {
            return pending().await;
        }
        self.blocks.extend(self.reader.next().await?);
        Ok(())
    }

    /// Makes progress until a read fails. Cancel-safe.
    pub async fn keep_going(&mut self) -> Error {
        loop {
            if let Err(error) = self.progress().await {
                return error;
            }
        }
    }

    fn room(&self) -> u32 {
        MOST_BLOCKS - self.blocks.len() as u32 - self.reader.promised()
    }
}
