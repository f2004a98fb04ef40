//! Failure domains: sets of nodes that can fail together, such as those in one rack (P1.h).

use std::collections::{BTreeMap, HashMap, HashSet};

use keelhaul_model::cluster::ClusterMap;

/// The failure domain of each storage node.
pub(crate) struct Domains(HashMap<u32, String>);

impl Domains {
    pub(crate) fn of(map: &ClusterMap) -> Self {
        Self(map.storage_nodes.iter().map(|node| (node.id, node.domain.clone())).collect())
    }

    pub(crate) fn get(&self, node: u32) -> Option<&str> {
        self.0.get(&node).map(String::as_str)
    }

    /// How many different domains these nodes are in.
    pub(crate) fn count(&self, nodes: impl Iterator<Item = u32>) -> usize {
        nodes.filter_map(|node| self.get(node)).collect::<HashSet<_>>().len()
    }

    /// Those of `nodes` that share their domain with another of them.
    pub(crate) fn sharers(&self, nodes: &[u32]) -> impl Iterator<Item = u32> {
        let shares = |&node: &u32| {
            nodes.iter().any(|&other| other != node && self.get(other) == self.get(node))
        };
        nodes.iter().copied().filter(shares)
    }

    /// How many groups have members that share a domain.
    pub(crate) fn crowded_groups(&self, map: &ClusterMap) -> usize {
        map.groups.iter().filter(|group| self.sharers(&group.members).next().is_some()).count()
    }
}

/// Fails, and says what to do, if a catalog shard would lose its majority with one failure domain
/// although it could be spread well enough over the `available` domains of its cluster.
/// `members` gives the domain of each member.
pub fn check_shard_domains<'a>(
    shard: u32,
    members: impl Iterator<Item = &'a str>,
    available: usize,
) -> Result<(), String> {
    let mut counts = BTreeMap::<_, usize>::new();
    members.for_each(|domain| *counts.entry(domain).or_default() += 1);
    let size: usize = counts.values().sum();
    let expendable = size.saturating_sub(1) / 2;
    match counts.iter().find(|(_, count)| **count > expendable) {
        Some((domain, count)) if expendable * available >= size => Err(format!(
            "shard {shard} would lose its majority with failure domain {domain:?}, which has \
             {count} of its {size} members; replace members, one at a time, with ones in other \
             domains until no domain has more than {expendable}"
        )),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p1_h_a_shard_must_keep_its_majority_without_any_one_domain_if_it_can() {
        let passes = |members: &str, available| {
            check_shard_domains(0, members.split(' '), available).is_ok()
        };
        assert!(passes("a b c", 3) && passes("a a b b c", 3) && passes("a a b b c", 5));
        assert!(!passes("a a b", 3) && !passes("a a a b c", 3) && !passes("a a b c", 4));
        // No placement of these would do.
        assert!(passes("a", 3) && passes("a a b", 2) && passes("a a b c", 3));
    }
}
