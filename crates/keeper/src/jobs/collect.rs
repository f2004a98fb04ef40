//! The jobs that work through the catalog: garbage notes, abandoned checkpoints, and old records.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::{SinkExt, StreamExt};
use keelhaul_catalog::{Cursor, Garbage, Retention};

use super::{Job, Scan, rest_for, rest_for_waiting, time_to_read};
use crate::reclaim::{Condemned, NOTES_PER_COMMAND, PARALLEL_PROOFS};
use crate::{Error, Keeper};

/// More ends a pass sooner, and loads more shards at once.
const PARALLEL_RANGES: usize = 16;
/// Each range is scanned while this many of its batches are being condemned. Clients have many
/// commands in flight when a shard is slow, so with only one the collector would fall behind them.
const PARALLEL_BATCHES: usize = 4;

/// Chunks are gathered up to this many before they are deleted. A round costs each storage node a
/// few syncs of each of its segments, however few chunks it has, so rounds should be large.
const CHUNKS_PER_GROUP: usize = 1000;
const MAX_ROUND: usize = 1 << 18;

/// The most of one name's garbage that a pass takes on, apart from versions. The rest waits for the
/// next pass.
const EXTENTS_PER_NAME: usize = 1 << 14;

/// Deletes the chunks of replaced and deleted versions, of attempts that lost, and of orphans.
pub(super) struct Collect;

impl Job for Collect {
    const NAME: &str = "collect";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        // A restore may yet be undone, and that would bring back versions that are garbage now.
        if keeper.reclaimer().spares_orphans() {
            return Ok(rest_for(Duration::ZERO));
        }
        let parts = futures::stream::iter(keeper.catalog.scanner().cursors().await?);
        let round = (keeper.map().groups.len() * CHUNKS_PER_GROUP).clamp(1, MAX_ROUND);
        // The catalog works on one round while the disks work on the last.
        let (condemned, to_delete) = mpsc::channel(round);
        let proofs = parts.map(move |part| condemn(keeper, part, condemned.clone()));
        let proofs = proofs.buffer_unordered(PARALLEL_RANGES).collect::<Vec<_>>();
        let deletions = to_delete.chunks(round).for_each(async |chunks| {
            let count = chunks.len() as u64;
            keeper.reclaimer().delete(chunks).await;
            keeper.metrics.collected_chunks.inc_by(count);
        });
        let (results, ()) = tokio::join!(proofs, deletions);
        let left = results.into_iter().collect::<Result<Vec<_>, _>>()?;
        if left.iter().any(|left| left.has_backlog) {
            return Ok(rest_for(Duration::ZERO));
        }
        let wait = keeper.config.grace.0.min(keeper.config.abandon_after.0);
        Ok(rest_for_waiting(wait, left.iter().map(|left| left.waiting).sum()))
    }
}

/// What a pass left of one range's notes.
#[derive(Default)]
struct Left {
    /// How many were not yet due.
    waiting: u64,
    /// Whether any were due.
    has_backlog: bool,
}

/// Notes that are due, and that are condemned together.
enum Batch {
    Versions(Vec<Garbage>),
    /// A list for each name.
    Attempts(Vec<Vec<Garbage>>),
    Suspects(Vec<Garbage>),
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

/// Goes through one range's notes. A batch that fails does not keep the others waiting.
async fn condemn(
    keeper: &Keeper,
    part: Cursor,
    mut condemned: mpsc::Sender<Condemned>,
) -> Result<Left, Error> {
    let (due, batches) = mpsc::channel(0);
    let mut proofs = batches.map(|batch| prove(keeper, batch)).buffer_unordered(PARALLEL_BATCHES);
    let forward = async {
        let mut result = Ok(());
        while let Some(proofs) = proofs.next().await {
            for proof in proofs {
                for chunk in proof.map_err(|error| result = Err(error)).unwrap_or_default() {
                    let _ = condemned.feed(chunk).await; // The receiver outlasts us.
                }
            }
        }
        result
    };
    let (left, result) = tokio::join!(find_due(keeper, part, due), forward);
    result.and(left)
}

async fn find_due(
    keeper: &Keeper,
    part: Cursor,
    mut due: mpsc::Sender<Batch>,
) -> Result<Left, Error> {
    let (scanner, config) = (keeper.catalog.scanner(), &keeper.config);
    let (mut scan, mut versions, mut waiting) = (Scan(Some(part)), Vec::new(), 0);
    let (mut attempts, mut suspects) = (ByName::default(), ByName::default());
    while let Some(notes) = scan.next(|at| async move { scanner.garbage(&at).await }).await? {
        let mut batches = Vec::new();
        for note in notes {
            // A version may have readers, and a suspect a writer.
            match (note.version, note.is_suspect) {
                (Some(_), _) if note.age >= config.grace.0 => versions.push(note),
                (None, true) if note.age >= config.abandon_after.0 => suspects.add(note),
                (None, false) => attempts.add(note),
                _ => waiting += 1,
            }
            if versions.len() >= NOTES_PER_COMMAND {
                batches.push(Batch::Versions(std::mem::take(&mut versions)));
            }
        }
        if scan.has_ended() {
            batches.push(Batch::Versions(std::mem::take(&mut versions)));
        }
        batches.push(Batch::Attempts(attempts.take_finished(&scan)));
        batches.push(Batch::Suspects(suspects.take_finished(&scan).concat()));
        for batch in batches {
            let _ = due.feed(batch).await; // The receiver outlasts us.
        }
    }
    Ok(Left { waiting, has_backlog: attempts.has_overflowed || suspects.has_overflowed })
}

/// The chunks that can go, from each of the proofs that a batch needs.
async fn prove(keeper: &Keeper, batch: Batch) -> Vec<Result<Vec<Condemned>, Error>> {
    match batch {
        Batch::Versions(notes) => vec![keeper.reclaimer().condemn_versions(&notes).await],
        Batch::Suspects(notes) => vec![keeper.reclaimer().condemn_suspects(&notes).await],
        Batch::Attempts(names) => {
            let names = futures::stream::iter(names);
            let proofs = names.map(async |notes| keeper.reclaimer().condemn_notes(&notes).await);
            proofs.buffer_unordered(PARALLEL_PROOFS).collect().await
        }
    }
}

/// Gives up on uploads whose checkpoints have stopped changing, which makes them garbage.
pub(super) struct Expire;

impl Job for Expire {
    const NAME: &str = "expire";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let (catalog, wait) = (&keeper.catalog, keeper.config.abandon_after.0);
        let mut scan = Scan::start();
        while let Some(page) =
            scan.next(|at| async move { catalog.scanner().checkpoints(&at).await }).await?
        {
            for upload in &page {
                if upload.age >= wait && catalog.collector().expire_checkpoint(upload).await? {
                    keeper.metrics.expired_uploads.inc();
                }
            }
        }
        Ok(rest_for(wait))
    }
}

/// Forgets the receipts, tombstones and fences that are no longer needed.
pub(super) struct Purge;

impl Job for Purge {
    const NAME: &str = "purge";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let lasting = keeper.config.retention.0;
        let brief = keeper.config.retry_window.0.min(lasting);
        let chosen = keeper.config.forget_keys_after.map(|it| it.0);
        let purged = keeper.catalog.purge_forgetting(Retention { brief, lasting }, chosen).await?;
        keeper.metrics.purged_records.inc_by(purged.receipts + purged.tombstones + purged.fences);
        keeper.metrics.old_records.set(purged.old as i64);
        // Each pass reads them all, and a record that is purged late costs only its room.
        let rest = rest_for_waiting(brief, purged.brief).max(rest_for(2 * brief));
        Ok(rest.max(time_to_read(purged.lasting).min(rest_for(lasting))))
    }
}

/// Removes the changes that feeds have kept for long enough.
pub(super) struct TrimFeeds;

impl Job for TrimFeeds {
    const NAME: &str = "trim_feeds";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        /// A pass reads little more than it removes, so frequent ones only spread the work out.
        const LONGEST_REST: Duration = Duration::from_secs(60);
        let retention = keeper.config.feed_retention.0;
        keeper.metrics.purged_records.inc_by(keeper.catalog.feeds().trim(retention).await?);
        Ok(rest_for(retention).min(LONGEST_REST))
    }
}
