//! A dead, slow, paused, full or damaged storage node costs time, and never a right answer.

use std::sync::Arc;

use keelhaul_lab::one_minute::eventually;
use keelhaul_model::chunk::{Chunk, Scheme};
use keelhaul_model::object::Put;
use keelhaul_model::units::{Size, Time};
use keelhaul_model::{BLOCK_SIZE, ErrorKind, NodeId};

use crate::cluster::{Cluster, Plan};
use crate::peer::{MIB, get, put, random_bytes, sum};
use crate::relay::State;

/// Uploads 12 MiB, with storage node 0 put into `state` after the first 2.
async fn upload_through(state: State) -> Cluster {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let body = random_bytes(12 * MIB);
    let mut upload = peer.begin(put("a")).await;
    upload.send(&body[..2 * MIB]).await;
    cluster.await_uploaded(2 * MIB).await;
    cluster.relays[0].set(state);
    upload.send(&body[2 * MIB..]).await;
    upload.end().await.unwrap();

    let chunks = cluster.chunks("a").await;
    assert!(chunks.len() > 1, "the chunk that lost a replica was sealed early");
    peer.expect("a", &body).await;
    let (before, after): (Vec<&Chunk>, _) =
        chunks.iter().partition(|chunk| chunk.origin + u64::from(chunk.size) <= 2 * MIB as u64);
    for chunk in after {
        assert!(cluster.has(1, chunk).await && cluster.has(2, chunk).await);
    }
    // On a busy machine a chunk may be sealed before the fault, on node 0 and one other.
    for chunk in before {
        let (one, two) = (cluster.has(1, chunk).await, cluster.has(2, chunk).await);
        assert!(one && two || (one || two) && cluster.has(0, chunk).await);
    }
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_c_an_upload_goes_on_with_two_copies_when_a_replica_dies() {
    upload_through(State::Dead).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_f_a_paused_replica_is_left_behind_and_its_queue_is_freed() {
    let cluster = upload_through(State::Paused).await;
    assert!(cluster.metric("replicas_left_behind_total").await >= 1.0);
    let is_free = async || cluster.metric("memory_held_bytes").await == 0.0;
    eventually("no page is held", is_free).await;
}

/// Storage node 0 would take 5 s over its part of the body, and is never a `replica_lag` behind.
async fn upload_beside_a_slow_node(plan: Plan) -> (Cluster, Vec<Chunk>) {
    let (body, parts) = (random_bytes(40 * MIB), plan.scheme.data());
    let (cluster, peer) = Cluster::start(Plan { replica_lag: Time::secs(1), ..plan }).await;
    cluster.relays[0].set(State::Slow(8 / parts as u64));
    peer.put("a", &body).await.unwrap();
    let (received, share) = (cluster.received_by(0).await, body.len() / parts);
    assert!(received < share / 4 * 3, "the upload waited for {received} of {share} bytes");
    cluster.relays[0].set(State::Dead);
    peer.expect("a", &body).await;
    let chunks = cluster.chunks("a").await;
    (cluster, chunks)
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_f_a_slow_replica_does_not_set_the_pace() {
    let (cluster, chunks) = upload_beside_a_slow_node(Plan::default()).await;
    for chunk in &chunks {
        assert!(cluster.has(1, chunk).await && cluster.has(2, chunk).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_f_the_slow_node_of_one_piece_does_not_set_the_pace() {
    let plan = Plan { storage_nodes: 6, scheme: Scheme::Rs4Plus2, ..Plan::default() };
    let (_, chunks) = upload_beside_a_slow_node(plan).await;
    assert!(chunks.iter().any(|chunk| chunk.scheme().is_coded()));
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_c_one_copy_is_never_a_success() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let mut upload = peer.begin(put("large")).await;
    upload.send(&random_bytes(MIB)).await;
    cluster.await_uploaded(MIB).await;
    cluster.relays[..2].iter().for_each(|relay| relay.set(State::Dead));
    assert_eq!(upload.end().await, Err(ErrorKind::Unavailable));
    assert_eq!(peer.put("small", b"bytes").await, Err(ErrorKind::Unavailable));
    for name in ["large", "small"] {
        assert_eq!(peer.get(name).await, Err(ErrorKind::NotFound));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_e_a_small_put_goes_to_another_group_when_two_of_its_nodes_fall_silent() {
    let (cluster, peer) = Cluster::start(Plan { storage_nodes: 5, ..Plan::default() }).await;
    let map = cluster.catalog.map().await;
    let put = async |body: &[u8]| {
        peer.put("a", body).await.unwrap();
        peer.expect("a", body).await;
        map.groups[cluster.chunks("a").await[0].group.index()].members.clone()
    };
    // The name's second put need not be offered to the same group as its first.
    eventually("a put is hedged", async || {
        let (silent, before) =
            (&put(b"first").await[..2], cluster.metric("hedged_writes_total").await);
        let set = |state| silent.iter().for_each(|id| cluster.relays[id.0 as usize].set(state));
        set(State::Paused);
        let holders = put(b"second").await;
        set(State::Running);
        assert!(!silent.iter().all(|id| holders.contains(id)));
        cluster.metric("hedged_writes_total").await > before
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_e_new_chunks_avoid_a_paused_node_until_it_is_back() {
    let (cluster, peer) = Cluster::start(Plan { storage_nodes: 4, ..Plan::default() }).await;
    let map = cluster.catalog.map().await;
    let uses_node_0 = async |name: &str| {
        peer.put(name, b"bytes").await.unwrap();
        map.groups[cluster.chunks(name).await[0].group.index()].members.contains(&NodeId(0))
    };
    // A name's small objects prefer one group, which need not have node 0.
    let (mut name, mut streak) = (0, 0);
    eventually("a name keeps to node 0", async || {
        let is_used = uses_node_0(&name.to_string()).await;
        (name, streak) = if is_used { (name, streak + 1) } else { (name + 1, 0) };
        streak == 20
    })
    .await;
    let next_uses_node_0 = async || uses_node_0(&name.to_string()).await;
    cluster.relays[0].set(State::Paused);
    let mut streak = 0;
    eventually("node 0 is avoided", async || {
        streak = if next_uses_node_0().await { 0 } else { streak + 1 };
        streak == 20
    })
    .await;
    cluster.relays[0].set(State::Running);
    eventually("node 0 is used again", &next_uses_node_0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_e_a_full_cluster_never_says_saved() {
    let (_cluster, peer) =
        Cluster::start(Plan { capacities: vec![Size::mib(64); 3], ..Plan::default() }).await;
    let body = random_bytes(8 * MIB);
    let mut saved = 0;
    let error = loop {
        match peer.put(&saved.to_string(), &body).await {
            Ok(_) => saved += 1,
            Err(error) => break error,
        }
        assert!(saved <= 12, "two copies of that cannot fit");
    };
    assert_eq!(error, ErrorKind::StorageFull);
    assert_eq!(peer.get(&saved.to_string()).await, Err(ErrorKind::NotFound));
    for name in 0..saved {
        peer.expect(&name.to_string(), &body).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_17_a_full_cluster_gives_the_repeat_of_a_saved_put_its_result() {
    let (_cluster, peer) =
        Cluster::start(Plan { capacities: vec![Size::mib(64); 3], ..Plan::default() }).await;
    let (first, body) = (put("first"), random_bytes(8 * MIB));
    let written = peer.put_as(first.clone(), &body).await;
    for name in 0.. {
        if peer.put(&name.to_string(), &body).await == Err(ErrorKind::StorageFull) {
            break;
        }
    }
    match peer.put_as(first.clone(), &body).await {
        Err(ErrorKind::Superseded) => {
            let mut resumed = peer.begin(Put { resume: true, ..first }).await;
            resumed.sum = sum(&body);
            assert_eq!(resumed.end().await, written);
        }
        repeat => assert_eq!(repeat, written),
    }
}

/// `StorageFull` would make the client give up, though the dead node may be back in a moment.
#[tokio::test(flavor = "multi_thread")]
async fn p1_e_one_full_disk_is_not_a_full_cluster() {
    let (cluster, peer) =
        Cluster::start(Plan { capacities: vec![Size::mib(1)], ..Plan::default() }).await;
    let body = random_bytes(4 * MIB);
    cluster.relays[1].set(State::Dead);
    for _ in 0..3 {
        assert_eq!(peer.put("a", &body).await, Err(ErrorKind::Unavailable));
    }
    cluster.relays[1].set(State::Running);
    eventually("it is saved", async || peer.put("a", &body).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_e_one_full_group_is_not_a_full_cluster() {
    let plan = Plan { storage_nodes: 6, capacities: vec![Size::mib(1); 3], ..Plan::default() };
    let (_cluster, peer) = Cluster::start(plan).await;
    let body = random_bytes(2 * MIB);
    let puts = (0..16).map(async |name: u32| peer.put(&name.to_string(), &body).await);
    let results = futures::future::join_all(puts).await;
    assert!(!results.contains(&Err(ErrorKind::StorageFull)), "{results:?}");
    eventually("it is saved", async || peer.put("a", &body).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_outlast_a_change_of_their_group() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let body = random_bytes(2 * MIB);
    let mut upload = peer.begin(put("large")).await;
    upload.send(&body).await;
    cluster.await_uploaded(body.len()).await;

    // The storage nodes hear of the new epoch first, and refuse the gateway's seals.
    let mut next = (*cluster.catalog.map().await).clone();
    next.groups[0].epoch.0 += 1;
    let mut ahead = next.clone();
    ahead.epoch = ahead.epoch.next();
    cluster.storage_map.send_replace(Arc::new(ahead.clone()));
    cluster.await_storage_map(ahead.epoch).await;
    let catch_up = async {
        // One upload has three seals, so a fourth refusal is the other's.
        let refusals = r#"failures_total{kind="StaleEpoch"}"#;
        eventually("both are refused", async || cluster.storage_metric(refusals).await > 3.0).await;
        cluster.catalog.update_map(next).await.unwrap();
    };
    let (large, small, ()) = tokio::join!(upload.end(), peer.put("small", b"bytes"), catch_up);
    assert!(large.is_ok() && small.is_ok(), "{large:?} {small:?}");
    peer.expect("large", &body).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_d_a_download_changes_replica_in_mid_stream_and_keeps_its_version() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let body = random_bytes(24 * MIB);
    // Whichever replica is preferred, one of these rounds loses it.
    peer.put("a", &body).await.unwrap();
    let mut downloads = Vec::new();
    for _ in 0..6 {
        downloads.push(peer.start(get("a")).await.unwrap());
    }
    peer.put("a", b"replaced").await.unwrap();
    for (round, download) in downloads.iter().enumerate() {
        let relay = &cluster.relays[round % 3];
        relay.set([State::Paused, State::Dead][round / 3]);
        assert_eq!(download.read().await.map(|got| sum(&got)), Ok(sum(&body)));
        relay.set(State::Running);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_a_an_unreadable_object_is_unavailable_and_not_missing() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    cluster.relays[0].set(State::Dead);
    peer.put("a", b"bytes").await.unwrap();
    // Only the node that never had it is left to answer.
    cluster.relays[0].set(State::Running);
    cluster.relays[1..].iter().for_each(|relay| relay.set(State::Dead));
    assert_eq!(peer.get("a").await, Err(ErrorKind::Unavailable));
    cluster.relays[2].set(State::Running);
    eventually("it can be read again", async || peer.get("a").await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_f_a_block_is_served_while_any_copy_of_it_is_good() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let body = random_bytes(MIB);
    peer.put("a", &body).await.unwrap();
    let chunk = cluster.chunks("a").await[0];
    let in_block = |index: u32| &body[index as usize * BLOCK_SIZE + 100..][..32];
    for node in 0..3 {
        eventually("each node has a copy", async || cluster.has(node, &chunk).await).await;
        cluster.damage(node, in_block(1 + node));
    }
    peer.expect("a", &body).await;

    (0..3).for_each(|node| cluster.damage(node, in_block(10)));
    assert_eq!(peer.get("a").await, Err(ErrorKind::Unavailable));
}

/// With one salt and one size, only their ids tell the two chunks apart.
#[tokio::test(flavor = "multi_thread")]
async fn p4_h_the_chunk_of_a_refused_put_is_not_served_though_storage_knows_it_as_the_latest() {
    use keelhaul_model::object::{Condition, condition};

    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let condition = Some(Condition { test: Some(condition::Test::Absent(true)) });
    // No guess is made while a node seems slow.
    eventually("a get makes a guess", async || {
        let name = rand::random::<u64>().to_string();
        let if_absent = || Put { salt: 7, size: Some(1000), condition, ..put(&name) };
        peer.put_as(if_absent(), &[1; 1000]).await.unwrap();
        assert_eq!(peer.put_as(if_absent(), &[2; 1000]).await, Err(ErrorKind::ConditionFailed));
        peer.expect(&name, &[1; 1000]).await;
        cluster.metric("guesses_total").await == 1.0
    })
    .await;
}
