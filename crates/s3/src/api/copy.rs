//! Copies. A gateway copies a whole object, and the front reads it only if it needs a new checksum.
//! The bytes of a part come through the front.

use http::HeaderMap;
use keelhaul_client::{CopyOptions, Download, ErrorKind, GetOptions, Metadata, ObjectInfo, Range};
use s3s::dto::{
    self, CopyObjectInput, CopyObjectOutput, CopyObjectResult, CopyPartResult, CopySource, ETag,
    UploadPartCopyInput, UploadPartCopyOutput,
};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, s3_error};

use super::acl::check_acl;
use super::multipart::{prepare_part, store_part, upload};
use super::read::head;
use super::write::explain;
use super::{Caller, unversioned};
use crate::body::{Body, Claims};
use crate::checksum::{Algorithm, Checksum, with_checksum};
use crate::conditions::{self, Preconditions};
use crate::detail::checksum_of;
use crate::error::to_s3;
use crate::etag;
use crate::metadata::{metadata_in, timestamp};
use crate::tags::Tags;

/// The object that a copy reads.
struct Original {
    bucket: Box<str>,
    name: Box<str>,
    conditions: Preconditions,
}

/// The two requests have the same fields, in different structs.
macro_rules! original {
    ($input:expr, $headers:expr) => {{
        let conditions = Preconditions {
            if_match: $input.copy_source_if_match,
            if_none_match: $input.copy_source_if_none_match,
            if_modified_since: $input.copy_source_if_modified_since,
            if_unmodified_since: $input.copy_source_if_unmodified_since,
        };
        Original::new($headers, conditions)
    }};
}

impl Original {
    fn new(headers: &HeaderMap, conditions: Preconditions) -> S3Result<Self> {
        // To S3, a `+` here is a space. `s3s` has left it as it is, and has made `%2B` the same.
        let header = headers.get("x-amz-copy-source").and_then(|it| it.to_str().ok());
        let source = header.and_then(|it| CopySource::parse(&it.replace('+', "%20")).ok());
        let source =
            source.ok_or_else(|| s3_error!(InvalidArgument, "The source is malformed."))?;
        let CopySource::Bucket { bucket, key, version_id } = source else {
            return Err(s3_error!(NotImplemented, "Access points are not supported."));
        };
        unversioned(version_id.as_deref())?;
        Ok(Self { bucket, name: key, conditions })
    }

    fn is(&self, (bucket, name): (&str, &str)) -> bool {
        (&*self.bucket, &*self.name) == (bucket, name)
    }

    /// To a copy, "not modified" is a failure like any other.
    fn check(&self, object: &ObjectInfo) -> S3Result<()> {
        self.conditions.check(object).map_err(|_| conditions::failed())
    }
}

pub(super) async fn copy_object(
    caller: &Caller,
    request: S3Request<CopyObjectInput>,
) -> S3Result<CopyObjectOutput> {
    let input = &request.input;
    let metadata = match replaces(input.metadata_directive.as_ref().map(|it| it.as_str()))? {
        true => Some(metadata_in!(request)?),
        false => None,
    };
    let tags = match replaces(input.tagging_directive.as_ref().map(|it| it.as_str()))? {
        true => Some(Tags::from_header(input.tagging.as_deref())?),
        false => None,
    };
    check_acl(caller, (&input.bucket, &input.key), input.acl.as_ref()).await?;
    let (condition, input) = (conditions::for_write_from(&request.headers)?, request.input);
    let (from, to) = (original!(input, &request.headers)?, (&*input.bucket, &*input.key));
    let algorithm = input.checksum_algorithm.map(|it| Algorithm::parse(it.as_str())).transpose()?;
    if from.is(to) && metadata.is_none() && tags.is_none() && algorithm.is_none() {
        return Err(s3_error!(InvalidRequest, "A copy of an object to itself must change it."));
    }

    let mut options =
        CopyOptions { key: caller.key.clone(), condition, metadata, ..CopyOptions::default() };
    let (source, refusal) = match examine(caller, &from, algorithm).await {
        Ok(source) => {
            // The gateway reads the source again, and must find the one that was examined.
            let keeps_some = combine(&mut options.metadata, tags, &source);
            let is_examined = keeps_some || from.conditions.are_given() || algorithm.is_some();
            options.based_on = is_examined.then_some(source.version);
            options.tag = algorithm.and(source.tag.clone());
            (Some(source), None)
        }
        // A replay gets its result, whatever has become of the source since (O-70).
        Err(error) if caller.key.is_some() && is_about_the_source(&error) => {
            options.based_on = Some(0);
            (None, Some(error))
        }
        Err(error) => return Err(error),
    };
    let written = match caller.client.copy(&from.bucket, &from.name, to.0, to.1, options).await {
        Ok(written) => written,
        Err(error) => {
            let refusal = refusal.filter(|_| error.kind() == ErrorKind::SourceChanged);
            let error = refusal.unwrap_or_else(|| to_s3(error));
            return Err(explain(caller, to, condition, error).await);
        }
    };
    // The copy has its source's tag. That is known already, unless the source has changed.
    let is_same = |it: &ObjectInfo| (it.size, it.checksum) == (written.size, written.checksum);
    let copy = match source.filter(is_same) {
        Some(source) => Some(source),
        None => caller.client.head(to.0, to.1, None).await.ok().filter(is_same),
    };
    let (size, checksum) = (written.size, written.checksum);
    let copy = copy.unwrap_or(ObjectInfo { size, checksum, ..ObjectInfo::default() });
    Ok(copied(etag::of(&copy), Some(checksum_of(&copy)), written.modified_ms))
}

/// Describes the source, if it meets its conditions, with the tag that its copy is to have.
async fn examine(
    caller: &Caller,
    from: &Original,
    wanted: Option<Algorithm>,
) -> S3Result<ObjectInfo> {
    let source = head(caller, &from.bucket, &from.name).await?;
    from.check(&source)?;
    if wanted.is_none_or(|algorithm| algorithm == checksum_of(&source).algorithm()) {
        return Ok(source);
    }
    let download = open(caller, from, None).await?;
    let source = download.info().clone();
    let tag = Body::copied(download, Claims::none(wanted)).into_tag().await?;
    Ok(ObjectInfo { tag: Some(tag), ..source })
}

pub(super) async fn upload_part_copy(
    caller: &Caller,
    request: S3Request<UploadPartCopyInput>,
) -> S3Result<UploadPartCopyOutput> {
    let input = request.input;
    let range = match input.copy_source_range.as_deref().map(dto::Range::parse) {
        None => None,
        Some(Ok(dto::Range::Int { first, last: Some(last) })) => Some(first..last + 1),
        Some(_) => {
            return Err(s3_error!(InvalidArgument, "The range must be bytes=first-last."));
        }
    };
    let upload = upload(caller, &input.bucket, &input.key, &input.upload_id)?;
    let mut claims = Claims::none(None);
    prepare_part(caller, &upload, input.part_number, &mut claims).await?;
    let from = original!(input, &request.headers)?;
    let download = open(caller, &from, range.clone().map(Range::Bounded)).await?;
    if range.is_some_and(|range| range != download.range()) {
        let mut error = s3_error!(InvalidRange, "The range runs past the end of the source.");
        error.set_status_code(http::StatusCode::BAD_REQUEST);
        return Err(error);
    }
    let based_on = from.is((&input.bucket, &input.key)).then_some(download.info().version);
    let mut body = Body::copied(download, claims).based_on(based_on);
    let part = store_part(caller, &upload, input.part_number, &mut body).await?;
    let result = CopyPartResult {
        e_tag: Some(ETag::Strong(body.etag())),
        last_modified: Some(timestamp(part.modified_ms)),
        ..CopyPartResult::default()
    };
    let copy_part_result = Some(with_checksum!(result, body.checksum()));
    Ok(UploadPartCopyOutput { copy_part_result, ..UploadPartCopyOutput::default() })
}

async fn open(caller: &Caller, from: &Original, range: Option<Range>) -> S3Result<Download> {
    let options = GetOptions { range, ..GetOptions::default() };
    let download = caller.client.get(&from.bucket, &from.name, options).await.map_err(to_s3)?;
    from.check(download.info())?;
    Ok(download)
}

fn replaces(directive: Option<&str>) -> S3Result<bool> {
    match directive {
        None | Some("COPY") => Ok(false),
        Some("REPLACE") => Ok(true),
        Some(other) => Err(s3_error!(InvalidArgument, "{other} is not a directive.")),
    }
}

/// To S3, metadata and tags are replaced separately, but the cluster replaces both or neither. This
/// adds to `metadata` what the copy is to keep of its source's, and says whether there was any.
fn combine(metadata: &mut Option<Metadata>, tags: Option<Tags>, source: &ObjectInfo) -> bool {
    let (tags, base, keeps_some) = match (tags, metadata.take()) {
        (None, None) => return false,
        (Some(tags), Some(given)) => (tags, given, false),
        (Some(tags), None) => (tags, source.metadata.clone().unwrap_or_default(), true),
        (None, Some(given)) => {
            let kept = Tags::of(source.metadata.as_ref());
            let keeps_some = kept != Tags::default();
            (kept, given, keeps_some)
        }
    };
    *metadata = Some(tags.stored_in(base));
    keeps_some
}

fn is_about_the_source(error: &S3Error) -> bool {
    matches!(error.code(), S3ErrorCode::NoSuchKey | S3ErrorCode::PreconditionFailed)
}

fn copied(etag: ETag, checksum: Option<Checksum>, modified_ms: u64) -> CopyObjectOutput {
    let result = CopyObjectResult {
        e_tag: Some(etag),
        last_modified: Some(timestamp(modified_ms)),
        checksum_type: checksum.as_ref().map(Checksum::kind),
        ..CopyObjectResult::default()
    };
    let copy_object_result = Some(with_checksum!(result, checksum));
    CopyObjectOutput { copy_object_result, ..CopyObjectOutput::default() }
}
