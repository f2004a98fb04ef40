//! What each bucket holds. The audit reads every object's record anyway, so it adds them up.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use keelhaul_model::BucketId;
use keelhaul_node::metrics::{NAMED_BUCKETS, NAMED_TENANTS, is_plain_label};
use parking_lot::Mutex;

use crate::{Error, Keeper};

/// By bucket id.
#[derive(Default)]
pub(super) struct Usage(Mutex<HashMap<BucketId, Stored>>);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Stored {
    bytes: u64,
    objects: u64,
}

/// A tenant and a bucket. An empty name stands for all that are not named.
type Labels = (String, String);

impl Usage {
    pub(super) fn add_object(&self, bucket_id: BucketId, bytes: u64) {
        self.0.lock().entry(bucket_id).or_default().add(Stored { bytes, objects: 1 });
    }

    /// Replaces the figures in the keeper's metrics with these.
    pub(super) async fn publish(&self, keeper: &Keeper) -> Result<(), Error> {
        let stored = self.0.lock().clone();
        let names = keeper.catalog.buckets().names(|id| stored.contains_key(&id)).await?;
        let series = bound(names.into_iter().map(|(id, labels)| (labels, stored[&id])).collect());
        let metrics = &keeper.metrics;
        metrics.clear_usage();
        for ((tenant, bucket), Stored { bytes, objects }) in series {
            let labels = [("tenant", tenant), ("bucket", bucket)];
            metrics.bucket_bytes.get_or_create(&labels).set(bytes as i64);
            metrics.bucket_objects.get_or_create(&labels).set(objects as i64);
        }
        Ok(())
    }
}

impl Stored {
    fn add(&mut self, other: Self) {
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.objects += other.objects;
    }
}

/// Keeps the names of the largest tenants and of their largest buckets, and adds up the rest.
fn bound(mut buckets: Vec<(Labels, Stored)>) -> BTreeMap<Labels, Stored> {
    let mut tenants = BTreeMap::<_, Stored>::new();
    for ((tenant, _), stored) in buckets.iter().filter(|((tenant, _), _)| is_plain_label(tenant)) {
        tenants.entry(tenant.clone()).or_default().add(*stored);
    }
    let mut tenants = Vec::from_iter(tenants);
    tenants.sort_by_key(|(_, stored)| Reverse(stored.bytes));
    tenants.truncate(NAMED_TENANTS);

    buckets.sort_by_key(|(labels, stored)| (Reverse(stored.bytes), labels.clone()));
    let (mut series, mut named) = (BTreeMap::<_, Stored>::new(), 0);
    for ((tenant, bucket), stored) in buckets {
        let labels = if !tenants.iter().any(|(name, _)| *name == tenant) {
            Labels::default()
        } else if named == NAMED_BUCKETS {
            (tenant, String::new())
        } else {
            named += 1;
            (tenant, bucket)
        };
        series.entry(labels).or_default().add(stored);
    }
    series
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_are_named_and_nothing_is_left_out() {
        let bucket =
            |n: u64| ((format!("t{}", n / 10), format!("b{n}")), Stored { bytes: n, objects: 1 });
        let series = bound((0..1000).map(bucket).collect());
        assert!(series.len() <= NAMED_BUCKETS + NAMED_TENANTS + 1);
        assert_eq!(series.values().map(|stored| stored.objects).sum::<u64>(), 1000);
        assert_eq!(series[&("t99".into(), "b999".into())].bytes, 999);
        assert_eq!(series[&("t50".into(), String::new())].objects, 10);
        assert_eq!(series[&Labels::default()].objects, 1000 - 10 * NAMED_TENANTS as u64);
    }
}
