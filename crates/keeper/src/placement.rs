//! Which nodes keep which groups. These are pure functions on the cluster map.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use keelhaul_model::cluster::{self, ClusterMap, Gateway, Group, Shard, StorageNode};

use crate::{Error, Roster};

/// How many groups each node starts out in. With more, a dead node's work spreads over more
/// survivors and a new node gets a fairer share; with fewer, maps and digests are smaller.
const GROUPS_PER_NODE: usize = 24;

/// What the keeper makes of a storage node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// It can take more groups.
    Fit,
    /// It keeps its groups, but is full or failing.
    Unfit,
    /// It is to lose its groups, a few at a time.
    Draining,
    /// It does not answer, but may soon.
    Silent,
    /// It is to lose its groups at once.
    Dead,
}

/// The map of a new cluster.
pub(crate) fn first_map(cluster_id: &str, roster: &Roster) -> Result<ClusterMap, Error> {
    let copies = roster.copies;
    if !matches!(copies, 1 | 3) {
        return Err(Error::Roster(format!("`copies` must be 1 or 3, not {copies}")));
    }
    let mut map = ClusterMap {
        cluster_id: cluster_id.to_owned(),
        write_quorum: copies as u32 / 2 + 1,
        shards: (0..)
            .take(roster.shards.len())
            .map(|id| Shard { id, ..Shard::default() })
            .collect(),
        ..ClusterMap::default()
    };
    enrol(&mut map, roster);
    let too_few = || Error::Roster(format!("{copies} copies need {copies} failure domains"));
    let mut loads = Loads::of(&map);
    let count = (map.storage_nodes.len() * GROUPS_PER_NODE).div_ceil(copies).max(1);
    for _ in 0..count {
        let mut members = Vec::new();
        for _ in 0..copies {
            let next = loads.best_partner(&members, |_| true).ok_or_else(too_few)?;
            loads.join(next, &members);
            members.push(next);
        }
        map.groups.push(Group { epoch: 1, members, leavers: Vec::new() });
    }
    Ok(map)
}

/// Brings the map's nodes and addresses into line with the roster. No storage node is ever removed.
pub(crate) fn enrol(map: &mut ClusterMap, roster: &Roster) {
    let gateways = roster.gateways.clone().into_iter();
    map.gateways = gateways.map(|(name, address)| Gateway { name, address }).collect();
    let keepers = roster.keepers.clone().into_iter();
    map.keepers = keepers.map(|(name, address)| cluster::Keeper { name, address }).collect();
    for (shard, endpoints) in map.shards.iter_mut().zip(&roster.shards) {
        shard.endpoints.clone_from(endpoints);
    }
    let mut newcomers = roster.storage.clone();
    for node in &mut map.storage_nodes {
        if let Some(listed) = newcomers.remove(&node.name) {
            (node.address, node.domain) = (listed.address, listed.domain);
        }
    }
    let first_id = map.storage_nodes.iter().map(|node| node.id + 1).max().unwrap_or(1);
    map.storage_nodes.extend((first_id..).zip(newcomers).map(|(id, (name, listed))| StorageNode {
        id,
        name,
        address: listed.address,
        domain: listed.domain,
        ..StorageNode::default()
    }));
}

/// Begins the moves that are due: all of those off dead nodes, and then, if the cluster is calm, a
/// few that drain nodes or even out their loads.
///
/// To begin a move is to swap a member for a newcomer, list it as a leaver, and raise the epoch.
/// The repair job does the rest.
pub(crate) fn begin_moves(map: &mut ClusterMap, standing: impl Fn(u32) -> Standing) {
    let mut loads = Loads::of(map);
    let answers = |node| !matches!(standing(node), Standing::Silent | Standing::Dead);
    let fit = |node| standing(node) == Standing::Fit;
    // When half the nodes seem gone, the trouble is more likely with the network or the keeper.
    if 2 * map.storage_nodes.iter().filter(|node| answers(node.id)).count() <= loads.groups.len() {
        return;
    }
    for group in map.groups.iter_mut().filter(|group| group.members.iter().any(|&m| answers(m))) {
        for dead in group.members.clone().into_iter().filter(|&m| standing(m) == Standing::Dead) {
            if let Some(newcomer) = loads.best_partner(&others(group, dead), fit) {
                loads.replace(group, dead, newcomer);
            }
        }
    }

    if map.storage_nodes.iter().any(|node| standing(node.id) == Standing::Silent) {
        return;
    }
    let moving = map.groups.iter().filter(|group| !group.leavers.is_empty()).count();
    for _ in moving..map.storage_nodes.len().max(8) {
        let settled = |group: &&mut Group| {
            group.leavers.is_empty() && group.members.iter().all(|&member| answers(member))
        };
        let lightest = loads.groups.iter().filter(|(node, _)| fit(**node)).map(|(_, n)| *n).min();
        let options = map.groups.iter_mut().filter(settled).filter_map(|group| {
            let (gain, from, to) = loads.best_move(group, lightest?, &standing)?;
            Some((gain, group, from, to))
        });
        let Some((_, group, from, to)) = options.max_by_key(|(gain, ..)| *gain) else { return };
        loads.replace(group, from, to);
    }
}

fn others(group: &Group, member: u32) -> Vec<u32> {
    group.members.iter().copied().filter(|&other| other != member).collect()
}

/// How many groups each node is a member of, and how many each pair of nodes shares.
struct Loads {
    domains: HashMap<u32, String>,
    groups: BTreeMap<u32, usize>,
    shared: HashMap<(u32, u32), usize>,
}

impl Loads {
    fn of(map: &ClusterMap) -> Self {
        let nodes = || map.storage_nodes.iter();
        let mut loads = Self {
            domains: nodes().map(|node| (node.id, node.domain.clone())).collect(),
            groups: nodes().map(|node| (node.id, 0)).collect(),
            shared: HashMap::new(),
        };
        for Group { members, .. } in &map.groups {
            for (place, &member) in members.iter().enumerate() {
                loads.join(member, &members[..place]);
            }
        }
        loads
    }

    /// The least loaded node in a domain that `members` lack. Among equals it is the one that
    /// shares least with them, so that a failure's repair work falls on many nodes.
    fn best_partner(&self, members: &[u32], eligible: impl Fn(u32) -> bool) -> Option<u32> {
        let taken: Vec<_> = members.iter().map(|member| self.domains.get(member)).collect();
        let apart = |node| !taken.contains(&self.domains.get(&node));
        let shared = |node| -> usize {
            members.iter().filter_map(|&member| self.shared.get(&pair(node, member))).sum()
        };
        let mut candidates: Vec<_> =
            self.groups.iter().map(|(&node, &load)| (load, node)).collect();
        candidates.sort_unstable();
        candidates.chunk_by(|a, b| a.0 == b.0).find_map(|equals| {
            let allowed = equals.iter().map(|&(_, node)| node).filter(|&n| eligible(n) && apart(n));
            allowed.min_by_key(|&node| shared(node))
        })
    }

    /// The swap in `group` that does most good, if any does: its gain, the leaver and the newcomer.
    fn best_move(
        &self,
        group: &Group,
        lightest: usize,
        standing: impl Fn(u32) -> Standing,
    ) -> Option<(usize, u32, u32)> {
        let weight = |node| match standing(node) {
            Standing::Draining => usize::MAX,
            _ => self.groups.get(&node).copied().unwrap_or(0),
        };
        // Across a gap of one, a move would only swap the two nodes' loads.
        let heavy = group.members.iter().copied().filter(|&from| weight(from) > lightest + 1);
        let swaps = heavy.filter_map(|from| {
            let eligible = |node| node != from && standing(node) == Standing::Fit;
            let to = self.best_partner(&others(group, from), eligible)?;
            Some((weight(from).checked_sub(weight(to)).filter(|gap| *gap > 1)?, from, to))
        });
        swaps.min_by_key(|&(gain, ..)| Reverse(gain))
    }

    fn join(&mut self, node: u32, members: &[u32]) {
        *self.groups.entry(node).or_default() += 1;
        for &member in members {
            *self.shared.entry(pair(node, member)).or_default() += 1;
        }
    }

    fn replace(&mut self, group: &mut Group, leaver: u32, newcomer: u32) {
        group.members = others(group, leaver);
        self.groups.entry(leaver).and_modify(|load| *load -= 1);
        for &member in &group.members {
            self.shared.entry(pair(leaver, member)).and_modify(|shared| *shared -= 1);
        }
        self.join(newcomer, &group.members);
        group.members.push(newcomer);
        group.leavers.retain(|&earlier| earlier != newcomer);
        group.leavers.push(leaver);
        group.epoch += 1;
    }
}

fn pair(a: u32, b: u32) -> (u32, u32) {
    (a.min(b), a.max(b))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::Storage;

    /// Node `n` is in domain `n % domains`.
    fn roster(nodes: usize, domains: usize) -> Roster {
        let node = |n: usize| {
            let domain = (n % domains).to_string();
            (format!("s{n:03}"), Storage { address: String::new(), domain, drain: false })
        };
        let (gateways, keepers, shards) = Default::default();
        Roster { copies: 3, shards, gateways, keepers, storage: (0..nodes).map(node).collect() }
    }

    /// Checks that copies are apart, and gives each node's load.
    fn loads(map: &ClusterMap) -> Vec<usize> {
        let loads = Loads::of(map);
        for group in &map.groups {
            let domains: HashSet<_> = group.members.iter().map(|m| &loads.domains[m]).collect();
            assert_eq!((group.members.len(), domains.len()), (3, 3), "{group:?}");
        }
        loads.groups.into_values().collect()
    }

    /// Begins and finishes moves until none is due, and counts them.
    fn settle(map: &mut ClusterMap, standing: impl Fn(u32) -> Standing + Copy) -> usize {
        let mut moves = 0;
        loop {
            begin_moves(map, standing);
            match map.groups.iter_mut().map(|group| group.leavers.drain(..).count()).sum() {
                0 => return moves,
                begun => moves += begun,
            }
            assert!(moves < 10_000, "the moves never end");
        }
    }

    fn only(node: u32, standing: Standing) -> impl Fn(u32) -> Standing + Copy {
        move |id| if id == node { standing } else { Standing::Fit }
    }

    #[test]
    fn a_new_map_is_even_and_spreads_each_nodes_partners() {
        for (nodes, domains) in [(3, 3), (4, 4), (7, 7), (12, 3), (60, 20)] {
            let map = first_map("c", &roster(nodes, domains)).unwrap();
            assert_eq!(loads(&map), vec![GROUPS_PER_NODE; nodes]);
            let partners = Loads::of(&map).shared.keys().filter(|pair| pair.0 == 1).count();
            assert!(partners >= (nodes - nodes / domains).min(GROUPS_PER_NODE), "{partners}");
        }
        assert!(first_map("c", &roster(8, 2)).is_err());
    }

    #[test]
    fn a_dead_node_becomes_a_leaver_under_a_new_epoch() {
        let before = first_map("c", &roster(5, 5)).unwrap();
        let mut map = before.clone();
        begin_moves(&mut map, only(2, Standing::Silent));
        assert_eq!(map, before);
        begin_moves(&mut map, only(2, Standing::Dead));
        assert_eq!(loads(&map)[1], 0);
        for (old, new) in before.groups.iter().zip(&map.groups) {
            let moved = old.members.contains(&2);
            assert_eq!(
                (new.epoch, &new.leavers[..]),
                if moved { (2, &[2][..]) } else { (1, &[][..]) }
            );
        }
    }

    #[test]
    fn nothing_moves_when_there_is_no_spare_domain_or_half_the_nodes_seem_dead() {
        let mut map = first_map("c", &roster(3, 3)).unwrap();
        assert_eq!(settle(&mut map, only(1, Standing::Dead)), 0);
        let mut map = first_map("c", &roster(8, 8)).unwrap();
        assert_eq!(settle(&mut map, |id| if id > 4 { Standing::Dead } else { Standing::Fit }), 0);
    }

    #[test]
    fn a_new_node_gets_its_share_and_a_drained_one_loses_it_with_no_wasted_move() {
        let mut map = first_map("c", &roster(5, 6)).unwrap();
        enrol(&mut map, &roster(6, 6));
        assert_eq!(settle(&mut map, |_| Standing::Fit), 20);
        assert_eq!(loads(&map), [20; 6]);
        assert_eq!(settle(&mut map, only(1, Standing::Draining)), 20);
        assert_eq!(loads(&map), [0, 24, 24, 24, 24, 24]);
    }
}
