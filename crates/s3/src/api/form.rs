//! A browser's upload: a put whose headers are the fields of a form.

use std::collections::HashSet;

use http::header::{IF_MATCH, IF_NONE_MATCH, LOCATION};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use percent_encoding::utf8_percent_encode;
use s3s::dto::{ETagCondition, PostResponse, PutObjectInput};
use s3s::header::{CONTENT_MD5, X_AMZ_ACL};
use s3s::{HttpResponse, S3Request, S3Result, s3_error};

use crate::domain::url_of;
use crate::headers::{self, CONTENT, TAGGING, http_date};
use crate::intake::Intake;
use crate::presign::IN_PATH;
use crate::settings::to_xml;
use crate::unsupported::{is_binding, is_checksum, supported};

/// The object that a form has made.
#[derive(Clone)]
pub(crate) struct Posted {
    url: String,
    bucket: String,
    name: String,
    pub(super) etag: String,
}

impl Posted {
    /// Gives the answer the object's URL. `s3s` has a path for it that is not even encoded.
    pub(crate) fn locate(self, answer: &mut HttpResponse) {
        let Self { url, bucket, name, etag } = &self;
        if answer.status() == StatusCode::CREATED {
            let document = PostResponse { location: url, bucket, key: name, etag };
            *answer.body_mut() = to_xml(&document).into();
        }
        // A redirect has a location of its own.
        if answer.status().is_success() {
            answer.headers_mut().extend(HeaderValue::from_str(url).map(|url| (LOCATION, url)));
        }
    }
}

/// Makes `request` the put that its form stands for.
pub(super) fn admit(request: &mut S3Request<PutObjectInput>) -> S3Result<Posted> {
    let (bucket_url, input) = (url_of(request), &mut request.input);
    let (intake, mut seen) = (Intake::of(&request.extensions)?, HashSet::new());
    for (name, value) in intake.fields() {
        check_field(name, value)?;
        if name == "acl" {
            supported("x-amz-acl", value)?;
            if input.acl.get_or_insert(value.to_owned().into()).as_str() != value {
                return Err(s3_error!(InvalidArgument, "acl and x-amz-acl differ."));
            }
        }
        // `s3s` would heed only the last.
        if !name.starts_with("x-ignore-") && !seen.insert(name) {
            return Err(s3_error!(InvalidArgument, "The field {name} is given twice."));
        }
    }
    // `s3s` does not pass the file's name on, so every upload would replace the one before.
    if input.key.contains("${filename}") {
        return Err(s3_error!(NotImplemented, "${{filename}} is not supported."));
    }
    // `s3s` gives an empty file no length.
    input.content_length.get_or_insert(0);
    // The request's own headers are about the whole form.
    request.headers = headers_of(input)?;
    let path = utf8_percent_encode(&input.key, IN_PATH);
    let url = format!("{}/{path}", bucket_url.trim_end_matches('/'));
    Ok(Posted { url, bucket: input.bucket.clone(), name: input.key.clone(), etag: String::new() })
}

/// Those of a form's fields that a put reads from its headers.
fn headers_of(input: &PutObjectInput) -> S3Result<HeaderMap> {
    // In the order of their names.
    let content = [
        input.cache_control.clone(),
        input.content_disposition.clone(),
        input.content_encoding.clone(),
        input.content_language.clone(),
        input.content_type.clone(),
        input.expires.as_ref().map(http_date),
    ];
    let condition = |it: &Option<ETagCondition>| {
        Some(it.as_ref()?.to_http_header().ok()?.to_str().ok()?.to_owned())
    };
    let others = [
        (CONTENT_MD5, input.content_md5.clone()),
        (IF_MATCH, condition(&input.if_match)),
        (IF_NONE_MATCH, condition(&input.if_none_match)),
        (TAGGING, input.tagging.clone()),
        (X_AMZ_ACL, input.acl.as_ref().map(|it| it.as_str().to_owned())),
    ];
    let given = CONTENT.into_iter().zip(content).chain(others);
    let header = |(name, text): (HeaderName, Option<String>)| {
        Some(headers::value(name.as_str(), &text?).map(|value| (name, value)))
    };
    given.filter_map(header).collect()
}

/// Fields are not headers, so they have not been checked yet.
fn check_field(name: &str, value: &str) -> S3Result<()> {
    let is_heeded = ["content-md5", "if-match", "if-none-match"].contains(&name)
        || is_checksum(name)
        // The checksum's own field says this too.
        || name == "x-amz-checksum-algorithm";
    if name == "tagging" || is_binding(name) && !is_heeded {
        return Err(s3_error!(NotImplemented, "A form does not take {name}."));
    }
    // A policy tests only its beginning, and a browser goes by the last type of a list.
    if name == "content-type" && value.split(',').skip(1).any(|it| it.contains('/')) {
        return Err(s3_error!(InvalidArgument, "A form's Content-Type may name only one type."));
    }
    supported(name, value)
}
