//! Finds the receipts, tombstones and fences that are due, and has their shards remove them.
//!
//! [`crate::rules::purge`] says when one is due, and why it is safe to forget it.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_model::now_ms;

use super::router::{Router, Scan};
use super::scanner::{Cursor, Scanner};
use crate::format::commands::{Action, Entry, Purge, PurgeLimits};
use crate::format::keys::Space;
use crate::format::records::Progress;
use crate::format::replies::Reply;
use crate::{Result, format};
use keelhaul_rules::Purgeable;

/// More ends a pass sooner, and loads more shards at once.
const PARALLEL_RANGES: usize = 16;
/// Each range is scanned while this many of its pages are being purged. Clients have many commands
/// in flight when a shard is slow, so with only one the purge would fall behind them.
const PARALLEL_PAGES: usize = 4;

/// How long records are kept, by their range's own clock.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// For tombstones, most fences, and the results of keys that a library made. Once such a result
    /// is gone, keys of its date are refused, unless they have a checkpoint or are reserved.
    pub brief: Duration,
    /// For everything else. Uploads as old as anything that this removes may be refused, so it must
    /// be longer than the longest upload.
    pub lasting: Duration,
}

impl Retention {
    pub(super) fn limits(self) -> PurgeLimits {
        let [brief_ms, lasting_ms] = [self.brief.min(self.lasting), self.lasting]
            .map(|time| time.as_millis().try_into().unwrap_or(u64::MAX));
        PurgeLimits { brief_ms, lasting_ms, ..PurgeLimits::default() }
    }
}

/// How many records a pass removed, and how many it left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Purged {
    /// Of object and bucket operations.
    pub receipts: u64,
    /// Of deleted objects.
    pub tombstones: u64,
    /// Of collected or overtaken uploads.
    pub fences: u64,
    /// How many it left that are brief.
    pub brief: u64,
    /// How many it left that are not, and so will be there for many more passes.
    pub lasting: u64,
    /// How many it left, of any kind, that have outlived [`Retention::brief`] by half.
    pub old: u64,
}

impl Purged {
    async fn add(self, other: Self) -> Result<Self> {
        Ok(Self {
            receipts: self.receipts + other.receipts,
            tombstones: self.tombstones + other.tombstones,
            fences: self.fences + other.fences,
            brief: self.brief + other.brief,
            lasting: self.lasting + other.lasting,
            old: self.old + other.old,
        })
    }
}

pub(super) async fn purge(
    router: &Router,
    retention: Retention,
    chosen: Option<Duration>,
) -> Result<Purged> {
    let chosen_ms = chosen.map(|time| time.as_millis().try_into().unwrap_or(u64::MAX));
    let limits = PurgeLimits { chosen_ms, ..retention.limits() };
    let ranges = Scanner(router).cursors().await?;
    let mut parts = vec![(Space::BucketReceipt, Cursor::default())];
    let old = chosen.map(|_| Space::OldReceipt);
    for space in [Space::Receipt, Space::Fence, Space::Tombstone].into_iter().chain(old) {
        parts.extend(ranges.iter().map(|range| (space, range.clone())));
    }
    let parts = stream::iter(parts).map(|(space, part)| purge_part(router, space, part, limits));
    parts.buffer_unordered(PARALLEL_RANGES).try_fold(Purged::default(), Purged::add).await
}

async fn purge_part(
    router: &Router,
    space: Space,
    part: Cursor,
    mut limits: PurgeLimits,
) -> Result<Purged> {
    if space == Space::Fence {
        limits.oldest_upload_ms = oldest_upload(router, part.clone()).await?;
    }
    let pages = stream::try_unfold(Some(part), move |cursor| async move {
        let Some(cursor) = cursor else { return Ok(None) };
        Scanner(router).rows(space, &cursor).await.map(Some)
    });
    let pages = pages.map_ok(|scan| purge_page(router, space, scan, limits));
    pages.try_buffer_unordered(PARALLEL_PAGES).try_fold(Purged::default(), Purged::add).await
}

async fn purge_page(
    router: &Router,
    space: Space,
    scan: Scan,
    limits: PurgeLimits,
) -> Result<Purged> {
    let (mut purged, mut rows, wall_ms) = (Purged::default(), Vec::new(), now_ms());
    let old = Duration::from_millis(limits.brief_ms.saturating_add(limits.brief_ms / 2));
    for (position, value) in scan.rows {
        let record = Purgeable::decode(&[space as u8], &value)?;
        let age = record.age(&scan.guard, scan.clock);
        if record.may_leave(space as u8, &limits, age, wall_ms) {
            // The key of a brief receipt is never written again.
            let is_final = space == Space::Receipt && record.is_brief();
            rows.push(Entry { key: space.key(&position), value: is_final.then_some(value) });
        } else {
            *(if record.is_brief() { &mut purged.brief } else { &mut purged.lasting }) += 1;
            purged.old += u64::from(age > old);
        }
    }
    if !rows.is_empty() {
        match router.execute_in(&scan.range, Action::Purge(Purge { limits, rows })).await? {
            Reply::Removed(count) if space == Space::Tombstone => purged.tombstones = count,
            Reply::Removed(count) if space == Space::Fence => purged.fences = count,
            Reply::Removed(count) => purged.receipts = count,
            other => return Err(other.unexpected()),
        }
    }
    Ok(purged)
}

/// Only the comfort of slow uploads depends on this. Any date would be safe.
async fn oldest_upload(router: &Router, part: Cursor) -> Result<Option<u64>> {
    let (mut oldest_ms, mut next) = (None, Some(part));
    while let Some(cursor) = next {
        let scan;
        (scan, next) = Scanner(router).rows(Space::Checkpoint, &cursor).await?;
        for (_, value) in &scan.rows {
            let started_ms = format::decode::<Progress>(value)?.holder.started_ms;
            oldest_ms = Some(started_ms.min(oldest_ms.unwrap_or(u64::MAX)));
        }
    }
    Ok(oldest_ms)
}
