//! Moves key ranges to catalog shards that have none, off those that are leaving, and from the large or busy
//! to the others.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::{Load, Loads, Reading, Step};
use keelhaul_model::ShardId;
use keelhaul_model::note::Order;
use tokio::time::{Instant, timeout};

use super::{Job, crash_point};
use crate::timers::{REQUEST_TIMEOUT, ROUND, SETTLE, STATUS_TIMEOUT};
use crate::{Error, Keeper, gateways};

pub(super) struct Reshard {
    /// When the shards were last asked, and what they said if all answered.
    asked: Instant,
    reading: Option<Reading>,
    /// What that showed, until it calls for no more moves.
    loads: Option<Loads>,
}

impl Reshard {
    pub(super) fn new() -> Self {
        Self { asked: Instant::now(), reading: None, loads: None }
    }

    /// Says whether it has planned a move. Rates are those of a whole `balance_every`, so a burst moves nothing.
    async fn even_out(&mut self, keeper: &Keeper) -> Result<bool, Error> {
        let (config, moves) = (&keeper.config, keeper.catalog.moves());
        if self.asked.elapsed() >= config.balance_every.0 && keeper.map().shards.len() > 1 {
            let earlier = self.reading.take();
            (self.asked, self.loads) = (Instant::now(), None);
            let Ok(reading) = timeout(REQUEST_TIMEOUT, moves.gauge()).await else {
                return Ok(false);
            };
            let reading = self.reading.insert(reading?);
            self.loads = earlier.and_then(|earlier| reading.loads_since(&earlier));
        }
        let Some(loads) = self.loads.take() else { return Ok(false) };
        let least =
            Load { bytes: config.balance_above.0 as f64, rate: config.balance_above_rate.into() };
        let is_planned = moves.plan_by(&loads, least, &able_shards(keeper).await).await?;
        if is_planned {
            tracing::info!("evening out the shards");
            self.loads = Some(loads);
        }
        Ok(is_planned)
    }
}

/// Those that are staying, and whose members are all up and have room.
async fn able_shards(keeper: &Keeper) -> Vec<ShardId> {
    let (members, map) = (keeper.catalog.probe_members().await, keeper.map());
    let is_well = |id: &ShardId| {
        members.iter().all(|(shard, it)| shard != id || it.state.is_ok() && !it.is_full)
    };
    map.shards.iter().filter(|it| !it.leaving).map(|it| it.id).filter(is_well).collect()
}

impl Job for Reshard {
    const NAME: &str = "reshard";

    /// Writers wait from one step to another, so there is no rest between those.
    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        if is_new_shard_unreached(keeper).await
            || !(keeper.catalog.moves().plan().await? || self.even_out(keeper).await?)
        {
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

/// Whether the next move would take keys to where clients cannot read or write them.
async fn is_new_shard_unreached(keeper: &Keeper) -> bool {
    let map = keeper.map();
    let has_keys = |id| map.ranges.iter().any(|range| range.shard == id);
    let new = Vec::from_iter(map.shards.iter().filter(|it| !it.leaving && !has_keys(it.id)));
    if new.is_empty() || map.range_move.is_some() {
        return false;
    }
    for shard in &new {
        let standing = keeper.catalog.order(shard.id, Order::default(), STATUS_TIMEOUT).await;
        // It can confirm no write until it has been given its witnesses.
        if standing.is_ok_and(|it| it.witnesses.is_none()) {
            return true;
        }
    }
    let answers = gateways::ask_all(keeper, &map).await;
    new.iter().any(|shard| gateways::most(&answers, |it| it.shards.contains(&shard.id.0)))
}
