//! The kinds of operation that are counted apart.

use keelhaul_model::object::request::Operation;

/// The values of the `operation` label.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Put,
    Get,
    Copy,
    Head,
    Delete,
    List,
    Multipart,
    Bucket,
    /// Apart from other gets, whose times it would hide.
    WaitingGet,
    Watch,
    Follow,
    Trial,
    Admin,
    /// Turned away before its operation was known.
    Rejected,
}

pub(super) const KINDS: [&str; 14] = [
    "put",
    "get",
    "copy",
    "head",
    "delete",
    "list",
    "multipart",
    "bucket",
    "waiting_get",
    "watch",
    "follow",
    "trial",
    "admin",
    "rejected",
];

impl Kind {
    pub(crate) fn of(operation: &Operation) -> Self {
        match operation {
            Operation::Put(_) => Self::Put,
            Operation::Get(get) if get.wait_ms > 0 => Self::WaitingGet,
            Operation::Watch(_) => Self::Watch,
            Operation::Follow(_) => Self::Follow,
            Operation::Trial(_) => Self::Trial,
            Operation::Get(_) => Self::Get,
            Operation::Copy(_) | Operation::Set(_) => Self::Copy,
            Operation::Head(_) | Operation::Probe(_) => Self::Head,
            Operation::Delete(_) | Operation::RemoveVersion(_) => Self::Delete,
            Operation::List(_) | Operation::ListVersions(_) => Self::List,
            Operation::CreateBucket(_)
            | Operation::DeleteBucket(_)
            | Operation::ConfigureBucket(_)
            | Operation::MirrorPlaces(_)
            | Operation::ListUsage(_)
            | Operation::ReportRefusal(_)
            | Operation::ListBuckets(_) => Self::Bucket,
            Operation::CreateMultipart(_)
            | Operation::CompleteMultipart(_)
            | Operation::AbortMultipart(_)
            | Operation::ListParts(_)
            | Operation::ListMultiparts(_) => Self::Multipart,
            Operation::AdminStatus(_)
            | Operation::AdminApply(_)
            | Operation::AdminView(_)
            | Operation::AdminPolicy(_) => Self::Admin,
        }
    }

    pub(crate) fn name(self) -> &'static str {
        KINDS[self as usize]
    }
}
