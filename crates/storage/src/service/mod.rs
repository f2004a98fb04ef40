//! The store on the network: who may ask for what, and one task for each request.

mod exchange;
mod fetch;
mod idle_time;
mod keeper;
mod latest;
mod link_check;
mod live;
mod metrics;
mod notes;
mod rate_limiter;
mod readiness;
mod rebuild;
mod transfer;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_catalog::Catalog;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{Found, Request};
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::limits::{MAX_LINK_STREAMS, MAX_TRANSFER_BLOCKS};
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind, NodeId, Priority, time_left};
use keelhaul_mux::{
    Admitted, Block, Call, Code, Connection, Dialer, Hello, Page, ServerStream, Service,
};
use keelhaul_node::{LinkThread, LinkThreads, Node, Peer, Role, Shutdown};
use keelhaul_queue::{Client, FairQueue, RequestContext, Tenant};
use parking_lot::Mutex;
use prost::Message;
use tokio::runtime::Handle;
use tokio::time::Instant;
use tracing::{Instrument, Span};

use self::exchange::{Exchange, cancelled};
use self::idle_time::{IdleTime, Load, Turn};
use self::latest::Latest;
use self::live::Watchers;
use self::metrics::Metrics;
use self::rate_limiter::RateLimiter;
use crate::disk::Activity;
use crate::store::{Blocks, Buffer, Draft, Store};
use crate::timers::RECENT;

/// The settings of a storage node's end of a link.
pub(crate) fn link_config() -> keelhaul_mux::Config {
    keelhaul_mux::Config {
        max_streams: MAX_LINK_STREAMS,
        // No body is longer, so no append need wait for credit twice.
        first_window: MAX_TRANSFER_BLOCKS,
        max_window: MAX_TRANSFER_BLOCKS,
        opening_allowance: 256,
        // Its peers are near, and no request of theirs waits for a client. So both are shorter than a
        // gateway's, at the price of cutting off a peer or a disk that is very slow.
        handshake_timeout: Duration::from_secs(5),
        drain_timeout: Duration::from_secs(3),
        ..keelhaul_mux::Config::default()
    }
}

/// The other end of a link.
pub(crate) struct Session {
    role: Role,
    is_bulk: bool,
    thread: Option<LinkThread>,
}

impl Session {
    fn priority(&self) -> Priority {
        match self.role {
            Role::Gateway if self.is_bulk => Priority::Bulk,
            Role::Gateway => Priority::Small,
            _ => Priority::Background,
        }
    }
}

pub(crate) struct StorageService {
    small_threads: LinkThreads,
    /// These are apart, or a small request would wait at every step for a round of everyone's
    /// encrypting and copying.
    bulk_threads: LinkThreads,
    name: String,
    store: Arc<Store>,
    latest: Mutex<Latest>,
    incarnation: u64,
    readiness: Mutex<readiness::Readiness>,
    /// The leading keeper has these too, under the same number.
    kept_digests: Mutex<(u64, Vec<keelhaul_model::chunk::GroupDigest>)>,
    /// For finding the nodes to fetch from.
    map: Mutex<Arc<ClusterMap>>,
    catalog: Option<Catalog>,
    dialer: Dialer,
    reached: Mutex<link_check::Reached>,
    /// The nodes that did not answer when they were last fetched from.
    silent_sources: Mutex<HashSet<NodeId>>,
    /// Each read that is waiting for a node holds a clone of that node's entry.
    reads_at: Mutex<HashMap<NodeId, Arc<()>>>,
    fetches: FairQueue,
    rate_limiter: RateLimiter,
    idle_time: IdleTime,
    /// When a gateway's bulk request last came.
    bulk_at: Mutex<Option<Instant>>,
    watchers: Watchers,
    metrics: Metrics,
}

impl StorageService {
    /// Its threads end at `stop`.
    pub(crate) fn new(
        node: &Node,
        store: Arc<Store>,
        catalog: Option<Catalog>,
        stop: &Shutdown,
    ) -> Self {
        Self {
            small_threads: LinkThreads::new("small", stop.clone()),
            bulk_threads: LinkThreads::for_bulk("bulk", stop.clone()),
            metrics: node.register(|registry| Metrics::register(registry, &store)),
            name: node.name().to_owned(),
            store,
            latest: Mutex::new(Latest::new(node.budget())),
            incarnation: rand::random(),
            readiness: readiness::Readiness::new(node).into(),
            kept_digests: Mutex::default(),
            map: Mutex::default(),
            catalog,
            dialer: node.dialer(link_config()),
            reached: Mutex::default(),
            silent_sources: Mutex::default(),
            reads_at: Mutex::default(),
            fetches: FairQueue::new([fetch::CONCURRENT_BLOCKS]),
            rate_limiter: RateLimiter::default(),
            idle_time: IdleTime::default(),
            bulk_at: Mutex::default(),
            watchers: Watchers::default(),
        }
    }

    pub(crate) fn learn(&self, map: Arc<ClusterMap>) {
        self.store.learn(&map);
        *self.map.lock() = map;
    }

    /// Waits until the disk has time for a step of background work.
    pub(crate) async fn idle_turn(&self, is_urgent: bool) -> Turn<'_> {
        // Boxed, so that clients' reads do not carry it.
        Box::pin(self.idle_time.turn(self, is_urgent)).await
    }

    /// Opens a bulk link to another storage node.
    async fn dial(&self, id: NodeId) -> Result<Connection, Error> {
        let node = self.map.lock().storage_nodes.iter().find(|node| node.id == id).cloned();
        let unknown = || Error::new(ErrorKind::Unavailable, format!("node {id} is not in the map"));
        let node = node.ok_or_else(unknown)?;
        let name = Role::Storage.node_dns_name(&node.name);
        Ok(self.dialer.dial(&node.address, &name, Bytes::new()).await.map_err(from_peer)?.0)
    }

    async fn perform(
        &self,
        caller: &Session,
        operation: Operation,
        context: &RequestContext,
        exchange: &mut Exchange,
    ) -> Result<Bytes, Error> {
        if context.priority == Priority::Bulk {
            *self.bulk_at.lock() = Some(Instant::now());
        }
        let done = match (operation, exchange) {
            (Operation::Append(append), exchange) => {
                let key = append.id.try_into()?;
                let name = latest::name_of(&append).filter(|_| context.priority.is_small());
                let lingered = self.append(append, context, exchange).await?;
                name.inspect(|name| self.latest.lock().insert(*name, key, Instant::now()));
                self.watchers.wake(key);
                return Ok(self.appended(lingered));
            }
            (Operation::Preview(preview), Exchange::Call(call)) => {
                self.preview(preview, context, call)
            }
            (Operation::AwaitGrowth(wait), Exchange::Call(call)) => {
                return Box::pin(self.await_growth(wait, call)).await;
            }
            (Operation::ReadOpen(read), exchange) => {
                Box::pin(self.read_open(read, context, exchange)).await
            }
            (Operation::ReadLatest(read), exchange) => {
                return self.read_latest(read, context, exchange).await;
            }
            (Operation::Read(read), exchange) => {
                let _turn = match caller.role {
                    Role::Storage => Some(self.idle_turn(read.urgent).await),
                    _ => None,
                };
                return self.read(read, context, exchange).await;
            }
            (Operation::Abandon(abandon), _) => {
                self.store.abandon_for_good(Draft::by_writer(abandon.id.try_into()?));
                Ok(())
            }
            (Operation::Find(find), _) if caller.role == Role::Gateway => {
                let held = self.store.upkeep().find(&find.chunks);
                return Ok(Found { held }.encode_to_vec().into());
            }
            // Boxed, so that appends and reads do not carry these larger futures.
            (operation, exchange) if caller.role == Role::Keeper => {
                return Box::pin(self.store.unless_hung(self.upkeep(operation, exchange))).await?;
            }
            _ => Err(Error::new(ErrorKind::Forbidden, "only the keeper may ask for that")),
        };
        done.map(|()| Bytes::new())
    }

    async fn respond(
        self: Arc<Self>,
        caller: Arc<Session>,
        request: Bytes,
        mut exchange: Exchange,
    ) {
        let (span, outcome) = match caller.role {
            Role::Catalog => (Span::none(), Box::pin(self.serve_member(request)).await),
            _ => match Request::decode(request) {
                Ok(Request { operation: Some(Operation::Echo(bytes)), .. }) => {
                    let bytes = Bytes::from(bytes);
                    exchange.send_first(bytes.clone());
                    return exchange.finish(Code::OK, bytes);
                }
                Ok(Request { operation: Some(Operation::Vouch(revoked_in)), .. }) => {
                    if revoked_in < self.store.revoked_in() {
                        return exchange.finish(ErrorKind::StaleEpoch.code(), Bytes::new());
                    }
                    return exchange
                        .finish(Code::OK, keelhaul_model::now_ms().encode_to_vec().into());
                }
                Ok(Request { id, tenant, client, time_left_ms, operation: Some(operation) }) => {
                    let deadline =
                        time_left::decode(time_left_ms).map(|left| Instant::now() + left);
                    let (tenant, priority) = (Tenant(tenant), caller.priority());
                    let context = &RequestContext {
                        id,
                        tenant,
                        client: Client(client as u16),
                        priority,
                        deadline,
                        patience_ms: 0,
                    };
                    let _counted = self.metrics.begin(&operation);
                    let span = context.debug_span();
                    let performing = self.perform(&caller, operation, context, &mut exchange);
                    let outcome = performing.instrument(span.clone()).await;
                    (span, outcome)
                }
                Ok(Request { operation: None, .. }) => {
                    (Span::none(), Err(ErrorKind::Unsupported.into()))
                }
                Err(error) => {
                    (Span::none(), Err(Error::new(ErrorKind::Invalid, error.to_string())))
                }
            },
        };
        match outcome {
            Ok(answer) => {
                tracing::debug!(parent: &span, "served a request");
                exchange.finish(Code::OK, answer);
            }
            Err(error) => {
                tracing::debug!(parent: &span, %error, "request failed");
                self.metrics.count_failure(error.kind);
                let (code, payload) = error.encode();
                exchange.finish(code, payload);
            }
        }
    }
}

impl Load for StorageService {
    fn activity(&self) -> Activity {
        self.store.disk_activity()
    }

    fn clients(&self) -> Option<Priority> {
        if self.store.has_small_traffic() {
            return Some(Priority::Small);
        }
        self.bulk_at.lock().filter(|at| at.elapsed() < RECENT).map(|_| Priority::Bulk)
    }
}

impl Service for StorageService {
    type Session = Session;

    fn admit(&self, hello: &Hello) -> Result<Admitted<Session>, (Code, Bytes)> {
        let is_bulk = !hello.is_line;
        match hello.certificate.as_ref().map(Peer::from_certificate) {
            Some(Ok(Peer {
                role: role @ (Role::Gateway | Role::Keeper | Role::Storage | Role::Catalog),
                name,
            })) => {
                let threads = if is_bulk { &self.bulk_threads } else { &self.small_threads };
                let is_waited_for = matches!(role, Role::Gateway | Role::Catalog);
                let thread = is_waited_for.then(|| threads.assign()).flatten();
                // Each node has its own share of the memory, however many links it opens.
                Ok(Admitted {
                    tenant: format!("{name}.{role}"),
                    session: Session { role, is_bulk, thread },
                    welcome: Bytes::new(),
                })
            }
            _ => {
                let reason = "only the cluster's own nodes may call";
                Err(Error::new(ErrorKind::Unauthenticated, reason).encode())
            }
        }
    }

    fn runtime(caller: &Session) -> Option<&Handle> {
        caller.thread.as_deref()
    }

    fn serve(
        self: Arc<Self>,
        caller: Arc<Session>,
        request: Bytes,
        stream: ServerStream,
    ) -> impl Future<Output = ()> + Send + 'static {
        self.respond(caller, request, Exchange::Stream(stream))
    }

    fn serve_call(
        self: Arc<Self>,
        caller: Arc<Session>,
        request: Bytes,
        call: Call,
    ) -> impl Future<Output = ()> + Send + 'static {
        self.respond(caller, request, Exchange::Call(call))
    }
}

/// What went wrong on a stream to another storage node.
fn from_peer(error: keelhaul_mux::Error) -> Error {
    match error {
        keelhaul_mux::Error::Closed { code, payload } if code != Code::OK => {
            Error::decode(code, &payload)
        }
        error => Error::new(ErrorKind::Unavailable, format!("another node failed: {error}")),
    }
}

impl Blocks for Vec<Block> {
    fn count(&self) -> usize {
        self.len()
    }

    fn block(&self, index: usize) -> (&[u8], u32) {
        (&self[index], self[index].checksum())
    }
}

impl Buffer for Page {
    fn bytes(&mut self) -> &mut [u8; BLOCK_SIZE] {
        self.buffer()
    }
}
