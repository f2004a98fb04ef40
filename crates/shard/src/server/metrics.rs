//! A member's Prometheus metrics, all named `keelhaul_catalog_*`.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

#[derive(Clone)]
pub(super) struct Metrics {
    pub(super) has_leader: Gauge,
    pub(super) is_leader: Gauge,
    pub(super) is_unproven: Gauge,
    pub(super) term: Gauge,
    pub(super) applied_entries: Gauge,
    pub(super) applied_checksum: Gauge,
    pub(super) flushed_entries: Gauge,
    pub(super) keys: Gauge,
    pub(super) store_bytes: Gauge,
    pub(super) room_bytes: Gauge,
    pub(super) log_bytes: Gauge,
    pub(super) compaction_backlog_bytes: Gauge,
    pub(super) subscriptions: Gauge,
    pub(super) commands: Counter,
    pub(super) queries: Counter,
    pub(super) dropped_requests: Counter,
    pub(super) refills: Counter,
    pub(super) note_saves: Counter,
    pub(super) disk_failures: Counter,
    pub(super) sync_duration: Histogram,
}

impl Metrics {
    pub(super) fn register(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("catalog");
        macro_rules! add {
            ($name:literal, $help:literal, $metric:expr) => {{
                let metric = $metric;
                registry.register($name, $help, Clone::clone(&metric));
                metric
            }};
        }
        let (gauge, counter) = (<Gauge>::default, <Counter>::default);
        Self {
            has_leader: add!("has_leader", "1 if it knows its shard's leader", gauge()),
            is_leader: add!("is_leader", "1 if it leads its shard", gauge()),
            is_unproven: add!(
                "is_unproven",
                "1 if it leads, and has stopped or lacks storage nodes for its notes",
                gauge()
            ),
            term: add!("term", "Raft's term, which rises with each election", gauge()),
            applied_entries: add!("applied_entries", "Log entries that it has applied", gauge()),
            applied_checksum: add!(
                "applied_checksum",
                "A checksum of all the entries that it has applied",
                gauge()
            ),
            flushed_entries: add!(
                "flushed_entries",
                "Log entries whose effects are in its store's files",
                gauge()
            ),
            keys: add!("keys", "Roughly how many keys its store holds", gauge()),
            store_bytes: add!("store_bytes", "The size of its store", gauge()),
            room_bytes: add!("room_bytes", "How much its store may grow until it is full", gauge()),
            log_bytes: add!("log_bytes", "The size of its log's files", gauge()),
            compaction_backlog_bytes: add!(
                "compaction_backlog_bytes",
                "Bytes that compaction has yet to rewrite",
                gauge()
            ),
            subscriptions: add!("subscriptions", "Keys that gateways are waiting for", gauge()),
            commands: add!("commands", "Commands that it committed as the leader", counter()),
            queries: add!("queries", "Queries that it answered as the leader", counter()),
            dropped_requests: add!(
                "dropped_requests",
                "Requests that it dropped because their time had run out",
                counter()
            ),
            note_saves: add!("note_saves", "Times that it saved other shards' notes", counter()),
            refills: add!("refills", "Times that it copied another member's store", counter()),
            disk_failures: add!(
                "disk_failures",
                "Times that its disk failed or was damaged",
                counter()
            ),
            sync_duration: add!(
                "sync_duration_seconds",
                "How long a write to its log took, with the sync",
                Histogram::new(exponential_buckets(0.0001, 2.0, 18))
            ),
        }
    }
}
