//! Lets operators who ask for the status at the same time share one report.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// The report that has not been begun yet. All who ask before it begins can share it, since it is
/// as new as one of their own would be. A queue of requests thus costs a keeper few reports.
#[derive(Default)]
pub(crate) struct NextReport(Mutex<Weak<OnceCell<Vec<u8>>>>);

impl NextReport {
    pub(crate) fn join(&self) -> Arc<OnceCell<Vec<u8>>> {
        let mut next = self.0.lock();
        let report = next.upgrade().unwrap_or_default();
        *next = Arc::downgrade(&report);
        report
    }

    /// Whoever asks from now on waits for another.
    pub(crate) fn begin(&self) {
        *self.0.lock() = Weak::new();
    }
}
