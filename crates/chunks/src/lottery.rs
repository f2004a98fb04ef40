//! Drawing a group for a new chunk, so that all disks become full together.

use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::{GroupId, NodeId};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rustc_hash::FxHashMap;

/// Some groups, and the chance that each is drawn.
///
/// A group's chance is the product of its members' room, so each disk is written to about in proportion
/// to its free bytes. One with a full member is *closed*.
pub struct Lottery {
    all: Vec<GroupId>,
    open: Vec<GroupId>,
    /// Of those that are open. `None` if they are all alike.
    chances: Option<WeightedIndex<f64>>,
}

impl Lottery {
    /// `groups` must be in `map`.
    pub fn new(map: &ClusterMap, groups: Vec<GroupId>) -> Self {
        let room = |it: &StorageNode| f64::from(StorageNode::FULL.saturating_sub(it.fullness));
        let rooms: FxHashMap<NodeId, _> =
            map.storage_nodes.iter().map(|it| (it.id, room(it))).collect();
        let weigh = |&id: &GroupId| {
            let members = map.groups[id.index()].members.iter();
            (id, members.filter_map(|member| rooms.get(member)).product::<f64>())
        };
        let (open, weights): (Vec<_>, Vec<_>) =
            groups.iter().map(weigh).filter(|it| it.1 > 0.0).unzip();
        let chances = weights.iter().any(|&weight| weight != weights[0]).then(|| {
            // The emptiest quarter count alike, or a group of new disks would get nearly every write.
            let mut sorted = weights.clone();
            let most = *sorted.select_nth_unstable_by(weights.len() * 3 / 4, f64::total_cmp).1;
            WeightedIndex::new(weights.iter().map(|weight| weight.min(most))).ok()
        });
        Self { all: groups, open, chances: chances.flatten() }
    }

    pub(crate) fn open(&self) -> &[GroupId] {
        &self.open
    }

    /// `None` if all are closed.
    pub fn draw_open(&self, rng: &mut impl rand::Rng) -> Option<GroupId> {
        match &self.chances {
            Some(chances) => Some(self.open[chances.sample(rng)]),
            None => draw(&self.open, rng),
        }
    }

    /// Any group, if some are closed or unlikely, so that this may find what the other draw does not.
    pub(crate) fn draw_any(&self, rng: &mut impl rand::Rng) -> Option<GroupId> {
        (self.chances.is_some() || self.open.len() < self.all.len())
            .then(|| draw(&self.all, rng))?
    }
}

fn draw(groups: &[GroupId], rng: &mut impl rand::Rng) -> Option<GroupId> {
    (!groups.is_empty()).then(|| groups[rng.random_range(0..groups.len())])
}
