//! Drawing a group for a new chunk, so that all disks become full together.

use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::{GroupId, NameHash, NodeId};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rustc_hash::FxHashMap;

/// With half of the groups closed, one name in 65,000 finds no open one.
const DRAWS_FOR_A_NAME: usize = 16;

/// Some groups, and the chance that each is drawn.
///
/// A group's chance is the product of its members' room, so each disk is written to about in proportion
/// to its free bytes. One with a full member is *closed*.
pub struct Lottery {
    all: Vec<GroupId>,
    open: Vec<GroupId>,
    /// For each of `all`, its chance over that of the likeliest.
    odds: Vec<f64>,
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
        // The emptiest quarter count alike, or a group of new disks would get nearly every write.
        let mut sorted = weights.clone();
        sorted.sort_unstable_by(f64::total_cmp);
        let most = sorted.get(sorted.len() * 3 / 4).copied().unwrap_or(1.0);
        let chances = (weights.iter().any(|&weight| weight != weights[0]))
            .then(|| WeightedIndex::new(weights.iter().map(|weight| weight.min(most))).ok());
        let odds = groups.iter().map(|id| weigh(id).1.min(most) / most).collect();
        Self { all: groups, open, odds, chances: chances.flatten() }
    }

    /// Like [`draw_open`](Self::draw_open), but every process draws the same for a name, and a small
    /// change of the chances moves few names. It may find none though some are open.
    pub(crate) fn draw_for(&self, NameHash(mut state): NameHash) -> Option<GroupId> {
        // Knuth's linear congruential generator. Those of `rand` may change between its releases.
        let mut fraction = || {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 32) as f64 / 2f64.powi(32)
        };
        (0..DRAWS_FOR_A_NAME).find_map(|_| {
            let index = (fraction() * self.all.len() as f64) as usize;
            (fraction() < *self.odds.get(index)?).then(|| self.all[index])
        })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.all.is_empty()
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

#[cfg(test)]
mod tests {
    use keelhaul_model::BucketId;

    use super::*;

    #[test]
    fn names_are_spread_by_the_odds_and_few_move_when_those_change() {
        let homes = |odds: [f64; 4]| {
            let all = Vec::from_iter((0..4).map(GroupId));
            let lottery = Lottery { all, open: Vec::new(), odds: odds.into(), chances: None };
            let name = |number| NameHash::new(BucketId(1), &format!("thumbs/{number}"));
            Vec::from_iter((0..10_000).map(|number| lottery.draw_for(name(number))))
        };
        let (before, after) = (homes([1.0, 1.0, 0.5, 0.0]), homes([1.0, 0.9, 0.5, 0.0]));
        for (group, expected) in [4000, 4000, 2000, 0].into_iter().enumerate() {
            let count = before.iter().filter(|it| **it == Some(GroupId(group as u32))).count();
            assert!(count.abs_diff(expected) <= expected / 15, "{count} in group {group}");
        }
        assert!(before.iter().zip(after).filter(|(old, new)| *old != new).count() < 500);
    }
}
