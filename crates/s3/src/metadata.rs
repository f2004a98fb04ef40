//! S3's headers, as an object's metadata and back.
//!
//! `x-amz-meta-NAME` is the attribute `NAME`, so other clients see it as it is. A content header is
//! the attribute `http:` and its name, which no header could be mistaken for.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use http::{HeaderName, HeaderValue, Uri};
use keelhaul_client::{Metadata, ObjectInfo};
use s3s::dto::{self, GetObjectOutput, Timestamp, TimestampFormat};
use s3s::{S3Result, s3_error};

use crate::etag;
use crate::query::parameters;
use crate::tags::{self, Tags};

const HEADER_PREFIX: &str = "http:";

/// S3's limit on the names and values of user metadata, together.
const MAX_USER_BYTES: usize = 2048;

/// The metadata in any of the `s3s` requests that make an object.
macro_rules! metadata_in {
    ($request:expr) => {{
        let input = &$request.input;
        let headers = [
            ("cache-control", input.cache_control.clone()),
            ("content-disposition", input.content_disposition.clone()),
            ("content-encoding", input.content_encoding.as_deref().map($crate::metadata::encoding)),
            ("content-language", input.content_language.clone()),
            ("expires", input.expires.as_ref().map($crate::metadata::http_date)),
        ];
        let tags = $crate::tags::Tags::from_header(input.tagging.as_deref())?;
        $crate::metadata::gather(&input.content_type, headers, &input.metadata, &$request.uri)
            .map(|metadata| tags.stored_in(metadata))
    }};
}
pub(crate) use metadata_in;

pub(crate) fn gather(
    content_type: &Option<String>,
    headers: [(&str, Option<String>); 5],
    user: &Option<dto::Metadata>,
    uri: &Uri,
) -> S3Result<Metadata> {
    // Some SDKs move these into the query of a presigned URL.
    let in_query = parameters(uri)
        .filter_map(|(name, value)| Some((name.strip_prefix("x-amz-meta-")?.to_owned(), value)));
    let mut attributes: BTreeMap<_, _> = in_query.chain(user.clone().unwrap_or_default()).collect();
    if attributes.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>()
        > MAX_USER_BYTES
    {
        return Err(s3_error!(MetadataTooLarge, "User metadata may not exceed 2 KB."));
    }
    for (name, value) in headers {
        let value = value.filter(|value| !value.is_empty());
        attributes.extend(value.map(|value| (format!("{HEADER_PREFIX}{name}"), value)));
    }
    let attributes = attributes.into_iter().collect();
    Ok(Metadata { content_type: content_type.clone().unwrap_or_default(), attributes })
}

/// `aws-chunked` says how the body travelled, and not what it is.
pub(crate) fn encoding(header: &str) -> String {
    let codings = header.split(',').filter(|coding| coding.trim() != "aws-chunked");
    codings.collect::<Vec<_>>().join(",").trim().to_owned()
}

pub(crate) fn http_date(time: &Timestamp) -> String {
    let mut text = Vec::new();
    _ = time.format(TimestampFormat::HttpDate, &mut text);
    String::from_utf8(text).unwrap_or_default()
}

/// The headers that describe `object`. Its writer may have stored what no header can carry.
pub(crate) fn describe(object: &ObjectInfo) -> GetObjectOutput {
    let Metadata { content_type, attributes } = object.metadata.clone().unwrap_or_default();
    let mut attributes: BTreeMap<_, _> = attributes.to_map();
    let fits = |value: &String| !value.is_empty() && HeaderValue::from_str(value).is_ok();
    let mut header = |name| attributes.remove(&format!("{HEADER_PREFIX}{name}")).filter(fits);
    let mut output = GetObjectOutput {
        accept_ranges: Some("bytes".into()),
        cache_control: header("cache-control"),
        content_disposition: header("content-disposition"),
        content_encoding: header("content-encoding"),
        content_language: header("content-language"),
        content_type: Some(content_type).filter(fits).or(Some("binary/octet-stream".into())),
        expires: header("expires")
            .and_then(|it| Timestamp::parse(TimestampFormat::HttpDate, &it).ok()),
        e_tag: Some(etag::of(object)),
        last_modified: Some(timestamp(object.modified_ms)),
        ..GetObjectOutput::default()
    };
    let tag_count = Tags::of(object.metadata.as_ref()).into_set().len() as i32;
    output.tag_count = Some(tag_count).filter(|count| *count > 0);
    attributes.remove(tags::ATTRIBUTE);
    let count = attributes.len();
    attributes.retain(|name, _| HeaderName::try_from(name).is_ok());
    output.missing_meta = Some((count - attributes.len()) as i32).filter(|missing| *missing > 0);
    output.metadata = Some(attributes.into_iter().collect());
    output
}

/// In whole seconds, as S3 has it. `aws s3 sync` compares lists' times with those of headers.
pub(crate) fn timestamp(unix_ms: u64) -> Timestamp {
    const END_OF_9999: u64 = 253_402_300_799;
    (SystemTime::UNIX_EPOCH + Duration::from_secs((unix_ms / 1000).min(END_OF_9999))).into()
}
