//! What can go wrong, and what it means for the caller.

use keelhaul_model::ErrorKind;

/// A failed call. It had no effect and never will, unless it is [`Error::Unknown`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The tenant has no such bucket.
    #[error("bucket not found")]
    BucketNotFound,
    /// The write's key is bound to another generation than its bucket has.
    #[error("the bucket was made while this call was under way, so send the write again")]
    OtherGeneration {
        /// The one that it has.
        found: u64,
        /// A time that has surely passed since the key last found no bucket, if it may have (O-74).
        since_refusal_ms: Option<u32>,
    },
    /// The tenant already has a bucket of that name.
    #[error("the bucket exists")]
    BucketExists,
    /// The bucket holds objects.
    #[error("the bucket is not empty")]
    BucketNotEmpty,
    /// The bucket was made without a feed.
    #[error("the bucket keeps no feed of its changes")]
    NoFeed,
    /// Some changes after the cursor have been removed, or it is from before a restore.
    #[error("the feed no longer has all the changes after that cursor")]
    CursorExpired,
    /// A cursor has passed changes that its feed has never had.
    #[error("the feed has gone back in time")]
    FeedWentBack,
    /// The version has been collected, or never existed.
    #[error("that version no longer exists")]
    VersionGone,
    /// There is no such object, or the version is a delete marker.
    #[error("there is no such object")]
    NotFound,
    /// The bucket's lock or the version's retention forbids it. This is the key's recorded result.
    #[error("the version is locked until its time has passed")]
    Locked,
    /// The multipart upload has ended, or never existed.
    #[error("no such multipart upload")]
    UploadNotFound,
    /// A part was saved after the completion had read the parts. Another attempt may succeed.
    #[error("a part was saved during the completion")]
    PartReplaced,
    /// The object that the attempt was rewriting has been replaced or deleted since it was read.
    /// Another attempt may succeed.
    #[error("the object changed while it was being copied onto itself")]
    SourceChanged,
    /// The write's condition was false. This is its recorded result.
    #[error("condition failed")]
    ConditionFailed,
    /// The same, where it was false because there was no object.
    #[error("condition failed: there is no such object")]
    NothingToTest,
    /// A copy's source was missing. This is its recorded result.
    #[error("the source of the copy was not found")]
    SourceNotFound,
    /// The same, for want of its bucket.
    #[error("the bucket of the copy's source was not found")]
    SourceBucketNotFound,
    /// The key has a receipt for another request, or for other bytes.
    #[error("the idempotency key was used for a different request")]
    KeyReused,
    /// The key is so old that its receipt, if it had one, may have been purged.
    #[error("the idempotency key is too old")]
    KeyExpired,
    /// The token for which the change was to be made has been revoked since its request began.
    #[error("the token has been revoked")]
    Revoked,
    /// The attempt has been fenced. Another may succeed.
    #[error("the upload was taken over or collected")]
    Superseded,
    /// The cluster map changed after it was read.
    #[error("the cluster map has changed")]
    Conflict,
    /// The request makes no sense.
    #[error("{0}")]
    Invalid(String),
    /// The shard is nearly out of room. It still takes deletes.
    #[error(
        "a catalog shard is nearly full, and takes no new objects: delete some, or add a shard"
    )]
    Full,
    /// The tenant has all that one may have in the root shard. It can still remove some.
    #[error("{0}")]
    ShareUsedUp(String),
    /// A set that was to add no version would have. This is no result of its key.
    #[error("it would add a version")]
    WouldGrow,
    /// The tenant's requests are queueing for a shard already, so this one was not begun.
    #[error("a catalog shard is overloaded")]
    Busy,
    /// A shard did not answer in time.
    #[error("the catalog is unavailable: {0}")]
    Unavailable(String),
    /// A record cannot be understood.
    #[error("unreadable catalog record: {0}")]
    Corrupt(String),
    /// The write may have taken effect, or may yet. Its chunks must stay.
    #[error("the catalog may or may not have committed: {0}")]
    Unknown(String),
}

impl Error {
    /// As a range gives it. Only the root knows of refusals, so for all that it can say, one was just now.
    pub fn other_generation(found: u64) -> Self {
        Self::OtherGeneration { found, since_refusal_ms: Some(0) }
    }

    /// Whether the call may have taken effect.
    pub fn is_unknown(&self) -> bool {
        matches!(self, Self::Unknown(_))
    }
}

impl From<Error> for keelhaul_model::Error {
    fn from(error: Error) -> Self {
        let kind = match error {
            // The kind says all there is to say about these.
            Error::BucketNotFound => return ErrorKind::BucketNotFound.into(),
            Error::OtherGeneration { found, since_refusal_ms } => {
                let plain = Self::new(ErrorKind::BucketNotFound, error.to_string());
                return Self { generation: Some(found), since_refusal_ms, ..plain };
            }
            Error::BucketExists => return ErrorKind::BucketExists.into(),
            Error::BucketNotEmpty => return ErrorKind::BucketNotEmpty.into(),
            Error::NoFeed => return ErrorKind::NoFeed.into(),
            Error::CursorExpired => return ErrorKind::CursorExpired.into(),
            Error::FeedWentBack => {
                let plain = Self::new(ErrorKind::CursorExpired, error.to_string());
                return Self { went_back: true, ..plain };
            }
            Error::VersionGone => return ErrorKind::VersionGone.into(),
            Error::ConditionFailed => return ErrorKind::ConditionFailed.into(),
            Error::NothingToTest => {
                return Self { found_nothing: true, ..ErrorKind::ConditionFailed.into() };
            }
            Error::SourceBucketNotFound => {
                return Self { found_nothing: true, ..ErrorKind::BucketNotFound.into() };
            }
            Error::KeyReused => return ErrorKind::KeyReused.into(),
            Error::KeyExpired => return ErrorKind::KeyExpired.into(),
            Error::Superseded => return ErrorKind::Superseded.into(),
            Error::UploadNotFound => return ErrorKind::UploadNotFound.into(),
            Error::Busy => return keelhaul_queue::overloaded("a catalog shard"),
            Error::PartReplaced | Error::SourceChanged => ErrorKind::Superseded,
            Error::SourceNotFound | Error::NotFound => ErrorKind::NotFound,
            Error::Revoked => ErrorKind::Unauthenticated,
            Error::Locked => {
                return Self { locked: true, ..Self::new(ErrorKind::Forbidden, error.to_string()) };
            }
            Error::ShareUsedUp(reason) => {
                return Self { over_quota: true, ..Self::new(ErrorKind::StorageFull, reason) };
            }
            Error::Conflict => ErrorKind::StaleEpoch,
            Error::Invalid(_) => ErrorKind::Invalid,
            Error::Unavailable(_) => ErrorKind::Unavailable,
            Error::Full | Error::WouldGrow => ErrorKind::StorageFull,
            Error::Corrupt(_) => ErrorKind::Internal,
            Error::Unknown(_) => ErrorKind::OutcomeUnknown,
        };
        Self::new(kind, error.to_string())
    }
}
