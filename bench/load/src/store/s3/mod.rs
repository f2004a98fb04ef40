//! S3 as its SDKs speak it: HTTP/1.1 with a socket for each stream, SigV4 with unsigned payloads,
//! a few retries, and downloads that resume.

mod exchange;
mod service;
mod sign;
mod sockets;
mod tls;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use http_body_util::BodyExt;
use hyper::{HeaderMap, Method};

use self::exchange::{Exchange, Fault};
pub use self::service::S3Config;
pub(super) use self::service::Service;
use self::sign::Call;
use self::sockets::Sockets;
use super::Request;
use crate::body::{Consumer, Producer};
use crate::failure::Failure;
use crate::meter::StreamGauge;
use crate::object::{Entry, Object, Page};

const WRITE_HEADER: &str = "x-amz-meta-bench-write";

/// The pause before each retry.
const RETRIES: [Duration; 3] =
    [Duration::ZERO, Duration::from_millis(100), Duration::from_millis(400)];

pub(super) struct Connection {
    service: Arc<Service>,
    sockets: Arc<Sockets>,
    place: u32,
    bucket: Arc<str>,
    gauge: Arc<StreamGauge>,
}

/// One operation's attempts.
struct Attempts<'a> {
    connection: &'a Connection,
    request: &'a Request<'a>,
    retries: usize,
    id: u128,
    /// An attempt that failed may have taken effect.
    in_doubt: bool,
}

impl<'a> Attempts<'a> {
    fn new(connection: &'a Connection, request: &'a Request<'a>) -> Self {
        Self { connection, request, retries: 0, id: rand::random(), in_doubt: false }
    }

    fn start(&self) -> Exchange<'a> {
        Exchange::new(self.connection, self.request.trace.as_deref())
    }

    /// `call` as AWS's SDKs send it: with an id that all its attempts share, and this one's number.
    fn numbered(&self, call: Call) -> Call {
        let count = format!("attempt={}; max={}", self.retries + 1, RETRIES.len() + 1);
        call.header("amz-sdk-invocation-id", format!("{:032x}", self.id))
            .header("amz-sdk-request", count)
    }

    /// Ends an attempt. Returns the operation's value, or nothing if it is time for another.
    async fn settle<T>(
        &mut self,
        exchange: Exchange<'_>,
        result: Result<T, Fault>,
    ) -> Result<Option<T>, Failure> {
        self.in_doubt |= exchange.end(result.as_ref().err());
        let reason = match result {
            Ok(value) => return Ok(Some(value)),
            Err(Fault::Final(failure)) => return Err(failure),
            Err(Fault::Passing(reason)) => reason,
        };
        let failure = Failure::Error { reason, outcome_unknown: self.in_doubt };
        let pause = *RETRIES.get(self.retries).ok_or(failure)?;
        self.retries += 1;
        tokio::time::sleep(pause).await;
        Ok(None)
    }
}

impl Connection {
    pub(super) async fn ready(&self) -> Result<(), Failure> {
        self.sockets.fill().await.map_err(Failure::error)
    }

    pub(super) fn reconnect(&self) -> Vec<BoxFuture<'static, Instant>> {
        self.sockets.replace_all()
    }

    pub(super) async fn make_bucket(&self) -> Result<bool, Failure> {
        let (request, head) = (Request::default(), Call::new(Method::HEAD, &self.bucket, ""));
        // Making a bucket that is already ours may succeed, so only this tells whether it is new.
        let missing = match self.call(&request, &head).await {
            Ok(_) => return Ok(false),
            Err(failure) => failure == Failure::NotFound,
        };
        match self.call(&request, &Call::new(Method::PUT, &self.bucket, "")).await {
            Ok(_) => Ok(missing),
            // Another part may have been quicker.
            Err(failure) => self.call(&request, &head).await.map(|_| false).or(Err(failure)),
        }
    }

    pub(super) async fn put(
        &self,
        request: &Request<'_>,
        write: &str,
        body: &mut Producer<'_>,
    ) -> Result<Object, Failure> {
        let call = Call::new(Method::PUT, &self.bucket, request.name).header(WRITE_HEADER, write);
        let mut attempts = Attempts::new(self, request);
        loop {
            let mut exchange = attempts.start();
            let result = exchange.call(&attempts.numbered(call.clone()), Some(body)).await;
            if attempts.settle(exchange, result).await?.is_some() {
                return Ok(Object { size: body.length(), ..Object::default() });
            }
        }
    }

    pub(super) async fn get(
        &self,
        request: &Request<'_>,
        range: Option<Range<u64>>,
        body: &mut Consumer<'_>,
    ) -> Result<(), Failure> {
        let mut attempts = Attempts::new(self, request);
        let mut etag = None;
        loop {
            let mut call = Call::new(Method::GET, &self.bucket, request.name);
            if range.is_some() || body.checked > 0 {
                let Range { start, end } = body.remaining();
                call = call.header("range", format!("bytes={start}-{}", end - 1));
            }
            if body.checked == 0 {
                // With no byte handed over yet, any version will do.
                body.found = None;
            } else if let Some(etag) = &etag {
                call = call.header("if-match", etag);
            }
            let mut exchange = attempts.start();
            let result = download(&mut exchange, &call, &mut etag, body).await;
            match attempts.settle(exchange, result).await {
                Ok(None) => {}
                Ok(Some(())) => return body.end(),
                Err(Failure::NotFound) if body.found.is_some() => {
                    return Err(Failure::error("the object went while it was being read"));
                }
                Err(failure) => return Err(failure),
            }
        }
    }

    pub(super) async fn head(&self, request: &Request<'_>) -> Result<Object, Failure> {
        let call = Call::new(Method::HEAD, &self.bucket, request.name);
        let (headers, _) = self.call(request, &call).await?;
        describe(&headers)
    }

    pub(super) async fn delete(&self, request: &Request<'_>) -> Result<Option<u64>, Failure> {
        match self.call(request, &Call::new(Method::DELETE, &self.bucket, request.name)).await {
            Ok(_) | Err(Failure::NotFound) => Ok(None),
            Err(failure) => Err(failure),
        }
    }

    pub(super) async fn list(
        &self,
        request: &Request<'_>,
        prefix: &str,
        limit: u32,
    ) -> Result<Page, Failure> {
        let call = Call::new(Method::GET, &self.bucket, "").query(&[
            ("list-type", "2"),
            ("max-keys", &limit.to_string()),
            ("prefix", prefix),
            ("start-after", request.name),
        ]);
        let (_, xml) = self.call(request, &call).await?;
        parse_page(&xml).ok_or_else(|| Failure::error("the list cannot be parsed"))
    }

    /// Makes a request that has no body, and whose answer is short.
    async fn call(
        &self,
        request: &Request<'_>,
        call: &Call,
    ) -> Result<(HeaderMap, String), Failure> {
        let mut attempts = Attempts::new(self, request);
        loop {
            let mut exchange = attempts.start();
            let result = exchange.call(&attempts.numbered(call.clone()), None).await;
            if let Some(answer) = attempts.settle(exchange, result).await? {
                return Ok(answer);
            }
        }
    }
}

async fn download(
    exchange: &mut Exchange<'_>,
    call: &Call,
    etag: &mut Option<String>,
    body: &mut Consumer<'_>,
) -> Result<(), Fault> {
    let mut response = exchange.send(call, None).await?;
    body.begin(describe(response.headers())?)?;
    *etag = text(response.headers(), "etag").map(str::to_owned);
    while let Some(frame) = response.frame().await {
        let frame = frame?;
        frame.data_ref().map_or(Ok(()), |bytes| body.check(bytes))?;
        drop(frame);
        body.consume().await?;
    }
    exchange.keep_socket();
    Ok(())
}

fn describe(headers: &HeaderMap) -> Result<Object, Failure> {
    let whole = text(headers, "content-range").and_then(|range| range.rsplit('/').next());
    let size = whole.or(text(headers, "content-length")).and_then(|size| size.parse().ok());
    Ok(Object {
        size: size.ok_or_else(|| Failure::error("the answer does not give the object's size"))?,
        write: text(headers, WRITE_HEADER).map(str::to_owned),
        ..Object::default()
    })
}

fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

fn parse_page(xml: &str) -> Option<Page> {
    let document = roxmltree::Document::parse(xml).ok()?;
    let root = document.root_element();
    let entries = root.children().filter(|node| node.has_tag_name("Contents")).map(|node| {
        let size = child_text(node, "Size")?.parse().ok()?;
        let name = child_text(node, "Key")?.to_owned();
        Some(Entry { name, object: Object { size, ..Object::default() } })
    });
    let more = child_text(root, "IsTruncated") == Some("true");
    Some(Page { entries: entries.collect::<Option<_>>()?, more })
}

fn child_text<'a>(node: roxmltree::Node<'a, '_>, tag: &str) -> Option<&'a str> {
    node.children().find(|child| child.has_tag_name(tag))?.text()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_a_page_of_names() {
        let xml = r#"<?xml version="1.0"?>
            <ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">
              <IsTruncated>true</IsTruncated>
              <Contents><Key>a&amp;b</Key><Size>12</Size></Contents>
            </ListBucketResult>"#;
        let page = parse_page(xml).unwrap();
        assert_eq!((&*page.entries[0].name, page.entries[0].object.size), ("a&b", 12));
        assert!(page.more);
        assert!(parse_page(&xml.replace("12", "")).is_none());
    }
}
