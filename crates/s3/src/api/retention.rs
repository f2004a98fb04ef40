//! The time until which one version cannot be removed.

use std::time::{Duration, UNIX_EPOCH};

use http::StatusCode;
use keelhaul_client::{ObjectInfo, SetOptions};
use keelhaul_model::now_ms;
use keelhaul_node::token::Verb;
use s3s::dto::{
    GetObjectRetentionInput, GetObjectRetentionOutput, ObjectLockRetention,
    ObjectLockRetentionMode as Mode, PutObjectRetentionInput, PutObjectRetentionOutput, Timestamp,
    TimestampFormat,
};
use s3s::header::{X_AMZ_OBJECT_LOCK_MODE, X_AMZ_OBJECT_LOCK_RETAIN_UNTIL_DATE};
use s3s::{S3Error, S3Request, S3Result, s3_error};
use time::OffsetDateTime;

use super::caller::Caller;
use super::version_id::Target;
use crate::access::ByPrefixUrl;
use crate::error::custom;
use crate::headers;

/// The calendar's mean year. No allowed number of them is whole days, so a period that was given in
/// years is read back in years.
pub(super) const YEAR_MS: u64 = 31_556_952_000;
pub(super) const MAX_RETENTION_MS: u64 = 100 * YEAR_MS;

pub(super) async fn get_object_retention(
    caller: &Caller,
    request: S3Request<GetObjectRetentionInput>,
) -> S3Result<GetObjectRetentionOutput> {
    let GetObjectRetentionInput { bucket, key, version_id, .. } = &request.input;
    expect_lock(caller, bucket).await?;
    let target = Target::find(caller, (bucket, key), version_id.as_deref()).await?;
    let retain_until_date @ Some(_) = retained_until(&target.head(caller).await?) else {
        let message = "The version has no retention.".into();
        return Err(custom(StatusCode::NOT_FOUND, "NoSuchObjectLockConfiguration", message));
    };
    let mode = Some(Mode::from_static(Mode::COMPLIANCE));
    Ok(GetObjectRetentionOutput {
        retention: Some(ObjectLockRetention { mode, retain_until_date }),
    })
}

pub(super) async fn put_object_retention(
    caller: &Caller,
    request: S3Request<PutObjectRetentionInput>,
) -> S3Result<PutObjectRetentionOutput> {
    let PutObjectRetentionInput { bucket, key, version_id, retention, .. } = request.input;
    let ObjectLockRetention { mode, retain_until_date } = retention.unwrap_or_default();
    let until_ms = until_ms(mode.as_ref().map(Mode::as_str), retain_until_date)?;
    expect_lock(caller, &bucket).await?;
    let target = Target::find(caller, (&bucket, &key), version_id.as_deref()).await?;
    let object = target.head(caller).await?;
    let raised = raise(caller, (&bucket, &key), &object, until_ms).await;
    Target { id: Some(object.id()), ..target }
        .explain(caller, raised)
        .await
        .map(|_| Default::default())
}

/// The retention that a write's headers ask for, as a Unix time in milliseconds.
pub(super) async fn asked<T>(
    caller: &Caller,
    at @ (bucket, _): (&str, &str),
    request: &S3Request<T>,
) -> S3Result<Option<u64>> {
    let mode = headers::text(&request.headers, X_AMZ_OBJECT_LOCK_MODE);
    let date = headers::text(&request.headers, X_AMZ_OBJECT_LOCK_RETAIN_UNTIL_DATE);
    if mode.is_none() && date.is_none() {
        return Ok(None);
    }
    if request.extensions.get::<ByPrefixUrl>().is_some() {
        return Err(s3_error!(AccessDenied, "The URL does not allow a retention."));
    }
    let date = date.and_then(|it| Timestamp::parse(TimestampFormat::DateTime, &it).ok());
    let until_ms = until_ms(mode.as_deref(), date)?;
    check_rights(caller, at)?;
    expect_lock(caller, bucket).await.map(|()| Some(until_ms))
}

/// Fails if the caller could write the object, but not then [`apply`] a retention to it.
pub(super) fn check_rights(caller: &Caller, (bucket, name): (&str, &str)) -> S3Result<()> {
    let needed = [(Verb::Manage, ""), (Verb::Read, name)];
    let check = |(verb, name)| caller.account.require(&[verb], bucket, name);
    needed.into_iter().try_for_each(check).map_err(|error| caller.unless_resent(error))
}

/// Gives a version that has just been written the retention that was [`asked`] for, in a second commit.
pub(super) async fn apply(
    caller: &Caller,
    at: (&str, &str),
    new: &ObjectInfo,
    until_ms: Option<u64>,
) -> S3Result<()> {
    let Some(until_ms) = until_ms else { return Ok(()) };
    // A retention cannot fall, so a default that is longer stays.
    if until_ms <= new.modified_ms.saturating_add(new.retention_ms) {
        return Ok(());
    }
    Box::pin(raise(caller, at, new, until_ms)).await.map(drop).map_err(not_saved)
}

/// Any 4xx would say that nothing had happened.
pub(super) fn not_saved(cause: impl std::error::Error) -> S3Error {
    s3_error!(InternalError, "The object was saved, but not its retention: {cause}")
}

pub(super) fn retained_until(object: &ObjectInfo) -> Option<Timestamp> {
    const END_OF_9999_MS: u64 = 253_402_300_799_999;
    let until_ms = object.modified_ms.saturating_add(object.retention_ms).min(END_OF_9999_MS);
    (object.retention_ms > 0).then(|| (UNIX_EPOCH + Duration::from_millis(until_ms)).into())
}

pub(super) fn expect_compliance(mode: Option<&str>) -> S3Result<()> {
    match mode {
        Some(Mode::COMPLIANCE) => Ok(()),
        Some(Mode::GOVERNANCE) => Err(s3_error!(NotImplemented, "The only mode is COMPLIANCE.")),
        _ => Err(s3_error!(MalformedXML, "A retention's Mode is COMPLIANCE or GOVERNANCE.")),
    }
}

fn until_ms(mode: Option<&str>, date: Option<Timestamp>) -> S3Result<u64> {
    let date = mode
        .and(date)
        .ok_or_else(|| s3_error!(InvalidArgument, "A retention needs a mode and a date."))?;
    expect_compliance(mode)?;
    let (ms, now_ms) = (OffsetDateTime::from(date).unix_timestamp_nanos() / 1_000_000, now_ms());
    let ms = u64::try_from(ms).ok().filter(|ms| (now_ms..=now_ms + MAX_RETENTION_MS).contains(ms));
    ms.ok_or_else(|| s3_error!(InvalidArgument, "The date must be in the next 100 years."))
}

async fn expect_lock(caller: &Caller, bucket: &str) -> S3Result<()> {
    let missing = || s3_error!(InvalidRequest, "Bucket is missing Object Lock Configuration");
    caller.account.settings(bucket).await?.has_object_lock.then_some(()).ok_or_else(missing)
}

async fn raise(
    caller: &Caller,
    (bucket, name): (&str, &str),
    object: &ObjectInfo,
    until_ms: u64,
) -> keelhaul_client::Result<ObjectInfo> {
    let (version_id, retention_ms) =
        (Some(object.id()), Some(until_ms.saturating_sub(object.modified_ms)));
    let options = SetOptions { version_id, retention_ms, in_place: true, ..SetOptions::default() };
    caller.client.set(bucket, name, options).await
}
