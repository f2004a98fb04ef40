//! Multipart uploads: one record for the upload, and one for each part, beside the name's others.
//!
//! A part is an ordinary write, with a key, checkpoints, a fence and a receipt, whose body goes to
//! a part's record. A completion is an ordinary write whose layout names the parts' chunks.
//!
//! One transaction cannot check 10,000 parts, and need not. What a completion has read of them
//! stays true until one is *replaced* or the upload ends, and both change the upload's record.
//! New parts only read that record, so they do not contend with each other.

mod list;
mod upkeep;

use keelhaul_model::PartSet;
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::{Layout, UploadId};
use keelhaul_model::limits::MAX_PARTS;
use keelhaul_model::object::{CreateMultipart, PartId, PartInfo, Tag, Written};
use prost::Message;

pub use self::list::{Assembly, Part};
pub use self::upkeep::Standing;
use crate::intent::{Intent, request_digest};
use crate::keys::{self, Note, Position};
use crate::records::{Multipart, Receipt, Record, StoredPart};
use crate::routes::Place;
use crate::rules::{self, Change};
use crate::view::View;
use crate::{Body, BucketName, Catalog, Error, Result, Write, WriteKey, WriteRequest, now_ms};

/// Parts renew their upload's time no more often than this, since each renewal makes the other
/// parts that are committing try again.
const RENEWAL_SPACING_MS: u64 = 1000;

/// One multipart upload.
#[derive(Clone, Copy, Debug)]
pub struct MultipartName<'a> {
    /// Where its object will be.
    pub bucket: BucketName<'a>,
    /// Its object's name.
    pub name: &'a str,
    /// As [`Catalog::create_multipart`] gave it.
    pub id: &'a [u8],
}

/// What a completion knows of its upload.
#[derive(Debug)]
pub(crate) struct Ending {
    id: UploadId,
    /// As of before the parts were read.
    replacements: u64,
    used: PartSet,
}

impl Catalog {
    /// Begins a multipart upload whose id is `fresh`, or returns the one that `key` began.
    ///
    /// With `for_put`, one that has ended is replaced, and there is no id if a put with this key
    /// has a result or a checkpoint.
    pub async fn create_multipart(
        &self,
        tenant: &str,
        request: &CreateMultipart,
        key: WriteKey,
        fresh: UploadId,
    ) -> Result<Option<[u8; 16]>> {
        let bucket = BucketName { tenant, name: &request.bucket };
        let rule = |view: &mut View<'_>, at: &Position| create(view, at, request, key, fresh);
        Ok(self.at_name(bucket, &request.name, rule).await?.1.map(keys::upload_bytes))
    }

    /// Begins an attempt to write a part. Its commit replaces any part of the same number.
    pub async fn begin_part(&self, request: WriteRequest<'_>, part: &PartId) -> Result<Write> {
        if !(1..=MAX_PARTS).contains(&part.number) {
            return Err(Error::Invalid(format!("part numbers go from 1 to {MAX_PARTS}")));
        }
        if request.condition.is_some_and(|condition| condition.test.is_some())
            || request.metadata.is_some_and(|metadata| metadata.encoded_len() > 0)
        {
            return Err(Error::Invalid("a part has no condition or metadata".into()));
        }
        self.begin_write(request, Some((parse_id(&part.multipart)?, part.number))).await
    }

    /// Ends an upload with no object, or replays the success that `key` had.
    pub async fn abort_multipart(&self, upload: MultipartName<'_>, key: WriteKey) -> Result<()> {
        let (id, key) = (parse_id(upload.id)?, key.derive(upload.id));
        let abort = |view: &mut View<'_>, at: &Position| {
            if !view.has(&at.receipt(&key.digest)) {
                let record = open(view, at, id)?;
                end(view, at, record, &PartSet::default());
                let stamp_ms = now_ms().max(key.issued_ms);
                view.put(at.receipt(&key.digest), &Receipt { stamp_ms, ..Receipt::default() });
            }
            Ok(())
        };
        self.at_name(upload.bucket, upload.name, abort).await.map(drop)
    }

    /// Runs `rule` on a name's records, once its bucket is known to be open.
    async fn at_name<T>(
        &self,
        bucket: BucketName<'_>,
        name: &str,
        rule: impl Fn(&mut View<'_>, &Position) -> Result<T>,
    ) -> Result<(Position, T)> {
        let patience = &mut self.patience();
        loop {
            let known = self.resolve(bucket, patience).await?;
            let position = self.position(known.id, name, patience).await?;
            let decide = |view: &mut View<'_>| {
                let closed = view.has(&view.range().closure_key(known.id));
                (!closed).then(|| rule(view, &position)).transpose()
            };
            let place = Place::At(position.as_bytes());
            if let Some(result) = self.transact(place, patience, decide).await? {
                return Ok((position, result));
            }
            self.settle(&known, &position, patience)
                .await
                .map_err(|error| patience.blame(error))?;
        }
    }
}

impl Write {
    /// The commit point of a multipart upload: stores the `used` parts, which `layout` joins, and
    /// ends the upload. Or it replays the result that the key had.
    pub async fn complete(
        &self,
        parts: Assembly,
        used: PartSet,
        (sum, layout): (BodySum, Layout),
        tag: Option<Tag>,
    ) -> Result<Written> {
        let Multipart { id, replacements, metadata, .. } = parts.upload;
        let body = Body { sum, layout, metadata, tag };
        self.store(sum, Change::Complete(body, Ending { id, replacements, used })).await
    }
}

fn parse_id(id: &[u8]) -> Result<UploadId> {
    keys::upload_from(id).ok_or(Error::UploadNotFound)
}

fn create(
    view: &mut View<'_>,
    at: &Position,
    request: &CreateMultipart,
    key: WriteKey,
    fresh: UploadId,
) -> Result<Option<UploadId>> {
    let CreateMultipart { metadata, tag, for_put, .. } = request.clone();
    let put_receipt = if for_put { view.get::<Receipt>(&at.receipt(&key.digest))? } else { None };
    let is_reserved = put_receipt.is_some_and(|receipt| receipt.is_reservation());
    if for_put {
        let has_result = put_receipt.is_some() && !is_reserved;
        let has_checkpoint = view.has(&at.checkpoint(&key.digest));
        let is_current = view.get::<Record>(&at.object())?.is_some_and(|it| it.key == key.digest);
        if has_result || has_checkpoint || is_current {
            return Ok(None);
        }
    }
    let digest = request_digest(&[
        &metadata.clone().unwrap_or_default().encode_to_vec(),
        &tag.clone().unwrap_or_default().encode_to_vec(),
    ]);
    // A put's key is the completion's, so this receipt needs another.
    let receipt_key = at.receipt(&key.derive(&[u8::from(for_put)]).digest);
    if let Some(receipt) = view.get::<Receipt>(&receipt_key)? {
        let receipt = receipt.answer(digest)?;
        let id = UploadId { started_ms: receipt.modified_ms, random: receipt.checksum };
        match keep_alive(view, at, id, now_ms()) {
            Err(Error::UploadNotFound) if for_put => {}
            Ok(()) | Err(Error::UploadNotFound) => return Ok(Some(id)),
            Err(error) => return Err(error),
        }
    }
    if !is_reserved && key.is_behind(view.guard()?.horizon_ms) {
        return Err(Error::KeyExpired);
    }
    // An upload that ends leaves a fence, so no id is ever open twice.
    if rules::is_fenced(view, at, fresh)? {
        return Err(Error::Superseded);
    }
    let (id, active_ms, tick) = (fresh, now_ms(), view.guard()?.tick);
    let generation = rules::generation(view, at)?;
    let record = Multipart {
        id,
        active_ms,
        tick,
        generation,
        for_put,
        metadata,
        tag,
        ..Multipart::default()
    };
    view.put(at.multipart(fresh), &record);
    let receipt = Receipt {
        stamp_ms: active_ms.max(key.issued_ms),
        request: digest,
        modified_ms: fresh.started_ms,
        checksum: fresh.random,
        ..Receipt::default()
    };
    view.put(receipt_key, &receipt);
    if for_put && key.is_dated() {
        // The parts may take hours, and the completion still needs the key.
        view.put(at.receipt(&key.digest), &Receipt::reservation(active_ms));
    }
    Ok(Some(fresh))
}

/// The upload's record, unless it has ended.
fn open(view: &mut View<'_>, at: &Position, id: UploadId) -> Result<Multipart> {
    let generation = rules::generation(view, at)?;
    let record = view.get::<Multipart>(&at.multipart(id))?;
    record.filter(|record| record.is_open(generation)).ok_or(Error::UploadNotFound)
}

impl Multipart {
    /// An upload also ends with its bucket (O-69), though its record stays until it expires.
    fn is_open(&self, generation: u64) -> bool {
        self.used.is_none() && self.generation == generation
    }
}

/// Tells the keeper that somebody is still working on the upload.
pub(crate) fn keep_alive(
    view: &mut View<'_>,
    at: &Position,
    id: UploadId,
    now_ms: u64,
) -> Result<()> {
    let record = open(view, at, id)?;
    if record.active_ms.abs_diff(now_ms) >= RENEWAL_SPACING_MS {
        let tick = view.guard()?.tick;
        view.put(at.multipart(id), &Multipart { active_ms: now_ms, tick, ..record });
    }
    Ok(())
}

/// Makes `body` the part that `intent` names.
pub(crate) fn store_part(
    view: &mut View<'_>,
    intent: &Intent,
    body: &Body,
    now_ms: u64,
) -> Result<()> {
    let (Some((id, number)), Some(writer)) = (intent.part, intent.upload) else {
        return Err(Error::Invalid("the write is not of a part".into()));
    };
    let at = &intent.position;
    if let Some(old) = view.get::<StoredPart>(&at.part(id, number))? {
        let mut record = open(view, at, id)?;
        record.replacements += 1;
        view.put(at.multipart(id), &record);
        rules::discard(view, at, Note::Attempt(old.writer), old.layout, now_ms);
    }
    keep_alive(view, at, id, now_ms)?;
    let BodySum { size, checksum } = body.sum;
    let info = PartInfo { number, size, checksum, modified_ms: now_ms, tag: body.tag.clone() };
    view.put(at.part(id, number), &StoredPart { info, layout: body.layout.clone(), writer });
    Ok(())
}

/// Ends an upload whose parts become an object in this transaction, if they are still the same.
pub(crate) fn complete(view: &mut View<'_>, at: &Position, ending: &Ending) -> Result<()> {
    let record = open(view, at, ending.id)?;
    if record.replacements != ending.replacements {
        return Err(Error::PartReplaced);
    }
    end(view, at, record, &ending.used);
    Ok(())
}

fn end(view: &mut View<'_>, at: &Position, record: Multipart, used: &PartSet) {
    rules::fence(view, at, record.id);
    let ended = Multipart { used: Some(used.0.clone()), metadata: None, ..record };
    view.put(at.multipart(ended.id), &ended);
}
