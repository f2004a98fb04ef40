//! One connection to a gateway, and what the pool thinks of it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use keelhaul_mux::{ClientStream, Connection, Open};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::delivery::Delivery;
use super::gateways::Address;
use super::load::{Load, Outstanding};
use super::record::{Record, Status};
use crate::Key;
use crate::hedge::LEAST_DELAY;
use crate::timing::ANSWER_TIME;

/// A ping that lags by so much has met a queue.
const QUEUE_LAG: Duration = LEAST_DELAY.checked_div(3).unwrap();

/// How long a ping goes unanswered, with nothing else heard and beyond the link's own slack, before we
/// look for another gateway. Shorter leaves a dead gateway sooner, and dials more often for one that has only paused.
const SILENT_AFTER: Duration = Duration::from_millis(600);

/// A connection that has lately carried so many bytes may have a queue of its own.
pub(super) const QUEUE_BYTES: u64 = 64 << 10;

/// A connection that a gateway has welcomed.
pub(crate) struct Link {
    pub(super) connection: Connection,
    pub(super) address: Address,
    pub(super) load: Arc<Load>,
    pub(crate) delivery: Arc<Delivery>,
    /// It has been replaced only to even out the gateways' work, so its streams go on unless they do better elsewhere.
    pub(super) is_relieved: AtomicBool,
    pub(super) status: tokio::sync::watch::Sender<Status>,
    pub(super) record: Mutex<Record>,
    pub(crate) subchannel: usize,
    /// The gateway's name.
    pub(crate) gateway: Arc<str>,
    /// What it showed.
    pub(super) token: Arc<str>,
    pub(super) welcomed_at: Instant,
    /// The gateway's clock at that time, in Unix milliseconds.
    pub(super) welcomed_ms: u64,
    /// How much of that was due to dates that the cluster skips (O-2).
    pub(crate) skipped_ms: u64,
    /// The catalog's origin at that time (O-73).
    pub(super) origin: Option<u64>,
    /// The gateway was cut off from the cluster at that time (O-79).
    pub(super) was_cut_off: bool,
}

impl Link {
    pub(super) fn status(&self) -> Status {
        *self.status.borrow()
    }

    /// Whether a ping has gone unanswered, with nothing else heard, for longer than the link explains.
    pub(super) fn is_silent(&self) -> bool {
        self.connection.silence() >= SILENT_AFTER + self.connection.slack()
    }

    /// Whether there is lately some sign that its gateway cannot serve.
    pub(crate) fn is_in_trouble(&self) -> bool {
        !self.is_good()
    }

    /// Whether what stands still on it would probably move on another, if it `is_busy` or if it is not.
    pub(crate) fn holds_calls(&self, is_busy: bool) -> bool {
        self.status() >= Status::CutOff || self.record.lock().holds_calls(is_busy, Instant::now())
    }

    /// Whether blocks have crossed it `within` so long beyond its slack, or its gateway says that it holds them back (T-72).
    pub(crate) fn is_busy(&self, within: Duration) -> bool {
        let within = within + self.connection.slack();
        self.connection.turn_wait().is_some()
            || self.connection.moved_at().is_some_and(|at| at.elapsed() < within)
    }

    /// Whether its latest ping has met a queue.
    pub(super) fn lags(&self) -> bool {
        self.connection.lag(ANSWER_TIME).is_some_and(|it| it >= QUEUE_LAG)
    }

    /// Whether it lags while its gateway is being heard, and moves too little to tell whose link is the cause.
    /// Blocks that have left long ago may still be in a router's queue.
    pub(crate) fn trickles(&self) -> bool {
        let connection = &self.connection;
        connection.moving_bytes().is_none_or(|it| it < QUEUE_BYTES)
            && self.lags()
            && connection.silence() < SILENT_AFTER / 3 + connection.slack()
    }

    /// Counts a small operation in its load.
    pub(crate) fn begin_small(&self, now: Instant) -> Outstanding {
        self.load.begin(now)
    }

    pub(super) fn is_good(&self) -> bool {
        self.status() == Status::Good
    }

    pub(super) async fn until(&self, holds: impl Fn(Status) -> bool) {
        // This cannot fail: `self` holds the sender.
        let _ = self.status.subscribe().wait_for(|status| holds(*status)).await;
    }

    pub(crate) async fn open(
        &self,
        open: impl FnOnce() -> Open,
        is_small: bool,
    ) -> Result<ClientStream, keelhaul_mux::Error> {
        self.connection.open_with(open, is_small).await
    }

    /// A key that is dated by what the gateway's clock shows at `now`, or a little less.
    pub(crate) fn make_key(&self, id: [u8; 16], now: std::time::Instant) -> Key {
        let since = now.saturating_duration_since(self.welcomed_at.into_std());
        Key::dated(id, self.welcomed_ms.saturating_add(since.as_millis() as u64), self.origin)
    }
}
