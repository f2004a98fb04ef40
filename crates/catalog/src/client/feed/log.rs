//! One read of the part of a bucket's feed that one range has.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;

use super::cursor::entry_id;
use crate::client::buckets::Known;
use crate::client::router::{Destination, Router};
use crate::format::keys;
use crate::format::records::{BucketState, FeedEntry};
use crate::map::routes::Range;
use crate::shard::retry::Retry;
use crate::transport::{Query, Span};
use crate::{Result, format};

/// A place in one log: a cursor has one for each.
#[derive(Clone, Copy)]
pub(super) struct Place {
    /// Of the next entry.
    pub(super) number: u64,
    /// The id of the entry before that, or 0 if it is not known.
    pub(super) passed: u32,
}

/// What one read found.
#[derive(Clone)]
pub(super) struct Fetched {
    pub(super) state: BucketState,
    /// The id of the entry before the first, if that is still kept.
    pub(super) passed: Option<u32>,
    pub(super) entries: VecDeque<FeedEntry>,
}

impl Fetched {
    /// Whether the log, which was read from `place`, has another past than whoever came there saw.
    pub(super) fn went_back(&self, Place { number, passed }: Place) -> bool {
        number > self.state.feed_end || passed != 0 && self.passed.is_some_and(|it| it != passed)
    }

    /// The id of the entry before the one with this index.
    pub(super) fn passed_at(&self, index: usize) -> Option<u32> {
        index.checked_sub(1).map_or(self.passed, |last| Some(entry_id(&self.entries[last])))
    }
}

/// The key that changes with each entry of the log.
pub(super) fn state_key(range: &Range, bucket: &Known) -> Bytes {
    keys::bucket_state(&range.start, bucket.id)
}

/// Reads up to `limit` entries from `number` on, or fewer that take `max_bytes`. `None` if the range has
/// been moved or split.
pub(super) async fn fetch(
    router: &Router,
    (known, bucket): (&Arc<Range>, &Known),
    number: u64,
    [limit, max_bytes]: [u32; 2],
    mut retry: Retry,
) -> Result<Option<Fetched>> {
    let query = |range: &Range| {
        let entry = |number| keys::feed_entry(&range.start, bucket.id, number);
        Query {
            keys: vec![state_key(range, bucket), entry(number.wrapping_sub(1))],
            span: (limit > 0).then(|| Span {
                start: entry(number),
                end: entry(u64::MAX),
                limit: Some(limit),
                max_bytes: Some(max_bytes),
            }),
            ..Query::default()
        }
    };
    let (range, guard, answer) =
        router.read(Destination::At(&known.start), &mut retry, query).await?;
    if range.epoch != known.epoch {
        return Ok(None);
    }
    let state = BucketState::decode_or_new(&answer.values[0], &guard, bucket.has_feed)?;
    let entries = answer.rows.iter().map(|(_, value)| format::decode(value));
    let passed = format::decode_value(&answer.values[1])?.as_ref().map(entry_id);
    Ok(Some(Fetched { state, passed, entries: entries.collect::<Result<_>>()? }))
}
