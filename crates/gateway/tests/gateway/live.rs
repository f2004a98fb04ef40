//! Live uploads and follows, as they are on the wire.

use std::time::Duration;

use futures::future::join_all;
use keelhaul_chunks::Tail;
use keelhaul_lab::one_minute::eventually;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::chunk::{Chunk, ChunkId};
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{Follow, FollowStart, PartId, Put};
use keelhaul_model::{BLOCK_SIZE, ErrorKind};
use keelhaul_mux::{ClientStream, Credit};
use keelhaul_node::token::{Claims, Verb};
use prost::Message;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::cluster::{Cluster, HOUR, Plan, TENANT};
use crate::peer::{BUCKET, MIB, Peer, Upload, kind, put, random_bytes};

fn live(name: &str) -> Put {
    Put { live: 7, ..put(name) }
}

fn request(name: &str) -> Follow {
    Follow { bucket: BUCKET.into(), name: name.into(), wait_ms: 50_000, ..Follow::default() }
}

/// Previews `bytes`, as those that lie `within` the upload's next block.
async fn preview(peer: &Peer, upload: &Upload<'_>, within: usize, bytes: &[u8]) {
    let position = BlockPosition { salt: !upload.salt, offset: upload.sum.size + within as u64 };
    upload.stream.send_all(peer.blocks(position, bytes).await).unwrap();
}

struct Follower {
    stream: ClientStream,
    start: FollowStart,
    got: usize,
}

impl Follower {
    async fn start(peer: &Peer, follow: Follow) -> Result<Self, ErrorKind> {
        let stream = peer.open(Operation::Follow(follow), Credit::Within(16)).await;
        let start = FollowStart::decode(stream.head().await.map_err(kind)?.unwrap()).unwrap();
        Ok(Self { stream, start, got: 0 })
    }

    /// Reads until it has had all of `body`.
    async fn expect(&mut self, body: &[u8]) {
        while self.got < body.len() {
            let block = self.stream.recv().await.unwrap().unwrap();
            let position = BlockPosition { salt: self.start.salt, offset: self.got as u64 };
            assert!(
                position.checksum(&block) == block.checksum()
                    && body[self.got..].starts_with(&block)
            );
            self.got += block.len();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_162_a_body_that_differs_from_its_previews_is_not_saved() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    for (within, body, expected) in [
        (0, &b"abcd"[..], Ok(())),
        (0, b"abXd", Err(ErrorKind::Invalid)),
        (0, b"ab", Err(ErrorKind::Invalid)),
        (0, b"", Err(ErrorKind::Invalid)),
        (1, b"_abc", Err(ErrorKind::ChecksumMismatch)),
    ] {
        let mut upload = peer.begin(live("a")).await;
        preview(&peer, &upload, within, b"abc").await;
        upload.send(body).await;
        assert_eq!(upload.end().await.map(drop), expected, "{body:?}");
    }
    let not_live = peer.begin(put("a")).await;
    preview(&peer, &not_live, 0, b"abc").await;
    assert_eq!(not_live.end().await, Err(ErrorKind::ChecksumMismatch));
    let part = Some(PartId { multipart: vec![1; 16], number: 1 });
    assert_eq!(peer.put_as(Put { part, ..live("a") }, b"").await, Err(ErrorKind::Invalid));
    peer.expect("a", b"abcd").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_163_a_follower_needs_the_right_to_read_that_very_name() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let _upload = peer.begin(live("secret")).await;
    let upload = Follower::start(&peer, request("secret")).await.unwrap().start.upload;
    let mut writer = Claims::unrestricted(TENANT, "writer", HOUR);
    writer.grants.iter_mut().for_each(|grant| grant.verbs.retain(|verb| *verb != Verb::Read));
    let writer = cluster.connect(&writer).await;
    let stranger = cluster.connect(&Claims::unrestricted("stranger", "owner", HOUR)).await;
    stranger.create_bucket().await;
    for (peer, name, upload, expected) in [
        (&writer, "secret", Vec::new(), ErrorKind::Forbidden),
        (&writer, "secret", upload.clone(), ErrorKind::Forbidden),
        (&stranger, "secret", upload.clone(), ErrorKind::UploadAborted),
        (&peer, "public", upload.clone(), ErrorKind::UploadAborted),
        (&peer, "secret", upload[..9].to_vec(), ErrorKind::Invalid),
    ] {
        let follower = Follower::start(peer, Follow { upload, ..request(name) }).await;
        assert_eq!(follower.err(), Some(expected));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn l_d_followers_share_each_read_and_those_that_stall_hold_no_page() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let (body, mut upload) = (random_bytes(2 * MIB), peer.begin(live("a")).await);
    let start = async |_| Follower::start(&peer, request("a")).await.unwrap();
    let (mut eager, mut stalled) =
        (join_all((0..60).map(start)).await, join_all((0..60).map(start)).await);
    for end in (BLOCK_SIZE..=body.len()).step_by(BLOCK_SIZE) {
        upload.send(&body[end - BLOCK_SIZE..end]).await;
        join_all(eager.iter_mut().map(|it| it.expect(&body[..end]))).await;
    }
    // On a busy machine some followers are too late for some blocks.
    let reads = cluster.storage_metric("sent_bytes_total").await / body.len() as f64;
    assert!(reads < 10.0, "each byte was read {reads} times");
    let is_free = async || cluster.metric("memory_held_bytes").await == 0.0;
    eventually("no page is held", is_free).await;

    upload.end().await.unwrap();
    stalled[0].expect(&body).await;
    stalled[0].stream.answer().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn l_c_an_attempt_learns_at_once_that_a_stale_one_has_taken_its_checkpoint() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    let put = live("a");
    let current = peer.begin(put.clone()).await;
    Follower::start(&peer, request("a")).await.unwrap();
    let _stale = peer.begin(Put { resume: true, ..put }).await;
    // Its next checkpoint would be due after a minute.
    let answer = timeout(Duration::from_secs(45), current.stream.answer()).await.unwrap();
    assert_eq!(answer.map_err(kind), Err(ErrorKind::Superseded));
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_d_thousands_of_followed_uploads_that_rest_hold_up_none_that_grows() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    peer.put("a", &random_bytes(100)).await.unwrap();
    let (storage, grown) = (cluster.storage().await, cluster.chunks("a").await[0]);
    let mut resting = JoinSet::new();
    for sequence in 1000..7000 {
        let planned = Chunk { id: grown.id.map(|id| ChunkId { sequence, ..id }), ..grown };
        let mut tail = Tail::new(storage.clone());
        resting.spawn(async move { tail.grown(&planned, 0).await });
    }
    // Each takes a round trip. Behind the others' waits, each would take about a second.
    let flushes = async {
        for _ in 0..1000 {
            assert_eq!(Tail::new(storage.clone()).grown(&grown, 0).await.unwrap(), 100);
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(120), flushes).await.expect("they wait behind those that rest");
    assert!(resting.try_join_next().is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn o_167_a_cancelled_upload_cannot_be_saved_once_its_followers_have_been_told_so() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    let put = live("a");
    let upload = peer.begin(put.clone()).await;
    let follower = Follower::start(&peer, request("a")).await.unwrap();
    drop(upload);
    assert_eq!(follower.stream.answer().await.map_err(kind), Err(ErrorKind::UploadAborted));

    let again = Put { resume: true, ..put };
    assert_eq!(peer.put_as(again.clone(), b"").await.map(drop), Err(ErrorKind::UploadNotFound));
    peer.put_as(Put { live: 8, ..again }, b"").await.unwrap();
}
