//! How much of one pool each node has, for its size, and which node should get the next column.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use keelhaul_model::cluster::{ClusterMap, Group};
use keelhaul_model::{Epoch, GroupId, NodeId, Paged};

use super::disks::Disks;
use super::pools::Pool;
use super::spread::Spread;
use crate::per_node::PerNode;

/// A column moves only if its source would be the heavier even with this much of it handed over. At a
/// half, a move would just swap the loads of two equal nodes, and the least noise would undo it.
const MARGIN: f64 = 0.75;

/// How many nodes of about the same load are compared by the groups that they share with others.
const CANDIDATES: usize = 64;

/// A load divided by a capacity, in a form that can be ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Level(u64);

impl Level {
    pub(super) const HIGHEST: Self = Self(u64::MAX);

    fn of(load: f64, capacity: f64) -> Self {
        Self(if load > 0.0 { (load / capacity).to_bits() } else { 0 })
    }
}

pub(super) struct Loads {
    pool: Pool,
    /// For new groups. After a restore their numbers may have been used before, at lower epochs.
    first_epoch: Epoch,
    nodes: PerNode<Load>,
    /// The nodes that may get more, by the level that one more column would put them at.
    takers: BTreeSet<(Level, u64, NodeId)>,
    /// What each column counts for besides its bytes: its share of the writes to come.
    growth: f64,
    /// What the average one counts for.
    mean: f64,
}

#[derive(Default)]
struct Load {
    groups: Vec<GroupId>,
    load: f64,
    capacity: f64,
}

impl Loads {
    /// A column counts for its bytes, and for an equal share of the room that is left. So an empty
    /// cluster is evened out by numbers of groups, and a full one by bytes.
    pub(super) fn by_bytes(
        map: &ClusterMap,
        pool: Pool,
        disks: &Disks<'_>,
        takers: &[NodeId],
    ) -> Self {
        let (mut columns, mut bytes) = (0.0, 0.0);
        for (number, group) in map.groups_by_id().filter(|(_, it)| Pool::of(it) == pool) {
            columns += group.members.len() as f64;
            bytes += group.members.len() as f64 * disks.column_bytes(number) as f64;
        }
        let capacity: f64 = takers.iter().map(|&node| disks.weight(node)).sum();
        // A full cluster goes on being written to, as its objects expire.
        let growth = ((capacity - bytes).max(capacity / 10.0) / columns).max(1.0).round();
        let weigh = |number| disks.column_bytes(number) as f64;
        Self::new(map, pool, disks, takers, (growth, growth + bytes / columns), weigh)
    }

    /// All columns count alike, as they will once new groups have caught up with the old.
    pub(super) fn by_count(
        map: &ClusterMap,
        pool: Pool,
        disks: &Disks<'_>,
        takers: &[NodeId],
    ) -> Self {
        Self::new(map, pool, disks, takers, (1.0, 1.0), |_| 0.0)
    }

    fn new(
        map: &ClusterMap,
        pool: Pool,
        disks: &Disks<'_>,
        takers: &[NodeId],
        (growth, mean): (f64, f64),
        bytes_of: impl Fn(GroupId) -> f64,
    ) -> Self {
        let empty = |id| (id, Load { capacity: disks.weight(id), ..Load::default() });
        let mut nodes: PerNode<_> = map.storage_nodes.iter().map(|node| empty(node.id)).collect();
        for (number, group) in map.groups_by_id().filter(|(_, it)| Pool::of(it) == pool) {
            for &member in &group.members {
                nodes[member].groups.push(number);
                nodes[member].load += growth + bytes_of(number);
            }
        }
        let first_epoch = map.groups.iter().map(|group| group.epoch).min().unwrap_or(Epoch(1));
        let mut loads = Self { pool, first_epoch, nodes, takers: BTreeSet::new(), growth, mean };
        loads.takers = takers.iter().map(|&node| loads.place_of(node)).collect();
        loads
    }

    pub(super) fn groups_of(&self, node: NodeId) -> &[GroupId] {
        &self.nodes[node].groups
    }

    /// The lightest first.
    pub(super) fn takers(&self) -> impl Iterator<Item = NodeId> {
        self.takers.iter().map(|(.., node)| *node)
    }

    pub(super) fn as_taker(&self, node: NodeId) -> Level {
        self.level(node, MARGIN * self.mean)
    }

    pub(super) fn as_giver(&self, node: NodeId) -> Level {
        self.level(node, -MARGIN * self.mean)
    }

    /// So many columns, for the size of `node`.
    pub(super) fn count_level(&self, node: NodeId, columns: usize) -> Level {
        Level::of(columns as f64, self.nodes[node].capacity)
    }

    /// Whether to move a column of so many bytes would make these two nodes clearly more even.
    pub(super) fn evens_out(&self, from: NodeId, to: NodeId, bytes: u64) -> bool {
        let part = MARGIN * self.mean.max(self.growth + bytes as f64);
        self.level(from, -part) > self.level(to, part)
    }

    /// Equals are shuffled anew for each group that they get. In any fixed order, a node would keep
    /// meeting its neighbours.
    fn place_of(&self, node: NodeId) -> (Level, u64, NodeId) {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        (self.as_taker(node), hasher.hash_one((node, self.nodes[node].load.to_bits())), node)
    }

    fn level(&self, node: NodeId, more: f64) -> Level {
        Level::of(self.nodes[node].load + more, self.nodes[node].capacity)
    }

    /// How often `node` is in a group with each other node.
    pub(super) fn count_partners(
        &self,
        groups: &Paged<Group>,
        node: NodeId,
        counts: &mut PerNode<u32>,
    ) {
        for number in self.groups_of(node) {
            groups[number.index()].members.iter().for_each(|&partner| counts[partner] += 1);
        }
    }

    /// Adds a group of the lightest takers that are far enough apart, if there are enough. Among
    /// equals it takes those in the domains that have fewest members, and then those that have least to do
    /// with each other, so that the sources of one node's repair are many.
    pub(super) fn add_group(
        &mut self,
        groups: &mut Paged<Group>,
        width: usize,
        spread: &Spread,
    ) -> Option<()> {
        let (mut members, mut shared) = (Vec::new(), PerNode::default());
        for _ in 0..width {
            let apart =
                || self.takers().filter(|&it| spread.has_room(self.pool.scheme, &members, it));
            let lowest = self.as_taker(apart().next()?);
            let is_as_light =
                |&node: &NodeId| self.level(node, (MARGIN - 0.5) * self.mean) <= lowest;
            let closeness = |&it: &NodeId| (spread.domains.count_beside(it, &members), shared[it]);
            let next = apart().take_while(is_as_light).take(CANDIDATES).min_by_key(closeness)?;
            self.count_partners(groups, next, &mut shared);
            members.push(next);
        }
        members.iter().for_each(|&member| self.join(member, GroupId(groups.len() as u32), 0));
        groups.push(Group {
            epoch: self.first_epoch,
            members,
            scheme: self.pool.scheme.into(),
            for_small_chunks: self.pool.is_small,
            ..Group::default()
        });
        Some(())
    }

    pub(super) fn join(&mut self, node: NodeId, group: GroupId, bytes: u64) {
        self.nodes[node].groups.push(group);
        self.change_load(node, self.growth + bytes as f64);
    }

    pub(super) fn leave(&mut self, node: NodeId, group: GroupId, bytes: u64) {
        self.nodes[node].groups.retain(|&it| it != group);
        self.change_load(node, -self.growth - bytes as f64);
    }

    fn change_load(&mut self, node: NodeId, by: f64) {
        let is_taker = self.takers.remove(&self.place_of(node));
        self.nodes[node].load += by;
        self.takers.extend(is_taker.then(|| self.place_of(node)));
    }
}
