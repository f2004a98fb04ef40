//! Reading an object, or what is known about it.

use std::ops;
use std::sync::Arc;

use futures::StreamExt;
use http::header::{CONTENT_RANGE, IF_RANGE};
use http::{HeaderMap, HeaderValue, StatusCode};
use keelhaul_client::{ErrorKind, GetOptions, ObjectInfo, Range};
use s3s::dto::{
    self, GetObjectAttributesInput, GetObjectAttributesOutput, GetObjectAttributesParts,
    GetObjectInput, GetObjectOutput, HeadObjectInput, HeadObjectOutput, ObjectPart, StorageClass,
    StreamingBlob,
};
use s3s::{S3Error, S3Request, S3Result, s3_error};
use sync_wrapper::SyncStream;

use super::arguments::{page_size, unversioned};
use super::caller::Caller;
use crate::body::PIECE_BYTES;
use crate::checksum::with_checksum;
use crate::conditions::Preconditions;
use crate::detail::{Detail, checksum_of};
use crate::error::{custom, to_s3};
use crate::etag;
use crate::metadata::{self, describe};

/// What a GET or a HEAD asks about the version that it finds.
struct Reading {
    conditions: Preconditions,
    range: Option<dto::Range>,
    part: Option<i32>,
    wants_checksum: bool,
}

/// The two requests have the same fields, in different structs.
macro_rules! reading {
    ($input:expr) => {{
        unversioned($input.version_id.as_deref())?;
        Reading {
            conditions: Preconditions {
                if_match: $input.if_match,
                if_none_match: $input.if_none_match,
                if_modified_since: $input.if_modified_since,
                if_unmodified_since: $input.if_unmodified_since,
            },
            range: $input.range,
            part: $input.part_number,
            wants_checksum: $input.checksum_mode.is_some(),
        }
    }};
}

pub(super) async fn get_object(
    caller: &Caller,
    request: S3Request<GetObjectInput>,
) -> S3Result<GetObjectOutput> {
    let input = request.input;
    let (mut reading, bucket, name) = (reading!(input), &input.bucket, &input.key);
    let if_range = request.headers.get(IF_RANGE).filter(|_| reading.range.is_some());
    let mut options = GetOptions { range: reading.range.map(native), ..GetOptions::default() };
    if reading.part.is_some() || if_range.is_some() {
        let object = head(caller, bucket, name).await?;
        // A date never matches: in whole seconds, two versions can have the same (P4.e).
        if if_range.is_some_and(|it| *it != format!("\"{}\"", etag::of(&object).value())) {
            reading.range = None;
        }
        options.range = reading.select(&object)?.map(Range::Bounded);
        options.version = Some(object.version);
    }
    let download = match caller.client.get(bucket, name, options).await {
        Err(error) if error.kind() == ErrorKind::BadRange => {
            // A condition outranks a range, and a bad range's answer gives the size.
            reading.select(&head(caller, bucket, name).await?)?;
            return Err(to_s3(error));
        }
        download => download.map_err(to_s3)?,
    };
    let output = reading.answer(download.info())?;
    // An error in mid-body closes the connection short of its Content-Length (P4.g).
    let lease = Arc::clone(&caller.client);
    let pieces = download.into_pieces(PIECE_BYTES).inspect(move |_| _ = &lease);
    let body = StreamingBlob::wrap(SyncStream::new(pieces));
    Ok(GetObjectOutput { body: Some(body), ..output })
}

pub(super) async fn head_object(
    caller: &Caller,
    request: S3Request<HeadObjectInput>,
) -> S3Result<HeadObjectOutput> {
    let input = request.input;
    let get = reading!(input).answer(&head(caller, &input.bucket, &input.key).await?)?;
    Ok(HeadObjectOutput {
        accept_ranges: get.accept_ranges,
        cache_control: input.response_cache_control.or(get.cache_control),
        checksum_crc32: get.checksum_crc32,
        checksum_crc32c: get.checksum_crc32c,
        checksum_crc64nvme: get.checksum_crc64nvme,
        checksum_sha1: get.checksum_sha1,
        checksum_sha256: get.checksum_sha256,
        checksum_type: get.checksum_type,
        content_disposition: input.response_content_disposition.or(get.content_disposition),
        content_encoding: input.response_content_encoding.or(get.content_encoding),
        content_language: input.response_content_language.or(get.content_language),
        content_length: get.content_length,
        content_range: get.content_range,
        content_type: input.response_content_type.or(get.content_type),
        e_tag: get.e_tag,
        expires: input.response_expires.or(get.expires),
        last_modified: get.last_modified,
        metadata: get.metadata,
        missing_meta: get.missing_meta,
        parts_count: get.parts_count,
        ..HeadObjectOutput::default()
    })
}

pub(super) async fn get_object_attributes(
    caller: &Caller,
    request: S3Request<GetObjectAttributesInput>,
) -> S3Result<GetObjectAttributesOutput> {
    let input = request.input;
    unversioned(input.version_id.as_deref())?;
    let object = head(caller, &input.bucket, &input.key).await?;
    let names = || input.object_attributes.iter().flat_map(|names| names.as_str().split(','));
    let wants = |attribute| names().any(|name| name.trim() == attribute);
    let checksum = checksum_of(&object);
    let fields = dto::Checksum { checksum_type: Some(checksum.kind()), ..Default::default() };
    let checksum = crate::checksum::Checksum { parts: 0, ..checksum };

    let detail = Detail::of(object.tag.as_ref());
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
        ..GetObjectAttributesOutput::default()
    })
}

pub(super) async fn head(caller: &Caller, bucket: &str, name: &str) -> S3Result<ObjectInfo> {
    caller.client.head(bucket, name, None).await.map_err(to_s3)
}

impl Reading {
    /// The answer's headers.
    fn answer(&self, object: &ObjectInfo) -> S3Result<GetObjectOutput> {
        let (range, size) = (self.select(object)?, object.size);
        let ops::Range { start, end } = range.clone().unwrap_or(0..size);
        let parts = Detail::of(object.tag.as_ref()).parts as i32;
        let checksum =
            (self.wants_checksum && (start..end) == (0..size)).then(|| checksum_of(object));
        let output = GetObjectOutput {
            content_length: Some((end - start) as i64),
            content_range: range.map(|_| format!("bytes {start}-{}/{size}", end - 1)),
            parts_count: (self.part.is_some() && parts > 0).then_some(parts),
            checksum_type: checksum.as_ref().map(crate::checksum::Checksum::kind),
            ..describe(object)
        };
        Ok(with_checksum!(output, checksum))
    }

    /// The bytes that are asked for, of which there are some; or `None` for the whole object.
    fn select(&self, object: &ObjectInfo) -> S3Result<Option<ops::Range<u64>>> {
        self.conditions.check(object)?;
        let range = match (self.range, self.part) {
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
    let detail = Detail::of(object.tag.as_ref());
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
    let unknown = || s3_error!(NotImplemented, "The parts' sizes varied too much to be kept.");
    let size = detail.part_sizes().nth(before).ok_or_else(unknown)?;
    Ok(start..start.saturating_add(size).min(object.size))
}

fn unsatisfiable(size: u64) -> S3Error {
    let mut error = s3_error!(InvalidRange, "The requested range is not satisfiable");
    let range = HeaderValue::try_from(format!("bytes */{size}")).map(|it| (CONTENT_RANGE, it));
    let xml = (http::header::CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    error.set_headers(HeaderMap::from_iter(range.into_iter().chain([xml])));
    error
}
