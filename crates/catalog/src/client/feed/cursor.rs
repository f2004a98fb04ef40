//! A place in a feed, as the text that clients keep.
//!
//! ```text
//! base64url( format (1 byte) | protobuf | CRC-32C of the cluster's id, the bucket's id and those )
//! ```
//!
//! The checksum catches a cursor that was damaged, or is of another bucket. It need not stop
//! forgery: a forged cursor is only another place in a feed that its sender may read anyway.

use base64_simd::URL_SAFE_NO_PAD as BASE64;
use keelhaul_model::BucketId;
use keelhaul_model::checksum::crc32c;
use keelhaul_model::limits::MAX_CURSOR_BYTES;
use prost::Message;

use crate::client::request::request_digest;
use crate::format::records::FeedEntry;
use crate::map::routes::Range;
use crate::{Error, Result, format};

/// For each range in order, the number of the next entry to read there.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Cursor {
    /// See [`range_id`].
    #[prost(fixed32, repeated, tag = "1")]
    pub(super) ranges: Vec<u32>,
    #[prost(uint64, repeated, tag = "2")]
    pub(super) numbers: Vec<u64>,
    /// The [`entry_id`] of the entry before each of those, or 0 if that is not known. A cluster that is put
    /// back from a copy of its folders gives the same numbers to other changes.
    #[prost(fixed32, repeated, tag = "3")]
    pub(super) passed: Vec<u32>,
    /// The cluster map's. A restore may lose a bucket's id, and so the means to verify its cursors.
    #[prost(uint64, optional, tag = "4")]
    pub(super) origin: Option<u64>,
}

pub(super) fn entry_id(FeedEntry { name, version, modified_ms, .. }: &FeedEntry) -> u32 {
    request_digest(&[name.as_bytes(), &version.0.to_be_bytes(), &modified_ms.to_be_bytes()]) as u32
}

/// A digest of the range's start, which may itself be long, and show another tenant's name.
pub(super) fn range_id(range: &Range) -> u32 {
    request_digest(&[&range.start]) as u32
}

/// The one feed for which a cursor is good.
#[derive(Clone, Copy)]
pub(super) struct Scope(u32);

impl Scope {
    pub(super) fn new(cluster_id: &str, bucket_id: BucketId) -> Self {
        Self(crc32c(&[cluster_id.as_bytes(), &bucket_id.0.to_be_bytes()].concat()))
    }

    fn checksum(self, bytes: &[u8]) -> [u8; 4] {
        (crc32c(bytes) ^ self.0).to_be_bytes()
    }
}

impl Cursor {
    pub(super) fn to_text(&self, scope: Scope) -> String {
        let bytes = format::encode(self);
        BASE64.encode_to_string([&bytes[..], &scope.checksum(&bytes)].concat())
    }

    pub(super) fn from_text(text: &str, scope: Scope, origin: u64) -> Result<Self> {
        let parse = || {
            let text = Some(text).filter(|text| text.len() <= MAX_CURSOR_BYTES)?;
            let bytes = BASE64.decode_to_vec(text).ok()?;
            let (bytes, checksum) = bytes.split_last_chunk()?;
            let cursor: Self = format::decode(&bytes.to_vec().into()).ok()?;
            let is_whole = cursor.ranges.len() == cursor.numbers.len() && !cursor.ranges.is_empty();
            is_whole.then(|| (cursor, *checksum == scope.checksum(bytes)))
        };
        match parse() {
            Some((cursor, _)) if cursor.origin.is_some_and(|it| it < origin) => {
                Err(Error::CursorExpired)
            }
            Some((mut cursor, true)) => {
                cursor.passed.resize(cursor.ranges.len(), 0);
                Ok(Self { origin: Some(origin), ..cursor })
            }
            _ => Err(Error::Invalid("that is no cursor of this bucket's feed".into())),
        }
    }

    /// The same place among `ranges`, which some of the cursor's may have been split into.
    ///
    /// Both halves of a split have the whole log, so a new range takes the number of the one before
    /// it. Ranges never merge, so `None` means that the cursor is of a later map, or of none.
    pub(super) fn among(&self, ranges: Vec<u32>) -> Option<Self> {
        let mut known = self.ranges.iter().zip(self.numbers.iter().zip(&self.passed)).peekable();
        let mut place = None;
        let places = ranges.iter().map(|id| {
            place = known.next_if(|(it, _)| *it == id).map(|(_, it)| (*it.0, *it.1)).or(place);
            place
        });
        let (numbers, passed) = places.collect::<Option<_>>()?;
        known.peek().is_none().then_some(Self { ranges, numbers, passed, origin: self.origin })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_range_that_was_split_off_takes_its_parents_number() {
        let cursor = Cursor {
            ranges: vec![1, 2],
            numbers: vec![10, 20],
            passed: vec![3, 4],
            origin: Some(0),
        };
        assert_eq!(cursor.among(vec![1, 7, 8, 2, 9]).unwrap().numbers, [10, 10, 10, 20, 20]);
        for other_map in [vec![1], vec![2, 1], vec![7, 1, 2]] {
            assert_eq!(cursor.among(other_map), None);
        }
    }

    #[test]
    fn a_cursor_of_256_ranges_is_within_the_limit_after_a_restore() {
        let cursor = Cursor {
            ranges: vec![u32::MAX; 256],
            numbers: vec![1 << 55; 256],
            passed: vec![1; 256],
            origin: Some(1 << 55),
        };
        let scope = Scope::new("farm", BucketId(1));
        assert_eq!(Cursor::from_text(&cursor.to_text(scope), scope, 1 << 55), Ok(cursor));
    }

    proptest! {
        #[test]
        fn a_cursor_that_is_damaged_or_of_another_feed_is_refused(at in 0..20usize, with in "\\PC?") {
            let scope = Scope::new("farm", BucketId(1));
            let text = Cursor { ranges: vec![1, 2], numbers: vec![10, 20], passed: vec![3, 4], origin: Some(0) }.to_text(scope);
            prop_assert!(Cursor::from_text(&text, Scope::new("farm", BucketId(2)), 0).is_err());
            prop_assert!(Cursor::from_text(&text, Scope::new("other", BucketId(1)), 0).is_err());
            let damaged = [&text[..at], &with, &text[at + 1..]].concat();
            prop_assert_eq!(Cursor::from_text(&damaged, scope, 0).is_ok(), damaged == text);
        }
    }
}
