//! A storage node's `/readyz`, and the metric `healthy`, are leave to stop the next node.

use std::fs;

use keelhaul_lab::harness::{Harness, has_problem};
use keelhaul_lab::{Cluster, skew_node, wait_until};
use keelhaul_model::note::archive::PREFIX;

fn is_ready(cluster: &Cluster, node: &str) -> bool {
    cluster.get(node, "/readyz").is_some()
}

fn empty(cluster: &Cluster, node: &str) {
    cluster.kill(node);
    fs::remove_dir_all(cluster.node(node).data_dir).unwrap();
    cluster.start_node(node);
    wait_until("it serves", || cluster.node(node).is_ready());
}

fn of_keepers(cluster: &Cluster, metric: &str) -> f64 {
    cluster.names("keeper").iter().filter_map(|it| cluster.node(it).metric(metric)).sum()
}

fn await_keepers_looks(cluster: &Cluster) {
    let passes = || of_keepers(cluster, r#"keelhaul_keeper_passes_total{task="catch_up"}"#);
    let earlier = passes();
    wait_until("the keeper has looked", || passes() >= earlier + 3.0);
}

/// A cluster of three disks with one object, and the file that it was put from.
fn holding_a_master() -> (Cluster, Vec<u8>) {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(1).start();
    let (file, master) = (cluster.dir().join("master"), b"a master ".repeat(1 << 20));
    fs::write(&file, &master).unwrap();
    cluster.run(&["mb", "kh://video"]);
    cluster.run(&["cp", file.to_str().unwrap(), "kh://video/master"]);
    cluster.wait_healthy();
    (cluster, master)
}

#[test]
fn p1_h_disks_that_are_replaced_in_turn_by_readyz_lose_nothing() {
    let (cluster, master) = holding_a_master();
    let chunks = |node: &str| cluster.metric(node, "keelhaul_storage_chunks");
    for node in cluster.names("storage") {
        let held = chunks(&node);
        empty(&cluster, &node);
        wait_until("it is ready", || is_ready(&cluster, &node));
        assert!(held > 0.0 && chunks(&node) >= held, "{node} is ready before it is refilled");
    }
    assert!(
        cluster.command().args(["cat", "kh://video/master"]).output().unwrap().stdout == master
    );
}

#[test]
fn p1_h_an_empty_disk_is_not_ready_while_the_others_cannot_say_what_it_lacks() {
    let (cluster, _) = holding_a_master();
    let others = ["storage-1", "storage-2"];
    others.iter().for_each(|node| cluster.kill(node));
    empty(&cluster, "storage-0");
    await_keepers_looks(&cluster);
    assert!(!is_ready(&cluster, "storage-0") && cluster.get("storage-0", "/healthz").is_some());
    wait_until("it is not healthy", || of_keepers(&cluster, "keelhaul_keeper_healthy") == 0.0);

    cluster.start_all();
    wait_until("it is ready", || is_ready(&cluster, "storage-0"));
    wait_until("it is healthy", || of_keepers(&cluster, "keelhaul_keeper_healthy") == 1.0);
}

#[test]
fn p1_h_a_rolling_restart_ends_beside_a_dead_disk_once_that_has_been_rebuilt() {
    let builder = Cluster::builder().storage(4).catalog_shards(1);
    let cluster = Harness::start(builder.set("keeper.dead_after=10s"));
    cluster.fill("before", 50);
    cluster.wait_healthy();
    let before = cluster.nodes();
    cluster.kill("storage-1");
    let status = cluster.admin_status();
    assert!(status["may_stop_a_domain"] == false || status["under_replicated_chunks"] == 0);

    cluster.run(&["cluster", "restart", cluster.dir().to_str().unwrap()]);
    for old in before {
        let now = cluster.node(&old.name).pid;
        assert!(now != old.pid && now.is_some() == (old.name != "storage-1"), "{}", old.name);
    }
    cluster.wait_status("it is unhealthy, but only for that", |status| {
        status["healthy"] == false
            && status["may_stop_a_domain"] == true
            && status["rebuilt_nodes"] == serde_json::json!(["storage-1"])
    });
    cluster.verify();
}

#[test]
fn p1_h_a_node_that_restarts_beside_a_dead_one_is_ready_once_that_has_been_rebuilt() {
    let cluster = Harness::start(Cluster::builder().storage(4).set("keeper.dead_after=10s"));
    cluster.fill("before", 20);
    cluster.wait_healthy();
    cluster.kill("storage-3");
    cluster.restart("storage-0");
    cluster.wait_status("a domain may stop", |status| {
        status["may_stop_a_domain"] == true && status["rebuilt_nodes"][0] == "storage-3"
    });
    wait_until("it is ready", || is_ready(&cluster, "storage-0"));
    cluster.verify();
}

#[test]
fn p1_h_no_node_that_starts_is_ready_while_one_of_its_groups_has_a_disk_to_read_again() {
    let cluster = Harness::start(Cluster::builder().storage(3).set("storage.scrub_rate=1kB/s"));
    cluster.fill("too much for that rate", 20);
    cluster.wait_healthy();
    // It has been away for two hours.
    cluster.kill("storage-0");
    skew_node(&cluster, "storage-0", 2 * 3_600_000);
    cluster.start_all();
    cluster.restart("storage-1");
    cluster.wait_status("only that is wrong", |status| {
        has_problem(status, "reading all its chunks") && status["problems"][1].is_null()
    });
    await_keepers_looks(&cluster);
    assert!(!is_ready(&cluster, "storage-0") && !is_ready(&cluster, "storage-1"));
}

#[test]
fn p1_h_a_node_that_loses_its_archive_is_not_ready_until_a_snapshot_has_replaced_it() {
    // A scrub would notice too, at the end of its pass.
    let builder = Cluster::builder().gateways(1).storage(3).catalog_shards(1);
    let cluster = builder.set("storage.scrub_rate=0B/s").start();
    for node in cluster.names("storage") {
        let files = || {
            let all = fs::read_dir(cluster.node(&node).data_dir).unwrap().flatten();
            all.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX))
                .map(|it| it.path())
        };
        let has_snapshot = || files().any(|it| it.extension().is_some_and(|it| it == "label"));
        wait_until("it is ready", || is_ready(&cluster, &node) && has_snapshot());
        // The shard cannot be read meanwhile.
        let members = cluster.names("catalog");
        members.iter().for_each(|member| cluster.pause(member));
        files().for_each(|file| _ = fs::remove_file(file));
        wait_until("it has noticed", || !is_ready(&cluster, &node));
        members.iter().for_each(|member| cluster.resume(member));
        wait_until("it is ready again", || is_ready(&cluster, &node));
        assert!(has_snapshot(), "{node} is ready with no snapshot");
    }
    cluster.wait_healthy();
}

#[test]
fn p1_h_no_domain_may_stop_while_gateways_could_not_do_without_it() {
    let cluster = Harness::start(Cluster::builder().storage(5).set("keeper.dead_after=3s"));
    cluster.fill("kept", 20);
    for (dead, node) in (1..).zip(["storage-4", "storage-3"]) {
        cluster.wait_status("it may stop", |status| status["may_stop_a_domain"] == true);
        cluster.kill(node);
        cluster
            .wait_status("it is rebuilt", |status| status["rebuilt_nodes"][dead - 1].is_string());
    }
    cluster.wait_status("the dead nodes are to be removed", |status| {
        assert_eq!(status["may_stop_a_domain"], false);
        has_problem(status, "remove storage-3, storage-4")
    });
}
