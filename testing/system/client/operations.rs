//! Every operation of the library, with nothing failing.

use bytes::Bytes;
use futures::TryStreamExt;
use keelhaul_client::{
    BLOCK_SIZE, Condition, CopyOptions, DeleteOptions, ErrorKind, GetOptions, Key, ListOptions,
    Metadata, PutOptions, Range, ReaderSource,
};
use keelhaul_lab::farm::{BUCKET, Farm, connect, keyed};
use keelhaul_lab::{KIB, MIB, random_bytes};
use keelhaul_model::checksum::BodySum;
use keelhaul_model::limits::{MAX_CHUNK_BYTES, MAX_NAME_BYTES};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

fn when(condition: Condition) -> PutOptions {
    PutOptions { condition: Some(condition), ..PutOptions::default() }
}

fn ranged(range: Range) -> GetOptions {
    GetOptions { range: Some(range), ..GetOptions::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_g_sizes_either_side_of_each_boundary() {
    let farm = Farm::replicated(|_| {}).await;
    let bytes = random_bytes(1, MAX_CHUNK_BYTES as usize + 3);
    // A block, the most that leaves with a request, a batch of blocks, and a chunk.
    for boundary in [1, BLOCK_SIZE, 256 * KIB, MIB, MAX_CHUNK_BYTES as usize] {
        for size in boundary - 1..=boundary + 1 {
            let body = bytes.slice(..size);
            let mut sum = BodySum::default();
            sum.update(&body);
            let written = farm.put("known", &body).await;
            assert_eq!((written.size, written.checksum), (sum.size, sum.checksum));
            farm.assert_holds("known", &body).await;

            let body = bytes.slice(1..=size);
            let pipe = ReaderSource::new(&body[..], None);
            farm.client.put(BUCKET, "unknown", pipe, PutOptions::default()).await.unwrap();
            farm.assert_holds("unknown", &body).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn ranges_of_each_form_cross_blocks_and_chunks() {
    let farm = Farm::single().await;
    let (block, chunk) = (BLOCK_SIZE, MAX_CHUNK_BYTES as usize);
    let size = chunk + block + 7;
    let body = random_bytes(2, size);
    farm.put("master", &body).await;

    let bounded = [0..1, block - 1..block + 1, block..2 * block, chunk - 5..chunk + 5, 9..size];
    let mut cases = bounded.map(|r| (Range::Bounded(r.start as u64..r.end as u64), r)).to_vec();
    cases.extend([
        (Range::Bounded(size as u64 - 1..u64::MAX), size - 1..size),
        (Range::From(chunk as u64 + 1), chunk + 1..size),
        (Range::Suffix(10), size - 10..size),
        (Range::Suffix(u64::MAX), 0..size),
    ]);
    for (range, expected) in cases {
        let download = farm.client.get(BUCKET, "master", ranged(range.clone())).await.unwrap();
        assert_eq!(download.info().size, size as u64);
        assert_eq!(download.range(), expected.start as u64..expected.end as u64);
        assert!(download.bytes().await.unwrap() == body[expected], "{range:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn bodies_stream_through_the_io_traits() {
    let farm = Farm::single().await;
    let body = random_bytes(3, 3 * MIB + 11);
    let mut upload = farm.client.upload(BUCKET, "pushed", None, PutOptions::default());
    upload.write(body.slice(..5)).await.unwrap();
    upload.write(Bytes::new()).await.unwrap();
    for piece in body[5..].chunks(7001) {
        upload.write_all(piece).await.unwrap();
    }
    assert_eq!(farm.read("pushed").await, Err(ErrorKind::NotFound));
    upload.shutdown().await.unwrap();
    assert_eq!(upload.finish().await.unwrap().size, body.len() as u64);

    let mut read = Vec::new();
    let download = farm.client.get(BUCKET, "pushed", GetOptions::default()).await.unwrap();
    download.into_reader().read_to_end(&mut read).await.unwrap();
    assert!(read == body);
}

#[tokio::test(flavor = "multi_thread")]
async fn names_and_metadata_are_kept_exactly() {
    let farm = Farm::single().await;
    let attributes = [("Codec".to_owned(), "av1 ✓\n".to_owned())].into();
    let metadata = Metadata { content_type: "video/mp4".into(), attributes };
    for name in ["/a//b/../%20 é\u{1}🎬", &"n".repeat(MAX_NAME_BYTES)] {
        let options = PutOptions { metadata: metadata.clone(), ..PutOptions::default() };
        let written = farm.client.put(BUCKET, name, Bytes::from("x"), options).await.unwrap();
        let object = farm.client.head(BUCKET, name, None).await.unwrap();
        assert_eq!((object.version, object.metadata.as_ref()), (written.version, Some(&metadata)));
        let options = ListOptions { prefix: name.into(), ..ListOptions::default() };
        assert_eq!(farm.client.list_page(BUCKET, &options).await.unwrap().entries[0].name, name);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn conditions_guard_writes_and_reads() {
    let farm = Farm::single().await;
    let put = async |body: &'static str, condition| {
        let put = farm.client.put(BUCKET, "list", Bytes::from(body), when(condition)).await;
        put.map(|written| written.version).map_err(|error| error.kind())
    };
    let first = put("1", Condition::Absent).await.unwrap();
    assert_eq!(put("x", Condition::Absent).await, Err(ErrorKind::ConditionFailed));
    let second = put("2", Condition::Version(first)).await.unwrap();
    assert_eq!(put("x", Condition::Version(first)).await, Err(ErrorKind::ConditionFailed));

    let get = |condition| GetOptions { condition: Some(condition), ..GetOptions::default() };
    assert_eq!(farm.read_with("list", get(Condition::Version(second))).await.unwrap(), "2");
    let unchanged = farm.read_with("list", get(Condition::NotVersion(second))).await;
    assert_eq!(unchanged, Err(ErrorKind::ConditionFailed));
    let head = farm.client.head(BUCKET, "list", Some(Condition::Version(first))).await;
    assert_eq!(head.unwrap_err().kind(), ErrorKind::ConditionFailed);

    let delete = |version| {
        let options =
            DeleteOptions { condition: Some(Condition::Version(version)), ..Default::default() };
        farm.client.delete(BUCKET, "list", options)
    };
    assert_eq!(delete(first).await.unwrap_err().kind(), ErrorKind::ConditionFailed);
    assert_eq!(delete(second).await.unwrap(), Some(second));
    assert!(put("3", Condition::Absent).await.unwrap() > second);
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_e_a_pinned_version_outlives_an_overwrite() {
    let farm = Farm::single().await;
    let old = farm.put("list", &"old bytes".into()).await;
    farm.put("list", &"new bytes".into()).await;
    let pinned = GetOptions { version: Some(old.version), ..ranged((0..3).into()) };
    assert_eq!(farm.read_with("list", pinned).await.unwrap(), "old");
}

#[tokio::test(flavor = "multi_thread")]
async fn p3_a_b_a_replay_changes_nothing_and_gets_the_first_answer() {
    let farm = Farm::single().await;
    let key = farm.client.new_key().await.unwrap();
    let put_a = async || {
        let options = PutOptions { key: Some(key.clone()), ..PutOptions::default() };
        farm.client.put(BUCKET, "clip", random_bytes(4, MIB), options).await.unwrap()
    };
    let delete = async |key| {
        let options = DeleteOptions { key: Some(Key::new(key)), ..Default::default() };
        farm.client.delete(BUCKET, "clip", options).await.unwrap()
    };
    assert_eq!(delete("of nothing").await, None);
    let a = put_a().await;
    let b = farm.put("clip", &"B".into()).await;
    assert_eq!((put_a().await, delete("of nothing").await), (a, None));
    farm.assert_holds("clip", b"B").await;

    assert_eq!(delete("of B").await, Some(b.version));
    assert_eq!(put_a().await, a);
    assert_eq!(farm.read("clip").await, Err(ErrorKind::NotFound));
    farm.put("clip", &"C".into()).await;
    assert_eq!(delete("of B").await, Some(b.version));
    farm.assert_holds("clip", b"C").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p3_f_a_key_belongs_to_one_identity_and_one_name() {
    let farm = Farm::single().await;
    let (other, _) = connect(&farm.cluster, |config| config.label = "other".into());
    farm.client.put(BUCKET, "a", Bytes::from("mine"), keyed("k")).await.unwrap();
    farm.client.put(BUCKET, "b", Bytes::from("also mine"), keyed("k")).await.unwrap();
    other.put(BUCKET, "a", Bytes::from("theirs"), keyed("k")).await.unwrap();
    farm.assert_holds("a", b"theirs").await;
    farm.assert_holds("b", b"also mine").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_has_bytes_of_its_own() {
    let farm = Farm::single().await;
    let body = random_bytes(5, 2 * MIB + 1);
    let metadata = Metadata { content_type: "video/mp4".into(), ..Metadata::default() };
    let options = PutOptions { metadata: metadata.clone(), ..PutOptions::default() };
    let source = farm.client.put(BUCKET, "source", body.clone(), options).await.unwrap();
    let copy = async |options| {
        let copy = farm.client.copy(BUCKET, "source", BUCKET, "copy", options).await;
        copy.map(|written| written.checksum).map_err(|error| error.kind())
    };

    let stale = Some(Condition::NotVersion(source.version));
    let if_changed = CopyOptions { source_condition: stale, ..CopyOptions::default() };
    assert_eq!(copy(if_changed).await, Err(ErrorKind::ConditionFailed));
    let create = CopyOptions { condition: Some(Condition::Absent), ..CopyOptions::default() };
    assert_eq!(copy(create.clone()).await, Ok(source.checksum));
    assert_eq!(copy(create).await, Err(ErrorKind::ConditionFailed));

    farm.client.delete(BUCKET, "source", DeleteOptions::default()).await.unwrap();
    assert_eq!(copy(CopyOptions::default()).await, Err(ErrorKind::NotFound));
    farm.assert_holds("copy", &body).await;
    assert_eq!(farm.client.head(BUCKET, "copy", None).await.unwrap().metadata, Some(metadata));
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_are_ordered_paged_and_rolled_up() {
    let farm = Farm::single().await;
    let mut names: Vec<_> = (0..120).map(|n| format!("hls/{}/{n:03}.ts", n % 3)).collect();
    names.extend(["hls/index".to_owned(), "hls0".to_owned(), "a".to_owned()]);
    let empty = Bytes::new();
    futures::future::join_all(names.iter().map(|name| farm.put(name, &empty))).await;
    names.sort();

    let list = async |prefix: &str, delimiter: &str, start_after: &str| -> Vec<String> {
        let (prefix, delimiter, start_after) =
            (prefix.into(), delimiter.into(), start_after.into());
        let options =
            ListOptions { prefix, delimiter, start_after, limit: 2, ..Default::default() };
        farm.client.list(BUCKET, options).map_ok(|entry| entry.name).try_collect().await.unwrap()
    };
    assert_eq!(list("", "", "").await, names);
    assert_eq!(list("hls/", "/", "").await, ["hls/0/", "hls/1/", "hls/2/", "hls/index"]);
    assert_eq!(list("hls/", "", "hls/2/116.ts").await, ["hls/2/119.ts", "hls/index"]);
    assert!(list("none", "", "").await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_goes_only_when_it_is_empty() {
    let farm = Farm::single().await;
    let client = &farm.client;
    let names = async || -> Vec<String> {
        client.list_buckets().await.unwrap().into_iter().map(|bucket| bucket.name).collect()
    };
    assert_eq!(client.create_bucket(BUCKET).await.unwrap_err().kind(), ErrorKind::BucketExists);
    client.create_bucket("archive").await.unwrap();
    assert_eq!(names().await, ["archive", BUCKET]);

    farm.put("last", &"x".into()).await;
    assert_eq!(client.delete_bucket(BUCKET).await.unwrap_err().kind(), ErrorKind::BucketNotEmpty);
    client.delete(BUCKET, "last", DeleteOptions::default()).await.unwrap();
    client.delete_bucket(BUCKET).await.unwrap();
    assert_eq!(names().await, ["archive"]);
    assert_eq!(farm.read("last").await, Err(ErrorKind::BucketNotFound));
}
