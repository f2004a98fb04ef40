//! Whether small requests are using the device. If none is, bulk need not leave gaps for them.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

use crate::timers::RECENT;

/// Clones share what they know.
#[derive(Clone, Default)]
pub(super) struct SmallTraffic(Arc<Mutex<Option<Instant>>>);

impl SmallTraffic {
    /// A small request has had to wait for the device.
    pub(super) fn note(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub(super) fn is_present(&self) -> bool {
        self.0.lock().is_some_and(|at| at.elapsed() < RECENT)
    }
}
