//! The links over which storage nodes would repair each other's chunks.

use futures::future::join_all;
use keelhaul_model::cluster::{ClusterMap, StorageNode};

use crate::Keeper;

/// Has every storage node dial others, and gives a problem for each that has not reached them all.
pub(super) async fn broken(keeper: &Keeper, map: &ClusterMap) -> Vec<String> {
    let checks = Vec::from_iter(staying(map).map(|node| check(keeper, map, node)));
    join_all(checks).await.into_iter().flatten().collect()
}

/// To drain a node is the way to do without one that is cut off.
fn staying(map: &ClusterMap) -> impl Iterator<Item = &StorageNode> {
    map.storage_nodes.iter().filter(|node| !node.draining && !node.down)
}

async fn check(keeper: &Keeper, map: &ClusterMap, node: &StorageNode) -> Option<String> {
    let Ok(links) = keeper.storage.try_links(node.id).await else {
        return Some(format!("{}: it did not try its links to other storage nodes", node.name));
    };
    let unreached = staying(map).filter(|it| links.unreached.contains(&it.id.0));
    let names = Vec::from_iter(unreached.map(|it| &*it.name)).join(", ");
    (!names.is_empty()).then(|| format!("{}: it cannot reach {names}", node.name))
}
