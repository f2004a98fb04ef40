//! Bad input gets a clear error, and changes nothing.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use keelhaul_client::{
    BLOCK_SIZE, Budget, Client, Config, DeleteOptions, ErrorKind, FileSource, GetOptions, Key,
    ListOptions, Metadata, Pages, PutOptions, Range, ReaderSource, Source,
};
use keelhaul_lab::farm::{BUCKET, Farm, Gated, connect, keyed};
use keelhaul_lab::{KIB, MIB, random_bytes};
use keelhaul_model::checksum::{BlockPosition, BodySum};
use keelhaul_model::limits::{MAX_KEY_BYTES, MAX_NAME_BYTES};
use keelhaul_model::object::{Hello, IdempotencyKey, Put, PutEnd, Request, request};
use keelhaul_mux::{self as mux, Dialer, Open, tls};
use keelhaul_node::pki::Authority;
use prost::Message;

const OLD: &[u8] = b"the old object";

async fn farm_with_old_object() -> Farm {
    let farm = Farm::single().await;
    farm.put("clip", &OLD.into()).await;
    farm
}

async fn put_error(client: &Client, name: &str, options: PutOptions) -> ErrorKind {
    client.put(BUCKET, name, Bytes::from("new"), options).await.unwrap_err().kind()
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_c_a_body_must_have_its_declared_size() {
    let farm = farm_with_old_object().await;
    for size in [1, BLOCK_SIZE, 2 * MIB] {
        let body = random_bytes(1, size);
        for declared in [size - 1, size + 1] {
            let source = ReaderSource::new(&body[..], Some(declared as u64));
            let put = farm.client.put(BUCKET, "clip", source, PutOptions::default()).await;
            assert_eq!(put.unwrap_err().kind(), ErrorKind::SizeMismatch);
        }
    }
    farm.assert_holds("clip", OLD).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_a_c_a_failed_source_or_a_dropped_upload_keeps_the_old_object() {
    let farm = farm_with_old_object().await;
    let body = random_bytes(2, 4 * MIB);
    let (source, mut gate) = Gated::new(&body, false, 2 * MIB);
    let crash = async {
        gate.reached().await;
        gate.fail();
    };
    let key = Some(farm.client.new_key().await.unwrap());
    let same_key = || PutOptions { key: key.clone(), ..PutOptions::default() };
    let (put, ()) = tokio::join!(farm.client.put(BUCKET, "clip", source, same_key()), crash);
    let error = put.unwrap_err();
    assert!(!error.is_outcome_unknown());
    assert_eq!(std::error::Error::source(&error).unwrap().to_string(), "the encoder crashed");

    let mut upload = farm.client.upload(BUCKET, "clip", None, same_key());
    for piece in 0..4 {
        upload.write(body.slice(piece * MIB..(piece + 1) * MIB)).await.unwrap();
    }
    drop(upload);
    farm.assert_holds("clip", OLD).await;

    // Had either been saved, even late, its receipt would refuse these other bytes (P3.d).
    farm.client.put(BUCKET, "clip", Bytes::from("retry"), same_key()).await.unwrap();
    farm.assert_holds("clip", b"retry").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_c_a_file_that_changes_is_not_saved() {
    let farm = farm_with_old_object().await;
    let file = tempfile::NamedTempFile::new().unwrap();
    for new_size in [MIB - 1, MIB + 1] {
        file.as_file().set_len(MIB as u64).unwrap();
        let source = FileSource::open(file.path()).await.unwrap();
        file.as_file().set_len(new_size as u64).unwrap();
        farm.client.put(BUCKET, "clip", source, PutOptions::default()).await.unwrap_err();
    }
    farm.assert_holds("clip", OLD).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_c_a_file_that_is_edited_and_keeps_its_time_is_not_saved() {
    let farm = farm_with_old_object().await;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "first").unwrap();
    let modified = file.as_file().metadata().unwrap().modified().unwrap();
    let source = FileSource::open(file.path()).await.unwrap();
    // A file's times move in ticks.
    tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    std::fs::write(&file, "other").unwrap();
    file.as_file().set_modified(modified).unwrap();
    farm.client.put(BUCKET, "clip", source, PutOptions::default()).await.unwrap_err();
    farm.assert_holds("clip", OLD).await;

    // Losing a name changes no byte.
    let source = FileSource::open(file.path()).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    drop(file);
    farm.client.put(BUCKET, "clip", source, PutOptions::default()).await.unwrap();
}

/// A file whose first byte is edited once it has been read. Its time is then put back, and a new link
/// accounts for the change of its inode.
#[derive(Clone)]
struct SlylyEdited<'a>(FileSource, &'a Path);

impl Source for SlylyEdited<'_> {
    fn size(&self) -> Option<u64> {
        self.0.size()
    }

    fn is_replayable(&self) -> bool {
        self.0.is_replayable()
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        self.0.ready(offset).await
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        let pages = self.0.fill(offset, pages).await?;
        if offset == 0 && std::fs::hard_link(self.1, self.1.with_extension("link")).is_ok() {
            let file = std::fs::File::options().write(true).open(self.1)?;
            let modified = file.metadata()?.modified()?;
            file.write_all_at(b"new", 0)?;
            file.set_modified(modified)?;
        }
        Ok(pages)
    }

    async fn confirm(&mut self, checksum: u64) -> io::Result<()> {
        self.0.confirm(checksum).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_c_an_edit_that_no_time_shows_is_not_saved() {
    let (farm, folder) = (farm_with_old_object().await, tempfile::tempdir().unwrap());
    // One leaves with its request, one in a stream, and one in parts.
    for size in [100, 2 * MIB, 128 * MIB] {
        let path = folder.path().join(size.to_string());
        std::fs::File::create(&path).unwrap().set_len(size as u64).unwrap();
        let source = SlylyEdited(FileSource::open(&path).await.unwrap(), &path);
        let put = farm.client.put_parallel(BUCKET, "clip", source, PutOptions::default());
        let error = put.await.unwrap_err();
        assert!(!error.is_outcome_unknown());
        let cause = std::error::Error::source(&error).unwrap();
        assert_eq!(cause.to_string(), "the file changed while it was being read");
    }
    farm.assert_holds("clip", OLD).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_c_a_file_that_has_more_than_its_size_says_is_not_saved_short() {
    let farm = farm_with_old_object().await;
    let source = FileSource::open("/proc/cpuinfo").await.unwrap();
    farm.client.put(BUCKET, "clip", source, PutOptions::default()).await.unwrap_err();
    farm.assert_holds("clip", OLD).await;
}

/// A one-block upload that the library would refuse to send, by way of the bare transport.
struct RawPut {
    declared: Option<u64>,
    block_checksum: u32,
    end: PutEnd,
}

impl RawPut {
    const BODY: &[u8] = b"raw bytes";

    fn honest() -> Self {
        let mut sum = BodySum::default();
        sum.update(Self::BODY);
        let block_checksum = BlockPosition { salt: 7, offset: 0 }.checksum(Self::BODY);
        let end = PutEnd { size: sum.size, checksum: sum.checksum, tag: None };
        Self { declared: Some(sum.size), block_checksum, end }
    }

    async fn send(self, farm: &Farm) -> Result<(), ErrorKind> {
        let config = Config::load(farm.cluster.client_config()).unwrap();
        let trust = tls::Trust::from_pem(&std::fs::read(&config.ca).unwrap()).unwrap();
        let budget = Budget::new(16 << 20);
        let mut page = budget.account("test").lease(1).await.page().unwrap();
        page.extend(Self::BODY);
        let tls = tls::client_config(&trust, None).unwrap();
        let dialer = Dialer { tls, budget, config: mux::Config::default() };
        let hello = Hello { token: config.token, ..Hello::default() }.encode_to_vec().into();
        let (connection, _) =
            dialer.dial(&config.gateways[0], "gateway.keelhaul", hello).await.unwrap();

        let put = Put {
            bucket: BUCKET.into(),
            name: "clip".into(),
            key: Some(IdempotencyKey { id: b"raw".to_vec(), issued_ms: 0, ..Default::default() }),
            size: self.declared,
            salt: 7,
            ..Put::default()
        };
        let request = Request {
            id: 1,
            time_left_ms: 0,
            via: None,
            operation: Some(request::Operation::Put(put)),
        };
        let mut open = Open::new(request.encode_to_vec());
        open.body = vec![page.into_block(self.block_checksum)];
        open.end = Some(self.end.encode_to_vec().into());
        match connection.open(open).await.unwrap().answer().await {
            Ok(_) => Ok(()),
            Err(mux::Error::Closed { code, .. }) => Err(ErrorKind::from_code(code)),
            Err(error) => panic!("{error}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_c_the_gateway_checks_sizes_and_checksums_itself() {
    let farm = farm_with_old_object().await;
    let lies: [(fn(&mut RawPut), _); 5] = [
        (|put| put.declared = Some(8), ErrorKind::SizeMismatch),
        (|put| put.declared = Some(10), ErrorKind::SizeMismatch),
        (|put| (put.declared, put.end.size) = (None, 10), ErrorKind::SizeMismatch),
        (|put| put.block_checksum ^= 1, ErrorKind::ChecksumMismatch),
        (|put| put.end.checksum ^= 1, ErrorKind::ChecksumMismatch),
    ];
    for (lie, expected) in lies {
        let mut put = RawPut::honest();
        lie(&mut put);
        assert_eq!(put.send(&farm).await, Err(expected));
        farm.assert_holds("clip", OLD).await;
    }
    RawPut::honest().send(&farm).await.unwrap();
    farm.assert_holds("clip", RawPut::BODY).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_names_ranges_keys_and_metadata_are_refused() {
    let farm = farm_with_old_object().await;
    let client = &farm.client;
    for length in [0, MAX_NAME_BYTES + 1, 100 * KIB] {
        let name = "n".repeat(length);
        assert_eq!(put_error(client, &name, PutOptions::default()).await, ErrorKind::Invalid);
        assert_eq!(farm.read(&name).await, Err(ErrorKind::Invalid));
    }
    for bucket in ["", "a/b"] {
        assert_eq!(client.create_bucket(bucket).await.unwrap_err().kind(), ErrorKind::Invalid);
    }
    for length in [0, MAX_KEY_BYTES + 1] {
        let options = PutOptions { key: Some(Key::new(vec![1; length])), ..Default::default() };
        assert_eq!(put_error(client, "clip", options).await, ErrorKind::Invalid);
    }
    let metadata = Metadata { content_type: "x".repeat(5000), ..Metadata::default() };
    let options = PutOptions { metadata, ..PutOptions::default() };
    assert_eq!(put_error(client, "clip", options).await, ErrorKind::Invalid);

    let backwards = std::ops::Range { start: 5, end: 2 };
    for range in [Range::From(100), Range::Bounded(100..200), Range::Bounded(backwards)] {
        let options = GetOptions { range: Some(range), ..GetOptions::default() };
        let refusal = farm.read_with("clip", options).await.unwrap_err();
        assert!(matches!(refusal, ErrorKind::BadRange | ErrorKind::Invalid), "{refusal}");
    }
    let nowhere = client.put("nowhere", "clip", random_bytes(3, 8 * MIB), keyed("k")).await;
    assert_eq!(nowhere.unwrap_err().kind(), ErrorKind::BucketNotFound);
    farm.assert_holds("clip", OLD).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p3_f_a_key_reused_for_another_request_is_refused() {
    let farm = Farm::single().await;
    let body = random_bytes(4, 2 * MIB);
    farm.client.put(BUCKET, "clip", body.clone(), keyed("k")).await.unwrap();
    let others = [random_bytes(5, 2 * MIB), body.slice(..MIB), random_bytes(4, 3 * MIB), "".into()];
    for (other, resume) in others.iter().flat_map(|other| [(other, false), (other, true)]) {
        let options = PutOptions { resume, ..keyed("k") };
        let put = farm.client.put(BUCKET, "clip", other.clone(), options).await;
        assert_eq!(put.unwrap_err().kind(), ErrorKind::KeyReused, "{} {resume}", other.len());
    }
    let options = DeleteOptions { key: Some(Key::new("k")), ..Default::default() };
    let delete = farm.client.delete(BUCKET, "clip", options).await;
    assert_eq!(delete.unwrap_err().kind(), ErrorKind::KeyReused);
    farm.assert_holds("clip", &body).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_forged_or_expired_token_is_turned_away() {
    let farm = farm_with_old_object().await;
    let expired = farm.token(&["--grant", "all:*", "--lifetime", "0s"]);
    let (good, other) = (farm.token(&["--grant", "all:*"]), farm.token(&["--admin"]));
    let forged =
        format!("{}.{}", good.rsplit_once('.').unwrap().0, other.rsplit_once('.').unwrap().1);
    for token in [String::new(), forged, expired] {
        let (client, _) = connect(&farm.cluster, |config| config.token = token);
        assert_eq!(
            put_error(&client, "clip", PutOptions::default()).await,
            ErrorKind::Unauthenticated
        );
    }
    farm.assert_holds("clip", OLD).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_reaches_no_further_than_its_grants() {
    let farm = farm_with_old_object().await;
    let token = farm.token(&["--grant", "read,write:farm/thumbs/"]);
    let (client, _) = connect(&farm.cluster, |config| config.token = token);
    client.put(BUCKET, "thumbs/1", Bytes::from("x"), PutOptions::default()).await.unwrap();

    let refusals = [
        client.put(BUCKET, "clip", Bytes::from("x"), PutOptions::default()).await.map(drop),
        client.get(BUCKET, "clip", GetOptions::default()).await.map(drop),
        client.copy(BUCKET, "clip", BUCKET, "thumbs/2", Default::default()).await.map(drop),
        client.delete(BUCKET, "thumbs/1", DeleteOptions::default()).await.map(drop),
        client.list_page(BUCKET, &ListOptions::default()).await.map(drop),
        client.create_bucket("mine").await.map(drop),
        client.admin_status().await.map(drop),
    ];
    assert_eq!(refusals.map(|result| result.unwrap_err().kind()), [ErrorKind::Forbidden; 7]);
    farm.assert_holds("clip", OLD).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_of_another_cluster_is_not_trusted() {
    let farm = farm_with_old_object().await;
    let ca = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&ca, Authority::generate("another").unwrap().certificate_pem()).unwrap();
    let (client, _) = connect(&farm.cluster, |config| config.ca = ca.path().into());
    let error = client.head(BUCKET, "clip", None).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unauthenticated);
    assert!(error.to_string().contains("certificate"), "{error}");
}
