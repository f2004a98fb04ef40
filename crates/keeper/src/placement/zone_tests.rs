//! Clusters whose pieces share failure domains.

use std::collections::{BTreeMap, HashMap};

use keelhaul_model::chunk::Scheme::{self, *};
use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::{GroupId, NodeId};

use super::tests::{begin_moves, choose_scheme, only, settle};
use super::{NodeState, first_map, lopsided_domain, narrowing, offer_to_share, recovered_map};
use crate::domains::Domains;
use crate::roster::tests::zones;
use crate::{Class, Roster};

fn founded(roster: &Roster) -> ClusterMap {
    let mut map = first_map("c", roster).unwrap();
    map.policy.pieces_share_domains = true;
    choose_scheme(&mut map, true, |_| NodeState::Fit);
    map
}

/// The most members that any group of the map's scheme has in one domain, and on one machine.
fn most_together(map: &ClusterMap) -> [usize; 2] {
    let nodes: HashMap<_, _> = map.storage_nodes.iter().map(|it| (it.id, it)).collect();
    let places: [fn(&StorageNode) -> &str; 2] = [|it| &it.domain, StorageNode::host];
    places.map(|place| {
        let groups = map.groups.iter().filter(|it| it.scheme() == map.scheme());
        let counts = groups.flat_map(|group| {
            let mut counts = HashMap::<_, usize>::new();
            group.members.iter().for_each(|it| *counts.entry(place(nodes[it])).or_default() += 1);
            counts.into_values()
        });
        counts.max().unwrap()
    })
}

fn coded_columns(map: &ClusterMap) -> Vec<usize> {
    let groups = || map.groups.iter().filter(|it| it.scheme().is_coded());
    let count = |node: &StorageNode| groups().filter(|it| it.members.contains(&node.id)).count();
    map.storage_nodes.iter().map(count).collect()
}

/// The nodes that are `lost` are dead.
fn without(
    map: &ClusterMap,
    lost: impl Fn(&StorageNode) -> bool,
) -> impl Fn(NodeId) -> NodeState + 'static {
    let dead = Vec::from_iter(map.storage_nodes.iter().filter(|it| lost(it)).map(|it| it.id));
    move |id| if dead.contains(&id) { NodeState::Dead } else { NodeState::Fit }
}

#[test]
fn p1_h_a_domain_gets_one_piece_fewer_than_the_parity_at_most_and_spreads_them_over_machines() {
    for ((domains, machines, disks), scheme, together) in [
        ((3, 1, 3), Copies, [1, 1]),
        ((3, 1, 4), Rs5Plus4, [3, 3]),
        ((3, 2, 2), Rs5Plus4, [3, 2]),
        ((3, 3, 2), Rs5Plus4, [3, 1]),
        ((3, 20, 6), Rs5Plus4, [3, 1]),
        ((4, 1, 2), Copies, [1, 1]),
        ((4, 1, 3), Rs5Plus4, [3, 3]),
        ((5, 1, 2), Rs5Plus4, [2, 2]),
        ((6, 1, 1), Copies, [1, 1]),
        ((6, 1, 2), Rs6Plus3, [2, 2]),
        ((7, 1, 1), Rs4Plus2, [1, 1]),
        ((7, 2, 3), Rs6Plus3, [2, 1]),
        ((10, 1, 4), Rs6Plus3, [1, 1]),
    ] {
        let mut map = founded(&zones(domains, machines, disks));
        let shape = format!("{domains} x {machines} x {disks}");
        assert_eq!((map.scheme(), most_together(&map)), (scheme, together), "{shape}");
        settle(&mut map, |_| NodeState::Fit);
        let columns = coded_columns(&map);
        assert!(columns.iter().all(|it| it.abs_diff(columns[0]) <= 2), "{shape}: {columns:?}");
        assert_eq!(most_together(&map), together, "{shape}");
    }
}

#[test]
fn p1_h_a_dead_zone_keeps_its_pieces_and_a_dead_disk_is_replaced_within_its_own() {
    let mut map = founded(&zones(3, 4, 2));
    let zone = without(&map, |it| it.domain == "2");
    assert_eq!(settle(&mut map, &zone), 0);
    let and_a_disk = without(&map, |it| it.domain == "2" || it.id == NodeId(1));
    settle(&mut map, &and_a_disk);
    assert_eq!((coded_columns(&map)[0], most_together(&map)), (0, [3, 1]));
}

#[test]
fn p1_h_repair_doubles_up_where_it_must_and_the_pieces_part_again() {
    for (roster, lost, doubled, apart) in [
        (zones(3, 3, 2), &["m0"][..], [3, 2], [3, 1]),
        (zones(10, 1, 2), &["m0", "m1"], [2, 2], [1, 1]),
    ] {
        let mut map = founded(&roster);
        let outage = without(&map, |it| lost.contains(&it.host()));
        settle(&mut map, &outage);
        assert_eq!((coded_columns(&map)[0], most_together(&map)), (0, doubled));
        assert_eq!(Domains::of(&map).crowded_groups(&map), 0);
        settle(&mut map, |_| NodeState::Fit);
        assert_eq!(most_together(&map), apart);
    }
}

#[test]
fn p1_h_a_cluster_that_grows_to_ten_domains_stays_safe_while_its_pieces_part() {
    let mut map = founded(&zones(6, 1, 2));
    let mut grown = zones(6, 1, 2);
    let added = zones(10, 1, 2).storage.into_iter().filter(|it| it.1.domain.as_str() >= "6");
    grown.storage.extend(added.map(|(name, node)| (format!("t{name}"), node)));
    grown.enrol(&mut map);
    assert_eq!(Domains::of(&map).crowded_groups(&map), 0);
    settle(&mut map, |_| NodeState::Fit);
    assert_eq!(most_together(&map), [1, 1]);
}

#[test]
fn a_drain_keeps_pieces_on_machines_of_their_own() {
    let mut map = founded(&zones(3, 4, 2));
    begin_moves(&mut map, only(NodeId(1), NodeState::Draining));
    settle(&mut map, only(NodeId(1), NodeState::Draining));
    assert_eq!((coded_columns(&map)[0], most_together(&map)), (0, [3, 1]));
}

#[test]
fn a_machine_with_most_of_its_zones_disks_gets_its_share() {
    let mut roster = zones(3, 3, 4);
    for node in roster.storage.values_mut().skip(9) {
        node.address = format!("large-{}:1", node.domain);
    }
    assert!(lopsided_domain(&founded(&roster)).is_some());
    let columns = coded_columns(&founded(&roster));
    assert!(columns.iter().all(|it| it.abs_diff(24) <= 2), "{columns:?}");
}

#[test]
fn three_zones_keep_their_classes_apart() {
    let mut roster = zones(3, 3, 3);
    roster.storage.values_mut().skip(9).for_each(|node| node.class = Class::Hdd);
    let mut map = founded(&roster);
    choose_scheme(&mut map, true, |_| NodeState::Fit);
    settle(&mut map, |_| NodeState::Fit);
    assert_eq!((map.scheme(), most_together(&map)), (Rs5Plus4, [3, 1]));
    assert_eq!(coded_columns(&map)[..9], [0; 9]);
    assert!(map.groups.iter().any(|group| group.for_small_chunks));
}

#[test]
fn an_older_cluster_is_told_the_gain_and_changes_nothing() {
    for (roster, scheme, gain) in [
        (zones(3, 4, 2), Copies, Some("as 5+4 and not as copies, and take 1.8 times")),
        (zones(6, 1, 2), Copies, Some("as 6+3 and not as copies, and take 1.5 times")),
        (zones(8, 1, 2), Rs4Plus2, Some("the loss of 3 disks instead of 2")),
        (zones(4, 1, 1), Copies, None),
        (zones(10, 1, 2), Rs6Plus3, None),
    ] {
        let mut map = first_map("c", &roster).unwrap();
        choose_scheme(&mut map, true, |_| NodeState::Fit);
        assert_eq!((map.scheme(), most_together(&map)), (scheme, [1, 1]));
        let offer = offer_to_share(&map);
        assert_eq!(offer.is_some(), gain.is_some(), "{offer:?}");
        assert!(offer.iter().zip(gain).all(|(it, gain)| it.contains(gain)), "{offer:?}");
        assert_eq!(offer_to_share(&founded(&roster)), None);
    }
}

#[test]
fn only_a_worse_scheme_is_a_narrowing() {
    assert!(narrowing(Rs6Plus3, Rs5Plus4, true).unwrap().contains("1.8 times their size"));
    assert!(narrowing(Rs5Plus4, Copies, true).unwrap().contains("3 times their size"));
    assert_eq!([Rs6Plus3, Rs4Plus2].map(|now| narrowing(Rs5Plus4, now, true)), [None, None]);
}

#[test]
fn a_backup_from_before_the_change_gets_the_groups_that_the_nodes_name() {
    let (roster, mut map) = (zones(3, 4, 2), first_map("c", &zones(3, 4, 2)).unwrap());
    let last = GroupId(map.groups.len() as u32 + 20);
    recovered_map(&mut map, &roster, &BTreeMap::<_, Scheme>::from([(last, Rs5Plus4)]), &[])
        .unwrap();
    choose_scheme(&mut map, true, |_| NodeState::Fit);
    assert_eq!((map.scheme(), most_together(&map)), (Rs5Plus4, [3, 1]));
}

#[test]
fn p1_h_machines_that_differ_by_a_disk_keep_one_piece_each() {
    for disks in 2..=4 {
        let mut roster = zones(3, 3, disks);
        roster.storage.pop_first();
        let mut map = founded(&roster);
        settle(&mut map, |_| NodeState::Fit);
        assert_eq!((most_together(&map), lopsided_domain(&map)), ([3, 1], None), "{disks}");
    }
}
