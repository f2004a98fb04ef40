use std::collections::HashSet;

use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::{ClusterMap, Group};
use keelhaul_model::{Epoch, NodeId};

use super::pools::GROUPS_PER_NODE;
use super::{Disks, NodeState, first_map};
use crate::Roster;
use crate::domains::Domains;
use crate::roster::tests::roster;

// The disks of these tests are empty, and of one size. Those in `model` are not.
pub(super) fn begin_moves(map: &mut ClusterMap, state_of: impl Fn(NodeId) -> NodeState) {
    super::begin_moves(map, Disks::default(), &[], state_of);
}

pub(super) fn choose_scheme(
    map: &mut ClusterMap,
    is_coding: bool,
    state_of: impl Fn(NodeId) -> NodeState,
) {
    super::choose_scheme(map, is_coding, &Disks::default(), state_of);
}

/// Checks that copies are apart, and gives each node's load.
fn loads(map: &ClusterMap) -> Vec<usize> {
    loads_of(map, Scheme::Copies, 3)
}

fn loads_of(map: &ClusterMap, scheme: Scheme, width: usize) -> Vec<usize> {
    let (all, groups) = (Domains::of(map), || map.groups.iter().filter(|it| it.scheme() == scheme));
    for group in groups() {
        let domains: HashSet<_> = group.members.iter().map(|&m| all.get(m)).collect();
        assert_eq!((group.members.len(), domains.len()), (width, width), "{group:?}");
    }
    map.storage_nodes
        .iter()
        .map(|node| groups().filter(|it| it.members.contains(&node.id)).count())
        .collect()
}

/// Begins and finishes moves until none is due, and counts them.
pub(super) fn settle(map: &mut ClusterMap, state_of: impl Fn(NodeId) -> NodeState + Copy) -> usize {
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

pub(super) fn only(node: NodeId, state_of: NodeState) -> impl Fn(NodeId) -> NodeState + Copy {
    move |id| if id == node { state_of } else { NodeState::Fit }
}

#[test]
fn a_new_map_is_even_and_spreads_each_nodes_partners() {
    for (nodes, domains) in [(3, 3), (4, 4), (7, 7), (12, 3), (60, 20)] {
        let map = first_map("c", &roster(nodes, domains)).unwrap();
        assert_eq!(loads(&map), vec![GROUPS_PER_NODE; nodes]);
        let groups = map.groups.iter().filter(|group| group.members.contains(&NodeId(1)));
        let partners = groups.flat_map(|it| &it.members).collect::<HashSet<_>>().len() - 1;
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
            let in_domain = |n| members.iter().filter(|it| it.0 as usize % domains == n).count();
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
        assert!(map.groups.iter().map(Group::scheme).zip(before).all(|(now, then)| now == then));
        for coded in [Rs4Plus2, Rs6Plus3] {
            let loads = loads_of(&map, coded, coded.pieces());
            assert!(loads[..nodes].iter().all(|load| load.abs_diff(loads[0]) <= 1), "{loads:?}");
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
    assert_eq!((&leavers[..], &leaver_positions[..]), (&[before[1], before[4]][..], &[1, 4][..]));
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
