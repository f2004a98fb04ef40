//! Reading a bucket's feed of changes.
//!
//! Each range keeps its own log of a bucket's changes, so a reader follows one log for each range,
//! and its cursor is a place in each. When a range is split, both halves get the whole log, and a
//! reader of either passes over the other's names. So all that a name has had done to it is always
//! in one log, in order, under the numbers that it was given. `journal/feed.md` has the alternatives.

mod cursor;
mod trim;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{select_all, try_join_all};
use keelhaul_model::limits::{MAX_CURSOR_BYTES, MAX_NAME_BYTES};
use keelhaul_model::object::watch::From;
use keelhaul_model::object::{Change, ChangePage};
use tokio::time::{Instant, sleep_until};

use self::cursor::{Cursor, Scope, entry_id, range_id};
use super::buckets::Known;
use super::router::Destination;
use crate::format::keys::{self, NamePosition};
use crate::format::records::{BucketState, FeedEntry};
use crate::map::routes::Range;
use crate::shard::retry::Retry;
use crate::transport::{Query, Span};
use crate::{BucketName, Catalog, Error, Result, Waiter, format};

/// How many entries are read for one page, from all ranges together.
const PAGE_ENTRIES: usize = 512;
/// The most that one more change can add to a page, with the cursor that then ends the page.
const LAST_CHANGE_BYTES: usize = MAX_NAME_BYTES + 2 * MAX_CURSOR_BYTES + 64;

/// How soon a reader that waits tries a log again which it has left out.
const LEFT_OUT_FOR: Duration = Duration::from_secs(1);

/// The catalog's feeds. Get it from [`Catalog::feeds`].
#[derive(Clone, Copy)]
pub struct Feeds<'a>(pub(super) &'a Catalog);

impl Feeds<'_> {
    /// Begins to read the changes to names that start with `prefix`. With no `from`, it reads those
    /// that are yet to come.
    pub async fn open(
        self,
        bucket: BucketName<'_>,
        prefix: String,
        from: Option<&From>,
    ) -> Result<FeedReader> {
        let (catalog, retry) = (self.0.clone(), &mut self.0.router.retry());
        let bucket = catalog.buckets().resolve(bucket, retry).await?;
        let routes = catalog.router.maps.routes(retry).await?;
        let scope = Scope::new(&catalog.router.maps.cluster_id(), bucket.id);
        let origin = catalog.map().await.origin;
        let cursor = match from {
            Some(From::Cursor(text)) => Cursor::from_text(text, scope, origin)?,
            _ => {
                let ranges = vec![range_id(&routes.ranges[0])];
                Cursor { ranges, numbers: vec![0], passed: vec![0], origin: Some(origin) }
            }
        };
        let (partitions, logs) = (routes.partitions, Vec::new());
        let is_at_start = from == Some(&From::Start(true));
        let mut reader = FeedReader {
            catalog,
            bucket,
            prefix,
            partitions,
            scope,
            cursor,
            is_at_start,
            logs,
            may_leave_out: false,
        };
        reader.follow_map(retry).await?;
        if !is_at_start && !matches!(from, Some(From::Cursor(_))) {
            for Fetched { index, state, .. } in reader.fetch(0, 0, retry).await? {
                reader.cursor.numbers[index] = state.feed_end;
            }
        }
        Ok(reader)
    }

    /// Removes the changes that are older than `retention`, and says how many.
    pub async fn trim(self, retention: Duration) -> Result<u64> {
        trim::trim(&self.0.router, retention).await
    }
}

/// One request's place in a feed. The shards keep nothing for it, except while it waits.
pub struct FeedReader {
    catalog: Catalog,
    bucket: Known,
    prefix: String,
    partitions: u32,
    scope: Scope,
    /// It has one number for each of `logs`.
    cursor: Cursor,
    /// Its first page is to begin with whatever is oldest then.
    is_at_start: bool,
    logs: Vec<Log>,
    /// Its pages may go without the shards that cannot be reached.
    pub may_leave_out: bool,
}

/// The part of a feed that one range has.
struct Log {
    range: Arc<Range>,
    may_have_more: bool,
    /// Its shard could not be reached, and is next tried then.
    left_out_until: Option<Instant>,
    waiter: Waiter,
}

/// How one read of a log ended.
enum Read {
    Fetched(Fetched),
    LeftOut(usize),
    /// Its range has been moved or split.
    Moved,
}

/// What one read of a log found.
struct Fetched {
    /// Into [`FeedReader::logs`].
    index: usize,
    state: BucketState,
    /// The id of the entry before the cursor, if that is still kept.
    passed: Option<u32>,
    /// From the cursor on.
    entries: VecDeque<FeedEntry>,
}

impl FeedReader {
    /// The size of a full page. Larger pages take fewer reads, and hold more for a stalled reader.
    pub const PAGE_BYTES: usize = (64 << 10) + LAST_CHANGE_BYTES;

    /// The most memory that [`Self::read`] uses while it makes one.
    pub const READ_BYTES: u64 = 2 * (PAGE_ENTRIES * 1280 + Self::PAGE_BYTES) as u64;

    /// What it holds while it waits.
    pub fn waiting_bytes(&self) -> u64 {
        self.logs.len() as u64 * (Waiter::BYTES + size_of::<Log>() as u64)
    }

    /// The next changes, which may be none, in a page that takes at most `max_bytes` when encoded.
    pub async fn read(&mut self, max_bytes: usize) -> Result<ChangePage> {
        assert!(max_bytes >= LAST_CHANGE_BYTES, "a page has room for any one change");
        let mut fetched = self.fetch_page(max_bytes).await?;

        // Only each log's own order is promised. Merging by date makes the rest look natural.
        let date = |it: &Fetched| Some(it.entries.front()?.modified_ms);
        let (mut changes, mut bytes) = (Vec::new(), 0);
        while bytes + LAST_CHANGE_BYTES <= max_bytes
            && let Some(log) =
                fetched.iter_mut().filter(|it| date(it).is_some()).min_by_key(|it| date(it))
            && let Some(entry) = log.entries.pop_front()
        {
            self.cursor.numbers[log.index] += 1;
            self.cursor.passed[log.index] = entry_id(&entry);
            if self.selects(&entry.name, &self.logs[log.index].range) {
                let FeedEntry { name, kind, version, size, modified_ms, .. } = entry;
                let cursor = self.cursor_text()?;
                let change = Change { name, kind, version: version.0, size, modified_ms, cursor };
                bytes += prost::encoding::message::encoded_len(1, &change);
                changes.push(change);
            }
        }
        for Fetched { index, state, .. } in fetched {
            self.logs[index].may_have_more = self.cursor.numbers[index] < state.feed_end;
        }
        let more = self.logs.iter().any(|log| log.may_have_more);
        let partial = self.logs.iter().any(|log| log.left_out_until.is_some());
        Ok(ChangePage { changes, cursor: self.cursor_text()?, more, partial })
    }

    /// The entries that follow the cursor, unless the logs have not kept them or have another past.
    async fn fetch_page(&mut self, max_bytes: usize) -> Result<Vec<Fetched>> {
        let retry = &mut self.catalog.router.retry();
        loop {
            let (fetched, mut is_kept) = (self.fetch(PAGE_ENTRIES, max_bytes, retry).await?, true);
            for Fetched { index, state, passed, .. } in &fetched {
                let (number, own) =
                    (&mut self.cursor.numbers[*index], &mut self.cursor.passed[*index]);
                if *number > state.feed_end || *own != 0 && passed.is_some_and(|it| it != *own) {
                    return Err(Error::FeedWentBack);
                } else if *number >= state.feed_start {
                    *own = passed.unwrap_or(*own);
                } else if self.is_at_start {
                    (*number, *own, is_kept) = (state.feed_start, 0, false);
                } else {
                    return Err(Error::CursorExpired);
                }
            }
            if is_kept {
                self.is_at_start = false;
                return Ok(fetched);
            }
        }
    }

    /// Returns when there may be more to read. It is safe to cancel.
    pub async fn changed(&mut self) -> Result<()> {
        if !self.logs.iter().any(|log| log.may_have_more) {
            select_all(self.logs.iter_mut().map(|log| Box::pin(log.changed()))).await.0?;
        }
        self.logs.iter_mut().filter_map(|log| log.changed().now_or_never()).collect()
    }

    fn selects(&self, name: &str, range: &Range) -> bool {
        name.starts_with(&self.prefix)
            && range.contains(NamePosition::new(self.partitions, self.bucket.id, name).as_bytes())
    }

    fn cursor_text(&self) -> Result<String> {
        let too_long = || Error::Invalid("the catalog has too many ranges for a cursor".into());
        let text = self.cursor.to_text(self.scope);
        Some(text).filter(|text| text.len() <= MAX_CURSOR_BYTES).ok_or_else(too_long)
    }

    /// Gives the cursor a number for each range of the latest map.
    async fn follow_map(&mut self, retry: &mut Retry) -> Result<()> {
        let maps = &self.catalog.router.maps;
        for is_fresh in [false, true] {
            if is_fresh {
                maps.load(retry).await?;
            }
            let ranges = maps.routes(retry).await?.ranges.clone();
            if let Some(cursor) = self.cursor.among(ranges.iter().map(|it| range_id(it)).collect())
            {
                let log = |range| Log {
                    range,
                    may_have_more: true,
                    left_out_until: None,
                    waiter: Waiter::default(),
                };
                (self.cursor, self.logs) = (cursor, ranges.into_iter().map(log).collect());
                return Ok(());
            }
        }
        // Only a restore from a backup takes a range's start away.
        Err(Error::FeedWentBack)
    }

    /// Reads about `entries` in all, or fewer that take `bytes`, from the logs that may have more.
    async fn fetch(
        &mut self,
        entries: usize,
        bytes: usize,
        retry: &mut Retry,
    ) -> Result<Vec<Fetched>> {
        let reads = loop {
            let due =
                Vec::from_iter((0..self.logs.len()).filter(|&it| self.logs[it].may_have_more));
            let limits = [entries, bytes].map(|it| it.div_ceil(due.len().max(1)) as u32);
            let read = async |index| {
                let read = self.fetch_log(index, limits, Retry::new(retry.attempt()));
                let shard = &self.logs[index].range.shard;
                match shard.unless_unreached(self.may_leave_out, read).await? {
                    Some(fetched) => Result::<_>::Ok(fetched.map_or(Read::Moved, Read::Fetched)),
                    None => Ok(Read::LeftOut(index)),
                }
            };
            let reads = try_join_all(due.into_iter().map(read)).await?;
            if !reads.iter().any(|it| matches!(it, Read::Moved)) {
                break reads;
            }
            self.follow_map(retry).await?;
        };
        let mut fetched = Vec::new();
        for read in reads {
            match read {
                Read::Fetched(found) => fetched.push(found),
                Read::LeftOut(index) => {
                    let (log, until) = (&mut self.logs[index], Instant::now() + LEFT_OUT_FOR);
                    (log.may_have_more, log.left_out_until) = (false, Some(until));
                }
                Read::Moved => {}
            }
        }
        for Fetched { index, .. } in &fetched {
            let Log { range, waiter, left_out_until, .. } = &mut self.logs[*index];
            *left_out_until = None;
            waiter.follow(range, keys::bucket_state(&range.start, self.bucket.id));
        }

        let mut has_feed = fetched.iter().all(|it| it.state.has_feed || it.state.is_closed());
        // The deletes that emptied a bucket are delivered before the news that it is gone.
        if fetched.iter().any(|it| it.state.is_closed())
            && fetched.iter().all(|it| it.entries.is_empty())
        {
            has_feed &= self.catalog.buckets().current_record(&self.bucket, retry).await?.has_feed;
        }
        if has_feed { Ok(fetched) } else { Err(Error::NoFeed) }
    }

    /// `None` if the log's range has been moved or split.
    async fn fetch_log(
        &self,
        index: usize,
        [limit, max_bytes]: [u32; 2],
        mut retry: Retry,
    ) -> Result<Option<Fetched>> {
        let (known, id) = (&self.logs[index].range, self.bucket.id);
        let number = self.cursor.numbers[index];
        let query = |Range { start, .. }: &Range| Query {
            incidental: 0,
            keys: vec![
                keys::bucket_state(start, id),
                keys::feed_entry(start, id, number.wrapping_sub(1)),
            ],
            span: (limit > 0).then(|| Span {
                start: keys::feed_entry(start, id, number),
                end: keys::feed_entry(start, id, u64::MAX),
                limit: Some(limit),
                max_bytes: Some(max_bytes),
            }),
        };
        let (range, guard, answer) =
            self.catalog.router.read(Destination::At(&known.start), &mut retry, query).await?;
        if range.epoch != known.epoch {
            return Ok(None);
        }
        let state = BucketState::decode_or_new(&answer.values[0], &guard, self.bucket.has_feed)?;
        let entries = answer.rows.iter().map(|(_, value)| format::decode(value));
        let passed = format::decode_value(&answer.values[1])?.as_ref().map(entry_id);
        Ok(Some(Fetched { index, state, passed, entries: entries.collect::<Result<_>>()? }))
    }
}

impl Log {
    async fn changed(&mut self) -> Result<()> {
        if !self.may_have_more {
            match self.left_out_until {
                Some(time) => sleep_until(time).await,
                None => self.waiter.changed().await?,
            }
            self.may_have_more = true;
        }
        Ok(())
    }
}
