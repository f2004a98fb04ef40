//! Whether the peer is still there, and how far away it is.

use std::mem;
use std::time::Duration;

use tokio::time::Instant;

use crate::config::Config;
use crate::health::Latency;
use crate::peer_timer::Silence;

/// Even a busy connection is pinged this often. A peer that keeps talking but has stopped reading
/// would otherwise never be found out. More often would find it sooner, and wake idle servers more.
const ROUTINE_PING: Duration = Duration::from_secs(5);

/// While other frames keep coming, a ping gets this many times as long for its answer. It may be
/// behind them on a slow link. More lets a peer that has stopped reading hold its memory for longer.
const TALKING_GRACE: u32 = 4;

/// A peer whose blocks are arriving hears something within about twice this.
const ACKNOWLEDGE_EVERY: Duration = Duration::from_millis(50);

/// A connection's slack is this many of its usual round trips, which covers a packet that is lost
/// twice. More leaves a dead peer later.
const SLACK_ROUND_TRIPS: u32 = 4;

/// The most that one round trip counts for in that, so that a peer's pause earns it little.
const LONGEST_SAMPLE: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Liveness {
    /// These three are as in [`Config`].
    pub(super) ping_after: Duration,
    ping_every: Duration,
    dead_after: Duration,
    pub(crate) heard_at: Instant,
    pub(super) pinged_at: Instant,
    /// The next ping is due as if streams were open.
    pub(super) is_probed: bool,
    /// Since when an answer has been owed.
    waiting_since: Option<Instant>,
    /// Since then, or since the peer was last heard.
    pub(crate) silence: Silence,
    /// The shortest round trip so far.
    pub(crate) round_trip: Option<Duration>,
    /// When the last answer came, and its round trip.
    latest: Option<(Instant, Duration)>,
    /// Of the recent round trips, with the queues that they met.
    usual: Latency,
    /// When it was last asked whether to acknowledge a block. `None` if this end never does.
    acknowledged_at: Option<Instant>,
    /// A frame other than a ping has left since then.
    pub(super) has_spoken: bool,
}

impl Liveness {
    pub(super) fn new(config: &Config, now: Instant) -> Self {
        let Config { ping_after, ping_every, dead_after, .. } = *config;
        Self {
            ping_after,
            ping_every,
            dead_after,
            heard_at: now,
            pinged_at: now,
            is_probed: false,
            waiting_since: None,
            silence: Silence::default(),
            round_trip: None,
            latest: None,
            usual: Latency::default(),
            acknowledged_at: config.acknowledges_blocks.then_some(now),
            has_spoken: false,
        }
    }

    pub(super) fn heard(&mut self, now: Instant) {
        self.heard_at = now;
        if self.waiting_since.is_some() {
            self.silence.begin(now);
        }
    }

    pub(super) fn pinged(&mut self, now: Instant) {
        (self.pinged_at, self.is_probed) = (now, false);
        if self.waiting_since.is_none() {
            self.waiting_since = Some(now);
            self.silence.begin(now);
        }
    }

    /// A ping has been answered. If `more` are out, the wait for those starts now.
    pub(super) fn answered(&mut self, now: Instant, more: bool) {
        if !more {
            let sample = now - self.pinged_at;
            self.round_trip = Some(self.round_trip.map_or(sample, |best| best.min(sample)));
            if self.latest.replace((now, sample)).is_none() {
                self.usual = Latency::of(sample.min(LONGEST_SAMPLE));
            }
            self.usual.record(sample.min(LONGEST_SAMPLE));
        }
        self.waiting_since = more.then_some(now);
        if more { self.silence.begin(now) } else { self.silence.end() }
    }

    pub(super) fn should_ping(&self, now: Instant, is_watched: bool) -> bool {
        self.waiting_since.is_none()
            && (now - self.pinged_at >= ROUTINE_PING
                || (is_watched && now - self.pinged_at >= self.ping_every)
                || (is_watched && now - self.heard_at >= self.ping_after))
    }

    /// Whether to ping because a block has arrived (T-54).
    pub(super) fn should_acknowledge(&mut self, now: Instant) -> bool {
        let Some(at) = self.acknowledged_at.as_mut().filter(|at| now >= **at + ACKNOWLEDGE_EVERY)
        else {
            return false;
        };
        *at = now;
        !mem::take(&mut self.has_spoken)
    }

    /// How long the link itself may keep the peer from being heard.
    pub(crate) fn slack(&self) -> Duration {
        SLACK_ROUND_TRIPS * self.usual.mean()
    }

    /// Whether the peer has been heard as lately as one is that sends or acknowledges blocks.
    pub(super) fn is_talking(&self, now: Instant) -> bool {
        now < self.heard_at + 3 * ACKNOWLEDGE_EVERY + self.slack()
    }

    /// Counted from the ping, and only while this process runs.
    pub(crate) fn silence(&self, now: Instant) -> Duration {
        self.silence.length(now)
    }

    pub(crate) fn lag(&self, within: Duration, now: Instant) -> Option<Duration> {
        let is_news =
            self.waiting_since.is_some() || self.latest.is_some_and(|(at, _)| now - at <= within);
        let waiting = self.waiting_since.map(|since| now - since);
        let longest =
            waiting.max(self.latest.map(|(_, round_trip)| round_trip)).filter(|_| is_news)?;
        Some(longest.saturating_sub(self.round_trip?))
    }

    /// T-52.
    pub(super) fn is_dead(&self, now: Instant) -> bool {
        self.silence(now) >= self.dead_after
            || self.waiting_since.is_some_and(|at| now - at >= self.dead_after * TALKING_GRACE)
    }
}
