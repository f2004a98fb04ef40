//! Putting and deleting objects.

use std::mem;

use futures::{StreamExt, stream};
use http::Method;
use keelhaul_client::{Condition, DeleteOptions, Metadata, ObjectInfo, PutOptions};
use s3s::dto::{
    self, DeleteObjectInput, DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput,
    DeletedObject, ETag, ETagCondition, ObjectIdentifier, PutObjectInput, PutObjectOutput,
};
use s3s::{S3ErrorCode, S3Request, S3Result, s3_error};

use super::acl::check_acl;
use super::arguments::unversioned;
use super::caller::Caller;
use super::form;
use crate::access::ByPrefixUrl;
use crate::body::{Body, Claims, Order};
use crate::checksum::{Checksum, checksum_in, with_checksum};
use crate::content_type::content_type_of;
use crate::detail::checksum_of;
use crate::error::{condition_failed, to_s3};
use crate::metadata::{metadata_in, timestamp};
use crate::query::parameters;
use crate::{conditions, etag};

const MAX_DELETES: usize = 1000;
const PARALLEL_DELETES: usize = 32;

pub(super) async fn put_object(
    caller: &Caller,
    mut request: S3Request<PutObjectInput>,
) -> S3Result<PutObjectOutput> {
    if request.method == Method::POST {
        form::admit(&mut request)?;
    }
    let (input, mut metadata) = (&request.input, metadata_in!(request)?);
    let in_query = parameters(&request.uri).find(|it| it.0 == "x-amz-acl").map(|it| it.1.into());
    check_acl(caller, (&input.bucket, &input.key), input.acl.as_ref().or(in_query.as_ref()))
        .await?;
    // ffmpeg names no type, and `curl --data-binary` names this one whatever it sends.
    let is_untyped = ["", "application/x-www-form-urlencoded"].contains(&&*metadata.content_type);
    let by_prefix_url = request.extensions.remove::<ByPrefixUrl>();
    if by_prefix_url.is_some() && input.tagging.is_some() {
        return Err(s3_error!(AccessDenied, "The URL does not allow tags."));
    }
    if is_untyped && by_prefix_url.is_some() {
        metadata.content_type = content_type_of(&input.key).unwrap_or_default().into();
    }
    let claims = Claims::new(&request, checksum_in!(request.input)?)?;
    let content = (request.input.body.take(), request.input.content_length);
    let mut body = Body::received(&request, content, claims)?;
    let PutObjectInput { bucket, key, if_match, if_none_match, .. } = request.input;
    let condition = conditions::for_write(if_match, if_none_match)?;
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
        e_tag: Some(e_tag),
        checksum_type: checksum.as_ref().map(Checksum::kind),
        ..PutObjectOutput::default()
    };
    Ok(with_checksum!(output, checksum))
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
    let input = request.input;
    let object = ObjectIdentifier {
        e_tag: input.if_match.and_then(ETagCondition::into_etag),
        key: input.key,
        last_modified_time: input.if_match_last_modified_time,
        size: input.if_match_size,
        version_id: input.version_id,
    };
    check_key(caller, &object)?;
    delete_one(caller, &input.bucket, &object).await?;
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
    }
    let (bucket, count) = (&bucket, delete.objects.len());
    let deletes = stream::iter(delete.objects)
        .map(|object| async move { (delete_one(caller, bucket, &object).await, object) });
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
async fn delete_one(caller: &Caller, bucket: &str, object: &ObjectIdentifier) -> S3Result<()> {
    let ObjectIdentifier { key: name, e_tag, last_modified_time, size, version_id } = object;
    unversioned(version_id.as_deref())?;
    let mut condition = e_tag.as_ref().map(ETag::value).map(etag::condition);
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
        let options = DeleteOptions { key: caller.key.clone(), condition };
        caller.client.delete(bucket, name, options).await.map_err(to_s3)
    };
    let Err(error) = attempt.await else { return Ok(()) };
    if *error.code() == S3ErrorCode::NoSuchKey { Ok(()) } else { Err(error) }
}
