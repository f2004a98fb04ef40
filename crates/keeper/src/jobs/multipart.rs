//! Ends the multipart uploads that have been abandoned, and clears those that have ended.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use keelhaul_catalog::{BucketName, MultipartState};
use keelhaul_model::BucketId;

use super::{Job, Scan, rest_for, time_to_read};
use crate::{Config, Error, Keeper};

/// More frees parts sooner, and clients' commands wait behind more of them.
const PARALLEL_CLEARS: usize = 16;

pub(super) struct Multiparts;

impl Job for Multiparts {
    const NAME: &str = "multiparts";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let (catalog, config, mut scan) = (&keeper.catalog, &keeper.config, Scan::start());
        let (mut generations, mut waiting) = (HashMap::new(), 0);
        while let Some(mut page) =
            scan.next(|at| async move { catalog.scanner().multiparts(&at).await }).await?
        {
            // Nobody can abort the uploads of a deleted bucket, and they count towards a quota.
            for upload in page.iter().filter(|upload| upload.age >= config.abandon_after.0) {
                if let Entry::Vacant(entry) = generations.entry(upload.owner.bucket_id) {
                    entry.insert(generation(keeper, upload.owner.bucket_id).await?);
                }
            }
            let is_left_over =
                |it: &MultipartState| generations.get(&it.owner.bucket_id) > Some(&it.generation);
            let read = page.len();
            page.retain(|it| it.has_ended || is_abandoned(config, it) || is_left_over(it));
            waiting += (read - page.len()) as u64;
            let clears = futures::stream::iter(page).map(|upload| async move {
                if catalog.collector().clear_multipart(&upload).await? && !upload.has_ended {
                    keeper.metrics.expired_uploads.inc();
                }
                Ok::<_, Error>(())
            });
            clears.buffer_unordered(PARALLEL_CLEARS).try_collect::<()>().await?;
        }
        let soonest = config.abandon_after.0.min(config.multipart_expiry.0).min(config.grace.0);
        // Uploads may lie open for a week, and so be millions.
        Ok(rest_for(soonest).max(time_to_read(waiting)))
    }
}

fn is_abandoned(config: &Config, upload: &MultipartState) -> bool {
    let wait = if upload.for_put { config.abandon_after } else { config.multipart_expiry };
    upload.age >= wait.0
}

async fn generation(keeper: &Keeper, id: BucketId) -> Result<u64, Error> {
    let Some((tenant, name)) = keeper.usage.lock().await.name_of(id) else { return Ok(0) };
    Ok(keeper.catalog.buckets().generation(BucketName { tenant: &tenant, name: &name }).await?)
}
