//! Counts each bucket's requests and bytes, in a bounded number of series.
//!
//! A bucket gets its own series when a request to it first succeeds, so that names which a client
//! makes up take none. Once the table is full, further buckets share a series of their tenant's,
//! whose `bucket` is empty, and further tenants share one that has neither name.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use keelhaul_model::object::request::Operation;
use keelhaul_node::metrics::{NAMED_BUCKETS, NAMED_TENANTS, is_plain_label};
use parking_lot::RwLock;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

use super::activity::{Activity, shorten};
use super::kind::Kind;

/// A series that has counted nothing for this long gives up its place.
const FORGET_AFTER: Duration = Duration::from_secs(3600);

/// The name and the help of each counter in a [`Series`].
const COUNTERS: [(&str, &str); 3] = [
    ("bucket_requests", "Requests that have ended."),
    ("bucket_uploaded_bytes", "Verified bytes taken from clients."),
    ("bucket_downloaded_bytes", "Verified bytes queued for clients."),
];

/// What can be counted. It is an index into [`COUNTERS`].
#[derive(Clone, Copy)]
enum Count {
    Requests,
    Uploaded,
    Downloaded,
}

#[derive(Debug, Default)]
pub(crate) struct Series([AtomicU64; COUNTERS.len()]);

impl Series {
    fn add(&self, count: Count, amount: u64) {
        self.0[count as usize].fetch_add(amount, Relaxed);
    }

    fn add_bytes(&self, kind: Kind, bytes: u64) {
        self.add(
            if matches!(kind, Kind::Put) { Count::Uploaded } else { Count::Downloaded },
            bytes,
        );
    }

    fn get(&self, counter: usize) -> u64 {
        self.0[counter].load(Relaxed)
    }
}

/// Where one request is counted.
pub(crate) enum Meter {
    /// In its bucket's series, as its bytes move.
    Live(Arc<Series>),
    /// When it ends, since this bucket has no series yet.
    Deferred(Box<str>),
}

impl Meter {
    pub(super) fn count_bytes(&self, kind: Kind, bytes: u64) {
        if let Self::Live(series) = self {
            series.add_bytes(kind, bytes);
        }
    }
}

/// Every series, by tenant and then by bucket.
#[derive(Clone, Debug, Default)]
pub(crate) struct Usage(Arc<RwLock<BTreeMap<String, BTreeMap<String, Entry>>>>);

#[derive(Debug)]
struct Entry {
    series: Arc<Series>,
    /// Its count of requests, and when that was first seen.
    unchanged: (u64, Instant),
}

impl Usage {
    pub(crate) fn begin(&self, tenant: &str, operation: Option<&Operation>) -> Meter {
        let bucket = shorten(operation.map_or("", bucket_of));
        self.find(tenant, bucket).map_or_else(|| Meter::Deferred(bucket.into()), Meter::Live)
    }

    pub(crate) fn end(&self, tenant: &str, activity: &Activity, has_succeeded: bool) {
        match &activity.meter {
            Meter::Live(series) => series.add(Count::Requests, 1),
            Meter::Deferred(bucket) => {
                let series = self.assign(tenant, if has_succeeded { bucket } else { "" });
                series.add(Count::Requests, 1);
                series.add_bytes(activity.kind(), activity.moved_bytes());
            }
        }
    }

    /// The series that has these very names.
    fn find(&self, tenant: &str, bucket: &str) -> Option<Arc<Series>> {
        Some(self.0.read().get(tenant)?.get(bucket)?.series.clone())
    }

    /// The series in which this bucket is to be counted: its own, if there is room for that.
    fn assign(&self, mut tenant: &str, mut bucket: &str) -> Arc<Series> {
        let mut tenants = self.0.write();
        let has_room = tenants.contains_key(tenant) || tenants.len() < NAMED_TENANTS;
        if !has_room || !is_plain_label(tenant) {
            (tenant, bucket) = ("", "");
        }
        let is_named = tenants.get(tenant).is_some_and(|buckets| buckets.contains_key(bucket));
        if !is_named && tenants.values().map(BTreeMap::len).sum::<usize>() >= NAMED_BUCKETS {
            bucket = "";
        }
        let new = || Entry { series: Arc::default(), unchanged: (0, Instant::now()) };
        let buckets = tenants.entry(tenant.to_owned()).or_default();
        buckets.entry(bucket.to_owned()).or_insert_with(new).series.clone()
    }

    fn forget_idle(&self, now: Instant) {
        let is_in_use = |Entry { series, unchanged }: &mut Entry| {
            let requests = series.get(Count::Requests as usize);
            let has_open_requests = Arc::strong_count(series) > 1;
            if requests != unchanged.0 || has_open_requests {
                *unchanged = (requests, now);
            }
            now - unchanged.1 < FORGET_AFTER
        };
        self.0.write().retain(|_, buckets| {
            buckets.retain(|_, entry| is_in_use(entry));
            !buckets.is_empty()
        });
    }
}

/// Empty if the operation is about no one bucket.
fn bucket_of(operation: &Operation) -> &str {
    crate::target::Target::of(operation).map_or("", |target| target.bucket)
}

impl Collector for Usage {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        self.forget_idle(Instant::now());
        let tenants = self.0.read();
        for (counter, (name, help)) in COUNTERS.into_iter().enumerate() {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            for (tenant, buckets) in tenants.iter() {
                for (bucket, Entry { series, .. }) in buckets {
                    let labels = [("tenant", tenant.as_str()), ("bucket", bucket)];
                    let mut sample = family.encode_family(&labels)?;
                    sample
                        .encode_counter::<[(&str, &str); 0], _, u64>(&series.get(counter), None)?;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn series_are_bounded_and_idle_ones_make_room() {
        let usage = Usage::default();
        for n in 0..10_000 {
            usage.assign(&format!("t{}", n % 100), &format!("b{n}")).add(Count::Requests, 1);
        }
        let counts = || -> Vec<_> {
            usage.0.read().values().flat_map(|it| it.values()).map(|it| it.series.get(0)).collect()
        };
        assert!(counts().len() <= NAMED_BUCKETS + NAMED_TENANTS + 1);
        assert_eq!(counts().iter().sum::<u64>(), 10_000);

        let (_open, now) = (usage.find("t1", "b1").unwrap(), Instant::now());
        usage.forget_idle(now);
        usage.assign("t2", "b2").add(Count::Requests, 1);
        usage.forget_idle(now + FORGET_AFTER);
        assert_eq!(counts(), [1, 2]);
        usage.assign("late", "comer");
        assert!(usage.find("late", "comer").is_some());
    }
}
