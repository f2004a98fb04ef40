//! Forgets old receipts, tombstones and fences.
//!
//! Each is removed in a transaction that raises the range's guard above it, so what it used to
//! prevent is still refused. The caller's clock chooses only *when* that happens.

use bytes::Bytes;

use crate::collect::PAGE_ROWS;
use crate::keys::Space;
use crate::records::{self, Fence, Guard, Receipt, Tombstone};
use crate::transact::Bounds;
use crate::view::View;
use crate::{Catalog, Result};

/// How many records a pass removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Purged {
    /// Of object and bucket operations.
    pub receipts: u64,
    /// Of deleted objects.
    pub tombstones: u64,
    /// Of collected or overtaken uploads.
    pub fences: u64,
}

impl Catalog {
    /// One pass over the catalog, removing what was stamped before `before_ms`.
    ///
    /// Keys and uploads as old as anything that it removes are refused from then on, so
    /// `before_ms` must be further back than the longest upload with its retries.
    pub async fn purge(&self, before_ms: u64) -> Result<Purged> {
        let receipts = self.purge_space(Space::BucketReceipt, before_ms).await?;
        Ok(Purged {
            receipts: receipts + self.purge_space(Space::Receipt, before_ms).await?,
            tombstones: self.purge_space(Space::Tombstone, before_ms).await?,
            fences: self.purge_space(Space::Fence, before_ms).await?,
        })
    }

    async fn purge_space(&self, space: Space, before_ms: u64) -> Result<u64> {
        let (mut purged, mut next) = (0, Some(Vec::new()));
        while let Some(from) = next {
            let bounds = Bounds { space, from: &from, until: None, limit: PAGE_ROWS };
            let scan = self.scan(bounds, None, &mut self.patience()).await?;
            next = scan.next;
            let mut due = Vec::new();
            for (position, value) in scan.rows {
                if cover(space, &value)?.horizon_ms <= before_ms {
                    due.push(position);
                }
            }
            if !due.is_empty() {
                let remove = |view: &mut View<'_>| remove(view, space, &due, before_ms);
                purged += self.transact(space.place(&due[0]), &mut self.patience(), remove).await?;
            }
        }
        Ok(purged)
    }
}

fn remove(view: &mut View<'_>, space: Space, due: &[Bytes], before_ms: u64) -> Result<u64> {
    let old = view.guard()?;
    let (mut guard, mut removed) = (old.clone(), 0);
    // The range may have been split since the scan.
    let end = view.range().end.as_deref();
    for position in due.iter().filter(|position| end.is_none_or(|end| position[..] < *end)) {
        let key = space.key(position);
        let needed = view.bytes(&key).map(|value| cover(space, &value)).transpose()?;
        if let Some(needed) = needed.filter(|needed| needed.horizon_ms <= before_ms) {
            guard.horizon_ms = guard.horizon_ms.max(needed.horizon_ms);
            guard.floor = guard.floor.max(needed.floor);
            view.remove(key);
            removed += 1;
        }
    }
    // Raised no more than it must be: each change costs every gateway one rejected commit.
    if guard != old {
        view.put(view.range().guard_key.clone(), &guard);
    }
    Ok(removed)
}

/// The lowest guard that makes a record unnecessary.
fn cover(space: Space, value: &[u8]) -> Result<Guard> {
    let (stamp_ms, floor) = match space {
        Space::Tombstone => records::decode(value).map(|t: Tombstone| (t.stamp_ms, t.version))?,
        Space::Fence => (records::decode::<Fence>(value)?.stamp_ms, 0),
        _ => (records::decode::<Receipt>(value)?.stamp_ms, 0),
    };
    Ok(Guard { horizon_ms: stamp_ms.saturating_add(1), floor, ..Guard::default() })
}
