//! Deleting objects, and removing versions for good.

use futures::{StreamExt, stream};
use keelhaul_client::{Condition, DeleteOptions, Error, ErrorKind, Key, ObjectInfo};
use keelhaul_model::limits::MAX_NAME_BYTES;
use keelhaul_node::token::Verb;
use s3s::dto::{
    self, DeleteObjectInput, DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput,
    DeletedObject, ETag, ObjectIdentifier,
};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, s3_error};

use super::ROUNDS;
use super::caller::Caller;
use super::version_id::{self, NULL, Target};
use crate::error::{cause_of, condition_failed, is_unknown, to_s3};
use crate::metadata::timestamp;
use crate::retries::Attempt;
use crate::{conditions, etag};

const MAX_DELETES: usize = 1000;
const PARALLEL_DELETES: usize = 32;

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
    let (at, is_conditional) =
        ((&*input.bucket, &*object.key), condition.is_some() || is_described(&object));
    let caller = &caller.writing((Verb::Delete, at), is_conditional).await?;
    let marker = delete_one(caller, (&input.bucket, &object), None, condition).await?;
    Ok(DeleteObjectOutput {
        delete_marker: marker.is_some().then_some(true),
        version_id: marker.or(object.version_id),
        request_charged: None,
    })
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
    let caller = &admit_all(caller, bucket, &delete.objects).await?;
    let deletes = stream::iter((0..).zip(delete.objects)).map(|(index, object)| async move {
        let condition = object.e_tag.as_ref().map(ETag::value).map(etag::condition);
        (delete_one(caller, (bucket, &object), Some(index), condition).await, object)
    });
    let mut results = deletes.buffered(PARALLEL_DELETES);
    let (mut deleted, mut errors) = (Vec::new(), Vec::<dto::Error>::new());
    let mut of_request = Vec::new();
    while let Some((result, ObjectIdentifier { key, version_id, .. })) = results.next().await {
        let key = Some(key);
        match result {
            Ok(_) if delete.quiet == Some(true) => {}
            Ok(marker) => deleted.push(DeletedObject {
                key,
                version_id,
                delete_marker: marker.is_some().then_some(true),
                delete_marker_version_id: marker,
            }),
            Err(error) => {
                let is_of_request = |it: &&Error| {
                    matches!(it.kind(), ErrorKind::BucketNotFound | ErrorKind::Unauthenticated)
                };
                of_request.extend(cause_of(&error).filter(is_of_request).cloned());
                let error = caller.attempt.judge(error);
                let (code, message) = (error.code().as_str(), error.message().map(Into::into));
                errors.push(dto::Error { code: Some(code.into()), message, key, version_id });
            }
        }
    }
    // The whole request may fail only if none of it took effect.
    if of_request.len() == count {
        return Err(to_s3(of_request.swap_remove(0)));
    }
    Ok(DeleteObjectsOutput { deleted: Some(deleted), errors: Some(errors), ..Default::default() })
}

/// A multi-delete has one ticket, whose marks are with the first name that it may delete.
async fn admit_all(
    caller: &Caller,
    bucket: &str,
    objects: &[ObjectIdentifier],
) -> S3Result<Caller> {
    let may_delete = |name: &&str| caller.account.require(&[Verb::Delete], bucket, name).is_ok();
    let mut names =
        objects.iter().map(|it| &*it.key).filter(|it| (1..=MAX_NAME_BYTES).contains(&it.len()));
    let Some(name) = caller.attempt.shared.as_ref().and_then(|_| names.find(may_delete)) else {
        return Ok(caller.clone());
    };
    let is_conditional = objects.iter().any(|it| it.e_tag.is_some() || is_described(it));
    caller.writing((Verb::Delete, (bucket, name)), is_conditional).await
}

/// The front tests a size or a time itself, so no receipt would record how that went.
fn check_key(caller: &Caller, object: &ObjectIdentifier) -> S3Result<()> {
    if caller.attempt.is_keyed && is_described(object) {
        return Err(s3_error!(
            NotImplemented,
            "A delete by size or time takes no Idempotency-Key."
        ));
    }
    Ok(())
}

/// Returns the id of the delete marker that was made or removed, if one was. Deleting what is not
/// there succeeds, whatever the conditions. A multi-delete gives the object's `index`.
async fn delete_one(
    caller: &Caller,
    (bucket, object): (&str, &ObjectIdentifier),
    index: Option<u64>,
    condition: Option<Condition>,
) -> S3Result<Option<String>> {
    let at = (bucket, &*object.key);
    let deleted = try_delete(caller, (bucket, object), index, condition).await;
    let head = || async {
        Target::find(caller, at, object.version_id.as_deref()).await?.head(caller).await
    };
    let marker = deleted.as_ref().ok().cloned().flatten();
    let find = || async { head().await.err().filter(is_absence).map(|_| marker) };
    caller.own_result(deleted, find).await
}

async fn try_delete(
    caller: &Caller,
    (bucket, object): (&str, &ObjectIdentifier),
    index: Option<u64>,
    condition: Option<Condition>,
) -> S3Result<Option<String>> {
    let attempt = &caller.attempt;
    let former = if attempt.is_keyed && index.is_some() { caller.formerly()? } else { None };
    let caller = match &former {
        Some(former) if attempt.has_result(&former.client, (bucket, &object.key)).await => former,
        _ => caller,
    };
    let refusal = match send_delete(caller, (bucket, object), index, condition).await {
        Ok(Ok(marker)) => return Ok(marker),
        // An earlier attempt has dealt with what was `null` then.
        Ok(Err(error))
            if error.kind() == ErrorKind::KeyReused
                && !attempt.is_keyed
                && object.version_id.as_deref() == Some(NULL)
                && condition.is_none()
                && !is_described(object) =>
        {
            return earlier_marker(caller, (bucket, object), index).await;
        }
        Ok(Err(error)) => to_s3(error),
        Err(error) if !attempt.may_be_repeat || attempt.is_keyed || is_unknown(&error) => error,
        Err(error) => match bar_other_attempts(caller, (bucket, &object.key), index).await? {
            Earlier::Nothing => error,
            Earlier::MayHaveDeleted if !is_absence(&error) => attempt.unless_resent(error),
            Earlier::MayHaveDeleted => {
                return earlier_marker(caller, (bucket, object), index).await;
            }
        },
    };
    if is_absence(&refusal) { Ok(None) } else { Err(refusal) }
}

/// The id that a delete names, if an earlier attempt has removed that version, and it was a marker.
async fn earlier_marker(
    caller: &Caller,
    (bucket, object): (&str, &ObjectIdentifier),
    index: Option<u64>,
) -> S3Result<Option<String>> {
    let Some((id, key)) = object.version_id.clone().zip(key_of_round(&caller.attempt, index, 0))
    else {
        return Ok(None);
    };
    let saved = Box::pin(caller.client.recall(bucket, &object.key, &key)).await.map_err(to_s3)?;
    Ok(saved.filter(|it| it.first_version != 0).map(|_| id))
}

fn is_absence(error: &S3Error) -> bool {
    matches!(error.code(), S3ErrorCode::NoSuchKey | S3ErrorCode::NoSuchVersion)
}

/// Fails if the front decides by itself, of which the cluster then has no receipt.
async fn send_delete(
    caller: &Caller,
    (bucket, object): (&str, &ObjectIdentifier),
    index: Option<u64>,
    condition: Option<Condition>,
) -> S3Result<Sent> {
    let (attempt, id) = (&caller.attempt, object.version_id.as_deref());
    let number = Target::find(caller, (bucket, &object.key), id).await?.id;
    for round in 0..ROUNDS {
        let key = match (attempt.is_keyed, index.and(number)) {
            (true, None) => attempt.key(),
            (true, Some(number)) => attempt.key_for(number),
            (false, _) => key_of_round(&caller.attempt, index, round),
        };
        let sent = match number {
            Some(id) => remove_version(caller, bucket, (object, id), key, condition).await?,
            None => delete_current(caller, bucket, object, key, condition).await?,
        };
        match &sent {
            // The object has changed since it was examined, perhaps only in its tags.
            Err(error) if error.kind() == ErrorKind::ConditionFailed && is_described(object) => {}
            _ => return Ok(sent),
        }
    }
    Err(s3_error!(ServiceUnavailable, "The object keeps changing."))
}

fn key_of_round(attempt: &Attempt, index: Option<u64>, round: u64) -> Option<Key> {
    attempt.key_for(index.unwrap_or(0) * ROUNDS + round)
}

/// What the other attempts at an SDK's call have done.
enum Earlier {
    Nothing,
    MayHaveDeleted,
}

/// Sees that no attempt which is still on its way deletes anything. The first key that has no result
/// gets that of a false condition, and no attempt goes on past a round whose key is another request's.
async fn bar_other_attempts(
    caller: &Caller,
    (bucket, name): (&str, &str),
    index: Option<u64>,
) -> S3Result<Earlier> {
    for round in 0..ROUNDS {
        let key = key_of_round(&caller.attempt, index, round);
        let options = DeleteOptions { key, condition: Some(conditions::NEVER), always_mark: false };
        match caller.client.delete_and_describe(bucket, name, options).await {
            Err(error) if error.kind() == ErrorKind::KeyReused => {}
            Err(error) if error.kind() != ErrorKind::ConditionFailed => {
                return Err(to_s3(error));
            }
            _ if round == 0 => return Ok(Earlier::Nothing),
            _ => break,
        }
    }
    Ok(Earlier::MayHaveDeleted)
}

/// What the cluster made of a delete that the front has let through.
type Sent = keelhaul_client::Result<Option<String>>;

async fn delete_current(
    caller: &Caller,
    bucket: &str,
    object: &ObjectIdentifier,
    key: Option<Key>,
    mut condition: Option<Condition>,
) -> S3Result<Sent> {
    if is_described(object) {
        let found = caller.client.head(bucket, &object.key, condition).await.map_err(to_s3)?;
        check_description(object, &found)?;
        condition = Some(Condition::Version(found.version));
    }
    let options = DeleteOptions { key, condition, always_mark: true };
    let deleted = caller.client.delete_and_describe(bucket, &object.key, options).await;
    Ok(deleted.map(|it| it.marker.as_ref().map(version_id::or_null)))
}

/// What the conditions test is the same for all of a version's life, so they need no commit.
async fn remove_version(
    caller: &Caller,
    bucket: &str,
    (object, id): (&ObjectIdentifier, u64),
    key: Option<Key>,
    condition: Option<Condition>,
) -> S3Result<Sent> {
    if is_described(object) || condition.is_some() {
        match caller.client.head_version(bucket, &object.key, id, condition).await {
            Err(error) if matches!(error.kind(), ErrorKind::VersionGone | ErrorKind::NotFound) => {}
            found => check_description(object, &found.map_err(to_s3)?)?,
        }
    }
    let removed = caller.client.remove_version(bucket, &object.key, id, key).await;
    Ok(removed.map(|it| object.version_id.clone().filter(|_| it.was_marker)))
}

fn is_described(object: &ObjectIdentifier) -> bool {
    object.size.is_some() || object.last_modified_time.is_some()
}

fn check_description(object: &ObjectIdentifier, found: &ObjectInfo) -> S3Result<()> {
    let holds = object.size.is_none_or(|size| size == found.size as i64)
        && object.last_modified_time.as_ref().is_none_or(|it| {
            *it == timestamp(found.modified_ms) && conditions::is_unchanged_since(found, it)
        });
    holds.then_some(()).ok_or_else(condition_failed)
}
