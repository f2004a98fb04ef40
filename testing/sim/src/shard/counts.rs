//! How often each kind of event happened. A check proves nothing about events that never did.

use std::fmt;

macro_rules! counts {
    ($($name:ident: $meaning:literal,)+) => {
        /// A kind of event.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Count {
            $(#[doc = $meaning] $name,)+
        }

        const ALL: &[(Count, &str)] = &[$((Count::$name, $meaning),)+];
    };
}

counts! {
    Message: "messages delivered",
    LostMessage: "messages lost",
    RepeatedMessage: "messages repeated",
    MessageFromTheDead: "messages delivered after their sender had started again",
    Partition: "partitions",
    Pause: "pauses",
    Crash: "crashes",
    CrashWhileRejoining: "crashes of a member that had not caught up",
    CrashWhileInstalling: "crashes between installing a store and clearing the log",
    PowerCut: "power cuts of a whole shard",
    LostLogWrite: "log writes lost in a crash",
    StoreRolledBack: "stores put back by a crash",
    OldDisk: "starts with an old disk",
    EmptyDisk: "starts with an empty disk",
    TwoEmptyDisks: "starts with an empty disk while another was empty",
    Attack: "attacks on one safeguard",
    Election: "leaders elected",
    VoteWhileRejoining: "votes by a member that had not caught up",
    Rejoin: "members that caught up after a start",
    Trim: "log writes that trimmed",
    Overwrite: "log writes that replaced entries",
    DiskRead: "reads of entries from a disk",
    StoreCopy: "copied stores installed",
    Commit: "entries committed",
    Answer: "calls answered",
    Replay: "resent commands answered from their receipts",
    SpanChange: "spans deleted or ingested",
    RefusedAsFull: "commands refused for lack of room",
    Overloaded: "calls that passed their deadlines",
    Unknown: "calls with an unknown outcome",
    WitnessRead: "reads confirmed by witnesses",
    StaleReadStopped: "stale reads that the witnesses did not confirm",
    LogRead: "reads through the log",
    OneStaysDown: "recoveries of five members with one down for good",
    LostTail: "recoveries after a witness lost the uncommitted end of its log",
    SlowLeader: "hand-overs by a slow leader",
    Failover: "dead leaders replaced in time",
    FalseAlarms: "series of false alarms with no election",
    Override: "waits ended by an operator",
}

/// A number for each [`Count`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counts([u64; ALL.len()]);

impl Default for Counts {
    fn default() -> Self {
        Self([0; ALL.len()])
    }
}

impl Counts {
    pub(super) fn note(&mut self, count: Count) {
        self.note_times(count, true);
    }

    pub(super) fn note_times(&mut self, count: Count, times: impl Into<u64>) {
        self.0[count as usize] += times.into();
    }

    /// Adds another history's counts.
    pub fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, more)| *sum += more);
    }

    /// The kinds that never happened.
    pub fn missing(&self) -> Vec<Count> {
        ALL.iter().map(|(count, _)| *count).filter(|it| self.0[*it as usize] == 0).collect()
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        ALL.iter().zip(self.0).try_for_each(|((_, meaning), n)| writeln!(f, "{n:12} {meaning}"))
    }
}
