//! Arguments that several operations take.

use s3s::{S3Result, s3_error};

/// The most entries in a page of any list, and the default.
const MAX_PAGE: usize = 1000;

pub(super) fn page_size(wanted: Option<i32>) -> S3Result<usize> {
    let wanted = wanted.map_or(Ok(MAX_PAGE), usize::try_from);
    Ok(wanted.map_err(|_| s3_error!(InvalidArgument, "A page's size is negative."))?.min(MAX_PAGE))
}
