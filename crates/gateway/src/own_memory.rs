//! The memory that a gateway sets aside before it admits any client.
//!
//! Clients can fill the rest of the budget, and keep it for as long as they like. So whatever other
//! work must be able to rely on is taken first: links, lists, manifests, decoding, and the
//! requests of operators and of other nodes.

use std::sync::Arc;

use keelhaul_chunks::{Cache, Config, DECODING_BYTES, StorageClient, links_to_pay_for, most_links};
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::units::Size;
use keelhaul_mux::{Budget, CONNECTION_BYTES, Charge, LinkMemory};
use tokio::sync::{Semaphore, watch};

use crate::memory::WorkingMemory;
use crate::timers::CHECK_EVERY;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// One for small operations, and one for bulk.
const LINKS_PER_STORAGE_NODE: usize = 2;
/// A keeper is dialled for each report, and few reports are made at once.
const LINKS_TO_KEEPERS: usize = 2;
/// Those links, and pages for them. A link that is still closing cannot take the pages of the next.
const FOR_KEEPERS: u64 = (LINKS_TO_KEEPERS as u64 + 1) * CONNECTION_BYTES - 16 * KIB;

pub(crate) struct OwnMemory {
    /// For lists of objects, and pages of feeds.
    pub(crate) lists: WorkingMemory,
    /// For buckets' settings and lists of buckets, which need only the root shard. Lists may all be waiting for another.
    pub(crate) settings: WorkingMemory,
    /// For status reports, which may wait long for a keeper.
    pub(crate) status: WorkingMemory,
    /// For operators' other requests.
    pub(crate) admin: WorkingMemory,
    /// For the pages in which manifests are written.
    manifests: Budget,
    /// For decoding a row when there are no other pages.
    decoding: Budget,
    /// For operators' connections, and the streams on them.
    operators: Budget,
    /// For the links to keepers, and the pages of reports and rosters on them.
    keepers: Budget,
    /// For the connections of other nodes. If it is full they try the clients' memory, and then come back.
    pub(crate) nodes: Budget,
    /// Only its tables are set aside. Its blocks are in memory that streams may take at any time.
    cache: Option<Arc<Cache>>,
    keeper_turns: Semaphore,
    links: LinkMemory,
    most_links: usize,
    _charge: Charge,
}

impl OwnMemory {
    /// Takes from `budget` all that does not depend on the map: 6% of 1 GiB, and 15% of 32 MiB.
    pub(crate) fn set_aside(budget: &Budget, cache: Option<Size>) -> Option<Self> {
        let limit = budget.usage().limit;
        let lists = limit / 32;
        // Two reports at once, or one of a large cluster.
        let reports = (limit / 64).min(4 * MIB);
        // From one coded manifest at a time, to sixty.
        let manifests = (limit / 256).clamp(128 * KIB, 4 * MIB);
        // From the four connections of one command, to two dozen.
        let operators = (limit / 64).clamp((limit / 16).min(1536 * KIB), 8 * MIB);
        // From two connections, to two dozen.
        let nodes = (limit / 128).clamp(3 * CONNECTION_BYTES - 16 * KIB, 4 * MIB);
        let cache = cache.map_or(limit / 2, |size| size.0.min(limit));
        let fixed = nodes
            + lists
            + 2 * reports
            + manifests
            + DECODING_BYTES
            + operators
            + FOR_KEEPERS
            + Cache::table_bytes(cache);
        Some(Self {
            _charge: budget.set_aside(fixed)?,
            lists: WorkingMemory::new(lists - lists / 8),
            settings: WorkingMemory::new(lists / 8),
            status: WorkingMemory::new(reports),
            admin: WorkingMemory::new(reports),
            manifests: Budget::new(manifests),
            decoding: Budget::new(DECODING_BYTES),
            operators: Budget::new(operators),
            keepers: Budget::new(FOR_KEEPERS),
            nodes: Budget::new(nodes),
            cache: (cache > 0).then(|| Cache::new(budget, cache)),
            keeper_turns: Semaphore::new(LINKS_TO_KEEPERS),
            links: LinkMemory::new(budget),
            // Half of the rest, or a small gateway in a large cluster would have no room for clients.
            most_links: most_links(limit.saturating_sub(fixed)),
        })
    }

    /// Has a storage client write its manifests, decode if it must, and keep blocks in this memory.
    pub(crate) fn lend_to(&self, config: Config) -> Config {
        let (manifests, decoding) = (self.manifests.clone(), self.decoding.clone());
        Config {
            manifest_memory: Some(manifests),
            decoding_memory: Some(decoding),
            cache: self.cache.clone(),
            ..config
        }
    }

    /// Frees the cached blocks that are no longer read. Never returns.
    pub(crate) async fn expire_cache(&self) {
        match &self.cache {
            Some(cache) => cache.expire().await,
            None => std::future::pending().await,
        }
    }

    /// The budget for one more operator's connection, unless it would leave too little for requests.
    pub(crate) fn for_an_operator(&self) -> Option<&Budget> {
        let usage = self.operators.usage();
        (usage.overhead < usage.limit / 2).then_some(&self.operators)
    }

    /// The budget in which an operator's request calls other gateways, and how many to call at once.
    pub(crate) fn for_gateways(&self) -> (&Budget, usize) {
        let calls = self.operators.usage().limit / 4 / CONNECTION_BYTES;
        (&self.operators, calls.max(1) as usize)
    }

    /// Waits for a turn, and returns the budget for one link to a keeper while the turn is kept.
    pub(crate) async fn for_a_keeper(&self) -> (&Budget, impl Sized) {
        (&self.keepers, self.keeper_turns.acquire().await)
    }

    /// Pays for the links to the shards and storage nodes of `map` as far as there is room, and returns
    /// how many may be to storage nodes. What is paid for stays so, even if the cluster shrinks.
    pub(crate) fn pay_for_links(&self, map: &ClusterMap) -> usize {
        let members: usize = map.shards.iter().map(|shard| shard.endpoints.len()).sum();
        let wanted = members + links_to_pay_for(LINKS_PER_STORAGE_NODE * map.storage_nodes.len());
        self.links.grow_to(wanted.min(self.most_links)).saturating_sub(members)
    }

    /// Pays for the links to nodes that are added. On a full gateway that has to wait, and the links
    /// that are paid for take turns meanwhile. Never returns.
    pub(crate) async fn follow(
        &self,
        maps: &watch::Receiver<Arc<ClusterMap>>,
        storage: &StorageClient,
    ) {
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let map = maps.borrow().clone();
            storage.allow_links(self.pay_for_links(&map));
        }
    }
}
