//! Usage as metrics, in a bounded number of series.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use keelhaul_catalog::Totals;
use keelhaul_model::object::Usage;
use keelhaul_node::metrics::{NAMED_BUCKETS, NAMED_TENANTS, is_plain_label};

use crate::metrics::Metrics;

/// A tenant and a bucket. An empty name stands for all that are not named.
type Labels<'a> = (&'a str, &'a str);

/// Replaces the figures in the keeper's metrics with these.
pub(super) fn publish(metrics: &Metrics, totals: &Totals) {
    let of = |(tenant, _)| totals.buckets(tenant).map(move |(name, it)| ((tenant, name), it));
    let series = bound(totals.tenants().flat_map(of).collect()).into_iter();
    let labels =
        |(tenant, bucket): Labels<'_>| [("tenant", tenant.into()), ("bucket", bucket.into())];
    metrics.usage.replace(series.map(|(name, usage)| (labels(name), usage)).collect());
}

/// Keeps the names of the largest tenants and of their largest buckets, and adds up the rest.
fn bound(mut buckets: Vec<(Labels<'_>, Usage)>) -> BTreeMap<Labels<'_>, Usage> {
    let mut tenants = BTreeMap::<_, Usage>::new();
    for ((tenant, _), usage) in buckets.iter().filter(|((tenant, _), _)| is_plain_label(tenant)) {
        *tenants.entry(*tenant).or_default() += *usage;
    }
    let mut tenants = Vec::from_iter(tenants);
    tenants.sort_by_key(|(_, usage)| Reverse(usage.space_bytes()));
    tenants.truncate(NAMED_TENANTS);

    buckets.sort_by_key(|(labels, usage)| (Reverse(usage.space_bytes()), *labels));
    let (mut series, mut named) = (BTreeMap::<_, Usage>::new(), 0);
    for ((tenant, bucket), usage) in buckets {
        let labels = if !tenants.iter().any(|(name, _)| *name == tenant) {
            Labels::default()
        } else if named == NAMED_BUCKETS {
            (tenant, "")
        } else {
            named += 1;
            (tenant, bucket)
        };
        *series.entry(labels).or_default() += usage;
    }
    series
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_are_named_and_nothing_is_left_out() {
        let names = Vec::from_iter((0..1000).map(|n| (format!("t{}", n / 10), format!("b{n}"))));
        let buckets = names.iter().zip(0..).map(|((tenant, bucket), object_bytes)| {
            ((&**tenant, &**bucket), Usage { object_bytes, objects: 1, ..Usage::default() })
        });
        let series = bound(buckets.collect());
        assert!(series.len() <= NAMED_BUCKETS + NAMED_TENANTS + 1);
        assert_eq!(series.values().map(|usage| usage.objects).sum::<u64>(), 1000);
        assert_eq!(series[&("t99", "b999")].object_bytes, 999);
        assert_eq!(series[&("t50", "")].objects, 10);
        assert_eq!(series[&Labels::default()].objects, 1000 - 10 * NAMED_TENANTS as u64);
    }
}
