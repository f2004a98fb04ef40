//! A request's body, as the source of an upload.
//!
//! Every digest is checked when the body ends, and a source that fails never sends its end mark. So
//! a body that is damaged, cut short or wrongly signed is never committed (P2.c).

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use aws_lc_rs::digest;
use base64_simd::STANDARD as BASE64;
use bytes::Bytes;
use futures::stream::{BoxStream, Fuse};
use futures::{StreamExt, TryStreamExt};
use http::{HeaderMap, Method, StatusCode, Uri};
use keelhaul_client::{Download, Pages, Source, Tag};
use keelhaul_model::limits::SMALL_BYTES;
use s3s::dto::StreamingBlob;
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, s3_error};

use crate::access::ByPrefixUrl;
use crate::accounts::Account;
use crate::aws_chunked::{self, Trailer, bad_trailer};
use crate::checksum::{self, Algorithm, Checksum, Hasher};
use crate::detail::Detail;
use crate::error::{custom, to_s3};
use crate::hashing::Md5;
use crate::headers;
use crate::intake::{Intake, OWN_BYTES};
use crate::keys::hex;
use crate::overwrites::{CommitPermit, Overwrite};
use crate::query::parameters;

/// How much of a live upload a follower's connection is given at a time.
pub(crate) const PIECE_BYTES: usize = 32 << 10;

/// What a client has said about a body before sending it.
#[derive(Default)]
pub(crate) struct Claims {
    md5: Option<Vec<u8>>,
    /// In hexadecimal, with the hash so far.
    sha256: Option<(String, digest::Context)>,
    checksum: Option<Checksum>,
    /// The checksum to compute. It may be one that no header has given a value for.
    algorithm: Option<Algorithm>,
    /// A trailer is to give that value.
    trailer: Option<Arc<Trailer>>,
}

impl Claims {
    pub(crate) fn new<T>(request: &S3Request<T>, checksum: Option<Checksum>) -> S3Result<Self> {
        let text = |name| request.headers.get(name).and_then(|value| value.to_str().ok());
        let checksum = checksum.map_or_else(|| in_query(&request.uri), |it| Ok(Some(it)))?;
        let mut claims = Self::from_request((&request.headers, &request.uri), checksum)?;
        if let Some(name) = text("x-amz-trailer") {
            let algorithm = Algorithm::parse(name.trim_start_matches("x-amz-checksum-"))?;
            claims.require(algorithm)?;
            request.trailing_headers.as_ref().ok_or_else(bad_trailer)?;
            let trailer = Trailer { name: algorithm.header(), value: OnceLock::new() };
            claims.trailer = Some(Arc::new(trailer));
        }
        if let Some(name) =
            text("x-amz-sdk-checksum-algorithm").or(text("x-amz-checksum-algorithm"))
        {
            claims.require(Algorithm::parse(name)?)?;
        }
        // Only what is signed as chunked is decoded. Framing must never be stored as content.
        let is_chunked = text("x-amz-content-sha256")
            .is_some_and(|it| it.starts_with("STREAMING-"))
            || headers::text(&request.headers, "content-encoding")
                .is_some_and(|it| it.to_ascii_lowercase().contains("aws-chunked"))
                && text("x-amz-decoded-content-length").is_some();
        if is_chunked && request.trailing_headers.is_none() {
            return Err(s3_error!(NotImplemented, "aws-chunked needs a streaming signature."));
        }
        Ok(claims)
    }

    fn from_request(
        (headers, uri): (&HeaderMap, &Uri),
        checksum: Option<Checksum>,
    ) -> S3Result<Self> {
        // Some SDKs move headers into the query of a presigned URL.
        let given = |name: &str| match headers.get(name) {
            Some(value) => Some(String::from_utf8_lossy(value.as_bytes()).into_owned()),
            None => parameters(uri).find(|it| it.0 == name).map(|it| it.1),
        };
        let md5 = given("content-md5").map(|text| {
            let md5 = BASE64.decode_to_vec(text).ok().filter(|md5| md5.len() == 16);
            md5.ok_or_else(|| s3_error!(InvalidDigest, "Content-MD5 is not valid."))
        });
        let sha256 = given("x-amz-content-sha256")
            .filter(|it| it != "UNSIGNED-PAYLOAD" && !it.starts_with("STREAMING-"))
            .map(|it| (it.to_ascii_lowercase(), digest::Context::new(&digest::SHA256)));
        let algorithm = checksum.as_ref().map(Checksum::algorithm);
        Ok(Self { md5: md5.transpose()?, sha256, checksum, algorithm, trailer: None })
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
            let value = trailer.value.get().ok_or_else(bad_trailer)?;
            checksum.verify(Some(&Checksum::parse(checksum.algorithm(), value)?))?;
        }
        checksum.verify(self.checksum.as_ref())
    }
}

/// The checksum in a presigned URL. Some SDKs put the CRC of an empty body there unasked.
fn in_query(uri: &Uri) -> S3Result<Option<Checksum>> {
    let value = |it: Algorithm| parameters(uri).find(|(name, _)| *name == it.header());
    let values = Algorithm::ALL.map(value);
    let checksum = checksum::only(values.each_ref().map(|it| Some(&*it.as_ref()?.1)))?;
    let is_meant = |it: &Checksum| {
        matches!(it.algorithm(), Algorithm::Sha1 | Algorithm::Sha256)
            || *it != Hasher::new(it.algorithm()).checksum()
    };
    Ok(checksum.filter(is_meant))
}

/// Checks a body that is in memory against its request's digests. Unless it `has_own_checksum`, a
/// checksum in a header is about something else.
pub(crate) fn check_whole(
    (headers, uri): (&HeaderMap, &Uri),
    has_own_checksum: bool,
    body: &[u8],
) -> S3Result<()> {
    let value = |algorithm: Algorithm| {
        let header = headers.get(algorithm.header()).filter(|_| has_own_checksum);
        header.map(|it| it.to_str().unwrap_or_default())
    };
    let checksum = checksum::only(Algorithm::ALL.map(value))?.or(in_query(uri)?);
    let mut whole = Body::new(
        futures::stream::empty().boxed(),
        None,
        Claims::from_request((headers, uri), checksum)?,
    );
    whole.digest(body);
    whole.verify()
}

/// A body on its way to the cluster.
pub(crate) struct Body {
    pieces: Fuse<BoxStream<'static, S3Result<Bytes>>>,
    size: Option<u64>,
    claims: Claims,
    md5: Md5,
    hasher: Option<Hasher>,
    current: Bytes,
    /// How the body ended, once it has.
    end: Option<S3Result<()>>,
    /// What is to be kept about the source of a part.
    source: Option<Box<Detail>>,
    pub(crate) order: Order,
    /// The URL that it came by, until that has been checked again at the body's end. Its holder
    /// could otherwise keep a put open, and end it long after the URL had been revoked.
    pub(crate) url: Option<Box<ByPrefixUrl>>,
    /// The ETags with which it is not to be saved, though it is whole.
    pub(crate) held_back: Vec<String>,
}

/// Where a body stands among others for the same name: see [`crate::overwrites`].
pub(crate) enum Order {
    Any,
    Waiting(Overwrite),
    Next(CommitPermit),
}

impl Body {
    /// The body that came with `request`.
    pub(crate) fn received<T>(
        request: &S3Request<T>,
        (blob, size): (Option<StreamingBlob>, Option<i64>),
        claims: Claims,
    ) -> S3Result<Self> {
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
        let mut pieces = if request.method == Method::POST {
            // A form's file, which `s3s` has read whole.
            futures::stream::iter(blob)
                .flatten()
                .map_err(|it| s3_error!(IncompleteBody, "{it}"))
                .boxed()
        } else {
            Intake::of(&request.extensions)?.pieces()
        };
        let account = request.extensions.get::<Arc<Account>>();
        let account = account.ok_or_else(|| s3_error!(AccessDenied))?;
        // `s3s` gives these to a request whose headers it has verified to be signed as chunked.
        if request.trailing_headers.is_some() {
            let key = &account.key;
            pieces = aws_chunked::decode(pieces, (&request.headers, key), claims.trailer.clone())?;
        }
        Ok(Self::new(pieces, size, claims).hashed_for(account))
    }

    /// Some or all of another object.
    pub(crate) fn copied(account: &Account, download: Download, claims: Claims) -> Self {
        let range = download.range();
        Self::new(
            download.into_stream().map_err(to_s3).boxed(),
            Some(range.end - range.start),
            claims,
        )
        .hashed_for(account)
    }

    /// A small body is hashed sooner than another thread could be woken for it.
    fn hashed_for(self, account: &Account) -> Self {
        match self.size {
            Some(..=SMALL_BYTES) => self,
            _ => Self { md5: Md5::by(account.hashers.clone()), ..self },
        }
    }

    fn new(pieces: BoxStream<'static, S3Result<Bytes>>, size: Option<u64>, claims: Claims) -> Self {
        let hasher = claims.algorithm.map(Hasher::new);
        Self {
            pieces: pieces.fuse(),
            size,
            claims,
            md5: Md5::default(),
            hasher,
            current: Bytes::new(),
            end: None,
            source: None,
            order: Order::Any,
            url: None,
            held_back: Vec::new(),
        }
    }

    /// Notes the URL for a prefix by which it is put as `name`, if any.
    pub(crate) fn by_url(mut self, url: Option<ByPrefixUrl>, name: &str) -> Self {
        if let Some(url) = url.as_ref().filter(|it| it.delivery().is_live(name)) {
            self.pieces =
                url.until_revoked(self.pieces.into_inner(), Duration::ZERO, |error| error).fuse();
        }
        Self { url: url.map(Box::new), ..self }
    }

    /// Notes what a part is copied from.
    pub(crate) fn of_source(self, source: Detail) -> Self {
        Self { source: Some(source.into()), ..self }
    }

    /// Reads the whole body, only to learn its digests.
    pub(crate) async fn into_tag(mut self) -> S3Result<Tag> {
        while let Some(piece) = self.pieces.try_next().await? {
            self.md5.room().await;
            self.digest(&piece);
        }
        self.md5.settle().await;
        Ok(self.describe())
    }

    fn digest(&mut self, piece: &[u8]) {
        self.md5.update(piece);
        self.claims.sha256.iter_mut().for_each(|(_, hash)| hash.update(piece));
        self.hasher.iter_mut().for_each(|hasher| hasher.update(piece));
    }

    fn verify(&self) -> S3Result<()> {
        self.claims.verify(&self.md5.digest(), self.checksum().as_ref())
    }

    fn describe(&self) -> Tag {
        let mut detail = self.source.as_deref().cloned().unwrap_or_default();
        detail.checksum = self.checksum();
        detail.into_tag(self.etag())
    }

    pub(crate) fn has_size(&self) -> bool {
        self.size.is_some()
    }

    /// Waits for its first byte, or for its end.
    pub(crate) async fn has_bytes(&mut self) -> bool {
        self.read_on().await;
        !self.current.is_empty()
    }

    /// Reads all of it, if it is short enough to be held, and says whether it has. Its digests are then known.
    pub(crate) async fn read_if_short(&mut self) -> S3Result<bool> {
        let Some(size) = self.size.filter(|it| *it <= OWN_BYTES as u64) else { return Ok(false) };
        let mut whole = Vec::with_capacity(size as usize);
        while self.end.is_none() {
            self.read_on().await;
            if (whole.len() + self.current.len()) as u64 > size {
                return Err(s3_error!(
                    IncompleteBody,
                    "The body is longer than it was said to be."
                ));
            }
            whole.extend_from_slice(&std::mem::take(&mut self.current));
        }
        self.current = whole.into();
        self.end.take_if(|it| it.is_err()).unwrap_or(Ok(())).map(|()| true)
    }

    /// Waits until there are bytes to take, or the body has ended.
    async fn read_on(&mut self) {
        while self.current.is_empty() && self.end.is_none() {
            // An empty slice would keep the connection from using its buffer again.
            self.current = Bytes::new();
            self.md5.room().await;
            match self.pieces.next().await {
                Some(Ok(piece)) => {
                    self.digest(&piece);
                    self.current = piece;
                }
                Some(Err(error)) => self.end = Some(Err(error)),
                None => {
                    self.md5.settle().await;
                    self.end = Some(self.verify());
                }
            }
        }
    }

    pub(crate) fn is_held_back(&self) -> bool {
        self.is_whole() && !self.held_back.is_empty() && self.held_back.contains(&self.etag())
    }

    pub(crate) fn is_whole(&self) -> bool {
        matches!(self.end, Some(Ok(())))
    }

    pub(crate) fn etag(&self) -> String {
        hex(&self.md5.digest())
    }

    pub(crate) fn checksum(&self) -> Option<Checksum> {
        self.hasher.as_ref().map(Hasher::checksum)
    }

    /// The error for an upload of this body that failed.
    pub(crate) fn blame(&mut self, error: keelhaul_client::Error) -> S3Error {
        self.end.take_if(|it| it.is_err()).and_then(Result::err).unwrap_or_else(|| to_s3(error))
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
        self.read_on().await;
        if let (Some(Ok(())), Some(url)) = (&self.end, &self.url) {
            (self.end, self.url) = (Some(Box::pin(url.check_in_force()).await), None);
        }
        if self.is_held_back() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        if let (Some(Ok(())), Order::Waiting(overwrite)) = (&self.end, &self.order) {
            match overwrite.permit().await {
                Ok(permit) => self.order = Order::Next(permit),
                Err(error) => self.end = Some(Err(error)),
            }
        }
        match &self.end {
            // What came before the cut may be worth resuming from. After any other failure it is not.
            Some(Err(error)) if *error.code() == S3ErrorCode::IncompleteBody => {
                Err(io::ErrorKind::UnexpectedEof.into())
            }
            Some(Err(_)) => Err(io::ErrorKind::InvalidData.into()),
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

fn sha256_mismatch() -> S3Error {
    let message = "x-amz-content-sha256 does not match the body.".into();
    custom(StatusCode::BAD_REQUEST, "XAmzContentSHA256Mismatch", message)
}
