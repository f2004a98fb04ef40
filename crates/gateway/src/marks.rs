//! Takes the marks of this gateway's writes to storage nodes, so that a catalog shard which loses
//! one of those writes is noticed even after the gateway has restarted (P1.h).
//!
//! Three couriers serve different failure domains, each at its own pace. A write waits only for the
//! first of them, and what is written while a courier is away goes with its next request.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keelhaul_catalog::Catalog;
use keelhaul_catalog::transport::Deposits;
use keelhaul_chunks::StorageClient;
use keelhaul_model::chunk::{Recollection, ShardMark};
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::{NodeId, Priority, ShardId};
use keelhaul_queue::RequestContext;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::state::Gateway;
use crate::timers::{CHECK_EVERY, PEER_TIMEOUT};
use crate::witnesses;

const COURIERS: usize = 3;
/// So many can wait. A courier brings one when a shard has a new leader.
const MAX_COMPARISONS: usize = 256;

/// No write is confirmed without a courier, so one that is left waiting allows the next node more time,
/// up to this. Longer gets by with slower disks, and stays for longer with a node that is paused.
const MAX_PATIENCE: Duration = PEER_TIMEOUT.saturating_mul(8);

/// Lets `catalog` compare the root's map with the moves that storage nodes know of, and each shard
/// with their marks.
pub(crate) fn lend_storage(
    catalog: &Catalog,
    storage: StorageClient,
    maps: watch::Receiver<Arc<ClusterMap>>,
) {
    witnesses::lend(catalog, &storage, maps);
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
        let (to_compare, fading) = mpsc::channel(MAX_COMPARISONS);
        let couriers = (0..COURIERS).map(|it| carry(gateway, deposits, it, &to_compare));
        tokio::join!(join_all(couriers), compare(&gateway.catalog, fading));
    }
    std::future::pending().await
}

/// Has a shard record that it lacks a mark, before the storage nodes drop that for its later ones.
async fn compare(catalog: &Catalog, mut fading: mpsc::Receiver<Vec<ShardMark>>) {
    while let Some(marks) = fading.recv().await {
        if let Some(shard) = marks.first().map(|mark| ShardId(mark.shard))
            && let Err(error) = catalog.watermarks().show(shard, &marks).await
        {
            tracing::debug!(%shard, %error, "cannot compare a shard with its earlier marks");
        }
    }
}

/// Stays with one node for as long as that answers. Never returns.
async fn carry(
    gateway: &Gateway,
    deposits: &Deposits,
    courier: usize,
    to_compare: &mpsc::Sender<Vec<ShardMark>>,
) {
    let context = RequestContext { priority: Priority::Small, ..RequestContext::default() };
    let storage = gateway.storage.for_request(context, Default::default());
    let (mut first, mut failures) = (usize::from(rand::random::<u16>()), 0);
    let mut patience = PEER_TIMEOUT;
    loop {
        let node = choose(&gateway.maps.borrow(), courier, first, failures);
        let mut delivered = 0;
        let failed = loop {
            deposits.until_after(delivered).await;
            let (marks, number) = deposits.after(delivered);
            let Some(node) = node else { break number };
            let started = Instant::now();
            let answer = timeout(patience, storage.keep_marks(node, &marks)).await;
            patience = (2 * started.elapsed()).clamp(PEER_TIMEOUT, MAX_PATIENCE);
            let Ok(Ok(Recollection { era, fading, .. })) = answer else { break number };
            for marks in fading.chunk_by(|one, next| one.shard == next.shard) {
                // If there is no room, the shard's next leader has them given out again.
                let _ = to_compare.try_send(marks.to_vec());
            }
            deposits.hear_of_era(era.unwrap_or_default());
            deposits.confirm(number);
            delivered = number;
        };
        // The failure of a node that has worked begins a new round.
        (first, failures) = if delivered > 0 { (first + 1, 0) } else { (first, failures + 1) };
        sleep(CHECK_EVERY / 4).await;
        // A domain that is down is not called again and again for marks that another has taken.
        deposits.until_after(failed.min(deposits.confirmed())).await;
    }
}

/// Which of the nodes of a courier's domains to try after so many `failures` in a row. Those that the
/// keeper has doubts about come last, but they do come, since no keeper may have seen them return.
fn choose(map: &ClusterMap, courier: usize, first: usize, failures: usize) -> Option<NodeId> {
    let domains = BTreeSet::from_iter(map.storage_nodes.iter().map(|node| &node.domain));
    let own = BTreeSet::from_iter(domains.into_iter().skip(courier).step_by(COURIERS));
    let mut nodes = Vec::from_iter(map.storage_nodes.iter().filter(|it| own.contains(&it.domain)));
    let first = first.checked_rem(nodes.len())?;
    nodes.rotate_left(first);
    nodes.sort_by_key(|node| node.down || node.broken || node.draining || node.leaving);
    Some(nodes[failures % nodes.len()].id)
}
