//! Records in the catalog how much of a long upload is durable (O-26 to O-29).
//!
//! A checkpoint lets the upload go on through another gateway, and tells the collector that its
//! chunks are not orphans. An upload that ends within its first chunk never makes one, unless it is
//! live: its checkpoints also tell followers where to read.

use std::future::{pending, poll_fn};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use keelhaul_catalog::{Checkpoint, Error as CatalogError, Interruption, Live, Write};
use keelhaul_chunks::{FEWEST_EXTENTS, MAX_EXTENTS, Saved, Writer};
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::Extent;
use keelhaul_model::defect::Defect;
use keelhaul_model::object::{Progress, Put};
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind, Outcome};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::call::{Call, encode};
use crate::commit::Saver;
use crate::live::Listing;
use crate::quotas::{self, Adding};
use crate::timers::{CHECK_EVERY, SLOW_CLIENT};

/// The longest that a stalled upload goes without writing its checkpoint again, or reserving its key.
const LONGEST_REST: Duration = Duration::from_secs(60);

/// An upload's layout is held by its writer, by the chunk that is being sealed, with room to grow, by
/// the latest checkpoint, and by the one that is being recorded.
const BYTES_PER_EXTENT: u64 = 6 * size_of::<Extent>() as u64;

type Recorded = Result<Option<BodySum>, CatalogError>;
/// An error means that the upload should go on through another gateway.
type Tried = Result<Recorded, Error>;

pub(crate) struct Checkpoints<'a> {
    call: Call<'a>,
    write: &'a Write,
    /// The longest durable prefix, and when it should next be recorded.
    latest: Option<Box<(Checkpoint, Instant)>>,
    recording: Option<BoxFuture<'a, Tried>>,
    /// The client cannot let go of its bytes until a checkpoint covers this many.
    wanted: u64,
    /// The catalog has been asked whether this write is already decided.
    looked_up: bool,
    /// When to reserve the key, if there is no checkpoint by then to keep it from expiring.
    reserve_at: Option<Instant>,
    /// The checkpoint that is due when the gateway drains has been asked for.
    has_drained: bool,
    is_copy: bool,
    /// The length of the longest layout that has been paid for (P5.l). The slot pays for the first few.
    charged_extents: u16,
    listing: Option<Box<Listing>>,
}

impl<'a> Checkpoints<'a> {
    /// The layout of `saved` [has been paid for](pay_for_first_layout).
    pub(crate) fn new(call: Call<'a>, write: &'a Write, saved: &Saved) -> Self {
        // By the key's age, or attempts that each ended within the time would never reserve it.
        let wait = LONGEST_REST.saturating_sub(write.key_age()).max(SLOW_CLIENT);
        let (latest, recording, reserve_at) = (None, None, Some(Instant::now() + wait));
        Self {
            call,
            write,
            latest,
            recording,
            wanted: 0,
            looked_up: false,
            reserve_at,
            has_drained: false,
            is_copy: false,
            charged_extents: saved.layout.extents.len().max(FEWEST_EXTENTS) as u16,
            listing: None,
        }
    }

    pub(crate) fn for_copy(call: Call<'a>, write: &'a Write) -> Self {
        // A copy cannot resume, so a checkpoint at a drain would save nothing, and could only fail it.
        Self { is_copy: true, has_drained: true, ..Self::new(call, write, &Saved::default()) }
    }

    /// Records a live upload's first checkpoint, which may be of no bytes (O-160).
    pub(crate) async fn go_live(&mut self, put: &Put, writer: &mut Writer) -> Result<(), Error> {
        let Saved { sum, layout } = writer.saved().clone();
        let checkpoint = Checkpoint { sum, salt: writer.position().salt, layout };
        let (metadata, unsaved) = (put.metadata.clone(), writer.unsaved().to_vec());
        let live = Live {
            writer: put.live,
            attempt: writer.upload(),
            metadata,
            unsaved,
            ..Live::default()
        };
        let (write, saver) = (self.write, Saver::of(self.call));
        let record = || saver.checkpoint(write, checkpoint.clone(), Some(Box::new(live.clone())));
        if !self.call.work(record).await? {
            return Err(held_by_another());
        }
        self.latest = Some(Box::new((checkpoint, next_renewal(self.call))));
        (self.listing, self.looked_up) =
            (Some(Box::new(Listing::new(self.call, put, live)?)), true);
        Ok(())
    }

    pub(crate) fn is_live(&self) -> bool {
        self.listing.is_some()
    }

    /// Tells a live upload's followers that this attempt has failed (O-167).
    pub(crate) async fn interrupt(&mut self, interruption: Interruption) {
        self.settle().await;
        if let Some((listing, latest)) = self.listing.take().zip(self.latest.as_deref()) {
            let mut live = Box::new(listing.live);
            (live.interruption, live.revision) = (Some(interruption), live.revision + 1);
            // Failing this, they wait until the checkpoint expires.
            let (write, saver) = (self.write, Saver::of(self.call));
            _ = self.call.work(|| saver.checkpoint(write, latest.0.clone(), Some(live))).await;
        }
    }

    /// The client has sent bytes.
    pub(crate) fn note_growth(&mut self) {
        self.listing.iter_mut().for_each(|listing| listing.note_growth());
    }

    pub(crate) fn want(&mut self, size: u64) {
        self.wanted = size;
    }

    /// Takes note of what `writer` has saved, and hurries it if the client is waiting or the gateway is draining.
    pub(crate) fn follow(&mut self, writer: &mut Writer) {
        self.pay_for_layout(writer);
        let (saved, position) = (writer.saved(), writer.position());
        let known = self.latest.as_deref().map_or(0, |(checkpoint, ..)| checkpoint.sum.size);
        // A client's body cannot go on after a short block. A copy's has one wherever a part ended.
        let can_go_on = self.is_copy || saved.sum.size.is_multiple_of(BLOCK_SIZE as u64);
        if saved.sum.size > known && can_go_on {
            let layout = saved.layout.clone();
            let checkpoint = Checkpoint { sum: saved.sum, salt: position.salt, layout };
            self.latest = Some(Box::new((checkpoint, Instant::now())));
        }
        if let Some((Listing { live, .. }, latest)) =
            self.listing.as_deref_mut().zip(self.latest.as_mut())
            && live.unsaved != writer.unsaved()
        {
            (live.unsaved, live.revision) = (writer.unsaved().to_vec(), live.revision + 1);
            latest.1 = Instant::now();
        }
        // The upload may have to go on through another gateway, and would else send all this again.
        if !self.has_drained && position.offset > 0 && self.call.gateway.shutdown.is_cancelled() {
            (self.has_drained, self.wanted) = (true, self.wanted.max(position.offset));
        }
        if position.offset >= self.wanted {
            writer.flush(self.wanted);
        }
    }

    /// Records the next checkpoint when it is due, and tells the client. Cancel-safe. An error
    /// means that the upload cannot succeed.
    pub(crate) async fn keep(&mut self) -> Result<(), Error> {
        if self.recording.is_none() {
            let Some(due) = self.due() else { return pending().await };
            if Instant::now().checked_duration_since(due).is_none() {
                match &self.listing {
                    Some(it) => _ = Box::pin(timeout_at(due, it.challenged.notified())).await,
                    None => sleep_until(due).await,
                }
                // The wait for memory may be cancelled.
                self.latest.iter_mut().for_each(|latest| latest.1 = Instant::now());
            }
        }
        let Some((latest, due)) = self.latest.as_deref_mut() else {
            return Box::pin(self.reserve()).await;
        };
        let recording = match &mut self.recording {
            Some(recording) => recording,
            idle => {
                // First, so that whoever settles the recording does not wait for memory.
                let charge = self.call.charge_work().await;
                *due = next_renewal(self.call);
                let live = self.listing.as_deref_mut().map(Listing::for_checkpoint);
                let recording = record(
                    Saver::of(self.call),
                    self.write,
                    latest.clone(),
                    live,
                    !self.looked_up,
                    self.is_copy,
                );
                let recording = self
                    .call
                    .0
                    .gateway
                    .left_out
                    .unless_found(self.call.session.stays, Box::pin(recording));
                idle.insert(Box::pin(recording.inspect(|_| drop(charge))))
            }
        };
        let result = recording.await;
        self.recording = None;
        let result = result?;
        self.looked_up |= result.is_ok();
        match result {
            Ok(Some(BodySum { size, checksum })) => {
                self.call.gateway.metrics.checkpoints.inc();
                let stripe_bytes = self.call.gateway.storage.stripe_bytes();
                self.call.stream.send_note(encode(&Progress { size, checksum, stripe_bytes }));
            }
            Ok(None) if self.wanted == 0 && self.listing.is_none() => {}
            Ok(None) => return Err(held_by_another()),
            Err(error) => {
                let error = Error::from(error);
                if error.outcome() == Outcome::Failed || error.kind == ErrorKind::Superseded {
                    return Err(error);
                }
                tracing::debug!(%error, "could not record a checkpoint");
                *due = Instant::now() + CHECK_EVERY;
            }
        }
        // Afterwards, so that what has been stored counts, and the upload can be resumed from it.
        quotas::check_write(self.call, self.write, Adding::Bytes)
    }

    /// When something is next to be recorded.
    fn due(&self) -> Option<Instant> {
        self.latest.as_deref().map(|(_, due)| *due).or(self.reserve_at)
    }

    /// Pays for the extents of the chunk that is being sealed and of the open one, before they exist.
    /// If there is no memory for them, the writer folds the layout instead. So an upload that has
    /// begun never needs more than it has (P5.g).
    fn pay_for_layout(&mut self, writer: &mut Writer) {
        let extents = MAX_EXTENTS.min(writer.saved().layout.extents.len() + 2);
        let unpaid = extents.saturating_sub(self.charged_extents.into());
        if unpaid > 0 && self.call.try_hold(unpaid as u64 * BYTES_PER_EXTENT) {
            self.charged_extents = extents as u16;
        }
        writer.limit_extents(self.charged_extents.into());
    }

    async fn reserve(&mut self) -> Result<(), Error> {
        // If the key has been refused, the commit says so.
        let is_passing = |error| Error::from(error).outcome() != Outcome::Failed;
        let failed = self.call.work(|| self.write.reserve()).await.is_err_and(is_passing);
        self.reserve_at = failed.then(|| Instant::now() + CHECK_EVERY);
        Ok(())
    }

    /// Waits for `future`. A checkpoint that is being recorded goes on meanwhile, since it holds
    /// memory that `future` may be waiting for.
    pub(crate) fn beside<F: Future + Unpin>(
        &mut self,
        mut future: F,
    ) -> impl Future<Output = F::Output> + Unpin + use<'_, 'a, F> {
        poll_fn(move |cx| {
            self.recording.take_if(|recording| recording.poll_unpin(cx).is_ready());
            future.poll_unpin(cx)
        })
    }

    /// Waits for a checkpoint that is being recorded, so that it does not race with the commit.
    pub(crate) async fn settle(&mut self) {
        if let Some(recording) = self.recording.take() {
            let _ = recording.await;
        }
    }
}

/// The keeper expires a checkpoint that has not been written for `abandon_after`. A third of that leaves
/// time for a renewal to fail.
fn next_renewal(call: Call<'_>) -> Instant {
    Instant::now()
        + match call.gateway.maps.borrow().keeper.abandon_after_ms {
            ms if ms == 0 || Defect::RareRenewal.is_planted() => LONGEST_REST,
            ms => Duration::from_millis(ms / 3).clamp(CHECK_EVERY, LONGEST_REST),
        }
}

/// Pays for the layout that `writer` was resumed with, or else folds it to what a slot pays for.
pub(crate) async fn pay_for_first_layout(call: Call<'_>, writer: &mut Writer) -> Result<(), Error> {
    let unpaid = writer.saved().layout.extents.len().saturating_sub(FEWEST_EXTENTS);
    if unpaid > 0 && !call.try_hold(unpaid as u64 * BYTES_PER_EXTENT) {
        Box::pin(writer.fold_to(FEWEST_EXTENTS)).await?;
    }
    Ok(())
}

/// Returns the checkpoint's sum, or `None` if another attempt holds the checkpoint or has
/// committed. With `look_up`, a write that is bound to fail does so now, and not a terabyte later.
async fn record(
    saver: Saver<'_>,
    write: &Write,
    checkpoint: Checkpoint,
    live: Option<Box<Live>>,
    look_up: bool,
    is_copy: bool,
) -> Recorded {
    if look_up && write.lookup().await?.is_some() {
        return Ok(None);
    }
    let sum = checkpoint.sum;
    let again = is_copy.then(|| checkpoint.clone());
    let mut is_held = saver.checkpoint(write, checkpoint, live).await?;
    // A copy cannot resume, and only a holder's bytes are counted. Of two that go on, the leader stays.
    if let Some(checkpoint) = again.filter(|_| !is_held)
        && write.checkpoint_size().await?.is_some_and(|size| size < sum.size)
    {
        write.start_over().await?;
        is_held = saver.checkpoint(write, checkpoint, None).await?;
    }
    Ok(is_held.then_some(sum))
}

fn held_by_another() -> Error {
    Error::new(ErrorKind::Superseded, "another attempt holds the checkpoint: resume it")
}
