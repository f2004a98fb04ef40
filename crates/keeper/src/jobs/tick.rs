//! The one clock by which things have waited long enough: a count in the catalog.
//!
//! No keeper has to last for a whole wait, and no wall clock can cut one short. It only chooses when
//! to act. What makes the act safe is a fence.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::Ticks;

use super::Job;
use crate::{Config, Error, Keeper, millis, now_ms};

/// Each tick makes every gateway try one commit again, which must have time to get through.
const SHORTEST_TICK: Duration = Duration::from_secs(1);

/// Counts. Standbys do too, so that no change of leader can hold it up.
#[derive(Default)]
pub(super) struct Tick(Ticks);

impl Job for Tick {
    const NAME: &str = "tick";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let period = period(&keeper.config);
        keeper.catalog.tick(&mut self.0, period).await?;
        Ok(period)
    }
}

fn period(config: &Config) -> Duration {
    let shortest_wait = config.grace.0.min(config.abandon_after.0).min(config.multipart_expiry.0);
    (shortest_wait / 8).max(SHORTEST_TICK)
}

/// Whether a record that has seen so many `ticks` is at least `time` old.
pub(super) fn has_waited(config: &Config, ticks: u64, time: Duration) -> bool {
    // The first may have come just after the record was made.
    ticks > millis(time).div_ceil(millis(period(config)))
}

/// The same for an upload that was last alive at `alive_ms`. To end one too soon would lose a
/// client's work, so the wall clocks get a say, in case ticks were shorter under other settings.
/// However wrong they are, they can no more than double the wait.
pub(super) fn has_idled(config: &Config, ticks: u64, alive_ms: u64, time: Duration) -> bool {
    let is_recent = now_ms().checked_sub(alive_ms).is_some_and(|age_ms| age_ms < millis(time));
    has_waited(config, ticks, time) && !is_recent
}
