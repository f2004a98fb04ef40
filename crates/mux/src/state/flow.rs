//! Whether a connection's blocks are moving, so that waiting behind them is not taken for a fault.

use std::time::Duration;

use keelhaul_wire::longest_turn;
use tokio::time::Instant;

/// Blocks count as moving for this long after the last, plus the connection's slack. Longer allows
/// for slower links, and excuses a connection for longer after its work has ended.
const PERIOD: Duration = Duration::from_secs(1);

/// Blocks must have kept arriving for this long to count as a queue. It is two of a client's pings.
const SHORTEST_QUEUE: Duration = Duration::from_millis(500);

/// The longest wait for a turn that a peer is believed in (T-71).
const LONGEST_TURN_WAIT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct Flow {
    pub(super) sent_at: Option<Instant>,
    pub(super) received_at: Option<Instant>,
    /// When the peer was last seen to have no block to send.
    idle_at: Instant,
    /// How many blocks have arrived. It wraps.
    pub(super) received: u32,
    /// In either direction: in the period that began at `period_at`, and in the one before.
    bytes: [u64; 2],
    period_at: Instant,
    /// How long the peer has bulk wait for each turn, and when it said so.
    turn_wait: (Duration, Instant),
}

impl Flow {
    pub(super) fn new(now: Instant) -> Self {
        let (sent_at, received_at, received, bytes) = Default::default();
        Self {
            sent_at,
            received_at,
            idle_at: now,
            received,
            bytes,
            period_at: now,
            turn_wait: (Duration::ZERO, now),
        }
    }

    pub(super) fn on_sent(&mut self, bytes: usize, now: Instant) {
        self.sent_at = Some(now);
        self.count(bytes, now);
    }

    pub(super) fn on_received(&mut self, bytes: usize, now: Instant) {
        (self.received_at, self.received) = (Some(now), self.received.wrapping_add(1));
        self.count(bytes, now);
    }

    pub(super) fn on_turn_wait(&mut self, wait: Duration, now: Instant) {
        if !wait.is_zero() {
            self.turn_wait = (wait.min(LONGEST_TURN_WAIT), now);
        }
    }

    /// `None` unless the peer has said so within the longest turn, or since the last pings.
    pub(super) fn turn_wait(&self, now: Instant) -> Option<Duration> {
        let (wait, at) = self.turn_wait;
        (!wait.is_zero() && Self::is_recent(at, LONGEST_TURN_WAIT, now)).then_some(wait)
    }

    /// A pong comes behind the blocks that were on their way. If there were none, nothing was queued.
    pub(super) fn on_pong(&mut self, pinged_at: Instant, now: Instant) {
        if self.received_at < Some(pinged_at) {
            self.idle_at = now;
        }
    }

    /// Whether a block that arrived `at` that time was part of a queue.
    pub(super) fn was_queued(&self, at: Instant) -> bool {
        at >= self.idle_at + SHORTEST_QUEUE
    }

    fn count(&mut self, bytes: usize, now: Instant) {
        if now >= self.period_at + PERIOD {
            let last = if now < self.period_at + 2 * PERIOD { self.bytes[0] } else { 0 };
            (self.bytes, self.period_at) = ([0, last], now);
        }
        self.bytes[0] += bytes as u64;
    }

    /// The bytes of its last second or two, unless no block has crossed lately.
    pub(super) fn recent_bytes(&self, slack: Duration, now: Instant) -> Option<u64> {
        let last = self.sent_at.max(self.received_at)?;
        Self::is_recent(last, slack, now).then(|| self.bytes.iter().sum())
    }

    pub(super) fn is_recent(at: Instant, slack: Duration, now: Instant) -> bool {
        now < at + PERIOD + slack
    }

    /// False once so many blocks have arrived `since` that count that each of `streams` must have had its turn (T-41).
    pub(super) fn is_within_turn(&self, since: u32, streams: usize) -> bool {
        self.received.wrapping_sub(since) <= longest_turn(streams)
    }
}
