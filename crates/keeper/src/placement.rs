//! Which nodes keep which groups. These are pure functions on the cluster map.
//!
//! The groups of each scheme are spread and evened out by themselves, since a node's part of a coded
//! group and its part of a group of copies hold very different amounts.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet};

use keelhaul_model::chunk::{Health, NodeStatus, Scheme};
use keelhaul_model::cluster::{ClusterMap, Group, StorageNode, Topology};
use keelhaul_model::{Epoch, GroupId, NodeId};

use crate::domains::Domains;
use crate::{Error, Roster};

/// How many groups each node starts out in. With more, a dead node's work spreads over more
/// survivors and a new node gets a fairer share; with fewer, maps and digests are smaller.
const GROUPS_PER_NODE: usize = 24;

/// The widest first.
pub(crate) const CODED: [Scheme; 2] = [Scheme::Rs6Plus3, Scheme::Rs4Plus2];

/// What the keeper makes of a storage node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NodeState {
    /// It can take more groups.
    Fit,
    /// It keeps its groups, but is full or failing.
    Unfit,
    /// It keeps its groups, and gets more only as a last resort, since it has lately failed to copy.
    Stalled,
    /// Its disk kept failing, and now seems to work. It has groups only as a last resort.
    Recovered,
    /// Its disk keeps failing. It is to lose its groups at once, but can still be copied from.
    Broken,
    /// It is to lose its groups, a few at a time.
    Draining,
    /// It does not answer, but may soon.
    Silent,
    /// It is to lose its groups at once.
    Dead,
}

impl NodeState {
    /// That of a node which answers.
    pub(crate) fn of(node: &StorageNode, status: &NodeStatus) -> Self {
        match status.health() {
            Health::Failing if node.broken => Self::Broken,
            _ if node.draining => Self::Draining,
            Health::Good if status.map_epoch > Epoch(0) => match (node.broken, node.stalled) {
                (true, _) => Self::Recovered,
                (_, true) => Self::Stalled,
                _ => Self::Fit,
            },
            _ => Self::Unfit,
        }
    }
}

/// A member that repair cannot fill.
pub(crate) struct Stall {
    pub(crate) group: GroupId,
    pub(crate) member: NodeId,
    /// What each member of the group is to hold.
    pub(crate) bytes: u64,
}

/// Replaces these members, whether or not their groups are moving, where a fit node has the `room`.
pub(crate) fn relieve(
    map: &mut ClusterMap,
    stalls: &[Stall],
    state_of: impl Fn(NodeId) -> NodeState,
    mut room: HashMap<NodeId, u64>,
) {
    let scheme_of =
        |map: &ClusterMap, it: &Stall| map.groups.get(it.group.index()).map(Group::scheme);
    for scheme in BTreeSet::from_iter(stalls.iter().filter_map(|it| scheme_of(map, it))) {
        let mut loads = Loads::of(map, scheme);
        for &Stall { group, member, bytes } in stalls {
            let group = map.groups.get_mut(group.index());
            let Some(group) = group.filter(|it| it.scheme() == scheme) else { continue };
            let is_better = |node| {
                node != member && state_of(node) == NodeState::Fit && room.get(&node) > Some(&bytes)
            };
            if group.members.contains(&member)
                && let Some(newcomer) = loads.best_partner(&others(group, member), is_better)
            {
                loads.replace(group, member, newcomer);
                room.entry(newcomer).and_modify(|room| *room -= bytes);
            }
        }
    }
}

/// The map of a new cluster.
pub fn first_map(cluster_id: &str, roster: &Roster) -> Result<ClusterMap, Error> {
    let copies = roster.copies;
    if !matches!(copies, 1 | 3) {
        return Err(Error::Roster(format!("`copies` must be 1 or 3, not {copies}")));
    }
    let mut map = ClusterMap::from(Topology {
        cluster_id: cluster_id.to_owned(),
        write_quorum: copies as u32 / 2 + 1,
        ..Topology::default()
    });
    roster.enrol(&mut map);
    let too_few = || Error::Roster(format!("{copies} copies need {copies} failure domains"));
    let staying = map.storage_nodes.iter().filter(|node| !node.draining).map(|node| node.id);
    let staying: HashSet<_> = staying.collect();
    let mut loads = Loads::of(&map, Scheme::Copies);
    for _ in 0..groups_for(staying.len(), copies) {
        map.groups
            .push(loads.new_group(copies, |node| staying.contains(&node)).ok_or_else(too_few)?);
    }
    Ok(map)
}

/// Brings the map of a backup up to `roster`, and adds the groups that it lacks of those in `schemes`.
/// Their chunks are then found as strays, and repaired.
pub fn recovered_map(
    map: &mut ClusterMap,
    roster: &Roster,
    schemes: &BTreeMap<GroupId, Scheme>,
) -> Result<(), Error> {
    (map.shards, map.roster_revision) = (Vec::new(), 0);
    roster.enrol(map);
    // The shards need their witnesses before any keeper can see where those are, or which are down.
    for node in &mut map.storage_nodes {
        node.down = false;
        if let Some(site) = node.next_site.take() {
            (node.address, node.domain) = (site.address, site.domain);
        }
    }
    let count = schemes.last_key_value().map_or(0, |(last, _)| last.index() + 1);
    let staying = map.storage_nodes.iter().filter(|node| !node.draining).map(|node| node.id);
    let (staying, mut loads): (HashSet<_>, _) = (staying.collect(), BTreeMap::new());
    for number in (map.groups.len() as u32..count as u32).map(GroupId) {
        // Groups are made in runs of one scheme, so one that has no chunks is like the next.
        let scheme = schemes.range(number..).next().map_or(Scheme::Copies, |it| *it.1);
        let width = if scheme.is_coded() { scheme.pieces() } else { roster.copies };
        let loads = loads.entry(scheme).or_insert_with(|| Loads::of(map, scheme));
        let too_few =
            || Error::Roster(format!("it has too few storage nodes for chunks kept as {scheme}"));
        map.groups
            .push(loads.new_group(width, |node| staying.contains(&node)).ok_or_else(too_few)?);
    }
    Ok(())
}

fn groups_for(nodes: usize, copies: usize) -> usize {
    (nodes * GROUPS_PER_NODE).div_ceil(copies).max(1)
}

/// The widest scheme that leaves one of so many failure domains to spare, so that writes go on being
/// coded while one is down, and repair has somewhere to go.
pub(crate) fn scheme_for(domains: usize) -> Scheme {
    CODED.into_iter().find(|scheme| scheme.pieces() < domains).unwrap_or(Scheme::Copies)
}

/// What an operator should know, if new chunks are kept in a narrower scheme than `before`.
pub(crate) fn narrowing(before: Scheme, now: Scheme) -> Option<String> {
    let cost = match now {
        Scheme::Copies => "take twice the space".to_owned(),
        _ => format!("survive the loss of {} disks instead of {}", now.parity(), before.parity()),
    };
    let needed = before.pieces() + 1;
    (before.is_coded() && now.pieces() < before.pieces()).then(|| {
        format!(
            "{before} needs {needed} failure domains that are not draining; with fewer, new large \
             uploads are kept as {now}, and {cost}"
        )
    })
}

/// Sets the scheme for new chunks, and makes its first groups.
pub(crate) fn choose_scheme(
    map: &mut ClusterMap,
    is_coding: bool,
    state_of: impl Fn(NodeId) -> NodeState,
) {
    let staying = || map.storage_nodes.iter().filter(|node| !node.draining);
    let fit = || staying().filter(|node| state_of(node.id) == NodeState::Fit);
    let domains = staying().map(|node| &node.domain).collect::<HashSet<_>>().len();
    let scheme = if is_coding { scheme_for(domains) } else { Scheme::Copies };
    if !map.groups.iter().any(|group| group.scheme() == scheme) {
        let fit_domains = fit().map(|node| &node.domain).collect::<HashSet<_>>().len();
        if fit_domains <= scheme.pieces()
            || staying().any(|it| state_of(it.id) == NodeState::Silent)
        {
            return;
        }
        let fit: HashSet<_> = fit().map(|node| node.id).collect();
        let mut loads = Loads::of(map, scheme);
        let groups =
            std::iter::from_fn(|| loads.new_group(scheme.pieces(), |it| fit.contains(&it)));
        map.groups.extend(groups.take(groups_for(fit.len(), scheme.pieces())));
    }
    map.set_scheme(scheme);
}

/// Begins the moves that are due: all of those off dead and broken nodes, and then, if the cluster is calm, a
/// few that separate members which share a failure domain, drain nodes, or even out their loads.
///
/// To begin a move is to swap a member for a newcomer, list it as a leaver, and raise the epoch.
/// The repair job does the rest.
pub(crate) fn begin_moves(map: &mut ClusterMap, state_of: impl Fn(NodeId) -> NodeState) {
    let schemes: BTreeSet<_> = map.groups.iter().map(Group::scheme).collect();
    schemes.into_iter().for_each(|scheme| begin_moves_of(map, scheme, &state_of));
}

fn begin_moves_of(map: &mut ClusterMap, scheme: Scheme, state_of: impl Fn(NodeId) -> NodeState) {
    let mut loads = Loads::of(map, scheme);
    let presumed_dead = crate::roster::presumed_dead(map);
    let map = &mut map.topology;
    let mut groups: Vec<_> = map.groups.iter_mut().filter(|it| it.scheme() == scheme).collect();
    let answers = |node| !matches!(state_of(node), NodeState::Silent | NodeState::Dead);
    let fit = |node| state_of(node) == NodeState::Fit;
    // When half the nodes seem gone, the trouble is more likely with the network or the keeper.
    let expected = loads.groups.keys().filter(|node| !presumed_dead.contains(node)).count();
    if 2 * map.storage_nodes.iter().filter(|node| answers(node.id)).count() <= expected {
        return;
    }
    // A group with nothing to copy from waits for its members, unless they are all to go anyway.
    let may_move = |members: &[NodeId]| {
        members.iter().any(|&it| answers(it)) || members.iter().all(|it| presumed_dead.contains(it))
    };
    for group in groups.iter_mut().filter(|group| may_move(&group.members)) {
        let is_useless =
            |&member: &NodeId| matches!(state_of(member), NodeState::Dead | NodeState::Broken);
        for useless in group.members.clone().into_iter().filter(is_useless) {
            if let Some(newcomer) = loads.any_successor(group, useless, &state_of) {
                loads.replace(group, useless, newcomer);
            }
        }
    }

    if map.storage_nodes.iter().any(|node| state_of(node.id) == NodeState::Silent) {
        return;
    }
    separate(&mut groups, &mut loads, &state_of);
    even_out(&mut groups, &mut loads, &state_of);
    drain_as_last_resort(&mut groups, &mut loads, &state_of);

    // A cluster that has grown needs more groups. They are made last, and empty, so that new nodes
    // first take their share of the old data.
    let (copies, count) = (groups.first().map_or(1, |group| group.members.len()), groups.len());
    let wanted = groups_for(map.storage_nodes.iter().filter(|node| fit(node.id)).count(), copies);
    let is_written = scheme == Scheme::Copies || scheme as i32 == map.scheme;
    if is_written && 3 * count < 2 * wanted && groups.iter().all(|it| it.leavers.is_empty()) {
        let missing = wanted - count;
        map.groups.extend(std::iter::from_fn(|| loads.new_group(copies, fit)).take(missing));
    }
}

/// Replaces members that share a failure domain, as they may after the roster has changed a node's
/// domain. A group that has all three in one domain takes two moves, one after the other.
fn separate(groups: &mut [&mut Group], loads: &mut Loads, state_of: impl Fn(NodeId) -> NodeState) {
    let mut room = loads.room_for_moves(groups, &state_of);
    for group in groups.iter_mut().filter(|group| group.leavers.is_empty()) {
        if room == 0 {
            return;
        }
        let crowded = loads.domains.crowded(group);
        let is_going = |node| matches!(state_of(node), NodeState::Draining | NodeState::Dead);
        if let Some(from) = crowded.max_by_key(|&node| (is_going(node), loads.groups.get(&node)))
            && let Some(to) = loads.any_successor(group, from, &state_of)
        {
            loads.replace(group, from, to);
            room -= 1;
        }
    }
}

/// Takes groups from the heaviest nodes. A move costs a look at one node's groups, not at all of
/// them.
fn even_out(groups: &mut [&mut Group], loads: &mut Loads, state_of: impl Fn(NodeId) -> NodeState) {
    let weight = |loads: &Loads, node| match state_of(node) {
        NodeState::Draining | NodeState::Recovered => usize::MAX,
        _ => loads.groups.get(&node).copied().unwrap_or(0),
    };
    let fit = |node| state_of(node) == NodeState::Fit;
    let answers = |node| !matches!(state_of(node), NodeState::Silent | NodeState::Dead);
    let mut groups_of = HashMap::<_, Vec<_>>::new();
    for (number, group) in groups.iter().enumerate() {
        group.members.iter().for_each(|&node| groups_of.entry(node).or_default().push(number));
    }
    let mut heaviest: BinaryHeap<_> = groups_of.keys().map(|&n| (weight(loads, n), n)).collect();
    let mut room = loads.room_for_moves(groups, &state_of);
    while room > 0
        && let Some((_, from)) = heaviest.pop()
    {
        let lightest = loads.by_load.iter().find(|(_, node)| fit(*node)).map(|(load, _)| *load);
        // Across a gap of one, a move would only swap the two nodes' loads.
        let helps = |load: usize| weight(loads, from) > load + 1;
        if !lightest.is_some_and(helps) {
            return;
        }
        let swaps = groups_of[&from].iter().filter_map(|&number| {
            let group = Some(&groups[number]).filter(|group| {
                group.leavers.is_empty() && group.members.iter().all(|&member| answers(member))
            })?;
            let to = loads.best_partner(&others(group, from), |node| node != from && fit(node))?;
            Some((weight(loads, to), number, to))
        });
        if let Some((_, number, to)) = swaps.min().filter(|(load, ..)| helps(*load)) {
            loads.replace(groups[number], from, to);
            heaviest.push((weight(loads, from), from));
            room -= 1;
        }
    }
}

/// Takes groups from draining nodes where no fit node can.
fn drain_as_last_resort(
    groups: &mut [&mut Group],
    loads: &mut Loads,
    state_of: impl Fn(NodeId) -> NodeState,
) {
    let mut room = loads.room_for_moves(groups, &state_of);
    for group in groups.iter_mut().filter(|group| group.leavers.is_empty()) {
        let mut states = group.members.iter().map(|&member| state_of(member));
        if room > 0
            && let Some(&from) =
                group.members.iter().find(|&&it| state_of(it) == NodeState::Draining)
            && !states.any(|state| state == NodeState::Dead)
            && let Some(to) = loads.any_successor(group, from, &state_of)
            && state_of(to) != NodeState::Fit
        {
            loads.replace(group, from, to);
            room -= 1;
        }
    }
}

fn others(group: &Group, member: NodeId) -> Vec<NodeId> {
    group.members.iter().copied().filter(|&other| other != member).collect()
}

/// How many groups of one scheme each node is a member of, and how many each pair of nodes shares.
struct Loads {
    scheme: Scheme,
    /// For new groups. After a restore their numbers may have been used before, at lower epochs.
    first_epoch: Epoch,
    domains: Domains,
    groups: HashMap<NodeId, usize>,
    by_load: BTreeSet<(usize, NodeId)>,
    shared: HashMap<(NodeId, NodeId), usize>,
}

impl Loads {
    fn of(map: &ClusterMap, scheme: Scheme) -> Self {
        let nodes = || map.storage_nodes.iter();
        let mut loads = Self {
            scheme,
            first_epoch: map.groups.iter().map(|group| group.epoch).min().unwrap_or(Epoch(1)),
            domains: Domains::of(map),
            groups: nodes().map(|node| (node.id, 0)).collect(),
            by_load: nodes().map(|node| (0, node.id)).collect(),
            shared: HashMap::new(),
        };
        for Group { members, .. } in map.groups.iter().filter(|it| it.scheme() == scheme) {
            for (place, &member) in members.iter().enumerate() {
                loads.join(member, &members[..place]);
            }
        }
        loads
    }

    /// How many more moves may begin, so that about one is under way for each node. One that waits for
    /// a sick member is not under way, and must hold up no other.
    fn room_for_moves(
        &self,
        groups: &[&mut Group],
        state_of: impl Fn(NodeId) -> NodeState,
    ) -> usize {
        let works = |&member: &NodeId| {
            matches!(state_of(member), NodeState::Fit | NodeState::Draining | NodeState::Recovered)
        };
        let moving =
            groups.iter().filter(|it| !it.leavers.is_empty() && it.members.iter().all(works));
        let moving = moving.count();
        self.groups.len().max(8).saturating_sub(moving)
    }

    /// A fit node to take the place of `member`, or failing that one that may do.
    fn any_successor(
        &self,
        group: &Group,
        member: NodeId,
        state_of: impl Fn(NodeId) -> NodeState,
    ) -> Option<NodeId> {
        let others = others(group, member);
        [NodeState::Fit, NodeState::Recovered, NodeState::Stalled].into_iter().find_map(|state| {
            self.best_partner(&others, |node| node != member && state_of(node) == state)
        })
    }

    /// The least loaded node whose domain has room beside `members`. Among equals it is the one that
    /// shares least with them, so that a failure's repair work falls on many nodes.
    fn best_partner(
        &self,
        members: &[NodeId],
        eligible: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let apart = |node| self.domains.has_room(self.scheme, members, node);
        let shared = |node| -> usize {
            members.iter().filter_map(|&member| self.shared.get(&pair(node, member))).sum()
        };
        let mut best = None;
        for &(load, node) in self.by_load.iter().filter(|&&(_, n)| eligible(n) && apart(n)) {
            if best.is_some_and(|(least, shared, _)| least < load || shared == 0) {
                break;
            }
            best = best.into_iter().chain([(load, shared(node), node)]).min();
        }
        best.map(|(.., node)| node)
    }

    fn new_group(&mut self, copies: usize, eligible: impl Fn(NodeId) -> bool) -> Option<Group> {
        let mut members = Vec::new();
        for _ in 0..copies {
            let next = self.best_partner(&members, &eligible)?;
            self.join(next, &members);
            members.push(next);
        }
        Some(Group {
            epoch: self.first_epoch,
            members,
            scheme: self.scheme.into(),
            ..Group::default()
        })
    }

    fn join(&mut self, node: NodeId, members: &[NodeId]) {
        self.change_load(node, 1);
        for &member in members {
            *self.shared.entry(pair(node, member)).or_default() += 1;
        }
    }

    fn change_load(&mut self, node: NodeId, by: isize) {
        let load = self.groups.entry(node).or_default();
        self.by_load.remove(&(*load, node));
        *load = load.saturating_add_signed(by);
        self.by_load.insert((*load, node));
    }

    fn replace(&mut self, group: &mut Group, leaver: NodeId, newcomer: NodeId) {
        let Some(position) = group.members.iter().position(|&it| it == leaver) else { return };
        group.members = others(group, leaver);
        assert!(
            !group.members.contains(&newcomer),
            "node {newcomer} would count twice in a quorum"
        );
        self.change_load(leaver, -1);
        for &member in &group.members {
            self.shared.entry(pair(leaver, member)).and_modify(|shared| *shared -= 1);
        }
        self.join(newcomer, &group.members);
        if self.scheme.is_coded() {
            // A newcomer that left another position is still the leaver of that one.
            group.members.insert(position, newcomer);
            let earlier = group.leavers.iter().copied().zip(group.leaver_positions.iter().copied());
            (group.leavers, group.leaver_positions) =
                earlier.filter(|&it| it != (newcomer, position as u32)).unzip();
            group.leaver_positions.push(position as u32);
        } else {
            group.members.push(newcomer);
            group.leavers.retain(|&earlier| earlier != newcomer);
        }
        group.leavers.push(leaver);
        group.epoch = group.epoch.next();
    }
}

fn pair(a: NodeId, b: NodeId) -> (NodeId, NodeId) {
    (a.min(b), a.max(b))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::tests::roster;

    /// Checks that copies are apart, and gives each node's load.
    fn loads(map: &ClusterMap) -> Vec<usize> {
        loads_of(map, Scheme::Copies, 3)
    }

    fn loads_of(map: &ClusterMap, scheme: Scheme, width: usize) -> Vec<usize> {
        let loads = Loads::of(map, scheme);
        for group in map.groups.iter().filter(|group| group.scheme() == scheme) {
            let domains: HashSet<_> = group.members.iter().map(|&m| loads.domains.get(m)).collect();
            assert_eq!((group.members.len(), domains.len()), (width, width), "{group:?}");
        }
        map.storage_nodes.iter().map(|node| loads.groups[&node.id]).collect()
    }

    /// Begins and finishes moves until none is due, and counts them.
    fn settle(map: &mut ClusterMap, state_of: impl Fn(NodeId) -> NodeState + Copy) -> usize {
        let mut moves = 0;
        loop {
            let before = map.clone();
            begin_moves(map, state_of);
            crate::invariants::assert_may_follow(&before, map);
            map.groups.iter_mut().for_each(|group| group.leaver_positions.clear());
            match map.groups.iter_mut().map(|group| group.leavers.drain(..).count()).sum() {
                0 => return moves,
                begun => moves += begun,
            }
            assert!(moves < 10_000, "the moves never end");
        }
    }

    fn only(node: NodeId, state_of: NodeState) -> impl Fn(NodeId) -> NodeState + Copy {
        move |id| if id == node { state_of } else { NodeState::Fit }
    }

    #[test]
    fn a_new_map_is_even_and_spreads_each_nodes_partners() {
        for (nodes, domains) in [(3, 3), (4, 4), (7, 7), (12, 3), (60, 20)] {
            let map = first_map("c", &roster(nodes, domains)).unwrap();
            assert_eq!(loads(&map), vec![GROUPS_PER_NODE; nodes]);
            let partners = Loads::of(&map, Scheme::Copies)
                .shared
                .keys()
                .filter(|pair| pair.0 == NodeId(1))
                .count();
            assert!(partners >= (nodes - nodes / domains).min(GROUPS_PER_NODE), "{partners}");
        }
        assert!(first_map("c", &roster(8, 2)).is_err());
    }

    #[test]
    fn a_dead_node_becomes_a_leaver_under_a_new_epoch() {
        let before = first_map("c", &roster(5, 5)).unwrap();
        let mut map = before.clone();
        begin_moves(&mut map, only(NodeId(2), NodeState::Silent));
        assert_eq!(map, before);
        begin_moves(&mut map, only(NodeId(2), NodeState::Dead));
        assert_eq!(loads(&map)[1], 0);
        for (old, new) in before.groups.iter().zip(&map.groups) {
            let moved = old.members.contains(&NodeId(2));
            assert_eq!(
                (new.epoch, &new.leavers[..]),
                if moved { (Epoch(2), &[NodeId(2)][..]) } else { (Epoch(1), &[][..]) }
            );
        }
    }

    #[test]
    fn nothing_moves_when_there_is_no_spare_domain_or_half_the_nodes_seem_dead() {
        let mut map = first_map("c", &roster(3, 3)).unwrap();
        assert_eq!(settle(&mut map, only(NodeId(1), NodeState::Dead)), 0);
        let mut map = first_map("c", &roster(8, 8)).unwrap();
        assert_eq!(
            settle(&mut map, |id| if id > NodeId(4) { NodeState::Dead } else { NodeState::Fit }),
            0
        );
    }

    #[test]
    fn a_new_node_gets_its_share_and_a_drained_one_loses_it_with_no_wasted_move() {
        let mut map = first_map("c", &roster(5, 6)).unwrap();
        roster(6, 6).enrol(&mut map);
        assert_eq!(settle(&mut map, |_| NodeState::Fit), 20);
        assert_eq!(loads(&map), [20; 6]);
        assert_eq!(settle(&mut map, only(NodeId(1), NodeState::Draining)), 20);
        assert_eq!(loads(&map), [0, 24, 24, 24, 24, 24]);
    }

    #[test]
    fn p1_h_members_move_apart_when_their_domains_are_merged() {
        for (nodes, domains) in [(4, 3), (9, 3), (10, 4), (300, 3), (300, 20)] {
            let mut map = first_map("c", &roster(nodes, nodes)).unwrap();
            roster(nodes, domains).enrol(&mut map);
            settle(&mut map, |_| NodeState::Fit);
            let loads = loads(&map);
            if nodes % domains == 0 {
                assert!(loads.iter().all(|load| load.abs_diff(GROUPS_PER_NODE) <= 1), "{loads:?}");
            }
        }
    }

    #[test]
    fn p1_h_pieces_spread_evenly_over_domains_that_are_merged() {
        for (nodes, domains, most) in [(9, 3, 2), (8, 5, 2), (12, 3, 3), (12, 5, 2)] {
            let mut map = first_map("c", &roster(nodes, nodes)).unwrap();
            choose_scheme(&mut map, true, |_| NodeState::Fit);
            Roster { revision: 2, ..roster(nodes, domains) }.apply(&mut map).unwrap();
            settle(&mut map, |_| NodeState::Fit);
            for group in map.groups.iter().filter(|group| group.scheme().is_coded()) {
                let members: HashSet<_> = group.members.iter().collect();
                assert_eq!(members.len(), group.scheme().pieces());
                let in_domain =
                    |n| members.iter().filter(|it| it.0 as usize % domains == n).count();
                assert_eq!((0..domains).map(in_domain).max(), Some(most), "{group:?}");
            }
        }
    }

    #[test]
    fn the_scheme_follows_the_failure_domains_and_groups_keep_theirs() {
        use Scheme::*;
        let mut map = first_map("c", &roster(6, 20)).unwrap();
        for (nodes, scheme) in
            [(6, Copies), (7, Rs4Plus2), (9, Rs4Plus2), (10, Rs6Plus3), (9, Rs4Plus2)]
        {
            let before: Vec<_> = map.groups.iter().map(Group::scheme).collect();
            roster(nodes, 20).enrol(&mut map);
            let state_of = move |id: NodeId| {
                if id.0 as usize > nodes { NodeState::Draining } else { NodeState::Fit }
            };
            choose_scheme(&mut map, true, state_of);
            settle(&mut map, state_of);
            assert_eq!(map.scheme(), scheme);
            assert!(
                map.groups.iter().map(Group::scheme).zip(before).all(|(now, then)| now == then)
            );
            for coded in [Rs4Plus2, Rs6Plus3] {
                let loads = loads_of(&map, coded, coded.pieces());
                assert!(
                    loads[..nodes].iter().all(|load| load.abs_diff(loads[0]) <= 1),
                    "{loads:?}"
                );
                assert!(loads[nodes..].iter().all(|load| *load == 0));
            }
        }
        assert!(roster(9, 20).check(&map).is_ok() && roster(8, 20).check(&map).is_err());
        choose_scheme(&mut map, false, |_| NodeState::Fit);
        assert_eq!(map.scheme(), Copies);
    }

    #[test]
    fn a_newcomer_takes_the_leavers_position_and_may_be_the_leaver_of_another() {
        let mut map = first_map("c", &roster(7, 7)).unwrap();
        choose_scheme(&mut map, true, |_| NodeState::Fit);
        let number = map.groups.len() - 1;
        let before = map.groups[number].members.clone();
        let spare = (1..=7).map(NodeId).find(|node| !before.contains(node)).unwrap();
        begin_moves(&mut map, only(before[1], NodeState::Dead));
        begin_moves(&mut map, only(before[4], NodeState::Dead));
        let Group { members, leavers, leaver_positions, .. } = &map.groups[number];
        assert_eq!(*members, [before[0], spare, before[2], before[3], before[1], before[5]]);
        assert_eq!(
            (&leavers[..], &leaver_positions[..]),
            (&[before[1], before[4]][..], &[1, 4][..])
        );
    }

    #[test]
    fn a_cluster_that_grows_to_a_thousand_nodes_gets_more_groups_and_stays_even() {
        let mut map = first_map("c", &roster(4, 50)).unwrap();
        for (nodes, each) in [(500, 24), (1000, 24)] {
            roster(nodes, 50).enrol(&mut map);
            settle(&mut map, |_| NodeState::Fit);
            assert!(loads(&map).iter().all(|load| load.abs_diff(each) <= 1), "{:?}", loads(&map));
        }
    }
}
