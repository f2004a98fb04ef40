//! The front's own metrics. What it asks of the cluster shows in the gateways'.

use std::time::Duration;

use http::{Method, StatusCode};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

type ByMethod = [(&'static str, &'static str); 1];
type ByStatus = [(&'static str, u16); 1];

#[derive(Clone)]
pub(crate) struct Metrics {
    requests: Family<(ByMethod, ByStatus), Counter>,
    durations: Family<ByMethod, Histogram>,
    pub(crate) connections: Gauge,
    pub(crate) keys: Gauge,
    pub(crate) failing_keys: Gauge,
}

impl Metrics {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let histogram: fn() -> _ = || Histogram::new(exponential_buckets(0.000_25, 2.0, 18));
        let (requests, connections, keys, failing_keys) = Default::default();
        let durations = Family::new_with_constructor(histogram);
        let it = Self { requests, durations, connections, keys, failing_keys };
        let registry = registry.sub_registry_with_prefix("s3");
        registry.register("requests", "Requests, by method and status", it.requests.clone());
        let help = "From a request's head to its answer's, which for a put includes the body";
        registry.register("request_duration_seconds", help, it.durations.clone());
        registry.register("connections", "Open HTTP connections", it.connections.clone());
        registry.register("keys", "Access keys", it.keys.clone());
        let help = "Access keys whose tokens no gateway has accepted";
        registry.register("failing_keys", help, it.failing_keys.clone());
        it
    }

    pub(crate) fn count(&self, method: &Method, status: StatusCode, took: Duration) {
        // A client can make up any method.
        let known = ["GET", "HEAD", "PUT", "POST", "DELETE", "OPTIONS"];
        let labels = [("method", known.into_iter().find(|it| method == it).unwrap_or("other"))];
        self.requests.get_or_create(&(labels, [("status", status.as_u16())])).inc();
        self.durations.get_or_create(&labels).observe(took.as_secs_f64());
    }
}
