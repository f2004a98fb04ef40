//! Moves key ranges to catalog shards that have none, and off those that are leaving.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::Step;

use super::{Job, crash_point};
use crate::timers::{ROUND, SETTLE};
use crate::{Error, Keeper, gateways};

pub(super) struct Reshard;

impl Job for Reshard {
    const NAME: &str = "reshard";

    /// Writers wait from one step to another, so there is no rest between those.
    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        if is_new_shard_unreached(keeper).await || !keeper.catalog.moves().plan().await? {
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

/// Whether the next move would take keys to where clients cannot read them.
async fn is_new_shard_unreached(keeper: &Keeper) -> bool {
    let map = keeper.map();
    let has_keys = |id| map.ranges.iter().any(|range| range.shard == id);
    let new = Vec::from_iter(map.shards.iter().filter(|it| !it.leaving && !has_keys(it.id)));
    if new.is_empty() || map.range_move.is_some() {
        return false;
    }
    let answers = gateways::ask_all(keeper, &map).await;
    new.iter().any(|shard| gateways::most(&answers, |it| it.shards.contains(&shard.id.0)))
}
