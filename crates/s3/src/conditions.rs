//! Conditional requests.

use http::header::{ETAG, LAST_MODIFIED};
use http::{HeaderMap, HeaderValue};
use keelhaul_client::{Condition, ObjectInfo};
use s3s::dto::{ETagCondition, Timestamp, TimestampFormat};
use s3s::{S3Error, S3Result, s3_error};
use time::OffsetDateTime;

use crate::error::condition_failed;
use crate::etag;
use crate::metadata::timestamp;

/// The conditions of a read, or of a copy's source. They are tested on the version that was read.
pub(crate) struct Preconditions {
    pub(crate) if_match: Option<ETagCondition>,
    pub(crate) if_none_match: Option<ETagCondition>,
    pub(crate) if_modified_since: Option<Timestamp>,
    pub(crate) if_unmodified_since: Option<Timestamp>,
}

impl Preconditions {
    pub(crate) fn are_given(&self) -> bool {
        let dates = self.if_modified_since.is_some() || self.if_unmodified_since.is_some();
        dates || self.if_match.is_some() || self.if_none_match.is_some()
    }

    /// Fails with 412 or with 304, in the order of RFC 9110: an ETag outranks its date.
    pub(crate) fn check(&self, object: &ObjectInfo) -> S3Result<()> {
        let own = etag::of(object);
        let matches = |it: &ETagCondition| it.as_etag().is_none_or(|it| it.weak_cmp(&own));
        let is_newer = |than: &Timestamp| {
            (object.modified_ms / 1000) as i64 > OffsetDateTime::from(than.clone()).unix_timestamp()
        };
        let unmodified = self.if_unmodified_since.as_ref().is_none_or(|date| !is_newer(date));
        if !self.if_match.as_ref().map_or(unmodified, matches) {
            return Err(condition_failed());
        }
        let unchanged = self.if_modified_since.as_ref().is_some_and(|date| !is_newer(date));
        if self.if_none_match.as_ref().map_or(unchanged, matches) {
            return Err(not_modified(object));
        }
        Ok(())
    }
}

fn not_modified(object: &ObjectInfo) -> S3Error {
    let (mut headers, mut date) = (HeaderMap::new(), Vec::new());
    _ = timestamp(object.modified_ms).format(TimestampFormat::HttpDate, &mut date);
    headers.extend(HeaderValue::try_from(date).map(|date| (LAST_MODIFIED, date)));
    headers.extend(etag::of(object).to_http_header().map(|etag| (ETAG, etag)));
    let mut error = s3_error!(NotModified);
    error.set_headers(headers);
    error
}

/// The condition of a write, which the cluster tests at the commit.
pub(crate) fn for_write(
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> S3Result<Option<Condition>> {
    match (if_match, if_none_match) {
        (None, None) => Ok(None),
        (None, Some(ETagCondition::Any)) => Ok(Some(Condition::Absent)),
        (Some(ETagCondition::Any), None) => Ok(Some(Condition::Present)),
        (Some(ETagCondition::ETag(etag)), None) => Ok(Some(etag::condition(etag.value()))),
        _ => Err(s3_error!(NotImplemented, "A write takes either If-Match or If-None-Match: *.")),
    }
}

/// The same, for a request whose struct in `s3s` has no fields for them.
pub(crate) fn for_write_from(headers: &HeaderMap) -> S3Result<Option<Condition>> {
    let parse = |name| {
        let condition = headers.get(name).map(|it| ETagCondition::parse_http_header(it.as_bytes()));
        condition.transpose().map_err(|_| s3_error!(InvalidArgument, "{name} is not an ETag."))
    };
    for_write(parse("if-match")?, parse("if-none-match")?)
}
