//! Takes the marks of this gateway's writes to storage nodes, so that a catalog shard which loses
//! one of those writes is noticed even after the gateway has restarted (P1.h).
//!
//! Three couriers serve different failure domains, each at its own pace. A write waits only for the
//! first of them, and what is written while a courier is away goes with its next request.

use std::collections::BTreeSet;

use futures::future::join_all;
use keelhaul_catalog::Catalog;
use keelhaul_catalog::transport::Deposits;
use keelhaul_chunks::StorageClient;
use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::{NodeId, Priority};
use keelhaul_queue::RequestContext;
use tokio::time::{sleep, timeout};

use crate::state::Gateway;
use crate::timers::{CHECK_EVERY, PEER_TIMEOUT};

const COURIERS: usize = 3;

/// Lets `catalog` compare the root's map with the moves that storage nodes know of.
pub(crate) fn lend_storage(catalog: &Catalog, storage: StorageClient) {
    catalog.recall_moves_with(move |node| {
        let context = RequestContext { priority: Priority::Small, ..RequestContext::default() };
        let storage = storage.for_request(context, Default::default());
        Box::pin(async move { storage.recall_moves(node).await.ok() })
    });
}

/// Never returns.
pub(crate) async fn deposit(gateway: &Gateway) {
    if let Some(deposits) = &gateway.catalog.deposits() {
        deposits.begin();
        join_all((0..COURIERS).map(|courier| carry(gateway, deposits, courier))).await;
    }
    std::future::pending().await
}

/// Stays with one node for as long as that answers. Never returns.
async fn carry(gateway: &Gateway, deposits: &Deposits, courier: usize) {
    let context = RequestContext { priority: Priority::Small, ..RequestContext::default() };
    let storage = gateway.storage.for_request(context, Default::default());
    let mut turn = usize::from(rand::random::<u16>());
    loop {
        let node = choose(&gateway.maps.borrow(), courier, turn);
        let mut delivered = 0;
        let failed = loop {
            deposits.until_after(delivered).await;
            let (marks, number) = deposits.after(delivered);
            let Some(node) = node else { break number };
            match timeout(PEER_TIMEOUT, storage.keep_marks(node, &marks)).await {
                Ok(Ok(())) => deposits.confirm(number),
                Ok(Err(_)) | Err(_) => break number,
            }
            delivered = number;
        };
        turn = turn.wrapping_add(1);
        sleep(CHECK_EVERY / 4).await;
        // A domain that is down is not called again and again for marks that another has taken.
        deposits.until_after(failed.min(deposits.confirmed())).await;
    }
}

/// One of the nodes of a courier's domains. Those that the keeper has no doubts about are preferred.
fn choose(map: &ClusterMap, courier: usize, turn: usize) -> Option<NodeId> {
    let domains = BTreeSet::from_iter(map.storage_nodes.iter().map(|node| &node.domain));
    let own = BTreeSet::from_iter(domains.into_iter().skip(courier).step_by(COURIERS));
    let mut nodes = Vec::from_iter(map.storage_nodes.iter().filter(|it| own.contains(&it.domain)));
    let is_sound =
        |node: &&StorageNode| !(node.down || node.broken || node.draining || node.leaving);
    if nodes.iter().any(is_sound) {
        nodes.retain(is_sound);
    }
    Some(nodes[turn.checked_rem(nodes.len())?].id)
}
