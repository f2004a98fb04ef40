//! S3's operations, in terms of the client library. Any that is not here is `NotImplemented`.

mod acl;
mod buckets;
mod copy;
mod form;
mod lifecycle;
mod list;
mod multipart;
mod read;
mod settings;
mod tagging;
mod write;

use std::sync::Arc;

use keelhaul_client::Key;
use s3s::dto::{self, Initiator, Owner};
use s3s::{S3, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use crate::accounts::Account;
use crate::clients::ClientLease;

/// The most entries in a page of any list, and the default.
const MAX_PAGE: usize = 1000;

pub(crate) struct Api;

/// Who has sent a request. Each operation is a method of this.
struct Caller {
    account: Arc<Account>,
    client: ClientLease,
    /// From the `Idempotency-Key` header.
    key: Option<Key>,
}

impl Caller {
    fn of<T>(request: &S3Request<T>) -> S3Result<Self> {
        let account = request.extensions.get::<Arc<Account>>();
        let account = account.ok_or_else(|| s3_error!(AccessDenied))?.clone();
        let key =
            request.headers.get("idempotency-key").map(|key| Key::new(key.as_bytes().to_vec()));
        Ok(Self { client: account.lease()?, account, key })
    }

    /// Buckets belong to tenants, which S3 has no word for. To each caller, all it sees is its own.
    fn owner(&self) -> Owner {
        let name = Some(self.account.key.access_key.clone());
        Owner { id: name.clone(), display_name: name }
    }

    fn initiator(&self) -> Initiator {
        let Owner { id, display_name } = self.owner();
        Initiator { id, display_name }
    }
}

/// Hands each operation to the [`Caller`]'s method of that name. Those that are `unset` read a
/// setting that no bucket has.
macro_rules! operations {
    (
        served { $($served:ident: $input:ident => $output:ident,)* }
        unset { $($unset:ident: $question:ident => $answer:ident, $code:ident;)* }
    ) => {
        #[async_trait::async_trait]
        impl S3 for Api {
            $(async fn $served(
                &self,
                request: S3Request<dto::$input>,
            ) -> S3Result<S3Response<dto::$output>> {
                Caller::of(&request)?.$served(request).await.map(S3Response::new)
            })*

            $(async fn $unset(
                &self,
                request: S3Request<dto::$question>,
            ) -> S3Result<S3Response<dto::$answer>> {
                Caller::of(&request)?.unset(&request.input.bucket, S3ErrorCode::$code).await
            })*
        }
    };
}

operations! {
    served {
        create_bucket: CreateBucketInput => CreateBucketOutput,
        delete_bucket: DeleteBucketInput => DeleteBucketOutput,
        head_bucket: HeadBucketInput => HeadBucketOutput,
        list_buckets: ListBucketsInput => ListBucketsOutput,
        get_object: GetObjectInput => GetObjectOutput,
        head_object: HeadObjectInput => HeadObjectOutput,
        get_object_attributes: GetObjectAttributesInput => GetObjectAttributesOutput,
        put_object: PutObjectInput => PutObjectOutput,
        delete_object: DeleteObjectInput => DeleteObjectOutput,
        delete_objects: DeleteObjectsInput => DeleteObjectsOutput,
        copy_object: CopyObjectInput => CopyObjectOutput,
        list_objects: ListObjectsInput => ListObjectsOutput,
        list_objects_v2: ListObjectsV2Input => ListObjectsV2Output,
        list_object_versions: ListObjectVersionsInput => ListObjectVersionsOutput,
        create_multipart_upload: CreateMultipartUploadInput => CreateMultipartUploadOutput,
        upload_part: UploadPartInput => UploadPartOutput,
        upload_part_copy: UploadPartCopyInput => UploadPartCopyOutput,
        complete_multipart_upload: CompleteMultipartUploadInput
            => CompleteMultipartUploadOutput,
        abort_multipart_upload: AbortMultipartUploadInput => AbortMultipartUploadOutput,
        list_parts: ListPartsInput => ListPartsOutput,
        list_multipart_uploads: ListMultipartUploadsInput => ListMultipartUploadsOutput,
        get_bucket_acl: GetBucketAclInput => GetBucketAclOutput,
        get_bucket_location: GetBucketLocationInput => GetBucketLocationOutput,
        get_bucket_versioning: GetBucketVersioningInput => GetBucketVersioningOutput,
        get_object_acl: GetObjectAclInput => GetObjectAclOutput,
        get_object_tagging: GetObjectTaggingInput => GetObjectTaggingOutput,
        put_bucket_acl: PutBucketAclInput => PutBucketAclOutput,
        put_object_acl: PutObjectAclInput => PutObjectAclOutput,
        get_bucket_policy: GetBucketPolicyInput => GetBucketPolicyOutput,
        put_bucket_policy: PutBucketPolicyInput => PutBucketPolicyOutput,
        delete_bucket_policy: DeleteBucketPolicyInput => DeleteBucketPolicyOutput,
        get_bucket_policy_status: GetBucketPolicyStatusInput => GetBucketPolicyStatusOutput,
        put_public_access_block: PutPublicAccessBlockInput => PutPublicAccessBlockOutput,
        delete_public_access_block: DeletePublicAccessBlockInput => DeletePublicAccessBlockOutput,
        get_bucket_cors: GetBucketCorsInput => GetBucketCorsOutput,
        put_bucket_cors: PutBucketCorsInput => PutBucketCorsOutput,
        delete_bucket_cors: DeleteBucketCorsInput => DeleteBucketCorsOutput,
        get_bucket_lifecycle_configuration: GetBucketLifecycleConfigurationInput
            => GetBucketLifecycleConfigurationOutput,
        put_bucket_lifecycle_configuration: PutBucketLifecycleConfigurationInput
            => PutBucketLifecycleConfigurationOutput,
        delete_bucket_lifecycle: DeleteBucketLifecycleInput => DeleteBucketLifecycleOutput,
        get_bucket_tagging: GetBucketTaggingInput => GetBucketTaggingOutput,
        put_bucket_tagging: PutBucketTaggingInput => PutBucketTaggingOutput,
        delete_bucket_tagging: DeleteBucketTaggingInput => DeleteBucketTaggingOutput,
        put_object_tagging: PutObjectTaggingInput => PutObjectTaggingOutput,
        delete_object_tagging: DeleteObjectTaggingInput => DeleteObjectTaggingOutput,
    }
    unset {
        get_bucket_encryption: GetBucketEncryptionInput
            => GetBucketEncryptionOutput, ServerSideEncryptionConfigurationNotFoundError;
        get_object_lock_configuration: GetObjectLockConfigurationInput
            => GetObjectLockConfigurationOutput, ObjectLockConfigurationNotFoundError;
    }
}

/// In a bucket that has never had versioning, the only version is called `null`.
fn unversioned(version: Option<&str>) -> S3Result<()> {
    match version {
        None | Some("null" | "") => Ok(()),
        Some(_) => Err(s3_error!(InvalidArgument, "Invalid version id specified")),
    }
}

fn page_size(wanted: Option<i32>) -> S3Result<usize> {
    let wanted = wanted.map_or(Ok(MAX_PAGE), usize::try_from);
    Ok(wanted.map_err(|_| s3_error!(InvalidArgument, "A page's size is negative."))?.min(MAX_PAGE))
}
