//! Holds each write back until the saved place has a lineage that covers what was read for it.
//!
//! Otherwise a mirror that is killed would leave copies which its place knows nothing of, and its
//! successor would follow a source that has been put back to just before those.

use tokio::sync::{Notify, watch};
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct Clearance {
    wanted: Notify,
    /// Whatever had been read of the source by then may be written.
    given: watch::Sender<Option<Instant>>,
}

impl Clearance {
    /// Returns once all that has been read so far may be written.
    pub(crate) async fn wait(&self) {
        let now = Some(Instant::now());
        self.wanted.notify_one();
        _ = self.given.subscribe().wait_for(|given| *given >= now).await;
    }

    /// Returns once someone has begun to wait, since it last returned.
    pub(crate) async fn is_wanted(&self) {
        self.wanted.notified().await;
    }

    /// The saved lineage was asked for at that time, or is still the source's.
    pub(crate) fn give(&self, asked: Instant) {
        self.given.send_replace(Some(asked));
    }
}
