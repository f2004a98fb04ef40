//! The only way to refuse a request for want of memory (P5.g).
//!
//! Each request has one [`Admission`], which it gives up before it sends anything, changes anything, or takes
//! a block of an object. From then on it has only its [`Call`], which can wait for memory that is sure to come
//! free, or try for some that it can do without. So what is admitted can finish.

use keelhaul_model::object::request::Operation;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::Charge;

use crate::call::Call;
use crate::memory::{REQUEST_EXPANSION, WORK_BYTES};
use crate::{admin, live, settings};

/// The most that a copy holds of its source: its metadata, its layout and one manifest.
const COPY_SOURCE_BYTES: u64 = 48 << 10;

/// The right to end a request as `Busy`. Pass it by value to the step that learns what the request will hold.
pub(crate) struct Admission(());

impl Admission {
    /// Pays for all that is known from the request alone, which came as so many `bytes`.
    pub(crate) fn begin(
        call: Call<'_>,
        operation: &Operation,
        bytes: usize,
    ) -> Result<Self, Error> {
        let admission = Self(());
        admission
            .hold(call, REQUEST_EXPANSION * bytes as u64 + price(operation))
            .map(|()| admission)
    }

    /// Charges for `bytes` more until the request ends, or refuses it.
    pub(crate) fn hold(&self, call: Call<'_>, bytes: u64) -> Result<(), Error> {
        call.try_hold(bytes).then_some(()).ok_or_else(refusal)
    }

    /// Refuses the request unless it has got `charge`.
    pub(crate) fn require(&self, charge: Option<Charge>) -> Result<Charge, Error> {
        charge.ok_or_else(refusal)
    }

    /// The same, for the last thing that it needs.
    pub(crate) fn end_with(self, charge: Option<Charge>) -> Result<Charge, Error> {
        self.require(charge)
    }

    /// One for a task whose first result the request awaits before it gives up its own.
    pub(crate) fn delegate(&self) -> Self {
        Self(())
    }
}

fn refusal() -> Error {
    Error::new(ErrorKind::Busy, "there is no memory for this request")
}

/// What an operation holds until it ends. The common ones, and those that wait or belong to an upload, take
/// their working memory only while they need it.
fn price(operation: &Operation) -> u64 {
    use Operation::*;
    match operation {
        Put(put) => live::price(put),
        Get(_) | Head(_) | Delete(_) | Watch(_) | Follow(_) | Probe(_) => 0,
        CreateMultipart(_) | CompleteMultipart(_) | AbortMultipart(_) | ListParts(_) => 0,
        Copy(_) => WORK_BYTES + COPY_SOURCE_BYTES,
        ConfigureBucket(it) if it.revision.is_some() => WORK_BYTES + settings::WORKING_BYTES,
        Set(_) | RemoveVersion(_) | ReportRefusal(_) => WORK_BYTES,
        List(_) | ListVersions(_) | ListMultiparts(_) | ListBuckets(_) | ListUsage(_) => WORK_BYTES,
        CreateBucket(_) | DeleteBucket(_) | ConfigureBucket(_) => WORK_BYTES,
        AdminStatus(_) | AdminView(_) | AdminPolicy(_) => WORK_BYTES,
        AdminApply(_) => WORK_BYTES + admin::USUAL_ROSTER_BYTES,
    }
}
