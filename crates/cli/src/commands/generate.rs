//! `keelhaul generate`

use std::collections::BTreeSet;
use std::path::PathBuf;

use keelhaul_admin::say;
use keelhaul_node::{Role, config};

use keelhaul_admin::deploy::{self, Node, Setting, Shards, Topology};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The topology file; deploy/topology.toml is an example
    topology: PathBuf,
    /// Where to write. Keys that are there already are kept
    dir: PathBuf,
    /// Set a config field for every node of a role, such as `keeper.grace=1h`; may be repeated
    #[arg(long, value_name = "ROLE.FIELD=VALUE")]
    set: Vec<Setting>,
    /// Also write OUT/MACHINE for each machine: all that it needs, for `keelhaul machine up`
    #[arg(long, value_name = "OUT")]
    bundles: Option<PathBuf>,
    /// Let shards have other members than before. They start empty, so this is only for a recovery,
    /// or for a cluster that has never run
    #[arg(long)]
    new_catalog: bool,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let machines = match deploy::roster(&args.dir)? {
        None => deploy::add_members(&args.topology)?,
        Some(_) => Vec::new(),
    };
    if !machines.is_empty() {
        let (file, machines) = (args.topology.display(), machines.join(", "));
        say!("{file} had no catalog. It now has a shard with members on {machines}.");
    }
    let mut topology: Topology = config::load(&args.topology, &[])?;
    args.set.iter().try_for_each(|setting| topology.set(setting))?;
    let last = deploy::roster(&args.dir)?.filter(|_| !args.new_catalog);
    let known_shards = last.map_or(0, |roster| roster.shards.len());
    let is_new = |node: &&Node| {
        let shard = node.shard.unwrap_or_default().0 as usize;
        node.role == Role::Catalog && shard >= known_shards && !node.drain
    };
    let shards = if args.new_catalog { Shards::MadeAnew } else { Shards::Kept };
    deploy::generate(&topology, &args.dir, shards)?;

    for shard in topology.shards_that_could_grow() {
        say!(
            "Shard {shard} has three members. With five, which fit on these machines, it would bear two faults."
        );
    }
    say!("Keep ca.key and token.key off the machines. Clients need client.toml and ca.pem.");
    say!("If the cluster runs already, finish with `keelhaul admin apply {}`.", args.dir.display());
    if let Some(out) = &args.bundles {
        deploy::write_bundles(&topology, &args.dir, out)?;
        say!("Copy each folder in {} to its machine, and there run", out.display());
        let create = if known_shards == 0 { " --create    # --create only this once" } else { "" };
        say!("    keelhaul machine up FOLDER{create}");
        let hosts =
            BTreeSet::from_iter(topology.nodes.iter().filter(is_new).map(|it| &*it.machine));
        if known_shards > 0 && !hosts.is_empty() {
            let hosts = Vec::from_iter(hosts).join(", ");
            say!("Add --create, only this once, where a new shard has members: {hosts}");
        }
        return Ok(());
    }
    say!("Copy each node's folder to its machine, and start the nodes in any order.");
    say!("When a shard is first made, and never again, run each member once with --create.");
    for (name, machine) in &topology.machines {
        say!("\n{name} ({}):", machine.host);
        for node in topology.nodes.iter().filter(|node| node.machine == *name) {
            let config = deploy::config_path(&args.dir, &node.name);
            let command = format!("keelhaul {} --config {}", node.role, config.display());
            if is_new(&node) {
                say!("    {command} --create    # only this once");
            }
            say!("    {command}");
        }
    }
    Ok(())
}
