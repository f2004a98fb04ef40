//! Refuses an XML body that `s3s` would read as saying something else.
//!
//! `s3s` checks no digest of such a body, and passes over text that it does not expect. A lifecycle
//! rule whose prefix is lost in that way would delete everything in its bucket.

use std::sync::Arc;

use futures::stream;
use http::{Method, Request};
use http_body_util::StreamBody;
use hyper::body::Frame;
use quick_xml::Reader;
use quick_xml::events::Event;
use s3s::{Body, S3Result, s3_error};

use crate::body;
use crate::body_limit::BodyLimit;
use crate::unsupported::parameters;

/// Enough for a completion of 10,000 parts, with checksums.
pub(crate) const MAX_XML_BYTES: usize = 4 << 20;

/// The methods and sub-resources of the requests that are checked.
const CHECKED: [(Method, &str); 4] = [
    (Method::POST, "delete"),
    (Method::PUT, "cors"),
    (Method::PUT, "lifecycle"),
    (Method::PUT, "tagging"),
];

/// The body is read when `s3s` asks for it, which is after it has checked the signature.
pub(crate) fn checked(request: Request<Body>, limit: Arc<BodyLimit>) -> Request<Body> {
    let is_checked = |name: &str| CHECKED.contains(&(request.method().clone(), name));
    if !parameters(request.uri()).any(|(name, _)| is_checked(&name)) {
        return request;
    }
    let headers = request.headers().clone();
    let read = async move |mut document: Body| {
        let xml = document.store_all_limited(MAX_XML_BYTES).await;
        let xml = xml.map_err(|_| s3_error!(MalformedXML, "The XML is too long, or cut short."))?;
        body::check_whole(&headers, &xml)?;
        check_text(&xml).map(|()| Frame::data(xml))
    };
    request.map(|document| {
        let checked = async move { read(document).await.map_err(|error| limit.refuse(error)) };
        Body::http_body_unsync(StreamBody::new(stream::once(checked)))
    })
}

fn check_text(xml: &[u8]) -> S3Result<()> {
    let (mut reader, mut has_opened_filter) = (Reader::from_reader(xml), false);
    loop {
        match reader.read_event().map_err(|error| s3_error!(MalformedXML, "{error}"))? {
            Event::CData(_) => return Err(s3_error!(NotImplemented, "CDATA is not supported.")),
            Event::Text(text) if has_opened_filter && !text.trim_ascii().is_empty() => {
                return Err(s3_error!(MalformedXML, "A Filter's prefix must be in a Prefix."));
            }
            Event::Start(element) => has_opened_filter = element.name().as_ref() == b"Filter",
            Event::End(_) => has_opened_filter = false,
            Event::Eof => return Ok(()),
            _ => {}
        }
    }
}
