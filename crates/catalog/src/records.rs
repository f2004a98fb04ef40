//! The stored records: a format byte, then protobuf. Engines see only bytes.

use std::any::Any;

use bytes::Bytes;
use keelhaul_model::chunk::{Layout, UploadId};
use keelhaul_model::object::{Condition, Metadata, ObjectInfo, PartInfo, Tag};
use prost::{Enumeration, Message};

use crate::{Error, Result};

const FIRST_FORMAT: u8 = 1;
/// Only a guard has a later one: the second once it has a long horizon or a tick, and the third once
/// it has a horizon for fences. Everything in a range checks its guard, so that stops the programs
/// which do not know of these, and nothing stops them sooner.
const FORMAT: u8 = 3;

pub(crate) fn encode(record: &(impl Message + 'static)) -> Bytes {
    let format = match (record as &dyn Any).downcast_ref::<Guard>() {
        Some(guard) if guard.fence_horizon_ms > 0 => FORMAT,
        Some(guard) if guard.long_horizon_ms.is_some() || guard.tick > 0 => 2,
        _ => FIRST_FORMAT,
    };
    let mut bytes = Vec::with_capacity(1 + record.encoded_len());
    bytes.push(format);
    record.encode_raw(&mut bytes);
    bytes.into()
}

pub(crate) fn decode<T: Message + Default>(bytes: &[u8]) -> Result<T> {
    match bytes {
        [FIRST_FORMAT..=FORMAT, body @ ..] => {
            T::decode(body).map_err(|error| Error::Corrupt(error.to_string()))
        }
        [format, ..] if *format > FORMAT => {
            Err(Error::Corrupt(format!("it has format {format}, which is newer than this program")))
        }
        _ => Err(Error::Corrupt("it has no format".into())),
    }
}

/// What every read and commit in a range checks.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Guard {
    /// Equals the map's epoch for the range only while this shard owns it. A shard that gives a
    /// range away must change its guard, not remove it: a slow creator would write it again.
    #[prost(uint64, tag = "1")]
    pub(crate) epoch: u64,
    /// Receipts stamped before this may be gone, so older dated keys are refused.
    #[prost(uint64, tag = "2")]
    pub(crate) horizon_ms: u64,
    /// No purged tombstone had a higher version.
    #[prost(uint64, tag = "3")]
    pub(crate) floor: u64,
    /// Set while part of the range is on its way to another shard.
    #[prost(message, optional, tag = "4")]
    pub(crate) departure: Option<Departure>,
    /// See [`Self::long_horizon`].
    #[prost(uint64, optional, tag = "5")]
    pub(crate) long_horizon_ms: Option<u64>,
    /// Counts the time that the range's records have waited. See [`crate::ticks`].
    #[prost(uint64, tag = "6")]
    pub(crate) tick: u64,
    /// Fences of uploads that began before this may be gone, so all those uploads are refused.
    #[prost(uint64, tag = "7")]
    pub(crate) fence_horizon_ms: u64,
}

impl Guard {
    /// Before this, even the receipts and fences that are not brief may be gone, so older uploads
    /// are refused. It is never after `horizon_ms`.
    pub(crate) fn long_horizon(&self) -> u64 {
        self.long_horizon_ms.unwrap_or(self.horizon_ms)
    }

    /// How far the count has gone since a record copied it.
    pub(crate) fn ticks_since(&self, tick: u64) -> u64 {
        self.tick.saturating_sub(tick)
    }

    /// Whether a purge could have taken this receipt already.
    pub(crate) fn covers(&self, receipt: &Receipt) -> bool {
        receipt.stamp_ms < if receipt.brief { self.horizon_ms } else { self.long_horizon() }
    }
}

/// What a move asks of a range's writers.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Departure {
    /// They log their changes from this position on.
    #[prost(bytes = "vec", tag = "1")]
    pub(crate) start: Vec<u8>,
    /// They wait.
    #[prost(bool, tag = "2")]
    pub(crate) frozen: bool,
    /// Tells one freeze from the next.
    #[prost(uint32, tag = "3")]
    pub(crate) freezes: u32,
}

/// The keys of a departing range that one transaction changed.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Changes {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    pub(crate) keys: Vec<Bytes>,
}

/// How far a move has come, on its destination. It stays for ever, to stop movers that wake late.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Arrival {
    /// Rises with every write of moved records.
    #[prost(uint64, tag = "1")]
    pub(crate) deliveries: u64,
    /// The source's key from which to go on copying.
    #[prost(bytes = "vec", tag = "2")]
    pub(crate) next: Vec<u8>,
    /// Only what the log names is still to come.
    #[prost(bool, tag = "3")]
    pub(crate) copied: bool,
    /// The range is this shard's.
    #[prost(bool, tag = "4")]
    pub(crate) active: bool,
}

/// The source of a move still has copies of what it gave up, or the log of one that was called off.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Leftovers {
    /// The key from which to go on deleting.
    #[prost(bytes = "vec", tag = "1")]
    pub(crate) next: Vec<u8>,
}

/// A live object, with what its write's [`Receipt`] needs beyond `info`.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Record {
    #[prost(message, required, tag = "1")]
    pub(crate) info: ObjectInfo,
    #[prost(message, required, tag = "2")]
    pub(crate) layout: Layout,
    /// The digest of the idempotency key.
    #[prost(bytes = "vec", tag = "3")]
    pub(crate) key: Vec<u8>,
    #[prost(fixed64, tag = "4")]
    pub(crate) request: u64,
    /// How far the receipt's stamp is after `info.modified_ms`. Zero unless clocks disagree.
    #[prost(uint64, tag = "5")]
    pub(crate) stamp_lead_ms: u64,
    #[prost(bool, tag = "6")]
    pub(crate) brief: bool,
}

impl Record {
    pub(crate) fn receipt(&self) -> Receipt {
        Receipt {
            stamp_ms: self.info.modified_ms.saturating_add(self.stamp_lead_ms),
            request: self.request,
            outcome: Outcome::Done.into(),
            version: self.info.version,
            size: self.info.size,
            checksum: self.info.checksum,
            modified_ms: self.info.modified_ms,
            brief: self.brief,
        }
    }
}

/// What became of the write that had some idempotency key.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Receipt {
    /// The latest of the key's time, the upload's and the commit's.
    #[prost(uint64, tag = "1")]
    pub(crate) stamp_ms: u64,
    /// The digest of the operation, its conditions and its metadata.
    #[prost(fixed64, tag = "2")]
    pub(crate) request: u64,
    #[prost(enumeration = "Outcome", tag = "3")]
    pub(crate) outcome: i32,
    /// The version written or deleted; 0 for none.
    #[prost(uint64, tag = "4")]
    pub(crate) version: u64,
    #[prost(uint64, tag = "5")]
    pub(crate) size: u64,
    #[prost(fixed64, tag = "6")]
    pub(crate) checksum: u64,
    #[prost(uint64, tag = "7")]
    pub(crate) modified_ms: u64,
    /// Its key is dated, and so can be refused once this is gone. That may then be soon.
    #[prost(bool, tag = "8")]
    pub(crate) brief: bool,
}

impl Receipt {
    /// Holds the place of a key's receipt, and so proves that none has been purged. A write that
    /// takes long needs that proof, as the horizon may pass its key.
    pub(crate) fn reservation(stamp_ms: u64) -> Self {
        Self { stamp_ms, outcome: Outcome::Reserved.into(), ..Self::default() }
    }

    pub(crate) fn is_reservation(&self) -> bool {
        self.outcome() == Outcome::Reserved
    }

    /// The answer that a request with this digest gets, the first time and ever after.
    pub(crate) fn answer(self, request: u64) -> Result<Self> {
        if self.request != request {
            return Err(Error::KeyReused);
        }
        match Outcome::try_from(self.outcome) {
            Ok(Outcome::Done) => Ok(self),
            Ok(Outcome::ConditionFailed) => Err(Error::ConditionFailed),
            Ok(Outcome::SourceNotFound) => Err(Error::SourceNotFound),
            Ok(Outcome::BucketExists) => Err(Error::BucketExists),
            Ok(Outcome::BucketNotFound) => Err(Error::BucketNotFound),
            Ok(Outcome::BucketNotEmpty) => Err(Error::BucketNotEmpty),
            Ok(Outcome::Reserved) | Err(_) => Err(Error::Corrupt("a receipt's outcome".into())),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
#[repr(i32)]
pub(crate) enum Outcome {
    Done = 0,
    ConditionFailed = 1,
    SourceNotFound = 2,
    BucketExists = 3,
    BucketNotFound = 4,
    BucketNotEmpty = 5,
    /// None yet.
    Reserved = 6,
}

/// Keeps a deleted object's version from being used again.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Tombstone {
    #[prost(uint64, tag = "1")]
    pub(crate) stamp_ms: u64,
    #[prost(uint64, tag = "2")]
    pub(crate) version: u64,
}

/// Its upload may never again cause a chunk to be named.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Fence {
    /// When the upload started.
    #[prost(uint64, tag = "1")]
    pub(crate) stamp_ms: u64,
    /// The upload could not commit anyway, and this only lets repair see that.
    #[prost(bool, tag = "2")]
    pub(crate) brief: bool,
}

/// The durable prefix of an unfinished upload. Whoever removes it or takes it over fences its
/// holder in the same transaction, so an attempt that is not fenced still has all it inherited.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Progress {
    #[prost(message, required, tag = "1")]
    pub(crate) holder: UploadId,
    #[prost(uint64, tag = "2")]
    pub(crate) updated_ms: u64,
    #[prost(uint64, tag = "3")]
    pub(crate) size: u64,
    #[prost(fixed64, tag = "4")]
    pub(crate) checksum: u64,
    #[prost(fixed64, tag = "5")]
    pub(crate) salt: u64,
    #[prost(message, required, tag = "6")]
    pub(crate) layout: Layout,
    /// The guard's, at `updated_ms`.
    #[prost(uint64, tag = "7")]
    pub(crate) tick: u64,
    /// The [generation](Bucket::generation) of the bucket in which it was saved.
    #[prost(uint64, tag = "8")]
    pub(crate) generation: u64,
}

/// Writes to a hot name that any process may commit.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Offer {
    #[prost(uint64, tag = "1")]
    pub(crate) made_ms: u64,
    #[prost(message, repeated, tag = "2")]
    pub(crate) writes: Vec<OfferedWrite>,
}

/// An [`Intent`](crate::intent::Intent), and what it changes.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct OfferedWrite {
    #[prost(uint64, tag = "1")]
    pub(crate) bucket_id: u64,
    #[prost(bytes = "vec", tag = "2")]
    pub(crate) key: Vec<u8>,
    #[prost(uint64, tag = "3")]
    pub(crate) issued_ms: u64,
    #[prost(fixed64, tag = "4")]
    pub(crate) request: u64,
    #[prost(message, optional, tag = "5")]
    pub(crate) condition: Option<Condition>,
    #[prost(message, optional, tag = "6")]
    pub(crate) upload: Option<UploadId>,
    #[prost(bool, tag = "7")]
    pub(crate) same_body: bool,
    /// None for a delete.
    #[prost(message, optional, tag = "8")]
    pub(crate) body: Option<OfferedBody>,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct OfferedBody {
    #[prost(uint64, tag = "1")]
    pub(crate) size: u64,
    #[prost(fixed64, tag = "2")]
    pub(crate) checksum: u64,
    #[prost(message, required, tag = "3")]
    pub(crate) layout: Layout,
    #[prost(message, optional, tag = "4")]
    pub(crate) metadata: Option<Metadata>,
    #[prost(message, optional, tag = "5")]
    pub(crate) tag: Option<Tag>,
}

/// A multipart upload. Once it has ended, the record stays only until its parts are cleared.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Multipart {
    #[prost(message, required, tag = "1")]
    pub(crate) id: UploadId,
    /// When a part last made progress, roughly.
    #[prost(uint64, tag = "2")]
    pub(crate) active_ms: u64,
    /// How many times a part has been replaced.
    #[prost(uint64, tag = "3")]
    pub(crate) replacements: u64,
    #[prost(bool, tag = "4")]
    pub(crate) for_put: bool,
    #[prost(message, optional, tag = "5")]
    pub(crate) metadata: Option<Metadata>,
    #[prost(message, optional, tag = "6")]
    pub(crate) tag: Option<Tag>,
    /// Set when it ends: the parts that became an object, as a bitmap.
    #[prost(bytes = "vec", optional, tag = "7")]
    pub(crate) used: Option<Vec<u8>>,
    /// The guard's, at `active_ms`.
    #[prost(uint64, tag = "8")]
    pub(crate) tick: u64,
    /// The [generation](Bucket::generation) of the bucket in which it began.
    #[prost(uint64, tag = "9")]
    pub(crate) generation: u64,
}

/// One part of a multipart upload.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct StoredPart {
    #[prost(message, required, tag = "1")]
    pub(crate) info: PartInfo,
    #[prost(message, required, tag = "2")]
    pub(crate) layout: Layout,
    /// The attempt that committed it.
    #[prost(message, required, tag = "3")]
    pub(crate) writer: UploadId,
}

/// Chunks that are probably no longer needed.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Discard {
    #[prost(uint64, tag = "1")]
    pub(crate) since_ms: u64,
    #[prost(message, required, tag = "2")]
    pub(crate) layout: Layout,
    /// Set for a replaced or deleted version, which can be read for as long as this note lasts.
    #[prost(message, optional, tag = "3")]
    pub(crate) info: Option<ObjectInfo>,
    /// For a version or a suspect: the guard's, when the note was made.
    #[prost(uint64, tag = "4")]
    pub(crate) tick: u64,
    /// For an attempt at a put whose key has a result: the version that it made, or 0. No other
    /// replaced version has the attempt's chunks.
    #[prost(uint64, optional, tag = "5")]
    pub(crate) result: Option<u64>,
    /// That key is dated, so the attempt can never commit, and its fence need not last.
    #[prost(bool, tag = "6")]
    pub(crate) brief: bool,
    /// One chunk that nothing named when a sweep looked. Its upload may be alive.
    #[prost(bool, tag = "7")]
    pub(crate) suspect: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Bucket {
    #[prost(uint64, tag = "1")]
    pub(crate) id: u64,
    #[prost(uint64, tag = "2")]
    pub(crate) created_ms: u64,
    /// How many deletes have begun.
    #[prost(uint64, tag = "3")]
    pub(crate) closings: u64,
    /// Set while the latest of them is undecided.
    #[prost(message, optional, tag = "4")]
    pub(crate) deleter: Option<Deleter>,
    /// How many deletes have succeeded. It tells a bucket from earlier ones of its name and id.
    #[prost(uint64, tag = "5")]
    pub(crate) generation: u64,
}

/// What anyone needs to finish a bucket's delete and write its receipt.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Deleter {
    #[prost(bytes = "vec", tag = "1")]
    pub(crate) key: Vec<u8>,
    #[prost(uint64, tag = "2")]
    pub(crate) issued_ms: u64,
}

/// Stops writes to one bucket in one range. It stays for ever once the bucket is gone.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Closure {
    /// Which of the bucket's [`closings`](Bucket::closings) made it.
    #[prost(uint64, tag = "1")]
    pub(crate) closing: u64,
}

/// The last bucket id, the epoch of the cluster map or of the last move to a shard, or a range's
/// copy of a bucket's [generation](Bucket::generation).
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Counter {
    #[prost(uint64, tag = "1")]
    pub(crate) value: u64,
}

/// Who holds an office.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Tenure {
    /// For people.
    #[prost(string, tag = "1")]
    pub(crate) holder: String,
    /// Tells apart two runs of one holder.
    #[prost(fixed64, tag = "2")]
    pub(crate) token: u64,
    /// Changes with each renewal.
    #[prost(uint64, tag = "3")]
    pub(crate) beat: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_of_a_newer_format_is_refused() {
        let mut stored = encode(&Counter { value: 7 }).to_vec();
        stored[0] = FORMAT + 1;
        let error = decode::<Counter>(&stored).unwrap_err().to_string();
        assert!(error.contains("format 4, which is newer"), "{error}");
    }
}
