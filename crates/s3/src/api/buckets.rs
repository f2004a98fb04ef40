//! Buckets.

use futures::TryFutureExt;
use keelhaul_client::{BucketOptions, ErrorKind, ListOptions};
use s3s::dto::{
    Bucket, CreateBucketInput, CreateBucketOutput, DeleteBucketInput, DeleteBucketOutput,
    HeadBucketInput, HeadBucketOutput, ListBucketsInput, ListBucketsOutput,
};
use s3s::{S3Request, S3Result, s3_error};

use super::acl::check_bucket_acl;
use super::caller::Caller;
use crate::error::to_s3;
use crate::metadata::timestamp;
use crate::presign::REGION;
use crate::receipts::Receipts;

/// A cluster is one place, whatever a client calls it, so any location will do.
pub(super) async fn create_bucket(
    caller: &Caller,
    request: S3Request<CreateBucketInput>,
) -> S3Result<CreateBucketOutput> {
    let CreateBucketInput { bucket, acl, object_lock_enabled_for_bucket, .. } = request.input;
    if !s3s::path::check_bucket_name(&bucket) {
        return Err(s3_error!(InvalidBucketName, "The specified bucket is not valid."));
    }
    acl.map_or(Ok(()), |it| check_bucket_acl(it.as_str()))?;
    let has_lock = object_lock_enabled_for_bucket == Some(true);
    let create = |key| {
        let options = BucketOptions { key, ..BucketOptions::default() };
        let created = caller.client.create_configured_bucket(&bucket, options, has_lock, []);
        created.map_ok(drop).map_err(to_s3)
    };
    match &caller.attempt.shared {
        Some(shared) => {
            let receipts = Receipts::of_bucket(&caller.client, &bucket);
            Box::pin(shared.create(&caller.account.key, receipts, |it| create(Some(it)))).await?;
        }
        None => create(caller.attempt.key()).await?,
    }
    Ok(CreateBucketOutput { location: Some(format!("/{bucket}")) })
}

pub(super) async fn delete_bucket(
    caller: &Caller,
    request: S3Request<DeleteBucketInput>,
) -> S3Result<DeleteBucketOutput> {
    caller
        .client
        .delete_bucket_with(&request.input.bucket, caller.attempt.key())
        .await
        .map_err(to_s3)?;
    Ok(DeleteBucketOutput::default())
}

pub(super) async fn head_bucket(
    caller: &Caller,
    request: S3Request<HeadBucketInput>,
) -> S3Result<HeadBucketOutput> {
    find_bucket(caller, &request.input.bucket).await?;
    Ok(HeadBucketOutput { bucket_region: Some(REGION.into()), ..HeadBucketOutput::default() })
}

pub(super) async fn list_buckets(
    caller: &Caller,
    request: S3Request<ListBucketsInput>,
) -> S3Result<ListBucketsOutput> {
    let ListBucketsInput { continuation_token, max_buckets, prefix, .. } = request.input;
    let limit = match max_buckets {
        None => usize::MAX,
        Some(limit @ 1..=10_000) => limit as usize,
        Some(_) => return Err(s3_error!(InvalidArgument, "max-buckets is from 1 to 10000.")),
    };
    let (after, start) = (continuation_token.unwrap_or_default(), prefix.as_deref());
    let mut found = caller.client.list_buckets().await.map_err(to_s3)?;
    found.retain(|it| it.name > after && it.name.starts_with(start.unwrap_or_default()));
    let continuation_token = found.get(limit).map(|_| found[limit - 1].name.clone());
    let buckets = found.into_iter().take(limit).map(|bucket| Bucket {
        bucket_region: Some(REGION.into()),
        creation_date: Some(timestamp(bucket.created_ms)),
        name: Some(bucket.name),
    });
    let (buckets, owner) = (Some(buckets.collect()), Some(caller.owner()));
    Ok(ListBucketsOutput { buckets, continuation_token, owner, prefix })
}

/// Succeeds if the bucket exists, and the caller has some right in it.
pub(super) async fn find_bucket(caller: &Caller, bucket: &str) -> S3Result<()> {
    let first = ListOptions { limit: 1, ..ListOptions::default() };
    match caller.client.list_page(bucket, &first).await {
        Err(error) if error.kind() == ErrorKind::Forbidden => {
            let visible = caller.client.list_buckets().await.map_err(to_s3)?;
            visible.iter().any(|it| it.name == bucket).then_some(()).ok_or_else(|| to_s3(error))
        }
        result => result.map(drop).map_err(to_s3),
    }
}
