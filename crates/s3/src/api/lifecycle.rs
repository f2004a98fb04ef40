//! Lifecycle rules, as far as they are the cluster's expiry rules: a prefix, and the days after
//! which its objects, its old versions or its unfinished uploads go.

use std::collections::HashSet;

use keelhaul_client::LifecycleRule;
use s3s::dto::{
    self, AbortIncompleteMultipartUpload, DeleteBucketLifecycleInput, DeleteBucketLifecycleOutput,
    ExpirationStatus, GetBucketLifecycleConfigurationInput, GetBucketLifecycleConfigurationOutput,
    LifecycleExpiration, LifecycleRuleFilter, NoncurrentVersionExpiration,
    PutBucketLifecycleConfigurationInput, PutBucketLifecycleConfigurationOutput,
};
use s3s::{S3ErrorCode, S3Request, S3Result, s3_error};

use super::caller::Caller;
use super::settings::not_set;
use crate::error::to_s3;

pub(super) const DAY_MS: u64 = 86_400_000;
const MAX_ID_BYTES: usize = 255;

pub(super) async fn get_bucket_lifecycle_configuration(
    caller: &Caller,
    request: S3Request<GetBucketLifecycleConfigurationInput>,
) -> S3Result<GetBucketLifecycleConfigurationOutput> {
    let settings = caller.client.bucket_settings(&request.input.bucket).await.map_err(to_s3)?;
    if settings.lifecycle.is_empty() {
        return Err(not_set(S3ErrorCode::NoSuchLifecycleConfiguration));
    }
    let rules = Some(settings.lifecycle.into_iter().map(to_s3_rule).collect());
    Ok(GetBucketLifecycleConfigurationOutput { rules, ..Default::default() })
}

pub(super) async fn put_bucket_lifecycle_configuration(
    caller: &Caller,
    request: S3Request<PutBucketLifecycleConfigurationInput>,
) -> S3Result<PutBucketLifecycleConfigurationOutput> {
    let input = request.input;
    let given = input.lifecycle_configuration.into_iter().flat_map(|it| it.rules);
    let rules: Vec<_> = given.map(from_s3_rule).collect::<S3Result<_>>()?;
    if rules.is_empty() {
        return Err(s3_error!(MalformedXML, "There are no rules."));
    }
    if rules.iter().map(|rule| &rule.id).collect::<HashSet<_>>().len() < rules.len() {
        return Err(s3_error!(InvalidArgument, "Two rules have the same ID."));
    }
    caller.client.set_lifecycle(&input.bucket, rules).await.map_err(to_s3)?;
    Ok(Default::default())
}

pub(super) async fn delete_bucket_lifecycle(
    caller: &Caller,
    request: S3Request<DeleteBucketLifecycleInput>,
) -> S3Result<DeleteBucketLifecycleOutput> {
    caller.client.set_lifecycle(&request.input.bucket, Vec::new()).await.map_err(to_s3)?;
    Ok(Default::default())
}

/// A filter that is not understood must be refused: without it, the rule would delete more.
fn from_s3_rule(rule: dto::LifecycleRule) -> S3Result<LifecycleRule> {
    if rule.filter.is_none() && rule.prefix.is_none() {
        return Err(s3_error!(MalformedXML, "A rule needs a Filter, even for the whole bucket."));
    }
    let mut filter = rule.filter.unwrap_or_default();
    let expiration = rule.expiration.unwrap_or_default();
    let prefix = filter.prefix.take();
    let does_more = filter != LifecycleRuleFilter::default()
        || expiration.date.is_some()
        || rule.transitions.is_some_and(|it| !it.is_empty());
    if does_more {
        return Err(s3_error!(NotImplemented, "A rule can only expire a prefix after some days."));
    }
    if prefix.is_some() && rule.prefix.is_some() {
        return Err(s3_error!(MalformedXML, "A rule has a Prefix or a Filter, and not both."));
    }
    let disabled = match rule.status.as_str() {
        ExpirationStatus::ENABLED => false,
        ExpirationStatus::DISABLED => true,
        _ => return Err(s3_error!(MalformedXML, "A rule is Enabled or Disabled.")),
    };
    let id = rule.id.filter(|id| !id.is_empty());
    let id = id.unwrap_or_else(|| format!("{:016x}", rand::random::<u64>()));
    if id.len() > MAX_ID_BYTES {
        return Err(s3_error!(InvalidArgument, "An ID has 255 bytes at most."));
    }
    let old_days = rule.noncurrent_version_expiration.map(|it| it.noncurrent_days.unwrap_or(0));
    let upload_days =
        rule.abort_incomplete_multipart_upload.map(|it| it.days_after_initiation.unwrap_or(0));
    let lone_markers = expiration.expired_object_delete_marker == Some(true);
    if expiration.days.or(old_days).or(upload_days).is_none() && !lone_markers {
        return Err(s3_error!(InvalidRequest, "A rule needs at least one action."));
    }
    Ok(LifecycleRule {
        id,
        prefix: prefix.or(rule.prefix).unwrap_or_default(),
        after_ms: from_days(expiration.days)?,
        old_after_ms: from_days(old_days)?,
        uploads_after_ms: from_days(upload_days)?,
        lone_markers,
        disabled,
    })
}

/// To the cluster, 0 is never.
fn from_days(days: Option<i32>) -> S3Result<u64> {
    match days {
        None => Ok(0),
        Some(days @ 1..) => Ok(days as u64 * DAY_MS),
        Some(_) => Err(s3_error!(InvalidArgument, "A number of days must be positive.")),
    }
}

fn to_days(ms: u64) -> Option<i32> {
    (ms > 0).then(|| ms.div_ceil(DAY_MS).try_into().unwrap_or(i32::MAX))
}

fn to_s3_rule(rule: LifecycleRule) -> dto::LifecycleRule {
    let status = if rule.disabled { ExpirationStatus::DISABLED } else { ExpirationStatus::ENABLED };
    let expiration = LifecycleExpiration {
        days: to_days(rule.after_ms),
        expired_object_delete_marker: rule.lone_markers.then_some(true),
        date: None,
    };
    dto::LifecycleRule {
        id: Some(rule.id),
        status: ExpirationStatus::from_static(status),
        filter: Some(LifecycleRuleFilter { prefix: Some(rule.prefix), ..Default::default() }),
        expiration: Some(expiration).filter(|it| *it != LifecycleExpiration::default()),
        abort_incomplete_multipart_upload: to_days(rule.uploads_after_ms)
            .map(|days| AbortIncompleteMultipartUpload { days_after_initiation: Some(days) }),
        noncurrent_version_expiration: to_days(rule.old_after_ms).map(|days| {
            NoncurrentVersionExpiration { noncurrent_days: Some(days), ..Default::default() }
        }),
        noncurrent_version_transitions: None,
        prefix: None,
        transitions: None,
    }
}
