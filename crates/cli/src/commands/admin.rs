//! `keelhaul admin`: commands for operators. They take an admin token.

use std::path::PathBuf;
use std::process::Command as Process;

use anyhow::{Context, ensure};
use keelhaul_client::Client;
use keelhaul_node::config;
use serde_json::{Map, Value};

use super::policy;
use crate::remote::{Cluster, output};
use keelhaul_admin::change;
use keelhaul_admin::deploy::{Node, Topology};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show whether every node is up and every chunk has all its copies, and fail if not
    Status {
        /// Print one line of JSON
        #[arg(long)]
        json: bool,
    },
    /// Make the cluster take up the nodes that `keelhaul generate` last wrote into DIR, and wait
    /// until all data has moved. Start new nodes first. It is safe to interrupt, and to repeat
    Apply {
        dir: PathBuf,
        /// Return once the cluster has recorded the change
        #[arg(long)]
        no_wait: bool,
        /// Do without the disks of these storage nodes, which are dead or have been replaced, even
        /// if objects are lost with them
        #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
        give_up: Vec<String>,
    },
    /// Restart every node of a topology in turn, each only while the cluster is healthy
    Restart {
        topology: PathBuf,
        /// A shell command that restarts the node $NAME, of $ROLE, on $HOST
        #[arg(long, value_name = "COMMAND")]
        with: String,
        /// Begin with this node, as after an interruption
        #[arg(long, value_name = "NAME")]
        from: Option<String>,
    },
    /// Take the cluster to the level of a new release
    #[command(subcommand)]
    Upgrade(Upgrade),
    #[command(flatten)]
    Other(policy::Command),
}

#[derive(clap::Subcommand)]
enum Upgrade {
    /// Begin to use the new level, once every node runs the new release. After this there is no going
    /// back. It is safe to interrupt, and to repeat
    Finish,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.cluster.connect_as_operator()?;
    match args.command {
        Command::Status { json } => status(&client, json).await,
        Command::Upgrade(Upgrade::Finish) => {
            let level = keelhaul_admin::upgrade::finish(&client).await?;
            Ok(output::line(format!("the cluster is at level {level}"))?)
        }
        Command::Other(command) => {
            policy::run(&client, &args.cluster.config()?.token, command).await
        }
        Command::Apply { dir, no_wait, give_up } => {
            let applied = change::apply(&client, &dir, change::Losses::giving_up(&give_up)).await?;
            if no_wait { Ok(()) } else { change::await_settled(&client, &applied).await.map(drop) }
        }
        Command::Restart { topology, with, from } => {
            let topology: Topology = config::load(&topology, &[])?;
            topology.check()?;
            let restart = |nodes: &[&Node]| run_for_each(&with, &topology, nodes);
            change::restart_in_turn(&client, &topology, from.as_deref(), restart).await
        }
    }
}

/// Runs a shell command for all of `nodes` at once.
fn run_for_each(command: &str, topology: &Topology, nodes: &[&Node]) -> anyhow::Result<()> {
    let start = |node: &&Node| {
        let host = &topology.machine(node).host;
        let variables = [("NAME", &*node.name), ("ROLE", node.role.as_str()), ("HOST", host)];
        Process::new("sh").args(["-c", command]).envs(variables).spawn()
    };
    let children: Vec<_> = nodes.iter().map(start).collect();
    for (node, child) in nodes.iter().zip(children) {
        ensure!(child?.wait()?.success(), "the command failed for {}", node.name);
    }
    Ok(())
}

async fn status(client: &Client, json: bool) -> anyhow::Result<()> {
    let status = client.admin_status().await?;
    let status: Map<_, _> = serde_json::from_str(&status).context("the status is not JSON")?;
    let is_healthy = status.get("healthy") == Some(&Value::Bool(true));
    if json {
        output::line(Value::Object(status))?;
    } else {
        print_status(&status)?;
    }
    ensure!(is_healthy, "the cluster is not healthy");
    Ok(())
}

/// The keeper decides what there is to tell, so this shows whatever it sends. Of a large cluster's
/// nodes, it shows only those with a problem.
fn print_status(status: &Map<String, Value>) -> anyhow::Result<()> {
    const MAX_LISTED: usize = 64;
    let fields = status.iter().flat_map(|(name, value)| match value.as_object() {
        Some(fields) => fields.iter().map(|(field, it)| (format!("{name} {field}"), it)).collect(),
        None => vec![(name.clone(), value)],
    });
    let (lists, facts): (Vec<_>, Vec<_>) = fields.partition(|(_, value)| value.is_array());
    for (name, value) in facts {
        output::line(format!("{:<26} {}", name.replace('_', " "), plain(value)))?;
    }
    for (name, items) in lists {
        let items = items.as_array().map_or(&[][..], Vec::as_slice);
        if !items.is_empty() {
            output::line(format!("\n{}", name.replace('_', " ")))?;
        }
        let mut listed = Vec::from_iter(items);
        if items.len() > MAX_LISTED && !name.ends_with("_objects") {
            listed.retain(|item| name != "nodes" || item.get("problem").is_some());
            listed.truncate(MAX_LISTED);
        }
        listed.iter().try_for_each(|item| output::line(format!("  {}", plain(item))))?;
        if let others @ 1.. = items.len() - listed.len() {
            output::line(format!("  ({others} are not shown; --json has them all)"))?;
        }
    }
    Ok(())
}

/// A value on one line, without JSON's punctuation.
fn plain(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Object(fields) => {
            let field = |(name, value)| format!("{name}={}", plain(value));
            fields.iter().map(field).collect::<Vec<_>>().join(" ")
        }
        other => other.to_string(),
    }
}
