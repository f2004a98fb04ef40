//! Asks a storage node for a name's latest small chunk, while the catalog is asked what the name means.
//!
//! The answer is only a *guess*. It is used if it has the id and the checksums of the chunk that the catalog
//! then names. A chunk never changes, so it does not matter that it was read first (P4.h).

use std::sync::Arc;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{Chunk, ChunkId, ReadLatest};
use keelhaul_model::limits::SMALL_BYTES;
use keelhaul_model::{BLOCK_SIZE, GroupId, NameHash, Priority, RetryBudget};
use keelhaul_mux::await_peer;
use keelhaul_mux::{Account, Answer, Asked, Block, Lease};
use prost::Message;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::client::StorageClient;
use crate::node::{Node, Preference, Timer};
use crate::wanted::Wanted;

const BLOCKS: u32 = SMALL_BYTES as u32 / BLOCK_SIZE as u32;

/// Guesses wait in no queue, so this bounds what they take from other requests. It is enough for a thousand gets a
/// second where the catalog is 20 ms away.
const MAX_UNDER_WAY: usize = 32;

/// A chunk is committed about so many round trips after its seal.
const COMMIT_TRIPS: u32 = 2;

/// A guess that is used pays for so many more, so guessing goes on while one in so many is used. Otherwise
/// only one get in `GETS_PER_TRIAL` makes one.
const GUESSES_PER_HIT: u32 = 3;
const GETS_PER_TRIAL: u32 = 32;
const BURST: u32 = 64;

const POPULAR_NAMES: usize = 16_384;

/// What decides whether a process guesses.
pub(crate) struct Guessing {
    under_way: Arc<Semaphore>,
    budget: RetryBudget,
    /// Tags of the names whose last read needed no storage node.
    popular: Box<[AtomicU16]>,
}

impl Guessing {
    pub(crate) fn new() -> Self {
        Self {
            under_way: Arc::new(Semaphore::new(MAX_UNDER_WAY)),
            budget: RetryBudget::new(GETS_PER_TRIAL, BURST),
            popular: (0..POPULAR_NAMES).map(|_| AtomicU16::new(0)).collect(),
        }
    }

    /// Notes whether the cache has the name's latest chunk.
    pub(crate) fn set_cached(&self, name: NameHash, is_cached: bool) {
        let (slot, tag) = self.slot(name);
        if is_cached != self.is_cached(name) {
            slot.store(if is_cached { tag } else { 0 }, Relaxed);
        }
    }

    fn is_cached(&self, name: NameHash) -> bool {
        let (slot, tag) = self.slot(name);
        slot.load(Relaxed) == tag
    }

    fn slot(&self, NameHash(hash): NameHash) -> (&AtomicU16, u16) {
        (&self.popular[hash as usize % POPULAR_NAMES], (hash >> 48) as u16 | 1)
    }
}

/// What was done for a get before its object was known. Give it to [`Reader::start`](crate::Reader::start),
/// or drop it, without waiting for the client: it holds pages.
pub struct Guess {
    pub(crate) name: NameHash,
    pub(crate) read: Option<Box<EarlyRead>>,
}

/// A request for a name's latest chunk. Its answer comes without being polled for.
pub(crate) struct EarlyRead {
    group: GroupId,
    node: Arc<Node>,
    asked: Asked,
    _permit: OwnedSemaphorePermit,
}

impl StorageClient {
    /// Asks for the name's latest chunk, if that is likely to help and needs no wait. The caller must be
    /// allowed to read that name. The pages come from the surplus of `account`.
    pub fn guess(&self, name: NameHash, account: &Account) -> Guess {
        Guess { name, read: self.read_early(name, account).map(Box::new) }
    }

    fn read_early(&self, name: NameHash, account: &Account) -> Option<EarlyRead> {
        let guessing = &self.shared.guessing;
        guessing.budget.earn();
        if guessing.is_cached(name) || account.available() < u64::from(2 * BLOCKS) {
            return None;
        }
        let _permit = guessing.under_way.clone().try_acquire_owned().ok()?;
        let topology = self.topology();
        let group = topology.home(name)?;
        let holders = topology.readers(&Chunk { group, checksum: name.0, ..Chunk::default() });
        let node = holders.ok()?.into_iter().next()?;
        if node.read_preference(Instant::now()) != Preference::Good || !guessing.budget.try_spend()
        {
            return None;
        }
        let lease = account.try_lease(BLOCKS).filter(|lease| lease.pages() == BLOCKS)?;
        let commit_us = (COMMIT_TRIPS * self.hedging(Priority::Small).usual()).as_micros() as u32;
        let read = Operation::ReadLatest(ReadLatest { name: name.0, group, commit_us });
        let asked = node.line.open_connection()?.call(
            self.scope.for_step().request(read),
            Vec::new(),
            Some(lease),
        );
        self.shared.metrics.guesses.inc();
        Some(EarlyRead { group, node, asked, _permit })
    }
}

impl EarlyRead {
    /// Verified blocks in the pages of `lease`, if the guess was right and its node is not late.
    pub(crate) async fn take(
        self: Box<Self>,
        storage: &StorageClient,
        wanted: Wanted<'_>,
        lease: &mut Lease,
    ) -> Option<Vec<Block>> {
        let (Self { group, node, asked, _permit }, hedging) =
            (*self, storage.hedging(Priority::Small));
        if (wanted.chunk.group, wanted.first_block) != (group, 0) {
            return None;
        }
        let _watched = (wanted.scope.waits.call(node.id), Timer::start(&node.reads));
        let answer = wanted.scope.unless_expired(await_peer(hedging.delay(), asked)).await?;
        let answer = answer.inspect_err(|late| node.read_was_late(*late)).ok()?;
        let Answer { bytes, mut blocks } = answer.ok()?;
        ChunkId::decode(bytes).ok().filter(|id| wanted.chunk.id == Some(*id))?;
        blocks.truncate(lease.pages() as usize);
        if blocks.is_empty() || !wanted.matches(blocks.iter().map(|it| (&**it, it.checksum()))) {
            return None;
        }
        node.reads.was_timely();
        storage.shared.guessing.budget.grant(GUESSES_PER_HIT);
        storage.shared.metrics.right_guesses.inc();
        Some(blocks.iter().map_while(|block| lease.show(block.share())).collect())
    }
}
