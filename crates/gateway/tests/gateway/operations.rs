//! Each operation does what `docs/spec/requests.md` says, on a healthy cluster.

use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use keelhaul_lab::one_minute::eventually;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::cluster::Keeper;
use keelhaul_model::limits::MAX_CHUNK_BYTES;
use keelhaul_model::object::condition::Test;
use keelhaul_model::object::range::{Bounded, Kind};
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{
    AdminStatus, Condition, Copy, Delete, DeleteBucket, Deleted, Get, Head, List, ListPage,
    Metadata, ObjectInfo, Put, Written,
};
use keelhaul_model::{BLOCK_SIZE, ErrorKind};
use keelhaul_mux::Credit;
use prost::Message;
use tokio::net::TcpListener;

use crate::cluster::{Cluster, Plan};
use crate::peer::{BUCKET, MIB, Peer, fresh_key, get, put, random_bytes, sum};
use crate::relay::State;

const CHUNK: usize = MAX_CHUNK_BYTES as usize;

fn when(test: Test) -> Option<Condition> {
    Some(Condition { test: Some(test) })
}

async fn delete(peer: &Peer, name: &str) -> Option<u64> {
    let delete =
        Delete { bucket: BUCKET.into(), name: name.into(), key: fresh_key(), ..Delete::default() };
    Deleted::decode(peer.ask(Operation::Delete(delete)).await.unwrap()).unwrap().version
}

#[test]
fn the_checksum_vectors_of_o_9_hold() {
    let salt = 0x0123_4567_89ab_cdef;
    let pattern: Vec<u8> = (0..16_484).map(|index| (index % 251) as u8).collect();
    let (first, last) = pattern.split_at(BLOCK_SIZE);
    let vectors: [(&[u8], _, _, _); 5] = [
        (b"123456789", 0, 0, 0xa176_0869),
        (b"123456789", salt, 0, 0xd72f_6553),
        (b"123456789", salt, 1 << 32, 0xef3e_0aff),
        (first, salt, 0, 0xded5_52cd),
        (last, salt, 16_384, 0x09c3_ef1f),
    ];
    for (bytes, salt, offset, checksum) in vectors {
        assert_eq!(BlockPosition { salt, offset }.checksum(bytes), checksum);
    }
    assert_eq!(sum(first).checksum, 0x3a4c_dfef_6ad7_7029);
    assert_eq!(sum(&pattern).checksum, 0x692b_7c74_ceef_60fc);
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_g_sizes_either_side_of_each_boundary_read_back_from_three_copies() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let bytes = random_bytes(CHUNK + 1);
    for boundary in [1, BLOCK_SIZE, 256 << 10, MIB, CHUNK] {
        for size in boundary - 1..=boundary + 1 {
            let (name, body) = (size.to_string(), &bytes[..size]);
            let declared = (size % 2 == 0).then_some(size as u64);
            let written = peer.put_as(Put { size: declared, ..put(&name) }, body).await.unwrap();
            assert_eq!((written.size, written.checksum), (size as u64, sum(body).checksum));
            peer.expect(&name, body).await;
        }
    }
    let chunk = cluster.chunks("16385").await[0];
    for node in 0..3 {
        eventually("each node has a copy", async || cluster.has(node, &chunk).await).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn ranges_are_rounded_to_blocks_and_cross_chunks() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    let body = random_bytes(CHUNK + 50_000);
    peer.put("master", &body).await.unwrap();
    let size = body.len();
    for (start, end) in [(0, 1), (16_383, 16_385), (CHUNK - 20_000, CHUNK + 1), (size - 1, size)] {
        let range = Kind::Bounded(Bounded { start: start as u64, end: end as u64 });
        assert_eq!(peer.range("master", range).await.unwrap(), body[start..end]);
    }
    assert_eq!(
        peer.range("master", Kind::From(CHUNK as u64 + 7)).await.unwrap(),
        body[CHUNK + 7..]
    );
    assert_eq!(peer.range("master", Kind::Suffix(5)).await.unwrap(), body[size - 5..]);
    assert_eq!(peer.range("master", Kind::Suffix(0)).await.unwrap(), b"");
    assert_eq!(peer.range("master", Kind::From(size as u64)).await, Err(ErrorKind::BadRange));
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_e_conditions_hold_and_a_pinned_version_outlives_its_object() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    let create = || Put { condition: when(Test::Absent(true)), ..put("a") };
    let first = peer.put_as(create(), b"first").await.unwrap().version;
    assert_eq!(peer.put_as(create(), b"again").await, Err(ErrorKind::ConditionFailed));
    let swap = Put { condition: when(Test::Version(first)), ..put("a") };
    let second = peer.put_as(swap, b"second").await.unwrap().version;

    let unchanged = Get { condition: when(Test::Version(first)), ..get("a") };
    assert_eq!(peer.get_as(unchanged).await, Err(ErrorKind::ConditionFailed));
    assert_eq!((delete(&peer, "a").await, delete(&peer, "a").await), (Some(second), None));
    assert_eq!(peer.get("a").await, Err(ErrorKind::NotFound));
    let pinned = |version| peer.get_as(Get { version: Some(version), ..get("a") });
    assert_eq!(pinned(first).await.unwrap(), b"first");
    assert_eq!(pinned(second + 1).await, Err(ErrorKind::VersionGone));
}

#[tokio::test(flavor = "multi_thread")]
async fn p3_a_a_replay_gets_the_original_result_and_changes_nothing() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    let request = put("a");
    let original = peer.put_as(request.clone(), b"A").await.unwrap();
    peer.put("a", b"B").await.unwrap();
    assert_eq!(peer.put_as(request.clone(), b"A").await, Ok(original));
    assert_eq!(peer.put_as(request, b"C").await, Err(ErrorKind::KeyReused));
    peer.expect("a", b"B").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_d_concurrent_writers_never_mix_their_bytes() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    let bodies = [random_bytes(MIB), random_bytes(MIB)];
    let mut uploads = [peer.begin(put("a")).await, peer.begin(put("a")).await];
    for piece in 0..MIB / BLOCK_SIZE {
        for (upload, body) in uploads.iter_mut().zip(&bodies) {
            upload.send(&body[piece * BLOCK_SIZE..][..BLOCK_SIZE]).await;
        }
    }
    let (a, b) = tokio::join!(uploads[0].end(), uploads[1].end());
    peer.expect("a", &bodies[usize::from(a.unwrap().version < b.unwrap().version)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_has_its_own_chunks_and_replays_after_its_source_is_gone() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let metadata = Some(Metadata { content_type: "video/mp4".into(), ..Metadata::default() });
    for size in [0, 100, CHUNK + 100] {
        let body = random_bytes(size);
        peer.put_as(Put { metadata: metadata.clone(), ..put("from") }, &body).await.unwrap();
        let copy = Copy {
            bucket: BUCKET.into(),
            name: "to".into(),
            key: fresh_key(),
            source_bucket: BUCKET.into(),
            source_name: "from".into(),
            ..Copy::default()
        };
        let answer = peer.ask(Operation::Copy(copy.clone())).await.unwrap();
        assert_eq!(Written::decode(answer.clone()).unwrap().size, size as u64);
        let source = cluster.chunks("from").await;
        assert!(
            cluster.chunks("to").await.iter().all(|to| source.iter().all(|from| from.id != to.id))
        );

        delete(&peer, "from").await;
        assert_eq!(peer.ask(Operation::Copy(copy.clone())).await, Ok(answer));
        let another = Operation::Copy(Copy { key: fresh_key(), ..copy });
        assert_eq!(peer.ask(another).await, Err(ErrorKind::NotFound));
        peer.expect("to", &body).await;
        let head = Head { bucket: BUCKET.into(), name: "to".into(), ..Head::default() };
        let info = ObjectInfo::decode(peer.ask(Operation::Head(head)).await.unwrap()).unwrap();
        assert_eq!(info.metadata, metadata);
    }
}

/// Makes `copy` wait between its read of the source and its commit while `meanwhile` runs, which
/// must need no storage node. Then it retries as O-13 says, and gives the final answer.
async fn interrupted_copy(
    (cluster, peer): (&Cluster, &Peer),
    copy: &Copy,
    meanwhile: impl Future,
) -> Result<Written, ErrorKind> {
    let ask = || peer.ask(Operation::Copy(copy.clone()));
    cluster.relays.iter().for_each(|relay| relay.set(State::Paused));
    let (answer, ()) = tokio::join!(ask(), async {
        cluster.await_waiting_for_storage(1).await;
        meanwhile.await;
        cluster.relays.iter().for_each(|relay| relay.set(State::Running));
    });
    let answer = if answer == Err(ErrorKind::Superseded) { ask().await } else { answer };
    answer.map(|written| Written::decode(written).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_d_a_copy_renews_its_source_once_that_has_been_deleted() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let body = random_bytes(MIB);
    peer.put("from", &body).await.unwrap();
    let copy = Copy {
        source_bucket: BUCKET.into(),
        source_name: "from".into(),
        bucket: BUCKET.into(),
        name: "to".into(),
        key: fresh_key(),
        ..Copy::default()
    };
    let scanner = cluster.catalog.scanner();
    let everything = scanner.cursors().await.unwrap().remove(0);
    let meanwhile = async {
        delete(&peer, "from").await;
        let deleted_at = Instant::now();
        let is_renewed = async || {
            let since_deletion = deleted_at.elapsed();
            let note = scanner.garbage(&everything).await.unwrap().items.remove(0);
            note.version.is_some() && 4 * note.age + Duration::from_secs(1) < since_deletion
        };
        eventually("the source's garbage note is renewed", is_renewed).await;
    };
    interrupted_copy((&cluster, &peer), &copy, meanwhile).await.unwrap();
    peer.expect("to", &body).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_a_copy_onto_itself_never_undoes_a_write_that_succeeded_meanwhile() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    let onto_itself = |source_condition| Copy {
        bucket: BUCKET.into(),
        name: "a".into(),
        key: fresh_key(),
        source_bucket: BUCKET.into(),
        source_name: "a".into(),
        source_condition,
        metadata: Some(Metadata { content_type: "video/mp4".into(), ..Metadata::default() }),
        ..Copy::default()
    };
    // It needs no storage node, so nothing can hold it up. `Superseded` shows that `meanwhile` has come
    // between its read and its commit. This gives the copy, the version that it read, and its retry's answer.
    let interrupt = async |has_condition: bool, meanwhile: &dyn Fn() -> _| loop {
        let version = peer.put("a", b"old").await.unwrap().version;
        let copy =
            Operation::Copy(onto_itself(when(Test::Version(version)).filter(|_| has_condition)));
        let delay = tokio::time::sleep(Duration::from_millis(version % 8));
        let (answer, ()) = tokio::join!(
            peer.ask(copy.clone()),
            delay.then(|()| -> LocalBoxFuture<'_, ()> { meanwhile() })
        );
        if answer == Err(ErrorKind::Superseded) {
            break (copy.clone(), version, peer.ask(copy).await);
        }
        assert!(version < 3000, "no copy notices a write that comes between");
    };
    let replace = || peer.put("a", b"").map(|it| _ = it.unwrap()).boxed_local();

    let (copy, version, answer) = interrupt(false, &replace).await;
    let written = Written::decode(answer.clone().unwrap()).unwrap();
    peer.expect("a", b"").await;
    assert_eq!((written.version, written.size), (version + 2, 0));

    // The replay finds another version in place of the one that was copied.
    peer.put("a", b"old").await.unwrap();
    assert_eq!(peer.ask(copy).await, answer);

    assert_eq!(interrupt(true, &replace).await.2, Err(ErrorKind::ConditionFailed));
    peer.expect("a", b"").await;

    let remove = || delete(&peer, "a").map(drop).boxed_local();
    assert_eq!(interrupt(false, &remove).await.2, Err(ErrorKind::NotFound));
    assert_eq!(peer.get("a").await, Err(ErrorKind::NotFound));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_is_paged_and_a_page_may_span_blocks() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    let names: Vec<_> = (10..60).map(|n| format!("{n}{}", "é".repeat(511))).collect();
    futures::future::try_join_all(names.iter().map(|name| peer.put(name, b""))).await.unwrap();
    let mut list = List { bucket: BUCKET.into(), limit: 40, ..List::default() };
    let mut listed = Vec::new();
    for entries in [40, 10] {
        let page =
            ListPage::decode(peer.page(Operation::List(list.clone())).await.unwrap()).unwrap();
        assert_eq!(page.entries.len(), entries);
        listed.extend(page.entries.into_iter().map(|entry| entry.name));
        list.cursor = page.next;
    }
    assert_eq!((listed, list.cursor), (names, Vec::new()));
    let remove = Operation::DeleteBucket(DeleteBucket { bucket: BUCKET.into(), key: fresh_key() });
    assert_eq!(peer.ask(remove).await, Err(ErrorKind::BucketNotEmpty));
}

#[tokio::test(flavor = "multi_thread")]
async fn with_no_keeper_the_cluster_is_not_healthy() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    let report = peer.page(Operation::AdminStatus(AdminStatus {})).await.unwrap();
    assert!(report.starts_with(br#"{"healthy":false"#));
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_d_no_keeper_is_asked_for_a_report_whose_caller_has_left() {
    // Keepers that never answer are asked in turn, so the last is reached only after many seconds.
    let first = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let last = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let keepers = [&first; 10].into_iter().chain([&last]).enumerate().map(|(n, listener)| Keeper {
        name: format!("keeper-{n}"),
        address: listener.local_addr().unwrap().to_string(),
    });
    let (cluster, peer) =
        Cluster::start(Plan { keepers: keepers.collect(), ..Plan::default() }).await;

    let request = peer.open(Operation::AdminStatus(AdminStatus {}), Credit::Window).await;
    let _asked = first.accept().await.unwrap();
    let open = async || cluster.metric(r#"open_requests{operation="admin"}"#).await;
    assert_eq!(open().await, 1.0);
    drop(request);

    eventually("the request ends", async || open().await == 0.0).await;
    assert!(last.accept().now_or_never().is_none(), "the gateway went on asking");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_is_shutting_down_finishes_its_uploads() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let mut upload = peer.begin(put("a")).await;
    upload.send(&random_bytes(MIB)).await;
    cluster.await_uploaded(MIB).await;
    cluster.shutdown.cancel();
    eventually("the gateway says goodbye", async || !peer.connection.is_usable()).await;
    upload.send(b"the rest").await;
    assert_eq!(upload.end().await.unwrap().size, MIB as u64 + 8);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_small_body_that_arrives_in_parts_is_one_request_to_each_replica() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    let body = random_bytes(2 * BLOCK_SIZE);
    // On a busy machine the parts may come too far apart, but not every time.
    eventually("a put takes three appends", async || {
        let before = cluster.storage_metric("appends_total").await;
        let mut upload = peer.begin(Put { size: Some(body.len() as u64), ..put("parts") }).await;
        upload.stream.room(1).await.unwrap();
        upload.send(&body[..BLOCK_SIZE]).await;
        tokio::time::sleep(Duration::from_millis(3)).await;
        upload.send(&body[BLOCK_SIZE..]).await;
        upload.end().await.unwrap();
        cluster.storage_metric("appends_total").await == before + 3.0
    })
    .await;
    peer.expect("parts", &body).await;
}
