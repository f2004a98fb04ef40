//! How far apart a group's members should be, which may be further than they [must](Domains) be.
//!
//! New groups, and the moves that can wait, keep to this. Repair keeps to it where it can, and what it
//! has bunched together is moved apart later.

use std::collections::{BTreeMap, HashMap};

use keelhaul_model::NodeId;
use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::{ClusterMap, Group};

use super::pools::{Pool, Tiers};
use super::schemes::SCHEMES;
use crate::domains::{Census, Domains};
use crate::per_node::PerNode;

/// A machine's fair part of a group may be over a whole number of members by this much, and it still gets
/// no more. So one disk more or less changes nothing, and a much larger machine can still be filled.
const SLACK: f64 = 0.1;

pub(super) struct Spread {
    pub(super) domains: Domains,
    /// The most members that a group should have in one domain.
    limits: BTreeMap<Scheme, usize>,
    machines: PerNode<Machine>,
}

/// The nodes of one domain that have one host.
#[derive(Clone, Copy, Default)]
struct Machine {
    number: usize,
    /// Of its domain's nodes for large chunks.
    share: f64,
}

impl Spread {
    pub(super) fn of(map: &ClusterMap) -> Self {
        let (domains, tiers) = (Domains::of(map), Tiers::of(map));
        let bulk = || tiers.nodes(map, Pool::bulk(Scheme::Copies));
        let census = Census::of(bulk().map(|node| &*node.domain));
        let limit = |scheme: Scheme| {
            let most = domains.limit(scheme);
            let leaves_spare = |&it: &usize| census.places_without_a_domain(it) >= scheme.pieces();
            (scheme, (1..most).find(leaves_spare).unwrap_or(most))
        };
        let limits = SCHEMES.map(limit).into();

        let (mut in_domain, mut on_machine) = (HashMap::<_, f64>::new(), HashMap::<_, f64>::new());
        for node in bulk() {
            *in_domain.entry(&node.domain).or_default() += 1.0;
            *on_machine.entry((&node.domain, node.host())).or_default() += 1.0;
        }
        let mut numbers = HashMap::new();
        let machines = map.storage_nodes.iter().enumerate().map(|(at, node)| {
            let key = (&node.domain, node.host());
            let share = on_machine.get(&key).map_or(0.0, |nodes| nodes / in_domain[&node.domain]);
            (node.id, Machine { number: *numbers.entry(key).or_insert(at + 1), share })
        });
        Self { machines: machines.collect(), domains, limits }
    }

    /// Whether the domain of `node` should have one more beside these `members`.
    pub(super) fn domain_has_room<'a>(
        &self,
        scheme: Scheme,
        members: impl IntoIterator<Item = &'a NodeId>,
        node: NodeId,
    ) -> bool {
        self.domains.count_beside(node, members) < self.limits[&scheme]
    }

    /// Whether `node` would be far enough from these `members`.
    pub(super) fn has_room<'a>(
        &self,
        scheme: Scheme,
        members: impl IntoIterator<Item = &'a NodeId> + Clone,
        node: NodeId,
    ) -> bool {
        let (limit, Machine { number, share }) = (self.limits[&scheme], self.machines[node]);
        let has_room_on_machine = || {
            let beside =
                members.clone().into_iter().filter(|&&it| self.machines[it].number == number);
            let most = ((limit as f64 * share - SLACK).ceil() as usize).max(1);
            beside.zip(1..).all(|(&member, count)| member != node && count < most)
        };
        self.domain_has_room(scheme, members.clone(), node) && (limit == 1 || has_room_on_machine())
    }

    /// The members of `group` whose domain or machine has more of them than it should.
    pub(super) fn bunched(&self, group: &Group) -> impl Iterator<Item = NodeId> {
        group.members.iter().copied().filter(|&member| {
            let others = group.members.iter().filter(move |&&other| other != member);
            !self.has_room(group.scheme(), others, member)
        })
    }
}
