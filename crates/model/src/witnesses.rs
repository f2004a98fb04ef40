//! Which storage nodes must be heard before a catalog shard is believed to have all its writes.

use std::collections::BTreeSet;

use crate::NodeId;
use crate::cluster::{ClusterMap, StorageNode};

impl ClusterMap {
    /// The storage nodes that are relied on for marks. Those that the operator drains are not, which
    /// is how dead ones are written off.
    pub fn witnesses(&self) -> impl Iterator<Item = &StorageNode> {
        self.storage_nodes.iter().filter(|node| !(node.draining || node.leaving))
    }

    /// Whether the nodes that are `heard` have a mark that was left in two failure domains, wherever
    /// those were. A gateway leaves each in three if it can, so one dead domain holds nothing up.
    pub fn are_enough_witnesses(&self, heard: impl Fn(NodeId) -> bool) -> bool {
        let silent = self.witnesses().filter(|node| !heard(node.id));
        let silent = BTreeSet::from_iter(silent.map(|node| &node.domain));
        let is_elsewhere = |node: &StorageNode| !silent.contains(&node.domain);
        silent.is_empty() || silent.len() == 1 && self.witnesses().any(is_elsewhere)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_failure_domain_of_several_may_be_silent() {
        let with = |domains: &str| {
            let node = |(id, domain): (u32, char)| StorageNode {
                id: NodeId(id),
                domain: domain.into(),
                draining: domain == 'x',
                ..StorageNode::default()
            };
            let storage_nodes = (0..).zip(domains.chars()).map(node).collect();
            ClusterMap { storage_nodes, ..ClusterMap::default() }
        };
        let without_two = |domains| with(domains).are_enough_witnesses(|node| node.0 >= 2);
        assert!(without_two("aabc") && without_two("xabc") && without_two("xxa"));
        assert!(!without_two("ababcde") && !without_two("aaa"));
    }
}
