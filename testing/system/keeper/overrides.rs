//! Overrides that lose a part of a range's move, or an earlier override.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all, select_ok, try_join_all};
use keelhaul_catalog::transport::remote::lineage::Lineage;
use keelhaul_catalog::transport::{AttemptContext, Query, Remote, ShardSet};
use keelhaul_catalog::{Catalog, Options, Step};
use keelhaul_lab::harness::{Harness, has_problem};
use keelhaul_lab::{Cluster, wait_until};
use keelhaul_model::ShardId;
use keelhaul_model::chunk::Recollection;
use keelhaul_node::{Node, Role};

use crate::eras::{BUCKET, new_key, put};
use crate::late_commits::client_at;
use crate::losses::{copy_disk, put_back};
use crate::mistakes::{change_folders, exchange, set_a_copy_aside};

const ROOT: [&str; 3] = ["catalog-0-0", "catalog-0-1", "catalog-0-2"];
/// The member of the root whose disk is left.
const SURVIVOR: &str = ROOT[0];

const OTHER: [&str; 3] = ["catalog-1-0", "catalog-1-1", "catalog-1-2"];

/// Leaves a shard with only what the first of its members has.
fn override_shard(cluster: &Harness, members: [&str; 3]) {
    members.iter().for_each(|member| cluster.kill(member));
    members[1..].iter().for_each(|member| cluster.wipe(member));
    members.iter().for_each(|member| cluster.start_node(member));
    wait_until("the override has taken effect", || {
        fs::write(cluster.node(members[1]).data_dir.join("proceed-without-proof"), "").ok();
        members.iter().all(|member| cluster.node(member).is_ready())
    });
}

fn wait_until_root_serves(cluster: &Harness) {
    wait_until("the root serves", || {
        cluster.command().args(["ls", "--timeout=2s"]).output().unwrap().status.success()
    });
}

fn kill_keepers(cluster: &Harness) {
    cluster.names("keeper").iter().for_each(|keeper| cluster.kill(keeper));
}

/// Gives the catalog as a keeper sees it, and the connections of a gateway that does nothing by itself.
fn connect(cluster: &Harness) -> (Node, Catalog, Remote) {
    let config = cluster.dir().join("nodes/keeper-0/config.toml");
    cluster.runtime.block_on(async {
        let keeper: keelhaul_keeper::Config = keelhaul_node::config::load(&config, &[]).unwrap();
        let node = keelhaul_node::Config { metrics: None, ..keeper.node };
        let node = Node::start(&node, Role::Keeper).await.unwrap();
        let (endpoints, tls) = (keeper.catalog.endpoints, node.client_tls());
        (node, Catalog::connect(endpoints.clone(), &tls), Remote::for_gateway(endpoints, &tls))
    })
}

/// Stands for a gateway that is cut off from the root, and so keeps its map until a shard refuses it.
/// The root is sound wherever it is used, so it takes the storage nodes to know of no later move.
fn stale_gateway(cluster: &Harness, connections: Remote, timeout: Duration) -> Catalog {
    let options = Options { timeout, map_poll: Duration::from_secs(36_000), ..Options::default() };
    let stale = cluster.runtime.block_on(async { Catalog::new(Arc::new(connections), options) });
    let nothing = || Recollection { moves: Some(Default::default()), ..Recollection::default() };
    stale.recall_moves_with(move |_| Box::pin(async move { Some(nothing()) }));
    stale
}

fn soon() -> AttemptContext {
    let deadline = tokio::time::Instant::now() + Duration::from_secs(2);
    AttemptContext { tenant: Default::default(), deadline, era: None }
}

/// Has one more shard added and its move planned. The test is then the only mover.
fn about_to_move(shards: usize) -> (Harness, tempfile::TempDir) {
    let points = tempfile::tempdir().unwrap();
    let builder = Cluster::builder().storage(3).catalog_shards(shards);
    let cluster =
        Harness::start(builder.env("KEELHAUL_CRASH_POINTS", points.path().to_str().unwrap()));
    cluster.fill("earlier", 40);
    cluster.kill("keeper-1");
    fs::write(points.path().join("Planned"), "").unwrap();
    cluster.excuse_exit("keeper-0");
    cluster.run(&["cluster", "add", cluster.dir().to_str().unwrap(), "shard", "--no-wait"]);
    assert!(cluster.node("keeper-1").pid.is_none());
    wait_until("the move is planned", || !points.path().join("Planned").exists());
    cluster.wait_stopped("keeper-0");
    (cluster, points)
}

fn move_until(cluster: &Harness, last: Step) {
    let (_node, catalog, _) = connect(cluster);
    wait_until("the move has got so far", || {
        cluster.runtime.block_on(catalog.moves().advance()).is_ok_and(|step| step == Some(last))
    });
}

fn move_as_far_as_it_goes(cluster: &Harness) {
    let (_node, catalog, _) = connect(cluster);
    wait_until("the move has ended, or waits", || {
        match cluster.runtime.block_on(catalog.moves().advance()) {
            Ok(step) => step == Some(Step::Finished),
            Err(error) => error.to_string().contains("waits for the member of shard 1"),
        }
    });
}

#[test]
fn p1_h_a_destination_that_has_forgotten_the_end_of_a_move_gets_the_range_again() {
    let (cluster, _points) = about_to_move(1);
    move_until(&cluster, Step::Frozen);
    cluster.kill(OTHER[0]);
    move_as_far_as_it_goes(&cluster);
    override_shard(&cluster, OTHER);
    let (_node, catalog, _) = connect(&cluster);
    wait_until("the move has ended", || {
        cluster.runtime.block_on(catalog.moves().advance()).is_ok_and(|step| step.is_none())
    });
    cluster.verify();
}

#[test]
fn p1_h_the_status_asks_to_accept_a_destination_that_has_forgotten_the_end_of_a_move() {
    let (cluster, _points) = about_to_move(1);
    move_until(&cluster, Step::Frozen);
    set_a_copy_aside(&cluster, 1);
    move_until(&cluster, Step::Published);
    cluster.fill("lost", 40);
    cluster.delete("lost");
    change_folders(&cluster, 1, exchange);
    cluster.start_node("keeper-0");
    cluster.wait_status("the way out is named", |it| has_problem(it, "shard 1 has gone back"));
    wait_until("it is accepted", || {
        cluster.command().args(["admin", "resume-collection"]).output().unwrap().status.success()
    });
    cluster.verify();
}

#[test]
fn p1_h_no_keys_move_to_a_shard_that_an_override_could_forget() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(2));
    cluster.fill("earlier", 40);
    cluster.wait_healthy();
    cluster.kill(SURVIVOR);
    let dir = cluster.dir().to_str().unwrap();
    cluster.run(&["cluster", "add", dir, "shard", "--no-wait"]);
    assert!(cluster.node(SURVIVOR).pid.is_none());
    let (_node, catalog, _) = connect(&cluster);
    let failures = || cluster.keeper_metric(r#"failures_total{task="reshard"}"#);
    wait_until("the keeper has moved keys, or has refused to", || {
        let map = cluster.runtime.block_on(catalog.refresh_map());
        map.is_ok_and(|map| map.ranges.len() == 3 || map.range_move.is_some() && failures() >= 3.0)
    });

    kill_keepers(&cluster);
    override_shard(&cluster, ROOT);
    wait_until_root_serves(&cluster);
    cluster.restart("gateway-0");
    cluster.verify();
}

#[test]
fn p1_h_a_root_that_has_forgotten_the_end_of_a_move_does_not_take_the_range_back() {
    let (cluster, _points) = about_to_move(1);
    move_until(&cluster, Step::Marked);
    cluster.kill(SURVIVOR);
    move_until(&cluster, Step::Finished);

    override_shard(&cluster, ROOT);
    wait_until_root_serves(&cluster);
    cluster.fill("later", 40);
    move_until(&cluster, Step::Finished);
    cluster.restart("gateway-0");
    cluster.verify();
}

#[test]
fn p1_h_a_move_whose_source_has_lost_writes_takes_along_all_the_later_ones() {
    let (cluster, _points) = about_to_move(1);
    move_until(&cluster, Step::Marked);
    cluster.kill(SURVIVOR);
    cluster.fill("lost", 16);
    cluster.delete("lost");
    move_until(&cluster, Step::Frozen);

    override_shard(&cluster, ROOT);
    wait_until_root_serves(&cluster);
    cluster.fill("later", 100);
    move_until(&cluster, Step::Finished);
    cluster.verify();
}

#[test]
fn p1_h_a_source_that_has_forgotten_the_end_of_a_move_serves_only_the_keys_that_it_kept() {
    let (cluster, _points) = about_to_move(2);
    let (_node, _, gateway) = connect(&cluster);
    let stale = stale_gateway(&cluster, gateway, Options::default().timeout);
    let before = cluster.runtime.block_on(stale.map());
    move_until(&cluster, Step::Frozen);
    cluster.kill(OTHER[0]);
    move_until(&cluster, Step::Finished);
    cluster.kill("gateway-0");
    override_shard(&cluster, OTHER);

    let probe = || stale.probe_ranges(ShardId(1), Duration::from_secs(5));
    wait_until("the shard serves", || cluster.runtime.block_on(probe()).is_ok());
    let now = cluster.runtime.block_on(stale.map());
    assert_ne!(now.ranges, before.ranges, "a range has two owners");
    cluster.start_node("gateway-0");
    cluster.fill("later", 40);
    cluster.verify();
}

#[test]
fn p1_h_no_range_leaves_a_shard_that_an_override_could_give_it_back_to() {
    let (cluster, _points) = about_to_move(2);
    cluster.kill(OTHER[0]);
    move_as_far_as_it_goes(&cluster);
    override_shard(&cluster, OTHER);
    cluster.fill("later", 40);
    move_until(&cluster, Step::Finished);
    cluster.verify();
}

#[test]
fn p1_h_a_shard_stays_on_the_map_while_an_override_could_give_it_its_keys_back() {
    let (cluster, points) = about_to_move(1);
    move_until(&cluster, Step::Finished);
    fs::write(points.path().join("Frozen"), "").unwrap();
    cluster.start_node("keeper-0");
    cluster.excuse_exit("keeper-0");
    let dir = cluster.dir().to_str().unwrap();
    let mut removal = cluster.command();
    let mut removal = removal.args(["cluster", "remove", dir, "shard-1"]).spawn().unwrap();
    wait_until("the range is frozen", || !points.path().join("Frozen").exists());
    cluster.wait_stopped("keeper-0");
    removal.kill().unwrap();
    removal.wait().unwrap();
    move_until(&cluster, Step::Finished);
    cluster.kill(SURVIVOR);

    cluster.start_node("keeper-0");
    let (_node, catalog, _) = connect(&cluster);
    let shards = || cluster.runtime.block_on(catalog.refresh_map()).map(|map| map.shards.len());
    wait_until("the keeper has gone round", || {
        cluster.keeper_metric(r#"passes_total{task="place"}"#) >= 3.0
    });
    wait_until("the map is read", || {
        shards().inspect(|count| assert_eq!(*count, 2, "the shard may be switched off")).is_ok()
    });
    cluster.start_node(SURVIVOR);
    wait_until("the shard is off the map", || shards().is_ok_and(|count| count == 1));
    cluster.verify();
}

#[test]
fn p1_h_an_override_that_loses_an_earlier_one_begins_another_era() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(2));
    kill_keepers(&cluster);
    cluster.kill(SURVIVOR);
    let folder = cluster.node(SURVIVOR).data_dir;
    let copy = folder.with_extension("copy");
    let copied = std::process::Command::new("cp").arg("-a").arg(&folder).arg(&copy).status();
    assert!(copied.unwrap().success());
    override_shard(&cluster, ROOT);
    wait_until_root_serves(&cluster);

    // It stands for a gateway that is cut off from the root after the first override.
    let (_node, catalog, gateway) = connect(&cluster);
    let map = cluster.runtime.block_on(catalog.refresh_map()).unwrap();
    let cut_off = cluster.runtime.block_on(async { gateway.shard(&map.shards[1]) });
    let read = |query| cluster.runtime.block_on(async { cut_off.read(query, soon()).await });
    wait_until("the other shard serves it", || {
        let Ok(answer) = read(Query::keys([Lineage::KEY])) else { return false };
        gateway.follow_era(Lineage::read(&answer.values[0]).unwrap().era);
        true
    });

    cluster.kill("gateway-0");
    ROOT.iter().for_each(|member| cluster.kill(member));
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(copy, folder).unwrap();
    override_shard(&cluster, ROOT);
    cluster.start_node("gateway-0");
    wait_until_root_serves(&cluster);
    wait_until("the other shard refuses it", || {
        let answer = read(Query::default());
        let refusal = answer.expect_err("a gateway that may have a lost bucket's id is served");
        refusal.to_string().contains("has yet to learn")
    });
}

#[test]
fn p1_h_it_is_not_healthy_while_the_root_waits_for_its_loss_to_be_told() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(2));
    cluster.wait_healthy();
    OTHER.iter().for_each(|member| cluster.kill(member));
    override_shard(&cluster, ROOT);
    cluster.wait_status("the wait is named", |it| has_problem(it, "has told every other shard"));
    OTHER.iter().for_each(|member| cluster.start_node(member));
    cluster.wait_status("the wait has ended", |it| {
        it["shards"][1]["serves"] == true && !has_problem(it, "has told every other shard")
    });
}

#[test]
fn p1_h_a_source_on_a_copy_from_before_a_move_confirms_no_put_that_cannot_be_read() {
    let (cluster, _points) = about_to_move(2);
    let (_node, catalog, gateway) = connect(&cluster);
    let stale = stale_gateway(&cluster, gateway, Duration::from_secs(5));
    cluster.runtime.block_on(async {
        stale.map().await;
        stale.buckets().create(BUCKET, new_key()).await.unwrap();
    });
    set_a_copy_aside(&cluster, 1);
    move_until(&cluster, Step::Finished);
    change_folders(&cluster, 1, exchange);
    override_shard(&cluster, OTHER);

    let lose_nothing = async |number: u32| {
        let name = number.to_string();
        if put(&stale, &name).await.is_ok() {
            let found = catalog.objects().get(BUCKET, &name).await;
            assert!(matches!(found, Ok(Some(_))), "a confirmed put cannot be read: {found:?}");
        }
    };
    cluster.runtime.block_on(async {
        catalog.refresh_map().await.unwrap();
        join_all((0..40).map(lose_nothing)).await
    });
    cluster.start_node("keeper-0");
    cluster.verify();

    change_folders(&cluster, 1, exchange);
    wait_until("the latest folders are accepted", || {
        cluster.command().args(["admin", "resume-collection"]).output().unwrap().status.success()
    });
    cluster.verify();
}

#[test]
fn p1_h_a_source_on_a_copy_from_before_a_move_that_is_under_way_finishes_it() {
    let (cluster, _points) = about_to_move(2);
    set_a_copy_aside(&cluster, 1);
    move_until(&cluster, Step::Activated);
    change_folders(&cluster, 1, exchange);
    override_shard(&cluster, OTHER);
    cluster.fill("later", 40);
    move_until(&cluster, Step::Finished);
    cluster.verify();
}

#[test]
fn p1_h_a_source_on_a_copy_from_before_a_move_serves_again_once_that_is_given_up() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(2));
    let succeeds =
        |words: &[&str]| cluster.command().args(words).output().unwrap().status.success();
    let dir = cluster.dir().to_str().unwrap();
    cluster.fill("earlier", 40);
    (0..2).for_each(|shard| set_a_copy_aside(&cluster, shard));
    cluster.run(&["cluster", "add", dir, "shard"]);
    change_folders(&cluster, 1, exchange);
    wait_until("the old source is accepted", || succeeds(&["admin", "resume-collection"]));
    wait_until_root_serves(&cluster);
    cluster.verify();

    cluster.kill_all();
    change_folders(&cluster, 0, exchange);
    cluster.start_all();
    cluster.names("catalog").iter().filter(|it| it.contains("-2-")).for_each(|it| cluster.kill(it));
    let give_up = ["admin", "resume-collection", "--forget-moves"];
    wait_until("the move is given up", || succeeds(&give_up));
    cluster.run(&["cluster", "remove", dir, "shard-2"]);
    wait_until("the source serves", || succeeds(&["ls", "kh://media", "--timeout=3s"]));
    cluster.verify();
}

#[test]
fn p1_h_an_old_source_does_not_go_by_a_root_that_is_as_old() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(2));
    cluster.fill("earlier", 40);
    (0..2).for_each(|shard| set_a_copy_aside(&cluster, shard));
    cluster.run(&["cluster", "add", cluster.dir().to_str().unwrap(), "shard"]);
    // With no keeper, and a gateway that has restarted, nobody notices that the root is old.
    kill_keepers(&cluster);
    cluster.kill("gateway-0");
    (0..2).for_each(|shard| change_folders(&cluster, shard, exchange));
    override_shard(&cluster, OTHER);
    cluster.start_node("gateway-0");
    wait_until("the source serves, or a gateway has said why not", || {
        let list = cluster.command().args(["ls", "kh://media", "--timeout=2s"]).output().unwrap();
        assert!(!list.status.success(), "the source serves keys that it has given away");
        fs::read_to_string(cluster.node("gateway-0").log).unwrap().contains(FORGOTTEN)
    });

    cluster.kill_all();
    change_folders(&cluster, 0, exchange);
    cluster.start_all();
    wait_until("the source is accepted", || {
        cluster.command().args(["admin", "resume-collection"]).output().unwrap().status.success()
    });
    cluster.wait_healthy();
    cluster.verify();
}

/// Gives a cluster its second shard, and then puts the root on copies from before that. Every node
/// crashes in between, so only the disks know of the shard.
fn forget_a_move() -> Harness {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(1));
    cluster.fill("earlier", 40);
    set_a_copy_aside(&cluster, 0);
    cluster.run(&["cluster", "add", cluster.dir().to_str().unwrap(), "shard"]);
    cluster.kill_all();
    change_folders(&cluster, 0, exchange);
    cluster.start_all();
    cluster
}

const FORGOTTEN: &str = "is from before the move of a key range";

#[test]
fn p1_h_a_root_from_before_a_move_stays_held_until_its_latest_folders_are_back() {
    let cluster = forget_a_move();
    kill_keepers(&cluster);
    override_shard(&cluster, ROOT);
    wait_until("the root serves, or a gateway has said why not", || {
        let list = cluster.command().args(["ls", "--timeout=2s"]).output().unwrap();
        assert!(!list.status.success(), "the root serves, though it has forgotten a shard");
        fs::read_to_string(cluster.node("gateway-0").log).unwrap().contains(FORGOTTEN)
    });
    cluster.start_node("keeper-0");
    let status = cluster.wait_status("it is named", |it| has_problem(it, FORGOTTEN));
    assert_eq!(status["collection_held"], true);

    cluster.kill_all();
    change_folders(&cluster, 0, exchange);
    cluster.start_all();
    // The override counts as a write that the latest folders lack.
    wait_until("they are accepted", || {
        cluster.command().args(["admin", "resume-collection"]).output().unwrap().status.success()
    });
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn p1_h_a_root_from_before_a_move_is_accepted_only_if_the_move_is_given_up() {
    let cluster = forget_a_move();
    let resume = |flags: &[&str]| {
        cluster.command().args(["admin", "resume-collection"]).args(flags).output().unwrap()
    };
    wait_until("it is refused for that reason", || {
        let output = resume(&[]);
        assert!(!output.status.success(), "a root that has forgotten a shard is accepted");
        String::from_utf8_lossy(&output.stderr).contains(FORGOTTEN)
    });
    OTHER.iter().for_each(|member| cluster.kill(member));
    wait_until("the move is given up", || resume(&["--forget-moves"]).status.success());
    cluster.run(&["cluster", "remove", cluster.dir().to_str().unwrap(), "shard-1"]);
    wait_until_root_serves(&cluster);
    cluster.wait_healthy();
    cluster.fill("later", 40);
    cluster.verify();
}

#[test]
fn p1_h_a_move_and_an_override_of_the_root_wait_for_most_storage_nodes() {
    let (cluster, _points) = about_to_move(1);
    let absent = &cluster.names("storage")[1..];
    absent.iter().for_each(|node| cluster.kill(node));
    cluster.start_node("keeper-0");
    let (_node, catalog, _) = connect(&cluster);
    let ranges = || cluster.runtime.block_on(catalog.refresh_map()).map(|map| map.ranges.len());
    wait_until("the keeper has refused to move keys", || {
        assert_ne!(ranges(), Ok(2), "keys have moved, and most storage nodes do not know");
        cluster.keeper_metric(r#"failures_total{task="reshard"}"#) >= 2.0
    });
    override_shard(&cluster, ROOT);
    cluster.wait_status("the wait is named", |it| has_problem(it, "too few storage nodes answer"));

    cluster.start_node(&absent[0]);
    wait_until_root_serves(&cluster);
    wait_until("the keys have moved", || ranges() == Ok(2));
    cluster.verify();
}

#[test]
fn p1_h_no_put_is_confirmed_on_a_shard_that_the_root_and_the_storage_nodes_have_forgotten() {
    let cluster = Harness::on(Cluster::builder().gateways(2).storage(3).catalog_shards(1).start());
    let storage = cluster.names("storage");
    let disks = Vec::from_iter(storage.iter().map(|node| copy_disk(&cluster, node)));
    set_a_copy_aside(&cluster, 0);
    cluster.run(&["cluster", "add", cluster.dir().to_str().unwrap(), "shard"]);
    let _inside = cluster.runtime.enter();
    let confirmed = |seconds| {
        let client = client_at(&cluster, "gateway-1").with_timeout(Duration::from_secs(seconds));
        let put = async |number: u32| {
            client.put("media", &number.to_string(), Bytes::new(), Default::default()).await
        };
        cluster.runtime.block_on(join_all((0..32).map(put))).iter().flatten().count()
    };
    assert_eq!(confirmed(60), 32);

    // It sleeps through the override, and wakes when the root is out of its reach.
    cluster.pause("gateway-1");
    cluster.kill("gateway-0");
    kill_keepers(&cluster);
    storage.iter().zip(disks).for_each(|(node, disk)| put_back(&cluster, node, disk));
    change_folders(&cluster, 0, exchange);
    override_shard(&cluster, ROOT);
    storage[1..].iter().for_each(|node| cluster.start_node(node));
    cluster.start_node("gateway-0");
    wait_until_root_serves(&cluster);
    ROOT.iter().for_each(|member| cluster.kill(member));
    cluster.resume("gateway-1");
    assert_eq!(confirmed(8), 0, "puts are confirmed on a shard that the root has forgotten");

    ROOT.iter().for_each(|member| cluster.start_node(member));
    assert_eq!(confirmed(60), 32);
}

#[test]
fn p1_h_a_forgotten_shard_is_not_believed_by_a_gateway_that_is_cut_off_with_a_storage_node() {
    let cluster = Harness::on(Cluster::builder().gateways(2).storage(3).catalog_shards(1).start());
    let (cut_off, storage) = (["gateway-1", "storage-0"], ["storage-1", "storage-2"]);
    let disks = storage.map(|node| copy_disk(&cluster, node));
    set_a_copy_aside(&cluster, 0);
    cluster.run(&["cluster", "add", cluster.dir().to_str().unwrap(), "shard"]);
    let _inside = cluster.runtime.enter();
    let client =
        |seconds| client_at(&cluster, cut_off[0]).with_timeout(Duration::from_secs(seconds));
    let names = Vec::from_iter((0..32).map(|number: u32| number.to_string()));
    let confirmed = async |seconds| {
        let client = client(seconds);
        let puts = names.iter().map(|it| client.put("media", it, Bytes::new(), Default::default()));
        join_all(puts).await.iter().flatten().count()
    };
    let found = async |seconds| {
        let client = client(seconds);
        join_all(names.iter().map(|it| client.head("media", it, None)))
            .await
            .iter()
            .flatten()
            .count()
    };
    assert_eq!(cluster.runtime.block_on(confirmed(60)), 32);

    // They sleep through the override, and wake when all that know of it are out of their reach.
    cut_off.iter().for_each(|node| cluster.pause(node));
    cluster.kill("gateway-0");
    kill_keepers(&cluster);
    storage.iter().zip(disks).for_each(|(node, disk)| put_back(&cluster, node, disk));
    change_folders(&cluster, 0, exchange);
    override_shard(&cluster, ROOT);
    storage.iter().for_each(|node| cluster.start_node(node));
    cluster.start_node("gateway-0");
    wait_until_root_serves(&cluster);
    ROOT.iter().chain(&storage).for_each(|node| cluster.kill(node));
    cut_off.iter().for_each(|node| cluster.resume(node));
    let served = cluster.runtime.block_on(join(confirmed(8), found(8)));
    assert_eq!(served, (0, 0), "a shard that the root has forgotten serves puts and reads");

    ROOT.iter().chain(&storage).for_each(|node| cluster.start_node(node));
    assert_eq!(cluster.runtime.block_on(confirmed(60)), 32);
}

#[test]
fn p4_a_a_shard_that_was_added_serves_without_the_root_and_one_failure_domain() {
    let cluster = Harness::on(Cluster::builder().gateways(1).storage(3).catalog_shards(1).start());
    cluster.run(&["cluster", "add", cluster.dir().to_str().unwrap(), "shard"]);
    let _inside = cluster.runtime.enter();
    let client = &client_at(&cluster, "gateway-0").with_timeout(Duration::from_secs(60));
    let round_trips = || {
        (0..32).map(|number: u32| {
            Box::pin(async move {
                let name = number.to_string();
                client.put("media", &name, Bytes::from("bytes"), Default::default()).await?;
                client.head("media", &name, None).await
            })
        })
    };
    cluster.runtime.block_on(try_join_all(round_trips())).unwrap();

    ROOT.iter().chain(&["storage-0"]).for_each(|node| cluster.kill(node));
    // About half of the names are the root's.
    cluster.runtime.block_on(select_ok(round_trips())).map(drop).expect("no name is served");
}

#[test]
fn p4_a_a_shard_that_was_added_serves_without_the_root_and_two_of_five_failure_domains() {
    let cluster = Harness::on(Cluster::builder().gateways(1).storage(5).catalog_shards(1).start());
    cluster.run(&["cluster", "add", cluster.dir().to_str().unwrap(), "shard"]);
    let _inside = cluster.runtime.enter();
    let client = &client_at(&cluster, "gateway-0").with_timeout(Duration::from_secs(60));
    let round_trips = || {
        (0..32).map(|number: u32| {
            Box::pin(async move {
                let name = number.to_string();
                client.put("media", &name, Bytes::from("bytes"), Default::default()).await?;
                client.head("media", &name, None).await
            })
        })
    };
    cluster.runtime.block_on(try_join_all(round_trips())).unwrap();

    ROOT.iter().chain(&["storage-1", "storage-2"]).for_each(|node| cluster.kill(node));
    // About half of the names are the root's.
    cluster.runtime.block_on(select_ok(round_trips())).map(drop).expect("no name is served");
}

/// Storage nodes pass on what their catalog says, and a gateway that is cut off would take it for a vouch.
#[test]
fn p1_h_an_overridden_root_gives_no_era_to_vouch_for_until_it_has_chosen_a_new_one() {
    let cluster = Harness::on(Cluster::builder().gateways(1).storage(3).catalog_shards(1).start());
    let (_node, catalog, _) = connect(&cluster);
    let era = || {
        wait_until("the root is read", || cluster.runtime.block_on(catalog.refresh_map()).is_ok());
        catalog.era_of_last_loss()
    };
    assert_eq!(era(), Some(0));

    // Only a gateway chooses an era.
    cluster.kill("gateway-0");
    kill_keepers(&cluster);
    override_shard(&cluster, ROOT);
    wait_until("the era that may have ended is no longer named", || era().is_none());

    cluster.start_node("gateway-0");
    wait_until_root_serves(&cluster);
    assert!(era() > Some(0));
}
