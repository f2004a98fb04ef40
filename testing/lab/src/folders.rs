//! Copies of nodes' data folders, and putting them back, as an operator might from snapshots.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::Cluster;
use crate::programs::stdout_of;

/// Ends the members of a shard, does `change` to the data folder of each, and starts them again.
pub fn change_folders(cluster: &Cluster, shard: u32, change: impl Fn(&Path)) {
    let mut members = cluster.nodes();
    members.retain(|node| node.name.starts_with(&format!("catalog-{shard}-")));
    members.iter().for_each(|member| cluster.kill(&member.name));
    members.iter().for_each(|member| change(&member.data_dir));
    members.iter().for_each(|member| cluster.start_node(&member.name));
}

/// Sets a copy of a folder aside, for [`exchange`], in place of any earlier one.
pub fn copy_aside(folder: &Path) {
    let aside = folder.with_extension("aside");
    stdout_of(Command::new("rm").arg("-rf").arg(&aside));
    stdout_of(Command::new("cp").arg("-a").arg(folder).arg(aside));
}

/// Exchanges a folder with the one that was set aside.
pub fn exchange(folder: &Path) {
    let [aside, spare] = ["aside", "spare"].map(|suffix| folder.with_extension(suffix));
    for (from, to) in [(folder, &*spare), (&aside, folder), (&spare, &aside)] {
        fs::rename(from, to).expect("both folders");
    }
}

/// Copies a node's data folder, while the node is stopped.
pub fn copy_disk(cluster: &Cluster, node: &str) -> PathBuf {
    let copy = cluster.dir().join(format!("{node}.copy"));
    cluster.terminate(node);
    stdout_of(Command::new("cp").arg("-a").arg(cluster.node(node).data_dir).arg(&copy));
    cluster.start_node(node);
    copy
}

/// Leaves the node stopped.
pub fn put_back(cluster: &Cluster, node: &str, copy: PathBuf) {
    cluster.wipe(node);
    fs::rename(copy, cluster.node(node).data_dir).expect("the copy");
}
