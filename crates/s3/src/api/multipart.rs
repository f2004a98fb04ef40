//! Multipart uploads. They are the cluster's own, with S3's rules about parts added here.

use keelhaul_client::{ErrorKind, Multipart, MultipartOptions, PartInfo, PartPage, Tag};
use keelhaul_model::limits::MAX_PARTS;
use s3s::dto::{
    AbortMultipartUploadInput, AbortMultipartUploadOutput, ChecksumAlgorithm,
    CreateMultipartUploadInput, CreateMultipartUploadOutput, ETag, ListPartsInput, ListPartsOutput,
    Part, StorageClass, UploadPartInput, UploadPartOutput,
};
use s3s::{S3Request, S3Result, s3_error};

use super::acl::check_acl;
use super::arguments::page_size;
use super::caller::Caller;
use super::retention;
use crate::agent::Agent;
use crate::body::{Body, Claims};
use crate::checksum::{Algorithm, Checksum, checksum_in, with_checksum};
use crate::detail::Detail;
use crate::error::to_s3;
use crate::gathering::Gathering;
use crate::metadata::{metadata_in, timestamp};
use crate::{conditions, etag, upload_id};

/// So many fit in a connection's own memory, while it waits for more.
const PARTS_BEFORE_TURN: usize = 256;

pub(super) async fn create_multipart_upload(
    caller: &Caller,
    request: S3Request<CreateMultipartUploadInput>,
) -> S3Result<CreateMultipartUploadOutput> {
    let metadata = metadata_in(&request, &request.input.metadata)?;
    let at = (&*request.input.bucket, &*request.input.key);
    check_acl(caller, at, &request).await?;
    let retention = retention::asked(caller, at, &request).await?;
    let input = request.input;
    let plan = plan_checksum(&input)?;
    let condition = conditions::for_write(&request.headers)?;
    let suffix = upload_id::suffix(condition)?;
    let mut detail = Detail::new(plan.clone(), &[]);
    detail.retain_until_ms = retention.map(|it| it.until_ms);
    detail.may_cut = Agent::of(&request.headers).marks_changes_of_metadata()
        && !request.headers.contains_key("x-amz-metadata-directive");
    detail.id_suffix.clone_from(&suffix);
    let tag = Some(detail.into_tag(String::new()));
    let options =
        MultipartOptions { key: caller.attempt.key(), metadata, tag, condition, retention };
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
    // AWS's CRT client repeats the condition of a put on each of its parts.
    let (_, begun_with) = upload_id::parse(&input.upload_id)?;
    if conditions::for_write(&request.headers)?.is_some_and(|it| Some(it) != begun_with) {
        return Err(s3_error!(NotImplemented, "A part takes no condition but its upload's."));
    }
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
        Err(error) if has_ended(&error) && caller.attempt.may_be_repeat => Ok(()),
        Err(error) => Err(to_s3(error)),
    }
}

pub(super) fn has_ended(error: &keelhaul_client::Error) -> bool {
    matches!(error.kind(), ErrorKind::UploadNotFound | ErrorKind::BucketNotFound)
}

pub(super) async fn store_part(
    caller: &Caller,
    upload: &Multipart,
    number: i32,
    body: &mut Body,
) -> S3Result<PartInfo> {
    let part = upload.put_part(number as u32, &mut *body, caller.attempt.key()).await;
    part.map_err(|error| body.blame(error))
}

pub(super) async fn abort_multipart_upload(
    caller: &Caller,
    request: S3Request<AbortMultipartUploadInput>,
) -> S3Result<AbortMultipartUploadOutput> {
    let AbortMultipartUploadInput { bucket, key, upload_id, .. } = request.input;
    upload(caller, &bucket, &key, &upload_id)?.abort(caller.attempt.key()).await.map_err(to_s3)?;
    Ok(AbortMultipartUploadOutput::default())
}

pub(super) async fn list_parts(
    caller: &Caller,
    request: S3Request<ListPartsInput>,
) -> S3Result<ListPartsOutput> {
    let ListPartsInput { bucket, key, upload_id, max_parts, part_number_marker, .. } =
        request.input;
    let (upload, limit) = (upload(caller, &bucket, &key, &upload_id)?, page_size(max_parts)?);
    let after = part_number_marker.unwrap_or(0).max(0);
    let gathered = gather_parts(caller, &upload, after as u32, limit).await;
    let (page, _turn) = gathered.map_err(to_s3)?;
    let parts = &page.parts;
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

/// One page of up to `limit` parts, and the memory that it takes.
pub(super) async fn gather_parts<'a>(
    caller: &'a Caller,
    upload: &Multipart,
    after: u32,
    limit: usize,
) -> keelhaul_client::Result<(PartPage, Gathering<'a>)> {
    let (mut parts, mut gathering) = (Vec::<PartInfo>::new(), caller.account.lists.begin(limit));
    loop {
        let from = parts.last().map_or(after, |part| part.number);
        let most = if gathering.has_turn() { limit } else { PARTS_BEFORE_TURN };
        let mut page = upload.parts_page(from, most.min(limit - parts.len()) as u32).await?;
        for part in page.parts.drain(..) {
            gathering.count(&part).await;
            parts.push(part);
        }
        if !page.more || parts.len() >= limit {
            return Ok((PartPage { parts, ..page }, gathering));
        }
    }
}

pub(super) fn upload(caller: &Caller, bucket: &str, name: &str, id: &str) -> S3Result<Multipart> {
    Ok(caller.client.multipart(bucket, name, upload_id::parse(id)?.0))
}

/// The kind of checksum that an upload's object is to have. It has no digest yet.
fn plan_checksum(input: &CreateMultipartUploadInput) -> S3Result<Option<Checksum>> {
    let kind = input.checksum_type.as_ref().map(|kind| kind.as_str().to_ascii_uppercase());
    let invalid = || s3_error!(InvalidRequest, "The checksum type does not go with the algorithm.");
    let Some(name) = &input.checksum_algorithm else {
        return kind.map_or(Ok(None), |_| Err(invalid()));
    };
    let algorithm = Algorithm::parse(name.as_str())?;
    let composite = match (kind.as_deref(), algorithm) {
        (None | Some("FULL_OBJECT"), Algorithm::Crc64Nvme) => false,
        (Some("FULL_OBJECT"), Algorithm::Crc32 | Algorithm::Crc32c) => false,
        (None | Some("COMPOSITE"), other) if other != Algorithm::Crc64Nvme => true,
        _ => return Err(invalid()),
    };
    Ok(Some(Checksum { algorithm: algorithm.into(), digest: Vec::new(), parts: composite.into() }))
}

pub(super) fn detail_of(page: &PartPage) -> Detail {
    Detail::of(page.upload.as_ref().and_then(|upload| upload.tag.as_ref()))
}

pub(super) fn planned(page: &PartPage) -> Option<Checksum> {
    detail_of(page).checksum
}

pub(super) fn algorithm_name(checksum: &Checksum) -> ChecksumAlgorithm {
    ChecksumAlgorithm::from_static(checksum.algorithm().name())
}

/// A part that did not come through a front has no MD5, so something of that shape stands in.
pub(super) fn part_etag(part: &PartInfo) -> String {
    match &part.tag {
        Some(Tag { etag, .. }) if !etag.is_empty() => etag::escape(etag),
        _ => format!("{:016x}{:016x}", part.checksum, part.size),
    }
}
