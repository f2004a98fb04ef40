//! Before a replaced version's chunks go, storage nodes are given the record that has replaced it.
//!
//! A recovery from an older copy of the catalog would otherwise find the old record without its bytes,
//! and the new bytes without their record.

pub(crate) mod count;

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::{Error, ErrorKind, NodeId};
use parking_lot::Mutex;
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
    let may_drain = candidates(map, false).len() <= DOMAINS;
    let stores = Vec::from_iter(pages.iter().map(|page| {
        store(|node| storage.keep_successions(node, page), candidates(map, may_drain))
    }));
    stream::iter(stores).buffer_unordered(PARALLEL_PAGES).try_collect().await
}

/// It prefers nodes in different domains. But a cluster that takes deletes must be able to make room, so any will do.
/// And if their file systems have no free block, it does without: only collection can give them one.
async fn store<F: Future<Output = Result<(), Error>>>(
    keep: impl Fn(NodeId) -> F,
    mut untried: Vec<&StorageNode>,
) -> Result<(), Error> {
    let (wanted, mut stored, mut full) = (untried.len().clamp(1, DOMAINS), Vec::new(), 0);
    while stored.len() < wanted && !untried.is_empty() {
        let mut domains: HashSet<&String> = stored.iter().copied().collect();
        let mut round = Vec::from_iter(untried.extract_if(.., |it| domains.insert(&it.domain)));
        if round.is_empty() {
            round = std::mem::take(&mut untried);
        }
        let attempt = |index: usize| keep(round[index].id).map(move |outcome| (index, outcome));
        let mut attempts = stream::iter(0..round.len()).map(attempt).buffer_unordered(DOMAINS);
        while stored.len() < wanted
            && let Some((index, outcome)) = attempts.next().await
        {
            stored.extend(outcome.is_ok().then_some(&round[index].domain));
            full += usize::from(outcome.is_err_and(|it| it.kind == ErrorKind::StorageFull));
        }
    }
    if stored.len() + full < wanted {
        let why = "too few storage nodes took the records that replace collected versions";
        return Err(Error::new(ErrorKind::Unavailable, why));
    }
    Ok(())
}

/// The nodes that are up, at random, and last those that drain.
fn candidates(map: &ClusterMap, may_drain: bool) -> Vec<&StorageNode> {
    let mut nodes = Vec::from_iter(
        map.storage_nodes.iter().filter(|node| !node.down && (may_drain || !node.draining)),
    );
    nodes.shuffle(&mut rand::rng());
    nodes.sort_by_key(|node| node.draining);
    nodes
}

/// The disk that each storage node had when the pages were last counted, or this keeper took the lead.
#[derive(Default)]
pub(crate) struct CountedDisks(Mutex<HashMap<NodeId, u64>>);

impl CountedDisks {
    pub(crate) fn note(&self, map: &ClusterMap) {
        let known = map.storage_nodes.iter().filter(|node| node.disk_id != 0);
        *self.0.lock() = known.map(|node| (node.id, node.disk_id)).collect();
    }

    /// The name of a node that has had another since.
    pub(crate) fn replaced<'a>(&self, map: &'a ClusterMap) -> Option<&'a str> {
        let disks = self.0.lock();
        let is_new =
            |node: &&StorageNode| disks.get(&node.id).is_some_and(|it| *it != node.disk_id);
        map.storage_nodes.iter().find(is_new).map(|node| &*node.name)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Those of the first domain answer sooner.
    async fn holders(failing: &[u32]) -> Vec<u32> {
        let node = |id: u32| StorageNode {
            id: NodeId(id),
            domain: (id % 2).to_string(),
            ..StorageNode::default()
        };
        let (nodes, holders) = (Vec::from_iter((0..4).map(node)), Mutex::new(Vec::new()));
        let keep = async |NodeId(id)| {
            tokio::time::sleep(Duration::from_secs(1 + 9 * u64::from(id % 2))).await;
            if failing.contains(&id) {
                return Err(ErrorKind::Unavailable.into());
            }
            holders.lock().push(id);
            Ok(())
        };
        store(keep, nodes.iter().collect()).await.unwrap();
        holders.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn a_page_goes_twice_to_one_domain_only_if_no_other_takes_it() {
        assert_eq!(holders(&[]).await, [0, 1]);
        assert_eq!(holders(&[1]).await, [0, 3]);
        assert_eq!(holders(&[1, 3]).await, [0, 2]);
    }
}
