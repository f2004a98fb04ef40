//! The gateway: the node that clients talk to.
//!
//! It keeps no state. Each stream is one request, served by one task that moves blocks between
//! the client and the storage nodes as credit allows, and asks the catalog what a name means. A
//! stream that is waiting for its client holds no pages, and nothing behind the gateway.
//!
//! To follow a request, start in `service`, then read `put` or `get`. Marks such as O-12 cite
//! `docs/spec/requests.md`, and marks such as P2.c cite the promises.

mod access;
mod access_log;
mod admin;
mod admission;
mod body;
mod call;
mod callers;
mod checkpoints;
mod clock;
mod commit;
mod config;
mod connections;
mod context;
mod copy;
mod cpu_queue;
mod deputies;
mod follow;
mod get;
mod left_out;
mod live;
mod lost;
mod memory;
mod metrics;
mod mirrors;
mod multipart;
mod names;
mod next_report;
mod observe;
mod own_memory;
mod pins;
mod policy;
mod price;
mod probe;
mod put;
mod quotas;
mod relay;
mod renewal;
mod revoking;
mod service;
mod session;
mod settings;
mod standing;
mod state;
mod target;
mod timers;
mod trial;
mod under_way;
mod validate;
mod versions;
pub mod view;
mod wait;
mod without_map;

use std::sync::Arc;

use keelhaul_catalog::Catalog;
use keelhaul_chunks::StorageClient;
use keelhaul_mux::{LocalListener, Server};
use keelhaul_node::token::Verifier;
use keelhaul_node::{ConfigPath, Node, Shutdown};
use keelhaul_queue::FairQueue;
use tokio::task::JoinSet;

pub use config::Config;

use access::Access;
use callers::Callers;
use clock::Welcomes;
use connections::Observer;
use cpu_queue::CpuQueue;
use metrics::Metrics;
use next_report::NextReport;
use observe::Gauges;
use own_memory::OwnMemory;
use probe::Prober;
use standing::Standing;
use state::Gateway;

/// Why a gateway could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its certificates, token keys or address would not do.
    #[error(transparent)]
    Node(#[from] keelhaul_node::Error),
    /// Its config makes no sense.
    #[error("bad config: {0}")]
    Config(&'static str),
    /// It was pointed at the wrong catalog.
    #[error("this gateway belongs to cluster {ours}, but its catalog to cluster {theirs}")]
    WrongCluster {
        /// The cluster id in the config.
        ours: String,
        /// The cluster id in the map.
        theirs: String,
    },
}

/// Runs a gateway until `shutdown`, and then lets its streams drain.
pub async fn run(
    config: Config,
    node: Node,
    catalog: Catalog,
    shutdown: Shutdown,
) -> Result<(), Error> {
    run_with(config, node, catalog, LocalListener::default(), shutdown).await
}

/// Like [`run`], also for the clients in this process that come to `local`.
pub async fn run_with(
    config: Config,
    node: Node,
    catalog: Catalog,
    local: LocalListener,
    shutdown: Shutdown,
) -> Result<(), Error> {
    config.check().map_err(Error::Config)?;
    let verifier = Verifier::load(&config.token_keys)?;
    let maps = tokio::select! {
        biased;
        () = shutdown.cancelled() => return Ok(()),
        maps = catalog.watch_map() => maps,
        error = without_map::explain(&node, verifier.clone(), &catalog) => return Err(error.into()),
    };
    check_cluster(node.cluster_id(), &maps.borrow().cluster_id)?;

    let budget = node.budget().clone();
    let access = Access::new(verifier, &maps.borrow(), &budget);
    let memory = OwnMemory::set_aside(&budget, config.cache)
        .ok_or(Error::Config("node.memory is too small"))?;
    let links = Some(memory.pay_for_links(&maps.borrow()));
    let storage_config = memory.lend_to(keelhaul_chunks::Config { links, ..config.storage() });
    let storage =
        StorageClient::new(node.client_tls(), budget.clone(), maps.clone(), storage_config);
    let listener = node.listen()?;
    let server = Server { tls: node.server_tls(), budget, config: config.mux() };
    let (deputies, renewals) = tokio::sync::mpsc::channel(deputies::QUEUE_LENGTH);
    let standing = Standing::new(node.name(), &maps.borrow());
    let gateway = Arc::new(Gateway {
        node,
        cpu: Arc::new(CpuQueue::new()),
        standing,
        prober: Prober::default(),
        left_out: Default::default(),
        relays: Default::default(),
        spare_reads: tokio::sync::Semaphore::new(follow::SPARE_READS),
        welcomes: Welcomes::default(),
        memory,
        next_report: NextReport::default(),
        pins: pins::Pins::new(config.max_pinned.0),
        deputies,
        encrypted_disks: config.encrypted_disks,
        max_streams: config.max_streams,
        lifecycle_changes: FairQueue::new([1]),
        observer: Observer::new(config.stall_after.0),
        access,
        catalog,
        maps,
        storage,
        metrics: Metrics::default(),
        logs: access_log::AccessLogs::default(),
        next_gateway: u64::from(rand::random::<u32>()).into(),
        shutdown: shutdown.clone(),
    });
    register_metrics(&gateway);

    let mut refills = JoinSet::new();
    refills.spawn(gateway.cpu.clone().run());

    gateway.standing.greet(&gateway).await;
    gateway.node.set_ready(true);
    tracing::info!(address = %config.node.listen, "the gateway is serving");
    let stop = async {
        shutdown.cancelled().await;
        gateway.node.set_ready(false);
    };
    let serving = server.serve_with((listener, local), Arc::new(Callers(gateway.clone())), stop);
    tokio::select! {
        () = access_log::keep_during(&gateway, serving) => {}
        () = deputies::run(&gateway, renewals) => {}
        () = run_chores(&gateway, config.token_keys) => {}
    }
    Ok(())
}

fn check_cluster(ours: &str, theirs: &str) -> Result<(), Error> {
    if theirs != ours {
        return Err(Error::WrongCluster { ours: ours.to_owned(), theirs: theirs.to_owned() });
    }
    Ok(())
}

fn register_metrics(gateway: &Arc<Gateway>) {
    gateway.node.register(|registry| {
        gateway.metrics.register(registry);
        gateway.logs.register(registry);
        gateway.storage.register(registry);
        gateway.catalog.register(registry);
        registry.register_collector(Box::new(Gauges(Arc::downgrade(gateway))));
    });
}

/// Never returns.
async fn run_chores(gateway: &Gateway, token_keys: Vec<ConfigPath>) {
    tokio::select! {
        () = gateway.metrics.keep_history() => {}
        () = gateway.access.enforce(gateway.maps.clone(), token_keys, gateway.node.budget()) => {}
        () = gateway.access.forget_told(&gateway.catalog, gateway.node.budget()) => {}
        () = revoking::sign_off(gateway) => {}
        () = gateway.standing.keep(gateway) => {}
        () = gateway.memory.follow(&gateway.maps, &gateway.storage) => {}
        () = gateway.memory.expire_cache() => {}
        () = gateway.left_out.inquire(&gateway.catalog, &gateway.node, &gateway.memory) => {}
        () = gateway.prober.run(&gateway.catalog, &gateway.storage) => {}
        () = gateway.welcomes.watch(gateway) => {}
        () = gateway.refresh_map_when_doubted() => {}
    }
}
