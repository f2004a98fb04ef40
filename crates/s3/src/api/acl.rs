//! Access control lists. They open nothing: only a bucket's policy does.

use http::StatusCode;
use keelhaul_client::Key;
use keelhaul_node::token::Verb;
use s3s::dto::{
    AccessControlPolicy, GetBucketAclInput, GetBucketAclOutput, GetObjectAclInput,
    GetObjectAclOutput, Grant, Grantee, Permission, PutBucketAclInput, PutBucketAclOutput,
    PutObjectAclInput, PutObjectAclOutput, Type,
};
use s3s::header::X_AMZ_ACL;
use s3s::{S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use super::caller::Caller;
use super::settings::set_document;
use super::version_id::Target;
use crate::error::{custom, to_s3};
use crate::headers;
use crate::query::parameters;
use crate::settings::ACL;
use crate::unsupported::PUBLIC_READ;

const PRIVATE: &str = "private";
const ALL_USERS: &str = "http://acs.amazonaws.com/groups/global/AllUsers";

pub(super) async fn get_bucket_acl(
    caller: &Caller,
    request: S3Request<GetBucketAclInput>,
) -> S3Result<GetBucketAclOutput> {
    caller.client.bucket_settings(&request.input.bucket).await.map_err(to_s3)?;
    Ok(GetBucketAclOutput { grants: Some(grants(caller, false)), owner: Some(caller.owner()) })
}

pub(super) async fn put_bucket_acl(
    caller: &Caller,
    request: S3Request<PutBucketAclInput>,
) -> S3Result<PutBucketAclOutput> {
    let PutBucketAclInput { bucket, acl, access_control_policy, .. } = request.input;
    let acl = canned_form(caller, acl.as_ref().map(|it| it.as_str()), access_control_policy)?;
    check_bucket_acl(acl)?;
    set_document(caller, &bucket, ACL, Vec::new()).await
}

/// In S3, `public-read` opens a bucket's list and none of its objects, though many take it for the reverse.
pub(super) fn check_bucket_acl(acl: &str) -> S3Result<()> {
    let refusal =
        || s3_error!(NotImplemented, "A bucket is opened by a policy, and not by an ACL.");
    (acl != PUBLIC_READ).then_some(()).ok_or_else(refusal)
}

pub(super) async fn get_object_acl(
    caller: &Caller,
    request: S3Request<GetObjectAclInput>,
) -> S3Result<S3Response<GetObjectAclOutput>> {
    let GetObjectAclInput { bucket, key, version_id, .. } = request.input;
    let target = Target::find(caller, (&bucket, &key), version_id.as_deref()).await?;
    let object = target.head(caller).await?;
    let is_public = caller.account.settings(&bucket).await?.policy.allows_get(&key);
    let grants = Some(grants(caller, is_public));
    let output = GetObjectAclOutput { grants, owner: Some(caller.owner()), ..Default::default() };
    Ok(target.answer(&object, output))
}

/// Succeeds only if it would change nothing.
pub(super) async fn put_object_acl(
    caller: &Caller,
    request: S3Request<PutObjectAclInput>,
) -> S3Result<S3Response<PutObjectAclOutput>> {
    let PutObjectAclInput { bucket, key, version_id, acl, access_control_policy, .. } =
        request.input;
    let target = Target::find(caller, (&bucket, &key), version_id.as_deref()).await?;
    let object = target.head(caller).await?;
    let acl = canned_form(caller, acl.as_ref().map(|it| it.as_str()), access_control_policy)?;
    expect(caller, (&bucket, &key), acl).await.map(|()| target.answer(&object, Default::default()))
}

/// A write may ask for an ACL only if its object will have that anyway.
pub(super) async fn check_acl<T>(
    caller: &Caller,
    (bucket, name): (&str, &str),
    request: &S3Request<T>,
) -> S3Result<()> {
    let in_query = || parameters(&request.uri).find(|it| it.0 == "x-amz-acl").map(|it| it.1);
    let acl = headers::text(&request.headers, X_AMZ_ACL).or_else(in_query);
    let Some(acl) = acl.filter(|it| !it.is_empty()) else { return Ok(()) };
    match expect(caller, (bucket, name), &acl).await {
        Ok(()) => Ok(()),
        Err(error) if acl != PUBLIC_READ && *error.code() == S3ErrorCode::NoSuchBucket => Ok(()),
        Err(error) if *error.code() == S3ErrorCode::NoSuchBucket => {
            Err(caller.account.settle(&caller.attempt, (Verb::Write, (bucket, name)), error).await)
        }
        Err(error) => Err(caller.attempt.unless_resent(error)),
    }
}

/// The same for a put or a copy. Its key may have a result from before the bucket changed, which the
/// cluster will give, and write nothing. Returns the key for the write.
pub(super) async fn check_acl_unless_replayed<T>(
    caller: &Caller,
    at: (&str, &str),
    request: &S3Request<T>,
) -> S3Result<Option<Key>> {
    let key = caller.attempt.key();
    match check_acl(caller, at, request).await {
        // The result may have expired by the time that the body has come.
        Err(_) if caller.attempt.has_result(&caller.client, at).await => {
            Ok(key.map(Key::only_to_replay))
        }
        checked => checked.map(|()| key),
    }
}

async fn expect(caller: &Caller, (bucket, name): (&str, &str), acl: &str) -> S3Result<()> {
    let is_public = caller.account.settings(bucket).await?.policy.allows_get(name);
    let message = match acl {
        PUBLIC_READ if !is_public => "An object is public only by its bucket's policy.",
        PRIVATE if is_public => {
            "The bucket's policy lets anyone read this object, so it cannot be private."
        }
        // The `bucket-owner-` ACLs are there to leave an object to its bucket's policy.
        _ => return Ok(()),
    };
    Err(custom(StatusCode::BAD_REQUEST, "AccessControlListNotSupported", message.into()))
}

/// The canned ACL that a request gives, or the one that its list amounts to.
fn canned_form<'a>(
    caller: &Caller,
    canned: Option<&'a str>,
    list: Option<AccessControlPolicy>,
) -> S3Result<&'a str> {
    let AccessControlPolicy { grants, owner } = match (canned, list) {
        (Some(canned), None) => return Ok(canned),
        (None, Some(list)) => list,
        _ => return Err(s3_error!(InvalidRequest, "Give either x-amz-acl or a list of grants.")),
    };
    let (own_id, mut acl, mut keeps_control) = (caller.owner().id, PRIVATE, false);
    if owner.is_some_and(|it| it.id.is_some() && it.id != own_id) {
        return Err(s3_error!(NotImplemented, "An ACL cannot name another owner."));
    }
    for Grant { grantee, permission } in grants.unwrap_or_default() {
        let allows = |wanted| permission.as_ref().is_some_and(|it| it.as_str() == wanted);
        match grantee {
            Some(it) if it.id == own_id => keeps_control |= allows(Permission::FULL_CONTROL),
            Some(it) if it.uri.as_deref() == Some(ALL_USERS) && allows(Permission::READ) => {
                acl = PUBLIC_READ;
            }
            _ => return Err(s3_error!(NotImplemented, "An ACL can only let anyone read.")),
        }
    }
    let narrowed = "An ACL must give its owner FULL_CONTROL: only a token narrows a key's rights.";
    keeps_control.then_some(acl).ok_or_else(|| s3_error!(NotImplemented, "{narrowed}"))
}

fn grants(caller: &Caller, is_public: bool) -> Vec<Grant> {
    let grant = |kind, id: Option<String>, uri, permission| {
        let (type_, display_name) = (Type::from_static(kind), id.clone());
        let grantee = Grantee { type_, id, display_name, uri, email_address: None };
        Grant { grantee: Some(grantee), permission: Some(Permission::from_static(permission)) }
    };
    let own = grant(Type::CANONICAL_USER, caller.owner().id, None, Permission::FULL_CONTROL);
    let public = grant(Type::GROUP, None, Some(ALL_USERS.into()), Permission::READ);
    [own].into_iter().chain(is_public.then_some(public)).collect()
}
