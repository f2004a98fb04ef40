//! The errors that cross the network.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_wire::{Code, Outcome};
use prost::Message;

use crate::object::Failure;

/// Reasons are for people, and must fit in a frame whatever they quote.
const MAX_REASON_BYTES: usize = 2048;

/// A request's failure, as one node tells it to another or to a client.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{kind}{}{reason}", if reason.is_empty() { "" } else { ": " })]
pub struct Error {
    /// What went wrong, for programs.
    pub kind: ErrorKind,
    /// What went wrong, for people.
    pub reason: String,
    /// The least time to wait before another attempt.
    pub retry_after: Duration,
    /// A write's condition was false because there was no object, or a copy's source has no bucket.
    pub found_nothing: bool,
    /// That of the bucket which a write found, in place of the one that its key is bound to (O-72).
    pub generation: Option<u64>,
    /// With that, a time that has surely passed since the key last found no bucket, if it may have (O-74).
    pub since_refusal_ms: Option<u32>,
    /// Storage is full only for this tenant or bucket, which has reached its quota (O-141).
    pub over_quota: bool,
    /// A cursor has passed changes that its feed has never had (O-105).
    pub went_back: bool,
    /// It is a lock that forbids a write, and not its token (O-71).
    pub locked: bool,
}

impl Error {
    /// An error with no retry delay.
    pub fn new(kind: ErrorKind, reason: impl Into<String>) -> Self {
        Self {
            kind,
            reason: reason.into(),
            retry_after: Duration::ZERO,
            found_nothing: false,
            generation: None,
            since_refusal_ms: None,
            over_quota: false,
            went_back: false,
            locked: false,
        }
    }

    /// Asks the peer to wait before it tries again.
    #[must_use]
    pub fn retry_after(self, retry_after: Duration) -> Self {
        Self { retry_after, ..self }
    }

    /// What became of the request.
    pub fn outcome(&self) -> Outcome {
        self.kind.code().outcome()
    }

    /// The code and payload of the frame that carries this error.
    pub fn encode(&self) -> (Code, Bytes) {
        let failure = Failure {
            reason: self.reason[..self.reason.floor_char_boundary(MAX_REASON_BYTES)].to_owned(),
            retry_after_ms: self.retry_after.as_millis().try_into().unwrap_or(u32::MAX),
            found_nothing: self.found_nothing,
            generation: self.generation,
            since_refusal_ms: self.since_refusal_ms,
            over_quota: self.over_quota,
            went_back: self.went_back,
            locked: self.locked,
        };
        (self.kind.code(), failure.encode_to_vec().into())
    }

    /// The error that a frame carried. The code alone is enough, so a bad payload is ignored.
    pub fn decode(code: Code, payload: &[u8]) -> Self {
        let failure = Failure::decode(payload).unwrap_or_default();
        Self {
            kind: ErrorKind::from_code(code),
            reason: failure.reason,
            retry_after: Duration::from_millis(failure.retry_after_ms.into()),
            found_nothing: failure.found_nothing,
            generation: failure.generation,
            since_refusal_ms: failure.since_refusal_ms,
            over_quota: failure.over_quota,
            went_back: failure.went_back,
            locked: failure.locked,
        }
    }
}

impl From<ErrorKind> for Error {
    fn from(kind: ErrorKind) -> Self {
        Self::new(kind, "")
    }
}

/// Keeps each kind's name, code and message on one line.
macro_rules! error_kinds {
    ($($kind:ident = $code:literal, $text:literal;)*) => {
        /// What went wrong. The high byte of each kind's code gives its [`Outcome`].
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
        #[non_exhaustive]
        pub enum ErrorKind {
            $(#[doc = $text] #[error($text)] $kind,)*
            /// A protocol violation, or a code that is newer than this program.
            #[error("error {0}")]
            Other(Code),
        }

        impl ErrorKind {
            /// The code that stands for this kind on the wire.
            pub fn code(self) -> Code {
                match self {
                    $(Self::$kind => Code($code),)*
                    Self::Other(code) => code,
                }
            }

            /// The kind that `code` stands for.
            pub fn from_code(code: Code) -> Self {
                match code.0 {
                    $($code => Self::$kind,)*
                    _ => Self::Other(code),
                }
            }
        }
    };
}

error_kinds! {
    // Refused: no effect, and another attempt may succeed.
    Busy = 0x0101, "too busy";
    Draining = 0x0102, "shutting down";
    Unavailable = 0x0110, "part of the cluster is unavailable";
    Superseded = 0x0111, "the upload was taken over or collected";
    StaleEpoch = 0x0180, "the cluster map is out of date";
    ChunkMissing = 0x0181, "this node does not have the chunk";
    ChunkDamaged = 0x0182, "this node's copy of the chunk is damaged";

    // Failed: no effect, and another attempt would end the same way.
    Unauthenticated = 0x0201, "not authenticated";
    Forbidden = 0x0210, "not allowed";
    Invalid = 0x0211, "invalid request";
    Unsupported = 0x0212, "not supported";
    NotFound = 0x0220, "object not found";
    BucketNotFound = 0x0221, "bucket not found";
    VersionGone = 0x0222, "that version no longer exists";
    BadRange = 0x0223, "the range is outside the object";
    UploadNotFound = 0x0224, "no such multipart upload";
    NoFeed = 0x0225, "the bucket keeps no feed of its changes";
    CursorExpired = 0x0226, "the feed no longer has all the changes after that cursor";
    UploadAborted = 0x0227, "the upload that was being followed has not been saved";
    ConditionFailed = 0x0230, "condition failed";
    KeyReused = 0x0231, "the idempotency key was used for a different request";
    BucketExists = 0x0232, "the bucket exists";
    BucketNotEmpty = 0x0233, "the bucket is not empty";
    KeyExpired = 0x0234, "the idempotency key is too old";
    SourceChanged = 0x0235, "the version that the write is based on is no longer current";
    SizeMismatch = 0x0240, "the body's size is not as declared";
    ChecksumMismatch = 0x0241, "checksum mismatch";
    PartMismatch = 0x0242, "the parts are not as described";
    StorageFull = 0x0250, "storage is full";

    // Unknown: it may have taken effect.
    Cancelled = 0x0301, "cancelled";
    CreditKept = 0x0302, "credit was not given back";
    TimedOut = 0x0303, "timed out";
    OutcomeUnknown = 0x0310, "the outcome is unknown";
    Internal = 0x0311, "internal error";
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_survives_the_wire() {
        let error = Error::new(ErrorKind::Busy, "full").retry_after(Duration::from_millis(250));
        let (code, payload) = error.encode();
        assert_eq!(code, Code::BUSY);
        assert_eq!(Error::decode(code, &payload), error);
    }

    #[test]
    fn an_unknown_code_still_tells_the_outcome() {
        assert_eq!(Error::decode(Code(0x01ee), b"\xff").outcome(), Outcome::Refused);
        assert_eq!(Error::decode(Code(0x7701), b"").outcome(), Outcome::Unknown);
    }
}
