//! S3's operations, in terms of the client library. Any that is not here is `NotImplemented`.

mod acl;
mod arguments;
mod buckets;
mod caller;
mod completion;
mod copy;
mod delete;
mod follow;
mod form;
mod lifecycle;
mod list;
mod multipart;
mod read;
mod retention;
mod settings;
mod tagging;
mod version_id;
mod versioning;
mod write;

use s3s::{S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, dto};

use self::caller::Caller;
pub(crate) use self::form::Posted;
pub(crate) use self::list::VersionRows;
use crate::error::cause_of;
use crate::head::Head;
use crate::retries::HiddenRetry;

/// How often a write examines an object that keeps changing, before it leaves that to its client.
const ROUNDS: u64 = 8;

/// Writes that cannot take effect in a bucket that is made later.
const END_WITH_BUCKET: &[&str] =
    &["abort_multipart_upload", "complete_multipart_upload", "delete_bucket", "upload_part"];

pub(crate) struct Api;

/// What the client of a failed `operation` is told.
fn refuse(caller: &Caller, operation: &str, error: S3Error) -> S3Error {
    if cause_of(&error).is_some() {
        caller.sender.note_refusal_by_cluster();
    }
    match error.code() {
        S3ErrorCode::NoSuchBucket if END_WITH_BUCKET.contains(&operation) => error,
        _ => caller.attempt.judge(error),
    }
}

/// See [`crate::retries::Attempt::unless_saved`]. A delete has the key of its first round.
async fn unless_saved(
    caller: &Caller,
    HiddenRetry(bucket, name): HiddenRetry,
    error: S3Error,
) -> S3Error {
    let keys = [caller.attempt.key(), caller.attempt.key_for(0)].into_iter().flatten().collect();
    caller.attempt.unless_saved(&caller.client, (&bucket, &name), keys, error).await
}

/// An operation gives its output, or a whole response if it has more to say than that can hold.
struct Answer<T>(S3Response<T>);

impl<T> From<T> for Answer<T> {
    fn from(output: T) -> Self {
        Self(S3Response::new(output))
    }
}

impl<T> From<S3Response<T>> for Answer<T> {
    fn from(response: S3Response<T>) -> Self {
        Self(response)
    }
}

/// Hands each operation to the function of that name. Those that are `unset` read a
/// setting that no bucket has.
macro_rules! operations {
    (
        served { $($module:ident::$served:ident: $input:ident => $output:ident,)* }
        unset { $($unset:ident: $question:ident => $answer:ident, $code:ident;)* }
    ) => {
        #[async_trait::async_trait]
        impl S3 for Api {
            $(async fn $served(
                &self,
                mut request: S3Request<dto::$input>,
            ) -> S3Result<S3Response<dto::$output>> {
                let caller = Caller::of(&request)?;
                Head::restore(&mut request)?;
                let retry = request.extensions.remove::<HiddenRetry>();
                let answer = match ($module::$served(&caller, request).await, retry) {
                    (Err(error), Some(retry)) => Err(unless_saved(&caller, retry, error).await),
                    (answer, _) => answer,
                };
                Ok(Answer::from(answer.map_err(|error| refuse(&caller, stringify!($served), error))?).0)
            })*

            $(async fn $unset(
                &self,
                request: S3Request<dto::$question>,
            ) -> S3Result<S3Response<dto::$answer>> {
                let caller = Caller::of(&request)?;
                let answer = settings::unset(&caller, &request.input.bucket, S3ErrorCode::$code);
                answer.await.map_err(|error| refuse(&caller, stringify!($unset), error))
            })*
        }
    };
}

operations! {
    served {
        acl::get_bucket_acl: GetBucketAclInput => GetBucketAclOutput,
        acl::get_object_acl: GetObjectAclInput => GetObjectAclOutput,
        acl::put_bucket_acl: PutBucketAclInput => PutBucketAclOutput,
        acl::put_object_acl: PutObjectAclInput => PutObjectAclOutput,
        buckets::create_bucket: CreateBucketInput => CreateBucketOutput,
        buckets::delete_bucket: DeleteBucketInput => DeleteBucketOutput,
        buckets::head_bucket: HeadBucketInput => HeadBucketOutput,
        buckets::list_buckets: ListBucketsInput => ListBucketsOutput,
        copy::copy_object: CopyObjectInput => CopyObjectOutput,
        copy::upload_part_copy: UploadPartCopyInput => UploadPartCopyOutput,
        delete::delete_object: DeleteObjectInput => DeleteObjectOutput,
        delete::delete_objects: DeleteObjectsInput => DeleteObjectsOutput,
        lifecycle::get_bucket_lifecycle_configuration: GetBucketLifecycleConfigurationInput
            => GetBucketLifecycleConfigurationOutput,
        lifecycle::put_bucket_lifecycle_configuration: PutBucketLifecycleConfigurationInput
            => PutBucketLifecycleConfigurationOutput,
        lifecycle::delete_bucket_lifecycle: DeleteBucketLifecycleInput
            => DeleteBucketLifecycleOutput,
        list::list_objects: ListObjectsInput => ListObjectsOutput,
        list::list_objects_v2: ListObjectsV2Input => ListObjectsV2Output,
        list::list_object_versions: ListObjectVersionsInput => ListObjectVersionsOutput,
        list::list_multipart_uploads: ListMultipartUploadsInput => ListMultipartUploadsOutput,
        multipart::create_multipart_upload: CreateMultipartUploadInput
            => CreateMultipartUploadOutput,
        multipart::upload_part: UploadPartInput => UploadPartOutput,
        completion::complete_multipart_upload: CompleteMultipartUploadInput
            => CompleteMultipartUploadOutput,
        multipart::abort_multipart_upload: AbortMultipartUploadInput => AbortMultipartUploadOutput,
        multipart::list_parts: ListPartsInput => ListPartsOutput,
        read::get_object: GetObjectInput => GetObjectOutput,
        read::head_object: HeadObjectInput => HeadObjectOutput,
        read::get_object_attributes: GetObjectAttributesInput => GetObjectAttributesOutput,
        retention::get_object_retention: GetObjectRetentionInput => GetObjectRetentionOutput,
        retention::put_object_retention: PutObjectRetentionInput => PutObjectRetentionOutput,
        settings::get_bucket_location: GetBucketLocationInput => GetBucketLocationOutput,
        settings::get_bucket_policy: GetBucketPolicyInput => GetBucketPolicyOutput,
        settings::put_bucket_policy: PutBucketPolicyInput => PutBucketPolicyOutput,
        settings::delete_bucket_policy: DeleteBucketPolicyInput => DeleteBucketPolicyOutput,
        settings::get_bucket_policy_status: GetBucketPolicyStatusInput
            => GetBucketPolicyStatusOutput,
        settings::put_public_access_block: PutPublicAccessBlockInput => PutPublicAccessBlockOutput,
        settings::delete_public_access_block: DeletePublicAccessBlockInput
            => DeletePublicAccessBlockOutput,
        settings::get_bucket_cors: GetBucketCorsInput => GetBucketCorsOutput,
        settings::put_bucket_cors: PutBucketCorsInput => PutBucketCorsOutput,
        settings::delete_bucket_cors: DeleteBucketCorsInput => DeleteBucketCorsOutput,
        tagging::get_object_tagging: GetObjectTaggingInput => GetObjectTaggingOutput,
        tagging::get_bucket_tagging: GetBucketTaggingInput => GetBucketTaggingOutput,
        tagging::put_bucket_tagging: PutBucketTaggingInput => PutBucketTaggingOutput,
        tagging::delete_bucket_tagging: DeleteBucketTaggingInput => DeleteBucketTaggingOutput,
        tagging::put_object_tagging: PutObjectTaggingInput => PutObjectTaggingOutput,
        tagging::delete_object_tagging: DeleteObjectTaggingInput => DeleteObjectTaggingOutput,
        versioning::get_bucket_versioning: GetBucketVersioningInput => GetBucketVersioningOutput,
        versioning::put_bucket_versioning: PutBucketVersioningInput => PutBucketVersioningOutput,
        versioning::get_object_lock_configuration: GetObjectLockConfigurationInput
            => GetObjectLockConfigurationOutput,
        versioning::put_object_lock_configuration: PutObjectLockConfigurationInput
            => PutObjectLockConfigurationOutput,
        write::put_object: PutObjectInput => PutObjectOutput,
    }
    unset {
        get_bucket_encryption: GetBucketEncryptionInput
            => GetBucketEncryptionOutput, ServerSideEncryptionConfigurationNotFoundError;
    }
}
