//! Takes memory back from downloads that the application has stopped reading.
//!
//! Credit can be taken back, but bytes that have arrived cannot. So when memory is short, a
//! stalled download loses its stream, and fetches the same bytes again if it is ever read (P5.d).
//! Nobody is polling such a download, which is why this takes a task: one for each client.

use std::sync::{Arc, Weak};
use std::time::Duration;

use keelhaul_mux::Budget;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::exchange::Exchange;
use crate::memory::shortage_or;
use crate::timing::POLL_PERIOD;

/// So many unread blocks, more than a slow reader is given, are worth taking back as soon as their
/// reader pauses.
const MANY_BLOCKS: u32 = 80;

/// A download's stream, kept where both its reader and the reclaiming task can reach it.
pub(super) type StreamSlot = Mutex<SharedStream>;

#[derive(Default)]
pub(super) struct SharedStream {
    pub(super) exchange: Option<Exchange>,
    /// Set by the reclaiming task and cleared by each read, so that reading needs no clock.
    pub(super) unread_since: Option<Instant>,
}

/// A client's downloads.
#[derive(Default)]
pub(crate) struct Downloads(Mutex<Vec<Weak<StreamSlot>>>);

impl Downloads {
    pub(super) fn watch(&self, stream_slot: &Arc<StreamSlot>) {
        let mut stream_slots = self.0.lock();
        if stream_slots.len() == stream_slots.capacity() {
            stream_slots.retain(|stream_slot| stream_slot.strong_count() > 0);
            // As much room again, so that this is rare.
            let live = stream_slots.len();
            stream_slots.reserve(live);
        }
        stream_slots.push(Arc::downgrade(stream_slot));
    }

    /// Runs for as long as the client does.
    pub(crate) async fn reclaim(self: Arc<Self>, budget: Budget, release_after: Option<Duration>) {
        loop {
            shortage_or(&budget, release_after).await;
            self.drop_stalled();
            sleep(POLL_PERIOD).await;
        }
    }

    fn drop_stalled(&self) {
        let stream_slots: Vec<_> = self.0.lock().iter().filter_map(Weak::upgrade).collect();
        let now = Instant::now();
        for stream_slot in stream_slots {
            // Dropped outside the lock, since that calls the observer.
            let stalled = stream_slot.lock().take_if_stalled(now);
            drop(stalled);
        }
    }
}

impl SharedStream {
    fn take_if_stalled(&mut self, now: Instant) -> Option<Exchange> {
        let unread = self.exchange.as_ref()?.stream.unread();
        if unread == 0 {
            return None;
        }
        let idle = now - *self.unread_since.get_or_insert(now);
        // With few blocks it must have stopped for much longer, or a reader that is only slow would be
        // made to fetch every block twice.
        let timeout = if unread >= MANY_BLOCKS { POLL_PERIOD } else { 10 * POLL_PERIOD };
        self.exchange.take_if(|_| idle >= timeout)
    }
}
