//! What a pacer and its caller say to each other.

use crate::StreamId;

/// As seen from the end that paces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Direction {
    /// Its own blocks.
    #[default]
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

/// How one of a process's shared windows stands. The figures after `blocks` are zero while it paces nothing.
#[derive(Clone, Copy, Debug)]
pub struct PaceReport {
    /// The seconds of the shortest empty round trip that its connections may have.
    pub distance: f64,
    /// How many blocks have had to take turns.
    pub blocks: u64,
    /// How many may be on their way.
    pub window: f64,
    /// The seconds that they usually wait in the network.
    pub delay: f64,
    /// The seconds that they may wait there.
    pub allowed: f64,
    /// The seconds of delay that remained when bulk last paused.
    pub foreign: f64,
    /// The seconds that a connection usually waits for its turn.
    pub wait: f64,
}
