//! Multipart uploads. They are the cluster's own, with S3's rules about parts added here.

use http::StatusCode;
use keelhaul_client::{
    CompleteOptions, ErrorKind, Key, Multipart, MultipartOptions, PartInfo, PartPage, Tag,
};
use keelhaul_model::checksum::BodySum;
use keelhaul_model::limits::MAX_PARTS;
use md5::{Digest, Md5};
use s3s::dto::{
    AbortMultipartUploadInput, AbortMultipartUploadOutput, ChecksumAlgorithm,
    CompleteMultipartUploadInput, CompleteMultipartUploadOutput, CompletedPart,
    CreateMultipartUploadInput, CreateMultipartUploadOutput, ETag, ListPartsInput, ListPartsOutput,
    Part, StorageClass, UploadPartInput, UploadPartOutput,
};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, s3_error};
use tokio::task::spawn_blocking;

use super::acl::check_acl;
use super::arguments::page_size;
use super::caller::Caller;
use super::retention;
use super::version_id::Target;
use crate::body::{Body, Claims};
use crate::checksum::{Algorithm, Checksum, checksum_in, with_checksum};
use crate::detail::{Detail, checksum_of};
use crate::domain::url_of;
use crate::error::{custom, to_s3};
use crate::keys::hex;
use crate::metadata::{metadata_in, timestamp};
use crate::{conditions, etag, upload_id};

/// S3's least size for every part but the last. Clients test for it.
const MIN_PART_BYTES: u64 = 5 << 20;

pub(super) async fn create_multipart_upload(
    caller: &Caller,
    request: S3Request<CreateMultipartUploadInput>,
) -> S3Result<CreateMultipartUploadOutput> {
    let metadata = metadata_in(&request, &request.input.metadata)?;
    let at = (&*request.input.bucket, &*request.input.key);
    check_acl(caller, at, &request).await?;
    let until_ms = retention::asked(caller, at, &request).await?;
    let input = request.input;
    let plan = plan_checksum(&input)?;
    let suffix = upload_id::suffix(conditions::for_write(&request.headers)?)?;
    let mut detail = Detail::new(plan.clone(), &[]);
    detail.retain_until_ms = until_ms;
    detail.id_suffix.clone_from(&suffix);
    let tag = Some(detail.into_tag(String::new()));
    let options = MultipartOptions { key: caller.key.clone(), metadata, tag, ..Default::default() };
    let upload = caller.client.create_multipart(&input.bucket, &input.key, options).await;
    Ok(CreateMultipartUploadOutput {
        upload_id: Some(format!("{}{suffix}", upload.map_err(to_s3)?.id())),
        bucket: Some(input.bucket),
        key: Some(input.key),
        checksum_algorithm: plan.as_ref().map(algorithm_name),
        checksum_type: plan.as_ref().map(Checksum::kind),
        ..CreateMultipartUploadOutput::default()
    })
}

pub(super) async fn upload_part(
    caller: &Caller,
    mut request: S3Request<UploadPartInput>,
) -> S3Result<UploadPartOutput> {
    let content = (request.input.body.take(), request.input.content_length);
    let input = &request.input;
    let upload = upload(caller, &input.bucket, &input.key, &input.upload_id)?;
    let (number, mut claims) = (input.part_number, Claims::new(&request, checksum_in!(input)?)?);
    prepare_part(caller, &upload, number, &mut claims).await?;
    let mut body = Body::received(&request, content, claims)?;
    let part = store_part(caller, &upload, number, &mut body).await?;
    let e_tag = Some(ETag::Strong(part_etag(&part)));
    let checksum = Detail::of(part.tag.as_ref()).checksum;
    Ok(with_checksum!(UploadPartOutput { e_tag, ..Default::default() }, checksum))
}

/// Finds out, before any bytes move, whether the upload is open and what checksum it needs.
pub(super) async fn prepare_part(
    caller: &Caller,
    upload: &Multipart,
    number: i32,
    claims: &mut Claims,
) -> S3Result<()> {
    if !(1..=MAX_PARTS as i32).contains(&number) {
        return Err(s3_error!(InvalidArgument, "Part numbers go from 1 to 10000."));
    }
    match upload.parts_page(0, 0).await {
        Ok(page) => planned(&page).map_or(Ok(()), |plan| claims.require(plan.algorithm())),
        // A replay gets its result even after the upload has ended.
        Err(error) if has_ended(&error) && caller.key.is_some() => Ok(()),
        Err(error) => Err(to_s3(error)),
    }
}

fn has_ended(error: &keelhaul_client::Error) -> bool {
    matches!(error.kind(), ErrorKind::UploadNotFound | ErrorKind::BucketNotFound)
}

pub(super) async fn store_part(
    caller: &Caller,
    upload: &Multipart,
    number: i32,
    body: &mut Body,
) -> S3Result<PartInfo> {
    let part = upload.put_part(number as u32, &mut *body, caller.key.clone()).await;
    part.map_err(|error| body.blame(error))
}

pub(super) async fn complete_multipart_upload(
    caller: &Caller,
    request: S3Request<CompleteMultipartUploadInput>,
) -> S3Result<CompleteMultipartUploadOutput> {
    let (location, mut input) = (Some(url_of(&request)), request.input);
    let named = input.multipart_upload.take().and_then(|upload| upload.parts).unwrap_or_default();
    let upload = upload(caller, &input.bucket, &input.key, &input.upload_id)?;
    let (_, begun_with) = upload_id::parse(&input.upload_id)?;
    let given = conditions::for_write(&request.headers)?;
    let condition = given.or(begun_with);
    if begun_with.is_some() && begun_with != condition {
        return Err(s3_error!(InvalidRequest, "The upload was begun with another condition."));
    }
    let etag = joint_etag(&named)?;
    // An upload completes once, so the request is its own idempotency key. Any front can then
    // answer a retry, as S3 does, though the parts can no longer be listed.
    let request_digest = Md5::digest(format!("{} {etag} {condition:?}", upload.id()));
    let key = Some(Key::new(request_digest.to_vec()));
    let mut options = CompleteOptions { key, condition, ..CompleteOptions::default() };

    let until_ms;
    let completed = match tokio::try_join!(upload.parts_page(0, 0), upload.parts()) {
        Ok((page, saved)) => {
            if detail_of(&page).id_suffix != upload_id::suffix(begun_with)? {
                return Err(upload_id::unknown());
            }
            let parts = choose(&named, &saved).map_err(|error| match error.code() {
                // An earlier request may arrive when the missing part has.
                S3ErrorCode::InvalidPart => caller.unless_resent(error),
                _ => error,
            })?;
            let checksum = joint_checksum(planned(&page), &parts).await?;
            let whole = BodySum::of_parts(&parts);
            let own = || Checksum::from_crc(Algorithm::Crc64Nvme, whole.checksum);
            let shown = checksum.clone().unwrap_or_else(own);
            check_whole(&input, whole.size, &shown)?;
            let mut detail = Detail::new(checksum, &parts);
            until_ms = detail_of(&page).retain_until_ms;
            if until_ms.is_some() {
                // Another key may have begun the upload.
                retention::check_rights(caller, (&input.bucket, &input.key))?;
            }
            detail.retain_until_ms = until_ms;
            options.tag = Some(detail.into_tag(etag.clone()));
            // If the parts are of several versions, the oldest is no longer current.
            let versions = parts.iter().filter_map(|it| Detail::of(it.tag.as_ref()).based_on);
            options.based_on = versions.min();
            let written = upload.complete(&parts, options).await;
            written.map(|it| (shown, it.versioned.then_some(it.version)))
        }
        Err(error) if has_ended(&error) => {
            let earlier = upload.earlier_result(options).await.map_err(to_s3)?;
            check_whole(&input, earlier.size, &checksum_of(&earlier))?;
            until_ms = Detail::of(earlier.tag.as_ref()).retain_until_ms;
            Ok((checksum_of(&earlier), earlier.versioned.then_some(earlier.id())))
        }
        Err(error) => return Err(to_s3(error)),
    };
    let (checksum, version_id) = completed.map_err(not_completed)?;
    if until_ms.is_some() {
        let (bucket, name) = (&*input.bucket, &*input.key);
        let new = Target { bucket, name, id: version_id }.head(caller).await;
        retention::apply(caller, (bucket, name), &new.map_err(retention::not_saved)?, until_ms)
            .await?;
    }
    let output = CompleteMultipartUploadOutput {
        location,
        version_id: version_id.map(|id| id.to_string()),
        bucket: Some(input.bucket),
        key: Some(input.key),
        e_tag: Some(ETag::Strong(etag)),
        checksum_type: Some(checksum.kind()),
        ..CompleteMultipartUploadOutput::default()
    };
    Ok(with_checksum!(output, Some(checksum)))
}

fn not_completed(error: keelhaul_client::Error) -> S3Error {
    if error.kind() != ErrorKind::SourceChanged {
        return to_s3(error);
    }
    let message = "The object has changed since parts were copied from it.".into();
    custom(StatusCode::CONFLICT, "ConditionalRequestConflict", message)
}

pub(super) async fn abort_multipart_upload(
    caller: &Caller,
    request: S3Request<AbortMultipartUploadInput>,
) -> S3Result<AbortMultipartUploadOutput> {
    let AbortMultipartUploadInput { bucket, key, upload_id, .. } = request.input;
    upload(caller, &bucket, &key, &upload_id)?.abort(caller.key.clone()).await.map_err(to_s3)?;
    Ok(AbortMultipartUploadOutput::default())
}

pub(super) async fn list_parts(
    caller: &Caller,
    request: S3Request<ListPartsInput>,
) -> S3Result<ListPartsOutput> {
    let ListPartsInput { bucket, key, upload_id, max_parts, part_number_marker, .. } =
        request.input;
    let (upload, limit) = (upload(caller, &bucket, &key, &upload_id)?, page_size(max_parts)?);
    let (after, mut parts) = (part_number_marker.unwrap_or(0).max(0), Vec::<PartInfo>::new());
    let page = loop {
        let from = parts.last().map_or(after as u32, |part| part.number);
        let page = upload.parts_page(from, (limit - parts.len()) as u32).await;
        let mut page = page.map_err(to_s3)?;
        parts.append(&mut page.parts);
        if !page.more || parts.len() >= limit {
            break page;
        }
    };
    let describe = |part: &PartInfo| {
        let fields = Part {
            e_tag: Some(ETag::Strong(part_etag(part))),
            last_modified: Some(timestamp(part.modified_ms)),
            part_number: Some(part.number as i32),
            size: Some(part.size as i64),
            ..Part::default()
        };
        with_checksum!(fields, Detail::of(part.tag.as_ref()).checksum)
    };
    Ok(ListPartsOutput {
        bucket: Some(bucket),
        key: Some(key),
        upload_id: Some(upload_id),
        checksum_algorithm: planned(&page).as_ref().map(algorithm_name),
        checksum_type: planned(&page).as_ref().map(Checksum::kind),
        initiator: Some(caller.initiator()),
        owner: Some(caller.owner()),
        storage_class: Some(StorageClass::from_static(StorageClass::STANDARD)),
        is_truncated: Some(page.more),
        max_parts: Some(limit as i32),
        part_number_marker: Some(after),
        next_part_number_marker: Some(parts.last().map_or(0, |part| part.number as i32)),
        parts: Some(parts.iter().map(describe).collect()),
        ..ListPartsOutput::default()
    })
}

pub(super) fn upload(caller: &Caller, bucket: &str, name: &str, id: &str) -> S3Result<Multipart> {
    Ok(caller.client.multipart(bucket, name, upload_id::parse(id)?.0))
}

/// The kind of checksum that an upload's object is to have. It has no digest yet.
fn plan_checksum(input: &CreateMultipartUploadInput) -> S3Result<Option<Checksum>> {
    let kind = input.checksum_type.as_ref().map(|kind| kind.as_str());
    let invalid = || s3_error!(InvalidRequest, "The checksum type does not go with the algorithm.");
    let Some(name) = &input.checksum_algorithm else {
        return kind.map_or(Ok(None), |_| Err(invalid()));
    };
    let algorithm = Algorithm::parse(name.as_str())?;
    let composite = match (kind, algorithm) {
        (None | Some("FULL_OBJECT"), Algorithm::Crc64Nvme) => false,
        (Some("FULL_OBJECT"), Algorithm::Crc32 | Algorithm::Crc32c) => false,
        (None | Some("COMPOSITE"), other) if other != Algorithm::Crc64Nvme => true,
        _ => return Err(invalid()),
    };
    Ok(Some(Checksum { algorithm: algorithm.into(), digest: Vec::new(), parts: composite.into() }))
}

fn detail_of(page: &PartPage) -> Detail {
    Detail::of(page.upload.as_ref().and_then(|upload| upload.tag.as_ref()))
}

fn planned(page: &PartPage) -> Option<Checksum> {
    detail_of(page).checksum
}

pub(super) fn algorithm_name(checksum: &Checksum) -> ChecksumAlgorithm {
    ChecksumAlgorithm::from_static(checksum.algorithm().name())
}

/// A part that did not come through a front has no MD5, so something of that shape stands in.
fn part_etag(part: &PartInfo) -> String {
    match &part.tag {
        Some(Tag { etag, .. }) if !etag.is_empty() => etag::escape(etag),
        _ => format!("{:016x}{:016x}", part.checksum, part.size),
    }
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
    if input.checksum_type.as_ref().is_some_and(|kind| *kind != checksum.kind()) {
        return Err(s3_error!(BadDigest, "The upload was begun with another type of checksum."));
    }
    checksum.verify(checksum_in!(input)?.as_ref())
}
