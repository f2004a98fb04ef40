//! Reading an object, or what is known about it.

use std::sync::Arc;
use std::time::Duration;
use std::{io, ops};

use futures::{StreamExt, TryStreamExt};
use http::header::{CACHE_CONTROL, CONTENT_RANGE, ETAG, EXPIRES, IF_RANGE, LAST_MODIFIED, RANGE};
use http::{HeaderMap, HeaderValue, StatusCode, Uri};
use keelhaul_client::{ErrorKind, GetOptions, ObjectInfo, Range};
use keelhaul_model::limits::SMALL_BYTES;
use s3s::dto::{
    self, ETag, GetObjectAttributesInput, GetObjectAttributesOutput, GetObjectAttributesParts,
    GetObjectInput, GetObjectOutput, HeadObjectInput, HeadObjectOutput, ObjectLockMode, ObjectPart,
    StorageClass, StreamingBlob,
};
use s3s::header::X_AMZ_CHECKSUM_MODE;
use s3s::{S3Error, S3Request, S3Response, S3Result, s3_error};
use sync_wrapper::SyncStream;

use super::arguments::page_size;
use super::caller::Caller;
use super::follow::Followed;
use super::retention::retained_until;
use super::version_id::{self, Target};
use crate::access::{ByPrefixUrl, DOWNLOAD_OVERTIME};
use crate::checksum::with_checksum;
use crate::conditions::{Preconditions, Verdict};
use crate::detail::{Detail, checksum_of};
use crate::error::{condition_failed, custom, to_s3};
use crate::presign::WITH_GRACE;
use crate::query::parameters;
use crate::{etag, headers, metadata};

/// What a GET or a HEAD asks about the version that it finds.
struct Reading {
    conditions: Preconditions,
    range: Option<dto::Range>,
    /// The range holds only for this ETag.
    if_range: Option<String>,
    part: Option<i32>,
    wants_checksum: bool,
    overrides: HeaderMap,
}

pub(super) async fn get_object(
    caller: &Caller,
    request: S3Request<GetObjectInput>,
) -> S3Result<S3Response<GetObjectOutput>> {
    let GetObjectInput { bucket, key: name, part_number, version_id, .. } = &request.input;
    let mut target = Target::find(caller, (bucket, name), version_id.as_deref()).await?;
    target.with_grace = asks_for_grace(&request.uri);
    let reading = Reading::of(&request, *part_number)?;
    let range = reading.range.map(native);
    let url = request.extensions.get::<ByPrefixUrl>();
    // Boxed, so that the many gets that do not follow carry no room for it.
    if let Some(url) = url.filter(|it| it.delivery().follow)
        && let Some(found) = Box::pin(Followed::begin(caller, &request, url, reading.range)).await?
    {
        let mut answer = match found.saved() {
            Some(object) => reading.answer(target, object)?,
            None => found.live_answer(),
        };
        answer.output.body = Some(found.into_body(caller, url));
        return Ok(answer);
    }
    let wait = url.map(|it| it.delivery().wait()).unwrap_or_default();
    let mut options = GetOptions { range, wait, ..target.get_options() };
    if reading.part.is_some() || reading.if_range.is_some() {
        let object = look(caller, target).await?;
        options.range = reading.select(&object)?.map(Range::Bounded);
        options.version = options.version.or(target.id.is_none().then_some(object.version));
        options.wait = Duration::ZERO;
    }
    let download = match caller.client.get(bucket, name, options).await {
        Err(error) if error.kind() == ErrorKind::BadRange => {
            // A condition outranks a range, and a bad range's answer gives the size.
            reading.select(&look(caller, target).await?)?;
            return Err(to_s3(error));
        }
        Err(error) => return target.explain(caller, Err(error)).await,
        Ok(download) => download,
    };
    if let Some(url) = url {
        // The object may be newer than the URL's revocation.
        url.check_in_force().await?;
    }
    caller.check_still_public(bucket, |it| it.policy.allows_get(name)).await?;
    let answer = reading.answer(target, download.info())?;
    // An error in mid-body closes the connection short of its Content-Length (P4.g).
    let lease = Arc::clone(&caller.client);
    let is_long = download.info().size > SMALL_BYTES;
    let mut blocks = download.into_blocks();
    // The description may come ahead of the bytes, and only until the status is sent can a failure be told.
    let first = if is_long { blocks.try_next().await.map_err(to_s3)? } else { None };
    let blocks = futures::stream::iter(first.map(Ok)).chain(blocks);
    let mut pieces = blocks.map_err(io::Error::from).inspect(move |_| _ = &lease).boxed();
    if let Some(url) = url.filter(|_| is_long) {
        pieces = url.until_revoked(pieces, DOWNLOAD_OVERTIME, io::Error::other);
    }
    let body = StreamingBlob::wrap(SyncStream::new(pieces));
    Ok(answer.map_output(|output| GetObjectOutput { body: Some(body), ..output }))
}

/// Version 2 would not cover the parameter, so the holder of a URL could add it.
fn asks_for_grace(uri: &Uri) -> bool {
    let has = |wanted| parameters(uri).any(|(name, _)| name == wanted);
    has(WITH_GRACE) && has("x-amz-signature") && !has("signature")
}

async fn look(caller: &Caller, target: Target<'_>) -> S3Result<ObjectInfo> {
    let object = target.head(caller).await?;
    caller.check_still_public(target.bucket, |it| it.policy.allows_get(target.name)).await?;
    Ok(object)
}

pub(super) async fn head_object(
    caller: &Caller,
    request: S3Request<HeadObjectInput>,
) -> S3Result<S3Response<HeadObjectOutput>> {
    let HeadObjectInput { bucket, key, part_number, version_id, .. } = &request.input;
    let mut target = Target::find(caller, (bucket, key), version_id.as_deref()).await?;
    target.with_grace = asks_for_grace(&request.uri);
    let answer =
        Reading::of(&request, *part_number)?.answer(target, &look(caller, target).await?)?;
    Ok(answer.map_output(|get| HeadObjectOutput {
        accept_ranges: get.accept_ranges,
        checksum_crc32: get.checksum_crc32,
        checksum_crc32c: get.checksum_crc32c,
        checksum_crc64nvme: get.checksum_crc64nvme,
        checksum_sha1: get.checksum_sha1,
        checksum_sha256: get.checksum_sha256,
        checksum_type: get.checksum_type,
        content_length: get.content_length,
        content_range: get.content_range,
        metadata: get.metadata,
        missing_meta: get.missing_meta,
        object_lock_mode: get.object_lock_mode,
        object_lock_retain_until_date: get.object_lock_retain_until_date,
        parts_count: get.parts_count,
        version_id: get.version_id,
        ..HeadObjectOutput::default()
    }))
}

pub(super) async fn get_object_attributes(
    caller: &Caller,
    request: S3Request<GetObjectAttributesInput>,
) -> S3Result<GetObjectAttributesOutput> {
    let input = request.input;
    let target =
        Target::find(caller, (&input.bucket, &input.key), input.version_id.as_deref()).await?;
    let object = target.head(caller).await?;
    let names = || input.object_attributes.iter().flat_map(|names| names.as_str().split(','));
    let wants = |attribute| names().any(|name| name.trim() == attribute);
    let checksum = checksum_of(&object);
    let fields = dto::Checksum { checksum_type: Some(checksum.kind()), ..Default::default() };
    let checksum = crate::checksum::Checksum { parts: 0, ..checksum };

    let detail = Detail::of_object(&object);
    let (after, limit) = (input.part_number_marker.unwrap_or(0), page_size(input.max_parts)?);
    let parts = detail.part_sizes().zip(1..).filter(|(_, number)| *number > after);
    let mut parts = parts.map(|(size, number)| ObjectPart {
        part_number: Some(number),
        size: Some(size as i64),
        ..ObjectPart::default()
    });
    let page: Vec<_> = parts.by_ref().take(limit).collect();
    let parts = GetObjectAttributesParts {
        is_truncated: Some(parts.next().is_some()),
        max_parts: Some(limit as i32),
        next_part_number_marker: page.last().and_then(|part| part.part_number),
        part_number_marker: Some(after),
        parts: Some(page),
        total_parts_count: Some(detail.parts as i32),
    };
    Ok(GetObjectAttributesOutput {
        checksum: wants("Checksum").then(|| with_checksum!(fields, Some(checksum))),
        e_tag: wants("ETag").then(|| etag::of(&object)),
        last_modified: Some(metadata::timestamp(object.modified_ms)),
        object_parts: (wants("ObjectParts") && detail.parts > 0).then_some(parts),
        object_size: wants("ObjectSize").then_some(object.size as i64),
        storage_class: wants("StorageClass").then(|| StorageClass::from_static("STANDARD")),
        version_id: target.shown(&object),
        ..GetObjectAttributesOutput::default()
    })
}

impl Reading {
    fn of<T>(request: &S3Request<T>, part: Option<i32>) -> S3Result<Self> {
        let text = |name| headers::text(&request.headers, name);
        // S3 answers a `Range` that is malformed, or is a list, with the whole object.
        let range = text(RANGE).and_then(|it| dto::Range::parse(&it.to_ascii_lowercase()).ok());
        Ok(Self {
            conditions: Preconditions::of_read(&request.headers),
            range,
            if_range: range
                .and(request.headers.get(IF_RANGE))
                .map(|_| text(IF_RANGE).unwrap_or_default()),
            part,
            wants_checksum: text(X_AMZ_CHECKSUM_MODE).is_some(),
            overrides: metadata::overrides(&request.uri)?,
        })
    }

    /// The answer, but for its body.
    fn answer(
        &self,
        target: Target<'_>,
        object: &ObjectInfo,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        let (range, size) = (self.select(object)?, object.size);
        let ops::Range { start, end } = range.clone().unwrap_or(0..size);
        let parts = Detail::of_object(object).parts as i32;
        let is_whole = (start..end) == (0..size);
        // A part's own checksum is not kept, but its type is the object's.
        let checksum =
            (self.wants_checksum && (is_whole || self.part.is_some())).then(|| checksum_of(object));
        let (headers, output) = self.describe(object);
        let retained_until = retained_until(object);
        let mode = || ObjectLockMode::from_static(ObjectLockMode::COMPLIANCE);
        let output = GetObjectOutput {
            version_id: target.shown(object),
            object_lock_mode: retained_until.is_some().then(mode),
            object_lock_retain_until_date: retained_until,
            content_length: Some((end - start) as i64),
            content_range: range.map(|_| format!("bytes {start}-{}/{size}", end - 1)),
            parts_count: (self.part.is_some() && parts > 0).then_some(parts),
            checksum_type: checksum.as_ref().map(crate::checksum::Checksum::kind),
            ..output
        };
        let checksum = checksum.filter(|_| is_whole);
        Ok(S3Response::with_headers(with_checksum!(output, checksum), headers))
    }

    fn describe(&self, object: &ObjectInfo) -> (HeaderMap, GetObjectOutput) {
        let (mut headers, output) = metadata::describe(object);
        headers.extend(self.overrides.clone());
        (headers, output)
    }

    /// A cache takes its copy's new lifetime from this (RFC 9110, 15.4.5).
    fn not_modified(&self, object: &ObjectInfo) -> S3Error {
        let (mut all, mut error) = (self.describe(object).0, s3_error!(NotModified));
        let kept = [CACHE_CONTROL, ETAG, EXPIRES, LAST_MODIFIED].into_iter();
        let kept = kept.filter_map(|name| all.remove(&name).map(|it| (name, it)));
        error.set_headers(kept.chain(version_id::header(version_id::of(object))).collect());
        error
    }

    /// The bytes that are asked for, of which there are some; or `None` for the whole object.
    fn select(&self, object: &ObjectInfo) -> S3Result<Option<ops::Range<u64>>> {
        match self.conditions.judge(object) {
            Verdict::Holds => {}
            Verdict::Failed => return Err(condition_failed()),
            Verdict::NotModified => return Err(self.not_modified(object)),
        }
        // A date never matches: in whole seconds, two versions can have the same (P4.e).
        let is_own = |it: &String| it.parse().is_ok_and(|it: ETag| it == etag::of(object));
        let range = self.range.filter(|_| self.if_range.as_ref().is_none_or(is_own));
        let range = match (range, self.part) {
            (None, None) => return Ok(None),
            (Some(range), None) => {
                range.check(object.size).map_err(|_| unsatisfiable(object.size))?
            }
            (None, Some(number)) => part_range(object, number)?,
            _ => return Err(s3_error!(InvalidRequest, "Give a Range or a partNumber, not both.")),
        };
        match range {
            _ if object.size == 0 => Ok(None),
            range if range.is_empty() => Err(unsatisfiable(object.size)),
            range => Ok(Some(range)),
        }
    }
}

fn native(range: dto::Range) -> Range {
    match range {
        dto::Range::Int { first, last: Some(last) } => {
            Range::Bounded(first..last.saturating_add(1))
        }
        dto::Range::Int { first, last: None } => Range::From(first),
        dto::Range::Suffix { length } => Range::Suffix(length),
    }
}

/// An object that was put whole has one part.
fn part_range(object: &ObjectInfo, number: i32) -> S3Result<ops::Range<u64>> {
    let detail = Detail::of_object(object);
    if number < 1 {
        return Err(s3_error!(InvalidArgument, "Part numbers go from 1 to 10000."));
    }
    if number as u32 > detail.parts.max(1) {
        let message = "The object has no such part.".into();
        return Err(custom(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidPartNumber", message));
    }
    if detail.parts == 0 {
        return Ok(0..object.size);
    }
    let before = number as usize - 1;
    let start = detail.part_sizes().take(before).fold(0, u64::saturating_add);
    let size = detail.part_sizes().nth(before).unwrap_or(0);
    Ok(start..start.saturating_add(size).min(object.size))
}

fn unsatisfiable(size: u64) -> S3Error {
    let mut error = s3_error!(InvalidRange, "The requested range is not satisfiable");
    let range = HeaderValue::try_from(format!("bytes */{size}")).map(|it| (CONTENT_RANGE, it));
    let xml = (http::header::CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    error.set_headers(HeaderMap::from_iter(range.into_iter().chain([xml])));
    error
}
