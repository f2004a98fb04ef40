//! Tells whether a catalog shard has gone back in time, as when all its members are put on old
//! copies of their folders. To such a shard the chunks of all later objects look like garbage.
//!
//! The leader raises a number in each shard, its *watermark*, once a round, and then tells the
//! storage nodes. So a shard's watermark is never below one that was learnt before it was read,
//! unless the shard has lost a write that it had committed.
//!
//! That misses the writes since the last round. But gateways leave the *marks* of their writes on
//! storage nodes, and the keeper compares each shard with those too.

use std::collections::BTreeMap;

use keelhaul_catalog::Progress;
use keelhaul_model::chunk::{LastMoves, ShardMark};
use keelhaul_model::cluster::{ClusterMap, Shard};
use keelhaul_model::{NodeId, ShardId};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::survey::Survey;

/// A new or accepted shard is raised by this much, to pass what a storage node that is down may
/// remember.
pub(crate) const LEAP: u64 = 1 << 20;

/// What this keeper knows of the watermarks.
#[derive(Default)]
pub(crate) struct KnownWatermarks {
    /// The highest that each shard is known to have reached, by shard id.
    reached: Mutex<BTreeMap<u32, u64>>,
    /// What each storage node had when it last answered.
    marks: Mutex<BTreeMap<NodeId, Vec<ShardMark>>>,
    /// All that storage nodes have told of.
    moves: Mutex<LastMoves>,
    /// This keeper has compared the shards with those since it began to lead, and none is behind.
    is_trusted: watch::Sender<bool>,
}

impl KnownWatermarks {
    /// Takes in what the storage nodes remember.
    pub(crate) fn hear(&self, survey: &Survey) {
        let remembered = survey.statuses.values().flatten().flat_map(|it| &it.watermarks);
        remembered.for_each(|(&shard, &mark)| self.record(ShardId(shard), mark));
        survey.last_moves().iter().for_each(|(_, moves)| self.moves.lock().merge(moves));
        let mut marks = self.marks.lock();
        marks.retain(|node, _| survey.statuses.contains_key(node));
        let answered = survey.statuses.keys().filter_map(|&id| Some((id, survey.status(id)?)));
        marks.extend(answered.map(|(node, status)| (node, status.marks.clone())));
    }

    /// They must be taken before the shard is read, or they may be of later writes.
    pub(crate) fn marks(&self, shard: ShardId) -> Vec<ShardMark> {
        self.marks.lock().values().flatten().filter(|it| it.shard == shard.0).copied().collect()
    }

    /// They must be taken before the map that they are compared with.
    pub(crate) fn moves(&self) -> LastMoves {
        self.moves.lock().clone()
    }

    pub(crate) fn record(&self, shard: ShardId, mark: u64) {
        let mut reached = self.reached.lock();
        let known = reached.entry(shard.0).or_default();
        *known = mark.max(*known);
    }

    pub(crate) fn reached(&self, shard: ShardId) -> u64 {
        self.reached.lock().get(&shard.0).copied().unwrap_or(0)
    }

    /// For the storage nodes to remember.
    pub(crate) fn all(&self) -> BTreeMap<u32, u64> {
        self.reached.lock().clone()
    }

    /// Whether the catalog may be taken at its word that a chunk is garbage.
    pub(crate) fn trusts_catalog(&self) -> bool {
        *self.is_trusted.borrow()
    }

    pub(crate) fn set_trust(&self, is_trusted: bool) {
        self.is_trusted.send_if_modified(|was| std::mem::replace(was, is_trusted) != is_trusted);
    }

    pub(crate) async fn until_trust_is(&self, wanted: bool) {
        // `self` holds the sender, so the wait cannot fail.
        let _ = self.is_trusted.subscribe().wait_for(|it| *it == wanted).await;
    }
}

/// Whether `shard` has lost writes. Until a new shard's watermark is first raised, what is remembered
/// under its number is of an earlier shard.
pub(crate) fn is_behind(shard: &Shard, found: &Progress, reached: u64) -> bool {
    found.has_gone_back || found.watermark < reached && !(shard.is_new && found.watermark == 0)
}

pub(crate) fn with_keys(map: &ClusterMap) -> impl Iterator<Item = &Shard> {
    map.shards.iter().filter(|shard| map.ranges.iter().any(|range| range.shard == shard.id))
}

/// The shards that have keys to lose. A restored catalog is known to be old, and its watermarks are
/// left alone until an operator has accepted it, so that the folders from before it still pass.
pub(crate) fn watched(map: &ClusterMap) -> impl Iterator<Item = &Shard> {
    with_keys(map).filter(|_| map.restored.is_none())
}
