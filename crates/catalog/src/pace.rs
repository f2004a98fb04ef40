//! How many rows the keeper removes in one transaction.
//!
//! Clients' commits wait behind it, so it should be small. But clients go on making garbage when
//! a shard is slow, as they have many writes in flight, and the keeper has one for each range. So
//! the size follows the time that the last one took, which holds the rate steady.

use std::time::Duration;

use tokio::time::Instant;

const LEAST_ROWS: usize = 64;
const MOST_ROWS: usize = 1024;
/// Several times what a member takes to remove a row, or a large batch would cause a larger one.
const TIME_PER_ROW: Duration = Duration::from_micros(100);

/// Belongs to one run of removals from one range.
#[derive(Clone, Copy, Debug)]
pub struct Pace(usize);

impl Default for Pace {
    fn default() -> Self {
        Self(LEAST_ROWS)
    }
}

impl Pace {
    /// How many rows the next transaction should have.
    pub fn rows(&self) -> usize {
        self.0
    }

    pub(crate) async fn time<T>(&mut self, removal: impl Future<Output = T>) -> T {
        let started = Instant::now();
        let result = removal.await;
        let rows = started.elapsed().div_duration_f32(TIME_PER_ROW) as usize;
        self.0 = rows.clamp(LEAST_ROWS, MOST_ROWS);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_shard_gets_larger_batches_within_bounds() {
        let mut pace = Pace::default();
        for (took_ms, rows) in [(50, 500), (5000, MOST_ROWS), (1, LEAST_ROWS)] {
            pace.time(tokio::time::sleep(Duration::from_millis(took_ms))).await;
            assert!(pace.rows().abs_diff(rows) <= 10, "{pace:?} after {took_ms} ms");
        }
    }
}
