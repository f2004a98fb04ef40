//! S3's headers, as an object's metadata and back.
//!
//! `x-amz-meta-NAME` is the attribute `NAME`, so other clients see it as it is. A content header is
//! the attribute `http:` and its name, which no header could be mistaken for.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use http::header::{CONTENT_ENCODING, CONTENT_TYPE, ETAG, EXPIRES, LAST_MODIFIED};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Uri};
use keelhaul_client::{Metadata, ObjectInfo};
use s3s::dto::{self, GetObjectOutput, Timestamp};
use s3s::{S3Request, S3Result, s3_error};

use crate::headers::{self, CONTENT, USER_PREFIX, http_date};
use crate::query::{pairs, parameters};
use crate::tags::{self, Tags};
use crate::{etag, user_metadata};

const HEADER_PREFIX: &str = "http:";

/// S3's limit on the names and values of user metadata, together.
const MAX_USER_BYTES: usize = 2048;

/// The metadata in a request that makes an object. `user` is that of a form's fields.
pub(crate) fn metadata_in<T>(
    request: &S3Request<T>,
    user: &Option<dto::Metadata>,
) -> S3Result<Metadata> {
    let tags = Tags::from_headers(&request.headers)?;
    // Some SDKs move these into the query of a presigned URL.
    let in_query = parameters(&request.uri)
        .filter_map(|(name, value)| Some((name.strip_prefix(USER_PREFIX)?.to_owned(), value)));
    let mut attributes: BTreeMap<_, _> = in_query
        .chain(user_metadata::in_headers(&request.headers)?)
        .chain(user.clone().unwrap_or_default())
        .collect();
    if attributes.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>()
        > MAX_USER_BYTES
    {
        return Err(s3_error!(MetadataTooLarge, "User metadata may not exceed 2 KB."));
    }
    let content = |name: &HeaderName| {
        content_in_query(request, name).or_else(|| headers::text(&request.headers, name))
    };
    for name in CONTENT.iter().filter(|it| **it != CONTENT_TYPE) {
        let text = content(name).map(|text| stored(name, text));
        let text = text.filter(|text| !text.is_empty());
        attributes.extend(text.map(|text| (format!("{HEADER_PREFIX}{name}"), text)));
    }
    let content_type = content(&CONTENT_TYPE).unwrap_or_default();
    Ok(tags.stored_in(Metadata { content_type, attributes: attributes.into_iter().collect() }))
}

/// A content header that the maker of a URL has put in its query. It outranks the sender's own, which
/// may be only a default.
fn content_in_query<T>(request: &S3Request<T>, name: &HeaderName) -> Option<String> {
    let find = |name: &str| parameters(&request.uri).find(|it| it.0 == name).map(|it| it.1);
    // No other signature covers these, and to version 2 `Expires` is the end of the URL itself.
    find("x-amz-signature")
        .filter(|_| request.method == Method::PUT || find("uploads").is_some())?;
    find(name.as_str())
}

/// What is kept of a content header.
fn stored(name: &HeaderName, text: String) -> String {
    if name == CONTENT_ENCODING {
        // This one says how the body travelled, and not what it is.
        let codings = text.split(',').filter(|it| !it.trim().eq_ignore_ascii_case("aws-chunked"));
        codings.collect::<Vec<_>>().join(",").trim().to_owned()
    } else if name == EXPIRES {
        // To a cache, what is no date, such as `0`, has expired (RFC 9111, 5.3).
        headers::date(&text).map_or(text, |date| http_date(&date))
    } else {
        text
    }
}

/// The content headers that the query of a read asks for, in place of the object's own.
pub(crate) fn overrides(uri: &Uri) -> S3Result<HeaderMap> {
    let mut overrides = HeaderMap::new();
    for (parameter, text) in pairs(uri.query().unwrap_or_default()) {
        let wanted = parameter.strip_prefix("response-");
        if let Some(name) = CONTENT.iter().find(|it| Some(it.as_str()) == wanted) {
            overrides.insert(name, headers::value(&parameter, &text)?);
        }
    }
    Ok(overrides)
}

/// The headers that describe `object`, and those fields that `s3s` is to write. Its writer may have
/// stored what no header can carry.
pub(crate) fn describe(object: &ObjectInfo) -> (HeaderMap, GetObjectOutput) {
    let Metadata { content_type, attributes } = object.metadata.clone().unwrap_or_default();
    let mut attributes: BTreeMap<_, _> = attributes.to_map();
    attributes.insert(format!("{HEADER_PREFIX}{CONTENT_TYPE}"), content_type);
    let content = CONTENT.map(|name| (attributes.remove(&format!("{HEADER_PREFIX}{name}")), name));
    let tag_count = Tags::of(object.metadata.as_ref()).into_set().len();
    let others = [
        (Some(format!("\"{}\"", etag::of(object).value())), ETAG),
        (Some(http_date(&timestamp(object.modified_ms))), LAST_MODIFIED),
        ((tag_count > 0).then(|| tag_count.to_string()), s3s::header::X_AMZ_TAGGING_COUNT),
    ];
    let fitting = content.into_iter().chain(others).filter_map(|(text, name)| {
        let value = headers::value(name.as_str(), &text?).ok().filter(|it| !it.is_empty())?;
        Some((name, value))
    });
    let mut headers: HeaderMap = fitting.collect();
    headers.entry(CONTENT_TYPE).or_insert(HeaderValue::from_static("binary/octet-stream"));

    attributes.remove(tags::ATTRIBUTE);
    let count = attributes.len();
    attributes.retain(|name, _| HeaderName::try_from(name).is_ok());
    let output = GetObjectOutput {
        accept_ranges: Some("bytes".into()),
        missing_meta: Some((count - attributes.len()) as i32).filter(|missing| *missing > 0),
        metadata: Some(attributes.into_iter().collect()),
        ..GetObjectOutput::default()
    };
    (headers, output)
}

/// In whole seconds, as S3 has it. `aws s3 sync` compares lists' times with those of headers.
pub(crate) fn timestamp(unix_ms: u64) -> Timestamp {
    const END_OF_9999: u64 = 253_402_300_799;
    (SystemTime::UNIX_EPOCH + Duration::from_secs((unix_ms / 1000).min(END_OF_9999))).into()
}
