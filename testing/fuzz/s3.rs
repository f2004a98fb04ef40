//! Any HTTP, to an S3 front with a whole server behind it.
//!
//! A fuzzer would guess neither a request nor its signature. So an input picks a sample and edits
//! it, and may then have it signed.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use aws_lc_rs::{digest, hmac};
use keelhaul_node::Shutdown;
use keelhaul_s3::{AccessKey, CacheRule, Config, Delivery, Server, presign_prefix};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};

/// Lines end with a bare line feed in the heads. `UPLOAD` stands for the id of a multipart upload,
/// and `PREFIX/` for the path of a URL for a prefix.
const SAMPLES: &str = include_str!("s3-samples.txt");
const SECRET: &str = "secret";

const IN_QUERY: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
const IN_PATH: &AsciiSet = &IN_QUERY.remove(b'/');

static FRONT: LazyLock<(Runtime, String)> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let address = runtime.block_on(start());
    (runtime, address)
});

/// A panic in any task ends the run. So does a success for a request that was not signed.
pub fn exchange(input: &[u8]) {
    let [sample, flags, edits @ ..] = input else { return };
    let samples: Vec<_> = SAMPLES.split("---\n").collect();
    let mut text = samples[usize::from(*sample) % samples.len()].to_owned();
    if text.contains("UPLOAD") {
        text = text.replace("UPLOAD", &begin_upload());
    }
    let has_capability = text.contains("PREFIX/");
    if has_capability {
        text = text.replace("PREFIX/", &prefix_path());
    }
    let is_signed = flags % 4 != 0;
    let answer = send(&edit(text.replace("\\r", "\r").into_bytes(), edits), is_signed);
    assert!(is_signed || has_capability || !answer.starts_with("HTTP/1.1 2"), "{answer}");
    // Or every later input would find nothing to work on.
    if answer.starts_with("HTTP/1.1 204") || answer.contains("<Deleted>") {
        send(b"PUT /a/a HTTP/1.1\nhost: h\n\nsome bytes", true);
    }
}

/// Each edit is a place, how many bytes to remove there, and how many of those that follow to add.
fn edit(mut text: Vec<u8>, mut edits: &[u8]) -> Vec<u8> {
    while let [high, low, removed, added, rest @ ..] = edits {
        let start = usize::from(u16::from_be_bytes([*high, *low])) % (text.len() + 1);
        let end = text.len().min(start + usize::from(removed % 32));
        let bytes;
        (bytes, edits) = rest.split_at(rest.len().min(usize::from(added % 32)));
        text.splice(start..end, bytes.iter().copied());
    }
    text
}

fn prefix_path() -> String {
    let rules = vec![CacheRule::new("*.t?", "max-age=1").unwrap()];
    let (cache_found, cache_missing) = (rules.clone(), rules);
    let delivery = Delivery { wait_ms: 1, cache_found, cache_missing, live: true, follow: true };
    let (methods, hour) =
        (["GET".into(), "PUT".into()], (SystemTime::now(), Duration::from_hours(1)));
    let url = presign_prefix("http://h", &key(), (&methods, "a/"), hour, delivery).unwrap();
    url.replace("http://h", "")
}

fn key() -> AccessKey {
    AccessKey { access_key: "key".into(), secret_key: SECRET.into(), token: None }
}

fn begin_upload() -> String {
    let answer = send(b"POST /a/parts?uploads HTTP/1.1\nhost: h\n\n", true);
    let id = answer.split("UploadId>").nth(1).expect(&answer).trim_end_matches("</");
    send(format!("PUT /a/parts?partNumber=1&uploadId={id} HTTP/1.1\nhost: h\n\n").as_bytes(), true);
    id.to_owned()
}

fn send(request: &[u8], is_signed: bool) -> String {
    let split = request.windows(2).position(|it| it == b"\n\n").unwrap_or(request.len());
    let (head, body) = (&request[..split], request.get(split + 2..).unwrap_or_default());
    let text = String::from_utf8_lossy(head);
    let mut more = if is_signed { signature(&text).unwrap_or_default() } else { String::new() };
    if !text.contains("transfer-encoding") {
        more += &format!("\ncontent-length: {}", body.len());
    }
    let (runtime, address) = &*FRONT;
    runtime.block_on(async {
        let (mut socket, mut answer) = (TcpStream::connect(address).await.unwrap(), Vec::new());
        _ = socket.write_all(&[head, more.as_bytes(), b"\n\n", body].concat()).await;
        _ = socket.shutdown().await;
        _ = socket.read_to_end(&mut answer).await;
        String::from_utf8_lossy(&answer).into_owned()
    })
}

/// The headers that sign a request with this head, by version 4.
fn signature(head: &str) -> Option<String> {
    let mut lines = head.lines();
    let mut words = lines.next()?.split(' ');
    let (method, target) = (words.next()?, words.next()?);
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let recode =
        |text, set| percent_encode(&Vec::from_iter(percent_decode_str(text)), set).to_string();
    let pairs = query.split('&').filter(|pair| !pair.is_empty());
    let pairs = pairs.map(|pair| pair.split_once('=').unwrap_or((pair, "")));
    let pairs: BTreeMap<_, _> =
        pairs.map(|(a, b)| (recode(a, IN_QUERY), recode(b, IN_QUERY))).collect();
    let query = pairs.iter().map(|(name, value)| format!("{name}={value}")).collect::<Vec<_>>();

    let time = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
    let time = time.replace(['-', ':'], "");
    let mut lists = BTreeMap::<_, Vec<_>>::new();
    for (name, value) in lines.filter_map(|line| line.split_once(':')) {
        let words: Vec<_> = value.split_whitespace().collect();
        lists.entry(name.to_lowercase()).or_default().push(words.join(" "));
    }
    let joined: Vec<_> = lists.into_iter().map(|(name, list)| (name, list.join(","))).collect();
    let mut headers: BTreeMap<_, _> = joined.iter().map(|(a, b)| (a.clone(), b.as_str())).collect();
    let mut added = format!("\nx-amz-date: {time}");
    headers.insert("x-amz-date".into(), &time);
    let payload = *headers.entry("x-amz-content-sha256".into()).or_insert_with(|| {
        added += "\nx-amz-content-sha256: UNSIGNED-PAYLOAD";
        "UNSIGNED-PAYLOAD"
    });
    let names = headers.keys().cloned().collect::<Vec<_>>().join(";");
    let lines: String = headers.iter().map(|(name, value)| format!("{name}:{value}\n")).collect();
    let (path, query) = (recode(path, IN_PATH), query.join("&"));
    let canonical = format!("{method}\n{path}\n{query}\n{lines}\n{names}\n{payload}");

    let scope = format!("{}/r/s3/aws4_request", &time[..8]);
    let hash = hex(digest::digest(&digest::SHA256, canonical.as_bytes()).as_ref());
    let statement = format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{hash}");
    let mut key = format!("AWS4{SECRET}").into_bytes();
    for text in scope.split('/').chain([&*statement]) {
        key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), text.as_bytes()).as_ref().into();
    }
    let fields = format!("Credential=key/{scope}, SignedHeaders={names}, Signature={}", hex(&key));
    Some(format!("{added}\nauthorization: AWS4-HMAC-SHA256 {fields}"))
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

async fn start() -> String {
    let config = Config {
        keys: vec![key()],
        domain: "h".into(),
        ..Config::new("127.0.0.1:0".into(), crate::server::start().await)
    };
    let server = Server::bind(config).await.unwrap();
    let address = server.endpoint().replace("http://", "");
    tokio::spawn(server.serve(Shutdown::new()));
    address
}
