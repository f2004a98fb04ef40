//! Forgets old receipts, tombstones, fences and offers.
//!
//! Each is removed in a transaction that raises the range's guard above it, so what it used to
//! prevent is still refused. The caller's clock chooses only *when* that happens.
//!
//! Nearly all of them are *brief*: their going can end nothing but the retries of a dated key. The
//! rest are kept much longer, for they take an application's key or a slow upload with them.
//!
//! Fences lie between. One takes with it every upload that began earlier, so it goes once the range
//! refuses keys of its age, and no older upload has a checkpoint. An older one with no checkpoint is
//! refused, and its client, which still has every byte, sends it again.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};

use crate::collect::PAGE_ROWS;
use crate::keys::Space;
use crate::records::{self, Fence, Guard, Offer, Progress, Receipt, Tombstone};
use crate::view::View;
use crate::{Catalog, Cursor, Pace, Result};

const PARALLEL_RANGES: usize = 16;
/// Receipts are small and many, and a pass waits a round trip for each page.
const RECEIPT_PAGE_ROWS: usize = 1024;

/// A purge removes what was stamped before these times.
#[derive(Clone, Copy, Debug)]
pub struct Cutoffs {
    /// For tombstones, and for the results of keys that a library made. Such keys are refused once
    /// they are as old as a result that is gone, unless they have a checkpoint or are reserved.
    pub brief_ms: u64,
    /// Such a result also stays until its range has one that is this much newer. So the caller's
    /// clock, however fast, cannot by itself expire the keys of writes that are under way.
    pub lead_ms: u64,
    /// For everything. Uploads as old as anything that this removes are refused, so it must be
    /// further back than the longest upload.
    pub long_ms: u64,
}

/// How many records a pass removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Purged {
    /// Of object and bucket operations.
    pub receipts: u64,
    /// Of deleted objects.
    pub tombstones: u64,
    /// Of collected or overtaken uploads.
    pub fences: u64,
    /// Of processes that died while they fought over a name.
    pub offers: u64,
    /// How many it read and left that are not brief, and so will be there for many more passes.
    pub lasting: u64,
    /// How many it left, of any kind, that are older than `brief_ms` by half of `lead_ms`.
    pub old: u64,
}

/// The cutoffs for one space of one range.
#[derive(Clone, Copy)]
struct Due {
    brief_ms: u64,
    /// For the fences that are not brief. 0 in other spaces.
    fence_ms: u64,
    long_ms: u64,
}

/// What a scan has seen of a range's receipts.
struct Stamps {
    newest_ms: u64,
    /// Of the brief ones that it did not remove.
    oldest_left_ms: u64,
}

impl Stamps {
    fn brief_cutoff(&self, asked: Cutoffs) -> u64 {
        asked.brief_ms.min(self.newest_ms.saturating_add(1).saturating_sub(asked.lead_ms))
    }
}

/// What a purge needs to know of a record.
struct Entry {
    stamp_ms: u64,
    is_brief: bool,
    /// The version that must not come again, if it is a tombstone.
    floor: u64,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    removed: u64,
    lasting: u64,
    old: u64,
}

impl std::ops::Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let (removed, lasting) = (self.removed + other.removed, self.lasting + other.lasting);
        Self { removed, lasting, old: self.old + other.old }
    }
}

impl Catalog {
    /// One pass over the catalog.
    pub async fn purge(&self, cutoffs: Cutoffs) -> Result<Purged> {
        let root = self.purge_part(Space::BucketReceipt, Cursor::default(), cutoffs).await?;
        let receipts = self.purge_space(Space::Receipt, cutoffs).await?;
        let fences = self.purge_space(Space::Fence, cutoffs).await?;
        let tombstones = self.purge_space(Space::Tombstone, cutoffs).await?;
        let offers = self.purge_space(Space::Offer, cutoffs).await?;
        let Tally { lasting, old, .. } = root + receipts + fences + tombstones + offers;
        Ok(Purged {
            receipts: root.removed + receipts.removed,
            tombstones: tombstones.removed,
            fences: fences.removed,
            offers: offers.removed,
            lasting,
            old,
        })
    }

    async fn purge_space(&self, space: Space, cutoffs: Cutoffs) -> Result<Tally> {
        let parts = futures::stream::iter(self.cursors().await?);
        let tallies = parts.map(|part| self.purge_part(space, part, cutoffs));
        let add = async |sum: Tally, tally| Ok(sum + tally);
        tallies.buffer_unordered(PARALLEL_RANGES).try_fold(Tally::default(), add).await
    }

    async fn purge_part(&self, space: Space, part: Cursor, asked: Cutoffs) -> Result<Tally> {
        let mut stamps = Stamps { newest_ms: 0, oldest_left_ms: u64::MAX };
        let first = self.purge_rows(space, part.clone(), asked, &mut stamps).await?;
        // Where later names are also newer, a scan finds the receipt that leads the others too late.
        let overdue_ms = stamps.brief_cutoff(asked).saturating_sub(asked.lead_ms / 4);
        if stamps.oldest_left_ms >= overdue_ms {
            return Ok(first);
        }
        let second = self.purge_rows(space, part, asked, &mut stamps).await?;
        Ok(Tally { removed: first.removed + second.removed, ..second })
    }

    async fn purge_rows(
        &self,
        space: Space,
        part: Cursor,
        asked: Cutoffs,
        stamps: &mut Stamps,
    ) -> Result<Tally> {
        let fence_ms = if space == Space::Fence { self.fence_cutoff(&part).await? } else { 0 };
        let mut cutoffs = Due { brief_ms: asked.brief_ms, fence_ms, long_ms: asked.long_ms };
        let (mut tally, mut due, mut next) = (Tally::default(), Vec::new(), Some(part));
        let (mut pace, old_ms) =
            (Pace::default(), asked.brief_ms.saturating_sub(asked.lead_ms / 2));
        let page_rows = if space == Space::Receipt { RECEIPT_PAGE_ROWS } else { PAGE_ROWS };
        while let Some(cursor) = next {
            let (page, _) = self.rows(space, &cursor, page_rows).await?;
            next = page.next;
            let entries = page.items.iter().map(|(_, value)| Entry::decode(space, value));
            let entries = entries.collect::<Result<Vec<_>>>()?;
            if space == Space::Receipt {
                stamps.newest_ms =
                    entries.iter().map(|entry| entry.stamp_ms).fold(stamps.newest_ms, u64::max);
                cutoffs.brief_ms = stamps.brief_cutoff(asked);
            }
            for (row, entry) in page.items.into_iter().zip(entries) {
                if entry.is_due(cutoffs) {
                    due.push(row);
                    continue;
                }
                tally.old += u64::from(entry.stamp_ms < old_ms);
                if entry.is_brief {
                    stamps.oldest_left_ms = stamps.oldest_left_ms.min(entry.stamp_ms);
                } else {
                    tally.lasting += 1;
                }
            }
            while due.len() >= if next.is_some() { pace.rows() } else { 1 } {
                let rows = &due[..due.len().min(pace.rows())];
                let hope = rows.iter().map(|(key, value)| (key.clone(), Some(value.clone())));
                let (place, patience) = (space.place(&rows[0].0[1..]), &mut self.patience());
                let remove = |view: &mut View<'_>| remove(view, space, rows, cutoffs);
                let removal = self.transact_hoping(place, patience, Some(hope.collect()), remove);
                let (taken, removed) = pace.time(removal).await?;
                due.drain(..taken);
                tally.removed += removed;
            }
        }
        Ok(tally)
    }

    /// Only the comfort of slow uploads depends on this. Any cutoff would be safe.
    async fn fence_cutoff(&self, part: &Cursor) -> Result<u64> {
        let (mut cutoff_ms, mut next) = (u64::MAX, Some(part.clone()));
        while let Some(cursor) = next {
            let (page, guard) = self.rows(Space::Checkpoint, &cursor, PAGE_ROWS).await?;
            cutoff_ms = cutoff_ms.min(guard.horizon_ms);
            for (_, value) in &page.items {
                cutoff_ms = cutoff_ms.min(records::decode::<Progress>(value)?.holder.started_ms);
            }
            next = page.next;
        }
        Ok(cutoff_ms)
    }
}

/// Says how many of `rows` were this range's, and how many of those it removed.
fn remove(
    view: &mut View<'_>,
    space: Space,
    rows: &[(Bytes, Bytes)],
    cutoffs: Due,
) -> Result<(usize, u64)> {
    let old = view.guard()?;
    let (mut guard, mut removed) = (old.clone(), 0);
    let taken = view.range().share_of(rows, |(key, _)| key);
    for (key, scanned) in &rows[..taken] {
        let mut entry = Some(Entry::decode(space, scanned)?);
        // A brief receipt's key is never written again, which saves every member a comparison.
        if !(space == Space::Receipt && entry.as_ref().is_some_and(|entry| entry.is_brief)) {
            entry = view.bytes(key).map(|value| Entry::decode(space, &value)).transpose()?;
        }
        if let Some(entry) = entry.filter(|entry| entry.is_due(cutoffs)) {
            entry.raise(&mut guard, space, cutoffs);
            view.remove(key.clone());
            removed += 1;
        }
    }
    // Raised no more than it must be: each change costs every gateway one rejected commit.
    if guard != old {
        view.put(view.range().guard_key.clone(), &guard);
    }
    Ok((taken, removed))
}

impl Entry {
    fn decode(space: Space, value: &[u8]) -> Result<Self> {
        let (stamp_ms, is_brief, floor) = match space {
            Space::Tombstone => {
                records::decode(value).map(|t: Tombstone| (t.stamp_ms, true, t.version))
            }
            Space::Offer => records::decode(value).map(|it: Offer| (it.made_ms, true, 0)),
            Space::Fence => records::decode(value).map(|it: Fence| (it.stamp_ms, it.brief, 0)),
            _ => records::decode(value).map(|it: Receipt| (it.stamp_ms, it.brief, 0)),
        }?;
        Ok(Self { stamp_ms, is_brief, floor })
    }

    fn is_due(&self, cutoffs: Due) -> bool {
        let early_ms = if self.is_brief { cutoffs.brief_ms } else { cutoffs.fence_ms };
        self.stamp_ms < cutoffs.long_ms.max(early_ms)
    }

    /// Makes `guard` refuse whatever this record did.
    fn raise(&self, guard: &mut Guard, space: Space, cutoffs: Due) {
        let after_ms = self.stamp_ms.saturating_add(1);
        guard.floor = guard.floor.max(self.floor);
        let long_ms = if self.stamp_ms < cutoffs.long_ms {
            guard.long_horizon().max(after_ms)
        } else if space == Space::Receipt {
            guard.long_horizon()
        } else {
            if !self.is_brief {
                guard.fence_horizon_ms = guard.fence_horizon_ms.max(after_ms);
            }
            return;
        };
        (guard.horizon_ms, guard.long_horizon_ms) = (guard.horizon_ms.max(after_ms), Some(long_ms));
    }
}
