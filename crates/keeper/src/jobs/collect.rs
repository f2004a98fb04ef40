//! The jobs that work through the catalog: garbage notes, abandoned checkpoints, and old records.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::{SinkExt, StreamExt};
use keelhaul_catalog::{Cursor, Cutoffs, Garbage, Pace};

use super::tick::{has_idled, has_waited};
use super::{Job, Scan, rest_for};
use crate::reclaim::{Condemned, PARALLEL_PROOFS};
use crate::{Error, Keeper, millis, now_ms};

/// Each has one transaction under way, so clients' commits never wait behind more than that.
const PARALLEL_RANGES: usize = 16;

/// Chunks are gathered up to this many before they are deleted. Each group of each node gets its
/// own request, which costs a sync, so a large cluster needs large rounds.
const CHUNKS_PER_GROUP: usize = 100;
const MAX_ROUND: usize = 1 << 18;

/// The most of one name's garbage that a pass takes on, apart from versions. The rest waits for the
/// next pass.
const EXTENTS_PER_NAME: usize = 1 << 14;

/// How many of the records that last a purge reads in a second, on average.
const LASTING_ROWS_PER_SECOND: u64 = 20_000;

/// Deletes the chunks of replaced and deleted versions, of attempts that lost, and of orphans.
pub(super) struct Collect;

impl Job for Collect {
    const NAME: &str = "collect";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let parts = futures::stream::iter(keeper.catalog.cursors().await?);
        let round = (keeper.map().groups.len() * CHUNKS_PER_GROUP).clamp(1, MAX_ROUND);
        // The catalog works on one round while the disks work on the last.
        let (condemned, to_delete) = mpsc::channel(round);
        let proofs = parts.map(move |part| condemn(keeper, part, condemned.clone()));
        let proofs = proofs.buffer_unordered(PARALLEL_RANGES).collect::<Vec<_>>();
        let deletions = to_delete.chunks(round).for_each(async |chunks| {
            let count = chunks.len() as u64;
            keeper.delete(chunks).await;
            keeper.metrics.collected_chunks.inc_by(count);
        });
        let (results, ()) = tokio::join!(proofs, deletions);
        let wait = keeper.config.grace.0.min(keeper.config.abandon_after.0);
        let backlogs = results.into_iter().collect::<Result<Vec<_>, _>>()?;
        Ok(rest_for(if backlogs.contains(&Backlog::Left) { Duration::ZERO } else { wait }))
    }
}

/// Whether a pass left notes that were due.
#[derive(Clone, Copy, PartialEq)]
enum Backlog {
    Cleared,
    Left,
}

/// Gathers the notes of a scan by name.
///
/// To prove that a note's chunks can go, the keeper reads all the parts and checkpoints of its name.
/// So a pass makes one proof for each name, and its work grows only as the catalog does. With a
/// proof for each note, one name with many notes and many parts would hold up every other.
#[derive(Default)]
struct ByName {
    /// The last name's list may go on in the next page.
    lists: Vec<Vec<Garbage>>,
    /// In the last list.
    extents: usize,
    has_overflowed: bool,
}

impl ByName {
    fn add(&mut self, note: Garbage) {
        let extents = note.layout.extents.len();
        match self.lists.last_mut().filter(|list| list[0].owner == note.owner) {
            Some(_) if self.extents >= EXTENTS_PER_NAME => self.has_overflowed = true,
            Some(list) => {
                list.push(note);
                self.extents += extents;
            }
            None => {
                self.lists.push(vec![note]);
                self.extents = extents;
            }
        }
    }

    /// Takes the lists that cannot grow any more.
    fn take_finished(&mut self, scan: &Scan) -> Vec<Vec<Garbage>> {
        let finished = self.lists.len().saturating_sub(usize::from(!scan.has_ended()));
        self.lists.drain(..finished).collect()
    }
}

/// Goes through one range's notes. One that fails does not keep the others waiting.
async fn condemn(
    keeper: &Keeper,
    part: Cursor,
    mut condemned: mpsc::Sender<Condemned>,
) -> Result<Backlog, Error> {
    let (catalog, config) = (&keeper.catalog, &keeper.config);
    let (mut scan, mut versions, mut result) = (Scan(Some(part)), Vec::<Garbage>::new(), Ok(()));
    let (mut attempts, mut suspects) = (ByName::default(), ByName::default());
    let mut pace = Pace::default();
    while let Some(notes) = scan.next(|at| async move { catalog.garbage(&at).await }).await? {
        for note in notes {
            // A version may have readers, and a suspect a writer.
            let has_waited = |time| has_waited(config, note.ticks, time);
            match (note.version, note.is_suspect) {
                (Some(_), _) if has_waited(config.grace.0) => versions.push(note),
                (None, true) if has_waited(config.abandon_after.0) => suspects.add(note),
                (None, false) => attempts.add(note),
                _ => {}
            }
        }
        let names = futures::stream::iter(attempts.take_finished(&scan));
        let names = names.map(async |notes| keeper.condemn_notes(&notes).await);
        let mut proofs: Vec<_> = names.buffer_unordered(PARALLEL_PROOFS).collect().await;
        proofs.push(keeper.condemn_suspects(&suspects.take_finished(&scan).concat()).await);
        while versions.len() >= if scan.has_ended() { 1 } else { pace.rows() } {
            proofs.push(keeper.condemn_versions(&mut versions, &mut pace).await);
        }
        for proof in proofs {
            for chunk in proof.unwrap_or_else(|error| {
                result = Err(error);
                Vec::new()
            }) {
                let _ = condemned.feed(chunk).await; // The receiver outlasts us.
            }
        }
    }
    let has_overflowed = attempts.has_overflowed || suspects.has_overflowed;
    result.map(|()| if has_overflowed { Backlog::Left } else { Backlog::Cleared })
}

/// Gives up on uploads whose checkpoints have stopped changing, which makes them garbage.
pub(super) struct Expire;

impl Job for Expire {
    const NAME: &str = "expire";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let (catalog, patience) = (&keeper.catalog, keeper.config.abandon_after.0);
        let mut scan = Scan::start();
        while let Some(page) = scan.next(|at| async move { catalog.checkpoints(&at).await }).await?
        {
            for upload in &page {
                if has_idled(&keeper.config, upload.ticks, upload.updated_ms, patience)
                    && catalog.expire_checkpoint(upload).await?
                {
                    keeper.metrics.expired_uploads.inc();
                }
            }
        }
        Ok(rest_for(patience))
    }
}

/// Forgets the receipts, tombstones and fences that are no longer needed.
pub(super) struct Purge;

impl Job for Purge {
    const NAME: &str = "purge";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let retention = keeper.config.retention.0;
        let window = keeper.config.retry_window.0.min(retention);
        let [brief_ms, long_ms] = [window, retention].map(|it| now_ms().saturating_sub(millis(it)));
        let cutoffs = Cutoffs { brief_ms, lead_ms: millis(window), long_ms };
        let purged = keeper.catalog.purge(cutoffs).await?;
        keeper.metrics.purged_records.inc_by(purged.receipts + purged.tombstones + purged.fences);
        keeper.metrics.old_records.set(purged.old as i64);
        // Each pass reads them all, and a record that is purged late costs only its room.
        let slowest = Duration::from_secs(purged.lasting / LASTING_ROWS_PER_SECOND);
        Ok(rest_for(2 * window).max(slowest.min(rest_for(retention))))
    }
}
