//! Refuses a request that asks for something unsupported, so that nothing is silently ignored.

use http::{HeaderMap, Method, Uri};
use s3s::{S3Result, s3_error};

use crate::checksum::Algorithm;
use crate::encryption;
use crate::headers::USER_PREFIX;
use crate::query::{self, parameters};

pub(crate) const PUBLIC_READ: &str = "public-read";

/// Headers that begin with one of these ask for a feature that the front lacks.
const UNSUPPORTED: &[&str] = &[
    "x-amz-copy-source-server-side-encryption",
    "x-amz-expected-bucket-owner",
    "x-amz-grant-",
    "x-amz-if-match-initiated-time",
    "x-amz-mfa",
    "x-amz-object-lock-legal-hold",
    "x-amz-rename-source",
    "x-amz-server-side-encryption",
    "x-amz-source-expected-bucket-owner",
    "x-amz-website-redirect-location",
    "x-amz-write-offset-bytes",
];

/// Headers that are supported only with a value that describes how things are anyway.
const LIMITED: &[(&str, &[&str])] = &[
    ("transfer-encoding", &["chunked", "identity"]),
    ("x-amz-acl", &["private", "bucket-owner-full-control", "bucket-owner-read", PUBLIC_READ]),
    ("x-amz-bucket-namespace", &["global"]),
    ("x-amz-bucket-object-lock-enabled", &["false", "true"]),
    ("x-amz-object-ownership", &["BucketOwnerEnforced", "BucketOwnerPreferred", "ObjectWriter"]),
    ("x-amz-storage-class", &["STANDARD"]),
];

/// The beginnings of headers that narrow what a write is to do. To ignore one would overwrite or
/// delete more than its client meant, so a write is refused unless [`HEEDED`] says that it heeds it.
const NARROWING: &[&str] = &[
    "content-range",
    "idempotency-key",
    "if-",
    "range",
    "x-amz-copy-source",
    "x-amz-if-",
    "x-amz-mp-object-size",
    "x-amz-object-lock-",
    "x-amz-trailer",
];

/// Which of those are heeded, by which operations.
const HEEDED: &[(&[&str], &[&str])] = &[
    (
        &["idempotency-key"],
        &[
            "AbortMultipartUpload",
            "CompleteMultipartUpload",
            "CopyObject",
            "CreateBucket",
            "CreateMultipartUpload",
            "DeleteBucket",
            "DeleteObject",
            "DeleteObjects",
            "DeleteObjectTagging",
            "PostObject",
            "PutObject",
            "PutObjectTagging",
            "UploadPart",
        ],
    ),
    (
        &["if-match", "if-none-match"],
        &[
            "CompleteMultipartUpload",
            "CopyObject",
            "CreateMultipartUpload",
            "PutObject",
            "UploadPart",
        ],
    ),
    (&["if-match", "x-amz-if-match-last-modified-time", "x-amz-if-match-size"], &["DeleteObject"]),
    (
        &[
            "x-amz-copy-source",
            "x-amz-copy-source-if-match",
            "x-amz-copy-source-if-modified-since",
            "x-amz-copy-source-if-none-match",
            "x-amz-copy-source-if-unmodified-since",
        ],
        &["CopyObject", "UploadPartCopy"],
    ),
    (&["x-amz-copy-source-range"], &["UploadPartCopy"]),
    (&["x-amz-mp-object-size"], &["CompleteMultipartUpload"]),
    (
        &["x-amz-object-lock-mode", "x-amz-object-lock-retain-until-date"],
        &["CopyObject", "CreateMultipartUpload", "PutObject"],
    ),
    (&["x-amz-trailer"], &["PutObject", "UploadPart"]),
];

/// The beginnings of headers that say what a body must come to.
const DIGESTS: &[&str] =
    &["content-md5", "x-amz-checksum-", "x-amz-content-sha256", "x-amz-decoded-content-length"];

/// The beginnings of others that a write would not heed in a query, as it would not those that are
/// [`NARROWING`]. Some SDKs move them there in a presigned URL: a copy would then put an empty object.
const HEADERS_ONLY: &[&str] =
    &["x-amz-bucket-object-lock-enabled", "x-amz-metadata-directive", "x-amz-tagging"];

/// What a write heeds in a query as it does in a header, so that the two must agree.
const IN_EITHER: &[&str] = &["x-amz-acl", USER_PREFIX];

pub(crate) fn check(
    operation: &str,
    method: &Method,
    headers: &HeaderMap,
    uri: &Uri,
) -> S3Result<()> {
    let is_write = !method.is_safe();
    let reads_text = !["GetObject", "HeadObject"].contains(&operation);
    if reads_text && !query::is_utf8(uri.query().unwrap_or_default()) {
        return Err(s3_error!(InvalidArgument, "The query is not percent-encoded UTF-8."));
    }
    for (name, value) in headers {
        let (name, value) = (name.as_str(), value.to_str().unwrap_or("?"));
        supported_outside_forms(name, value)?;
        if is_write && is_binding(name) {
            check_binding(operation, headers, (name, value))?;
        }
    }
    for (name, value) in parameters(uri) {
        supported_outside_forms(&name, &value)?;
        if is_write && !is_heeded_in_query(operation, headers, (&name, &value)) {
            return Err(s3_error!(
                NotImplemented,
                "{name} must be in a header, and the same in the query."
            ));
        }
    }
    crate::parameters::check(operation, is_write, uri)
}

/// Whether a header, or a field of that name, is one that a write must never ignore.
pub(crate) fn is_binding(name: &str) -> bool {
    begins_as(name, NARROWING) || begins_as(name, DIGESTS)
}

fn check_binding(
    operation: &str,
    headers: &HeaderMap,
    (name, value): (&str, &str),
) -> S3Result<()> {
    let is_heeded = if begins_as(name, NARROWING) {
        HEEDED.iter().any(|(names, by)| names.contains(&name) && by.contains(&operation))
    } else if is_checksum(name) && ["CopyObject", "CreateMultipartUpload"].contains(&operation) {
        false
    } else {
        // A form has the digests of its file among its fields.
        operation != "PostObject" || value == "UNSIGNED-PAYLOAD"
    };
    if !is_heeded {
        return Err(s3_error!(NotImplemented, "{operation} does not take {name}."));
    }
    // The lines of a list of ETags are read as one.
    let (lines, is_list) = (headers.get_all(name).iter().count(), name.ends_with("-match"));
    if value.is_empty() || lines > 1 && !is_list {
        return Err(s3_error!(InvalidArgument, "{name} is empty or repeated."));
    }
    Ok(())
}

fn is_heeded_in_query(operation: &str, headers: &HeaderMap, (name, value): (&str, &str)) -> bool {
    match headers.get(name) {
        Some(header) => header == value || !is_binding(name) && !begins_as(name, IN_EITHER),
        None if name == "x-amz-acl" => {
            value != PUBLIC_READ
                || ["CopyObject", "CreateMultipartUpload", "PutObject"].contains(&operation)
        }
        None if is_checksum(name) && operation == "CompleteMultipartUpload" => false,
        None if begins_as(name, DIGESTS) => operation != "PostObject",
        None => !begins_as(name, NARROWING) && !begins_as(name, HEADERS_ONLY),
    }
}

/// Whether a header gives the value of a checksum.
pub(crate) fn is_checksum(name: &str) -> bool {
    name.strip_prefix("x-amz-checksum-").is_some_and(|kind| Algorithm::parse(kind).is_ok())
}

pub(crate) fn begins_as(name: &str, beginnings: &[&str]) -> bool {
    beginnings.iter().any(|it| name.starts_with(it))
}

/// Whether `AES256` is supported depends on the cluster, which the caller asks.
fn supported_outside_forms(name: &str, value: &str) -> S3Result<()> {
    if (name, value) == (encryption::HEADER, encryption::AES256) {
        Ok(())
    } else {
        supported(name, value)
    }
}

/// Checks one header, or what stands for one in a presigned URL or a form.
pub(crate) fn supported(name: &str, value: &str) -> S3Result<()> {
    let is_unknown_checksum = name.strip_prefix("x-amz-checksum-").is_some_and(|kind| {
        !["algorithm", "mode", "type"].contains(&kind) && Algorithm::parse(kind).is_err()
    });
    // An ACL is compared exactly where it is acted on.
    let is_meant =
        |it: &&str| *it == value || name != "x-amz-acl" && it.eq_ignore_ascii_case(value);
    let is_refused = is_unknown_checksum
        || begins_as(name, UNSUPPORTED)
        || LIMITED.iter().any(|(it, allowed)| name == *it && !allowed.iter().any(is_meant));
    if is_refused && !value.is_empty() {
        return Err(s3_error!(NotImplemented, "{name} is not supported, or not with this value."));
    }
    Ok(())
}
