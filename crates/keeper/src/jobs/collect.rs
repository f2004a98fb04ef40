//! Works through the catalog's garbage notes, with the [`crew`] if there are many.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::{SinkExt, StreamExt};
use keelhaul_catalog::Garbage;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::crew::{self, CollectWork, Outcome, PARALLEL_RANGES, Part, Shared, Work};
use super::{Job, Scan, rest_for, rest_for_waiting};
use crate::reclaim::{Condemned, NOTES_PER_COMMAND, PARALLEL_PROOFS};
use crate::{Error, Keeper};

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
        let (grace, abandon_after) = (keeper.config.grace.0, keeper.config.abandon_after.0);
        let [grace_ms, abandon_after_ms] =
            [grace, abandon_after].map(|it| it.as_millis().try_into().unwrap_or(u64::MAX));
        let pass = Pass::new(keeper, CollectWork { grace_ms, abandon_after_ms });
        if pass.is_held() {
            return Ok(rest_for(Duration::ZERO));
        }
        let parts = (0..).zip(keeper.catalog.scanner().cursors().await?).map(Part::new);
        crew::share(keeper, &pass, parts.collect()).await;
        let outcome = pass.end()?;
        if outcome.has_backlog {
            return Ok(rest_for(Duration::ZERO));
        }
        Ok(rest_for_waiting(grace.min(abandon_after), outcome.waiting))
    }
}

/// Does a stint of the leader's pass.
pub(super) async fn help(
    keeper: &Keeper,
    work: CollectWork,
    parts: Vec<Part>,
    until: Instant,
) -> Result<Outcome, Error> {
    let pass = Pass::new(keeper, work);
    let left = pass.work_on(parts, Some(until)).await;
    Ok(Outcome { left, ..pass.end()? })
}

/// One pass over the garbage notes.
struct Pass<'a> {
    keeper: &'a Keeper,
    work: CollectWork,
    outcome: Mutex<Outcome>,
    /// A range that fails is left for the next pass.
    failure: Mutex<Option<Error>>,
}

impl<'a> Pass<'a> {
    fn new(keeper: &'a Keeper, work: CollectWork) -> Self {
        Self { keeper, work, outcome: Mutex::default(), failure: Mutex::default() }
    }

    /// A restore may yet be undone, and that would bring back versions that are garbage now.
    fn is_held(&self) -> bool {
        self.keeper.reclaimer().spares_orphans()
    }

    fn end(self) -> Result<Outcome, Error> {
        self.failure.into_inner().map_or(Ok(self.outcome.into_inner()), Err)
    }

    fn note(&self, waiting: u64, has_backlog: bool) {
        let mut outcome = self.outcome.lock();
        outcome.waiting += waiting;
        outcome.has_backlog |= has_backlog;
    }
}

impl Shared for Pass<'_> {
    /// Each ends with a round of deletions.
    const STINT: Duration = Duration::from_secs(5);

    fn work(&self) -> Work {
        Work::Collect(self.work)
    }

    async fn work_on(&self, parts: Vec<Part>, until: Option<Instant>) -> Vec<Part> {
        if self.is_held() {
            return Vec::new();
        }
        let keeper = self.keeper;
        let round = (keeper.map().groups.len() * CHUNKS_PER_GROUP).clamp(1, MAX_ROUND);
        // The catalog works on one round while the disks work on the last.
        let (condemned, to_delete) = mpsc::channel(round);
        let parts = futures::stream::iter(parts);
        let proofs = parts.map(move |part| condemn(self, (part, until), condemned.clone()));
        let proofs = proofs.buffer_unordered(PARALLEL_RANGES).collect::<Vec<_>>();
        let deletions = async {
            let mut rounds = to_delete.chunks(round);
            while let Some(chunks) = rounds.next().await {
                let count = chunks.len() as u64;
                keeper.reclaimer().delete(chunks).await;
                keeper.metrics.collected_chunks.inc_by(count);
            }
        };
        let (results, ()) = tokio::join!(proofs, deletions);
        let fail = |error| *self.failure.lock() = Some(error);
        results.into_iter().filter_map(|rest| rest.map_err(fail).ok()?).collect()
    }

    fn take_in(&self, _: &[Part], outcome: &Outcome) {
        self.note(outcome.waiting, outcome.has_backlog);
    }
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
    fn take_finished(&mut self, has_ended: bool) -> Vec<Vec<Garbage>> {
        let finished = self.lists.len().saturating_sub(usize::from(!has_ended));
        self.lists.drain(..finished).collect()
    }
}

/// Goes through one range's notes. A batch that fails does not keep the others waiting.
async fn condemn(
    pass: &Pass<'_>,
    part: (Part, Option<Instant>),
    mut condemned: mpsc::Sender<Condemned>,
) -> Result<Option<Part>, Error> {
    let (keeper, (due, batches)) = (pass.keeper, mpsc::channel(0));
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
    let (left, result) = tokio::join!(find_due(pass, part, due), forward);
    result.and(left)
}

/// Reads no page after `until`, and gives what is left of the part.
async fn find_due(
    pass: &Pass<'_>,
    (part, until): (Part, Option<Instant>),
    mut due: mpsc::Sender<Batch>,
) -> Result<Option<Part>, Error> {
    let [grace, abandon_after] =
        [pass.work.grace_ms, pass.work.abandon_after_ms].map(Duration::from_millis);
    let (scanner, is_late) =
        (pass.keeper.catalog.scanner(), || until.is_some_and(|it| Instant::now() >= it));
    let (mut scan, mut versions, mut waiting) = (Scan(Some(part.cursor())), Vec::new(), 0);
    let (mut attempts, mut suspects) = (ByName::default(), ByName::default());
    let mut has_ended = is_late();
    while !has_ended
        && let Some(notes) = scan.next(|at| async move { scanner.garbage(&at).await }).await?
    {
        has_ended = scan.has_ended() || is_late();
        let mut batches = Vec::new();
        for note in notes {
            // A version may have readers, and a suspect a writer.
            match (note.version, note.is_suspect) {
                (Some(_), _) if note.age >= grace => versions.push(note),
                (None, true) if note.age >= abandon_after => suspects.add(note),
                (None, false) => attempts.add(note),
                _ => waiting += 1,
            }
            if versions.len() >= NOTES_PER_COMMAND {
                batches.push(Batch::Versions(std::mem::take(&mut versions)));
            }
        }
        if has_ended {
            batches.push(Batch::Versions(std::mem::take(&mut versions)));
        }
        batches.push(Batch::Attempts(attempts.take_finished(has_ended)));
        batches.push(Batch::Suspects(suspects.take_finished(has_ended).concat()));
        for batch in batches {
            let _ = due.feed(batch).await; // The receiver outlasts us.
        }
    }
    pass.note(waiting, attempts.has_overflowed || suspects.has_overflowed);
    Ok(scan.0.map(|cursor| Part::new((part.number, cursor))))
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
