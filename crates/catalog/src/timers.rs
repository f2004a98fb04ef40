//! The times by which the catalog's client waits for shards. Others are multiples of these.

use std::time::Duration;

/// What a member that is well needs to answer a read. After this long more members are asked, and a
/// first retry waits twice this. Shorter adds load; longer lets one slow member show in every read.
pub(crate) const ROUND_TRIP: Duration = Duration::from_millis(1);

/// The least time between two probes of one member. Shorter notices a change sooner, and gives a
/// member that is in trouble more to answer.
pub(crate) const POLL: Duration = Duration::from_millis(20);

/// A request that is unanswered for this long causes probes, and no pause between retries is
/// longer. The request is not sent again, which would only add to the load of a busy shard. Shorter
/// finds a new leader sooner, with more probes.
pub(crate) const SUSPECT_AFTER: Duration = Duration::from_millis(100);

/// A member that leaves a probe unanswered for this long is passed over, even if it leads. Shorter
/// gets round a dead member sooner, and more often takes a busy one for dead.
pub(crate) const SILENT_AFTER: Duration = Duration::from_secs(1);
