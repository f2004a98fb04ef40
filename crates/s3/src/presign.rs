//! URLs that carry their own signature, for programs such as ffmpeg that know only HTTP.

use std::time::{Duration, SystemTime};

use aws_lc_rs::{digest, hmac};
use http::Uri;
use keelhaul_client::MultipartId;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode as encode};
use time::OffsetDateTime;

use crate::keys::{AccessKey, hex};
use crate::setup_error::Error;

/// The region that the front says it is in. Requests may be signed for any.
pub(crate) const REGION: &str = "us-east-1";

/// The longest that a presigned URL can work: a week, as in S3.
pub const MAX_PRESIGN_TIME: Duration = Duration::from_secs(7 * 86_400);

pub(crate) const IN_QUERY: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
pub(crate) const IN_PATH: &AsciiSet = &IN_QUERY.remove(b'/');

/// A URL with which anyone can do `method` to `path` (`BUCKET/NAME`) at the front `endpoint`, from
/// `start` and for `lifetime`.
pub fn presign(
    endpoint: &str,
    key: &AccessKey,
    (method, path): (&str, &str),
    (start, lifetime): (SystemTime, Duration),
) -> Result<String, Error> {
    presign_with(endpoint, key, (method, path, ""), (start, lifetime))
}

/// The same, for the PUT of one part of an upload.
pub fn presign_part(
    endpoint: &str,
    key: &AccessKey,
    path: &str,
    (upload, number): (MultipartId, u32),
    validity: (SystemTime, Duration),
) -> Result<String, Error> {
    let part = format!("&partNumber={number}&uploadId={upload}");
    presign_with(endpoint, key, ("PUT", path, &part), validity)
}

/// Beside `versionId`, it has that version read for the cluster's grace time after it is replaced or deleted.
pub(crate) const WITH_GRACE: &str = "x-keelhaul-grace";

/// The same, for one version of an object. The URL gives that version or an error, whatever is put meanwhile.
pub fn presign_version(
    endpoint: &str,
    key: &AccessKey,
    (method, path): (&str, &str),
    version: u64,
    validity: (SystemTime, Duration),
) -> Result<String, Error> {
    if version == 0 || !["GET", "HEAD"].contains(&method) {
        return Err(Error::Config(
            "a URL for a version is for GET or HEAD, and versions begin at 1".into(),
        ));
    }
    presign_with(
        endpoint,
        key,
        (method, path, &format!("&versionId={version}&{WITH_GRACE}=1")),
        validity,
    )
}

/// `more` ends the query, whose parameters must be in byte order.
fn presign_with(
    endpoint: &str,
    key: &AccessKey,
    (method, path, more): (&str, &str, &str),
    (start, lifetime): (SystemTime, Duration),
) -> Result<String, Error> {
    check_lifetime(lifetime)?;
    let (scheme, host) = origin(endpoint)?;
    let start = OffsetDateTime::from(start);
    let day = format!("{:04}{:02}{:02}", start.year(), u8::from(start.month()), start.day());
    let time = format!("{day}T{:02}{:02}{:02}Z", start.hour(), start.minute(), start.second());
    let scope = format!("{day}/{REGION}/s3/aws4_request");

    let path = encode(path, IN_PATH);
    let query = format!(
        "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential={}&X-Amz-Date={time}\
         &X-Amz-Expires={}&X-Amz-SignedHeaders=host{more}",
        encode(&format!("{}/{scope}", key.access_key), IN_QUERY),
        lifetime.as_secs(),
    );
    let request = format!("{method}\n/{path}\n{query}\nhost:{host}\n\nhost\nUNSIGNED-PAYLOAD");
    let signature = signature(key, &time, &scope, &request);
    Ok(format!("{scheme}://{host}/{path}?{query}&X-Amz-Signature={signature}"))
}

/// Version 4's signature of a request in its canonical form.
pub(crate) fn signature(key: &AccessKey, time: &str, scope: &str, request: &str) -> String {
    let hash = hex(digest::digest(&digest::SHA256, request.as_bytes()).as_ref());
    sign(key, scope, &format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{hash}"))
}

/// Version 4's signature of any statement.
pub(crate) fn sign(key: &AccessKey, scope: &str, statement: &str) -> String {
    let mut signature = format!("AWS4{}", key.secret_key).into_bytes();
    for text in scope.split('/').chain([statement]) {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &signature);
        signature = hmac::sign(&key, text.as_bytes()).as_ref().to_vec();
    }
    hex(&signature)
}

pub(crate) fn check_lifetime(lifetime: Duration) -> Result<(), Error> {
    if (Duration::from_secs(1)..=MAX_PRESIGN_TIME).contains(&lifetime) {
        return Ok(());
    }
    Err(Error::Config("a presigned URL works for between a second and a week".into()))
}

/// The scheme, and the `Host` header that a client will send.
pub(crate) fn origin(endpoint: &str) -> Result<(String, String), Error> {
    let parse = || {
        let uri = endpoint.parse::<Uri>().ok().filter(|uri| uri.path() == "/")?;
        let (scheme, host) = (uri.scheme_str()?, uri.authority()?.as_str());
        let usual_port = match scheme {
            "http" => ":80",
            "https" => ":443",
            _ => return None,
        };
        let check = keelhaul_model::address::check;
        check(host).or_else(|_| check(&format!("{host}{usual_port}"))).ok()?;
        Some((scheme.to_owned(), host.strip_suffix(usual_port).unwrap_or(host).to_owned()))
    };
    parse().ok_or_else(|| Error::Config(format!("`{endpoint}` is not like http://HOST:PORT")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signs_the_example_in_amazons_documentation() {
        let key = AccessKey {
            access_key: "AKIAIOSFODNN7EXAMPLE".into(),
            secret_key: "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY".into(),
            token: None,
        };
        let may_24_2013 = SystemTime::UNIX_EPOCH + Duration::from_secs(1_369_353_600);
        let (host, day) = ("https://examplebucket.s3.amazonaws.com:443", Duration::from_hours(24));
        let url = presign(host, &key, ("GET", "test.txt"), (may_24_2013, day)).unwrap();
        assert!(url.ends_with("=aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404"));
    }
}
