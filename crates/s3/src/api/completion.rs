//! The completion of a multipart upload.

use std::collections::HashMap;
use std::mem;

use http::StatusCode;
use keelhaul_client::{CompleteOptions, ErrorKind, Key, Multipart, ObjectInfo, PartInfo, PartPage};
use keelhaul_model::checksum::BodySum;
use keelhaul_model::limits::MAX_PARTS;
use md5::{Digest, Md5};
use s3s::dto::{CompleteMultipartUploadInput, CompleteMultipartUploadOutput, CompletedPart};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, s3_error};
use tokio::task::spawn_blocking;

use super::caller::Caller;
use super::multipart::{detail_of, gather_parts, has_ended, part_etag, planned, upload};
use super::{retention, version_id};
use crate::checksum::{Algorithm, Checksum, checksum_in, with_checksum};
use crate::detail::{Detail, checksum_of};
use crate::domain::url_of;
use crate::error::{custom, key_reused, to_s3};
use crate::keys::hex;
use crate::{conditions, etag, upload_id};

/// S3's least size for every part but the last. Clients test for it.
const MIN_PART_BYTES: u64 = 5 << 20;

pub(super) async fn complete_multipart_upload(
    caller: &Caller,
    mut request: S3Request<CompleteMultipartUploadInput>,
) -> S3Result<CompleteMultipartUploadOutput> {
    let named = request.input.multipart_upload.take().and_then(|it| it.parts).unwrap_or_default();
    let (input, at) = (&request.input, (&*request.input.bucket, &*request.input.key));
    let upload = upload(caller, &input.bucket, &input.key, &input.upload_id)?;
    let (_, begun_with) = upload_id::parse(&input.upload_id)?;
    let condition = conditions::for_write(&request.headers)?.or(begun_with);
    if begun_with.is_some() && begun_with != condition {
        return Err(s3_error!(InvalidRequest, "The upload was begun with another condition."));
    }
    let etag = joint_etag(&named)?;
    // An upload completes once, so the request can be its own idempotency key. Any front can then
    // answer a retry, as S3 does, though the parts can no longer be listed.
    let request_digest = Md5::digest(format!("{} {etag} {condition:?}", upload.id()));
    let (own_key, given_key) = (
        Key::new(request_digest.to_vec()).passing(),
        caller.attempt.key().filter(|_| caller.attempt.is_keyed),
    );
    let options = |key| CompleteOptions { key: Some(key), condition, ..CompleteOptions::default() };

    let object = match gather_parts(caller, &upload, 0, MAX_PARTS as usize).await {
        Ok((mut page, _turn)) => {
            let saved = mem::take(&mut page.parts);
            if detail_of(&page).id_suffix != upload_id::suffix(begun_with)? {
                return Err(upload_id::unknown());
            }
            let parts = choose(&named, &saved).map_err(|error| match error.code() {
                // An earlier request may arrive when the missing part has.
                S3ErrorCode::InvalidPart => caller.attempt.unless_resent(error),
                _ => error,
            })?;
            drop((named, saved));
            if detail_of(&page).retain_until_ms.is_some() {
                // Another key may have begun the upload.
                retention::check_rights(caller, at)?;
            }
            let key = given_key.clone().unwrap_or(own_key);
            let joined =
                join(caller, &request, (&upload, &page), (&parts, etag), options(key)).await?;
            match given_key {
                // Its result may be that of a put, or of other parts, and so have another ETag.
                Some(key) => upload.earlier_result(options(key)).await.map_err(to_s3)?,
                None => joined,
            }
        }
        Err(error) if has_ended(&error) => {
            let keys = Vec::from_iter([own_key].into_iter().chain(given_key).map(options));
            let mut earlier = first_result(&upload, &keys).await;
            if earlier.is_none()
                && let Some(former) = caller.formerly()?
            {
                let upload = former.client.multipart(&input.bucket, &input.key, upload.id());
                earlier = first_result(&upload, &keys).await;
            }
            let earlier = earlier.unwrap_or(Err(error));
            let earlier = earlier.map_err(to_s3)?;
            if earlier.etag() != etag {
                return Err(key_reused("The key has saved other parts.".into()));
            }
            check_whole(input, earlier.size, &checksum_of(&earlier))?;
            earlier
        }
        Err(error) => {
            let refusal = to_s3(error);
            return Err(caller
                .attempt
                .unless_saved(&caller.client, at, vec![own_key], refusal)
                .await);
        }
    };
    Ok(completed(request, &object))
}

fn completed(
    request: S3Request<CompleteMultipartUploadInput>,
    object: &ObjectInfo,
) -> CompleteMultipartUploadOutput {
    let (location, checksum) = (Some(url_of(&request)), checksum_of(object));
    let output = CompleteMultipartUploadOutput {
        location,
        version_id: version_id::of(object),
        bucket: Some(request.input.bucket),
        key: Some(request.input.key),
        e_tag: Some(etag::of(object)),
        checksum_type: Some(checksum.kind()),
        ..CompleteMultipartUploadOutput::default()
    };
    with_checksum!(output, Some(checksum))
}

/// The result of the first of these `completions` of an upload that has ended, if any has one.
async fn first_result(
    upload: &Multipart,
    completions: &[CompleteOptions],
) -> Option<keelhaul_client::Result<ObjectInfo>> {
    for options in completions {
        match upload.earlier_result(options.clone()).await {
            Err(error) if has_ended(&error) => {}
            result => return Some(result),
        }
    }
    None
}

/// Completes an upload that is still open, and which `page` describes.
async fn join(
    caller: &Caller,
    request: &S3Request<CompleteMultipartUploadInput>,
    (upload, page): (&Multipart, &PartPage),
    (parts, etag): (&[PartInfo], String),
    mut options: CompleteOptions,
) -> S3Result<ObjectInfo> {
    let tag = Some(Detail::new(joint_checksum(planned(page), parts).await?, parts).into_tag(etag));
    let BodySum { size, checksum } = BodySum::of_parts(parts);
    let object = ObjectInfo { size, checksum, tag, ..ObjectInfo::default() };
    check_whole(&request.input, size, &checksum_of(&object))?;
    let begun_on = page.upload.as_ref().and_then(|it| it.begun_on);
    let unrecorded = detail_of(page).retain_until_ms.filter(|_| begun_on.is_none());
    if let Some(until_ms) = unrecorded {
        let retention = retention::until(caller, until_ms, &request.headers).await?;
        options.retention = Some(retention).filter(|it| it.left_ms > 0);
    }
    (options.tag, options.based_on) =
        (object.tag.clone(), basis(parts, size, begun_on, detail_of(page).may_cut)?);
    let written = upload.complete(parts, options).await.map_err(|error| match error.kind() {
        ErrorKind::SourceChanged => conflict("The object has changed since its copy began."),
        _ => to_s3(error),
    })?;
    Ok(ObjectInfo { version: written.version, versioned: written.versioned, ..object })
}

/// The only version that `parts` may replace, if any is copied from their own object.
///
/// A client chooses its ranges for a source that it has looked at earlier, and not all clients say
/// which that was. So this fails if the parts show that it may have been another.
fn basis(
    parts: &[PartInfo],
    size: u64,
    begun_on: Option<u64>,
    may_cut: bool,
) -> S3Result<Option<u64>> {
    let (mut sources, mut oldest, mut cuts_itself) = (HashMap::new(), None, !may_cut);
    for Detail { based_on, found, .. } in parts.iter().map(|it| Detail::of(it.tag.as_ref())) {
        if found.is_some_and(|it| *sources.entry(it.name).or_insert(it) != it) {
            return Err(conflict(
                "A source was replaced between two parts that were copied from it.",
            ));
        }
        cuts_itself &= based_on.is_some() && found.is_some_and(|it| size < it.size);
        oldest = oldest.into_iter().chain(based_on).min();
    }
    if cuts_itself {
        return Err(conflict(
            "The object is longer than its copy. To cut it short, give each part x-amz-copy-source-if-match.",
        ));
    }
    Ok(oldest.map(|version: u64| version.min(begun_on.unwrap_or(version))))
}

fn conflict(message: &str) -> S3Error {
    custom(StatusCode::CONFLICT, "ConditionalRequestConflict", message.into())
}

/// The MD5 of the parts' MD5s, and their number.
fn joint_etag(parts: &[CompletedPart]) -> S3Result<String> {
    if parts.is_empty() || parts.iter().any(|it| it.part_number.is_none() || it.e_tag.is_none()) {
        return Err(s3_error!(MalformedXML, "Each part needs a PartNumber and an ETag."));
    }
    if !parts.is_sorted_by(|a, b| a.part_number < b.part_number) {
        return Err(s3_error!(InvalidPartOrder, "The parts must be in ascending order."));
    }
    let mut md5 = Md5::new();
    for etag in parts.iter().flat_map(|part| &part.e_tag) {
        md5.update(hex_simd::decode_to_vec(etag.value()).unwrap_or_else(|_| etag.value().into()));
    }
    Ok(format!("{}-{}", hex(&md5.finalize()), parts.len()))
}

/// The saved parts that a completion names.
fn choose(named: &[CompletedPart], saved: &[PartInfo]) -> S3Result<Vec<PartInfo>> {
    let find = |wanted: &CompletedPart| {
        let number = wanted.part_number.unwrap_or_default();
        let part = saved.binary_search_by_key(&number, |part| part.number as i32).ok();
        let claimed = checksum_in!(wanted)?;
        let is_it = |part: &&PartInfo| {
            let checksum = Detail::of(part.tag.as_ref()).checksum;
            wanted.e_tag.as_ref().is_some_and(|etag| etag.value() == part_etag(part))
                && (claimed.is_none() || claimed == checksum)
        };
        let part = part.map(|index| &saved[index]).filter(is_it).cloned();
        part.ok_or_else(|| s3_error!(InvalidPart, "Part {number} is missing, or not as described."))
    };
    let parts = named.iter().map(find).collect::<S3Result<Vec<_>>>()?;
    if parts.iter().rev().skip(1).any(|part| part.size < MIN_PART_BYTES) {
        return Err(s3_error!(EntityTooSmall, "Every part but the last must have 5 MiB or more."));
    }
    Ok(parts)
}

/// The object's checksum, unless it is to be the CRC-64/NVME that every object has.
async fn joint_checksum(plan: Option<Checksum>, parts: &[PartInfo]) -> S3Result<Option<Checksum>> {
    let Some(plan) = plan.filter(|it| it.algorithm() != Algorithm::Crc64Nvme) else {
        return Ok(None);
    };
    let sums = parts.iter().map(|part| {
        let checksum = Detail::of(part.tag.as_ref()).checksum;
        let missing = || s3_error!(InvalidPart, "Part {} has no checksum.", part.number);
        Ok((part.size, checksum.filter(|it| it.algorithm == plan.algorithm).ok_or_else(missing)?))
    });
    let sums = sums.collect::<S3Result<Vec<_>>>()?;
    // Combining thousands of CRCs would hold up other requests.
    let join = move || Checksum::of_parts(plan.algorithm(), plan.parts > 0, &sums);
    spawn_blocking(join).await.map(Some).map_err(S3Error::internal_error)
}

/// Checks what a completion says about the whole object.
fn check_whole(
    input: &CompleteMultipartUploadInput,
    size: u64,
    checksum: &Checksum,
) -> S3Result<()> {
    if input.mpu_object_size.is_some_and(|claimed| claimed != size as i64) {
        return Err(s3_error!(InvalidRequest, "The parts come to {size} bytes."));
    }
    if input
        .checksum_type
        .as_ref()
        .is_some_and(|kind| !kind.as_str().eq_ignore_ascii_case(checksum.kind().as_str()))
    {
        return Err(s3_error!(BadDigest, "The upload was begun with another type of checksum."));
    }
    checksum.verify(checksum_in!(input)?.as_ref())
}
