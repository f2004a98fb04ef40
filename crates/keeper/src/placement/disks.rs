//! What a survey says of bytes: how large each disk and column is, and what each member has yet to get.

use std::time::Duration;

use keelhaul_model::chunk::NodeStatus;
use keelhaul_model::cluster::{ClusterMap, Group, StorageNode};
use keelhaul_model::column::Holder;
use keelhaul_model::{GroupId, NodeId};

use crate::per_node::PerNode;
use crate::survey::{Survey, digest_of};

/// Writes go elsewhere once this share of a disk is taken. The rest is for those that are on their way,
/// and for repair.
const FOR_WRITES: f64 = 0.97;
/// The share of a disk that repair may plan to fill.
const FOR_REPAIR: f64 = 0.99;
/// How far bulk may fill a solid-state disk that is kept for small objects. One dead spinning disk holds
/// more than several of those.
const FOR_STRAY_BULK: f64 = 0.5;
/// What a column takes on disk for each of its bytes, with its records and its last blocks.
const OVERHEAD: f64 = 1.04;
/// Capacities this close to the median count as the median. Those of nodes that share their file
/// systems differ from one second to the next.
const SAME_SIZE: f64 = 1.0 / 16.0;
/// What even a busy spinning disk can rebuild in a second.
const SLOW_REBUILD_BYTES: f64 = 1e6;
const MOST_MEMBERS: usize = 9;

/// The default is that of empty disks of one size.
#[derive(Clone, Default)]
pub(crate) struct Disks<'a> {
    nodes: PerNode<Disk<'a>>,
    /// The bytes of one column of each group.
    columns: Vec<u64>,
    median_capacity: u64,
    /// What one disk can rebuild within `dead_after`.
    quick_bytes: u64,
}

#[derive(Clone, Copy, Default)]
struct Disk<'a> {
    status: Option<&'a NodeStatus>,
    /// The bytes of the columns that it is the member for.
    due: u64,
    /// Those of them that it has yet to get. They count as taken already.
    lacking: u64,
    /// Those of them that no leaver has either, so that redundancy is short until it has them.
    bare: u64,
}

impl<'a> Disks<'a> {
    /// `map` may be later than the survey's. Room is reserved for the moves that it has.
    pub(crate) fn of(survey: &'a Survey, map: &ClusterMap, dead_after: Duration) -> Self {
        let ids = || map.storage_nodes.iter().map(|node| node.id);
        let disk = |id| (id, Disk { status: survey.status(id), ..Disk::default() });
        let mut capacities =
            Vec::from_iter(ids().filter_map(|id| Some(survey.status(id)?.capacity_bytes)));
        capacities.sort_unstable();
        let mut disks = Self {
            nodes: ids().map(disk).collect(),
            columns: Vec::with_capacity(map.groups.len()),
            median_capacity: capacities.get(capacities.len() / 2).copied().unwrap_or(0),
            quick_bytes: (dead_after.as_secs_f64() * SLOW_REBUILD_BYTES) as u64,
        };
        let (of_members, mut held) = (disks.bytes_by_place(map), Vec::new());
        for ((number, group), of_members) in map.groups_by_id().zip(of_members) {
            held.clear();
            held.extend(group.members_of(number).zip(of_members));
            held.extend(group.leavers_of(number).map(|it| (it, disks.held(group, it))));
            let bytes = held.iter().map(|(_, bytes)| *bytes).max().unwrap_or(0);
            disks.columns.push(bytes);
            let (members, leavers) = held.split_at(group.members.len());
            // Nothing can be rebuilt from fewer pieces than the data had.
            let mut sizes = Vec::from_iter(held.iter().map(|(_, bytes)| *bytes));
            sizes.sort_unstable();
            let readable = sizes.into_iter().nth_back(group.scheme().data() - 1).unwrap_or(0);
            for &(member, own) in members {
                let same = leavers.iter().filter(|(leaver, _)| leaver.column == member.column);
                let kept = own + same.map(|(_, bytes)| *bytes).max().unwrap_or(0);
                let disk = &mut disks.nodes[member.node];
                disk.due += bytes;
                disk.lacking += bytes - own;
                disk.bare += readable.saturating_sub(kept);
            }
        }
        disks
    }

    /// What each member of each group [holds](Self::held). This goes through the digests in order, since
    /// to search for each would take most of a plan's time.
    fn bytes_by_place(&self, map: &ClusterMap) -> Vec<[u64; MOST_MEMBERS]> {
        let mut bytes = vec![[0; MOST_MEMBERS]; map.groups.len()];
        for node in map.storage_nodes.iter().map(|node| node.id) {
            for digest in self.nodes[node].status.iter().flat_map(|status| &status.digests) {
                let (holder, number) =
                    (Holder { node, column: digest.column.column() }, digest.column.group());
                if let Some(group) = map.groups.get(number.index())
                    && let Some(place) = group.members_of(number).position(|it| it == holder)
                {
                    bytes[number.index()][place] = digest.bytes / group.scheme().data() as u64;
                }
            }
        }
        bytes
    }

    /// The capacity by which a node's share is reckoned. It is never 0.
    pub(super) fn weight(&self, node: NodeId) -> f64 {
        let median = self.median_capacity as f64;
        let capacity = self.nodes[node].status.map_or(median, |it| it.capacity_bytes as f64);
        if (capacity - median).abs() <= median * SAME_SIZE { median } else { capacity }.max(1.0)
    }

    /// What each member of a group is to hold.
    pub(super) fn column_bytes(&self, group: GroupId) -> u64 {
        self.columns.get(group.index()).copied().unwrap_or(0)
    }

    /// It is 0 if the node is silent.
    pub(super) fn held(&self, group: &Group, holder: Holder) -> u64 {
        let status = self.nodes[holder.node].status;
        status.map_or(0, |it| digest_of(it, holder.column).bytes) / group.scheme().data() as u64
    }

    /// Whether it has half of its column's bytes, or of its chunks. Copying has a cost for each.
    pub(super) fn holds_half(&self, group: &Group, holder: Holder) -> bool {
        let number = holder.column.group;
        let chunks = |Holder { node, column }| {
            self.nodes[node].status.map_or(0, |it| digest_of(it, column).chunks)
        };
        2 * self.held(group, holder) >= self.column_bytes(number)
            || group.holders_of(number).all(|other| 2 * chunks(holder) >= chunks(other))
    }

    /// The columns that a node has chunks of, whether or not the map says so.
    pub(super) fn holdings(&self, node: NodeId) -> impl Iterator<Item = Holder> + use<'a> {
        let digests = self.nodes[node].status.into_iter().flat_map(|status| &status.digests);
        digests
            .filter(|it| it.chunks > 0)
            .map(move |it| Holder { node, column: it.column.column() })
    }

    /// Whether so many more bytes would leave a node open to writes.
    pub(super) fn has_room(&self, node: NodeId, bytes: u64) -> bool {
        self.share_taken(node, bytes) <= FOR_WRITES
    }

    /// Whether they would fit at all.
    pub(super) fn has_room_for_repair(&self, node: NodeId, bytes: u64) -> bool {
        self.share_taken(node, bytes) <= FOR_REPAIR
    }

    /// Whether so many bytes of bulk would leave small objects their room.
    pub(super) fn has_room_for_stray_bulk(&self, node: NodeId, bytes: u64) -> bool {
        self.share_taken(node, bytes) <= FOR_STRAY_BULK
    }

    fn share_taken(&self, node: NodeId, more: u64) -> f64 {
        let Disk { status, lacking, .. } = self.nodes[node];
        status.map_or(0.0, |it| {
            (it.used_bytes as f64 + (lacking + more) as f64 * OVERHEAD)
                / it.capacity_bytes.max(1) as f64
        })
    }

    /// Notes that `newcomer` is to get so many bytes, in place of what `leaver` lacked.
    pub(super) fn hand_over(&mut self, group: &Group, leaver: Holder, newcomer: NodeId) {
        let bytes = self.column_bytes(leaver.column.group);
        let lack = |node| bytes.saturating_sub(self.held(group, Holder { node, ..leaver }));
        let (old_lack, new_lack) = (lack(leaver.node), lack(newcomer));
        let old = &mut self.nodes[leaver.node];
        old.due = old.due.saturating_sub(bytes);
        old.lacking = old.lacking.saturating_sub(old_lack);
        old.bare = old.bare.saturating_sub(old_lack);
        let new = &mut self.nodes[newcomer];
        new.due += bytes;
        new.lacking += new_lack;
        new.bare += new_lack.min(old_lack);
    }

    /// The bytes that a node must get before its groups have their redundancy back.
    pub(super) fn bare_bytes(&self, node: NodeId) -> u64 {
        self.nodes[node].bare
    }

    /// Whether it answers, and may take longer than `dead_after` over those. A thousandth of its share
    /// is no sign of that, since writes and deletes reach a group's members one after another.
    pub(super) fn is_rebuilding(&self, node: NodeId) -> bool {
        let Disk { status, bare, due, .. } = self.nodes[node];
        status.is_some() && bare > self.quick_bytes.max(due / 1000)
    }

    /// Whether they are also most of what it should have, as when its disk was wiped or is very old.
    pub(super) fn is_emptied(&self, node: NodeId) -> bool {
        self.is_rebuilding(node) && 2 * self.nodes[node].bare > self.nodes[node].due
    }

    /// Tells the gateways how full each disk is. Every node has to read each new map, so this changes
    /// none until some disk's room has changed by an eighth.
    pub(super) fn publish_fullness(&self, map: &mut ClusterMap) {
        const FULL: u32 = StorageNode::FULL;
        let fullness = |node: &StorageNode| match self.nodes[node.id].status {
            None => node.fullness,
            Some(status) if status.index_is_full => FULL,
            Some(_) => {
                FULL.min((self.share_taken(node.id, 0) / FOR_WRITES * f64::from(FULL)) as u32)
            }
        };
        let is_stale = |node: &StorageNode| {
            let (old, new) = (node.fullness, fullness(node));
            old.abs_diff(new) > 2 + FULL.saturating_sub(old.max(new)) / 8
                || new == FULL && old < FULL
        };
        if map.storage_nodes.iter().any(is_stale) {
            map.storage_nodes.iter_mut().for_each(|node| node.fullness = fullness(node));
        }
    }
}
