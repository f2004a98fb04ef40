//! Conditional requests (RFC 9110, 13).
//!
//! A read makes what it can of a malformed condition, as HTTP prescribes. A write is refused.

use http::HeaderMap;
use http::header::{IF_MATCH, IF_NONE_MATCH};
use keelhaul_client::{Condition, ObjectInfo};
use s3s::dto::{ETag, ETagCondition, Timestamp};
use s3s::{S3Result, s3_error};

use crate::metadata::timestamp;
use crate::{etag, headers};

/// A write with this changes nothing, and gives its key a result unless that has one (O-17).
pub(crate) const NEVER: Condition = Condition::Version(u64::MAX);

/// The conditions of a read, or of a copy's source. They are tested on the version that was read.
pub(crate) struct Preconditions {
    if_match: Option<Vec<ETagCondition>>,
    if_none_match: Option<Vec<ETagCondition>>,
    if_modified_since: Option<Timestamp>,
    if_unmodified_since: Option<Timestamp>,
}

/// What conditions make of an object.
#[derive(PartialEq)]
pub(crate) enum Verdict {
    Holds,
    Failed,
    NotModified,
}

impl Preconditions {
    /// What is no ETag matches nothing, and what is no date is ignored.
    pub(crate) fn of_read(headers: &HeaderMap) -> Self {
        let etags = |name| etags(headers, name).unwrap_or(Some(Vec::new()));
        let date = |name| date(headers, name).unwrap_or(None);
        Self {
            if_match: etags("if-match"),
            if_none_match: etags("if-none-match"),
            if_modified_since: date("if-modified-since"),
            if_unmodified_since: date("if-unmodified-since"),
        }
    }

    pub(crate) fn of_source(headers: &HeaderMap) -> S3Result<Self> {
        Ok(Self {
            if_match: strong_etags(headers, "x-amz-copy-source-if-match")?,
            if_none_match: etags(headers, "x-amz-copy-source-if-none-match")?,
            if_modified_since: date(headers, "x-amz-copy-source-if-modified-since")?,
            if_unmodified_since: date(headers, "x-amz-copy-source-if-unmodified-since")?,
        })
    }

    pub(crate) fn are_given(&self) -> bool {
        let dates = self.if_modified_since.is_some() || self.if_unmodified_since.is_some();
        dates || self.if_match.is_some() || self.if_none_match.is_some()
    }

    /// In the order of 13.2.2: an ETag outranks its date.
    pub(crate) fn judge(&self, object: &ObjectInfo) -> Verdict {
        let own = etag::of(object);
        let is_unchanged = |date: &Timestamp| is_unchanged_since(object, date);
        let has = |list: &[ETagCondition], is_same: fn(&ETag, &ETag) -> bool| {
            list.iter().any(|it| it.as_etag().is_none_or(|it| is_same(it, &own)))
        };
        let unmodified = self.if_unmodified_since.as_ref().is_none_or(is_unchanged);
        if !self.if_match.as_ref().map_or(unmodified, |list| has(list, ETag::strong_cmp)) {
            return Verdict::Failed;
        }
        let unchanged = self.if_modified_since.as_ref().is_some_and(is_unchanged);
        if self.if_none_match.as_ref().map_or(unchanged, |list| has(list, ETag::weak_cmp)) {
            return Verdict::NotModified;
        }
        Verdict::Holds
    }
}

/// Whether no other version can have been seen with this `date`. A date has whole seconds, clocks differ,
/// and an old version returns when a newer one is removed.
pub(crate) fn is_unchanged_since(object: &ObjectInfo, date: &Timestamp) -> bool {
    timestamp(object.modified_ms) <= *date
        && object.former_ms().is_none_or(|it| timestamp(it) < *date)
}

/// The condition of a write, which the cluster tests at the commit. It can test one ETag.
pub(crate) fn for_write(headers: &HeaderMap) -> S3Result<Option<Condition>> {
    let if_match = strong_etags(headers, IF_MATCH.as_str())?;
    match (if_match.as_deref(), etags(headers, IF_NONE_MATCH.as_str())?.as_deref()) {
        (None, None) => Ok(None),
        (None, Some([ETagCondition::Any])) => Ok(Some(Condition::Absent)),
        (Some([ETagCondition::Any]), None) => Ok(Some(Condition::Present)),
        (Some([ETagCondition::ETag(etag)]), None) => Ok(Some(etag::condition(etag.value()))),
        _ => Err(s3_error!(
            NotImplemented,
            "A write takes either If-Match with one ETag, or If-None-Match: *."
        )),
    }
}

pub(crate) fn date(headers: &HeaderMap, name: &str) -> S3Result<Option<Timestamp>> {
    let date = headers::text(headers, name).map(|text| headers::date(&text));
    date.map(|it| it.ok_or_else(|| s3_error!(InvalidArgument, "{name} is not one HTTP date.")))
        .transpose()
}

/// For a write. A weak ETag could never match, which its sender cannot have meant.
fn strong_etags(headers: &HeaderMap, name: &str) -> S3Result<Option<Vec<ETagCondition>>> {
    let list = etags(headers, name)?;
    if list.iter().flatten().any(|it| matches!(it.as_etag(), Some(ETag::Weak(_)))) {
        return Err(s3_error!(InvalidArgument, "{name} has a weak ETag."));
    }
    Ok(list)
}

fn etags(headers: &HeaderMap, name: &str) -> S3Result<Option<Vec<ETagCondition>>> {
    let malformed = || s3_error!(InvalidArgument, "{name} is neither * nor a list of ETags.");
    headers::text(headers, name).map(|text| etag::list(&text).ok_or_else(malformed)).transpose()
}
