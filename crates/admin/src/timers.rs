//! How long an operator's commands wait. Other times are multiples of these.

use std::time::Duration;

use keelhaul_model::limits::{LONG_LEASE, SHORT_LEASE};

/// How often a process on this machine is looked at while it starts or stops. Shorter ends the
/// command sooner, and takes more of the CPU that the process needs.
pub(crate) const POLL: Duration = Duration::from_millis(25);

/// How stale something that a person is watching may be. Shorter is livelier, and asks more of the
/// cluster.
pub(crate) const REFRESH: Duration = Duration::from_secs(1);

/// How long a node that is well may take to answer. Shorter lets one slow node hold up
/// a command for less long, and more often gives up on a busy one.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// How long after the nodes of a generation are retired the next one may serve. It is twice the time
/// for which a gateway goes on without them, so no clock's drift matters.
pub(crate) const RETIREMENT: Duration = SHORT_LEASE.saturating_mul(2);

/// The same, if abandoned members may still serve. It outlasts a gateway's leases by more than any drift.
pub(crate) const ISLANDS_RETIREMENT: Duration = LONG_LEASE.saturating_add(SHORT_LEASE);

/// How long a process may take to become ready, or to die, on a loaded machine. Longer only delays
/// the news that it never will.
pub(crate) const PROCESS_TIMEOUT: Duration = Duration::from_secs(60);

/// How long a node that has been told to stop is given before it is killed. A front may need half of it
/// to finish its requests. A restart kills none that is still serving downloads.
pub(crate) const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
