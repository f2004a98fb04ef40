//! The keeper's times, apart from those in its config. Others are multiples of these.

use std::time::Duration;

/// How long writes that are on their way are given to arrive: seals, before a chunk counts as short
/// of a copy, and commits, before a range is frozen again. Shorter causes needless repairs and
/// stalls writers; longer delays repairs and moves.
pub(crate) const SETTLE: Duration = Duration::from_millis(250);

/// How often every storage node is asked for its status, and the jobs that wait for news look for
/// it. Shorter notices a dead node sooner, and costs the keeper a request for each node each time.
pub(crate) const ROUND: Duration = Duration::from_secs(1);

/// A node answers a probe from memory, so one that takes longer than this counts as silent. Shorter
/// notices a paused node sooner, and more often misses the answer of a busy one.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_millis(1500);

/// How long work that has failed rests, and gives way to other work. Shorter resumes it sooner, and
/// spends more on a fault that lasts.
pub(crate) const RETRY_AFTER: Duration = Duration::from_secs(2);

/// How long a storage node may take over a request that needs its disk. Shorter gets round a hung
/// disk sooner, and more often gives up on a busy one.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
