//! Listing: a merge of one ordered scan for each range that can have the names.
//!
//! A page holds every write that succeeded before it was asked for, but it is no snapshot.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::try_join_all;
use keelhaul_model::BucketId;
use keelhaul_model::limits::{MAX_LIST_ENTRIES, MAX_NAME_BYTES};
use keelhaul_model::object::list_page::Entry;
use keelhaul_model::object::{List, ListPage, ObjectInfo};

use super::names::Names;
use super::router::{Router, Scan};
use crate::format::keys::{self, Space};
use crate::format::placement::Runs;
use crate::format::records::Record;
use crate::map::routes::Routes;
use crate::shard::retry::Retry;
use crate::{Error, Result, format};

/// A cursor is this byte, then the least name that the next page may hold.
const CURSOR_FORMAT: u8 = 1;
/// A shard may end its answer early. After this many rounds of reads, so does a page.
const MAX_ROUNDS: usize = 128;

/// A page of a list, and how old its objects are.
#[derive(Clone, Debug, Default)]
pub struct AgedPage {
    /// The page.
    pub page: ListPage,
    /// For each entry, a time that has surely passed since its commit, whatever any wall clock
    /// says. It is zero for a directory.
    pub ages: Vec<Duration>,
}

/// Also says whether the bucket was closed anywhere.
pub(super) async fn page(
    router: &Router,
    bucket_id: BucketId,
    request: &List,
    retry: &mut Retry,
) -> Result<(AgedPage, bool)> {
    let merge = Merge { request, from: first_name(request)?, suffix: Vec::new(), exact: false };
    let Merged { entries, next, closed } = merge.page::<Current>(router, bucket_id, retry).await?;
    let (entries, ages) = entries.into_iter().unzip();
    let next = next.map(|from| cursor(&from)).unwrap_or_default();
    Ok((AgedPage { page: ListPage { entries, next }, ages }, closed))
}

/// What is listed. There is one for each range.
pub(super) trait Listing: Default {
    type Entry;

    fn name(entry: &Self::Entry) -> &str;

    fn directory(name: String) -> Self::Entry;

    /// The first entries of `names`, from about `limit` rows. The scan says where to go on.
    fn next(
        &mut self,
        router: &Router,
        names: &Names,
        limit: usize,
    ) -> impl Future<Output = Result<(Vec<Self::Entry>, Scan)>> + Send;
}

/// Objects, and their ages.
#[derive(Default)]
struct Current;

impl Listing for Current {
    type Entry = (Entry, Duration);

    fn name((entry, _): &Self::Entry) -> &str {
        &entry.name
    }

    fn directory(name: String) -> Self::Entry {
        (Entry { name, object: None }, Duration::ZERO)
    }

    async fn next(
        &mut self,
        router: &Router,
        names: &Names,
        limit: usize,
    ) -> Result<(Vec<Self::Entry>, Scan)> {
        let scan = names.read(router, Space::Object, limit).await?;
        let mut entries = Vec::with_capacity(scan.rows.len());
        for (position, record) in &scan.rows {
            let Record { info, stamp_ms, .. } = format::decode(record)?;
            let object = Some(ObjectInfo { metadata: None, ..info });
            entries
                .push((Entry { name: keys::owner_at(position)?.name, object }, scan.age(stamp_ms)));
        }
        Ok((entries, scan))
    }
}

/// What one page is to hold.
pub(super) struct Merge<'a> {
    pub(super) request: &'a List,
    /// The least name.
    pub(super) from: Vec<u8>,
    /// What follows that name in the least position.
    pub(super) suffix: Vec<u8>,
    /// Only the name that equals the prefix.
    pub(super) exact: bool,
}

pub(super) struct Merged<T> {
    pub(super) entries: Vec<T>,
    /// The least name after those of the entries, unless this is the last page.
    pub(super) next: Option<Vec<u8>>,
    /// The bucket was closed somewhere.
    pub(super) closed: bool,
}

impl Merge<'_> {
    pub(super) async fn page<L: Listing>(
        self,
        router: &Router,
        bucket_id: BucketId,
        retry: &mut Retry,
    ) -> Result<Merged<L::Entry>> {
        loop {
            let parts = self.parts::<L>(&*router.maps.routes(retry).await?, bucket_id);
            match self.merge(router, parts).await {
                Err(Error::Conflict) => retry.pause("a key range has moved").await?,
                merged => return merged,
            }
        }
    }

    async fn merge<L: Listing>(
        &self,
        router: &Router,
        mut parts: Vec<Part<L>>,
    ) -> Result<Merged<L::Entry>> {
        let (request, mut from) = (self.request, self.from.clone());
        let limit = match request.limit {
            0 => MAX_LIST_ENTRIES,
            limit => limit.min(MAX_LIST_ENTRIES),
        } as usize;
        let (mut entries, mut rounds) = (Vec::new(), 0);
        let more = loop {
            if parts.iter().any(Part::is_starved) {
                if entries.len() == limit || rounds >= MAX_ROUNDS && !entries.is_empty() {
                    break true;
                }
                rounds += 1;
                // A range's share of what is missing, and two standard deviations more: if the names
                // are spread, one round is nearly always enough.
                let missing = limit - entries.len();
                let share = missing.div_ceil(parts.len());
                let wanted = share + 2 * share.isqrt();
                let starved = parts.iter_mut().filter(|part| part.is_starved());
                try_join_all(starved.map(|part| part.refill(router, wanted, missing))).await?;
                continue;
            }
            let heads = parts.iter_mut().filter(|part| !part.buffer.is_empty());
            let least = heads.min_by(|a, b| L::name(&a.buffer[0]).cmp(L::name(&b.buffer[0])));
            let Some(mut entry) = least.and_then(|s| s.buffer.pop_front()) else { break false };
            if entries.len() == limit {
                break true;
            }
            if let Some(directory) = directory_of(L::name(&entry), request) {
                from = past(directory);
                let tail = keys::escaped(&from);
                parts.iter_mut().for_each(|part| part.skip_to(&from, &tail));
                entry = L::directory(directory.to_owned());
            } else {
                from = keys::just_after(L::name(&entry).as_bytes());
            }
            entries.push(entry);
        };
        let closed = parts.iter().any(|part| part.closed);
        Ok(Merged { entries, next: more.then_some(from), closed })
    }

    fn parts<L: Listing>(&self, routes: &Routes, bucket_id: BucketId) -> Vec<Part<L>> {
        let List { prefix, delimiter, .. } = self.request;
        let runs = if self.exact { Runs::of } else { Runs::under };
        let from = [&keys::escaped(&self.from)[..], &self.suffix].concat();
        let part = |mut names: Names| {
            if self.exact {
                names.merge.until = [&names.merge.from[..], &[1]].concat().into();
            }
            names.skip_to(&from);
            names.skip_folders(delimiter);
            let (listing, buffer) = Default::default();
            Part { listing, names, buffer, has_more: true, last_limit: 0, closed: false }
        };
        let all = Names::under(routes, &runs(routes.partitions, bucket_id, prefix), prefix);
        all.into_iter().map(part).collect()
    }
}

pub(super) fn cursor(from: &[u8]) -> Vec<u8> {
    [&[CURSOR_FORMAT], from].concat()
}

/// The least name that the page may hold.
pub(crate) fn first_name(request: &List) -> Result<Vec<u8>> {
    let from = match &request.cursor[..] {
        [] if request.start_after.is_empty() => Vec::new(),
        // A directory sorts before what it holds, so one that holds `start_after` is not after it.
        [] => match directory_of(&request.start_after, request) {
            Some(directory) => past(directory),
            None => keys::just_after(request.start_after.as_bytes()),
        },
        [CURSOR_FORMAT, from @ ..] if from.len() <= MAX_NAME_BYTES + 1 => from.to_vec(),
        _ => return Err(Error::Invalid("that is not a list cursor".into())),
    };
    Ok(from.max(request.prefix.clone().into_bytes()))
}

/// The entry that `name` is rolled up into, if any.
fn directory_of<'a>(name: &'a str, request: &List) -> Option<&'a str> {
    let rest = name.strip_prefix(&request.prefix).filter(|_| !request.delimiter.is_empty())?;
    Some(&name[..request.prefix.len() + rest.find(&request.delimiter)? + request.delimiter.len()])
}

/// A lower bound for the names after everything in `directory`.
fn past(directory: &str) -> Vec<u8> {
    // No byte of UTF-8 is this high.
    [directory.as_bytes(), &[u8::MAX]].concat()
}

/// One range's part of a list.
struct Part<L: Listing> {
    listing: L,
    /// Those after the buffer.
    names: Names,
    buffer: VecDeque<L::Entry>,
    has_more: bool,
    last_limit: usize,
    closed: bool,
}

impl<L: Listing> Part<L> {
    /// Whether the merge must wait for this range.
    fn is_starved(&self) -> bool {
        self.buffer.is_empty() && self.has_more
    }

    /// One that has run out may hold a large stem, so it reads four times as much as before. One row
    /// more than is `missing` shows whether the page is the last.
    async fn refill(&mut self, router: &Router, wanted: usize, missing: usize) -> Result<()> {
        self.last_limit = wanted.max(4 * self.last_limit).min(missing) + 1;
        let (entries, scan) = self.listing.next(router, &self.names, self.last_limit).await?;
        (self.buffer, self.has_more) = (entries.into(), scan.next.is_some());
        self.names.skip_to(&scan.next.unwrap_or_default());
        self.closed |= scan.closed;
        Ok(())
    }

    /// `tail` is `name`, escaped.
    fn skip_to(&mut self, name: &[u8], tail: &[u8]) {
        let skipped = self.buffer.partition_point(|entry| L::name(entry).as_bytes() < name);
        self.buffer.drain(..skipped);
        self.names.skip_to(tail);
    }
}
