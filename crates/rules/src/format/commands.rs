//! What a client can ask a shard to change. Each has a rule in `rules`.

use bytes::Bytes;
use keelhaul_model::chunk::{Chunk, Layout, UploadId};
use keelhaul_model::object::{Condition, Edit, Metadata, Retention, RevokedUrl, Tag};
use keelhaul_model::{BucketId, Epoch, Stamp};
use prost::{Message, Oneof};

pub use super::guard::Claim;
use super::guard::Departure;
use super::index::{Expire, Reindex};
use super::keys::NamePosition;
pub use super::keys::{Entry, KeySpan};
use super::records::{Bucket, CREATE_BUCKET, CREATE_BUCKET_WITH_FEED, Outcome, Progress, Receipt};
use super::terms::Terms;
use super::usage::Count;
pub use super::write_key::WriteKey;
use crate::Result;

#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Command {
    /// The first position of the range that the command is for.
    #[prost(bytes = "bytes", tag = "1")]
    pub range: Bytes,
    /// That range's, by the sender's map. It is 0 for the records that belong to no range.
    #[prost(message, required, tag = "2")]
    pub epoch: Epoch,
    /// The sender's wall clock. It is shown as the time of a change, and can delay a purge.
    #[prost(uint64, tag = "3")]
    pub sent_ms: u64,
    /// In a client's change: its token is good by a map that has all revocations up to this one.
    #[prost(uint64, optional, tag = "43")]
    pub revoked_in: Option<u64>,
    #[prost(
        oneof = "Action",
        tags = "4, 5, 6, 7, 8, 9, 10, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 24, 26, 30, 40, 41, 42, 50, 51"
    )]
    pub action: Option<Action>,
}

#[derive(Clone, PartialEq, Oneof)]
pub enum Action {
    #[prost(message, tag = "4")]
    Write(Write),
    #[prost(message, tag = "5")]
    Swap(Swap),

    #[prost(message, tag = "6")]
    CreateMultipart(CreateMultipart),
    #[prost(message, tag = "7")]
    AbortMultipart(AbortMultipart),

    #[prost(message, tag = "8")]
    CreateBucket(BucketRequest),
    #[prost(message, tag = "9")]
    BeginBucketDelete(BeginBucketDelete),
    #[prost(message, tag = "10")]
    DecideBucketDelete(DecideBucketDelete),
    #[prost(message, tag = "26")]
    NoteRefusal(NoteRefusal),
    #[prost(message, tag = "50")]
    Adopt(Terms),
    #[prost(message, tag = "51")]
    RevokeUrl(RevokeUrl),

    #[prost(message, tag = "13")]
    Suspect(Suspect),
    #[prost(message, tag = "14")]
    Collect(Collect),
    #[prost(message, tag = "30")]
    RenewVersion(RenewVersion),
    #[prost(message, tag = "15")]
    ExpireCheckpoint(ExpireCheckpoint),
    #[prost(message, tag = "16")]
    ExpireMultipart(ExpireMultipart),
    #[prost(message, tag = "17")]
    ClearParts(ClearParts),
    #[prost(message, tag = "18")]
    Purge(Purge),
    #[prost(message, tag = "24")]
    TrimFeed(TrimFeed),

    #[prost(message, tag = "40")]
    Count(Count),
    #[prost(message, tag = "41")]
    Reindex(Reindex),
    #[prost(message, tag = "42")]
    Expire(Expire),

    /// Starts to log the changes to the positions that are to move.
    #[prost(message, tag = "19")]
    BeginMove(Departure),
    /// Makes writers wait for the move with this epoch.
    #[prost(uint64, tag = "20")]
    Freeze(u64),
    /// Ends this freeze.
    #[prost(message, tag = "21")]
    Thaw(Departure),
    #[prost(message, tag = "22")]
    Release(Release),
    // Tags 11, 12, 23, 25, 31, 32, 39 and 44 were other commands, and are not to be used again.
}

impl Action {
    /// Whether, if it is sent for a client, it begins or makes a change. The rest only finish what has
    /// been committed, or tell others that the client has gone.
    pub fn needs_a_good_token(&self) -> bool {
        match self {
            Self::Write(Write { step: Some(WriteStep::Checkpoint(next)), .. }) => {
                next.live.as_ref().is_none_or(|live| live.interruption.is_none())
            }
            Self::Write(_) | Self::CreateMultipart(_) | Self::AbortMultipart(_) => true,
            Self::Swap(_) | Self::CreateBucket(_) | Self::BeginBucketDelete(_) => true,
            Self::RevokeUrl(_) | Self::NoteRefusal(_) => true,
            _ => false,
        }
    }
}

/// Notes the time at which a write has found no bucket, unless there is one by now (O-74).
#[derive(Clone, PartialEq, Message)]
pub struct NoteRefusal {
    /// The tuple of its tenant and its name.
    #[prost(bytes = "bytes", tag = "1")]
    pub bucket: Bytes,
    #[prost(string, tag = "2")]
    pub object: String,
    #[prost(message, required, tag = "3")]
    pub key: WriteKey,
}

/// Adds a row to a bucket's log of revoked URLs.
#[derive(Clone, PartialEq, Message)]
pub struct RevokeUrl {
    /// The tuple of its tenant and its name.
    #[prost(bytes = "bytes", tag = "1")]
    pub bucket: Bytes,
    #[prost(message, required, tag = "2")]
    pub url: RevokedUrl,
    /// Earlier rows, which are no longer needed.
    #[prost(message, repeated, tag = "3")]
    pub expired: Vec<Entry>,
}

/// One step of a put, a copy, a delete, a part or a completion.
#[derive(Clone, PartialEq, Message)]
pub struct Write {
    #[prost(message, required, tag = "1")]
    pub intent: Intent,
    #[prost(oneof = "WriteStep", tags = "2, 3, 4, 5, 6, 7, 8, 9, 11, 12, 13, 19")]
    pub step: Option<WriteStep>,
    /// A gateway sets it in the steps that name chunks.
    #[prost(message, optional, tag = "10")]
    pub claim: Option<Claim>,
}

/// What all the steps of one attempt at a write have in common.
#[derive(Clone, PartialEq, Message)]
pub struct Intent {
    #[prost(message, required, tag = "1")]
    pub position: NamePosition,
    #[prost(message, required, tag = "2")]
    pub key: WriteKey,
    /// The digest of the operation, its conditions and its metadata.
    #[prost(fixed64, tag = "3")]
    pub request: u64,
    #[prost(message, optional, tag = "4")]
    pub condition: Option<Condition>,
    /// See the client's `WriteRequest::based_on`.
    #[prost(uint64, optional, tag = "5")]
    pub based_on: Option<u64>,
    /// None for a delete.
    #[prost(message, optional, tag = "6")]
    pub upload: Option<UploadId>,
    /// Set if the body is a part of a multipart upload.
    #[prost(message, optional, tag = "7")]
    pub part: Option<PartNumber>,
    /// Whether the bucket had a feed when the sender looked it up.
    #[prost(bool, tag = "8")]
    pub has_feed: bool,
    #[prost(message, optional, boxed, tag = "9")]
    pub retention: Option<Box<Retention>>,
    /// For the version that it makes (O-139). It is no part of the request.
    #[prost(fixed64, tag = "15")]
    pub alias: u64,
}

impl Intent {
    /// See [`Receipt::terms`].
    pub fn terms(&self) -> u64 {
        self.retention.as_ref().map_or(0, |it| it.until_ms)
    }

    /// What this write is told, if its key has `receipt`.
    pub fn answer(&self, receipt: Receipt) -> Result<Receipt> {
        receipt.answer_on(self.request, self.terms())
    }
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct PartNumber {
    #[prost(message, required, tag = "1")]
    pub multipart: UploadId,
    #[prost(uint32, tag = "2")]
    pub number: u32,
}

/// The first six give the key its result. The client's `Write` describes each.
#[derive(Clone, PartialEq, Oneof)]
pub enum WriteStep {
    #[prost(message, tag = "2")]
    Store(Box<Content>),
    #[prost(message, tag = "3")]
    Delete(()),
    /// A delete that leaves a marker even where there is no object.
    #[prost(message, tag = "11")]
    DeleteAndMark(()),
    #[prost(message, tag = "12")]
    Set(Box<Edit>),
    /// A set that fails if the version which it replaces would be kept.
    #[prost(message, tag = "19")]
    SetWithoutGrowth(Box<Edit>),
    #[prost(message, tag = "13")]
    RemoveVersion(Removal),
    #[prost(enumeration = "Outcome", tag = "4")]
    Refuse(i32),
    #[prost(message, tag = "5")]
    Lookup(()),
    #[prost(message, tag = "6")]
    Reserve(()),
    #[prost(message, tag = "7")]
    Resume(()),
    #[prost(message, tag = "8")]
    StartOver(()),
    #[prost(message, tag = "9")]
    Checkpoint(Progress),
}

impl WriteStep {
    pub fn set(edit: Edit, may_grow: bool) -> Self {
        if may_grow { Self::Set(Box::new(edit)) } else { Self::SetWithoutGrowth(Box::new(edit)) }
    }
}

/// A rule cannot scan, so the sender says what it has seen of the name's versions.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Removal {
    /// Of the version to remove.
    #[prost(uint64, tag = "1")]
    pub id: u64,
    /// The `version` of the name's object or delete marker. While that stays, nothing more is kept.
    #[prost(uint64, tag = "2")]
    pub latest: u64,
    /// The id of the newest version or marker besides that.
    #[prost(uint64, optional, tag = "3")]
    pub next: Option<u64>,
}

/// What an object or a part is to hold.
#[derive(Clone, PartialEq, Message)]
pub struct Content {
    #[prost(uint64, tag = "1")]
    pub size: u64,
    #[prost(fixed64, tag = "2")]
    pub checksum: u64,
    #[prost(message, required, tag = "3")]
    pub layout: Layout,
    #[prost(message, optional, tag = "4")]
    pub metadata: Option<Metadata>,
    #[prost(message, optional, tag = "5")]
    pub tag: Option<Tag>,
    /// Set if the layout joins the parts of a multipart upload, which then ends.
    #[prost(message, optional, tag = "6")]
    pub completes: Option<Completion>,
    /// As in [`Receipt`].
    #[prost(uint64, tag = "7")]
    pub copied_from: u64,
}

/// What a completion knows of its multipart upload.
#[derive(Clone, PartialEq, Message)]
pub struct Completion {
    #[prost(message, required, tag = "1")]
    pub id: UploadId,
    /// The upload's count, as of before the parts were read.
    #[prost(uint64, tag = "2")]
    pub replacements: u64,
    /// The parts that become the object, as a bitmap.
    #[prost(bytes = "vec", tag = "3")]
    pub used: Vec<u8>,
    /// Like `replacements`, if no part may be left out.
    #[prost(uint64, optional, tag = "4")]
    pub additions: Option<u64>,
}

/// A compare-and-swap, for rare work. It pays no heed to who owns its keys.
#[derive(Clone, PartialEq, Message)]
pub struct Swap {
    /// Nothing happens unless each of these keys has its value.
    #[prost(message, repeated, tag = "1")]
    pub checks: Vec<Entry>,
    #[prost(message, repeated, tag = "2")]
    pub writes: Vec<Entry>,
    /// Files to ingest, which another shard exported.
    #[prost(bytes = "bytes", repeated, tag = "3")]
    pub files: Vec<Bytes>,
    /// Runs of keys to remove.
    #[prost(message, repeated, tag = "4")]
    pub removals: Vec<KeySpan>,
    /// It is a tenant's, and makes the store larger, so a full shard refuses it.
    #[prost(bool, tag = "5")]
    pub needs_room: bool,
}

/// One entry of a move's log: what one command did to the keys that are moving.
#[derive(Clone, PartialEq, Message)]
pub struct Changes {
    #[prost(message, repeated, tag = "1")]
    pub writes: Vec<Entry>,
}

/// Begins a multipart upload, or finds the one that `key` began.
#[derive(Clone, PartialEq, Message)]
pub struct CreateMultipart {
    #[prost(message, required, tag = "1")]
    pub position: NamePosition,
    /// The key of this creation.
    #[prost(message, required, tag = "2")]
    pub key: WriteKey,
    /// If the upload stands in for a put, that put's key, which the completion will use.
    #[prost(message, optional, tag = "3")]
    pub put_key: Option<WriteKey>,
    /// The digest of the metadata and the tag.
    #[prost(fixed64, tag = "4")]
    pub request: u64,
    /// The id for the upload, if it is new. With none, a new one is declined.
    #[prost(message, optional, tag = "5")]
    pub fresh: Option<UploadId>,
    #[prost(message, optional, tag = "6")]
    pub metadata: Option<Metadata>,
    #[prost(message, optional, tag = "7")]
    pub tag: Option<Tag>,
    #[prost(message, optional, tag = "8")]
    pub condition: Option<Condition>,
    #[prost(message, optional, tag = "9")]
    pub retention: Option<Retention>,
    /// The digest of the condition and the retention's date.
    #[prost(fixed64, tag = "10")]
    pub terms: u64,
}

/// Ends a multipart upload with no object.
#[derive(Clone, PartialEq, Message)]
pub struct AbortMultipart {
    #[prost(message, required, tag = "1")]
    pub position: NamePosition,
    #[prost(message, required, tag = "2")]
    pub key: WriteKey,
    #[prost(message, required, tag = "3")]
    pub id: UploadId,
}

/// A request to make or to delete a bucket.
#[derive(Clone, PartialEq, Message)]
pub struct BucketRequest {
    /// The tenant and the bucket's name, as a [tuple](super::keys::tuple).
    #[prost(bytes = "bytes", tag = "1")]
    pub name: Bytes,
    #[prost(message, required, tag = "2")]
    pub key: WriteKey,
    /// The bucket is to be made with a feed.
    #[prost(bool, tag = "3")]
    pub has_feed: bool,
    /// The documents and the pending versioning with which it is to be made.
    #[prost(message, optional, boxed, tag = "4")]
    pub settings: Option<Box<keelhaul_model::object::BucketSettings>>,
    /// The [depth](super::placement) of its stems, if its maker has chosen one.
    #[prost(uint32, optional, tag = "5")]
    pub together: Option<u32>,
}

impl BucketRequest {
    /// What the receipt of a creation has in place of a digest.
    pub fn creation(&self) -> u64 {
        let kind = if self.has_feed { CREATE_BUCKET_WITH_FEED } else { CREATE_BUCKET };
        let settings = self.settings.as_ref().map(|it| it.encode_to_vec());
        let together = self.together.map_or(0, |it| u64::from(it).saturating_add(1) << 16);
        (kind | settings.map_or(0, |it| u64::from(keelhaul_model::checksum::crc32c(&it)) << 32))
            ^ together
    }
}

/// Marks a bucket as being deleted, or gives the delete its result at once.
#[derive(Clone, PartialEq, Message)]
pub struct BeginBucketDelete {
    #[prost(message, required, tag = "1")]
    pub request: BucketRequest,
    /// The id of the bucket that the sender has listed, if it has.
    #[prost(uint64, optional, tag = "2")]
    pub examined: Option<u64>,
    #[prost(bool, tag = "3")]
    pub was_empty: bool,
}

/// Removes or unmarks a bucket that has been closed in every range, and then listed.
#[derive(Clone, PartialEq, Message)]
pub struct DecideBucketDelete {
    /// As in [`BucketRequest`].
    #[prost(bytes = "bytes", tag = "1")]
    pub name: Bytes,
    #[prost(message, required, tag = "2")]
    pub marked: Bucket,
    #[prost(bool, tag = "3")]
    pub was_empty: bool,
}

/// Gives a chunk that seems to be an orphan a garbage note, unless it has one.
#[derive(Clone, PartialEq, Message)]
pub struct Suspect {
    #[prost(message, required, tag = "1")]
    pub position: NamePosition,
    #[prost(message, required, tag = "2")]
    pub chunk: Chunk,
}

/// Has a replaced or deleted version count as just replaced, if it has not been collected.
#[derive(Clone, PartialEq, Message)]
pub struct RenewVersion {
    #[prost(message, required, tag = "1")]
    pub position: NamePosition,
    #[prost(uint64, tag = "2")]
    pub version: u64,
}

/// Fences uploads of one name, and removes garbage notes.
#[derive(Clone, PartialEq, Message)]
pub struct Collect {
    #[prost(message, required, tag = "1")]
    pub position: NamePosition,
    #[prost(message, repeated, tag = "2")]
    pub uploads: Vec<UploadId>,
    /// See [`Fence::brief`](super::records::Fence::brief).
    #[prost(bool, tag = "3")]
    pub brief: bool,
    /// The notes' keys. They may be of any name in the range.
    #[prost(bytes = "bytes", repeated, tag = "4")]
    pub notes: Vec<Bytes>,
    /// The same, of notes that have a shared layout. Only these are read.
    #[prost(bytes = "bytes", repeated, tag = "5")]
    pub sharing_notes: Vec<Bytes>,
}

/// Turns a checkpoint into a garbage note, if it still has this holder and this stamp.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct ExpireCheckpoint {
    #[prost(message, required, tag = "1")]
    pub position: NamePosition,
    /// Of the idempotency key.
    #[prost(bytes = "bytes", tag = "2")]
    pub digest: Bytes,
    #[prost(message, required, tag = "3")]
    pub holder: UploadId,
    #[prost(message, required, tag = "4")]
    pub stamp_ms: Stamp,
}

/// Ends a multipart upload, if it still has this stamp.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct ExpireMultipart {
    #[prost(message, required, tag = "1")]
    pub position: NamePosition,
    #[prost(message, required, tag = "2")]
    pub id: UploadId,
    #[prost(message, required, tag = "3")]
    pub stamp_ms: Stamp,
}

/// Removes some parts of an upload that has ended, and notes the unused ones as garbage.
#[derive(Clone, PartialEq, Message)]
pub struct ClearParts {
    #[prost(message, required, tag = "1")]
    pub position: NamePosition,
    #[prost(message, required, tag = "2")]
    pub id: UploadId,
    #[prost(uint32, repeated, tag = "3")]
    pub numbers: Vec<u32>,
    /// There are no others, so the upload's record goes too.
    #[prost(bool, tag = "4")]
    pub is_last: bool,
}

/// Removes those of some receipts, tombstones and fences that are due.
#[derive(Clone, PartialEq, Message)]
pub struct Purge {
    #[prost(message, required, tag = "1")]
    pub limits: PurgeLimits,
    /// A record that can never change comes with its value, which spares the shard a read.
    #[prost(message, repeated, tag = "2")]
    pub rows: Vec<Entry>,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct PurgeLimits {
    /// See the client's `Retention::brief`.
    #[prost(uint64, tag = "1")]
    pub brief_ms: u64,
    /// See the client's `Retention::lasting`.
    #[prost(uint64, tag = "2")]
    pub lasting_ms: u64,
    /// The date of the oldest upload in the range that holds a checkpoint.
    #[prost(uint64, optional, tag = "3")]
    pub oldest_upload_ms: Option<u64>,
    /// How long the results of chosen keys are kept, unless that is for ever.
    #[prost(uint64, optional, tag = "4")]
    pub chosen_ms: Option<u64>,
}

/// Removes the oldest entries of a bucket's feed in this range. Its sender has seen that they are due.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct TrimFeed {
    #[prost(message, required, tag = "1")]
    pub bucket_id: BucketId,
    #[prost(uint64, repeated, tag = "2")]
    pub numbers: Vec<u64>,
}

/// Gives the departing positions up, if the destination has every entry of the move's log.
#[derive(Clone, Copy, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Release {
    /// The move's.
    #[prost(message, required, tag = "1")]
    pub epoch: Epoch,
    /// How many entries the destination has.
    #[prost(uint64, tag = "2")]
    pub delivered: u64,
}
