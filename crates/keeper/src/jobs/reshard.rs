//! Moves key ranges to catalog shards that have none, and off those that are leaving.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::Step;
use keelhaul_model::chunk::{LastMoves, Status};
use tokio::time::timeout;

use super::{Job, crash_point};
use crate::survey::Survey;
use crate::timers::{ROUND, SETTLE};
use crate::{Error, Keeper, gateways};

#[derive(Default)]
pub(super) struct Reshard {
    /// The move that this leader has seen most storage nodes save.
    saved: LastMoves,
}

impl Reshard {
    /// Has most storage nodes save the move that is ahead, so that an old copy of the root cannot pass
    /// for one that never had it.
    async fn leave_trace(&mut self, keeper: &Keeper) -> Result<(), Error> {
        let Some(epoch) = keeper.catalog.moves().ahead().await? else { return Ok(()) };
        let map = keeper.map();
        let planned = LastMoves::of(&map, epoch);
        if self.saved.covers(&planned) {
            return Ok(());
        } else if !keeper.watermarks.moves().covers(&planned) {
            // Or an override that lost only the plan would seem to have lost a move.
            keeper.catalog.moves().check_root().await?;
        }
        let request = Status { last_moves: Some(planned.clone()), ..Status::default() };
        let answers = Survey::take(&keeper.storage, map.clone(), &request).await.last_moves();
        let has_it = |id| answers.iter().any(|(node, moves)| *node == id && moves.covers(&planned));
        if !map.most_storage_nodes(has_it) {
            let reason = "the move of a key range waits until most storage nodes have saved it";
            return Err(keelhaul_catalog::Error::Unavailable(reason.into()).into());
        }
        self.saved = planned;
        Ok(())
    }

    async fn advance(&mut self, keeper: &Keeper) -> Result<Option<Step>, Error> {
        self.leave_trace(keeper).await?;
        Ok(keeper.catalog.moves().advance().await?)
    }
}

impl Job for Reshard {
    const NAME: &str = "reshard";

    /// It moves nothing while the catalog is in doubt, but still says if storage nodes hold a move up.
    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        loop {
            check_earlier_moves(keeper).await?;
            tokio::select! {
                biased;
                () = keeper.watermarks.until_trust_is(false) => {}
                rest = self.move_ranges(keeper) => return rest,
            }
            *self = Self::default();
            self.leave_trace(keeper).await?;
            let _ = timeout(ROUND, keeper.watermarks.until_trust_is(true)).await;
        }
    }
}

impl Reshard {
    /// Writers wait from one step to another, so there is no rest between those.
    async fn move_ranges(&mut self, keeper: &Keeper) -> Result<Duration, Error> {
        if is_new_shard_unreached(keeper).await || !keeper.catalog.moves().plan().await? {
            return Ok(ROUND / 2);
        }
        crash_point("Planned");
        while let Some(step) = self.advance(keeper).await? {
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

/// A plan's epoch could pass that of a move which the map has forgotten, and so hide that.
async fn check_earlier_moves(keeper: &Keeper) -> Result<(), Error> {
    let map = keeper.map();
    let has_keys = |id| map.ranges.iter().any(|range| range.shard == id);
    if map.range_move.is_some() || map.shards.iter().all(|it| it.leaving != has_keys(it.id)) {
        return Ok(());
    }
    let answers = Survey::take(&keeper.storage, map.clone(), &Status::default()).await.last_moves();
    let checked = LastMoves::check(&map, &answers);
    Ok(checked.map_err(|problem| keelhaul_catalog::Error::Unavailable(problem.to_string()))?)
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
