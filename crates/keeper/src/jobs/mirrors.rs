//! Keeps the metric of mirrors' lag true.

use std::sync::Arc;
use std::time::Duration;

use super::{Job, time_to_read};
use crate::timers::ROUND;
use crate::{Error, Keeper, mirrors};

#[derive(Default)]
pub(super) struct Mirrors {
    has_moved_old_places: bool,
}

impl Job for Mirrors {
    const NAME: &str = "mirrors";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        if !self.has_moved_old_places {
            keeper.catalog.buckets().move_all_old_places().await?;
            self.has_moved_old_places = true;
        }
        let (worst, rows) = mirrors::find(&keeper.catalog).await?;
        let lag = worst.first().map_or(0.0, |it| it.mirror.lag_seconds);
        keeper.metrics.mirror_lag_seconds.set(lag as i64);
        Ok(time_to_read(rows).max(5 * ROUND))
    }
}
