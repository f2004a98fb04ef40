//! What a run found. Every percentile is derived from a histogram that the report also holds, so
//! the reports of a run's parts add up to exactly the report of the whole.

mod histogram;
mod table;

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};

pub(crate) use self::histogram::{Histogram, Recorder};
use crate::Error;
use crate::workload::Part;

/// The result of a run. It serializes to the JSON that `docs/guide/bench.md` describes, and displays
/// as a table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub(crate) workload: String,
    pub(crate) bucket: String,
    /// What the parts agreed to call the run. It is empty if there was only one.
    #[serde(default)]
    pub(crate) run: String,
    pub(crate) parts: Vec<Part>,
    /// When counting began.
    pub(crate) start_unix_s: f64,
    pub(crate) duration_s: f64,
    pub(crate) peak_streams: u64,
    pub(crate) late_start_p99_ms: f64,
    pub(crate) reconnects: Vec<ReconnectReport>,
    pub(crate) classes: BTreeMap<String, ClassReport>,
    /// At the start of each second.
    pub(crate) open_streams: Vec<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReconnectReport {
    pub at_s: f64,
    pub connections: u64,
    pub p99_s: f64,
    pub max_s: f64,
    pub wait_us: Histogram,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClassReport {
    /// Where the class is in its file.
    pub position: usize,
    pub ops: u64,
    pub errors: u64,
    #[serde(flatten)]
    pub counts: ClassCounts,
    pub bytes: u64,
    pub offered_bytes: Option<u64>,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub first_byte_p99_ms: Option<f64>,
    pub commit_p99_ms: Option<f64>,
    pub delay_p50_ms: Option<f64>,
    pub delay_p99_ms: Option<f64>,
    pub reasons: BTreeMap<String, u64>,
    pub seconds: Vec<SecondReport>,
    pub first_byte_us: Histogram,
    pub commit_us: Histogram,
    #[serde(default)]
    pub delay_us: Histogram,
    pub late_start_us: Histogram,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClassCounts {
    pub wrong: u64,
    pub unfinished: u64,
    pub not_found: u64,
    pub conditions_failed: u64,
    pub aborted: u64,
    pub cancelled: u64,
    pub skipped: u64,
    pub warmup_errors: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SecondReport {
    pub ops: u64,
    pub errors: u64,
    pub bytes: u64,
    pub p99_ms: Option<f64>,
    pub latency_us: Histogram,
}

impl Report {
    /// Reads a report that [`Self::save`] wrote.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let text = std::fs::read(path).map_err(Error::file(path))?;
        serde_json::from_slice(&text).map_err(|error| Error::file(path)(error.into()))
    }

    /// Writes the report as JSON.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        let json = serde_json::to_string(self).map_err(|error| Error::file(path)(error.into()))?;
        std::fs::write(path, json + "\n").map_err(Error::file(path))
    }

    /// How many answers were wrong.
    pub fn wrong(&self) -> u64 {
        self.classes.values().map(|class| class.counts.wrong).sum()
    }

    /// Adds the report of another part of the same run.
    pub fn merge(mut self, other: Self) -> Result<Self, Error> {
        let shape = |report: &Self| {
            let classes: Vec<_> = report.classes.keys().cloned().collect();
            let parts = report.parts.first().map(|part| part.count);
            (report.bucket.clone(), report.duration_s, report.reconnects.len(), classes, parts)
        };
        if shape(&self) != shape(&other) || self.run != other.run {
            return Err(Error::Merge("they are not of the same run"));
        }
        if other.parts.iter().any(|part| self.parts.contains(part)) {
            return Err(Error::Merge("one part is there twice"));
        }
        self.parts.extend(other.parts);
        for (open, more) in self.open_streams.iter_mut().zip(other.open_streams) {
            *open += more;
        }
        // The parts' own peaks may not have come at the same time, so they cannot be added.
        let peaks = [self.peak_streams, other.peak_streams];
        self.peak_streams = self.open_streams.iter().copied().chain(peaks).max().unwrap_or(0);
        for (event, more) in self.reconnects.iter_mut().zip(other.reconnects) {
            event.connections += more.connections;
            event.wait_us.add(&more.wait_us);
        }
        for (class, more) in self.classes.values_mut().zip(other.classes.into_values()) {
            class.add(more);
        }
        Ok(self.summed_up())
    }

    /// Works out every total and percentile.
    pub(crate) fn summed_up(mut self) -> Self {
        let mut late_start = Histogram::default();
        for class in self.classes.values_mut() {
            class.sum_up();
            late_start.add(&class.late_start_us);
        }
        self.late_start_p99_ms = late_start.ms(0.99).unwrap_or(0.0);
        for event in &mut self.reconnects {
            let seconds = |quantile| event.wait_us.ms(quantile).unwrap_or(0.0) / 1e3;
            (event.p99_s, event.max_s) = (seconds(0.99), seconds(1.0));
        }
        self
    }
}

impl ClassReport {
    fn add(&mut self, other: Self) {
        self.counts.add(&other.counts);
        self.offered_bytes = self.offered_bytes.zip(other.offered_bytes).map(|(a, b)| a + b);
        for (reason, count) in other.reasons {
            *self.reasons.entry(reason).or_default() += count;
        }
        for (second, more) in self.seconds.iter_mut().zip(other.seconds) {
            second.ops += more.ops;
            second.errors += more.errors;
            second.bytes += more.bytes;
            second.latency_us.add(&more.latency_us);
        }
        self.first_byte_us.add(&other.first_byte_us);
        self.commit_us.add(&other.commit_us);
        self.delay_us.add(&other.delay_us);
        self.late_start_us.add(&other.late_start_us);
    }

    fn sum_up(&mut self) {
        let mut latency = Histogram::default();
        for second in &mut self.seconds {
            second.p99_ms = second.latency_us.ms(0.99);
            latency.add(&second.latency_us);
        }
        self.ops = self.seconds.iter().map(|second| second.ops).sum();
        self.errors = self.seconds.iter().map(|second| second.errors).sum();
        self.bytes = self.seconds.iter().map(|second| second.bytes).sum();
        [self.p50_ms, self.p99_ms, self.p999_ms] = [0.5, 0.99, 0.999].map(|q| latency.ms(q));
        self.first_byte_p99_ms = self.first_byte_us.ms(0.99);
        self.commit_p99_ms = self.commit_us.ms(0.99);
        [self.delay_p50_ms, self.delay_p99_ms] = [0.5, 0.99].map(|q| self.delay_us.ms(q));
    }
}

impl ClassCounts {
    fn add(&mut self, other: &Self) {
        self.wrong += other.wrong;
        self.unfinished += other.unfinished;
        self.not_found += other.not_found;
        self.conditions_failed += other.conditions_failed;
        self.aborted += other.aborted;
        self.cancelled += other.cancelled;
        self.skipped += other.skipped;
        self.warmup_errors += other.warmup_errors;
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::failure::Failure;
    use crate::meter::{Meter, Milestone, Offer};
    use crate::timeline::Timeline;

    /// A part of a 60 s run, after its trip through JSON.
    fn part(index: u32, successes: u32, failures: &[Failure], open_streams: [u64; 2]) -> Report {
        let zero = Instant::now();
        let end = zero + Duration::from_secs(60);
        let meter = Meter::new(Timeline { start: zero, zero, end }, false);
        let endings = (0..successes).map(|_| None).chain(failures.iter().map(Some));
        endings.for_each(|failure| meter.ended(zero, failure, Milestone::LastByte(None)));
        let report = Report {
            parts: vec![Part { index, count: 2 }],
            peak_streams: open_streams.into_iter().max().unwrap(),
            open_streams: open_streams.to_vec(),
            classes: [("put".to_owned(), meter.report(Offer::Unlimited))].into(),
            ..Report::default()
        };
        serde_json::from_str(&serde_json::to_string(&report.summed_up()).unwrap()).unwrap()
    }

    #[test]
    fn failed_and_unfinished_operations_wait_longer_than_the_run() {
        let failures = [Failure::error("no"), Failure::Unfinished, Failure::Cancelled];
        let put = &part(0, 98, &failures, [0, 0]).classes["put"];
        assert_eq!((put.ops, put.errors, put.counts.unfinished), (98, 1, 1));
        assert!(put.p50_ms < Some(60_000.0));
        assert!(put.p99_ms > Some(70_000.0) && put.commit_p99_ms > Some(70_000.0));
    }

    #[test]
    fn merged_percentiles_and_peaks_are_those_of_the_whole() {
        let (unlucky, lucky) =
            (part(0, 9, &[Failure::error("no")], [5, 1]), part(1, 190, &[], [2, 4]));
        assert!(unlucky.clone().merge(unlucky.clone()).is_err());
        let whole = unlucky.merge(lucky).unwrap();
        let put = &whole.classes["put"];
        assert_eq!((put.ops, put.errors, whole.peak_streams), (199, 1, 7));
        assert!(put.p99_ms < Some(60_000.0) && put.p999_ms > Some(70_000.0));
    }
}
