//! The times that several parts of a member share. Raft's own are fractions of its election
//! timeout.

use std::time::Duration;

/// How long a member waits before it tries again what has failed, such as a dial or a copy of the
/// store. Shorter brings it back sooner, and costs more while the trouble lasts.
pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(250);

/// The pause between two pieces of heavy work on the disk: passes of the scrub, or copies of a
/// store for which there was no room. Shorter finds damage or room sooner, and keeps the disk
/// busier.
pub(crate) const REST: Duration = Duration::from_secs(5);
