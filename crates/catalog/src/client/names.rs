//! Reading a bucket's records in the order of their names, with one request to each range.

use std::sync::Arc;

use bytes::Bytes;

use super::router::{Destination, Router, Scan};
use crate::format::keys::{self, KeySpan, NAME_OFFSET, Space};
use crate::format::placement::Runs;
use crate::format::records::BucketState;
use crate::map::routes::{Range, Routes};
use crate::transport::remote::protocol::Merge;
use crate::transport::{Answer, Query};
use crate::{Error, Result};

/// The part of some names that one range has.
///
/// What follows a run's head in a position is its *tail*: the escaped name, a zero, and any suffix.
#[derive(Clone)]
pub(super) struct Names {
    range: Arc<Range>,
    /// Positions around all the runs.
    span: KeySpan,
    state_key: Bytes,
    /// It has the tails that are yet to be read.
    pub(super) merge: Merge,
}

impl Names {
    /// Divides the names in `runs` that begin with `prefix` among their ranges.
    pub(super) fn under(routes: &Routes, runs: &Runs, prefix: &str) -> Vec<Self> {
        let from = Bytes::from(keys::escaped(prefix.as_bytes()));
        let (until, prefix_length) = ([&from[..], &[u8::MAX]].concat().into(), from.len() as u32);
        let middles = runs.middles().collect();
        let merge = Merge { middles, from, until, prefix_length, delimiter: Bytes::new() };
        let mut all = Vec::<Self>::new();
        for head in runs.heads() {
            let [start, end] = [&merge.from, &merge.until].map(|it| [&head, &it[..]].concat());
            let first = routes.ranges.partition_point(|range| *range.start <= *start) - 1;
            for range in routes.ranges[first..].iter().take_while(|range| *range.start < *end) {
                if all.last().is_none_or(|last| !Arc::ptr_eq(&last.range, range)) {
                    let span = KeySpan { start: start.clone().into(), end: Bytes::new() };
                    let state_key = keys::bucket_state(&range.start, runs.bucket_id);
                    all.push(Self { range: range.clone(), span, state_key, merge: merge.clone() });
                }
                all.last_mut().into_iter().for_each(|last| last.span.end = end.clone().into());
            }
        }
        all
    }

    /// Has the shards give only the first row of each folder, if they can tell those from escaped names.
    pub(super) fn skip_folders(&mut self, delimiter: &str) {
        if delimiter.bytes().all(|byte| byte > 2) {
            self.merge.delimiter = Bytes::copy_from_slice(delimiter.as_bytes());
        }
    }

    /// Passes over the tails before `tail`.
    pub(super) fn skip_to(&mut self, tail: &[u8]) {
        if *self.merge.from < *tail {
            self.merge.from = Bytes::copy_from_slice(tail);
        }
    }

    /// The first rows. The scan's `next` is a tail. It fails with [`Error::Conflict`] if the range has been
    /// moved or split, and the map then says how.
    pub(super) async fn read(&self, router: &Router, space: Space, limit: usize) -> Result<Scan> {
        let (own, retry) = (self.range.keys_in(space), &mut router.retry());
        let (start, end) = (space.key(&self.span.start), space.key(&self.span.end));
        let query = Query {
            keys: vec![self.state_key.clone()],
            incidental: 1,
            sieve: None,
            merge: Some(self.merge.clone().into()),
            ..Query::span(start.max(own.start), end.min(own.end), Some(limit as u32))
        };
        let place = Destination::At(&self.range.start);
        let (range, guard, answer) = router.read(place, retry, |_| query.clone()).await?;
        if range.epoch != self.range.epoch {
            return Err(Error::Conflict);
        }
        let Answer { values, rows, next, clock, .. } = answer;
        let rows = rows.into_iter().map(|(key, value)| (key.slice(1..), value)).collect();
        let next = next.map(|key| key.get(1 + NAME_OFFSET..).unwrap_or_default().to_vec());
        Ok(Scan { rows, next, closed: BucketState::shows_closed(&values[0])?, range, guard, clock })
    }
}
