//! Growing and shrinking under load. No client may see an error, even when keepers die midway.

use std::fs;

use keelhaul_lab::faults::{Kind, Plan, Suite};
use keelhaul_lab::{Lab, wait_until};

/// The two steps after `Released` are left for later moves: a waiting gateway takes them.
const RANGE_STEPS: [&str; 7] =
    ["Planned", "Marked", "Copied", "Frozen", "Released", "Swept", "Finished"];
const GROUP_STEPS: [&str; 3] = ["GroupEpochRaised", "GroupCopied", "GroupRetired"];

fn flawless() -> Plan {
    Plan { min_success: 1.0, ..crate::plan() }
}

/// Whichever keeper is the first to take one of `steps` dies just after it. What this gives waits
/// until that has happened for all.
fn crash_keepers_at<'a>(lab: &'a Lab, steps: &[&str]) -> impl Fn() + use<'a> {
    let points = lab.dir().join("crash-points");
    fs::create_dir_all(&points).expect("a folder");
    steps.iter().for_each(|step| fs::write(points.join(step), "").expect("a crash point"));
    for keeper in lab.names("keeper") {
        lab.set_env(&keeper, "KEELHAUL_CRASH_POINTS", &points.to_string_lossy());
        lab.terminate(&keeper);
        lab.start_node(&keeper);
    }
    let all_taken = move || fs::read_dir(&points).is_ok_and(|mut left| left.next().is_none());
    move || {
        wait_until("a keeper has died at every step", || {
            lab.names("keeper").iter().for_each(|keeper| lab.revive(keeper));
            all_taken()
        });
        lab.start_all();
    }
}

fn count(lab: &Lab, role: &str) -> usize {
    let status = lab.admin_status();
    status["nodes"].as_array().into_iter().flatten().filter(|node| node["role"] == role).count()
}

fn chunks_on(lab: &Lab, name: &str) -> Option<u64> {
    let status = lab.admin_status();
    status["nodes"].as_array()?.iter().find(|node| node["name"] == name)?["chunks"].as_u64()
}

#[test]
fn p3_e_a_range_moves_though_a_keeper_dies_at_every_step_and_a_gateway_sleeps_through_a_move() {
    Suite::run(&flawless(), |suite| {
        let lab = suite.lab();
        let await_crashes = crash_keepers_at(lab, &RANGE_STEPS);
        suite.change(&["add", "shard"]);
        await_crashes();
        assert_eq!(count(lab, "catalog"), 6);

        // It wakes with commits half done, and a map that sends them to a shard that has a copy.
        lab.pause("gateway-0");
        suite.change(&["add", "shard"]);
        lab.resume("gateway-0");
        for (shard, step) in [("shard-2", "Activated"), ("shard-1", "Published")] {
            let await_crash = crash_keepers_at(lab, &[step]);
            suite.change(&["remove", shard]);
            await_crash();
        }
        assert_eq!(count(lab, "catalog"), 3);
    });
}

#[test]
fn p3_e_a_new_shard_that_dies_in_the_middle_of_its_move_can_be_removed() {
    Suite::run(&flawless(), |suite| {
        let lab = suite.lab();
        // With one keeper, the move stops where that one dies.
        let await_crash = crash_keepers_at(lab, &["Copied"]);
        lab.terminate("keeper-1");
        suite.change(&["add", "shard", "--no-wait"]);
        wait_until("the move has begun", || lab.node("keeper-0").pid.is_none());
        let members = ["catalog-1-0", "catalog-1-1", "catalog-1-2"];
        members.iter().for_each(|member| lab.kill(member));
        lab.names("keeper").iter().for_each(|keeper| lab.revive(keeper));
        suite.change(&["remove", "shard-1"]);
        await_crash();
        lab.wait_healthy();
        assert_eq!(count(lab, "catalog"), 3);
    });
}

#[test]
fn p1_c_nodes_join_and_leave_though_a_keeper_dies_at_every_step() {
    Suite::run(&flawless(), |suite| {
        let lab = suite.lab();
        let await_crashes = crash_keepers_at(lab, &GROUP_STEPS);
        suite.change(&["add", "storage"]);
        await_crashes();
        assert!(chunks_on(lab, "storage-4") > Some(0));

        let await_crashes = crash_keepers_at(lab, &GROUP_STEPS);
        suite.change(&["drain", "storage-0"]);
        await_crashes();
        wait_until("storage-0 is empty", || chunks_on(lab, "storage-0") == Some(0));
        suite.change(&["remove", "storage-4"]);
        suite.change(&["add", "gateway"]);
        suite.change(&["remove", "gateway-0"]);
        assert_eq!([count(lab, "storage"), count(lab, "gateway")], [4, 2]);
    });
}

#[test]
fn p1_b_the_root_shard_grows_to_five_under_load_and_then_does_without_its_first_members() {
    Suite::run(&flawless(), |suite| {
        let lab = suite.lab();
        let before = lab.names("catalog").len();
        suite.change(&["grow", "shard-0"]);
        lab.wait_healthy();
        assert_eq!(count(lab, "catalog"), before + 2);

        // The one that is left would be no majority of three.
        let founders = ["catalog-0-0", "catalog-0-1"];
        founders.iter().for_each(|name| lab.kill(name));
        let file = lab.dir().join("after-growing");
        fs::write(&file, "saved").expect("a file");
        lab.run(&["mb", "kh://grown"]);
        lab.run(&["cp", &file.to_string_lossy(), "kh://grown/a"]);
        founders.iter().for_each(|name| lab.start_node(name));
        suite.endure(&[]);
    });
}

#[test]
fn p1_b_every_member_of_the_root_shard_is_replaced_and_then_everything_restarts() {
    Suite::run(&flawless(), |suite| {
        let lab = suite.lab();
        for member in lab.names("catalog") {
            suite.change(&["replace", &member]);
            lab.wait_healthy();
        }
        // No gateway's config names a member that is left, so this shows that they follow the map.
        suite.endure(&[]);

        let before = lab.nodes();
        suite.change(&["restart"]);
        assert!(before.iter().zip(lab.nodes()).all(|(old, new)| old.pid != new.pid));
    });
}

/// The commands here wait for all moves, and none will come to a node whose disk has failed.
#[test]
fn a_node_that_a_failing_disk_has_emptied_keeps_no_change_waiting() {
    Suite::run(&crate::plan(), |suite| {
        let lab = suite.lab();
        suite.endure(&[crate::briefly(Kind::FailedSync, "storage-0")]);
        lab.wait_healthy();
        lab.wait_status("no change is under way", |it| it["changes"][0].is_null());
        assert_eq!(chunks_on(lab, "storage-0"), Some(0));
    });
}
