//! Real clusters under load, with faults of processes, power, disks, links and clocks. This is the
//! short run of the fault suite; `make soak` is the long one.

mod catalog;
mod coded;
mod cut_off;
mod files;
mod full_links;
mod growth;
mod seals;
mod serve;
mod sick;
mod sick_under_load;
mod tools;
mod upgrade;

use std::time::Duration;

use keelhaul_lab::faults::{Fault, Kind, Plan, Schedule, Suite};
use keelhaul_lab::{Cluster, Lab, Loss, wait_until};

fn plan() -> Plan {
    Plan { round: Duration::from_secs(15), ..Plan::default() }
}

fn briefly(kind: Kind, node: &str) -> Fault {
    Fault { kind, node: node.to_owned(), lasts: Duration::from_secs(1), seed: 1 }
}

#[test]
fn p1_to_p4_hold_through_faults_of_processes_links_and_clocks() {
    use Kind::*;
    let kinds =
        [Kill, Terminate, Pause, Isolation, Mute, Deaf, Partition, SlowLink, LossyLink, ClockSkew];
    Suite::run(&plan(), |suite| {
        for (kind, seed) in kinds.into_iter().zip(1..) {
            let fault = Schedule::new(suite.lab(), &[kind], seed).draw();
            suite.endure(&[Fault { lasts: Duration::from_millis(1500), ..fault }]);
        }
    });
}

#[test]
fn l_b_c_follows_go_on_through_faults_of_gateways_storage_nodes_and_the_catalog() {
    use Kind::*;
    Suite::run(&Plan { loads: vec!["live".into()], ..plan() }, |suite| {
        for (kind, node) in [
            (Kill, "gateway-0"),
            (PowerCut, "storage-1"),
            (Pause, "gateway-1"),
            (Isolation, "storage-0"),
            (Kill, "catalog-0-0"),
            (Terminate, "gateway-0"),
        ] {
            suite.endure(&[briefly(kind, node)]);
        }
    });
}

#[test]
fn p1_to_p4_hold_while_the_clients_link_is_slow_and_lossy() {
    Suite::run(&plan(), |suite| {
        let fault = briefly(Kind::BadClientLink, "gateway-0");
        suite.endure(&[Fault { lasts: Duration::from_secs(10), ..fault }]);
    });
}

#[test]
fn p1_a_e_p4_f_h_hold_through_faults_of_power_and_disks() {
    use Kind::*;
    Suite::run(&plan(), |suite| {
        for kind in [SlowDisk, FullDisk, FailedSync, PowerCut, FlippedBits, OldDisk] {
            suite.endure(&[briefly(kind, "storage-1")]);
            suite.endure(&[briefly(kind, "catalog-0-1")]);
        }
        suite.endure(&[briefly(Blackout, "storage-0")]);
    });
}

#[test]
fn p1_b_every_storage_node_and_catalog_member_can_lose_its_disk_in_turn() {
    Suite::run(&plan(), |suite| {
        suite.endure(&[]);
        for node in suite.lab().disks().keys() {
            suite.endure(&[briefly(Kind::LostDisk, node)]);
        }
    });
}

/// A member that is refilled with another's store must not open its own again after a power cut.
#[test]
fn p1_a_a_power_cut_does_not_bring_back_the_database_that_a_refill_replaced() {
    const LEAST_ENTRIES: f64 = 10_500.0;
    Lab::run(Cluster::builder().gateways(1).storage(3), |lab| {
        let workload = lab.dir().join("entries.toml").display().to_string();
        std::fs::write(&workload, include_str!("entries.toml")).expect("a workload file");
        lab.run(&["mb", "kh://precious"]);
        let entries = || lab.metric("catalog-0-0", "keelhaul_catalog_applied_entries");
        // A log is trimmed only as far as the store has been flushed, and until then needs no refill.
        let has_flushed =
            |name: &String| lab.metric(name, "keelhaul_catalog_flushed_entries") > 0.0;
        while entries() < LEAST_ENTRIES || !lab.names("catalog").iter().all(has_flushed) {
            let before = entries();
            lab.run(&["bench", &workload]);
            assert!(entries() > before + 20.0, "the load does not lengthen the log");
        }
        // Logs are trimmed when the shard's clock advances, and an idle shard writes nothing else.
        let loaded = entries();
        wait_until("the logs are trimmed", || entries() > loaded + 2.0);
        for member in lab.names("catalog") {
            lab.lose_disk(&member);
            lab.start_all();
            assert!(lab.metric(&member, "keelhaul_catalog_refills_total") > 0.0, "{member}");
        }
        lab.cut_all_power(Loss::All);
        lab.start_all();
        lab.run(&["ls", "kh://precious"]);
    });
}
