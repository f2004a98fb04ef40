//! Refuses a request that asks for something unsupported, so that nothing is silently ignored; and
//! one that says more than was signed.

use std::borrow::Cow;

use http::header::{AUTHORIZATION, DATE};
use http::{HeaderMap, Uri};
use percent_encoding::percent_decode_str;
use s3s::access::{S3Access, S3AccessContext};
use s3s::{S3Result, s3_error};
use time::format_description::well_known::Rfc2822;
use time::{Duration, OffsetDateTime};

use crate::MAX_PRESIGN_TIME;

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
    ("x-amz-acl", &["private", "bucket-owner-full-control", "bucket-owner-read"]),
    ("x-amz-bucket-object-lock-enabled", &["false", "False"]),
    ("x-amz-object-ownership", &["BucketOwnerEnforced"]),
    ("x-amz-storage-class", &["STANDARD"]),
    ("x-amz-tagging", &[]),
];

/// What `s3s` takes a request for if it does not know its sub-resource.
const DEFAULT_OPERATIONS: &[&str] =
    &["CreateBucket", "DeleteBucket", "DeleteObject", "GetObject", "ListObjects", "PutObject"];

/// Parameters of those that may be empty. Any other with no value is a sub-resource.
const MAY_BE_EMPTY: &[&str] =
    &["content-type", "delimiter", "encoding-type", "marker", "max-keys", "prefix", "versionid"];

pub(crate) struct Screen;

#[async_trait::async_trait]
impl S3Access for Screen {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        if request.credentials().is_none() {
            return Err(s3_error!(AccessDenied, "The request is not signed."));
        }
        let (headers, operation) = (request.headers(), request.s3_op().name());
        check_signed(headers, request.uri())?;
        for (name, value) in headers {
            supported(name.as_str(), value.to_str().unwrap_or("?"))?;
        }
        for (name, value) in parameters(request.uri()) {
            supported(&name, &value)?;
            let is_known = MAY_BE_EMPTY.contains(&&*name) || name.starts_with("x-amz-");
            if DEFAULT_OPERATIONS.contains(&operation) && value.is_empty() && !is_known {
                return Err(s3_error!(NotImplemented, "?{name} is not supported."));
            }
            if name == "x-amz-expires"
                && value.parse().unwrap_or(u64::MAX) > MAX_PRESIGN_TIME.as_secs()
            {
                return Err(s3_error!(
                    AuthorizationQueryParametersError,
                    "A URL lasts a week at most."
                ));
            }
            // Some SDKs move a presigned copy's header here. Unheeded, it would put an empty object.
            if name == "x-amz-copy-source" && !headers.contains_key("x-amz-copy-source") {
                return Err(s3_error!(NotImplemented, "A copy's source must be in a header."));
            }
            if operation == "PutObject" && ["partnumber", "uploadid"].contains(&&*name) {
                return Err(s3_error!(InvalidArgument, "A part needs partNumber and uploadId."));
            }
        }
        Ok(())
    }
}

/// Checks one header, or what stands for one in a presigned URL or a form.
pub(crate) fn supported(name: &str, value: &str) -> S3Result<()> {
    let is_refused = UNSUPPORTED.iter().any(|prefix| name.starts_with(prefix))
        || LIMITED.iter().any(|(limited, allowed)| name == *limited && !allowed.contains(&value));
    if is_refused && !value.is_empty() {
        return Err(s3_error!(NotImplemented, "{name} is not supported, or not with this value."));
    }
    Ok(())
}

/// The query's parameters, with their names in lower case.
pub(crate) fn parameters(uri: &Uri) -> impl Iterator<Item = (String, Cow<'_, str>)> {
    uri.query().unwrap_or_default().split('&').filter(|pair| !pair.is_empty()).map(|pair| {
        let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
        let name = percent_decode_str(name).decode_utf8_lossy().to_ascii_lowercase();
        (name, percent_decode_str(value).decode_utf8_lossy())
    })
}

/// Two checks that `s3s` leaves out. Without the first, whoever had a presigned URL to write one
/// object could add `x-amz-copy-source`, and copy any other into it.
fn check_signed(headers: &HeaderMap, uri: &Uri) -> S3Result<()> {
    let authorization = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let in_header = authorization.and_then(|text| text.split_once("SignedHeaders="));
    let in_header = in_header.and_then(|(_, rest)| rest.split(',').next()).map(Cow::from);
    let in_query = parameters(uri).filter(|(name, _)| name == "x-amz-signedheaders");
    // A forged list must not stand in for the one that was verified, so all have to agree.
    for signed in in_header.into_iter().chain(in_query.map(|(_, names)| names)) {
        let must_be_signed =
            |name: &&str| name.starts_with("x-amz-") && *name != "x-amz-content-sha256";
        let mut names = headers.keys().map(http::HeaderName::as_str).filter(must_be_signed);
        if let Some(name) = names.find(|name| !signed.split(';').any(|it| it == *name)) {
            return Err(s3_error!(AccessDenied, "The header {name} is not signed."));
        }
    }
    if authorization.is_some_and(|text| text.starts_with("AWS ")) {
        let date = headers.get("x-amz-date").or(headers.get(DATE)).and_then(|it| it.to_str().ok());
        let date = date.and_then(|date| OffsetDateTime::parse(date, &Rfc2822).ok());
        let date = date.ok_or_else(|| s3_error!(AccessDenied, "The request has no valid date."))?;
        if (OffsetDateTime::now_utc() - date).abs() > Duration::minutes(15) {
            return Err(s3_error!(RequestTimeTooSkewed));
        }
    }
    Ok(())
}
