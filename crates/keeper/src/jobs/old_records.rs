//! The jobs that remove what has had its time: abandoned checkpoints, receipts, and feeds' changes.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::Retention;

use super::{Job, Scan, rest_for, rest_for_waiting, time_to_read};
use crate::{Error, Keeper};

/// Gives up on uploads whose checkpoints have stopped changing, which makes them garbage.
pub(super) struct Expire;

impl Job for Expire {
    const NAME: &str = "expire";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let (catalog, wait) = (&keeper.catalog, keeper.config.abandon_after.0);
        let mut scan = Scan::start();
        while let Some(page) =
            scan.next(|at| async move { catalog.scanner().checkpoints(&at).await }).await?
        {
            for upload in &page {
                if upload.age >= wait && catalog.collector().expire_checkpoint(upload).await? {
                    keeper.metrics.expired_uploads.inc();
                }
            }
        }
        Ok(rest_for(wait))
    }
}

/// Forgets the receipts, tombstones and fences that are no longer needed.
pub(super) struct Purge;

impl Job for Purge {
    const NAME: &str = "purge";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let lasting = keeper.config.retention.0;
        let brief = keeper.config.retry_window.0.min(lasting);
        let chosen = keeper.config.forget_keys_after.map(|it| it.0);
        let purged = keeper.catalog.purge_forgetting(Retention { brief, lasting }, chosen).await?;
        keeper.metrics.purged_records.inc_by(purged.receipts + purged.tombstones + purged.fences);
        keeper.metrics.old_records.set(purged.old as i64);
        // Each pass reads them all, and a record that is purged late costs only its room.
        let rest = rest_for_waiting(brief, purged.brief).max(rest_for(2 * brief));
        Ok(rest.max(time_to_read(purged.lasting).min(rest_for(lasting))))
    }
}

/// Removes the changes that feeds have kept for long enough.
pub(super) struct TrimFeeds;

impl Job for TrimFeeds {
    const NAME: &str = "trim_feeds";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        /// A pass reads little more than it removes, so frequent ones only spread the work out.
        const LONGEST_REST: Duration = Duration::from_secs(60);
        let retention = keeper.config.feed_retention.0;
        keeper.metrics.purged_records.inc_by(keeper.catalog.feeds().trim(retention).await?);
        Ok(rest_for(retention).min(LONGEST_REST))
    }
}
