//! One gateway's share of the farm: 60 connections of 128 streams.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use futures::future::join_all;
use keelhaul_mux::{Budget, Config};
use tokio::sync::watch;

use crate::support::{MIB, Peak, Peer, eventually, used, within};
use crate::workload::{self, download, upload};

const CONNECTIONS: u32 = 60;
const STREAMS: u32 = CONNECTIONS * 128;

/// Starts every stream, and lets the server work only once it has admitted all that it can.
/// Returns the most that it had at once.
async fn run_under(limit: u64) -> u32 {
    let mut peer = Peer::start(limit, Config::default()).await;
    let peak = Peak::watch(&peer.budget, used);
    let (gate, opened) = watch::channel(false);
    let counts = Arc::new((AtomicU32::new(0), AtomicU32::new(0)));
    let shared = counts.clone();
    peer.serve(move |request, stream| {
        let (counts, mut opened) = (shared.clone(), opened.clone());
        async move {
            let (admitted, most) = &*counts;
            most.fetch_max(admitted.fetch_add(1, SeqCst) + 1, SeqCst);
            opened.wait_for(|&is_open| is_open).await.unwrap();
            workload::serve(request, stream).await.unwrap();
            admitted.fetch_sub(1, SeqCst);
        }
    });

    let mut connections = Vec::new();
    for _ in 0..CONNECTIONS {
        connections.push(peer.connect(&Budget::new(64 * MIB)).await);
    }
    let mut streams = Vec::new();
    for (connection, number) in connections.iter().cycle().zip(0..STREAMS) {
        let (connection, blocks) = (connection.clone(), 1 + number % 7);
        streams.push(tokio::spawn(async move {
            match number / CONNECTIONS % 2 {
                0 => upload(&connection, blocks).await,
                _ => download(&connection, blocks).await,
            }
        }));
    }
    eventually(|| counts.0.load(SeqCst) == STREAMS || peer.budget.usage().waiting > 0).await;
    gate.send_replace(true);
    within(join_all(streams)).await.into_iter().for_each(Result::unwrap);

    assert!((limit / 4..=limit).contains(&peak.bytes()), "the peak was {}", peak.bytes());
    drop(connections);
    eventually(|| used(peer.budget.usage()) == 0).await;
    counts.1.load(SeqCst)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn p5_g_7680_streams_at_once_finish_in_256_mib() {
    assert_eq!(run_under(256 * MIB).await, STREAMS);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn p5_g_7680_streams_finish_in_32_mib_fewer_at_a_time() {
    let most = run_under(32 * MIB).await;
    assert!((CONNECTIONS..STREAMS / 2).contains(&most), "{most} were admitted at once");
}
