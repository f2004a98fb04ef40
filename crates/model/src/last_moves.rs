//! Tells whether the root shard is on an old copy from before the move of a key range.
//!
//! Such a map does not lead to the shard that took the keys, so that shard cannot be told of the
//! root's loss, and a gateway with the later map could go on confirming writes to it. Nothing in the
//! copy shows this. So a move begins only once most storage nodes have saved its epoch.

use std::collections::BTreeSet;

use crate::chunk::LastMoves;
use crate::cluster::{ClusterMap, NodeSet};
use crate::{Epoch, NodeId};

/// A node remembers the last move from before each of so many restores, whose folders may come back.
const MAX_RECORDS: usize = 32;
/// Every node holds the map, so it remembers no more sets of storage nodes than this.
const MAX_STAYING_SETS: usize = 32;

/// Why a map cannot be taken to know where all the keys are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MoveProblem {
    /// A storage node knows of a later move than the map does.
    #[error(
        "the root shard is from before the move of a key range, and may not lead to the shard that \
         has those keys; put its members' latest folders back, or restore a backup"
    )]
    Forgotten,
    /// Those that know of one could be among the rest.
    #[error(
        "too few storage nodes answer to tell whether the root shard has forgotten the move of a key \
         range; start or drain those that are down"
    )]
    Unheard,
}

impl LastMoves {
    /// Says that the move of this epoch, in `map`, may have taken keys elsewhere.
    pub fn of(map: &ClusterMap, epoch: Epoch) -> Self {
        let is_move = epoch.0 > map.origin.max(1);
        Self { epochs: is_move.then_some((record_of(map), epoch.0)).into_iter().collect() }
    }

    /// The last move that the ranges of `map` show.
    pub fn published(map: &ClusterMap) -> Self {
        Self::of(map, map.ranges.iter().map(|range| range.epoch).max().unwrap_or_default())
    }

    /// Whether it has the moves of `other`, or later ones.
    pub fn covers(&self, other: &Self) -> bool {
        other.epochs.iter().all(|(record, epoch)| self.epochs.get(record) >= Some(epoch))
    }

    /// Takes in those of `other`.
    pub fn merge(&mut self, other: &Self) {
        for (&record, &epoch) in &other.epochs {
            if self.epochs.len() >= MAX_RECORDS && !self.epochs.contains_key(&record) {
                self.epochs.pop_first();
            }
            let known = self.epochs.entry(record).or_default();
            *known = epoch.max(*known);
        }
    }

    /// Whether `map` lacks one of them. It must have been read after they were.
    pub fn are_forgotten_by(&self, map: &ClusterMap) -> bool {
        let ranges = map.ranges.iter().map(|range| range.epoch.0);
        let planned = map.range_move.iter().map(|plan| plan.epoch.0);
        let latest = ranges.chain(planned).fold(map.called_off_move, u64::max);
        self.epochs.get(&record_of(map)).is_some_and(|&epoch| epoch > latest)
    }

    /// Compares `map` with what its storage nodes have answered.
    pub fn check(map: &ClusterMap, answers: &[(NodeId, Self)]) -> Result<(), MoveProblem> {
        if answers.iter().any(|(_, moves)| moves.are_forgotten_by(map)) {
            return Err(MoveProblem::Forgotten);
        }
        let has_answered = |id| answers.iter().any(|(node, _)| *node == id);
        map.most_storage_nodes(has_answered).then_some(()).ok_or(MoveProblem::Unheard)
    }
}

impl ClusterMap {
    /// Whether `holds` is true of more than half of the storage nodes that are meant to stay.
    pub fn most_storage_nodes(&self, holds: impl Fn(NodeId) -> bool) -> bool {
        let (yes, no): (Vec<_>, Vec<_>) = self.staying().partition(|&node| holds(node));
        yes.len() > no.len() || no.is_empty()
    }

    fn staying(&self) -> impl Iterator<Item = NodeId> {
        self.storage_nodes.iter().filter(|it| !(it.draining || it.leaving)).map(|it| it.id)
    }

    /// Must follow every change of which storage nodes are meant to stay. Only a cluster's first map can
    /// begin the record, since one that lacked a set would let too few nodes [vouch](Self::vouches_for_era).
    pub fn record_staying_set(&mut self, is_first_map: bool) {
        let set = NodeSet { ids: self.staying().map(|node| node.0).collect() };
        if (is_first_map || !self.staying_sets.is_empty()) && !self.staying_sets.contains(&set) {
            self.staying_sets.push(set);
        }
        if self.staying_sets.len() > MAX_STAYING_SETS {
            self.staying_sets.clear();
        }
    }

    /// Whether the root may serve in a new era, once the storage nodes that `know` have read it.
    ///
    /// They must be most of the nodes, and in two failure domains, so that one of them is among any that
    /// [vouch for an era](Self::vouches_for_era). That holds however many nodes a later map has added.
    pub fn may_announce_era(&self, know: impl Fn(NodeId) -> bool) -> bool {
        self.most_storage_nodes(&know) && self.domains(know) >= self.domains(|_| true).min(2)
    }

    /// Whether no other era can have been announced, if the storage nodes that `agree` are still in this one.
    ///
    /// It is enough that the rest fail either condition of [an announcement](Self::may_announce_era):
    /// they are in one domain, or they are most of the nodes in no map that the root could go back to.
    pub fn vouches_for_era(&self, agree: impl Fn(NodeId) -> bool) -> bool {
        let half_agree = |set: &NodeSet| {
            let agreeing = set.ids.iter().filter(|&&id| agree(NodeId(id))).count();
            agreeing > 0 && 2 * agreeing >= set.ids.len()
        };
        (!self.staying_sets.is_empty() && self.staying_sets.iter().all(half_agree))
            || self.domains(|node| !agree(node)) < self.domains(|_| true).min(2)
    }

    /// How many failure domains have a storage node of which `holds` is true, and which is meant to run.
    fn domains(&self, holds: impl Fn(NodeId) -> bool) -> usize {
        let nodes =
            self.storage_nodes.iter().filter(|it| !(it.drained || it.given_up) && holds(it.id));
        BTreeSet::from_iter(nodes.map(|node| &node.domain)).len()
    }

    /// Begins another record of moves, so that the earlier ones are no longer held against this map.
    pub fn give_up_moves(&mut self) {
        let now_us = crate::now_ms().saturating_mul(1000);
        self.moves_given_up_us = now_us.max(record_of(self).saturating_add(1));
    }
}

/// When the record of moves began that `map` belongs to. Epochs compare only within one.
fn record_of(map: &ClusterMap) -> u64 {
    map.origin.max(map.moves_given_up_us)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{KeyRange, RangeMove, StorageNode};

    fn map(origin: u64, range_epoch: u64) -> ClusterMap {
        let ranges = vec![KeyRange { epoch: Epoch(range_epoch), ..KeyRange::default() }];
        ClusterMap { origin, ranges, ..ClusterMap::default() }
    }

    #[test]
    fn no_era_is_announced_unknown_to_the_nodes_that_vouch_for_another_in_a_later_map() {
        let with = |domains: &str| {
            let node = |(id, domain): (u32, char)| StorageNode {
                id: NodeId(id),
                domain: domain.into(),
                ..StorageNode::default()
            };
            let storage_nodes = (0..).zip(domains.chars()).map(node).collect();
            ClusterMap { storage_nodes, ..ClusterMap::default() }
        };
        let (old, later) = (with("aaabc"), with("aaabcabcddd"));
        for set in 0..1 << later.storage_nodes.len() {
            let knows = |node: NodeId| set >> node.0 & 1 == 1;
            assert!(!(old.may_announce_era(knows) && later.vouches_for_era(|it| !knows(it))));
        }
        assert!(old.may_announce_era(|node| node.0 > 1));
        assert!(old.vouches_for_era(|node| node.0 > 2));
        assert!(!with("a").vouches_for_era(|_| false) && with("a").may_announce_era(|_| true));
    }

    /// The map after `earlier` that has five nodes, each in its own domain. Those in the bits of `staying` do not drain.
    fn next_map(earlier: &ClusterMap, staying: u32) -> ClusterMap {
        let node = |id: u32| StorageNode {
            id: NodeId(id),
            domain: id.to_string(),
            draining: staying >> id & 1 == 0,
            ..StorageNode::default()
        };
        let mut map = ClusterMap { storage_nodes: (0..5).map(node).collect(), ..earlier.clone() };
        map.record_staying_set(earlier.storage_nodes.is_empty());
        map
    }

    #[test]
    fn those_that_vouch_meet_those_that_announce_whichever_nodes_have_drained_in_between() {
        for history in 0..1 << 10 {
            let first = next_map(&ClusterMap::default(), history & 31);
            let second = next_map(&first, history >> 5);
            let last = next_map(&second, 31);
            for set in 0..32 {
                let knows = |node: NodeId| set >> node.0 & 1 == 1;
                let is_announced =
                    [&first, &second, &last].iter().any(|it| it.may_announce_era(knows));
                assert!(
                    !(is_announced && last.vouches_for_era(|it| !knows(it))),
                    "{history} {set}"
                );
            }
        }
    }

    #[test]
    fn half_of_the_nodes_vouch_only_if_every_earlier_set_is_known() {
        let mut map = next_map(&ClusterMap::default(), 31);
        let three = |node: NodeId| node.0 < 3;
        assert!(map.vouches_for_era(three) && !map.vouches_for_era(|node| node.0 < 2));

        let full = (0..MAX_STAYING_SETS as u32).map(|extra| NodeSet { ids: vec![0, 5 + extra] });
        map.staying_sets = full.collect();
        assert!(map.vouches_for_era(three));
        for _ in 0..2 {
            map = next_map(&map, 31);
            assert!(!map.vouches_for_era(three) && map.vouches_for_era(|node| node.0 < 4));
        }
    }

    #[test]
    fn only_a_map_with_no_trace_of_a_move_has_forgotten_it() {
        let mut moves = LastMoves::published(&map(0, 9));
        moves.merge(&LastMoves::published(&map(1000, 1005)));
        let range_move = Some(RangeMove { epoch: Epoch(9), ..RangeMove::default() });
        let (planned, called_off) = (
            ClusterMap { range_move, ..map(0, 1) },
            ClusterMap { called_off_move: 9, ..map(0, 1) },
        );
        let mut given_up = map(0, 1);
        given_up.give_up_moves();
        for sound in [map(0, 9), map(0, 12), planned, called_off, given_up, map(2000, 2000)] {
            assert!(!moves.are_forgotten_by(&sound), "{sound:?}");
        }
        assert!(moves.are_forgotten_by(&map(0, 1)) && moves.are_forgotten_by(&map(1000, 1000)));
    }
}
