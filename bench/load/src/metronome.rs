//! Starts open-loop arrivals on time.
//!
//! Tokio's timers fire up to a millisecond late, which is more than a small read takes. So one
//! plain thread sleeps until each arrival, and does nothing else.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::Instant;

use crate::driver::{Arrivals, OpenLoop};

/// Blocks until the last arrival.
pub(crate) fn run(mut drivers: Vec<(Arc<OpenLoop>, Arrivals)>) {
    // Linux lets a sleep run 50 us over unless it is told otherwise. If it refuses, the report
    // shows it as late starts.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::set_current_timer_slack(std::num::NonZeroU64::new(1));

    let firsts = drivers.iter_mut().map(|(_, arrivals)| arrivals.next()).zip(0..);
    let mut due: BinaryHeap<_> =
        firsts.filter_map(|(time, index): (_, usize)| Some(Reverse((time?, index)))).collect();
    while let Some(Reverse((time, index))) = due.pop() {
        std::thread::sleep(time.saturating_duration_since(Instant::now()));
        let (driver, arrivals) = &mut drivers[index];
        driver.arrive();
        due.extend(arrivals.next().map(|time| Reverse((time, index))));
    }
}
