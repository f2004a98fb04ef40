//! Putting and deleting objects.

use std::mem;

use futures::{StreamExt, stream};
use http::Method;
use http::header::ETAG;
use keelhaul_client::{Condition, DeleteOptions, Metadata, ObjectInfo, PutOptions};
use s3s::dto::{
    self, DeleteObjectInput, DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput,
    DeletedObject, ETag, ObjectIdentifier, PutObjectInput, PutObjectOutput,
};
use s3s::{S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use super::acl::check_acl_unless_replayed;
use super::arguments::unversioned;
use super::caller::Caller;
use super::form;
use crate::access::ByPrefixUrl;
use crate::body::{Body, Claims, Order};
use crate::checksum::{Checksum, checksum_in, with_checksum};
use crate::content_type::content_type_of;
use crate::detail::checksum_of;
use crate::error::{condition_failed, to_s3};
use crate::headers::{self, TAGGING};
use crate::metadata::{metadata_in, timestamp};
use crate::{conditions, etag};

const MAX_DELETES: usize = 1000;
const PARALLEL_DELETES: usize = 32;

pub(super) async fn put_object(
    caller: &Caller,
    mut request: S3Request<PutObjectInput>,
) -> S3Result<S3Response<PutObjectOutput>> {
    let posted = (request.method == Method::POST).then(|| form::admit(&mut request)).transpose()?;
    let input = &request.input;
    let mut metadata = metadata_in(&request, &input.metadata)?;
    check_acl_unless_replayed(caller, (&input.bucket, &input.key), &request).await?;
    // ffmpeg names no type, and `curl --data-binary` names this one whatever it sends.
    let is_untyped = ["", "application/x-www-form-urlencoded"].contains(&&*metadata.content_type);
    let by_prefix_url = request.extensions.remove::<ByPrefixUrl>();
    if by_prefix_url.is_some() && headers::text(&request.headers, TAGGING).is_some() {
        return Err(s3_error!(AccessDenied, "The URL does not allow tags."));
    }
    if is_untyped && by_prefix_url.is_some() {
        metadata.content_type = content_type_of(&input.key).unwrap_or_default().into();
    }
    let claims = Claims::new(&request, checksum_in!(request.input)?)?;
    let content = (request.input.body.take(), request.input.content_length);
    let mut body = Body::received(&request, content, claims)?;
    let PutObjectInput { bucket, key, .. } = request.input;
    let condition = conditions::for_write(&request.headers)?;
    body.url = by_prefix_url.map(Box::new);
    // A condition must be tested, and a key must get its receipt, so such a put is never skipped.
    if let Some(overwrite) = body.url.as_mut().and_then(|it| it.overwrite.take())
        && condition.is_none()
        && caller.key.is_none()
    {
        body.order = Order::Waiting(overwrite);
    }
    let written = store(caller, (&bucket, &key), &mut body, metadata, condition).await?;

    // A repeat may have named another checksum than the one that the object was given.
    let (e_tag, checksum) = match &written {
        Some(object) => (etag::of(object), Some(checksum_of(object))),
        None => (ETag::Strong(body.etag()), body.checksum()),
    };
    let output = PutObjectOutput {
        e_tag: Some(e_tag.clone()),
        checksum_type: checksum.as_ref().map(Checksum::kind),
        ..PutObjectOutput::default()
    };
    let mut answer = S3Response::new(with_checksum!(output, checksum));
    if let Some(mut posted) = posted {
        answer.headers.extend(e_tag.to_http_header().map(|it| (ETAG, it)));
        posted.etag = e_tag.into_value();
        answer.extensions.insert(posted);
    }
    Ok(answer)
}

/// Gives `None` if a later put of the name has overtaken this one.
async fn store(
    caller: &Caller,
    (bucket, name): (&str, &str),
    body: &mut Body,
    metadata: Metadata,
    condition: Option<Condition>,
) -> S3Result<Option<ObjectInfo>> {
    let options = PutOptions { key: caller.key.clone(), condition, metadata, ..Default::default() };
    let result = caller.client.put_and_describe((bucket, name), &mut *body, options).await;
    match mem::replace(&mut body.order, Order::Any) {
        Order::Overtaken => return Ok(None),
        Order::Next(permit) if result.is_ok() => permit.committed(),
        _ => {}
    }
    result.map(Some).map_err(|error| body.blame(error))
}

pub(super) async fn delete_object(
    caller: &Caller,
    request: S3Request<DeleteObjectInput>,
) -> S3Result<DeleteObjectOutput> {
    let (input, headers) = (request.input, &request.headers);
    let condition = conditions::for_write(headers)?.filter(|it| *it != Condition::Present);
    let object = ObjectIdentifier {
        e_tag: None,
        key: input.key,
        last_modified_time: conditions::date(headers, "x-amz-if-match-last-modified-time")?,
        size: input.if_match_size,
        version_id: input.version_id,
    };
    check_key(caller, &object)?;
    delete_one(caller, &input.bucket, &object, condition).await?;
    Ok(DeleteObjectOutput::default())
}

pub(super) async fn delete_objects(
    caller: &Caller,
    request: S3Request<DeleteObjectsInput>,
) -> S3Result<DeleteObjectsOutput> {
    let DeleteObjectsInput { bucket, mut delete, .. } = request.input;
    if !(1..=MAX_DELETES).contains(&delete.objects.len()) {
        return Err(s3_error!(MalformedXML, "A request deletes from 1 to 1000 objects."));
    }
    for object in &mut delete.objects {
        check_key(caller, object)?;
        object.e_tag.take_if(|etag| etag.value() == "*");
        if object.e_tag.as_ref().is_some_and(|it| it.as_strong().is_none_or(|it| it.contains('"')))
        {
            return Err(s3_error!(InvalidArgument, "An object's ETag is weak, or is a list."));
        }
    }
    let (bucket, count) = (&bucket, delete.objects.len());
    let deletes = stream::iter(delete.objects).map(|object| async move {
        let condition = object.e_tag.as_ref().map(ETag::value).map(etag::condition);
        (delete_one(caller, bucket, &object, condition).await, object)
    });
    let mut results = deletes.buffered(PARALLEL_DELETES);
    let (mut deleted, mut errors) = (Vec::new(), Vec::<dto::Error>::new());
    while let Some((result, ObjectIdentifier { key, version_id, .. })) = results.next().await {
        let key = Some(key);
        match result {
            Ok(()) if delete.quiet == Some(true) => {}
            Ok(()) => deleted.push(DeletedObject { key, version_id, ..Default::default() }),
            Err(error) => {
                let (code, message) = (error.code().as_str(), error.message().map(Into::into));
                errors.push(dto::Error { code: Some(code.into()), message, key, version_id });
            }
        }
    }
    // The whole request may fail only if none of it took effect.
    if errors.iter().filter(|it| it.code.as_deref() == Some("NoSuchBucket")).count() == count {
        return Err(s3_error!(NoSuchBucket, "The specified bucket does not exist"));
    }
    Ok(DeleteObjectsOutput { deleted: Some(deleted), errors: Some(errors), ..Default::default() })
}

/// The front tests a size or a time itself, so no receipt would record how that went.
fn check_key(caller: &Caller, object: &ObjectIdentifier) -> S3Result<()> {
    if caller.key.is_some() && (object.size.is_some() || object.last_modified_time.is_some()) {
        return Err(s3_error!(
            NotImplemented,
            "A delete by size or time takes no Idempotency-Key."
        ));
    }
    Ok(())
}

/// Deleting what is not there succeeds, whatever the conditions.
async fn delete_one(
    caller: &Caller,
    bucket: &str,
    object: &ObjectIdentifier,
    mut condition: Option<Condition>,
) -> S3Result<()> {
    let ObjectIdentifier { key: name, last_modified_time, size, version_id, .. } = object;
    unversioned(version_id.as_deref())?;
    let attempt = async {
        if size.is_some() || last_modified_time.is_some() {
            let found = caller.client.head(bucket, name, condition).await.map_err(to_s3)?;
            if size.is_some_and(|size| size != found.size as i64)
                || last_modified_time.as_ref().is_some_and(|it| *it != timestamp(found.modified_ms))
            {
                return Err(condition_failed());
            }
            condition = Some(Condition::Version(found.version));
        }
        let options = DeleteOptions { key: caller.key.clone(), condition, ..Default::default() };
        caller.client.delete(bucket, name, options).await.map_err(to_s3)
    };
    let Err(error) = attempt.await else { return Ok(()) };
    if *error.code() == S3ErrorCode::NoSuchKey { Ok(()) } else { Err(error) }
}
