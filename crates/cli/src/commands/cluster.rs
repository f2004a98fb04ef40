//! `keelhaul cluster`

use std::path::PathBuf;

use keelhaul_model::units::Size;
use keelhaul_node::process::shutdown_on_signal;

use crate::deploy::Setting;
use crate::local::{Cluster, Shape, Status, Unit};
use crate::runtime;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Start the cluster in DIR, making it first if there is none, and write DIR/client.toml
    Up(Up),
    /// List the nodes, and which of them run
    Status {
        dir: PathBuf,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Start one node again
    Start { dir: PathBuf, name: String },
    /// Stop every node. The data stays
    Down {
        dir: PathBuf,
        /// Kill them at once, with no drain
        #[arg(long)]
        force: bool,
    },
}

#[derive(clap::Args)]
pub(crate) struct Up {
    dir: PathBuf,
    /// How many gateways a new cluster gets [default: 2]
    #[arg(long, value_name = "N")]
    gateways: Option<usize>,
    /// How many storage nodes a new cluster gets, at least 3 [default: 4]
    #[arg(long, value_name = "N")]
    storage: Option<usize>,
    /// How many catalog shards, of three members each, a new cluster gets [default: 1]
    #[arg(long, value_name = "N")]
    catalog_shards: Option<usize>,
    /// Each gateway's memory budget [default: a share of the machine's memory, up to 1GiB]
    #[arg(long, value_name = "SIZE")]
    gateway_memory: Option<Size>,
    /// Set a config field for every node of a role, such as `keeper.grace=5s`; may be repeated.
    /// It is remembered, and a node that is running sees it when it next starts
    #[arg(long, value_name = "ROLE.FIELD=VALUE")]
    set: Vec<Setting>,
    /// Return once the cluster serves, and restart nothing. Without this, stay, restart the nodes
    /// that die, and stop them all on Ctrl-C
    #[arg(long)]
    detach: bool,
}

pub(crate) fn run(command: Command) -> anyhow::Result<()> {
    match command {
        // The work blocks this thread, while the runtime's own listens for signals.
        Command::Up(args) => runtime::block_on(Some(1), async { up(args) }),
        Command::Status { dir, json } => {
            let nodes: Vec<_> = Cluster::open(&dir)?.units().iter().map(Unit::status).collect();
            if json {
                println!("{}", serde_json::json!({ "nodes": serde_json::to_value(nodes)? }));
            } else {
                print_table(&nodes);
            }
            Ok(())
        }
        Command::Start { dir, name } => Cluster::open(&dir)?.start(&name),
        Command::Down { dir, force } => Cluster::open(&dir)?.down(force),
    }
}

fn up(mut args: Up) -> anyhow::Result<()> {
    if let Some(memory) = args.gateway_memory {
        args.set.push(format!("gateway.node.memory={memory}").parse().map_err(anyhow::Error::msg)?);
    }
    let Up { gateways, storage, catalog_shards: shards, .. } = args;
    let shutdown = shutdown_on_signal()?;
    let cluster =
        Cluster::prepare(&args.dir, &Shape::Cluster { gateways, storage, shards }, &args.set)?;
    cluster.up(&shutdown)?;
    println!("{} nodes are serving. To use them:", cluster.units().len());
    println!("    export KEELHAUL_CONFIG={}", cluster.dir().join("client.toml").display());
    if args.detach { Ok(()) } else { cluster.supervise(&shutdown) }
}

fn print_table(nodes: &[Status]) {
    let width = nodes.iter().map(|node| node.name.len()).max().unwrap_or(0);
    println!("{:width$}  {:7}  {:7}  {:21}  METRICS", "NAME", "ROLE", "PID", "ADDRESS");
    for Status { name, role, pid, address, metrics, .. } in nodes {
        let pid = pid.map_or_else(|| "down".into(), |pid| pid.to_string());
        println!("{name:width$}  {role:7}  {pid:7}  {address:21}  {metrics}");
    }
}
