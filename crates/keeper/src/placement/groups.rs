//! Making groups, and choosing the scheme for new chunks.

use std::collections::{BTreeMap, HashSet};

use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::{ClusterMap, Topology};
use keelhaul_model::{GroupId, NodeId};

use super::disks::Disks;
use super::loads::Loads;
use super::node_state::NodeState;
use super::pools::{Pool, Tiers};
use crate::domains::Domains;
use crate::{Error, Roster};

/// The widest first.
pub(crate) const CODED: [Scheme; 2] = [Scheme::Rs6Plus3, Scheme::Rs4Plus2];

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
pub fn recovered_map(
    map: &mut ClusterMap,
    roster: &Roster,
    schemes: &BTreeMap<GroupId, Scheme>,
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
    let (tiers, domains, mut loads) = (Tiers::of(map), Domains::of(map), BTreeMap::new());
    for number in (map.groups.len() as u32..count as u32).map(GroupId) {
        // Groups are made in runs of one scheme, so one that has no chunks is like the next.
        let scheme = schemes.range(number..).next().map_or(Scheme::Copies, |it| *it.1);
        let width = if scheme.is_coded() { scheme.pieces() } else { roster.copies };
        let loads = loads.entry(scheme).or_insert_with(|| {
            let nodes = Vec::from_iter(tiers.nodes(map, Pool::bulk(scheme)).map(|it| it.id));
            Loads::by_count(map, Pool::bulk(scheme), &Disks::default(), &nodes)
        });
        let too_few =
            || Error::Roster(format!("it has too few storage nodes for chunks kept as {scheme}"));
        loads.add_group(&mut map.groups, width, &domains).ok_or_else(too_few)?;
    }
    Ok(())
}

/// The widest scheme that leaves one of so many failure domains to spare, so that writes go on being
/// coded while one is down, and repair has somewhere to go.
pub(crate) fn scheme_for(domains: usize) -> Scheme {
    CODED.into_iter().find(|scheme| scheme.pieces() < domains).unwrap_or(Scheme::Copies)
}

/// What an operator should know, if new chunks are kept in a narrower scheme than `before`.
pub(crate) fn narrowing(before: Scheme, now: Scheme) -> Option<String> {
    let cost = match now {
        Scheme::Copies => "take twice the space".to_owned(),
        _ => format!("survive the loss of {} disks instead of {}", now.parity(), before.parity()),
    };
    let needed = before.pieces() + 1;
    (before.is_coded() && now.pieces() < before.pieces()).then(|| {
        format!(
            "{before} needs {needed} failure domains that are not draining; with fewer, new large \
             uploads are kept as {now}, and {cost}"
        )
    })
}

/// Sets the scheme for new chunks, and makes the first groups of the pools that have none.
pub(crate) fn choose_scheme(
    map: &mut ClusterMap,
    is_coding: bool,
    disks: &Disks<'_>,
    state_of: impl Fn(NodeId) -> NodeState,
) {
    let (tiers, copies) = (Tiers::of(map), map.groups.first().map_or(1, |it| it.members.len()));
    let domains = |map: &ClusterMap, pool, counts: &dyn Fn(NodeId) -> bool| {
        let nodes = tiers.nodes(map, pool).filter(|node| counts(node.id));
        nodes.map(|node| &node.domain).collect::<HashSet<_>>().len()
    };
    let open = |map: &mut ClusterMap, pool: Pool, width: usize, least_domains: usize| {
        let exists = |map: &ClusterMap| map.groups.iter().any(|group| Pool::of(group) == pool);
        if !exists(map)
            && domains(map, pool, &|node| state_of(node) == NodeState::Fit) >= least_domains
            && tiers.nodes(map, pool).all(|it| state_of(it.id) != NodeState::Silent)
        {
            add_groups(map, pool, width, disks, &state_of);
        }
        exists(map)
    };
    let mut staying = domains(map, Pool::bulk(Scheme::Copies), &|_| true);
    // Wider groups would keep classes that have been apart from ever parting again.
    if !tiers.are_apart()
        && map.groups.iter().any(|group| group.for_small_chunks)
        && map.storage_nodes.iter().any(|node| node.spinning)
    {
        staying = staying.min(map.groups.iter().map(|it| it.members.len() + 1).max().unwrap_or(0));
    }
    let scheme = if is_coding { scheme_for(staying) } else { Scheme::Copies };
    if open(map, Pool::bulk(scheme), scheme.pieces(), scheme.pieces() + 1) {
        map.set_scheme(scheme);
    }
    if tiers.are_apart() {
        open(map, Pool::SMALL, copies, copies);
    }
}

/// Gives `pool` as many groups as its fit nodes call for, if it has under two thirds of them.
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
    if 3 * count < 2 * wanted {
        let (mut loads, domains) = (Loads::by_count(map, pool, disks, &nodes), Domains::of(map));
        (count..wanted).try_for_each(|_| loads.add_group(&mut map.groups, width, &domains));
    }
}
