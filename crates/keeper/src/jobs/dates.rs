//! Tells the gateways which dates to skip, after clocks have been ahead.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::now_ms;

use super::{Job, rest_for};
use crate::timers::ROUND;
use crate::{Error, Keeper};

/// Lists in the cluster map the dates that the catalog refuses although they are still to come.
pub(super) struct SkipDates;

impl Job for SkipDates {
    const NAME: &str = "skip_dates";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let refused = keeper.catalog.scanner().refused_dates().await?;
        let edit = keeper.edit_map(|map| {
            map.skip_dates(&refused, now_ms());
            Ok(())
        });
        edit.await?;
        // A pass reads one key of each range, and writes may be refused until the next.
        Ok(rest_for(keeper.config.retry_window.0).min(10 * ROUND))
    }
}
