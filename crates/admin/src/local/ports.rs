//! Chooses loopback ports that will still be free when a node comes back for them.
//!
//! Binding port 0 will not do: while the node is down, the kernel may give its port to any
//! outgoing connection. Nor will finding a port unbound: it may belong to another cluster that is
//! starting, or whose node is down. So ports come from outside the ephemeral range, and each is
//! claimed by a symbolic link to its cluster's folder. A claim lapses when that folder is deleted.

use std::fs::{self, DirBuilder};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::RangeInclusive;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rand::seq::SliceRandom;

use crate::deploy::PORTS_PER_NODE;

/// Most well-known services are below this.
const LOWEST: u16 = 10_000;
/// Between nodes' first ports. Only those are claimed, so every version of this program on the
/// machine must use the same spacing, and earlier ones give a node three ports.
const SPACING: usize = 3;
const USUAL_EPHEMERAL: RangeInclusive<u16> = 32_768..=60_999;

/// Claims ports for a new cluster of so many `nodes`, and gives the first port of each.
pub(super) fn claim(cluster: &Path, nodes: usize) -> anyhow::Result<Vec<u16>> {
    claim_in(&claims_folder(), cluster, nodes, true)
}

/// Like [`claim`], for a cluster that keeps the ports that it has.
pub(super) fn claim_more(cluster: &Path, nodes: usize) -> anyhow::Result<Vec<u16>> {
    claim_in(&claims_folder(), cluster, nodes, false)
}

fn claims_folder() -> PathBuf {
    let user = rustix::process::getuid().as_raw();
    // Not under $TMPDIR, which may differ between the very processes that have to agree.
    let shared = Some(Path::new("/tmp")).filter(|tmp| tmp.is_dir());
    let parent = shared.map_or_else(std::env::temp_dir, Path::to_owned);
    parent.join(format!("keelhaul-ports-{user}"))
}

fn claim_in(claims: &Path, cluster: &Path, nodes: usize, afresh: bool) -> anyhow::Result<Vec<u16>> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(claims);
    made.with_context(|| format!("cannot make {}", claims.display()))?;
    let _lock = super::lock(claims)?;
    for claim in fs::read_dir(claims)? {
        let claim = claim?.path();
        // A folder that is being planned afresh has no use for its old ports.
        if claim.canonicalize().ok().is_none_or(|owner| afresh && owner == cluster) {
            fs::remove_file(claim)?;
        }
    }

    let mut candidates: Vec<_> = (LOWEST..u16::MAX - PORTS_PER_NODE).step_by(SPACING).collect();
    // At random, since other users' clusters cannot see our claims.
    candidates.shuffle(&mut rand::rng());
    let ephemeral = ephemeral_range().unwrap_or(USUAL_EPHEMERAL);
    let run = |first: u16| first..first + PORTS_PER_NODE;
    candidates.sort_by_key(|&first| run(first).any(|port| ephemeral.contains(&port)));
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    let ports: Vec<_> = (candidates.into_iter())
        .filter(|&first| !claims.join(first.to_string()).is_symlink() && run(first).all(is_free))
        .take(nodes)
        .collect();
    ensure!(ports.len() == nodes, "there are not enough free ports for {nodes} nodes");
    ports.iter().try_for_each(|first| symlink(cluster, claims.join(first.to_string())))?;
    Ok(ports)
}

fn ephemeral_range() -> Option<RangeInclusive<u16>> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut ends = text.split_whitespace().map(str::parse);
    Some(ends.next()?.ok()?..=ends.next()?.ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cluster_keeps_its_unbound_ports_until_its_folder_is_deleted() {
        let [claims, first, second] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        // Enough that chance alone would make them collide.
        let taken = claim_in(claims.path(), first.path(), 300, true).unwrap();
        let more = claim_in(claims.path(), second.path(), 300, true).unwrap();
        assert!(more.iter().all(|port| !taken.contains(port)));

        drop(first);
        claim_in(claims.path(), second.path(), 1, true).unwrap();
        assert_eq!(fs::read_dir(claims.path()).unwrap().count(), 1);
    }
}
