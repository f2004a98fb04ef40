//! Before a replaced version's chunks go, storage nodes are given the record that has replaced it.
//!
//! A recovery from an older copy of the catalog would otherwise find the old record without its bytes,
//! and the new bytes without their record.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::{Error, ErrorKind, NodeId};
use rand::seq::SliceRandom;

use crate::storage_admin::StorageAdmin;

/// As many as a write needs.
const DOMAINS: usize = 2;
/// A node syncs each by itself, so more would only time out in its queue.
const PARALLEL_PAGES: usize = 16;

/// Returns once these pages of successions are durable.
pub(crate) async fn record(
    storage: &StorageAdmin,
    map: &ClusterMap,
    pages: &[Bytes],
) -> Result<(), Error> {
    if candidates(map, false).len() > DOMAINS {
        return record_on_stayers(storage, map, pages).await;
    }
    try_join_all(pages.iter().map(|page| store(storage, candidates(map, true), page)))
        .await
        .map(drop)
}

/// The same, on nodes that do not drain.
pub(crate) async fn record_on_stayers(
    storage: &StorageAdmin,
    map: &ClusterMap,
    pages: &[Bytes],
) -> Result<(), Error> {
    let stores =
        Vec::from_iter(pages.iter().map(|page| store(storage, candidates(map, false), page)));
    stream::iter(stores).buffer_unordered(PARALLEL_PAGES).try_collect().await
}

/// It prefers nodes in different domains. But a cluster that takes deletes must be able to make room, so any will do.
/// And if their file systems have no free block, it does without: only collection can give them one.
async fn store(storage: &StorageAdmin, nodes: Vec<NodeId>, page: &Bytes) -> Result<(), Error> {
    let wanted = nodes.len().clamp(1, DOMAINS);
    let attempts = stream::iter(nodes).map(|node| storage.keep_successions(node, page));
    let (mut attempts, mut stored, mut full) = (attempts.buffer_unordered(DOMAINS), 0, 0);
    while stored < wanted
        && let Some(outcome) = attempts.next().await
    {
        stored += usize::from(outcome.is_ok());
        full += usize::from(outcome.is_err_and(|it| it.kind == ErrorKind::StorageFull));
    }
    if stored + full < wanted {
        let why = "too few storage nodes took the records that replace collected versions";
        return Err(Error::new(ErrorKind::Unavailable, why));
    }
    Ok(())
}

/// The nodes that are up, at random: one of each domain, then another of each, and last those that drain.
fn candidates(map: &ClusterMap, may_drain: bool) -> Vec<NodeId> {
    let mut counts = BTreeMap::new();
    let mut nodes = Vec::from_iter(
        map.storage_nodes.iter().filter(|node| !node.down && (may_drain || !node.draining)),
    );
    nodes.shuffle(&mut rand::rng());
    nodes.sort_by_cached_key(|node| {
        let count = counts.entry((node.draining, &node.domain)).or_insert(0);
        *count += 1;
        (node.draining, *count)
    });
    nodes.iter().map(|node| node.id).collect()
}
