//! The least that can be called an S3 client, and the front that it talks to.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;

use aws_lc_rs::{digest, hmac};
use hex_simd::AsciiCase;
use keelhaul_env::net::TcpStream;
use keelhaul_s3::{AccessKey, Server};
use time::OffsetDateTime;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// The usual key is derived from the token, which differs from run to run, and it shows in traces.
const ACCESS_KEY: &str = "simulated";
const SECRET_KEY: &str = "secret";

pub(super) async fn bind_front(address: SocketAddr, client: keelhaul_client::Config) -> Server {
    let key =
        AccessKey { access_key: ACCESS_KEY.into(), secret_key: SECRET_KEY.into(), token: None };
    let config = keelhaul_s3::Config::new(address.to_string(), client);
    let config = keelhaul_s3::Config { keys: vec![key], ..config };
    Server::bind(config).await.expect("the address is free")
}

#[derive(Default)]
pub(super) struct Request {
    pub(super) method: &'static str,
    /// Encoded already, as the query's values are.
    pub(super) path: String,
    pub(super) query: BTreeMap<&'static str, String>,
    pub(super) headers: BTreeMap<&'static str, String>,
    pub(super) body: Vec<u8>,
}

pub(super) struct Response {
    pub(super) status: u16,
    head: String,
    pub(super) body: Vec<u8>,
}

impl Request {
    /// Signs it, and fails unless its whole answer comes.
    pub(super) async fn send(mut self, front: SocketAddr) -> io::Result<Response> {
        let now = OffsetDateTime::now_utc();
        let day = format!("{:04}{:02}{:02}", now.year(), u8::from(now.month()), now.day());
        let time = format!("{day}T{:02}{:02}{:02}Z", now.hour(), now.minute(), now.second());
        self.headers.extend([
            ("host", front.to_string()),
            ("x-amz-content-sha256", "UNSIGNED-PAYLOAD".into()),
            ("x-amz-date", time.clone()),
        ]);
        let Self { method, path, query, headers, body } = self;
        let query = Vec::from_iter(query.iter().map(|(n, v)| format!("{n}={v}"))).join("&");
        let names = Vec::from_iter(headers.keys().copied()).join(";");
        let lines = String::from_iter(headers.iter().map(|(n, v)| format!("{n}:{v}\n")));
        let signed = format!("{method}\n{path}\n{query}\n{lines}\n{names}\nUNSIGNED-PAYLOAD");
        let scope = format!("{day}/us-east-1/s3/aws4_request");
        let (signature, length) = (signature(&time, &scope, &signed), body.len());

        // The answer to HTTP/1.0 is not chunked, and ends with the connection.
        let head = format!(
            "{method} {path}?{query} HTTP/1.0\n{lines}content-length:{length}\n\
             authorization:AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/{scope}, SignedHeaders={names}, \
             Signature={signature}\n\n"
        );
        let (mut socket, mut answer) = (TcpStream::connect(&front.to_string()).await?, Vec::new());
        socket.write_all(&[head.replace('\n', "\r\n").as_bytes(), &body].concat()).await?;
        socket.read_to_end(&mut answer).await?;
        Response::parse(&answer).ok_or_else(|| io::Error::other("the answer was cut short"))
    }
}

impl Response {
    fn parse(answer: &[u8]) -> Option<Self> {
        let end = answer.windows(4).position(|it| it == b"\r\n\r\n")?;
        let (head, body) = (String::from_utf8_lossy(&answer[..end]), answer[end + 4..].to_vec());
        let status = head.split(' ').nth(1)?.parse().ok()?;
        let response = Self { status, head: head.into_owned(), body };
        let length = response.body.len().to_string();
        response.header("content-length").is_none_or(|it| it == length).then_some(response)
    }

    pub(super) fn header(&self, name: &str) -> Option<&str> {
        let mut lines = self.head.lines().filter_map(|line| line.split_once(": "));
        lines.find(|it| it.0.eq_ignore_ascii_case(name)).map(|it| it.1)
    }

    pub(super) fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into_owned()
    }
}

fn signature(time: &str, scope: &str, request: &str) -> String {
    let hex = |bytes: &[u8]| hex_simd::encode_to_string(bytes, AsciiCase::Lower);
    let hash = hex(digest::digest(&digest::SHA256, request.as_bytes()).as_ref());
    let statement = format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{hash}");
    let sign = |key: Vec<u8>, text: &str| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), text.as_bytes()).as_ref().to_vec()
    };
    hex(&scope.split('/').chain([&*statement]).fold(format!("AWS4{SECRET_KEY}").into(), sign))
}
