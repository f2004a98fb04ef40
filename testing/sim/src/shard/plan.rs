//! What a seed decides before its history begins.
//!
//! Each history has only some of the kinds of fault. With all of them at once a shard would rarely
//! have a leader, and the rare orders of events that need a working shard would never come up.

use std::time::Duration;

use clap::ValueEnum;
use fastrand::Rng;

use super::disk::Loss;
use super::faults::Fault;

/// Which members may have forgotten something at the same time. A member has *forgotten* from a
/// start with an old or empty disk until it has caught up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum BadDisks {
    /// One member, or in a shard of five, two with empty disks.
    #[default]
    Promised,
    /// In a shard of three, two with old disks.
    TwoOldOfThree,
    /// In a shard of three, one with an old disk and one with an empty disk.
    OldAndEmptyOfThree,
    /// In a shard of five, two with old disks.
    TwoOldOfFive,
    /// In a shard of five, one with an old disk and one with an empty disk.
    OldAndEmptyOfFive,
    /// Any number with empty disks. The shard may then wait for ever, and only safety is checked.
    AnyEmpty,
}

impl BadDisks {
    /// What `make sim` needs to be told, after a space.
    pub fn as_make_argument(self) -> String {
        let value = self.to_possible_value().filter(|_| self != Self::Promised);
        value.map_or_else(String::new, |value| format!(" SIM=--bad-disks={}", value.get_name()))
    }

    pub(super) fn allow(self, size: usize, losses: &[Loss]) -> bool {
        let old = losses.iter().filter(|loss| **loss == Loss::Old).count();
        let empty = losses.len() - old;
        let is_promised = losses.len() <= 1 || (size, old, empty) == (5, 0, 2);
        let is_added = match self {
            Self::Promised => false,
            Self::TwoOldOfThree | Self::TwoOldOfFive => (old, empty) == (2, 0),
            Self::OldAndEmptyOfThree | Self::OldAndEmptyOfFive => (old, empty) == (1, 1),
            Self::AnyEmpty => old == 0,
        };
        size > 1 && (is_promised || is_added)
    }

    fn sizes(self) -> &'static [usize] {
        match self {
            Self::Promised => &[1, 3, 3, 3, 3, 3, 3, 3, 5, 5, 5, 5, 5, 5, 5, 5],
            Self::TwoOldOfThree | Self::OldAndEmptyOfThree => &[3],
            Self::TwoOldOfFive | Self::OldAndEmptyOfFive => &[5],
            Self::AnyEmpty => &[3, 5],
        }
    }
}

/// What follows the random faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ending {
    /// The faults just stop.
    Calm,
    /// A power cut, after which one of five members never returns.
    OneStaysDown,
    /// A member starts and learns of the leader's uncommitted entries, which the leader then loses.
    LostTail,
    /// The leader's disk or links become slow.
    SlowLeader,
    /// The leader is killed or paused.
    DeadLeader,
    /// Members stall, or their links become slow, or one is wrongly told that the leader is dead.
    FalseAlarms,
    /// Most members lose their disks.
    LostMajority,
    /// So many members die for good that one which starts again has too few witnesses.
    TooFewWitnesses,
}

/// The state of the links and the disks between faults.
#[derive(Clone, Copy, Debug)]
pub(super) struct Conditions {
    /// The longest that a message usually takes.
    pub(super) latency: Duration,
    /// The longest that a sync usually takes.
    pub(super) sync: Duration,
    /// The chances that a message is lost, repeated, or late by up to several election timeouts.
    pub(super) loss: f64,
    pub(super) repeat: f64,
    pub(super) late: f64,
    /// See [`DiskUsage::log_limit`](keelhaul_shard::member::DiskUsage::log_limit).
    pub(super) log_limit: u64,
}

impl Conditions {
    pub(super) fn calm(timeout: Duration) -> Self {
        let (latency, sync) = (timeout / 200, timeout / 200);
        Self { latency, sync, loss: 0.0, repeat: 0.0, late: 0.0, log_limit: u64::MAX }
    }
}

#[derive(Debug)]
pub(super) struct Plan {
    pub(super) size: usize,
    pub(super) shard: u32,
    /// The election timeout. Most other times are multiples of it.
    pub(super) timeout: Duration,
    pub(super) clock_period: Duration,
    pub(super) clients: usize,
    /// The longest that a client rests between calls.
    pub(super) client_rest: Duration,
    /// The size of the largest values. Large ones fill Raft's messages and the log's cache.
    pub(super) value_bytes: usize,
    /// The chance that a store is flushed when its disk is measured.
    pub(super) flush: f64,
    pub(super) conditions: Conditions,
    pub(super) faults: Vec<Fault>,
    /// The longest time between two faults, and for how long they go on.
    pub(super) fault_gap: Duration,
    pub(super) faults_for: Duration,
    /// The chance that the next fault waits until the shard has a leader again.
    pub(super) wait_for_leader: f64,
    /// The chance of an [attack](super::attacks) in place of a fault.
    pub(super) attack: f64,
    /// The chance that a start has a bad disk, if [`Self::bad_disks`] allows one.
    pub(super) bad_start: f64,
    pub(super) bad_disks: BadDisks,
    pub(super) ending: Ending,
}

impl Plan {
    pub(super) fn draw(rng: &mut Rng, bad_disks: BadDisks) -> Self {
        let size = rng.pick(bad_disks.sizes());
        let timeout = Duration::from_millis(rng.pick(&[200, 500, 1000]));
        let conditions = Conditions {
            latency: timeout / rng.pick(&[500, 100, 100, 20, 8]),
            sync: timeout / rng.pick(&[500, 100, 100, 20, 8]),
            loss: rng.pick(&[0.0, 0.0, 0.01, 0.05, 0.2]),
            repeat: rng.pick(&[0.0, 0.02, 0.2]),
            late: rng.pick(&[0.0, 0.01, 0.05, 0.2]),
            log_limit: rng.pick(&[0, 0, 1 << 20, u64::MAX]),
        };
        let mut faults = Fault::ALL.to_vec();
        rng.shuffle(&mut faults);
        faults.truncate(rng.usize(2..=faults.len()));
        let endings =
            [Ending::LostTail, Ending::SlowLeader, Ending::LostMajority, Ending::TooFewWitnesses];
        let ending = match rng.usize(..12) {
            _ if size == 1 || bad_disks != BadDisks::Promised => Ending::Calm,
            index @ 0..4 => endings[index],
            4..8 if size == 5 => Ending::OneStaysDown,
            10 => Ending::DeadLeader,
            11 => Ending::FalseAlarms,
            _ => Ending::Calm,
        };
        Self {
            size,
            shard: rng.u32(..5),
            timeout,
            clock_period: timeout * rng.pick(&[1, 2, 4, 8]) / 4,
            clients: rng.usize(1..=5),
            client_rest: timeout / rng.pick(&[1, 2, 4, 16]),
            value_bytes: if rng.chance(0.01) { 150 << 10 } else { 8 },
            flush: rng.pick(&[0.05, 0.5, 1.0]),
            conditions,
            faults,
            fault_gap: timeout * rng.pick(&[1, 2, 4, 8]) / 2,
            faults_for: timeout * rng.u32(15..60),
            wait_for_leader: rng.pick(&[0.0, 0.3, 0.9]),
            attack: rng.pick(&[0.0, 0.0, 0.1, 0.5]),
            bad_start: rng.pick(&[0.0, 0.3, 0.9, 0.9]),
            bad_disks,
            ending,
        }
    }
}

/// The random choices that the simulator makes.
pub(crate) trait Draw {
    fn chance(&mut self, probability: f64) -> bool;
    fn pick<T: Copy>(&mut self, options: &[T]) -> T;
    /// A time of at most `most`.
    fn up_to(&mut self, most: Duration) -> Duration;
}

impl Draw for Rng {
    fn chance(&mut self, probability: f64) -> bool {
        self.f64() < probability
    }

    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.usize(..options.len())]
    }

    fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.u64(..=most.as_micros() as u64))
    }
}
