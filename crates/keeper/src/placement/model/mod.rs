//! The planner and the gateways' choice of groups, on disks that are only numbers.

mod scenes;

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use keelhaul_chunks::Lottery;
use keelhaul_model::chunk::{GroupDigest, NodeStatus, Scheme};
use keelhaul_model::cluster::{ClusterMap, Group};
use keelhaul_model::column::{Column, Holder};
use keelhaul_model::{Epoch, ErrorKind, GroupId, NodeId};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::pools::Pool;
use super::{Disks, NodeState, begin_moves, choose_scheme, first_map, regroup};
use crate::roster::tests::roster;
use crate::survey::Survey;
use crate::{Class, Roster, Storage};

pub(crate) const TB: u64 = 1_000_000_000_000;

pub(crate) struct Model {
    pub(crate) map: ClusterMap,
    pub(crate) roster: Roster,
    disks: BTreeMap<NodeId, Disk>,
    /// What each call of `write` gave to each group, the oldest first.
    written: Vec<BTreeMap<GroupId, u64>>,
    /// The bytes that repairs and moves have written.
    copied: u64,
    rng: StdRng,
}

struct Disk {
    capacity: u64,
    state: NodeState,
    columns: BTreeMap<Column, u64>,
}

impl Disk {
    fn used(&self) -> u64 {
        self.columns.values().sum()
    }
}

impl Model {
    /// So many machines, each with these disks.
    pub(crate) fn new(machines: usize, disks: &[(Class, u64)]) -> Self {
        let (map, roster, rng) = (ClusterMap::default(), roster(0, 1), StdRng::seed_from_u64(1));
        let mut model =
            Self { map, roster, disks: BTreeMap::new(), written: Vec::new(), copied: 0, rng };
        (0..machines).for_each(|machine| model.list(&machine.to_string(), disks));
        model.map = first_map("c", &model.roster).unwrap();
        let survey = model.survey();
        let disks = Disks::of(&survey, &model.map, Duration::from_secs(60));
        regroup(&mut model.map, 3, &disks);
        choose_scheme(&mut model.map, true, &disks, |_| NodeState::Fit);
        model
    }

    fn list(&mut self, domain: &str, disks: &[(Class, u64)]) {
        for &(class, capacity) in disks {
            let id = NodeId(self.disks.len() as u32 + 1);
            let node =
                Storage { address: String::new(), domain: domain.into(), drain: false, class };
            self.roster.storage.insert(format!("s{:04}", id.0), node);
            self.disks
                .insert(id, Disk { capacity, state: NodeState::Fit, columns: BTreeMap::new() });
        }
    }

    fn add(&mut self, domain: &str, disks: &[(Class, u64)]) {
        self.list(domain, disks);
        self.roster.enrol(&mut self.map);
    }

    fn disk(&mut self, node: NodeId) -> &mut Disk {
        self.disks.get_mut(&node).unwrap()
    }

    fn set(&mut self, nodes: impl IntoIterator<Item = u32>, state: NodeState) {
        nodes.into_iter().for_each(|node| self.disk(NodeId(node)).state = state);
    }

    pub(crate) fn survey(&self) -> Survey {
        let digest = |(column, &bytes): (&Column, &u64)| GroupDigest {
            column: column.id(),
            chunks: bytes.div_ceil(200_000),
            bytes: bytes * self.map.groups[column.group.index()].scheme().data() as u64,
            ..GroupDigest::default()
        };
        let status = |disk: &Disk| {
            let mut digests = Vec::from_iter(disk.columns.iter().map(digest));
            digests.sort_by_key(|digest| digest.column);
            let (capacity_bytes, used_bytes) = (disk.capacity, disk.used());
            let status = NodeStatus {
                map_epoch: Epoch(1),
                capacity_bytes,
                used_bytes,
                digests,
                ..Default::default()
            };
            disk.state.answers().then_some(status).ok_or(ErrorKind::Unavailable.into())
        };
        let statuses = self.disks.iter().map(|(&node, disk)| (node, status(disk))).collect();
        Survey { map: self.map.clone().into(), statuses }
    }

    fn plan(&mut self) {
        let (survey, state_of) = (self.survey(), |node| self.disks[&node].state);
        let disks = Disks::of(&survey, &self.map, Duration::from_secs(60));
        choose_scheme(&mut self.map, true, &disks, state_of);
        begin_moves(&mut self.map, disks, &[], state_of);
        crate::invariants::assert_may_follow(&survey.map, &self.map);
        self.map
            .storage_nodes
            .iter_mut()
            .for_each(|it| it.taken_for_dead = !state_of(it.id).answers());
    }

    fn moving(&self) -> impl Iterator<Item = &Group> {
        self.map.groups.iter().filter(|group| !group.leavers.is_empty())
    }

    fn newcomers(&self) -> Vec<NodeId> {
        self.moving().map(|group| group.members[group.leaver_positions[0] as usize]).collect()
    }

    fn domains_of(&self, nodes: &[NodeId]) -> usize {
        let nodes = self.map.storage_nodes.iter().filter(|node| nodes.contains(&node.id));
        nodes.map(|node| &node.domain).collect::<HashSet<_>>().len()
    }

    /// Gives each member so many percent of what it lacks. With all of it, the moves end.
    fn copy(&mut self, percent: u64) {
        for (number, group) in self.map.clone().groups_by_id() {
            let mut heard = Vec::from_iter(group.holders_of(number));
            heard.retain(|it| self.disks[&it.node].state.answers());
            let held = |it: &Holder| self.disks[&it.node].columns.get(&it.column).copied();
            let bytes = heard.iter().filter_map(held).max().unwrap_or(0);
            for member in group.members_of(number).filter(|it| heard.contains(it)) {
                let held = self.disk(member.node).columns.entry(member.column).or_default();
                let more = (bytes - *held) * percent / 100;
                *held += more;
                self.copied += more;
            }
            if percent == 100 {
                for leaver in group.leavers_of(number).filter(|it| heard.contains(it)) {
                    self.disk(leaver.node).columns.remove(&leaver.column);
                }
                let group = &mut self.map.groups[number.index()];
                (group.leavers, group.leaver_positions) = Default::default();
            }
        }
        self.assert_no_disk_is_full();
    }

    fn settle(&mut self) {
        for _ in 0..1000 {
            self.plan();
            if self.moving().next().is_none() {
                return;
            }
            self.copy(100);
        }
        panic!("the moves never end");
    }

    fn assert_no_disk_is_full(&self) {
        let full = self.disks.iter().find(|(_, disk)| disk.used() >= disk.capacity);
        assert_eq!(full.map(|it| it.0), None, "in a cluster that is {:.3} full", self.fullness());
    }

    fn live(&self) -> impl Iterator<Item = &Disk> {
        self.disks.values().filter(|disk| disk.state.answers())
    }

    fn capacity(&self) -> u64 {
        self.live().map(|disk| disk.capacity).sum()
    }

    fn fullness(&self) -> f64 {
        self.live().map(Disk::used).sum::<u64>() as f64 / self.capacity() as f64
    }

    /// The fullness of the emptiest disk, and of the fullest.
    fn extremes(&self) -> (f64, f64) {
        let shares = self.live().map(|disk| disk.used() as f64 / disk.capacity as f64);
        shares.fold((1.0, 0.0), |(least, most), it| (it.min(least), it.max(most)))
    }

    /// Fills this share of the cluster, one part in 50 of it with copies.
    pub(crate) fn write(&mut self, share: f64) {
        let (mut written, on_disk) = (BTreeMap::new(), self.capacity() as f64 * share);
        for (scheme, part) in [(self.map.scheme(), 0.98), (Scheme::Copies, 0.02)] {
            let is_up =
                |group: &Group| group.members.iter().all(|it| self.disks[it].state.answers());
            let groups = self.map.groups_by_id().filter(|it| Pool::of(it.1) == Pool::bulk(scheme));
            let groups = Vec::from_iter(groups.filter(|it| is_up(it.1)).map(|it| it.0));
            let (draws, lottery) = (10 * groups.len(), Lottery::new(&self.map, groups));
            for _ in 0..draws {
                let number = lottery.draw_open(&mut self.rng).expect("an open group");
                let width = self.map.groups[number.index()].members.len();
                *written.entry(number).or_default() +=
                    (on_disk * part) as u64 / (draws * width) as u64;
            }
        }
        self.change(&written, |held, bytes| *held += bytes);
        self.written.push(written);
        self.assert_no_disk_is_full();
    }

    /// Deletes what the oldest call of `write` wrote.
    fn expire(&mut self) {
        let oldest = self.written.remove(0);
        self.change(&oldest, |held, bytes| *held -= bytes);
    }

    fn change(&mut self, groups: &BTreeMap<GroupId, u64>, change: impl Fn(&mut u64, u64)) {
        for (&number, &bytes) in groups {
            for Holder { node, column } in self.map.groups[number.index()].members_of(number) {
                change(
                    self.disks.get_mut(&node).unwrap().columns.entry(column).or_default(),
                    bytes,
                );
            }
        }
    }

    fn fill_to(&mut self, fullness: f64) {
        while self.fullness() < fullness {
            self.write(0.005);
            self.settle();
        }
    }
}
