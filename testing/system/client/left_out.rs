//! Long transfers at a gateway that lacks a shard (O-79).

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_client::{AttemptOutcome, Client, ErrorKind};
use keelhaul_lab::farm::{BUCKET, client_at, connect};
use keelhaul_lab::{Cluster, Lab, MIB, eventually, random_bytes};
use tokio::runtime::Runtime;
use tokio::time::sleep;

const SECOND_SHARD: [&str; 3] = ["catalog-1-0", "catalog-1-1", "catalog-1-2"];

/// Of so many names, each shard has some.
const NAMES: usize = 16;

/// `test` gets a client with one connection, the gateway that this is to, and a client of the other.
fn with_two_shards(test: impl AsyncFnOnce(&Lab, Client, &str, Client) + Send) {
    let cluster = Cluster::builder().gateways(2).storage(3).catalog_shards(2);
    Lab::run(cluster.set("keeper.grace=30s"), |lab| {
        Runtime::new().unwrap().block_on(async {
            let (client, log) = connect(lab, |config| config.connections = 1);
            client.create_bucket(BUCKET).await.unwrap();
            let own = log.gateway_at(0);
            let other = if own == "gateway-0" { "gateway-1" } else { "gateway-0" };
            test(lab, client, &own, client_at(lab, other)).await;
        });
    });
}

async fn put_all(client: &Client, body: &Bytes) -> Vec<Result<(), ErrorKind>> {
    let put = async |n: usize| {
        let put = client.put(BUCKET, &n.to_string(), body.clone(), Default::default()).await;
        put.map(drop).map_err(|it| it.cause_kind())
    };
    join_all((0..NAMES).map(put)).await
}

#[test]
fn o_79_a_download_leaves_a_gateway_that_cannot_keep_its_version() {
    with_two_shards(async |lab, client, own, other| {
        let body = random_bytes(1, 4 * MIB);
        assert_eq!(put_all(&other, &body).await, [Ok(()); NAMES]);
        let get = async |n: usize| client.get(BUCKET, &n.to_string(), Default::default()).await;
        let downloads = join_all((0..NAMES).map(get)).await;
        lab.network().partition(&[own], &SECOND_SHARD);
        assert_eq!(put_all(&other, &Bytes::new()).await, [Ok(()); NAMES]);
        let read_slowly = async |mut download: keelhaul_client::Download| {
            let mut read = Vec::new();
            while let Some(block) = download.next().await.unwrap() {
                read.extend_from_slice(&block);
                sleep(Duration::from_secs(70) * block.len() as u32 / body.len() as u32).await;
            }
            assert!(read == body);
        };
        join_all(downloads.into_iter().map(|it| read_slowly(it.unwrap()))).await;
    });
}

#[test]
fn o_79_a_pipe_leaves_a_gateway_that_cannot_record_its_checkpoint() {
    with_two_shards(async |lab, client, own, _| {
        let hasty = client_at(lab, own).with_timeout(Duration::from_secs(5));
        assert_eq!(put_all(&client, &Bytes::new()).await, [Ok(()); NAMES]);
        lab.network().partition(&[own], &SECOND_SHARD);
        let name = put_all(&hasty, &Bytes::new()).await.iter().position(Result::is_err).unwrap();
        lab.network().heal();
        let name = name.to_string();
        eventually("the link is back", async || hasty.head(BUCKET, &name, None).await.is_ok())
            .await;

        let uploaded = |it: &String| lab.metric(it, "keelhaul_uploaded_bytes_total") > 0.0;
        let (piece, mut upload) =
            (random_bytes(1, MIB), client.upload(BUCKET, &name, None, Default::default()));
        upload.write(piece.clone()).await.unwrap();
        eventually("it has begun", async || lab.names("gateway").iter().any(uploaded)).await;
        lab.network().partition(&[own], &SECOND_SHARD);
        // More than the client keeps.
        for _ in 1..160 {
            upload.write(piece.clone()).await.unwrap();
        }
        assert_eq!(upload.finish().await.unwrap().size, 160 * MIB as u64);
    });
}

/// That gateway answers pings and trials, and holds such a request for seconds.
#[test]
fn o_80_a_download_that_gets_no_head_asks_another_gateway() {
    with_two_shards(async |lab, _, _, other| {
        let (client, log) = connect(lab, |config| config.connections = 2);
        assert_eq!(put_all(&other, &random_bytes(1, MIB)).await, [Ok(()); NAMES]);
        let mut names = (0..NAMES).map(|it| it.to_string());
        let name = loop {
            let name = names.next().expect("each shard has some");
            if other.shard_of(BUCKET, &name).await.unwrap() == 1 {
                break name;
            }
        };
        client.ready().await.unwrap();
        let own = log.gateway_at(0);
        lab.network().partition(&[&own], &SECOND_SHARD);
        let slow_reader = client.on_connection(0).with_read_ahead(0);
        drop(slow_reader.get(BUCKET, &name, Default::default()).await.unwrap());
        let attempts = log.take_attempts();
        let refused = AttemptOutcome::Failed(ErrorKind::Unavailable);
        assert!(attempts.iter().all(|it| it.outcome != refused), "{attempts:?}");
    });
}

#[test]
fn o_79_a_download_that_has_no_other_gateway_goes_on_without_its_shard() {
    with_two_shards(async |lab, _, own, other| {
        let (client, body) = (client_at(lab, own), random_bytes(1, 8 * MIB));
        assert_eq!(put_all(&other, &body).await, [Ok(()); NAMES]);
        let get = async |n: usize| client.get(BUCKET, &n.to_string(), Default::default()).await;
        let downloads = join_all((0..NAMES).map(get)).await;
        lab.network().partition(&[own], &SECOND_SHARD);
        sleep(Duration::from_secs(15)).await;
        for download in downloads {
            assert!(download.unwrap().bytes().await.unwrap() == body);
        }
    });
}

/// Downloads pause at the first gateway while that lacks the second shard and `others`.
fn keep_versions_without(gateways: usize, others: &[&str]) {
    let cluster = Cluster::builder().gateways(gateways).storage(3).catalog_shards(2);
    Lab::run(cluster.set("keeper.grace=30s"), |lab| {
        Runtime::new().unwrap().block_on(async {
            let (client, body) = (client_at(lab, "gateway-0"), random_bytes(1, 8 * MIB));
            client.create_bucket(BUCKET).await.unwrap();
            assert_eq!(put_all(&client, &body).await, [Ok(()); NAMES]);
            let get = async |n: usize| client.get(BUCKET, &n.to_string(), Default::default()).await;
            let downloads = join_all((0..NAMES).map(get)).await;
            assert_eq!(put_all(&client, &Bytes::new()).await, [Ok(()); NAMES]);
            lab.network().partition(&["gateway-0"], &[&SECOND_SHARD, others].concat());
            sleep(Duration::from_secs(70)).await;
            for download in downloads {
                assert!(download.unwrap().bytes().await.unwrap() == body);
            }
        });
    });
}

#[test]
fn p4_d_a_keeper_renews_versions_for_the_only_gateway_while_that_lacks_their_shard() {
    keep_versions_without(1, &[]);
}

#[test]
fn p4_d_another_gateway_renews_versions_for_one_that_lacks_their_shard_and_the_keepers() {
    keep_versions_without(2, &["keeper-0", "keeper-1"]);
}

#[test]
fn o_141_a_gateway_that_alone_lacks_the_root_adds_nothing_under_a_quota() {
    with_two_shards(async |lab, _, own, _| {
        let client = client_at(lab, own);
        lab.run(&["admin", "quota", "default", "--objects=1000"]);
        client.usage().await.unwrap();
        assert_eq!(put_all(&client, &Bytes::new()).await, [Ok(()); NAMES]);
        lab.network().partition(&[own], &["catalog-0-0", "catalog-0-1", "catalog-0-2"]);
        let hasty = client.with_timeout(Duration::from_secs(3));
        let is_refused = async |n: usize| {
            let put = hasty.put(BUCKET, &n.to_string(), Bytes::new(), Default::default()).await;
            put.is_err_and(|it| it.to_string().contains("cannot reach shard 0, and another can"))
        };
        let are_refused = async || join_all((0..NAMES * 2).map(is_refused)).await.contains(&true);
        eventually("puts to the other shard are refused", are_refused).await;
    });
}
