//! Failure domains: sets of nodes that can fail together, such as those in one rack (P1.h).

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::Hash;

use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::{ClusterMap, Group};
use keelhaul_model::column::Holder;
use keelhaul_model::{NodeId, ShardId};

use crate::per_node::PerNode;

/// The failure domain of each storage node, and how many members of a group each may have.
pub(crate) struct Domains {
    of_node: PerNode<Option<usize>>,
    limits: BTreeMap<Scheme, usize>,
}

impl Domains {
    pub(crate) fn of(map: &ClusterMap) -> Self {
        let staying = map.storage_nodes.iter().filter(|it| !it.draining);
        let census = Census::of(staying.map(|it| &*it.domain));
        let limit = |scheme: Scheme| {
            let most = scheme.most_in_a_domain(map.policy.pieces_share_domains);
            (scheme, census.pieces_per_domain(scheme).map_or(most, |least| least.max(most)))
        };
        Self::new(
            map.storage_nodes.iter().map(|node| (node.id, &node.domain)),
            [Scheme::Rs4Plus2, Scheme::Rs6Plus3, Scheme::Rs5Plus4].map(limit).into(),
        )
    }

    fn new(
        nodes: impl Iterator<Item = (NodeId, impl Eq + Hash)>,
        limits: BTreeMap<Scheme, usize>,
    ) -> Self {
        let mut numbers = HashMap::new();
        let number = |(node, name)| {
            let next = numbers.len();
            (node, Some(*numbers.entry(name).or_insert(next)))
        };
        Self { of_node: nodes.map(number).collect(), limits }
    }

    /// The number of a node's domain. They count from 0.
    pub(crate) fn get(&self, node: NodeId) -> Option<usize> {
        self.of_node[node]
    }

    /// The most members of a group that may be in one domain. It is as many as a group that takes
    /// new chunks may have, unless domains were merged or drained after the cluster had made coded groups.
    pub(crate) fn limit(&self, scheme: Scheme) -> usize {
        self.limits.get(&scheme).copied().unwrap_or(1)
    }

    /// How many of `members` are in the domain of `node`.
    pub(crate) fn count_beside<'a>(
        &self,
        node: NodeId,
        members: impl IntoIterator<Item = &'a NodeId>,
    ) -> usize {
        members.into_iter().filter(|&&member| self.get(member) == self.get(node)).count()
    }

    /// Whether `node` may join `members` in a group.
    pub(crate) fn has_room<'a>(
        &self,
        scheme: Scheme,
        members: impl IntoIterator<Item = &'a NodeId>,
        node: NodeId,
    ) -> bool {
        let beside = members.into_iter().filter(|&&member| self.get(member) == self.get(node));
        beside.zip(1..).all(|(&member, count)| member != node && count < self.limit(scheme))
    }

    /// How many copies or different pieces these holders have, if no domain counts for more than
    /// its limit.
    ///
    /// While a coded group moves, a position may be held in two domains, and a domain may hold two
    /// positions. So this is the largest matching of the positions with the domains' places.
    pub(crate) fn spread(&self, scheme: Scheme, holders: impl Iterator<Item = Holder>) -> usize {
        let pair = |it: Holder| Some((it.column.position.ok_or(it.node), self.get(it.node)?));
        let places = |(part, domain)| (0..self.limit(scheme)).map(move |n| (part, (domain, n)));
        let pairs: Vec<_> = holders.filter_map(pair).flat_map(places).collect();
        let parts: HashSet<_> = pairs.iter().map(|(part, _)| *part).collect();
        let mut matched = HashMap::new();
        parts
            .into_iter()
            .filter(|&part| assign(part, &pairs, &mut matched, &mut HashSet::new()))
            .count()
    }

    /// The members of `group` whose domain has too many of them.
    pub(crate) fn crowded(&self, group: &Group) -> impl Iterator<Item = NodeId> {
        let limit = self.limit(group.scheme());
        let members = group.members.iter().copied();
        members.filter(move |&member| self.count_beside(member, &group.members) > limit)
    }

    /// How many groups have too many members in one domain.
    pub(crate) fn crowded_groups(&self, map: &ClusterMap) -> usize {
        map.groups.iter().filter(|group| self.crowded(group).next().is_some()).count()
    }
}

/// How many of some storage nodes each failure domain has.
pub(crate) struct Census(Vec<usize>);

impl Census {
    /// Takes the domain of each node.
    pub(crate) fn of<'a>(domains: impl Iterator<Item = &'a str>) -> Self {
        let mut sizes = HashMap::<_, usize>::new();
        domains.for_each(|domain| *sizes.entry(domain).or_default() += 1);
        Self(sizes.into_values().collect())
    }

    /// How many members a group can have, with at most `limit` in each domain.
    pub(crate) fn places(&self, limit: usize) -> usize {
        self.0.iter().map(|size| limit.min(*size)).sum()
    }

    /// The same, whichever domain has gone.
    pub(crate) fn places_without_a_domain(&self, limit: usize) -> usize {
        self.places(limit) - self.0.iter().max().map_or(0, |largest| limit.min(*largest))
    }

    /// The same, whichever node has gone.
    pub(crate) fn places_without_a_node(&self, limit: usize) -> usize {
        self.places(limit) - usize::from(self.0.iter().any(|size| *size <= limit))
    }

    /// The fewest pieces that each domain must be allowed, for a coded chunk to fit. There is none if
    /// losing one domain could then lose the chunk.
    pub(crate) fn pieces_per_domain(&self, scheme: Scheme) -> Option<usize> {
        (1..=scheme.parity()).find(|&limit| self.places(limit) >= scheme.pieces())
    }
}

/// Finds `part` a place that it is paired with, if need be by moving the part that has it to another.
fn assign<Part: Copy + Eq, Place: Copy + Eq + Hash>(
    part: Part,
    pairs: &[(Part, Place)],
    matched: &mut HashMap<Place, Part>,
    tried: &mut HashSet<Place>,
) -> bool {
    for &(_, place) in pairs.iter().filter(|(paired, _)| *paired == part) {
        if tried.insert(place)
            && matched.get(&place).copied().is_none_or(|other| assign(other, pairs, matched, tried))
        {
            matched.insert(place, part);
            return true;
        }
    }
    false
}

/// Fails, and says what to do, if one failure domain has most of a catalog shard's members, although
/// its cluster has three domains or more `available`. `members` gives the domain of each member.
pub fn check_shard_domains<'a>(
    shard: ShardId,
    members: impl Iterator<Item = &'a str>,
    available: usize,
) -> Result<(), String> {
    let mut counts = BTreeMap::<_, usize>::new();
    members.for_each(|domain| *counts.entry(domain).or_default() += 1);
    let size: usize = counts.values().sum();
    let most = (size.max(3) - 1) / 2;
    let Some((domain, count)) = counts.iter().find(|(_, count)| **count > most && available >= 3)
    else {
        return Ok(());
    };
    Err(format!(
        "shard {shard} would lose its majority with failure domain {domain:?}, which has {count} of \
         its {size} members; replace members, one at a time, with ones in other domains until no \
         domain has more than {most}"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::walk::tests::{copies_on, pieces_on};

    #[test]
    fn p1_h_a_piece_counts_only_with_a_position_and_a_domain_of_its_own() {
        let domains =
            Domains::new((1..=5).map(|node| (NodeId(node), node.min(4))), BTreeMap::new());
        let spread = |pieces: &[(u32, u8)]| {
            let holders = pieces.iter().map(|&(node, position)| pieces_on(node, position));
            domains.spread(Scheme::Rs4Plus2, holders)
        };
        assert_eq!(spread(&[(1, 0), (2, 0), (1, 1), (3, 2)]), 3);
        assert_eq!(spread(&[(1, 0), (1, 1), (2, 2), (3, 2)]), 2);
        assert_eq!(spread(&[(4, 0), (5, 1)]), 1);
        assert_eq!(domains.spread(Scheme::Copies, [1, 4, 5].into_iter().map(copies_on)), 2);
    }

    #[test]
    fn p1_h_a_domain_gets_as_few_pieces_as_can_be_and_never_more_than_the_parity() {
        let limit =
            |scheme, domains: &str| Census::of(domains.split(' ')).pieces_per_domain(scheme);
        assert_eq!(limit(Scheme::Rs4Plus2, "a a b c d e f"), Some(1));
        assert_eq!(limit(Scheme::Rs4Plus2, "a a a b b b c c c"), Some(2));
        assert_eq!(limit(Scheme::Rs6Plus3, "a a a b b b c c c"), Some(3));
        assert_eq!(limit(Scheme::Rs4Plus2, "a a a a b b b b c"), None);
        assert_eq!(limit(Scheme::Rs4Plus2, "a b c d e"), None);
    }

    #[test]
    fn p1_h_a_domain_may_have_only_a_minority_of_a_shard_if_there_are_three() {
        let passes = |members: &str, available| {
            check_shard_domains(ShardId(0), members.split(' '), available).is_ok()
        };
        assert!(passes("a b c", 3) && passes("a b c d e", 5));
        assert!(passes("a a b b c", 3) && passes("a a b c d", 4) && passes("a a b b c", 5));
        assert!(!passes("a a b", 3) && !passes("a a a b c", 3) && !passes("a a b c", 4));
        // No placement of these would do.
        assert!(passes("a", 3) && passes("a a b", 2));
    }
}
