//! What the S3 front makes of values that only a native client can store, and what it asks of the
//! cluster for strangers.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use keelhaul_client::{CompleteOptions, Config, Metadata, Tag};
use keelhaul_lab::farm::{BUCKET, Farm};
use keelhaul_model::limits::SETTINGS_LEASE;
use keelhaul_s3::{AccessKey, Server, presign};
use tokio_util::sync::CancellationToken;

struct Front {
    endpoint: String,
    key: AccessKey,
}

impl Front {
    async fn start(farm: &Farm) -> Self {
        let key = AccessKey { access_key: "id".into(), secret_key: "secret".into(), token: None };
        let client = Config::load(farm.cluster.client_config()).unwrap();
        let defaults = keelhaul_s3::Config::new("127.0.0.1:0".into(), client);
        let config = keelhaul_s3::Config { keys: vec![key.clone()], ..defaults };
        let server = Server::bind(config).await.unwrap();
        let endpoint = server.endpoint();
        tokio::spawn(server.serve(CancellationToken::new()));
        Self { endpoint, key }
    }

    /// The whole answer, with its head, to a request for `name` in the bucket. It must succeed.
    fn ask(&self, method: &str, name: &str, header: &str) -> String {
        let (path, times) =
            (format!("{BUCKET}/{name}"), (SystemTime::now(), Duration::from_mins(5)));
        let url = presign(&self.endpoint, &self.key, (method, &path), times).unwrap();
        let answer = self.send(method, &url[self.endpoint.len()..], header);
        assert!(answer.starts_with("HTTP/1.1 200"), "{method} {name}: {answer}");
        answer
    }

    fn send(&self, method: &str, target: &str, header: &str) -> String {
        let host = &self.endpoint["http://".len()..];
        let (mut socket, mut answer) = (TcpStream::connect(host).unwrap(), String::new());
        let head = format!("Host: {host}\r\nConnection: close\r\nContent-Length: 0\r\n{header}");
        write!(socket, "{method} {target} HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
        socket.read_to_string(&mut answer).unwrap();
        answer
    }
}

async fn store(farm: &Farm, tag: Tag, metadata: Metadata) {
    let upload = farm.client.create_multipart(BUCKET, "a", Default::default()).await.unwrap();
    let options =
        CompleteOptions { tag: Some(tag), metadata: Some(metadata), ..Default::default() };
    upload.complete(&[], options).await.unwrap();
}

fn between<'a>(text: &'a str, start: &str, end: &str) -> &'a str {
    text.split_once(start).unwrap().1.split_once(end).unwrap().0
}

#[tokio::test(flavor = "multi_thread")]
async fn any_etag_and_metadata_can_be_listed_read_and_used_in_a_condition() {
    let farm = Farm::single().await;
    let front = Front::start(&farm).await;
    for odd in ["a\"b", "a&b", "</ETag>", "a\r\nb", "a\0b", "é", "a, b", "%22", " a"] {
        let attributes = [odd, "k", "http:cache-control", "http:expires"];
        let attributes = attributes.map(|name| (name.to_owned(), odd.to_owned())).into();
        let metadata = Metadata { content_type: odd.into(), attributes };
        store(&farm, Tag { etag: odd.into(), detail: odd.into(), ..Tag::default() }, metadata)
            .await;

        let listing = front.ask("GET", "", "Accept: */*");
        let etag = between(&listing, "<ETag>\"", "\"</ETag>");
        let is_plain = |c: char| c.is_ascii_graphic() && !"\"&<>,".contains(c);
        assert!(etag.chars().all(is_plain), "{odd:?} is listed as {etag:?}");
        let condition = format!("If-Match: \"{etag}\"");
        assert_eq!(between(&front.ask("GET", "a", &condition), "etag: \"", "\"\r\n"), etag);
        front.ask("PUT", "a", &condition);
    }
}

/// An SDK refuses a download whose checksum is not the body's.
#[tokio::test(flavor = "multi_thread")]
async fn a_tags_detail_is_not_taken_for_a_checksum_just_because_it_parses() {
    let farm = Farm::single().await;
    let front = Front::start(&farm).await;
    // To the front, these are a CRC-32 with no digest, and a wrong CRC-64.
    for detail in [&b"\x0a\x02\x08\x01"[..], b"\x0a\x0a\x12\x0812345678"] {
        store(
            &farm,
            Tag { etag: String::new(), detail: detail.into(), ..Tag::default() },
            Metadata::default(),
        )
        .await;
        assert!(front.ask("GET", "", "Accept: */*").contains("<ChecksumAlgorithm>CRC64NVME<"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn invented_buckets_cost_one_request_in_each_lease_and_hide_no_new_bucket() {
    let farm = Farm::on(keelhaul_lab::Cluster::builder().gateways(1).start(), |_| {}).await;
    let front = Front::start(&farm).await;
    let get = |bucket: &str| front.send("GET", &format!("/{bucket}/a"), "Origin: http://a.test");
    let served = || farm.cluster.metric("gateway-0", "keelhaul_requests_total");

    let (before, began) = (served(), Instant::now());
    for number in 0..500 {
        assert!(get(&format!("invented-{number}")).starts_with("HTTP/1.1 403"));
    }
    let (cost, leases) = (served() - before, began.elapsed().div_duration_f64(SETTINGS_LEASE));
    assert!((1.0..=leases + 2.0).contains(&cost), "{cost} requests in {leases} leases");

    farm.client.create_bucket("new").await.unwrap();
    farm.client.put("new", "a", Bytes::from("frames"), Default::default()).await.unwrap();
    let policy = r#"{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
        "Resource": "arn:aws:s3:::new/*"}}"#;
    farm.client.set_document("new", "s3:policy", policy.into()).await.unwrap();
    assert!(get("new").ends_with("frames"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_public_acl_that_an_earlier_release_has_stored_opens_nothing() {
    let farm = Farm::single().await;
    farm.client.create_bucket("old").await.unwrap();
    farm.client.put("old", "contract", Bytes::from("secret"), Default::default()).await.unwrap();
    farm.client.set_document("old", "s3:acl", "public-read".into()).await.unwrap();
    let front = Front::start(&farm).await;
    assert!(front.send("GET", "/old/contract", "Accept: */*").starts_with("HTTP/1.1 403"));
}

#[tokio::test(flavor = "multi_thread")]
async fn aes256_is_accepted_only_once_the_topology_declares_encrypted_disks() {
    let farm = Farm::single().await;
    let front = Front::start(&farm).await;
    let put = |method: &str| {
        let mut curl = std::process::Command::new("curl");
        curl.args([
            "-si",
            "--noproxy",
            "*",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "-u",
            "id:secret",
        ]);
        curl.args(["-X", "PUT", "-d", "frames", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]);
        curl.args(["-H", &format!("x-amz-server-side-encryption: {method}")]);
        String::from_utf8(
            curl.arg(format!("{}/{BUCKET}/a", front.endpoint)).output().unwrap().stdout,
        )
        .unwrap()
    };
    let refusal = put("AES256");
    assert!(
        refusal.starts_with("HTTP/1.1 501") && refusal.contains("not been declared"),
        "{refusal}"
    );
    farm.client.head(BUCKET, "a", None).await.unwrap_err();

    farm.cluster.terminate("serve");
    let path = farm.cluster.dir().join("topology.toml");
    let topology = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, format!("encrypted_disks = true\n{topology}")).unwrap();
    farm.cluster.start_server(&[]);
    tokio::time::sleep(SETTINGS_LEASE).await;
    let answer = put("AES256").to_lowercase();
    assert!(
        answer.starts_with("http/1.1 200") && answer.contains("side-encryption: aes256"),
        "{answer}"
    );
    assert!(put("aws:kms").starts_with("HTTP/1.1 501"));
}
