//! What a keeper exports.

use std::sync::atomic::AtomicU64;

use keelhaul_model::cluster::{ClusterMap, ExpiryTarget};
use keelhaul_node::Node;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;

use crate::usage_metrics::UsageMetrics;

type ByJob<T = Counter> = Family<[(&'static str, &'static str); 1], T>;

#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) leading: Gauge,
    pub(crate) healthy: Gauge,
    pub(crate) chunk_bytes: Gauge,
    pub(crate) stored_bytes: Gauge,
    pub(crate) storage_nodes_down: Gauge,
    pub(crate) groups_to_repair: Gauge,
    pub(crate) groups_moving: Gauge,
    pub(crate) lost_chunks: Gauge,
    pub(crate) unreachable_chunks: Gauge,
    pub(crate) old_records: Gauge,
    pub(crate) mirror_lag_seconds: Gauge,
    pub(crate) usage: UsageMetrics,
    pub(crate) sweep_windows_left: Gauge,
    pub(crate) passes: ByJob,
    pub(crate) failures: ByJob,
    pub(crate) last_pass_seconds: ByJob<Gauge<f64, AtomicU64>>,
    pub(crate) audits: Counter,
    pub(crate) audited_chunks: Counter,
    pub(crate) repaired_chunks: Counter,
    pub(crate) repaired_bytes: Counter,
    pub(crate) collected_chunks: Counter,
    pub(crate) stints: Counter,
    pub(crate) sweeps: Counter,
    pub(crate) suspect_chunks: Counter,
    pub(crate) orphan_chunks: Counter,
    pub(crate) expired_uploads: Counter,
    pub(crate) expired_objects: Counter,
    expired_versions: Counter,
    pub(crate) purged_records: Counter,
}

impl Metrics {
    pub(crate) fn new(node: &Node) -> Self {
        let metrics = Self::default();
        node.register(|registry| {
            registry.register_collector(Box::new(metrics.usage.clone()));
            let registry = registry.sub_registry_with_prefix("keeper");
            for (name, help, gauge) in metrics.gauges() {
                registry.register(name, help, gauge.clone());
            }
            registry.register("passes", "Passes that a job finished", metrics.passes.clone());
            registry.register("failures", "Passes that failed", metrics.failures.clone());
            let took = metrics.last_pass_seconds.clone();
            registry.register("last_pass_seconds", "How long a job's latest pass took", took);
            for (name, help, counter) in [
                ("audits", "Complete audits of the catalog against the disks", &metrics.audits),
                ("audited_chunks", "Chunks that audits have looked for", &metrics.audited_chunks),
                (
                    "repaired_chunks",
                    "Copies and pieces made by repairs and moves",
                    &metrics.repaired_chunks,
                ),
                ("repaired_bytes", "The size of those", &metrics.repaired_bytes),
                ("collected_chunks", "Chunks deleted for garbage notes", &metrics.collected_chunks),
                ("stints", "Leases of key ranges that it has seen through", &metrics.stints),
                ("sweeps", "Complete passes of the sweep for orphans", &metrics.sweeps),
                ("suspect_chunks", "Chunks that it left to the collector", &metrics.suspect_chunks),
                ("orphan_chunks", "Chunks deleted that had no note", &metrics.orphan_chunks),
                ("expired_uploads", "Unfinished uploads given up on", &metrics.expired_uploads),
                ("expired_objects", "Objects deleted by expiry rules", &metrics.expired_objects),
                (
                    "expired_versions",
                    "Kept versions and markers, likewise",
                    &metrics.expired_versions,
                ),
                (
                    "purged_records",
                    "Old receipts, tombstones, fences and changes",
                    &metrics.purged_records,
                ),
            ] {
                registry.register(name, help, counter.clone());
            }
        });
        metrics
    }

    /// Only the leader keeps the gauges true, so a standby shows zeros.
    pub(crate) fn step_down(&self) {
        for (_, _, gauge) in self.gauges() {
            gauge.set(0);
        }
        self.usage.replace(Vec::new());
    }

    /// Shows what the audit has recorded in `map`.
    pub(crate) fn show_findings(&self, map: &ClusterMap) {
        self.lost_chunks.set(map.keeper.lost_chunks as i64);
        self.unreachable_chunks.set(map.keeper.unreachable_chunks as i64);
    }

    /// The count of what expiry rules have deleted.
    pub(crate) fn expired(&self, target: ExpiryTarget) -> &Counter {
        match target {
            ExpiryTarget::Objects => &self.expired_objects,
            ExpiryTarget::OldVersions | ExpiryTarget::Markers => &self.expired_versions,
            ExpiryTarget::Uploads => &self.expired_uploads,
        }
    }

    fn gauges(&self) -> [(&str, &str, &Gauge); 12] {
        [
            (
                "mirror_lag_seconds",
                "Of the mirror into this cluster that is furthest behind",
                &self.mirror_lag_seconds,
            ),
            ("healthy", "1 if `keelhaul admin status` would lately have said so", &self.healthy),
            ("chunk_bytes", "The size of all chunks, each counted once", &self.chunk_bytes),
            ("stored_bytes", "What their copies and pieces take", &self.stored_bytes),
            ("leading", "1 if this keeper runs the jobs", &self.leading),
            ("storage_nodes_down", "Storage nodes that do not answer", &self.storage_nodes_down),
            ("groups_to_repair", "Groups whose nodes differ", &self.groups_to_repair),
            ("groups_moving", "Groups that still have leavers", &self.groups_moving),
            ("lost_chunks", "Chunks with no copy, or too few pieces", &self.lost_chunks),
            (
                "unreachable_chunks",
                "Chunks that need a node that is down",
                &self.unreachable_chunks,
            ),
            ("sweep_windows_left", "What remains of the sweep's pass", &self.sweep_windows_left),
            ("old_records", "Records that have outlived retry_window by half", &self.old_records),
        ]
    }
}
