//! The times by which this crate waits for storage nodes. Others are multiples of these.

use std::time::Duration;

/// The least time between two tries at something that may work at any moment: a dial, a seal that
/// the node is already making, or room for a link. Shorter ends the wait sooner, and costs more
/// tries.
pub(crate) const POLL: Duration = Duration::from_millis(20);

/// A node that leaves a ping or a read unanswered for this long is avoided, or its read is hedged
/// whatever the statistics say. Shorter gets round a paused node sooner, and more often shuns one
/// that is only busy.
pub(crate) const SUSPECT_AFTER: Duration = Duration::from_millis(500);

/// How long work that makes no progress is waited for, when there is another way: a late seal is
/// left to repair, and a stripe that does not fill, or finds no memory, is written as copies.
/// Longer holds memory for longer; shorter makes more repairs and more copies.
pub(crate) const STALL: Duration = Duration::from_secs(2);

/// How long it is before something that seldom changes is looked at again: a node that had no room,
/// or a link that carries nothing, of which a gateway may have a thousand. Shorter notices a change
/// sooner, at the cost of refused writes and of idle CPU.
pub(crate) const RECHECK: Duration = Duration::from_secs(5);

/// A link that is silent for this long is closed. That fails its requests, which a node that is
/// merely busy would still have answered; but until then they hold memory.
pub(crate) const DEAD_AFTER: Duration = Duration::from_secs(8);

/// How long a node that still answers pings may take over one request. It applies only when no
/// other node can take that one's place, so shorter would fail requests that a slow disk could
/// serve, and longer would only hold their memory.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
