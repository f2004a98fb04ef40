//! Access control lists. A bucket is private or `public-read`, and an object has no list of its own.

use http::StatusCode;
use s3s::dto::{
    AccessControlPolicy, GetBucketAclInput, GetBucketAclOutput, GetObjectAclInput,
    GetObjectAclOutput, Grant, Grantee, ObjectCannedACL, Permission, PutBucketAclInput,
    PutBucketAclOutput, PutObjectAclInput, PutObjectAclOutput, Type,
};
use s3s::{S3Request, S3Result, s3_error};

use super::arguments::unversioned;
use super::caller::Caller;
use super::read::head;
use super::settings::{document, set_document};
use crate::error::custom;
use crate::settings::{ACL, PUBLIC_READ};

const ALL_USERS: &str = "http://acs.amazonaws.com/groups/global/AllUsers";

pub(super) async fn get_bucket_acl(
    caller: &Caller,
    request: S3Request<GetBucketAclInput>,
) -> S3Result<GetBucketAclOutput> {
    let is_public = document(caller, &request.input.bucket, ACL).await?.is_some();
    Ok(GetBucketAclOutput { grants: Some(grants(caller, is_public)), owner: Some(caller.owner()) })
}

pub(super) async fn put_bucket_acl(
    caller: &Caller,
    request: S3Request<PutBucketAclInput>,
) -> S3Result<PutBucketAclOutput> {
    let PutBucketAclInput { bucket, acl, access_control_policy, .. } = request.input;
    let is_public =
        asks_for_public(caller, acl.as_ref().map(|it| it.as_str()), access_control_policy)?;
    set_document(caller, &bucket, ACL, if is_public { PUBLIC_READ } else { "" }.into()).await
}

pub(super) async fn get_object_acl(
    caller: &Caller,
    request: S3Request<GetObjectAclInput>,
) -> S3Result<GetObjectAclOutput> {
    let GetObjectAclInput { bucket, key, version_id, .. } = request.input;
    unversioned(version_id.as_deref())?;
    head(caller, &bucket, &key).await?;
    let grants = Some(grants(caller, caller.account.settings(&bucket).await?.is_public(&key)));
    Ok(GetObjectAclOutput { grants, owner: Some(caller.owner()), ..Default::default() })
}

/// Succeeds only if it would change nothing.
pub(super) async fn put_object_acl(
    caller: &Caller,
    request: S3Request<PutObjectAclInput>,
) -> S3Result<PutObjectAclOutput> {
    let PutObjectAclInput { bucket, key, version_id, acl, access_control_policy, .. } =
        request.input;
    unversioned(version_id.as_deref())?;
    head(caller, &bucket, &key).await?;
    let is_public =
        asks_for_public(caller, acl.as_ref().map(|it| it.as_str()), access_control_policy)?;
    expect_public(caller, &bucket, &key, is_public).await.map(|()| Default::default())
}

/// A write may ask for `public-read` where its object will be public anyway. Many clients send
/// `private` unasked, and in S3 too that does not override the bucket's policy.
pub(super) async fn check_acl(
    caller: &Caller,
    (bucket, name): (&str, &str),
    acl: Option<&ObjectCannedACL>,
) -> S3Result<()> {
    match acl {
        // The front tests this itself, so a repeat could be refused where the first was saved.
        Some(acl) if acl.as_str() == PUBLIC_READ && caller.key.is_some() => {
            Err(s3_error!(NotImplemented, "A write that asks for an ACL takes no Idempotency-Key."))
        }
        Some(acl) if acl.as_str() == PUBLIC_READ => expect_public(caller, bucket, name, true).await,
        _ => Ok(()),
    }
}

async fn expect_public(caller: &Caller, bucket: &str, name: &str, wanted: bool) -> S3Result<()> {
    if caller.account.settings(bucket).await?.is_public(name) == wanted {
        return Ok(());
    }
    let message = "An object is public only by its bucket's policy or ACL.".into();
    Err(custom(StatusCode::BAD_REQUEST, "AccessControlListNotSupported", message))
}

fn asks_for_public(
    caller: &Caller,
    canned: Option<&str>,
    list: Option<AccessControlPolicy>,
) -> S3Result<bool> {
    let mut is_public = canned == Some(PUBLIC_READ);
    for Grant { grantee, permission } in list.and_then(|it| it.grants).unwrap_or_default() {
        let is_read = permission.is_some_and(|it| it.as_str() == Permission::READ);
        match grantee {
            Some(it) if it.id == caller.owner().id => {}
            Some(it) if it.uri.as_deref() == Some(ALL_USERS) && is_read => is_public = true,
            _ => return Err(s3_error!(NotImplemented, "An ACL can only let anyone read.")),
        }
    }
    Ok(is_public)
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
