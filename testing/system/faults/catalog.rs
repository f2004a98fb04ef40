//! Faults of catalog members that the other tests' schedules do not draw: shards of five, and wrong clocks.

use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use keelhaul_client::{Client, Config};
use keelhaul_lab::faults::{Fault, Kind, Plan, Suite};
use keelhaul_lab::{Cluster, Disk, Lab, Loss, wait_until};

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
    serve_after_a_power_cut_without_one_of(5);
}

#[test]
fn p1_a_three_members_serve_after_all_have_lost_power_and_one_stays_down() {
    serve_after_a_power_cut_without_one_of(3);
}

fn serve_after_a_power_cut_without_one_of(members: usize) {
    Lab::run(Cluster::builder().gateways(1).storage(3).catalog_members(members), |lab| {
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

/// The other members still hear it, so Raft alone would leave it in place.
#[test]
fn p1_f_a_leader_that_cannot_reach_the_storage_nodes_hands_over() {
    Lab::run(Cluster::builder().gateways(1).storage(3), |lab| {
        let (leader, storage) = (&leader_first(lab)[0], lab.names("storage"));
        lab.network().partition(&[leader], &Vec::from_iter(storage.iter().map(String::as_str)));
        wait_until("another member leads", || leader_first(lab)[0] != *leader);
        lab.run(&["mb", "kh://confirmed"]);
    });
}

/// Each of its starts costs the shard an election, so it must not meet that sector for ever.
#[test]
fn p4_f_a_member_with_an_unreadable_sector_is_refilled() {
    an_unreadable_sector_is_found_after(|_| {});
}

#[test]
fn p4_f_a_disk_that_was_slow_for_a_moment_is_still_scrubbed() {
    an_unreadable_sector_is_found_after(|disk| {
        disk.set_delay(Duration::from_secs(3));
        // Long enough for a pass of the scrub to begin.
        thread::sleep(Duration::from_secs(8));
        disk.set_delay(Duration::ZERO);
    });
}

fn an_unreadable_sector_is_found_after(first: impl FnOnce(&Disk) + Send) {
    Lab::run(Cluster::builder().gateways(1).storage(3), |lab| {
        lab.run(&["mb", "kh://precious"]);
        let runtime = tokio::runtime::Runtime::new().expect("a runtime");
        let config = Config::load(lab.client_config()).expect("a config");
        let client = runtime.block_on(async { Client::new(config) }).expect("a client");
        // Long names soon give the store a table file.
        let put = async |_| {
            let name = format!("{:x<1000}", rand::random::<u64>());
            client.put("precious", &name, Bytes::new(), Default::default()).await.expect("a put");
        };
        let victim = &leader_first(lab)[1];
        first(lab.disk(victim));
        wait_until("the store is flushed", || {
            runtime.block_on(stream::iter(0..1000).for_each_concurrent(128, put));
            lab.metric(victim, "keelhaul_catalog_flushed_entries") > 0.0
        });

        let list = |folder: PathBuf| folder.read_dir().into_iter().flatten().flatten();
        let files = list(lab.node(victim).data_dir).flat_map(|folder| list(folder.path()));
        let tables = files.filter(|file| file.path().extension().is_some_and(|it| it == "sst"));
        let sized = tables.map(|file| (file.metadata().expect("a table").len(), file.path()));
        let (length, table) = sized.max().expect("a table");
        lab.disk(victim).make_unreadable(&table, length / 4);

        wait_until("it has given up that table", || !table.exists());
        wait_until("it serves again", || lab.node(victim).is_ready());
        assert_eq!(lab.metric(victim, "keelhaul_catalog_refills_total"), 1.0);
    });
}
