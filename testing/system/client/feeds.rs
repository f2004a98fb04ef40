//! Feeds of changes and gets that wait, through the library and the commands.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_client::{
    BucketOptions, ChangeKind, Client, CopyOptions, DeleteOptions, ErrorKind, GetOptions,
    PutOptions, Watch, WatchFrom,
};
use keelhaul_lab::farm::{BUCKET, Farm, connect};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Builder, Cluster, MIB, random_bytes};
use serde_json::Value;
use tokio::time::timeout;

use crate::pace::at_the_pace_of;

const FEED: &str = "masters";
/// Only a test that is failing waits for so long.
const LONG: Duration = Duration::from_secs(50);

async fn make_feed(client: &Client) {
    let options = BucketOptions { feed: true, ..BucketOptions::default() };
    assert!(client.create_bucket_with(FEED, options).await.unwrap().feed);
}

async fn put(client: &Client, name: &str) -> u64 {
    client.put(FEED, name, Bytes::from("bytes"), PutOptions::default()).await.unwrap().version
}

async fn next(watch: &mut Watch) -> (String, ChangeKind, u64) {
    let change = timeout(LONG, watch.next()).await.unwrap().unwrap();
    (change.name.clone(), change.kind(), change.version)
}

fn waiting(wait: Duration) -> GetOptions {
    GetOptions { wait, ..GetOptions::default() }
}

/// Unlike a single process, it exports the metrics of the catalog and the keeper.
fn small_cluster() -> Builder {
    Cluster::builder().gateways(1).storage(3).catalog_shards(1)
}

fn subscriptions(cluster: &Cluster) -> f64 {
    total(cluster, "keelhaul_catalog_subscriptions")
}

fn total(cluster: &Cluster, metric: &str) -> f64 {
    cluster.nodes().iter().filter_map(|node| node.metric(metric)).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn o_102_puts_copies_completions_deletes_and_expiry_are_all_in_the_feed() {
    let farm = Farm::single().await;
    let client = &farm.client;
    make_feed(client).await;
    let mut watch = client.watch(FEED, "in/", WatchFrom::Now).await.unwrap();
    put(client, "elsewhere").await;
    put(client, "in/put").await;
    assert_eq!(next(&mut watch).await, ("in/put".into(), ChangeKind::Put, 1));
    client.copy(FEED, "in/put", FEED, "in/copy", CopyOptions::default()).await.unwrap();
    assert_eq!(next(&mut watch).await, ("in/copy".into(), ChangeKind::Put, 1));

    let upload = client.create_multipart(FEED, "in/parts", Default::default()).await.unwrap();
    let part = upload.put_part(1, Bytes::from("part"), None).await.unwrap();
    client.delete(FEED, "in/put", DeleteOptions::default()).await.unwrap();
    assert_eq!(next(&mut watch).await, ("in/put".into(), ChangeKind::Delete, 1));
    upload.complete(&[part], Default::default()).await.unwrap();
    assert_eq!(next(&mut watch).await, ("in/parts".into(), ChangeKind::Put, 1));

    farm.cluster.run(&["admin", "expire", "kh://masters/in/copy", "--after=1s"]);
    assert_eq!(next(&mut watch).await, ("in/copy".into(), ChangeKind::Delete, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn o_104_a_watch_needs_a_feed_a_right_to_list_and_a_cursor_of_its_own_bucket() {
    let farm = Farm::single().await;
    make_feed(&farm.client).await;
    let with = |grant| connect(&farm.cluster, |it| it.token = farm.token(&[grant])).0;
    let refusal = async |client: &Client, bucket, prefix, from| {
        client.watch(bucket, prefix, from).await.err().map(|error| error.kind())
    };
    let (lister, reader) = (with("--grant=list:masters/in/"), with("--grant=read:masters"));
    assert_eq!(refusal(&lister, FEED, "in/a", WatchFrom::Start).await, None);
    assert_eq!(refusal(&lister, FEED, "i", WatchFrom::Start).await, Some(ErrorKind::Forbidden));
    assert_eq!(refusal(&reader, FEED, "", WatchFrom::Start).await, Some(ErrorKind::Forbidden));
    let get = lister.get(FEED, "in/a", waiting(LONG)).await;
    assert_eq!(get.unwrap_err().kind(), ErrorKind::Forbidden);

    let client = &farm.client;
    assert_eq!(refusal(client, BUCKET, "", WatchFrom::Now).await, Some(ErrorKind::NoFeed));
    assert_eq!(refusal(client, "none", "", WatchFrom::Now).await, Some(ErrorKind::BucketNotFound));
    let cursor = client.changes(FEED, "", &WatchFrom::Now, Duration::ZERO).await.unwrap().cursor;
    for (bucket, cursor) in [(BUCKET, cursor), (FEED, String::new()), (FEED, "A".repeat(7000))] {
        let refusal = refusal(client, bucket, "", WatchFrom::Cursor(cursor)).await;
        assert_eq!(refusal, Some(ErrorKind::Invalid));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_105_the_keeper_trims_a_feed_and_a_reader_that_fell_behind_is_told() {
    let cluster = small_cluster().set("keeper.feed_retention=1s").start();
    let farm = Farm::on(cluster, |_| {}).await;
    make_feed(&farm.client).await;
    let mut stalled = farm.client.watch(FEED, "", WatchFrom::Now).await.unwrap();
    put(&farm.client, "a").await;
    let purged = || total(&farm.cluster, "keelhaul_keeper_purged_records_total");
    eventually("the change has been removed", async || purged() > 0.0).await;
    assert_eq!(stalled.next().await.unwrap_err().kind(), ErrorKind::CursorExpired);
}

#[tokio::test]
async fn o_100_a_get_waits_beyond_its_clients_timeout_and_no_longer_than_it_asked() {
    let timeout = Duration::from_secs(3);
    let farm = Farm::on(small_cluster().start(), |_| {}).await;
    let (client, log) = connect(&farm.cluster, |config| config.timeout = timeout);
    let (body, began) = (random_bytes(1, 3 * MIB), Instant::now());
    let get = async { client.get(BUCKET, "late", waiting(LONG)).await?.bytes().await };
    let put = async {
        let never = client.get(BUCKET, "never", waiting(timeout + timeout / 4)).await;
        assert_eq!(never.unwrap_err().kind(), ErrorKind::NotFound);
        assert!(began.elapsed() >= timeout + timeout / 4);
        tokio::time::sleep(timeout).await;
        farm.put("late", &body).await
    };
    at_the_pace_of(&farm, async {
        assert!(tokio::join!(get, put).0.unwrap() == body);
    })
    .await;
    assert_eq!(log.take_attempts().len(), 2);
    eventually("the shard has let go", async || subscriptions(&farm.cluster) == 0.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_m_gets_that_wait_leave_the_reserved_slots_to_small_operations() {
    let farm = Farm::on(Cluster::builder().serve(), |config| config.connections = 1).await;
    let body = Bytes::from("bytes");
    let gets = join_all((0..200).map(|_| farm.read_with("wanted", waiting(LONG))));
    let small = async {
        let open = || farm.cluster.metric("serve", "keelhaul_open_requests");
        eventually("every ordinary slot is taken", async || open() == 128.0).await;
        assert_eq!(farm.read("wanted").await, Err(ErrorKind::NotFound));
        farm.put("wanted", &body).await
    };
    assert!(tokio::join!(gets, small).0.iter().all(|got| got.as_ref() == Ok(&body)));
}

#[tokio::test(flavor = "multi_thread")]
async fn o_101_a_watch_and_a_waiting_get_outlive_a_gateway_that_dies_and_one_that_drains() {
    let farm = Farm::replicated(|config| config.connections = 1).await;
    make_feed(&farm.client).await;
    let writer = connect(&farm.cluster, |_| {}).0;
    let mut watch = farm.client.watch(FEED, "", WatchFrom::Now).await.unwrap();
    for (name, end) in [("killed", Cluster::kill as fn(&_, &_)), ("drained", Cluster::terminate)] {
        let get = farm.client.get(FEED, name, waiting(LONG));
        let fault = async {
            // The name, the feed, and the key that tells of moves.
            eventually("both are parked", async || subscriptions(&farm.cluster) == 3.0).await;
            let gateway = farm.log.gateway_at(0);
            end(&farm.cluster, &gateway);
            put(&writer, name).await;
            gateway
        };
        let (got, change, gateway) = tokio::join!(get, next(&mut watch), fault);
        assert_eq!((got.unwrap().info().size, &*change.0), (5, name));
        farm.cluster.start_node(&gateway);
    }
}

#[test]
fn the_commands_follow_a_feed_and_wait_for_a_name() {
    let cluster = small_cluster().start();
    let start =
        |arguments: &[&str]| cluster.command().args(arguments).stdout(Stdio::piped()).spawn();
    let first_changes = |from: &str, count| {
        let mut watch = start(&["watch", "kh://masters/in/", "--json", "--from", from]).unwrap();
        let lines = BufReader::new(watch.stdout.take().unwrap()).lines().take(count);
        let changes = Vec::<Value>::from_iter(lines.map(|it| it.unwrap().parse().unwrap()));
        watch.kill().and_then(|()| watch.wait()).unwrap();
        changes
    };
    cluster.run(&["mb", "kh://masters", "--feed"]);
    cluster.run(&["mb", "kh://masters", "--feed", "--ignore-existing"]);
    cluster.run(&["mb", "kh://plain"]);
    let late = start(&["mb", "kh://plain", "--feed", "--ignore-existing"]).unwrap().wait().unwrap();
    assert_eq!(late.code(), Some(1));
    let never = start(&["cat", "kh://masters/never", "--wait=50ms"]).unwrap().wait().unwrap();
    assert_eq!(never.code(), Some(3));

    let cat = start(&["cat", "kh://masters/in/a", "--wait=50s"]).unwrap();
    keelhaul_lab::wait_until("it waits", || subscriptions(&cluster) == 2.0);
    let source = cluster.client_config();
    cluster.run(&["cp", source.to_str().unwrap(), "kh://masters/in/a"]);
    assert_eq!(cat.wait_with_output().unwrap().stdout, std::fs::read(source).unwrap());
    cluster.run(&["rm", "kh://masters/in/a"]);

    let changes = first_changes("start", 2);
    for (change, kind) in changes.iter().zip(["put", "delete"]) {
        assert!(change["name"] == "in/a" && change["kind"] == kind && change["version"] == 1);
    }
    assert_eq!(first_changes(changes[0]["cursor"].as_str().unwrap(), 1), changes[1..]);
}
