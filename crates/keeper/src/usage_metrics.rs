//! The metrics of what buckets hold. They are replaced all at once, so that no scrape sees only some.

use std::fmt;
use std::sync::Arc;

use keelhaul_model::object::Usage;
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

type Series = Vec<([(&'static str, String); 2], Usage)>;
type Figure = fn(&Usage) -> u64;

const FIGURES: [(&str, &str, Figure); 6] = [
    ("bucket_objects", "Current objects", |it| it.objects),
    ("bucket_stored_bytes", "The size of those", |it| it.object_bytes),
    ("bucket_old_versions", "Replaced and deleted versions that are kept", |it| it.old_versions),
    ("bucket_old_bytes", "The size of those", |it| it.old_bytes),
    ("bucket_unfinished_uploads", "Multipart uploads that are open", |it| it.uploads),
    ("bucket_unfinished_bytes", "The size of parts and checkpoints", |it| it.upload_bytes),
];

/// Clones share the figures.
#[derive(Clone, Debug, Default)]
pub(crate) struct UsageMetrics(Arc<Mutex<Series>>);

impl UsageMetrics {
    pub(crate) fn replace(&self, series: Series) {
        *self.0.lock() = series;
    }
}

impl Collector for UsageMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let series = self.0.lock();
        for (name, help, figure) in FIGURES {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (labels, usage) in series.iter() {
                metric.encode_family(labels)?.encode_gauge(&figure(usage).cast_signed())?;
            }
        }
        Ok(())
    }
}
