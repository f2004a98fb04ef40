//! Decodes an `aws-chunked` body as it streams.
//!
//! A chunk's bytes are passed on before its signature has been checked. That is safe because a body
//! that ends in an error is never committed (P2.c), and it means that no chunk is ever held.

use std::sync::{Arc, OnceLock};
use std::{mem, str};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::digest::{Context, SHA256, digest};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use http::{HeaderMap, StatusCode};
use s3s::{S3Error, S3Result, s3_error};

use crate::error::custom;
use crate::keys::{AccessKey, hex};
use crate::presign;
use crate::resign::Authorization;

/// The most that a chunk's first line may have, or all the trailers together.
const MAX_TEXT_BYTES: usize = 1024;

/// The trailer that `x-amz-trailer` names. It has its value once the body has ended.
pub(crate) struct Trailer {
    pub(crate) name: String,
    pub(crate) value: OnceLock<String>,
}

/// The content of the chunks in `pieces`. `s3s` must have verified that `key` signed `headers`.
pub(crate) fn decode(
    pieces: BoxStream<'static, S3Result<Bytes>>,
    (headers, key): (&HeaderMap, &AccessKey),
    trailer: Option<Arc<Trailer>>,
) -> S3Result<BoxStream<'static, S3Result<Bytes>>> {
    let text = |name| headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let chain = if text("x-amz-content-sha256") == "STREAMING-UNSIGNED-PAYLOAD-TRAILER" {
        None
    } else {
        let seed = Authorization::parse(text("authorization"));
        let seed = seed.ok_or_else(|| s3_error!(AuthorizationHeaderMalformed))?;
        Some(Chain {
            key: key.clone(),
            time: text("x-amz-date").to_owned(),
            scope: format!("{}/{}/s3/aws4_request", seed.day, seed.region),
            previous: seed.signature.to_owned(),
            hash: Context::new(&SHA256),
        })
    };
    let decoder = Decoder { pieces, rest: Bytes::new(), left: 0, signature: None, chain, trailer };
    let next = |mut it: Box<Decoder>| async move { Ok(it.next().await?.map(|piece| (piece, it))) };
    Ok(stream::try_unfold(Box::new(decoder), next).boxed())
}

struct Decoder {
    pieces: BoxStream<'static, S3Result<Bytes>>,
    /// Of the last piece.
    rest: Bytes,
    /// How many bytes of the current chunk are yet to come.
    left: usize,
    /// The current chunk's, which is empty if chunks are not signed.
    signature: Option<String>,
    chain: Option<Chain>,
    trailer: Option<Arc<Trailer>>,
}

impl Decoder {
    async fn next(&mut self) -> S3Result<Option<Bytes>> {
        if self.left == 0 {
            if self.signature.is_some() && !self.line().await?.is_empty() {
                return Err(malformed());
            }
            self.verify_chunk()?;
            self.begin_chunk().await?;
            if self.left == 0 {
                self.verify_chunk()?;
                return self.read_trailers().await.map(|()| None);
            }
        }
        self.refill().await?.then_some(()).ok_or_else(malformed)?;
        let piece = self.rest.split_to(self.left.min(self.rest.len()));
        self.left -= piece.len();
        self.chain.iter_mut().for_each(|chain| chain.hash.update(&piece));
        Ok(Some(piece))
    }

    async fn begin_chunk(&mut self) -> S3Result<()> {
        let line = self.line().await?;
        let (size, signature) = match self.chain {
            Some(_) => line.split_once(";chunk-signature=").ok_or_else(malformed)?,
            None => (&*line, ""),
        };
        self.left = usize::from_str_radix(size, 16).map_err(|_| malformed())?;
        self.signature = Some(signature.to_owned());

        Ok(())
    }

    fn verify_chunk(&mut self) -> S3Result<()> {
        let (Some(signature), Some(chain)) = (self.signature.take(), &mut self.chain) else {
            return Ok(());
        };
        let content = mem::replace(&mut chain.hash, Context::new(&SHA256)).finish();
        let hashes = [digest(&SHA256, b""), content].map(|it| hex(it.as_ref()));
        chain.verify("PAYLOAD", &hashes.join("\n"), &signature)
    }

    /// Clients differ in how they end these lines, and in how many empty ones they add.
    async fn read_trailers(&mut self) -> S3Result<()> {
        let mut text = Vec::new();
        while self.refill().await? {
            if text.len() + self.rest.len() > MAX_TEXT_BYTES {
                return Err(bad_trailer());
            }
            text.extend_from_slice(&mem::take(&mut self.rest));
        }
        let (mut signed, mut signature) = (String::new(), "");
        for line in str::from_utf8(&text).map_err(|_| bad_trailer())?.lines() {
            let (name, value) = line.split_once(':').unwrap_or((line, ""));
            match (&*name.trim().to_ascii_lowercase(), value.trim(), &self.trailer) {
                ("", "", _) => {}
                ("x-amz-trailer-signature", value, _) => signature = value,
                (name, value, Some(trailer)) if name == trailer.name => {
                    trailer.value.set(value.to_owned()).map_err(|_| bad_trailer())?;
                    signed = format!("{name}:{value}\n");
                }
                _ => return Err(bad_trailer()),
            }
        }
        match &mut self.chain {
            Some(chain) if !signed.is_empty() => {
                let hash = hex(digest(&SHA256, signed.as_bytes()).as_ref());
                chain.verify("TRAILER", &hash, signature)
            }
            _ => Ok(()),
        }
    }

    /// The text up to the next CR LF.
    async fn line(&mut self) -> S3Result<String> {
        let mut line = Vec::new();
        while !line.ends_with(b"\n") {
            self.refill().await?.then_some(()).ok_or_else(malformed)?;
            let end = self.rest.iter().position(|byte| *byte == b'\n');
            let part = self.rest.split_to(end.map_or(self.rest.len(), |index| index + 1));
            if line.len() + part.len() > MAX_TEXT_BYTES {
                return Err(malformed());
            }
            line.extend_from_slice(&part);
        }
        let text = line.strip_suffix(b"\r\n").and_then(|it| str::from_utf8(it).ok());
        text.map(str::to_owned).ok_or_else(malformed)
    }

    /// Says whether there are more bytes, which are then in `rest`.
    async fn refill(&mut self) -> S3Result<bool> {
        while self.rest.is_empty() {
            // An empty slice would keep the connection from using its buffer again.
            self.rest = Bytes::new();
            let Some(piece) = self.pieces.try_next().await? else { return Ok(false) };
            self.rest = piece;
        }
        Ok(true)
    }
}

/// Each chunk's signature covers the one before it, and the first covers that of the headers.
struct Chain {
    key: AccessKey,
    time: String,
    scope: String,
    previous: String,
    /// Of the current chunk so far.
    hash: Context,
}

impl Chain {
    fn verify(&mut self, kind: &str, hashes: &str, claimed: &str) -> S3Result<()> {
        let Self { key, time, scope, previous, .. } = self;
        let statement = format!("AWS4-HMAC-SHA256-{kind}\n{time}\n{scope}\n{previous}\n{hashes}");
        *previous = presign::sign(key, scope, &statement);
        verify_slices_are_equal(previous.as_bytes(), claimed.as_bytes())
            .map_err(|_| s3_error!(SignatureDoesNotMatch))
    }
}

fn malformed() -> S3Error {
    s3_error!(IncompleteBody, "The body's chunks are malformed, or cut short.")
}

pub(crate) fn bad_trailer() -> S3Error {
    let message = "The trailer must be the one that x-amz-trailer names.".into();
    custom(StatusCode::BAD_REQUEST, "MalformedTrailerError", message)
}
