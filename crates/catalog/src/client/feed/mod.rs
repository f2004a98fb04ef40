//! Reading a bucket's feed of changes.
//!
//! Each range keeps its own log of a bucket's changes, so a reader follows one log for each range,
//! and its cursor is a place in each. When a range is split, both halves get the whole log, and a
//! reader of either passes over the other's names. So all that a name has had done to it is always
//! in one log, in order, under the numbers that it was given. `journal/feed.md` has the alternatives.

mod cursor;
mod log;
pub(crate) mod tail;
mod trim;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{select_all, try_join_all};
use keelhaul_model::limits::{MAX_CURSOR_BYTES, MAX_NAME_BYTES};
use keelhaul_model::object::watch::From;
use keelhaul_model::object::{Change, ChangePage};
use tokio::time::{Instant, sleep_until};

use self::cursor::{Cursor, Scope, entry_id, range_id};
use self::log::{Fetched, Place};
use self::tail::{Seat, Terms};
use super::buckets::Known;
use crate::format::keys::NamePosition;
use crate::format::records::FeedEntry;
use crate::map::routes::Range;
use crate::shard::retry::Retry;
use crate::transport::Proof;
use crate::{BucketName, Catalog, Error, Result};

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
        let bucket = match from {
            // Its reader may be behind by the deletes that emptied a bucket which has gone (O-106).
            Some(From::Cursor(_)) => {
                catalog.buckets().resolve_ever(bucket, Proof::Usual, retry).await?
            }
            _ => catalog.buckets().resolve(bucket, retry).await?,
        };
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
            for (index, Fetched { state, .. }) in reader.fetch(0, 0, retry).await? {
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
    /// As of the last read.
    terms: Option<Terms>,
    /// From when the reader waits for it, until it next reads it.
    seat: Option<Seat>,
}

/// How one read of a log ended.
enum Read {
    Fetched(Fetched),
    LeftOut,
    /// Its range has been moved or split.
    Moved,
}

/// What was read of some logs, each with its index in [`FeedReader::logs`].
type Reads = Vec<(usize, Fetched)>;

impl FeedReader {
    /// The size of a full page. Larger pages take fewer reads, and hold more for a stalled reader.
    pub const PAGE_BYTES: usize = (64 << 10) + LAST_CHANGE_BYTES;

    /// The most memory that [`Self::read`] uses while it makes one.
    pub const READ_BYTES: u64 = 2 * (PAGE_ENTRIES * 1280 + Self::PAGE_BYTES) as u64;

    /// What it holds while it waits.
    pub fn waiting_bytes(&self) -> u64 {
        self.logs.len() as u64 * (Seat::BYTES + (size_of::<Log>() + 2 * self.prefix.len()) as u64)
    }

    /// The next changes, which may be none, in a page that takes at most `max_bytes` when encoded.
    pub async fn read(&mut self, max_bytes: usize) -> Result<ChangePage> {
        assert!(max_bytes >= LAST_CHANGE_BYTES, "a page has room for any one change");
        for (index, log) in self.logs.iter_mut().enumerate() {
            if let Some((Place { number, passed }, is_woken)) = log.seat.as_ref().map(Seat::place) {
                (self.cursor.numbers[index], self.cursor.passed[index]) = (number, passed);
                log.may_have_more |= is_woken;
            }
        }
        let mut fetched = self.fetch_page(max_bytes).await?;

        // Only each log's own order is promised. Merging by date makes the rest look natural.
        let date = |(_, it): &(_, Fetched)| Some(it.entries.front()?.modified_ms);
        let (mut changes, mut bytes) = (Vec::new(), 0);
        while bytes + LAST_CHANGE_BYTES <= max_bytes
            && let Some(&mut (index, ref mut log)) =
                fetched.iter_mut().filter(|it| date(it).is_some()).min_by_key(|it| date(it))
            && let Some(entry) = log.entries.pop_front()
        {
            self.cursor.numbers[index] += 1;
            self.cursor.passed[index] = entry_id(&entry);
            if self.selects(&entry.name, &self.logs[index].range) {
                let FeedEntry { name, kind, version, size, modified_ms, in_place, .. } = entry;
                let cursor = self.cursor_text()?;
                let change =
                    Change { name, kind, version: version.0, size, modified_ms, cursor, in_place };
                bytes += prost::encoding::message::encoded_len(1, &change);
                changes.push(change);
            }
        }
        for (index, Fetched { state, .. }) in fetched {
            self.logs[index].may_have_more = self.cursor.numbers[index] < state.feed_end;
        }
        let more = self.logs.iter().any(|log| log.may_have_more);
        let partial = self.logs.iter().any(|log| log.left_out_until.is_some());
        Ok(ChangePage { changes, cursor: self.cursor_text()?, more, partial })
    }

    /// The entries that follow the cursor, unless the logs have not kept them or have another past.
    async fn fetch_page(&mut self, max_bytes: usize) -> Result<Reads> {
        let retry = &mut self.catalog.router.retry();
        loop {
            let (fetched, mut is_kept) = (self.fetch(PAGE_ENTRIES, max_bytes, retry).await?, true);
            for (index, read @ Fetched { state, passed, .. }) in &fetched {
                let (number, own) =
                    (&mut self.cursor.numbers[*index], &mut self.cursor.passed[*index]);
                if read.went_back(Place { number: *number, passed: *own }) {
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
        self.take_seats();
        if !self.logs.iter().any(|log| log.may_have_more) {
            select_all(self.logs.iter_mut().map(|log| Box::pin(log.changed()))).await.0?;
        }
        self.logs.iter_mut().filter_map(|log| log.changed().now_or_never()).collect()
    }

    fn take_seats(&mut self) {
        let Self { catalog: Catalog { router, tails, .. }, bucket, prefix, cursor, logs, .. } =
            self;
        for (index, log) in logs.iter_mut().enumerate() {
            let waits = !log.may_have_more && log.left_out_until.is_none() && log.seat.is_none();
            if let Some(terms) = log.terms.filter(|_| waits) {
                let place = Place { number: cursor.numbers[index], passed: cursor.passed[index] };
                log.seat = Some(tails.seat(router, (&log.range, bucket), prefix, place, terms));
            }
        }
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
                    terms: None,
                    seat: None,
                };
                (self.cursor, self.logs) = (cursor, ranges.into_iter().map(log).collect());
                return Ok(());
            }
        }
        // Only a restore from a backup takes a range's start away.
        Err(Error::FeedWentBack)
    }

    /// Reads about `entries` in all, or fewer that take `bytes`, from the logs that may have more.
    async fn fetch(&mut self, entries: usize, bytes: usize, retry: &mut Retry) -> Result<Reads> {
        let reads = loop {
            let due =
                Vec::from_iter((0..self.logs.len()).filter(|&it| self.logs[it].may_have_more));
            let limits = [entries, bytes].map(|it| it.div_ceil(due.len().max(1)) as u32);
            let seats = Vec::from_iter(due.iter().map(|&it| self.logs[it].seat.take()));
            let read = async |(index, seat): (usize, Option<Seat>)| {
                let (range, number) = (&self.logs[index].range, self.cursor.numbers[index]);
                if let Some(fetched) = seat.and_then(|it| it.leave(number, limits[0])) {
                    return Result::<_>::Ok((index, Read::Fetched(fetched)));
                }
                let (router, retry) = (&self.catalog.router, Retry::new(retry.attempt()));
                let read = log::fetch(router, (range, &self.bucket), number, limits, retry);
                let read = range.shard.unless_unreached(self.may_leave_out, read).await?;
                Ok((index, read.map_or(Read::LeftOut, |it| it.map_or(Read::Moved, Read::Fetched))))
            };
            let reads = try_join_all(due.into_iter().zip(seats).map(read)).await?;
            if !reads.iter().any(|(_, it)| matches!(it, Read::Moved)) {
                break reads;
            }
            self.follow_map(retry).await?;
        };
        let mut fetched = Vec::new();
        for (index, read) in reads {
            let log = &mut self.logs[index];
            if let Read::Fetched(found) = read {
                (log.left_out_until, log.terms) = (None, Some(Terms::from(&found.state)));
                fetched.push((index, found));
            } else {
                let until = Instant::now() + LEFT_OUT_FOR;
                (log.may_have_more, log.left_out_until) = (false, Some(until));
            }
        }

        let mut has_feed = fetched.iter().all(|(_, it)| it.state.has_feed || it.state.is_closed());
        // The deletes that emptied a bucket are delivered before the news that it is gone.
        if fetched.iter().any(|(_, it)| it.state.is_closed())
            && fetched.iter().all(|(_, it)| it.entries.is_empty())
        {
            has_feed &= self.catalog.buckets().current_record(&self.bucket, retry).await?.has_feed;
        }
        if has_feed { Ok(fetched) } else { Err(Error::NoFeed) }
    }
}

impl Log {
    async fn changed(&mut self) -> Result<()> {
        if !self.may_have_more {
            let mut woken = Ok(());
            if let Some(time) = self.left_out_until {
                sleep_until(time).await;
            } else if let Some(seat) = &mut self.seat {
                woken = seat.woken().await;
            }
            self.may_have_more = true;
            woken?;
        }
        Ok(())
    }
}
