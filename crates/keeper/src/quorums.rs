//! When a storage node's start or removal cannot have lost a chunk, so that the catalog need not be read (P1.h).
//!
//! A group has a *seat* for each member, and a chunk is saved on a write quorum of seats. The map's
//! `quorum_incarnations` name a process of each node, and all that is here keeps this true:
//!
//! > Each saved chunk has been held by a quorum of different nodes in different seats, and each of those
//! > that is the recorded process holds it still, unless all the members have been given it since.
//!
//! A node that answers as the recorded process is *steady*. If a group has few enough seats with an
//! occupant that is not, every chunk can still be read from the others, and so comparing the group's
//! nodes shows all that is short. The group is then *intact*. It stays so through the next start only
//! once the [group audit](crate::jobs) has seen each chunk on a quorum again, and recorded the new processes.
//!
//! While the record is empty, nothing is known, and no group is intact.

use std::collections::{BTreeSet, HashSet};

use keelhaul_model::cluster::{ClusterMap, FormerMember, Group, StorageNode};
use keelhaul_model::column::Holder;
use keelhaul_model::{GroupId, NodeId};

/// A node that is or was a member of a group, and may still count towards some chunk's quorum.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Occupant {
    pub(crate) node: NodeId,
    /// Its place among the members. Two that have had the same never count towards one quorum.
    pub(crate) seat: u32,
}

/// The members, and then those who were.
pub(crate) fn occupants(map: &ClusterMap, id: GroupId) -> Vec<Occupant> {
    let (group, all) = (&map.groups[id.index()], &map.keeper.former_members);
    let former = all[all.partition_point(|it| it.group < id)..].iter();
    let former = former.take_while(|it| it.group == id).map(|it| (it.node, it.seat));
    let seated = group.members.iter().copied().zip(0..).chain(former);
    let mut occupants = Vec::from_iter(seated.map(|(node, seat)| Occupant { node, seat }));
    // These left while no record was kept. With copies their seats are unknown, so each gets a new one.
    for leaver in group.leavers_of(id) {
        if seat_of(&occupants, leaver).is_none() {
            let unused = occupants.iter().map(|it| it.seat + 1).max().unwrap_or(0);
            let seat = leaver.column.position.map_or(unused, u32::from);
            occupants.push(Occupant { node: leaver.node, seat });
        }
    }
    occupants
}

/// The seat towards which what `holder` has counts.
pub(crate) fn seat_of(occupants: &[Occupant], Holder { node, column }: Holder) -> Option<u32> {
    let mut seats = occupants.iter().filter(|it| it.node == node).map(|it| it.seat);
    seats.find(|&seat| column.position.is_none_or(|position| seat == u32::from(position)))
}

/// On how many seats a chunk is saved.
pub(crate) fn quorum(map: &ClusterMap, group: &Group) -> usize {
    let scheme = group.scheme();
    if scheme.is_coded() { scheme.pieces() - 1 } else { map.write_quorum.max(1) as usize }
}

/// How many copies or pieces of each chunk the occupants that are `counted` have at least, if all of
/// those are steady.
pub(crate) fn assured(map: &ClusterMap, id: GroupId, counted: impl Fn(Occupant) -> bool) -> usize {
    let others = occupants(map, id).into_iter().filter(|it| !counted(*it));
    let (nodes, seats): (BTreeSet<_>, BTreeSet<_>) = others.map(|it| (it.node, it.seat)).unzip();
    let doubtful = nodes.len().min(seats.len());
    quorum(map, &map.groups[id.index()]).saturating_sub(doubtful)
}

/// Whether the `steady` nodes have enough to read every chunk of the group.
pub(crate) fn is_intact(map: &ClusterMap, id: GroupId, steady: &HashSet<NodeId>) -> bool {
    assured(map, id, |it| steady.contains(&it.node)) >= map.groups[id.index()].scheme().data()
}

/// Whether the cluster is known to lack chunks, or its map to be older than its disks.
pub(crate) fn are_broken(map: &ClusterMap) -> bool {
    map.keeper.lost_chunks + map.keeper.unreachable_chunks > 0
        || map.keeper.restored.is_some_and(|restored| !restored.audited)
}

/// Until the record is made again, each start and each removal calls for a pass over the catalog.
pub(crate) fn forget(map: &mut ClusterMap) {
    map.keeper.quorum_incarnations.clear();
    map.keeper.former_members.clear();
}

/// Keeps the record true through any change of the map.
pub(crate) fn follow(current: &ClusterMap, next: &mut ClusterMap) {
    if are_broken(current) || are_broken(next) {
        return forget(next);
    }
    let former = &mut next.keeper.former_members;
    for (index, old) in current.groups.changed(&next.topology.groups) {
        let (group, Some(new)) = (GroupId(index as u32), next.topology.groups.get(index)) else {
            break;
        };
        if (&old.members, &old.leavers) != (&new.members, &new.leavers) {
            let has_left = |it: &Occupant| new.members.get(it.seat as usize) != Some(&it.node);
            let left = occupants(current, group).into_iter().filter(has_left);
            former.extend(left.map(|Occupant { node, seat }| FormerMember { group, node, seat }));
        }
    }
    former.sort_by_key(|it| (it.group, it.node, it.seat));
    former.dedup();
}

/// The nodes that occupy a seat of any group.
pub(crate) fn seated(map: &ClusterMap) -> HashSet<NodeId> {
    let listed = map.groups.iter().flat_map(|it| it.members.iter().chain(&it.leavers)).copied();
    listed.chain(map.keeper.former_members.iter().map(|it| it.node)).collect()
}

/// In place of a node's audited incarnation: the last pass did without that node.
pub(crate) const ABSENT: u64 = 0;

/// The dead nodes that have left all their groups, but still occupy a seat of one.
pub(crate) fn departed(map: &ClusterMap) -> HashSet<NodeId> {
    let former = HashSet::<_>::from_iter(map.keeper.former_members.iter().map(|it| it.node));
    let dead = map.storage_nodes.iter().filter(|it| it.down && former.contains(&it.id));
    let mut dead = HashSet::from_iter(dead.map(|it| it.id));
    if !dead.is_empty() {
        let listed = map.groups.iter().flat_map(|it| it.members.iter().chain(&it.leavers));
        listed.for_each(|node| _ = dead.remove(node));
    }
    dead
}

/// Records that no chunk depends on an earlier process of `node`.
pub(crate) fn record(map: &mut ClusterMap, node: NodeId, incarnation: u64) {
    map.keeper.quorum_incarnations.insert(node.0, incarnation);
    map.keeper.audited_incarnations.insert(node.0, incarnation);
}

/// Lets the dead nodes go that are being drained, and that no chunk depends on any more.
pub(crate) fn release_dead(map: &mut ClusterMap) {
    let waits = |node: &StorageNode| node.draining && node.down && !node.drained;
    if map.storage_nodes.iter().any(waits) && !map.keeper.quorum_incarnations.is_empty() {
        let seated = seated(map);
        for node in map.storage_nodes.iter_mut().filter(|it| waits(it) && !seated.contains(&it.id))
        {
            (node.drained, node.given_up) = (true, node.silent_since_drain);
        }
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_model::chunk::Scheme;

    use super::*;
    use crate::placement::first_map;
    use crate::roster::tests::roster;

    /// Its one group has the nodes from 1 on.
    fn map_of(scheme: Scheme) -> ClusterMap {
        let mut map = first_map("c", &roster(12, 12)).unwrap();
        let members = (1..).map(NodeId).take(scheme.pieces().max(3)).collect();
        map.groups = [Group { scheme: scheme.into(), members, ..Group::default() }].into();
        map
    }

    fn bears(map: &ClusterMap, restarted: &[u32]) -> bool {
        let steady = (1..=12).filter(|node| !restarted.contains(node)).map(NodeId).collect();
        is_intact(map, GroupId(0), &steady)
    }

    fn edit(map: &mut ClusterMap, edit: impl Fn(&mut Group)) {
        let current = map.clone();
        edit(&mut map.groups[0]);
        follow(&current, map);
    }

    #[test]
    fn p1_h_a_group_bears_one_start_fewer_than_it_has_copies_or_pieces_to_spare() {
        for (scheme, most) in [(Scheme::Copies, 1), (Scheme::Rs4Plus2, 1), (Scheme::Rs6Plus3, 2)] {
            let (map, nodes) = (map_of(scheme), [1, 2, 3]);
            assert!(bears(&map, &nodes[..most]) && !bears(&map, &nodes[..=most]), "{scheme}");
        }
    }

    #[test]
    fn p1_h_a_former_member_still_counts_and_shares_the_seat_of_its_successor() {
        let mut map = map_of(Scheme::Copies);
        edit(&mut map, |group| (group.members[2], group.leavers) = (NodeId(4), vec![NodeId(3)]));
        assert!(bears(&map, &[3, 4]) && !bears(&map, &[1, 3]) && !bears(&map, &[1, 4]));
        edit(&mut map, |group| group.leavers.clear());
        assert!(bears(&map, &[3, 4]) && !bears(&map, &[1, 3]));
        edit(&mut map, |group| (group.members[0], group.leavers) = (NodeId(3), vec![NodeId(1)]));
        assert!(bears(&map, &[3]) && !bears(&map, &[3, 4]));
    }

    #[test]
    fn p1_h_a_leaver_whose_seat_is_unknown_may_have_had_any() {
        let mut map = map_of(Scheme::Copies);
        map.groups[0].leavers = vec![NodeId(4)];
        edit(&mut map, |group| group.leavers.clear());
        assert!(bears(&map, &[4]) && (1..=3).all(|member| !bears(&map, &[member, 4])));
    }
}
