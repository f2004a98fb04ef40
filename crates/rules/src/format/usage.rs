//! How each range counts what its buckets hold.
//!
//! A range has a [`Tally`] for each bucket, to which its commits add what they change. Only the sum
//! of a bucket's tallies means anything. So a split needs no recount: the lower half keeps the
//! tallies, and those of the upper half begin at zero, and go below it as older objects are deleted.

use std::collections::BTreeMap;

use bytes::Bytes;
use keelhaul_model::BucketId;
use keelhaul_model::object::Usage;
use prost::Message;

use super::keys::{Entry, KeySpan, Space};

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Tally {
    #[prost(message, required, tag = "1")]
    pub usage: Usage,
    /// The stamp of its latest change, under which it is [listed](TallyKeys::change).
    #[prost(uint64, tag = "2")]
    pub changed_ms: u64,
}

/// The keys of the tallies of the range that starts here.
#[derive(Clone, Copy)]
pub struct TallyKeys<'a>(pub &'a [u8]);

impl TallyKeys<'_> {
    pub fn tally(self, bucket_id: BucketId) -> Bytes {
        Space::Tally.in_range(self.0, &[b"t", &bucket_id.0.to_be_bytes()])
    }

    /// Each tally has one such key, so that a reader finds those that have changed since it last looked.
    pub fn change(self, changed_ms: u64, bucket_id: BucketId) -> Bytes {
        Space::Tally
            .in_range(self.0, &[b"c", &changed_ms.to_be_bytes(), &bucket_id.0.to_be_bytes()])
    }

    pub fn changes_from(self, changed_ms: u64) -> KeySpan {
        let [start, end] = [changed_ms, u64::MAX].map(|it| self.change(it, BucketId(0)));
        KeySpan { start, end }
    }

    /// The bucket that either kind of key is of.
    pub fn bucket_of(key: &[u8]) -> Option<BucketId> {
        key.last_chunk().map(|id| BucketId(u64::from_be_bytes(*id)))
    }

    /// The rows of a tally that is loaded into a new range.
    pub fn first_rows(self, bucket_id: BucketId, usage: Usage) -> [Entry; 2] {
        [
            Entry::new(self.change(0, bucket_id), Some(&())),
            Entry::new(self.tally(bucket_id), Some(&Tally { usage, changed_ms: 0 })),
        ]
    }
}

/// How far the records have been counted that a range had before it kept tallies.
///
/// Those before `from` have been, so commits count their changes. Those from `until` on have not, so
/// commits pass them over. The *window* between is counted next, by a read, and commits to it go on
/// meanwhile. They add up in `drift`, which that read gets too, so what it missed is known.
#[derive(Clone, PartialEq, Message)]
pub struct Census {
    /// Tells each window from the next.
    #[prost(uint64, tag = "1")]
    pub window: u64,
    #[prost(bytes = "vec", tag = "2")]
    pub from: Vec<u8>,
    #[prost(bytes = "vec", tag = "3")]
    pub until: Vec<u8>,
    #[prost(message, required, tag = "4")]
    pub drift: Sums,
}

impl Census {
    /// The space that the window is in, unless all have been counted.
    pub fn space(&self) -> Option<Space> {
        let letter = self.from.first().copied().unwrap_or_default();
        Space::COUNTED.into_iter().find(|&space| space as u8 >= letter)
    }
}

/// Usage by bucket id.
#[derive(Clone, PartialEq, Message)]
pub struct Sums(#[prost(btree_map = "uint64, message", tag = "1")] BTreeMap<u64, Usage>);

impl Sums {
    pub fn add(&mut self, bucket_id: BucketId, usage: Usage) {
        *self.0.entry(bucket_id.0).or_default() += usage;
    }

    /// Those that are not zero.
    pub fn iter(&self) -> impl Iterator<Item = (BucketId, Usage)> {
        let sums = self.0.iter().map(|(id, usage)| (BucketId(*id), *usage));
        sums.filter(|(_, usage)| *usage != Usage::default())
    }
}

/// Ends a census's window, and opens the next.
#[derive(Clone, PartialEq, Message)]
pub struct Count {
    #[prost(uint64, tag = "1")]
    pub window: u64,
    /// What a read found in it, less its drift as of that read. With none, the window was too large to
    /// read, and the next begins where it did.
    #[prost(message, optional, tag = "2")]
    pub found: Option<Sums>,
    /// Where the next ends.
    #[prost(bytes = "vec", tag = "3")]
    pub until: Vec<u8>,
}
