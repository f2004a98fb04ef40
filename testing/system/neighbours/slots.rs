//! Small operations, when slow streams want more slots than there are (P5.m).

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use keelhaul_client::{Config, DeleteOptions, GetOptions, ListOptions, PutOptions};
use keelhaul_lab::farm::{BUCKET, Farm, Gated};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, KIB, MIB, TIMEOUT, random_bytes};
use tokio::task::JoinSet;

/// Many times as long as a gateway takes to grant a slot that it has room for.
const FULL_FOR: Duration = Duration::from_secs(2);

/// Asks for `slow_streams` uploads and downloads that never end, of which some cannot get a slot.
async fn small_operations_pass(gateway_budget: &str, connections: usize, slow_streams: usize) {
    let cluster = Cluster::builder().caching().gateways(1).storage(3).catalog_shards(1);
    let tune = |config: &mut Config| {
        (config.connections, config.memory) = (connections, 4096 * MIB as u64);
    };
    let farm = Farm::on(cluster.gateway_memory(gateway_budget).start(), tune).await;
    let master = random_bytes(1, 8 * MIB);
    farm.put("master", &master).await;

    let (downloading, mut slow) = (Arc::new(AtomicUsize::new(0)), JoinSet::new());
    for number in 0..slow_streams {
        let (client, downloading) = (farm.client.with_timeout(TIMEOUT), downloading.clone());
        let (source, gate) = Gated::new(&master, true, 20 * KIB);
        slow.spawn(async move {
            let _shut = gate;
            if number % 2 == 0 {
                client.put(BUCKET, "slow", source, PutOptions::default()).await.unwrap();
            }
            let _unread = client.get(BUCKET, "master", GetOptions::default()).await.unwrap();
            downloading.fetch_add(1, Relaxed);
            std::future::pending::<()>().await;
        });
    }
    let open = || farm.cluster.metric("gateway-0", "keelhaul_open_requests") as usize;
    eventually("slow streams have slots", async || open() >= 128).await;

    let small = async |seed: u64| {
        let (name, body) =
            (format!("thumbnail-{seed}"), random_bytes(seed, 1 + seed as usize * 999));
        farm.put(&name, &body).await;
        farm.assert_holds(&name, &body).await;
        farm.client.head(BUCKET, &name, None).await.unwrap();
        farm.client.list_page(BUCKET, &ListOptions::default()).await.unwrap();
        farm.client.delete(BUCKET, &name, DeleteOptions::default()).await.unwrap();
    };
    // The gateway is full once it serves small operations for a while, and takes no other stream.
    let (mut most, mut since) = (open(), Instant::now());
    loop {
        let has_been_full = since.elapsed() >= FULL_FOR;
        futures::future::join_all((0..50).map(small)).await;
        match open() {
            now if now > most => (most, since) = (now, Instant::now()),
            _ if has_been_full => break,
            _ => {}
        }
    }
    assert!(most < slow_streams, "there was a slot for every one");
    assert!(slow.try_join_next().is_none(), "a slow stream was ended");
    assert!(downloading.load(Relaxed) > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_m_small_operations_pass_when_slow_streams_fill_the_gateway() {
    small_operations_pass("32MiB", 48, 48 * 120).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_m_small_operations_pass_when_slow_streams_fill_their_connection() {
    // More than the connection has slots for, even with a spare for each direction (P5.j).
    small_operations_pass("256MiB", 1, 600).await;
}
