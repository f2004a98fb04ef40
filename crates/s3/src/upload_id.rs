//! The id of a multipart upload, as S3 clients see it.
//!
//! Some clients send a put's condition when they begin its upload, and not with its completion. That
//! condition follows the cluster's id, after a dot. A completion thus has it even if it is repeated
//! when the upload has ended, and nothing is left to ask.

use keelhaul_client::{Condition, MultipartId};
use s3s::{S3Error, S3Result, s3_error};

/// What follows the cluster's id, for an upload that is begun with `condition`.
pub(crate) fn suffix(condition: Option<Condition>) -> S3Result<String> {
    Ok(match condition {
        None => String::new(),
        Some(Condition::Absent) => ".absent".into(),
        Some(Condition::Present) => ".present".into(),
        Some(Condition::Etag(digest)) => format!(".{digest:016x}"),
        Some(_) => return Err(s3_error!(NotImplemented, "An upload cannot keep this condition.")),
    })
}

pub(crate) fn parse(text: &str) -> S3Result<(MultipartId, Option<Condition>)> {
    let (id, suffix) = text.split_once('.').map_or((text, None), |(id, rest)| (id, Some(rest)));
    let condition = match suffix {
        None => None,
        Some("absent") => Some(Condition::Absent),
        Some("present") => Some(Condition::Present),
        Some(digest) => {
            Some(Condition::Etag(u64::from_str_radix(digest, 16).map_err(|_| unknown())?))
        }
    };
    Ok((id.parse().map_err(|_| unknown())?, condition))
}

pub(crate) fn unknown() -> S3Error {
    s3_error!(NoSuchUpload, "The specified upload does not exist.")
}
