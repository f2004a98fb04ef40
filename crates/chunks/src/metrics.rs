//! How much is coded, and counts of what went wrong. In a healthy cluster those barely move.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) left_behind: Counter,
    pub(crate) late_seals: Counter,
    pub(crate) short_chunks: Counter,
    pub(crate) rewrites: Counter,
    pub(crate) hedges: Counter,
    pub(crate) hedged_writes: Counter,
    pub(crate) guesses: Counter,
    pub(crate) right_guesses: Counter,
    pub(crate) failed_reads: Counter,
    pub(crate) decoded_reads: Counter,
    pub(crate) coded_bytes: Counter,
    pub(crate) stalled_stripes: Counter,
    pub(crate) uncoded_bursts: Counter,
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
            (
                "hedged_writes",
                "Small chunks sent to another group because one was slow",
                &self.hedged_writes,
            ),
            ("guesses", "Reads by name, made while the catalog was asked", &self.guesses),
            ("right_guesses", "Reads by name whose bytes were used", &self.right_guesses),
            ("failed_replica_reads", "Reads that one replica could not serve", &self.failed_reads),
            ("decoded_reads", "Reads that were computed from other pieces", &self.decoded_reads),
            ("coded_bytes", "Uploaded bytes that were erasure-coded", &self.coded_bytes),
            (
                "stalled_stripes",
                "Stripes that a client did not fill in time",
                &self.stalled_stripes,
            ),
            (
                "uncoded_bursts",
                "Bursts kept as copies, for want of memory or nodes",
                &self.uncoded_bursts,
            ),
        ];
        for (name, help, counter) in counters {
            registry.register(name, help, counter.clone());
        }
    }
}
