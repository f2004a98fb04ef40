//! Multipart uploads: one record for the upload, and one for each part, beside the name's others.
//!
//! A part is an ordinary write, with a key, checkpoints, a fence and a receipt, whose body goes to
//! a part's record. A completion is an ordinary write whose layout names the parts' chunks.
//!
//! One command cannot check 10,000 parts, and need not. What a completion has read of them stays
//! true until one is *replaced* or the upload ends, and both change the upload's record. So does
//! a new part, for the sake of a completion that must leave none out.

use keelhaul_model::PartSet;
use keelhaul_model::chunk::{Layout, UploadId};
use keelhaul_model::object::PartInfo;

use super::versions::Versions;
use super::view::View;
use super::{collect, retention};
use crate::format::commands::{
    AbortMultipart, ClearParts, Completion, Content, CreateMultipart, ExpireMultipart, Intent,
    PartNumber,
};
use crate::format::keys::{NamePosition, Note};
use crate::format::records::{Multipart, Receipt, Record, StoredPart};
use crate::format::replies::Reply;
use crate::{Error, Result};

/// It is declined if the upload was to stand in for a put that has a result or a checkpoint.
pub(super) fn create(view: &mut View<'_>, command: CreateMultipart) -> Result<Reply> {
    let CreateMultipart { position, key, put_key, request, fresh, metadata, tag, .. } = command;
    let CreateMultipart { condition, retention, terms, .. } = command;
    let (at, for_put) = (&position, put_key.is_some());
    let (object, mut is_reserved) = (view.get::<Record>(&at.object())?, false);
    if let Some(put_key) = &put_key {
        let (receipt, digest) = (view.receipt(at, put_key)?, put_key.digest());
        is_reserved = receipt.as_ref().is_some_and(Receipt::is_reservation);
        if receipt.is_some() && !is_reserved
            || view.has(&at.checkpoint(&digest))
            || object.as_ref().is_some_and(|record| *record.key == digest)
        {
            return Ok(Reply::DECLINED);
        }
    }
    if let Some(receipt) = view.receipt(at, &key)? {
        let id = receipt.answer_on(request, terms)?.multipart.unwrap_or_default();
        if view.is_closed(at)? {
            // A put has no result yet, and its upload has ended with the bucket.
            return Ok(if for_put { Reply::CLOSED } else { Reply::Created(id) });
        }
        match keep_alive(view, at, id) {
            Err(Error::UploadNotFound) if for_put => {}
            Ok(()) | Err(Error::UploadNotFound) => return Ok(Reply::Created(id)),
            Err(error) => return Err(error),
        }
    }
    if view.is_closed(at)? {
        return Ok(Reply::CLOSED);
    }
    view.check_generation(&key, at)?;
    if !is_reserved {
        view.check_unexpired(&key)?;
    }
    let Some(fresh) = fresh else { return Ok(Reply::DECLINED) };
    // An upload that ends leaves a fence, so no id is ever open twice.
    if collect::is_fenced(view, at, fresh) {
        return Err(Error::Superseded);
    }
    view.need_room()?;

    let mut receipt = Receipt { request, terms: Some(terms), ..view.lasting_receipt(&key) };
    let versions =
        Versions { at, versioning: view.bucket_state(at.bucket_id(), false)?.versioning };
    if let Some(refusal) = retention::refusal(versions, retention.as_ref()) {
        receipt.set_outcome(refusal);
        view.put(at.receipt(&key.digest()), &receipt);
        return Ok(Reply::Decided(receipt));
    }
    let (id, stamp_ms, generation) = (fresh, view.stamp_ms(), view.generation(at)?);
    let record =
        Multipart { id, stamp_ms, generation, for_put, metadata, tag, ..Default::default() };
    let (begun_ms, begun_on) = (Some(stamp_ms.0), Some(object.map_or(0, |it| it.info.version)));
    view.put(at.multipart(id), &Multipart { begun_ms, begun_on, condition, retention, ..record });
    view.put(at.receipt(&key.digest()), &Receipt { multipart: Some(id), ..receipt });
    if let Some(put_key) = put_key.filter(|key| key.is_dated()) {
        // The parts may take hours, and the completion still needs the key.
        view.put(at.receipt(&put_key.digest()), &Receipt::reservation(stamp_ms));
    }
    Ok(Reply::Created(id))
}

pub(super) fn abort(view: &mut View<'_>, command: &AbortMultipart) -> Result<Reply> {
    let AbortMultipart { position: at, key, id } = command;
    if view.receipt(at, key)?.is_none() {
        if view.is_closed(at)? {
            return Ok(Reply::CLOSED);
        }
        let record = open(view, at, *id)?;
        end(view, at, record, Vec::new());
        view.put(at.receipt(&key.digest()), &view.lasting_receipt(key));
    }
    Ok(Reply::DONE)
}

/// Tells the keeper that somebody is still working on the upload.
pub(super) fn keep_alive(view: &mut View<'_>, at: &NamePosition, id: UploadId) -> Result<()> {
    let (record, stamp_ms) = (open(view, at, id)?, view.stamp_ms());
    if record.stamp_ms != stamp_ms {
        view.put(at.multipart(id), &Multipart { stamp_ms, ..record });
    }
    Ok(())
}

/// Makes `content` a part, in place of any that has its number.
pub(super) fn store_part(
    view: &mut View<'_>,
    intent: &Intent,
    PartNumber { multipart, number }: PartNumber,
    Content { size, checksum, layout, tag, .. }: Content,
) -> Result<()> {
    let (at, key) = (&intent.position, intent.position.part(multipart, number));
    let writer = intent.upload.ok_or_else(|| Error::Invalid("a part needs an upload".into()))?;
    let old = view.get::<StoredPart>(&key)?;
    let mut upload = Multipart { stamp_ms: view.stamp_ms(), ..open(view, at, multipart)? };
    let count = if old.is_some() { &mut upload.replacements } else { &mut upload.additions };
    *count = count.wrapping_add(1);
    view.put(at.multipart(multipart), &upload);
    if let Some(old) = old {
        collect::discard(view, at, Note::Attempt(old.writer), old.layout);
    }
    let info = PartInfo { number, size, checksum, modified_ms: view.sent_ms, tag };
    view.put(key, &StoredPart { info, layout, writer });
    Ok(())
}

/// Ends an upload whose parts become an object in this command, if they are still the same.
pub(super) fn complete(
    view: &mut View<'_>,
    at: &NamePosition,
    completion: Completion,
    joined_bytes: u64,
) -> Result<()> {
    let record = open(view, at, completion.id)?;
    if record.replacements != completion.replacements
        || completion.additions.is_some_and(|seen| seen != record.additions)
    {
        return Err(Error::PartReplaced);
    }
    end(view, at, Multipart { joined_bytes, ..record }, completion.used);
    Ok(())
}

/// It is done if the upload has ended, now or earlier, and still has its record.
pub(super) fn expire(view: &mut View<'_>, seen: &ExpireMultipart) -> Result<Reply> {
    match view.get::<Multipart>(&seen.position.multipart(seen.id))? {
        Some(record) if record.used.is_some() => Ok(Reply::DONE),
        Some(record) if record.stamp_ms == seen.stamp_ms => {
            end(view, &seen.position, record, Vec::new());
            Ok(Reply::DONE)
        }
        _ => Ok(Reply::DECLINED),
    }
}

pub(super) fn clear_parts(view: &mut View<'_>, command: &ClearParts) -> Result<Reply> {
    let ClearParts { position: at, id, numbers, is_last } = command;
    let record = view.get::<Multipart>(&at.multipart(*id))?;
    let Some((used, mut record)) = record.and_then(|it| Some((PartSet(it.used.clone()?), it)))
    else {
        return Ok(Reply::DECLINED);
    };
    let (mut garbage, mut first_writer) = (Layout::default(), None);
    for &number in numbers {
        let key = at.part(*id, number);
        let Some(part) = view.get::<StoredPart>(&key)? else { continue };
        if used.contains(number) {
            record.joined_bytes = record.joined_bytes.saturating_sub(part.info.size);
        } else {
            first_writer.get_or_insert(part.writer);
            garbage.extents.extend(part.layout.extents);
        }
        view.remove(key);
    }
    if let Some(writer) = first_writer {
        collect::discard(view, at, Note::Attempt(writer), garbage);
    }
    if *is_last {
        view.remove(at.multipart(*id));
    } else {
        view.put(at.multipart(*id), &record);
    }
    Ok(Reply::DONE)
}

/// The upload's record, unless it has ended.
pub(super) fn find(
    view: &mut View<'_>,
    at: &NamePosition,
    id: UploadId,
) -> Result<Option<Multipart>> {
    let generation = view.generation(at)?;
    let record = view.get::<Multipart>(&at.multipart(id))?;
    Ok(record.filter(|record| record.is_open(generation)))
}

fn open(view: &mut View<'_>, at: &NamePosition, id: UploadId) -> Result<Multipart> {
    find(view, at, id)?.ok_or(Error::UploadNotFound)
}

fn end(view: &mut View<'_>, at: &NamePosition, record: Multipart, used: Vec<u8>) {
    collect::fence(view, at, record.id);
    let ended = Multipart { used: Some(used), metadata: None, ..record };
    view.put(at.multipart(ended.id), &ended);
}
