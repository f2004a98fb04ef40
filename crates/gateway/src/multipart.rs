//! Multipart uploads (O-60 to O-69). The parts themselves come through `put`.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use keelhaul_catalog::{Body, MultipartName, Write, WriteRequest};
use keelhaul_chunks::{Joiner, Upload};
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::UploadId;
use keelhaul_model::limits::{MAX_LIST_PARTS, MAX_NAME_BYTES, MAX_PARTS, MAX_TAG_BYTES};
use keelhaul_model::object::{
    AbortMultipart, CompleteMultipart, CreateMultipart, ListMultiparts, ListParts,
    MultipartCreated, Written,
};
use keelhaul_model::{Error, ErrorKind, Outcome, PartSet};
use keelhaul_mux::Charge;
use keelhaul_node::token::Verb;
use prost::Message;

use crate::call::{Answer, Call, encode};
use crate::commit::Saver;
use crate::memory::WORK_BYTES;
use crate::quotas::{self, Adding};
use crate::{body, lost, validate};

/// The memory that a part may take while it is read: the longest layout, raw and decoded.
const PART_BYTES: u64 = 12 << 10;
/// So many parts are read at once in working memory, if the gateway is full.
const FEW_PARTS: u32 = 4;
const FEW_PARTS_BYTES: u64 = WORK_BYTES + FEW_PARTS as u64 * PART_BYTES;
/// The memory in which a page of uploads is read.
const UPLOAD_PAGE_BYTES: u64 = 2 << 20;

/// The most that a part takes in an encoded page.
const PART_INFO_BYTES: usize = MAX_TAG_BYTES + 64;
/// Enough for a full page of uploads, unless their names are very long.
const UPLOAD_LIST_BYTES: usize = 240 << 10;

pub(crate) async fn create(call: Call<'_>, create: CreateMultipart) -> Answer {
    validate::metadata(create.metadata.as_ref())?;
    validate::tag(create.tag.as_ref())?;
    let tenant = call.session.object(Verb::Write, &create.bucket, &create.name)?.tenant;
    call.retention(&create.bucket, create.retention.as_ref())?;
    let key = call.key(create.key.as_ref())?;
    let room = quotas::check(call, |name| name == create.bucket, Adding::Object);
    let fresh = room.is_ok().then(|| call.new_upload_id());
    let id = call.catalog().multiparts().find_or_create(tenant, &create, key, fresh).await?;
    // A put that gets no upload is sent as it is, and finds its result or is refused then.
    if id.is_none() && !create.for_put {
        room?;
    }
    Ok(encode(&MultipartCreated { id: id.map(Vec::from).unwrap_or_default() }))
}

pub(crate) async fn abort(call: Call<'_>, abort: AbortMultipart) -> Answer {
    let upload = authorise(call, &abort.bucket, &abort.name, &abort.id)?;
    call.catalog().multiparts().abort(upload, call.key(abort.key.as_ref())?).await?;
    Ok(Bytes::new())
}

pub(crate) async fn list_parts(call: Call<'_>, list: ListParts) -> Answer {
    let upload = authorise(call, &list.bucket, &list.name, &list.id)?;
    let (limit, paid_for) = (list.limit.min(MAX_LIST_PARTS), &AtomicU32::new(0));
    let working_memory = || async {
        let work = call.stream.charge_work(FEW_PARTS_BYTES).await;
        // One more is read, to see whether the list goes on.
        let (memory, most) = memory_for_parts(call, limit + 1);
        paid_for.store(most - 1, Relaxed);
        Ok((work, memory))
    };
    body::send_list(call, working_memory, limit as usize * PART_INFO_BYTES, |bytes| async move {
        let limit = paid_for.load(Relaxed).min((bytes / PART_INFO_BYTES) as u32);
        Ok(Box::pin(lost::list_parts(call, upload, list.after, limit)).await?.encode_to_vec())
    })
    .await
}

pub(crate) async fn list(call: Call<'_>, list: ListMultiparts) -> Answer {
    validate::list_prefix(&list.prefix)?;
    validate::at_most(
        "the marker",
        list.after_name.len() + list.after_id.len(),
        2 * MAX_NAME_BYTES,
    )?;
    let list = &list;
    let tenant = call.session.bucket(Verb::List, &list.bucket, &list.prefix)?.tenant;
    call.admit_to(&call.gateway.memory.lists)?;
    let working_memory = || call.take(&call.gateway.memory.lists, UPLOAD_PAGE_BYTES);
    body::send_list(call, working_memory, UPLOAD_LIST_BYTES, |bytes| async move {
        let mut page = call.catalog().multiparts().list(tenant, list).await?;
        if body::cut_short(&mut page.uploads, bytes) {
            page.next = page.uploads.last().cloned();
        }
        Ok(page.encode_to_vec())
    })
    .await
}

/// It ends an upload that has been admitted, so it waits for its memory, and is never refused that.
pub(crate) async fn complete(call: Call<'_>, complete: CompleteMultipart) -> Answer {
    let _memory = call.stream.charge_work(FEW_PARTS_BYTES).await;
    Box::pin(complete_or_replay(call, complete)).await
}

/// Pays for reading `wanted` parts at once if it can, and says how many may be.
fn memory_for_parts(call: Call<'_>, wanted: u32) -> (Option<Charge>, u32) {
    match call.try_charge(u64::from(wanted) * PART_BYTES) {
        Some(charge) => (Some(charge), wanted),
        None => (None, wanted.min(FEW_PARTS)),
    }
}

async fn complete_or_replay(call: Call<'_>, complete: CompleteMultipart) -> Answer {
    validate::metadata(complete.metadata.as_ref())?;
    validate::tag(complete.tag.as_ref())?;
    validate::at_most("the set of parts", complete.parts.len(), MAX_PARTS as usize / 8 + 1)?;
    let upload = authorise(call, &complete.bucket, &complete.name, &complete.id)?;
    let id = call.new_upload_id();
    // To its key, a completion is a put of the same bytes (O-66).
    let request = WriteRequest {
        bucket: upload.bucket,
        name: upload.name,
        key: call.key(complete.key.as_ref())?,
        condition: complete.condition,
        metadata: complete.metadata.as_ref(),
        source: None,
        based_on: complete.based_on,
        retention: call.retention(&complete.bucket, complete.retention.as_deref())?,
        upload: id,
    };
    let write = call.catalog().objects().begin(request).await?;
    let whole = complete.whole.map(|whole| BodySum { size: whole.size, checksum: whole.checksum });
    let error = match whole {
        None => ErrorKind::UploadNotFound.into(),
        Some(whole) => match join(call, &complete, upload, (&write, id), whole).await {
            Ok(written) => return Ok(encode(&write.describe(written))),
            Err(error) if error.outcome() != Outcome::Failed => return Err(error),
            Err(error) => error,
        },
    };
    // The upload may have ended, even under our hands, by another attempt with this key.
    let written = write.lookup().await?.ok_or(error)?;
    if whole.is_some_and(|it| (it.size, it.checksum) != (written.size, written.checksum)) {
        return Err(Error::new(ErrorKind::KeyReused, "the body differs from the one committed"));
    }
    Ok(encode(&write.describe(written)))
}

/// Joins the parts' layouts and checksums, and commits them if they come to `whole`.
async fn join(
    call: Call<'_>,
    complete: &CompleteMultipart,
    upload: MultipartName<'_>,
    (write, id): (&Write, UploadId),
    whole: BodySum,
) -> Result<Written, Error> {
    validate::object_size(whole.size)?;
    let wanted = PartSet(complete.parts.clone());
    let (memory, most) = memory_for_parts(call, MAX_LIST_PARTS);
    let mut assembly = call.catalog().multiparts().assemble(upload).await?;
    let manifests = Upload { id, owner: write.owner(), salt: 0 };
    let mut joiner = Joiner::new(&call.storage(*call.context), manifests);
    let (mut sum, mut missing) = (BodySum::default(), wanted.count());
    while missing > 0 || complete.all_parts {
        let parts = assembly.next(most).await?;
        let extra = parts.iter().map(|part| part.info.number).find(|it| !wanted.contains(*it));
        if let Some(number) = extra.filter(|_| complete.all_parts) {
            return Err(Error::new(ErrorKind::PartMismatch, format!("part {number} is saved too")));
        } else if parts.is_empty() {
            break;
        }
        for part in parts.into_iter().filter(|part| wanted.contains(part.info.number)) {
            sum = sum.then(BodySum { size: part.info.size, checksum: part.info.checksum });
            missing -= 1;
            if Saver::of(call).has_known_holes(&part.layout).await {
                let reason = format!("storage has lost part {}; send it again", part.info.number);
                return Err(Error::new(ErrorKind::PartMismatch, reason));
            }
            joiner.push(part.layout).await?;
        }
    }
    drop(memory);
    if missing > 0 {
        return Err(Error::new(ErrorKind::PartMismatch, format!("{missing} are missing")));
    } else if sum != whole {
        return Err(Error::new(ErrorKind::PartMismatch, "they come to other bytes"));
    }
    if let Some(metadata) = &complete.metadata {
        assembly.replace_metadata(metadata.clone());
    }
    let (layout, tag) = (joiner.finish().await?, complete.tag.clone());
    let body = Saver::of(call).check(Body { sum, layout, tag, ..Body::default() }).await?;
    match body.completing(assembly, wanted).commit(write, || true).await {
        // The client chose the version, so unlike a copy's retry, a completion's cannot do better.
        Err(keelhaul_catalog::Error::SourceChanged) => Err(ErrorKind::SourceChanged.into()),
        written => Ok(written?),
    }
}

/// Whoever may write the object may do anything to its multipart uploads.
fn authorise<'a>(
    call: Call<'a>,
    bucket: &'a str,
    name: &'a str,
    id: &'a [u8],
) -> Result<MultipartName<'a>, Error> {
    Ok(MultipartName { bucket: call.session.object(Verb::Write, bucket, name)?, name, id })
}
