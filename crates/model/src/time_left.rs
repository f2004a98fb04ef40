//! A deadline, as it crosses the network.
//!
//! Machines do not share a clock, so a request says how many milliseconds it has left, and the
//! receiver counts them from its arrival. 0 stands for no deadline (O-75).

use std::time::Duration;

/// The field for a request that has this much time left. It is rounded up, and so is never 0.
pub fn encode(time_left: Duration) -> u32 {
    u32::try_from(time_left.as_millis() + 1).unwrap_or(u32::MAX)
}

/// The time that a request has left, if it says.
pub fn decode(time_left_ms: u32) -> Option<Duration> {
    (time_left_ms > 0).then(|| Duration::from_millis(time_left_ms.into()))
}
