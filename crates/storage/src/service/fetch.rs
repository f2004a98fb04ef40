//! Repair: copying chunks from other nodes.
//!
//! A fetched chunk is written and sealed like any other, against the id, size and checksum that the
//! keeper names. So repair cannot copy damage, and cannot get past a fence.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{Fetch, FetchFailure, Fetched, Holding, LinkHello, Read, Request};
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind, Priority};
use keelhaul_mux::{Account, Block, Connection, Credit, Open};
use prost::Message;
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::pace::Terms;
use super::{StorageService, from_peer};
use crate::store::{self, Draft, Label, Store, block_count};

/// The most that repair can have queued ahead of a client: 2 MiB. It counts blocks and not chunks,
/// so that many small chunks share a sync.
pub(super) const CONCURRENT_BLOCKS: usize = 128;
const STEP_BLOCKS: u32 = 16;
const BLOCK_BYTES: u32 = BLOCK_SIZE as u32;

/// What a step costs a disk however small it is, as far as the rate limit goes.
const STEP_OVERHEAD_BYTES: u64 = 4096;

/// For a source that answers pings while its disk hangs.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);

/// A node to copy from. It is dialled at most once for a request.
struct Source {
    node: u32,
    link: OnceCell<Result<Connection, Error>>,
    /// Set by the first read that times out, so that the request waits for it only once.
    is_hung: AtomicBool,
}

/// Frees a chunk's blocks unless it has been sealed.
struct Unfinished<'a>(&'a Store, Draft);

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        self.0.abandon(self.1);
    }
}

impl StorageService {
    pub(super) async fn fetch(&self, fetch: Fetch) -> Fetched {
        let source = |&node| Source { node, link: OnceCell::new(), is_hung: false.into() };
        let sources: Vec<_> = fetch.sources.iter().map(source).collect();
        let terms = Terms { bytes_a_second: fetch.bytes_a_second, gives_way: !fetch.urgent };
        let fetch_one = async |Holding { chunk, owner, .. }| {
            let step = block_count(chunk.map_or(0, |chunk| chunk.size)).clamp(1, STEP_BLOCKS);
            let _turn = self.fetches.acquire_many(step).await;
            let copying =
                async { self.copy(Label::new(chunk, owner)?, fetch.epoch, &sources, terms).await };
            let Error { kind, reason, .. } = Box::pin(copying).await.err()?;
            let id = chunk.and_then(|chunk| chunk.id);
            Some(FetchFailure { id, code: kind.code().0.into(), reason })
        };
        let outcomes = join_all(fetch.holdings.into_iter().map(fetch_one)).await;
        Fetched { failures: outcomes.into_iter().flatten().collect() }
    }

    async fn copy(
        &self,
        label: Label,
        epoch: u64,
        sources: &[Source],
        terms: Terms,
    ) -> Result<(), Error> {
        let draft = Draft::by_repair(label.key);
        let _unfinished = Unfinished(&self.store, draft);
        if self.store.holds(&label)? {
            // The epoch must still be checked.
            return Ok(self.store.seal(draft, &label, epoch).await?);
        }
        let account = self.dialer.budget.account("repair");
        let mut staged = self.store.stage(label.size);
        let mut next = 0;
        while next < block_count(label.size) {
            let step = (label.size - next * BLOCK_BYTES).min(STEP_BLOCKS * BLOCK_BYTES);
            self.pace.admit(u64::from(step) + STEP_OVERHEAD_BYTES, terms).await;
            let blocks = self.read_from_any(sources, &label, next, &account).await?;
            let count = blocks.len() as u32;
            match &mut staged {
                Some(staged) => blocks.iter().try_for_each(|b| staged.push(b, b.checksum()))?,
                None => {
                    self.store
                        .append(draft, label.position, next, blocks, Priority::Background)
                        .await?
                }
            }
            next += count;
        }
        match staged {
            Some(staged) => self.store.seal_staged(draft, &label, epoch, staged).await?,
            None => self.store.seal(draft, &label, epoch).await?,
        }
        self.metrics.fetched_bytes.inc_by(label.size.into());
        Ok(())
    }

    /// At least one verified block, from `first` on.
    async fn read_from_any(
        &self,
        sources: &[Source],
        label: &Label,
        first: u32,
        account: &Account,
    ) -> Result<Vec<Block>, Error> {
        let mut failure = Error::new(ErrorKind::Unavailable, "no source answers");
        // Every copy may be damaged within a step, and yet each block be good in one of them.
        for most in [STEP_BLOCKS.min(block_count(label.size) - first), 1] {
            for source in sources.iter().filter(|source| !source.is_hung.load(Ordering::Relaxed)) {
                let reading = self.read_from(source, label, first..first + most, account);
                let error = match timeout(STEP_TIMEOUT, reading).await {
                    Ok(Ok(blocks)) => return Ok(blocks),
                    Ok(Err(error)) => error,
                    Err(_) => {
                        source.is_hung.store(true, Ordering::Relaxed);
                        continue;
                    }
                };
                if failure.kind != ErrorKind::ChunkDamaged {
                    failure = error;
                }
            }
            if failure.kind != ErrorKind::ChunkDamaged {
                break;
            }
        }
        Err(failure)
    }

    async fn read_from(
        &self,
        source: &Source,
        label: &Label,
        wanted: Range<u32>,
        account: &Account,
    ) -> Result<Vec<Block>, Error> {
        let dial = || self.dial(source.node, LinkHello { bulk: true });
        let link = source.link.get_or_init(dial).await.clone()?;
        let lease = account.lease(wanted.len() as u32).await;
        let (first_block, count) = (wanted.start, lease.pages());
        let read =
            Read { id: Some(label.key.into()), group: label.group, first_block, blocks: count };
        let request = Request { id: 0, time_left_ms: 0, operation: Some(Operation::Read(read)) }
            .encode_to_vec();
        let open =
            Open { end: Some(Bytes::new()), credit: Credit::Exactly(lease), ..Open::new(request) };
        let stream = link.open(open).await.map_err(from_peer)?;

        // The lease has paid for every block, so holding some does not keep the rest from coming.
        let mut blocks = Vec::new();
        while stream.recv_many(&mut blocks, count as usize).await.map_err(from_peer)? > 0 {}
        if blocks.is_empty() || store::verify(&blocks, label.position, first_block).is_err() {
            return Err(Error::new(ErrorKind::ChunkDamaged, "a source sent bad blocks"));
        }
        Ok(blocks)
    }
}
