//! Reading a range of an object of any size, a little at a time.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use keelhaul_coding::{CELL_BLOCKS, CodedChunk};
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::chunk::{Chunk, Extent, Layout};
use keelhaul_model::limits::MAX_TRANSFER_BLOCKS;
use keelhaul_model::{BLOCK_SIZE, Error};
use keelhaul_mux::{Account, Block, Lease};
use keelhaul_queue::{FairQueue, Permit, overloaded};

use crate::cache::Source;
use crate::client::StorageClient;
use crate::guess::{EarlyRead, Guess};
use crate::layout::{MAX_EXTENTS, Seeker};
use crate::node::Node;
use crate::wanted::Wanted;

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

/// Enough reads in flight to hide storage nodes' latency from one fast stream, even if each is of
/// one cell. Those go to different nodes.
const MAX_READS: usize = 8;

/// Fetches an object's blocks from storage nodes, and hands them over verified and in order.
///
/// It reads nothing of its own accord. Its owner calls [`fetch`](Self::fetch) when it has somewhere
/// to put blocks, perhaps [`fetch_ahead`](Self::fetch_ahead), and [`next`](Self::next) for the
/// results. With nothing [`promised`](Self::promised), it holds no pages and nothing on any link.
pub struct Reader {
    storage: StorageClient,
    account: Account,
    seeker: Seeker,
    /// Of the next block to hand over. Whatever they were bound to when they were stored, blocks
    /// leave bound to this salt and their offsets in the object.
    position: BlockPosition,
    /// Where the next read starts.
    asked_to: u64,
    /// How far it had asked before any [`rewind`](Self::rewind).
    furthest: u64,
    end: u64,
    reads: VecDeque<MaybeDone<BoxFuture<'static, Result<Fetched, Error>>>>,
    promised: u32,
}

/// The result of one read.
struct Fetched {
    blocks: Vec<Block>,
    /// How many were asked for.
    count: u32,
    /// What the first is bound to.
    stored_at: BlockPosition,
}

impl Reader {
    /// A reader of the blocks that cover `range`, which must be inside the object. Its pages are
    /// charged to `account`. A small read is refused if every replica that has its bytes is overloaded.
    ///
    /// The request's deadline bounds only the first read. The later ones go at its owner's pace.
    pub async fn new(
        storage: &StorageClient,
        layout: Layout,
        range: Range<u64>,
        account: &Account,
    ) -> Result<Self, Error> {
        let mut seeker = Seeker::new(layout)?;
        let mut position = BlockPosition { salt: 0, offset: range.start };
        if !range.is_empty() {
            let (start, chunk) = seeker.seek(range.start, storage, account).await?;
            position.offset -= (range.start - start) % BLOCK_BYTES;
            position.salt = chunk.salt;
            let (context, (chunk, _)) =
                (&storage.scope.context, piece_at(&chunk, range.start - start));
            if context.priority.is_small() && storage.topology().is_overloaded(&chunk, context) {
                return Err(overloaded("storage"));
            }
        }
        Ok(Self {
            storage: storage.clone(),
            account: account.clone(),
            seeker,
            position,
            asked_to: position.offset,
            furthest: position.offset,
            end: range.end,
            reads: VecDeque::new(),
            promised: 0,
        })
    }

    /// The memory that a reader of `layout` keeps for it: its extents, and those of one manifest.
    pub fn layout_bytes(layout: &Layout) -> u64 {
        let has_manifest = layout.extents.iter().any(|extent| extent.depth > 0);
        let extents = layout.extents.len() + if has_manifest { MAX_EXTENTS } else { 0 };
        (extents * size_of::<Extent>()) as u64
    }

    /// Binds the blocks that are handed over to another salt.
    pub fn set_salt(&mut self, salt: u64) {
        self.position.salt = salt;
    }

    /// Where the next block that is handed over belongs.
    pub fn position(&self) -> BlockPosition {
        self.position
    }

    /// Whether every block has been handed over.
    pub fn is_done(&self) -> bool {
        self.position.offset >= self.end
    }

    /// How many blocks are being fetched.
    pub fn promised(&self) -> u32 {
        self.promised
    }

    /// Whether [`fetch_ahead`](Self::fetch_ahead) is worth a try.
    pub fn can_fetch_ahead(&self) -> bool {
        self.asked_to < self.end && self.reads.len() < MAX_READS
    }

    /// The most blocks that [`fetch_ahead`](Self::fetch_ahead) could ask for in one read.
    pub fn next_read_blocks(&self) -> u32 {
        let next = self.seeker.peek(self.asked_to).filter(|_| self.asked_to < self.end);
        next.map_or(0, |(start, chunk)| self.blocks_left(start, &chunk))
    }

    /// Starts to read up to `max_blocks`, waiting for memory if it must. Call it only when there
    /// is more to read and nothing is promised. Cancel-safe.
    pub async fn fetch(&mut self, max_blocks: u32) -> Result<(), Error> {
        let (start, chunk) = self.seeker.seek(self.asked_to, &self.storage, &self.account).await?;
        let blocks = self.blocks_left(start, &chunk).min(max_blocks);
        let permit = match self.queue(start, &chunk) {
            Some(queue) => {
                Some(queue.acquire(&self.storage.scope.context, self.weight(blocks)).await)
            }
            None => None,
        };
        match self.account.lease(blocks).now_or_never() {
            Some(lease) => self.start_read(start, chunk, lease, permit, None),
            None => {
                // Memory may be waiting on our client, for whom other streams must not (P5.e).
                drop(permit);
                let lease = self.account.lease(blocks).await;
                self.start_read(start, chunk, lease, None, None);
            }
        }
        Ok(())
    }

    /// Starts to read up to `max_blocks` more, if there is memory to spare. Returns whether it did.
    pub fn fetch_ahead(&mut self, max_blocks: u32) -> bool {
        self.start(max_blocks, None)
    }

    /// The same, for a first read that `guess` may have made already.
    pub fn start(&mut self, max_blocks: u32, guess: Option<Guess>) -> bool {
        let context = &self.storage.scope.context;
        if self.can_fetch_ahead()
            && let Some((start, chunk)) = self.seeker.peek(self.asked_to)
            && let blocks = self.blocks_left(start, &chunk).min(max_blocks)
            && let Ok(permit) = self
                .queue(start, &chunk)
                .map(|queue| queue.try_acquire(context, self.weight(blocks)).ok_or(()))
                .transpose()
            && let Some(lease) = self.account.try_lease(blocks)
        {
            self.start_read(start, chunk, lease, permit, guess);
            return true;
        }
        false
    }

    /// The blocks of the oldest read; none if nothing is promised. Only the last may be short.
    /// Cancel-safe.
    pub async fn next(&mut self) -> Result<Vec<Block>, Error> {
        let Some(fetched) = poll_fn(|cx| self.poll_oldest(cx)).await else { return Ok(Vec::new()) };
        let Fetched { mut blocks, count, mut stored_at } = fetched?;
        self.promised -= count;
        for block in &mut blocks {
            if stored_at != self.position {
                let checksum = stored_at.rebind(block.checksum(), self.position);
                *block = block.clone().with_checksum(checksum);
            }
            stored_at = stored_at.advance(block.len() as u64);
            self.position = self.position.advance(block.len() as u64);
        }
        if blocks.len() < count as usize {
            // The later reads would leave a gap.
            self.rewind(0);
        }
        Ok(blocks)
    }

    /// Gives up the reads in flight, and goes back over the last `bytes` that were handed over,
    /// which must be whole blocks.
    pub fn rewind(&mut self, bytes: u64) {
        self.reads = VecDeque::new();
        self.promised = 0;
        self.position.offset -= bytes;
        self.asked_to = self.position.offset;
    }

    /// Drives every read, and takes the oldest if it has ended. A slow download's step often lies across two cells.
    /// Its parts wait for each other, so that they share their packets.
    fn poll_oldest(&mut self, cx: &mut Context<'_>) -> Poll<Option<Result<Fetched, Error>>> {
        self.reads.iter_mut().for_each(|read| _ = read.poll_unpin(cx));
        let is_under_way = |read: &MaybeDone<_>| matches!(read, MaybeDone::Future(_));
        if self.promised <= CELL_BLOCKS && self.reads.iter().any(is_under_way) {
            return Poll::Pending;
        }
        let Some(oldest) = self.reads.front_mut() else { return Poll::Ready(None) };
        let Some(result) = Pin::new(oldest).take_output() else { return Poll::Pending };
        self.reads.pop_front();
        if self.reads.is_empty() {
            // A download that is parked should hold nothing.
            self.reads = VecDeque::new();
        }
        Poll::Ready(Some(result))
    }

    /// The most blocks that one read can usefully ask of `chunk`, which begins at `start`.
    fn blocks_left(&self, start: u64, chunk: &Chunk) -> u32 {
        let end = self.end.min(start + u64::from(chunk.size));
        let (_, side_by_side) = piece_at(chunk, self.asked_to - start);
        ((end - self.asked_to).div_ceil(BLOCK_BYTES) as u32).min(side_by_side)
    }

    /// Where a bulk read of `chunk` waits, holding no memory, while its node has enough to do.
    fn queue(&self, start: u64, chunk: &Chunk) -> Option<FairQueue> {
        let (wanted, cache) = (self.wanted(start, chunk), self.storage.cache());
        if wanted.is_small() || cache.is_some_and(|cache| cache.has(wanted)) {
            return None;
        }
        Some(first_node(&self.storage, wanted)?.read_queue.clone())
    }

    /// Its weight there. Reads share their link, and none is of use until it is whole, so a node has few large ones.
    fn weight(&self, blocks: u32) -> u32 {
        self.account.available().min(blocks.into()).div_ceil(CELL_BLOCKS.into()) as u32
    }

    fn wanted<'a>(&'a self, start: u64, chunk: &'a Chunk) -> Wanted<'a> {
        let first_block = ((self.asked_to - start) / BLOCK_BYTES) as u32;
        Wanted { chunk, first_block, scope: &self.storage.scope }
    }

    fn start_read(
        &mut self,
        start: u64,
        chunk: Chunk,
        mut lease: Lease,
        mut permit: Option<Permit>,
        guess: Option<Guess>,
    ) {
        let wanted @ Wanted { first_block, .. } = self.wanted(start, &chunk);
        let source = self.storage.cache().map(|cache| {
            let (source, count) = cache.find(wanted, lease.pages(), self.asked_to < self.furthest);
            drop(lease.split(lease.pages() - count));
            permit.take_if(|_| !matches!(source, Source::Storage(_)));
            source
        });
        let early = guess.and_then(|Guess { name, read }| {
            let is_cached = matches!(source, Some(Source::Kept(_) | Source::Shared(..)));
            self.storage.shared.guessing.set_cached(name, is_cached);
            read
        });
        let (count, within) = (lease.pages(), self.asked_to - start);
        self.promised += count;
        self.asked_to = start + (within + u64::from(count) * BLOCK_BYTES).min(chunk.size.into());
        self.furthest = self.furthest.max(self.asked_to);

        let stored_at = BlockPosition { salt: chunk.salt, offset: chunk.origin }.advance(within);
        let (storage, account) = (self.storage.clone(), self.account.clone());
        self.storage.scope.context.deadline = None;
        self.reads.push_back(maybe_done(Box::pin(async move {
            let _permit = permit;
            let wanted = Wanted { chunk: &chunk, first_block, scope: &storage.scope };
            let from_storage = |lease| Box::pin(read(&storage, wanted, early, lease, &account));
            let blocks = match storage.cache().zip(source) {
                Some((cache, source)) => {
                    let is_shared = matches!(source, Source::Shared(..));
                    let node = is_shared.then(|| first_node(&storage, wanted)).flatten();
                    let _shown = node.map(|node| storage.scope.waits.call(node.id));
                    cache.read(wanted, (source, lease), from_storage).await?
                }
                None => from_storage(lease).await?,
            };
            Ok(Fetched { blocks, count, stored_at })
        })));
    }
}

async fn read(
    storage: &StorageClient,
    wanted: Wanted<'_>,
    early: Option<Box<EarlyRead>>,
    mut lease: Lease,
    account: &Account,
) -> Result<Vec<Block>, Error> {
    if let Some(early) = early
        && let Some(blocks) = early.take(storage, wanted, &mut lease).await
    {
        return Ok(blocks);
    }
    storage.read_any(wanted, lease, account).await
}

/// The node that would be asked first.
fn first_node(storage: &StorageClient, wanted: Wanted<'_>) -> Option<Arc<Node>> {
    let (stored, _) = piece_at(wanted.chunk, u64::from(wanted.first_block) * BLOCK_BYTES);
    storage.topology().readers(&stored).ok()?.into_iter().next()
}

/// The copy or the piece that has the byte at `offset` of `chunk`, and the most blocks that one read
/// can take from there.
fn piece_at(chunk: &Chunk, offset: u64) -> (Chunk, u32) {
    let Some(coded) = CodedChunk::new(*chunk) else { return (*chunk, MAX_TRANSFER_BLOCKS) };
    let place = coded.geometry().locate((offset / BLOCK_BYTES) as u32);
    (coded.piece(place.index), place.run)
}
