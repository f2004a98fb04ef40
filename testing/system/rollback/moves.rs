//! A shard loses a part of the move of a key range, or all of it.

use std::fs;
use std::time::Duration;

use keelhaul_catalog::Step;
use keelhaul_lab::folders::{change_folders, copy_aside, exchange, lose_archive};
use keelhaul_lab::harness::{Harness, has_problem};
use keelhaul_lab::{StartJob, wait_until};

use crate::by_hand::Deployment;
use crate::scene::{
    OTHER, REFUSAL, ROOT, confirmed, connect, dir, exchange_folders, expect_all, expect_stop,
    found, keeper_config, kill, override_shard, recover_if_stopped, restart_on_other_folders, save,
    serves, set_a_copy_aside, succeeds, wait_settled, with_shards,
};

/// Has one more shard added and its move planned. The test is then the only mover.
fn about_to_move(shards: usize) -> (Harness, tempfile::TempDir) {
    let points = tempfile::tempdir().unwrap();
    let builder = with_shards(shards).env("KEELHAUL_CRASH_POINTS", points.path().to_str().unwrap());
    let cluster = Harness::start(builder);
    cluster.fill("earlier", 40);
    cluster.kill("keeper-1");
    fs::write(points.path().join("Planned"), "").unwrap();
    cluster.excuse_exit("keeper-0");
    cluster.run(&["cluster", "add", dir(&cluster), "shard", "--no-wait"]);
    assert!(cluster.node("keeper-1").pid.is_none());
    wait_until("the move is planned", || !points.path().join("Planned").exists());
    cluster.wait_stopped("keeper-0");
    (cluster, points)
}

fn move_until(cluster: &Harness, last: Step) {
    let (_node, catalog) = connect(cluster, keeper_config(cluster));
    wait_until("the move has got so far", || {
        cluster.runtime.block_on(catalog.moves().advance()).is_ok_and(|step| step == Some(last))
    });
}

/// Gives a member time to get all that the others have, and kills it.
fn leave_behind(cluster: &Harness, members: [&str; 3]) {
    let applied = |member| cluster.metric(member, "keelhaul_catalog_applied_entries");
    let latest = members.map(applied).into_iter().fold(0.0, f64::max);
    wait_until("it has caught up", || applied(members[0]) >= latest);
    cluster.kill(members[0]);
}

/// Overrides a shard, and recovers the cluster if that stops it. No object may be missing then.
fn override_and_go_on(cluster: &Harness, shard: u32) {
    override_shard(cluster, [ROOT, OTHER][shard as usize]);
    cluster.start_down_nodes();
    recover_if_stopped(cluster, shard);
    go_on(cluster);
}

/// All that was saved is there, and later writes are too once the keys are where they belong.
fn go_on(cluster: &Harness) {
    cluster.verify();
    cluster.fill("later", 100);
    cluster.start_all();
    wait_settled(cluster);
    cluster.restart("gateway-0");
    cluster.verify();
}

#[test]
fn p1_h_a_destination_that_has_forgotten_the_end_of_a_move_gets_the_range_again() {
    let (cluster, _points) = about_to_move(1);
    move_until(&cluster, Step::Frozen);
    leave_behind(&cluster, OTHER);
    move_until(&cluster, Step::Finished);
    override_and_go_on(&cluster, 1);
}

#[test]
fn p1_h_the_status_names_a_destination_that_has_forgotten_the_end_of_a_move() {
    let (cluster, _points) = about_to_move(1);
    move_until(&cluster, Step::Frozen);
    change_folders(&cluster, 1, copy_aside);
    move_until(&cluster, Step::Published);
    cluster.fill("lost", 40);
    cluster.delete("lost");
    change_folders(&cluster, 1, exchange);
    cluster.launch(&["keeper-0"]);
    assert!(has_problem(&expect_stop(&cluster, 1), "keelhaul recover"), "the way out is not named");
    cluster.recover(&[]);
    go_on(&cluster);
}

#[test]
fn p1_h_a_destination_on_a_copy_from_before_it_had_keys_takes_those_names_once_it_is_recovered() {
    let (cluster, _points) = about_to_move(1);
    change_folders(&cluster, 1, copy_aside);
    move_until(&cluster, Step::Finished);
    change_folders(&cluster, 1, exchange);
    override_shard(&cluster, OTHER);
    cluster.launch(&["keeper-0"]);
    expect_stop(&cluster, 1);
    lose_archive(&cluster);
    let plan = cluster.recover(&[]);
    assert!(plan.contains("shard 1") && plan.contains("lacks"), "{plan}");
    save(&cluster, "new");
    wait_settled(&cluster);
    expect_all(&cluster, "new");
}

#[test]
fn p1_h_keys_that_have_moved_to_a_shard_that_the_root_has_forgotten_are_not_lost() {
    let cluster = Harness::start(with_shards(2));
    cluster.fill("earlier", 40);
    leave_behind(&cluster, ROOT);
    cluster.run(&["cluster", "add", dir(&cluster), "shard", "--no-wait"]);
    assert!(cluster.node(ROOT[0]).pid.is_none());
    let (_node, catalog) = connect(&cluster, keeper_config(&cluster));
    wait_until("the keeper has moved keys", || {
        let map = cluster.runtime.block_on(catalog.refresh_map());
        map.is_ok_and(|map| map.ranges.len() >= 3 && map.range_move.is_none())
    });
    cluster.stop_repair();
    override_and_go_on(&cluster, 0);
}

#[test]
fn p1_h_a_root_that_has_forgotten_the_end_of_a_move_does_not_take_the_range_back() {
    let (cluster, _points) = about_to_move(1);
    move_until(&cluster, Step::Marked);
    leave_behind(&cluster, ROOT);
    move_until(&cluster, Step::Finished);
    override_and_go_on(&cluster, 0);
}

#[test]
fn p1_h_a_move_whose_source_has_lost_writes_takes_along_all_the_later_ones() {
    let (cluster, _points) = about_to_move(1);
    move_until(&cluster, Step::Marked);
    leave_behind(&cluster, ROOT);
    cluster.fill("lost", 16);
    cluster.delete("lost");
    move_until(&cluster, Step::Frozen);
    override_and_go_on(&cluster, 0);
}

#[test]
fn p1_h_a_source_that_has_forgotten_the_end_of_a_move_does_not_serve_the_keys_that_left() {
    let (cluster, _points) = about_to_move(2);
    move_until(&cluster, Step::Frozen);
    leave_behind(&cluster, OTHER);
    move_until(&cluster, Step::Finished);
    replace_the_keys_that_left(&cluster);
    override_and_go_on(&cluster, 1);
}

/// Their old records, if they came back, would have other bytes. The source, shard 1, is down for it.
fn replace_the_keys_that_left(cluster: &Harness) {
    kill(cluster, &OTHER);
    let client = cluster.client.with_timeout(Duration::from_secs(2));
    let replace = async |number: u64| {
        let (name, body) = (format!("earlier/{number}"), keelhaul_lab::random_bytes(number, 10));
        let put = client.put("media", &name, body, Default::default()).await;
        put.map(|_| cluster.record(&name, number, 10)).is_ok()
    };
    let replaced = cluster.runtime.block_on(futures::future::join_all((0..40).map(replace)));
    assert!(replaced.contains(&true));
    // The attempts that failed end with it.
    cluster.restart("gateway-0");
}

#[test]
fn p1_h_a_source_that_has_forgotten_a_whole_move_does_not_take_the_range_back() {
    let (cluster, _points) = about_to_move(2);
    leave_behind(&cluster, OTHER);
    move_until(&cluster, Step::Finished);
    override_and_go_on(&cluster, 1);
}

#[test]
fn p1_h_the_keys_of_a_shard_that_has_left_outlive_an_override_of_the_root() {
    let (cluster, points) = about_to_move(1);
    move_until(&cluster, Step::Finished);
    fs::write(points.path().join("Frozen"), "").unwrap();
    cluster.launch(&["keeper-0"]);
    cluster.excuse_exit("keeper-0");
    let mut removal = cluster.command();
    let mut removal = removal.args(["cluster", "remove", dir(&cluster), "shard-1"]).job();
    wait_until("the range is frozen", || !points.path().join("Frozen").exists());
    cluster.wait_stopped("keeper-0");
    removal.kill().unwrap();
    removal.wait().unwrap();
    move_until(&cluster, Step::Finished);
    leave_behind(&cluster, ROOT);

    cluster.launch(&["keeper-0"]);
    let (_node, catalog) = connect(&cluster, keeper_config(&cluster));
    let shards = || cluster.runtime.block_on(catalog.refresh_map()).map(|map| map.shards.len());
    wait_until("the shard is off the map", || shards().is_ok_and(|count| count == 1));
    override_and_go_on(&cluster, 0);
}

#[test]
fn p1_h_a_source_on_a_copy_from_before_a_move_confirms_no_put_that_cannot_be_read() {
    let (cluster, _points) = about_to_move(2);
    save(&cluster, "stale");
    change_folders(&cluster, 1, copy_aside);
    // It keeps its map from before the move, and cannot get another.
    cluster.pause("gateway-0");
    move_until(&cluster, Step::Finished);
    change_folders(&cluster, 1, exchange);
    override_shard(&cluster, OTHER);
    kill(&cluster, &ROOT);
    cluster.resume("gateway-0");
    let (client, runtime) = (&cluster.client, &cluster.runtime);
    let (puts, reads) = (confirmed(client, "new", REFUSAL), found(client, "stale", REFUSAL));
    let served = runtime.block_on(futures::future::join(puts, reads));
    assert_eq!(served, (0, (0, 0)), "the source serves by a map from before the move");

    cluster.start_down_nodes();
    expect_stop(&cluster, 1);
    change_folders(&cluster, 1, exchange);
    go_on(&cluster);
}

#[test]
fn p1_h_a_source_on_a_copy_from_before_a_move_that_is_under_way_loses_nothing() {
    let (cluster, _points) = about_to_move(2);
    set_a_copy_aside(&cluster, 1);
    move_until(&cluster, Step::Activated);
    change_folders(&cluster, 1, exchange);
    override_and_go_on(&cluster, 1);
}

/// Has a shard more than when copies of the others were set aside.
fn grown_since_the_copies(shards: u32) -> Harness {
    let cluster = Harness::start(with_shards(shards as usize));
    cluster.fill("earlier", 40);
    (0..shards).for_each(|shard| set_a_copy_aside(&cluster, shard));
    cluster.run(&["cluster", "add", dir(&cluster), "shard"]);
    cluster
}

#[test]
fn p1_h_a_source_on_a_copy_from_before_a_move_loses_nothing_once_it_is_recovered() {
    let cluster = grown_since_the_copies(2);
    change_folders(&cluster, 1, exchange);
    expect_stop(&cluster, 1);
    cluster.recover(&[]);
    go_on(&cluster);
}

#[test]
fn p1_h_an_old_source_does_not_go_by_a_root_that_is_as_old() {
    let cluster = grown_since_the_copies(2);
    cluster.stop_repair();
    cluster.kill("gateway-0");
    (0..2).for_each(|shard| change_folders(&cluster, shard, exchange));
    override_shard(&cluster, OTHER);
    cluster.launch(&["gateway-0"]);
    expect_stop(&cluster, 0);

    restart_on_other_folders(&cluster, 0);
    expect_stop(&cluster, 1);
    cluster.recover(&[]);
    go_on(&cluster);
}

#[test]
fn p1_h_a_root_from_before_a_move_stays_stopped_until_its_latest_folders_are_back() {
    let cluster = grown_since_the_copies(1);
    restart_on_other_folders(&cluster, 0);
    cluster.stop_repair();
    override_shard(&cluster, ROOT);
    expect_stop(&cluster, 0);
    cluster.launch(&["keeper-0"]);
    assert!(!succeeds(&cluster, &["admin", "resume-collection", "--timeout=2s"]));
    expect_stop(&cluster, 0);

    restart_on_other_folders(&cluster, 0);
    go_on(&cluster);
}

/// The shard that was added is gone for good, and the others are on their copies.
fn give_the_move_up(shards: u32) {
    let cluster = grown_since_the_copies(shards);
    cluster.kill_all();
    (0..shards).for_each(|shard| exchange_folders(&cluster, shard));
    let (added, others): (Vec<_>, Vec<_>) = (cluster.nodes().into_iter().map(|node| node.name))
        .partition(|name| name.starts_with(&format!("catalog-{shards}-")));
    cluster.launch(&others);
    expect_stop(&cluster, 0);
    let deployment = Deployment::of(&cluster);
    assert!(deployment.refusal(&[]).contains("--abandon"), "the added shard is forgotten");
    added.iter().for_each(|member| cluster.wipe(member));
    deployment.recover(&[&format!("--abandon=shard-{shards}")], &[]);
    go_on(&cluster.with_new_client());
}

#[test]
fn p1_h_a_root_from_before_a_move_is_recovered_without_the_destination_only_if_that_is_given_up() {
    give_the_move_up(1);
}

#[test]
fn p1_h_a_source_on_a_copy_from_before_a_move_serves_all_its_keys_once_that_is_given_up() {
    give_the_move_up(2);
}

#[test]
fn p1_h_a_move_and_an_override_of_the_root_wait_for_two_failure_domains() {
    let (cluster, _points) = about_to_move(1);
    let absent = &cluster.names("storage")[1..];
    kill(&cluster, absent);
    cluster.launch(&["keeper-0"]);
    let (_node, catalog) = connect(&cluster, keeper_config(&cluster));
    let ranges = || cluster.runtime.block_on(catalog.refresh_map()).map(|map| map.ranges.len());
    wait_until("the keeper has failed to move keys", || {
        assert_ne!(ranges(), Ok(2), "keys have moved, and only one domain knows");
        cluster.keeper_metric(r#"failures_total{task="reshard"}"#) >= 1.0
    });
    cluster.stop_repair();
    leave_behind(&cluster, ROOT);
    override_shard(&cluster, ROOT);
    cluster.launch(&["keeper-0"]);
    cluster.wait_status("the wait is named", |it| has_problem(it, "catalog open"));

    cluster.launch(&[&absent[0]]);
    wait_until("it serves", || serves(&cluster));
    wait_until("the keys have moved", || ranges() == Ok(2));
    cluster.verify();
}
