//! What the gateway counts. Each series is looked up once, so a request only touches atomics.

use std::time::Instant;

use keelhaul_model::Outcome;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Registry, Unit};

/// The values of the `operation` label.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Put,
    Get,
    Copy,
    Head,
    Delete,
    List,
    Multipart,
    Bucket,
    Admin,
    /// Turned away before its operation was known.
    Rejected,
}

const KINDS: [&str; 10] =
    ["put", "get", "copy", "head", "delete", "list", "multipart", "bucket", "admin", "rejected"];
const OUTCOMES: [&str; 4] = ["done", "refused", "failed", "unknown"];

impl Kind {
    pub(crate) fn name(self) -> &'static str {
        KINDS[self as usize]
    }
}

type Labels<const N: usize> = [(&'static str, &'static str); N];

pub(crate) struct Metrics {
    pub(crate) uploaded: Counter,
    pub(crate) downloaded: Counter,
    pub(crate) dropped_read_ahead: Counter,
    pub(crate) checkpoints: Counter,
    requests: Family<Labels<2>, Counter>,
    open: Family<Labels<1>, Gauge>,
    durations: Family<Labels<1>, Histogram, fn() -> Histogram>,
    by_kind: [Series; KINDS.len()],
}

struct Series {
    requests: [Counter; OUTCOMES.len()],
    open: Gauge,
    duration: Histogram,
}

/// A request that is counted as open.
pub(crate) struct InFlight<'a>(&'a Series);

impl Default for Metrics {
    fn default() -> Self {
        let requests = Family::<Labels<2>, Counter>::default();
        let open = Family::<Labels<1>, Gauge>::default();
        // From 250 microseconds to over two minutes.
        let histogram: fn() -> Histogram = || Histogram::new(exponential_buckets(250e-6, 2.0, 20));
        let durations = Family::new_with_constructor(histogram);
        let by_kind = KINDS.map(|kind| {
            let operation = ("operation", kind);
            Series {
                requests: OUTCOMES
                    .map(|o| requests.get_or_create_owned(&[operation, ("outcome", o)])),
                open: open.get_or_create_owned(&[operation]),
                duration: durations.get_or_create_owned(&[operation]),
            }
        });
        Self {
            uploaded: Counter::default(),
            downloaded: Counter::default(),
            dropped_read_ahead: Counter::default(),
            checkpoints: Counter::default(),
            requests,
            open,
            durations,
            by_kind,
        }
    }
}

impl Metrics {
    pub(crate) fn register(&self, registry: &mut Registry) {
        registry.register("requests", "Requests that have ended", self.requests.clone());
        registry.register("open_requests", "Requests being served", self.open.clone());
        registry.register("checkpoints", "Checkpoints of uploads", self.checkpoints.clone());
        let help = "From a request's opening to its success, the client's own pace included";
        registry.register_with_unit(
            "request_duration",
            help,
            Unit::Seconds,
            self.durations.clone(),
        );
        for (name, help, counter) in [
            ("uploaded", "Verified bytes taken from clients", &self.uploaded),
            ("downloaded", "Verified bytes queued for clients", &self.downloaded),
            (
                "dropped_read_ahead",
                "Bytes dropped as credit was taken back",
                &self.dropped_read_ahead,
            ),
        ] {
            registry.register_with_unit(name, help, Unit::Bytes, counter.clone());
        }
    }

    pub(crate) fn begin(&self, kind: Kind) -> InFlight<'_> {
        let series = &self.by_kind[kind as usize];
        series.open.inc();
        InFlight(series)
    }
}

impl InFlight<'_> {
    pub(crate) fn end(self, outcome: Outcome, started: Instant) {
        self.0.requests[outcome as usize].inc();
        if outcome == Outcome::Done {
            self.0.duration.observe(started.elapsed().as_secs_f64());
        }
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.open.dec();
    }
}
