//! Nodes that answer the keeper, and yet cannot do their work. The report names them, and no repair
//! waits for them (P1.c, P1.h).

use std::fs;
use std::time::Duration;

use keelhaul_lab::harness::{has_problem, is_whole};
use keelhaul_lab::{Cluster, Lab, Loss, StartJob, random_bytes, wait_until};
use serde_json::Value;

pub(crate) const SICK: &str = "storage-0";

fn with_storage(nodes: usize, test: impl FnOnce(&Lab) + Send) {
    let builder = Cluster::builder().gateways(1).catalog_shards(1).storage(nodes);
    Lab::run(builder.set("keeper.dead_after=3s").set("keeper.erasure_coding=false"), |lab| {
        lab.run(&["mb", "kh://media"]);
        fill(lab, "old");
        lab.wait_healthy();
        test(lab);
    });
}

/// Saves enough objects for nearly every group to get one.
fn fill(lab: &Lab, prefix: &str) {
    let folder = lab.dir().join(prefix);
    fs::create_dir(&folder).expect("a folder");
    for n in 0..200 {
        fs::write(folder.join(n.to_string()), random_bytes(n, 5000)).expect("a file");
    }
    lab.run(&["cp", "-r", &folder.to_string_lossy(), &format!("kh://media/{prefix}/")]);
}

/// Reads back what [`fill`] saved.
fn verify(lab: &Lab, prefix: &str) {
    let folder = lab.dir().join("read");
    lab.run(&["cp", "-r", &format!("kh://media/{prefix}/"), &folder.to_string_lossy()]);
    for n in 0..200 {
        assert!(fs::read(folder.join(n.to_string())).is_ok_and(|it| it == random_bytes(n, 5000)));
    }
}

fn change(lab: &Lab, verb: &str, arguments: &[&str]) {
    lab.run(&[&["cluster", verb, &lab.dir().to_string_lossy()], arguments].concat());
}

/// Drains a node. The command would wait for ever, so this gives up in its place.
pub(crate) fn drain(lab: &Lab, name: &str) {
    let mut command = lab.command();
    let mut draining = command.args(["cluster", "drain"]).arg(lab.dir()).arg(name).job();
    lab.wait_status("the drain has ended", |_| draining.try_wait().is_ok_and(|it| it.is_some()));
    assert!(draining.wait().is_ok_and(|status| status.success()), "the drain failed");
}

pub(crate) fn warns(status: &Value, kind: &str) -> bool {
    let mut warnings = status["warnings"].as_array().into_iter().flatten();
    warnings.any(|it| it["kind"] == kind && it["node"] == SICK)
}

pub(crate) fn chunks_on(status: &Value, name: &str) -> Option<u64> {
    status["nodes"].as_array()?.iter().find(|node| node["name"] == name)?["chunks"].as_u64()
}

fn leader(lab: &Lab) -> String {
    let leads = |name: &String| lab.metric(name, "keelhaul_keeper_leading") == 1.0;
    let mut found = None;
    wait_until("a keeper leads", || {
        found = lab.names("keeper").into_iter().find(leads);
        found.is_some()
    });
    found.expect("a leader")
}

/// Cuts these nodes' power when it is dropped. Nothing else ends a process that waits for its disk.
pub(crate) struct PowerCut<'a>(pub(crate) &'a Lab, pub(crate) &'a [&'a str]);

impl Drop for PowerCut<'_> {
    fn drop(&mut self) {
        self.0.cut_power(self.1, Loss::All);
    }
}

#[test]
fn p1_c_a_node_whose_disk_hangs_is_named_and_replaced() {
    with_storage(5, |lab| {
        let _ending = PowerCut(lab, &[SICK]);
        lab.disk(SICK).set_delay(Duration::from_secs(3600));
        fill(lab, "new");
        lab.wait_status("it is replaced", |status| {
            has_problem(status, "storage-0: its disk is failing") && is_whole(status)
        });
    });
}

#[test]
fn p1_h_a_disk_that_takes_no_writes_is_named_though_nobody_writes() {
    with_storage(3, |lab| {
        lab.disk(SICK).set_read_only(true);
        lab.wait_status("it is named", |it| has_problem(it, "storage-0: its disk is failing"));
    });
}

#[test]
fn p1_h_a_member_that_cannot_reach_a_witness_is_named() {
    with_storage(3, |lab| {
        for member in &lab.names("catalog")[..2] {
            lab.network().partition(&[member], &[SICK]);
            let problem = format!("{member}: it cannot reach {SICK}");
            lab.wait_status("it is named", |it| has_problem(it, &problem));
            lab.network().heal();
            lab.wait_healthy();
        }
    });
}

#[test]
fn a_leader_that_is_cut_off_from_storage_hands_over_past_a_hung_member() {
    Lab::run(
        Cluster::builder().gateways(1).catalog_shards(1).catalog_members(5).storage(3),
        |lab| {
            lab.run(&["mb", "kh://media"]);
            let status = lab.wait_status("it is healthy", |it| it["healthy"] == true);
            let mut members = lab.names("catalog");
            members.sort_by_key(|it| status["shards"][0]["leader"] != lab.node(it).address);
            let (leader, hung) = (&*members[0], &*members[4]);
            let _ending = PowerCut(lab, &[hung]);
            lab.disk(hung).set_delay(Duration::from_secs(3600));
            fill(lab, "before");
            lab.network().partition(&[leader], &["storage-0", "storage-1", "storage-2"]);
            wait_until("a bucket is made", || {
                let url = format!("kh://b{}", rand::random::<u32>());
                lab.command()
                    .args(["mb", &url, "--timeout=3s"])
                    .output()
                    .is_ok_and(|it| it.status.success())
            });
        },
    );
}

#[test]
fn p1_h_storage_nodes_that_cannot_reach_each_other_are_named() {
    with_storage(3, |lab| {
        lab.network().partition(&["storage-1"], &[SICK]);
        let problem = format!("storage-1: it cannot reach {SICK}");
        lab.wait_status("it is named", |it| has_problem(it, &problem));
        lab.network().heal();
        lab.wait_healthy();
    });
}

#[test]
fn p1_h_storage_nodes_whose_path_loses_large_packets_are_named() {
    with_storage(3, |lab| {
        lab.network().cut_large_packets(&[SICK], &["storage-1"]);
        let problem = format!("storage-1: it cannot reach {SICK}");
        lab.wait_status("it is named", |it| has_problem(it, &problem));
    });
}

#[test]
fn p1_h_a_standby_keeper_that_cannot_reach_a_storage_node_is_named() {
    with_storage(3, |lab| {
        // If it leads, it gives way.
        lab.network().partition(&["keeper-1"], &[SICK]);
        let problem = format!("keeper-1: it cannot reach {SICK}");
        lab.wait_status("it is named", |it| has_problem(it, &problem));
        lab.network().heal();
        lab.wait_healthy();
    });
}

#[test]
fn p1_h_a_standby_keeper_that_cannot_reach_the_catalog_is_named() {
    with_storage(3, |lab| {
        let members = lab.names("catalog");
        lab.network().partition(&["keeper-1"], &Vec::from_iter(members.iter().map(String::as_str)));
        lab.wait_status("it is named", |it| {
            has_problem(it, "keeper-1: it cannot read the cluster map")
        });
    });
}

#[test]
fn p1_c_a_hung_disk_and_a_read_only_one_that_share_groups_can_be_drained() {
    with_storage(5, |lab| {
        let _ending = PowerCut(lab, &[SICK]);
        lab.disk(SICK).set_delay(Duration::from_secs(3600));
        lab.disk("storage-1").set_read_only(true);
        drain(lab, SICK);
        drain(lab, "storage-1");
        lab.cut_power(&[SICK, "storage-1", "storage-2", "storage-3"], Loss::All);
        verify(lab, "old");
    });
}

#[test]
fn p1_c_a_dead_disk_that_holds_garbage_can_be_drained() {
    let builder = Cluster::builder().gateways(1).catalog_shards(1).storage(4);
    Lab::run(builder.set("keeper.dead_after=3s").set("keeper.grace=1s"), |lab| {
        lab.run(&["mb", "kh://media"]);
        fill(lab, "garbage");
        fill(lab, "kept");
        lab.wait_healthy();
        lab.stop_repair();
        lab.run(&["rm", "-r", "kh://media/garbage/"]);
        lab.disk(SICK).set_read_only(true);
        for file in fs::read_dir(lab.node(SICK).data_dir).expect("a folder").flatten() {
            let pages = (0..file.metadata().map_or(0, |it| it.len())).step_by(4096);
            pages.for_each(|offset| lab.disk(SICK).make_unreadable(&file.path(), offset));
        }
        lab.start_all();
        lab.wait_status("it is given up on", |status| warns(status, "disk_kept_failing"));
        drain(lab, SICK);
        verify(lab, "kept");
    });
}

#[test]
fn p1_c_a_node_starts_on_a_read_only_disk_and_gives_the_last_copies() {
    with_storage(3, |lab| {
        lab.cut_power(&[SICK], Loss::All);
        lab.disk(SICK).set_read_only(true);
        ["storage-1", "storage-2"].iter().for_each(|name| lab.lose_disk(name));
        lab.start_all();
        lab.wait_status("it is named, and copied from", |status| {
            has_problem(status, "storage-0: its disk is failing") && is_whole(status)
        });
        lab.kill(SICK);
        verify(lab, "old");
    });
}

#[test]
fn p1_c_a_failing_disk_is_replaced_in_groups_that_are_moving() {
    with_storage(4, |lab| {
        lab.disk(SICK).fail_syncs(true);
        change(lab, "add", &["storage", "--count=2", "--no-wait"]);
        fill(lab, "new");
        lab.wait_status("it is replaced", |it| warns(it, "disk_kept_failing") && is_whole(it));
    });
}

#[test]
fn p1_c_a_disk_that_has_recovered_gets_only_the_groups_that_no_other_can_take() {
    with_storage(4, |lab| {
        lab.disk(SICK).fail_syncs(true);
        fill(lab, "new");
        lab.wait_status("it is given up on", |status| warns(status, "disk_kept_failing"));
        lab.disk(SICK).fail_syncs(false);
        let is_empty = |it: &Value| it["healthy"] == true && chunks_on(it, SICK) == Some(0);
        lab.wait_status("it is empty", is_empty);

        lab.restart(&leader(lab));
        let leader = leader(lab);
        let rounds = || lab.metric(&leader, r#"keelhaul_keeper_passes_total{task="place"}"#);
        wait_until("the new leader has gone round", || rounds() >= 3.0);
        let status = lab.admin_status();
        assert!(warns(&status, "disk_kept_failing"), "the new leader has forgotten: {status:#}");

        lab.kill("storage-1");
        lab.wait_status("it makes up the third copies", is_whole);
    });
}

#[test]
fn p1_c_a_dead_nodes_groups_do_not_stay_with_a_node_that_has_no_room_for_them() {
    with_storage(4, |lab| {
        // It seems to have room, and copies nothing, until it has been given the groups.
        lab.restart(SICK);
        lab.wait_healthy();
        lab.network().cut(&[SICK], &["storage-1", "storage-2"]);
        lab.kill("storage-3");
        lab.wait_status("groups move", |status| status["moving_groups"].as_u64() > Some(0));
        lab.disk(SICK).set_full(true);
        lab.network().heal();
        lab.wait_status("it is full", |status| has_problem(status, "storage-0: its disk is full"));
        change(lab, "add", &["storage", "--count=2", "--no-wait"]);
        lab.wait_status("the new nodes have taken over", |it| it["under_replicated_chunks"] == 0);
    });
}

#[test]
fn p1_c_a_dead_nodes_groups_do_not_stay_with_a_node_that_cannot_copy_them() {
    with_storage(5, |lab| {
        lab.network().cut(&[SICK], &["storage-1", "storage-2", "storage-3", "storage-4"]);
        lab.kill("storage-4");
        lab.wait_status("it is named", |status| warns(status, "cannot_copy"));
        lab.wait_status("it is replaced", is_whole);
    });
}

#[test]
fn p1_c_what_a_failed_write_left_on_a_node_that_is_cut_off_holds_up_no_move() {
    let builder = Cluster::builder().gateways(1).catalog_shards(1).storage(4);
    Lab::run(builder.set("keeper.grace=1h"), |lab| {
        lab.run(&["mb", "kh://media"]);
        fill(lab, "old");
        lab.wait_healthy();
        let (peers, chunks) = (["storage-1", "storage-2", "storage-3"], "keelhaul_storage_chunks");
        let before = lab.metric(SICK, chunks);
        wait_until("a write has failed on all its other nodes", || {
            lab.network().heal();
            lab.wait_healthy();
            lab.network().partition(&[SICK], &peers);
            lab.network().cut(&["gateway-0"], &peers);
            let mut put = lab.command();
            put.args(["cp", "--timeout=1s"]).arg(lab.dir().join("old/0")).arg("kh://media/failed");
            assert!(put.output().is_ok_and(|output| !output.status.success()));
            lab.metric(SICK, chunks) > before
        });
        // Its sockets would deliver the write to the others after all.
        lab.kill("gateway-0");
        lab.stop_repair();
        peers.iter().for_each(|peer| lab.restart(peer));
        lab.network().heal();
        lab.network().partition(&[SICK], &peers);
        lab.start_all();
        drain(lab, SICK);
        lab.kill(SICK);
        verify(lab, "old");
    });
}

#[test]
fn p1_c_a_keeper_that_reaches_no_storage_node_gives_up_the_lead() {
    with_storage(3, |lab| {
        lab.network().partition(&[&leader(lab)], &["storage-0", "storage-1", "storage-2"]);
        lab.kill(SICK);
        fill(lab, "new");
        lab.start_node(SICK);
        wait_until("it is repaired", || lab.metric(SICK, "keelhaul_storage_chunks") >= 400.0);
    });
}

#[test]
fn p1_h_it_is_not_healthy_while_a_gateway_cannot_reach_a_shard_or_a_storage_node() {
    let builder = Cluster::builder().gateways(2).catalog_shards(2).storage(3);
    Lab::run(builder, |lab| {
        let shard = ["catalog-1-0", "catalog-1-1", "catalog-1-2"];
        let member = format!("shard 0 at {}", lab.node("catalog-0-1").address);
        for (nodes, name) in [(&shard[..], "shard 1"), (&[SICK], SICK), (&["catalog-0-1"], &member)]
        {
            lab.wait_healthy();
            lab.network().partition(&["gateway-1"], nodes);
            lab.wait_status("the gateway is named", |status| {
                has_problem(status, "gateway-1: it cannot reach") && has_problem(status, name)
            });
            lab.network().heal();
        }
        lab.wait_healthy();
    });
}

#[test]
fn p1_h_a_path_that_loses_large_packets_is_reported_before_any_request_has_tried_it() {
    Lab::run(Cluster::builder().gateways(1).catalog_shards(1).storage(3), |lab| {
        for (from, to) in [(SICK, "gateway-0"), ("gateway-0", SICK)] {
            lab.wait_healthy();
            lab.network().cut_large_packets(&[from], &[to]);
            assert_eq!(lab.admin_status()["healthy"], false, "from {from} to {to}");
            lab.wait_status("the path is named", |it| has_problem(it, "cannot reach storage-0"));
            lab.network().heal();
        }
    });
}

#[test]
fn p1_h_it_is_not_healthy_after_an_upload_has_committed_chunks_that_were_lost_before_the_audit() {
    let builder = Cluster::builder().gateways(1).catalog_shards(1).storage(3);
    Lab::run(builder.set("keeper.audit_rate=1"), |lab| {
        let (file, storage) = (lab.dir().join("file"), lab.names("storage"));
        let put = |name: &str| {
            lab.command()
                .arg("cp")
                .arg(&file)
                .arg(format!("kh://media/{name}"))
                .spawn()
                .expect("cp")
        };
        lab.run(&["mb", "kh://media"]);
        // These have no chunk to lose, and make an ordinary pass of the audit slow.
        fs::write(&file, "").expect("a file");
        (0..10).for_each(|n| assert!(put(&n.to_string()).wait().is_ok_and(|it| it.success())));
        lab.wait_healthy();
        lab.names("keeper").iter().for_each(|keeper| lab.terminate(keeper));

        lab.network().cut(&["gateway-0"], &["catalog-0-0", "catalog-0-1", "catalog-0-2"]);
        fs::write(&file, random_bytes(1, 300_000)).expect("a file");
        let mut late = put("late");
        wait_until("it is sealed", || lab.metric(SICK, "keelhaul_storage_chunks") > 0.0);
        std::thread::scope(|scope| {
            storage.iter().for_each(|name| _ = scope.spawn(|| lab.lose_disk(name)));
        });
        std::thread::scope(|scope| {
            storage.iter().for_each(|name| _ = scope.spawn(|| lab.start_node(name)));
        });
        lab.names("keeper").iter().for_each(|keeper| lab.start_node(keeper));
        let audits = |name: &String| lab.metric(name, "keelhaul_keeper_audits_total");
        wait_until("a pass has ended", || {
            lab.names("keeper").iter().map(audits).sum::<f64>() > 0.0
        });
        lab.network().heal();

        // On a slow machine the commit is given up, and the client sends the bytes again.
        let is_saved = late.wait().is_ok_and(|status| status.success());
        let status = lab.wait_status("there is a verdict", |it| {
            it["healthy"] == true || it["lost_chunks"].as_u64() > Some(0)
        });
        if is_saved && status["healthy"] == true {
            lab.run(&["cat", "kh://media/late"]);
        }
    });
}

#[test]
fn p1_h_nothing_moves_to_a_shard_or_a_storage_node_that_the_gateways_cannot_reach() {
    let builder = Cluster::builder().gateways(1).catalog_shards(2).storage(4);
    Lab::run(builder, |lab| {
        // The lab can cut off only the nodes that it began with, so these are emptied and taken back.
        let file = lab.dir().join("topology.toml");
        let whole = fs::read(&file).expect("the topology");
        lab.run(&["mb", "kh://media"]);
        ["shard-1", SICK].iter().for_each(|part| change(lab, "drain", &[part]));
        fill(lab, "old");
        let new = ["catalog-1-0", "catalog-1-1", "catalog-1-2", SICK];
        lab.network().partition(&["gateway-0"], &new);
        fs::write(&file, whole).expect("the topology");
        let dir = lab.dir().to_string_lossy();
        lab.run(&["generate", &file.to_string_lossy(), &dir]);
        // A link that was open takes a moment to be found dead.
        lab.restart("gateway-0");
        lab.run(&["admin", "apply", &dir, "--no-wait"]);

        let leader = leader(lab);
        for task in ["place", "reshard"] {
            let metric = format!(r#"keelhaul_keeper_passes_total{{task="{task}"}}"#);
            let first = lab.metric(&leader, &metric);
            wait_until("the keeper has gone round", || lab.metric(&leader, &metric) > first + 3.0);
        }
        let status = lab.admin_status();
        assert!(status["changes"].to_string().contains("shard 1 has no keys yet"), "{status:#}");
        assert_eq!(chunks_on(&status, SICK), Some(0), "{status:#}");
        lab.network().heal();
        change(lab, "apply", &[]);
    });
}

#[test]
fn what_failed_writes_leave_on_a_cut_off_node_is_not_counted_as_short() {
    let builder = Cluster::builder().gateways(1).catalog_shards(1).storage(3);
    Lab::run(builder.set("keeper.grace=1h"), |lab| {
        lab.run(&["mb", "kh://media"]);
        fill(lab, "old");
        lab.wait_healthy();
        let chunks = || lab.metric(SICK, "keelhaul_storage_chunks");
        let (before, peers) = (chunks(), ["storage-1", "storage-2"]);
        lab.network().partition(&[SICK], &peers);
        peers.iter().for_each(|peer| lab.disk(peer).set_read_only(true));
        let put = lab.command().arg("cp").arg(lab.dir().join("old/0")).arg("kh://media/a").job();
        wait_until("one copy is sealed", || chunks() > before);
        drop(put);
        lab.restart("gateway-0");
        peers.iter().for_each(|peer| lab.disk(peer).set_read_only(false));
        lab.wait_status("no saved chunk is short", |it| is_whole(it) && it["healthy"] == false);
    });
}

#[test]
fn replaced_versions_are_freed_though_no_disk_has_a_free_block() {
    let builder = Cluster::builder().gateways(1).catalog_shards(1).storage(3);
    Lab::run(builder.set("keeper.grace=1s"), |lab| {
        lab.run(&["mb", "kh://media"]);
        fill(lab, "old");
        lab.wait_healthy();
        lab.names("keeper").iter().for_each(|keeper| lab.kill(keeper));
        lab.run(&["cp", "-r", &lab.dir().join("old").to_string_lossy(), "kh://media/old/"]);
        lab.names("storage").iter().for_each(|node| lab.disk(node).set_full(true));
        lab.start_down_nodes();
        lab.wait_status("one version of each is left", |status| status["bytes"] == 200 * 5000);
        verify(lab, "old");
    });
}
