//! Keeps each node that has data with its disk, when the topology changes.

use std::path::{Path, PathBuf};

use anyhow::bail;
use keelhaul_keeper::Roster;
use keelhaul_node::files;

use super::config_path;
use crate::ledger::Ledger;

fn folder_in(config: &str) -> Option<PathBuf> {
    Some(config.parse::<toml::Table>().ok()?.get("data_dir")?.as_str()?.into())
}

/// Enters the nodes of the `last` roster. A folder that the ledger lacks is the one in the node's config.
pub(super) fn recall(ledger: &mut Ledger, dir: &Path, last: &Roster) {
    ledger.add(last);
    for post in ledger.posts.values_mut().filter(|post| post.folder.is_none()) {
        post.folder = files::read(&config_path(dir, &post.name)).ok().and_then(|it| folder_in(&it));
    }
}

/// Records the folder that `config` gives the node at `address`, and fails if it has had another there.
///
/// The running node would go on with its old disk, so `apply` would find nothing amiss. At another
/// address, the cluster sees for itself what the folder holds.
pub(super) fn assign(ledger: &mut Ledger, address: &str, config: &str) -> anyhow::Result<()> {
    if let Some((post, new)) = ledger.posts.get_mut(address).zip(folder_in(config))
        && let Some(old) = post.folder.replace(new.clone()).filter(|old| *old != new)
    {
        bail!(
            "{} has its data in {old:?}, and nothing would move that to {new:?}. For a new disk, give a \
             storage node a new name and port, and one catalog member at a time a new port. If it is the \
             same disk under another path, give the node another port too, and the cluster will check that",
            post.name
        );
    }
    Ok(())
}
