//! S3's operations, in terms of the client library. Any that is not here is `NotImplemented`.

mod buckets;
mod copy;
mod form;
mod list;
mod multipart;
mod read;
mod settings;
mod write;

use std::collections::HashMap;

use keelhaul_client::{Client, Key};
use s3s::dto::{self, Initiator, Owner};
use s3s::{S3, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

/// The most entries in a page of any list, and the default.
const MAX_PAGE: usize = 1000;

/// The clients, by access key.
pub(crate) struct Api(HashMap<String, Client>);

/// Who has sent a request. Each operation is a method of this.
struct Caller {
    client: Client,
    access_key: String,
    /// From the `Idempotency-Key` header.
    key: Option<Key>,
}

impl Api {
    pub(crate) fn new(clients: HashMap<String, Client>) -> Self {
        Self(clients)
    }

    fn caller<T>(&self, request: &S3Request<T>) -> S3Result<Caller> {
        let known =
            request.credentials.as_ref().and_then(|it| self.0.get_key_value(&it.access_key));
        let (access_key, client) = known.ok_or_else(|| s3_error!(AccessDenied))?;
        let key =
            request.headers.get("idempotency-key").map(|key| Key::new(key.as_bytes().to_vec()));
        Ok(Caller { client: client.clone(), access_key: access_key.clone(), key })
    }
}

impl Caller {
    /// Buckets belong to tenants, which S3 has no word for. To each caller, all it sees is its own.
    fn owner(&self) -> Owner {
        Owner { id: Some(self.access_key.clone()), display_name: Some(self.access_key.clone()) }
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
                self.caller(&request)?.$served(request).await.map(S3Response::new)
            })*

            $(async fn $unset(
                &self,
                request: S3Request<dto::$question>,
            ) -> S3Result<S3Response<dto::$answer>> {
                self.caller(&request)?.unset(&request.input.bucket, S3ErrorCode::$code).await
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
    }
    unset {
        get_bucket_cors: GetBucketCorsInput
            => GetBucketCorsOutput, NoSuchCORSConfiguration;
        get_bucket_encryption: GetBucketEncryptionInput
            => GetBucketEncryptionOutput, ServerSideEncryptionConfigurationNotFoundError;
        get_bucket_lifecycle_configuration: GetBucketLifecycleConfigurationInput
            => GetBucketLifecycleConfigurationOutput, NoSuchLifecycleConfiguration;
        get_bucket_policy: GetBucketPolicyInput
            => GetBucketPolicyOutput, NoSuchBucketPolicy;
        get_bucket_tagging: GetBucketTaggingInput
            => GetBucketTaggingOutput, NoSuchTagSet;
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
