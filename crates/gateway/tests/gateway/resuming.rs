//! Checkpoints, and uploads that go on from them.

use std::time::Duration;

use keelhaul_catalog::{BucketName, Checkpoint, Retention, WriteKey, WriteRequest};
use keelhaul_lab::one_minute::eventually;
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::{Chunk, Extent, Layout, UploadId};
use keelhaul_model::object::range::{Bounded, Kind};
use keelhaul_model::object::{CheckpointWanted, IdempotencyKey, Progress, Put, PutStart};
use keelhaul_model::units::Time;
use keelhaul_model::{BLOCK_SIZE, ErrorKind, GroupId, now_ms};
use prost::Message;

use crate::cluster::{Cluster, Plan, TENANT};
use crate::peer::{BUCKET, MIB, Peer, Upload, kind, put, random_bytes, sum};

async fn next_checkpoint(upload: &Upload<'_>) -> Result<BodySum, ErrorKind> {
    let note = upload.stream.note().await.map_err(kind)?;
    let Progress { size, checksum, .. } = Progress::decode(note).unwrap();
    Ok(BodySum { size, checksum })
}

/// Asks for a checkpoint of all that has been sent, and waits for it.
pub(crate) async fn checkpoint(upload: &Upload<'_>) -> Result<(), ErrorKind> {
    upload.stream.send_note(CheckpointWanted { size: upload.sum.size }.encode_to_vec().into());
    while next_checkpoint(upload).await? != upload.sum {}
    Ok(())
}

async fn resume<'a>(peer: &'a Peer, put: &Put) -> Upload<'a> {
    let mut upload = peer.begin(Put { resume: true, salt: rand::random(), ..put.clone() }).await;
    let start = PutStart::decode(upload.stream.head().await.unwrap().unwrap()).unwrap();
    let Progress { size, checksum, .. } = start.saved.unwrap();
    (upload.sum, upload.salt) = (BodySum { size, checksum }, start.salt);
    upload
}

#[tokio::test(flavor = "multi_thread")]
async fn p3_d_a_retry_goes_on_from_the_checkpoint_of_an_attempt_that_died() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    let (request, body) = (put("a"), random_bytes(40 * MIB + 1));
    let mut first = resume(&peer, &request).await;
    assert_eq!(first.sum, BodySum::default());
    first.send(&body[..36 * MIB]).await;
    let saved = next_checkpoint(&first).await.unwrap();
    assert_eq!(saved, sum(&body[..saved.size as usize]));
    drop(first);

    let mut second = resume(&peer, &request).await;
    assert!(second.sum.size >= saved.size);
    second.send(&body[second.sum.size as usize..]).await;
    let written = second.end().await.unwrap();
    peer.expect("a", &body).await;

    // Now there is nothing left to send, but the end mark must still be right.
    assert_eq!(resume(&peer, &request).await.end().await, Ok(written));
    let mut different = resume(&peer, &request).await;
    different.sum.checksum ^= 1;
    assert_eq!(different.end().await, Err(ErrorKind::KeyReused));
}

#[tokio::test(flavor = "multi_thread")]
async fn p3_c_an_attempt_that_was_taken_over_reports_its_successors_result() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    let (request, body) = (put("a"), random_bytes(2 * MIB));
    let mut first = peer.begin(request.clone()).await;
    first.send(&body[..MIB]).await;
    checkpoint(&first).await.unwrap();

    let mut latecomer = peer.begin(request.clone()).await;
    latecomer.send(&body[..MIB]).await;
    assert_eq!(checkpoint(&latecomer).await, Err(ErrorKind::Superseded));

    let mut second = resume(&peer, &request).await;
    first.send(&body[MIB..]).await;
    second.send(&body[MIB..]).await;
    let (first, second) = tokio::join!(first.end(), second.end());
    assert_eq!(first.unwrap(), second.unwrap());
    peer.expect("a", &body).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_d_a_stalled_upload_is_sealed_and_checkpointed_and_can_still_end() {
    let plan = Plan { max_chunk_age: Time::millis(100), ..Plan::default() };
    let (cluster, peer) = Cluster::start(plan).await;
    let body = random_bytes(BLOCK_SIZE + 10);
    let mut upload = peer.begin(put("a")).await;
    upload.send(&body[..BLOCK_SIZE]).await;
    assert_eq!(next_checkpoint(&upload).await, Ok(upload.sum));
    upload.send(&body[BLOCK_SIZE..]).await;
    // The first chunk has three copies at most.
    let is_sealed = async || cluster.storage_metric("sealed_chunks_total").await > 3.0;
    eventually("the last bytes are sealed too", is_sealed).await;
    upload.end().await.unwrap();
    peer.expect("a", &body).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_g_an_object_of_many_chunks_is_read_through_its_manifests() {
    const CHUNKS: usize = 140;
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let body = random_bytes(CHUNKS * BLOCK_SIZE);
    let mut upload = peer.begin(put("a")).await;
    for block in body.chunks(BLOCK_SIZE) {
        upload.send(block).await;
        checkpoint(&upload).await.unwrap();
    }
    upload.end().await.unwrap();

    assert!(cluster.layout("a").await.extents.len() <= 64);
    assert_eq!(cluster.chunks("a").await.len(), CHUNKS + 2);
    peer.expect("a", &body).await;
    for start in (5..body.len() - 40_000).step_by(150_001) {
        let range = Kind::Bounded(Bounded { start: start as u64, end: start as u64 + 40_000 });
        assert_eq!(peer.range("a", range).await.unwrap(), body[start..start + 40_000]);
    }
}

/// The first 4 GiB are a checkpoint in a group that the map lacks, so that only the bytes
/// around the boundary need to be moved.
#[tokio::test(flavor = "multi_thread")]
async fn p1_g_offsets_past_4_gib_are_written_resumed_and_read() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let (request, tail) = (put("master"), random_bytes(3 * MIB + 1));
    let start = (1 << 32) - MIB as u64;
    let key = WriteKey::new(&[TENANT, "test", ""], request.key.as_ref().unwrap()).unwrap();
    let earlier = cluster.catalog.objects().begin(WriteRequest {
        bucket: BucketName { tenant: TENANT, name: BUCKET },
        name: "master",
        key,
        condition: None,
        metadata: None,
        source: None,
        based_on: None,
        retention: None,
        upload: UploadId { started_ms: 1, random: 1 },
    });
    let chunk = Some(Chunk { group: GroupId(9999), ..Chunk::default() });
    let extents = vec![Extent { chunk, depth: 1, span: start }];
    let layout = Layout { extents, ..Layout::default() };
    let prefix = Checkpoint { sum: BodySum { size: start, checksum: 7 }, salt: 9, layout };
    #[expect(clippy::disallowed_methods, reason = "it stands in for another gateway")]
    let is_recorded = earlier.await.unwrap().checkpoint(prefix).await.unwrap();
    assert!(is_recorded);

    let mut first = resume(&peer, &request).await;
    first.send(&tail[..2 * MIB]).await;
    checkpoint(&first).await.unwrap();
    let mut second = resume(&peer, &request).await;
    assert_eq!(second.sum.size, (1 << 32) + MIB as u64);
    second.send(&tail[2 * MIB..]).await;
    assert_eq!(second.end().await.unwrap().size, start + tail.len() as u64);

    for part in [0..tail.len(), MIB - 1..MIB + 1, MIB..MIB + 1, 2 * MIB + 5..3 * MIB] {
        let range = Bounded { start: start + part.start as u64, end: start + part.end as u64 };
        assert!(peer.range("master", Kind::Bounded(range)).await.unwrap() == tail[part]);
    }
    assert_eq!(peer.range("master", Kind::Suffix(1)).await.unwrap(), tail[3 * MIB..]);
}

#[tokio::test(flavor = "multi_thread")]
async fn p3_g_a_retry_does_not_wait_a_minute_of_its_own_to_reserve_the_key() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let aged = |name, age_ms| {
        let key = IdempotencyKey {
            id: random_bytes(16),
            issued_ms: now_ms() - age_ms,
            ..Default::default()
        };
        Put { key: Some(key), ..put(name) }
    };
    let purge = async |brief| {
        cluster.catalog.purge(Retention { brief, lasting: Duration::MAX }).await.unwrap()
    };
    let before = purge(Duration::MAX).await.lasting;
    let mut slow = peer.begin(aged("slow", 60_000)).await;
    let reserved =
        eventually("the key is reserved", async || purge(Duration::MAX).await.lasting > before);
    tokio::time::timeout(Duration::from_secs(30), reserved).await.unwrap();

    for _ in 0..2 {
        peer.put_as(aged("other", 0), b"x").await.unwrap();
    }
    purge(Duration::ZERO).await;
    assert_eq!(peer.put_as(aged("late", 60_000), b"x").await, Err(ErrorKind::KeyExpired));
    slow.send(b"at last").await;
    slow.end().await.unwrap();
    peer.expect("slow", b"at last").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_16_a_key_that_is_dated_over_an_hour_ahead_is_invalid() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    for (minutes, expected) in [(59, None), (61, Some(ErrorKind::Invalid))] {
        let key = IdempotencyKey {
            id: random_bytes(16),
            issued_ms: now_ms() + minutes * 60_000,
            ..Default::default()
        };
        assert_eq!(peer.put_as(Put { key: Some(key), ..put("a") }, b"x").await.err(), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_29_a_resting_upload_renews_its_checkpoint_as_often_as_abandon_after_needs() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let mut map = (*cluster.catalog.refresh_map().await.unwrap()).clone();
    map.keeper.abandon_after_ms = 1500;
    cluster.catalog.update_map(map).await.unwrap();
    // The gateway may not have that map at the first checkpoint.
    let mut upload = peer.begin(put("a")).await;
    let is_renewed_twice = async || {
        upload.send(&random_bytes(BLOCK_SIZE)).await;
        checkpoint(&upload).await.unwrap();
        let renewal =
            async || tokio::time::timeout(Duration::from_secs(5), next_checkpoint(&upload)).await;
        renewal().await.is_ok() && renewal().await.is_ok()
    };
    eventually("it is renewed while it rests", is_renewed_twice).await;
}
