//! The kinds of group, how many of each a cluster has, and which class of disk keeps them.

use std::collections::BTreeSet;

use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::{ClusterMap, Group, StorageNode};

use crate::domains::Census;

/// How many groups of each pool a node of average size is in, at the least. With more, a dead node's
/// work spreads over more survivors and a new node gets a fairer share; with fewer, maps and digests
/// are smaller, and disks that fail together are less likely to share a group.
pub(super) const GROUPS_PER_NODE: usize = 24;

/// A column is rebuilt by one disk, and a spinning one can write this much in three hours beside its
/// clients. So large disks are in more coded groups (journal/spreading-repair.md).
const CODED_COLUMN_BYTES: f64 = 128e9;
/// Keeps the map of 4,000 disks under 4 MB.
const MOST_GROUPS_PER_NODE: usize = 200;

/// A class is kept apart only if it can hold three copies.
const LEAST_DOMAINS: usize = 3;

/// Groups that take the same kind of chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Pool {
    pub(super) scheme: Scheme,
    pub(super) is_small: bool,
}

impl Pool {
    /// For small objects, on solid-state disks.
    pub(super) const SMALL: Self = Self { scheme: Scheme::Copies, is_small: true };

    pub(super) fn bulk(scheme: Scheme) -> Self {
        Self { scheme, is_small: false }
    }

    pub(super) fn of(group: &Group) -> Self {
        Self { scheme: group.scheme(), is_small: group.for_small_chunks }
    }

    /// How many columns it should have on so many nodes, of this capacity in all.
    pub(super) fn columns_for(self, nodes: usize, capacity: f64) -> usize {
        // By then the sources of one node's repair are all the other nodes, twice over.
        let useful = (nodes / 4).min(MOST_GROUPS_PER_NODE) * nodes;
        let by_size = if self.scheme.is_coded() { capacity / CODED_COLUMN_BYTES } else { 0.0 };
        (by_size as usize).min(useful).max(nodes * GROUPS_PER_NODE)
    }
}

/// Which class of disk each pool belongs on.
#[derive(Clone, Copy)]
pub(super) struct Tiers {
    are_apart: bool,
    has_solid_state: bool,
}

impl Tiers {
    pub(super) fn of(map: &ClusterMap) -> Self {
        let census = |is_spinning| {
            let nodes =
                map.storage_nodes.iter().filter(|it| !it.draining && it.spinning == is_spinning);
            Census::of(nodes.map(|it| &*it.domain))
        };
        let (solid, spinning) = (census(false).places(1), census(true));
        // Bulk must not pour onto the last solid-state disks because the others have been removed.
        let has_small = map.groups.iter().any(|group| group.for_small_chunks);
        let schemes = BTreeSet::from_iter(map.groups.iter().map(Group::scheme));
        let are_apart = (has_small || solid >= LEAST_DOMAINS)
            && can_keep(&spinning, schemes, map.policy.pieces_share_domains);
        Self { are_apart, has_solid_state: solid > 0 }
    }

    /// Whether the spinning disks alone keep all but the small objects.
    pub(super) fn are_apart(self) -> bool {
        self.are_apart
    }

    pub(super) fn suits(self, pool: Pool, is_spinning: bool) -> bool {
        match pool.is_small {
            true => !(is_spinning && self.has_solid_state),
            false => is_spinning || !self.are_apart,
        }
    }

    /// The nodes that `pool` belongs on, less those that drain.
    pub(super) fn nodes(self, map: &ClusterMap, pool: Pool) -> impl Iterator<Item = &StorageNode> {
        map.storage_nodes.iter().filter(move |it| !it.draining && self.suits(pool, it.spinning))
    }
}

/// The nodes that would keep large chunks beside groups of `scheme`, given each node's domain and whether
/// it spins.
pub(crate) fn bulk_census<'a>(
    nodes: impl Iterator<Item = (&'a str, bool)> + Clone,
    scheme: Scheme,
    may_share: bool,
) -> Census {
    let class = |spins| Census::of(nodes.clone().filter(|it| it.1 == spins).map(|it| it.0));
    let are_apart =
        class(false).places(1) >= LEAST_DOMAINS && can_keep(&class(true), [scheme], may_share);
    if are_apart { class(true) } else { Census::of(nodes.map(|it| it.0)) }
}

/// Whether these nodes alone can hold three copies, and a group of each of `schemes`.
fn can_keep(census: &Census, schemes: impl IntoIterator<Item = Scheme>, may_share: bool) -> bool {
    let fits = |it: Scheme| census.places(it.most_in_a_domain(may_share)) >= it.pieces();
    census.places(1) >= LEAST_DOMAINS && schemes.into_iter().all(fits)
}
