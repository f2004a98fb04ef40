//! Finds out, when a keeper asks, which shards and storage nodes this gateway cannot reach (P1.h).

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use keelhaul_catalog::Catalog;
use keelhaul_chunks::StorageClient;
use keelhaul_env::net::TcpStream;
use keelhaul_model::Priority;
use keelhaul_model::chunk::Program;
use keelhaul_model::cluster::unreached::Member;
use keelhaul_model::cluster::{ClusterMap, Shard, StorageNode, Unreached};
use keelhaul_queue::RequestContext;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::timers::PEER_TIMEOUT;

/// The rest after a probe, for each thing that it tried, so that keepers that keep asking cause
/// only 500 connections or reads a second.
const REST_FOR_EACH: Duration = Duration::from_millis(2);
/// The next question waits for the rest, and its keeper only for five seconds.
const LONGEST_REST: Duration = Duration::from_secs(1);
/// So many storage nodes are tried with large packets, in turns, besides those that the last probe did not reach.
const TRIED_IN_FULL: usize = 256;
const PARALLEL_CONNECTIONS: usize = 128;
/// Each list has at most this many entries, so that the answer needs no body.
const MAX_LISTED: usize = 64;

#[derive(Default)]
pub(crate) struct Prober {
    /// The number of the latest probe that has begun.
    begun: AtomicU64,
    latest: watch::Sender<Unreached>,
    asked: Notify,
}

impl Prober {
    /// The result of a probe that begins after this call. All who wait share it.
    pub(crate) async fn next(&self) -> Unreached {
        let begun = self.begun.load(SeqCst);
        self.asked.notify_one();
        // `self` holds the sender, so the wait cannot fail.
        let _ = self.latest.subscribe().wait_for(|it| it.probe > begun).await;
        self.latest.borrow().clone()
    }

    /// Never returns.
    pub(crate) async fn run(&self, catalog: &Catalog, storage: &StorageClient) {
        loop {
            self.asked.notified().await;
            let probe = self.begun.fetch_add(1, SeqCst) + 1;
            // The keeper may be asking about a node that has only just been added.
            let _ = timeout(PEER_TIMEOUT / 3, catalog.refresh_map()).await;
            let map = catalog.map().await;
            let (missed, turns) = (
                self.latest.borrow().storage_nodes.clone(),
                map.storage_nodes.len().div_ceil(TRIED_IN_FULL),
            );
            let in_full =
                |at: usize, id: u32| at % turns == probe as usize % turns || missed.contains(&id);
            let (shards, storage_nodes, members) = tokio::join!(
                unreached_shards(catalog, &map),
                unreached_nodes(storage, &map, &in_full),
                unreached_members(&map),
            );
            self.latest.send_replace(Unreached {
                probe,
                shards,
                storage_nodes,
                members,
                start_obstacle: keelhaul_node::next_start::obstacle(),
                program: Some(Program::own()),
            });
            let members: usize = map.shards.iter().map(|shard| shard.endpoints.len()).sum();
            let tried = map.shards.len() + members + map.storage_nodes.len();
            sleep(LONGEST_REST.min(REST_FOR_EACH * tried as u32)).await;
        }
    }
}

pub(crate) async fn unreached_shards(catalog: &Catalog, map: &ClusterMap) -> Vec<u32> {
    let probe = async |shard: &Shard| {
        (!catalog.reaches_shard(shard.id, PEER_TIMEOUT).await).then_some(shard.id.0)
    };
    join_all(map.shards.iter().map(probe)).await.into_iter().flatten().take(MAX_LISTED).collect()
}

/// Any member may lead next. A single server's only one need not listen at all.
///
/// A bare connection costs no handshake and no buffer, and a member that is only busy accepts it.
async fn unreached_members(map: &ClusterMap) -> Vec<Member> {
    let shards = map.shards.iter().filter(|shard| shard.endpoints.len() > 1);
    let members = shards.flat_map(|shard| (0..shard.endpoints.len()).map(move |at| (shard, at)));
    let probe = async |(shard, at): (&Shard, usize)| {
        let connected = timeout(PEER_TIMEOUT, TcpStream::connect(&shard.endpoints[at])).await;
        (!matches!(connected, Ok(Ok(_)))).then_some(Member { shard: shard.id.0, place: at as u32 })
    };
    first_found(Vec::from_iter(members).into_iter().map(probe).collect()).await
}

async fn unreached_nodes(
    storage: &StorageClient,
    map: &ClusterMap,
    in_full: &(dyn Fn(usize, u32) -> bool + Sync),
) -> Vec<u32> {
    let context = RequestContext { priority: Priority::Small, ..RequestContext::default() };
    let storage = &storage.for_request(context, Default::default());
    let probe = async |(at, node): (usize, &StorageNode)| {
        let echoes = storage.reaches(node.id, in_full(at, node.id.0));
        let is_reached = timeout(PEER_TIMEOUT, echoes).await == Ok(true);
        (!is_reached).then_some(node.id.0)
    };
    first_found(map.storage_nodes.iter().enumerate().map(probe).collect()).await
}

async fn first_found<T>(probes: Vec<impl Future<Output = Option<T>>>) -> Vec<T> {
    let probes = futures::stream::iter(probes);
    let found: Vec<_> = probes.buffer_unordered(PARALLEL_CONNECTIONS).collect().await;
    found.into_iter().flatten().take(MAX_LISTED).collect()
}
