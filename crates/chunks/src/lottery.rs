//! Drawing a group for a new chunk, so that all disks become full together.

use std::sync::Arc;

use keelhaul_model::cluster::{ClusterMap, Group, StorageNode};
use keelhaul_model::{GroupId, NameHash, NodeId, Paged};
use rustc_hash::FxHashMap;

/// With half of the groups closed, one name in 65,000 finds no open one.
const DRAWS_FOR_A_NAME: usize = 16;

/// So many groups are weighed at each change of the map. The others are weighed only when they are drawn.
const SAMPLE: usize = 256;

/// If fewer of a sample are open, draws would take too long to find one, and all are weighed.
const FEW_OPEN: usize = 16;

/// Some groups, and the chance that each is drawn.
///
/// A group's chance is the product of its members' room, so each disk is written to about in proportion
/// to its free bytes. One with a full member is *closed*.
pub struct Lottery {
    scales: Scales,
    all: Arc<[GroupId]>,
    /// They include every open one, and are none if none is open.
    candidates: Arc<[GroupId]>,
    /// The emptiest quarter count as having this weight, or a group of new disks would get nearly every write.
    most: f64,
}

/// What weighs the groups of one map.
#[derive(Clone)]
pub(crate) struct Scales {
    groups: Paged<Group>,
    rooms: Arc<FxHashMap<NodeId, u32>>,
    /// All disks have the same room, and that is some.
    is_even: bool,
}

impl Scales {
    pub(crate) fn new(map: &ClusterMap) -> Self {
        let room = |it: &StorageNode| (it.id, StorageNode::FULL.saturating_sub(it.fullness));
        let rooms = FxHashMap::from_iter(map.storage_nodes.iter().map(room));
        let is_even =
            rooms.values().min().is_none_or(|it| *it > 0 && rooms.values().max() == Some(it));
        Self { groups: map.groups.clone(), rooms: Arc::new(rooms), is_even }
    }

    fn weigh(&self, id: GroupId) -> f64 {
        let members = self.groups[id.index()].members.iter();
        members.filter_map(|member| self.rooms.get(member)).map(|room| f64::from(*room)).product()
    }

    /// The weights of those that are open, among some that are evenly spaced.
    fn sample(&self, groups: &[GroupId]) -> Vec<f64> {
        let sample = groups.iter().step_by(groups.len().div_ceil(SAMPLE).max(1));
        sample.map(|id| self.weigh(*id)).filter(|weight| *weight > 0.0).collect()
    }
}

impl Lottery {
    /// `groups` must be in `map`.
    pub fn new(map: &ClusterMap, groups: Vec<GroupId>) -> Self {
        Self::on(Scales::new(map), groups.into())
    }

    pub(crate) fn on(scales: Scales, all: Arc<[GroupId]>) -> Self {
        let (mut candidates, mut weights) = (all.clone(), scales.sample(&all));
        if weights.len() < FEW_OPEN {
            candidates = all.iter().copied().filter(|id| scales.weigh(*id) > 0.0).collect();
            weights = scales.sample(&candidates);
        }
        weights.sort_unstable_by(f64::total_cmp);
        let most = weights.get(weights.len() * 3 / 4).copied().unwrap_or(1.0);
        Self { scales, all, candidates, most }
    }

    /// A group's chance over that of the likeliest, or more than 1.
    fn odds(&self, id: GroupId) -> f64 {
        if self.scales.is_even { 1.0 } else { self.scales.weigh(id) / self.most }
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
            self.all.get(index).copied().filter(|id| fraction() < self.odds(*id))
        })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub(crate) fn all(&self) -> &Arc<[GroupId]> {
        &self.all
    }

    pub(crate) fn open(&self) -> impl Iterator<Item = GroupId> {
        self.candidates.iter().copied().filter(|id| self.odds(*id) > 0.0)
    }

    /// `None` if all are closed.
    pub fn draw_open(&self, rng: &mut impl rand::Rng) -> Option<GroupId> {
        // A quarter of the open ones in the sample are always taken, so this ends.
        loop {
            let id = draw(&self.candidates, rng)?;
            let odds = self.odds(id);
            if odds >= 1.0 || rng.random_bool(odds) {
                return Some(id);
            }
        }
    }

    /// Any group, if some may be closed or unlikely, so that this may find what the other draw does not.
    pub(crate) fn draw_any(&self, rng: &mut impl rand::Rng) -> Option<GroupId> {
        (!self.scales.is_even).then(|| draw(&self.all, rng))?
    }
}

fn draw(groups: &[GroupId], rng: &mut impl rand::Rng) -> Option<GroupId> {
    (!groups.is_empty()).then(|| groups[rng.random_range(0..groups.len())])
}

#[cfg(test)]
mod tests {
    use keelhaul_model::BucketId;

    use super::*;

    /// Each group has one disk, with this share of its room left.
    fn lottery(rooms: impl IntoIterator<Item = f64>) -> Lottery {
        let mut map = ClusterMap::default();
        for (id, room) in (0..).map(NodeId).zip(rooms) {
            let fullness = StorageNode::FULL - (room * f64::from(StorageNode::FULL)) as u32;
            map.storage_nodes.push(StorageNode { id, fullness, ..StorageNode::default() });
            map.groups.push(Group { members: vec![id], ..Group::default() });
        }
        Lottery::new(&map, map.groups_by_id().map(|it| it.0).collect())
    }

    #[test]
    fn an_open_group_is_found_though_the_sample_has_none() {
        let lottery = lottery((0..10 * SAMPLE).map(|at| if at == 7 { 0.1 } else { 0.0 }));
        assert_eq!(lottery.draw_open(&mut rand::rng()), Some(GroupId(7)));
    }

    #[test]
    fn names_are_spread_by_the_odds_and_few_move_when_those_change() {
        let homes = |odds: [f64; 4]| {
            let lottery = lottery(odds);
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
