//! How many of the storage nodes a gateway must hear in order to serve (O-79). The health report goes by the
//! same count when it gives leave to stop some.

use std::collections::BTreeSet;

use crate::cluster::{ClusterMap, StorageNode};

/// How many of the storage nodes have answered, and know of no revocation that the gateway lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Share {
    /// Less than any of these.
    Few,
    /// Half of the nodes, or of their domains.
    Half,
    /// Half of the nodes, in two domains at least.
    HalfAndApart,
    /// Every node.
    All,
}

/// Some storage nodes, as far as a [`Share`] depends on them.
#[derive(Default)]
pub struct Nodes<'a> {
    count: usize,
    domains: BTreeSet<&'a str>,
}

impl<'a> Nodes<'a> {
    /// These nodes.
    pub fn of(nodes: &[&'a StorageNode]) -> Self {
        Self { count: nodes.len(), domains: nodes.iter().map(|it| &*it.domain).collect() }
    }

    /// How many failure domains they are in.
    pub fn domains(&self) -> usize {
        self.domains.len()
    }

    /// Counts one more.
    pub fn add(&mut self, node: &'a StorageNode) {
        self.count += 1;
        self.domains.insert(&node.domain);
    }
}

/// One machine may have most of the nodes, and its loss must stop no write. So domains count too.
pub fn share(heard: &Nodes<'_>, all: &Nodes<'_>) -> Share {
    let are_half = 2 * heard.count >= all.count;
    if heard.count == all.count {
        Share::All
    } else if are_half && heard.domains.len() >= all.domains.len().min(2) {
        Share::HalfAndApart
    } else if are_half || 2 * heard.domains.len() >= all.domains.len() {
        Share::Half
    } else {
        Share::Few
    }
}

/// Those that have joined the cluster, and have not left it.
pub fn serving_nodes(map: &ClusterMap) -> Vec<&StorageNode> {
    let has_joined = |node: &StorageNode| {
        node.disk_id != 0 || map.groups.iter().any(|group| group.members.contains(&node.id))
    };
    map.storage_nodes.iter().filter(|it| !it.drained && !it.given_up && has_joined(it)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;
    use crate::cluster::Group;

    /// Each letter of `domains` is a node's, and the first so many have been `heard`.
    fn share_of(heard: usize, domains: &str) -> Share {
        let node = |domain: char| StorageNode { domain: domain.into(), ..Default::default() };
        let nodes = Vec::from_iter(domains.chars().map(node));
        let all = Vec::from_iter(&nodes);
        share(&Nodes::of(&all[..heard]), &Nodes::of(&all))
    }

    #[test]
    fn p1_h_it_takes_half_of_the_nodes_and_more_than_one_domain() {
        let suffice = |heard, domains| share_of(heard, domains) >= Share::HalfAndApart;
        assert!(suffice(2, "abc") && suffice(2, "abcd") && suffice(4, "aaabc") && suffice(1, "a"));
        assert!(!suffice(1, "abc") && !suffice(2, "abcde") && !suffice(3, "aaabc"));
    }

    #[test]
    fn the_loss_of_a_domain_that_has_most_of_the_nodes_stops_no_write() {
        assert_eq!([3, 2].map(|heard| share_of(heard, "aabcccc")), [Share::Half, Share::Few]);
    }

    #[test]
    fn nodes_that_have_never_answered_and_have_no_group_do_not_count() {
        let node = |(id, disk_id)| StorageNode { id: NodeId(id), disk_id, ..Default::default() };
        let mut map = ClusterMap::default();
        map.storage_nodes = [(1, 7), (2, 0), (3, 0)].map(node).into();
        map.groups = [Group { members: vec![NodeId(2)], ..Default::default() }].into();
        assert_eq!(Vec::from_iter(serving_nodes(&map).iter().map(|it| it.id.0)), [1, 2]);
    }
}
