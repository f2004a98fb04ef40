//! Follows the usage of every bucket, at a cost that grows only with the number that change.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_model::object::Usage;
use keelhaul_model::{BucketId, Epoch};

use super::tallies::{self, PAGE_BUCKETS, PARALLEL_RANGES};
use crate::client::handle::Catalog;
use crate::client::router::Router;
use crate::format::keys::{self, Space};
use crate::format::records::Bucket;
use crate::format::usage::TallyKeys;
use crate::map::routes::Range;
use crate::transport::Query;
use crate::{Result, format};

/// What each bucket and each tenant held at the last [update](Self::update).
#[derive(Debug, Default)]
pub struct Totals {
    /// Of the catalog that they are from.
    origin: u64,
    /// By a range's start and epoch, the stamp up to which its changes are included.
    places: BTreeMap<(Bytes, Epoch), u64>,
    /// Those have changed, and have yet to be added up again.
    stale: BTreeSet<BucketId>,
    names: BTreeMap<BucketId, (String, String)>,
    /// By tenant, and then by bucket. Those that hold nothing are left out.
    tenants: BTreeMap<String, (Usage, BTreeMap<String, Usage>)>,
    is_counted: bool,
}

impl Totals {
    /// Takes in every commit that came before the call. If it is cut short, the next goes on from there.
    pub async fn update(&mut self, catalog: &Catalog) -> Result<()> {
        let (router, origin) = (&catalog.router, catalog.router.maps.latest().await.origin);
        if origin != self.origin {
            *self = Self { origin, ..Self::default() };
        }
        let routes = router.maps.routes(&mut router.retry()).await?;
        let (mut changed, mut places, mut is_counted) = (BTreeSet::new(), BTreeMap::new(), true);
        let reads =
            stream::iter(0..routes.ranges.len()).map(|at| self.changes(router, &routes.ranges[at]));
        let mut reads = reads.buffer_unordered(PARALLEL_RANGES);
        while let Some(changes) = reads.try_next().await? {
            changed.extend(changes.buckets);
            places.insert(changes.range, changes.now_ms);
            is_counted &= changes.is_counted;
        }
        drop(reads);
        self.stale.append(&mut changed);
        self.places = places;
        for buckets in Vec::from_iter(self.stale.clone()).chunks(PAGE_BUCKETS) {
            self.learn_names(router, buckets).await?;
            let (sums, _) = tallies::sum(router, &routes, buckets).await?;
            buckets.iter().zip(sums).for_each(|(id, usage)| self.set(*id, usage));
        }
        self.is_counted = is_counted;
        Ok(())
    }

    /// False while the records of an older catalog are being [counted](Catalog::count_usage). The
    /// figures are then too low.
    pub fn is_counted(&self) -> bool {
        self.is_counted
    }

    /// Of one bucket, or if its name is empty, of all the tenant's.
    pub fn of(&self, tenant: &str, bucket: &str) -> Usage {
        let Some((total, buckets)) = self.tenants.get(tenant) else { return Usage::default() };
        if bucket.is_empty() { *total } else { buckets.get(bucket).copied().unwrap_or_default() }
    }

    /// Of a bucket that has held anything.
    pub fn name_of(&self, id: BucketId) -> Option<(String, String)> {
        self.names.get(&id).cloned()
    }

    /// The tenants that hold anything.
    pub fn tenants(&self) -> impl Iterator<Item = (&str, Usage)> {
        self.tenants.iter().map(|(tenant, (usage, _))| (&**tenant, *usage))
    }

    /// Those of a tenant's buckets that hold anything.
    pub fn buckets(&self, tenant: &str) -> impl Iterator<Item = (&str, Usage)> {
        let buckets = self.tenants.get(tenant).into_iter().flat_map(|(_, buckets)| buckets);
        buckets.map(|(name, usage)| (&**name, *usage))
    }

    async fn changes(&self, router: &Router, range: &Range) -> Result<Changes> {
        // First, since every later change gets a later stamp than this.
        let (guard, answer) = router.read_in(range, Query::keys([])).await?;
        let id = (range.start.clone(), range.epoch);
        let span =
            TallyKeys(&range.start).changes_from(self.places.get(&id).map_or(0, |it| it + 1));
        let rows = router.all_in(range, span).await?;
        let buckets = rows.iter().filter_map(|(key, _)| TallyKeys::bucket_of(key)).collect();
        let (now_ms, is_counted) = (guard.now_ms(answer.clock), guard.is_counted);
        Ok(Changes { range: id, now_ms, is_counted, buckets })
    }

    async fn learn_names(&mut self, router: &Router, buckets: &[BucketId]) -> Result<()> {
        let unknown = Vec::from_iter(buckets.iter().filter(|id| !self.names.contains_key(id)));
        if unknown.is_empty() {
            return Ok(());
        }
        let (root, keys) = (&router.maps.root, unknown.iter().map(|id| keys::bucket_name(**id)));
        let (_, answer) = router.read_in(root, Query::keys(keys)).await?;
        for (id, value) in unknown.into_iter().zip(&answer.values) {
            if let Some(tuple) = format::decode_value::<Bytes>(value)? {
                self.names.insert(*id, keys::bucket_in(&tuple)?);
            }
        }
        // Buckets of format 1 have no such row, and nor do those that were restored.
        for space in [Space::Bucket, Space::FormerBucket] {
            if answer.values.contains(&None) {
                for (key, record) in router.all_in(root, root.keys_in(space)).await? {
                    self.names
                        .insert(format::decode::<Bucket>(&record)?.id, keys::bucket_in(&key[1..])?);
                }
            }
        }
        Ok(())
    }

    fn set(&mut self, id: BucketId, usage: Usage) {
        self.stale.remove(&id);
        let Some((tenant, bucket)) = self.names.get(&id) else { return };
        let (total, buckets) = self.tenants.entry(tenant.clone()).or_default();
        *total += usage - buckets.remove(bucket).unwrap_or_default();
        if usage != Usage::default() {
            buckets.insert(bucket.clone(), usage);
        } else if buckets.is_empty() {
            self.tenants.remove(tenant);
        }
    }
}

/// The tallies of one range that have changed.
struct Changes {
    range: (Bytes, Epoch),
    now_ms: u64,
    is_counted: bool,
    buckets: Vec<BucketId>,
}
