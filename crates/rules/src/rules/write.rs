//! Puts, copies, deletes, parts and completions: the tests that every step of a write must pass,
//! and the commit that gives its idempotency key a result.

use std::ops::ControlFlow::{self, Break, Continue};

use keelhaul_model::chunk::Layout;
use keelhaul_model::defect::Defect;
use keelhaul_model::object::condition::Test;
use keelhaul_model::object::{Condition, Edit, ObjectInfo};
use keelhaul_model::{Version, etag_digest};

use super::versions::Versions;
use super::view::View;
use super::{absence, alias, checkpoints, collect, feed, live, multipart, retention, revise};
use crate::format::commands::{Content, Intent, Removal, Write, WriteStep};
use crate::format::keys::{NamePosition, Note, Space};
use crate::format::records::{BucketState, GarbageRecord, Outcome, Progress, Receipt, Record};
use crate::format::replies::Reply;
use crate::{Error, Result};

/// Whether `condition` is true of `object`, or with `None`, of there being none.
pub fn holds(condition: Option<&Condition>, object: Option<&ObjectInfo>) -> bool {
    let version = object.map(|object| object.version);
    match condition.and_then(|condition| condition.test) {
        None => true,
        Some(Test::Absent(_) | Test::AbsentSince(_)) => version.is_none(),
        Some(Test::Present(_)) => version.is_some(),
        Some(Test::Version(wanted)) => version == Some(wanted),
        Some(Test::NotVersion(unwanted)) => version != Some(unwanted),
        Some(Test::Etag(wanted)) => object.is_some_and(|it| etag_digest(&it.etag()) == wanted),
    }
}

fn absent_since(intent: &Intent) -> Option<u64> {
    match intent.condition?.test? {
        Test::AbsentSince(number) => Some(number),
        _ => None,
    }
}

/// What an attempt that may go on has to work with.
pub(super) struct State {
    bucket: BucketState,
    pub(super) record: Option<Record>,
    /// The key's checkpoint, whoever holds it.
    pub(super) progress: Option<Progress>,
    /// A reservation holds the place of the key's receipt.
    pub(super) is_reserved: bool,
    /// The write asks for a name that has stayed absent, and this one may not have (O-108).
    is_disturbed: bool,
}

impl State {
    /// Bytes that were read from this name may replace only the version that they were read from.
    /// Otherwise they would undo the put or the delete that came in between (O-44).
    pub(super) fn check_basis(&self, intent: &Intent) -> Result<()> {
        let current = self.record.as_ref().map(|record| record.info.version);
        match intent.based_on {
            Some(version) if current != Some(version) => Err(Error::SourceChanged),
            _ => Ok(()),
        }
    }

    fn versions<'a>(&self, intent: &'a Intent) -> Versions<'a> {
        Versions { at: &intent.position, versioning: self.bucket.versioning }
    }

    fn meets(&self, intent: &Intent) -> bool {
        !self.is_disturbed && self.passes(intent.condition.as_ref())
    }

    /// Whether a set that is no undo would leave the name with one more version.
    fn would_grow(&self, intent: &Intent, edit: &Edit) -> bool {
        let is_kept = |old| self.versions(intent).would_keep(old);
        !edit.in_place
            && !edit.is_undo()
            && self.record.as_ref().map_or(edit.version_id.is_some(), is_kept)
    }

    fn passes(&self, condition: Option<&Condition>) -> bool {
        holds(condition, self.record.as_ref().map(|record| &record.info))
    }

    /// The start of the receipt of a write that makes or changes a version.
    fn new_receipt(&self, view: &View<'_>, intent: &Intent) -> Receipt {
        let terms = self.versions(intent).take_retention().then(|| intent.terms());
        Receipt { terms, ..new_receipt(view, intent) }
    }

    /// Makes `receipt` that of a write whose condition is false.
    fn fail(&self, receipt: &mut Receipt) {
        receipt.set_outcome(Outcome::ConditionFailed);
        receipt.found_nothing = self.record.is_none();
    }
}

pub(super) fn step(view: &mut View<'_>, Write { intent, step, claim }: Write) -> Result<Reply> {
    let step = step.ok_or_else(|| Error::Invalid("a write of an unknown kind".into()))?;
    let mut state = match admit(view, &intent)? {
        Continue(state) => state,
        Break(reply) => {
            // A full shard still answers a repeat, and leaves its chunks for the sweep to find.
            if let (Reply::Decided(receipt), WriteStep::Store(content)) = (&reply, step)
                && !view.context.is_full
            {
                note_loser(view, &intent, *content, receipt);
            }
            return Ok(reply);
        }
    };
    if let Some((fence, claim)) = view.guard.audit_fence.zip(claim)
        && !fence.admits(claim)
    {
        return Ok(Reply::BehindFence(fence));
    }
    let had_record = state.record.is_some();
    let receipt = match step {
        WriteStep::Lookup(()) => return Ok(Reply::DONE),
        WriteStep::Reserve(()) => return Ok(checkpoints::reserve(view, &intent, &state)),
        WriteStep::Resume(()) => return checkpoints::resume(view, &intent, state),
        WriteStep::StartOver(()) => return checkpoints::start_over(view, &intent, state),
        WriteStep::Checkpoint(next) => return checkpoints::save(view, &intent, state, next),
        WriteStep::Store(content) => store(view, &intent, &mut state, *content)?,
        WriteStep::Delete(()) => delete(view, &intent, &mut state, false)?,
        WriteStep::DeleteAndMark(()) => delete(view, &intent, &mut state, true)?,
        WriteStep::SetWithoutGrowth(edit) if state.would_grow(&intent, &edit) => {
            return Err(Error::WouldGrow);
        }
        WriteStep::Set(edit) | WriteStep::SetWithoutGrowth(edit) => {
            set(view, &intent, &state, &edit)?
        }
        WriteStep::RemoveVersion(removal) => remove_version(view, &intent, &state, removal)?,
        WriteStep::Refuse(outcome) => {
            keep(view, &intent, Receipt { outcome, ..new_receipt(view, &intent) })
        }
    };
    let has_receipt = view.has_put_in(Space::Object) || view.has_put_in(Space::Receipt);
    assert!(has_receipt, "a retry of this write would be applied again");
    if had_record && state.record.is_none() {
        let is_readable = view.has_put_in(Space::Garbage) || view.has_put_in(Space::Kept);
        assert!(is_readable, "a pinned download would lose its version");
    }
    if let Some(progress) = state.progress {
        checkpoints::remove(view, &intent.position, &intent.key.digest(), &progress)?;
        if Some(progress.holder) != intent.upload {
            checkpoints::evict(view, &intent.position, progress);
        }
    }
    if view.has_put_in(Space::Object) || had_record && state.record.is_none() {
        live::overtake(view, &intent)?;
    }
    Ok(Reply::Decided(receipt))
}

/// The tests that every step of a write must pass.
fn admit(view: &mut View<'_>, intent: &Intent) -> Result<ControlFlow<Reply, State>> {
    let (position, digest) = (&intent.position, intent.key.digest());
    let record = view.get::<Record>(&position.object())?;
    let receipt = match &record {
        Some(record) if *record.key == digest => Some(record.receipt()),
        _ => view.receipt(position, &intent.key)?,
    };
    let is_reserved = receipt.as_ref().is_some_and(Receipt::is_reservation);
    if let Some(receipt) = receipt.filter(|_| !is_reserved && !Defect::NoReceipt.is_planted()) {
        return Ok(Break(Reply::Decided(receipt)));
    }
    let bucket = view.bucket_state(position.bucket_id(), intent.has_feed)?;
    if bucket.is_closed() {
        return Ok(Break(Reply::CLOSED));
    }
    view.check_generation(&intent.key, position)?;

    let progress = view.get::<Progress>(&position.checkpoint(&digest))?;
    // A checkpoint and a receipt never coexist, so a checkpoint proves that none was purged.
    if progress.is_none() && !is_reserved {
        view.check_unexpired(&intent.key)?;
    }
    if let Some(upload) = intent.upload
        && collect::is_fenced(view, position, upload)
    {
        let successor = progress.filter(|progress| progress.holder != upload);
        return successor.map(|it| Break(Reply::Overtaken(it.size))).ok_or(Error::Superseded);
    }
    if let Some(progress) = &progress
        && Some(progress.holder) == intent.upload
        && progress.generation != view.generation(position)?
    {
        return Err(Error::Superseded);
    }
    let is_disturbed = match absent_since(intent) {
        Some(number) => {
            absence::number(view, position)?.wrapping_add(bucket.expiry_fence) != number
        }
        None => false,
    };
    Ok(Continue(State { bucket, record, progress, is_reserved, is_disturbed }))
}

/// Makes `content` the object or the part, if the write's condition holds.
fn store(
    view: &mut View<'_>,
    intent: &Intent,
    state: &mut State,
    content: Content,
) -> Result<Receipt> {
    check_layout(&content.layout, content.size)?;
    let Content { size, checksum, copied_from, .. } = content;
    let (position, versions) = (&intent.position, state.versions(intent));
    let mut receipt = Receipt { size, checksum, copied_from, ..state.new_receipt(view, intent) };
    let upload = match &content.completes {
        Some(completion) => multipart::find(view, position, completion.id)?,
        None => None,
    };
    let begun_with = upload.as_ref().and_then(|it| it.condition.as_ref());
    if intent.part.is_none() && !(state.meets(intent) && state.passes(begun_with)) {
        state.fail(&mut receipt);
    } else if let Some(refusal) = retention::refusal(versions, intent.retention.as_deref()) {
        receipt.set_outcome(refusal);
    }
    if receipt.outcome() != Outcome::Done {
        note_loser(view, intent, content, &receipt);
        return Ok(keep(view, intent, receipt));
    }
    view.need_room()?;
    receipt.tag = content.tag.clone().map(Box::new);
    if let Some(part) = intent.part {
        multipart::store_part(view, intent, part, content)?;
        return Ok(keep(view, intent, receipt));
    }

    state.check_basis(intent)?;
    if let Some(completion) = content.completes {
        multipart::complete(view, position, completion, size)?;
    }
    let (version, former_ms) = versions.advance(view, state.record.take())?;
    (receipt.version, receipt.alias) = (version, alias::take(view, position, intent.alias));
    receipt.versioned = versions.are_kept();
    receipt.live_id = live::committed_id(view, intent, state.progress.as_ref())?;
    // The receipt lives in the object's record, so a fresh upload adds one key.
    let Content { layout, metadata, tag, .. } = content;
    let mut record = Record::new(&intent.key, &receipt, layout, metadata, tag);
    (record.info.retention_ms, record.info.past) = (versions.retention_ms(), view.new_past());
    record.info.follow(former_ms);
    record.undo_number = state.bucket.undo_number;
    record.info.set_alias(receipt.alias);
    let of_upload = upload.and_then(|it| retention::of_upload(view, &it));
    for asked in of_upload.iter().chain(intent.retention.as_deref()) {
        retention::raise(view, &mut record.info, record.stamp_ms, asked);
    }
    view.put(position.object(), &record);
    if state.is_reserved {
        view.remove(position.receipt(&intent.key.digest()));
    }
    feed::record(view, position, state.bucket, feed::Change::Put, &receipt)?;
    Ok(receipt)
}

fn delete(
    view: &mut View<'_>,
    intent: &Intent,
    state: &mut State,
    always_mark: bool,
) -> Result<Receipt> {
    let (versions, mut receipt) = (state.versions(intent), new_receipt(view, intent));
    receipt.versioned = versions.are_kept();
    if !state.meets(intent) {
        state.fail(&mut receipt);
    } else if let Some(old) = state.record.take() {
        receipt.version = Version(old.info.version);
        receipt.marker = remove_current(view, &intent.position, old, state.bucket)?;
    } else if always_mark && versions.versioning.is_some() {
        view.need_room()?;
        receipt.marker = versions.delete(view, None)?;
    } else if absent_since(intent).is_some() {
        absence::raise(view, versions)?;
    }
    Ok(keep(view, intent, receipt))
}

/// Deletes a name's object, and gives the id of the marker that takes its place, or 0.
pub(super) fn remove_current(
    view: &mut View<'_>,
    at: &NamePosition,
    old: Record,
    bucket: BucketState,
) -> Result<u64> {
    let (stamp_ms, version) = (view.stamp_ms(), Version(old.info.version));
    let change = Receipt { stamp_ms, version, ..Receipt::default() };
    feed::record(view, at, bucket, feed::Change::Delete, &change)?;
    Versions { at, versioning: bucket.versioning }.delete(view, Some(old))
}

fn set(view: &mut View<'_>, intent: &Intent, state: &State, edit: &Edit) -> Result<Receipt> {
    let mut receipt = state.new_receipt(view, intent);
    if !state.meets(intent) {
        state.fail(&mut receipt);
        return Ok(keep(view, intent, receipt));
    }
    state.check_basis(intent)?;
    let (at, asked) = ((&intent.position, state.bucket), intent.retention.as_deref());
    match revise::set(view, at, state.record.clone(), (edit, intent.alias), asked)? {
        Ok(ObjectInfo {
            version,
            size,
            checksum,
            modified_ms,
            tag,
            first_version,
            versioned,
            copied_from,
            past,
            ..
        }) => {
            (receipt.copied_from, receipt.alias) = (copied_from, past.map_or(0, |it| it.alias));
            let (version, tag) = (Version(version), tag.map(Box::new));
            receipt = Receipt { version, size, checksum, tag, first_version, versioned, ..receipt };
            receipt.written_ms = edit.in_place.then_some(modified_ms);
        }
        Err(outcome) => receipt.set_outcome(outcome),
    }
    Ok(keep(view, intent, receipt))
}

fn remove_version(
    view: &mut View<'_>,
    intent: &Intent,
    state: &State,
    removal: Removal,
) -> Result<Receipt> {
    let mut receipt = new_receipt(view, intent);
    match revise::remove(view, (&intent.position, state.bucket), state.record.clone(), removal)? {
        Ok(Some(old)) if old.is_marker => receipt.marker = old.record.info.id(),
        Ok(Some(old)) => receipt.version = Version(old.record.info.id()),
        Ok(None) => {}
        Err(outcome) => receipt.set_outcome(outcome),
    }
    Ok(keep(view, intent, receipt))
}

fn new_receipt(view: &View<'_>, intent: &Intent) -> Receipt {
    let brief = intent.key.is_dated();
    // Once a dated key is refused, so is every attempt that has it.
    let started_ms = intent.upload.filter(|_| !brief).map(|upload| upload.started_ms);
    Receipt { request: intent.request, brief, started_ms, ..view.lasting_receipt(&intent.key) }
}

/// Gives a receipt a record of its own.
fn keep(view: &mut View<'_>, intent: &Intent, receipt: Receipt) -> Receipt {
    view.put(intent.position.receipt(&intent.key.digest()), &receipt);
    receipt
}

/// Notes the chunks of an attempt whose key has `receipt` for its result. That may be the result of
/// this very attempt, whose answer was lost, and that is why a note is only a candidate.
fn note_loser(view: &mut View<'_>, intent: &Intent, content: Content, receipt: &Receipt) {
    let Some(upload) = intent.upload.filter(|_| !content.layout.extents.is_empty()) else { return };
    // Parts' chunks go on to belong to a write with another key.
    let is_put = intent.part.is_none() && content.completes.is_none();
    let is_known = is_put && receipt.request == intent.request;
    let note = GarbageRecord {
        stamp_ms: view.stamp_ms(),
        layout: content.layout,
        result: is_known.then_some(receipt.version.0),
        brief: is_known && intent.key.is_dated(),
        ..GarbageRecord::default()
    };
    view.put(intent.position.garbage(Note::Attempt(upload)), &note);
}

/// The last line of defence against a partial object.
pub(super) fn check_layout(layout: &Layout, size: u64) -> Result<()> {
    let spans = layout.extents.iter().map(|extent| match &extent.chunk {
        Some(chunk) if extent.depth == 0 => u64::from(chunk.size),
        _ => extent.span,
    });
    match spans.fold(0, u64::saturating_add) {
        held if held == size => Ok(()),
        held => Err(Error::Invalid(format!("the chunks hold {held} of {size} bytes"))),
    }
}
