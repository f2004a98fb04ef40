//! Before a replaced version's chunks go, storage nodes are given the record that has replaced it.
//!
//! A recovery from an older copy of the catalog would otherwise find the old record without its bytes,
//! and the new bytes without their record.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::{ready, try_join_all};
use futures::{StreamExt, stream};
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::{Error, ErrorKind, NodeId};
use rand::seq::SliceRandom;

use crate::storage_admin::StorageAdmin;

/// As many as a write needs.
const DOMAINS: usize = 2;

/// Returns once these pages of successions are durable.
pub(crate) async fn record(
    storage: &StorageAdmin,
    map: &ClusterMap,
    pages: &[Bytes],
) -> Result<(), Error> {
    try_join_all(pages.iter().map(|page| store(storage, candidates(map), page))).await.map(drop)
}

/// It prefers nodes in different domains. But a cluster that takes deletes must be able to make room, so any will do.
async fn store(storage: &StorageAdmin, nodes: Vec<NodeId>, page: &Bytes) -> Result<(), Error> {
    let wanted = nodes.len().clamp(1, DOMAINS);
    let attempts = stream::iter(nodes).map(|node| storage.keep_successions(node, page));
    let stored = attempts.buffer_unordered(DOMAINS).filter(|it| ready(it.is_ok())).take(wanted);
    if stored.count().await < wanted {
        let why = "too few storage nodes took the records that replace collected versions";
        return Err(Error::new(ErrorKind::Unavailable, why));
    }
    Ok(())
}

/// The nodes that are up, at random: one of each domain, then another of each, and last those that drain.
fn candidates(map: &ClusterMap) -> Vec<NodeId> {
    let mut counts = BTreeMap::new();
    let mut nodes = Vec::from_iter(map.storage_nodes.iter().filter(|node| !node.down));
    nodes.shuffle(&mut rand::rng());
    nodes.sort_by_cached_key(|node| {
        let count = counts.entry((node.draining, &node.domain)).or_insert(0);
        *count += 1;
        (node.draining, *count)
    });
    nodes.iter().map(|node| node.id).collect()
}
