//! Ends the multipart uploads that have been abandoned, and clears those that have ended.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use keelhaul_catalog::Standing;

use super::lingering::Lingering;
use super::{Job, Scan, rest_for};
use crate::{Error, Keeper, millis, now_ms};

const PARALLEL_CLEARS: usize = 16;

#[derive(Default)]
pub(super) struct Multiparts {
    /// By id and time of last progress.
    idle: Lingering<(u64, u64)>,
}

impl Job for Multiparts {
    const NAME: &str = "multiparts";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let (catalog, config, mut scan) = (&keeper.catalog, &keeper.config, Scan::start());
        while let Some(mut page) =
            scan.next(|at| async move { catalog.multiparts(&at).await }).await?
        {
            page.retain(|upload| upload.has_ended || self.is_abandoned(keeper, upload));
            let clears = futures::stream::iter(page).map(|upload| async move {
                if catalog.clear_multipart(&upload).await? && !upload.has_ended {
                    keeper.metrics.expired_uploads.inc();
                }
                Ok::<_, Error>(())
            });
            clears.buffer_unordered(PARALLEL_CLEARS).try_collect::<()>().await?;
        }
        self.idle.end_pass();
        Ok(rest_for(config.abandon_after.0.min(config.multipart_expiry.0).min(config.grace.0)))
    }
}

impl Multiparts {
    /// No leader need last for days, so the long expiry has to go by the gateways' clocks. But a
    /// wrong clock ends nothing that this keeper has not itself seen idle for a while.
    fn is_abandoned(&mut self, keeper: &Keeper, upload: &Standing) -> bool {
        let (short, long) = (keeper.config.abandon_after.0, keeper.config.multipart_expiry.0);
        let is_due = upload.for_put || upload.active_ms.saturating_add(millis(long)) <= now_ms();
        let patience = if upload.for_put { short } else { short.min(long) };
        is_due && self.idle.see((upload.id.random, upload.active_ms)) >= patience
    }
}
