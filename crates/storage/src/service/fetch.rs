//! Repair: copying chunks from other nodes.
//!
//! A fetched chunk is written and sealed like any other, against the id, size and checksum that the
//! keeper names. So repair cannot copy damage, and cannot seal at an old epoch.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_chunks::Rows;
use keelhaul_coding::CodedChunk;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{
    Chunk, ChunkId, Fetch, FetchFailure, Fetched, Holding, Owner, Read, Request, RowSums,
};
use keelhaul_model::{BLOCK_SIZE, Epoch, Error, ErrorKind, NodeId, now_ms};
use keelhaul_mux::{Account, Block, Connection, Credit, Lease, Open, PeerTimer, Turn};
use keelhaul_queue::{RequestContext, Tenant};
use prost::Message;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

use super::rate_limiter::FetchLimits;
use super::{StorageService, from_peer};
use crate::store::{self, ChunkKey, Draft, Label, Store, block_count};
use crate::timers::HUNG_AFTER;

pub(super) const CONTEXT: &RequestContext = &RequestContext::BACKGROUND;

/// The most that repair can have queued ahead of a client: 2 MiB. It counts blocks and not chunks,
/// so that many small chunks share a sync.
pub(super) const CONCURRENT_BLOCKS: u32 = 128;
const STEP_BLOCKS: u32 = 16;
const BLOCK_BYTES: u32 = BLOCK_SIZE as u32;

/// What a step costs a disk however small it is, as far as the rate limit goes.
pub(super) const STEP_OVERHEAD_BYTES: u64 = 4096;

const SEAL_POLL: Duration = Duration::from_millis(20);

/// A gateway keeps a late seal up for so long. Shorter copies chunks that were about to be sealed, and longer
/// delays the repair of those whose writer has gone.
const WRITERS_TIME: Duration = Duration::from_secs(2);

/// How a chunk has come to be here.
#[derive(PartialEq, Eq)]
pub(super) enum Got {
    Already,
    Copied,
}

/// A node to copy from. It is dialled at most once for a request.
pub(super) struct Source {
    node: NodeId,
    link: OnceCell<Result<Connection, Error>>,
    /// Set by the first read that times out, so that the request waits for it only once.
    is_hung: AtomicBool,
    is_urgent: bool,
}

impl Source {
    pub(super) fn new(node: NodeId, is_urgent: bool) -> Self {
        Self { node, link: OnceCell::new(), is_hung: false.into(), is_urgent }
    }
}

/// Frees a chunk's blocks unless it has been sealed.
pub(super) struct Unfinished<'a>(pub(super) &'a Store, pub(super) Draft);

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        self.0.abandon(self.1);
    }
}

impl StorageService {
    pub(super) async fn fetch(&self, mut fetch: Fetch) -> Fetched {
        let holdings = std::mem::take(&mut fetch.holdings);
        let sources: Vec<_> =
            fetch.sources.iter().map(|&node| Source::new(node, fetch.urgent)).collect();
        let limits = FetchLimits { bytes_a_second: fetch.bytes_a_second, gives_way: !fetch.urgent };
        // Requests take turns as tenants do, so one for a single chunk does not wait for all of a move's.
        let turns = &RequestContext { tenant: Tenant(rand::random()), ..*CONTEXT };
        let fetch_one = async |holding: Holding| {
            let chunk = holding.chunk;
            self.await_writer(chunk.and_then(|it| it.id)).await;
            let step = block_count(chunk.map_or(0, |chunk| chunk.size)).clamp(1, STEP_BLOCKS);
            // A piece waits for the slowest of its sources, so twice as many keep spinning ones busy.
            let coded = chunk.and_then(CodedChunk::new);
            let weight = step.div_ceil(1 + u32::from(coded.is_some() && self.store.is_spinning()));
            let permit = self.fetches.acquire(turns, weight).await;
            let copying = async {
                match coded {
                    Some(coded) => {
                        self.rebuild(coded, holding, &fetch, &sources, limits, permit).await
                    }
                    None => self.copy(chunk, holding.owner, fetch.epoch, &sources, limits).await,
                }
            };
            Box::pin(copying).await.map_err(|Error { kind, reason, .. }| {
                let id = chunk.and_then(|chunk| chunk.id);
                FetchFailure { id, code: kind.code().0.into(), reason }
            })
        };
        let outcomes = join_all(holdings.into_iter().map(fetch_one)).await;
        let needless = outcomes.iter().filter(|it| **it == Ok(Got::Already)).count() as u32;
        Fetched { failures: outcomes.into_iter().filter_map(Result::err).collect(), needless }
    }

    /// A seal that is on its way looks to the keeper just like a missing copy. So if the chunk's writer has it
    /// open here, or has only just begun, it gets its time first.
    async fn await_writer(&self, id: Option<ChunkId>) {
        let (Some(upload), Ok(key)) = (id.and_then(|it| it.upload), ChunkKey::try_from(id)) else {
            return;
        };
        let is_new = || Duration::from_millis(now_ms().abs_diff(upload.started_ms)) < WRITERS_TIME;
        let began = Instant::now();
        while (is_new() || self.store.is_open(Draft::by_writer(key)))
            && began.elapsed() < WRITERS_TIME
        {
            sleep(SEAL_POLL).await;
        }
    }

    async fn copy(
        &self,
        chunk: Option<Chunk>,
        owner: Option<Owner>,
        epoch: Epoch,
        sources: &[Source],
        limits: FetchLimits,
    ) -> Result<Got, Error> {
        let (label, chunk) = (Label::new(chunk, owner, None)?, chunk.unwrap_or_default());
        let draft = Draft::by_repair(label.key);
        let _unfinished = Unfinished(&self.store, draft);
        if self.has_already(&label, epoch).await? {
            return Ok(Got::Already);
        }
        let account = self.dialer.budget.account("repair");
        let mut staged = self.store.stage(label.size, CONTEXT);
        let mut next = 0;
        while next < block_count(label.size) {
            let step = (label.size - next * BLOCK_BYTES).min(STEP_BLOCKS * BLOCK_BYTES);
            self.pace(u64::from(step) + STEP_OVERHEAD_BYTES, limits).await;
            let blocks = self.read_from_any(sources, &chunk, next, &account).await?;
            let count = blocks.len() as u32;
            match &mut staged {
                Some(staged) => blocks.iter().try_for_each(|b| staged.push(b, b.checksum()))?,
                None => self.store.append(draft, label.position, next, blocks, CONTEXT).await?,
            }
            next += count;
        }
        match staged {
            Some(staged) => self.store.seal_staged(draft, &label, epoch, staged, CONTEXT).await?,
            None => self.store.seal(draft, &label, epoch, CONTEXT).await?,
        }
        self.metrics.fetched_bytes.inc_by(label.size.into());
        Ok(Got::Copied)
    }

    /// Whether the chunk need not be fetched. A spinning disk may be half a second behind the others with
    /// the writer's own seal, so that is waited for.
    pub(super) async fn has_already(&self, label: &Label, epoch: Epoch) -> Result<bool, Error> {
        let began = Instant::now();
        while self.store.is_sealing(label) && began.elapsed() < HUNG_AFTER / 5 {
            sleep(SEAL_POLL).await;
        }
        let holds = self.store.holds(label)?;
        if holds {
            self.store.check_epoch(label, epoch)?;
        }
        Ok(holds)
    }

    /// Waits until a step that reads so many bytes is within the limits, and this disk has time for it.
    /// Each source waits for its own disk.
    pub(super) async fn pace(&self, bytes: u64, limits: FetchLimits) {
        self.rate_limiter.admit(bytes, limits).await;
        self.idle_turn(!limits.gives_way).await;
    }

    /// At least one verified block, from `first` on.
    async fn read_from_any(
        &self,
        sources: &[Source],
        chunk: &Chunk,
        first: u32,
        account: &Account,
    ) -> Result<Vec<Block>, Error> {
        let mut failure = Error::new(ErrorKind::Unavailable, "there is no source");
        // Every copy may be damaged within a step, and yet each block be good in one of them.
        for most in [STEP_BLOCKS.min(block_count(chunk.size) - first), 1] {
            let mut sources = Vec::from_iter(sources);
            sources.sort_by_cached_key(|source| self.silent_sources.lock().contains(&source.node));
            for source in sources {
                match self.read_rows(source, chunk, first, account.lease(most).await).await {
                    Ok(rows) => return Ok(rows.blocks),
                    Err(error) if failure.kind != ErrorKind::ChunkDamaged => failure = error,
                    Err(_) => {}
                }
            }
            if failure.kind != ErrorKind::ChunkDamaged {
                break;
            }
        }
        Err(failure)
    }

    /// How many of this node's reads are waiting for `source`.
    pub(super) fn backlog_at(&self, source: &Source) -> usize {
        self.reads_at.lock().get(&source.node).map_or(0, |count| Arc::strong_count(count) - 1)
    }

    /// Verified blocks of a copy or a piece: at least one, and at most one for each page of `lease`.
    pub(super) async fn read_rows(
        &self,
        source: &Source,
        chunk: &Chunk,
        first_block: u32,
        lease: Lease,
    ) -> Result<Rows, Error> {
        let _counted = self.reads_at.lock().entry(source.node).or_default().clone();
        let turn = || {
            Turn::ours_if(source.link.get().iter().flat_map(|it| *it).any(Connection::is_held_back))
        };
        if !source.is_hung.load(Ordering::Relaxed)
            && let Ok(read) = PeerTimer::new(HUNG_AFTER)
                .wait(turn, pin!(self.read_from(source, chunk, first_block, lease)))
                .await
        {
            let is_silent = read.as_ref().is_err_and(|error| error.kind == ErrorKind::Unavailable);
            let mut silent = self.silent_sources.lock();
            _ = if is_silent { silent.insert(source.node) } else { silent.remove(&source.node) };
            return read;
        }
        self.silent_sources.lock().insert(source.node);
        source.is_hung.store(true, Ordering::Relaxed);
        Err(Error::new(ErrorKind::Unavailable, "a source does not answer"))
    }

    async fn read_from(
        &self,
        source: &Source,
        chunk: &Chunk,
        first_block: u32,
        lease: Lease,
    ) -> Result<Rows, Error> {
        let dial = async || self.dial(source.node).await.inspect(Connection::pace);
        let link = source.link.get_or_init(dial).await.clone()?;
        let count = lease.pages();
        let (id, column, urgent) = (chunk.id, chunk.column_id(), source.is_urgent);
        let read = Read { id, column, first_block, blocks: count, urgent };
        let request = Request { operation: Some(Operation::Read(read)), ..Request::default() };
        let (end, credit) = (Some(Bytes::new()), Credit::Exactly(lease));
        let open = Open { end, credit, ..Open::new(request.encode_to_vec()) };
        let stream = link.open(open).await.map_err(from_peer)?;
        let answer = stream.answer().await.map_err(from_peer)?;

        // The lease has paid for every block, so holding some does not keep the rest from coming.
        let mut blocks = Vec::new();
        while stream.recv_many(&mut blocks, count as usize).await.map_err(from_peer)? > 0 {}
        let position = BlockPosition { salt: chunk.salt, offset: chunk.origin };
        match RowSums::decode(answer) {
            Ok(RowSums { sums })
                if !blocks.is_empty() && store::verify(&blocks, position, first_block).is_ok() =>
            {
                Ok(Rows { blocks, sums })
            }
            _ => Err(Error::new(ErrorKind::ChunkDamaged, "a source sent bad blocks")),
        }
    }
}
