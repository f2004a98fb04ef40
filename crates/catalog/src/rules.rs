//! The rules of a write, as pure functions of the records about one name.
//!
//! Several writes may share a view, and so a transaction. A rule therefore changes nothing until
//! it can no longer fail.

use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::{Layout, UploadId};
use keelhaul_model::defect::Defect;
use keelhaul_model::etag_digest;
use keelhaul_model::object::condition::Test;
use keelhaul_model::object::{Condition, ObjectInfo};

use crate::intent::Intent;
use crate::keys::{Note, Position};
use crate::multipart::{self, Ending};
use crate::records::{
    Counter, Discard, Fence, Guard, Outcome, Progress, Receipt, Record, Tombstone,
};
use crate::view::View;
use crate::{Body, Checkpoint, Error, Result};

/// Whether `condition` is true of `object`, or with `None`, of there being none.
pub fn holds(condition: Option<&Condition>, object: Option<&ObjectInfo>) -> bool {
    let version = object.map(|object| object.version);
    match condition.and_then(|condition| condition.test) {
        None => true,
        Some(Test::Absent(_)) => version.is_none(),
        Some(Test::Present(_)) => version.is_some(),
        Some(Test::Version(wanted)) => version == Some(wanted),
        Some(Test::NotVersion(unwanted)) => version != Some(unwanted),
        Some(Test::Etag(wanted)) => object.is_some_and(|it| etag_digest(&it.etag()) == wanted),
    }
}

/// What a write does if its condition holds.
#[derive(Debug)]
pub(crate) enum Change {
    Store(Body),
    /// Store what was made of a multipart upload's parts, and end the upload.
    Complete(Body, Ending),
    Delete,
    /// Nothing but record this outcome.
    Refuse(Outcome),
}

impl Change {
    fn body(&self) -> Option<&Body> {
        match self {
            Self::Store(body) | Self::Complete(body, _) => Some(body),
            Self::Delete | Self::Refuse(_) => None,
        }
    }
}

/// Whether an attempt may go on, and if so, what came of it.
#[derive(Debug)]
pub(crate) enum Verdict<T> {
    Proceed(T),
    /// The key has this result, and always will.
    Decided(Receipt),
    /// A delete of the bucket has begun. Only the root knows how it ended.
    Closed,
    /// A later attempt has taken over the checkpoint, and has got this far.
    Overtaken {
        size: u64,
    },
}

impl<T> Verdict<T> {
    pub(crate) fn and_then<U>(
        self,
        next: impl FnOnce(T) -> Result<Verdict<U>>,
    ) -> Result<Verdict<U>> {
        match self {
            Self::Proceed(value) => next(value),
            Self::Decided(receipt) => Ok(Verdict::Decided(receipt)),
            Self::Closed => Ok(Verdict::Closed),
            Self::Overtaken { size } => Ok(Verdict::Overtaken { size }),
        }
    }
}

/// What an attempt that may go on has to work with.
#[derive(Debug)]
pub(crate) struct State {
    record: Option<Record>,
    progress: Option<Progress>,
    /// The highest version that the name can ever have had.
    last_version: u64,
    guard: Guard,
    is_reserved: bool,
}

/// The result that an attempt gave its key.
#[derive(Debug)]
pub(crate) struct Applied {
    pub(crate) receipt: Receipt,
    /// The name had neither record nor tombstone, so no read was needed.
    pub(crate) fresh: bool,
}

/// The tests that every step of a write must pass.
pub(crate) fn admit(view: &mut View<'_>, intent: &Intent) -> Result<Verdict<State>> {
    let Intent { position, key, .. } = intent;
    let record = view.get::<Record>(&position.object())?;
    let receipt = match &record {
        Some(record) if record.key == key.digest => Some(record.receipt()),
        _ => view.get(&position.receipt(&key.digest))?,
    };
    let is_reserved = receipt.is_some_and(|receipt| receipt.is_reservation());
    if let Some(receipt) = receipt.filter(|_| !is_reserved && !Defect::NoReceipt.is_planted()) {
        return Ok(Verdict::Decided(receipt));
    }
    if view.has(&view.range().closure_key(intent.bucket_id)) {
        return Ok(Verdict::Closed);
    }

    let guard = view.guard()?;
    let progress = view.get::<Progress>(&position.checkpoint(&key.digest))?;
    // A checkpoint and a receipt never coexist, so a checkpoint proves that none was purged.
    if progress.is_none() && !is_reserved && key.is_behind(guard.horizon_ms) {
        return Err(Error::KeyExpired);
    }
    if let Some(upload) = intent.upload
        && is_fenced(view, position, upload)?
    {
        let successor = progress.filter(|progress| progress.holder != upload);
        return successor.map(|p| Verdict::Overtaken { size: p.size }).ok_or(Error::Superseded);
    }
    if let Some(progress) = &progress
        && Some(progress.holder) == intent.upload
        && progress.generation != generation(view, position)?
    {
        return Err(Error::Superseded);
    }

    let last_version = match &record {
        Some(record) => record.info.version,
        None => view.get::<Tombstone>(&position.tombstone())?.map_or(guard.floor, |t| t.version),
    };
    Ok(Verdict::Proceed(State { record, progress, last_version, guard, is_reserved }))
}

/// The [generation](crate::records::Bucket::generation) of the name's bucket, if that is open.
pub(crate) fn generation(view: &mut View<'_>, at: &Position) -> Result<u64> {
    let key = view.range().generation_key(at.bucket_id());
    Ok(view.get::<Counter>(&key)?.unwrap_or_default().value)
}

/// Keeps the horizon from passing a key, unless it has no need of that.
pub(crate) fn reserve(view: &mut View<'_>, intent: &Intent, now_ms: u64) -> Result<Verdict<()>> {
    admit(view, intent)?.and_then(|state| {
        if intent.key.is_dated() && !state.is_reserved {
            view.put(intent.position.receipt(&intent.key.digest), &Receipt::reservation(now_ms));
        }
        Ok(Verdict::Proceed(()))
    })
}

/// Gives the key its result, unless it has one.
pub(crate) fn commit(
    view: &mut View<'_>,
    intent: &Intent,
    change: &Change,
    now_ms: u64,
) -> Result<Verdict<Applied>> {
    let verdict =
        admit(view, intent)?.and_then(|state| apply(view, intent, change, state, now_ms))?;
    let lost_to = match &verdict {
        Verdict::Proceed(it) => Some(it.receipt).filter(|it| it.outcome() != Outcome::Done),
        // The receipt may be this very attempt's. That is why a note is only a candidate.
        Verdict::Decided(receipt) => Some(*receipt),
        Verdict::Closed | Verdict::Overtaken { .. } => None,
    };
    if let (Some(receipt), Some(body), Some(upload)) = (lost_to, change.body(), intent.upload)
        && !body.layout.extents.is_empty()
    {
        // Parts' chunks go on to belong to a write with another key.
        let is_put = intent.part.is_none() && matches!(change, Change::Store(_));
        let is_known = is_put && receipt.request == intent.request;
        let (layout, result) = (body.layout.clone(), is_known.then_some(receipt.version));
        let brief = is_known && intent.key.is_dated();
        let note = Discard { since_ms: now_ms, layout, result, brief, ..Discard::default() };
        view.put(intent.position.garbage(Note::Attempt(upload)), &note);
    }
    Ok(verdict)
}

fn apply(
    view: &mut View<'_>,
    intent: &Intent,
    change: &Change,
    state: State,
    now_ms: u64,
) -> Result<Verdict<Applied>> {
    let Intent { position, key, .. } = intent;
    let started_ms = intent.upload.map_or(0, |upload| upload.started_ms);
    let stamp_ms = now_ms.max(key.issued_ms).max(started_ms);
    let (request, brief) = (intent.request, key.is_dated());
    let mut receipt = Receipt { stamp_ms, request, brief, ..Receipt::default() };
    if let Some(body) = change.body() {
        check_layout(&body.layout, body.sum)?;
        (receipt.size, receipt.checksum) = (body.sum.size, body.sum.checksum);
    }

    let current = state.record.as_ref().map(|record| &record.info);
    let fresh = current.is_none() && !view.has(&position.tombstone());
    let mut stored = false;
    match change {
        Change::Refuse(outcome) => receipt.set_outcome(*outcome),
        Change::Store(body) if intent.part.is_some() => {
            multipart::store_part(view, intent, body, now_ms)?;
            receipt.modified_ms = now_ms;
        }
        _ if !holds(intent.condition.as_ref(), current) => {
            receipt.set_outcome(Outcome::ConditionFailed);
        }
        Change::Delete => {
            if let Some(old) = state.record {
                receipt.version = old.info.version;
                view.remove(position.object());
                view.put(position.tombstone(), &Tombstone { stamp_ms, version: receipt.version });
                retire(view, position, old, &state.guard, now_ms);
            }
        }
        Change::Store(body) | Change::Complete(body, _) => {
            check_basis(intent, state.record.as_ref())?;
            if let Change::Complete(_, ending) = change {
                multipart::complete(view, position, ending)?;
            }
            if let Some(old) = state.record {
                retire(view, position, old, &state.guard, now_ms);
            } else if !fresh {
                view.remove(position.tombstone());
            }
            (receipt.version, receipt.modified_ms) = (state.last_version + 1, now_ms);
            view.put(position.object(), &record(intent, body, &receipt));
            stored = true;
        }
    }
    if !stored {
        view.put(position.receipt(&key.digest), &receipt);
    } else if state.is_reserved {
        view.remove(position.receipt(&key.digest));
    }
    if let Some(progress) = state.progress {
        view.remove(position.checkpoint(&key.digest));
        if Some(progress.holder) != intent.upload {
            evict(view, position, progress, now_ms);
        }
    }
    Ok(Verdict::Proceed(Applied { receipt, fresh }))
}

/// Bytes that were read from this name may replace only the version that they were read from.
/// Otherwise they would undo the put or the delete that came in between (O-44).
fn check_basis(intent: &Intent, current: Option<&Record>) -> Result<()> {
    let current = current.map(|record| record.info.version);
    match intent.based_on {
        Some(version) if current != Some(version) => Err(Error::SourceChanged),
        _ => Ok(()),
    }
}

fn record(intent: &Intent, body: &Body, receipt: &Receipt) -> Record {
    let Receipt { version, size, checksum, modified_ms, .. } = *receipt;
    let (metadata, tag) = (body.metadata.clone(), body.tag.clone());
    Record {
        info: ObjectInfo { version, size, checksum, modified_ms, metadata, tag },
        layout: body.layout.clone(),
        key: intent.key.digest.to_vec(),
        request: intent.request,
        stamp_lead_ms: receipt.stamp_ms - modified_ms,
        brief: receipt.brief,
    }
}

/// Gives a version that is being replaced or deleted a garbage note, and its receipt a new home.
fn retire(view: &mut View<'_>, position: &Position, old: Record, guard: &Guard, now_ms: u64) {
    let receipt = old.receipt();
    if !guard.covers(&receipt) {
        view.put(position.receipt(&old.key), &receipt);
    }
    let (layout, info, tick) = (old.layout, Some(old.info), guard.tick);
    let note = Discard { since_ms: now_ms, layout, info, tick, ..Discard::default() };
    view.put(position.garbage(Note::Version(receipt.version)), &note);
}

/// Makes this attempt the holder of the key's checkpoint, if there is one.
pub(crate) fn resume(
    view: &mut View<'_>,
    intent: &Intent,
    upload: UploadId,
    now_ms: u64,
) -> Result<Verdict<Option<Checkpoint>>> {
    admit(view, intent)?.and_then(|state| {
        let Some(mut progress) = state.progress else { return Ok(Verdict::Proceed(None)) };
        if progress.generation != generation(view, &intent.position)? {
            drop_checkpoint(view, &intent.position, &intent.key.digest, progress, now_ms);
            return Ok(Verdict::Proceed(None));
        }
        if progress.holder != upload {
            fence(view, &intent.position, progress.holder);
            (progress.holder, progress.updated_ms) = (upload, now_ms);
            progress.tick = state.guard.tick;
            view.put(intent.position.checkpoint(&intent.key.digest), &progress);
        }
        let sum = BodySum { size: progress.size, checksum: progress.checksum };
        Ok(Verdict::Proceed(Some(Checkpoint { sum, salt: progress.salt, layout: progress.layout })))
    })
}

/// Throws away the key's checkpoint, if another attempt holds one.
pub(crate) fn start_over(view: &mut View<'_>, intent: &Intent, now_ms: u64) -> Result<Verdict<()>> {
    admit(view, intent)?.and_then(|state| {
        if let Some(progress) = state.progress.filter(|old| Some(old.holder) != intent.upload) {
            drop_checkpoint(view, &intent.position, &intent.key.digest, progress, now_ms);
        }
        Ok(Verdict::Proceed(()))
    })
}

/// Records a checkpoint, unless another attempt holds the key's. Says whether it did.
pub(crate) fn checkpoint(
    view: &mut View<'_>,
    intent: &Intent,
    next: &Progress,
) -> Result<Verdict<bool>> {
    admit(view, intent)?.and_then(|state| {
        // A long copy that can no longer commit stops here, and not at its end.
        check_basis(intent, state.record.as_ref())?;
        if let Some((id, _)) = intent.part {
            multipart::keep_alive(view, &intent.position, id, next.updated_ms)?;
        }
        let generation = generation(view, &intent.position)?;
        let next = Progress { tick: state.guard.tick, generation, ..next.clone() };
        match state.progress {
            Some(old) if old.holder != next.holder => return Ok(Verdict::Proceed(false)),
            Some(old) if old.size > next.size || old == next => {}
            _ => view.put(intent.position.checkpoint(&intent.key.digest), &next),
        }
        Ok(Verdict::Proceed(true))
    })
}

/// Removes the checkpoint of a key that has no result, and keeps the key usable.
pub(crate) fn drop_checkpoint(
    view: &mut View<'_>,
    at: &Position,
    digest: &[u8],
    progress: Progress,
    now_ms: u64,
) {
    view.remove(at.checkpoint(digest));
    view.put(at.receipt(digest), &Receipt::reservation(now_ms));
    evict(view, at, progress, now_ms);
}

/// Must go with removing a checkpoint from under its holder.
fn evict(view: &mut View<'_>, position: &Position, progress: Progress, now_ms: u64) {
    fence(view, position, progress.holder);
    discard(view, position, Note::Checkpoint(progress.holder), progress.layout, now_ms);
}

/// Behind a horizon a fence may have been purged, so every upload there counts as fenced.
pub(crate) fn is_fenced(view: &mut View<'_>, at: &Position, upload: UploadId) -> Result<bool> {
    let guard = view.guard()?;
    let horizon_ms = guard.long_horizon().max(guard.fence_horizon_ms);
    Ok(upload.started_ms < horizon_ms || view.has(&at.fence(upload)))
}

pub(crate) fn fence(view: &mut View<'_>, position: &Position, upload: UploadId) {
    if !Defect::NoFence.is_planted() {
        view.put(position.fence(upload), &Fence { stamp_ms: upload.started_ms, brief: false });
    }
}

pub(crate) fn discard(view: &mut View<'_>, at: &Position, note: Note, layout: Layout, now_ms: u64) {
    if !layout.extents.is_empty() {
        view.put(at.garbage(note), &Discard { since_ms: now_ms, layout, ..Discard::default() });
    }
}

/// The last line of defence against a partial object.
pub(crate) fn check_layout(layout: &Layout, sum: BodySum) -> Result<()> {
    let spans = layout.extents.iter().map(|extent| match &extent.chunk {
        Some(chunk) if extent.depth == 0 => u64::from(chunk.size),
        _ => extent.span,
    });
    match spans.fold(0, u64::saturating_add) {
        held if held == sum.size => Ok(()),
        held => Err(Error::Invalid(format!("the chunks hold {held} of {} bytes", sum.size))),
    }
}
