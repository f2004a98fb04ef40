//! What a pacer and its caller say to each other.

use crate::StreamId;

/// As seen from the end that paces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Its own blocks.
    Out,
    /// Its peer's.
    In,
}

/// What shows that some blocks have arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// The answer to this ping.
    Pong(u64),
    /// That a stream's credit up to this count has been spent.
    Credit(StreamId, u64),
}

/// How one direction of a process is paced. All but `blocks` are of its widest shared window, and zero while it has none.
#[derive(Clone, Copy, Debug, Default)]
pub struct PaceReport {
    /// How many blocks have had to take turns.
    pub blocks: u64,
    /// How many may be on their way.
    pub window: f64,
    /// How many of those it keeps in the queue.
    pub reserve: f64,
    /// The seconds that they usually wait there.
    pub delay: f64,
    /// How many of those remained when bulk last paused.
    pub foreign: f64,
}
