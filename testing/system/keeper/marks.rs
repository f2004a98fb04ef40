//! No write is confirmed until a storage node has its mark (P1.h).

use std::fs;
use std::path::Path;
use std::time::Duration;

use keelhaul_client::{DeleteOptions, ErrorKind};
use keelhaul_lab::farm::connect;
use keelhaul_lab::harness::{BUCKET, Harness, has_problem};
use keelhaul_lab::{Cluster, Lab, wait_until};

use crate::changes::{edit_nodes, is_among};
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

/// Saves objects while no keeper runs, kills every node, and starts the only shard on a copy from before.
/// Gives the storage nodes that have marks of those writes.
fn lose_writes_and_kill_all(cluster: &Harness) -> Vec<String> {
    cluster.stop_repair();
    set_a_copy_aside(cluster, 0);
    let marks = |it: &Path| ["marks-0", "marks-1"].map(|name| fs::read(it.join(name)).ok());
    let storage = cluster.nodes().into_iter().filter(|node| node.role == "storage");
    let before = Vec::from_iter(storage.map(|node| (marks(&node.data_dir), node)));
    let witnesses = || {
        let changed = before.iter().filter(|(old, node)| marks(&node.data_dir) != *old);
        Vec::from_iter(changed.map(|(_, node)| node.name.clone()))
    };
    cluster.fill("lost", 40);
    wait_until("the marks are in three domains", || witnesses().len() >= 3);
    cluster.kill_all();
    change_folders(cluster, 0, exchange);
    witnesses()
}

/// Asks for a lost object until the gateway has refused that for `reason`.
fn expect_only_refusals(cluster: &Harness, reason: &str) {
    wait_until(reason, || {
        let stat = ["stat", "kh://media/lost/0", "--timeout=3s"];
        let output = cluster.command().args(stat).output().unwrap();
        assert_ne!(output.status.code(), Some(3), "a saved object is said not to exist");
        fs::read_to_string(cluster.node("gateway-0").log).unwrap().contains(reason)
    });
}

#[test]
fn p1_h_a_gateway_that_starts_hears_the_storage_nodes_before_it_believes_a_shard() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(1));
    lose_writes_and_kill_all(&cluster);
    cluster.start_node("gateway-0");
    expect_only_refusals(&cluster, "too few storage nodes have answered");
    cluster.start_node("storage-0");
    expect_only_refusals(&cluster, "the shard has gone back in time");
}

#[test]
fn p1_h_a_gateway_that_has_confirmed_nothing_hears_the_storage_nodes_when_a_shard_restarts() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(1));
    lose_writes_and_kill_all(&cluster);
    change_folders(&cluster, 0, exchange);
    cluster.names("storage").iter().for_each(|node| cluster.start_node(node));
    cluster.start_node("gateway-0");
    cluster.run(&["stat", "kh://media/lost/0"]);
    change_folders(&cluster, 0, exchange);
    expect_only_refusals(&cluster, "the shard has gone back in time");
}

#[test]
fn p1_h_nothing_is_collected_by_an_old_copy_while_the_nodes_that_have_its_marks_are_down() {
    let builder = Cluster::builder().storage(6).catalog_shards(1);
    let cluster =
        Harness::start(builder.set("keeper.abandon_after=2s").set("keeper.dead_after=1h"));
    let witnesses = lose_writes_and_kill_all(&cluster);
    // If the couriers have changed nodes, the marks may be on all of them. It is then noticed at once.
    let absent = &witnesses[..witnesses.len().min(5)];
    let mut others = cluster.nodes();
    others.retain(|node| node.pid.is_none() && !absent.contains(&node.name));
    others.iter().for_each(|node| cluster.start_node(&node.name));
    let rounds = || cluster.keeper_metric(r#"passes_total{task="watermarks"}"#);
    wait_until("the keeper has gone round", || rounds() >= 10.0);
    let deleted =
        ["orphan", "collected"].map(|it| cluster.keeper_metric(&format!("{it}_chunks_total")));
    assert_eq!(deleted, [0.0; 2], "the bytes of saved objects are deleted");

    cluster.start_all();
    cluster.wait_status("it is noticed", |it| has_problem(it, "shard 0 has gone back"));
}

#[test]
fn p1_h_a_new_keeper_collects_with_one_domain_dead_and_with_more_once_they_are_drained() {
    let cluster = Harness::start(Cluster::builder().storage(5).set("keeper.dead_after=1h"));
    let restart_keepers_without = |node| {
        cluster.stop_repair();
        cluster.kill(node);
        cluster.start_node("keeper-0");
    };
    let collects = || cluster.keeper_metric(r#"passes_total{task="sweep"}"#) > 0.0;
    restart_keepers_without("storage-0");
    wait_until("it collects with one node dead", collects);
    restart_keepers_without("storage-1");
    cluster.wait_status("it says why it waits", |it| has_problem(it, "start or drain those nodes"));
    let dir = cluster.dir().to_str().unwrap();
    edit_nodes(&cluster, |nodes| {
        let node = nodes.iter_mut().find(|node| is_among(node, &["storage-1"])).unwrap();
        node.as_table_mut().unwrap().insert("drain".into(), true.into());
    });
    cluster.run(&["generate", &format!("{dir}/topology.toml"), dir]);
    cluster.run(&["admin", "apply", dir, "--no-wait"]);
    wait_until("it collects once the second is written off", collects);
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
