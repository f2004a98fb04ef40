//! What members measure about each other: who answers, who would commit fastest, and who is out of room.
//!
//! Each member pings the others, and works out how long a commit would take if it led. A leader that is
//! asked to stop hands over to the fastest.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use keelhaul_catalog::transport::remote::RoundTrip;

use super::{MemberId, Ping, Pong, Settings};

/// A read that takes this long is stuck. Less would blame a disk for a long scan on a busy machine.
pub(super) const STUCK_AFTER: Duration = Duration::from_secs(2);
/// A member that has not answered for so many rounds may be dead.
const SILENT_ROUNDS: u32 = 4;
/// A round trip that takes this long costs more than a sync that waiting for it would save.
const LONG_TRIP: Duration = Duration::from_millis(2);

#[derive(Debug)]
pub(super) struct Health {
    majority: usize,
    size: usize,
    started: Instant,
    peers: BTreeMap<MemberId, Peer>,
    clock_period: Duration,
    /// Enough that a leader whose clock is right never waits for a pong.
    most_allowance: Duration,
    allowances: BTreeMap<MemberId, Allowance>,
    /// The age of the oldest read of the store, if that is stuck.
    pub(super) stuck_for: Duration,
    /// How long the last two writes to the log took. The shorter counts, so one slow write does not.
    syncs: [Duration; 2],
    /// To the other members.
    round_trip: RoundTrip,
}

#[derive(Debug)]
struct Peer {
    round_trip: Duration,
    pong: Pong,
    /// How many pings have been sent since the pong came.
    rounds: u32,
}

/// The time that has passed by another member's clock, less the ticks that this one has made. So a
/// leader whose clock runs fast can hurry the shard's by a second or two in all, and no more.
#[derive(Debug)]
struct Allowance {
    /// That member's latest reading.
    own_us: u64,
    left: Duration,
}

impl Health {
    pub(super) fn new(settings: &Settings, now: Instant) -> Self {
        let most_allowance = settings.clock_period + 2 * settings.election_timeout;
        let allowance = |id| (id, Allowance { own_us: u64::MAX, left: most_allowance });
        Self {
            clock_period: settings.clock_period,
            most_allowance,
            allowances: settings.peers().map(allowance).collect(),
            stuck_for: Duration::ZERO,
            majority: settings.majority(),
            size: settings.size,
            started: now,
            peers: BTreeMap::new(),
            syncs: [Duration::ZERO; 2],
            round_trip: RoundTrip::default(),
        }
    }

    /// Begins a round.
    pub(super) fn ping(&mut self, now: Instant) -> Ping {
        self.peers.values_mut().for_each(|peer| peer.rounds += 1);
        self.peers.retain(|_, peer| peer.rounds <= SILENT_ROUNDS);
        Ping { sent_us: self.own_us(now) }
    }

    pub(super) fn own_us(&self, now: Instant) -> u64 {
        micros(now - self.started)
    }

    pub(super) fn receive(&mut self, from: MemberId, pong: Pong, now: Instant) {
        let round_trip = (now - self.started).saturating_sub(Duration::from_micros(pong.sent_us));
        self.round_trip.took(round_trip);
        if let Some(Allowance { own_us, left }) = self.allowances.get_mut(&from) {
            // The clock of a member that has restarted begins again.
            let passed = Duration::from_micros(pong.own_us.saturating_sub(*own_us));
            (*own_us, *left) = (pong.own_us, left.saturating_add(passed).min(self.most_allowance));
        }
        self.peers.insert(from, Peer { round_trip, pong, rounds: 0 });
    }

    pub(super) fn are_trips_long(&self) -> bool {
        self.round_trip.get() >= LONG_TRIP
    }

    pub(super) fn synced(&mut self, took: Duration) {
        self.syncs = [self.syncs[1], took];
    }

    /// How long a write to the log takes. `writing_for` is the age of one that is under way. A
    /// stuck read counts too, since a commit needs reads.
    pub(super) fn sync_time(&self, writing_for: Duration) -> Duration {
        self.syncs[0].min(self.syncs[1]).max(writing_for).max(self.stuck_for)
    }

    /// How long a commit would take if this member led, unless too few of the others answer it.
    pub(super) fn commit_time(&self, sync_time: Duration) -> Option<Duration> {
        let answer = |peer: &Peer| peer.round_trip + Duration::from_micros(peer.pong.sync_us);
        let mut times: Vec<_> = self.peers.values().map(answer).chain([Duration::ZERO]).collect();
        times.sort_unstable();
        times.get(self.majority - 1).map(|time| sync_time.max(*time))
    }

    /// The member that would commit fastest, among those that are `eligible`.
    pub(super) fn fastest(&self, eligible: impl Fn(MemberId) -> bool) -> Option<MemberId> {
        let peers = self.peers.iter().filter(|(id, _)| eligible(**id));
        Some(peers.filter_map(|(id, peer)| Some((peer.pong.commit_us?, *id))).min()?.1)
    }

    /// The most lateness that another member reports, and the longest round trip.
    pub(super) fn delays(&self) -> (Duration, Duration) {
        let late_us = self.peers.values().map(|peer| peer.pong.late_us).max();
        let round_trip = self.peers.values().map(|peer| peer.round_trip).max();
        (Duration::from_micros(late_us.unwrap_or(0)), round_trip.unwrap_or_default())
    }

    /// The last pong of each member that answers.
    pub(super) fn pongs(&self) -> impl Iterator<Item = (MemberId, &Pong)> {
        self.peers.iter().map(|(id, peer)| (*id, &peer.pong))
    }

    pub(super) fn has_heard(&self, id: MemberId) -> bool {
        self.peers.contains_key(&id)
    }

    /// Whether every other member has caught up, and has got beyond `index`.
    pub(super) fn are_all_beyond(&self, index: u64) -> bool {
        let is_beyond = |peer: &&Peer| peer.pong.commit_us.is_some() && peer.pong.applied > index;
        self.peers.values().filter(is_beyond).count() + 1 == self.size
    }

    /// Whether another member that has caught up is nearly out of room.
    pub(super) fn is_any_full(&self) -> bool {
        self.peers.values().any(|peer| peer.pong.is_full && peer.pong.commit_us.is_some())
    }

    /// Whether a disk is full, and no majority is known to have room. One full disk is a fault that
    /// the shard outlives, but a member that is silent may be too full to answer. One that has not
    /// caught up may not have measured its disk yet, and a full one begins its run again and again.
    pub(super) fn is_shard_full(&self, is_full: bool) -> bool {
        let has_room = |peer: &&Peer| !peer.pong.is_full && peer.pong.commit_us.is_some();
        let with_room = self.peers.values().filter(has_room).count();
        let is_any_full = is_full || self.peers.values().any(|peer| peer.pong.is_full);
        is_any_full && with_room + usize::from(!is_full) < self.majority
    }

    /// Whether the clocks of a majority, with this member's, allow another step of the shard's clock.
    pub(super) fn may_tick(&self) -> bool {
        let allowing = self.allowances.values().filter(|it| it.left >= self.clock_period);
        allowing.count() + 1 >= self.majority
    }

    pub(super) fn ticked(&mut self) {
        let period = self.clock_period;
        self.allowances.values_mut().for_each(|it| it.left = it.left.saturating_sub(period));
    }
}

pub(super) fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

#[cfg(test)]
mod tests {
    use keelhaul_model::ShardId;

    use super::*;

    fn health(now: Instant) -> Health {
        let settings = Settings {
            id: MemberId(1),
            size: 3,
            pairs: Vec::new(),
            shard: ShardId(0),
            election_timeout: Duration::from_millis(500),
            clock_period: Duration::from_secs(1),
            log_cache_bytes: 0,
            machine: 0,
            secret: [0; 32],
            rules: keelhaul_catalog::evaluate::evaluate,
        };
        Health::new(&settings, now)
    }

    #[test]
    fn p1_e_a_member_that_has_not_caught_up_does_not_count_as_having_room() {
        let now = Instant::now();
        let mut health = health(now);
        let has_room = Pong { commit_us: Some(1), ..Pong::default() };
        health.receive(MemberId(2), Pong { is_full: true, ..has_room }, now);
        health.receive(MemberId(3), has_room, now);
        assert!(!health.is_shard_full(false));
        health.receive(MemberId(3), Pong { commit_us: None, ..has_room }, now);
        assert!(health.is_shard_full(false), "it has yet to measure its disk");
    }
}
