//! A popular chunk is read from storage once, and that changes no answer.

use std::time::Duration;

use futures::future::join_all;
use keelhaul_lab::one_minute::eventually;
use keelhaul_model::ErrorKind;
use keelhaul_model::chunk::Scheme;
use keelhaul_model::object::range::{Bounded, Kind};

use crate::cluster::{Cluster, Plan};
use crate::peer::{MIB, get, random_bytes, sum};

#[tokio::test(flavor = "multi_thread")]
async fn p4_h_a_popular_object_is_served_from_memory_until_it_is_replaced() {
    let plan = Plan { storage_nodes: 6, scheme: Scheme::Rs4Plus2, cache: None, ..Plan::default() };
    let (cluster, peer) = Cluster::start(plan).await;
    for size in [1000, 5 * MIB + 77_777, 5 * MIB + 77_777, 1000] {
        let body = random_bytes(size);
        peer.put("a", &body).await.unwrap();
        for _ in 0..3 {
            peer.expect("a", &body).await;
        }
        // A read that a hedge has overtaken may be answered after its get has ended.
        eventually("the earlier reads have ended", async || {
            let before = cluster.storage_metric("sent_bytes_total").await;
            tokio::time::sleep(Duration::from_millis(500)).await;
            cluster.storage_metric("sent_bytes_total").await == before
        })
        .await;
        let sent = cluster.storage_metric("sent_bytes_total").await;
        peer.expect("a", &body).await;
        let range = Bounded { start: size as u64 / 3, end: size as u64 / 2 };
        assert!(peer.range("a", Kind::Bounded(range)).await.unwrap() == body[size / 3..size / 2]);
        assert_eq!(cluster.storage_metric("sent_bytes_total").await, sent);
    }
}

/// Pauses the clock during `work`, and gives it a millisecond for each ten that really pass. The gateway's
/// queue for its cores needs those ticks.
async fn in_slow_motion<T>(work: impl Future<Output = T>) -> T {
    // A paused clock skips to the next timer whenever the runtime is idle, unless a blocking task runs.
    let (tick, mut ticks) = tokio::sync::mpsc::channel(1);
    tokio::task::spawn_blocking(move || {
        while tick.blocking_send(()).is_ok() {
            std::thread::sleep(Duration::from_millis(10));
        }
    });
    tokio::time::pause();
    let mut work = std::pin::pin!(work);
    loop {
        tokio::select! {
            output = &mut work => {
                tokio::time::resume();
                return output;
            }
            _ = ticks.recv() => tokio::time::advance(Duration::from_millis(1)).await,
        }
    }
}

/// A crowd waits half a second for a shared read, and then rightly reads again. So the test holds the clock back.
#[tokio::test]
async fn p5_e_a_crowd_shares_its_reads_and_those_who_stall_hold_nothing() {
    let (cluster, peer) = Cluster::start(Plan { cache: None, ..Plan::default() }).await;
    let body = random_bytes(8 * MIB);
    peer.put("a", &body).await.unwrap();
    let crowd = async {
        let downloads = join_all((0..64).map(async |_| peer.start(get("a")).await.unwrap())).await;
        for got in join_all(downloads[32..].iter().map(|download| download.read())).await {
            assert_eq!(sum(&got.unwrap()), sum(&body));
        }
        downloads
    };
    let _stalled = in_slow_motion(crowd).await;
    assert!(cluster.metric("cache_shared_bytes_total").await > 0.0);
    let missed = cluster.metric("cache_missed_bytes_total").await;
    assert!(missed < 4.0 * body.len() as f64, "{missed} bytes were read");
    eventually("no page is held", async || cluster.metric("memory_held_bytes").await == 0.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_f_damaged_bytes_are_never_kept() {
    let (cluster, peer) = Cluster::start(Plan { cache: None, ..Plan::default() }).await;
    let body = random_bytes(1000);
    peer.put("a", &body).await.unwrap();
    let chunk = cluster.chunks("a").await[0];
    for node in 0..3 {
        eventually("it has its copy", async || cluster.has(node, &chunk).await).await;
        cluster.damage(node, &body[..32]);
    }
    for got in join_all((0..8).map(|_| peer.get("a"))).await {
        assert_eq!(got, Err(ErrorKind::Unavailable));
    }
    assert_eq!(cluster.metric("memory_cached_bytes").await, 0.0);
}
