//! `keelhaul generate`

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use keelhaul_admin::say;
use keelhaul_model::units::Size;
use keelhaul_node::{Role, config};

use keelhaul_admin::deploy::kubernetes::{CLAIMS, CLUSTER, CREATE, Manifests, Options};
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
    #[command(flatten)]
    pods: Pods,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Kubernetes")]
struct Pods {
    /// Also write the cluster as objects of Kubernetes, into OUT; deploy/kubernetes.toml is a topology for that
    #[arg(long, value_name = "OUT", requires = "image")]
    kubernetes: Option<PathBuf>,
    /// The image of `make dist`, by its name in your registry
    #[arg(long, value_name = "NAME", requires = "kubernetes")]
    image: Option<String>,
    /// The label of Kubernetes's nodes whose values are the topology's domains
    #[arg(
        long,
        value_name = "LABEL",
        requires = "kubernetes",
        default_value = "topology.kubernetes.io/zone"
    )]
    domain_label: String,
    /// The class of the claims for disks [default: that of the cluster]
    #[arg(long, value_name = "NAME", requires = "kubernetes")]
    storage_class: Option<String>,
    /// What each storage node claims
    #[arg(long, value_name = "SIZE", requires = "kubernetes", default_value = "100GiB")]
    storage_disk: Size,
    /// What each catalog member claims
    #[arg(long, value_name = "SIZE", requires = "kubernetes", default_value = "20GiB")]
    catalog_disk: Size,
}

impl Pods {
    fn options(&self) -> Option<Options> {
        Some(Options {
            image: self.image.clone()?,
            domain_label: self.domain_label.clone(),
            storage_class: self.storage_class.clone(),
            storage_disk: self.storage_disk,
            catalog_disk: self.catalog_disk,
        })
    }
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
    let options = args.pods.options();
    let manifests = options.as_ref().map(|it| Manifests::new(&topology, it)).transpose()?;
    deploy::generate(&topology, &args.dir, shards)?;

    for shard in topology.shards_that_could_grow() {
        say!(
            "Shard {shard} has three members. With five, which fit on these machines, it would bear two faults."
        );
    }
    say!("Keep ca.key and token.key off the machines. Clients need client.toml and ca.pem.");
    say!("If the cluster runs already, finish with `keelhaul admin apply {}`.", args.dir.display());
    if let Some((manifests, out)) = manifests.zip(args.pods.kubernetes.as_ref()) {
        let new_members = Vec::from_iter(topology.nodes.iter().filter(is_new));
        manifests.write(&args.dir, out, &new_members)?;
        explain_pods(manifests.namespace(), out, !new_members.is_empty());
        if args.bundles.is_none() {
            return Ok(());
        }
    }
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

fn explain_pods(namespace: &str, out: &Path, has_new_shards: bool) {
    const OWN: &str = "app.kubernetes.io/name=keelhaul";
    say!("The files in {} hold the nodes' keys. Run", out.display());
    say!("    kubectl apply --server-side -f {}", out.join(CLAIMS).display());
    if has_new_shards {
        let create = out.join(CREATE);
        say!("    kubectl apply --server-side -f {}    # only this once", create.display());
        say!("    kubectl -n {namespace} wait job -l {OWN} --for=condition=Complete --timeout=10m");
        say!("    kubectl -n {namespace} delete job -l {OWN} && rm {}", create.display());
    }
    say!("    kubectl apply --server-side -f {}", out.join(CLUSTER).display());
    if !has_new_shards {
        say!("No shard is new. If the cluster has never been created, add --new-catalog.");
    }
}
