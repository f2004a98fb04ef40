//! The cluster under test.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelhaul_catalog::{BucketName, Catalog};
use keelhaul_chunks::StorageClient;
use keelhaul_lab::files_under;
use keelhaul_lab::one_minute::{eventually, eventually_some};
use keelhaul_model::chunk::{Chunk, Layout, Scheme};
use keelhaul_model::cluster::{ClusterMap, Group, Keeper, StorageNode, Topology};
use keelhaul_model::note::{Order, Witness, WitnessList};
use keelhaul_model::object::Hello;
use keelhaul_model::units::{Size, Time};
use keelhaul_model::{Epoch, NodeId, ShardId, chunk};
use keelhaul_mux::Budget;
use keelhaul_node::pki::Authority;
use keelhaul_node::token::{Claims, Signer};
use keelhaul_node::{Node, Role, Shutdown};
use keelhaul_storage::Storage;
use prost::Message;
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio::sync::watch;

use crate::peer::{BUCKET, Peer};
use crate::relay::Relay;

pub(crate) const TENANT: &str = "farm";
pub(crate) const HOUR: Duration = Duration::from_secs(3600);

/// Long enough for a busy machine, and only ever reached by a test that is failing.
const TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct Plan {
    /// Every three of them make a group.
    pub(crate) storage_nodes: u32,
    /// If it is a coded one, the first nodes make a coded group too.
    pub(crate) scheme: Scheme,
    /// Of the first so many storage nodes. The others have no limit.
    pub(crate) capacities: Vec<Size>,
    pub(crate) memory: Size,
    /// By default 0, so that every read shows what the storage nodes have.
    pub(crate) cache: Option<Size>,
    pub(crate) storage_memory: Size,
    pub(crate) max_chunk_age: Time,
    pub(crate) replica_lag: Time,
    pub(crate) keepers: Vec<Keeper>,
}

impl Default for Plan {
    fn default() -> Self {
        let (memory, max_chunk_age) = (Size::mib(256), Time::secs(60));
        Self {
            storage_nodes: 3,
            scheme: Scheme::Copies,
            capacities: Vec::new(),
            memory,
            cache: Some(Size(0)),
            storage_memory: Size::mib(256),
            max_chunk_age,
            replica_lag: Time::secs(2),
            keepers: Vec::new(),
        }
    }
}

pub(crate) struct Cluster {
    pub(crate) catalog: Catalog,
    /// By storage node id.
    pub(crate) relays: Vec<Relay>,
    /// The map as the storage nodes see it, which a test can put ahead of the gateway's.
    pub(crate) storage_map: watch::Sender<Arc<ClusterMap>>,
    pub(crate) signer: Signer,
    pub(crate) shutdown: Shutdown,
    gateway: SocketAddr,
    metrics: SocketAddr,
    storage_metrics: Vec<SocketAddr>,
    /// Stands in for a keeper, to look at the storage nodes directly.
    inspector: Node,
    _member: CatalogMember,
    dir: TempDir,
}

/// A shard of one member. It has a runtime of its own, so that it can be closed before the test ends.
struct CatalogMember {
    config: keelhaul_shard::Config,
    runtime: Option<tokio::runtime::Runtime>,
}

impl CatalogMember {
    fn start(config: keelhaul_shard::Config) -> Self {
        keelhaul_shard::create(&config).unwrap();
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        runtime.spawn(keelhaul_shard::run(config.clone(), None, Shutdown::new()));
        Self { config, runtime: Some(runtime) }
    }
}

impl Drop for CatalogMember {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
        keelhaul_shard::wait_until_closed(&self.config, TIMEOUT);
    }
}

impl Cluster {
    /// A cluster with a bucket, and a client that may do anything.
    pub(crate) async fn start(plan: Plan) -> (Self, Peer) {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::generate("test").unwrap();
        let provision = |role, name: &str| {
            let mut config = authority.provision(dir.path(), role, name, free_address()).unwrap();
            config.memory = Some(Size::mib(256));
            config
        };
        let storage_map = watch::Sender::new(Arc::new(ClusterMap::default()));
        let (mut nodes, mut relays) = (Vec::new(), Vec::new());
        let storage_metrics = Vec::from_iter((0..plan.storage_nodes).map(|_| free_address()));
        for (id, &metrics) in (0..plan.storage_nodes).zip(&storage_metrics) {
            let name = format!("storage-{id}");
            let mut config = keelhaul_storage::Config::new(
                provision(Role::Storage, &name),
                dir.path().join(&name),
            );
            (config.node.metrics, config.node.memory) = (Some(metrics), Some(plan.storage_memory));
            config.capacity = plan.capacities.get(id as usize).copied();
            let storage = Storage::start(config).await.unwrap();
            let relay = Relay::to(storage.address()).await;
            let address = relay.address.to_string();
            let (id, domain) = (NodeId(id), name.clone());
            nodes.push((storage, StorageNode { id, domain, name, address, ..Default::default() }));
            relays.push(relay);
        }
        let member = provision(Role::Catalog, "catalog");
        let endpoints = vec![member.listen.to_string()];
        let member = keelhaul_shard::Config::alone(member, dir.path().join("catalog"));
        let member = CatalogMember::start(member);
        let inspector =
            Node::start(&provision(Role::Keeper, "keeper"), Role::Keeper).await.unwrap();
        let catalog = Catalog::connect(endpoints.clone(), &inspector.client_tls());
        let entries = nodes.iter().map(|(_, entry)| entry.clone()).collect();
        let map = with_scheme(map_of(entries, plan.keepers), plan.scheme);
        serve_as_witnesses(&catalog, nodes, &storage_map).await;
        storage_map.send_replace(catalog.create_map(map).await.unwrap());

        let signer = Signer::generate().unwrap();
        let token_key = dir.path().join("token.pub");
        std::fs::write(&token_key, signer.public_pem()).unwrap();
        let node = provision(Role::Gateway, "gateway");
        let mut config = keelhaul_gateway::Config::new(node, vec![token_key.into()]);
        let (gateway, metrics) = (config.node.listen, free_address());
        (config.node.memory, config.node.metrics) = (Some(plan.memory), Some(metrics));
        (config.max_chunk_age, config.replica_lag) = (plan.max_chunk_age, plan.replica_lag);
        config.cache = plan.cache;
        let shutdown = Shutdown::new();
        let node = Node::start(&config.node, Role::Gateway).await.unwrap();
        let gateways_catalog = Catalog::connect(endpoints, &node.client_tls());
        tokio::spawn(keelhaul_gateway::run(config, node, gateways_catalog, shutdown.clone()));
        eventually("the gateway listens", async || TcpStream::connect(gateway).await.is_ok()).await;

        let cluster = Self {
            catalog,
            relays,
            storage_map,
            signer,
            shutdown,
            gateway,
            metrics,
            storage_metrics,
            inspector,
            _member: member,
            dir,
        };
        let peer = cluster.connect(&Claims::unrestricted(TENANT, "test", HOUR)).await;
        peer.create_bucket().await;
        (cluster, peer)
    }

    pub(crate) async fn connect(&self, claims: &Claims) -> Peer {
        self.dial(&self.signer.sign(claims).unwrap()).await.unwrap()
    }

    pub(crate) async fn dial(&self, token: &str) -> Result<Peer, keelhaul_mux::Error> {
        let mut dialer = self.inspector.dialer(keelhaul_mux::Config::default());
        dialer.budget = Budget::new(1 << 30);
        let hello = Hello { token: token.to_owned(), ..Hello::default() }.encode_to_vec();
        let address = self.gateway.to_string();
        let (connection, _) = dialer.dial(&address, "gateway.keelhaul", hello.into()).await?;
        Ok(Peer { connection, budget: dialer.budget, time_left_ms: 0 })
    }

    pub(crate) async fn layout(&self, name: &str) -> Layout {
        let bucket = BucketName { tenant: TENANT, name: BUCKET };
        self.catalog.objects().get(bucket, name).await.unwrap().unwrap().layout
    }

    /// The chunks of an object, manifests included.
    pub(crate) async fn chunks(&self, name: &str) -> Vec<Chunk> {
        let account = self.inspector.budget().account(TENANT);
        self.storage().await.chunks(&self.layout(name).await, &account).await.unwrap()
    }

    /// Whether storage node `id` has sealed `chunk`, whatever state its relay is in.
    pub(crate) async fn has(&self, id: u32, chunk: &Chunk) -> bool {
        let lease = self.inspector.budget().account(TENANT).child().lease(1).await;
        self.storage().await.read_from(NodeId(id), chunk, 0, lease).await.is_ok()
    }

    pub(crate) async fn storage(&self) -> StorageClient {
        let (tls, budget) = (self.inspector.client_tls(), self.inspector.budget().clone());
        let mut map = (*self.catalog.map().await).clone();
        for (node, relay) in map.storage_nodes.iter_mut().zip(&self.relays) {
            node.address = relay.target.to_string();
        }
        StorageClient::new(tls, budget, watch::channel(Arc::new(map)).1, Default::default())
    }

    /// Flips a bit wherever storage node `id` has written `bytes`.
    pub(crate) fn damage(&self, id: u32, bytes: &[u8]) {
        use std::os::unix::fs::FileExt;
        let mut flipped = false;
        for path in files_under(&self.dir.path().join(format!("storage-{id}"))) {
            let content = match std::fs::read(&path) {
                // The node is running, and has renamed a temporary file since the list was made.
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => continue,
                content => content.unwrap(),
            };
            if let Some(at) = content.windows(bytes.len()).position(|window| window == bytes) {
                let file = std::fs::File::options().write(true).open(path).unwrap();
                file.write_all_at(&[!bytes[0]], at as u64).unwrap();
                flipped = true;
            }
        }
        assert!(flipped, "storage-{id} does not hold those bytes");
    }

    /// One of the gateway's metrics, by its name and labels, less the common prefix.
    pub(crate) async fn metric(&self, series: &str) -> f64 {
        scrape(self.metrics, series).await.unwrap_or_else(|| panic!("there is no {series}"))
    }

    /// The same for the storage nodes, added up. A series that has not begun counts as 0.
    pub(crate) async fn storage_metric(&self, series: &str) -> f64 {
        let series = format!("storage_{series}");
        let scrapes = self.storage_metrics.iter().map(|address| scrape(*address, &series));
        futures::future::join_all(scrapes).await.into_iter().flatten().sum()
    }

    /// How many bytes of appends storage node `id` has taken.
    pub(crate) async fn received_by(&self, id: usize) -> usize {
        scrape(self.storage_metrics[id], "storage_received_bytes_total").await.unwrap() as usize
    }

    /// Waits until so many requests are waiting for a storage node's answer.
    pub(crate) async fn await_waiting_for_storage(&self, count: usize) {
        let waiting = async || self.metric(r#"streams{waiting_for="disk"}"#).await >= count as f64;
        eventually("requests wait for storage", waiting).await;
    }

    /// Waits until every storage node has read the map of `epoch`.
    pub(crate) async fn await_storage_map(&self, epoch: Epoch) {
        let storage = self.storage().await;
        for node in (0..self.relays.len() as u32).map(NodeId) {
            let has_read = async || {
                let operation = chunk::request::Operation::Status(chunk::Status::default());
                let status = storage.call(node, operation).await.unwrap();
                chunk::NodeStatus::decode(&*status).unwrap().map_epoch >= epoch
            };
            eventually("a storage node reads the map", has_read).await;
        }
    }

    /// Waits until the gateway has taken this many bytes from its clients, in all.
    pub(crate) async fn await_uploaded(&self, bytes: usize) {
        let arrived = async || self.metric("uploaded_bytes_total").await >= bytes as f64;
        eventually("the bytes arrive", arrived).await;
    }
}

async fn scrape(address: SocketAddr, series: &str) -> Option<f64> {
    let get = move || {
        let began = Instant::now();
        let page = keelhaul_node::http::get(address, "/metrics", TIMEOUT);
        // A node cuts off a scrape that takes 5 s, as one may on a busy machine. No other may fail.
        let took = began.elapsed();
        assert!(page.is_ok() || took >= Duration::from_secs(5), "{page:?} after {took:?}");
        page.ok()
    };
    let get = || tokio::task::spawn_blocking(get);
    let page = eventually_some("a node shows its metrics", async || get().await.unwrap()).await;
    let prefix = format!("keelhaul_{series} ");
    page.lines().find_map(|line| line.strip_prefix(&prefix)).map(|value| value.parse().unwrap())
}

/// The shard's notes go round the relays, so that a test stops only the gateway's links.
async fn serve_as_witnesses(
    catalog: &Catalog,
    storage: Vec<(Storage, StorageNode)>,
    maps: &watch::Sender<Arc<ClusterMap>>,
) {
    let mut nodes = Vec::new();
    for (storage, StorageNode { name, domain, .. }) in storage {
        nodes.push(Witness {
            name,
            domain,
            address: storage.address().to_string(),
            ..Witness::default()
        });
        tokio::spawn(storage.serve(std::future::ready(maps.subscribe()), Shutdown::new()));
    }
    let order = Order { witnesses: Some(WitnessList { nodes, epoch: 1 }), ..Order::default() };
    let standing = async || catalog.order(ShardId(0), order.clone(), HOUR).await.unwrap();
    eventually("the shard has witnesses", async || standing().await.witnesses.is_some()).await;
}

fn with_scheme(mut map: ClusterMap, scheme: Scheme) -> ClusterMap {
    if scheme.is_coded() {
        let members = (0..scheme.pieces() as u32).map(NodeId).collect();
        map.scheme = scheme.into();
        let coded = Group { members, scheme: map.scheme, ..map.groups[0].clone() };
        map.groups.push(coded);
    }
    map
}

fn map_of(storage_nodes: Vec<StorageNode>, keepers: Vec<Keeper>) -> ClusterMap {
    let count = storage_nodes.len() as u32;
    let mut groups = Vec::new();
    for a in 0..count {
        for b in a + 1..count {
            let group = |c| Group {
                epoch: Epoch(1),
                members: [a, b, c].map(NodeId).into(),
                ..Group::default()
            };
            groups.extend((b + 1..count).map(group));
        }
    }
    let cluster_id = "test".to_owned();
    ClusterMap::from(Topology {
        keepers,
        cluster_id,
        storage_nodes: storage_nodes.into(),
        groups: groups.into(),
        write_quorum: 2,
        ..Topology::default()
    })
}

/// On a loopback address of its own, so that no other test can take the port meanwhile.
fn free_address() -> SocketAddr {
    let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1);
    std::net::TcpListener::bind((host, 0)).unwrap().local_addr().unwrap()
}
