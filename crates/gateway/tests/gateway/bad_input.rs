//! Bad input gets a clear error and changes nothing.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_lab::one_minute::eventually;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{
    AdminApply, AdminStatus, BucketPage, Copy, CreateBucket, Get, List, ListBuckets, Metadata, Put,
};
use keelhaul_model::{BLOCK_SIZE, ErrorKind};
use keelhaul_mux::Open;
use keelhaul_node::token::{Claims, Signer};
use prost::Message;

use crate::cluster::{Cluster, HOUR, Plan, TENANT};
use crate::peer::{BUCKET, MIB, fresh_key, get, kind, put, random_bytes};

#[tokio::test(flavor = "multi_thread")]
async fn p2_c_a_body_that_is_not_as_declared_leaves_the_old_object() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    peer.put("a", b"old").await.unwrap();
    for size in [100, 2 * MIB] {
        let body = random_bytes(size);
        for declared in [0, size as u64 - 1, size as u64 + 1] {
            let result = peer.put_as(Put { size: Some(declared), ..put("a") }, &body).await;
            assert_eq!(result, Err(ErrorKind::SizeMismatch));
        }
        for (size_error, checksum_error, expected) in
            [(1, 0, ErrorKind::SizeMismatch), (0, 1, ErrorKind::ChecksumMismatch)]
        {
            let mut upload = peer.begin(put("a")).await;
            upload.send(&body).await;
            upload.sum.size += size_error;
            upload.sum.checksum ^= checksum_error;
            assert_eq!(upload.end().await, Err(expected));
        }
    }
    peer.expect("a", b"old").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_a_an_overwrite_with_no_end_mark_leaves_the_old_object() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    peer.put("a", b"old").await.unwrap();
    let other = cluster.connect(&Claims::unrestricted(TENANT, "other", HOUR)).await;
    let whole = || Put { size: Some(MIB as u64), ..put("a") };
    let (mut cancelled, mut cut_off) = (peer.begin(whole()).await, other.begin(whole()).await);
    cancelled.send(&random_bytes(MIB)).await;
    cut_off.send(&random_bytes(MIB)).await;
    cluster.await_uploaded(2 * MIB).await;
    drop(cancelled);
    other.connection.abort();
    let open = async || cluster.metric(r#"open_requests{operation="put"}"#).await == 0.0;
    eventually("both uploads end", open).await;
    peer.expect("a", b"old").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_must_be_full_and_bound_to_their_place() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    let mut upload = peer.begin(put("a")).await;
    upload.send(b"short").await;
    upload.send(b"and then more").await;
    assert_eq!(upload.end().await, Err(ErrorKind::Invalid));

    let mut upload = peer.begin(put("a")).await;
    let (bytes, elsewhere) =
        (random_bytes(BLOCK_SIZE), BlockPosition { salt: upload.salt, offset: 1 });
    upload.stream.send(peer.blocks(elsewhere, &bytes).await.remove(0)).unwrap();
    upload.sum.update(&bytes);
    assert_eq!(upload.end().await, Err(ErrorKind::ChecksumMismatch));
    assert_eq!(peer.get("a").await, Err(ErrorKind::NotFound));
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_beyond_the_limits_are_invalid() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    let metadata = Some(Metadata { content_type: "x".repeat(4096), ..Metadata::default() });
    for request in [
        put(""),
        put(&"x".repeat(1025)),
        Put { bucket: "no/slash".into(), ..put("a") },
        Put { key: None, ..put("a") },
        Put { metadata, ..put("a") },
        Put { size: Some((1 << 40) + 1), ..put("a") },
    ] {
        assert_eq!(peer.put_as(request, b"x").await, Err(ErrorKind::Invalid));
    }
    let elsewhere = Put { bucket: "missing".into(), ..put("a") };
    assert_eq!(peer.put_as(elsewhere, b"x").await, Err(ErrorKind::BucketNotFound));
    for (request, expected) in [(&b"\xff"[..], ErrorKind::Invalid), (b"", ErrorKind::Unsupported)] {
        let stream = peer.connection.open(Open::new(Bytes::from_static(request))).await.unwrap();
        assert_eq!(stream.answer().await.map_err(kind), Err(expected));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_must_be_genuine_and_loses_its_rights_when_it_expires() {
    let (cluster, _) = Cluster::start(Plan::default()).await;
    let lasting = |lifetime| Claims::unrestricted(TENANT, "test", lifetime);
    let forged = Signer::generate().unwrap().sign(&lasting(HOUR)).unwrap();
    let expired = cluster.signer.sign(&lasting(Duration::ZERO)).unwrap();
    for token in ["", &forged, &expired] {
        assert_eq!(cluster.dial(token).await.err().map(kind), Some(ErrorKind::Unauthenticated));
    }
    let peer = cluster.connect(&lasting(Duration::from_secs(4))).await;
    let upload = peer.begin(put("a")).await;
    let ending = upload.stream.closed().await;
    let keelhaul_mux::Error::Lost(keelhaul_mux::Loss::WentAway { code, .. }) = ending else {
        panic!("{ending}")
    };
    assert_eq!(code, ErrorKind::Unauthenticated.code());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_reaches_only_what_it_names() {
    let (cluster, owner) = Cluster::start(Plan::default()).await;
    owner.put("masters/1", b"secret").await.unwrap();
    let create = || {
        Operation::CreateBucket(CreateBucket {
            bucket: "more".into(),
            key: fresh_key(),
            ..Default::default()
        })
    };
    owner.ask(create()).await.unwrap();
    let grants = vec!["read,write,list:media/thumbs/".parse().unwrap()];
    let peer = cluster.connect(&Claims { grants, ..Claims::new(TENANT, "web", HOUR) }).await;

    peer.put("thumbs/1", b"mine").await.unwrap();
    assert_eq!(peer.put("masters/1", b"mine").await, Err(ErrorKind::Forbidden));
    let steal = Copy {
        bucket: BUCKET.into(),
        name: "thumbs/2".into(),
        key: fresh_key(),
        source_bucket: BUCKET.into(),
        source_name: "masters/1".into(),
        ..Copy::default()
    };
    for operation in [
        Operation::Get(get("masters/1")),
        Operation::Get(Get { bucket: "missing".into(), ..get("thumbs/1") }),
        Operation::Copy(steal),
        Operation::List(List { bucket: BUCKET.into(), ..List::default() }),
        Operation::AdminStatus(AdminStatus {}),
        Operation::AdminApply(AdminApply::default()),
        create(),
    ] {
        assert_eq!(peer.page(operation).await, Err(ErrorKind::Forbidden));
    }
    let page = peer.page(Operation::ListBuckets(ListBuckets::default())).await.unwrap();
    let buckets = BucketPage::decode(page).unwrap().buckets;
    assert_eq!(buckets.iter().map(|bucket| &bucket.name).collect::<Vec<_>>(), [BUCKET]);

    let stranger = cluster.connect(&Claims::unrestricted("another", "test", HOUR)).await;
    assert_eq!(stranger.get("masters/1").await, Err(ErrorKind::BucketNotFound));
}

#[tokio::test(flavor = "multi_thread")]
async fn p3_f_two_identities_do_not_share_a_key() {
    let (cluster, first) = Cluster::start(Plan::default()).await;
    let second = cluster.connect(&Claims::unrestricted(TENANT, "another", HOUR)).await;
    let request = put("a");
    let earlier = first.put_as(request.clone(), b"one").await.unwrap();
    assert!(second.put_as(request, b"two").await.unwrap().version > earlier.version);
}
