//! Failure domains: sets of nodes that can fail together, such as those in one rack (P1.h).

use std::collections::{BTreeMap, HashMap, HashSet};

use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::column::Holder;

/// The failure domain of each storage node.
pub(crate) struct Domains(HashMap<u32, String>);

impl Domains {
    pub(crate) fn of(map: &ClusterMap) -> Self {
        Self(map.storage_nodes.iter().map(|node| (node.id, node.domain.clone())).collect())
    }

    pub(crate) fn get(&self, node: u32) -> Option<&str> {
        self.0.get(&node).map(String::as_str)
    }

    /// How many copies or different pieces these holders have, if no domain counts for two.
    ///
    /// While a coded group moves, a position may be held in two domains, and a domain may hold two
    /// positions. So this is the largest matching of the one with the other.
    pub(crate) fn spread(&self, holders: impl Iterator<Item = Holder>) -> usize {
        let pair = |it: Holder| Some((it.column.position.ok_or(it.node), self.get(it.node)?));
        let pairs: Vec<_> = holders.filter_map(pair).collect();
        let parts: HashSet<_> = pairs.iter().map(|(part, _)| *part).collect();
        let mut matched = HashMap::new();
        parts
            .into_iter()
            .filter(|&part| assign(part, &pairs, &mut matched, &mut HashSet::new()))
            .count()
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

/// Finds `part` a domain that it is paired with, if need be by moving the part that has it to another.
fn assign<'a, P: Copy + Eq>(
    part: P,
    pairs: &[(P, &'a str)],
    matched: &mut HashMap<&'a str, P>,
    tried: &mut HashSet<&'a str>,
) -> bool {
    for &(_, domain) in pairs.iter().filter(|(paired, _)| *paired == part) {
        if tried.insert(domain)
            && matched.get(domain).copied().is_none_or(|other| assign(other, pairs, matched, tried))
        {
            matched.insert(domain, part);
            return true;
        }
    }
    false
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
    use crate::walk::tests::{copies_on, pieces_on};

    #[test]
    fn p1_h_a_piece_counts_only_with_a_position_and_a_domain_of_its_own() {
        let domains = Domains((1..=5).map(|node| (node, node.min(4).to_string())).collect());
        let spread = |pieces: &[(u32, u8)]| {
            domains.spread(pieces.iter().map(|&(node, position)| pieces_on(node, position)))
        };
        assert_eq!(spread(&[(1, 0), (2, 0), (1, 1), (3, 2)]), 3);
        assert_eq!(spread(&[(1, 0), (1, 1), (2, 2), (3, 2)]), 2);
        assert_eq!(spread(&[(4, 0), (5, 1)]), 1);
        assert_eq!(domains.spread([1, 4, 5].into_iter().map(copies_on)), 2);
    }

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
