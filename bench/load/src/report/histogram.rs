//! Distributions of waits, which many threads add to without a lock and many reports add up.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Each doubling is cut into 2^7 buckets, so a wait is rounded up by under 0.8%.
const PRECISION_BITS: u32 = 7;

/// In microseconds: 25 days.
const MAX_BITS: u32 = 41;

const PAGE: usize = 1 << PRECISION_BITS;

/// A histogram that is being filled. A run has one for each class and second, so the buckets of
/// a doubling are made only when a wait falls into it.
pub(crate) struct Recorder {
    pages: [OnceLock<Box<[AtomicU32; PAGE]>>; (MAX_BITS - PRECISION_BITS + 1) as usize],
}

impl Default for Recorder {
    fn default() -> Self {
        Self { pages: std::array::from_fn(|_| OnceLock::new()) }
    }
}

impl Recorder {
    pub(crate) fn record(&self, wait: Duration) {
        let micros = wait.as_nanos().div_ceil(1_000).min((1 << MAX_BITS) - 1) as u64;
        let page = (u64::BITS - micros.leading_zeros()).saturating_sub(PRECISION_BITS);
        let bucket = (micros >> page.saturating_sub(1)) as usize % PAGE;
        let new_page = || Box::new(std::array::from_fn(|_| AtomicU32::new(0)));
        self.pages[page as usize].get_or_init(new_page)[bucket].fetch_add(1, Relaxed);
    }

    pub(crate) fn snapshot(&self) -> Histogram {
        let mut counts = BTreeMap::new();
        for (page, buckets) in self.pages.iter().enumerate() {
            for (bucket, count) in buckets.get().into_iter().flat_map(|b| b.iter()).enumerate() {
                let micros = match page {
                    0 => bucket as u64,
                    _ => (((PAGE + bucket + 1) as u64) << (page - 1)) - 1,
                };
                if let count @ 1.. = count.load(Relaxed) {
                    counts.insert(micros, count.into());
                }
            }
        }
        Histogram(counts)
    }
}

/// How many waits fell into each bucket, by the bucket's upper end in microseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "Vec<(u64, u64)>", from = "Vec<(u64, u64)>")]
pub(crate) struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    pub(crate) fn add(&mut self, other: &Self) {
        for (micros, count) in &other.0 {
            *self.0.entry(*micros).or_default() += count;
        }
    }

    /// The least wait, in milliseconds, that `quantile` of all waits do not exceed.
    pub(crate) fn ms(&self, quantile: f64) -> Option<f64> {
        let rank = (quantile * self.0.values().sum::<u64>() as f64).ceil() as u64;
        let mut seen = 0;
        let (micros, _) = self.0.iter().find(|(_, count)| {
            seen += **count;
            seen >= rank
        })?;
        Some(*micros as f64 / 1e3)
    }
}

impl From<Histogram> for Vec<(u64, u64)> {
    fn from(histogram: Histogram) -> Self {
        histogram.0.into_iter().collect()
    }
}

impl From<Vec<(u64, u64)>> for Histogram {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        Self(buckets.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn histogram(micros: &[u64]) -> Histogram {
        let recorder = Recorder::default();
        micros.iter().for_each(|&wait| recorder.record(Duration::from_micros(wait)));
        recorder.snapshot()
    }

    proptest! {
        #[test]
        fn a_percentile_of_two_added_up_is_never_too_low_and_under_1_percent_too_high(
            mut waits in prop::collection::vec((0..1u64 << 41, 0..41).prop_map(|(n, s)| n >> s), 1..300),
            quantile in 0.01..=1.0f64,
        ) {
            let (front, back) = waits.split_at(waits.len() / 2);
            let mut sum = histogram(front);
            sum.add(&histogram(back));
            waits.sort_unstable();
            let exact = waits[(quantile * waits.len() as f64).ceil() as usize - 1] as f64 / 1e3;
            prop_assert!((exact..=exact * 1.008).contains(&sum.ms(quantile).unwrap()));
        }
    }
}
