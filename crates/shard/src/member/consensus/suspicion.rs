//! When a follower takes its leader for dead, well before Raft's own timeout.
//!
//! A follower that *suspects* its leader stands for election, and may vote for another. Nothing comes of
//! that unless a majority does so at once. The wait follows what has been measured: it is short while
//! members are punctual, and grows to the whole election timeout when they or their links are not.

use std::time::{Duration, Instant};

use super::node::{ELECTION_TICKS, HEARTBEAT_TICKS};
use crate::member::{MemberId, Settings};

/// The shortest wait. Shorter replaces a paused leader sooner, and also one that has stalled for a
/// moment with no warning.
const LEAST_TICKS: usize = 7;
/// The wait covers a heartbeat that is so many times as late as any has lately been, and so many
/// round trips.
const TIMES_AS_LATE: u32 = 4;
const ROUND_TRIPS: u32 = 2;
/// Lateness fades by one part in so many of the time that passes, so within half a minute by default.
const FADING: u32 = 256;
/// A hold-up, as a sign of load, fades so many times as fast.
const FADES_FASTER: u32 = 4;

#[derive(Debug)]
pub(crate) struct Suspicion {
    timeout: Duration,
    /// The leader that was last heard, and when.
    heard: Option<(MemberId, Instant)>,
    /// The most by which this member has lately been held up, or its leader's messages have.
    lateness: Duration,
    /// The former alone.
    held_up: Duration,
    /// The lateness by the other members' word, and the longest round trip to them.
    pub(crate) peers: (Duration, Duration),
}

impl Suspicion {
    pub(super) fn new(settings: &Settings) -> Self {
        let (heard, lateness, held_up, peers) = Default::default();
        Self { timeout: settings.election_timeout, heard, lateness, held_up, peers }
    }

    pub(crate) fn lateness(&self) -> Duration {
        self.lateness
    }

    pub(crate) fn held_up(&self) -> Duration {
        self.held_up
    }

    pub(super) fn was_held_up(&mut self, by: Duration) {
        self.held_up = self.held_up.max(self.counted(by));
        self.was_late(by);
    }

    fn was_late(&mut self, by: Duration) {
        self.lateness = self.lateness.max(self.counted(by));
    }

    /// What no wait could have covered was a fault, and says nothing of the next one.
    fn counted(&self, by: Duration) -> Duration {
        if by < 2 * self.timeout { by.min(self.timeout / TIMES_AS_LATE) } else { Duration::ZERO }
    }

    pub(super) fn hear(&mut self, leader: MemberId, now: Instant) {
        if let Some((_, at)) = self.heard.replace((leader, now)).filter(|it| it.0 == leader) {
            self.was_late((now - at).saturating_sub(self.heartbeat()));
        }
    }

    pub(super) fn tick(&mut self) {
        let faded = self.tick_period() / FADING;
        self.lateness = self.lateness.saturating_sub(faded);
        self.held_up = self.held_up.saturating_sub(faded * FADES_FASTER);
    }

    /// For how many ticks the leader may be silent.
    pub(super) fn ticks(&self) -> usize {
        let (theirs, round_trip) = self.peers;
        let lateness = self.lateness.max(theirs).min(self.timeout);
        let wait = self.heartbeat() + TIMES_AS_LATE * lateness + ROUND_TRIPS * round_trip;
        (wait.div_duration_f64(self.tick_period()).round() as usize)
            .clamp(LEAST_TICKS, ELECTION_TICKS)
    }

    fn tick_period(&self) -> Duration {
        self.timeout / ELECTION_TICKS as u32
    }

    fn heartbeat(&self) -> Duration {
        self.tick_period() * HEARTBEAT_TICKS as u32
    }
}
