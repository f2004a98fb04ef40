//! The moves that have ended, and whose leavers wait to be taken off the map together.

use std::collections::{HashMap, HashSet};

use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::{Epoch, GroupId};

#[derive(Default)]
pub(crate) struct EndedMoves {
    /// The group's epoch in each.
    epochs: HashMap<GroupId, Epoch>,
    /// The groups whose moves have not ended, in the map with this epoch and stamp. Thousands end together, and
    /// each would otherwise look at every group.
    under_way: (Option<(Epoch, u64)>, HashSet<GroupId>),
}

impl EndedMoves {
    /// Says whether `map` has other moves that have yet to end.
    pub(crate) fn add(&mut self, group: GroupId, epoch: Epoch, map: &ClusterMap) -> bool {
        let (of_map, under_way) = &mut self.under_way;
        if of_map.replace((map.epoch, map.stamp)) != Some((map.epoch, map.stamp)) {
            // One that the map has retired, or has overtaken, need not be remembered.
            self.epochs.retain(|id, epoch| {
                map.groups
                    .get(id.index())
                    .is_some_and(|it| it.epoch == *epoch && !it.leavers.is_empty())
            });
            let moving = map.groups_by_id().filter(|(_, it)| !it.leavers.is_empty());
            *under_way = moving.map(|it| it.0).filter(|id| !self.epochs.contains_key(id)).collect();
        }
        self.epochs.insert(group, epoch);
        if map.groups.get(group.index()).is_some_and(|it| it.epoch == epoch) {
            under_way.remove(&group);
        }
        !under_way.is_empty()
    }

    /// Takes the leavers of each off `map`, unless its group has moved again.
    pub(crate) fn retire(&self, map: &mut ClusterMap) {
        for (id, &epoch) in &self.epochs {
            if map
                .groups
                .get(id.index())
                .is_some_and(|it| it.epoch == epoch && !it.leavers.is_empty())
            {
                let group = &mut map.groups[id.index()];
                group.leavers.clear();
                group.leaver_positions.clear();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_model::NodeId;
    use keelhaul_model::cluster::{Group, Topology};

    use super::*;

    #[test]
    fn a_move_waits_only_for_others_and_one_that_was_overtaken_keeps_its_leavers() {
        let moving = Group { epoch: Epoch(2), leavers: vec![NodeId(4)], ..Group::default() };
        let groups = [moving.clone(), moving.clone(), moving].into();
        let (mut map, mut ended) =
            (ClusterMap::from(Topology { groups, ..Topology::default() }), EndedMoves::default());
        assert!(ended.add(GroupId(0), Epoch(2), &map) && ended.add(GroupId(1), Epoch(2), &map));
        (map.stamp, map.groups[1].epoch) = (1, Epoch(3));
        assert!(ended.add(GroupId(2), Epoch(2), &map));
        ended.retire(&mut map);
        assert_eq!(Vec::from_iter(map.groups.iter().map(|it| it.leavers.len())), [0, 1, 0]);
        assert!(!ended.add(GroupId(1), Epoch(3), &map));
    }
}
