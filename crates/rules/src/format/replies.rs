//! What a shard answers to a command.

use bytes::Bytes;
use keelhaul_model::chunk::UploadId;
use prost::{Message, Oneof};

use super::guard::{AuditFence, Departure};
use super::records::{Bucket, Progress, Receipt};
use crate::{Error, Result};

#[derive(Clone, PartialEq, Oneof)]
pub enum Reply {
    /// The command was carried out, and there is no more to say.
    #[prost(message, tag = "1")]
    Done(()),
    /// What the command depended on was not so, and nothing changed.
    #[prost(message, tag = "2")]
    Declined(()),
    /// The idempotency key has this result, from this command or an earlier one, and always will.
    #[prost(message, tag = "3")]
    Decided(Receipt),
    /// A delete of the bucket has begun. Only the root shard knows how it ended.
    #[prost(message, tag = "4")]
    Closed(()),
    /// A later attempt has taken over the checkpoint, and has saved this many bytes.
    #[prost(uint64, tag = "5")]
    Overtaken(u64),
    /// The attempt now holds this checkpoint.
    #[prost(message, tag = "6")]
    Resumed(Progress),
    /// The key began this multipart upload.
    #[prost(message, tag = "7")]
    Created(UploadId),
    /// The bucket's record, as the command left it.
    #[prost(message, tag = "8")]
    Bucket(Bucket),
    /// So many records were removed.
    #[prost(uint64, tag = "9")]
    Removed(u64),
    /// The step's new chunks may have been lost before this fence was raised. Nothing changed. The sender
    /// asks the storage nodes for them, and sends it again.
    #[prost(message, tag = "10")]
    BehindFence(AuditFence),
    /// The sender checked its client's token before this revocation. Nothing changed.
    #[prost(uint64, tag = "11")]
    BehindRevocation(u64),

    /// The shard does not own the range at that epoch. Nothing changed.
    #[prost(message, tag = "13")]
    NotHere(()),
    /// The range is frozen for this move. Nothing changed.
    #[prost(message, tag = "14")]
    Frozen(Departure),
    /// Nothing changed.
    #[prost(message, tag = "15")]
    Failed(Failure),
}

#[derive(Clone, PartialEq, Message)]
struct Envelope {
    #[prost(oneof = "Reply", tags = "1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 13, 14, 15")]
    reply: Option<Reply>,
}

impl Reply {
    pub const DONE: Self = Self::Done(());
    pub const DECLINED: Self = Self::Declined(());
    pub const CLOSED: Self = Self::Closed(());

    pub fn into_bytes(self) -> Bytes {
        super::encode(&Envelope { reply: Some(self) })
    }

    pub fn from_bytes(bytes: &Bytes) -> Result<Self> {
        let Envelope { reply } = super::decode(bytes)?;
        reply.ok_or_else(|| Error::Corrupt("a reply of a kind that is newer".into()))
    }

    /// For a command that is either done or declined.
    pub fn is_done(&self) -> Result<bool> {
        match self {
            Self::Done(()) => Ok(true),
            Self::Declined(()) => Ok(false),
            other => Err(other.unexpected()),
        }
    }

    /// The error for a reply that does not suit its command. Nobody can say what that did.
    pub fn unexpected(&self) -> Error {
        Error::Unknown(format!("a shard answered {self:?}"))
    }
}

/// An [`Error`] that a rule gave.
#[derive(Clone, PartialEq, Message)]
pub struct Failure {
    /// An index into [`ERRORS`].
    #[prost(uint32, tag = "1")]
    code: u32,
    #[prost(string, tag = "2")]
    detail: String,
    /// If it is set, this is [`Error::OtherGeneration`], whatever the code.
    #[prost(uint64, optional, tag = "3")]
    generation: Option<u64>,
}

/// The order is part of the format, so add only at the end.
const ERRORS: [fn(String) -> Error; 11] = [
    Error::Invalid,
    Error::Corrupt,
    |_| Error::UploadNotFound,
    |_| Error::PartReplaced,
    |_| Error::SourceChanged,
    |_| Error::KeyReused,
    |_| Error::KeyExpired,
    |_| Error::Superseded,
    |_| Error::Full,
    |_| Error::WouldGrow,
    Error::ShareUsedUp,
];

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let detail = match &error {
            Error::Invalid(detail) | Error::Corrupt(detail) => detail.clone(),
            other => other.to_string(),
        };
        let code = ERRORS.iter().position(|make| make(detail.clone()) == error);
        let generation =
            if let Error::OtherGeneration { found, .. } = error { Some(found) } else { None };
        Self { code: code.unwrap_or_default() as u32, detail, generation }
    }
}

impl From<Failure> for Error {
    fn from(Failure { code, detail, generation }: Failure) -> Self {
        if let Some(found) = generation {
            return Self::other_generation(found);
        }
        match ERRORS.get(code as usize) {
            Some(make) => make(detail),
            None => Self::Unavailable(detail),
        }
    }
}
