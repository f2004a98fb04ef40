//! Measures each attempt, as this process sees it: batching, the network and consensus together.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

use crate::transport::Fault;

/// There is no label for the shard: hundreds of shards, times the buckets, times every gateway,
/// would swamp Prometheus. Each member's own metrics say which shard is slow.
#[derive(Clone)]
pub(super) struct Timings {
    pub(super) reads: Histogram,
    pub(super) commits: Histogram,
    faults: Counter,
}

impl Default for Timings {
    fn default() -> Self {
        let histogram = || Histogram::new(exponential_buckets(250e-6, 2.0, 16));
        Self { reads: histogram(), commits: histogram(), faults: Counter::default() }
    }
}

impl Timings {
    pub(super) fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("catalog_client");
        registry.register("read_duration_seconds", "Attempts to read", self.reads.clone());
        registry.register("commit_duration_seconds", "Attempts to commit", self.commits.clone());
        registry.register("faults", "Attempts that got no answer", self.faults.clone());
    }

    pub(super) async fn time<T>(
        &self,
        histogram: &Histogram,
        attempt: impl Future<Output = Result<T, Fault>>,
    ) -> Result<T, Fault> {
        let started = Instant::now();
        let result = attempt.await;
        histogram.observe(started.elapsed().as_secs_f64());
        result.inspect_err(|_| _ = self.faults.inc())
    }
}
