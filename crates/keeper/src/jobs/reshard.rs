//! Moves key ranges to catalog shards that have none, and off those that are leaving.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::Step;

use super::{Job, crash_point};
use crate::{Error, Keeper};

const IDLE: Duration = Duration::from_millis(500);

/// Gives the writers that have just lifted a freeze time to commit before the next one.
const AFTER_SETBACK: Duration = Duration::from_millis(250);

pub(super) struct Reshard;

impl Job for Reshard {
    const NAME: &str = "reshard";

    /// Writers wait from one step to another, so there is no rest between those.
    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        if !keeper.catalog.moves().plan().await? {
            return Ok(IDLE);
        }
        crash_point("Planned");
        while let Some(step) = keeper.catalog.moves().advance().await? {
            match step {
                Step::Overtaken => return Ok(AFTER_SETBACK),
                Step::Copied | Step::Swept => tracing::debug!(?step, "a key range is moving"),
                _ => tracing::info!(?step, "a key range is moving"),
            }
            crash_point(format_args!("{step:?}"));
        }
        Ok(Duration::ZERO)
    }
}
