//! A storage node gets another address only together with its disk.
//!
//! The name alone proves nothing: a node that starts on a new machine answers to it with an empty
//! disk, and its chunks are still where it was.

use std::collections::BTreeMap;
use std::sync::Arc;

use keelhaul_model::chunk::Status;
use keelhaul_model::cluster::{ClusterMap, Site, StorageNode, Topology};
use keelhaul_model::{NodeId, Paged};
use tokio::sync::watch;

use crate::storage_admin::StorageAdmin;
use crate::survey::Survey;
use crate::{Keeper, roster};

/// What answers at the site that a node is to move to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Arrival {
    ItsDisk,
    AnotherDisk,
    /// The node still runs where it was, and gets chunks that this copy of its disk will lack.
    ACopy,
}

/// Asks at the next site of each node that has one, and leaves out those where nothing answers.
pub(crate) async fn arrivals(
    keeper: &Keeper,
    survey: &Survey,
) -> BTreeMap<NodeId, (Site, Arrival)> {
    let moving = || survey.map.storage_nodes.iter().filter(|node| node.next_site.is_some());
    let mut storage_nodes = Paged::from_iter(moving().cloned());
    if storage_nodes.is_empty() {
        return BTreeMap::new();
    }
    storage_nodes.iter_mut().for_each(roster::move_to_next_site);
    let moved = Arc::new(ClusterMap::from(Topology { storage_nodes, ..Topology::default() }));
    let (_sender, only_moved) = watch::channel(moved.clone());
    let storage = StorageAdmin::new(&keeper.node, only_moved);
    let there = Survey::take(&storage, moved, &Status::default()).await;
    let arrival = |node: &StorageNode| {
        let found = there.status(node.id)?;
        let arrival = match survey.status(node.id) {
            _ if found.disk_id != node.disk_id => Arrival::AnotherDisk,
            Some(old) if old.incarnation != found.incarnation => Arrival::ACopy,
            _ => Arrival::ItsDisk,
        };
        Some((node.id, (node.next_site.clone()?, arrival)))
    };
    moving().filter_map(arrival).collect()
}
