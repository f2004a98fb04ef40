//! Writing one chunk: whole, if all its blocks are at hand, or else piece by piece.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use keelhaul_model::checksum::{ChunkSum, Position};
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{Abandon, Append, Chunk, ChunkId, Request, Seal};
use keelhaul_model::limits::{MAX_CHUNK_BYTES, MAX_TRANSFER_BLOCKS};
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind};
use keelhaul_mux::Block;
use prost::Message;
use tokio::time::{Sleep, sleep};

use crate::copies::Copies;
use crate::link::Lane;
use crate::{Replicas, Upload};

const BLOCK_BYTES: u32 = BLOCK_SIZE as u32;

/// Enough appends in flight to keep a link busy. Beyond that, blocks wait and make larger ones.
const MAX_APPENDS: usize = 4;

/// How many groups a whole chunk is offered to, and how many maps a seal is tried under.
const MAX_TRIES: usize = 3;

/// Where an upload's chunks go, and what names them.
pub(crate) struct Destination {
    pub(crate) replicas: Replicas,
    pub(crate) upload: Upload,
    next_sequence: AtomicU32,
}

impl Destination {
    pub(crate) fn new(replicas: Replicas, upload: Upload) -> Self {
        Self { replicas, upload, next_sequence: AtomicU32::new(0) }
    }

    /// Writes and seals a chunk in one request to each replica. The blocks are kept until that
    /// has worked, so if it fails they are simply written somewhere else.
    pub(crate) async fn write_whole(
        &self,
        origin: Position,
        blocks: Vec<Block>,
    ) -> Result<Chunk, Error> {
        let mut tries = 0;
        loop {
            let topology = self.replicas.topology();
            let mut chunk = self.new_chunk(topology.choose_group()?, origin);
            grow(&mut chunk, &blocks);
            let group = topology.group(chunk.group)?;
            let request = self.append_request(&chunk, 0, Some(group.epoch));
            let copies = Copies::new(&self.replicas, &topology, group);
            let lane = Lane::for_size(chunk.size.into());
            let Err(error) = copies.seal(group, lane, request, blocks.clone()).await else {
                return Ok(chunk);
            };
            tries += 1;
            if tries == MAX_TRIES {
                return Err(error);
            }
            if error.kind == ErrorKind::StaleEpoch {
                Box::pin(self.replicas.await_map_after(topology.map.epoch)).await;
            }
            self.replicas.0.metrics.rewrites.inc();
        }
    }

    fn new_chunk(&self, group: u32, origin: Position) -> Chunk {
        let sequence = self.next_sequence.fetch_add(1, Relaxed);
        let id = Some(ChunkId { upload: Some(self.upload.id), sequence });
        Chunk { id, group, size: 0, checksum: 0, salt: origin.salt, origin: origin.offset }
    }

    /// An append at `first_block`. With the group's epoch, it also seals `chunk`.
    fn append_request(&self, chunk: &Chunk, first_block: u32, epoch: Option<u64>) -> Bytes {
        let seal =
            |epoch| Seal { chunk: Some(*chunk), owner: Some(self.upload.owner.clone()), epoch };
        let Chunk { id, salt, origin, .. } = *chunk;
        self.request(Operation::Append(Append {
            id,
            first_block,
            salt,
            origin,
            seal: epoch.map(seal),
        }))
    }

    fn request(&self, operation: Operation) -> Bytes {
        Request { id: self.upload.request_id, operation: Some(operation) }.encode_to_vec().into()
    }
}

/// A chunk that is being written as its blocks arrive. Between appends it holds no blocks, and
/// nothing on any link. Dropping it unsealed abandons it.
pub(crate) struct OpenChunk {
    destination: Arc<Destination>,
    copies: Arc<Copies>,
    /// Describes what has been appended so far.
    chunk: Chunk,
    appends: FuturesUnordered<BoxFuture<'static, Result<(), Error>>>,
    /// Set once, so that a slow upload does not pay for a timer with every block.
    too_old: Pin<Box<Sleep>>,
    cut_short: bool,
    sealed: bool,
}

impl OpenChunk {
    pub(crate) fn new(destination: Arc<Destination>, origin: Position) -> Result<Self, Error> {
        let replicas = &destination.replicas;
        let topology = replicas.topology();
        let chunk = destination.new_chunk(topology.choose_group()?, origin);
        Ok(Self {
            copies: Arc::new(Copies::new(replicas, &topology, topology.group(chunk.group)?)),
            chunk,
            appends: FuturesUnordered::new(),
            too_old: Box::pin(sleep(replicas.0.config.max_chunk_age)),
            cut_short: false,
            sealed: false,
            destination,
        })
    }

    /// How many blocks the next append may have.
    pub(crate) fn room(&self) -> u32 {
        if self.is_due() || self.appends.len() >= MAX_APPENDS {
            return 0;
        }
        ((MAX_CHUNK_BYTES - self.chunk.size) / BLOCK_BYTES).min(MAX_TRANSFER_BLOCKS)
    }

    /// Whether it is time to seal. A chunk that has lost a replica is sealed at once: its blocks
    /// are gone from memory, so losing another would fail the upload.
    pub(crate) fn is_due(&self) -> bool {
        self.cut_short
            || self.chunk.size == MAX_CHUNK_BYTES
            || !self.chunk.size.is_multiple_of(BLOCK_BYTES)
            || self.copies.has_lost_one()
    }

    /// The offset in the body at which the chunk starts.
    pub(crate) fn origin(&self) -> u64 {
        self.chunk.origin
    }

    pub(crate) fn cut_short(&mut self) {
        self.cut_short = true;
    }

    pub(crate) fn append(&mut self, blocks: Vec<Block>) {
        let first_block = self.chunk.size / BLOCK_BYTES;
        let request = self.destination.append_request(&self.chunk, first_block, None);
        grow(&mut self.chunk, &blocks);
        let (copies, lane) = (self.copies.clone(), self.lane());
        self.appends.push(Box::pin(async move { copies.append(lane, request, blocks).await }));
    }

    /// Drives the appends. Returns whether any has ended.
    pub(crate) fn drive(&mut self, context: &mut Context<'_>) -> Result<bool, Error> {
        let mut progressed = false;
        while let Poll::Ready(Some(result)) = self.appends.poll_next_unpin(context) {
            result?;
            progressed = true;
        }
        self.cut_short |= self.too_old.as_mut().poll(context).is_ready();
        Ok(progressed)
    }

    /// Waits for the appends, and then makes the chunk durable.
    pub(crate) async fn seal(mut self) -> Result<Chunk, Error> {
        while let Some(result) = self.appends.next().await {
            result?;
        }
        let replicas = &self.destination.replicas;
        let end = self.chunk.size.div_ceil(BLOCK_BYTES);
        let mut tries = 0;
        loop {
            // The group may have changed since the chunk was opened. Then only the copies on
            // nodes that are still its members count.
            let topology = replicas.topology();
            let group = topology.group(self.chunk.group)?;
            let request = self.destination.append_request(&self.chunk, end, Some(group.epoch));
            tries += 1;
            match self.copies.seal(group, self.lane(), request, Vec::new()).await {
                Ok(()) => break,
                Err(error) if error.kind == ErrorKind::StaleEpoch && tries < MAX_TRIES => {
                    replicas.await_map_after(topology.map.epoch).await;
                }
                Err(error) => return Err(error),
            }
        }
        self.sealed = true;
        Ok(self.chunk)
    }

    /// A body of unknown size counts as small until it proves otherwise.
    fn lane(&self) -> Lane {
        let so_far = self.chunk.origin + u64::from(self.chunk.size);
        Lane::for_size(self.destination.upload.size.unwrap_or(so_far))
    }
}

impl Drop for OpenChunk {
    fn drop(&mut self) {
        let request =
            || self.destination.request(Operation::Abandon(Abandon { id: self.chunk.id }));
        self.copies.abandon(self.sealed, request);
    }
}

fn grow(chunk: &mut Chunk, blocks: &[Block]) {
    let mut sum = ChunkSum(chunk.checksum);
    for block in blocks {
        sum.update(block.checksum());
        chunk.size += block.len() as u32;
    }
    chunk.checksum = sum.0;
}
