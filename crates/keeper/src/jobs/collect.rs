//! The jobs that work through the catalog: garbage notes, abandoned checkpoints, and old records.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use keelhaul_catalog::{Garbage, Unfinished};

use super::lingering::Lingering;
use super::{Job, Scan, rest_for};
use crate::reclaim::{Condemned, PARALLEL_PROOFS};
use crate::walk::Key;
use crate::{Error, Keeper, millis, now_ms};

/// Due notes are gathered from several pages, up to this many. Their deletions go together, since
/// each request costs a node a sync.
const NOTES_PER_ROUND: usize = 2048;

/// Catalog calls in flight once a note is late by a whole grace time. Until then there are fewer,
/// so that they take less of the batches in which clients' commits wait.
const HURRIED_PROOFS: usize = 512;

/// Deletes the chunks of replaced and deleted versions, and of attempts that lost.
#[derive(Default)]
pub(super) struct Collect {
    /// Replaced versions, by a hash, since names can be long.
    waiting: Lingering<u64>,
    hasher: RandomState,
}

impl Collect {
    /// Only a version can have readers to wait for. The time in its note is by a gateway's clock,
    /// and is trusted only when there are too many to count, or the disks would fill.
    fn is_due(&mut self, note: &Garbage, grace: Duration) -> bool {
        let Garbage { owner, since_ms, version: Some(version), .. } = note else { return true };
        let key = self.hasher.hash_one((owner.bucket_id, &owner.name, version, since_ms));
        match self.waiting.try_see(key) {
            Some(waited) => waited >= grace,
            None => lateness_ms(note, grace).is_some(),
        }
    }
}

impl Job for Collect {
    const NAME: &str = "collect";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let (catalog, grace) = (&keeper.catalog, keeper.config.grace.0);
        let (mut scan, mut due, mut condemned) = (Scan::start(), Vec::new(), Vec::new());
        let mut failure = None;
        // If the scan fails, what is condemned and not yet deleted waits for the sweep.
        while let Some(notes) = scan.next(|at| async move { catalog.garbage(&at).await }).await? {
            due.extend(notes.into_iter().filter(|note| self.is_due(note, grace)));
            if scan.has_ended() || due.len() >= NOTES_PER_ROUND {
                // The catalog works on this round while the disks work on the last.
                let proofs = condemn(keeper, std::mem::take(&mut due), &mut failure);
                (condemned, ()) = tokio::join!(proofs, delete(keeper, condemned));
            }
        }
        self.waiting.end_pass();
        delete(keeper, condemned).await;
        failure.map_or(Ok(rest_for(grace)), Err)
    }
}

/// By the wall clocks. `None` if it is not yet due.
fn lateness_ms(note: &Garbage, grace: Duration) -> Option<u64> {
    let wait_ms = if note.version.is_some() { millis(grace) } else { 0 };
    now_ms().checked_sub(note.since_ms.saturating_add(wait_ms))
}

/// A `failure` does not keep the other notes waiting.
async fn condemn(
    keeper: &Keeper,
    notes: Vec<Garbage>,
    failure: &mut Option<Error>,
) -> Vec<Condemned> {
    let grace = keeper.config.grace.0;
    let is_behind = notes.iter().any(|note| lateness_ms(note, grace) > Some(millis(grace)));
    let mut proofs = futures::stream::iter(&notes)
        .map(|note| keeper.condemn_note(note))
        .buffer_unordered(if is_behind { HURRIED_PROOFS } else { PARALLEL_PROOFS });
    let mut condemned = Vec::new();
    while let Some(proof) = proofs.next().await {
        match proof {
            Ok(chunks) => condemned.extend(chunks),
            Err(error) => *failure = Some(error),
        }
    }
    condemned
}

async fn delete(keeper: &Keeper, chunks: Vec<Condemned>) {
    let count = chunks.len() as u64;
    keeper.delete(chunks).await;
    keeper.metrics.collected_chunks.inc_by(count);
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
