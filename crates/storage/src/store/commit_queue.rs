//! Group commit: one thread that turns a queue of records into batches, with one sync for each.
//!
//! Small and large chunks have a commit queue each, with their own files, so a small chunk's sync has
//! nothing to write but small chunks.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use keelhaul_mux::task;
use keelhaul_queue::Permit;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use super::epochs::Claim;
use super::files::Kind;
use super::heap::HeapSlot;
use super::record::Record;
use super::segment::SegmentWriter;
use super::{Core, Error};

/// Larger batches would save few syncs, and keep the first in them waiting for longer.
const MAX_BATCH_BYTES: u64 = 2 << 20;

/// Each record is two buffers, and one write takes at most 1,024.
const MAX_BATCH_RECORDS: usize = 512;

/// The seals that shared a sync of the heap come within a moment. If the first went alone, they would
/// cost a spinning disk two commits.
const SPINNING_GATHER: Duration = Duration::from_millis(10);

/// What a record needs until it is in the index or has failed. It travels with the record, so a
/// caller that gives up releases nothing early.
pub(super) struct HeldResources {
    pub(super) claim: Claim,
    /// For a small chunk's data.
    pub(super) _memory: Option<Permit>,
    /// A large chunk's blocks.
    pub(super) slots: Option<HeldHeapSlots>,
}

struct Commit {
    record: Record,
    held_resources: HeldResources,
    done: oneshot::Sender<Result<(), Error>>,
}

#[derive(Default)]
pub(super) struct CommitQueue {
    queue: Mutex<Queue>,
    arrived: Condvar,
}

#[derive(Default)]
struct Queue {
    /// Each holds a claim, of which there are a bounded number.
    commits: VecDeque<Commit>,
    closed: bool,
}

impl CommitQueue {
    pub(super) fn start(core: &Arc<Core>, kind: Kind) -> io::Result<(Arc<Self>, JoinHandle<()>)> {
        let commits = Arc::new(Self::default());
        let committer = Committer { core: Arc::clone(core), kind, segment: None, spare: None };
        let name = if kind == Kind::Small { "commit-small" } else { "commit-large" };
        let thread = thread::Builder::new().name(name.into()).spawn({
            let commits = Arc::clone(&commits);
            move || committer.run(&commits)
        })?;
        Ok((commits, thread))
    }

    /// Makes a record durable, and then adds it to the index, in place of a damaged one if there
    /// is any. The receiver hears the outcome.
    pub(super) fn submit(
        self: &Arc<Self>,
        record: Record,
        held_resources: HeldResources,
    ) -> Result<oneshot::Receiver<Result<(), Error>>, Error> {
        let (done, outcome) = oneshot::channel();
        let mut queue = self.queue.lock();
        if queue.closed {
            return Err(Error::Closed);
        }
        queue.commits.push_back(Commit { record, held_resources, done });
        let is_first = queue.commits.len() == 1;
        drop(queue);
        if is_first {
            // The records that came in one read then share a sync.
            let commits = Arc::clone(self);
            task::after_slice(move || _ = commits.arrived.notify_one());
        }
        Ok(outcome)
    }

    /// The thread ends once it has committed what is queued.
    pub(super) fn close(&self) {
        self.queue.lock().closed = true;
        self.arrived.notify_one();
    }

    fn is_empty(&self) -> bool {
        self.queue.lock().commits.is_empty()
    }

    /// Waits for a commit, and returns its footprint.
    fn wait(&self) -> Option<u64> {
        let mut queue = self.queue.lock();
        self.arrived.wait_while(&mut queue, |queue| queue.commits.is_empty() && !queue.closed);
        queue.commits.front().map(|commit| commit.record.sealed.footprint())
    }

    /// Takes as many commits as fit in `room` bytes.
    fn take(&self, mut room: u64) -> Vec<Commit> {
        let mut queue = self.queue.lock();
        let fitting = queue.commits.iter().take(MAX_BATCH_RECORDS).map_while(|commit| {
            room = room.checked_sub(commit.record.sealed.footprint())?;
            Some(())
        });
        let count = fitting.count();
        queue.commits.drain(..count).collect()
    }
}

struct Committer {
    core: Arc<Core>,
    kind: Kind,
    segment: Option<SegmentWriter>,
    /// The next segment, which another thread prepares so that no commit waits for it.
    spare: Option<JoinHandle<Result<SegmentWriter, Error>>>,
}

impl Committer {
    fn run(mut self, commits: &CommitQueue) {
        while let Some(footprint) = commits.wait() {
            if self.kind == Kind::Large && self.core.is_spinning() {
                thread::sleep(SPINNING_GATHER);
            }
            match self.segment_for(footprint) {
                Ok(mut segment) => {
                    let batch = commits.take(segment.room().min(MAX_BATCH_BYTES));
                    let answer = self.commit(&mut segment, batch);
                    self.order_spare(&segment);
                    self.segment = Some(segment);
                    // With nothing more to sync, this thread writes the replies, and wakes no other.
                    if commits.is_empty() {
                        task::run_woken(answer)
                    } else {
                        task::wake_together(answer)
                    }
                }
                Err(error) => {
                    self.core.note_failure(&error);
                    for Commit { held_resources, done, .. } in commits.take(MAX_BATCH_BYTES) {
                        drop(held_resources);
                        let _ = done.send(Err(error.clone()));
                    }
                }
            }
        }
        self.take_spare();
    }

    /// Returns what tells the callers.
    fn commit(&self, segment: &mut SegmentWriter, batch: Vec<Commit>) -> impl FnOnce() + use<> {
        let (mut records, waiters): (Vec<_>, Vec<_>) = batch
            .into_iter()
            .map(|commit| (commit.record, (commit.held_resources, commit.done)))
            .unzip();
        if self.kind == Kind::Small {
            self.core.small_traffic.note();
        }
        let started = Instant::now();
        let outcome = segment.commit(&mut records);
        self.core.metrics.commit_seconds(self.kind).observe(started.elapsed().as_secs_f64());
        match &outcome {
            Ok(()) => {
                let mut index = self.core.index.write();
                for Record { column, sealed, .. } in &records {
                    index.remove(*column, sealed.key);
                    index.insert(*column, *sealed);
                }
                records.last().inspect(|last| self.core.witnesses.lock().note(last.sealed));
                self.core.metrics.sealed_chunks.inc_by(records.len() as u64);
            }
            Err(error) => self.core.note_failure(error),
        }
        move || {
            for (mut held_resources, done) in waiters {
                // A record that failed may still be found by a restart, so its blocks stay too.
                if let Some(slots) = held_resources.slots.take() {
                    slots.keep();
                }
                let outcome = outcome.clone().and_then(|()| held_resources.claim.confirm());
                drop(held_resources);
                let _ = done.send(outcome);
            }
        }
    }

    fn segment_for(&mut self, footprint: u64) -> Result<SegmentWriter, Error> {
        let fits = |segment: &SegmentWriter| segment.room() >= footprint;
        if let Some(segment) = self.segment.take().filter(fits) {
            return Ok(segment);
        }
        if let Some(spare) = self.take_spare().filter(fits) {
            return Ok(spare);
        }
        let size = self.core.tuning.first_segment_bytes.max(SegmentWriter::size_for(footprint));
        match self.kind {
            Kind::Small => self.core.space.take(size)?,
            // The chunk's blocks have found room, and are a thousand times the size of its record.
            _ => self.core.space.overdraw(size),
        }
        prepare(&self.core, self.kind, size)
    }

    /// Segments start small and grow, so a node that holds little takes little.
    fn order_spare(&mut self, current: &SegmentWriter) {
        if self.spare.is_some() || current.room() > current.size() / 4 * 3 {
            return;
        }
        let (core, kind) = (Arc::clone(&self.core), self.kind);
        let size = (current.size() * 2).min(core.max_segment_bytes(kind));
        let thread = thread::Builder::new().name("prepare-segment".into()).spawn(move || {
            core.space.take(size)?;
            prepare(&core, kind, size)
        });
        self.spare = thread.ok();
    }

    /// If there is none, whatever went wrong shows again when the commit queue makes its own.
    fn take_spare(&mut self) -> Option<SegmentWriter> {
        self.spare.take()?.join().ok()?.ok()
    }
}

fn prepare(core: &Arc<Core>, kind: Kind, size: u64) -> Result<SegmentWriter, Error> {
    let mut segment = SegmentWriter::create(core, core.files.next_id(kind), size)?;
    segment.fill_with_zeros()?;
    Ok(segment)
}

/// The slots of a chunk that is being sealed. They are freed if it comes to nothing.
pub(super) struct HeldHeapSlots {
    pub(super) core: Arc<Core>,
    pub(super) slots: Vec<HeapSlot>,
}

impl HeldHeapSlots {
    /// A record owns them now.
    pub(super) fn keep(mut self) {
        self.slots.clear();
    }
}

impl Drop for HeldHeapSlots {
    fn drop(&mut self) {
        self.core.heap.free(self.slots.drain(..));
    }
}
