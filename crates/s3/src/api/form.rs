//! A browser's upload: a put whose headers are the fields of a form.

use http::HeaderValue;
use s3s::dto::PutObjectInput;
use s3s::{S3Request, S3Result, s3_error};

use crate::unsupported::supported;

/// Makes `request` the put that its form stands for.
pub(super) fn admit(request: &mut S3Request<PutObjectInput>) -> S3Result<()> {
    let input = &mut request.input;
    check_fields(input)?;
    // `s3s` does not pass the file's name on, so every upload would replace the one before.
    if input.key.contains("${filename}") {
        return Err(s3_error!(NotImplemented, "${{filename}} is not supported."));
    }
    // `s3s` gives an empty file no length.
    input.content_length.get_or_insert(0);
    // The request's own headers are about the whole form.
    request.headers.clear();
    if let Some(md5) = &input.content_md5 {
        let md5 = HeaderValue::from_str(md5).map_err(|_| s3_error!(InvalidDigest))?;
        request.headers.insert("content-md5", md5);
    }
    Ok(())
}

/// Fields are not headers, so they have not been checked yet.
fn check_fields(input: &PutObjectInput) -> S3Result<()> {
    let given = |is_given: bool| is_given.then_some("?");
    let grants = [
        &input.grant_full_control,
        &input.grant_read,
        &input.grant_read_acp,
        &input.grant_write_acp,
    ];
    let fields = [
        ("x-amz-acl", input.acl.as_ref().map(|it| it.as_str())),
        ("x-amz-expected-bucket-owner", input.expected_bucket_owner.as_deref()),
        ("x-amz-grant-*", grants.into_iter().find_map(Option::as_deref)),
        ("x-amz-object-lock-legal-hold", given(input.object_lock_legal_hold_status.is_some())),
        ("x-amz-object-lock-mode", given(input.object_lock_mode.is_some())),
        ("x-amz-server-side-encryption", given(input.server_side_encryption.is_some())),
        ("x-amz-server-side-encryption-customer-key", input.sse_customer_key.as_deref()),
        ("x-amz-storage-class", input.storage_class.as_ref().map(|it| it.as_str())),
        ("x-amz-website-redirect-location", input.website_redirect_location.as_deref()),
        ("x-amz-write-offset-bytes", given(input.write_offset_bytes.is_some())),
    ];
    fields.into_iter().try_for_each(|(name, value)| supported(name, value.unwrap_or_default()))
}
