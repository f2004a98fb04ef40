//! What the tests of this suite share.

use std::fs;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_client::{Client, ErrorKind};
use keelhaul_lab::folders::{change_folders, copy_aside, exchange};
use keelhaul_lab::harness::{BUCKET, Harness, has_problem};
use keelhaul_lab::{Builder, Cluster, wait_until};
use serde_json::Value;

pub(crate) use crate::as_keeper::{connect, keeper_config};

pub(crate) const ROOT: [&str; 3] = ["catalog-0-0", "catalog-0-1", "catalog-0-2"];
pub(crate) const OTHER: [&str; 3] = ["catalog-1-0", "catalog-1-1", "catalog-1-2"];
/// Of so many names, each shard has some.
pub(crate) const NAMES: usize = 32;
/// How long a call gets that must not succeed. It outlasts any wait of a leader's that has a limit.
pub(crate) const REFUSAL: Duration = Duration::from_secs(5);
/// How long one gets that must.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);

pub(crate) fn with_shards(shards: usize) -> Builder {
    Cluster::builder().storage(3).catalog_shards(shards)
}

pub(crate) fn dir(cluster: &Cluster) -> &str {
    cluster.dir().to_str().unwrap()
}

pub(crate) fn succeeds(cluster: &Cluster, words: &[&str]) -> bool {
    cluster.command().args(words).output().unwrap().status.success()
}

/// A list needs every shard.
pub(crate) fn serves(cluster: &Cluster) -> bool {
    succeeds(cluster, &["ls", "kh://media", "--timeout=2s"])
}

pub(crate) fn kill(cluster: &Cluster, nodes: &[impl AsRef<str>]) {
    nodes.iter().for_each(|node| cluster.kill(node.as_ref()));
}

pub(crate) fn set_a_copy_aside(cluster: &Cluster, shard: u32) {
    change_folders(cluster, shard, copy_aside);
    wait_until("the shard has opened again", || serves(cluster));
}

/// Sets copies of some members' folders aside. Unlike a restart, that begins no new reign.
pub(crate) fn copy_while_paused(cluster: &Cluster, members: &[impl AsRef<str>]) {
    let members = || members.iter().map(AsRef::as_ref);
    members().for_each(|member| cluster.pause(member));
    members().for_each(|member| copy_aside(&cluster.node(member).data_dir));
    members().for_each(|member| cluster.resume(member));
}

/// Kills every node, exchanges a shard's folders with those that were set aside, and starts all.
pub(crate) fn restart_on_other_folders(cluster: &Cluster, shard: u32) {
    cluster.kill_all();
    exchange_folders(cluster, shard);
    cluster.start_down_nodes();
}

/// Its members must be down, and stay so.
pub(crate) fn exchange_folders(cluster: &Cluster, shard: u32) {
    let is_member = |name: &str| name.starts_with(&format!("catalog-{shard}-"));
    cluster.nodes().iter().filter(|it| is_member(&it.name)).for_each(|it| exchange(&it.data_dir));
}

/// Leaves a shard with only what the first of its members has.
pub(crate) fn override_shard(cluster: &Cluster, members: [&str; 3]) {
    kill(cluster, &members);
    members[1..].iter().for_each(|member| cluster.wipe(member));
    cluster.launch(&members);
    wait_until("the override has taken effect", || {
        fs::write(cluster.node(members[1]).data_dir.join("proceed-without-proof"), "").ok();
        members.iter().all(|member| cluster.node(member).is_ready())
    });
}

fn is_stopped(status: &Value, shard: u32) -> bool {
    has_problem(status, &format!("shard {shard} has gone back"))
}

/// The status must come to name the shard and hold collection. No list may be served meanwhile.
pub(crate) fn expect_stop(cluster: &Cluster, shard: u32) -> Value {
    let list = ["ls", "kh://media", "--timeout=1s"];
    cluster.wait_status("it is noticed", |status| {
        assert!(!succeeds(cluster, &list), "the old copy answers");
        is_stopped(status, shard) && status["collection_held"] == true
    })
}

/// For a shard that may lack only writes that the storage nodes can give back. Says whether it has
/// stopped. If not, the caller must find those writes.
pub(crate) fn stops(cluster: &Cluster, shard: u32) -> bool {
    let status = cluster.wait_status("it serves, or has stopped", |status| {
        is_stopped(status, shard) || serves(cluster)
    });
    is_stopped(&status, shard)
}

/// After that, the caller must find all that the shard's last member had.
pub(crate) fn recover_if_stopped(cluster: &Harness, shard: u32) {
    if stops(cluster, shard) {
        cluster.recover(&[]);
    }
}

pub(crate) fn wait_settled(cluster: &Cluster) {
    cluster.wait_status("it is healthy, and nothing moves", |status| {
        status["healthy"] == true && status["changes"].as_array().is_some_and(Vec::is_empty)
    });
}

/// Puts empty objects, which need no storage node for their bytes, and counts those confirmed.
pub(crate) async fn confirmed(client: &Client, prefix: &str, timeout: Duration) -> usize {
    let client = client.with_timeout(timeout);
    let put = async |number| {
        client.put(BUCKET, &format!("{prefix}/{number}"), Bytes::new(), Default::default()).await
    };
    join_all((0..NAMES).map(put)).await.iter().flatten().count()
}

/// Asks for those objects. Counts the ones that are found, and the ones that are said not to exist.
pub(crate) async fn found(client: &Client, prefix: &str, timeout: Duration) -> (usize, usize) {
    let client = client.with_timeout(timeout);
    let head = async |number| client.head(BUCKET, &format!("{prefix}/{number}"), None).await;
    let answers = join_all((0..NAMES).map(head)).await;
    let errors = answers.iter().filter_map(|answer| answer.as_ref().err());
    let denials =
        errors.filter(|it| matches!(it.kind(), ErrorKind::NotFound | ErrorKind::BucketNotFound));
    (answers.iter().flatten().count(), denials.count())
}

pub(crate) fn save(cluster: &Harness, prefix: &str) {
    assert_eq!(cluster.runtime.block_on(confirmed(&cluster.client, prefix, PATIENCE)), NAMES);
}

pub(crate) fn expect_all(cluster: &Harness, prefix: &str) {
    assert_eq!(cluster.runtime.block_on(found(&cluster.client, prefix, PATIENCE)), (NAMES, 0));
}

pub(crate) fn expect_no_denial(cluster: &Harness, prefix: &str) {
    let (_, denials) = cluster.runtime.block_on(found(&cluster.client, prefix, REFUSAL));
    assert_eq!(denials, 0, "saved objects are said not to exist");
}

/// How many copies of chunks the storage nodes that run have.
pub(crate) fn chunk_copies(cluster: &Cluster) -> f64 {
    let nodes = cluster.nodes().into_iter().filter(|node| node.role == "storage");
    nodes.filter_map(|node| node.metric("keelhaul_storage_chunks")).sum()
}

/// Gives the option with which `recover` restores it.
pub(crate) fn back_up(cluster: &Cluster, name: &str) -> String {
    let dir = dir(cluster);
    let (file, config) = (format!("{dir}/{name}"), format!("{dir}/nodes/keeper-0/config.toml"));
    cluster.run(&["catalog", "backup", &file, "--keeper-config", &config]);
    format!("--backup={file}")
}
