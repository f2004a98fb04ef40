//! Keeps each node that has data with its disk, when the topology changes.

use std::path::Path;

use anyhow::ensure;
use keelhaul_keeper::Roster;
use keelhaul_node::config;
use toml::Table;

use super::{Node, Topology, config_path};
use crate::ledger::Ledger;

/// Fails if the `next` config gives `node` another folder at the same address.
///
/// The running node would go on with its old disk, so `apply` would find nothing amiss. At another
/// address, the cluster sees for itself what the folder holds.
pub(super) fn check_folder(
    topology: &Topology,
    dir: &Path,
    (last, ledger): (&Roster, &Ledger),
    node: &Node,
    next: &str,
) -> anyhow::Result<()> {
    let (name, address) = (&node.name, topology.address(node));
    let as_member = last.catalog_names.iter().find(|it| it.1 == name).map(|it| it.0);
    let stays = match last.storage.get(name).map(|it| &it.address).or(as_member) {
        Some(former) => *former == address,
        None => ledger.posts.get(&address).is_some_and(|post| post.name == *name),
    };
    if !stays || topology.single_process || !config_path(dir, name).exists() {
        return Ok(());
    }
    let configs: [Table; 2] = [config::load(&config_path(dir, name), &[])?, next.parse()?];
    let [old, new] = configs
        .each_ref()
        .map(|it| Path::new(it.get("data_dir").and_then(|it| it.as_str()).unwrap_or_default()));
    ensure!(
        old == new,
        "{name} has its data in {old:?}, and nothing would move that to {new:?}. For a new disk, give a \
         storage node a new name and port, and a catalog member a new port. If it is the same disk \
         under another path, give the node another port too, and the cluster will check that"
    );
    Ok(())
}
