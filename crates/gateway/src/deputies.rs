//! Has other nodes renew the versions whose shards this gateway cannot reach (O-79, P4.d).
//!
//! Any keeper or gateway will do. A version is in danger only while some keeper reaches its shard.

use keelhaul_model::cluster::node_request::Operation;
use keelhaul_model::cluster::{Renewal, Renewals};
use keelhaul_mux::{Dialer, MAX_MESSAGE};
use keelhaul_node::Role;
use keelhaul_node::gateway::ask_node;
use rand::seq::SliceRandom;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::body::cut_short;
use crate::left_out::GATEWAYS_ASKED;
use crate::state::Gateway;
use crate::timers::PEER_TIMEOUT;

/// More requests than this wait in their own memory.
pub(crate) const QUEUE_LENGTH: usize = 128;

/// What a request has besides its versions.
const REQUEST_OVERHEAD_BYTES: usize = 16;

/// Passes on what is `wanted`. Never returns, since the gateway holds a sender.
pub(crate) async fn run(gateway: &Gateway, mut wanted: mpsc::Receiver<Renewal>) {
    let (mut helper, mut taken) = (None, Vec::new());
    while !taken.is_empty() || wanted.recv_many(&mut taken, QUEUE_LENGTH).await > 0 {
        let mut versions = taken.clone();
        cut_short(&mut versions, MAX_MESSAGE - REQUEST_OVERHEAD_BYTES);
        taken.drain(..versions.len().max(1));
        let batch = Renewals { versions };
        helper = ask_in_turn(gateway, batch, helper.as_deref()).await;
    }
}

/// Begins with the node at the address `first`, and gives that of the one which has renewed them all.
async fn ask_in_turn(gateway: &Gateway, batch: Renewals, first: Option<&str>) -> Option<String> {
    let (map, node) = (gateway.maps.borrow().clone(), &gateway.node);
    let budget = gateway.memory.for_gateways().0.clone();
    let dialer = Dialer { budget, ..node.dialer(Default::default()) };
    let others = map.gateways.iter().filter(|it| it.name != node.name());
    let mut deputies = Vec::from_iter(others.map(|it| (Role::Gateway, &it.name, &it.address)));
    deputies.extend(map.keepers.iter().map(|it| (Role::Keeper, &it.name, &it.address)));
    deputies.shuffle(&mut rand::rng());
    deputies.sort_by_key(|(role, _, address)| (first != Some(address), *role != Role::Keeper));
    deputies.truncate(map.keepers.len() + GATEWAYS_ASKED);
    for (role, name, address) in deputies {
        let ask = ask_node(&dialer, (role, name), address, Operation::Renew(batch.clone()));
        if let Ok(Ok(_)) = timeout(2 * PEER_TIMEOUT, ask).await {
            return Some(address.clone());
        }
    }
    None
}
