//! A stalled stream holds nothing in the gateway, and nothing behind it.

use futures::future::join_all;
use keelhaul_lab::one_minute::eventually;
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::object::request::Operation;
use keelhaul_model::units::Size;
use keelhaul_mux::Credit;
use keelhaul_node::token::Claims;

use crate::cluster::{Cluster, HOUR, Plan, TENANT};
use crate::peer::{MIB, get, put, random_bytes, sum};
use crate::relay::State;

#[tokio::test(flavor = "multi_thread")]
async fn p5_e_stalled_streams_hold_no_pages_and_the_last_slot_still_works() {
    let (cluster, peer) = Cluster::start(Plan { memory: Size::mib(32), ..Plan::default() }).await;
    let body = random_bytes(16 * MIB);
    peer.put("master", &body).await.unwrap();
    let (mut uploads, mut downloads) = (Vec::new(), Vec::new());
    for number in 0..63 {
        let mut upload = peer.begin(put(&number.to_string())).await;
        upload.send(&body[..16 * BLOCK_SIZE]).await;
        uploads.push(upload);
    }
    for _ in 0..64 {
        downloads.push(peer.start(get("master")).await.unwrap());
    }
    cluster.await_uploaded(body.len() + 63 * 16 * BLOCK_SIZE).await;
    let is_free = async || cluster.metric("memory_held_bytes").await == 0.0;
    eventually("no page is held", is_free).await;

    peer.put("busy", &body).await.unwrap();
    peer.expect("busy", &body).await;
    assert_eq!(downloads[0].read().await.map(|got| sum(&got)), Ok(sum(&body)));
    uploads[0].end().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_every_stream_gets_through_a_budget_far_smaller_than_their_demand() {
    let (_cluster, peer) = Cluster::start(Plan { memory: Size::mib(16), ..Plan::default() }).await;
    let body = random_bytes(MIB + 1);
    let round_trip = async |number: u32| {
        peer.put(&number.to_string(), &body).await.unwrap();
        peer.expect(&number.to_string(), &body).await;
    };
    join_all((0..128).map(round_trip)).await;
}

/// A budget of 4 MiB, which only a node that is started in this way may have, has room for 1,900.
#[tokio::test(flavor = "multi_thread")]
async fn p5_g_more_uploads_may_pause_than_storage_nodes_can_keep_open() {
    const CONNECTIONS: usize = 30;
    const STREAMS: usize = 100;
    let plan = Plan { storage_memory: Size::mib(4), ..Plan::default() };
    let (cluster, _) = Cluster::start(plan).await;
    let (claims, body) = (Claims::unrestricted(TENANT, "test", HOUR), random_bytes(BLOCK_SIZE + 1));
    let peers = join_all((0..CONNECTIONS).map(|_| cluster.connect(&claims))).await;
    let begin = async |number: usize| {
        let mut upload = peers[number % CONNECTIONS].begin(put(&number.to_string())).await;
        upload.send(&body[..BLOCK_SIZE]).await;
        upload
    };
    let mut uploads = join_all((0..CONNECTIONS * STREAMS).map(begin)).await;
    cluster.await_uploaded(uploads.len() * BLOCK_SIZE).await;
    let is_free = async || cluster.metric("memory_held_bytes").await == 0.0;
    eventually("no page is held", is_free).await;
    for upload in &mut uploads {
        upload.send(&body[BLOCK_SIZE..]).await;
    }
    let ends = join_all(uploads.iter().map(|upload| upload.end())).await;
    assert_eq!(ends.iter().find(|end| end.is_err()), None);
    peers[0].expect("2999", &body).await;
}

/// Each chunk's second append begins while the first appends of a thousand others are still waiting.
#[tokio::test(flavor = "multi_thread")]
async fn p5_g_a_chunk_that_has_got_into_a_full_table_does_not_wait_behind_those_that_have_not() {
    let plan = Plan { storage_memory: Size::mib(4), ..Plan::default() };
    let (cluster, _) = Cluster::start(plan).await;
    let (claims, body) = (Claims::unrestricted(TENANT, "test", HOUR), random_bytes(BLOCK_SIZE + 1));
    let peers = join_all((0..30).map(|_| cluster.connect(&claims))).await;
    let begin = async |number: usize| {
        let mut upload = peers[number % peers.len()].begin(put(&number.to_string())).await;
        upload.send(&body[..BLOCK_SIZE]).await;
        upload
    };
    cluster.relays.iter().for_each(|relay| relay.set(State::Slow(1)));
    let mut uploads = join_all((0..3000).map(begin)).await;
    cluster.await_uploaded(uploads.len() * BLOCK_SIZE).await;
    for upload in &mut uploads {
        upload.send(&body[BLOCK_SIZE..]).await;
    }
    cluster.await_uploaded(uploads.len() * body.len()).await;
    cluster.relays.iter().for_each(|relay| relay.set(State::Running));
    let ends = join_all(uploads.iter().map(|upload| upload.end())).await;
    assert_eq!(ends.iter().find(|end| end.is_err()), None);
    peers[0].expect("2999", &body).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_38_a_large_downloads_head_does_not_wait_for_its_blocks() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let body = random_bytes(MIB);
    peer.put("a", &body).await.unwrap();
    cluster.relays.iter().for_each(|relay| relay.set(State::Paused));
    let download = peer.start(get("a")).await.unwrap();
    assert_eq!(download.head.end, MIB as u64);
    assert_eq!(cluster.metric("downloaded_bytes_total").await, 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_download_with_no_credit_still_gets_its_head() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    peer.put("a", b"bytes").await.unwrap();
    let nothing = Credit::Exactly(peer.budget.account("").empty_lease());
    let stream = peer.open(Operation::Get(get("a")), nothing).await;
    assert!(stream.head().await.unwrap().is_some());
    assert_eq!(cluster.metric("downloaded_bytes_total").await, 0.0);
}
