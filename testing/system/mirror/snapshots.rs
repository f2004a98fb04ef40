//! A source of several shards that is put back from snapshots, while its mirror is stopped or dead.

use std::process::Command;
use std::time::Duration;

use keelhaul_client::WatchFrom;
use keelhaul_lab::{Cluster, eventually};
use keelhaul_model::BucketId;
use keelhaul_rules::format::keys::NamePosition;
use rustix::process::Signal;

use crate::sites::{BUCKET, Running, Site, mirror, single};

/// Enough for each shard to have some.
const NAMES: usize = 24;

fn sharded() -> Cluster {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(2);
    cluster.set("keeper.feed_retention=2s").start()
}

/// Copies every node's folder as it is at one moment, and gives what puts those back.
fn snapshot(cluster: &Cluster) -> impl Fn() {
    let nodes = [cluster.names("catalog"), cluster.names("storage")].concat();
    let folders =
        Vec::from_iter(nodes.iter().map(|it| {
            (cluster.node(it).data_dir, cluster.dir().join(format!("snapshot-of-{it}")))
        }));
    let copy = |from: &std::path::Path, to: &std::path::Path| {
        _ = std::fs::remove_dir_all(to);
        assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
    };
    nodes.iter().for_each(|it| cluster.pause(it));
    folders.iter().for_each(|(own, snapshot)| copy(own, snapshot));
    nodes.iter().for_each(|it| cluster.resume(it));
    move || {
        cluster.kill_all();
        folders.iter().for_each(|(own, snapshot)| copy(snapshot, own));
        cluster.start_all();
    }
}

async fn put_all(site: &Site, size: usize) {
    for name in 0..NAMES {
        site.put(&name.to_string(), size).await;
    }
}

async fn await_empty_feed(site: &Site) {
    let changes = async || site.client.changes(BUCKET, "", &WatchFrom::Start, Duration::ZERO).await;
    eventually("the feed is empty", async || changes().await.is_ok_and(|it| it.changes.is_empty()))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_110_a_source_that_was_put_back_is_refused_though_its_root_has_lost_nothing() {
    let [east, west] = Site::several([sharded, single]);
    east.cluster.wait_healthy();
    east.mirror_once(&west, "");
    put_all(&east, 1).await;
    await_empty_feed(&east).await;
    east.mirror_once(&west, "");
    assert_eq!(west.contents(BUCKET).await, east.contents(BUCKET).await);

    // The root has the first keys, so the last is the other shard's.
    let position = |name: &String| NamePosition::new(256, BucketId(1), name).as_bytes()[0];
    let name = &(0..NAMES).map(|it| it.to_string()).max_by_key(position).unwrap();
    let put_back = snapshot(&east.cluster);
    east.put(name, 9).await;
    east.mirror_once(&west, "");
    put_back();
    // The feed first ends just where the cursor is, and then begins beyond it.
    for size in [2, 3] {
        east.put(name, size).await;
        await_empty_feed(&east).await;
        east.mirror_fails(&west, "--once --part 1/2", 1, "recovered or replaced");
    }
    east.mirror_fails(&west, "--once", 1, "recovered or replaced");
    assert_eq!(west.contents(BUCKET).await[name].0, 9);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_110_a_source_that_was_put_back_is_refused_though_the_mirror_was_killed_just_after_a_copy()
 {
    let [east, west] = Site::several([sharded, single]);
    east.cluster.wait_healthy();
    east.put("a", 1).await;
    east.mirror_once(&west, "");
    let put_back = snapshot(&east.cluster);
    let running = Running::start(mirror(&east.config(), &west.config(), BUCKET, ""));
    // This shows when it has started. It is killed well before a regular save.
    west.delete("a").await;
    west.await_equal(&east).await;
    east.put("a", 9).await;
    west.await_equal(&east).await;
    drop(running);

    put_back();
    east.put("a", 2).await;
    east.put("a", 3).await;
    await_empty_feed(&east).await;
    east.mirror_fails(&west, "--once", 1, "recovered or replaced");
    assert_eq!(west.contents(BUCKET).await["a"].0, 9);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_that_was_removed_and_added_again_is_not_taken_for_one_that_was_put_back() {
    let two_shards = || Cluster::builder().gateways(1).storage(3).catalog_shards(2).start();
    let [east, west] = Site::several([two_shards, single]);
    east.cluster.wait_healthy();
    put_all(&east, 1).await;
    east.mirror_once(&west, "");
    let (cluster, dir) = (&east.cluster, east.cluster.dir().to_str().unwrap());
    cluster.run(&["cluster", "remove", dir, "shard-1"]);
    cluster.run(&["cluster", "add", dir, "shard"]);
    put_all(&east, 2).await;
    east.mirror_once(&west, "");
    assert_eq!(west.contents(BUCKET).await, east.contents(BUCKET).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_110_a_mirror_that_wakes_does_not_save_its_lineage_over_a_later_one() {
    let [east, west] = Site::several([sharded, single]);
    east.cluster.wait_healthy();
    let sleeper = Running::start(mirror(&east.config(), &west.config(), BUCKET, ""));
    east.put("a", 1).await;
    west.await_equal(&east).await;
    sleeper.signal(Signal::STOP);
    let put_back = snapshot(&east.cluster);
    east.put("a", 9).await;
    east.mirror_once(&west, "");

    east.cluster.kill_all();
    let saves = async || west.place().await.1.saves;
    let before = saves().await;
    sleeper.signal(Signal::CONT);
    // It may give up on the source before it saves.
    let saved = async { while saves().await == before {} };
    _ = tokio::time::timeout(Duration::from_secs(5), saved).await;
    drop(sleeper);

    put_back();
    east.put("a", 2).await;
    east.put("a", 3).await;
    await_empty_feed(&east).await;
    east.mirror_fails(&west, "--once", 1, "recovered or replaced");
    assert_eq!(west.contents(BUCKET).await["a"].0, 9);
}
