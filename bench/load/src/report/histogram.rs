//! Distributions of waits, which many threads add to and many reports add up.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// With two digits, a wait is rounded up by under 0.8%. A third would take eight times the memory.
const SIGNIFICANT_DIGITS: u8 = 2;

/// 25 days. Longer waits count as this.
const MAX_MICROS: u64 = (1 << 41) - 1;

/// A histogram that is being filled. A run has one for each class and second, so it takes memory
/// only once it has a wait.
#[derive(Default)]
pub(crate) struct Recorder(Mutex<Option<Box<Histogram>>>);

impl Recorder {
    pub(crate) fn record(&self, wait: Duration) {
        let micros = wait.as_nanos().div_ceil(1_000).try_into().unwrap_or(u64::MAX);
        self.0.lock().get_or_insert_default().record(micros, 1);
    }

    pub(crate) fn snapshot(&self) -> Histogram {
        self.0.lock().as_deref().cloned().unwrap_or_default()
    }
}

/// In a report it is a list of the buckets that have any waits: each one's upper end in
/// microseconds, and its count.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "Vec<(u64, u64)>", from = "Vec<(u64, u64)>")]
pub(crate) struct Histogram(hdrhistogram::Histogram<u64>);

impl Default for Histogram {
    fn default() -> Self {
        Self(
            hdrhistogram::Histogram::new(SIGNIFICANT_DIGITS)
                .expect("up to five digits are allowed"),
        )
    }
}

impl Histogram {
    pub(crate) fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("it grows to hold any wait");
    }

    /// The least wait, in milliseconds, that `quantile` of all waits do not exceed.
    pub(crate) fn ms(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1e3)
    }

    fn record(&mut self, micros: u64, count: u64) {
        self.0.record_n(micros.min(MAX_MICROS), count).expect("it grows to hold any wait");
    }
}

impl From<Histogram> for Vec<(u64, u64)> {
    fn from(histogram: Histogram) -> Self {
        let buckets = histogram.0.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

impl From<Vec<(u64, u64)>> for Histogram {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut histogram = Self::default();
        buckets.into_iter().for_each(|(micros, count)| histogram.record(micros, count));
        histogram
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn histogram(micros: &[u64]) -> Histogram {
        let recorder = Recorder::default();
        micros.iter().for_each(|&wait| recorder.record(Duration::from_micros(wait)));
        // As a report would hold it.
        Vec::from(recorder.snapshot()).into()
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
