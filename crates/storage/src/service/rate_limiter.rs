//! Keeps repair within its rate, which bounds what it takes of the network and the cores. What it takes of
//! the disk is bounded by the [idle time](super::idle_time).
//!
//! Repair gets what clients leave of its rate, and never less than a quarter. So an idle node is
//! refilled at full speed, and a busy one is refilled too.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

/// Short enough that an interval's bytes are no burst, and long enough that small chunks share a sync.
const INTERVAL: Duration = Duration::from_millis(4);

/// The share of its rate that repair keeps however busy the node is.
const LEAST_SHARE: f64 = 0.25;

/// What one fetch is allowed.
#[derive(Clone, Copy)]
pub(super) struct FetchLimits {
    /// Zero is no limit.
    pub(super) bytes_a_second: u64,
    pub(super) gives_way: bool,
}

/// One for the node, whatever number of fetches it has.
#[derive(Default)]
pub(super) struct RateLimiter {
    /// Bytes moved for clients in this interval.
    served: AtomicU64,
    /// Bytes that repair has been let copy ahead of time. Steps queue for the lock in order.
    debt: Mutex<f64>,
}

impl RateLimiter {
    pub(super) fn note_served(&self, bytes: u64) {
        self.served.fetch_add(bytes, Relaxed);
    }

    /// Waits until repair may copy so many bytes. Time in which it asks for none is not saved up.
    pub(super) async fn admit(&self, bytes: u64, limits: FetchLimits) {
        if limits.bytes_a_second == 0 {
            return;
        }
        let mut debt = self.debt.lock().await;
        while *debt > 0.0 {
            self.served.store(0, Relaxed);
            let started = Instant::now();
            sleep(INTERVAL).await;
            let due =
                limits.bytes_a_second as f64 * started.elapsed().min(4 * INTERVAL).as_secs_f64();
            let served = if limits.gives_way { self.served.load(Relaxed) as f64 } else { 0.0 };
            *debt -= (due - served).max(due * LEAST_SHARE);
        }
        *debt += bytes as f64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 1_000_000;

    /// Copies a second's worth while clients move `load` bytes a second. Returns when each
    /// hundredth of it was admitted, in ms.
    async fn admissions(load: u64, gives_way: bool) -> Vec<u128> {
        let (rate_limiter, limits) =
            (RateLimiter::default(), FetchLimits { bytes_a_second: RATE, gives_way });
        rate_limiter.admit(1, limits).await;
        sleep(Duration::from_secs(60)).await;
        let (started, mut times) = (Instant::now(), Vec::new());
        let clients = async {
            loop {
                rate_limiter.note_served(load / 1000);
                sleep(Duration::from_millis(1)).await;
            }
        };
        let repair = async {
            for _ in 0..100 {
                rate_limiter.admit(RATE / 100, limits).await;
                times.push(started.elapsed().as_millis());
            }
        };
        tokio::select! { () = clients => {}, () = repair => {} }
        times
    }

    #[tokio::test(start_paused = true)]
    async fn repair_is_even_and_saves_up_nothing() {
        for (time, due) in admissions(0, true).await.into_iter().zip((0..).step_by(10)) {
            assert!(time.abs_diff(due) <= INTERVAL.as_millis(), "{time} ms, for {due}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn repair_gets_what_clients_leave_but_does_not_starve() {
        for (load, gives_way, ms) in
            [(RATE / 2, true, 2000), (9 * RATE, true, 4000), (9 * RATE, false, 1000)]
        {
            let took = admissions(load, gives_way).await[99];
            assert!(took.abs_diff(ms) < ms / 20, "{took} ms beside {load} bytes a second");
        }
    }
}
