//! Whoever is told of the changes.

use std::error::Error as _;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderValue, Request, Uri};
use http_body_util::{BodyExt, Full, Limited};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};

/// An answer's body is read only so that its connection can be used again.
const MOST_ANSWER_BYTES: usize = 64 << 10;

/// Takes messages.
pub trait Receiver: Send + Sync + 'static {
    /// Succeeds only once the receiver has taken charge of this JSON. An error says why it has not.
    fn post(&self, json: Bytes) -> impl Future<Output = Result<(), String>> + Send;
}

/// A receiver at an HTTP or HTTPS URL. It takes a message by answering with a status of 2xx.
pub struct Endpoint {
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    url: Uri,
    headers: HeaderMap,
    patience: Duration,
}

impl Endpoint {
    /// Each post has these `headers`, such as `Authorization: Bearer x`, and fails after `patience`.
    pub fn new(url: &str, headers: &[String], patience: Duration) -> io::Result<Self> {
        let is_plain = |it: &Uri| it.authority().is_some_and(|it| !it.as_str().contains('@'));
        let url = url.parse().ok().filter(is_plain);
        let url = url.filter(|it| matches!(it.scheme_str(), Some("http" | "https")));
        let url = url.ok_or(io::Error::other("expected http:// or https://, with no password"))?;
        let mut all =
            HeaderMap::from_iter([(CONTENT_TYPE, HeaderValue::from_static("application/json"))]);
        for header in headers {
            let parse = |(name, value): (&str, &str)| {
                Some((name.parse::<http::HeaderName>().ok()?, value.trim().parse().ok()?))
            };
            let parsed = header.split_once(':').and_then(parse);
            let (name, value) = parsed.ok_or(io::Error::other("a header must be 'NAME: VALUE'"))?;
            all.insert(name, value);
        }
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = if url.scheme_str() == Some("https") {
            HttpsConnectorBuilder::new().with_provider_and_native_roots(provider)?
        } else {
            // A machine need have no certificates for this.
            let none = rustls::ClientConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions();
            let none = none
                .map_err(io::Error::other)?
                .with_root_certificates(rustls::RootCertStore::empty());
            HttpsConnectorBuilder::new().with_tls_config(none.with_no_client_auth())
        };
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let connector = tls.https_or_http().enable_http1().wrap_connector(tcp);
        let client =
            Client::builder(TokioExecutor::new()).pool_timer(TokioTimer::new()).build(connector);
        Ok(Self { client, url, headers: all, patience })
    }
}

impl Receiver for Endpoint {
    async fn post(&self, json: Bytes) -> Result<(), String> {
        let mut request = Request::new(Full::new(json));
        *request.method_mut() = http::Method::POST;
        (*request.uri_mut(), *request.headers_mut()) = (self.url.clone(), self.headers.clone());
        let exchange = async {
            let answer = self.client.request(request).await.map_err(|error| {
                let causes = std::iter::successors(error.source(), |it| (*it).source());
                causes.last().map_or_else(|| error.to_string(), ToString::to_string)
            })?;
            let status = answer.status();
            _ = Limited::new(answer.into_body(), MOST_ANSWER_BYTES).collect().await;
            if status.is_success() { Ok(()) } else { Err(format!("it answered {status}")) }
        };
        let late = |_| Err(format!("no answer in {}", humantime::format_duration(self.patience)));
        tokio::time::timeout(self.patience, exchange).await.unwrap_or_else(late)
    }
}
