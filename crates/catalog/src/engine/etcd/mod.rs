//! The engine of a cluster: one etcd cluster for each shard, over mutual TLS.
//!
//! A request costs etcd far more than an operation inside one, so whatever is waiting when a
//! shard has room goes as one request. Only a commit with slack ever waits for company.

mod batch;
#[cfg(fuzzing)]
pub(crate) mod fuzzing;
mod member;
mod members;
mod queue;
mod wire;
mod witness;

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::{BoxFuture, join_all};
use keelhaul_model::cluster;
use parking_lot::{Mutex, RwLock};
use tokio_rustls::TlsConnector;

use self::batch::{Batch, Commits, Reads};
use self::members::Members;
use self::queue::Queue;
use super::{Answer, Cluster, Engine, Fault, Opinion, Query, Transaction};

// Requests in flight to one shard. Fewer make larger batches and cost less; more wait less.
const READS_IN_FLIGHT: usize = 2;
const COMMITS_IN_FLIGHT: usize = 1;
const SCANS_IN_FLIGHT: usize = 4;
/// With this many reads in a request the shard is busy, and a second would only halve the batches.
const CROWD_OF_READS: usize = 4;

// Operations that are in flight to one shard, or gathered for it: enough to fill the next request
// while one is out. The rest wait where tenants take turns.
const READ_TURNS: u32 = 768;
const COMMIT_TURNS: u32 = 384;
const SCAN_TURNS: u32 = 128;

/// The etcd shards of one Keelhaul cluster.
pub struct Etcd {
    tls: TlsConnector,
    configured: Vec<String>,
    root: Arc<Root>,
    others: Mutex<HashMap<u32, Arc<Shard>>>,
}

impl Etcd {
    /// Connects when first used. Must be called inside a tokio runtime.
    ///
    /// The root shard is sought at `root_endpoints`, and also wherever the map says. With the map
    /// alone, a mistake in it could never be put right.
    pub fn new(root_endpoints: Vec<String>, tls: &rustls::ClientConfig) -> Self {
        let mut tls = tls.clone();
        tls.alpn_protocols = vec![wire::PROTOCOL.to_vec()];
        let tls = TlsConnector::from(Arc::new(tls));
        let root = Arc::new(Root(RwLock::new(Shard::start(root_endpoints.clone(), &tls))));
        Self { tls, configured: root_endpoints, root, others: Mutex::default() }
    }
}

impl Cluster for Etcd {
    fn root(&self) -> Arc<dyn Engine> {
        self.root.clone()
    }

    fn shard(&self, shard: &cluster::Shard) -> Arc<dyn Engine> {
        let mut others = self.others.lock();
        if let Some(known) = others.get(&shard.id).filter(|s| s.endpoints == shard.endpoints) {
            return known.clone();
        }
        let engine = Shard::start(shard.endpoints.clone(), &self.tls);
        others.insert(shard.id, engine.clone());
        engine
    }

    fn follow_root(&self, root: &cluster::Shard) {
        let mut endpoints = self.configured.clone();
        endpoints.extend(root.endpoints.iter().filter(|it| !self.configured.contains(it)).cloned());
        let mut current = self.root.0.write();
        if current.endpoints != endpoints {
            *current = Shard::start(endpoints, &self.tls);
        }
    }
}

/// The root shard, wherever its members are now.
struct Root(RwLock<Arc<Shard>>);

impl Engine for Root {
    fn read(&self, query: Query) -> BoxFuture<'_, Result<Answer, Fault>> {
        let shard = self.0.read().clone();
        Box::pin(async move { shard.read(query).await })
    }

    fn commit(&self, transaction: Transaction) -> BoxFuture<'_, Result<bool, Fault>> {
        let shard = self.0.read().clone();
        Box::pin(async move { shard.commit(transaction).await })
    }

    fn read_from_each(&self, query: Query) -> BoxFuture<'_, Vec<Opinion>> {
        let shard = self.0.read().clone();
        Box::pin(async move { shard.read_from_each(query).await })
    }
}

/// Its tasks end when it is dropped.
struct Shard {
    endpoints: Vec<String>,
    members: Arc<Members>,
    reads: Queue<Reads>,
    /// Apart from single reads, which should not wait for a list.
    scans: Queue<Reads>,
    commits: Queue<Commits>,
}

impl Shard {
    fn start(endpoints: Vec<String>, tls: &TlsConnector) -> Arc<Self> {
        let members = Arc::new(Members::start(&endpoints, tls));
        Arc::new(Self {
            endpoints,
            reads: Queue::start(&members, READS_IN_FLIGHT, CROWD_OF_READS, READ_TURNS),
            scans: Queue::start(&members, SCANS_IN_FLIGHT, usize::MAX, SCAN_TURNS),
            commits: Queue::start(&members, COMMITS_IN_FLIGHT, usize::MAX, COMMIT_TURNS),
            members,
        })
    }
}

impl Engine for Shard {
    fn read(&self, query: Query) -> BoxFuture<'_, Result<Answer, Fault>> {
        let queue = if query.span.is_some() { &self.scans } else { &self.reads };
        Box::pin(queue.call(query))
    }

    fn commit(&self, transaction: Transaction) -> BoxFuture<'_, Result<bool, Fault>> {
        Box::pin(self.commits.call(transaction))
    }

    fn read_from_each(&self, query: Query) -> BoxFuture<'_, Vec<Opinion>> {
        let opinions = self.members.all.iter().map(|member| {
            let mut batch = Reads::default();
            let _ = batch.add(query.clone());
            async move {
                let response = members::read_from(member, batch.request()).await;
                let answer = |response| batch.outputs(response)?.pop();
                (member.address.clone(), response.and_then(|it| answer(it).ok_or_else(malformed)))
            }
        });
        Box::pin(join_all(opinions))
    }
}

fn malformed() -> Fault {
    Fault::Unknown("the member's answer is malformed".into())
}
