//! The indexes by time, from which expiry reads only what is due.
//!
//! In each range, a bucket has one index for each target and prefix of its expiry rules, and so none
//! if it has no rule. A record is in the one whose prefix is the longest that fits its name.
//!
//! No record is missing from an index that has been filled. But an entry may outlast its record, after
//! a split or a change of the rules, so nothing is deleted on an entry's word alone.

use bytes::Bytes;
use keelhaul_model::cluster::ExpiryTarget;
use keelhaul_model::{BucketId, Stamp};
use prost::Message;

use super::footprint::Birth;
use super::keys::{self, Entry, KeySpan, NAME_OFFSET, Space};
use super::records::Counter;

/// A bucket's indexes in one range. The keeper changes it by compare-and-swap.
#[derive(Clone, PartialEq, Message)]
pub struct IndexList {
    /// Random, and new with each change.
    #[prost(fixed64, tag = "1")]
    pub revision: u64,
    /// The bucket's [tuple](keys::tuple), by which a keeper finds the lists that have lost their rules.
    #[prost(bytes = "bytes", tag = "2")]
    pub bucket: Bytes,
    #[prost(message, repeated, tag = "3")]
    pub indexes: Vec<Index>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Index {
    #[prost(enumeration = "ExpiryTarget", tag = "1")]
    pub target: i32,
    /// Escaped, as names are in positions.
    #[prost(bytes = "bytes", tag = "2")]
    pub prefix: Bytes,
    /// Set while it is being filled: older records with its prefix may be missing from this position on.
    /// If it is retired, it has been emptied up to here.
    #[prost(bytes = "bytes", optional, tag = "3")]
    pub cursor: Option<Bytes>,
    /// The shard was full, so the fill has passed over records, and must begin again when it ends.
    #[prost(bool, tag = "4")]
    pub has_gaps: bool,
    /// Its rule has gone. It gets no more entries, and is dropped when it has been emptied.
    #[prost(bool, tag = "5")]
    pub is_retired: bool,
}

impl Index {
    /// One that has yet to be filled.
    pub fn new(target: ExpiryTarget, prefix: &str) -> Self {
        let prefix = keys::escaped(prefix.as_bytes());
        let (target, prefix, cursor) = (target.into(), prefix.into(), Some(Bytes::new()));
        Self { target, prefix, cursor, ..Self::default() }
    }

    /// What tells it from the bucket's others.
    pub fn id(&self) -> (i32, &Bytes) {
        (self.target, &self.prefix)
    }

    /// Whether every record that suits `other` suits this one too.
    pub fn covers(&self, other: &Self) -> bool {
        self.target == other.target && other.prefix.starts_with(&self.prefix)
    }

    /// Where its records are.
    pub fn space(&self) -> Space {
        space_of(self.target())
    }
}

fn space_of(target: ExpiryTarget) -> Space {
    match target {
        ExpiryTarget::Objects => Space::Object,
        ExpiryTarget::OldVersions | ExpiryTarget::Markers => Space::Kept,
        ExpiryTarget::Uploads => Space::Multipart,
    }
}

/// The keys of the indexes of the range that starts here.
#[derive(Clone, Copy)]
pub struct IndexKeys<'a>(pub &'a [u8]);

impl IndexKeys<'_> {
    pub fn list(self, bucket_id: BucketId) -> Bytes {
        Space::Index.in_range(self.0, &[b"l", &bucket_id.0.to_be_bytes()])
    }

    pub fn lists(self) -> KeySpan {
        KeySpan::of_prefix(Space::Index.in_range(self.0, &[b"l"]))
    }

    /// Oldest first.
    pub fn entries(self, bucket_id: BucketId, index: &Index) -> KeySpan {
        KeySpan::of_prefix(self.in_index(bucket_id, index, [&[], &[]]))
    }

    /// The entry that the record of this key should have, if any. Its value is the date of the birth.
    pub fn entry(self, list: &IndexList, key: &[u8], birth: Birth) -> Option<Entry> {
        let position = key.get(1..)?;
        let (bucket_id, name) = (keys::bucket_id_at(position)?, &position[NAME_OFFSET..]);
        let suits = |it: &&Index| {
            !it.is_retired && it.target == birth.target as i32 && name.starts_with(&it.prefix)
        };
        let index = list.indexes.iter().filter(suits).max_by_key(|it| it.prefix.len())?;
        let key = self.in_index(bucket_id, index, [&birth.stamp_ms.0.to_be_bytes(), position]);
        Some(Entry::new(key, Some(&Counter { value: birth.date_ms })))
    }

    fn in_index(self, bucket_id: BucketId, index: &Index, [stamp, position]: [&[u8]; 2]) -> Bytes {
        let (bucket_id, target) = (&bucket_id.0.to_be_bytes(), &[index.target as u8]);
        let parts: [&[u8]; 7] = [b"e", bucket_id, target, &index.prefix, &[0], stamp, position];
        Space::Index.in_range(self.0, &parts)
    }
}

/// What the key of an entry says.
#[derive(Clone, Copy, Debug)]
pub struct Indexed<'a> {
    pub target: ExpiryTarget,
    pub stamp_ms: Stamp,
    /// The record's, with its suffix.
    pub position: &'a [u8],
}

impl<'a> Indexed<'a> {
    /// None if `key` is no entry's.
    pub fn parse(key: &'a [u8]) -> Option<Self> {
        let past_zero = |bytes: &'a [u8]| bytes.splitn(2, |byte| *byte == 0).nth(1);
        let rest = past_zero(key.strip_prefix(&[Space::Index as u8])?)?.strip_prefix(b"e")?;
        let (&[.., target], rest) = rest.split_first_chunk::<9>()?;
        let (stamp, position) = past_zero(rest)?.split_first_chunk()?;
        let target = ExpiryTarget::try_from(i32::from(target)).ok()?;
        Some(Self { target, stamp_ms: Stamp(u64::from_be_bytes(*stamp)), position })
    }

    pub fn record_key(self) -> Bytes {
        space_of(self.target).key(self.position)
    }
}

/// One step in changing a bucket's indexes. It is declined unless their list has this `revision`.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Reindex {
    #[prost(message, required, tag = "1")]
    pub bucket_id: BucketId,
    /// 0 if there is no list.
    #[prost(fixed64, tag = "2")]
    pub revision: u64,
    /// Replaces the list. One with no index is not stored.
    #[prost(message, optional, tag = "3")]
    pub list: Option<IndexList>,
    /// The keys of entries to remove.
    #[prost(bytes = "bytes", repeated, tag = "4")]
    pub entries: Vec<Bytes>,
    /// The keys of records to index, if they still exist.
    #[prost(bytes = "bytes", repeated, tag = "5")]
    pub records: Vec<Bytes>,
    /// A full shard is to refuse it.
    #[prost(bool, tag = "6")]
    pub needs_room: bool,
}

/// Deletes the records of some entries that its sender has seen to be due.
///
/// They were older than the range's time then, so any record that has been written since has a later
/// stamp than its entry, and is spared. That is why this needs no receipts.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Expire {
    #[prost(message, required, tag = "1")]
    pub bucket_id: BucketId,
    /// As in [`Intent`](super::commands::Intent).
    #[prost(bool, tag = "2")]
    pub has_feed: bool,
    #[prost(bytes = "bytes", repeated, tag = "3")]
    pub entries: Vec<Bytes>,
    /// That of the bucket's state, as of before the sender read the rule. The time for which versions are
    /// kept may have been raised with any other, so the command is then declined.
    #[prost(uint64, tag = "4")]
    pub revision: u64,
    /// These two are as in [`PurgeLimits`](super::commands::PurgeLimits).
    #[prost(uint64, tag = "5")]
    pub brief_ms: u64,
    #[prost(uint64, tag = "6")]
    pub lasting_ms: u64,
    /// The same for the state's `expiry_fence`, as it was before the rules were read.
    #[prost(uint64, tag = "20")]
    pub fence: u64,
}
