//! Copies of nodes' data folders, and putting them back, as an operator might from snapshots.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use keelhaul_model::checksum::crc32c;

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

/// Takes the catalog's archive from the storage nodes, and restarts those that ran. They keep their notes,
/// so a recovery knows of the writes that it cannot bring back.
pub fn lose_archive(cluster: &Cluster) {
    let mut nodes = cluster.nodes();
    nodes.retain(|node| node.role == "storage");
    let running = Vec::from_iter(nodes.iter().filter(|it| it.pid.is_some()).map(|it| &*it.name));
    running.iter().for_each(|name| cluster.kill(name));
    for node in &nodes {
        for entry in fs::read_dir(&node.data_dir).into_iter().flatten().flatten() {
            let name = entry.file_name().to_string_lossy().into_owned();
            if name.starts_with(keelhaul_model::note::archive::PREFIX) {
                fs::remove_file(entry.path()).expect("a volume");
            } else if name.starts_with("notes-") {
                let notes = fs::read(entry.path()).expect("the notes");
                fs::write(entry.path(), as_if_filed(&notes)).expect("the notes");
            }
        }
    }
    running.iter().for_each(|name| cluster.start_node(name));
}

/// A file of notes in which each edition says that no write is yet to be filed in the archive.
fn as_if_filed(notes: &[u8]) -> Vec<u8> {
    /// An edition's field 21, with the value 2^42.
    const FILED: [u8; 9] = [0xa8, 1, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 1];
    let mut changed = Vec::new();
    for at in (0..notes.len()).step_by(4096).filter(|at| notes[*at..].starts_with(b"KEELHAUL")) {
        let length = u32::from_be_bytes(*notes[at + 12..].first_chunk().expect("a length"));
        let Some((payload, rest)) = notes[at + 16..].split_at_checked(length as usize) else {
            continue;
        };
        if rest.starts_with(&crc32c(&notes[at..at + 16 + payload.len()]).to_be_bytes()) {
            let length = (length + FILED.len() as u32).to_be_bytes();
            let edition = [&notes[at..at + 12], &length, payload, &FILED].concat();
            changed.extend([&edition[..], &crc32c(&edition).to_be_bytes()].concat());
            changed.resize(changed.len().next_multiple_of(4096), 0);
        }
    }
    changed
}
