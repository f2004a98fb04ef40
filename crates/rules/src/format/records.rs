//! The stored records. [`super::guard`] explains their two kinds of time, stamps and dates.

use bytes::Bytes;
use keelhaul_model::chunk::{Layout, UploadId};
use keelhaul_model::limits::MAX_METADATA_BYTES;
use keelhaul_model::object::{
    ChangeKind, Condition, Metadata, ObjectInfo, PartInfo, Retention, Tag, Versioning,
};
use keelhaul_model::{BucketId, Stamp, Version};
use prost::{Enumeration, Message};

use super::guard::Guard;
use super::live::Live;
use super::write_key::WriteKey;
use crate::{Error, Result};

// What the receipts of buckets have in place of a request's digest.
pub const CREATE_BUCKET: u64 = 1;
pub const DELETE_BUCKET: u64 = 2;
pub const CREATE_BUCKET_WITH_FEED: u64 = 3;

/// How far a move has come, on its destination. It stays for ever, to stop movers that wake late.
#[derive(Clone, PartialEq, Message)]
pub struct Arrival {
    /// The source's key from which to go on copying.
    #[prost(bytes = "bytes", tag = "1")]
    pub next: Bytes,
    /// Only the log is still to come.
    #[prost(bool, tag = "2")]
    pub copied: bool,
    /// How many entries of the log have been applied.
    #[prost(uint64, tag = "3")]
    pub delivered: u64,
    /// The range is this shard's.
    #[prost(bool, tag = "4")]
    pub active: bool,
    /// It means nothing. A record that has it must encode as it was stored, since each delivery compares it.
    #[prost(fixed64, tag = "5")]
    pub unused: u64,
}

/// A live object, with what its write's [`Receipt`] needs beyond `info`.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Record {
    #[prost(message, required, tag = "1")]
    pub info: ObjectInfo,
    #[prost(message, required, tag = "2")]
    pub layout: Layout,
    /// The digest of the idempotency key. It is empty if the receipt has a record of its own.
    #[prost(bytes = "bytes", tag = "3")]
    pub key: Bytes,
    #[prost(fixed64, tag = "4")]
    pub request: u64,
    /// Of the commit.
    #[prost(message, required, tag = "5")]
    pub stamp_ms: Stamp,
    #[prost(bool, tag = "6")]
    brief: bool,
    /// The receipt's one date, less `info.modified_ms`, which takes fewer bytes than the date does.
    #[prost(sint64, tag = "7")]
    date_offset_ms: i64,
    /// The number of the [`SharedLayout`] that owns its chunks, unless it owns them itself.
    #[prost(uint64, optional, tag = "8")]
    pub shared: Option<u64>,
    /// These four are as in [`Receipt`].
    #[prost(fixed64, tag = "9")]
    pub live_id: u64,
    #[prost(uint64, optional, tag = "10")]
    terms: Option<u64>,
    #[prost(uint64, tag = "11")]
    copied_from: u64,
    #[prost(bool, tag = "15")]
    passing: bool,
    /// Its range's [`BucketState::undo_number`], when it became the latest or was tagged as such.
    #[prost(uint64, tag = "20")]
    pub undo_number: u64,
}

impl Record {
    pub fn new(
        key: &WriteKey,
        receipt: &Receipt,
        layout: Layout,
        metadata: Option<Metadata>,
        tag: Option<Tag>,
    ) -> Self {
        let Receipt { modified_ms, request, stamp_ms, brief, .. } = *receipt;
        let date_ms = receipt.started_ms.unwrap_or(receipt.issued_ms);
        Self {
            info: ObjectInfo { metadata, tag, ..receipt.untagged_info() },
            layout,
            key: Bytes::copy_from_slice(&key.digest()),
            request,
            stamp_ms,
            brief,
            date_offset_ms: date_ms.wrapping_sub(modified_ms).cast_signed(),
            shared: None,
            undo_number: 0,
            live_id: receipt.live_id,
            terms: receipt.terms,
            passing: receipt.passing,
            copied_from: receipt.copied_from,
        }
    }

    /// One with no chunks, that holds no receipt.
    pub fn bare(info: ObjectInfo, stamp_ms: Stamp) -> Self {
        Self { info, stamp_ms, ..Self::default() }
    }

    pub fn without_receipt(self) -> Self {
        let Self { info, layout, stamp_ms, shared, undo_number, .. } = self;
        Self { layout, shared, undo_number, ..Self::bare(info, stamp_ms) }
    }

    pub fn receipt(&self) -> Receipt {
        let ObjectInfo { version, size, checksum, modified_ms, .. } = self.info;
        let date_ms = modified_ms.wrapping_add_signed(self.date_offset_ms);
        Receipt {
            stamp_ms: self.stamp_ms,
            request: self.request,
            outcome: Outcome::Done.into(),
            version: Version(version),
            size,
            checksum,
            modified_ms,
            brief: self.brief,
            issued_ms: if self.brief { date_ms } else { 0 },
            started_ms: (!self.brief).then_some(date_ms),
            tag: self.info.tag.clone().map(Box::new),
            versioned: self.info.versioned,
            live_id: self.live_id,
            terms: self.terms,
            passing: self.passing,
            copied_from: self.copied_from,
            alias: self.info.alias().unwrap_or(0),
            ..Receipt::default()
        }
    }
}

/// A version that its bucket keeps, or a delete marker.
#[derive(Clone, PartialEq, Message)]
pub struct Kept {
    /// A marker's has only a version and its times.
    #[prost(message, required, tag = "1")]
    pub record: Record,
    #[prost(bool, tag = "2")]
    pub is_marker: bool,
    /// None while it is the name's latest. One that becomes the latest again leaves its row here
    /// in that state, so that a scan which has already passed its new place still finds it.
    #[prost(message, optional, tag = "3")]
    pub replaced: Option<Replaced>,
}

/// When a version stopped being the latest.
#[derive(Clone, Copy, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Replaced {
    #[prost(message, required, tag = "1")]
    pub stamp_ms: Stamp,
    #[prost(uint64, tag = "2")]
    pub date_ms: u64,
}

/// Owns the chunks that several versions of one name have, or have had, in common.
#[derive(Clone, PartialEq, Message)]
pub struct SharedLayout {
    #[prost(message, required, tag = "1")]
    pub layout: Layout,
    /// How many have them now: the current version, those that are kept, and garbage notes.
    #[prost(uint64, tag = "2")]
    pub users: u64,
}

/// What became of the write that had some idempotency key.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Receipt {
    /// Of the commit.
    #[prost(message, required, tag = "1")]
    pub stamp_ms: Stamp,
    /// The digest of the operation, its conditions and its metadata.
    #[prost(fixed64, tag = "2")]
    pub request: u64,
    #[prost(enumeration = "Outcome", tag = "3")]
    pub outcome: i32,
    /// The version written or deleted; 0 for none.
    #[prost(message, required, tag = "4")]
    pub version: Version,
    /// Or the id of the bucket that was made.
    #[prost(uint64, tag = "5")]
    pub size: u64,
    #[prost(fixed64, tag = "6")]
    pub checksum: u64,
    /// The sender's wall clock at the commit.
    #[prost(uint64, tag = "7")]
    pub modified_ms: u64,
    /// Its key is dated, and so can be refused once this is gone. That may then be soon.
    #[prost(bool, tag = "8")]
    pub brief: bool,
    /// The key's date, or 0 if it has none.
    #[prost(uint64, tag = "9")]
    pub issued_ms: u64,
    /// The date of the upload that committed, if only this receipt stops it from doing so again.
    #[prost(uint64, optional, tag = "10")]
    pub started_ms: Option<u64>,
    /// The multipart upload that the key began.
    #[prost(message, optional, tag = "11")]
    pub multipart: Option<UploadId>,
    /// Its condition was false because there was no object.
    #[prost(bool, tag = "12")]
    pub found_nothing: bool,
    /// Of the version or the part written. The caller of a repeat may not know it.
    #[prost(message, optional, boxed, tag = "13")]
    pub tag: Option<Box<Tag>>,
    /// These two are as in [`ObjectInfo`].
    #[prost(bool, tag = "14")]
    pub versioned: bool,
    #[prost(uint64, tag = "15")]
    pub first_version: u64,
    /// The id of the delete marker that was left or removed; 0 for none.
    #[prost(uint64, tag = "16")]
    pub marker: u64,
    /// When the version was written, if this write only changed it in place.
    #[prost(uint64, optional, tag = "17")]
    pub written_ms: Option<u64>,
    /// The [id](Live::id) of the live upload whose bytes were stored; 0 for none.
    #[prost(fixed64, tag = "18")]
    pub live_id: u64,
    /// Stands for what `request` leaves out: a retention's date, and the condition with which an upload
    /// begins. There is none from before format 3, nor for a write to a bucket that takes no retention.
    #[prost(uint64, optional, tag = "19")]
    pub terms: Option<u64>,
    /// As in [`ObjectInfo`].
    #[prost(uint64, tag = "20")]
    pub copied_from: u64,
    /// As in its key.
    #[prost(bool, tag = "25")]
    pub passing: bool,
    /// See [`ObjectInfo::alias`].
    #[prost(fixed64, tag = "30")]
    pub alias: u64,
    /// Unless this is 0, it is no key's result, and only says that a version has been given this alias.
    #[prost(fixed64, tag = "31")]
    pub spent_alias: u64,
}

impl Receipt {
    /// The version that was written, without its metadata and its tag.
    pub fn untagged_info(&self) -> ObjectInfo {
        let Self { version: Version(version), size, checksum, versioned, first_version, .. } =
            *self;
        let modified_ms = self.written_ms.unwrap_or(self.modified_ms);
        let mut info = ObjectInfo {
            version,
            size,
            checksum,
            modified_ms,
            versioned,
            first_version,
            ..ObjectInfo::default()
        };
        info.set_alias(self.alias);
        info
    }

    /// A success that is kept for the whole retention, even if its key is dated.
    pub fn lasting(key: &WriteKey, stamp_ms: Stamp, modified_ms: u64) -> Self {
        Self {
            stamp_ms,
            modified_ms,
            issued_ms: key.issued_ms,
            passing: key.passing,
            ..Self::default()
        }
    }

    pub fn key_date(&self) -> Option<u64> {
        Some(self.issued_ms).filter(|&date_ms| date_ms != 0)
    }

    /// Whether its key may come again at any time, and only this can show that it has been used.
    pub fn is_irreplaceable(&self) -> bool {
        self.key_date().is_none() && !self.passing && !self.is_reservation()
    }

    pub fn upload_date(&self) -> Option<u64> {
        self.started_ms
    }

    /// Holds the place of a key's receipt, and so proves that none has been purged. A write that
    /// takes long needs that proof, as other keys of its date may expire meanwhile.
    pub fn reservation(stamp_ms: Stamp) -> Self {
        Self { stamp_ms, outcome: Outcome::Reserved.into(), ..Self::default() }
    }

    pub fn is_reservation(&self) -> bool {
        self.outcome() == Outcome::Reserved
    }

    /// Like [`Self::answer`], for a request that has [terms](Self::terms).
    pub fn answer_on(self, request: u64, terms: u64) -> Result<Self> {
        if self.terms.is_some_and(|own| own != terms) {
            return Err(Error::KeyReused);
        }
        self.answer(request)
    }

    /// The answer that a request with this digest gets, the first time and ever after.
    pub fn answer(self, request: u64) -> Result<Self> {
        if self.request != request {
            return Err(Error::KeyReused);
        }
        match Outcome::try_from(self.outcome) {
            Ok(Outcome::Done) => Ok(self),
            Ok(Outcome::ConditionFailed) if self.found_nothing => Err(Error::NothingToTest),
            Ok(Outcome::ConditionFailed) => Err(Error::ConditionFailed),
            Ok(Outcome::SourceNotFound) => Err(Error::SourceNotFound),
            Ok(Outcome::SourceBucketNotFound) => Err(Error::SourceBucketNotFound),
            Ok(Outcome::BucketExists) => Err(Error::BucketExists),
            Ok(Outcome::BucketNotFound) => Err(Error::BucketNotFound),
            Ok(Outcome::BucketNotEmpty) => Err(Error::BucketNotEmpty),
            Ok(Outcome::NotFound) => Err(Error::NotFound),
            Ok(Outcome::VersionGone) => Err(Error::VersionGone),
            Ok(Outcome::Locked) => Err(Error::Locked),
            Ok(Outcome::NoRetention) => {
                Err(Error::Invalid("the bucket does not have retention enabled".into()))
            }
            Ok(Outcome::RetentionPassed) => {
                Err(Error::Invalid("the retention's date has passed".into()))
            }
            Ok(Outcome::NotKept) => Err(Error::Invalid(
                "the bucket keeps no old versions now, so an undo would destroy the object".into(),
            )),
            Ok(Outcome::MetadataTooLarge) => {
                Err(Error::Invalid(format!("the metadata would exceed {MAX_METADATA_BYTES} bytes")))
            }
            Ok(Outcome::Reserved) | Err(_) => Err(Error::Corrupt("a receipt's outcome".into())),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
#[repr(i32)]
pub enum Outcome {
    Done = 0,
    ConditionFailed = 1,
    SourceNotFound = 2,
    BucketExists = 3,
    BucketNotFound = 4,
    BucketNotEmpty = 5,
    /// None yet.
    Reserved = 6,
    SourceBucketNotFound = 7,
    NotFound = 8,
    VersionGone = 9,
    Locked = 10,
    NoRetention = 11,
    MetadataTooLarge = 12,
    RetentionPassed = 13,
    NotKept = 14,
}

/// Keeps a deleted object's version from being used again.
#[derive(Clone, Copy, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Tombstone {
    #[prost(message, required, tag = "1")]
    pub stamp_ms: Stamp,
    #[prost(message, required, tag = "2")]
    pub version: Version,
    /// The latest date of the name's versions. The next may be given an earlier one.
    #[prost(uint64, tag = "3")]
    pub former_ms: u64,
}

impl Tombstone {
    /// The number that the next version of a name with no object will follow. It never falls.
    pub fn last_version(marker: &Option<Bytes>, own: &Option<Bytes>, guard: &Guard) -> Result<u64> {
        Ok(match super::decode_value::<Kept>(marker)? {
            Some(marker) => marker.record.info.version,
            None => super::decode_value::<Self>(own)?.map_or(guard.floor, |it| it.version).0,
        })
    }
}

/// Its upload may never again cause a chunk to be named.
#[derive(Clone, Copy, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Fence {
    #[prost(message, required, tag = "1")]
    pub stamp_ms: Stamp,
    /// The upload's date.
    #[prost(uint64, tag = "3")]
    pub started_ms: u64,
    /// The upload could not commit anyway, and this only lets repair see that.
    #[prost(bool, tag = "2")]
    pub brief: bool,
}

/// The durable prefix of an unfinished upload: its checkpoint.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Progress {
    #[prost(message, required, tag = "1")]
    pub holder: UploadId,
    /// Of its last sign of life.
    #[prost(message, required, tag = "2")]
    pub stamp_ms: Stamp,
    #[prost(uint64, tag = "3")]
    pub size: u64,
    #[prost(fixed64, tag = "4")]
    pub checksum: u64,
    #[prost(fixed64, tag = "5")]
    pub salt: u64,
    #[prost(message, required, tag = "6")]
    pub layout: Layout,
    /// The [generation](Bucket::generation) of the bucket in which it was saved.
    #[prost(uint64, tag = "8")]
    pub generation: u64,
    #[prost(message, optional, boxed, tag = "9")]
    pub live: Option<Box<Live>>,
}

/// A multipart upload. Once it has ended, the record stays only until its parts are cleared.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Multipart {
    #[prost(message, required, tag = "1")]
    pub id: UploadId,
    /// Of the last sign of life of any part.
    #[prost(message, required, tag = "2")]
    pub stamp_ms: Stamp,
    /// How many times a part has been replaced.
    #[prost(uint64, tag = "3")]
    pub replacements: u64,
    #[prost(bool, tag = "4")]
    pub for_put: bool,
    #[prost(message, optional, tag = "5")]
    pub metadata: Option<Metadata>,
    #[prost(message, optional, tag = "6")]
    pub tag: Option<Tag>,
    /// Set when it ends: the parts that became an object, as a bitmap.
    #[prost(bytes = "vec", optional, tag = "7")]
    pub used: Option<Vec<u8>>,
    /// The [generation](Bucket::generation) of the bucket in which it began.
    #[prost(uint64, tag = "9")]
    pub generation: u64,
    /// The stamp of its beginning. One of format 1 has none.
    #[prost(uint64, optional, tag = "10")]
    pub begun_ms: Option<u64>,
    /// The size of the `used` parts that have yet to be cleared.
    #[prost(uint64, tag = "11")]
    pub joined_bytes: u64,
    /// Rises when a part is saved whose number is new.
    #[prost(uint64, tag = "12")]
    pub additions: u64,
    /// What must be true of the object at the completion.
    #[prost(message, optional, tag = "13")]
    pub condition: Option<Condition>,
    /// For the object. Its time counts from `begun_ms`.
    #[prost(message, optional, tag = "14")]
    pub retention: Option<Retention>,
    /// The object's version when the upload began, or 0. One from before format 3 has none.
    #[prost(uint64, optional, tag = "15")]
    pub begun_on: Option<u64>,
}

impl Multipart {
    /// An upload also ends with its bucket (O-69), though its record stays until it expires.
    pub fn is_open(&self, generation: u64) -> bool {
        self.used.is_none() && self.generation == generation
    }
}

/// One part of a multipart upload.
#[derive(Clone, PartialEq, Message)]
pub struct StoredPart {
    #[prost(message, required, tag = "1")]
    pub info: PartInfo,
    #[prost(message, required, tag = "2")]
    pub layout: Layout,
    /// The attempt that committed it.
    #[prost(message, required, tag = "3")]
    pub writer: UploadId,
}

/// Chunks that are probably no longer needed.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct GarbageRecord {
    #[prost(message, required, tag = "1")]
    pub stamp_ms: Stamp,
    #[prost(message, required, tag = "2")]
    pub layout: Layout,
    /// Set for a replaced or deleted version, which can be read for as long as this note lasts.
    #[prost(message, optional, tag = "3")]
    pub info: Option<ObjectInfo>,
    /// For an attempt at a put whose key has a result: the version that it made, or 0. No other
    /// replaced version has the attempt's chunks.
    #[prost(uint64, optional, tag = "5")]
    pub result: Option<u64>,
    /// That key is dated, so the attempt can never commit, and its fence need not last.
    #[prost(bool, tag = "6")]
    pub brief: bool,
    /// One chunk that nothing named when a sweep looked. Its upload may be alive.
    #[prost(bool, tag = "7")]
    pub suspect: bool,
    /// As in [`Record`].
    #[prost(uint64, optional, tag = "8")]
    pub shared: Option<u64>,
    /// A version can be read only in this [generation](Bucket::generation). Format 2 had none.
    #[prost(uint64, optional, tag = "9")]
    pub generation: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Bucket {
    #[prost(message, required, tag = "1")]
    pub id: BucketId,
    #[prost(uint64, tag = "2")]
    pub created_ms: u64,
    /// How many deletes have begun.
    #[prost(uint64, tag = "3")]
    pub closings: u64,
    /// The key of the latest of them, while that is undecided. The record is then *marked*.
    #[prost(message, optional, tag = "4")]
    pub deleter: Option<WriteKey>,
    /// How many deletes have succeeded. It tells a bucket from earlier ones of its name and id.
    #[prost(uint64, tag = "5")]
    pub generation: u64,
    /// Within a generation it can only be set, and only once every range has a state that says so.
    #[prost(bool, tag = "6")]
    pub has_feed: bool,
    /// No write with a bound key found it missing later than this, before it was made (O-74).
    /// It is a plain number, since a [`Stamp`] of zero would be left out, and read as none.
    #[prost(uint64, optional, tag = "7")]
    pub refused_ms: Option<u64>,
    /// The stamp of its delete, if it then had documents, on which a client may act a little longer (O-122).
    #[prost(uint64, optional, tag = "8")]
    pub unpublished_ms: Option<u64>,
}

/// What one range knows of a bucket. Every write reads it.
///
/// A range has none until the bucket's first delete, versioning, added feed or feed entry. Until then
/// the bucket has had only one generation, so a caller's word on whether it has a feed cannot be stale.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct BucketState {
    /// The number of the last delete that the range has heard of: see [`Bucket::closings`].
    #[prost(uint64, tag = "1")]
    pub closings: u64,
    /// That delete is over, and the bucket exists.
    #[prost(bool, tag = "2")]
    pub is_reopened: bool,
    #[prost(bool, tag = "3")]
    pub has_feed: bool,
    /// The number of the oldest entry that the feed has here.
    #[prost(uint64, tag = "4")]
    pub feed_start: u64,
    /// The number that its next entry will have.
    #[prost(uint64, tag = "5")]
    pub feed_end: u64,
    #[prost(message, optional, tag = "6")]
    pub versioning: Option<Versioning>,
    /// Of the settings that `versioning` was copied from.
    #[prost(uint64, tag = "7")]
    pub revision: u64,
    /// Rises after each change of the bucket's expiry rules, and on request. Each absent name's number has it
    /// added (O-108).
    #[prost(uint64, tag = "8")]
    pub expiry_fence: u64,
    /// Of the last undo that has begun in the bucket. It tells that undo which versions are later (O-137).
    #[prost(uint64, tag = "9")]
    pub undo_number: u64,
}

impl BucketState {
    /// `has_feed` is the caller's word, which counts only if there is no record.
    pub fn decode_or_new(value: &Option<Bytes>, guard: &Guard, has_feed: bool) -> Result<Self> {
        let (feed_start, feed_end) = (guard.feed_origin, guard.feed_origin);
        let new = Self { has_feed, feed_start, feed_end, ..Self::default() };
        Ok(super::decode_value(value)?.unwrap_or(new))
    }

    /// Whether a delete has stopped the bucket's writes. Only the root shard knows how it ended.
    pub fn is_closed(&self) -> bool {
        self.closings > 0 && !self.is_reopened
    }

    /// The same, of a record that may be absent.
    pub fn shows_closed(value: &Option<Bytes>) -> Result<bool> {
        Ok(super::decode_value(value)?.as_ref().is_some_and(Self::is_closed))
    }
}

/// The end of a bucket's log of revoked URLs.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct UrlLog {
    /// The number of its last row. That is at least the row's date, so a root that has lost writes uses none again.
    #[prost(uint64, tag = "1")]
    pub last: u64,
    /// How many of the last rows were added while the shard was full.
    #[prost(uint32, tag = "2")]
    pub overdraft: u32,
}

/// One change in a bucket's feed.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct FeedEntry {
    /// Of the commit.
    #[prost(message, required, tag = "1")]
    pub stamp_ms: Stamp,
    #[prost(string, tag = "2")]
    pub name: String,
    #[prost(enumeration = "ChangeKind", tag = "3")]
    pub kind: i32,
    #[prost(message, required, tag = "4")]
    pub version: Version,
    #[prost(uint64, tag = "5")]
    pub size: u64,
    #[prost(uint64, tag = "6")]
    pub modified_ms: u64,
    /// Level 7 ignores this, and never rewrites an entry.
    #[prost(bool, tag = "7")]
    pub in_place: bool,
}

/// A record that is one number, such as the last bucket id or the epoch of the cluster map.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Counter {
    #[prost(uint64, tag = "1")]
    pub value: u64,
}

/// Who has won an election.
#[derive(Clone, PartialEq, Message)]
pub struct LeaderRecord {
    /// For people.
    #[prost(string, tag = "1")]
    pub holder: String,
    /// Tells apart two runs of one holder.
    #[prost(fixed64, tag = "2")]
    pub token: u64,
    /// Changes with each renewal.
    #[prost(uint64, tag = "3")]
    pub beat: u64,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{decode, encode};

    #[test]
    fn a_refusal_at_the_first_moment_is_not_forgotten() {
        let bucket = decode::<Bucket>(&Bytes::from_static(&[1, 0x38, 0])).unwrap();
        assert!(decode::<Bucket>(&encode(&bucket)).unwrap().refused_ms.is_some());
    }
}
