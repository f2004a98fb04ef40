//! The time until which one version cannot be removed.

use std::time::{Duration, UNIX_EPOCH};

use http::{HeaderMap, StatusCode};
use keelhaul_client::{ObjectInfo, Retention, SetOptions};
use keelhaul_model::now_ms;

use keelhaul_node::token::Verb;
use s3s::dto::{
    GetObjectRetentionInput, GetObjectRetentionOutput, ObjectLockRetention,
    ObjectLockRetentionMode as Mode, PutObjectRetentionInput, PutObjectRetentionOutput, Timestamp,
    TimestampFormat,
};
use s3s::header::{X_AMZ_OBJECT_LOCK_MODE, X_AMZ_OBJECT_LOCK_RETAIN_UNTIL_DATE};
use s3s::{S3Error, S3Request, S3Response, S3Result, s3_error};
use time::OffsetDateTime;

use super::caller::Caller;
use super::version_id::Target;
use crate::access::ByPrefixUrl;
use crate::error::{custom, to_s3};
use crate::{headers, signed};

/// The calendar's mean year. No allowed number of them is whole days, so a period that was given in
/// years is read back in years.
pub(super) const YEAR_MS: u64 = 31_556_952_000;
pub(super) const MAX_RETENTION_MS: u64 = 100 * YEAR_MS;

pub(super) async fn get_object_retention(
    caller: &Caller,
    request: S3Request<GetObjectRetentionInput>,
) -> S3Result<S3Response<GetObjectRetentionOutput>> {
    let GetObjectRetentionInput { bucket, key, version_id, .. } = &request.input;
    expect_lock(caller, bucket).await?;
    let target = Target::find(caller, (bucket, key), version_id.as_deref()).await?;
    let object = target.head(caller).await?;
    let retain_until_date @ Some(_) = retained_until(&object) else {
        let message = "The version has no retention.".into();
        return Err(custom(StatusCode::NOT_FOUND, "NoSuchObjectLockConfiguration", message));
    };
    let mode = Some(Mode::from_static(Mode::COMPLIANCE));
    let retention = Some(ObjectLockRetention { mode, retain_until_date });
    Ok(target.answer(&object, GetObjectRetentionOutput { retention }))
}

pub(super) async fn put_object_retention(
    caller: &Caller,
    request: S3Request<PutObjectRetentionInput>,
) -> S3Result<S3Response<PutObjectRetentionOutput>> {
    let PutObjectRetentionInput { bucket, key, version_id, retention, .. } = request.input;
    let ObjectLockRetention { mode, retain_until_date } = retention.unwrap_or_default();
    let retention = until(
        caller,
        until_ms(mode.as_ref().map(Mode::as_str), retain_until_date)?,
        &request.headers,
    )
    .await?;
    expect_future(retention)?;
    expect_lock(caller, &bucket).await?;
    let target = Target::find(caller, (&bucket, &key), version_id.as_deref()).await?;
    let options = SetOptions {
        key: caller.attempt.key(),
        version_id: target.id,
        retention: Some(retention),
        in_place: true,
        ..SetOptions::default()
    };
    let raised = caller.client.set(&bucket, &key, options).await;
    target.explain(caller, raised).await.map(|it| target.answer(&it, Default::default()))
}

/// The retention that a write's headers ask for.
pub(super) async fn asked<T>(
    caller: &Caller,
    at @ (bucket, _): (&str, &str),
    request: &S3Request<T>,
) -> S3Result<Option<Retention>> {
    let mode = headers::text(&request.headers, X_AMZ_OBJECT_LOCK_MODE);
    let date = headers::text(&request.headers, X_AMZ_OBJECT_LOCK_RETAIN_UNTIL_DATE);
    if mode.is_none() && date.is_none() {
        return Ok(None);
    }
    if request.extensions.get::<ByPrefixUrl>().is_some() {
        return Err(s3_error!(AccessDenied, "The URL does not allow a retention."));
    }
    let date = date.and_then(|it| Timestamp::parse(TimestampFormat::DateTime, &it).ok());
    let retention = until(caller, until_ms(mode.as_deref(), date)?, &request.headers).await?;
    check_rights(caller, at)?;
    // The cluster refuses these too, but gives a repeat its result first.
    if !caller.attempt.may_be_repeat {
        expect_future(retention)?;
        expect_lock(caller, bucket).await?;
    }
    Ok(Some(retention))
}

/// What it takes to write a version that has a retention of its own.
pub(super) fn check_rights(caller: &Caller, (bucket, name): (&str, &str)) -> S3Result<()> {
    caller.account.require(&[Verb::Manage], bucket, "")?;
    caller.account.require(&[Verb::Read], bucket, name)
}

/// The time that is left is by the slowest of the front's clock, a gateway's and the signer's, so that none shortens it.
pub(super) async fn until(
    caller: &Caller,
    until_ms: u64,
    headers: &HeaderMap,
) -> S3Result<Retention> {
    // A presigned URL's date may be days old.
    let signed_ms =
        signed::date(headers).map_or(u64::MAX, |it| (it.unix_timestamp() as u64 + 1) * 1000);
    let gateways_ms = Box::pin(caller.client.wall_ms()).await.map_err(to_s3)?;
    Ok(Retention {
        until_ms,
        left_ms: until_ms.saturating_sub(now_ms().min(signed_ms).min(gateways_ms)),
    })
}

fn expect_future(retention: Retention) -> S3Result<()> {
    (retention.left_ms > 0).then_some(()).ok_or_else(out_of_range)
}

fn out_of_range() -> S3Error {
    s3_error!(InvalidArgument, "The date must be in the next 100 years.")
}

pub(super) fn retained_until(object: &ObjectInfo) -> Option<Timestamp> {
    const END_OF_9999_MS: u64 = 253_402_300_799_999;
    Some(
        (UNIX_EPOCH + Duration::from_millis(object.retained_until_ms()?.min(END_OF_9999_MS)))
            .into(),
    )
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
    let ms = u64::try_from(OffsetDateTime::from(date).unix_timestamp_nanos() / 1_000_000);
    ms.ok().filter(|ms| *ms <= now_ms() + MAX_RETENTION_MS).ok_or_else(out_of_range)
}

async fn expect_lock(caller: &Caller, bucket: &str) -> S3Result<()> {
    let missing = || s3_error!(InvalidRequest, "Bucket is missing Object Lock Configuration");
    caller.account.settings(bucket).await?.has_object_lock.then_some(()).ok_or_else(missing)
}
