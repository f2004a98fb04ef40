//! Counts of what went wrong with replicas. In a healthy cluster they barely move.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) left_behind: Counter,
    pub(crate) late_seals: Counter,
    pub(crate) short_chunks: Counter,
    pub(crate) rewrites: Counter,
    pub(crate) hedges: Counter,
    pub(crate) failed_reads: Counter,
}

impl Metrics {
    pub(crate) fn register(&self, registry: &mut Registry) {
        let counters = [
            (
                "replicas_left_behind",
                "Replicas dropped from a chunk for lagging",
                &self.left_behind,
            ),
            ("late_seals", "Chunks confirmed while a copy was still syncing", &self.late_seals),
            ("short_chunks", "Chunks sealed with a copy left to repair", &self.short_chunks),
            ("chunk_rewrites", "Small chunks written again in another group", &self.rewrites),
            ("hedged_reads", "Reads sent to another replica because one was slow", &self.hedges),
            ("failed_replica_reads", "Reads that one replica could not serve", &self.failed_reads),
        ];
        for (name, help, counter) in counters {
            registry.register(name, help, counter.clone());
        }
    }
}
