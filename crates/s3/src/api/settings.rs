//! A bucket's policy and CORS rules, and the settings that tools read in passing.

use s3s::dto::{
    CORSConfiguration, DeleteBucketCorsInput, DeleteBucketCorsOutput, DeleteBucketPolicyInput,
    DeleteBucketPolicyOutput, DeletePublicAccessBlockInput, DeletePublicAccessBlockOutput,
    GetBucketCorsInput, GetBucketCorsOutput, GetBucketLocationInput, GetBucketLocationOutput,
    GetBucketPolicyInput, GetBucketPolicyOutput, GetBucketPolicyStatusInput,
    GetBucketPolicyStatusOutput, PolicyStatus, PutBucketCorsInput, PutBucketCorsOutput,
    PutBucketPolicyInput, PutBucketPolicyOutput, PutPublicAccessBlockInput,
    PutPublicAccessBlockOutput,
};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, s3_error};

use super::buckets::find_bucket;
use super::caller::Caller;
use crate::cors;
use crate::error::to_s3;
use crate::policy::Policy;
use crate::settings::{CORS, POLICY, from_xml, to_xml};

/// No constraint means `us-east-1`.
pub(super) async fn get_bucket_location(
    caller: &Caller,
    request: S3Request<GetBucketLocationInput>,
) -> S3Result<GetBucketLocationOutput> {
    find_bucket(caller, &request.input.bucket).await.map(|()| Default::default())
}

pub(super) async fn get_bucket_policy(
    caller: &Caller,
    request: S3Request<GetBucketPolicyInput>,
) -> S3Result<GetBucketPolicyOutput> {
    let json = document(caller, &request.input.bucket, POLICY).await?;
    let json = json.ok_or_else(|| not_set(S3ErrorCode::NoSuchBucketPolicy))?;
    Ok(GetBucketPolicyOutput { policy: Some(String::from_utf8_lossy(&json).into_owned()) })
}

pub(super) async fn put_bucket_policy(
    caller: &Caller,
    request: S3Request<PutBucketPolicyInput>,
) -> S3Result<PutBucketPolicyOutput> {
    let PutBucketPolicyInput { bucket, policy, .. } = request.input;
    Policy::parse(&bucket, policy.as_bytes())?;
    set_document(caller, &bucket, POLICY, policy.into()).await
}

pub(super) async fn delete_bucket_policy(
    caller: &Caller,
    request: S3Request<DeleteBucketPolicyInput>,
) -> S3Result<DeleteBucketPolicyOutput> {
    set_document(caller, &request.input.bucket, POLICY, Vec::new()).await
}

pub(super) async fn get_bucket_policy_status(
    caller: &Caller,
    request: S3Request<GetBucketPolicyStatusInput>,
) -> S3Result<GetBucketPolicyStatusOutput> {
    let settings = caller.account.settings(&request.input.bucket).await?;
    let is_public = Some(settings.policy.allows_anything());
    Ok(GetBucketPolicyStatusOutput { policy_status: Some(PolicyStatus { is_public }) })
}

/// Scripts lift the block before they publish a bucket. There never is one here.
pub(super) async fn put_public_access_block(
    caller: &Caller,
    request: S3Request<PutPublicAccessBlockInput>,
) -> S3Result<PutPublicAccessBlockOutput> {
    let it = &request.input.public_access_block_configuration;
    let acls = [it.block_public_acls, it.ignore_public_acls];
    let policies = [it.block_public_policy, it.restrict_public_buckets];
    if acls.contains(&Some(true)) || policies.contains(&Some(true)) {
        return Err(s3_error!(NotImplemented, "Public access cannot be blocked in advance."));
    }
    find_bucket(caller, &request.input.bucket).await.map(|()| Default::default())
}

pub(super) async fn delete_public_access_block(
    caller: &Caller,
    request: S3Request<DeletePublicAccessBlockInput>,
) -> S3Result<DeletePublicAccessBlockOutput> {
    find_bucket(caller, &request.input.bucket).await.map(|()| Default::default())
}

pub(super) async fn get_bucket_cors(
    caller: &Caller,
    request: S3Request<GetBucketCorsInput>,
) -> S3Result<GetBucketCorsOutput> {
    let xml = document(caller, &request.input.bucket, CORS).await?;
    let cors = xml.as_deref().and_then(from_xml::<CORSConfiguration>);
    let cors = cors.ok_or_else(|| not_set(S3ErrorCode::NoSuchCORSConfiguration))?;
    Ok(GetBucketCorsOutput { cors_rules: Some(cors.cors_rules) })
}

pub(super) async fn put_bucket_cors(
    caller: &Caller,
    request: S3Request<PutBucketCorsInput>,
) -> S3Result<PutBucketCorsOutput> {
    let PutBucketCorsInput { bucket, cors_configuration, .. } = request.input;
    cors::validate(&cors_configuration)?;
    set_document(caller, &bucket, CORS, to_xml(&cors_configuration)).await
}

pub(super) async fn delete_bucket_cors(
    caller: &Caller,
    request: S3Request<DeleteBucketCorsInput>,
) -> S3Result<DeleteBucketCorsOutput> {
    set_document(caller, &request.input.bucket, CORS, Vec::new()).await
}

pub(super) async fn document(
    caller: &Caller,
    bucket: &str,
    name: &str,
) -> S3Result<Option<Vec<u8>>> {
    Ok(caller.client.bucket_settings(bucket).await.map_err(to_s3)?.documents.remove(name))
}

/// Empty `content` removes the document. The answers to all such requests are empty.
pub(super) async fn set_document<Answer: Default>(
    caller: &Caller,
    bucket: &str,
    name: &str,
    content: Vec<u8>,
) -> S3Result<Answer> {
    caller.client.set_document(bucket, name, content).await.map_err(to_s3)?;
    Ok(Answer::default())
}

/// The answer about a setting that no bucket can have.
pub(super) async fn unset<T>(caller: &Caller, bucket: &str, code: S3ErrorCode) -> S3Result<T> {
    find_bucket(caller, bucket).await?;
    Err(not_set(code))
}

/// What S3 says about a setting that a bucket has not been given.
pub(super) fn not_set(code: S3ErrorCode) -> S3Error {
    let mut error = S3Error::with_message(code, "The bucket has no such setting.");
    error.set_status_code(http::StatusCode::NOT_FOUND);
    error
}
