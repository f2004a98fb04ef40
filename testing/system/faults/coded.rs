//! The same faults, on clusters that are large enough to erasure-code.

use keelhaul_lab::faults::{Kind, Plan, Suite};

use crate::briefly;

fn coded(storage_nodes: usize) -> Plan {
    let plan = crate::plan();
    Plan { cluster: plan.cluster.storage(storage_nodes), loads: vec!["striped".into()], ..plan }
}

fn assert_coded(suite: &Suite) {
    let status = suite.lab().admin_status();
    assert!(status["coded_bytes"].as_u64() > Some(0), "{status:#}");
}

#[test]
fn p1_c_no_error_reaches_an_application_when_a_node_goes_in_the_middle_of_stripes() {
    use Kind::*;
    Suite::run(&Plan { min_success: 1.0, ..coded(7) }, |suite| {
        for (kind, node) in [Kill, Pause, Isolation, Mute, SlowDisk].into_iter().zip(0..) {
            suite.endure(&[briefly(kind, &format!("storage-{node}"))]);
        }
        assert_coded(suite);
    });
}

#[test]
fn p1_a_b_e_p4_f_hold_for_coded_chunks_through_faults_of_power_and_disks() {
    use Kind::*;
    Suite::run(&coded(10), |suite| {
        // The first three wait for health, which a failed sync puts off for half a minute.
        let kinds = [FlippedBits, OldDisk, LostDisk, FullDisk, FailedSync, PowerCut, Blackout];
        suite.endure(&[]);
        for (kind, node) in kinds.into_iter().zip(0..) {
            suite.endure(&[briefly(kind, &format!("storage-{node}"))]);
        }
        assert_coded(suite);
    });
}

/// Copies, 4+2 and 6+3 are then all on the disks, and the drain moves each kind.
#[test]
fn p1_c_a_cluster_grows_into_each_scheme_and_drains_a_node_under_load() {
    Suite::run(&Plan { min_success: 1.0, ..coded(6) }, |suite| {
        for (count, scheme) in [("1", "4+2"), ("3", "6+3")] {
            suite.change(&["add", "storage", "--count", count]);
            suite.lab().wait_status("the scheme has changed", |it| it["scheme"] == scheme);
            suite.endure(&[]);
            assert_coded(suite);
        }
        suite.change(&["drain", "storage-0"]);
        // Once it is empty, its disk no longer counts as a loss.
        suite
            .endure(&["storage-0", "storage-1", "storage-2"].map(|it| briefly(Kind::LostDisk, it)));
    });
}
