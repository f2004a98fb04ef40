//! Spare connections, for transfers that wait for slots whose holders may be waiting for them (P5.j).
//!
//! A task that pipes a download into an upload holds one slot while it asks for another. When enough
//! tasks do that, nothing moves. No slot is taken back, since a download's stream keeps its version.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use keelhaul_mux::{ClientStream, Open};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::Link;
use super::dial::Directory;
use crate::timing::SETTLE_TIME;

/// Each kind has a spare of its own, or those that wait for it would fill that too.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Transfer {
    Upload,
    Download,
    /// A download that has lost its stream. Its upload may have a slot, unlike a new one's.
    Resumed,
}

/// Counts a stream as open for as long as it lives.
pub(crate) type Presence = Arc<()>;

#[derive(Default)]
pub(super) struct Spares {
    /// By [`Transfer`]. One closes once it has no stream, and nobody waits for it.
    links: [Mutex<Weak<Link>>; 3],
    uploads: Presence,
    downloads: Presence,
    /// How many transfers that are not small have had a slot.
    opened: AtomicU64,
}

impl Spares {
    pub(super) fn count_open(&self, transfer: Transfer, is_small: bool) -> Presence {
        if !is_small {
            self.opened.fetch_add(1, Relaxed);
        }
        if transfer == Transfer::Upload { &self.uploads } else { &self.downloads }.clone()
    }

    /// Run it beside the wait for an ordinary slot. It has sent nothing unless it completes. A new spare
    /// leads to the gateway of the connection that `good_link` gives.
    pub(super) async fn open(
        &self,
        transfer: Transfer,
        directory: &Directory,
        good_link: impl Fn() -> Option<Arc<Link>>,
        open: impl Fn(&Link) -> Open,
    ) -> (ClientStream, Arc<Link>) {
        let opposite = if transfer == Transfer::Upload { &self.downloads } else { &self.uploads };
        loop {
            let opened = self.opened.load(Relaxed);
            sleep(SETTLE_TIME).await;
            // Transfers that move say nothing: one may go on for ever beside those that wait for each other.
            let is_stuck =
                || Arc::strong_count(opposite) > 1 && self.opened.load(Relaxed) == opened;
            let beside = || good_link().filter(|_| is_stuck());
            let Some(link) = self.link(transfer, directory, beside).await else { continue };
            if let Ok(stream) = link.open(|| open(&link), false).await {
                return (stream, link);
            }
        }
    }

    /// The spare for `transfer`. If there is none, one is dialled only `beside` another connection.
    async fn link(
        &self,
        transfer: Transfer,
        directory: &Directory,
        beside: impl Fn() -> Option<Arc<Link>>,
    ) -> Option<Arc<Link>> {
        let mut spare = self.links[transfer as usize].lock().await;
        if let Some(link) = spare.upgrade().filter(|it| it.connection.is_usable()) {
            return link.is_good().then_some(link);
        }
        let beside = beside()?;
        let dial = directory.dial(beside.subchannel, beside.address.clone());
        let Ok(Ok(link)) = timeout(SETTLE_TIME, dial).await else {
            // With the lock, so that the other waiters do not each dial at once.
            sleep(SETTLE_TIME).await;
            return None;
        };
        *spare = Arc::downgrade(&link);
        Some(link)
    }
}
