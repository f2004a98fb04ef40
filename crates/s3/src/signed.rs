//! Refuses a request that says more than was signed, or was not signed lately.
//!
//! `s3s` verifies what a signature covers, and ignores the rest. Without these checks, whoever had
//! leave to write one object could add `x-amz-copy-source`, and copy any other into it.

use std::collections::HashSet;

use base64_simd::STANDARD as BASE64;
use http::header::{AUTHORIZATION, DATE};
use http::{HeaderMap, HeaderName, Uri};
use s3s::{S3Result, s3_error};
use serde_json::Value;
use time::format_description::well_known::{Iso8601, Rfc3339};
use time::{Duration, OffsetDateTime};

use crate::form_head::Field;
use crate::headers::{self, MAX_HEADERS};
use crate::presign::MAX_PRESIGN_TIME;
use crate::query::parameters;

/// How far a client's clock may be from the front's.
pub(crate) const MAX_SKEW: Duration = Duration::minutes(15);

/// In version 4's header, the names of the signed headers follow this.
const LIST: &str = "SignedHeaders=";

/// Far more than any operation takes. Each one costs some memory while its request lasts.
const MAX_PARAMETERS: usize = 100;

/// Enough for a list whose prefix, delimiter and markers are all as long as a name can be.
const MAX_QUERY_BYTES: usize = 16 << 10;

/// Refuses, before anyone's signature is worked out, a request for which that would cost far more
/// than its size. The text that is signed has a header's value once for each time that it is listed.
pub(crate) fn check_cost(headers: &HeaderMap, uri: &Uri) -> S3Result<()> {
    let is_long = uri.query().is_some_and(|query| query.len() > MAX_QUERY_BYTES);
    if is_long || parameters(uri).nth(MAX_PARAMETERS).is_some() {
        return Err(s3_error!(InvalidArgument, "A query may have 100 parameters, and 16 KiB."));
    }
    let in_header = authorization(headers)?.and_then(signed_headers).map(str::to_owned);
    let in_query = parameters(uri).filter(|it| it.0 == "x-amz-signedheaders").map(|it| it.1);
    for list in in_query.chain(in_header) {
        let (list, mut seen) = (list.to_ascii_lowercase(), HashSet::new());
        if !list.split(';').all(|name| seen.insert(name) && seen.len() <= MAX_HEADERS) {
            let message = "SignedHeaders names a header twice, or names too many.";
            return Err(s3_error!(AuthorizationHeaderMalformed, "{message}"));
        }
    }
    Ok(())
}

pub(crate) fn check(headers: &HeaderMap, uri: &Uri, is_form: bool) -> S3Result<()> {
    let authorization = authorization(headers)?;
    if let Some(list) = authorization.and_then(signed_headers) {
        check_listed(headers, list)?;
    }
    let is_version_2 = authorization.is_some_and(|text| text.starts_with("AWS "));
    if authorization.is_some() {
        check_date(headers)?;
    }
    let query: Vec<_> = parameters(uri).collect();
    let is_covered = !(is_form || is_version_2 || query.iter().any(|it| it.0 == "signature"));
    // None of a form's headers is signed, so none can vouch for a parameter.
    let none = HeaderMap::new();
    check_query(if is_form { &none } else { headers }, &query, is_covered)
}

/// The header, if it cannot be read in two ways. `s3s` takes text that is not ASCII, passes over a
/// header that is not UTF-8 for the next, and lets a second list stand beside the one it verifies.
fn authorization(headers: &HeaderMap) -> S3Result<Option<&str>> {
    let mut values = headers.get_all(AUTHORIZATION).iter();
    match (values.next().map(|value| value.to_str()).transpose(), values.next()) {
        (Ok(text), None) if text.is_none_or(|it| it.matches(LIST).count() <= 1) => Ok(text),
        _ => Err(s3_error!(AuthorizationHeaderMalformed)),
    }
}

fn signed_headers(authorization: &str) -> Option<&str> {
    authorization.split_once(LIST)?.1.split(',').next()
}

fn check_listed(headers: &HeaderMap, signed: &str) -> S3Result<()> {
    let must_be_signed =
        |name: &&str| name.starts_with("x-amz-") && *name != "x-amz-content-sha256";
    let mut names = headers.keys().map(HeaderName::as_str).filter(must_be_signed);
    match names.find(|name| !signed.split(';').any(|it| it == *name)) {
        Some(name) => Err(s3_error!(AccessDenied, "The header {name} is not signed.")),
        None => Ok(()),
    }
}

/// When a request whose signature is in its headers says that it was signed.
pub(crate) fn date(headers: &HeaderMap) -> Option<OffsetDateTime> {
    let text = headers.get("x-amz-date").or(headers.get(DATE))?.to_str().ok()?;
    match headers.get(AUTHORIZATION)?.as_bytes().starts_with(b"AWS ") {
        true => headers::date(text).map(Into::into),
        false => version_4_date(text),
    }
}

/// When a presigned URL, or a form with these `fields`, ends, in Unix seconds.
pub(crate) fn expiry(uri: &Uri, fields: &[Field]) -> Option<u64> {
    let parameter = |wanted| parameters(uri).find(|it| it.0 == wanted).map(|it| it.1);
    let end = if let Some((_, policy)) = fields.iter().find(|it| it.0 == "policy") {
        let policy: Value = serde_json::from_slice(&BASE64.decode_to_vec(policy).ok()?).ok()?;
        OffsetDateTime::parse(policy["expiration"].as_str()?, &Rfc3339).ok()?.unix_timestamp()
    } else if parameter("signature").is_some() {
        parameter("expires")?.parse().ok()?
    } else {
        let start = version_4_date(&parameter("x-amz-date")?)?.unix_timestamp();
        start.checked_add(parameter("x-amz-expires")?.parse().ok()?)?
    };
    u64::try_from(end).ok()
}

fn check_date(headers: &HeaderMap) -> S3Result<()> {
    let date =
        date(headers).ok_or_else(|| s3_error!(AccessDenied, "The request has no valid date."))?;
    if (OffsetDateTime::now_utc() - date).abs() > MAX_SKEW {
        return Err(s3_error!(RequestTimeTooSkewed));
    }
    Ok(())
}

fn version_4_date(text: &str) -> Option<OffsetDateTime> {
    OffsetDateTime::parse(text, &Iso8601::PARSING).ok()
}

/// Only version 4 covers the whole query. Version 2 leaves out even a sub-resource that is repeated.
fn check_query(headers: &HeaderMap, query: &[(String, String)], is_covered: bool) -> S3Result<()> {
    let mut seen = HashSet::new();
    for (name, value) in query {
        if !seen.insert(name) {
            return Err(s3_error!(InvalidArgument, "?{name} is given twice."));
        }
        let latest = OffsetDateTime::now_utc() + MAX_SKEW;
        match name.as_str() {
            "x-amz-signedheaders" => check_listed(headers, value)?,
            "x-amz-date" if version_4_date(value).is_none_or(|date| date > latest) => {
                return Err(s3_error!(RequestTimeTooSkewed));
            }
            "x-amz-expires" if value.parse().unwrap_or(u64::MAX) > MAX_PRESIGN_TIME.as_secs() => {
                let message = "A URL lasts a week at most.";
                return Err(s3_error!(AuthorizationQueryParametersError, "{message}"));
            }
            // Version 2 is older than this sub-resource, which would turn a put into a lock.
            "retention" if !is_covered => {
                return Err(s3_error!(AccessDenied, "?retention takes a signature of version 4."));
            }
            _ if name.starts_with("x-amz-meta-") && !is_covered && !headers.contains_key(name) => {
                return Err(s3_error!(AccessDenied, "?{name} is not signed."));
            }
            _ => {}
        }
    }
    Ok(())
}
