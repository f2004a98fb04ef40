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
use tokio_util::task::AbortOnDropHandle;

use crate::exchange::Exchange;
use crate::memory::shortage_or;
use crate::timing::{ANSWER_TIME, POLL_PERIOD};

/// So many unread blocks, more than a slow reader is given, are worth taking back as soon as their
/// reader pauses.
const MANY_BLOCKS: u32 = 80;

/// A download's stream, kept where both its reader and the reclaiming task can reach it.
pub(super) type StreamSlot = Mutex<SharedStream>;

/// Starts a task that keeps a download's version.
pub(super) type StandIn = Box<dyn Fn(Need) -> AbortOnDropHandle<()> + Send>;

/// How likely a download is to ask for its version again.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Need {
    /// All its bytes have come, but may be taken back.
    Possible,
    Sure,
}

#[derive(Default)]
pub(super) struct SharedStream {
    pub(super) exchange: Option<Exchange>,
    /// Set by the reclaiming task and cleared by each read, so that reading needs no clock.
    pub(super) unread_since: Option<Instant>,
    pub(super) is_reclaimable: bool,
    /// Its stream has been taken from it, and it has not been read since.
    pub(super) is_resting: bool,
    pub(super) stand_in: Option<StandIn>,
    pub(super) standing_in: Option<(Need, AbortOnDropHandle<()>)>,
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

    /// Runs for as long as the client does. A stream's loss is otherwise noticed only by the next read.
    pub(crate) async fn keep_versions(self: Arc<Self>) {
        loop {
            sleep(2 * ANSWER_TIME).await;
            for stream_slot in self.all() {
                stream_slot.lock().keep_version();
                tokio::task::consume_budget().await;
            }
        }
    }

    fn all(&self) -> impl Iterator<Item = Arc<StreamSlot>> + use<> {
        self.0.lock().clone().into_iter().filter_map(|it| it.upgrade())
    }

    fn drop_stalled(&self) {
        let now = Instant::now();
        for stream_slot in self.all() {
            // Dropped outside the lock, since that calls the observer.
            let stalled = stream_slot.lock().take_if_stalled(now);
            drop(stalled);
        }
    }
}

impl SharedStream {
    pub(super) fn rest(&mut self) -> Option<Exchange> {
        self.is_resting |= self.exchange.is_some();
        self.exchange.take()
    }

    fn keep_version(&mut self) {
        let need = match &self.exchange {
            _ if self.is_resting => Need::Sure,
            Some(it) if it.stream.has_failed() => Need::Sure,
            Some(it) if self.is_reclaimable && it.stream.has_ended() => Need::Possible,
            _ => return,
        };
        if self.standing_in.as_ref().is_none_or(|it| it.0 != need) {
            self.standing_in = self.stand_in.as_ref().map(|start| (need, start(need)));
        }
    }

    fn take_if_stalled(&mut self, now: Instant) -> Option<Exchange> {
        let unread = self.exchange.as_ref()?.stream.unread();
        if unread == 0 || !self.is_reclaimable {
            return None;
        }
        let idle = now - *self.unread_since.get_or_insert(now);
        // With few blocks it must have stopped for much longer, or a reader that is only slow would be
        // made to fetch every block twice.
        let timeout = if unread >= MANY_BLOCKS { POLL_PERIOD } else { 10 * POLL_PERIOD };
        if idle >= timeout { self.rest() } else { None }
    }
}
