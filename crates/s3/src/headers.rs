//! The values of headers, as RFC 9110 has them: lines that make one list, text and dates.

use http::header::{
    AsHeaderName, CACHE_CONTROL, CONTENT_DISPOSITION, CONTENT_ENCODING, CONTENT_LANGUAGE,
    CONTENT_TYPE, EXPIRES, HOST,
};
use http::{HeaderMap, HeaderName, HeaderValue, Method};
use s3s::dto::{CopySource, Timestamp, TimestampFormat};
use s3s::{S3Result, s3_error};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc2822;

/// A request may have this many. hyper's default of 100 is less than 2 KB of user metadata can take.
pub(crate) const MAX_HEADERS: usize = 256;

pub(crate) const COPY_SOURCE: HeaderName = HeaderName::from_static("x-amz-copy-source");
pub(crate) const TAGGING: HeaderName = HeaderName::from_static("x-amz-tagging");
pub(crate) const USER_PREFIX: &str = "x-amz-meta-";

/// The headers that are stored with an object, and sent with its bytes.
pub(crate) const CONTENT: [HeaderName; 6] =
    [CACHE_CONTROL, CONTENT_DISPOSITION, CONTENT_ENCODING, CONTENT_LANGUAGE, CONTENT_TYPE, EXPIRES];

/// Those of the headers which the front reads for itself that are not lists.
const SINGLE: [HeaderName; 6] =
    [CONTENT_DISPOSITION, CONTENT_TYPE, COPY_SOURCE, EXPIRES, HOST, TAGGING];

/// `s3s` would read these as far as their digits go.
const NUMBERS: &[&str] = &[
    "x-amz-decoded-content-length",
    "x-amz-if-match-size",
    "x-amz-max-parts",
    "x-amz-mp-object-size",
    "x-amz-part-number-marker",
];

/// Refuses a header that counts, if it could be read in two ways. This comes before the signature,
/// from which `s3s` would leave out a value that is not UTF-8, and in version 2 one that is repeated.
pub(crate) fn check(method: &Method, headers: &HeaderMap) -> S3Result<()> {
    let stores = [Method::POST, Method::PUT].contains(method);
    let counts = |name: &HeaderName| {
        name == HOST || name.as_str().starts_with("x-amz-") || stores && CONTENT.contains(name)
    };
    for (name, value) in headers.iter().filter(|(name, _)| counts(name)) {
        let problem = match str::from_utf8(value.as_bytes()) {
            Err(_) => "is not UTF-8",
            _ if SINGLE.contains(name) && headers.get_all(name).iter().nth(1).is_some() => {
                "is given twice"
            }
            Ok(text) if NUMBERS.contains(&name.as_str()) && !is_digits(text) => "is not a number",
            Ok(_) => continue,
        };
        return Err(s3_error!(InvalidArgument, "{name} {problem}."));
    }
    Ok(())
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// All the lines of a header as one (5.3), unless that is empty.
pub(crate) fn text(headers: &HeaderMap, name: impl AsHeaderName) -> Option<String> {
    let lines = headers.get_all(name).into_iter().filter(|line| !line.is_empty());
    let lines: Vec<_> = lines.map(|line| String::from_utf8_lossy(line.as_bytes())).collect();
    Some(lines.join(",")).filter(|text| !text.is_empty())
}

pub(crate) fn copy_source(headers: &HeaderMap) -> Option<CopySource> {
    // To S3, a `+` here is a space. `s3s` has left it as it is, and has made `%2B` the same.
    CopySource::parse(&text(headers, COPY_SOURCE)?.replace('+', "%20")).ok()
}

/// Text from elsewhere, as the value of the header `name`.
pub(crate) fn value(name: &str, text: &str) -> S3Result<HeaderValue> {
    HeaderValue::from_bytes(text.as_bytes())
        .map_err(|_| s3_error!(InvalidArgument, "{name} has a control character."))
}

/// Reads a date in any of HTTP's three formats, or in that of mail (5.6.7).
pub(crate) fn date(text: &str) -> Option<Timestamp> {
    // Unlike `httpdate`, this takes a year before 1970, such as that of Go's zero time.
    let usual = Timestamp::parse(TimestampFormat::HttpDate, text).ok();
    let older = || httpdate::parse_http_date(text).ok().map(Timestamp::from);
    let of_mail = || {
        let date = OffsetDateTime::parse(&text.replace(" UTC", " GMT"), &Rfc2822).ok()?;
        date.checked_to_offset(time::UtcOffset::UTC).map(Timestamp::from)
    };
    usual.or_else(older).or_else(of_mail)
}

/// A date in the one format that HTTP lets a server send.
pub(crate) fn http_date(time: &Timestamp) -> String {
    let mut text = Vec::new();
    _ = time.format(TimestampFormat::HttpDate, &mut text);
    String::from_utf8(text).unwrap_or_default()
}
