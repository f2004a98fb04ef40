//! Which storage nodes keep the shards' notes.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::note::{Order, Witness, WitnessList};

use super::Maps;
use crate::Result;
use crate::shard::Shard;

/// With so many, one can fail while the others confirm writes, and a change of the list.
const DOMAINS: usize = 3;

/// The list that a shard should have under `map`: the storage nodes that are meant to stay. One that
/// `is_dead` is left out, unless the list would then have too few failure domains.
pub fn witnesses_of(map: &ClusterMap, is_dead: impl Fn(&StorageNode) -> bool) -> WitnessList {
    let staying = || map.storage_nodes.iter().filter(|node| !node.draining);
    let live = BTreeSet::from_iter(staying().filter(|it| !is_dead(it)).map(|it| &it.domain));
    let is_needed = |node: &StorageNode| live.len() < DOMAINS && !live.contains(&node.domain);
    let nodes = staying().filter(|node| !is_dead(node) || is_needed(node)).cloned();
    let nodes =
        nodes.map(|StorageNode { name, domain, address, .. }| Witness { name, domain, address });
    WitnessList { nodes: nodes.collect(), epoch: map.epoch.0 }
}

/// Gives each shard of a new `map` its first list, which must come before any key.
pub(crate) async fn enlist(maps: &Maps, map: &ClusterMap) -> Result<()> {
    let (routes, list) = (maps.plan(map)?, witnesses_of(map, |node| node.down));
    let enlist = async |shard: &Shard| {
        let (mut order, retry) = (Order::default(), &mut maps.retry());
        loop {
            let standing = shard.order(order, retry).await?;
            if standing.witnesses.is_some() {
                return Ok(());
            }
            retry.pause(standing.problem).await?;
            order = Order { witnesses: Some(list.clone()), ..Order::default() };
        }
    };
    try_join_all(routes.shards().map(enlist)).await.map(drop)
}

#[cfg(test)]
mod tests {
    use keelhaul_model::cluster::Topology;

    use super::*;

    /// Each letter is a node's domain. A capital is a dead node, and `x` is one that drains.
    fn listed(nodes: &str) -> String {
        let node = |letter: char| StorageNode {
            name: letter.into(),
            domain: letter.to_ascii_lowercase().into(),
            down: letter.is_uppercase(),
            draining: letter == 'x',
            ..StorageNode::default()
        };
        let storage_nodes = nodes.chars().map(node).collect();
        let map = Topology { storage_nodes, ..Topology::default() }.into();
        witnesses_of(&map, |node| node.down).nodes.into_iter().map(|it| it.name).collect()
    }

    #[test]
    fn p1_h_a_dead_node_is_left_out_only_if_three_domains_remain() {
        for (nodes, list) in
            [("abcx", "abc"), ("abcD", "abc"), ("aAbc", "abc"), ("abCC", "abCC"), ("aABC", "aBC")]
        {
            assert_eq!(listed(nodes), list);
        }
    }
}
