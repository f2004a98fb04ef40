//! What a mirror shows to Prometheus.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

/// What a mirror shows to Prometheus.
#[derive(Clone, Default)]
pub struct Metrics {
    pub(crate) lag_seconds: Gauge<f64, AtomicU64>,
    pub(crate) comparing: Gauge,
    pub(crate) pending: Gauge,
    pub(crate) compared: Counter,
    pub(crate) copied: Counter,
    pub(crate) copied_bytes: Counter,
    pub(crate) deleted: Counter,
    pub(crate) errors: Counter,
}

impl Metrics {
    /// Adds them to `registry`.
    pub fn new(registry: &mut Registry) -> Self {
        let (it, registry) = (Self::default(), registry.sub_registry_with_prefix("mirror"));
        registry.register(
            "lag_seconds",
            "Every write that is older than this has been copied",
            it.lag_seconds.clone(),
        );
        registry.register("comparing", "1 while it compares every name", it.comparing.clone());
        registry.register(
            "pending_names",
            "Names that wait or are being copied",
            it.pending.clone(),
        );
        for (name, help, counter) in [
            ("compared_names", "Looks at a name in both clusters", &it.compared),
            ("copied_objects", "Objects that it has written", &it.copied),
            ("copied_bytes", "The bytes that it sent for those", &it.copied_bytes),
            ("deleted_objects", "Objects that it has deleted", &it.deleted),
            ("errors", "Failures after which it tries again", &it.errors),
        ] {
            registry.register(name, help, counter.clone());
        }
        it
    }
}
