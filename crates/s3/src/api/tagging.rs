//! The tags of objects and of buckets.

use keelhaul_client::{CopyOptions, ErrorKind, Metadata, SetOptions};
use keelhaul_node::token::Verb;
use prost::Message;
use s3s::dto::{
    DeleteBucketTaggingInput, DeleteBucketTaggingOutput, DeleteObjectTaggingInput,
    DeleteObjectTaggingOutput, GetBucketTaggingInput, GetBucketTaggingOutput,
    GetObjectTaggingInput, GetObjectTaggingOutput, PutBucketTaggingInput, PutBucketTaggingOutput,
    PutObjectTaggingInput, PutObjectTaggingOutput, Tagging,
};
use s3s::{S3ErrorCode, S3Request, S3Result};

use super::caller::Caller;
use super::copy::purpose;
use super::settings::{document, not_set, set_document};
use super::version_id::{NULL, Target};
use crate::settings::{TAGS, from_xml, to_xml};
use crate::tags::{ATTRIBUTE, MAX_BUCKET_TAGS, MAX_OBJECT_TAGS, Tags};

pub(super) async fn get_object_tagging(
    caller: &Caller,
    request: S3Request<GetObjectTaggingInput>,
) -> S3Result<GetObjectTaggingOutput> {
    let GetObjectTaggingInput { bucket, key, version_id, .. } = &request.input;
    let target = Target::find(caller, (bucket, key), version_id.as_deref()).await?;
    let object = target.head(caller).await?;
    let tag_set = Tags::of(object.metadata.as_ref()).into_set();
    Ok(GetObjectTaggingOutput { tag_set, version_id: target.shown(&object) })
}

pub(super) async fn put_object_tagging(
    caller: &Caller,
    request: S3Request<PutObjectTaggingInput>,
) -> S3Result<PutObjectTaggingOutput> {
    let PutObjectTaggingInput { bucket, key, version_id, tagging, .. } = request.input;
    let tags = Tags::new(tagging.tag_set, MAX_OBJECT_TAGS)?;
    let version_id = tag(caller, (&bucket, &key), version_id.as_deref(), tags).await?;
    Ok(PutObjectTaggingOutput { version_id })
}

pub(super) async fn delete_object_tagging(
    caller: &Caller,
    request: S3Request<DeleteObjectTaggingInput>,
) -> S3Result<DeleteObjectTaggingOutput> {
    let DeleteObjectTaggingInput { bucket, key, version_id, .. } = &request.input;
    let version_id = tag(caller, (bucket, key), version_id.as_deref(), Tags::default()).await?;
    Ok(DeleteObjectTaggingOutput { version_id })
}

/// The version keeps its time, its ETag and its id, which is returned.
async fn tag(
    caller: &Caller,
    at: (&str, &str),
    id: Option<&str>,
    tags: Tags,
) -> S3Result<Option<String>> {
    let caller = &caller.writing((Verb::Write, at), false).await?;
    let tagged = async { set_tags(caller, Target::find(caller, at, id).await?, &tags).await };
    let tagged = match tagged.await {
        Err(error) if id == Some(NULL) => {
            caller.attempt.or_earlier(&caller.client, at, error).await.map(|_| Some(NULL.into()))
        }
        tagged => tagged,
    };
    let find = || async {
        let target = Target::find(caller, at, id).await.ok()?;
        let found = target.head(caller).await.ok()?;
        (Tags::of(found.metadata.as_ref()) == tags).then(|| target.shown(&found))
    };
    caller.own_result(tagged, find).await
}

async fn set_tags(caller: &Caller, target: Target<'_>, tags: &Tags) -> S3Result<Option<String>> {
    let (key, version_id) = (caller.attempt.key(), target.id);
    let mut options = SetOptions { key, version_id, in_place: true, ..SetOptions::default() };
    let stored = tags.stored_in(Metadata::default());
    options.attributes = stored.attributes.to_map();
    if options.attributes.is_empty() {
        options.remove_attributes.push(ATTRIBUTE.into());
    }
    let Target { bucket, name, .. } = target;
    let mut changed = caller.client.set(bucket, name, options).await;
    if version_id.is_none()
        && changed.as_ref().is_err_and(|it| it.cause_kind() == ErrorKind::KeyReused)
    {
        // In a receipt of catalog format 1, a tagging is a copy. One that is based on version 0 only asks.
        let purpose = Some(purpose(&[b"tags".to_vec(), stored.encode_to_vec()]));
        let (key, based_on) = (caller.attempt.key(), Some(0));
        let options = CopyOptions { key, based_on, purpose, ..CopyOptions::default() };
        changed = Box::pin(caller.client.copy(bucket, name, bucket, name, options))
            .await
            .map(|_| Default::default());
    }
    Ok(target.shown(&target.explain(caller, changed).await?))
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
