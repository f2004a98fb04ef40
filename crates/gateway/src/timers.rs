//! The times that several parts of the gateway share.

use std::time::Duration;

/// How often the gateway looks whether it reaches the root shard, or tries again what failed in the
/// background. Each time costs a shard one small request; longer tells clients of trouble later.
pub(crate) const CHECK_EVERY: Duration = Duration::from_millis(400);

/// How long the root shard or a keeper may take to answer at all, before it counts as out of reach.
/// It outlasts most elections, since every client acts on the news; longer would keep clients on a
/// gateway that is cut off.
pub(crate) const PEER_TIMEOUT: Duration = Duration::from_millis(1500);

/// A client that takes longer than this over a body is slow. Its upload then reserves its key,
/// which costs a write to the catalog, and an answer that it has not read may be dropped for the
/// sake of its memory. Longer spares more clients both, and lets them hold memory for longer.
pub(crate) const SLOW_CLIENT: Duration = Duration::from_secs(1);
