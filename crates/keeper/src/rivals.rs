//! The keeper that reaches the most storage nodes is the one that should lead.
//!
//! To lead takes only the root shard, so a keeper that is cut off from the storage nodes could
//! otherwise keep the lead, and repair nothing.

use std::collections::{HashMap, HashSet};

use futures::future::join_all;
use keelhaul_model::chunk::Status;
use keelhaul_model::cluster::StorageNode;
use tokio::time::{sleep, timeout};

use crate::Keeper;
use crate::own_status::OwnStatus;
use crate::survey::Survey;
use crate::timers::{REQUEST_TIMEOUT, ROUND};

/// A leader gives way after so many looks in a row. Fewer would mistake a node that has just come
/// back, and that one keeper has seen before the other, for a link that is cut.
const LOOKS: u32 = 4;

/// How many of the nodes that it has reached a keeper asks again in each round.
const ASKED_AGAIN: usize = 1024;

/// Keeps count of the storage nodes that this keeper reaches, while any is down. Never returns.
pub(crate) async fn count_reach(keeper: &Keeper) {
    let (mut reached, mut round) = (HashSet::new(), 0);
    loop {
        // One that cannot read the map could not lead either.
        let mut map = Some(keeper.map()).filter(|map| map.storage_nodes.iter().any(|it| it.down));
        if map.is_some() {
            map = timeout(ROUND, keeper.catalog.refresh_map()).await.ok().and_then(Result::ok);
        }
        let nodes = Vec::from_iter(map.iter().flat_map(|it| &it.storage_nodes));
        // A large cluster always has a node down, so those that answer are asked in turns.
        let turns = nodes.len().div_ceil(ASKED_AGAIN);
        let is_trusted = |at: usize, node: &StorageNode| {
            at % turns != round % turns && !node.down && reached.contains(&node.id)
        };
        let (trusted, asked): (Vec<_>, Vec<_>) =
            nodes.into_iter().enumerate().partition(|(at, node)| is_trusted(*at, node));
        let ask = async |id| keeper.storage.status(id, Status::default()).await.ok().map(|_| id);
        let answers = join_all(Vec::from_iter(asked.into_iter().map(|it| ask(it.1.id)))).await;
        reached = answers.into_iter().flatten().chain(trusted.iter().map(|it| it.1.id)).collect();
        *keeper.reaches.lock() = map.is_some().then_some(reached.len());
        round += 1;
        sleep(ROUND).await;
    }
}

/// Keeps showing that this keeper reaches the storage nodes that are up, as it must if it is to take the lead.
/// Never returns.
pub(crate) async fn keep_trying_links(keeper: &Keeper) {
    let mut misses = HashMap::new();
    loop {
        sleep(if misses.is_empty() { REQUEST_TIMEOUT } else { 2 * ROUND }).await;
        let survey = Survey::take(&keeper.storage, keeper.map(), &Status::default()).await;
        let missed =
            survey.map.storage_nodes.iter().filter(|it| !it.down && survey.status(it.id).is_none());
        misses = missed.clone().map(|it| (it.id, misses.get(&it.id).unwrap_or(&0) + 1)).collect();
        let mut lasting = missed.filter(|it| misses[&it.id] >= LOOKS);
        *keeper.unreached_node.lock() = lasting.next().map(|it| it.name.clone());
    }
}

/// Returns once another keeper has kept reaching more storage nodes than this one.
pub(crate) async fn until_outdone(keeper: &Keeper) {
    let mut looks = 0;
    while looks < LOOKS {
        sleep(ROUND).await;
        let (own, map) = (*keeper.reaches.lock(), keeper.map());
        let others = map.keepers.iter().filter(|it| own.is_some() && it.name != keeper.node.name());
        let others =
            join_all(Vec::from_iter(others).into_iter().map(|it| OwnStatus::ask(keeper, it))).await;
        looks = if others.iter().flatten().any(|it| it.reaches > own) { looks + 1 } else { 0 };
    }
    tracing::warn!("another keeper reaches more storage nodes");
}
