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

use std::future::{pending, ready};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use http::{Extensions, Method};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Body as _, Frame, Incoming};
use parking_lot::Mutex;
use s3s::{Body, S3Error, S3Result, s3_error};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::accounts::Account;
use crate::allowance::{Allowance, Grant};
use crate::form_head::{Field, FormHead};
use crate::places::Place;

/// What a request may hold without any shared memory.
pub(crate) const OWN_BYTES: usize = 128 << 10;

/// Enough for a completion of 10,000 parts, with checksums.
pub(crate) const MAX_DOCUMENT_BYTES: usize = 4 << 20;
pub(crate) const MAX_FORM_BYTES: usize = 32 << 20;

/// A document's memory is also that of its parsed form, and then of its answer.
const DOCUMENT_GROWTH: usize = 6;

/// The most that is read before a signature is checked. A form has its signature among the fields
/// that come before its file, and S3 allows those 20 KB.
const MAX_UNSIGNED_BYTES: usize = 32 << 10;

/// `s3s` refuses a form if a piece of 64 KiB follows one that ends as a boundary might begin.
const FORM_PIECE_BYTES: usize = 16 << 10;

/// How long a request waits for its client while it is unsigned, or has memory that others need.
/// It trades a slow client's one request against those. S3 too allows 20 s.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(20);

/// A client that sent a byte now and then could otherwise hold its memory for ever.
const MIN_BYTES_PER_SECOND: u64 = 16 << 10;

tokio::task_local! {
    /// That of the request which `s3s` is working on.
    pub(crate) static INTAKE: Arc<Intake>;
}

/// One request's body, and what has become of it.
pub(crate) struct Intake {
    allowance: Arc<Allowance>,
    /// Its connection's.
    place: Option<Arc<Place>>,
    /// As its `Content-Length` says.
    length: Option<usize>,
    unread: Mutex<Option<Incoming>>,
    /// Whose secret `s3s` has asked for. It reads no further if the signature is then wrong.
    signer: OnceLock<Arc<Account>>,
    set_aside: OnceLock<Arc<Grant>>,
    document: OnceLock<Bytes>,
    fields: OnceLock<Vec<Field>>,
    has_ended: AtomicBool,
    failure: Mutex<Option<S3Error>>,
}

impl Intake {
    pub(crate) fn new(
        body: Incoming,
        allowance: Arc<Allowance>,
        place: Option<Arc<Place>>,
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
            fields: OnceLock::new(),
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
    pub(crate) fn keep_place_for(&self, account: &Account, url: Option<u64>) -> S3Result<()> {
        match self.place.as_ref().filter(|_| !account.is_refused()) {
            Some(place) => place.keep_for(&account.key.access_key, url),
            None => Ok(()),
        }
    }

    pub(crate) fn has_signer(&self) -> bool {
        self.signer.get().is_some()
    }

    /// Whether `s3s` has begun to read the body as a form.
    pub(crate) fn is_form(&self) -> bool {
        self.fields.get().is_some()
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
        let needed = (length * DOCUMENT_GROWTH).min(MAX_DOCUMENT_BYTES);
        if needed > OWN_BYTES {
            self.set_aside(account, needed).await?;
        }
        let document =
            Copier::new(self.pieces()).copy(length + 1, || self.until_in_the_way()).await?;
        if document.len() > length {
            return Err(s3_error!(MissingContentLength, "Content-Length is missing."));
        }
        Ok(self.document.get_or_init(|| document).clone())
    }

    /// Those of a form, before its file. `s3s` drops the ones that it does not know.
    pub(crate) fn fields(&self) -> &[Field] {
        self.fields.get().map_or(&[], Vec::as_slice)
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
        if !self.is_form() {
            let start = copier.copy(MAX_UNSIGNED_BYTES, || ready(())).await;
            let head = start.as_ref().ok().and_then(|start| FormHead::parse(start));
            let (fields, respelt) = head.map(|it| (it.fields, it.respelt)).unzip();
            _ = self.fields.set(fields.unwrap_or_default());
            let is_whole = start?.len() < MAX_UNSIGNED_BYTES;
            return respelt.ok_or_else(|| match is_whole {
                true => s3_error!(MalformedPOSTRequest, "The form is malformed, or has no file."),
                false => s3_error!(AccessDenied, "There is no signature in the first 32 KiB."),
            });
        }
        let account = self.signer.get().ok_or_else(|| s3_error!(MalformedPOSTRequest))?;
        self.keep_place_for(account, None)?;
        let too_large = || s3_error!(EntityTooLarge, "A form may not exceed 32 MiB.");
        if copier.copied >= OWN_BYTES && self.set_aside.get().is_none() {
            let length = Some(self.length.unwrap_or(MAX_FORM_BYTES));
            let length = length.filter(|it| *it <= MAX_FORM_BYTES).ok_or_else(too_large)?;
            let waits_from = Instant::now();
            self.set_aside(account, length).await?;
            copier.began += waits_from.elapsed();
        }
        let piece = copier.copy(FORM_PIECE_BYTES, || self.until_in_the_way()).await?;
        if copier.copied > MAX_FORM_BYTES { Err(too_large()) } else { Ok(piece) }
    }

    /// Waits until another request lacks the shared memory of which this one has some.
    async fn until_in_the_way(&self) {
        match self.set_aside.get() {
            Some(_) => self.allowance.shortage().await,
            None => pending().await,
        }
    }

    /// Has a long `answer` count against the allowance until it has been sent. It cannot wait for that, since
    /// it has its memory already. A client that is late in reading it is cut off when others lack memory.
    pub(crate) fn charge_answer(&self, answer: Bytes, anonymous: &Account) -> S3Result<Bytes> {
        struct Charged {
            answer: Bytes,
            _permits: Arc<Grant>,
            _watch: AbortOnDropHandle<()>,
        }
        impl AsRef<[u8]> for Charged {
            fn as_ref(&self) -> &[u8] {
                &self.answer
            }
        }
        if answer.len() <= OWN_BYTES / 2 {
            return Ok(answer);
        }
        let account = self.signer.get().map_or(anonymous, |it| it);
        let _permits = match (self.document.get(), self.set_aside.get()) {
            // A write has taken effect by now, and has paid for its answer.
            (Some(_), Some(grant)) => grant.clone(),
            (Some(_), None) => return Ok(answer),
            (None, _) => self.allowance.take(account, answer.len())?.into(),
        };
        let (allowance, place) = (self.allowance.clone(), self.place.as_ref().map(Arc::downgrade));
        let earned = Duration::from_secs(answer.len() as u64 / MIN_BYTES_PER_SECOND);
        let _watch = AbortOnDropHandle::new(tokio::spawn(async move {
            sleep(TIMEOUT + earned).await;
            allowance.shortage().await;
            place.and_then(|it| it.upgrade()).inspect(|it| it.cut());
        }));
        // It was built by doubling, so it may have twice as much memory as it needs.
        Ok(Bytes::from_owner(Charged { answer: Bytes::copy_from_slice(&answer), _permits, _watch }))
    }

    async fn set_aside(&self, account: &Account, bytes: usize) -> S3Result<()> {
        _ = self.set_aside.set(self.allowance.wait_for(account, bytes).await?.into());
        Ok(())
    }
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

    /// The next so many bytes, or fewer if the body ends. A client that is late has until the end of `grace`.
    async fn copy<F: Future<Output = ()>>(
        &mut self,
        bytes: usize,
        grace: impl Fn() -> F,
    ) -> S3Result<Bytes> {
        let mut copy = Vec::with_capacity(bytes);
        while copy.len() < bytes {
            if self.rest.is_empty() {
                // An empty slice would keep the connection from using its buffer again.
                self.rest = Bytes::new();
                let earned = Duration::from_secs(self.copied as u64 / MIN_BYTES_PER_SECOND);
                let deadline = Instant::now().min(self.began + earned) + TIMEOUT;
                let piece = tokio::select! {
                    biased;
                    piece = self.pieces.try_next() => piece?,
                    () = sleep_until(deadline).then(|()| grace()) => return Err(s3_error!(RequestTimeout)),
                };
                let Some(piece) = piece else { break };
                self.rest = piece;
            }
            let part = self.rest.split_to(self.rest.len().min(bytes - copy.len()));
            copy.extend_from_slice(&part);
            self.copied += part.len();
        }
        Ok(copy.into())
    }
}
