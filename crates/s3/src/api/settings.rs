//! Settings that cannot be changed here. Tools read them in passing, and are told the truth.

use s3s::dto::{
    GetBucketAclInput, GetBucketAclOutput, GetBucketLocationInput, GetBucketLocationOutput,
    GetBucketVersioningInput, GetBucketVersioningOutput, GetObjectAclInput, GetObjectAclOutput,
    GetObjectTaggingInput, GetObjectTaggingOutput, Grant, Grantee, Permission, Type,
};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result};

use super::{Caller, unversioned};

impl Caller {
    /// No constraint means `us-east-1`.
    pub(super) async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> S3Result<GetBucketLocationOutput> {
        self.find_bucket(&request.input.bucket).await.map(|()| Default::default())
    }

    pub(super) async fn get_bucket_versioning(
        &self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> S3Result<GetBucketVersioningOutput> {
        self.find_bucket(&request.input.bucket).await.map(|()| Default::default())
    }

    pub(super) async fn get_bucket_acl(
        &self,
        request: S3Request<GetBucketAclInput>,
    ) -> S3Result<GetBucketAclOutput> {
        self.find_bucket(&request.input.bucket).await.map(|()| self.private_acl())
    }

    pub(super) async fn get_object_acl(
        &self,
        request: S3Request<GetObjectAclInput>,
    ) -> S3Result<GetObjectAclOutput> {
        unversioned(request.input.version_id.as_deref())?;
        self.head(&request.input.bucket, &request.input.key).await?;
        let GetBucketAclOutput { grants, owner } = self.private_acl();
        Ok(GetObjectAclOutput { grants, owner, ..GetObjectAclOutput::default() })
    }

    pub(super) async fn get_object_tagging(
        &self,
        request: S3Request<GetObjectTaggingInput>,
    ) -> S3Result<GetObjectTaggingOutput> {
        unversioned(request.input.version_id.as_deref())?;
        self.head(&request.input.bucket, &request.input.key).await.map(|_| Default::default())
    }

    /// What S3 says about a setting that a bucket has never been given.
    pub(super) async fn unset<T>(&self, bucket: &str, code: S3ErrorCode) -> S3Result<T> {
        self.find_bucket(bucket).await?;
        let mut error = S3Error::with_message(code, "The bucket has no such setting.");
        error.set_status_code(http::StatusCode::NOT_FOUND);
        Err(error)
    }

    /// The one ACL there is. Rights come from tokens.
    fn private_acl(&self) -> GetBucketAclOutput {
        let owner = self.owner();
        let grantee = Grantee {
            id: owner.id.clone(),
            display_name: owner.display_name.clone(),
            type_: Type::from_static(Type::CANONICAL_USER),
            email_address: None,
            uri: None,
        };
        let permission = Some(Permission::from_static(Permission::FULL_CONTROL));
        let grants = Some(vec![Grant { grantee: Some(grantee), permission }]);
        GetBucketAclOutput { grants, owner: Some(owner) }
    }
}
