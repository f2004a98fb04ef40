//! The last minutes, second by second, so that whoever starts to look sees how it began.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{MissedTickBehavior, interval};

use crate::metrics::Metrics;
use crate::view::{Latencies, Second};

const SECONDS: usize = 180;

#[derive(Default)]
pub(crate) struct History {
    /// This second's small downloads, and small uploads.
    small: [[AtomicU64; Latencies::BUCKETS]; 2],
    seconds: Mutex<VecDeque<Second>>,
}

impl History {
    pub(crate) fn count_small(&self, is_upload: bool, took: Duration) {
        let bucket = Latencies::bucket(took.as_secs_f64() * 1e3);
        self.small[usize::from(is_upload)][bucket].fetch_add(1, Relaxed);
    }

    pub(super) fn seconds(&self) -> Vec<Second> {
        self.seconds.lock().iter().cloned().collect()
    }

    /// Closes a second every second. Never returns.
    pub(crate) async fn keep(&self, metrics: &Metrics) {
        let mut ticks = interval(Duration::from_secs(1));
        // After a pause, the missed seconds are empty ones, and later ones keep their places.
        ticks.set_missed_tick_behavior(MissedTickBehavior::Burst);
        let mut before = metrics.totals();
        loop {
            ticks.tick().await;
            let now = metrics.totals();
            let [uploaded_bytes, downloaded_bytes, requests, failures, refusals] =
                std::array::from_fn(|index| now[index] - before[index]);
            before = now;
            metrics.hot_names.close_second();
            let [small_gets, small_puts] = self.small.each_ref().map(|buckets| {
                let counts = (0..).zip(buckets.iter().map(|count| count.swap(0, Relaxed)));
                Latencies(counts.filter(|(_, count)| *count > 0).collect())
            });
            let mut seconds = self.seconds.lock();
            if seconds.len() == SECONDS {
                seconds.pop_front();
            }
            seconds.push_back(Second {
                uploaded_bytes,
                downloaded_bytes,
                requests,
                failures,
                refusals,
                small_gets,
                small_puts,
            });
        }
    }
}
