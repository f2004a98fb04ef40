//! Uploads that meet the audit's fence (P1.h).

use keelhaul_lab::one_minute::eventually;
use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::units::Time;
use keelhaul_model::{BLOCK_SIZE, ErrorKind, NodeId};

use crate::cluster::{Cluster, Plan};
use crate::peer::{MIB, put, random_bytes};
use crate::relay::State;
use crate::resuming::checkpoint;

/// Ends an attempt that has sealed a chunk which no record names, after an audit has begun, and after the
/// first `gone` storage nodes have gone.
async fn end_behind_the_fence(gone: u32) -> Result<(), ErrorKind> {
    let plan = Plan { max_chunk_age: Time::secs(1), ..Plan::default() };
    let (cluster, peer) = Cluster::start(plan).await;
    let (request, body) = (put("a"), random_bytes(4 * BLOCK_SIZE));
    let mut holder = peer.begin(request.clone()).await;
    holder.send(&random_bytes(BLOCK_SIZE)).await;
    checkpoint(&holder).await.unwrap();
    let mut late = peer.begin(request).await;
    late.send(&body).await;
    let chunks = async |count| cluster.storage_metric("chunks").await >= count;
    eventually("both are sealed everywhere", async || chunks(6.0).await).await;

    (0..gone).for_each(|node| cluster.relays[node as usize].set(State::Dead));
    let next = ClusterMap::clone(&cluster.catalog.refresh_map().await.unwrap());
    let map = cluster.catalog.update_map(next).await.unwrap();
    cluster.catalog.raise_audit_fence(&map).await.unwrap();
    late.end().await?;
    peer.expect("a", &body).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_h_an_upload_passes_the_fence_while_a_quorum_shows_its_chunks() {
    assert_eq!(end_behind_the_fence(1).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_h_silent_nodes_do_not_let_an_upload_pass_the_fence() {
    assert_eq!(end_behind_the_fence(2).await, Err(ErrorKind::Superseded));
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_h_a_coded_upload_that_spans_an_audit_goes_on() {
    let plan = Plan { storage_nodes: 6, scheme: Scheme::Rs4Plus2, ..Plan::default() };
    let (cluster, peer) = Cluster::start(plan).await;
    let body = random_bytes(9 * MIB);
    let mut upload = peer.begin(put("a")).await;
    upload.send(&body[..4 * MIB]).await;
    checkpoint(&upload).await.unwrap();
    let next = ClusterMap::clone(&cluster.catalog.refresh_map().await.unwrap());
    let map = cluster.catalog.update_map(next).await.unwrap();
    cluster.catalog.raise_audit_fence(&map).await.unwrap();
    upload.send(&body[4 * MIB..8 * MIB]).await;
    checkpoint(&upload).await.unwrap();
    upload.send(&body[8 * MIB..]).await;
    upload.end().await.unwrap();
    peer.expect("a", &body).await;
}

/// Only the keeper may have lost them, so they still answer the gateway, and have the chunk.
#[tokio::test(flavor = "multi_thread")]
async fn p1_b_nothing_is_committed_on_the_word_of_nodes_that_an_audit_may_let_go() {
    let plan = Plan { storage_nodes: 6, max_chunk_age: Time::secs(1), ..Plan::default() };
    let (cluster, peer) = Cluster::start(plan).await;
    let request = put("a");
    let mut holder = peer.begin(request.clone()).await;
    holder.send(&random_bytes(BLOCK_SIZE)).await;
    checkpoint(&holder).await.unwrap();
    let mut late = peer.begin(request).await;
    late.send(&random_bytes(4 * BLOCK_SIZE)).await;
    // More than the first chunk's three copies. Its own seal goes on to its quorum.
    eventually("it is being sealed", async || cluster.storage_metric("chunks").await > 3.0).await;

    let mut next = ClusterMap::clone(&cluster.catalog.refresh_map().await.unwrap());
    for group in &mut next.groups {
        group.members = (0..6).map(NodeId).filter(|it| !group.members.contains(it)).collect();
        group.epoch = group.epoch.next();
    }
    let map = cluster.catalog.update_map(next).await.unwrap();
    cluster.catalog.raise_audit_fence(&map).await.unwrap();
    assert_eq!(late.end().await, Err(ErrorKind::Superseded));
    assert_eq!(peer.get("a").await, Err(ErrorKind::NotFound));
}
