//! Measures each attempt, as this process sees it: batching, the network and consensus together.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use keelhaul_model::cluster::Shard;
use keelhaul_turns::RequestContext;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

use super::{Answer, Cluster, Engine, Export, Fault, MemberStatus, Query, Terms, Work};

/// There is no label for the shard: hundreds of shards, times the buckets, times every gateway,
/// would swamp Prometheus. Each member's own metrics say which shard is slow.
pub(crate) struct Timings {
    reads: Histogram,
    commits: Histogram,
    faults: Counter,
}

impl Default for Timings {
    fn default() -> Self {
        let histogram = || Histogram::new(exponential_buckets(250e-6, 2.0, 16));
        Self { reads: histogram(), commits: histogram(), faults: Counter::default() }
    }
}

impl Timings {
    pub(crate) fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("catalog_client");
        registry.register("read_duration_seconds", "Attempts to read", self.reads.clone());
        registry.register("commit_duration_seconds", "Attempts to commit", self.commits.clone());
        registry.register("faults", "Attempts that got no answer", self.faults.clone());
    }

    async fn time<T>(
        &self,
        histogram: &Histogram,
        attempt: BoxFuture<'_, Result<T, Fault>>,
    ) -> Result<T, Fault> {
        let started = Instant::now();
        let result = attempt.await;
        histogram.observe(started.elapsed().as_secs_f64());
        result.inspect_err(|_| _ = self.faults.inc())
    }
}

/// A cluster, or one of its engines.
pub(crate) struct Timed<T: ?Sized>(pub(crate) Arc<T>, pub(crate) Arc<Timings>);

impl Cluster for Timed<dyn Cluster> {
    fn root(&self) -> Arc<dyn Engine> {
        Arc::new(Timed(self.0.root(), self.1.clone()))
    }

    fn shard(&self, shard: &Shard) -> Arc<dyn Engine> {
        Arc::new(Timed(self.0.shard(shard), self.1.clone()))
    }

    fn follow_root(&self, root: &Shard) {
        self.0.follow_root(root);
    }
}

impl Engine for Timed<dyn Engine> {
    fn read(&self, query: Query, terms: Terms) -> BoxFuture<'_, Result<Answer, Fault>> {
        Box::pin(self.1.time(&self.1.reads, self.0.read(query, terms)))
    }

    fn execute(&self, command: Bytes, terms: Terms) -> BoxFuture<'_, Result<Bytes, Fault>> {
        Box::pin(self.1.time(&self.1.commits, self.0.execute(command, terms)))
    }

    fn export(
        &self,
        start: Bytes,
        end: Bytes,
        terms: Terms,
    ) -> BoxFuture<'_, Result<Export, Fault>> {
        self.0.export(start, end, terms)
    }

    fn members(&self) -> BoxFuture<'_, Vec<MemberStatus>> {
        self.0.members()
    }

    fn is_overloaded(&self, work: Work, request: &RequestContext) -> bool {
        self.0.is_overloaded(work, request)
    }

    fn reaches_leader(&self) -> bool {
        self.0.reaches_leader()
    }
}
