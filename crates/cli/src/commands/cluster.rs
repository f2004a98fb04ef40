//! `keelhaul cluster`

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use keelhaul_admin::say;
use keelhaul_model::units::Size;
use keelhaul_node::Role;
use keelhaul_node::process::shutdown_on_signal;
use keelhaul_s3::AccessKey;

use crate::remote::output;
use crate::runtime;
use keelhaul_admin::change::Losses;
use keelhaul_admin::deploy::{self, Setting};
use keelhaul_admin::local::{Cluster, Part, Shape, Status, Unit};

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
    /// Add nodes or a catalog shard while the cluster serves, and wait until they have their share
    Add {
        dir: PathBuf,
        part: Part,
        #[arg(long, value_name = "N", default_value_t = 1)]
        count: usize,
        /// Return once they serve
        #[arg(long)]
        no_wait: bool,
    },
    /// Move all data and work off a node, or off the last shard (`shard-N`), and leave it running
    Drain {
        dir: PathBuf,
        name: String,
        /// If it is a storage node that is dead, go on even if objects are lost with it
        #[arg(long)]
        give_up: bool,
    },
    /// Drain a node or the last shard (`shard-N`), stop it, and delete it
    Remove {
        dir: PathBuf,
        name: String,
        /// If it is a storage node that is dead, go on even if objects are lost with it
        #[arg(long)]
        give_up: bool,
    },
    /// Take a catalog shard (`shard-N`) from three members to five while it serves
    Grow { dir: PathBuf, shard: String },
    /// Replace a catalog member with an empty one at another address
    Replace { dir: PathBuf, name: String },
    /// Make the cluster match DIR/topology.toml; this finishes a change that was cut short
    Apply {
        dir: PathBuf,
        /// Do without the disks of these storage nodes, which are dead or have been replaced, even
        /// if objects are lost with them
        #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
        give_up: Vec<String>,
    },
    /// Restart every node in turn, each only while the cluster is healthy
    Restart {
        dir: PathBuf,
        /// Begin with this node, as after an interruption
        #[arg(long, value_name = "NAME")]
        from: Option<String>,
    },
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
    /// How many catalog shards a new cluster gets [default: 1]
    #[arg(long, value_name = "N")]
    catalog_shards: Option<usize>,
    /// How many members each of its shards gets: 3 serve with one down, 5 with two [default: 3]
    #[arg(long, value_name = "3|5")]
    catalog_members: Option<usize>,
    /// Deal the storage nodes and each shard's members out to so many failure domains, `zone-0` and up
    /// [default: each node is one]
    #[arg(long, value_name = "N")]
    zones: Option<NonZeroUsize>,
    /// Run an S3 front too, and print its keys. It is remembered
    #[arg(long)]
    s3: bool,
    /// Have every gateway serve S3 itself, and print the keys and the first one's endpoint. It is remembered
    #[arg(long)]
    gateway_s3: bool,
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
        Command::Status { dir, json } => print_status(&Cluster::open(&dir)?, json),
        Command::Start { dir, name } => Cluster::open(&dir)?.start(&name),
        Command::Down { dir, force } => Cluster::open(&dir)?.down(force),
        Command::Add { dir, part, count, no_wait } => change(&dir, async |cluster| {
            cluster.add(part, count)?.iter().for_each(|name| say!("{name}"));
            cluster.apply(!no_wait, Losses::Known).await.map(drop)
        }),
        Command::Drain { dir, name, give_up } => {
            change(&dir, async |cluster| cluster.drain(&name, give_up).await.map(drop))
        }
        Command::Remove { dir, name, give_up } => {
            change(&dir, async |cluster| cluster.remove(&name, give_up).await)
        }
        Command::Grow { dir, shard } => change(&dir, async |cluster| {
            cluster.grow(&shard)?.iter().for_each(|name| say!("{name}"));
            cluster.apply(true, Losses::Known).await.map(drop)
        }),
        Command::Replace { dir, name } => change(&dir, async |cluster| {
            cluster.replace(&name)?;
            cluster.apply(false, Losses::None).await.map(drop)
        }),
        Command::Apply { dir, give_up } => change(&dir, async |cluster| {
            cluster.apply(true, Losses::giving_up(&give_up)).await.map(drop)
        }),
        Command::Restart { dir, from } => {
            change(&dir, async |cluster| cluster.restart(from.as_deref()).await)
        }
    }
}

/// The work may block its thread, while the runtime's own keeps the client's connections.
fn change(
    dir: &Path,
    work: impl AsyncFnOnce(&mut Cluster) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    runtime::block_on(Some(1), Cluster::change(dir, work))
}

fn up(mut args: Up) -> anyhow::Result<()> {
    if let Some(memory) = args.gateway_memory {
        args.set.push(format!("gateway.node.memory={memory}").parse().map_err(anyhow::Error::msg)?);
    }
    let Up { gateways, storage, catalog_shards: shards, catalog_members: members, zones, .. } =
        args;
    let shutdown = shutdown_on_signal()?;
    let shape =
        Shape::Cluster { gateways, storage, shards, members, zones, gateway_s3: args.gateway_s3 };
    let mut cluster = Cluster::prepare(&args.dir, &shape, &args.set)?;
    if args.s3 && cluster.topology().of(Role::S3).next().is_none() {
        cluster.add(Part::S3, 1)?;
    }
    cluster.up(&shutdown)?;
    say!("{} nodes are serving. To use them:", cluster.units().len());
    say!("    export KEELHAUL_CONFIG={}", cluster.dir().join("client.toml").display());
    let fronts = cluster.topology().s3_endpoints();
    if let Some((front, endpoint)) = fronts.min_by_key(|it| (it.0.role == Role::S3) != args.s3) {
        let keys = AccessKey::load(&deploy::keys_path(cluster.dir(), &front.name))?;
        keys.iter().take(1).flat_map(|key| key.exports(&endpoint)).for_each(|it| say!("    {it}"));
    }
    if args.detach { Ok(()) } else { cluster.supervise(&shutdown) }
}

pub(super) fn print_status(cluster: &Cluster, json: bool) -> anyhow::Result<()> {
    let nodes: Vec<_> = cluster.units().iter().map(Unit::status).collect();
    if json {
        // Scripts take every entry of `nodes` to have one of the cluster's own four roles.
        let (fronts, nodes): (Vec<_>, Vec<_>) = nodes.iter().partition(|it| it.role == Role::S3);
        let s3 = cluster.topology().s3_endpoints().map(|(node, url)| (&node.name, url));
        let s3 = BTreeMap::from_iter(s3);
        output::line(serde_json::json!({ "nodes": nodes, "fronts": fronts, "s3": s3 }))?;
    } else {
        print_table(&nodes)?;
        cluster.removed().iter().for_each(|name| say!("{name} has been removed, and still runs"));
    }
    Ok(())
}

fn print_table(nodes: &[Status]) -> std::io::Result<()> {
    let width = nodes.iter().map(|node| node.name.len()).max().unwrap_or(0);
    output::line(format!(
        "{:width$}  {:7}  {:7}  {:21}  METRICS",
        "NAME", "ROLE", "PID", "ADDRESS"
    ))?;
    for Status { name, role, pid, address, metrics, .. } in nodes {
        let pid = pid.map_or_else(|| "down".into(), |pid| pid.to_string());
        output::line(format!("{name:width$}  {role:7}  {pid:7}  {address:21}  {metrics}"))?;
    }
    Ok(())
}
