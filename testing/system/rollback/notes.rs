//! No write is confirmed until two failure domains have its note, and a shard that starts hears them.

use std::fs;
use std::path::Path;
use std::time::Duration;

use keelhaul_client::{DeleteOptions, ErrorKind};
use keelhaul_lab::farm::connect;
use keelhaul_lab::folders::{change_folders, exchange};
use keelhaul_lab::harness::{BUCKET, Harness, has_problem};
use keelhaul_lab::{Cluster, Lab, wait_until};
use serde_json::Value;

use crate::by_hand::Deployment;
use crate::scene::{
    NAMES, OTHER, PATIENCE, REFUSAL, ROOT, chunk_copies, confirmed, copy_while_paused, dir,
    exchange_folders, expect_all, expect_no_denial, expect_stop, found, kill,
    restart_on_other_folders, save, serves, set_a_copy_aside, stops, succeeds, with_shards,
};

/// Has one object, and a copy of its only shard. Only the shard and the gateway still run.
fn without_storage() -> Harness {
    let cluster = Harness::start(with_shards(1));
    cluster.fill("kept", 1);
    cluster.stop_repair();
    set_a_copy_aside(&cluster, 0);
    kill(&cluster, &cluster.names("storage"));
    cluster
}

/// `send` takes a timeout in seconds, and says whether its write was confirmed.
fn confirm_with_the_second_domain(cluster: &Harness, send: impl Fn(u64) -> bool) {
    // The gateway forgets the first attempt, so a resend must get its own proof.
    cluster.restart("gateway-0");
    cluster.launch(&["storage-1"]);
    assert!(!send(4), "it is confirmed, and only one domain has its note");
    cluster.launch(&["storage-2"]);
    assert!(send(60));
}

#[test]
fn p1_h_a_delete_is_unknown_until_two_domains_have_its_note() {
    let cluster = without_storage();
    let key = cluster.runtime.block_on(cluster.client.new_key()).unwrap();
    let delete = |seconds| {
        let client = cluster.client.with_timeout(Duration::from_secs(seconds));
        let options = DeleteOptions { key: Some(key.clone()), ..Default::default() };
        cluster.runtime.block_on(client.delete(BUCKET, "kept/0", options))
    };
    let is_gone = || {
        let head = cluster.runtime.block_on(cluster.client.head(BUCKET, "kept/0", None));
        head.is_err_and(|error| error.kind() == ErrorKind::NotFound)
    };
    let error = delete(3).expect_err("a delete is confirmed, and no disk has its note");
    assert!(error.is_outcome_unknown() || !is_gone(), "it has taken effect, and was told {error}");
    confirm_with_the_second_domain(&cluster, |seconds| {
        delete(seconds).is_ok_and(|it| it.is_some())
    });
    restart_on_other_folders(&cluster, 0);
    assert!(stops(&cluster, 0) || is_gone(), "a deleted object is back");
}

#[test]
fn p1_h_a_revocation_is_in_force_but_unconfirmed_until_two_domains_have_its_note() {
    let cluster = without_storage();
    let token = cluster.run(&["token", dir(&cluster), "--grant=all:*"]);
    let revoke = |seconds| {
        succeeds(&cluster, &["admin", "revoke", token.trim(), &format!("--timeout={seconds}s")])
    };
    let is_refused = || {
        cluster.runtime.block_on(async {
            let (holder, _) = connect(&cluster, |it| it.token = token.trim().into());
            holder.ready().await.is_err_and(|error| error.kind() == ErrorKind::Unauthenticated)
        })
    };
    wait_until("the token is refused", || {
        assert!(!revoke(3), "a revocation is confirmed, and no disk has its note");
        is_refused()
    });
    confirm_with_the_second_domain(&cluster, revoke);
    restart_on_other_folders(&cluster, 0);
    assert!(stops(&cluster, 0) || is_refused(), "a revoked token works again");
}

#[test]
fn p1_h_an_old_copy_does_not_crowd_out_the_notes_that_it_lacks_while_no_keeper_runs() {
    let cluster = Harness::start(with_shards(1));
    cluster.stop_repair();
    set_a_copy_aside(&cluster, 0);
    ["kh://one", "kh://two", "kh://lost"].iter().for_each(|it| drop(cluster.run(&["mb", it])));
    cluster.kill("gateway-0");
    change_folders(&cluster, 0, exchange);
    cluster.launch(&["gateway-0"]);
    // Each is sent to another leader.
    for number in 0..4 {
        change_folders(&cluster, 0, |_| {});
        let make = ["mb", &format!("kh://later-{number}"), "--timeout=2s"];
        assert!(!succeeds(&cluster, &make), "the old copy has outlasted the notes that it lacks");
    }
    cluster.launch(&["keeper-0"]);
    expect_stop(&cluster, 0);
}

/// Saves objects while no keeper runs, kills every node, and leaves a shard on a copy from before.
/// Gives the storage nodes whose notes have changed meanwhile.
fn lose_writes_and_kill_all(cluster: &Harness, shard: u32) -> Vec<String> {
    cluster.stop_repair();
    set_a_copy_aside(cluster, shard);
    let notes = |it: &Path| ["notes-0", "notes-1"].map(|name| fs::read(it.join(name)).unwrap());
    let storage = cluster.nodes().into_iter().filter(|node| node.role == "storage");
    let before = Vec::from_iter(storage.map(|node| (notes(&node.data_dir), node)));
    cluster.fill("lost", 40);
    cluster.kill_all();
    exchange_folders(cluster, shard);
    let changed = before.into_iter().filter(|(old, node)| notes(&node.data_dir) != *old);
    changed.map(|(_, node)| node.name).collect()
}

fn expect_wait_for(cluster: &Cluster, node: &str) {
    cluster.wait_status("the wait is named", |status| has_problem(status, "catalog open"));
    assert!(has_problem(&cluster.admin_status(), node));
}

#[test]
fn p1_h_a_shard_that_starts_hears_the_storage_nodes_before_it_serves() {
    let cluster = Harness::start(with_shards(1));
    lose_writes_and_kill_all(&cluster, 0);
    cluster.launch(&[&ROOT[..], &["gateway-0"]].concat());
    expect_no_denial(&cluster, "lost");
    expect_wait_for(&cluster, "storage-0");
    cluster.launch(&["storage-0"]);
    expect_stop(&cluster, 0);
}

#[test]
fn p1_h_a_storage_node_that_has_lost_its_disk_does_not_count_as_heard() {
    let cluster = Harness::start(with_shards(1));
    lose_writes_and_kill_all(&cluster, 0);
    let empty = ["storage-0", "storage-1"];
    empty.iter().for_each(|node| cluster.wipe(node));
    cluster.launch(&[&ROOT[..], &empty, &["gateway-0"]].concat());
    expect_no_denial(&cluster, "lost");
    cluster.launch(&["storage-2"]);
    expect_stop(&cluster, 0);
}

#[test]
fn p1_h_a_gateway_that_has_confirmed_nothing_gets_no_old_answer_when_a_shard_restarts() {
    let cluster = Harness::start(with_shards(1));
    lose_writes_and_kill_all(&cluster, 0);
    exchange_folders(&cluster, 0);
    cluster.launch(&[&ROOT[..], &["storage-0", "storage-1", "storage-2", "gateway-0"]].concat());
    cluster.run(&["stat", "kh://media/lost/0"]);
    change_folders(&cluster, 0, exchange);
    expect_no_denial(&cluster, "lost");
    expect_stop(&cluster, 0);
}

#[test]
fn p1_h_nothing_is_collected_by_an_old_copy_while_the_nodes_that_have_its_notes_are_down() {
    let builder = Cluster::builder().catalog_shards(2).storage(6).set("keeper.abandon_after=2s");
    let cluster = Harness::start(builder.set("keeper.dead_after=1h"));
    let witnesses = lose_writes_and_kill_all(&cluster, 1);
    // The notes may be on all of them. It is then noticed at once.
    let absent = &witnesses[..witnesses.len().min(5)];
    let mut others = cluster.nodes();
    others.retain(|node| !absent.contains(&node.name));
    cluster.launch(&Vec::from_iter(others.into_iter().map(|node| node.name)));
    let copies = chunk_copies(&cluster);
    // Twice is long enough for an orphan to be noted, to have its time, and to be deleted.
    (0..2).for_each(|_| expect_no_denial(&cluster, "lost"));
    assert!(chunk_copies(&cluster) >= copies, "the bytes of saved objects are deleted");

    cluster.start_down_nodes();
    expect_stop(&cluster, 1);
    change_folders(&cluster, 1, exchange);
    cluster.verify();
}

/// Saves objects whose notes only three storage nodes of seven have. Those are then down, and the
/// second shard is on a copy from before. Gives those three.
fn lose_writes_and_their_witnesses(cluster: &Harness) -> [&'static str; 3] {
    let (witnesses, others) =
        (["storage-0", "storage-1", "storage-2"], &cluster.names("storage")[3..]);
    cluster.stop_repair();
    kill(cluster, others);
    copy_while_paused(cluster, &OTHER);
    ["first", "second", "saved"].iter().for_each(|prefix| save(cluster, prefix));
    kill(cluster, &[&witnesses[..], &OTHER, &["gateway-0"]].concat());
    exchange_folders(cluster, 1);
    cluster.launch(others);
    cluster.launch(&[&OTHER[..], &["gateway-0", "keeper-0"]].concat());
    witnesses
}

fn seven_nodes() -> Harness {
    Harness::start(Cluster::builder().catalog_shards(2).storage(7).set("keeper.dead_after=1h"))
}

#[test]
fn p1_h_an_old_shard_waits_while_its_witnesses_are_down() {
    let cluster = seven_nodes();
    let witnesses = lose_writes_and_their_witnesses(&cluster);
    (0..2).for_each(|_| expect_no_denial(&cluster, "saved"));
    expect_wait_for(&cluster, witnesses[0]);
    cluster.launch(&witnesses);
    expect_stop(&cluster, 1);
}

#[test]
fn p1_h_one_loss_needs_one_recovery_though_its_witnesses_return_later() {
    let cluster = seven_nodes();
    (0..2).for_each(|_| drop(cluster.run(&["admin", "resume-collection"])));
    let witnesses = lose_writes_and_their_witnesses(&cluster);
    let deployment = Deployment::of(&cluster);
    assert!(deployment.refusal(&[]).contains("--abandon"));
    // Two return with their notes once the salvage is made, and the third after the recovery.
    let last = &witnesses[..1];
    deployment.recover(&["--abandon", &witnesses.join(",")], last);
    cluster.renew_token();
    save(&cluster, "later");

    cluster.launch(last);
    save(&cluster, "later");
    deployment.install(last);
    cluster.start_all();
    cluster.wait_healthy();
    cluster.restart_all();
    save(&cluster, "last");
    expect_all(&cluster, "later");
}

#[test]
fn p1_h_a_shard_starts_with_one_domain_dead_and_with_more_once_they_are_declared_gone() {
    let cluster = Harness::start(Cluster::builder().storage(5).set("keeper.dead_after=1h"));
    let restart_without = |node| {
        cluster.stop_repair();
        cluster.kill(node);
        change_folders(&cluster, 0, |_| {});
        cluster.launch(&["keeper-0"]);
    };
    let collects = || cluster.keeper_metric(r#"passes_total{task="sweep"}"#) > 0.0;
    restart_without("storage-0");
    wait_until("it collects with one node dead", collects);
    restart_without("storage-1");
    expect_wait_for(&cluster, "storage-1");
    assert!(!serves(&cluster) && !collects());
    let config = format!("{}/nodes/{}/config.toml", dir(&cluster), ROOT[0]);
    cluster.run(&["catalog", "open", "--config", &config, "--without", "storage-1"]);
    wait_until("it collects once the second is written off", collects);
}

#[test]
fn cluster_up_names_the_empty_nodes_that_the_root_waits_for_and_leaves_all_running() {
    let cluster = Harness::start(with_shards(1));
    cluster.kill_all();
    ["storage-0", "storage-1"].iter().for_each(|node| cluster.wipe(node));
    let up = cluster.command().args(["cluster", "up", dir(&cluster), "--detach"]).output().unwrap();
    let said = String::from_utf8_lossy(&up.stderr);
    assert!(said.contains("catalog open --without storage-0,storage-1"), "{said}");
    let config = format!("{}/nodes/{}/config.toml", dir(&cluster), ROOT[0]);
    cluster.run(&["catalog", "open", "--config", &config, "--without", "storage-0,storage-1"]);
    wait_until("it serves", || serves(&cluster));
}

#[test]
fn p1_h_the_status_warns_of_a_tail_that_came_late_until_an_operator_clears_that() {
    let cluster = Harness::start(with_shards(1).set("catalog.election_timeout=2s"));
    cluster.stop_repair();
    cluster.run(&["mb", "kh://confirmed"]);
    let mut members = ROOT;
    members.sort_by_key(|it| cluster.metric(it, "keelhaul_catalog_is_leader") == 1.0);
    let notes = ["notes-0", "notes-1"].map(|it| cluster.node("storage-2").data_dir.join(it));
    let is_noted = |file| fs::read(file).unwrap().windows(8).any(|it| it == b"doubtful");
    // Only the leader and one storage node get the write.
    ["storage-0", "storage-1", members[0], members[1]].iter().for_each(|it| cluster.pause(it));
    let client = cluster.client.clone();
    let write = cluster.runtime.spawn(async move { client.create_bucket("doubtful").await });
    wait_until("its note has left", || notes.iter().any(is_noted));
    write.abort();
    cluster.kill_all();
    cluster.wipe(members[2]);
    cluster.launch(&[&ROOT[..], &["storage-0", "storage-1", "gateway-0"]].concat());
    wait_until("it opens without the third node", || serves(&cluster));

    let doubt = |status: &Value| {
        let mut warnings = status["warnings"].as_array().into_iter().flatten();
        warnings.find(|it| it["kind"] == "writes_in_doubt").cloned()
    };
    cluster.start_down_nodes();
    let status = cluster.wait_status("it warns", |it| it["healthy"] == true && doubt(it).is_some());
    assert_eq!(doubt(&status).unwrap()["node"], "storage-2");
    cluster.run(&["admin", "resume-collection"]);
    cluster.wait_status("it is cleared", |it| it["healthy"] == true && doubt(it).is_none());
}

#[test]
fn p1_h_writes_are_confirmed_though_every_storage_node_takes_seconds_to_sync_a_note() {
    Lab::run(with_shards(1).gateways(1), |lab| {
        let set_delay = |it| lab.names("storage").iter().for_each(|n| lab.disk(n).set_delay(it));
        lab.run(&["mb", "kh://first"]);
        set_delay(Duration::from_secs(2));
        lab.run(&["mb", "kh://second", "--timeout=120s"]);
        set_delay(Duration::ZERO);
    });
}

/// The shard was added, as were the storage nodes beyond `first`.
fn serves_without_the_root(first: usize, added: usize, down: &[&str]) {
    let cluster = Harness::start(Cluster::builder().catalog_shards(1).storage(first));
    for _ in 0..added {
        cluster.run(&["cluster", "add", dir(&cluster), "storage", "--no-wait"]);
    }
    cluster.run(&["cluster", "add", dir(&cluster), "shard"]);
    cluster.fill("saved", NAMES);
    kill(&cluster, &[&ROOT, down].concat());
    // About half of the names are the root's. This outlasts the lease of a gateway that is alone.
    let (client, runtime) = (&cluster.client, &cluster.runtime);
    let (served, denials) = runtime.block_on(found(client, "saved", 2 * REFUSAL));
    assert!(served > 0 && denials == 0, "{served} names are served, and {denials} denied");
    let round_trip = |number: usize| {
        Box::pin(async move {
            let (client, name) = (client.with_timeout(PATIENCE), format!("later/{number}"));
            client.put(BUCKET, &name, bytes::Bytes::from("bytes"), Default::default()).await?;
            client.head(BUCKET, &name, None).await
        })
    };
    let first = runtime.block_on(futures::future::select_ok((0..NAMES).map(round_trip)));
    first.map(drop).expect("no name takes a write");
    assert!(runtime.block_on(confirmed(client, "saved", REFUSAL)) >= served);
}

#[test]
fn p4_a_a_shard_that_was_added_serves_without_the_root_and_one_failure_domain() {
    serves_without_the_root(3, 0, &["storage-0"]);
}

#[test]
fn p4_a_a_shard_that_was_added_serves_without_the_root_and_two_of_five_failure_domains() {
    serves_without_the_root(5, 0, &["storage-1", "storage-2"]);
}

#[test]
fn p4_a_a_shard_that_was_added_serves_without_the_root_and_two_of_the_first_three_domains() {
    serves_without_the_root(3, 2, &["storage-1", "storage-2"]);
}

#[test]
fn p1_h_a_gateway_that_hears_neither_the_root_nor_half_of_the_storage_nodes_stops_serving() {
    let cluster = Harness::start(with_shards(2));
    save(&cluster, "kept");
    let ask = || cluster.runtime.block_on(found(&cluster.client, "kept", Duration::from_secs(2)));
    expect_all(&cluster, "kept");
    kill(&cluster, &ROOT);
    kill(&cluster, &["storage-0", "storage-1"]);
    // The other shard could go on answering.
    std::thread::sleep(Duration::from_secs(10));
    assert_eq!(ask(), (0, 0));
    cluster.start_node("storage-1");
    wait_until("it serves the other shard's names", || ask().0 > 0);
}
