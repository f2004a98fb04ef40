//! `keelhaul mirror`: keeps a copy of a bucket in another cluster.

use std::net::SocketAddr;

use anyhow::{Context, ensure};
use keelhaul_client::{Client, Config};
use keelhaul_mirror::{CONNECTIONS, ConfigFile, Folder, Metrics, Mirror, Part, Route, Until};
use keelhaul_node::process::shutdown_on_signal;
use keelhaul_node::{Monitor, Role, config};

use crate::exit::Interrupted;
use crate::remote::{Cluster, DestCluster, have_same_buckets};
use crate::runtime;

const THREADS: usize = 4;

#[derive(clap::Args)]
#[command(
    override_usage = "keelhaul mirror [OPTIONS] <SOURCE> <DEST> --dest-config <FILE>\n       \
                            keelhaul mirror [--once | --forget | --check] --config <MIRROR.TOML>"
)]
pub(crate) struct Args {
    /// kh://BUCKET or kh://BUCKET/FOLDER. The bucket must keep a feed
    #[arg(requires = "dest")]
    source: Option<Folder>,
    /// The same, in the other cluster. The bucket must exist
    dest: Option<Folder>,
    /// Copy deletes too, and remove from DEST whatever SOURCE lacks
    #[arg(long, requires = "source")]
    delete: bool,
    /// Copy only one of N equal shares of the names, from 1/N to N/N
    #[arg(long, value_name = "I/N", requires = "source")]
    part: Option<Part>,
    /// Connections to each cluster. Each copies about 120 objects at a time [default: 24]
    #[arg(long, value_name = "N", requires = "source")]
    connections: Option<usize>,
    /// Where to serve /metrics, /healthz and /readyz
    #[arg(long, value_name = "IP:PORT", requires = "source")]
    metrics: Option<SocketAddr>,
    /// End as soon as DEST has every write that had succeeded when the command began
    #[arg(long, group = "errand")]
    once: bool,
    /// Copy nothing, and remove this mirror's place from DEST. Its next run compares every name
    #[arg(long, group = "errand")]
    forget: bool,
    /// Check the configs and the files that they name, and do not start
    #[arg(long, group = "errand")]
    check: bool,
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    dest_cluster: DestCluster,
}

/// What the arguments or a node's config ask for.
struct Plan {
    route: Route,
    clients: [Config; 2],
    connections: usize,
    metrics: Option<SocketAddr>,
    threads: Option<usize>,
    /// Its name, if it is one.
    node: Option<String>,
}

impl Args {
    pub(crate) fn serves(&self) -> bool {
        !(self.once || self.forget || self.check)
    }

    fn plan(&self) -> anyhow::Result<Plan> {
        let Some((source, dest)) = self.source.clone().zip(self.dest.clone()) else {
            let path = self.cluster.config.as_ref().filter(|_| !self.dest_cluster.is_named());
            let file: ConfigFile = config::load(path.context("SOURCE and DEST are missing")?, &[])?;
            return Ok(Plan {
                route: file.route(),
                clients: [Config::load(&file.source_config)?, Config::load(&file.dest_config)?],
                connections: file.connections,
                // The node itself may be running, and have the port.
                metrics: file.metrics.filter(|_| self.serves()),
                threads: file.threads,
                node: Some(file.name),
            });
        };
        let other = self.dest_cluster.config(&self.cluster)?;
        let other = other.context("name DEST's cluster with --dest-config or --dest-profile")?;
        Ok(Plan {
            route: Route {
                source,
                dest,
                part: self.part.unwrap_or(Part::WHOLE),
                deletes: self.delete,
            },
            clients: [self.cluster.config()?, other],
            connections: self.connections.unwrap_or(CONNECTIONS),
            metrics: self.metrics,
            threads: None,
            node: None,
        })
    }
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let Plan { route, clients, connections, metrics, threads, node } = args.plan()?;
    let Route { source, dest, .. } = &route;
    let overlap = source.overlaps(dest) && have_same_buckets(&clients[0], &clients[1])?;
    ensure!(!overlap, "{source} and {dest} are in one cluster, and overlap");
    if let Some(path) = args.cluster.config.as_ref().filter(|_| node.is_some() && args.serves()) {
        let own = path.clone();
        super::server::repeat_check(path, move || {
            let ConfigFile { source_config, dest_config, .. } = config::load(&own, &[])?;
            Ok(Config::load(source_config).and(Config::load(dest_config)).map(drop)?)
        });
    }
    let until = match &node {
        _ if args.once => Until::CaughtUp,
        // A node may start before its buckets have been made.
        Some(_) => Until::Stopped,
        None => Until::Refused,
    };
    runtime::block_on(threads.or(Some(THREADS)), async {
        // Each has its own budget, or downloads could fill it while they wait for their uploads.
        let [source, dest] = clients.map(|it| Client::new(Config { connections, ..it }));
        let (source, dest) = (source?, dest?);
        if args.check {
            return Ok(());
        }
        let name = node.as_deref().unwrap_or("mirror");
        let monitor = Monitor::start((Role::Mirror, name), metrics, source.budget())?;
        let mirror = Mirror::new(source, dest, route, monitor.register(Metrics::new));
        if args.forget {
            return Ok(mirror.forget().await?);
        }
        let shutdown = shutdown_on_signal()?;
        monitor.set_ready(true);
        if let Some(result) = shutdown.run_until_cancelled(mirror.run(until)).await {
            return Ok(result?);
        }
        mirror.close().await;
        ensure!(!args.once, Interrupted);
        Ok(())
    })
}
