//! Accepts the signatures that real clients make, and `s3s` would refuse.
//!
//! It refuses a region that has a capital letter, and s3cmd's default is `US`. It takes a no-break or
//! an ideographic space for a plain one, as the SDKs for Go and Java do not. Such a signature
//! is verified here, and replaced by the one that `s3s` expects. `s3s` then verifies that one by its
//! own reading of the request, so a mistake here can only refuse.

use aws_lc_rs::constant_time;
use http::header::AUTHORIZATION;
use http::{HeaderMap, HeaderValue, Request};
use percent_encoding::{percent_decode_str, percent_encode};
use s3s::region::Region;
use s3s::{S3Error, S3Result, s3_error};

use crate::accounts::Accounts;
use crate::headers::{self, CONTENT, USER_PREFIX};
use crate::presign::REGION;
use crate::presign::{IN_PATH, IN_QUERY, signature};
use crate::query::{pairs, parameters};
use crate::user_metadata::from_latin_1;

/// The fields of version 4's `Authorization` header.
pub(crate) struct Authorization<'a> {
    access_key: &'a str,
    pub(crate) day: &'a str,
    pub(crate) region: &'a str,
    signed_headers: &'a str,
    pub(crate) signature: &'a str,
}

/// The `Authorization` that was replaced. The signatures of a body's chunks depend on it.
#[derive(Clone)]
pub(crate) struct Replaced(pub(crate) HeaderValue);

/// Why a signature may not match. The SDKs for Java sign any text, and send `?` for what Latin-1 lacks.
pub(crate) fn lost_text(headers: &HeaderMap) -> Option<S3Error> {
    let (name, _) = headers.iter().find(|(name, value)| {
        (name.as_str().starts_with(USER_PREFIX) || CONTENT.contains(name))
            && value.as_bytes().contains(&b'?')
    })?;
    Some(s3_error!(
        SignatureDoesNotMatch,
        "{name} has a ?, which some clients send in place of a character that they have signed, \
         if it is outside Latin-1. Encode such text, for example as =?UTF-8?B?BASE64?= (RFC 2047)."
    ))
}

/// Gives a request the headers that were signed, where its client has sent them in another way.
pub(crate) fn restore_headers<B>(request: &mut Request<B>) -> S3Result<()> {
    let query = Vec::from_iter(parameters(request.uri()));
    let listed = query.iter().find(|it| it.0 == "x-amz-signedheaders").map(|it| &*it.1);
    let headers = request.headers_mut();
    // The SDKs for Java and JavaScript sign UTF-8 and send Latin-1. The signature shows whether it was that.
    if headers.contains_key(AUTHORIZATION) || listed.is_some() {
        for (name, value) in headers.iter_mut().filter(|it| it.0.as_str().starts_with(USER_PREFIX))
        {
            if str::from_utf8(value.as_bytes()).is_err() {
                *value = headers::value(name.as_str(), &from_latin_1(value.as_bytes()))?;
            }
        }
    }
    // SDK 2 for JavaScript moves these into a URL's query, and still lists them as signed headers.
    let is_listed = |name: &str| listed.is_some_and(|list| list.split(';').any(|it| it == name));
    for (name, text) in query.iter().filter(|it| it.0.starts_with("x-amz-") && is_listed(&it.0)) {
        if let Ok(entry) = headers.try_entry(name) {
            entry.or_insert(headers::value(name, text)?);
        }
    }
    Ok(())
}

pub(crate) fn normalize<B>(request: &mut Request<B>, accounts: &Accounts) -> S3Result<()> {
    let text = |name: &str| request.headers().get(name).and_then(|it| it.to_str().ok());
    let Some(given) = text(AUTHORIZATION.as_str()).and_then(Authorization::parse) else {
        return Ok(());
    };
    let is_usual_region = Region::new(given.region.into()).is_ok();
    if is_usual_region && request.headers().values().all(|it| it.as_bytes().is_ascii()) {
        return Ok(());
    }
    let (Some(time), Some(payload)) = (text("x-amz-date"), text("x-amz-content-sha256")) else {
        return Ok(());
    };
    let Authorization { access_key, day, signed_headers, .. } = given;
    let account = accounts.get(access_key)?;
    let scope = |region| format!("{day}/{region}/s3/aws4_request");
    let sign = |region, is_space: fn(char) -> bool| {
        let canonical = canonical(request, (signed_headers, is_space), payload);
        signature(&account.key, time, &scope(region), &canonical)
    };
    let is_right = |is_space: fn(char) -> bool| {
        let expected = sign(given.region, is_space);
        constant_time::verify_slices_are_equal(expected.as_bytes(), given.signature.as_bytes())
            .is_ok()
    };
    if !is_right(|it| it.is_ascii_whitespace()) && !is_right(char::is_whitespace) {
        return is_usual_region.then_some(()).ok_or_else(|| s3_error!(SignatureDoesNotMatch));
    }
    let header = HeaderValue::try_from(format!(
        "AWS4-HMAC-SHA256 Credential={access_key}/{}, SignedHeaders={signed_headers}, Signature={}",
        scope(REGION),
        sign(REGION, char::is_whitespace),
    ));
    let header = header.map_err(|_| s3_error!(AuthorizationHeaderMalformed))?;
    if let Some(replaced) = request.headers_mut().insert(AUTHORIZATION, header) {
        request.extensions_mut().insert(Replaced(replaced));
    }
    Ok(())
}

impl<'a> Authorization<'a> {
    pub(crate) fn parse(header: &'a str) -> Option<Self> {
        let mut fields = header.strip_prefix("AWS4-HMAC-SHA256 ")?.split(',');
        let mut field = |name| fields.next()?.trim().strip_prefix(name);
        let mut scope = field("Credential=")?.split('/');
        Some(Self {
            access_key: scope.next()?,
            day: scope.next()?,
            region: scope.next()?,
            signed_headers: field("SignedHeaders=")?,
            signature: field("Signature=")?,
        })
    }
}

/// The text that stands for the request in a signature.
fn canonical<B>(
    request: &Request<B>,
    (signed_headers, is_space): (&str, fn(char) -> bool),
    payload: &str,
) -> String {
    let path: Vec<u8> = percent_decode_str(request.uri().path()).collect();
    let encode = |text: String| percent_encode(text.as_bytes(), IN_QUERY).to_string();
    let query = pairs(request.uri().query().unwrap_or_default());
    let mut query: Vec<_> = query.map(|(name, value)| (encode(name), encode(value))).collect();
    query.sort();
    let query: Vec<_> = query.iter().map(|(name, value)| format!("{name}={value}")).collect();
    let line = |name| {
        let values = request.headers().get_all(name).iter().map(|value| {
            String::from_utf8_lossy(value.as_bytes())
                .split(is_space)
                .filter(|word| !word.is_empty())
                .collect::<Vec<_>>()
                .join(" ")
        });
        format!("{name}:{}\n", values.collect::<Vec<_>>().join(","))
    };
    let (path, headers) = (percent_encode(&path, IN_PATH), signed_headers.split(';').map(line));
    let (method, query, headers) = (request.method(), query.join("&"), String::from_iter(headers));
    format!("{method}\n{path}\n{query}\n{headers}\n{signed_headers}\n{payload}")
}
