//! The last minutes, second by second, so that whoever starts to look sees how it began.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;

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

    pub(crate) fn seconds(&self) -> Vec<Second> {
        self.seconds.lock().iter().cloned().collect()
    }

    /// Records a second, given by how much each of the gateway's totals grew in it.
    pub(super) fn close_second(&self, growth: [u64; 5]) {
        let [uploaded_bytes, downloaded_bytes, requests, failures, refusals] = growth;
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
