//! Refuses a request that asks for something unsupported, so that nothing is silently ignored.

use http::{HeaderMap, Uri};
use percent_encoding::percent_decode_str;
use s3s::access::S3AccessContext;
use s3s::{S3Result, s3_error};

/// Headers that begin with one of these ask for a feature that the front lacks.
const UNSUPPORTED: &[&str] = &[
    "x-amz-checksum-md5",
    "x-amz-checksum-sha512",
    "x-amz-checksum-xxhash",
    "x-amz-copy-source-server-side-encryption",
    "x-amz-expected-bucket-owner",
    "x-amz-grant-",
    "x-amz-if-match-initiated-time",
    "x-amz-mfa",
    "x-amz-object-lock-",
    "x-amz-rename-source",
    "x-amz-server-side-encryption",
    "x-amz-source-expected-bucket-owner",
    "x-amz-website-redirect-location",
    "x-amz-write-offset-bytes",
];

/// Headers that are supported only with a value that describes how things are anyway.
const LIMITED: &[(&str, &[&str])] = &[
    ("transfer-encoding", &["chunked", "identity"]),
    ("x-amz-acl", &["private", "bucket-owner-full-control", "bucket-owner-read", "public-read"]),
    ("x-amz-bucket-object-lock-enabled", &["false"]),
    ("x-amz-object-ownership", &["BucketOwnerEnforced", "BucketOwnerPreferred", "ObjectWriter"]),
    ("x-amz-storage-class", &["STANDARD"]),
];

/// Headers that narrow what an operation is to do, and that it would not heed.
const UNHEEDED: &[(&str, &[&str])] = &[
    ("CompleteMultipartUpload", &["if-unmodified-since"]),
    ("CopyObject", &["if-unmodified-since", "x-amz-copy-source-range"]),
    ("DeleteObject", &["if-none-match", "if-unmodified-since"]),
    ("PutObject", &["content-range", "if-unmodified-since"]),
];

/// The beginnings of others that do so. Some SDKs move them into the query of a presigned URL, where
/// `s3s` does not look: a copy would then put an empty object.
const HEADERS_ONLY: &[&str] = &[
    "x-amz-copy-source",
    "x-amz-if-match-",
    "x-amz-metadata-directive",
    "x-amz-mp-object-size",
    "x-amz-tagging",
];

/// What `s3s` takes a write for if it does not know its sub-resource.
const DEFAULT_WRITES: &[&str] =
    &["CopyObject", "CreateBucket", "DeleteBucket", "DeleteObject", "PutObject"];

/// The beginnings of the only parameters that those may have: signatures, copies of headers, and
/// what is meant for a log.
const OF_WRITES: &[&str] =
    &["awsaccesskeyid", "cache-control", "content-", "expires", "response-", "signature", "x-"];

/// What `s3s` takes a read for if it does not know its sub-resource.
const DEFAULT_READS: &[&str] = &["GetObject", "ListObjects"];

/// Parameters of those that may be empty. Any other with no value is a sub-resource.
const MAY_BE_EMPTY: &[&str] =
    &["content-type", "delimiter", "encoding-type", "marker", "max-keys", "prefix", "versionid"];

pub(crate) fn check(request: &S3AccessContext<'_>) -> S3Result<()> {
    let (headers, operation) = (request.headers(), request.s3_op().name());
    for (name, value) in headers {
        let name = name.as_str();
        supported(name, value.to_str().unwrap_or("?"))?;
        if UNHEEDED.iter().any(|(it, names)| *it == operation && names.contains(&name)) {
            return Err(s3_error!(NotImplemented, "{operation} does not take {name}."));
        }
        // `s3s` would take it for no condition at all.
        let is_condition = ["if-match", "if-none-match"].contains(&name);
        if is_condition && value.is_empty() && !request.method().is_safe() {
            return Err(s3_error!(InvalidArgument, "{name} is empty."));
        }
    }
    parameters(request.uri()).try_for_each(|it| check_parameter(operation, headers, it))
}

fn check_parameter(
    operation: &str,
    headers: &HeaderMap,
    (name, value): (String, String),
) -> S3Result<()> {
    supported(&name, &value)?;
    let begins_as = |beginnings: &[&str]| beginnings.iter().any(|it| name.starts_with(it));
    if begins_as(HEADERS_ONLY) && !headers.contains_key(&name) {
        return Err(s3_error!(NotImplemented, "{name} must be in a header."));
    }
    let is_known = match name.as_str() {
        _ if DEFAULT_READS.contains(&operation) => {
            !value.is_empty() || MAY_BE_EMPTY.contains(&&*name) || name.starts_with("x-amz-")
        }
        _ if !DEFAULT_WRITES.contains(&operation) => true,
        "partnumber" | "uploadid" => {
            return Err(s3_error!(InvalidArgument, "A part needs partNumber and uploadId."));
        }
        "versionid" => operation == "DeleteObject" || value.is_empty(),
        _ => begins_as(OF_WRITES),
    };
    is_known.then_some(()).ok_or_else(|| s3_error!(NotImplemented, "?{name} is not supported."))
}

/// Checks one header, or what stands for one in a presigned URL or a form.
pub(crate) fn supported(name: &str, value: &str) -> S3Result<()> {
    let is_refused = UNSUPPORTED.iter().any(|prefix| name.starts_with(prefix))
        || LIMITED.iter().any(|(limited, allowed)| {
            name == *limited && !allowed.iter().any(|it| it.eq_ignore_ascii_case(value))
        });
    if is_refused && !value.is_empty() {
        return Err(s3_error!(NotImplemented, "{name} is not supported, or not with this value."));
    }
    Ok(())
}

/// The query's parameters as `s3s` decodes them, with their names in lower case.
pub(crate) fn parameters(uri: &Uri) -> impl Iterator<Item = (String, String)> {
    pairs(uri.query().unwrap_or_default()).map(|(name, value)| (name.to_ascii_lowercase(), value))
}

/// The names and values in text that is written as a query is.
pub(crate) fn pairs(text: &str) -> impl Iterator<Item = (String, String)> {
    let decode =
        |text: &str| percent_decode_str(&text.replace('+', " ")).decode_utf8_lossy().into_owned();
    text.split('&').filter(|pair| !pair.is_empty()).map(move |pair| {
        let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
        (decode(name), decode(value))
    })
}
