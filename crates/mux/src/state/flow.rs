//! Whether a connection's blocks are moving, so that waiting behind them is not taken for a fault.

use std::time::Duration;

use keelhaul_wire::{BLOCK_SIZE, longest_turn};
use tokio::time::Instant;

/// Blocks count as moving for this long after the last, plus the connection's slack. Longer allows
/// for slower links, and excuses a connection for longer after its work has ended.
const PERIOD: Duration = Duration::from_secs(1);

/// The longest wait for a turn that a peer is believed in (T-71).
const LONGEST_TURN_WAIT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct Flow {
    pub(super) sent_at: Option<Instant>,
    pub(super) received_at: Option<Instant>,
    /// When the last whole block's worth of bytes had crossed, in either direction, and how many have since. Nothing
    /// waits long behind less.
    pub(super) moved_at: Option<Instant>,
    since_moved: usize,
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
            moved_at: None,
            since_moved: 0,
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

    fn count(&mut self, bytes: usize, now: Instant) {
        if now >= self.period_at + PERIOD {
            let last = if now < self.period_at + 2 * PERIOD { self.bytes[0] } else { 0 };
            (self.bytes, self.period_at) = ([0, last], now);
        }
        self.bytes[0] += bytes as u64;
        self.since_moved += bytes;
        if self.since_moved >= BLOCK_SIZE {
            (self.moved_at, self.since_moved) = (Some(now), 0);
        }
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
