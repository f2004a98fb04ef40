//! What can be asked of each operation.

use std::ops;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::object::{self, condition, range};

use crate::{Key, Metadata, Retention, Tag};

/// Options for [`Client::put`](crate::Client::put) and [`Client::upload`](crate::Client::upload).
#[derive(Clone, Debug, Default)]
pub struct PutOptions {
    /// In place of the one that the library would make.
    pub key: Option<Key>,
    /// What must be true of the object that is there now.
    pub condition: Option<Condition>,
    /// The content type and attributes to store with the bytes.
    pub metadata: Metadata,
    /// Ask first how much an earlier process saved under `key`, and send only the rest. It costs
    /// a round trip. The saved part is compared with the source; if they differ, a replayable
    /// source starts over. Any other throws that part away and fails, and the next call starts over.
    pub resume: bool,
    /// Let others [follow](crate::Client::follow) the upload while it is written. Bytes are flushed
    /// to them whenever the source has no more ready. The object is kept as copies, and never coded.
    pub live: bool,
    /// The new version cannot be removed before this. It takes the right to manage the bucket.
    pub retention: Option<Retention>,
}

impl PutOptions {
    /// What all attempts have in common.
    pub(crate) fn to_wire(&self, bucket: &str, name: &str) -> object::Put {
        object::Put {
            bucket: bucket.to_owned(),
            name: name.to_owned(),
            condition: self.condition.map(Condition::to_wire),
            metadata: Some(self.metadata.clone()),
            retention: self.retention.map(Box::new),
            ..object::Put::default()
        }
    }
}

/// Options for [`Client::follow`](crate::Client::follow).
#[derive(Clone, Debug, Default)]
pub struct FollowOptions {
    /// Where to begin. The upload need not have got that far yet.
    pub offset: u64,
    /// If there is neither a live upload nor an object, wait up to this long for one, and only then
    /// fail with `NotFound`.
    pub wait: Duration,
}

/// Options for [`Client::get`](crate::Client::get).
#[derive(Clone, Debug, Default)]
pub struct GetOptions {
    /// Only these bytes.
    pub range: Option<Range>,
    /// What must be true of the object.
    pub condition: Option<Condition>,
    /// Read this version, which stays readable for a grace time after it is replaced or deleted.
    /// Use it so that several ranges come from one version.
    pub version: Option<u64>,
    /// In place of `version`: read this one only if it is current or its bucket keeps it.
    pub version_id: Option<u64>,
    /// If there is no such object, wait up to this long for one, and only then fail with
    /// `NotFound`. The get holds a stream slot meanwhile, and any wait for a slot may come on top.
    pub wait: Duration,
}

/// Options for [`Client::create_bucket_with`](crate::Client::create_bucket_with).
#[derive(Clone, Debug, Default)]
pub struct BucketOptions {
    /// In place of the one that the library would make.
    pub key: Option<Key>,
    /// Keep a feed of its changes, for [`Client::watch`](crate::Client::watch).
    pub feed: bool,
    /// Keep the records of names that share their first so many folders together, so that listing such a
    /// folder needs one shard. The default is 2, and 0 spreads every name. It can never be changed.
    pub together: Option<u32>,
}

/// Options for [`Client::delete`](crate::Client::delete).
#[derive(Clone, Debug, Default)]
pub struct DeleteOptions {
    /// In place of the one that the library would make.
    pub key: Option<Key>,
    /// What must be true of the object.
    pub condition: Option<Condition>,
    /// In a bucket with versioning, leave a delete marker even if there is no object, as S3 does.
    pub always_mark: bool,
}

/// Options for [`Client::copy`](crate::Client::copy).
#[derive(Clone, Debug, Default)]
pub struct CopyOptions {
    /// In place of the one that the library would make.
    pub key: Option<Key>,
    /// What must be true of the object that would be replaced.
    pub condition: Option<Condition>,
    /// What must be true of the source.
    pub source_condition: Option<Condition>,
    /// Copy this current or kept version of the source.
    pub source_version_id: Option<u64>,
    /// In place of the source's.
    pub metadata: Option<Metadata>,
    /// In place of the source's.
    pub tag: Option<Tag>,
    /// Copy only this version of the source, and fail with `SourceChanged` if it has another.
    /// Unlike a condition, it may differ between calls that share a `key`.
    pub based_on: Option<u64>,
    /// For a caller that works out `metadata` or `source_condition` from what it has read: a digest
    /// of what it was asked to do. Calls that share a `key` must agree in this, and not in those.
    pub purpose: Option<u64>,
    /// For a caller that must name the new version before it is saved: a number from [`new_alias`], which
    /// selects that version as its id does. The version goes without it unless it is fresh.
    pub alias: Option<u64>,
    /// As in [`PutOptions`].
    pub retention: Option<Retention>,
}

/// Options for [`Client::list`](crate::Client::list) and
/// [`Client::list_page`](crate::Client::list_page).
#[derive(Clone, Debug, Default)]
pub struct ListOptions {
    /// Only names that start with this.
    pub prefix: String,
    /// Names that have this after the prefix are rolled up into one entry that ends with it.
    pub delimiter: String,
    /// Only names after this one.
    pub start_after: String,
    /// The most entries in a page. 0, or more than 1,000, means 1,000.
    pub limit: u32,
    /// The `next` of the page before.
    pub cursor: Bytes,
}

/// What must be true of an object for a request to go ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Condition {
    /// There is no such object.
    Absent,
    /// There is such an object.
    Present,
    /// The object exists and has this version.
    Version(u64),
    /// The object does not exist, or has another version.
    NotVersion(u64),
    /// The object exists, and its [ETag](crate::ObjectInfo::etag) has this digest. See
    /// [`Condition::etag`].
    Etag(u64),
    /// There is no such object, and has been none since [`Client::probe`](crate::Client::probe) gave
    /// this number. It can also be false after another name's delete.
    AbsentSince(u64),
}

impl Condition {
    /// The object exists, and has this ETag.
    pub fn etag(etag: &str) -> Self {
        Self::Etag(keelhaul_model::etag_digest(etag))
    }

    pub(crate) fn to_wire(self) -> object::Condition {
        let test = match self {
            Self::Absent => condition::Test::Absent(true),
            Self::Present => condition::Test::Present(true),
            Self::Version(version) => condition::Test::Version(version),
            Self::NotVersion(version) => condition::Test::NotVersion(version),
            Self::Etag(digest) => condition::Test::Etag(digest),
            Self::AbsentSince(number) => condition::Test::AbsentSince(number),
        };
        object::Condition { test: Some(test) }
    }
}

/// Some of an object's bytes. A range that runs past the end stops there; one that starts past
/// the end is an error.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Range {
    /// From `start` up to, but not including, `end`.
    Bounded(ops::Range<u64>),
    /// From this offset to the end.
    From(u64),
    /// This many bytes at the end.
    Suffix(u64),
}

impl Range {
    /// The bytes that this range selects from an object of `size` bytes.
    pub(crate) fn within(&self, size: u64) -> ops::Range<u64> {
        match *self {
            Self::Bounded(ops::Range { start, end }) => start.min(size)..end.min(size),
            Self::From(start) => start.min(size)..size,
            Self::Suffix(length) => size.saturating_sub(length)..size,
        }
    }

    pub(crate) fn to_wire(&self) -> object::Range {
        let kind = match *self {
            Self::Bounded(ops::Range { start, end }) => {
                range::Kind::Bounded(range::Bounded { start, end })
            }
            Self::From(start) => range::Kind::From(start),
            Self::Suffix(length) => range::Kind::Suffix(length),
        };
        object::Range { kind: Some(kind) }
    }
}

impl From<ops::Range<u64>> for Range {
    fn from(range: ops::Range<u64>) -> Self {
        Self::Bounded(range)
    }
}

impl From<ops::RangeFrom<u64>> for Range {
    fn from(range: ops::RangeFrom<u64>) -> Self {
        Self::From(range.start)
    }
}

/// For [`CopyOptions::alias`]. It is good for one copy, which must end within a day.
pub fn new_alias() -> u64 {
    keelhaul_model::alias::draw(keelhaul_model::now_ms(), rand::random())
}
