//! From one topology file to every node's config and certificates.
//!
//! ```text
//! DIR/cluster-id
//! DIR/ca.pem  ca.key          the authority for nodes' certificates
//! DIR/token.pub  token.key    the authority for clients' tokens
//! DIR/client.toml
//! DIR/roster.json             which nodes there are, for `keelhaul admin apply`
//! DIR/ledger.json             the generation, and all nodes that may have data, for `keelhaul recover`
//! DIR/targets.json            where their metrics are, for Prometheus
//! DIR/metrics.token           what Prometheus shows, to be given the names of tenants and buckets
//! DIR/nodes/NAME/             all that one node needs; copy it to that node's machine
//! ```

mod bundle;
mod disks;
mod entries;
mod front;
pub mod kubernetes;
mod members;
mod ranges;
mod render;
mod topology;
mod typed;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use keelhaul_keeper::Roster;
use keelhaul_node::pki::Authority;
use keelhaul_node::token::{Claims, Signer};
use keelhaul_node::{Peer, Pem, Role, files};

use crate::ledger::Ledger;
use crate::note;
pub use bundle::write_bundles;
pub(crate) use bundle::{ELSEWHERE, MACHINE};
pub(crate) use front::pin_keys_to_their_tokens;
pub use front::{add_next_pair, keys_path, remove_former_pairs};
pub use members::add_members;
pub use topology::{Machine, Node, PORTS_PER_NODE, Setting, Topology};

/// The token in `client.toml` is for whoever holds the folder, and so its signing key as well. A
/// shorter life would protect nothing.
const OWNER_TOKEN_LIFETIME: Duration = Duration::from_secs(10 * 365 * 86_400);

/// The subject of the token in `client.toml`, and of each S3 front's.
const OWNER: &str = "owner";

const ROSTER: &str = "roster.json";
const METRICS_TOKEN: &str = "metrics.token";

/// The folder of the node called `name`.
pub fn node_dir(dir: &Path, name: &str) -> PathBuf {
    dir.join("nodes").join(name)
}

/// The config file of the node called `name`.
pub fn config_path(dir: &Path, name: &str) -> PathBuf {
    node_dir(dir, name).join("config.toml")
}

/// The authority that [`generate`] made in `dir`.
pub fn authority(dir: &Path) -> anyhow::Result<Authority> {
    Ok(Authority::load(files::read(&dir.join("cluster-id"))?.trim(), dir)?)
}

/// The node whose certificate is in `folder`.
pub fn holder(folder: &Path) -> anyhow::Result<Peer> {
    let certificate = files::read(&folder.join("node.pem"))?;
    Ok(Pem { certificate, ca: String::new(), key: String::new() }.holder()?)
}

/// The roster that [`generate`] last wrote in `dir`.
pub fn roster(dir: &Path) -> anyhow::Result<Option<Roster>> {
    let path = dir.join(ROSTER);
    let parse = || serde_json::from_str(&files::read(&path)?).context(ROSTER);
    path.exists().then(parse).transpose()
}

/// What a topology's shards are to those that were last generated in the same folder.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shards {
    /// The same ones, though some may be added or removed at the end.
    Kept,
    /// Others, on empty folders: for a recovery, or for a cluster that has never run.
    MadeAnew,
}

/// Writes every config into `dir`, with whatever keys and certificates it still lacks. It writes
/// nothing if the topology, or any config that follows from it, is wrong.
pub fn generate(topology: &Topology, dir: &Path, shards: Shards) -> anyhow::Result<()> {
    topology.check()?;
    let id_path = dir.join("cluster-id");
    let is_new = !id_path.exists();
    let cluster_id = match is_new {
        true => format!("{:016x}", rand::random::<u64>()),
        false => files::read(&id_path)?.trim().to_owned(),
    };
    let last = roster(dir)?;
    let roster = render::roster(topology, last.as_ref());
    if let Some(last) = last.as_ref().filter(|_| shards == Shards::Kept) {
        roster.check_follows(last).map_err(|error| {
            anyhow!(
                "{error}. To make every shard anew, as for a recovery, use `generate --new-catalog`"
            )
        })?;
    }
    let mut ledger = Ledger::load(dir)?;
    let life = (&*cluster_id, ledger.generation);
    let configs = topology.nodes.iter().map(|node| render::config(topology, life, &roster, node));
    let configs = configs.collect::<anyhow::Result<Vec<_>>>()?;
    last.iter().for_each(|last| disks::recall(&mut ledger, dir, last));
    ledger.add(&roster);
    for (node, config) in topology.nodes.iter().zip(&configs).filter(|_| !topology.single_process) {
        match disks::assign(&mut ledger, &topology.address(node), config) {
            Err(error) if shards == Shards::MadeAnew => note!("warning: {error}"),
            Err(error) => bail!("{error}. If the cluster has never run, add `--new-catalog`"),
            Ok(()) => {}
        }
    }

    if is_new {
        ensure!(!dir.join("nodes").exists(), "{} is missing", id_path.display());
        let signer = Signer::generate()?;
        signer.save(&dir.join("token.key"))?;
        files::write(&dir.join("token.pub"), &signer.public_pem())?;
        Authority::generate(&cluster_id)?.save(dir)?;
        // Last, so that a folder with an id has its keys too.
        files::write(&id_path, &format!("{cluster_id}\n"))?;
    }
    Ledger::edit(dir, |stored| *stored = ledger)?;
    // Before any config has its revision, so that no two rosters share one.
    update(&dir.join(ROSTER), &(serde_json::to_string_pretty(&roster)? + "\n"))?;
    write_client_config(topology, dir)?;
    let metrics_token = metrics_token(dir)?;
    for (node, config) in topology.nodes.iter().zip(configs) {
        let folder = node_dir(dir, &node.name);
        if node.s3_port.is_some() {
            front::write_keys(dir, &node.name)?;
        }
        if node.role == Role::S3 {
            front::write_credentials(topology, dir, &node.name)?;
        } else if node.role == Role::Mirror {
            front::write_for_mirror(topology, dir, &node.name)?;
        } else if !folder.join("node.pem").exists() {
            authority(dir)?.issue(node.role, &node.name, &[])?.save(&folder, "node")?;
        }
        if node.role == Role::Gateway {
            update(&folder.join("token.pub"), &files::read(&dir.join("token.pub"))?)?;
        }
        let token_file = folder.join(METRICS_TOKEN);
        if node.names_tenants() && !files::read(&token_file).is_ok_and(|it| it == metrics_token) {
            files::write_private(&token_file, &metrics_token)?;
        }
        update(&config_path(dir, &node.name), &config)?;
    }
    update(&dir.join("targets.json"), &format!("{:#}\n", render::scrape_targets(topology)))?;
    Ok(())
}

/// Makes one if there is none, so to remove its file is to replace it.
fn metrics_token(dir: &Path) -> anyhow::Result<String> {
    let path = dir.join(METRICS_TOKEN);
    if !path.exists() {
        files::write_private(&path, &format!("{:032x}\n", rand::random::<u128>()))?;
    }
    Ok(files::read(&path)?)
}

/// Records a new generation, and then puts it in the config of every node that has a folder in `dir`.
/// One that has left the topology may still hold chunks.
pub(crate) fn set_generation(dir: &Path, generation: u64) -> anyhow::Result<()> {
    Ledger::edit(dir, |ledger| ledger.generation = generation)?;
    for folder in std::fs::read_dir(dir.join("nodes"))? {
        let path = folder?.path().join("config.toml");
        if path.exists() {
            update(
                &path,
                &render::with_generation(keelhaul_node::config::load(&path, &[])?, generation)?,
            )?;
        }
    }
    Ok(())
}

/// Brings the list of gateways up to date, and keeps whatever else the file says.
fn write_client_config(topology: &Topology, dir: &Path) -> anyhow::Result<()> {
    let path = dir.join("client.toml");
    let mut config = toml::Table::new();
    if path.exists() {
        config = keelhaul_node::config::load(&path, &[])?;
    } else {
        let claims = Claims::unrestricted("default", OWNER, OWNER_TOKEN_LIFETIME);
        config.insert("ca".into(), "ca.pem".into());
        config.insert("token".into(), Signer::load(&dir.join("token.key"))?.sign(&claims)?.into());
    }
    update_gateways(topology, &path, config)
}

fn update_gateways(
    topology: &Topology,
    path: &Path,
    mut config: toml::Table,
) -> anyhow::Result<()> {
    let gateways: Vec<_> =
        topology.staying(Role::Gateway).map(|node| topology.address(node)).collect();
    let gateways = toml::Value::from(gateways);
    if config.insert("gateways".into(), gateways.clone()) != Some(gateways) {
        files::write_private(path, &toml::to_string(&config).context("client.toml")?)?;
    }
    Ok(())
}

pub(crate) fn update(path: &Path, text: &str) -> anyhow::Result<()> {
    if !files::read(path).is_ok_and(|old| old == text) {
        files::write(path, text)?;
    }
    Ok(())
}
