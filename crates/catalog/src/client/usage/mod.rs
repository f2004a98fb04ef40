//! What buckets hold, from the [tallies](crate::format::usage) that commits keep.

mod census;
mod recount;
mod tallies;
pub(crate) mod totals;

use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_model::object::{BucketUsage, UsagePage};

use self::tallies::{PAGE_BUCKETS, PARALLEL_RANGES};
use super::buckets::BucketName;
use super::handle::Catalog;
use super::router::Bounds;
use crate::format::keys::{self, Space};
use crate::format::records::Bucket;
use crate::{Error, Result, format};

impl Catalog {
    /// What a page of the tenant's buckets hold just now, in order of name. It has no quotas.
    pub async fn usage(&self, tenant: &str, start_after: &str) -> Result<UsagePage> {
        let (router, retry) = (&self.router, &mut self.router.retry());
        let from = keys::just_after(&BucketName { tenant, name: start_after }.tuple());
        let (until, limit) = (keys::successor(&keys::tuple(&[tenant.as_bytes()])), PAGE_BUCKETS);
        let bounds = Bounds { space: Space::Bucket, from: &from, until: until.as_deref(), limit };
        let scan = router.scan(bounds, retry).await?;
        let (mut names, mut ids) = (Vec::new(), Vec::new());
        for (tuple, record) in &scan.rows {
            names.push(keys::bucket_in(tuple)?.1);
            ids.push(format::decode::<Bucket>(record)?.id);
        }
        let (sums, is_counted) = loop {
            match tallies::sum(router, &*router.maps.routes(retry).await?, &ids).await {
                Err(Error::Conflict) => retry.pause("a key range is moving").await?,
                sums => break sums?,
            }
        };
        let bucket = |(name, usage)| BucketUsage { name, usage: Some(usage), quota: None };
        let buckets = names.into_iter().zip(sums).map(bucket).collect();
        Ok(UsagePage { buckets, more: scan.next.is_some(), counting: !is_counted, quota: None })
    }

    /// Counts the records that ranges had before they kept tallies, and returns once all have been.
    /// Whoever calls it next goes on from where it stopped.
    pub async fn count_usage(&self) -> Result<()> {
        let routes = self.router.maps.routes(&mut self.router.retry()).await?;
        let count = |at: usize| census::count(&self.router, &routes.ranges[at]);
        stream::iter(0..routes.ranges.len())
            .map(count)
            .buffer_unordered(PARALLEL_RANGES)
            .try_collect()
            .await
    }
}
