//! A request's body, as the source of an upload.
//!
//! Every digest is checked when the body ends, and a source that fails never sends its end mark. So
//! a body that is damaged, cut short or wrongly signed is never committed (P2.c).

use std::sync::Arc;
use std::{io, mem};

use aws_lc_rs::digest;
use base64_simd::STANDARD as BASE64;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use http::header::{CONTENT_LENGTH, TRANSFER_ENCODING};
use http::{HeaderMap, Method, Request, StatusCode, Uri};
use keelhaul_client::{Download, Pages, Source, Tag};
use md5::{Digest, Md5};
use parking_lot::Mutex;
use s3s::dto::StreamingBlob;
use s3s::{S3Error, S3Request, S3Result, StdError, TrailingHeaders, s3_error};

use crate::access::ByPrefixUrl;
use crate::body_limit::BodyLimit;
use crate::checksum::{self, Algorithm, Checksum, Hasher};
use crate::detail::Detail;
use crate::error::{custom, to_s3};
use crate::keys::hex;
use crate::overwrites::{CommitPermit, Overwrite};
use crate::unsupported::parameters;

/// What a client has said about a body before sending it.
#[derive(Default)]
pub(crate) struct Claims {
    md5: Option<Vec<u8>>,
    /// In hexadecimal, with the hash so far. `s3s` checks it unless the body was set aside.
    sha256: Option<(String, digest::Context)>,
    checksum: Option<Checksum>,
    /// The checksum to compute. It may be one that no header has given a value for.
    algorithm: Option<Algorithm>,
    /// A trailer is to give that value.
    trailer: Option<TrailingHeaders>,
}

impl Claims {
    pub(crate) fn new<T>(request: &S3Request<T>, checksum: Option<Checksum>) -> S3Result<Self> {
        let text = |name| request.headers.get(name).and_then(|value| value.to_str().ok());
        let checksum = checksum.map_or_else(|| in_query(&request.uri), |it| Ok(Some(it)))?;
        let mut claims = Self::from_headers(&request.headers, checksum)?;
        if let Some(name) = text("x-amz-trailer") {
            let algorithm = Algorithm::parse(name.trim_start_matches("x-amz-checksum-"))?;
            claims.require(algorithm)?;
            claims.trailer = Some(request.trailing_headers.clone().ok_or_else(no_trailer)?);
        }
        if let Some(name) =
            text("x-amz-sdk-checksum-algorithm").or(text("x-amz-checksum-algorithm"))
        {
            claims.require(Algorithm::parse(name)?)?;
        }
        // `s3s` decodes only what is signed as chunked. Framing must never be stored as content.
        let is_chunked = text("x-amz-content-sha256")
            .is_some_and(|it| it.starts_with("STREAMING-"))
            || text("content-encoding").is_some_and(|it| it.contains("aws-chunked"))
                && text("x-amz-decoded-content-length").is_some();
        if is_chunked && request.trailing_headers.is_none() {
            return Err(s3_error!(NotImplemented, "aws-chunked needs a streaming signature."));
        }
        Ok(claims)
    }

    fn from_headers(headers: &HeaderMap, checksum: Option<Checksum>) -> S3Result<Self> {
        let md5 = headers.get("content-md5").map(|text| {
            let md5 = BASE64.decode_to_vec(text.as_bytes()).ok().filter(|md5| md5.len() == 16);
            md5.ok_or_else(|| s3_error!(InvalidDigest, "Content-MD5 is not valid."))
        });
        let algorithm = checksum.as_ref().map(Checksum::algorithm);
        Ok(Self { md5: md5.transpose()?, sha256: None, checksum, algorithm, trailer: None })
    }

    /// No claims, about a body whose checksum may be wanted all the same.
    pub(crate) fn none(algorithm: Option<Algorithm>) -> Self {
        Self { algorithm, ..Self::default() }
    }

    /// Has the body's checksum computed by `algorithm`, unless the client has named another.
    pub(crate) fn require(&mut self, algorithm: Algorithm) -> S3Result<()> {
        match self.algorithm.replace(algorithm) {
            Some(other) if other != algorithm => {
                Err(s3_error!(InvalidRequest, "The checksum must be a {}.", algorithm.name()))
            }
            _ => Ok(()),
        }
    }

    fn verify(&self, md5: &[u8], checksum: Option<&Checksum>) -> S3Result<()> {
        if self.md5.as_ref().is_some_and(|claimed| claimed != md5) {
            return Err(s3_error!(BadDigest, "Content-MD5 does not match the body."));
        }
        if self.sha256.as_ref().is_some_and(|(it, hash)| *it != hex(hash.clone().finish().as_ref()))
        {
            return Err(sha256_mismatch());
        }
        let Some(checksum) = checksum else { return Ok(()) };
        if let Some(trailer) = &self.trailer {
            let algorithm = checksum.algorithm();
            let value = trailer.read(|fields| fields.get(algorithm.header()).cloned()).flatten();
            let value = value.ok_or_else(no_trailer)?;
            checksum.verify(Some(&Checksum::parse(algorithm, value.to_str().unwrap_or(""))?))?;
        }
        checksum.verify(self.checksum.as_ref())
    }
}

/// The checksum in a presigned URL. Some SDKs put that of an empty body there, for want of the real one.
fn in_query(uri: &Uri) -> S3Result<Option<Checksum>> {
    let value = |it: Algorithm| parameters(uri).find(|(name, _)| *name == it.header());
    let values = Algorithm::ALL.map(value);
    let checksum = checksum::only(values.each_ref().map(|it| Some(&*it.as_ref()?.1)))?;
    Ok(checksum.filter(|it| *it != Hasher::new(it.algorithm()).checksum()))
}

fn no_trailer() -> S3Error {
    let message = "The trailer that x-amz-trailer names is missing.".into();
    custom(StatusCode::BAD_REQUEST, "MalformedTrailerError", message)
}

/// Checks a body that is in memory against its request's headers.
pub(crate) fn check_whole(headers: &HeaderMap, body: &[u8]) -> S3Result<()> {
    let value = |algorithm: Algorithm| headers.get(algorithm.header())?.to_str().ok();
    let claims = Claims::from_headers(headers, checksum::only(Algorithm::ALL.map(value))?)?;
    let mut hasher = claims.algorithm.map(Hasher::new);
    hasher.iter_mut().for_each(|hasher| hasher.update(body));
    claims.verify(&Md5::digest(body), hasher.map(|hasher| hasher.checksum()).as_ref())
}

/// The body of a put or a part that `s3s` has been told is empty.
#[derive(Clone)]
struct SetAside {
    body: Arc<Mutex<Option<s3s::Body>>>,
    sha256: Option<String>,
}

/// `s3s` refuses a body of unknown length that has `x-amz-content-sha256`, unless it is `aws-chunked`.
/// So such a body goes round it. The signature covers only that header, and is checked as ever.
pub(crate) fn set_aside_if_chunked(request: &mut Request<s3s::Body>) {
    let payload = request.headers().get("x-amz-content-sha256").and_then(|it| it.to_str().ok());
    let Some(payload) = payload.filter(|it| !it.starts_with("STREAMING-")) else { return };
    let is_of_put =
        |name: &str| name.starts_with("x-") || ["partnumber", "uploadid"].contains(&name);
    if request.method() == Method::PUT
        && request.headers().contains_key(TRANSFER_ENCODING)
        && !request.headers().contains_key(CONTENT_LENGTH)
        && parameters(request.uri()).all(|(name, _)| is_of_put(&name))
    {
        let sha256 = (payload != "UNSIGNED-PAYLOAD").then(|| payload.to_ascii_lowercase());
        let body = Arc::new(Mutex::new(Some(mem::take(request.body_mut()))));
        request.extensions_mut().insert(SetAside { body, sha256 });
    }
}

/// A body on its way to the cluster.
pub(crate) struct Body {
    pieces: BoxStream<'static, S3Result<Bytes>>,
    size: Option<u64>,
    claims: Claims,
    md5: Md5,
    hasher: Option<Hasher>,
    current: Bytes,
    /// How the body ended, once it has.
    end: Option<S3Result<()>>,
    /// See [`Detail::based_on`].
    based_on: Option<u64>,
    pub(crate) order: Order,
    /// The URL that it came by, until that has been checked again at the body's end. Its holder
    /// could otherwise keep a put open, and end it long after the URL had been revoked.
    pub(crate) url: Option<Box<ByPrefixUrl>>,
}

/// Where a body stands among others for the same name: see [`crate::overwrites`].
pub(crate) enum Order {
    Any,
    Waiting(Overwrite),
    Next(CommitPermit),
    Overtaken,
}

impl Body {
    /// The body that came with `request`.
    pub(crate) fn received<T>(
        request: &S3Request<T>,
        (mut blob, size): (Option<StreamingBlob>, Option<i64>),
        mut claims: Claims,
    ) -> S3Result<Self> {
        if let Some(SetAside { body, sha256 }) = request.extensions.get() {
            blob = body.lock().take().map(StreamingBlob::from);
            claims.sha256 = sha256.clone().map(|it| (it, digest::Context::new(&digest::SHA256)));
        }
        if size.is_none() && !request.headers.contains_key("transfer-encoding") {
            return Err(s3_error!(MissingContentLength, "Content-Length is missing."));
        }
        // `s3s` leaves the size unknown if the chunks came inside HTTP's own.
        let decoded = request.headers.get("x-amz-decoded-content-length");
        let decoded = decoded.filter(|_| request.trailing_headers.is_some());
        let size =
            decoded.and_then(|it| it.to_str().ok()?.parse().ok()).or(size.map(i64::unsigned_abs));
        if size > Some(keelhaul_model::limits::MAX_OBJECT_BYTES) {
            return Err(s3_error!(EntityTooLarge, "An object may not exceed 1 TiB."));
        }
        let limit = request.extensions.get::<Arc<BodyLimit>>().cloned();
        let pieces = futures::stream::iter(blob).flatten().map_err(undecodable);
        let pieces = pieces.inspect_ok(move |it| limit.iter().for_each(|m| m.release(it.len())));
        Ok(Self::new(pieces.boxed(), size, claims))
    }

    /// Some or all of another object.
    pub(crate) fn copied(download: Download, claims: Claims) -> Self {
        let range = download.range();
        Self::new(
            download.into_stream().map_err(to_s3).boxed(),
            Some(range.end - range.start),
            claims,
        )
    }

    fn new(pieces: BoxStream<'static, S3Result<Bytes>>, size: Option<u64>, claims: Claims) -> Self {
        let hasher = claims.algorithm.map(Hasher::new);
        Self {
            pieces,
            size,
            claims,
            md5: Md5::new(),
            hasher,
            current: Bytes::new(),
            end: None,
            based_on: None,
            order: Order::Any,
            url: None,
        }
    }

    /// Notes the version that a part is copied from, if that is of the object which it is for.
    pub(crate) fn based_on(self, based_on: Option<u64>) -> Self {
        Self { based_on, ..self }
    }

    /// Reads the whole body, only to learn its digests.
    pub(crate) async fn into_tag(mut self) -> S3Result<Tag> {
        while let Some(piece) = self.pieces.try_next().await? {
            self.digest(&piece);
        }
        Ok(self.describe())
    }

    fn digest(&mut self, piece: &[u8]) {
        self.md5.update(piece);
        self.claims.sha256.iter_mut().for_each(|(_, hash)| hash.update(piece));
        self.hasher.iter_mut().for_each(|hasher| hasher.update(piece));
    }

    fn describe(&self) -> Tag {
        let mut detail = Detail::new(self.checksum(), &[]);
        detail.based_on = self.based_on;
        detail.into_tag(self.etag())
    }

    pub(crate) fn etag(&self) -> String {
        hex(&self.md5.clone().finalize())
    }

    pub(crate) fn checksum(&self) -> Option<Checksum> {
        self.hasher.as_ref().map(Hasher::checksum)
    }

    /// The error for an upload of this body that failed.
    pub(crate) fn blame(&mut self, error: keelhaul_client::Error) -> S3Error {
        self.end.take().and_then(Result::err).unwrap_or_else(|| to_s3(error))
    }
}

impl Source for &mut Body {
    fn size(&self) -> Option<u64> {
        self.size
    }

    fn is_replayable(&self) -> bool {
        false
    }

    async fn ready(&mut self, _offset: u64) -> io::Result<u64> {
        while self.current.is_empty() && self.end.is_none() {
            // An empty slice would keep the connection from using its buffer again.
            self.current = Bytes::new();
            match self.pieces.next().await {
                Some(Ok(piece)) => {
                    self.digest(&piece);
                    self.current = piece;
                }
                Some(Err(error)) => self.end = Some(Err(error)),
                None => {
                    let md5 = self.md5.clone().finalize();
                    self.end = Some(self.claims.verify(&md5, self.checksum().as_ref()));
                }
            }
        }
        if let (Some(Ok(())), Some(url)) = (&self.end, &self.url) {
            (self.end, self.url) = (Some(Box::pin(url.check_in_force()).await), None);
        }
        if let (Some(Ok(())), Order::Waiting(overwrite)) = (&self.end, &self.order) {
            self.order = overwrite.permit().await.map_or(Order::Overtaken, Order::Next);
        }
        match (&self.end, &self.order) {
            (Some(Err(_)), _) | (_, Order::Overtaken) => Err(io::ErrorKind::InvalidData.into()),
            _ => Ok(self.current.len() as u64),
        }
    }

    async fn fill(&mut self, _offset: u64, pages: Pages) -> io::Result<Pages> {
        Ok(pages.copy_from(&mut self.current))
    }

    fn tag(&self) -> Option<Tag> {
        Some(self.describe())
    }
}

/// The types of these errors are private to `s3s`, so only their text tells them apart.
fn undecodable(error: StdError) -> S3Error {
    match error.to_string() {
        text if text.ends_with("Sha256Mismatch") => sha256_mismatch(),
        text if text.ends_with("SignatureMismatch") => s3_error!(SignatureDoesNotMatch),
        text => s3_error!(IncompleteBody, "{text}"),
    }
}

fn sha256_mismatch() -> S3Error {
    let message = "x-amz-content-sha256 does not match the body.".into();
    custom(StatusCode::BAD_REQUEST, "XAmzContentSHA256Mismatch", message)
}
