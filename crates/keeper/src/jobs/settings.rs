//! Finishes the changes that were committed, and then cut short before every range had their terms: those
//! of buckets' settings (O-124), and revocations (O-55).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use keelhaul_catalog::{BucketName, Catalog};
use keelhaul_model::cluster::ClusterMap;
use tokio::time::Instant;

use super::{Job, time_to_read};
use crate::timers::ROUND;
use crate::{Error, Keeper};

const PARALLEL_BUCKETS: usize = 16;

/// It outlasts an election. While a shard is down and lacks a revocation, each pass takes this long.
const FENCE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct FinishSettings {
    /// The tenants and names of the buckets that were unfinished at the last pass. Until the next, they are
    /// left to their gateways.
    unfinished: BTreeSet<(String, String)>,
    /// The latest revocation that this keeper has spread.
    revoked_in: u64,
}

impl Job for FinishSettings {
    const NAME: &str = "settings";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let (revoked_in, catalog) = (keeper.map().policy.revoked_in, &keeper.catalog);
        let (is_new, deadline) = (revoked_in != self.revoked_in, Instant::now() + FENCE_TIMEOUT);
        let fence = async { if is_new { catalog.fence_revoked(deadline).await } else { Ok(()) } };
        let (fenced, rest) = tokio::join!(fence, self.finish_buckets(keeper));
        fenced?;
        self.revoked_in = revoked_in;
        rest
    }
}

impl FinishSettings {
    async fn finish_buckets(&mut self, keeper: &Keeper) -> Result<Duration, Error> {
        let (map, mut unfinished, mut rows) = (keeper.map(), BTreeSet::new(), 0);
        let scan = keeper.catalog.buckets().each_settings(|bucket, settings| {
            rows += 1;
            let is_pending = settings.pending_versioning.is_some() || settings.pending_feed;
            if is_pending || settings.leads_map && !bucket.is_copied(&settings, &map) {
                unfinished.insert((bucket.tenant.to_owned(), bucket.name.to_owned()));
            }
        });
        scan.await?;
        let due = Vec::from_iter(unfinished.intersection(&self.unfinished).cloned());
        self.unfinished = unfinished;
        let finishes = stream::iter(due).map(|bucket| finish(&keeper.catalog, bucket));
        let results: Vec<_> = finishes.buffer_unordered(PARALLEL_BUCKETS).collect().await;
        results.into_iter().collect::<Result<(), _>>()?;
        Ok(time_to_read(rows).max(2 * ROUND))
    }
}

async fn finish(
    catalog: &Catalog,
    (tenant, name): (String, String),
) -> Result<(), keelhaul_catalog::Error> {
    let bucket = BucketName { tenant: &tenant, name: &name };
    // The map needs only the root, so it does not wait for a shard that is down.
    let in_ranges = catalog.buckets().finish_pending(bucket).await;
    loop {
        let current = catalog.refresh_map().await?;
        let mut next = ClusterMap::clone(&current);
        bucket.copy(&catalog.buckets().settings_if_any(bucket).await?, &[], &mut next);
        if next == *current {
            return in_ranges;
        }
        match catalog.update_map(next).await {
            Err(keelhaul_catalog::Error::Conflict) => {}
            updated => return updated.and(in_ranges),
        }
    }
}
