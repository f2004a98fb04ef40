//! What the gateway counts. Each series is looked up once, so a request only touches atomics.

mod activity;
mod history;
mod hot_names;
mod kind;
mod usage;

use std::time::Duration;

use keelhaul_model::{Outcome, Priority};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Registry, Unit};
use tokio::time::{MissedTickBehavior, interval};

pub(crate) use self::activity::Activity;
use self::history::History;
use self::hot_names::HotNames;
use self::kind::KINDS;
pub(crate) use self::kind::Kind;
use self::usage::Usage;

const OUTCOMES: [&str; 4] = ["done", "refused", "failed", "unknown"];

type Labels<const N: usize> = [(&'static str, &'static str); N];

pub(crate) struct Metrics {
    pub(crate) uploaded: Counter,
    pub(crate) downloaded: Counter,
    pub(crate) dropped_read_ahead: Counter,
    pub(crate) checkpoints: Counter,
    /// Requests that failed through no fault of their client's.
    pub(crate) failures: Counter,
    /// Requests that were turned away because of overload.
    pub(crate) refusals: Counter,
    pub(crate) history: History,
    pub(crate) hot_names: HotNames,
    pub(crate) usage: Usage,
    requests: Family<Labels<2>, Counter>,
    open: Family<Labels<1>, Gauge>,
    durations: Family<Labels<1>, Histogram, fn() -> Histogram>,
    small_durations: Family<Labels<1>, Histogram, fn() -> Histogram>,
    by_kind: [Series; KINDS.len()],
}

struct Series {
    requests: [Counter; OUTCOMES.len()],
    open: Gauge,
    duration: Histogram,
    /// Only for uploads and downloads.
    small_duration: Option<Histogram>,
}

/// A request that is counted as open.
pub(crate) struct InFlight<'a>(&'a Series, &'a History);

impl Default for Metrics {
    fn default() -> Self {
        let requests = Family::<Labels<2>, Counter>::default();
        let open = Family::<Labels<1>, Gauge>::default();
        // From 250 microseconds to over two minutes.
        let histogram: fn() -> Histogram = || Histogram::new(exponential_buckets(250e-6, 2.0, 20));
        let durations = Family::new_with_constructor(histogram);
        let small_durations = Family::new_with_constructor(histogram);
        let by_kind = KINDS.map(|kind| {
            let operation = ("operation", kind);
            Series {
                requests: OUTCOMES
                    .map(|o| requests.get_or_create_owned(&[operation, ("outcome", o)])),
                open: open.get_or_create_owned(&[operation]),
                duration: durations.get_or_create_owned(&[operation]),
                small_duration: matches!(kind, "put" | "get")
                    .then(|| small_durations.get_or_create_owned(&[operation])),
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
            small_durations,
            failures: Counter::default(),
            refusals: Counter::default(),
            history: History::default(),
            hot_names: HotNames::default(),
            usage: Usage::default(),
            by_kind,
        }
    }
}

impl Metrics {
    pub(crate) fn register(&self, registry: &mut Registry) {
        registry.register("requests", "Requests that have ended", self.requests.clone());
        registry.register(
            "request_failures",
            "Those that the cluster failed",
            self.failures.clone(),
        );
        registry.register("request_refusals", "Those refused as Busy", self.refusals.clone());
        registry.register_collector(Box::new(self.usage.clone()));
        registry.register("open_requests", "Requests being served", self.open.clone());
        registry.register("checkpoints", "Checkpoints of uploads", self.checkpoints.clone());
        let help = "From a request's opening to its success, the client's own pace included";
        registry.register_with_unit(
            "request_duration",
            help,
            Unit::Seconds,
            self.durations.clone(),
        );
        let help = "Up to 256 KiB: a get until its first bytes, and a put from its last";
        registry.register("small_request_duration_seconds", help, self.small_durations.clone());
        for (name, help, counter) in [
            ("uploaded", "Verified bytes taken from clients", &self.uploaded),
            ("downloaded", "Verified bytes queued for clients", &self.downloaded),
            (
                "dropped_read_ahead",
                "Bytes dropped as credit was taken back, or a socket was too slow",
                &self.dropped_read_ahead,
            ),
        ] {
            registry.register_with_unit(name, help, Unit::Bytes, counter.clone());
        }
    }

    pub(crate) fn begin(&self, kind: Kind) -> InFlight<'_> {
        let series = &self.by_kind[kind as usize];
        series.open.inc();
        InFlight(series, &self.history)
    }

    /// Closes a second of the history every second. Never returns.
    pub(crate) async fn keep_history(&self) {
        let mut ticks = interval(Duration::from_secs(1));
        // After a pause, the missed seconds are empty ones, and later ones keep their places.
        ticks.set_missed_tick_behavior(MissedTickBehavior::Burst);
        let mut before = self.totals();
        loop {
            ticks.tick().await;
            let now = self.totals();
            self.history.close_second(std::array::from_fn(|index| now[index] - before[index]));
            self.hot_names.close_second();
            before = now;
        }
    }

    /// Bytes up, bytes down, clients' requests that have ended, and those failed and refused.
    fn totals(&self) -> [u64; 5] {
        let clients = &self.by_kind[..Kind::Admin as usize];
        let requests = clients.iter().flat_map(|series| &series.requests).map(Counter::get).sum();
        [
            self.uploaded.get(),
            self.downloaded.get(),
            requests,
            self.failures.get(),
            self.refusals.get(),
        ]
    }
}

impl InFlight<'_> {
    pub(crate) fn end(self, outcome: Outcome, activity: &Activity) {
        self.0.requests[outcome as usize].inc();
        if outcome == Outcome::Done {
            let took = activity.started.elapsed();
            self.0.duration.observe(took.as_secs_f64());
            if let Some(small) = &self.0.small_duration
                && Priority::of_size(activity.moved_bytes()).is_small()
            {
                let took = activity.our_part(took);
                small.observe(took.as_secs_f64());
                self.1.count_small(matches!(activity.kind(), Kind::Put), took);
            }
        }
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.open.dec();
    }
}
