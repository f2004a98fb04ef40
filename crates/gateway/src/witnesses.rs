//! Asks the storage nodes for a shard's marks, so that one which has restarted on old folders is
//! noticed before it answers a client, whichever gateway confirmed the lost writes (P1.h).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keelhaul_catalog::Catalog;
use keelhaul_catalog::transport::remote::Inquiry;
use keelhaul_chunks::StorageClient;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::{NodeId, Priority};
use keelhaul_queue::RequestContext;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::timers::{CHECK_EVERY, PEER_TIMEOUT};

/// How long requests wait for the last nodes, once enough have answered. Those matter only if a mark
/// reached a single failure domain. One that is paused adds this much to each election.
const STRAGGLERS: Duration = Duration::from_millis(100);
/// How long they wait for enough nodes, since a gateway must serve with any one of them. Longer
/// covers nodes that start further apart, and lengthens the first election after two domains have died.
const PATIENCE: Duration = PEER_TIMEOUT.saturating_mul(2);

struct Witnesses {
    storage: StorageClient,
    maps: watch::Receiver<Arc<ClusterMap>>,
    /// Whether any has answered since this gateway started. Until then it knows of no write at all.
    has_heard: watch::Sender<bool>,
    /// Since when inquiries have had too few answers, so that [`PATIENCE`] is spent once in an outage.
    short_since: Mutex<Option<Instant>>,
}

/// Who has answered one inquiry.
#[derive(Default)]
struct Roll {
    heard: BTreeSet<NodeId>,
    /// Those, and the nodes that could not be reached at the first attempt.
    tried: BTreeSet<NodeId>,
}

impl Roll {
    fn is_enough(&self, map: &ClusterMap) -> bool {
        map.are_enough_witnesses(|node| self.heard.contains(&node))
    }
}

/// Has `catalog` hear the storage nodes whenever a shard may have restarted.
pub(crate) fn lend(
    catalog: &Catalog,
    storage: &StorageClient,
    maps: watch::Receiver<Arc<ClusterMap>>,
) {
    let context = RequestContext { priority: Priority::Small, ..RequestContext::default() };
    let storage = storage.for_request(context, Default::default());
    let (has_heard, short_since) = Default::default();
    let witnesses = Arc::new(Witnesses { storage, maps, has_heard, short_since });
    if let Some(deposits) = catalog.deposits() {
        deposits.inquire_with(move |inquiry| Box::pin(witnesses.clone().inquire(inquiry)));
    }
}

impl Witnesses {
    /// Begins again if the map gets other nodes, which may be all that are left.
    async fn inquire(self: Arc<Self>, inquiry: Inquiry) {
        let ids = |map: &ClusterMap| Vec::from_iter(map.storage_nodes.iter().map(|node| node.id));
        let mut maps = self.maps.clone();
        loop {
            let (map, roll) = (maps.borrow().clone(), watch::Sender::default());
            let nodes = ids(&map);
            let ask = join_all(nodes.iter().map(|node| self.ask(*node, &inquiry, &roll)));
            let conclude = async {
                self.until_enough(&map, roll.subscribe()).await;
                inquiry.conclude();
                let _ = roll.subscribe().wait_for(|it| it.is_enough(&map)).await;
                *self.short_since.lock() = None;
            };
            tokio::select! {
                biased;
                _ = futures::future::join(ask, conclude) => return,
                Ok(()) = async { maps.wait_for(|it| ids(it) != nodes).await.map(drop) } => {}
            }
        }
    }

    /// A node that is down is asked until it returns, so that a loss is noticed then at least.
    async fn ask(&self, node: NodeId, inquiry: &Inquiry, roll: &watch::Sender<Roll>) {
        loop {
            let answer = self.storage.recall_marks(node, inquiry.shard).await;
            answer.iter().for_each(|marks| inquiry.hear(marks));
            roll.send_modify(|roll| {
                roll.heard.extend(answer.is_ok().then_some(node));
                roll.tried.insert(node);
            });
            if answer.is_ok() {
                self.has_heard.send_replace(true);
                return;
            }
            sleep(CHECK_EVERY / 4).await;
        }
    }

    /// The senders outlive these waits, so none of them can fail.
    async fn until_enough(&self, map: &ClusterMap, mut roll: watch::Receiver<Roll>) {
        let _ = self.has_heard.subscribe().wait_for(|it| *it || map.storage_nodes.is_empty()).await;
        let since = *self.short_since.lock().get_or_insert_with(Instant::now);
        let _ = timeout_at(since + PATIENCE, roll.wait_for(|it| it.is_enough(map))).await;
        let all_tried = |it: &Roll| it.tried.len() == map.storage_nodes.len();
        let _ = timeout(STRAGGLERS, roll.wait_for(all_tried)).await;
    }
}
