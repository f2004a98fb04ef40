//! The jobs that work through the catalog: garbage notes, abandoned checkpoints, and old records.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use keelhaul_catalog::{Garbage, Unfinished};

use super::lingering::Lingering;
use super::{Job, Scan, rest_for};
use crate::reclaim::PARALLEL_PROOFS;
use crate::walk::Key;
use crate::{Error, Keeper, millis, now_ms};

/// Deletions are gathered up to this many chunks, since each request costs a node a sync.
const CHUNKS_PER_DELETE: usize = 4096;

/// Deletes the chunks of replaced and deleted versions, and of attempts that lost.
pub(super) struct Collect;

impl Job for Collect {
    const NAME: &str = "collect";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let grace = keeper.config.grace.0;
        // Only a version can have readers.
        let is_due = |note: &Garbage| {
            note.version.is_none() || note.since_ms.saturating_add(millis(grace)) <= now_ms()
        };
        let (catalog, mut scan, mut failure) = (&keeper.catalog, Scan::start(), None);
        // If the scan fails, these are lost from view until the sweep finds them.
        let mut condemned = Vec::new();
        while let Some(notes) = scan.next(|at| async move { catalog.garbage(&at).await }).await? {
            let due = notes.iter().filter(|note| is_due(note));
            let proofs: Vec<_> = due.map(|note| keeper.condemn_note(note)).collect();
            let mut proofs = futures::stream::iter(proofs).buffer_unordered(PARALLEL_PROOFS);
            while let Some(proof) = proofs.next().await {
                match proof {
                    Ok(chunks) => condemned.extend(chunks),
                    // One bad note must not keep the others waiting.
                    Err(error) => failure = Some(error),
                }
            }
            if scan.has_ended() || condemned.len() >= CHUNKS_PER_DELETE {
                let count = condemned.len() as u64;
                keeper.delete(std::mem::take(&mut condemned)).await;
                keeper.metrics.collected_chunks.inc_by(count);
            }
        }
        failure.map_or(Ok(rest_for(grace)), Err)
    }
}

/// Gives up on uploads whose checkpoints have stopped changing, which makes them garbage.
#[derive(Default)]
pub(super) struct Expire {
    /// By last chunk and time of update.
    unchanged: Lingering<(Option<Key>, u64)>,
}

impl Job for Expire {
    const NAME: &str = "expire";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let (catalog, patience) = (&keeper.catalog, keeper.config.abandon_after.0);
        let mut scan = Scan::start();
        while let Some(page) = scan.next(|at| async move { catalog.checkpoints(&at).await }).await?
        {
            for upload @ Unfinished { layout, updated_ms, .. } in &page {
                let last = layout.extents.last().and_then(|extent| extent.chunk);
                let state = (last.as_ref().map(Key::of), *updated_ms);
                if self.unchanged.see(state) >= patience
                    && catalog.expire_checkpoint(upload).await?
                {
                    keeper.metrics.expired_uploads.inc();
                }
            }
        }
        self.unchanged.end_pass();
        Ok(rest_for(patience))
    }
}

/// Forgets receipts, tombstones and fences that are older than the retention.
pub(super) struct Purge;

impl Job for Purge {
    const NAME: &str = "purge";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let retention = keeper.config.retention.0;
        let purged = keeper.catalog.purge(now_ms().saturating_sub(millis(retention))).await?;
        keeper.metrics.purged_records.inc_by(purged.receipts + purged.tombstones + purged.fences);
        Ok(rest_for(retention))
    }
}
