//! Tells an outage of the root shard from being cut off from it (O-79).
//!
//! Every revocation and every new roster goes through a gateway. So if each of the others lacks the root
//! too, and knows of no later one, this gateway has missed none.

use futures::{StreamExt, stream};
use keelhaul_model::cluster::node_request::{Operation, Rootless};
use keelhaul_model::cluster::{self, ClusterMap};
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::Dialer;
use tokio::time::timeout;

use crate::revoking::to_tell;
use crate::state::Gateway;
use crate::timers::PEER_TIMEOUT;

/// Whether every other gateway, present or former, [confirms](confirm) it.
pub(crate) async fn are_all(gateway: &Gateway) -> bool {
    let (map, (budget, at_once)) = (gateway.maps.borrow().clone(), gateway.memory.for_gateways());
    let dialer = &Dialer { budget: budget.clone(), ..gateway.node.dialer(Default::default()) };
    let own = of(&map);
    let ask = |(_, other): (String, cluster::Gateway)| async move {
        let answer = keelhaul_node::gateway::ask(dialer, &other, Operation::Rootless(own));
        matches!(timeout(PEER_TIMEOUT, answer).await, Ok(Ok(_)))
    };
    let others = stream::iter(to_tell(&map, gateway.node.name()));
    others.map(ask).buffer_unordered(at_once).all(std::future::ready).await
}

/// Succeeds if this gateway is cut off, and has heard no more than the caller, whose map is `theirs`.
pub(crate) fn confirm(gateway: &Gateway, theirs: Rootless) -> Result<(), Error> {
    let is_same = gateway.reach.is_cut_off() && of(&gateway.maps.borrow()) == theirs;
    is_same.then_some(()).ok_or_else(|| ErrorKind::StaleEpoch.into())
}

fn of(map: &ClusterMap) -> Rootless {
    Rootless { revoked_in: map.policy.revoked_in, roster_revision: map.roster_revision }
}
