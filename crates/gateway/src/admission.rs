//! The only way to refuse a request for want of memory (P5.g).
//!
//! Each request has one [`Admission`], which it gives up before it sends anything, changes anything, or takes
//! a block of an object. From then on it has only its `Call`, which can wait for memory that is sure to come
//! free, or try for some that it can do without. So what is admitted can finish.

use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::Charge;

/// The right to end a request as `Busy`. Pass it by value to the step that learns what the request will hold.
pub(crate) struct Admission(());

impl Admission {
    /// For a request that has just arrived.
    pub(crate) fn on_arrival() -> Self {
        Self(())
    }

    /// Refuses the request unless what it needs `is_held`.
    pub(crate) fn insist(&self, is_held: bool) -> Result<(), Error> {
        is_held.then_some(()).ok_or_else(refusal)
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
