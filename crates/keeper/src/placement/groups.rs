//! Making groups, and choosing the scheme for new chunks.

use std::collections::BTreeMap;

use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::{ClusterMap, Topology};
use keelhaul_model::{GroupId, NodeId};

use super::disks::Disks;
use super::loads::Loads;
use super::node_state::NodeState;
use super::pools::{Pool, Tiers};
use super::schemes;
use super::spread::Spread;
use crate::domains::Census;
use crate::{Error, Roster};

/// The keeper does nothing else while it makes groups, and so many of the widest take it about a second.
const GROUPS_AT_ONCE: usize = 4096;

/// The map of a new cluster, if its disks are of one size.
pub fn first_map(cluster_id: &str, roster: &Roster) -> Result<ClusterMap, Error> {
    let copies = roster.copies;
    if !matches!(copies, 1 | 3) {
        return Err(Error::Roster(format!("`copies` must be 1 or 3, not {copies}")));
    }
    let mut map = ClusterMap::from(Topology {
        cluster_id: cluster_id.to_owned(),
        write_quorum: copies as u32 / 2 + 1,
        ..Topology::default()
    });
    roster.enrol(&mut map);
    regroup(&mut map, copies, &Disks::default());
    if map.groups.is_empty() {
        return Err(Error::Roster(format!("{copies} copies need {copies} failure domains")));
    }
    Ok(map)
}

/// Gives a map that has never been used its groups of copies, afresh.
pub(crate) fn regroup(map: &mut ClusterMap, copies: usize, disks: &Disks<'_>) {
    map.groups.clear();
    add_groups(map, Pool::bulk(Scheme::Copies), copies, disks, |_| NodeState::Fit);
}

/// Brings the map of a backup up to `roster`, and adds the groups that it lacks of those in `schemes`.
/// Their chunks are then found as strays, and repaired.
///
/// `later` has the scheme of each group of a later map. Those that are empty keep theirs too, as far as the
/// roster allows, since a later backup must find the same scheme under each number.
pub fn recovered_map(
    map: &mut ClusterMap,
    roster: &Roster,
    schemes: &BTreeMap<GroupId, Scheme>,
    later: &[Scheme],
) -> Result<(), Error> {
    (map.shards, map.roster_revision) = (Vec::new(), 0);
    roster.enrol(map);
    // The shards need their witnesses before any keeper can see where those are, or which are down.
    for node in &mut map.storage_nodes {
        node.down = false;
        if let Some(site) = node.next_site.take() {
            (node.address, node.domain) = (site.address, site.domain);
        }
    }
    let count = schemes.last_key_value().map_or(0, |(last, _)| last.index() + 1);
    // The backup may be from before the operator's word.
    map.policy.pieces_share_domains |= schemes.values().any(|it| *it == Scheme::Rs5Plus4);
    let (tiers, spread, mut loads) = (Tiers::of(map), Spread::of(map), BTreeMap::new());
    let mut add = |map: &mut ClusterMap, scheme: Scheme| {
        let width = if scheme.is_coded() { scheme.pieces() } else { roster.copies };
        let loads = loads.entry(scheme).or_insert_with(|| {
            let nodes = Vec::from_iter(tiers.nodes(map, Pool::bulk(scheme)).map(|it| it.id));
            Loads::by_count(map, Pool::bulk(scheme), &Disks::default(), &nodes)
        });
        loads.add_group(&mut map.groups, width, &spread).is_some()
    };
    for number in (map.groups.len() as u32..count.max(later.len()) as u32).map(GroupId) {
        let former = later.get(number.index()).filter(|_| !schemes.contains_key(&number));
        if former.is_some_and(|scheme| add(map, *scheme)) {
            continue;
        }
        // Groups are made in runs of one scheme, so one that has no chunks is like the next.
        let Some((_, &scheme)) = schemes.range(number..).next() else { break };
        if !add(map, scheme) {
            let why = format!("it has too few storage nodes for chunks kept as {scheme}");
            return Err(Error::Roster(why));
        }
    }
    Ok(())
}

/// Sets the scheme for new chunks, and makes the first groups of the pools that have none.
pub(crate) fn choose_scheme(
    map: &mut ClusterMap,
    is_coding: bool,
    disks: &Disks<'_>,
    state_of: impl Fn(NodeId) -> NodeState,
) {
    let (tiers, copies) = (Tiers::of(map), map.groups.first().map_or(1, |it| it.members.len()));
    let open = |map: &mut ClusterMap, pool: Pool, width: usize| {
        let exists = |map: &ClusterMap| map.groups.iter().any(|group| Pool::of(group) == pool);
        let are_enough_fit = |map: &ClusterMap| {
            let fit = tiers.nodes(map, pool).filter(|it| state_of(it.id) == NodeState::Fit);
            let census = Census::of(fit.map(|it| &*it.domain));
            schemes::suits(pool.scheme, &census, map.policy.pieces_share_domains)
        };
        if !exists(map)
            && are_enough_fit(map)
            && tiers.nodes(map, pool).all(|it| state_of(it.id) != NodeState::Silent)
        {
            add_groups(map, pool, width, disks, &state_of);
        }
        exists(map)
    };
    let scheme = if is_coding { schemes::best_for(map) } else { Scheme::Copies };
    if open(map, Pool::bulk(scheme), scheme.pieces()) {
        map.set_scheme(scheme);
    }
    if tiers.are_apart() {
        open(map, Pool::SMALL, copies);
    }
}

/// Gives `pool` as many groups as its fit nodes call for, if it has under two thirds of them. A large one gets
/// [`GROUPS_AT_ONCE`] whenever it lacks so many.
pub(super) fn add_groups(
    map: &mut ClusterMap,
    pool: Pool,
    width: usize,
    disks: &Disks<'_>,
    state_of: impl Fn(NodeId) -> NodeState,
) {
    let mut nodes = Vec::from_iter(Tiers::of(map).nodes(map, pool).map(|node| node.id));
    nodes.retain(|&node| state_of(node) == NodeState::Fit);
    let capacity = nodes.iter().map(|&node| disks.weight(node)).sum();
    let wanted = pool.columns_for(nodes.len(), capacity).div_ceil(width);
    let count = map.groups.iter().filter(|group| Pool::of(group) == pool).count();
    if 3 * count < 2 * wanted || count + GROUPS_AT_ONCE <= wanted {
        let wanted = wanted.min(count + GROUPS_AT_ONCE);
        let (mut loads, spread) = (Loads::by_count(map, pool, disks, &nodes), Spread::of(map));
        (count..wanted).try_for_each(|_| loads.add_group(&mut map.groups, width, &spread));
    }
}
