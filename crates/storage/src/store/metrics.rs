//! What the store counts.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use super::files::Kind;

type SyncFamily = Family<[(&'static str, &'static str); 1], Histogram, fn() -> Histogram>;

#[derive(Default)]
pub(crate) struct Metrics {
    pub(super) sealed_chunks: Counter,
    pub(super) removed_chunks: Counter,
    pub(super) expired_chunks: Counter,
    pub(super) cache_misses: Counter,
    pub(super) compacted_bytes: Counter,
    pub(super) scrubbed_bytes: Counter,
    pub(super) scrub_passes: Counter,
    pub(super) damage_found: Counter,
    pub(super) disk_failures: Counter,
    pub(super) unreadable_files: Counter,
    syncs: Syncs,
}

struct Syncs(SyncFamily);

impl Default for Syncs {
    fn default() -> Self {
        Self(Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.0001, 2.0, 16))))
    }
}

impl Metrics {
    pub(super) fn commit_seconds(&self, kind: Kind) -> Histogram {
        self.syncs.0.get_or_create_owned(&[("file", kind.extension())])
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            ("sealed_chunks", "Chunks made durable", &self.sealed_chunks),
            ("removed_chunks", "Sealed chunks deleted", &self.removed_chunks),
            ("expired_chunks", "Open chunks forgotten for being idle", &self.expired_chunks),
            ("cache_misses", "Reads that had to wait for the device", &self.cache_misses),
            ("compacted_bytes", "Bytes copied by compaction", &self.compacted_bytes),
            ("scrubbed_bytes", "Bytes checked by the scrubber", &self.scrubbed_bytes),
            ("scrub_passes", "Times the scrubber has checked every chunk", &self.scrub_passes),
            ("damage_found", "Times a chunk was found to be damaged", &self.damage_found),
            ("disk_failures", "Writes and syncs that failed", &self.disk_failures),
            ("unreadable_files", "Files that could not be read in full", &self.unreadable_files),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register("sync_seconds", "Time to make a batch durable", self.syncs.0.clone());
    }
}
