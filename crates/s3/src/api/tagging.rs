//! The tags of objects and of buckets.

use keelhaul_client::{CopyOptions, ErrorKind, Metadata, ObjectInfo};
use prost::Message;
use s3s::dto::{
    DeleteBucketTaggingInput, DeleteBucketTaggingOutput, DeleteObjectTaggingInput,
    DeleteObjectTaggingOutput, GetBucketTaggingInput, GetBucketTaggingOutput,
    GetObjectTaggingInput, GetObjectTaggingOutput, PutBucketTaggingInput, PutBucketTaggingOutput,
    PutObjectTaggingInput, PutObjectTaggingOutput, Tagging,
};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result};

use super::arguments::unversioned;
use super::caller::Caller;
use super::copy::{is_missing, purpose};
use super::read::head;
use super::settings::{document, not_set, set_document};
use crate::error::to_s3;
use crate::settings::{TAGS, from_xml, to_xml};
use crate::tags::{MAX_BUCKET_TAGS, MAX_OBJECT_TAGS, Tags};

/// How often a change of tags starts again because the object was replaced meanwhile.
const MAX_ATTEMPTS: usize = 8;

pub(super) async fn get_object_tagging(
    caller: &Caller,
    request: S3Request<GetObjectTaggingInput>,
) -> S3Result<GetObjectTaggingOutput> {
    unversioned(request.input.version_id.as_deref())?;
    let object = head(caller, &request.input.bucket, &request.input.key).await?;
    let tag_set = Tags::of(object.metadata.as_ref()).into_set();
    Ok(GetObjectTaggingOutput { tag_set, ..Default::default() })
}

pub(super) async fn put_object_tagging(
    caller: &Caller,
    request: S3Request<PutObjectTaggingInput>,
) -> S3Result<PutObjectTaggingOutput> {
    let PutObjectTaggingInput { bucket, key, version_id, tagging, .. } = request.input;
    unversioned(version_id.as_deref())?;
    let tags = Tags::new(tagging.tag_set, MAX_OBJECT_TAGS)?;
    set_tags(caller, &bucket, &key, tags).await.map(|()| Default::default())
}

pub(super) async fn delete_object_tagging(
    caller: &Caller,
    request: S3Request<DeleteObjectTaggingInput>,
) -> S3Result<DeleteObjectTaggingOutput> {
    let DeleteObjectTaggingInput { bucket, key, version_id, .. } = request.input;
    unversioned(version_id.as_deref())?;
    set_tags(caller, &bucket, &key, Tags::default()).await.map(|()| Default::default())
}

/// Versions never change, so this copies the object onto itself. The copy is based on the
/// version whose metadata it keeps, and so cannot undo a write that comes in between.
async fn set_tags(caller: &Caller, bucket: &str, name: &str, tags: Tags) -> S3Result<()> {
    let asked = [b"tags".to_vec(), tags.stored_in(Metadata::default()).encode_to_vec()];
    let (key, purpose) = (&caller.key, Some(purpose(&asked)));
    for _ in 0..MAX_ATTEMPTS {
        // A key must get its result even where there is nothing to do, or a repeat might do it.
        let object = match head(caller, bucket, name).await {
            Err(error) if key.is_some() && is_missing(error.code()) => ObjectInfo::default(),
            object => object?,
        };
        if key.is_none() && Tags::of(object.metadata.as_ref()) == tags {
            return Ok(());
        }
        let (key, based_on) = (key.clone(), Some(object.version));
        let metadata = Some(tags.stored_in(object.metadata.unwrap_or_default()));
        let options = CopyOptions { key, metadata, based_on, purpose, ..CopyOptions::default() };
        match caller.client.copy(bucket, name, bucket, name, options).await {
            Err(error) if error.cause_kind() == ErrorKind::SourceChanged => {}
            result => return result.map(drop).map_err(to_s3),
        }
    }
    // An earlier request with the key may yet take effect, which a 4xx would deny.
    let code =
        if key.is_some() { S3ErrorCode::ServiceUnavailable } else { S3ErrorCode::OperationAborted };
    Err(S3Error::with_message(code, "The object keeps being replaced."))
}

pub(super) async fn get_bucket_tagging(
    caller: &Caller,
    request: S3Request<GetBucketTaggingInput>,
) -> S3Result<GetBucketTaggingOutput> {
    let xml = document(caller, &request.input.bucket, TAGS).await?;
    let tagging = xml.as_deref().and_then(from_xml::<Tagging>);
    let Tagging { tag_set } = tagging.ok_or_else(|| not_set(S3ErrorCode::NoSuchTagSet))?;
    Ok(GetBucketTaggingOutput { tag_set })
}

pub(super) async fn put_bucket_tagging(
    caller: &Caller,
    request: S3Request<PutBucketTaggingInput>,
) -> S3Result<PutBucketTaggingOutput> {
    let tag_set = Tags::new(request.input.tagging.tag_set, MAX_BUCKET_TAGS)?.into_set();
    set_document(caller, &request.input.bucket, TAGS, to_xml(&Tagging { tag_set })).await
}

pub(super) async fn delete_bucket_tagging(
    caller: &Caller,
    request: S3Request<DeleteBucketTaggingInput>,
) -> S3Result<DeleteBucketTaggingOutput> {
    set_document(caller, &request.input.bucket, TAGS, Vec::new()).await
}
