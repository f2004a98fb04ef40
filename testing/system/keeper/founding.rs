//! A catalog that has been lost is never taken for a new one.

use std::fs;
use std::process::Command;
use std::time::Duration;

use keelhaul_client::{Client, Config, ErrorKind};
use keelhaul_lab::harness::{BUCKET, Harness};
use keelhaul_lab::{Cluster, keelhaul, wait_until};

const LOST: &str = "has served under one";

/// Stops all but the gateway, and starts a new root shard. The old one's folders are set aside.
fn replace_root_shard(cluster: &Cluster) {
    let nodes = cluster.nodes();
    nodes.iter().filter(|node| node.role != "gateway").for_each(|node| cluster.kill(&node.name));
    create_root_again(cluster);
}

/// Its members must be down.
fn create_root_again(cluster: &Cluster) {
    for member in cluster.nodes().iter().filter(|node| node.role == "catalog") {
        fs::rename(&member.data_dir, member.data_dir.with_extension("aside")).expect("a rename");
        let config = member.log.with_file_name("config.toml");
        let created =
            Command::new(keelhaul()).args(["catalog", "--create", "--config"]).arg(config).output();
        assert!(created.is_ok_and(|output| output.status.success()));
    }
    cluster.names("catalog").iter().for_each(|member| cluster.start_node(member));
}

/// Starts these nodes, and a keeper, which must say `reason` rather than make a map.
fn expect_refusal(cluster: &Cluster, storage: &[String], reason: &str) {
    let keeper = cluster.node("keeper-0");
    let complaints = || fs::read_to_string(&keeper.log).expect("a log").matches(reason).count();
    let before = complaints();
    std::thread::scope(|scope| {
        // Each start waits for its node to serve, or to be killed.
        let names = || storage.iter().chain([&keeper.name]);
        names().for_each(|name| _ = scope.spawn(|| cluster.try_start_node(name)));
        wait_until("the keeper says why it waits", || {
            assert!(!keeper.is_ready(), "the keeper has made a new map");
            complaints() > before && names().all(|name| cluster.node(name).pid.is_some())
        });
        names().for_each(|name| cluster.kill(name));
    });
}

#[test]
fn p1_b_an_empty_root_shard_gets_no_new_map_and_costs_no_chunk() {
    let cluster = Harness::start_unhedged(Cluster::builder());
    cluster.fill("kept", 50);
    cluster.wait_exact();
    replace_root_shard(&cluster);
    expect_refusal(&cluster, &cluster.names("storage"), LOST);

    let config = Config::load(cluster.client_config()).unwrap();
    let head = cluster.runtime.block_on(async {
        let client = Client::new(Config { timeout: Duration::from_secs(2), ..config }).unwrap();
        client.head(BUCKET, "kept/0", None).await.map(drop).map_err(|error| error.kind())
    });
    assert!(matches!(head, Err(ErrorKind::Unavailable | ErrorKind::TimedOut)), "{head:?}");

    for member in cluster.nodes().iter().filter(|node| node.role == "catalog") {
        cluster.wipe(&member.name);
        fs::rename(member.data_dir.with_extension("aside"), &member.data_dir).unwrap();
    }
    cluster.start_all();
    cluster.wait_exact();
    cluster.verify();
}

#[test]
fn p4_h_a_root_that_is_created_again_beside_running_keepers_answers_nothing() {
    let cluster = Harness::start(Cluster::builder());
    cluster.names("catalog").iter().for_each(|member| cluster.kill(member));
    create_root_again(&cluster);
    let client = cluster.client.with_timeout(Duration::from_secs(5));
    cluster.runtime.block_on(async {
        let (list, made) = tokio::join!(client.list_buckets(), client.create_bucket("lost"));
        assert!(list.is_err() && made.is_err(), "{list:?}, {made:?}");
    });
}

#[test]
fn one_storage_node_with_no_chunk_forbids_a_new_map_even_while_it_is_down() {
    let cluster = Harness::start(Cluster::builder());
    replace_root_shard(&cluster);
    let storage = cluster.names("storage");
    let (witness, others) = storage.split_first().unwrap();
    others.iter().for_each(|node| cluster.wipe(node));
    expect_refusal(&cluster, others, &format!("{witness} gives none"));
    expect_refusal(&cluster, &storage, LOST);

    cluster.wipe(witness);
    cluster.start_all();
}
