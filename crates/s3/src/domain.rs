//! Which bucket a request's host names, and the URL by which its client reached the front.

use http::Request;
use http::header::HOST;
use s3s::S3Result;
use s3s::host::{S3Host, VirtualHost};

/// The end of the host names that begin with a bucket. With any other, the bucket is in the path.
#[derive(Clone)]
pub(crate) struct Domain(String);

impl Domain {
    pub(crate) fn new(name: &str) -> Self {
        Self(format!(".{}", plain(name)))
    }

    pub(crate) fn bucket_of<B>(&self, request: &Request<B>) -> Option<String> {
        self.bucket_in(request.headers().get(HOST)?.to_str().ok()?)
    }

    fn bucket_in(&self, host: &str) -> Option<String> {
        let name = plain(host.rsplit_once(':').map_or(host, |(name, _port)| name));
        name.strip_suffix(&self.0).map(str::to_owned)
    }
}

impl S3Host for Domain {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        Ok(match self.bucket_in(host) {
            Some(bucket) => VirtualHost::new(host).with_bucket(bucket),
            None => VirtualHost::new(host),
        })
    }
}

/// Capitals and a last dot make no other host.
fn plain(name: &str) -> String {
    name.trim_end_matches('.').to_ascii_lowercase()
}

/// The scheme by which a connection's requests come.
#[derive(Clone, Copy)]
pub(crate) struct Scheme(pub(crate) &'static str);

/// The URL of `request`, without its query. A proxy may have been reached by another scheme.
pub(crate) fn url_of<T>(request: &s3s::S3Request<T>) -> String {
    let text = |name| request.headers.get(name).and_then(|value| value.to_str().ok());
    let forwarded = text("x-forwarded-proto").and_then(|it| it.split(',').next());
    let own = request.extensions.get::<Scheme>().map(|it| it.0);
    let scheme = forwarded.filter(|it| ["http", "https"].contains(it)).or(own);
    let origin = scheme.zip(text("host")).map(|(scheme, host)| format!("{scheme}://{host}"));
    origin.unwrap_or_default() + request.uri.path()
}
