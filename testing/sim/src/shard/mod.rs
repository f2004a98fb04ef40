//! One catalog shard: the production [`Member`](keelhaul_shard::member::Member)s, with simulated
//! disks, links, clocks and clients.
//!
//! - `plan` draws the shard, its load and its kinds of fault from the seed.
//! - `scenario` is the course of a history: random `faults` and `attacks`, and then an ending that
//!   must bring the service back.
//! - `world` holds the queue of events. `member`, `disk`, `network` and `clients` handle them.
//! - `oracle` and `elections` see everything, and judge it.

/// Adds a line to the trace. Its arguments are formatted only if the trace is kept.
macro_rules! trace {
    ($world:expr, $($line:tt)+) => {
        if let Some(trace) = &mut $world.trace {
            let time = $world.now.as_secs_f64();
            trace.push_str(&format!("{time:10.6} {}\n", format_args!($($line)+)));
        }
    };
}

/// Returns a [`Violation`] unless the condition holds.
macro_rules! require {
    ($condition:expr, $check:ident, $($what:tt)+) => {
        if !$condition {
            let check = crate::shard::Check::$check;
            return Err(crate::shard::Violation { check, what: format!($($what)+) });
        }
    };
}

mod attacks;
mod clients;
mod counts;
pub(crate) mod disk;
mod elections;
mod failover;
mod faults;
mod member;
mod network;
mod oracle;
pub(crate) mod plan;
mod rules;
mod scenario;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};

pub use self::counts::{Count, Counts};
pub use self::plan::BadDisks;
use self::world::World;

/// What is not drawn from the seed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Which disks may be bad at the same time.
    pub bad_disks: BadDisks,
    /// Whether to fill [`Report::trace`]. It does not change the history.
    pub keeps_trace: bool,
}

/// What came of one history.
#[derive(Debug)]
pub struct Report {
    /// Why it failed, if it did.
    pub violation: Option<Violation>,
    /// What happened in it.
    pub counts: Counts,
    /// One line for each event.
    pub trace: String,
}

/// A check that did not hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which one.
    pub check: Check,
    /// The particulars.
    pub what: String,
}

/// What is checked in every history.
///
/// The checks whose names begin with `Lemma` are steps in the argument for the others. Harm follows
/// from breaking one only after more bad luck, so they find a bug in far fewer histories. A history
/// goes on after such a failure, and reports the harm instead if there is any. The gravest come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// A term has at most one leader.
    OneLeader,
    /// No committed entry is lost or changed.
    CommittedEntry,
    /// Every store holds exactly the effects of the committed log up to its index.
    Store,
    /// Every command in the committed log saw exactly the state that the log before it gives.
    Evaluation,
    /// An answered command is committed, with that answer. A refused one never takes effect.
    Answer,
    /// A read sees every write that was answered or seen before it began.
    Read,
    /// The logical clock never makes a record older than the time since its commit.
    Clock,
    /// A member can start from its disk, and read every entry that it asks for.
    Disk,
    /// Nothing panics.
    NoPanic,
    /// Once the faults stop, the service returns and every member catches up.
    Recovery,
    /// A leader's slow disk delays no call, and a leader of which callers complain is replaced.
    HandOver,
    /// A leader that is killed or paused is replaced in a fraction of the election timeout.
    Failover,
    /// A leader that most members can hear keeps its term, though it stalls for ever longer.
    NeedlessElection,
    /// A member with too few sound witnesses waits for an operator.
    WaitsForOperator,
    /// A member with an empty disk, or behind all its witnesses, catches up before it votes.
    CatchesUpFirst,
    /// No member votes for two candidates in one term, whatever it has forgotten.
    LemmaOneVote,
    /// A member that has forgotten votes only for a log with all that it may have helped to commit.
    LemmaInformedVote,
    /// No member enters a term until a majority has reached the one before.
    LemmaTermOrder,
    /// A member that takes part again is in a term as late as any that it was in before it started.
    LemmaRejoinTerm,
    /// A store has applied nothing that was committed in a later term than its member's.
    LemmaCommitTerm,
    /// No store is ahead of that of a leader whose reads would be confirmed.
    LemmaLeaderAhead,
}

type Verdict<T = ()> = Result<T, Violation>;

/// Runs the history that `seed` stands for.
pub fn run(seed: u64, options: Options) -> Report {
    let mut world = World::new(seed, options);
    let verdict = catch_unwind(AssertUnwindSafe(|| world.play())).unwrap_or_else(|panic| {
        Err(Violation { check: Check::NoPanic, what: crate::panic_text(&*panic) })
    });
    let violation = verdict.err().or(world.broken_lemma);
    Report { violation, counts: world.counts, trace: world.trace.unwrap_or_default() }
}
