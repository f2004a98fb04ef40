//! The times that several parts of a storage node share.

use std::time::Duration;

/// How long an event counts as recent: a small request, for whose sake bulk work gives way, or a
/// write that the disk refused for lack of room. Longer bridges the gaps in a thinner trickle of
/// them, and is slower to notice that they have stopped.
pub(crate) const RECENT: Duration = Duration::from_secs(5);

/// A disk that answers nothing for this long is taken to hang. Shorter gets round a hung disk
/// sooner, and more often gives up on a busy one.
pub(crate) const HUNG_AFTER: Duration = Duration::from_secs(10);
