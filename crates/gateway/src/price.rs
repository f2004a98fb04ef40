//! What a request must pay for on arrival (P5.g).

use keelhaul_model::object::request::Operation;

use crate::memory::WORK_BYTES;
use crate::{admin, live, settings};

/// The most that a copy holds of its source: its metadata, its layout and one manifest.
const COPY_SOURCE_BYTES: u64 = 48 << 10;

/// What an operation holds until it ends. The common ones, and those that wait or belong to an upload, take
/// their working memory only while they need it.
pub(crate) fn of(operation: &Operation) -> u64 {
    use Operation::*;
    match operation {
        Put(put) => live::price(put),
        Get(_) | Head(_) | Delete(_) | Watch(_) | Follow(_) | Probe(_) | Trial(_) => 0,
        CreateMultipart(_) | CompleteMultipart(_) | AbortMultipart(_) | ListParts(_) => 0,
        Copy(_) => WORK_BYTES + COPY_SOURCE_BYTES,
        ConfigureBucket(it) if it.revision.is_some() => WORK_BYTES + settings::WORKING_BYTES,
        Set(_) | RemoveVersion(_) | ReportRefusal(_) => WORK_BYTES,
        List(_) | ListVersions(_) | ListMultiparts(_) | ListBuckets(_) | ListUsage(_) => WORK_BYTES,
        CreateBucket(_) | DeleteBucket(_) | ConfigureBucket(_) | MirrorPlaces(_) => WORK_BYTES,
        AdminStatus(_) | AdminView(_) | AdminPolicy(_) => WORK_BYTES,
        AdminApply(it) => WORK_BYTES + admin::roster_price(it),
    }
}
