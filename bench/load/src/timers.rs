//! The times that several parts of the load generator share.

use std::time::Duration;

/// The pause before something is tried again, such as a dial or a look for the other parts of a
/// run. Shorter shows a recovery more exactly, and loads a store that is down.
pub(crate) const POLL: Duration = Duration::from_millis(100);

/// How long operations may go on after the run's end, and how long a dial may take. Shorter counts
/// more slow operations as failed; longer makes the run longer.
pub(crate) const GRACE: Duration = Duration::from_secs(10);

/// Outside the run proper, an operation gets this long, and a second more for each megabyte. Longer
/// only delays the news that the store hangs.
pub(crate) const OPERATION_TIMEOUT: Duration = Duration::from_secs(120);
