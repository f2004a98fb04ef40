//! Accepts a signature that was made for any region.
//!
//! `s3s` refuses a region that has a capital letter, and s3cmd's default is `US`. Such a signature
//! is verified here, and replaced by one of the same text for the front's own region. `s3s` then
//! verifies that one by its own reading of the request, so a mistake here can only refuse.

use aws_lc_rs::constant_time;
use http::header::AUTHORIZATION;
use http::{HeaderValue, Request};
use percent_encoding::{percent_decode_str, percent_encode};
use s3s::region::Region;
use s3s::{S3Result, s3_error};

use crate::accounts::Accounts;
use crate::presign::REGION;
use crate::presign::{IN_PATH, IN_QUERY, signature};
use crate::query::pairs;

/// The fields of version 4's `Authorization` header.
pub(crate) struct Authorization<'a> {
    access_key: &'a str,
    pub(crate) day: &'a str,
    pub(crate) region: &'a str,
    signed_headers: &'a str,
    pub(crate) signature: &'a str,
}

pub(crate) fn normalize<B>(request: &mut Request<B>, accounts: &Accounts) -> S3Result<()> {
    let text = |name: &str| request.headers().get(name).and_then(|it| it.to_str().ok());
    let given = text(AUTHORIZATION.as_str()).and_then(Authorization::parse);
    let Some(given) = given.filter(|it| Region::new(it.region.into()).is_err()) else {
        return Ok(());
    };
    let (Some(time), Some(payload)) = (text("x-amz-date"), text("x-amz-content-sha256")) else {
        return Ok(());
    };
    // Each chunk's signature depends on the first, and on the region.
    if payload.starts_with("STREAMING-AWS4") {
        return Ok(());
    }
    let Authorization { access_key, day, signed_headers, .. } = given;
    let (account, canonical) =
        (accounts.get(access_key)?, canonical(request, signed_headers, payload));
    let scope = |region| format!("{day}/{region}/s3/aws4_request");
    let sign = |region| signature(&account.key, time, &scope(region), &canonical);
    constant_time::verify_slices_are_equal(
        sign(given.region).as_bytes(),
        given.signature.as_bytes(),
    )
    .map_err(|_| s3_error!(SignatureDoesNotMatch))?;
    let header = HeaderValue::try_from(format!(
        "AWS4-HMAC-SHA256 Credential={access_key}/{}, SignedHeaders={signed_headers}, Signature={}",
        scope(REGION),
        sign(REGION),
    ));
    let header = header.map_err(|_| s3_error!(AuthorizationHeaderMalformed))?;
    request.headers_mut().insert(AUTHORIZATION, header);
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
fn canonical<B>(request: &Request<B>, signed_headers: &str, payload: &str) -> String {
    let path: Vec<u8> = percent_decode_str(request.uri().path()).collect();
    let encode = |text: String| percent_encode(text.as_bytes(), IN_QUERY).to_string();
    let query = pairs(request.uri().query().unwrap_or_default());
    let mut query: Vec<_> = query.map(|(name, value)| (encode(name), encode(value))).collect();
    query.sort();
    let query: Vec<_> = query.iter().map(|(name, value)| format!("{name}={value}")).collect();
    let line = |name| {
        let values = request.headers().get_all(name).iter().map(|value| {
            String::from_utf8_lossy(value.as_bytes())
                .split_whitespace()
                .collect::<Vec<_>>()
                .join(" ")
        });
        format!("{name}:{}\n", values.collect::<Vec<_>>().join(","))
    };
    let (path, headers) = (percent_encode(&path, IN_PATH), signed_headers.split(';').map(line));
    let (method, query, headers) = (request.method(), query.join("&"), String::from_iter(headers));
    format!("{method}\n{path}\n{query}\n{headers}\n{signed_headers}\n{payload}")
}
