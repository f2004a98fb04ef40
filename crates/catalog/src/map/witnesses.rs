//! Which storage nodes, and which other shards, keep the shards' notes.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use keelhaul_model::ShardId;
use keelhaul_model::checksum::crc32c;
use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::note::{Order, Witness, WitnessList};

use super::Maps;
use crate::Result;
use crate::shard::Shard;

/// With so many, one can fail while the others confirm writes, and a change of the list.
const DOMAINS: usize = 3;

/// A leader keeps a link to each witness, and a cold one waits for all their domains but one. More leaves
/// more to choose from when some fail or are slow.
const MOST: usize = 12;

/// A rollback hides from a shard's neighbours only if it takes in so many other shards. Each costs its
/// leader a link to every member.
const NEIGHBOURING_SHARDS: usize = 3;

/// The list that a shard should have under `map`: a dozen [candidates](candidate_witnesses) at most, in as
/// many failure domains as can be, and within that on solid-state disks. Each shard ranks the nodes in its
/// own way, so the notes are spread, and a node that comes or goes changes only the lists that it is in.
pub fn witnesses_of(
    map: &ClusterMap,
    shard: ShardId,
    is_dead: impl Fn(&StorageNode) -> bool,
) -> WitnessList {
    let mut list = candidate_witnesses(map, &is_dead);
    let dead =
        BTreeSet::from_iter(map.storage_nodes.iter().filter(|it| is_dead(it)).map(|it| &it.name));
    let mut ranked = Vec::from_iter(&list.nodes);
    ranked.sort_by_cached_key(|node| {
        (dead.contains(&node.name), node.spinning, lot(shard, &node.name))
    });
    let mut in_domain = BTreeMap::<_, usize>::new();
    let mut ranked = Vec::from_iter(ranked.into_iter().map(|node| {
        (*in_domain.entry(&node.domain).and_modify(|count| *count += 1).or_default(), &node.name)
    }));
    ranked.sort_by_key(|(better_in_domain, _)| *better_in_domain);
    let chosen = BTreeSet::from_iter(ranked.into_iter().take(MOST).map(|(_, name)| name.clone()));
    list.nodes.retain(|node| chosen.contains(&node.name));
    list
}

/// The members of the first few other shards. Those include the root, without which no gateway starts.
pub fn neighbours_of(map: &ClusterMap, shard: ShardId) -> WitnessList {
    let others = map.shards.iter().filter(|it| it.id != shard).take(NEIGHBOURING_SHARDS);
    let members = others.flat_map(|other| {
        other.endpoints.iter().map(|address| Witness {
            name: format!("the member of shard {} at {address}", other.id),
            address: address.clone(),
            member_of: Some(other.id.0),
            ..Witness::default()
        })
    });
    WitnessList { nodes: members.collect(), epoch: map.epoch.0 }
}

/// Every keeper draws the same.
fn lot(shard: ShardId, name: &str) -> u64 {
    let seed = u64::from(shard.0) << 32 | u64::from(crc32c(name.as_bytes()));
    (0..3).fold(seed, |state, _| (state ^ state >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// The storage nodes that are meant to stay. One that `is_dead` is left out, unless they would then have
/// too few failure domains.
pub fn candidate_witnesses(
    map: &ClusterMap,
    is_dead: impl Fn(&StorageNode) -> bool,
) -> WitnessList {
    let staying = || map.storage_nodes.iter().filter(|node| !node.draining);
    let live = BTreeSet::from_iter(staying().filter(|it| !is_dead(it)).map(|it| &it.domain));
    let is_needed = |node: &StorageNode| live.len() < DOMAINS && !live.contains(&node.domain);
    let nodes = staying().filter(|node| !is_dead(node) || is_needed(node)).cloned();
    let nodes = nodes.map(|StorageNode { name, domain, address, spinning, .. }| Witness {
        name,
        domain,
        address,
        spinning,
        member_of: None,
    });
    WitnessList { nodes: nodes.collect(), epoch: map.epoch.0 }
}

/// Gives each shard of a new `map` its first list, which must come before any key.
pub(crate) async fn enlist(maps: &Maps, map: &ClusterMap) -> Result<()> {
    let routes = maps.plan(map)?;
    let enlist = async |(id, shard): (ShardId, &Shard)| {
        let (mut order, retry) = (Order::default(), &mut maps.retry());
        loop {
            let standing = shard.order(order, retry).await?;
            if standing.witnesses.is_some() {
                return Ok(());
            }
            retry.pause(standing.problem).await?;
            order = Order {
                witnesses: Some(witnesses_of(map, id, |node| node.down)),
                neighbours: Some(neighbours_of(map, id)),
                ..Order::default()
            };
        }
    };
    let shards = map.shards.iter().filter_map(|it| Some((it.id, routes.shard(it.id)?)));
    try_join_all(shards.map(enlist)).await.map(drop)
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
        witnesses_of(&map, ShardId(0), |node| node.down)
            .nodes
            .into_iter()
            .map(|it| it.name)
            .collect()
    }

    #[test]
    fn eighty_shards_spread_short_lists_over_the_solid_state_disks_of_four_thousand() {
        let node = |number: usize| StorageNode {
            name: format!("storage-{number}"),
            domain: format!("machine-{}", number / 12),
            spinning: !number.is_multiple_of(12),
            ..StorageNode::default()
        };
        let map =
            Topology { storage_nodes: (0..4000).map(node).collect(), ..Topology::default() }.into();
        let lists = |dead: &str| {
            Vec::from_iter(
                (0..80).map(|id| witnesses_of(&map, ShardId(id), |it| it.name == dead).nodes),
            )
        };
        let mut notes = BTreeMap::<_, usize>::new();
        for (list, later) in lists("").into_iter().zip(lists("storage-0")) {
            assert_eq!(
                (list.len(), BTreeSet::from_iter(list.iter().map(|it| &it.domain)).len()),
                (12, 12)
            );
            assert!(
                list.iter()
                    .all(|it| !it.spinning && later.contains(it) == (it.name != "storage-0"))
            );
            list.into_iter().for_each(|node| *notes.entry(node.name).or_default() += 1);
        }
        assert!(notes.into_values().max() <= Some(12));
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
