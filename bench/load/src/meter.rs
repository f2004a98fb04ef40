//! The counters that operations write to while a run goes on. Only failures take a lock.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::failure::Failure;
use crate::report::{ClassCounts, ClassReport, Recorder, SecondReport};
use crate::timeline::Timeline;

/// How many different failures a class quotes.
const MAX_REASONS: usize = 8;

/// One class's figures. An operation belongs to the second of its intended start, and bytes to the
/// second in which they move.
pub(crate) struct Meter {
    timeline: Timeline,
    /// Paced operations may last longer than the run, so those from the warm-up count if they end
    /// after it. In any class, so do failures.
    is_slow: bool,
    seconds: Box<[Second]>,
    first_byte: Recorder,
    commit: Recorder,
    delay: Recorder,
    late_start: Recorder,
    offered_bytes: AtomicU64,
    wrong: AtomicU64,
    unfinished: AtomicU64,
    not_found: AtomicU64,
    conditions_failed: AtomicU64,
    aborted: AtomicU64,
    cancelled: AtomicU64,
    skipped: AtomicU64,
    warmup_errors: AtomicU64,
    reasons: Mutex<BTreeMap<String, u64>>,
}

#[derive(Default)]
struct Second {
    ops: AtomicU64,
    errors: AtomicU64,
    bytes: AtomicU64,
    latency: Recorder,
}

/// How far an operation got with its body.
#[derive(Clone, Copy)]
pub(crate) enum Milestone {
    None,
    FirstByte(Option<Instant>),
    LastByte(Option<Instant>),
}

impl Meter {
    pub(crate) fn new(timeline: Timeline, is_slow: bool) -> Self {
        let zero = AtomicU64::default;
        Self {
            timeline,
            is_slow,
            seconds: (0..timeline.seconds()).map(|_| Second::default()).collect(),
            first_byte: Recorder::default(),
            commit: Recorder::default(),
            delay: Recorder::default(),
            late_start: Recorder::default(),
            offered_bytes: zero(),
            wrong: zero(),
            unfinished: zero(),
            not_found: zero(),
            conditions_failed: zero(),
            aborted: zero(),
            cancelled: zero(),
            skipped: zero(),
            warmup_errors: zero(),
            reasons: Mutex::default(),
        }
    }

    /// An arrival that found a free stream starts now.
    pub(crate) fn started(&self, intended: Instant) {
        if self.timeline.counts(intended) {
            self.late_start.record(intended.elapsed());
        }
    }

    pub(crate) fn offered(&self, intended: Instant, bytes: u64) {
        if self.timeline.counts(intended) {
            self.offered_bytes.fetch_add(bytes, Relaxed);
        }
    }

    pub(crate) fn skipped(&self, intended: Instant) {
        if self.timeline.counts(intended) {
            self.skipped.fetch_add(1, Relaxed);
        }
    }

    pub(crate) fn moved(&self, bytes: u64) {
        let now = Instant::now();
        if self.timeline.counts(now) {
            self.second(now).bytes.fetch_add(bytes, Relaxed);
        }
    }

    /// A flush has reached a follower.
    pub(crate) fn delayed(&self, now: Instant, delay: Duration) {
        if now >= self.timeline.zero {
            self.delay.record(delay);
        }
    }

    /// An operation has ended, well if there is no `failure`.
    pub(crate) fn ended(&self, intended: Instant, failure: Option<&Failure>, got_to: Milestone) {
        let now = Instant::now();
        if let Some(failure) = failure.filter(|failure| failure.is_fault()) {
            return self.failed(intended, failure, got_to);
        }
        if (if self.is_slow { now } else { intended }) < self.timeline.zero {
            return;
        }
        match got_to {
            // A download that is cancelled before its first byte has waited at least this long.
            Milestone::FirstByte(first) if first.unwrap_or(now) >= self.timeline.zero => {
                self.first_byte.record(first.unwrap_or(now) - intended);
            }
            Milestone::LastByte(last) if failure.is_none() => {
                self.commit.record(now - last.unwrap_or(intended));
            }
            _ => {}
        }
        let second = self.second(intended);
        if failure != Some(&Failure::Cancelled) {
            second.ops.fetch_add(1, Relaxed);
        }
        if !matches!(failure, Some(Failure::Aborted | Failure::Cancelled)) {
            second.latency.record(now - intended);
        }
        let kind = match failure {
            Some(Failure::NotFound) => &self.not_found,
            Some(Failure::ConditionFailed) => &self.conditions_failed,
            Some(Failure::Aborted) => &self.aborted,
            Some(Failure::Cancelled) => &self.cancelled,
            _ => return,
        };
        kind.fetch_add(1, Relaxed);
    }

    fn failed(&self, intended: Instant, failure: &Failure, got_to: Milestone) {
        self.quote(failure);
        let second = self.second(intended);
        let counted = Instant::now() >= self.timeline.zero;
        let kind = match failure {
            // A wrong byte is never excused by the warm-up.
            Failure::Wrong(_) => &self.wrong,
            Failure::Unfinished => &self.unfinished,
            _ if counted => &second.errors,
            _ => &self.warmup_errors,
        };
        kind.fetch_add(1, Relaxed);
        if counted {
            let for_ever = self.timeline.for_ever();
            second.latency.record(for_ever);
            match got_to {
                Milestone::FirstByte(_) => self.first_byte.record(for_ever),
                Milestone::LastByte(_) => self.commit.record(for_ever),
                Milestone::None => {}
            }
        }
    }

    fn quote(&self, failure: &Failure) {
        let (reason, mut reasons) = (failure.to_string(), self.reasons.lock());
        if reasons.len() < MAX_REASONS || reasons.contains_key(&reason) {
            *reasons.entry(reason).or_default() += 1;
        }
    }

    fn second(&self, moment: Instant) -> &Second {
        &self.seconds[self.timeline.second(moment)]
    }

    /// `offer` says how the class's offered bytes are reckoned.
    pub(crate) fn report(&self, offer: Offer) -> ClassReport {
        let seconds = self.seconds.iter().map(|second| SecondReport {
            ops: second.ops.load(Relaxed),
            errors: second.errors.load(Relaxed),
            bytes: second.bytes.load(Relaxed),
            p99_ms: None,
            latency_us: second.latency.snapshot(),
        });
        ClassReport {
            counts: ClassCounts {
                wrong: self.wrong.load(Relaxed),
                unfinished: self.unfinished.load(Relaxed),
                not_found: self.not_found.load(Relaxed),
                conditions_failed: self.conditions_failed.load(Relaxed),
                aborted: self.aborted.load(Relaxed),
                cancelled: self.cancelled.load(Relaxed),
                skipped: self.skipped.load(Relaxed),
                warmup_errors: self.warmup_errors.load(Relaxed),
            },
            offered_bytes: match offer {
                Offer::Arrivals => Some(self.offered_bytes.load(Relaxed)),
                Offer::Paced { bytes_per_second, time } => {
                    Some((bytes_per_second * time.as_secs_f64()).round() as u64)
                }
                Offer::Unlimited => None,
            },
            reasons: self.reasons.lock().clone(),
            seconds: seconds.collect(),
            first_byte_us: self.first_byte.snapshot(),
            commit_us: self.commit.snapshot(),
            delay_us: self.delay.snapshot(),
            late_start_us: self.late_start.snapshot(),
            ..ClassReport::default()
        }
    }
}

/// What a class asks of the store.
#[derive(Clone, Copy)]
pub(crate) enum Offer {
    Arrivals,
    Paced { bytes_per_second: f64, time: Duration },
    Unlimited,
}

/// The streams that are open at the store.
#[derive(Default)]
pub(crate) struct StreamGauge {
    open: AtomicI64,
    peak: AtomicI64,
}

impl StreamGauge {
    pub(crate) fn opened(&self) {
        let open = self.open.fetch_add(1, Relaxed) + 1;
        if open > self.peak.load(Relaxed) {
            self.peak.fetch_max(open, Relaxed);
        }
    }

    pub(crate) fn closed(&self) {
        self.open.fetch_sub(1, Relaxed);
    }

    pub(crate) fn open(&self) -> u64 {
        self.open.load(Relaxed).max(0) as u64
    }

    /// The most that were open at one time since the last call.
    pub(crate) fn take_peak(&self) -> u64 {
        self.peak.swap(self.open.load(Relaxed), Relaxed).max(0) as u64
    }
}
