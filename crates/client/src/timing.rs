//! The few times from which the pool and the memory policy take their timers.

use std::time::Duration;

/// How often the client checks what it cannot be told of: its pings, and a shortage of memory that
/// goes on. Shorter reacts sooner, but also to shorter hiccups, and costs an idle client more.
pub(crate) const POLL_PERIOD: Duration = Duration::from_millis(100);

/// The longest that a working gateway should take over a step that needs no storage, such as a
/// welcome or a grant of slots. Shorter turns to another gateway sooner, but also when this one is
/// only busy, and so adds to the load that made it late.
pub(crate) const ANSWER_TIME: Duration = Duration::from_millis(500);

/// How long a gateway's state must have lasted before a connection moves because of it. Shorter frees
/// large transfers sooner, but moves connections off machines that were busy for a moment.
pub(crate) const SETTLE_TIME: Duration = Duration::from_secs(2);

/// How long the client goes by what a name or a proxy stood for, or waits for a gateway to return. Shorter
/// follows such changes sooner, and replaces each connection that often.
pub(crate) const MEMBERSHIP_AGE: Duration = Duration::from_secs(600);
