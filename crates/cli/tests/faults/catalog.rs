//! Faults of catalog members that the other tests' decks do not deal: shards of five, and wrong clocks.

use std::time::Duration;

use keelhaul_faults::{Fault, Kind, Plan, Suite};
use keelhaul_testkit::{Cluster, Lab, Loss, wait_until};

use crate::{briefly, plan};

fn five_members() -> Plan {
    let plan = plan();
    Plan { cluster: plan.cluster.clone().catalog_members(5), ..plan }
}

/// The member that leads the cluster's only shard, and then the others.
fn leader_first(cluster: &Cluster) -> Vec<String> {
    let mut members = cluster.names("catalog");
    let leads =
        |name: &String| cluster.node(name).metric("keelhaul_catalog_is_leader") == Some(1.0);
    wait_until("the shard has a leader", || {
        members.iter().position(leads).map(|leader| members.rotate_left(leader)).is_some()
    });
    members
}

/// Each pair of faults strikes a follower, and then the leader while the first still lasts.
fn endure_pairs(pairs: &[(Kind, Kind)]) {
    Suite::run(&five_members(), |suite| {
        suite.endure(&[]);
        for (&(first, second), seed) in pairs.iter().zip(1..) {
            let members = leader_first(suite.lab());
            let lasts = Duration::from_secs(3);
            let fault = |kind, node: &String| Fault { kind, node: node.clone(), lasts, seed };
            suite.endure(&[fault(first, &members[1]), fault(second, &members[0])]);
        }
    });
}

#[test]
fn p1_to_p4_hold_while_two_of_five_members_lose_their_process_or_links() {
    use Kind::*;
    endure_pairs(&[
        (Kill, Kill),
        (Isolation, Terminate),
        (Pause, Pause),
        (Deaf, Mute),
        (Mute, Deaf),
        (LossyLink, Partition),
        (SlowLink, Isolation),
    ]);
}

#[test]
fn p1_a_b_p4_f_h_hold_while_two_of_five_members_lose_their_power_or_disks() {
    use Kind::*;
    endure_pairs(&[
        (PowerCut, PowerCut),
        (FullDisk, SlowDisk),
        (SlowDisk, FullDisk),
        (Kill, FailedSync),
        (FlippedBits, PowerCut),
        (PowerCut, OldDisk),
        (LostDisk, LostDisk),
        (OldDisk, Blackout),
    ]);
}

/// The lead passes between members whose clocks are twenty minutes apart, in both directions.
#[test]
fn p1_to_p4_hold_when_catalog_members_have_wrong_clocks() {
    Suite::run(&plan(), |suite| {
        suite.endure(&[]);
        for skew_ms in [600_000, -600_000, 40_000, -2000] {
            let members = leader_first(suite.lab());
            suite.lab().skew_clock(&members[0], skew_ms);
            members[1..].iter().for_each(|member| suite.lab().skew_clock(member, -skew_ms));
            suite.endure(&[]);
            suite.endure(&[briefly(Kind::Kill, &members[0])]);
        }
    });
}

#[test]
fn p1_a_five_members_serve_after_all_have_lost_power_and_one_stays_down() {
    Lab::run(Cluster::builder().gateways(1).storage(3).catalog_members(5), |lab| {
        let file = lab.dir().join("note").display().to_string();
        let save = |name: &str| {
            std::fs::write(&file, name).expect("a file in the cluster's folder");
            lab.run(&["cp", &file, &format!("kh://notes/{name}")]);
        };
        lab.run(&["mb", "kh://notes"]);
        for (round, loss) in [Loss::All, Loss::Torn(1)].into_iter().enumerate() {
            // The leader stays down, since it is the member most likely to have the longest log.
            let absent = leader_first(lab).remove(0);
            let (before, after) = (format!("before-{round}"), format!("after-{round}"));
            save(&before);
            lab.cut_all_power(loss);

            let returning = Vec::from_iter(lab.nodes().into_iter().filter(|it| it.name != absent));
            returning.iter().for_each(|node| lab.start_node(&node.name));
            wait_until("all the others serve", || returning.iter().all(|node| node.is_ready()));
            save(&after);
            for name in [before, after] {
                assert_eq!(lab.run(&["cat", &format!("kh://notes/{name}")]), name);
            }
            lab.start_all();
        }
    });
}
