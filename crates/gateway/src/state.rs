//! What all of a gateway's streams share.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use keelhaul_catalog::Catalog;
use keelhaul_chunks::StorageClient;
use keelhaul_model::cluster::{ClusterMap, Renewal};
use keelhaul_node::{Node, Shutdown};
use keelhaul_queue::FairQueue;
use tokio::sync::{Semaphore, mpsc, watch};

use crate::access::Access;
use crate::access_log::AccessLogs;
use crate::clock::Welcomes;
use crate::connections::Observer;
use crate::cpu_queue::CpuQueue;
use crate::left_out::LeftOut;
use crate::metrics::Metrics;
use crate::next_report::NextReport;
use crate::own_memory::OwnMemory;
use crate::pins::Pins;
use crate::probe::Prober;
use crate::relay::Relays;
use crate::standing::Standing;

pub(crate) struct Gateway {
    pub(crate) node: Node,
    pub(crate) access: Access,
    pub(crate) cpu: Arc<CpuQueue>,
    pub(crate) standing: Standing,
    pub(crate) prober: Prober,
    pub(crate) left_out: LeftOut,
    pub(crate) welcomes: Welcomes,
    pub(crate) memory: OwnMemory,
    pub(crate) next_report: NextReport,
    pub(crate) pins: Pins,
    pub(crate) deputies: mpsc::Sender<Renewal>,
    pub(crate) relays: Relays,
    pub(crate) spare_reads: Semaphore,
    pub(crate) encrypted_disks: bool,
    pub(crate) max_streams: u32,
    pub(crate) lifecycle_changes: FairQueue,
    pub(crate) catalog: Catalog,
    pub(crate) maps: watch::Receiver<Arc<ClusterMap>>,
    pub(crate) storage: StorageClient,
    pub(crate) metrics: Metrics,
    pub(crate) logs: AccessLogs,
    pub(crate) observer: Observer,
    /// Where in the list of gateways the next client's assignment begins.
    pub(crate) next_gateway: AtomicU64,
    pub(crate) shutdown: Shutdown,
}
