//! What all of a process's reads and writes of chunks share.

use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use keelhaul_coding::stripe_blocks;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::limits::ECHO_BYTES;
use keelhaul_model::{BLOCK_SIZE, Epoch, Error, ErrorKind, NodeId, Priority, RetryBudget};
use keelhaul_mux::{Budget, ClientStream, Dialer, Open};
use keelhaul_queue::RequestContext;
use parking_lot::RwLock;
use prometheus_client::registry::Registry;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::timeout;

use crate::cache::Cache;
use crate::coded::StripePool;
use crate::guess::Guessing;
use crate::hedge::Hedging;
use crate::held_back::are_behind;
use crate::link::{Linker, mux_config};
use crate::link_limit::{LinkLimit, most_links};
use crate::metrics::Metrics;
use crate::node::{Node, recent_latency};
use crate::scope::RequestScope;
use crate::topology::Topology;
use crate::waits::Waits;

/// The most requests that may outlive their callers. Their streams and blocks stay charged to the
/// budget meanwhile (P5.f).
const MAX_BACKGROUND_REQUESTS: usize = 4096;

/// How long to wait for a newer map, when a storage node has said that there is one. It outlasts an
/// election in the root shard; longer would delay the error when there is no map to be had.
const MAP_TIMEOUT: Duration = Duration::from_secs(3);

/// The least time that a node gets for a small read before another is asked too. Shorter cuts the
/// tail of latency, and spends the budget for hedges on noise.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(5);
/// A bulk read moves more, and is in less of a hurry.
const BULK_HEDGE_FACTOR: u32 = 6;

/// When every write fails, rewrites add a tenth to the load at most. The burst is enough for the
/// writes that are in flight to a group when it fails.
const WRITES_PER_REWRITE: u32 = 10;
const REWRITE_BURST: u32 = 256;

/// When to give up on a replica, a chunk or a link.
#[derive(Clone, Debug)]
pub struct Config {
    /// How far a replica may fall behind the write quorum before an upload goes on without it.
    /// The upload stands still for this long when a node is paused.
    pub replica_lag: Duration,
    /// The least time after which a small chunk is sent to another group too. That costs three syncs, and
    /// leaves a chunk to collect.
    pub hedge_writes_after: Duration,
    /// A chunk is sealed when it has been open for this long, however little it holds. This must
    /// be well below the time for which storage nodes keep open chunks.
    pub max_chunk_age: Duration,
    /// A link that has not been used for this long is closed.
    pub link_idle: Duration,
    /// How many links may be open at once, until [`StorageClient::allow_links`] allows more. By
    /// default, [as many as half of the budget holds](most_links).
    pub links: Option<usize>,
    /// The memory in which manifests are written, if that is not the process's budget. An upload
    /// waits for it while it holds other memory, so clients must not be able to fill it.
    pub manifest_memory: Option<Budget>,
    /// The memory in which a row is decoded when clients have left no room in the process's budget.
    /// It must have [`DECODING_BYTES`](crate::DECODING_BYTES).
    pub decoding_memory: Option<Budget>,
    /// What a [`Reader`](crate::Reader) tries before it asks a storage node.
    pub cache: Option<Arc<Cache>>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            replica_lag: Duration::from_millis(500),
            hedge_writes_after: Duration::from_millis(60),
            max_chunk_age: Duration::from_secs(60),
            link_idle: Duration::from_secs(60),
            links: None,
            manifest_memory: None,
            decoding_memory: None,
            cache: None,
        }
    }
}

/// One process's view of the storage nodes, and its links to them. Cheap to clone.
#[derive(Clone)]
pub struct StorageClient {
    pub(crate) shared: Arc<Shared>,
    pub(crate) scope: RequestScope,
    is_uncached: bool,
}

pub(crate) struct Shared {
    pub(crate) config: Config,
    pub(crate) linker: Arc<Linker>,
    pub(crate) maps: watch::Receiver<Arc<ClusterMap>>,
    topology: RwLock<Arc<Topology>>,
    pub(crate) map_doubted: Notify,
    pub(crate) guessing: Guessing,
    small_hedging: Hedging,
    bulk_hedging: Hedging,
    /// For small chunks.
    pub(crate) write_hedging: Hedging,
    /// For writing a chunk again, to another group.
    pub(crate) rewrites: RetryBudget,
    background_requests: Arc<Semaphore>,
    pub(crate) stripes: Arc<StripePool>,
    pub(crate) metrics: Metrics,
}

impl StorageClient {
    /// Follows `maps`, and dials storage nodes when they are first needed. `tls` must show this
    /// node's certificate.
    pub fn new(
        tls: Arc<rustls::ClientConfig>,
        budget: Budget,
        maps: watch::Receiver<Arc<ClusterMap>>,
        config: Config,
    ) -> Self {
        let link_limit =
            LinkLimit::new(config.links.unwrap_or_else(|| most_links(budget.usage().limit)));
        let stripes = StripePool::new(&budget);
        let dialer = Dialer { tls, budget, config: mux_config() };
        let linker = Arc::new(Linker { dialer, link_limit, close_after: config.link_idle });
        let topology = Topology::new(maps.borrow().clone(), None, &linker);
        let shared = Arc::new(Shared {
            write_hedging: Hedging::new(config.hedge_writes_after),
            config,
            linker,
            maps,
            topology: RwLock::new(Arc::new(topology)),
            map_doubted: Notify::new(),
            guessing: Guessing::new(),
            small_hedging: Hedging::new(MIN_HEDGE_DELAY),
            bulk_hedging: Hedging::new(BULK_HEDGE_FACTOR * MIN_HEDGE_DELAY),
            rewrites: RetryBudget::new(WRITES_PER_REWRITE, REWRITE_BURST),
            background_requests: Arc::new(Semaphore::new(MAX_BACKGROUND_REQUESTS)),
            stripes,
            metrics: Metrics::default(),
        });
        Self { shared, scope: RequestScope::default(), is_uncached: false }
    }

    /// A handle whose reads and writes belong to one request. It notes in `waits` which nodes that
    /// request is waiting for.
    #[must_use]
    pub fn for_request(&self, context: RequestContext, waits: Waits) -> Self {
        Self {
            shared: self.shared.clone(),
            scope: RequestScope { context, waits },
            is_uncached: false,
        }
    }

    /// If `is_uncached`, its reads show what the storage nodes have.
    pub fn uncached_if(self, is_uncached: bool) -> Self {
        Self { is_uncached, ..self }
    }

    pub(crate) fn cache(&self) -> Option<&Arc<Cache>> {
        self.shared.config.cache.as_ref().filter(|_| !self.is_uncached)
    }

    /// Lets so many links be open at once, if that is more than before. Any others take turns.
    pub fn allow_links(&self, links: usize) {
        self.shared.linker.link_limit.raise_to(links);
    }

    /// Opens a stream to the storage node with this id. It is served as bulk.
    pub async fn open(&self, node: NodeId, open: Open) -> Result<ClientStream, Error> {
        let node = self.topology().node(node)?;
        node.in_queue(pin!(node.open(open))).await.map_err(for_client)?
    }

    /// Sends that node a small request, which no bulk delays, and gives its answer.
    pub async fn call(&self, node: NodeId, operation: Operation) -> Result<Bytes, Error> {
        let scope = self.scope.clone().with_priority(Priority::Small);
        self.topology().node(node)?.call(&scope, operation, Vec::new()).await
    }

    /// How long the node with this id has lately taken over a read, and over a seal. Appends
    /// do not wait for the disk, so they would only hide a slow one.
    pub fn latencies(&self, node: NodeId) -> [Option<Duration>; 2] {
        let Ok(node) = self.topology().node(node) else { return [None; 2] };
        [&node.reads, &node.seals].map(recent_latency)
    }

    /// False if the links to more than half of the storage nodes in use are down, and to two at
    /// least. Nodes that the keeper cannot reach either do not count: that is not our trouble.
    pub fn reaches_most_nodes(&self) -> bool {
        self.topology().reaches_most_nodes()
    }

    /// This node's wall clock, if it serves the least of requests just now. It fails with `StaleEpoch` if the node
    /// knows of a later revocation than `revoked_in`.
    pub async fn vouch(&self, node: NodeId, revoked_in: u64) -> Result<u64, Error> {
        let node = self.topology().node(node)?;
        let answer = node.call(&self.scope, Operation::Vouch(revoked_in), Vec::new()).await?;
        Ok(prost::Message::decode(answer).unwrap_or_default())
    }

    /// Whether this node refuses the caller for having missed a recovery.
    pub async fn has_moved_on(&self, node: NodeId) -> bool {
        let Ok(node) = self.topology().node(node) else { return false };
        let answer = node.call(&self.scope, Operation::Echo(Vec::new()), Vec::new());
        node.line.open_connection().is_none()
            && answer
                .await
                .is_err_and(|it| keelhaul_mux::tls::Dialect::shows_later_generation(&it.reason))
    }

    /// Whether a request to this node is answered. For a trial `in_full`, several are sent together, to fill
    /// the largest packets in both directions, since a path can lose those and still carry pings.
    pub async fn reaches(&self, node: NodeId, in_full: bool) -> bool {
        let Ok(node) = self.topology().node(node) else { return false };
        let echo = async || {
            let bytes = vec![0; if in_full { ECHO_BYTES } else { 0 }];
            let answer = node.call(&self.scope, Operation::Echo(bytes), Vec::new());
            // A node of an earlier version refuses it.
            !answer.await.is_err_and(|error| error.kind == ErrorKind::Unavailable)
        };
        let together = async || match in_full {
            true => futures::join!(echo(), echo(), echo()) == (true, true, true),
            false => echo().await,
        };
        // The first may only find that the node has restarted.
        together().await || together().await
    }

    /// Whether a write quorum of some group answers, of those that a small chunk could go to.
    pub async fn reaches_a_quorum(&self) -> bool {
        let topology = self.topology();
        let Ok(group) = topology.choose_group(true).and_then(|it| topology.group(it)) else {
            return false;
        };
        let echo = |node: Arc<Node>| async move {
            node.call(&self.scope, Operation::Echo(vec![0; ECHO_BYTES]), Vec::new()).await.is_ok()
        };
        let echoes = FuturesUnordered::from_iter(topology.writers(group).into_iter().map(echo));
        echoes.filter(|it| ready(*it)).take(topology.quorum()).count().await == topology.quorum()
    }

    /// How much of an upload fills a stripe; 0 if the cluster codes nothing.
    pub fn stripe_bytes(&self) -> u32 {
        let scheme = self.shared.maps.borrow().scheme();
        if scheme.is_coded() { stripe_blocks(scheme) * BLOCK_SIZE as u32 } else { 0 }
    }

    /// Resolves when a storage node's answer suggests that the map is out of date. Whoever feeds
    /// the map can then fetch it at once, rather than at the next poll.
    pub async fn map_doubted(&self) {
        self.shared.map_doubted.notified().await;
    }

    /// Exports the counters of what went wrong with replicas, and those of the cache.
    pub fn register(&self, registry: &mut Registry) {
        self.shared.metrics.register(registry);
        self.shared.config.cache.iter().for_each(|cache| cache.register(registry));
    }

    /// The latest map, joined with what is known of each node.
    pub(crate) fn topology(&self) -> Arc<Topology> {
        let map = self.shared.maps.borrow();
        let known = self.shared.topology.read().clone();
        if Arc::ptr_eq(&known.map, &map) {
            return known;
        }
        let mut known = self.shared.topology.write();
        if !Arc::ptr_eq(&known.map, &map) {
            *known = Arc::new(Topology::new(map.clone(), Some(&known), &self.shared.linker));
        }
        known.clone()
    }

    /// Whether bulk would wait on its way to the disks, by the nodes of one group.
    pub(crate) fn is_behind(&self) -> bool {
        let topology = self.topology();
        let group = topology.choose_group(false).and_then(|it| topology.group(it));
        group.is_ok_and(|it| are_behind(&topology.writers(it)))
    }

    pub(crate) fn hedging(&self, priority: Priority) -> &Hedging {
        if priority.is_small() { &self.shared.small_hedging } else { &self.shared.bulk_hedging }
    }

    /// Waits for a map that is newer than `epoch`, but not for long.
    pub(crate) async fn await_map_after(&self, epoch: Epoch) {
        let mut maps = self.shared.maps.clone();
        let _ = timeout(MAP_TIMEOUT, maps.wait_for(|map| map.epoch > epoch)).await;
    }

    /// Runs work that nobody waits for, and that ends by itself. The keeper would make up for it, so when
    /// there is no room for it, it is dropped.
    pub(crate) fn run_in_background(&self, work: impl Future + Send + 'static) {
        if let Ok(runtime) = tokio::runtime::Handle::try_current()
            && let Ok(permit) = self.shared.background_requests.clone().try_acquire_owned()
        {
            runtime.spawn(async move {
                work.await;
                drop(permit);
            });
        }
    }
}

/// What a client may be told of a storage node's failure. Its kinds describe one copy, and would
/// mislead if they were taken to describe the object (O-13).
pub(crate) fn for_client(error: Error) -> Error {
    match error.kind {
        ErrorKind::Busy | ErrorKind::StorageFull | ErrorKind::Unavailable => error,
        _ => Error::new(ErrorKind::Unavailable, error.to_string()),
    }
}
