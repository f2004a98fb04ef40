//! No write is confirmed until a storage node has its mark (P1.h).

use std::time::Duration;

use keelhaul_client::{DeleteOptions, ErrorKind};
use keelhaul_lab::farm::connect;
use keelhaul_lab::harness::{BUCKET, Harness, has_problem};
use keelhaul_lab::{Cluster, Lab, wait_until};

use crate::mistakes::{change_folders, exchange, set_a_copy_aside};

/// Has one object, and a copy of its only shard. Only the shard and the gateway still run.
fn without_storage() -> Harness {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(1));
    cluster.fill("kept", 1);
    ["keeper", "storage"].iter().flat_map(|it| cluster.names(it)).for_each(|it| cluster.kill(&it));
    set_a_copy_aside(&cluster, 0);
    cluster.run(&["ls", "kh://media"]);
    cluster
}

/// The gateway forgets the marks that it has, so a resend must get its own.
fn forget_marks_and_start_a_storage_node(cluster: &Harness) {
    cluster.kill("gateway-0");
    cluster.start_node("gateway-0");
    cluster.start_node("storage-1");
}

fn expect_the_copy_to_be_noticed(cluster: &Harness) {
    cluster.kill_all();
    change_folders(cluster, 0, exchange);
    cluster.start_all();
    cluster.wait_status("it is noticed", |it| has_problem(it, "shard 0 has gone back"));
}

#[test]
fn p1_h_a_delete_is_unknown_until_a_storage_node_has_its_mark() {
    let cluster = without_storage();
    let key = cluster.runtime.block_on(cluster.client.new_key()).unwrap();
    let delete = |seconds| {
        let client = cluster.client.with_timeout(Duration::from_secs(seconds));
        let options = DeleteOptions { key: Some(key.clone()), condition: None };
        cluster.runtime.block_on(client.delete(BUCKET, "kept/0", options))
    };
    wait_until("the delete has been applied", || {
        let error = delete(3).expect_err("a delete is confirmed, and no disk has its mark");
        let head = cluster.runtime.block_on(cluster.client.head(BUCKET, "kept/0", None));
        let is_applied = head.is_err_and(|error| error.kind() == ErrorKind::NotFound);
        is_applied && error.kind() == ErrorKind::OutcomeUnknown
    });
    forget_marks_and_start_a_storage_node(&cluster);
    assert!(delete(60).unwrap().is_some());
    expect_the_copy_to_be_noticed(&cluster);
}

#[test]
fn p1_h_a_revocation_is_in_force_but_unconfirmed_until_a_storage_node_has_its_mark() {
    let cluster = without_storage();
    let token = cluster.run(&["token", cluster.dir().to_str().unwrap(), "--grant=all:*"]);
    let revoke = ["admin", "revoke", token.trim()];
    wait_until("the token is refused", || {
        let output = cluster.command().args(revoke).arg("--timeout=3s").output().unwrap();
        assert!(!output.status.success(), "a revocation is confirmed, and no disk has its mark");
        cluster.runtime.block_on(async {
            let (holder, _) = connect(&cluster, |it| it.token = token.trim().into());
            holder.ready().await.is_err_and(|error| error.kind() == ErrorKind::Unauthenticated)
        })
    });
    forget_marks_and_start_a_storage_node(&cluster);
    cluster.run(&revoke);
    expect_the_copy_to_be_noticed(&cluster);
}

#[test]
fn p1_h_an_old_copy_does_not_crowd_out_the_marks_that_it_lacks_while_no_keeper_runs() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(1));
    cluster.names("keeper").iter().for_each(|keeper| cluster.kill(keeper));
    set_a_copy_aside(&cluster, 0);
    cluster.run(&["mb", "kh://lost"]);
    cluster.kill("gateway-0");
    change_folders(&cluster, 0, exchange);
    cluster.start_node("gateway-0");
    // Each is written under another leader, until the shard refuses.
    let is_refused = (0..10).any(|number| {
        change_folders(&cluster, 0, |_| {});
        let make = ["mb", &format!("kh://later-{number}"), "--timeout=15s"];
        !cluster.command().args(make).output().unwrap().status.success()
    });
    assert!(is_refused, "the old copy has outlasted the marks that it lacks");
    cluster.start_node("keeper-0");
    cluster.wait_status("it is noticed", |it| has_problem(it, "shard 0 has gone back"));
}

#[test]
fn p1_h_writes_are_confirmed_though_every_storage_node_takes_seconds_to_sync_a_mark() {
    Lab::run(Cluster::builder().gateways(1).storage(3).catalog_shards(1), |lab| {
        let set_delay = |it| lab.names("storage").iter().for_each(|n| lab.disk(n).set_delay(it));
        lab.run(&["mb", "kh://first"]);
        set_delay(Duration::from_secs(2));
        lab.run(&["mb", "kh://second", "--timeout=120s"]);
        set_delay(Duration::ZERO);
    });
}
