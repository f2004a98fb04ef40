//! Listing: a merge of one ordered scan for each hash partition.
//!
//! A page holds every write that succeeded before it was asked for, but it is no snapshot.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::try_join_all;
use keelhaul_model::BucketId;
use keelhaul_model::limits::{MAX_LIST_ENTRIES, MAX_NAME_BYTES};
use keelhaul_model::object::list_page::Entry;
use keelhaul_model::object::{List, ListPage, ObjectInfo};

use super::router::{Bounds, Router, Scan};
use crate::format::keys::{self, NamePosition, Space};
use crate::format::records::Record;
use crate::shard::retry::Retry;
use crate::{Error, Result, format};

/// A cursor is this byte, then the least name that the next page may hold.
const CURSOR_FORMAT: u8 = 1;
/// Each large directory costs a round of reads. After this many, a page ends early.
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

/// What is listed. There is one for each partition.
pub(super) trait Listing: Default {
    type Entry;

    fn name(entry: &Self::Entry) -> &str;

    fn directory(name: String) -> Self::Entry;

    /// The first entries within `bounds`. The scan says where to go on.
    fn next(
        &mut self,
        router: &Router,
        bounds: Bounds<'_>,
        bucket_id: BucketId,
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
        bounds: Bounds<'_>,
        bucket_id: BucketId,
    ) -> Result<(Vec<Self::Entry>, Scan)> {
        let scan = router.scan(bounds, Some(bucket_id), &mut router.retry()).await?;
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
        let limit = match self.request.limit {
            0 => MAX_LIST_ENTRIES,
            limit => limit.min(MAX_LIST_ENTRIES),
        } as usize;
        let mut partitions =
            self.partitions::<L>(router.maps.routes(retry).await?.partitions, bucket_id);
        let Self { request, mut from, .. } = self;
        let (mut entries, mut rounds) = (Vec::new(), 0);
        let more = loop {
            if partitions.iter().any(Partition::is_starved) {
                if entries.len() == limit || rounds >= MAX_ROUNDS && !entries.is_empty() {
                    break true;
                }
                rounds += 1;
                // A partition's share of what is missing, two standard deviations more, and one to
                // show what follows: one round is nearly always enough.
                let share = (limit - entries.len()).div_ceil(partitions.len());
                let wanted = share + 2 * share.isqrt() + 1;
                let starved = partitions.iter_mut().filter(|partition| partition.is_starved());
                try_join_all(starved.map(|partition| partition.refill(router, wanted))).await?;
                continue;
            }
            let heads = partitions.iter_mut().filter(|partition| !partition.buffer.is_empty());
            let least = heads.min_by(|a, b| L::name(&a.buffer[0]).cmp(L::name(&b.buffer[0])));
            let Some(mut entry) = least.and_then(|s| s.buffer.pop_front()) else { break false };
            if entries.len() == limit {
                break true;
            }
            if let Some(directory) = directory_of(L::name(&entry), request) {
                from = past(directory);
                partitions.iter_mut().for_each(|partition| partition.skip_to(&from));
                entry = L::directory(directory.to_owned());
            } else {
                from = keys::just_after(L::name(&entry).as_bytes());
            }
            entries.push(entry);
        };
        let closed = partitions.iter().any(|partition| partition.closed);
        Ok(Merged { entries, next: more.then_some(from), closed })
    }

    fn partitions<L: Listing>(&self, count: u32, bucket_id: BucketId) -> Vec<Partition<L>> {
        let prefix = &self.request.prefix;
        let only = self.exact.then(|| NamePosition::new(count, bucket_id, prefix));
        let partition = |number| Partition {
            listing: L::default(),
            number,
            bucket_id,
            buffer: VecDeque::new(),
            next: Some(
                [&keys::name_prefix(number, bucket_id, &self.from)[..], &self.suffix].concat(),
            ),
            until: match &only {
                Some(name) => keys::successor(name.as_bytes()),
                None => keys::successor(&keys::name_prefix(number, bucket_id, prefix.as_bytes())),
            },
            appetite: MAX_LIST_ENTRIES as usize,
            closed: false,
        };
        let is_wanted =
            |number: &u8| only.as_ref().is_none_or(|name| name.as_bytes()[0] == *number);
        (0..count).map(|number| number as u8).filter(is_wanted).map(partition).collect()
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

/// One partition's part of a list.
struct Partition<L: Listing> {
    listing: L,
    number: u8,
    bucket_id: BucketId,
    buffer: VecDeque<L::Entry>,
    /// The position to read from next, unless all has been read.
    next: Option<Vec<u8>>,
    until: Option<Vec<u8>>,
    /// Shrinks when what was read gets skipped, so large directories are barely entered.
    appetite: usize,
    closed: bool,
}

impl<L: Listing> Partition<L> {
    /// Whether the merge must wait for this partition.
    fn is_starved(&self) -> bool {
        self.buffer.is_empty() && self.next.is_some()
    }

    async fn refill(&mut self, router: &Router, wanted: usize) -> Result<()> {
        let Some(mut from) = self.next.take() else { return Ok(()) };
        let mut until = self.until.clone();
        // A read of nothing still has to notice a deleted bucket.
        if until.as_ref().is_some_and(|until| from >= *until) {
            from = keys::name_prefix(self.number, self.bucket_id, &[u8::MAX]);
            until = Some(keys::just_after(&from));
        }
        let limit = wanted.min(self.appetite);
        self.appetite = 2 * limit;
        let bounds = Bounds { space: Space::Object, from: &from, until: until.as_deref(), limit };
        let (entries, scan) = self.listing.next(router, bounds, self.bucket_id).await?;
        self.buffer = entries.into();
        self.next = scan.next;
        self.closed |= scan.closed;
        Ok(())
    }

    fn skip_to(&mut self, name: &[u8]) {
        let skipped = self.buffer.partition_point(|entry| L::name(entry).as_bytes() < name);
        self.buffer.drain(..skipped);
        if let Some(next) = self.next.as_mut().filter(|_| self.buffer.is_empty()) {
            let position = keys::name_prefix(self.number, self.bucket_id, name);
            if *next < position {
                *next = position;
                self.appetite = (self.appetite / 8).max(2);
            }
        }
    }
}
