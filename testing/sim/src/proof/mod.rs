//! One catalog shard with the storage nodes that keep its notes: the production
//! [`Member`](keelhaul_shard::member::Member)s and [`Notebook`](keelhaul_model::note::Notebook)s.
//!
//! [`shard`](crate::shard) checks Raft, and so never loses a committed entry. Here any may be lost, and
//! the shard must then serve nobody, or get the write back.
//!
//! - `scenario` is the course of a history: one disaster after another.
//! - `minority` is a part of it in which at most one disk is old.
//! - `machines` is a second history, in which members and storage nodes fail together.
//! - `world` carries messages and calls, and judges the answers.
//! - `process` runs a member, and can bring it back with its memory.
//! - `lost_marks` knows which stops an earlier rollback excuses.

mod lost_marks;
mod machines;
mod minority;
mod process;
mod scenario;
mod world;

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};

use self::world::World;

/// What is checked in every history. The gravest come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// Whoever answers a call has every write that was confirmed before the call began.
    Confirmed,
    /// While at most one disk is old, a term has at most one leader.
    OneLeader,
    /// A shard that has stopped overwrites no log.
    Preserved,
    /// If an old storage disk beside a silent node hides a loss, that shows once the node is back.
    Reported,
    /// Nothing panics.
    NoPanic,
    /// A shard stops only on old disks, and serves again on its latest.
    FalseStop,
    /// Once the faults end, the shard serves or has stopped.
    Recovery,
}

/// What came of one history.
#[derive(Debug)]
pub struct Report {
    /// Why it failed, if it did.
    pub violation: Option<(Check, String)>,
    /// Those of [`EVENTS`] that happened in it.
    pub events: BTreeSet<&'static str>,
    /// One line for each event.
    pub trace: String,
}

/// What any long run must have seen.
pub const EVENTS: [&str; 14] = [
    "every storage node went back",
    "a warm leader passed a silent node over",
    "a history forked",
    "a bare majority served",
    "an operator vouched for a bare majority",
    "a shard stopped",
    "a shard on old disks served",
    "the latest disks were put back",
    "a list of witnesses was changed",
    "a deposed leader woke",
    "a stopped shard's leader was deposed",
    "members came back with their memory",
    "a write was back",
    "a hidden loss was reported",
];

type Verdict<T = ()> = Result<T, (Check, String)>;

/// Runs the history that `seed` stands for. Keeping its trace does not change it.
pub fn run(seed: u64, keeps_trace: bool) -> Report {
    let mut report = Report { violation: None, events: BTreeSet::new(), trace: String::new() };
    let mut play = |course: fn(&mut World) -> Verdict| {
        let mut world = World::new(seed, keeps_trace);
        let verdict = catch_unwind(AssertUnwindSafe(|| course(&mut world)))
            .unwrap_or_else(|panic| Err((Check::NoPanic, crate::panic_text(&*panic))));
        report.events.extend(world.events);
        report.trace.extend(world.trace);
        verdict
    };
    let violation = play(World::play).and_then(|()| play(World::fail_machines)).err();
    Report { violation, ..report }
}
