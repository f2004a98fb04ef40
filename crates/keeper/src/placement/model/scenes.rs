use std::collections::HashSet;
use std::time::Duration;

use keelhaul_model::NodeId;
use keelhaul_model::chunk::Scheme;

use super::{Model, TB};
use crate::Class::{self, Hdd, Ssd};
use crate::placement::Disks;
use crate::placement::NodeState::{Away, Dead, Draining, Fit, Silent};

const MIXED: [(Class, u64); 5] =
    [(Hdd, 8 * TB), (Hdd, 8 * TB), (Hdd, 16 * TB), (Hdd, 24 * TB), (Hdd, 24 * TB)];

fn mixed(fullness: f64) -> Model {
    let mut model = Model::new(12, &MIXED);
    model.fill_to(fullness);
    model
}

fn is_member(model: &Model, node: u32) -> bool {
    model.map.groups.iter().any(|group| group.members.contains(&NodeId(node)))
}

/// The share of the cluster's capacity that has been copied since this was last called.
fn copied(model: &mut Model, when: &str) -> f64 {
    let share = std::mem::take(&mut model.copied) as f64 / model.capacity() as f64;
    println!("{when}: {:.3} full, {:.3?}, {share:.4} copied", model.fullness(), model.extremes());
    share
}

#[test]
fn mixed_disks_fill_together_with_hardly_a_move() {
    let mut model = mixed(0.95);
    assert!(copied(&mut model, "filled") < 0.01);
    assert!(model.extremes().0 > 0.92);
}

#[test]
fn full_disks_stay_even_while_their_contents_turn_over() {
    let mut model = mixed(0.85);
    for _ in 0..3 * model.written.len() {
        model.expire();
        model.write(0.005);
        model.settle();
    }
    assert!(copied(&mut model, "turned over three times") < 0.02);
    assert!(model.extremes().1 < 0.88);
}

#[test]
fn a_machine_that_is_lost_at_85_percent_fits_on_the_others_and_writes_go_on() {
    let mut model = mixed(0.85);
    model.copied = 0;
    model.set(1..=5, Dead);
    model.plan();
    assert!(!(1..=5).any(|node| is_member(&model, node)));
    model.write(0.005);
    model.fill_to(0.95);
    assert!(copied(&mut model, "without a machine") < 0.85 / 11.0 * 1.25);
}

#[test]
fn a_rack_that_is_added_at_85_percent_takes_its_share_and_no_more_moves() {
    let mut model = mixed(0.85);
    model.copied = 0;
    (0..4).for_each(|machine| model.add(&format!("new-{machine}"), &MIXED));
    model.settle();
    assert!(copied(&mut model, "with four more machines") < 0.85 / 4.0 * 1.1);
    model.fill_to(0.95);
    copied(&mut model, "filled again");
}

#[test]
fn a_dead_node_keeps_the_groups_that_no_other_has_room_for() {
    let mut model = mixed(0.95);
    model.set(1..=5, Dead);
    model.settle();
    assert!((1..=5).any(|node| is_member(&model, node)));
    model.add("new", &MIXED);
    model.settle();
    assert!(!(1..=5).any(|node| is_member(&model, node)));
}

#[test]
fn a_machine_that_returns_is_sent_only_what_it_missed() {
    for percent_rebuilt in [0, 30, 100] {
        let mut model = mixed(0.5);
        model.set(1..=5, Dead);
        model.plan();
        model.write(0.001);
        model.copy(percent_rebuilt);
        model.copied = 0;
        model.set(1..=5, Fit);
        model.settle();
        assert!(copied(&mut model, "back") < 0.02 * 0.5 / 12.0, "{percent_rebuilt}");
    }
}

#[test]
fn a_node_that_returns_is_not_sent_full_groups_in_place_of_its_empty_ones() {
    for node in 1..=7 {
        let mut model = Model::new(7, &[(Ssd, TB)]);
        let written = model.map.groups_by_id().filter(|(id, _)| id.0 % 4 != 0);
        model.change(&written.map(|(id, _)| (id, 1 << 20)).collect(), |held, bytes| *held += bytes);
        model.set([node], Dead);
        model.settle();
        model.copied = 0;
        model.set([node], Fit);
        model.settle();
        assert!(model.copied <= 1 << 20, "{} MiB for node {node}", model.copied >> 20);
    }
}

#[test]
fn a_move_is_not_called_off_for_a_node_that_returns_empty() {
    let mut model = mixed(0.2);
    model.set([1], Dead);
    model.plan();
    model.disk(NodeId(1)).columns.clear();
    model.set([1], Fit);
    model.plan();
    assert!(!is_member(&model, 1));
    model.settle();
    assert!(is_member(&model, 1));
}

#[test]
fn p1_c_maintenance_holds_back_only_the_groups_that_have_something_to_spare() {
    let mut model = mixed(0.1);
    let before = model.map.clone();
    model.set(1..=5, Away);
    model.plan();
    assert_eq!(model.moving().count(), 0);
    model.set(6..=10, Silent);
    model.plan();
    assert!(model.moving().count() > 0);
    for (old, new) in before.groups.iter().zip(&model.map.groups) {
        let unheard = old.members.iter().filter(|member| member.0 <= 10).count();
        assert_eq!(old != new, old.scheme() == Scheme::Copies && unheard == 2);
    }
}

#[test]
fn a_dead_or_emptied_disk_is_rebuilt_by_one_disk_for_each_group_in_every_machine() {
    for is_dead in [true, false] {
        let mut model = Model::new(20, &[(Hdd, 16 * TB); 12]);
        model.write(0.8);
        model.settle();
        match is_dead {
            true => model.set([1], Dead),
            false => model.disk(NodeId(1)).columns.clear(),
        }
        model.plan();
        model.map.groups.retain(|group| group.scheme().is_coded());
        let newcomers = model.newcomers();
        assert!(newcomers.len() >= 55, "{}", newcomers.len());
        assert_eq!(newcomers.iter().collect::<HashSet<_>>().len(), newcomers.len());
        assert!(model.domains_of(&newcomers) >= 19);
    }
}

/// Whether the groups for small objects, and the others, have members on spinning disks and on solid ones.
fn classes(model: &Model) -> [[bool; 2]; 2] {
    [true, false].map(|is_small| {
        let groups = || model.map.groups.iter().filter(move |it| it.for_small_chunks == is_small);
        let spins = |node: &NodeId| model.map.storage_nodes[node.0 as usize - 1].spinning;
        [true, false].map(|class| groups().flat_map(|it| &it.members).any(|it| spins(it) == class))
    })
}

const APART: [[bool; 2]; 2] = [[false, true], [true, false]];

#[test]
fn solid_state_disks_are_kept_for_small_objects_once_three_domains_have_them() {
    let mut model = mixed(0.1);
    for machine in ["0", "1", "2"] {
        assert_eq!(classes(&model)[0], [false; 2]);
        model.add(machine, &[(Ssd, 4 * TB)]);
        model.settle();
    }
    assert_eq!(classes(&model), APART);
    model.set([61], Dead);
    model.settle();
    assert_eq!(classes(&model)[0], [true; 2], "a third copy comes before its class");
    model.set([61], Fit);
    model.settle();
    assert_eq!(classes(&model), APART);
}

#[test]
fn bulk_moves_to_spinning_disks_only_once_they_can_hold_its_widest_groups() {
    let mut model = Model::new(10, &[(Ssd, 4 * TB)]);
    model.fill_to(0.1);
    for machine in 0..10 {
        assert_eq!(classes(&model) == APART, machine == 9);
        model.add(&machine.to_string(), &[(Hdd, 16 * TB)]);
        model.settle();
    }
    assert_eq!((classes(&model), model.map.scheme()), (APART, Scheme::Rs6Plus3));
}

#[test]
fn repair_leaves_half_of_each_solid_state_disk_to_small_objects() {
    let mut model = mixed(0.95);
    (0..12).for_each(|machine| model.add(&machine.to_string(), &[(Ssd, 4 * TB)]));
    model.settle();
    model.set(1..=5, Dead);
    model.settle();
    let most = (61..=72).map(|node| model.disk(NodeId(node)).used()).max().unwrap();
    assert!((1..=2 * TB).contains(&most), "{most}");
}

#[test]
fn p1_c_a_death_during_maintenance_is_repaired_in_a_cluster_of_four() {
    let mut model = Model::new(4, &[(Ssd, TB)]);
    model.set([1], Away);
    model.set([2], Dead);
    model.plan();
    let heard = |members: &[NodeId]| members.iter().filter(|it| it.0 > 2).count();
    assert!(model.map.groups.iter().all(|group| heard(&group.members) == 2));
}

#[test]
fn moves_that_wait_for_two_dead_nodes_hold_up_no_others() {
    let mut model = Model::new(5, &[(Ssd, TB)]);
    model.set([1, 2], Dead);
    model.plan();
    for group in model.map.groups.iter_mut().filter(|group| group.leavers.len() == 1) {
        (group.leavers, group.leaver_positions) = Default::default();
    }
    model.add("new", &[(Ssd, TB)]);
    model.plan();
    assert!(is_member(&model, 6));
}

#[test]
fn pieces_that_cannot_be_rebuilt_are_not_waited_for() {
    let mut model = Model::new(7, &[(Ssd, TB)]);
    model.write(0.1);
    for disk in model.disks.values_mut() {
        disk.columns.retain(|column, _| column.position < Some(3));
    }
    let survey = model.survey();
    let disks = Disks::of(&survey, &model.map, Duration::from_secs(60));
    assert!(!(1..=7).any(|node| disks.is_rebuilding(NodeId(node))));
}

#[test]
fn a_short_drain_does_not_mix_the_classes_for_good() {
    let mut model = Model::new(7, &[(Hdd, TB)]);
    (7..12).for_each(|machine| model.add(&machine.to_string(), &[(Ssd, TB)]));
    for (draining, state) in [(false, Fit), (true, Draining), (false, Fit)] {
        model.map.storage_nodes.iter_mut().take(2).for_each(|node| node.draining = draining);
        model.set([1, 2], state);
        model.settle();
    }
    assert_eq!((classes(&model), model.map.scheme()), (APART, Scheme::Rs4Plus2));
}
