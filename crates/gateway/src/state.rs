//! What all of a gateway's streams share.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use keelhaul_catalog::Catalog;
use keelhaul_chunks::Replicas;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_node::{Node, Shutdown};
use tokio::sync::watch;

use crate::access::Access;
use crate::connections::Observer;
use crate::cpu_queue::CpuQueue;
use crate::memory::WorkingMemory;
use crate::metrics::Metrics;
use crate::reach::Reach;

pub(crate) struct Gateway {
    pub(crate) node: Node,
    pub(crate) access: Access,
    pub(crate) cpu: Arc<CpuQueue>,
    pub(crate) reach: Reach,
    /// For lists of objects, and pages of feeds.
    pub(crate) list_memory: WorkingMemory,
    /// For status reports, which may wait long for a keeper.
    pub(crate) status_memory: WorkingMemory,
    /// For operators' other requests.
    pub(crate) admin_memory: WorkingMemory,
    pub(crate) catalog: Catalog,
    pub(crate) maps: watch::Receiver<Arc<ClusterMap>>,
    pub(crate) replicas: Replicas,
    pub(crate) metrics: Metrics,
    pub(crate) observer: Observer,
    /// How far round the list of gateways this one has dealt.
    pub(crate) dealt: AtomicU64,
    pub(crate) shutdown: Shutdown,
}
