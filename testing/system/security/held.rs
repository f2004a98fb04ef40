//! A gateway that may have missed a revocation holds its streams still, and ends only the revoked ones (O-79).

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_client::{Client, Config, ErrorKind, FollowOptions, GetOptions, PutOptions};
use keelhaul_lab::farm::{BUCKET, Farm};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, Lab, MIB, eventually_within, random_bytes};
use keelhaul_model::cluster::policy_change::Change;
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};

use crate::revoking::{client_at, mint, revocation_of};

const ROOT: [&str; 3] = ["catalog-0-0", "catalog-0-1", "catalog-0-2"];
const LONG: Duration = Duration::from_secs(300);

fn live() -> PutOptions {
    PutOptions { live: true, ..PutOptions::default() }
}

async fn await_doubt(cluster: &Cluster, gateway: &str, token: &str) {
    let is_in_doubt = async || {
        let client = client_at(cluster, gateway, token).with_timeout(Duration::from_secs(2));
        client.ready().await.is_err_and(|error| error.to_string().contains("may have missed"))
    };
    eventually_within(LONG, "it takes no connection", is_in_doubt).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_j_resting_transfers_outlast_an_outage_of_the_root_that_is_longer_than_the_lease() {
    let farm = Farm::replicated(|_| {}).await;
    let (cluster, body) = (&farm.cluster, random_bytes(1, 24 * MIB));
    let config = Config::load(cluster.client_config()).unwrap();
    farm.put("film", &body).await;
    let download = farm.client.get(BUCKET, "film", GetOptions::default()).await.unwrap();
    let mut uploads = [("plain", PutOptions::default()), ("live", live())]
        .map(|(name, options)| (name, farm.client.upload(BUCKET, name, None, options)));
    for (_, upload) in &mut uploads {
        upload.write(body.slice(..1_000_000)).await.unwrap();
    }
    let options = FollowOptions { offset: 999_999, wait: LONG };
    farm.client.follow(BUCKET, "live", options).await.unwrap().next().await.unwrap();
    let gateways = cluster.names("gateway");
    let uploaded = |it: &String| cluster.metric(it, "keelhaul_uploaded_bytes_total") as usize;
    let have_begun = async || gateways.iter().map(uploaded).sum::<usize>() > body.len() + 1_990_000;
    eventually("both have begun", have_begun).await;

    // With a storage node gone too, no gateway can tell that it is not cut off.
    let paused = [&ROOT[..], &["storage-0"]].concat();
    paused.iter().for_each(|node| cluster.pause(node));
    for gateway in &gateways {
        await_doubt(cluster, gateway, &config.token).await;
    }
    sleep(config.timeout + Duration::from_secs(10)).await;
    paused.iter().for_each(|node| cluster.resume(node));
    for gateway in &gateways {
        let client = client_at(cluster, gateway, &config.token);
        eventually("it serves again", async || client.head(BUCKET, "film", None).await.is_ok())
            .await;
    }

    for (name, mut upload) in uploads {
        upload.write(body.slice(1_000_000..)).await.unwrap();
        upload.finish().await.unwrap();
        farm.assert_holds(name, &body).await;
    }
    assert!(download.bytes().await.unwrap() == body);
}

#[test]
fn s_6_a_gateway_that_has_missed_a_revocation_moves_no_byte_for_that_token() {
    Lab::run(Cluster::builder().caching().gateways(2).storage(3).catalog_shards(1), |lab| {
        Runtime::new().unwrap().block_on(async {
            let (stolen, admin) = (mint(lab, &[]), mint(lab, &["--admin"]));
            let at_first = |token| client_at(lab, "gateway-0", token).with_timeout(LONG);
            let (thief, honest) = (at_first(&stolen), at_first(&admin));
            let body = random_bytes(1, 48 * MIB);
            honest.create_bucket(BUCKET).await.unwrap();
            honest.put(BUCKET, "film", body.clone(), PutOptions::default()).await.unwrap();
            let get =
                async |client: &Client| client.get(BUCKET, "film", GetOptions::default()).await;
            let (taken, kept) = tokio::try_join!(get(&thief), get(&honest)).unwrap();
            let uploaded = || lab.metric("gateway-0", "keelhaul_uploaded_bytes_total") as usize;
            let before = uploaded();
            let mut upload = thief.upload(BUCKET, "forged", None, live());
            upload.write(body.slice(..MIB)).await.unwrap();
            eventually("it has begun", async || uploaded() >= before + MIB).await;

            lab.network().partition(&["gateway-0"], &[&ROOT[..], &["gateway-1"]].concat());
            let revoke = Some(Change::Revoke(revocation_of(&stolen)));
            client_at(lab, "gateway-1", &admin).admin_policy(revoke).await.unwrap_err();
            await_doubt(lab, "gateway-0", &admin).await;
            let before = uploaded();
            upload.write(Bytes::from(vec![0; 64 << 10])).await.unwrap();
            let mut taken = Box::pin(taken.bytes());
            assert!(timeout(Duration::from_secs(8), &mut taken).await.is_err(), "it was not held");
            assert_eq!(uploaded(), before);

            lab.network().heal();
            assert_eq!(taken.await.map(drop).unwrap_err().kind(), ErrorKind::Unauthenticated);
            upload.finish().await.unwrap_err();
            assert_eq!(uploaded(), before);
            assert!(kept.bytes().await.unwrap() == body);
        });
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn o_79_other_shards_serve_beyond_the_lease_without_the_roots_machines() {
    expect_service_without_the_root(async |cluster, _| {
        ["gateway-1", "storage-0"].iter().for_each(|node| cluster.kill(node));
        sleep(Duration::from_secs(115)).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_79_other_shards_serve_again_as_soon_as_they_are_back() {
    expect_service_without_the_root(async |cluster, token| {
        let other = ["catalog-1-0", "catalog-1-1", "catalog-1-2"];
        other.iter().chain(&["storage-0"]).for_each(|node| cluster.pause(node));
        await_doubt(cluster, "gateway-0", token).await;
        other.iter().for_each(|member| cluster.resume(member));
    })
    .await;
}

/// Kills the root shard, and expects the other to serve once `meanwhile` has ended.
async fn expect_service_without_the_root(meanwhile: impl AsyncFnOnce(&Cluster, &str)) {
    let cluster = Cluster::builder().gateways(2).storage(3).catalog_shards(2).start();
    let farm = Farm::on(cluster, |_| {}).await;
    let (cluster, token) = (&farm.cluster, mint(&farm.cluster, &[]));
    let client = client_at(cluster, "gateway-0", &token).with_timeout(Duration::from_secs(5));
    // Of so many names, each shard has some.
    let put = async |n: u32| {
        client.put(BUCKET, &n.to_string(), Bytes::from("a"), PutOptions::default()).await
    };
    let is_served = async || join_all((0..32).map(put)).await.iter().any(Result::is_ok);
    eventually("it serves", is_served).await;

    ROOT.iter().for_each(|member| cluster.kill(member));
    meanwhile(cluster, &token).await;
    eventually("it still serves", is_served).await;
}
