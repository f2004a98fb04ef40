//! What a notifier shows to Prometheus.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

/// What a notifier shows to Prometheus.
#[derive(Clone, Default)]
pub struct Metrics {
    pub(crate) lag_seconds: Gauge<f64, AtomicU64>,
    pub(crate) listing: Gauge,
    pub(crate) pending: Gauge,
    pub(crate) delivered: Counter,
    pub(crate) failures: Counter,
}

impl Metrics {
    /// Adds them to `registry`.
    pub fn new(registry: &mut Registry) -> Self {
        let (it, registry) = (Self::default(), registry.sub_registry_with_prefix("notify"));
        let help = "Every change that is older than this has been delivered";
        registry.register("lag_seconds", help, it.lag_seconds.clone());
        registry.register("listing", "1 while it announces every object", it.listing.clone());
        registry.register("pending_events", "Read, and not yet delivered", it.pending.clone());
        registry.register("delivered_events", "Taken by the receiver", it.delivered.clone());
        registry.register("failed_posts", "Posts that will be tried again", it.failures.clone());
        it
    }
}
