//! Nodes that miss a recovery, because they are paused or cut off, give no answer from before it.

use std::fs;

use bytes::Bytes;
use futures::future::join;
use keelhaul_client::{Client, Config, ErrorKind};
use keelhaul_lab::farm::{client_at, connect};
use keelhaul_lab::folders::{change_folders, copy_aside, copy_disk, exchange, put_back};
use keelhaul_lab::harness::{Harness, has_problem};
use keelhaul_lab::{Cluster, isolated};

use crate::by_hand::Deployment;
use crate::scene::{
    NAMES, OTHER, PATIENCE, REFUSAL, ROOT, back_up, confirmed, dir, exchange_folders, expect_all,
    found, kill, override_shard, save, set_a_copy_aside, with_shards,
};

const SLEEPER: &str = "gateway-1";

fn two_gateways(shards: usize) -> Harness {
    Harness::on(with_shards(shards).gateways(2).start())
}

fn client_of_the_sleeper(cluster: &Harness) -> Client {
    let _inside = cluster.runtime.enter();
    client_at(cluster, SLEEPER)
}

fn expect_silence(cluster: &Harness, client: &Client) {
    let (puts, reads) = (confirmed(client, "unseen", REFUSAL), found(client, "saved", REFUSAL));
    let served = cluster.runtime.block_on(join(puts, reads));
    assert_eq!(served, (0, (0, 0)), "a gateway that has missed a recovery gives answers");
}

/// Adds a shard, and saves objects. Then some nodes sleep, the root and the other storage nodes go
/// back to before that shard, and the cluster is recovered. The sleepers are still asleep.
fn forget_a_shard<'a>(cluster: &'a Harness, sleepers: &[&str]) -> (Deployment<'a>, Client) {
    let mut storage = cluster.names("storage");
    storage.retain(|node| !sleepers.contains(&&**node));
    let disks = Vec::from_iter(storage.iter().map(|node| copy_disk(cluster, node)));
    set_a_copy_aside(cluster, 0);
    cluster.run(&["cluster", "add", dir(cluster), "shard"]);
    let client = client_of_the_sleeper(cluster);
    assert_eq!(cluster.runtime.block_on(confirmed(&client, "saved", PATIENCE)), NAMES);

    sleepers.iter().for_each(|node| cluster.pause(node));
    cluster.kill("gateway-0");
    cluster.stop_repair();
    storage.iter().zip(disks).for_each(|(node, disk)| put_back(cluster, node, disk));
    change_folders(cluster, 0, |folder| {
        exchange(folder);
        copy_aside(folder);
    });
    override_shard(cluster, ROOT);
    cluster.launch(&storage);
    let deployment = Deployment::of(cluster);
    let unheard = sleepers.iter().filter(|it| it.starts_with("storage"));
    let options = Vec::from_iter(unheard.flat_map(|it| ["--abandon", it]));
    let plan = deployment.recover(&options, sleepers);
    assert!(!plan.contains("shard 0: kept"), "{plan}");
    (deployment, client)
}

/// They wake when the root and some storage nodes are out of their reach, and then when all are up.
fn wake_beside_a_forgotten_shard(sleepers: &[&str], down: &[&str]) {
    let cluster = two_gateways(1);
    let (deployment, client) = forget_a_shard(&cluster, sleepers);
    kill(&cluster, &[&ROOT, down].concat());
    sleepers.iter().for_each(|node| cluster.resume(node));
    expect_silence(&cluster, &client);
    cluster.start_down_nodes();
    expect_silence(&cluster, &client);

    deployment.install(sleepers);
    let client = client_of_the_sleeper(&cluster);
    assert_eq!(cluster.runtime.block_on(confirmed(&client, "later", PATIENCE)), NAMES);
    // The shard that the root forgot had about half of them.
    assert!(cluster.runtime.block_on(found(&client, "saved", PATIENCE)).0 > 0);
}

#[test]
fn p1_h_no_put_is_confirmed_on_a_shard_that_the_root_and_the_storage_nodes_have_forgotten() {
    wake_beside_a_forgotten_shard(&[SLEEPER], &["storage-0"]);
}

#[test]
fn p1_h_a_forgotten_shard_is_not_believed_by_a_gateway_that_is_cut_off_with_a_storage_node() {
    wake_beside_a_forgotten_shard(&[SLEEPER, "storage-0"], &["storage-1", "storage-2"]);
}

/// A shard is added. Then the root and every storage node go back to before that, and nobody runs
/// `recover`. Only that shard, and a gateway that is cut off from the root, know better. The shard
/// sleeps until the root serves, or else meets the storage nodes before the root does.
fn forget_a_shard_on_every_disk(is_root_first: bool) {
    let cluster = two_gateways(1);
    let storage = cluster.names("storage");
    let disks = Vec::from_iter(storage.iter().map(|node| copy_disk(&cluster, node)));
    set_a_copy_aside(&cluster, 0);
    cluster.run(&["cluster", "add", dir(&cluster), "shard"]);
    let (client, runtime) = (client_of_the_sleeper(&cluster), &cluster.runtime);
    assert_eq!(runtime.block_on(confirmed(&client, "saved", PATIENCE)), NAMES);

    let asleep = [&[SLEEPER][..], &OTHER[..usize::from(is_root_first) * OTHER.len()]].concat();
    asleep.iter().for_each(|node| cluster.pause(node));
    kill(&cluster, &[&ROOT[..], &["gateway-0", "keeper-0", "keeper-1"]].concat());
    storage.iter().zip(disks).for_each(|(node, disk)| put_back(&cluster, node, disk));
    exchange_folders(&cluster, 0);
    cluster.launch(&storage);
    if is_root_first {
        override_shard(&cluster, ROOT);
        cluster.launch(&["gateway-0"]);
        let other = runtime.block_on(async { client_at(&cluster, "gateway-0") });
        assert_eq!(runtime.block_on(confirmed(&other, "rival", PATIENCE)), NAMES);
        ROOT.iter().for_each(|member| cluster.pause(member));
    }
    asleep.iter().for_each(|node| cluster.resume(node));
    let unseen = runtime.block_on(confirmed(&client, "unseen", REFUSAL));
    assert_eq!(unseen, 0, "two shards confirm writes of the same names");

    cluster.kill(SLEEPER);
    match is_root_first {
        true => ROOT.iter().for_each(|member| cluster.resume(member)),
        false => override_shard(&cluster, ROOT),
    }
    cluster.start_down_nodes();
    cluster.wait_status("the root has stopped", |it| has_problem(it, "shard 0 has gone back"));
    cluster.recover(&[]);
    let client = client_of_the_sleeper(&cluster);
    assert!(runtime.block_on(found(&client, "saved", PATIENCE)).0 > 0);
}

#[test]
fn p1_h_a_shard_that_every_other_disk_has_forgotten_confirms_nothing_and_stops_the_root() {
    forget_a_shard_on_every_disk(false);
}

#[test]
fn p1_h_a_forgotten_shard_that_wakes_after_the_root_has_served_confirms_nothing_and_stops_it() {
    forget_a_shard_on_every_disk(true);
}

#[test]
fn p1_h_a_forgotten_shard_does_not_serve_again_if_the_root_goes_back_twice() {
    let cluster = two_gateways(1);
    let config = |member| cluster.dir().join("nodes").join(member).join("config.toml");
    let configs = ROOT.map(|member| fs::read(config(member)).unwrap());
    let (_, client) = forget_a_shard(&cluster, &[SLEEPER]);

    // As from snapshots of their machines, which know nothing of the recovery.
    kill(&cluster, &[&ROOT[..], &["gateway-0", "keeper-0", "keeper-1"]].concat());
    exchange_folders(&cluster, 0);
    ROOT.iter().zip(configs).for_each(|(member, old)| fs::write(config(member), old).unwrap());
    cluster.launch(&ROOT);
    cluster.resume(SLEEPER);
    (0..2).for_each(|_| expect_silence(&cluster, &client));
}

#[test]
fn p1_h_a_recovery_waits_for_every_shard_and_then_each_refuses_a_gateway_that_missed_it() {
    let cluster = two_gateways(2);
    let (client, runtime) = (client_of_the_sleeper(&cluster), &cluster.runtime);
    let put = |client: &Client, name| {
        let client = client.with_timeout(REFUSAL);
        runtime.block_on(client.put("late", name, Bytes::new(), Default::default()))
    };
    assert_eq!(runtime.block_on(confirmed(&client, "saved", PATIENCE)), NAMES);
    let backup = back_up(&cluster, "backup");
    cluster.run(&["mb", "kh://late"]);
    put(&client, "old").unwrap();

    cluster.pause(SLEEPER);
    kill(&cluster, &OTHER);
    let deployment = Deployment::of(&cluster);
    assert!(
        deployment.refusal(&[&backup]).contains("--abandon"),
        "the other shard may still serve"
    );
    cluster.launch(&OTHER);
    deployment.recover(&[&backup], &[SLEEPER]);
    let fresh = runtime.block_on(async { client_at(&cluster, "gateway-0") });
    runtime.block_on(fresh.create_bucket("late")).unwrap();
    put(&fresh, "new").unwrap();

    // It still has the id of the bucket that was lost.
    cluster.resume(SLEEPER);
    expect_silence(&cluster, &client);
    assert!(put(&client, "unseen").is_err());
    deployment.install(&[SLEEPER]);
    runtime.block_on(client.head("late", "new", None)).unwrap();
    let old = runtime.block_on(client.head("late", "old", None));
    assert_eq!(old.unwrap_err().kind(), ErrorKind::NotFound);
}

/// Has the deployment do without the second shard, and with new storage nodes in place of the old.
/// The cluster's own folder lists both, so that it can run both.
fn replace_the_island(cluster: &Cluster, deployment: &Deployment) {
    let file = cluster.dir().join("topology.toml");
    let mut topology: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
    let nodes = topology["nodes"].as_array_mut().unwrap();
    let name = |node: &toml::Value| node["name"].as_str().unwrap().to_owned();
    let is_storage = |node: &toml::Value| name(node).starts_with("storage");
    for (mut node, number) in nodes.clone().into_iter().filter(is_storage).zip(0..) {
        let name = toml::Value::from(format!("new-storage-{number}"));
        (node["name"], node["domain"], node["port"]) =
            (name.clone(), name, (9000 + 3 * number).into());
        nodes.push(node);
    }
    fs::write(file, topology.to_string()).unwrap();

    let nodes = topology["nodes"].as_array_mut().unwrap();
    nodes.retain(|node| {
        !is_storage(node) && !OTHER.contains(&&*name(node)) && name(node) != SLEEPER
    });
    let file = cluster.dir().join("next.toml");
    fs::write(&file, topology.to_string()).unwrap();
    cluster.run(&["generate", file.to_str().unwrap(), deployment.dir.to_str().unwrap()]);
    deployment.install(&["new-storage-0", "new-storage-1", "new-storage-2"]);
}

/// Nothing can stop an island that has a gateway, a shard and every storage node. So the recovery
/// takes its clients away.
#[test]
fn p1_h_no_token_works_both_on_an_island_and_in_the_cluster_that_has_replaced_it() {
    isolated(|| {
        let cluster = two_gateways(1);
        set_a_copy_aside(&cluster, 0);
        cluster.run(&["cluster", "add", dir(&cluster), "shard"]);
        save(&cluster, "early");
        let storage = ["storage-0", "storage-1", "storage-2"];
        let island = [&[SLEEPER][..], &storage, &OTHER].concat();
        let old_token = Config::load(cluster.client_config()).unwrap().token;
        island.iter().for_each(|node| cluster.pause(node));
        cluster.stop_repair();
        change_folders(&cluster, 0, exchange);
        override_shard(&cluster, ROOT);

        let deployment = Deployment::of(&cluster);
        replace_the_island(&cluster, &deployment);
        assert!(deployment.refusal(&[]).contains("--abandon"), "the island is forgotten");
        let abandon = format!("--abandon=shard-1,{}", storage.join(","));
        let plan = deployment.recover(&[&abandon], &island);
        assert!(plan.contains("The token key will be replaced"), "{plan}");
        island.iter().for_each(|node| cluster.resume(node));

        let client = client_of_the_sleeper(&cluster);
        cluster.runtime.block_on(async {
            assert_eq!(confirmed(&client, "later", REFUSAL).await, 0);
            let islander = connect(&cluster, |it| it.token = old_token).0;
            assert_eq!(islander.ready().await.unwrap_err().kind(), ErrorKind::Unauthenticated);
        });
        let cluster = cluster.with_new_client();
        save(&cluster, "later");
        expect_all(&cluster, "later");
    });
}
