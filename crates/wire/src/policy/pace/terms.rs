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
