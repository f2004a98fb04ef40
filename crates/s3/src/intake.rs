//! Takes a request's body from its connection, in bounded memory.
//!
//! `s3s` would hold whole whatever it reads, as slices of the connection's buffers, and some of that
//! before it has checked a signature. So it never reads from the connection:
//!
//! - The body of a put or a part streams past it, and is never held.
//! - A *document*, which is XML or a policy, is read once its request has been let in.
//! - A form has its signature among its fields, so `s3s` is given copies of its pieces.
//!
//! A large document or form has all of its memory set aside at once. So none waits for memory while
//! it holds some.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use http::{Extensions, Method};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Body as _, Frame, Incoming};
use keelhaul_mux::Permit;
use parking_lot::Mutex;
use s3s::{Body, S3Error, S3Result, s3_error};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

use crate::accounts::Account;

/// What a request may hold without any shared memory.
const OWN_BYTES: usize = 128 << 10;

/// Enough for a completion of 10,000 parts, with checksums.
pub(crate) const MAX_DOCUMENT_BYTES: usize = 4 << 20;
const MAX_FORM_BYTES: usize = 32 << 20;

/// The part of the shared memory that no one access key can take from the others.
const KEPT_FOR_OTHER_KEYS: usize = 2 * MAX_DOCUMENT_BYTES;

/// The most that is read before a signature is checked. A form has its signature among the fields
/// that come before its file, and S3 allows those 20 KB.
const MAX_UNSIGNED_BYTES: usize = 32 << 10;

/// `s3s` refuses a form if a piece of 64 KiB follows one that ends as a boundary might begin.
const FORM_PIECE_BYTES: usize = 16 << 10;

/// How long a request waits for shared memory, or holds a body while it waits for its client. It
/// trades a slow client's one request against the others that need that memory. S3 too allows 20 s.
const TIMEOUT: Duration = Duration::from_secs(20);

/// A client that sent a byte now and then could otherwise hold its memory for ever.
const MIN_BYTES_PER_SECOND: u64 = 16 << 10;

tokio::task_local! {
    /// That of the request which `s3s` is working on.
    pub(crate) static INTAKE: Arc<Intake>;
}

/// The memory that large documents and forms share, in a front that has `memory` for transfers.
pub(crate) fn allowance(memory: u64) -> usize {
    (MAX_FORM_BYTES + KEPT_FOR_OTHER_KEYS).max((memory / 4) as usize)
}

/// How much of that one access key may hold.
pub(crate) fn allowance_of_a_key(memory: u64) -> usize {
    allowance(memory) - KEPT_FOR_OTHER_KEYS
}

/// And all strangers together, who leave room for the largest form.
pub(crate) fn allowance_of_strangers(memory: u64) -> usize {
    (allowance(memory) - MAX_FORM_BYTES) / 2
}

/// One request's body, and what has become of it.
pub(crate) struct Intake {
    allowance: Arc<Semaphore>,
    /// Its connection's.
    place: Option<Arc<Permit>>,
    /// As its `Content-Length` says.
    length: Option<usize>,
    unread: Mutex<Option<Incoming>>,
    /// Whose secret `s3s` has asked for. It reads no further if the signature is then wrong.
    signer: OnceLock<Arc<Account>>,
    /// The key's share of the allowance, and the allowance itself.
    set_aside: OnceLock<[OwnedSemaphorePermit; 2]>,
    document: OnceLock<Bytes>,
    /// The pieces of a form that can have its fields.
    form_start: Mutex<Vec<Bytes>>,
    has_ended: AtomicBool,
    failure: Mutex<Option<S3Error>>,
}

impl Intake {
    pub(crate) fn new(
        body: Incoming,
        allowance: Arc<Semaphore>,
        place: Option<Arc<Permit>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            allowance,
            place,
            length: body.size_hint().exact().map(|it| it.try_into().unwrap_or(usize::MAX)),
            has_ended: body.is_end_stream().into(),
            unread: Mutex::new(Some(body)),
            signer: OnceLock::new(),
            set_aside: OnceLock::new(),
            document: OnceLock::new(),
            form_start: Mutex::default(),
            failure: Mutex::default(),
        })
    }

    pub(crate) fn of(extensions: &Extensions) -> S3Result<Arc<Self>> {
        extensions.get().cloned().ok_or_else(|| s3_error!(InternalError))
    }

    pub(crate) fn note_signer(&self, account: Arc<Account>) {
        _ = self.signer.set(account);
    }

    /// Keeps the connection from making room for a newer one, now that it has shown the rights of `account`.
    pub(crate) fn keep_place_for(&self, account: &Account) {
        self.place.iter().filter(|_| !account.is_refused()).for_each(|it| it.confirm());
    }

    pub(crate) fn has_signer(&self) -> bool {
        self.signer.get().is_some()
    }

    /// Whether `s3s` has begun to read the body as a form.
    pub(crate) fn is_form(&self) -> bool {
        !self.form_start.lock().is_empty()
    }

    /// Reads past a body that means nothing, unless it is long or late, so that its connection can
    /// be used again. ffmpeg sends its deletes with an empty chunked one, and never connects again.
    pub(crate) async fn skip(self: &Arc<Self>) {
        let (mut pieces, mut skipped) = (self.pieces(), 0);
        let skip = async {
            while skipped <= OWN_BYTES
                && let Some(Ok(piece)) = pieces.next().await
            {
                skipped += piece.len();
            }
        };
        _ = timeout(TIMEOUT, skip).await;
    }

    /// Whether all of the body has been read.
    pub(crate) fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::Relaxed)
    }

    /// Why `s3s` could not be given the body, if it could not.
    pub(crate) fn take_failure(&self) -> Option<S3Error> {
        self.failure.lock().take()
    }

    /// The body as it comes. Each piece keeps the connection's buffer alive, and must not be kept.
    pub(crate) fn pieces(self: &Arc<Self>) -> BoxStream<'static, S3Result<Bytes>> {
        let read = |(intake, body): (Arc<Self>, Option<Incoming>)| async move {
            let Some(mut body) = body else { return Ok(None) };
            let frame = body.frame().await.transpose();
            let frame = frame.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
            intake.has_ended.store(frame.is_none() || body.is_end_stream(), Ordering::Relaxed);
            Ok(frame.map(|frame| (frame.into_data().unwrap_or_default(), (intake, Some(body)))))
        };
        stream::try_unfold((self.clone(), self.unread.lock().take()), read).fuse().boxed()
    }

    /// Reads the whole body of a request from `account`, and keeps it for `s3s`.
    pub(crate) async fn read_document(self: &Arc<Self>, account: &Account) -> S3Result<Bytes> {
        let length = self.length.unwrap_or(0);
        if length > MAX_DOCUMENT_BYTES {
            return Err(s3_error!(MaxMessageLengthExceeded, "A document may not exceed 4 MiB."));
        }
        if length > OWN_BYTES {
            self.set_aside(account, length).await?;
        }
        let document = Copier::new(self.pieces()).copy(length + 1).await?;
        if document.len() > length {
            return Err(s3_error!(MissingContentLength, "Content-Length is missing."));
        }
        Ok(self.document.get_or_init(|| document).clone())
    }

    /// The beginning of a form, as far as its fields can reach.
    pub(crate) fn form_start(&self) -> Vec<u8> {
        self.form_start.lock().concat()
    }

    /// What `s3s` is told is the body: the document if one has been read, or else a form.
    pub(crate) fn stand_in(self: Arc<Self>, method: &Method) -> Body {
        // `s3s` refuses some puts of unknown length, unless it is sure that they are empty.
        if self.length == Some(0) || self.length.is_none() && method != Method::POST {
            return Body::empty();
        }
        let intake = self.clone();
        let pieces = stream::once(async move {
            match self.document.get() {
                Some(document) => Ok(stream::iter([Ok(document.clone())]).boxed()),
                // Only for the service `sts` does `s3s` read a body to check a signed header.
                None if self.signer.get().is_some() => {
                    Err(s3_error!(AuthorizationHeaderMalformed, "The service must be s3."))
                }
                None => Ok(self.form()),
            }
        });
        let frames = pieces.try_flatten().map_ok(Frame::data).map_err(move |error| {
            intake.failure.lock().get_or_insert(error);
            io::Error::other("the body was refused")
        });
        Body::http_body_unsync(StreamBody::new(frames))
    }

    fn form(self: Arc<Self>) -> BoxStream<'static, S3Result<Bytes>> {
        let read = |(mut copier, intake): (Copier, Arc<Self>)| async move {
            let piece = intake.form_piece(&mut copier).await?;
            Ok((!piece.is_empty()).then_some((piece, (copier, intake))))
        };
        stream::try_unfold((Copier::new(self.pieces()), self), read).boxed()
    }

    async fn form_piece(&self, copier: &mut Copier) -> S3Result<Bytes> {
        let (copied, signer) = (copier.copied, self.signer.get());
        signer.inspect(|account| self.keep_place_for(account));
        let too_large = || s3_error!(EntityTooLarge, "A form may not exceed 32 MiB.");
        match signer {
            None if copied >= MAX_UNSIGNED_BYTES => {
                return Err(s3_error!(AccessDenied, "There is no signature in the first 32 KiB."));
            }
            Some(account) if copied >= OWN_BYTES && self.set_aside.get().is_none() => {
                let length = Some(self.length.unwrap_or(MAX_FORM_BYTES));
                let length = length.filter(|it| *it <= MAX_FORM_BYTES).ok_or_else(too_large)?;
                let waits_from = Instant::now();
                self.set_aside(account, length).await?;
                copier.began += waits_from.elapsed();
            }
            _ => {}
        }
        let piece = copier.copy(FORM_PIECE_BYTES).await?;
        if signer.is_none() {
            self.form_start.lock().push(piece.clone());
        }
        if copier.copied > MAX_FORM_BYTES { Err(too_large()) } else { Ok(piece) }
    }

    /// Has a long `answer` count against the allowance until it has been sent, for which its client may
    /// take any time. It cannot wait for that, since it has its memory already.
    pub(crate) fn charge_answer(&self, answer: Bytes, anonymous: &Account) -> S3Result<Bytes> {
        struct Charged {
            answer: Bytes,
            _permits: [OwnedSemaphorePermit; 2],
        }
        impl AsRef<[u8]> for Charged {
            fn as_ref(&self) -> &[u8] {
                &self.answer
            }
        }
        if answer.len() <= OWN_BYTES / 2 {
            return Ok(answer);
        }
        let share = &self.signer.get().map_or(anonymous, |it| it).allowance;
        let take = |from: &Arc<Semaphore>| {
            from.clone().try_acquire_many_owned(answer.len() as u32).map_err(|_| short_of_memory())
        };
        let _permits = [take(share)?, take(&self.allowance)?];
        // It was built by doubling, so it may have twice as much memory as it needs.
        Ok(Bytes::from_owner(Charged { answer: Bytes::copy_from_slice(&answer), _permits }))
    }

    async fn set_aside(&self, account: &Account, bytes: usize) -> S3Result<()> {
        // The key's share comes first, so a key that has used it up waits in no queue but its own.
        let both = async {
            let share = account.allowance.clone().acquire_many_owned(bytes as u32).await.ok()?;
            Some([share, self.allowance.clone().acquire_many_owned(bytes as u32).await.ok()?])
        };
        let permits = timeout(TIMEOUT, both).await.ok().flatten();
        _ = self.set_aside.set(permits.ok_or_else(short_of_memory)?);
        Ok(())
    }
}

fn short_of_memory() -> S3Error {
    s3_error!(SlowDown, "The front is short of memory.")
}

/// Copies a body out of its connection's buffers, for as long as its client keeps up.
struct Copier {
    pieces: BoxStream<'static, S3Result<Bytes>>,
    rest: Bytes,
    copied: usize,
    began: Instant,
}

impl Copier {
    fn new(pieces: BoxStream<'static, S3Result<Bytes>>) -> Self {
        Self { pieces, rest: Bytes::new(), copied: 0, began: Instant::now() }
    }

    /// The next so many bytes, or fewer if the body ends.
    async fn copy(&mut self, bytes: usize) -> S3Result<Bytes> {
        let mut copy = Vec::with_capacity(bytes);
        while copy.len() < bytes {
            if self.rest.is_empty() {
                // An empty slice would keep the connection from using its buffer again.
                self.rest = Bytes::new();
                let earned = Duration::from_secs(self.copied as u64 / MIN_BYTES_PER_SECOND);
                let deadline = Instant::now().min(self.began + earned) + TIMEOUT;
                let piece = timeout_at(deadline, self.pieces.try_next()).await;
                let Some(piece) = piece.map_err(|_| s3_error!(RequestTimeout))?? else { break };
                self.rest = piece;
            }
            let part = self.rest.split_to(self.rest.len().min(bytes - copy.len()));
            copy.extend_from_slice(&part);
            self.copied += part.len();
        }
        Ok(copy.into())
    }
}
