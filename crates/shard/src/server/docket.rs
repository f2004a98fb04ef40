//! Where callers ask for a [trial](super::trial), and learn its outcome.

use keelhaul_model::note::WitnessList;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

/// One trial answers all who had asked when it began.
#[derive(Default)]
pub(super) struct Docket {
    pub(super) wanted: Notify,
    pub(super) last: watch::Sender<Option<Outcome>>,
    /// For a shard that has no witnesses yet: those that it is to have.
    pub(super) intended: Mutex<Option<WitnessList>>,
}

#[derive(Clone, Copy)]
pub(super) struct Outcome {
    /// When it could have begun, if it was wanted by then.
    pub(super) due: Instant,
    pub(super) began: Instant,
    pub(super) ended: Instant,
    pub(super) has_passed: bool,
}
