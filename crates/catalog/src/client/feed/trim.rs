//! Removes the entries of feeds that have been kept for long enough.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};

use crate::client::router::{Destination, Router};
use crate::format::commands::{Action, TrimFeed};
use crate::format::records::FeedEntry;
use crate::format::{self, keys};
use crate::map::routes::Range;
use crate::transport::Query;
use crate::{Error, Result};

/// More ends a pass sooner, and loads more shards at once.
const PARALLEL_RANGES: usize = 16;
const PAGE_ROWS: u32 = 1024;

pub(super) async fn trim(router: &Router, retention: Duration) -> Result<u64> {
    let ranges = router.maps.routes(&mut router.retry()).await?.ranges.clone();
    let counts = stream::iter(ranges).map(|range| trim_range(router, range, retention));
    counts.buffer_unordered(PARALLEL_RANGES).try_fold(0, async |sum, count| Ok(sum + count)).await
}

/// A log is in order of age, so this reads about one page of each beyond what it removes.
async fn trim_range(router: &Router, range: Arc<Range>, retention: Duration) -> Result<u64> {
    let prefix = keys::bucket_states(&range.start);
    let end = keys::successor(&prefix).unwrap_or_default();
    let (mut next, mut removed) = (Some(prefix.clone().into()), 0);
    while let Some(start) = next {
        let query = Query::span(start, end.clone().into(), Some(PAGE_ROWS));
        let (place, retry) = (Destination::At(&range.start), &mut router.retry());
        let (range, guard, answer) = router.read(place, retry, |_| query.clone()).await?;
        next = answer.next;

        let mut trims: Vec<TrimFeed> = Vec::new();
        let mut kept_bucket = None;
        for (key, value) in &answer.rows {
            let Some((bucket_id, number)) = keys::parse_feed_entry(&key[prefix.len()..]) else {
                continue;
            };
            let age = guard.age(answer.clock, format::decode::<FeedEntry>(value)?.stamp_ms);
            if age < retention || kept_bucket == Some(bucket_id) {
                kept_bucket = Some(bucket_id);
            } else if let Some(trim) = trims.last_mut().filter(|it| it.bucket_id == bucket_id) {
                trim.numbers.push(number);
            } else {
                trims.push(TrimFeed { bucket_id, numbers: vec![number] });
            }
        }
        if let Some(bucket_id) = kept_bucket {
            next = next.map(|key| key.max(keys::feed_entry(&range.start, bucket_id, u64::MAX)));
        }
        for trim in trims {
            let count = trim.numbers.len() as u64;
            match router.execute_in(&range, Action::TrimFeed(trim)).await {
                Ok(_) => removed += count,
                // The range has moved, and the next pass will find it.
                Err(Error::Conflict) => return Ok(removed),
                Err(error) => return Err(error),
            }
        }
    }
    Ok(removed)
}
