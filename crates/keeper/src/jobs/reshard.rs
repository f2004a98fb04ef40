//! Moves key ranges to catalog shards that have none, and off those that are leaving.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::Step;

use super::{Job, crash_point};
use crate::timers::{ROUND, SETTLE};
use crate::{Error, Keeper};

pub(super) struct Reshard;

impl Job for Reshard {
    const NAME: &str = "reshard";

    /// Writers wait from one step to another, so there is no rest between those.
    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        if !keeper.catalog.moves().plan().await? {
            return Ok(ROUND / 2);
        }
        crash_point("Planned");
        while let Some(step) = keeper.catalog.moves().advance().await? {
            match step {
                Step::Overtaken => return Ok(SETTLE),
                Step::Copied | Step::Swept => tracing::debug!(?step, "a key range is moving"),
                _ => tracing::info!(?step, "a key range is moving"),
            }
            crash_point(format_args!("{step:?}"));
        }
        Ok(Duration::ZERO)
    }
}
