//! Copies. A gateway copies a whole object, and the front reads it only if it needs a new checksum.
//! The bytes of a part come through the front, and so do those that the caller may read only as a stranger.

use http::HeaderMap;
use keelhaul_client::{
    Condition, CopyOptions, Download, ErrorKind, GetOptions, Metadata, ObjectInfo, PutOptions,
    Range, Tag,
};
use keelhaul_model::etag_digest;
use keelhaul_node::token::Verb;
use md5::{Digest, Md5};
use prost::Message;
use s3s::dto::{
    self, CopyObjectInput, CopyObjectOutput, CopyObjectResult, CopyPartResult, CopySource, ETag,
    UploadPartCopyInput, UploadPartCopyOutput,
};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, s3_error};

use super::acl::check_acl_unless_replayed;
use super::caller::Caller;
use super::multipart::{prepare_part, store_part, upload};
use super::version_id::{self, Target};
use super::{ROUNDS, retention};
use crate::body::{Body, Claims};
use crate::checksum::{Algorithm, with_checksum};
use crate::conditions::{self, Preconditions, Verdict};
use crate::detail::{Detail, Found, checksum_of};
use crate::error::{caused_by, condition_failed, to_s3};
use crate::etag;
use crate::headers;
use crate::keep_alive::Alias;
use crate::metadata::{metadata_in, timestamp};
use crate::tags::Tags;

/// The beginnings of the headers, besides its metadata, that say how a copy is to be made.
const DIRECTIONS: &[&str] = &["x-amz-checksum-algorithm", "x-amz-copy-source-if-", "x-amz-tagging"];

/// The object that a copy reads.
struct Original {
    bucket: Box<str>,
    name: Box<str>,
    version_id: Option<u64>,
    conditions: Preconditions,
}

impl Original {
    async fn new(caller: &Caller, headers: &HeaderMap) -> S3Result<Self> {
        let source = headers::copy_source(headers)
            .ok_or_else(|| s3_error!(InvalidArgument, "The source is malformed."))?;
        let CopySource::Bucket { bucket, key, version_id } = source else {
            return Err(s3_error!(NotImplemented, "Access points are not supported."));
        };
        let version_id = Target::find(caller, (&bucket, &key), version_id.as_deref()).await?.id;
        Ok(Self { bucket, name: key, version_id, conditions: Preconditions::of_source(headers)? })
    }

    fn target(&self) -> Target<'_> {
        Target { bucket: &self.bucket, name: &self.name, id: self.version_id, with_grace: false }
    }

    fn is(&self, (bucket, name): (&str, &str)) -> bool {
        (&*self.bucket, &*self.name) == (bucket, name)
    }

    /// To a copy, "not modified" is a failure like any other.
    fn check(&self, object: &ObjectInfo) -> S3Result<()> {
        (self.conditions.judge(object) == Verdict::Holds).then_some(()).ok_or_else(condition_failed)
    }
}

pub(super) async fn copy_object(
    caller: &Caller,
    request: S3Request<CopyObjectInput>,
) -> S3Result<CopyObjectOutput> {
    let to = (&*request.input.bucket, &*request.input.key);
    let is_conditional = conditions::for_write(&request.headers)?.is_some();
    let caller = &caller.writing((Verb::Write, to), is_conditional).await?;
    let copy = match make_copy(caller, &request).await {
        Err(error) => caller.attempt.or_earlier(&caller.client, to, error).await,
        copy => copy,
    };
    let copy = caller.own_result(copy, || find_copy(caller, &request)).await;
    Ok(copied(&request.headers, &copy?))
}

/// The destination, if it is already what the copy would make it.
async fn find_copy(caller: &Caller, request: &S3Request<CopyObjectInput>) -> Option<ObjectInfo> {
    let from = Original::new(caller, &request.headers).await.ok()?;
    let source = from.target().head(caller).await.ok().filter(|it| from.check(it).is_ok())?;
    let found = caller.client.head(&request.input.bucket, &request.input.key, None).await.ok()?;
    let (mut metadata, tags) = replacements(request).ok()?;
    combine(&mut metadata, tags.as_ref(), &source);
    let metadata = metadata.or(source.metadata).unwrap_or_default();
    let has_bytes = (found.size, found.checksum) == (source.size, source.checksum);
    (has_bytes && found.metadata.clone().unwrap_or_default() == metadata).then_some(found)
}

/// What a copy is to have in place of its source's.
fn replacements(
    request: &S3Request<CopyObjectInput>,
) -> S3Result<(Option<Metadata>, Option<Tags>)> {
    let input = &request.input;
    let metadata = match replaces(input.metadata_directive.as_ref().map(|it| it.as_str()))? {
        true => Some(metadata_in(request, &input.metadata)?),
        false => None,
    };
    let tags = match replaces(input.tagging_directive.as_ref().map(|it| it.as_str()))? {
        true => Some(Tags::from_headers(&request.headers)?),
        false => None,
    };
    Ok((metadata, tags))
}

async fn make_copy(caller: &Caller, request: &S3Request<CopyObjectInput>) -> S3Result<ObjectInfo> {
    let (input, (metadata, tags)) = (&request.input, replacements(request)?);
    let retention = retention::asked(caller, (&input.bucket, &input.key), request).await?;
    let condition = conditions::for_write(&request.headers)?;
    let (from, to) =
        (Original::new(caller, &request.headers).await?, (&*input.bucket, &*input.key));
    let algorithm =
        input.checksum_algorithm.as_ref().map(|it| Algorithm::parse(it.as_str())).transpose()?;
    let changes_nothing = metadata.is_none() && tags.is_none() && algorithm.is_none();
    if from.is(to) && from.version_id.is_none() && changes_nothing {
        return Err(s3_error!(InvalidRequest, "A copy of an object to itself must change it."));
    }

    if let Some(stranger) = caller.as_stranger(request)? {
        let key = check_acl_unless_replayed(caller, to, request).await?;
        let options = PutOptions { key, condition, retention, ..PutOptions::default() };
        let asked = (metadata, tags, algorithm);
        return Box::pin(copy_public((caller, &stranger), (&from, to), asked, options)).await;
    }

    let sent = request
        .headers
        .iter()
        .filter(|(name, _)| DIRECTIONS.iter().any(|it| name.as_str().starts_with(it)));
    let mut asked: Vec<_> =
        sent.map(|(name, value)| [name.as_ref(), &b":"[..], value.as_bytes()].concat()).collect();
    asked.sort();
    asked.extend(metadata.as_ref().map(Message::encode_to_vec));
    let (purpose, source_version_id) = (Some(purpose(&asked)), from.version_id);
    let asked = CopyOptions {
        condition,
        metadata,
        purpose,
        retention,
        source_version_id,
        alias: request.extensions.get::<Alias>().map(|it| it.0),
        ..CopyOptions::default()
    };
    for _ in 0..ROUNDS {
        let key = check_acl_unless_replayed(caller, to, request).await?;
        let options = examine(
            caller,
            &from,
            CopyOptions { key, ..asked.clone() },
            (tags.as_ref(), algorithm),
        )
        .await?;
        match caller.client.copy_and_describe((&from.bucket, &from.name), to, options).await {
            // Every round of a repeat has one key, and leaves each refusal to the cluster.
            Err(error)
                if error.cause_kind() == ErrorKind::SourceChanged
                    && (caller.attempt.may_be_repeat || !error.is_outcome_unknown()) => {}
            // A copy is told this of a version that has gone, as well as of a marker (O-132).
            Err(error) if error.kind() == ErrorKind::NotFound && from.version_id.is_some() => {
                let found = from.target().head(caller).await.err();
                let marker = found.filter(|it| *it.code() == S3ErrorCode::MethodNotAllowed);
                return Err(caused_by(
                    marker.map_or_else(super::version_id::no_such_version, unless_marker),
                    error,
                ));
            }
            copy => return from.target().explain(caller, copy).await.map_err(unless_marker),
        }
    }
    Err(s3_error!(ServiceUnavailable, "The source keeps changing."))
}

/// No one token can make this copy, so it is a get and a put. A stranger is shown no tags.
async fn copy_public(
    (caller, stranger): (&Caller, &Caller),
    (from, to): (&Original, (&str, &str)),
    (metadata, tags, algorithm): (Option<Metadata>, Option<Tags>, Option<Algorithm>),
    options: PutOptions,
) -> S3Result<ObjectInfo> {
    // A put has no alias, so a repeat must have its answer before that would be sent early.
    if let Some(key) = options.key.as_ref().filter(|_| !caller.attempt.is_keyed)
        && caller.attempt.may_be_repeat
        && let Ok(Some(saved)) = caller.client.recall(to.0, to.1, key).await
    {
        return Ok(saved);
    }
    let download = open(stranger, from, None).await?;
    let metadata = metadata.or_else(|| download.info().metadata.clone()).unwrap_or_default();
    let options = PutOptions { metadata: tags.unwrap_or_default().stored_in(metadata), ..options };
    let mut body = Body::copied(&caller.account, download, Claims::none(algorithm));
    let result = caller.client.put_and_describe(to, &mut body, options).await;
    result.map_err(|error| body.blame(error))
}

/// Completes `options` by what the source is now. The gateway reads it again, and must find the same.
/// A repeat's refusal is left to it, so that the key gets a result, or gives the one that it has (O-70).
async fn examine(
    caller: &Caller,
    from: &Original,
    mut options: CopyOptions,
    (tags, algorithm): (Option<&Tags>, Option<Algorithm>),
) -> S3Result<CopyOptions> {
    let may_be_repeat = caller.attempt.may_be_repeat;
    match from.target().head(caller).await.map_err(unless_marker) {
        Ok(source) if from.check(&source).is_ok() => {
            let keeps_some = combine(&mut options.metadata, tags, &source);
            let is_examined = keeps_some || from.conditions.are_given() || algorithm.is_some();
            options.based_on = is_examined.then_some(source.version);
            if let Some(algorithm) = algorithm {
                options.tag = tag_with(caller, from, source, algorithm).await?;
            }
        }
        Ok(source) if may_be_repeat => {
            options.source_condition = Some(Condition::NotVersion(source.version));
            options.based_on = Some(source.version);
        }
        Ok(_) => return Err(condition_failed()),
        Err(error) if may_be_repeat && is_missing(error.code()) => options.based_on = Some(0),
        Err(error) => return Err(error),
    }
    Ok(options)
}

fn unless_marker(error: S3Error) -> S3Error {
    match error.code() {
        S3ErrorCode::MethodNotAllowed => {
            s3_error!(InvalidRequest, "A delete marker cannot be copied.")
        }
        _ => error,
    }
}

/// A digest of what a request asks for, which is the same at every front (O-71).
pub(super) fn purpose(parts: &[Vec<u8>]) -> u64 {
    let mut md5 = Md5::new();
    for part in parts {
        md5.update((part.len() as u64).to_be_bytes());
        md5.update(part);
    }
    u128::from_be_bytes(md5.finalize().into()) as u64
}

/// The tag for a copy of `source` whose checksum is to be by `algorithm`.
async fn tag_with(
    caller: &Caller,
    from: &Original,
    source: ObjectInfo,
    algorithm: Algorithm,
) -> S3Result<Option<Tag>> {
    if algorithm == checksum_of(&source).algorithm() {
        return Ok(source.tag);
    }
    let options = GetOptions { version: Some(source.version), ..GetOptions::default() };
    let download = caller.client.get(&from.bucket, &from.name, options).await.map_err(to_s3)?;
    Body::copied(&caller.account, download, Claims::none(Some(algorithm)))
        .into_tag()
        .await
        .map(Some)
}

pub(super) async fn upload_part_copy(
    caller: &Caller,
    request: S3Request<UploadPartCopyInput>,
) -> S3Result<UploadPartCopyOutput> {
    let refusal = match copy_part(caller, &request).await {
        Ok(copied) => return Ok(copied),
        Err(error) => error,
    };
    let at = (&*request.input.bucket, &*request.input.key);
    let earlier = caller.attempt.or_earlier(&caller.client, at, refusal).await?;
    Ok(copied_part(earlier.tag, earlier.modified_ms))
}

async fn copy_part(
    caller: &Caller,
    request: &S3Request<UploadPartCopyInput>,
) -> S3Result<UploadPartCopyOutput> {
    let input = &request.input;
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
    let from = Original::new(caller, &request.headers).await?;
    let stranger = caller.as_stranger(request)?;
    let download =
        open(stranger.as_ref().unwrap_or(caller), &from, range.clone().map(Range::Bounded)).await?;
    if range.is_some_and(|range| range != download.range()) {
        let mut error = s3_error!(InvalidRange, "The range runs past the end of the source.");
        error.set_status_code(http::StatusCode::BAD_REQUEST);
        return Err(error);
    }
    let is_of_itself = from.is((&input.bucket, &input.key)) && from.version_id.is_none();
    let mut source = Detail::default();
    source.based_on = is_of_itself.then_some(download.info().version);
    source.source_id = from.target().shown(download.info());
    let is_pinned = from.version_id.is_some() || from.conditions.are_given();
    let ObjectInfo { checksum, size, .. } = *download.info();
    let name = etag_digest(&format!("{}/{}", from.bucket, from.name));
    source.found = (!is_pinned).then_some(Found { name, checksum, size });
    let mut body = Body::copied(&caller.account, download, claims).of_source(source);
    let part = store_part(caller, &upload, input.part_number, &mut body).await?;
    Ok(copied_part(part.tag, part.modified_ms))
}

fn copied_part(tag: Option<Tag>, modified_ms: u64) -> UploadPartCopyOutput {
    let Detail { checksum, source_id: copy_source_version_id, .. } = Detail::of(tag.as_ref());
    let result = CopyPartResult {
        e_tag: tag.map(|it| ETag::Strong(it.etag)),
        last_modified: Some(timestamp(modified_ms)),
        ..CopyPartResult::default()
    };
    let copy_part_result = Some(with_checksum!(result, checksum));
    UploadPartCopyOutput { copy_part_result, copy_source_version_id, ..Default::default() }
}

async fn open(caller: &Caller, from: &Original, range: Option<Range>) -> S3Result<Download> {
    let options = GetOptions { range, version_id: from.version_id, ..GetOptions::default() };
    let download = caller.client.get(&from.bucket, &from.name, options).await;
    let download = from.target().explain(caller, download).await.map_err(unless_marker)?;
    caller.check_still_public(&from.bucket, |it| it.policy.allows_get(&from.name)).await?;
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
/// adds to `metadata` what the copy is to keep of its source's, and says whether it keeps either.
fn combine(metadata: &mut Option<Metadata>, tags: Option<&Tags>, source: &ObjectInfo) -> bool {
    if metadata.is_none() && tags.is_none() {
        return false;
    }
    // To keep a lack of tags depends on the source as much as to keep some.
    let keeps_some = metadata.is_none() || tags.is_none();
    let base = metadata.take().or_else(|| source.metadata.clone()).unwrap_or_default();
    *metadata = Some(tags.unwrap_or(&Tags::of(source.metadata.as_ref())).stored_in(base));
    keeps_some
}

fn is_missing(code: &S3ErrorCode) -> bool {
    matches!(code, S3ErrorCode::NoSuchKey | S3ErrorCode::NoSuchBucket | S3ErrorCode::NoSuchVersion)
}

fn copied(headers: &HeaderMap, copy: &ObjectInfo) -> CopyObjectOutput {
    let source = headers::copy_source(headers);
    let names_version = matches!(source, Some(CopySource::Bucket { version_id: Some(_), .. }));
    let checksum = checksum_of(copy);
    let result = CopyObjectResult {
        e_tag: Some(etag::of(copy)),
        last_modified: Some(timestamp(copy.modified_ms)),
        checksum_type: Some(checksum.kind()),
        ..CopyObjectResult::default()
    };
    let copy_object_result = Some(with_checksum!(result, Some(checksum)));
    CopyObjectOutput {
        copy_object_result,
        copy_source_version_id: match copy.copied_from {
            0 => names_version.then(|| version_id::NULL.into()),
            id => Some(id.to_string()),
        },
        version_id: version_id::of(copy),
        ..CopyObjectOutput::default()
    }
}
