//! Compares each shard's [watermark](crate::watermarks) with what it had reached, and raises it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use keelhaul_catalog::Progress;
use keelhaul_model::ShardId;
use keelhaul_model::cluster::{ClusterMap, Shard};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Job;
use super::watch::Observations;
use crate::survey::Survey;
use crate::timers::ROUND;
use crate::watermarks::{LEAP, is_behind, watched, with_keys};
use crate::{Error, Keeper};

/// Only the gateways know of writes from while no keeper led, and a new leader gives them so many
/// rounds to say so. If it raised an old copy first, the latest folders would then seem to be behind.
const WITNESS_ROUNDS: u64 = 2;

pub(super) struct Watermarks {
    observations: Observations,
    verdicts: Mutex<Verdicts>,
    /// How often each shard has answered this leader.
    answered: Mutex<BTreeMap<ShardId, u64>>,
    /// The reign that each shard was in when it last answered.
    reigns: Mutex<BTreeMap<ShardId, Option<u64>>>,
    /// As of the last read of the root.
    era: AtomicU64,
}

#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Current,
    Behind,
}

/// What this leader last found of each shard. One that does not answer keeps its verdict, and one
/// that has never been compared has none.
#[derive(Default)]
struct Verdicts(BTreeMap<ShardId, Verdict>);

impl Verdicts {
    /// Says whether that is news. Any shard seems current until the nodes with its marks are heard.
    fn note(&mut self, shard: ShardId, verdict: Verdict, heard_storage: bool) -> bool {
        (heard_storage || verdict == Verdict::Behind)
            && self.0.insert(shard, verdict) != Some(verdict)
    }

    /// A new leader may be on old folders, so what was found under the last one does not hold for it.
    fn doubt(&mut self, shard: ShardId) {
        self.0.retain(|id, verdict| *id != shard || *verdict == Verdict::Behind);
    }

    /// A shard that is watched again later may be another one of the same number.
    fn forget_unwatched(&mut self, map: &ClusterMap) {
        self.0.retain(|id, _| watched(map).any(|shard| shard.id == *id));
    }

    fn are_all_current(&self, map: &ClusterMap) -> bool {
        watched(map).all(|shard| self.0.get(&shard.id) == Some(&Verdict::Current))
    }
}

impl Watermarks {
    pub(super) fn new(observations: Observations) -> Self {
        let (verdicts, answered, reigns, era) = Default::default();
        Self { observations, verdicts, answered, reigns, era }
    }

    /// Says whether it raised the watermark. A shard that is not watched is only told the era.
    async fn compare(
        &self,
        keeper: &Keeper,
        shard: &Shard,
        is_watched: bool,
        survey: &Survey,
    ) -> Result<bool, Error> {
        let (watermarks, id) = (keeper.catalog.watermarks(), shard.id);
        let (reached, marks) = (keeper.watermarks.reached(id), keeper.watermarks.marks(id));
        let progress = watermarks.read(id, &marks).await?;
        let Progress { watermark: found, reign, own_era, era, .. } = progress;
        let has_witnesses = survey.has_enough_witnesses();
        if self.reigns.lock().insert(id, reign) != Some(reign) && !has_witnesses {
            self.verdicts.lock().doubt(id);
        }
        if id == ShardId(0) {
            self.era.store(own_era, Relaxed);
        }
        if era != self.era.load(Relaxed) {
            watermarks.pass_on_era(id).await?;
        }
        if !is_watched {
            return Ok(false);
        } else if is_behind(shard, &progress, reached) {
            keeper.watermarks.set_trust(false);
            if self.verdicts.lock().note(id, Verdict::Behind, has_witnesses) {
                tracing::error!(shard = %id, found, reached, "a shard has gone back in time");
            }
            // Otherwise it would go on taking writes, whose marks would crowd out the evidence.
            watermarks.show(id, &marks).await?;
            return Ok(false);
        }
        self.verdicts.lock().note(id, Verdict::Current, has_witnesses);
        let answers = *self.answered.lock().entry(id).and_modify(|it| *it += 1).or_insert(1);
        if answers <= WITNESS_ROUNDS && found > 0 && !shard.is_new {
            return Ok(false);
        }
        let next = found.max(reached).saturating_add(if shard.is_new { LEAP } else { 1 });
        // With nobody to compare it with, an old shard would be raised until it passed.
        let heard_storage = survey.statuses.values().any(Result::is_ok);
        let is_raised = heard_storage && watermarks.raise(id, found, next).await?;
        // Nothing is remembered of a shard for as long as a copy of it could still pass for new.
        if !shard.is_new {
            keeper.watermarks.record(id, if is_raised { next } else { found });
        }
        Ok(is_raised)
    }
}

impl Job for Watermarks {
    const NAME: &str = "watermarks";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let (seen, map) = (self.observations.next().await, keeper.map());
        keeper.watermarks.hear(&seen.survey);
        let compare = async |shard: &Shard| {
            let is_watched = watched(&map).any(|it| it.id == shard.id);
            let raised =
                timeout(2 * ROUND, self.compare(keeper, shard, is_watched, &seen.survey)).await;
            (shard.is_new && matches!(raised, Ok(Ok(true)))).then_some(shard.id)
        };
        let leapt =
            Vec::from_iter(join_all(with_keys(&map).map(compare)).await.into_iter().flatten());

        let verdicts = self.verdicts.get_mut();
        verdicts.forget_unwatched(&map);
        let has_forgotten = keeper.watermarks.moves().are_forgotten_by(&keeper.map());
        keeper.watermarks.set_trust(verdicts.are_all_current(&map) && !has_forgotten);
        if !leapt.is_empty() {
            let update = keeper.edit_map(|map| {
                map.shards.iter_mut().for_each(|it| it.is_new &= !leapt.contains(&it.id));
                Ok(())
            });
            update.await?;
        }
        Ok(Duration::ZERO)
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_model::cluster::KeyRange;

    use super::*;

    #[test]
    fn the_catalog_is_trusted_only_once_it_has_been_compared_with_a_storage_node() {
        let (shards, ranges) = (vec![Shard::default()], vec![KeyRange::default()]);
        let map = ClusterMap { shards, ranges, ..ClusterMap::default() };
        let note_all = |verdicts: &mut Verdicts, verdict, heard_storage| {
            for shard in watched(&map) {
                verdicts.note(shard.id, verdict, heard_storage);
            }
            verdicts.are_all_current(&map)
        };
        let verdicts = &mut Verdicts::default();
        assert!(!verdicts.are_all_current(&map), "no shard has answered");
        assert!(!note_all(verdicts, Verdict::Current, false), "no storage node has answered");
        assert!(note_all(verdicts, Verdict::Current, true));
        assert!(note_all(verdicts, Verdict::Current, false), "a later silence changes nothing");
        assert!(!note_all(verdicts, Verdict::Behind, false));
    }
}
