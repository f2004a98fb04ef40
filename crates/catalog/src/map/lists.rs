//! The parts of the cluster map that grow with the cluster. Each is stored in pages, and followed by its changes.

use std::collections::BTreeMap;

use keelhaul_model::Paged;
use keelhaul_model::cluster::ClusterMap;
use prost::Message;

/// Shows `visitor` each list of two maps, until it gives `None`. The numbers are part of the stored format.
pub(super) fn visit(
    old: &ClusterMap,
    new: &mut ClusterMap,
    visitor: &mut impl Visitor,
) -> Option<()> {
    macro_rules! visit {
        ($($number:literal: $part:ident.$list:ident,)*) => {
            $(visitor.visit($number, &old.$part.$list, &mut new.$part.$list)?;)*
        };
    }
    visit! {
        1: topology.gateways,
        2: topology.storage_nodes,
        3: topology.groups,
        4: topology.shards,
        5: topology.former_gateways,
        6: policy.revocations,
        7: policy.tenant_limits,
        8: policy.quotas,
        9: policy.expiry_rules,
        10: policy.access_logs,
        11: keeper.lost_objects,
        12: keeper.unreachable_objects,
        13: keeper.reached_quotas,
        14: keeper.former_members,
        15: keeper.audited_incarnations,
        16: keeper.quorum_incarnations,
        17: keeper.overdrawn_quotas,
    }
    Some(())
}

pub(super) trait Visitor {
    fn visit<L: List>(&mut self, number: u8, old: &L, new: &mut L) -> Option<()>;
}

pub(super) trait Item: Message + Default + Clone + PartialEq {}

impl<T: Message + Default + Clone + PartialEq> Item for T {}

/// Only a [`Paged`] one is cheap to copy, so the others must be short, or have plain items.
pub(super) trait List: Default + Clone + PartialEq {
    type Item: Item;

    fn to_paged(&self) -> Paged<Self::Item>;

    fn from_paged(items: Paged<Self::Item>) -> Self;
}

impl<T: Item> List for Paged<T> {
    type Item = T;

    fn to_paged(&self) -> Self {
        self.clone()
    }

    fn from_paged(items: Self) -> Self {
        items
    }
}

impl<T: Item> List for Vec<T> {
    type Item = T;

    fn to_paged(&self) -> Paged<T> {
        self.iter().cloned().collect()
    }

    fn from_paged(items: Paged<T>) -> Self {
        items.to_vec()
    }
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Incarnation {
    #[prost(uint32, tag = "1")]
    node: u32,
    #[prost(fixed64, tag = "2")]
    incarnation: u64,
}

impl List for BTreeMap<u32, u64> {
    type Item = Incarnation;

    fn to_paged(&self) -> Paged<Incarnation> {
        self.iter().map(|(&node, &incarnation)| Incarnation { node, incarnation }).collect()
    }

    fn from_paged(items: Paged<Incarnation>) -> Self {
        items.iter().map(|it| (it.node, it.incarnation)).collect()
    }
}
