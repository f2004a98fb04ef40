//! How far apart a group's members should be, which may be further than they [must](Domains) be.
//!
//! New groups, and the moves that can wait, keep to this. Repair keeps to it where it can, and what it
//! has bunched together is moved apart later.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use keelhaul_model::NodeId;
use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::{ClusterMap, Group};

use super::pools::{Pool, Tiers};
use super::schemes::SCHEMES;
use crate::domains::{Census, Domains};
use crate::per_node::PerNode;

/// In a lopsided domain, a machine's fair part of a group may be over a whole number of members by this much, and
/// it still gets no more.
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
    /// Its domain [can keep](can_keep_apart) so many members of a group on machines of their own.
    apart: usize,
}

/// Whether machines with these `shares` of a domain's disks can fill half of those with groups of so many
/// `members`, no two of which share a machine. Otherwise a machine with one disk would decide when the cluster is full.
fn can_keep_apart(shares: &[f64], members: usize) -> bool {
    let most = 0.5 / members as f64;
    shares.iter().map(|share| share.min(most)).sum::<f64>() > 0.5 - 1e-9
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
        let mut shares = HashMap::<_, Vec<f64>>::new();
        for ((domain, _), nodes) in &on_machine {
            shares.entry(*domain).or_default().push(nodes / in_domain[domain]);
        }
        let apart = |shares: &[f64]| {
            (1..=shares.len()).take_while(|&it| can_keep_apart(shares, it)).count()
        };
        let apart: HashMap<_, _> = shares.iter().map(|(domain, it)| (*domain, apart(it))).collect();
        let mut numbers = HashMap::new();
        let machines = map.storage_nodes.iter().enumerate().map(|(at, node)| {
            let key = (&node.domain, node.host());
            let share = on_machine.get(&key).map_or(0.0, |nodes| nodes / in_domain[&node.domain]);
            let apart = apart.get(&node.domain).copied().unwrap_or(0);
            (node.id, Machine { number: *numbers.entry(key).or_insert(at + 1), share, apart })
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
        let (limit, Machine { number, share, apart }) = (self.limits[&scheme], self.machines[node]);
        let has_room_on_machine = || {
            let beside =
                members.clone().into_iter().filter(|&&it| self.machines[it].number == number);
            let fair = ((limit as f64 * share - SLACK).ceil() as usize).max(1);
            let most = if apart >= limit { 1 } else { fair };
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

/// A domain that has machines enough for the pieces of new chunks, and yet puts two on one, if there is any.
pub(crate) fn lopsided_domain(map: &ClusterMap) -> Option<&str> {
    let (spread, tiers) = (Spread::of(map), Tiers::of(map));
    let (limit, mut machines) = (spread.limits[&map.scheme()], BTreeMap::<_, BTreeSet<_>>::new());
    for node in tiers.nodes(map, Pool::bulk(Scheme::Copies)) {
        if spread.machines[node.id].apart < limit {
            machines.entry(&*node.domain).or_default().insert(node.host());
        }
    }
    machines.into_iter().find(|(_, hosts)| hosts.len() >= limit).map(|(domain, _)| domain)
}
