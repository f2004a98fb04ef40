//! An operator's mistakes with data folders and settings. They lose nothing, and the report shows them.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use keelhaul_catalog::Catalog;
use keelhaul_catalog::transport::{AttemptContext, Query, Remote, ShardSet};
use keelhaul_lab::harness::{Harness, has_problem};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, files_under, keelhaul, random_bytes, wait_until};
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_node::{Node, Role};

/// Ends the members of a shard, does `change` to the data folder of each, and starts them again.
pub(crate) fn change_folders(cluster: &Cluster, shard: u32, change: impl Fn(&Path)) {
    let mut members = cluster.nodes();
    members.retain(|node| node.name.starts_with(&format!("catalog-{shard}-")));
    members.iter().for_each(|member| cluster.kill(&member.name));
    members.iter().for_each(|member| change(&member.data_dir));
    members.iter().for_each(|member| cluster.start_node(&member.name));
}

fn run(command: &mut Command) {
    assert!(command.output().unwrap().status.success(), "{command:?}");
}

fn set_aside_and_create(folder: &Path) {
    fs::rename(folder, folder.with_extension("aside")).unwrap();
    let config = folder.with_file_name("config.toml");
    run(Command::new(keelhaul()).args(["catalog", "--create", "--config"]).arg(config));
}

/// Exchanges a folder with the one that was set aside.
pub(crate) fn exchange(folder: &Path) {
    let [aside, spare] = ["aside", "spare"].map(|suffix| folder.with_extension(suffix));
    for (from, to) in [(folder, &*spare), (&aside, folder), (&spare, &aside)] {
        fs::rename(from, to).unwrap();
    }
}

fn remove_entries(folder: &Path, prefix: &str) {
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with(prefix) {
            fs::remove_dir_all(entry.path()).unwrap();
        }
    }
}

#[test]
fn p1_h_a_member_stops_when_its_files_are_taken_away_while_it_runs() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    let mistakes: [fn(&Path); 3] = [
        |folder| fs::rename(folder, folder.with_extension("aside")).unwrap(),
        |folder| remove_entries(folder, "log-"),
        |folder| remove_entries(folder, "store-"),
    ];
    for (member, mistake) in cluster.names("catalog").iter().zip(mistakes) {
        cluster.fill(member, 20);
        cluster.wait_healthy();
        mistake(&cluster.node(member).data_dir);
        cluster.wait_stopped(member);
        assert!(fs::read_to_string(cluster.node(member).log).unwrap().contains("has gone"));
        assert_eq!(cluster.admin_status()["healthy"], false);
        cluster.start_node(member);
    }
    cluster.wait_healthy();
    cluster.restart_all();
    cluster.verify();
}

#[test]
fn p1_h_it_is_not_healthy_while_a_shard_that_was_created_again_lacks_its_keys() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(2));
    cluster.fill("kept", 40);
    change_folders(&cluster, 1, set_aside_and_create);
    let status = cluster.wait_status("its members are up", |it| it["shards"][1]["members_up"] == 3);
    assert!(has_problem(&status, "shard 1 does not serve its keys"), "{status:#}");
    assert_eq!(status["shards"][1]["serves"], false);

    change_folders(&cluster, 1, exchange);
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn p1_h_a_cluster_that_goes_back_from_a_restore_to_its_old_folders_takes_writes() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    let dir = cluster.dir().to_str().unwrap();
    let (backup, config) = (format!("{dir}/backup"), format!("{dir}/nodes/keeper-0/config.toml"));
    cluster.fill("before the backup", 40);
    cluster.run(&["catalog", "backup", &backup, "--keeper-config", &config]);
    cluster.fill("after the backup", 40);

    cluster.kill_all();
    change_folders(&cluster, 0, set_aside_and_create);
    cluster.run(&["catalog", "restore", &backup, "--keeper-config", &config]);
    cluster.start_all();
    // Every group moves, and so gets an epoch far above any that the old folders know.
    cluster.run(&["cluster", "add", dir, "storage", "--no-wait"]);
    cluster.run(&["cluster", "drain", dir, "storage-0"]);

    cluster.kill_all();
    change_folders(&cluster, 0, exchange);
    cluster.start_all();
    cluster.wait_status("the drain has been done again", |status| {
        status["healthy"] == true && status["changes"].as_array().is_some_and(Vec::is_empty)
    });
    cluster.fill("afterwards", 40);
    cluster.verify();
}

#[test]
fn p1_h_a_restored_shard_that_is_told_too_late_an_era_is_put_right() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    let dir = cluster.dir().to_str().unwrap();
    let (backup, config) = (format!("{dir}/backup"), format!("{dir}/nodes/keeper-0/config.toml"));
    cluster.fill("kept", 10);
    cluster.run(&["catalog", "backup", &backup, "--keeper-config", &config]);
    cluster.kill_all();
    change_folders(&cluster, 0, set_aside_and_create);
    cluster.run(&["catalog", "restore", &backup, "--keeper-config", &config]);
    cluster.start_all();
    cluster.wait_healthy();

    // It stands for a gateway that slept while the cluster went back from a later restore.
    cluster.runtime.block_on(async {
        let keeper: keelhaul_keeper::Config =
            keelhaul_node::config::load(config.as_ref(), &[]).unwrap();
        let node = keelhaul_node::Config { metrics: None, ..keeper.node };
        let node = Node::start(&node, Role::Keeper).await.unwrap();
        let sleeper = Remote::for_gateway(keeper.catalog.endpoints, &node.client_tls());
        sleeper.follow_era(u64::MAX);
        eventually("the shard has heard it", async || {
            let deadline = tokio::time::Instant::now() + Duration::from_secs(2);
            let attempt = AttemptContext { tenant: Default::default(), deadline, era: None };
            sleeper.root().read(Query::default(), attempt).await.is_ok()
        })
        .await;
    });
    wait_until("the gateway is served again", || {
        let list = cluster.command().args(["ls", "kh://media", "--timeout=2s"]).output();
        list.unwrap().status.success()
    });
}

pub(crate) fn set_a_copy_aside(cluster: &Harness, shard: u32) {
    change_folders(cluster, shard, |folder| {
        run(Command::new("cp").arg("-a").arg(folder).arg(folder.with_extension("aside")));
    });
}

/// Sets a copy of a shard's folders aside, and then saves objects that the copy does not have.
fn outdate_a_copy(cluster: &Harness, shard: u32) {
    cluster.fill("older", 40);
    set_a_copy_aside(cluster, shard);
    cluster.fill("newer", 40);
    cluster.wait_healthy();
    wait_rounds(cluster, 4.0);
}

fn wait_rounds(cluster: &Harness, count: f64) {
    let rounds = || cluster.keeper_metric(r#"passes_total{task="watch"}"#);
    let first = rounds();
    wait_until("the keeper has gone round", || rounds() >= first + count);
}

fn collecting_soon(shards: usize) -> Harness {
    let builder = Cluster::builder().storage(3).catalog_shards(shards);
    Harness::start(builder.set("keeper.abandon_after=2s"))
}

#[test]
fn p1_h_an_old_copy_of_a_whole_shard_is_reported_and_costs_no_chunk() {
    let cluster = collecting_soon(2);
    outdate_a_copy(&cluster, 1);
    change_folders(&cluster, 1, exchange);
    let status =
        cluster.wait_status("it is noticed", |it| has_problem(it, "shard 1 has gone back"));
    assert_eq!(status["collection_held"], true);
    // This is long enough for an orphan to be noted, to have its time, and to be deleted.
    wait_rounds(&cluster, 7.0);

    change_folders(&cluster, 1, exchange);
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn p1_h_an_old_root_is_noticed_after_every_node_has_stopped_and_is_used_only_once_it_is_accepted() {
    let cluster = collecting_soon(1);
    outdate_a_copy(&cluster, 0);
    cluster.run(&["cluster", "down", cluster.dir().to_str().unwrap()]);
    change_folders(&cluster, 0, exchange);
    cluster.start_all();
    let status =
        cluster.wait_status("it is noticed", |it| has_problem(it, "shard 0 has gone back"));
    assert_eq!(status["chunks"], 80);

    cluster.run(&["admin", "resume-collection"]);
    cluster.wait_status("the newer chunks go", |it| it["chunks"] == 40 && it["healthy"] == true);
}

/// The gateway is the only witness. It says nothing until the copy has been through an election.
fn go_back_while_no_keeper_runs(cluster: Harness, shard: u32, write: impl Fn(&Harness)) -> Harness {
    cluster.names("keeper").iter().for_each(|keeper| cluster.kill(keeper));
    set_a_copy_aside(&cluster, shard);
    write(&cluster);
    cluster.pause("gateway-0");
    change_folders(&cluster, shard, exchange);
    let mut members = cluster.nodes();
    members.retain(|node| node.name.starts_with("catalog"));
    wait_until("the copy serves", || members.iter().all(|member| member.is_ready()));
    cluster.resume("gateway-0");
    cluster.start_all();
    let noticed = format!("shard {shard} has gone back");
    let status = cluster.wait_status("it is noticed", |it| has_problem(it, &noticed));
    assert_eq!(status["collection_held"], true);

    // The shard remembers, and refuses a gateway that has seen nothing too.
    cluster.restart("gateway-0");
    let listing = cluster.command().args(["ls", "kh://media", "--timeout=2s"]).output().unwrap();
    assert!(!listing.status.success(), "the old copy answers");
    cluster.wait_status("it is still known", |it| has_problem(it, &noticed));
    cluster
}

#[test]
fn p1_h_a_copy_from_while_no_keeper_ran_is_refused_until_the_latest_folders_are_back() {
    let cluster = go_back_while_no_keeper_runs(collecting_soon(2), 1, |it| it.fill("newer", 40));
    change_folders(&cluster, 1, exchange);
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn p1_h_a_root_from_while_no_keeper_ran_is_refused_until_it_is_accepted() {
    let change_the_map = |it: &Harness| drop(it.run(&["admin", "limit", "guests", "--streams=5"]));
    let cluster = go_back_while_no_keeper_runs(collecting_soon(2), 0, change_the_map);
    cluster.run(&["admin", "resume-collection"]);
    cluster.wait_healthy();
    cluster.fill("newer", 40);
    cluster.verify();
}

/// Every node is killed as soon as one write is confirmed, so only the disks can know of it.
fn lose_one_write_and_every_witness(cluster: &Harness, write: &[&str]) {
    cluster.names("keeper").iter().for_each(|keeper| cluster.kill(keeper));
    set_a_copy_aside(cluster, 0);
    // The election must be over, since a write that meets one may get no mark.
    cluster.run(&["ls", "kh://media"]);
    cluster.run(write);
    cluster.kill_all();
    change_folders(cluster, 0, exchange);
    cluster.start_all();
    let status =
        cluster.wait_status("it is noticed", |it| has_problem(it, "shard 0 has gone back"));
    assert_eq!(status["collection_held"], true);
    wait_until("the old copy refuses clients", || {
        let list = cluster.command().args(["ls", "kh://media", "--timeout=2s"]).output();
        !list.unwrap().status.success()
    });
}

#[test]
fn p1_h_a_lost_write_is_noticed_after_every_node_has_been_killed() {
    let cluster = collecting_soon(1);
    cluster.fill("kept", 10);
    let file = cluster.dir().join("nodes/keeper-0/config.toml");
    lose_one_write_and_every_witness(&cluster, &["cp", file.to_str().unwrap(), "kh://media/last"]);

    cluster.kill_all();
    change_folders(&cluster, 0, exchange);
    cluster.start_all();
    cluster.wait_healthy();
    cluster.run(&["stat", "kh://media/last"]);
}

#[test]
fn p1_h_one_acceptance_voids_the_marks_on_storage_nodes() {
    let cluster = collecting_soon(1);
    lose_one_write_and_every_witness(&cluster, &["admin", "limit", "guests", "--streams=5"]);
    cluster.run(&["admin", "resume-collection"]);
    cluster.wait_healthy();
    cluster.fill("newer", 10);
    cluster.verify();
}

#[test]
fn p1_h_an_acceptance_does_not_cover_a_later_loss() {
    let cluster = collecting_soon(2);
    cluster.run(&["admin", "resume-collection"]);
    go_back_while_no_keeper_runs(cluster, 1, |it| it.fill("newer", 40));
}

#[test]
fn p1_h_an_acceptance_that_no_keeper_hears_is_not_kept_for_later() {
    go_back_while_no_keeper_runs(collecting_soon(2), 1, |cluster| {
        // It fails, but what matters is that it leaves nothing behind.
        cluster.command().args(["admin", "resume-collection"]).output().unwrap();
        cluster.fill("newer", 40);
    });
}

#[test]
fn p1_h_an_acceptance_that_has_timed_out_does_not_cover_a_later_loss() {
    let cluster = collecting_soon(2);
    outdate_a_copy(&cluster, 1);
    let mut members = cluster.nodes();
    members.retain(|node| node.name.starts_with("catalog-1-"));
    members.iter().for_each(|member| cluster.kill(&member.name));
    let mut command = cluster.command();
    let mut command = command.args(["admin", "resume-collection", "--timeout=2s"]).spawn().unwrap();
    // By then a keeper waits for the shard, and it will not hear that the operator has given up.
    std::thread::sleep(Duration::from_secs(1));
    cluster.pause("gateway-0");
    assert!(!command.wait().unwrap().success());

    members.iter().for_each(|member| exchange(&member.data_dir));
    members.iter().for_each(|member| cluster.start_node(&member.name));
    wait_until("the copy serves", || members.iter().all(|member| member.is_ready()));
    wait_rounds(&cluster, 4.0);
    cluster.resume("gateway-0");
    cluster.wait_status("it is noticed", |it| has_problem(it, "shard 1 has gone back"));
}

#[test]
fn p1_h_an_acceptance_that_arrives_late_does_not_cover_a_later_loss() {
    let cluster = collecting_soon(2);
    let ask = |change| cluster.runtime.block_on(cluster.client.admin_policy(Some(change)));
    let seen = ask(Change::PrepareResumption(Default::default())).unwrap().resumption.unwrap();
    // The copy is taken after that, so its files still name the reign that was seen.
    outdate_a_copy(&cluster, 1);
    change_folders(&cluster, 1, exchange);
    let is_noticed = |it: &_| has_problem(it, "shard 1 has gone back");
    cluster.wait_status("it is noticed", is_noticed);

    // The second is what an older client sends.
    for (request, reason) in [(seen, "run the command again"), (Default::default(), "newer client")]
    {
        let error = ask(Change::ResumeCollection(request)).expect_err("the loss is accepted");
        assert!(error.to_string().contains(reason), "{error}");
    }
    cluster.wait_status("it is still known", is_noticed);
}

#[test]
fn p1_h_a_bucket_that_the_root_has_lost_passes_to_no_other_and_takes_no_write() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(2));
    let (client, runtime) = (&cluster.client, &cluster.runtime);
    // Some of these are on the other shard, which loses nothing.
    let put = |n| {
        runtime.block_on(client.put(
            "lost",
            &format!("{n}"),
            random_bytes(1, 1),
            Default::default(),
        ))
    };
    set_a_copy_aside(&cluster, 0);
    runtime.block_on(client.create_bucket("lost")).unwrap();
    (0..20).for_each(|n| assert!(put(n).is_ok()));
    change_folders(&cluster, 0, exchange);
    // A keeper may have changed the map since the copy, and then accepts nothing until it restarts.
    cluster.names("keeper").iter().for_each(|keeper| cluster.restart(keeper));
    cluster.wait_status("it is noticed", |it| has_problem(it, "shard 0 has gone back"));
    cluster.run(&["admin", "resume-collection"]);
    cluster.wait_healthy();

    runtime.block_on(client.create_bucket("later")).unwrap();
    assert_eq!(cluster.run(&["ls", "kh://later"]), "", "a new bucket has objects");
    assert!(put(20).is_err(), "a put is confirmed in a bucket that does not exist");
}

#[test]
fn p1_h_a_root_serves_after_an_override_only_once_a_gateway_that_is_cut_off_is_refused() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(2));
    let config = cluster.dir().join("nodes/keeper-0/config.toml");
    // It stands for a gateway that reaches only the other shard, and so stays in the first era.
    let (_node, cut_off) = cluster.runtime.block_on(async {
        let keeper: keelhaul_keeper::Config = keelhaul_node::config::load(&config, &[]).unwrap();
        let node = keelhaul_node::Config { metrics: None, ..keeper.node };
        let node = Node::start(&node, Role::Keeper).await.unwrap();
        let (endpoints, tls) = (keeper.catalog.endpoints, node.client_tls());
        let map = Catalog::connect(endpoints.clone(), &tls).refresh_map().await.unwrap();
        let gateway = Remote::for_gateway(endpoints, &tls);
        gateway.follow_era(map.origin);
        (node, gateway.shard(&map.shards[1]))
    });
    let read = || {
        let deadline = tokio::time::Instant::now() + Duration::from_secs(2);
        let attempt = AttemptContext { tenant: Default::default(), deadline, era: None };
        cluster.runtime.block_on(async { cut_off.read(Query::default(), attempt).await })
    };
    wait_until("the other shard serves it", || read().is_ok());

    let (keepers, members) = (cluster.names("keeper"), cluster.names("catalog"));
    let (root, other): (Vec<_>, Vec<_>) = members.iter().partition(|it| it.contains("catalog-0-"));
    keepers.iter().chain(&members).for_each(|node| cluster.kill(node));
    root[1..].iter().for_each(|member| cluster.wipe(member));
    root.iter().for_each(|member| cluster.start_node(member));
    wait_until("the override has taken effect", || {
        fs::write(cluster.node(root[1]).data_dir.join("proceed-without-proof"), "").ok();
        root.iter().all(|member| cluster.node(member).is_ready())
    });
    let is_made = |bucket| {
        cluster.command().args(["mb", bucket, "--timeout=5s"]).output().unwrap().status.success()
    };
    assert!(!is_made("kh://early"), "the root serves before the other shard knows of its loss");

    other.iter().for_each(|member| cluster.start_node(member));
    wait_until("the root serves with no keeper", || {
        let list = cluster.command().args(["ls", "--timeout=2s"]).output();
        list.unwrap().status.success()
    });
    wait_until("the other shard refuses it", || {
        let refusal = read().expect_err("a gateway that may have a lost bucket's id is served");
        refusal.to_string().contains("has yet to learn")
    });
    assert!(is_made("kh://later"));
}

#[test]
fn p1_h_a_storage_node_stops_when_a_data_file_is_removed_while_it_runs() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    cluster.fill("kept", 40);
    for (node, kind) in cluster.names("storage").iter().zip(["heap", "large", "small"]) {
        cluster.wait_healthy();
        let mut files = files_under(&cluster.node(node).data_dir);
        files.retain(|file| file.extension().is_some_and(|it| it == kind));
        fs::remove_file(files.iter().min().unwrap()).unwrap();
        cluster.wait_stopped(node);
        cluster.start_node(node);
    }
    cluster.wait_healthy();
    cluster.restart_all();
    cluster.verify();
}

#[test]
fn p3_g_a_retention_of_no_time_gets_a_warning() {
    let cluster = Cluster::builder().gateways(1).storage(3).set("keeper.retention=0s").start();
    cluster.wait_status("it warns", |status| status["warnings"][0]["kind"] == "zero_time");
}

#[test]
fn p1_h_a_storage_node_stops_when_its_files_are_replaced_while_it_runs() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    // One file is renamed over its namesake, as rsync does. Or all are written over, as by `cp`.
    let mistakes = [
        r#"for f in *.small; do cp -p "$f" .part && mv .part "$f"; break; done"#,
        r#"cp superblock .old && cp .old superblock"#,
    ];
    for (node, mistake) in cluster.names("storage").iter().zip(mistakes) {
        cluster.fill(node, 40);
        cluster.wait_healthy();
        run(Command::new("sh").args(["-c", mistake]).current_dir(cluster.node(node).data_dir));
        cluster.wait_stopped(node);
        cluster.start_node(node);
    }
    cluster.wait_healthy();
    cluster.verify();
}
