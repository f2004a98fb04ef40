//! Compares each shard's [watermark](crate::watermarks) with what it had reached, and raises it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keelhaul_model::ShardId;
use keelhaul_model::cluster::Shard;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Job;
use super::watch::Observations;
use crate::timers::ROUND;
use crate::watermarks::watched;
use crate::{Error, Keeper};

/// An accepted shard is raised by this much, to pass what a storage node that is down may remember.
const LEAP: u64 = 1 << 20;

pub(super) struct Watermarks {
    observations: Observations,
    /// A shard that does not answer stays as it was last seen.
    behind: Mutex<BTreeSet<ShardId>>,
}

impl Watermarks {
    pub(super) fn new(observations: Observations) -> Self {
        Self { observations, behind: Mutex::default() }
    }

    /// Says whether it raised the watermark.
    async fn compare(
        &self,
        keeper: &Keeper,
        shard: &Shard,
        may_raise: bool,
    ) -> Result<bool, Error> {
        let (watermarks, id) = (keeper.catalog.watermarks(), shard.id);
        let reached = keeper.watermarks.reached(id);
        let found = watermarks.read(id).await?;
        if found < reached && !shard.accepted {
            keeper.watermarks.set_trust(false);
            if self.behind.lock().insert(id) {
                tracing::error!(shard = %id, found, reached, "a shard has gone back in time");
            }
            return Ok(false);
        }
        self.behind.lock().remove(&id);
        let next = found.max(reached).saturating_add(if shard.accepted { LEAP } else { 1 });
        let is_raised = may_raise && watermarks.raise(id, found, next).await?;
        keeper.watermarks.record(id, if is_raised { next } else { found });
        Ok(is_raised)
    }
}

impl Job for Watermarks {
    const NAME: &str = "watermarks";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let (seen, map) = (self.observations.next().await, keeper.map());
        keeper.watermarks.hear(&seen.survey);
        // With nobody to compare it with, an old shard would be raised until it passed.
        let may_raise = seen.survey.statuses.values().any(Result::is_ok);
        let compare = async |shard: &Shard| {
            let raised = timeout(2 * ROUND, self.compare(keeper, shard, may_raise)).await;
            (shard.accepted && matches!(raised, Ok(Ok(true)))).then_some(shard.id)
        };
        let leapt =
            Vec::from_iter(join_all(watched(&map).map(compare)).await.into_iter().flatten());

        let behind = self.behind.get_mut();
        behind.retain(|id| watched(&map).any(|shard| shard.id == *id));
        keeper.watermarks.set_trust(behind.is_empty());
        if !leapt.is_empty() {
            let update = keeper.edit_map(|map| {
                map.shards.iter_mut().for_each(|it| it.accepted &= !leapt.contains(&it.id));
                Ok(())
            });
            update.await?;
        }
        Ok(Duration::ZERO)
    }
}
