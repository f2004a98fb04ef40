//! Which nodes the cluster should have, and how the map comes to say so.
//!
//! A roster reaches a keeper in its config, or from `keelhaul admin apply`. All that it means is
//! written into the map at once, with its revision, so keepers whose configs are older can neither
//! forget nor undo it. The jobs then move data until the map has nothing left that is to go.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::{self, ClientNode, ClusterMap, Gateway, Shard, Site, StorageNode};
use keelhaul_model::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::domains::{Census, Domains, check_shard_domains};
use crate::status::Report;
use crate::{Error, placement};

/// Every node holds the map, and each revocation dials all of these.
const MAX_FORMER_GATEWAYS: usize = 1024;

/// The nodes of a cluster, by name. The first keeper to start makes the cluster map from its own.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    /// Rises with every change.
    #[serde(default)]
    pub revision: u64,
    /// Of each chunk: 3 in a cluster, 1 in the single-process server. It cannot be changed.
    pub copies: usize,
    /// The addresses of each catalog shard's members, the root first. A shard that is dropped from
    /// the end must run until its keys have moved.
    #[serde(default)]
    pub shards: Vec<Vec<String>>,
    /// The failure domain of each of those addresses. One that is left out is alone in its own.
    #[serde(default)]
    pub catalog_domains: BTreeMap<String, String>,
    /// The name of the member at each of those addresses. A shard's members never leave it.
    #[serde(default)]
    pub catalog_names: BTreeMap<String, String>,
    /// Their addresses.
    pub gateways: BTreeMap<String, String>,
    /// Their addresses.
    pub keepers: BTreeMap<String, String>,
    /// Where the separate S3 fronts serve their metrics.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub fronts: BTreeMap<String, String>,
    /// Where the mirrors serve theirs.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub mirrors: BTreeMap<String, String>,
    /// One that is left out is drained, and then forgotten.
    pub storage: BTreeMap<String, Storage>,
}

/// A storage node in a [`Roster`].
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Storage {
    /// `host:port`.
    pub address: String,
    /// What it can fail together with. A chunk survives the loss of all nodes that share this.
    pub domain: String,
    /// Move its groups to other nodes, and give it no more.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drain: bool,
    /// What kind of disk it has.
    #[serde(default, skip_serializing_if = "Class::is_default")]
    pub class: Class,
}

/// A kind of disk. A cluster that has enough of both keeps small objects on the first, and all else on
/// the second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Class {
    /// Solid-state.
    #[default]
    Ssd,
    /// Spinning.
    Hdd,
}

impl Class {
    /// Whether a file may leave it out.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Roster {
    /// A further field that a roster may have when an operator sends it: the names of the storage nodes
    /// whose data may be lost. It is no part of the roster, so that no config can say it.
    pub const GIVE_UP: &str = "give_up";

    /// What an operator should be told first, if this roster would narrow the erasure coding of the
    /// cluster that gave `report`.
    pub fn narrowing_of(&self, report: &Report) -> Option<String> {
        let before = placement::SCHEMES.into_iter().find(|it| it.to_string() == report.scheme)?;
        let staying = self.storage.values().filter(|it| !it.drain);
        let staying = staying.map(|it| (&*it.domain, it.class == Class::Hdd));
        let may_share = report.pieces_share_domains;
        let census = placement::bulk_census(staying, before, may_share);
        placement::narrowing(before, placement::scheme_for(&census, may_share), may_share)
    }

    /// Fails unless this can be the next roster of the cluster that has `map`.
    pub(crate) fn check(&self, map: &ClusterMap) -> Result<(), Error> {
        let staying = || self.storage.values().filter(|it| !it.drain).map(|it| &*it.domain);
        let domains: HashSet<_> = staying().collect();
        let copies = map.groups.first().map_or(self.copies, |group| group.members.len());
        let schemes: BTreeSet<_> = map.groups.iter().map(|group| group.scheme()).collect();
        let has_no_room =
            |it: &Scheme| it.is_coded() && Census::of(staying()).pieces_per_domain(*it).is_none();
        let problem = if self.revision < map.roster_revision {
            format!("it is revision {}, and {} is in force", self.revision, map.roster_revision)
        } else if self.copies != copies {
            format!("the cluster keeps {copies} copies, and that cannot be changed")
        } else if domains.len() < copies {
            format!("{copies} copies need {copies} failure domains")
        } else if let Some(scheme) = schemes.into_iter().rfind(has_no_room) {
            format!(
                "the cluster has groups that are coded as {scheme}, and those need {} storage nodes \
                 with at most {} of them in any failure domain",
                scheme.pieces(),
                scheme.parity()
            )
        } else if self.gateways.is_empty() || self.keepers.is_empty() {
            "a cluster needs a gateway and a keeper".to_owned()
        } else if self.former_gateways(map).count() > MAX_FORMER_GATEWAYS {
            format!(
                "more than {MAX_FORMER_GATEWAYS} former gateways would not be known to have stopped; \
                 name those that have with `admin forget-gateway`"
            )
        } else if self.shards.iter().any(Vec::is_empty) {
            "a shard has no members".to_owned()
        } else {
            self.check_shards().map_err(Error::Roster)?;
            return self.check_members(&map.shards);
        };
        Err(Error::Roster(problem))
    }

    /// Fails unless each shard that is also in the `earlier` roster has the members that it had there.
    pub fn check_follows(&self, earlier: &Self) -> Result<(), Error> {
        let mut shards = Vec::new();
        earlier.enrol_shards(&mut shards);
        self.check_members(&shards)
    }

    /// A shard's keys are on its members' disks, and nothing would carry them to others.
    fn check_members(&self, shards: &[Shard]) -> Result<(), Error> {
        for (Shard { id, members, .. }, endpoints) in shards.iter().zip(&self.shards) {
            let listed = self.names_at(endpoints);
            if !(listed.is_empty() || may_become(members, &listed)) {
                let (members, listed) = (members.join(", "), listed.join(", "));
                return Err(Error::Roster(format!(
                    "shard {id} consists of {members}, and not of {listed}. A member can be given \
                     another address, and three can be joined by two whose names sort after \
                     theirs, but no shard can be given other members or another number"
                )));
            }
        }
        Ok(())
    }

    /// In order of name, or none if any is unknown.
    fn names_at(&self, endpoints: &[String]) -> Vec<String> {
        let names = endpoints.iter().map(|it| self.catalog_names.get(it).cloned());
        Vec::from_iter(names.collect::<Option<BTreeSet<_>>>().unwrap_or_default())
    }

    fn check_shards(&self) -> Result<(), String> {
        let of_storage = self.storage.values().map(|node| &node.domain);
        let known: HashSet<_> = of_storage.chain(self.catalog_domains.values()).collect();
        (0..).map(ShardId).zip(&self.shards).try_for_each(|(shard, members)| {
            let domains = members.iter().map(|it| &**self.catalog_domains.get(it).unwrap_or(it));
            check_shard_domains(shard, domains, known.len())
        })
    }

    /// Checks and enrols a roster that an operator has sent.
    ///
    /// It may repeat the revision in force only if it changes nothing. The leading keeper may have
    /// that revision in its config, and would then undo the change.
    pub(crate) fn apply(&self, map: &mut ClusterMap) -> Result<(), Error> {
        self.check(map)?;
        let before = map.clone();
        self.enrol(map);
        if self.revision == before.roster_revision && *map != before {
            let revision = self.revision;
            return Err(Error::Roster(format!(
                "revision {revision} is in force, and differs from this; give this a higher one"
            )));
        }
        Ok(())
    }

    /// Brings the map's nodes into line with this roster, unless it has had a later one.
    pub(crate) fn enrol(&self, map: &mut ClusterMap) {
        if self.revision < map.roster_revision {
            return;
        }
        map.roster_revision = self.revision;
        map.former_gateways = self.former_gateways(map).cloned().collect();
        let gateways = self.gateways.clone().into_iter();
        map.gateways = gateways.map(|(name, address)| Gateway { name, address }).collect();
        let keepers = self.keepers.clone().into_iter();
        map.keepers = keepers.map(|(name, address)| cluster::Keeper { name, address }).collect();
        let clients = [(&self.fronts, false), (&self.mirrors, true)].map(|(nodes, is_mirror)| {
            let nodes = nodes.clone().into_iter();
            nodes.map(move |(name, address)| ClientNode { name, address, is_mirror })
        });
        map.client_nodes = clients.into_iter().flatten().collect();
        self.enrol_shards(&mut map.shards);
        self.enrol_storage(map);
    }

    /// The gateways of `map` that may still run where this roster does not have them. The
    /// single-process server cannot leave one behind, whatever address it is given.
    fn former_gateways<'a>(&'a self, map: &'a ClusterMap) -> impl Iterator<Item = &'a Gateway> {
        let known = map.former_gateways.iter().chain(&map.gateways).filter(|_| self.copies > 1);
        known.filter(|it| self.gateways.get(&it.name) != Some(&it.address))
    }

    fn enrol_shards(&self, shards: &mut Vec<Shard>) {
        let added = shards.len() as u32..self.shards.len() as u32;
        shards.extend(added.map(ShardId).map(|id| Shard { id, ..Shard::default() }));
        for (index, shard) in shards.iter_mut().enumerate() {
            shard.leaving = index >= self.shards.len().max(1);
            if let Some(endpoints) = self.shards.get(index) {
                shard.endpoints.clone_from(endpoints);
                let listed = self.names_at(endpoints);
                if may_become(&shard.members, &listed) {
                    shard.members = listed;
                }
            }
        }
    }

    fn enrol_storage(&self, map: &mut ClusterMap) {
        let known: HashSet<_> = map.storage_nodes.iter().map(|node| node.name.clone()).collect();
        let highest = map.storage_nodes.iter().map(|node| node.id).max().unwrap_or(NodeId(0));
        map.last_storage_id = map.last_storage_id.max(highest);
        for name in self.storage.keys().filter(|name| !known.contains(*name)) {
            map.last_storage_id.0 += 1;
            let (id, name) = (map.last_storage_id, name.clone());
            map.storage_nodes.push(StorageNode { id, name, ..StorageNode::default() });
        }
        for node in &mut map.topology.storage_nodes {
            let listed = self.storage.get(&node.name);
            let is_draining = listed.is_none_or(|it| it.drain);
            map.keeper.given_up_witnesses.retain(|name| is_draining || *name != node.name);
            if is_draining != node.draining {
                map.keeper.left_out.retain(|name| *name != node.name);
                map.keeper.left_out.extend(is_draining.then(|| node.name.clone()));
            }
            node.silent_since_drain = is_draining && (node.silent_since_drain || !node.draining);
            node.given_up &= node.silent_since_drain;
            node.drained &= is_draining;
            (node.leaving, node.draining) = (listed.is_none(), is_draining);
            node.spinning = listed.map_or(node.spinning, |it| it.class == Class::Hdd);
            node.next_site =
                listed.map(|it| Site { address: it.address.clone(), domain: it.domain.clone() });
            // An empty disk may answer to the same name elsewhere, and nothing would drain this one.
            if node.disk_id == 0 || listed.is_some_and(|it| it.address == node.address) {
                move_to_next_site(node);
            }
        }
    }
}

pub(crate) fn move_to_next_site(node: &mut StorageNode) {
    if let Some(Site { address, domain }) = node.next_site.take() {
        (node.address, node.domain) = (address, domain);
    }
}

/// Takes the disks of the storage nodes with these `names` for empty ones, at an operator's word. One
/// that drains and yet answers is drained as usual.
pub(crate) fn give_up(map: &mut ClusterMap, names: &[String]) {
    map.keeper.left_out.retain(|name| !names.contains(name));
    for name in names {
        let stays = map.storage_nodes.iter().any(|node| node.name == *name && !node.draining);
        if !stays && !map.keeper.given_up_witnesses.contains(name) {
            map.keeper.given_up_witnesses.push(name.clone());
        }
    }
    for node in map.storage_nodes.iter_mut().filter(|node| names.contains(&node.name)) {
        move_to_next_site(node);
        if node.draining {
            (node.silent_since_drain, node.given_up) = (true, true);
        }
    }
}

/// Takes off the map the storage nodes that are leaving, once nothing is left on them.
pub(crate) fn remove_departed(map: &mut ClusterMap) {
    if map.storage_nodes.iter().any(|node| node.leaving) {
        let needed = still_needed(map);
        map.storage_nodes.retain(|node| !node.leaving || needed.contains(&node.id));
    }
}

/// Whether the last shard is leaving, and nothing is left on it.
pub(crate) fn has_drained_shard(map: &ClusterMap) -> bool {
    let is_empty = |shard: &Shard| map.ranges.iter().all(|range| range.shard != shard.id);
    map.range_move.is_none() && map.shards.last().is_some_and(|it| it.leaving && is_empty(it))
}

/// What remains to be done before the cluster is as its roster says, for people.
pub(crate) fn changes_under_way(map: &ClusterMap, groups_are_due: bool) -> Vec<String> {
    let mut changes = Vec::new();
    let needed = still_needed(map);
    let draining = |node: &&StorageNode| node.leaving || needed.contains(&node.id);
    changes
        .extend(map.storage_nodes.iter().filter(draining).map(|it| format!("{} drains", it.name)));
    for node in &map.storage_nodes {
        if let Some(Site { address, .. }) = &node.next_site {
            changes.push(format!("{} is to answer at {address}, with its disk", node.name));
        } else if node.disk_id == 0
            && !node.draining
            && !map.groups.iter().any(|group| group.members.contains(&node.id))
        {
            changes.push(format!("{} is new, and has yet to answer", node.name));
        }
    }
    if Domains::of(map).crowded_groups(map) > 0 {
        changes.push("copies that share a failure domain are to move apart".to_owned());
    }
    if groups_are_due || map.groups.iter().any(|group| !group.leavers.is_empty()) {
        changes.push("groups are moving".to_owned());
    }
    if let Some(range_move) = &map.range_move {
        changes.push(format!("a key range is moving to shard {}", range_move.destination));
    }
    for Shard { id, leaving, .. } in &map.shards {
        if *leaving {
            changes.push(format!("shard {id} drains"));
        } else if map.ranges.iter().all(|range| range.shard != *id) {
            changes.push(format!("shard {id} has no keys yet"));
        }
    }
    changes
}

/// The storage nodes that have been silent ever since an operator drained or removed them. They may
/// only be cut off or switched off, so this is no ground for doing without what they hold.
pub(crate) fn presumed_dead(map: &ClusterMap) -> HashSet<NodeId> {
    map.storage_nodes.iter().filter(|it| it.silent_since_drain && it.down).map(|it| it.id).collect()
}

/// Those of them that the cluster does without. One that fails while it drains is among them only at
/// the operator's word: it may be restarting.
pub(crate) fn given_up(map: &ClusterMap) -> HashSet<NodeId> {
    map.storage_nodes.iter().filter(|it| it.given_up && it.down).map(|it| it.id).collect()
}

/// The nodes that are presumed dead and that no new chunk goes to. An audit that finds every chunk
/// has shown that they can be given up.
pub(crate) fn awaiting_audit(map: &ClusterMap) -> HashSet<NodeId> {
    let mut nodes = &presumed_dead(map) - &given_up(map);
    if !nodes.is_empty() {
        map.groups.iter().flat_map(|group| &group.members).for_each(|it| _ = nodes.remove(it));
    }
    nodes
}

/// Records what follows from an audit that began under the `earlier` map, and found every chunk
/// without the nodes that were [`retired`] or [`presumed_dead`].
pub(crate) fn release_unneeded(map: &mut ClusterMap, earlier: &ClusterMap) {
    mark_drained(map, earlier, &retired(earlier));
    if map.roster_revision == earlier.roster_revision {
        let unneeded = &awaiting_audit(map) & &awaiting_audit(earlier);
        map.storage_nodes.iter_mut().for_each(|it| it.given_up |= unneeded.contains(&it.id));
        if map.keeper.lost_chunks == 0 {
            let needed = still_needed(earlier);
            let needed =
                Vec::from_iter(earlier.storage_nodes.iter().filter(|it| needed.contains(&it.id)));
            map.keeper.left_out.retain(|name| needed.iter().any(|node| node.name == *name));
        }
    }
}

/// The draining nodes that no group lists any more.
///
/// Such a node is not always empty. A move can end while a leaver is silent, and that leaver may have
/// the last copy of a chunk, or a piece without which there are too few.
pub(crate) fn retired(map: &ClusterMap) -> HashSet<NodeId> {
    let mut draining: HashSet<_> =
        map.storage_nodes.iter().filter(|it| it.draining).map(|it| it.id).collect();
    if !draining.is_empty() {
        let holders = holders(map);
        draining.retain(|node| !holders.contains(node));
    }
    draining
}

/// Whether the nodes that are down could between them have a chunk that a gateway is about to commit.
/// One alone cannot, since a chunk is sealed with a copy or a piece to spare.
pub(crate) fn may_hide_a_chunk(map: &ClusterMap) -> bool {
    map.storage_nodes.iter().filter(|node| node.down).count() > 1
}

/// Records that `nodes` hold nothing that is needed. They were [`retired`] in the `earlier` map, and
/// have been looked at since. A later roster may have given them new data meanwhile.
pub(crate) fn mark_drained(map: &mut ClusterMap, earlier: &ClusterMap, nodes: &HashSet<NodeId>) {
    if map.roster_revision == earlier.roster_revision {
        let retired = &retired(map) & nodes;
        map.storage_nodes.iter_mut().for_each(|it| it.drained |= retired.contains(&it.id));
    }
}

/// The draining nodes whose disks must not be taken away yet.
pub(crate) fn still_needed(map: &ClusterMap) -> HashSet<NodeId> {
    let (retired, given_up) = (retired(map), given_up(map));
    let may_go =
        |it: &StorageNode| retired.contains(&it.id) && (it.drained || given_up.contains(&it.id));
    map.storage_nodes.iter().filter(|it| it.draining && !may_go(it)).map(|it| it.id).collect()
}

/// The storage nodes that have a part in any group.
fn holders(map: &ClusterMap) -> HashSet<NodeId> {
    map.groups
        .iter()
        .flat_map(|group| group.members.iter().chain(&group.leavers))
        .copied()
        .collect()
}

/// Whether a shard of these `members`, if they are known, may have those `listed`. Both are in order of
/// name, which gives each member its number.
fn may_become(members: &[String], listed: &[String]) -> bool {
    members.is_empty()
        || listed == members
        || (members.len(), listed.len()) == (3, 5) && listed.starts_with(members)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::placement::first_map;

    /// Node `n` is in domain `n % domains`.
    pub(crate) fn roster(nodes: usize, domains: usize) -> Roster {
        let node = |n: usize| {
            let domain = (n % domains).to_string();
            let (address, class) = (String::new(), Class::Ssd);
            (format!("s{n:04}"), Storage { address, domain, drain: false, class })
        };
        let one = BTreeMap::from([("one".to_owned(), String::new())]);
        let (gateways, keepers, storage) = (one.clone(), one, (0..nodes).map(node).collect());
        let (shards, catalog_domains, catalog_names) = Default::default();
        Roster {
            revision: 1,
            copies: 3,
            shards,
            catalog_domains,
            catalog_names,
            gateways,
            keepers,
            fronts: BTreeMap::new(),
            mirrors: BTreeMap::new(),
            storage,
        }
    }

    /// So many domains, of so many machines, of so many disks.
    pub(crate) fn zones(domains: usize, machines: usize, disks: usize) -> Roster {
        let mut roster = roster(domains * machines * disks, domains);
        for (n, node) in roster.storage.values_mut().enumerate() {
            node.address = format!("m{}:{n}", n % (domains * machines));
        }
        roster
    }

    /// Each letter is the name of a member, which listens on `port`.
    fn with_shards(shards: &[&str], port: u16) -> Roster {
        let address = |name| format!("{name}:{port}");
        let names = shards.concat().chars().map(|it| (address(it), it.to_string())).collect();
        let shards = shards.iter().map(|it| it.chars().map(address).collect()).collect();
        Roster { shards, catalog_names: names, ..roster(5, 5) }
    }

    #[test]
    fn p1_b_a_shard_keeps_its_number_and_its_members_whatever_their_addresses() {
        let first = with_shards(&["abc", "def", "ghi"], 1);
        let map = first_map("c", &first).unwrap();
        let mut grown = map.clone();
        with_shards(&["abcxy", "def", "ghi"], 2).enrol(&mut grown);
        assert!(first.check(&grown).is_err(), "a shard cannot shrink");
        for (shards, is_allowed) in [
            (&["cab", "def", "ghi", "jklmn"][..], true),
            (&["abc", "def"], true),
            (&["abc", "xyz", "ghi"], false),
            (&["abc", "ghi", "def"], false),
            (&["abc", "ghi"], false),
            (&["abcxy", "def", "ghi"], true),
            (&["abcx", "def", "ghi"], false),
            (&["abc", "def", "ghi0x"], false),
        ] {
            let next = with_shards(shards, 2);
            assert_eq!(next.check(&map).is_ok(), is_allowed, "{shards:?}");
            assert_eq!(next.check_follows(&first).is_ok(), is_allowed, "{shards:?}");
        }
    }

    #[test]
    fn s_6_gateways_that_are_left_out_or_moved_are_remembered_until_they_are_back() {
        let with = |gateways: &[(&str, &str)]| Roster {
            gateways: gateways.iter().map(|it| (it.0.to_owned(), it.1.to_owned())).collect(),
            ..roster(3, 3)
        };
        let mut map = first_map("c", &with(&[("a", "1"), ("b", "2")])).unwrap();
        for (gateways, former) in [
            (&[("a", "3")][..], &["1", "2"][..]),
            (&[("a", "3")], &["1", "2"]),
            (&[("a", "1"), ("c", "2")], &["2", "3"]),
        ] {
            with(gateways).enrol(&mut map);
            assert_eq!(Vec::from_iter(map.former_gateways.iter().map(|it| &it.address)), former);
        }
        map.former_gateways.resize(MAX_FORMER_GATEWAYS, Gateway::default());
        assert!(with(&[("a", "1"), ("c", "2")]).check(&map).is_ok());
        assert!(with(&[("a", "1")]).check(&map).is_err());
    }

    #[test]
    fn an_older_roster_undoes_nothing() {
        let mut map = first_map("c", &roster(4, 4)).unwrap();
        Roster { revision: 2, ..roster(5, 5) }.enrol(&mut map);
        let grown = map.clone();
        roster(4, 4).enrol(&mut map);
        assert_eq!(map, grown);
        assert!(roster(4, 4).check(&map).is_err());
        assert!(Roster { revision: 3, ..roster(4, 2) }.check(&map).is_err());
    }

    #[test]
    fn a_node_is_forgotten_only_when_it_holds_nothing_and_its_id_is_not_used_again() {
        let mut map = first_map("c", &roster(4, 4)).unwrap();
        roster(3, 4).enrol(&mut map);
        map.groups
            .iter_mut()
            .for_each(|group| group.members = vec![NodeId(1), NodeId(2), NodeId(3)]);
        map.groups[0].leavers.push(NodeId(4));
        remove_departed(&mut map);
        assert_eq!(map.storage_nodes.len(), 4);
        map.groups[0].leavers.clear();
        let earlier = map.clone();
        mark_drained(&mut map, &earlier, &retired(&earlier));
        remove_departed(&mut map);
        roster(4, 4).enrol(&mut map);
        assert_eq!(
            map.storage_nodes.iter().map(|node| node.id.0).collect::<Vec<_>>(),
            [1, 2, 3, 5]
        );
    }
}
