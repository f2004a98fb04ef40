//! An S3 front on the client's own machine, and scripts that use it beside the native client.

use std::io;
use std::net::SocketAddr;

use aws_lc_rs::{digest, hmac};
use hex_simd::AsciiCase;
use keelhaul_client::{Client, CompleteOptions, Config, DeleteOptions, Tag};
use keelhaul_env::net::TcpStream;
use keelhaul_node::Shutdown;
use keelhaul_s3::{AccessKey, Server};
use quick_xml::events::Event;
use time::OffsetDateTime;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use super::history::next_number;
use super::scripts::{BUCKET, expect, put};
use super::{Phase, is_in};
use crate::cluster::plan::Load;
use crate::cluster::verdict::{Check, count, require};
use crate::kernel;

/// Each would spoil a listing, if it were written there as it is.
const ODD_ETAGS: [&str; 3] = ["a&b", "a<b", "</ETag>"];

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// Serves at `address`, and runs one script after another while there are faults.
pub(super) async fn run(client: Client, config: Config, address: SocketAddr, load: Load) {
    // The usual key is derived from the token, which differs from run to run, and it shows in traces.
    let key =
        AccessKey { access_key: "simulated".into(), secret_key: "secret".into(), token: None };
    let config = keelhaul_s3::Config::new(address.to_string(), config);
    let (config, front) =
        (keelhaul_s3::Config { keys: vec![key.clone()], ..config }, Front { address, key });
    let server = Server::bind(config).await.expect("the address is free");
    let scripts = async {
        while is_in(Phase::Faults) || is_in(Phase::Lull) {
            let name = &format!("s3-{}", next_number());
            let (script, result) = match kernel::chance(0.5) {
                true => ("S3 copies the source that was meant", front.copy(&client, name).await),
                false => ("S3 shows any ETag", front.show_odd_etag(&client, name).await),
            };
            if result.is_ok() {
                count(format!("script: {script}"));
            }
            sleep(32 * load.rest.mul_f64(kernel::fraction())).await;
        }
    };
    // Its requests must end with the scripts, or they would still hold pages in the calm.
    let stop = Shutdown::new();
    tokio::join!(server.serve(stop.clone()), async {
        scripts.await;
        stop.cancel();
    });
}

struct Front {
    address: SocketAddr,
    key: AccessKey,
}

impl Front {
    /// Two names differ only in a space and a plus. Clients write the space in either of two ways.
    async fn copy(&self, client: &Client, name: &str) -> Result<()> {
        let spaced = put(client, BUCKET, &format!("{name} film")).await?;
        let with_plus = put(client, BUCKET, &format!("{name}+film")).await?;
        let (written, bytes) = kernel::pick(&[("+", spaced), ("%20", spaced), ("%2B", with_plus)]);
        let source = format!("{BUCKET}/{name}{written}film");
        let answer = self.send("PUT", &format!("/{name}"), "", Some(&source)).await?;
        if !answer.contains("<CopyObjectResult") {
            return Err(answer.into());
        }
        Ok(expect(client, BUCKET, name, bytes).await?)
    }

    /// A native client may store any text as an ETag.
    async fn show_odd_etag(&self, client: &Client, name: &str) -> Result<()> {
        let tag = Some(Tag { etag: kernel::pick(&ODD_ETAGS).into(), ..Default::default() });
        let upload = client.create_multipart(BUCKET, name, Default::default()).await?;
        upload.complete(&[], CompleteOptions { tag, ..Default::default() }).await?;
        let listing = self.send("GET", "", &format!("list-type=2&prefix={name}"), None).await?;
        let is_right = is_well_formed(&listing) && listing.contains(&format!("<Key>{name}</Key>"));
        require!(is_right, Check::Script, "S3 lists {name} as {listing}");
        Ok(client.delete(BUCKET, name, DeleteOptions::default()).await.map(drop)?)
    }

    /// Sends a signed request with no body to the scripts' bucket, and gives the body of a 200.
    async fn send(
        &self,
        method: &str,
        path: &str,
        query: &str,
        source: Option<&str>,
    ) -> io::Result<String> {
        let now = OffsetDateTime::now_utc();
        let day = format!("{:04}{:02}{:02}", now.year(), u8::from(now.month()), now.day());
        let time = format!("{day}T{:02}{:02}{:02}Z", now.hour(), now.minute(), now.second());
        let host = self.address.to_string();
        let headers = [
            Some(("host", &*host)),
            Some(("x-amz-content-sha256", "UNSIGNED-PAYLOAD")),
            source.map(|source| ("x-amz-copy-source", source)),
            Some(("x-amz-date", &time)),
        ];
        let names = Vec::from_iter(headers.iter().flatten().map(|(name, _)| *name)).join(";");
        let lines = String::from_iter(headers.iter().flatten().map(|(n, v)| format!("{n}:{v}\n")));
        let signed =
            format!("{method}\n/{BUCKET}{path}\n{query}\n{lines}\n{names}\nUNSIGNED-PAYLOAD");
        let scope = format!("{day}/us-east-1/s3/aws4_request");
        let (signer, signature) = (&self.key.access_key, self.signature(&time, &scope, &signed));

        // The answer to HTTP/1.0 is not chunked, and ends with the connection.
        let request = format!(
            "{method} /{BUCKET}{path}?{query} HTTP/1.0\n{lines}content-length:0\n\
             authorization:AWS4-HMAC-SHA256 Credential={signer}/{scope}, SignedHeaders={names}, \
             Signature={signature}\n\n"
        );
        let (mut socket, mut answer) = (TcpStream::connect(&host).await?, String::new());
        socket.write_all(request.replace('\n', "\r\n").as_bytes()).await?;
        socket.read_to_string(&mut answer).await?;
        match answer.split_once("\r\n\r\n") {
            Some((head, body)) if head.starts_with("HTTP/1.0 200") => Ok(body.to_owned()),
            _ => Err(io::Error::other(answer)),
        }
    }

    fn signature(&self, time: &str, scope: &str, request: &str) -> String {
        let hex = |bytes: &[u8]| hex_simd::encode_to_string(bytes, AsciiCase::Lower);
        let hash = hex(digest::digest(&digest::SHA256, request.as_bytes()).as_ref());
        let statement = format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{hash}");
        let sign = |key: Vec<u8>, text: &str| {
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), text.as_bytes()).as_ref().to_vec()
        };
        let secret = format!("AWS4{}", self.key.secret_key).into_bytes();
        hex(&scope.split('/').chain([&*statement]).fold(secret, sign))
    }
}

fn is_well_formed(xml: &str) -> bool {
    let mut reader = quick_xml::Reader::from_str(xml);
    loop {
        match reader.read_event() {
            Ok(Event::Eof) => return true,
            Ok(_) => {}
            Err(_) => return false,
        }
    }
}
