//! The errors that an application sees, and the faults that lie behind them.

use std::sync::Arc;
use std::{fmt, io};

use keelhaul_model::{self as model, ErrorKind};
use keelhaul_mux as mux;

/// A result whose error is, by default, this library's.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation ended without success, after whatever retries could help.
#[derive(Clone, Debug)]
pub struct Error {
    /// What ended the operation.
    kind: ErrorKind,
    is_in_doubt: bool,
    found_nothing: bool,
    over_quota: bool,
    went_back: bool,
    locked: bool,
    is_kept_refusal: bool,
    reason: String,
    cause: Option<Arc<io::Error>>,
}

impl Error {
    pub(crate) fn new(kind: ErrorKind, reason: impl Into<String>) -> Self {
        Self {
            kind,
            is_in_doubt: kind == ErrorKind::OutcomeUnknown,
            found_nothing: false,
            over_quota: false,
            went_back: false,
            locked: false,
            is_kept_refusal: false,
            reason: reason.into(),
            cause: None,
        }
    }

    /// For a proxy that has no room to pass a request on.
    pub fn busy(reason: &str) -> Self {
        Self::new(ErrorKind::Busy, reason)
    }

    pub(crate) fn source_failed(cause: io::Error) -> Self {
        let error = Self::new(ErrorKind::Cancelled, "the upload's source failed");
        Self { cause: Some(Arc::new(cause)), ..error }
    }

    /// This error, for a write that may have taken effect all the same.
    pub(crate) fn in_doubt(self) -> Self {
        Self { is_in_doubt: true, ..self }
    }

    /// This error, from a step that leaves the object as it was, whatever the gateway made of it.
    pub(crate) fn without_effect(self) -> Self {
        let is_unknown = self.kind == ErrorKind::OutcomeUnknown;
        let kind = if is_unknown { ErrorKind::Unavailable } else { self.kind };
        Self { kind, is_in_doubt: false, ..self }
    }

    /// Whether another attempt would end the same way.
    pub fn is_lasting(&self) -> bool {
        self.kind.code().outcome() == model::Outcome::Failed
    }

    /// What went wrong. The kinds that a caller most often acts on are `NotFound`,
    /// `ConditionFailed` and `KeyReused`. After `Busy`, `Unavailable` or `TimedOut`, the same
    /// request may succeed later.
    pub fn kind(&self) -> ErrorKind {
        if self.is_in_doubt { ErrorKind::OutcomeUnknown } else { self.kind }
    }

    /// The same as [`kind`](Self::kind), but if the outcome is unknown, what kept the library from
    /// finding it out. That says nothing of whether the write took effect.
    pub fn cause_kind(&self) -> ErrorKind {
        self.kind
    }

    /// Whether a write's condition was false because there was no object, when it was first tested.
    pub fn found_nothing(&self) -> bool {
        self.found_nothing && self.kind == ErrorKind::ConditionFailed
    }

    /// Whether the bucket that a copy has not found is its source's. That is its key's result.
    pub fn lacks_source_bucket(&self) -> bool {
        self.found_nothing && self.kind == ErrorKind::BucketNotFound
    }

    /// Whether a missing bucket is the result of a key that is [keeping its refusal](crate::Key::keeping_refusal).
    pub fn is_kept_refusal(&self) -> bool {
        self.is_kept_refusal
    }

    pub(crate) fn kept_if(self, keeps_refusal: bool) -> Self {
        Self { is_kept_refusal: keeps_refusal && self.kind == ErrorKind::BucketNotFound, ..self }
    }

    /// Whether it is a version's lock that forbids a write, and no want of rights. That is its key's result.
    pub fn is_locked(&self) -> bool {
        self.locked
    }

    /// Whether storage is full only for this tenant or bucket, which has reached its quota. Like
    /// [`cause_kind`](Self::cause_kind), it says nothing of whether the write took effect.
    pub fn is_over_quota(&self) -> bool {
        self.over_quota && self.kind == ErrorKind::StorageFull
    }

    /// Whether a cursor has passed changes that its feed has never had, as when the cluster has been put
    /// back from a copy of its folders.
    pub fn feed_went_back(&self) -> bool {
        self.went_back && self.kind == ErrorKind::CursorExpired
    }

    /// Whether the write may have taken effect, or may yet. To find out, send it again with the
    /// same [`Key`](crate::Key). If this is false, the write had no effect and never will.
    pub fn is_outcome_unknown(&self) -> bool {
        self.is_in_doubt
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.kind() != self.kind {
            write!(f, "{}: ", self.kind())?;
        }
        match self.reason.as_str() {
            "" => write!(f, "{}", self.kind),
            reason => write!(f, "{}: {reason}", self.kind),
        }
    }
}

impl std::error::Error for Error {
    fn source(&self) -> Option<&(dyn std::error::Error + 'static)> {
        self.cause.as_deref().map(|cause| cause as _)
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        let kind = match error.kind() {
            ErrorKind::NotFound | ErrorKind::BucketNotFound | ErrorKind::VersionGone => {
                io::ErrorKind::NotFound
            }
            ErrorKind::Unauthenticated | ErrorKind::Forbidden => io::ErrorKind::PermissionDenied,
            ErrorKind::Invalid | ErrorKind::BadRange => io::ErrorKind::InvalidInput,
            ErrorKind::ChecksumMismatch | ErrorKind::SizeMismatch => io::ErrorKind::InvalidData,
            ErrorKind::BucketExists => io::ErrorKind::AlreadyExists,
            ErrorKind::StorageFull if error.is_over_quota() => io::ErrorKind::QuotaExceeded,
            ErrorKind::StorageFull => io::ErrorKind::StorageFull,
            ErrorKind::TimedOut => io::ErrorKind::TimedOut,
            _ => io::ErrorKind::Other,
        };
        Self::new(kind, error)
    }
}

/// Why one attempt ended without success. [`Retry`](crate::retry::Retry) decides what follows.
#[derive(Debug)]
pub(crate) enum Fault {
    /// The gateway said no.
    Answered(model::Error),
    /// The connection was lost.
    Lost(String),
    /// What the gateway sent was wrong.
    Garbled(&'static str),
    /// The operation cannot go on, whatever the gateway would say.
    Fatal(Error),
    /// Nor can this request have been committed by any call with its key.
    Impossible(Error),
}

impl Fault {
    pub(crate) fn kind(&self) -> ErrorKind {
        match self {
            Self::Answered(error) => error.kind,
            Self::Lost(_) => ErrorKind::Unavailable,
            Self::Garbled(_) => ErrorKind::ChecksumMismatch,
            Self::Fatal(error) | Self::Impossible(error) => error.kind,
        }
    }

    /// Whether the gateway has said that no other attempt would do better.
    pub(crate) fn is_final(&self) -> bool {
        matches!(self, Self::Answered(error) if error.outcome() == model::Outcome::Failed)
    }

    /// Whether the gateway has gone or is going, which says nothing against the request.
    pub(crate) fn has_lost_gateway(&self) -> bool {
        matches!(self, Self::Lost(_)) || self.kind() == ErrorKind::Draining
    }

    /// Whether an upload's source has said that what it gave was damaged.
    pub(crate) fn is_of_damaged_source(&self) -> bool {
        matches!(self, Self::Fatal(Error { cause: Some(it), .. }) if it.kind() == io::ErrorKind::InvalidData)
    }

    pub(crate) fn into_error(self) -> Error {
        let kind = self.kind();
        match self {
            Self::Answered(model::Error {
                found_nothing,
                over_quota,
                went_back,
                locked,
                reason,
                ..
            }) => {
                Error { found_nothing, over_quota, went_back, locked, ..Error::new(kind, reason) }
            }
            Self::Lost(reason) => Error::new(kind, reason),
            Self::Garbled(reason) => Error::new(kind, reason),
            Self::Fatal(error) | Self::Impossible(error) => error,
        }
    }
}

impl From<mux::Error> for Fault {
    fn from(error: mux::Error) -> Self {
        match error {
            mux::Error::Closed { code, payload } => {
                Self::Answered(model::Error::decode(code, &payload))
            }
            error => Self::Lost(error.to_string()),
        }
    }
}

impl From<prost::DecodeError> for Fault {
    fn from(_: prost::DecodeError) -> Self {
        Self::Garbled("the gateway's answer cannot be decoded")
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        Self::Fatal(error)
    }
}
