//! A bucket's versioning, and its object lock: a default retention, in compliance mode.

use keelhaul_client::Versioning;
use keelhaul_model::limits::SETTINGS_LEASE;
use s3s::dto::{
    BucketVersioningStatus as Status, DefaultRetention, GetBucketVersioningInput,
    GetBucketVersioningOutput, GetObjectLockConfigurationInput, GetObjectLockConfigurationOutput,
    MFADelete, ObjectLockConfiguration, ObjectLockEnabled, ObjectLockRetentionMode as Mode,
    ObjectLockRule, PutBucketVersioningInput, PutBucketVersioningOutput,
    PutObjectLockConfigurationInput, PutObjectLockConfigurationOutput,
};
use s3s::{S3ErrorCode, S3Request, S3Result, s3_error};
use tokio::time::sleep;

use super::ROUNDS;
use super::caller::Caller;
use super::lifecycle::DAY_MS;
use super::retention::{MAX_RETENTION_MS, YEAR_MS, expect_compliance};
use super::settings::not_set;
use crate::error::to_s3;

pub(super) async fn get_bucket_versioning(
    caller: &Caller,
    request: S3Request<GetBucketVersioningInput>,
) -> S3Result<GetBucketVersioningOutput> {
    let status = settled(caller, &request.input.bucket).await?.map(|it| {
        Status::from_static(if it.suspended { Status::SUSPENDED } else { Status::ENABLED })
    });
    Ok(GetBucketVersioningOutput { status, mfa_delete: None })
}

pub(super) async fn put_bucket_versioning(
    caller: &Caller,
    request: S3Request<PutBucketVersioningInput>,
) -> S3Result<PutBucketVersioningOutput> {
    let PutBucketVersioningInput { bucket, versioning_configuration: wanted, .. } = request.input;
    if wanted.mfa_delete.is_some_and(|it| it.as_str() != MFADelete::DISABLED) {
        return Err(s3_error!(NotImplemented, "MFA delete is not supported."));
    }
    let suspended = match wanted.status.as_ref().map(Status::as_str) {
        Some(Status::ENABLED) => false,
        Some(Status::SUSPENDED) => true,
        _ => return Err(s3_error!(MalformedXML, "Versioning is Enabled or Suspended.")),
    };
    if suspended && versioning(caller, &bucket).await?.as_ref().is_some_and(has_lock) {
        return Err(s3_error!(InvalidBucketState, "A locked bucket cannot suspend versioning."));
    }
    let changed = caller.client.set_versioning(&bucket, |it| switch(it, suspended)).await;
    changed.map(|()| Default::default()).map_err(to_s3)
}

pub(super) async fn get_object_lock_configuration(
    caller: &Caller,
    request: S3Request<GetObjectLockConfigurationInput>,
) -> S3Result<GetObjectLockConfigurationOutput> {
    let found = settled(caller, &request.input.bucket).await?.filter(has_lock);
    let found = found.ok_or_else(|| not_set(S3ErrorCode::ObjectLockConfigurationNotFoundError))?;
    let retention = found.retention_ms.filter(|ms| *ms > 0).map(|ms| {
        let count = |unit| ms.div_ceil(unit).try_into().unwrap_or(i32::MAX);
        let years = ms.is_multiple_of(YEAR_MS).then(|| count(YEAR_MS));
        let days = years.is_none().then(|| count(DAY_MS));
        DefaultRetention { days, years, mode: Some(Mode::from_static(Mode::COMPLIANCE)) }
    });
    let configuration = ObjectLockConfiguration {
        object_lock_enabled: Some(ObjectLockEnabled::from_static(ObjectLockEnabled::ENABLED)),
        rule: retention.map(|it| ObjectLockRule { default_retention: Some(it) }),
    };
    Ok(GetObjectLockConfigurationOutput { object_lock_configuration: Some(configuration) })
}

pub(super) async fn put_object_lock_configuration(
    caller: &Caller,
    request: S3Request<PutObjectLockConfigurationInput>,
) -> S3Result<PutObjectLockConfigurationOutput> {
    let PutObjectLockConfigurationInput { bucket, object_lock_configuration, .. } = request.input;
    let wanted = object_lock_configuration.unwrap_or_default();
    if wanted.object_lock_enabled.is_none_or(|it| it.as_str() != ObjectLockEnabled::ENABLED) {
        return Err(s3_error!(MalformedXML, "ObjectLockEnabled must be Enabled."));
    }
    let period_ms = wanted.rule.map_or(Ok(0), period_ms)?;
    if versioning(caller, &bucket).await?.is_none_or(|it| it.suspended) {
        return Err(s3_error!(InvalidBucketState, "Object lock needs versioning to be Enabled."));
    }
    let changed = caller.client.set_versioning(&bucket, |it| it.retention_ms = Some(period_ms));
    changed.await.map(|()| Default::default()).map_err(to_s3)
}

/// S3 has no word for a change that holds for only some names, so this waits for its end.
async fn settled(caller: &Caller, bucket: &str) -> S3Result<Option<Versioning>> {
    for _ in 0..ROUNDS {
        let settings = caller.client.bucket_settings(bucket).await.map_err(to_s3)?;
        if settings.pending_versioning.is_none_or(|it| Some(it) == settings.versioning) {
            return Ok(settings.versioning);
        }
        sleep(SETTINGS_LEASE / 2).await;
    }
    Err(s3_error!(ServiceUnavailable, "A change of the bucket's versioning is under way."))
}

async fn versioning(caller: &Caller, bucket: &str) -> S3Result<Option<Versioning>> {
    Ok(caller.client.bucket_settings(bucket).await.map_err(to_s3)?.versioning)
}

/// S3 keeps versions for ever, but a time that `keelhaul bucket set` has given stays.
fn switch(versioning: &mut Versioning, suspended: bool) {
    versioning.suspended = suspended;
    if versioning.keep_ms == 0 {
        versioning.keep_ms = Versioning::FOREVER;
    }
}

fn has_lock(versioning: &Versioning) -> bool {
    versioning.locked || versioning.retention_ms.is_some()
}

fn period_ms(rule: ObjectLockRule) -> S3Result<u64> {
    let DefaultRetention { days, mode, years } = rule.default_retention.unwrap_or_default();
    let (count, unit) = match (days, years) {
        (Some(days), None) => (days, DAY_MS),
        (None, Some(years)) => (years, YEAR_MS),
        _ => return Err(s3_error!(MalformedXML, "A retention has either Days or Years.")),
    };
    let period_ms = u64::try_from(count).unwrap_or(0).saturating_mul(unit);
    if !(1..=MAX_RETENTION_MS).contains(&period_ms) {
        return Err(s3_error!(InvalidArgument, "A retention is from a day to 100 years."));
    }
    expect_compliance(mode.as_ref().map(Mode::as_str)).map(|()| period_ms)
}
