//! The node's Prometheus metrics, all named `keelhaul_storage_*`.

use std::fmt;
use std::sync::{Arc, Weak};
use std::time::Instant;

use keelhaul_model::ErrorKind;
use keelhaul_model::chunk::request::Operation;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::store::Store;

#[derive(Default)]
pub(super) struct Metrics {
    appends: Counter,
    reads: Counter,
    other_requests: Counter,
    failures: Family<[(&'static str, String); 1], Counter>,
    load: Gauge,
    read_duration: Durations,
    append_duration: Durations,
    pub(super) received_bytes: Counter,
    pub(super) sent_bytes: Counter,
    pub(super) fetched_bytes: Counter,
    pub(super) rebuilt_blocks: Counter,
    pub(super) checked_parity: Counter,
}

struct Durations(Histogram);

impl Default for Durations {
    fn default() -> Self {
        Self(Histogram::new(exponential_buckets(0.0001, 2.0, 18)))
    }
}

/// Counts a request as load until it is dropped, and times it.
pub(super) struct UnderWay<'a> {
    load: &'a Gauge,
    duration: Option<&'a Durations>,
    started: Instant,
}

impl Metrics {
    pub(super) fn register(registry: &mut Registry, store: &Arc<Store>) -> Self {
        let registry = registry.sub_registry_with_prefix("storage");
        let metrics = Self::default();
        for (name, help, counter) in [
            ("appends", "Append requests", &metrics.appends),
            ("reads", "Read requests", &metrics.reads),
            ("other_requests", "Requests of every other kind", &metrics.other_requests),
            ("received_bytes", "Bytes received in appends", &metrics.received_bytes),
            ("sent_bytes", "Bytes sent in reads", &metrics.sent_bytes),
            ("fetched_bytes", "Bytes copied from other nodes", &metrics.fetched_bytes),
            ("rebuilt_blocks", "Blocks computed from other pieces", &metrics.rebuilt_blocks),
            ("checked_parity", "Pieces of parity checked against data", &metrics.checked_parity),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register("failures", "Requests that failed", metrics.failures.clone());
        registry.register("load", "Appends, reads and fetches under way", metrics.load.clone());
        for (name, help, Durations(histogram)) in [
            ("read_duration_seconds", "Reads, from request to answer", &metrics.read_duration),
            ("append_duration_seconds", "Appends, with any seal's waits", &metrics.append_duration),
        ] {
            registry.register(name, help, histogram.clone());
        }
        registry.register_collector(Box::new(Holdings(Arc::downgrade(store))));
        store.metrics().register(registry);
        metrics
    }

    pub(super) fn begin(&self, operation: &Operation) -> Option<UnderWay<'_>> {
        let (counter, is_load, duration) = match operation {
            Operation::Append(_) => (&self.appends, true, Some(&self.append_duration)),
            Operation::Read(_) => (&self.reads, true, Some(&self.read_duration)),
            other => (&self.other_requests, matches!(other, Operation::Fetch(_)), None),
        };
        counter.inc();
        is_load.then(|| {
            self.load.inc();
            UnderWay { load: &self.load, duration, started: Instant::now() }
        })
    }

    pub(super) fn count_failure(&self, kind: ErrorKind) {
        self.failures.get_or_create(&[("kind", format!("{kind:?}"))]).inc();
    }

    pub(super) fn load(&self) -> u32 {
        self.load.get() as u32
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.load.dec();
        if let Some(Durations(histogram)) = self.duration {
            histogram.observe(self.started.elapsed().as_secs_f64());
        }
    }
}

/// What the store holds, worked out when it is asked for.
#[derive(Debug)]
struct Holdings(Weak<Store>);

impl Collector for Holdings {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let Some(store) = self.0.upgrade() else { return Ok(()) };
        let (status, busy) = (store.upkeep().status(), store.disk_activity().busy.as_secs_f64());
        let help = "Time in which some call was waiting for the disk.";
        encoder
            .encode_descriptor("disk_busy_seconds", help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&busy, None)?;
        for (name, help, value) in [
            ("capacity_bytes", "The most disk that the node may use.", status.capacity_bytes),
            ("used_bytes", "Disk in use, with overheads and garbage.", status.used_bytes),
            ("live_bytes", "The sizes of the good copies and pieces.", status.live_bytes),
            ("chunks", "Sealed chunks that are not known to be damaged.", status.chunks),
            ("open_chunks", "Chunks that are being written.", status.open_chunks),
            ("damaged_chunks", "Chunks that await repair.", status.damaged_chunks),
            ("health", "0 if good, 1 if full, 2 if the disk is failing.", status.health as u64),
        ] {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        Ok(())
    }
}
