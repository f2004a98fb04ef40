//! Bounds the memory that a request's body can take.
//!
//! `s3s` reads some things whole: XML, forms, and each chunk of an `aws-chunked` body. It sets no
//! useful bound on that, so the bound is set here, on what it may take from the connection. It even
//! reads an unsigned form to its end, so a request gets no shared memory before it shows a signature.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{io, iter};

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Body as _, Frame, Incoming};
use parking_lot::Mutex;
use s3s::{Body, S3Error, S3Result, s3_error};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// What a request may hold without any shared memory: enough for the usual signed chunk of 64 KiB.
const OWN_BYTES: usize = 128 << 10;

/// The most that is read whole: an uploaded form, or one chunk.
pub(crate) const MAX_HELD_BYTES: usize = 32 << 20;

/// The most that is read before a signature is checked. A form has its signature among the fields
/// that come before its file, and S3 allows those 20 KB.
const MAX_UNSIGNED_BYTES: usize = 64 << 10;

/// How long a request waits for shared memory, or holds some while it waits for its client. It trades
/// a slow client's one request against the others that need that memory. S3 too allows 20 s.
const TIMEOUT: Duration = Duration::from_secs(20);

tokio::task_local! {
    /// That of the request which `s3s` is working on.
    pub(crate) static BODY_LIMIT: Arc<BodyLimit>;
}

/// Counts the bytes that have been read from a request's connection, and not yet passed on.
pub(crate) struct BodyLimit {
    memory: Arc<Semaphore>,
    /// How many there are, and the memory for those that the connection's own does not cover.
    held: Mutex<(usize, Option<OwnedSemaphorePermit>)>,
    is_signed: AtomicBool,
    has_ended: AtomicBool,
    failure: Mutex<Option<S3Error>>,
}

impl BodyLimit {
    pub(crate) fn new(memory: Arc<Semaphore>) -> Self {
        let (held, is_signed, has_ended, failure) = Default::default();
        Self { memory, held, is_signed, has_ended, failure }
    }

    /// Says that the body will be read further only if the request's signature is good.
    pub(crate) fn note_signature(&self) {
        self.is_signed.store(true, Ordering::Relaxed);
    }

    /// Says that so many bytes of the decoded body have been passed on.
    pub(crate) fn release(&self, bytes: usize) {
        // The framing of chunks is read, and never passed on. This is more than its size.
        let bytes = bytes + 128;
        let (count, permit) = &mut *self.held.lock();
        *count = count.saturating_sub(bytes);
        if let Some(permit) = permit {
            let needed = count.saturating_sub(OWN_BYTES);
            drop(permit.split(permit.num_permits().saturating_sub(needed)));
        }
    }

    /// `body`, counted as it is read, in pieces of at most `max_piece` bytes.
    pub(crate) fn wrap(self: Arc<Self>, body: Incoming, max_piece: usize) -> Body {
        if body.is_end_stream() {
            return Body::empty();
        }
        let pieces = stream::try_unfold((self, body), |(limit, mut body)| async move {
            match limit.read(&mut body).await {
                Ok(piece) => Ok(piece.map(|piece| (piece, (limit, body)))),
                Err(error) => Err(limit.refuse(error)),
            }
        });
        let divide = move |mut rest: Bytes| {
            let next = move || (!rest.is_empty()).then(|| rest.split_to(max_piece.min(rest.len())));
            stream::iter(iter::from_fn(next).map(|it| Ok::<_, io::Error>(Frame::data(it))))
        };
        Body::http_body_unsync(StreamBody::new(pieces.map_ok(divide).try_flatten()))
    }

    /// Whether all of the body has been read.
    pub(crate) fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::Relaxed)
    }

    /// Keeps `error` for the answer, and gives one to end the body with.
    pub(crate) fn refuse(&self, error: S3Error) -> io::Error {
        self.failure.lock().get_or_insert(error);
        io::Error::other("the body was refused")
    }

    /// Why the body could not be read, if it could not.
    pub(crate) fn take_failure(&self) -> Option<S3Error> {
        self.failure.lock().take()
    }

    async fn read(&self, body: &mut Incoming) -> S3Result<Option<Bytes>> {
        let held = self.held.lock().0;
        if held > MAX_UNSIGNED_BYTES && !self.is_signed.load(Ordering::Relaxed) {
            return Err(s3_error!(AccessDenied, "There is no signature in the first 64 KiB."));
        }
        let frame = match held > OWN_BYTES {
            true => timeout(TIMEOUT, body.frame()).await.map_err(|_| s3_error!(RequestTimeout))?,
            false => body.frame().await,
        };
        let frame = frame.transpose().map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
        self.has_ended.store(frame.is_none() || body.is_end_stream(), Ordering::Relaxed);
        let Some(frame) = frame else { return Ok(None) };
        let piece = frame.into_data().unwrap_or_default();
        self.hold(piece.len()).await?;
        Ok(Some(piece))
    }

    async fn hold(&self, bytes: usize) -> S3Result<()> {
        let (count, covered) = {
            let (count, permit) = &mut *self.held.lock();
            *count += bytes;
            (*count, OWN_BYTES + permit.as_ref().map_or(0, OwnedSemaphorePermit::num_permits))
        };
        if count > MAX_HELD_BYTES {
            return Err(s3_error!(EntityTooLarge, "A form or a chunk may not exceed 32 MiB."));
        }
        if count > covered {
            // Requests that each hold some may all be waiting for more. Giving up breaks that.
            let more = self.memory.clone().acquire_many_owned((count - covered) as u32);
            let Ok(Ok(more)) = timeout(TIMEOUT, more).await else {
                return Err(s3_error!(SlowDown, "The front is short of memory."));
            };
            match &mut self.held.lock().1 {
                Some(permit) => permit.merge(more),
                none => *none = Some(more),
            }
        }
        Ok(())
    }
}
