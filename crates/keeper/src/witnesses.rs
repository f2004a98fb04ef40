//! Gives each shard its list of *witnesses*: the storage nodes that keep its notes.
//!
//! The shard makes each change itself, and safely. So an order may come from any keeper, at any time.

use std::collections::HashMap;
use std::time::Duration;

use futures::future::join_all;
use keelhaul_catalog::{Catalog, candidate_witnesses, neighbours_of, witnesses_of};
use keelhaul_model::chunk::Status;
use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::note::{Order, Phase, Standing, Witness, WitnessList};
use keelhaul_model::{NodeId, ShardId};
use tokio::time::sleep;

use crate::survey::Survey;
use crate::timers::ROUND;
use crate::{Error, Keeper};

/// Makes one round of the shards of the survey's map. `silences` are those of the nodes that missed it.
/// Gives how each stands, or `None` if any did not answer.
pub(crate) async fn tend_all(
    keeper: &Keeper,
    survey: &Survey,
    silences: &HashMap<NodeId, Duration>,
) -> Option<Vec<Standing>> {
    let tend = async |id: ShardId| {
        let standing = tend(keeper, id, survey, silences).await;
        standing
            .inspect_err(|error| tracing::debug!(shard = %id, %error, "cannot give it witnesses"))
    };
    let ids = Vec::from_iter(survey.map.shards.iter().map(|shard| shard.id));
    join_all(ids.into_iter().map(tend)).await.into_iter().map(Result::ok).collect()
}

async fn tend(
    keeper: &Keeper,
    id: ShardId,
    survey: &Survey,
    silences: &HashMap<NodeId, Duration>,
) -> Result<Standing, Error> {
    let (catalog, map) = (&keeper.catalog, &*survey.map);
    let order = Order { neighbours: Some(neighbours_of(map, id)), ..Order::default() };
    let standing = catalog.order(id, order, ROUND).await?;
    // A new leader has heard little silence yet. That is no reason to list a node again.
    let is_dead = |node: &StorageNode| {
        let is_overdue = silences.get(&node.id) >= Some(&keeper.config.dead_after.0);
        node.broken
            || node.down && (is_overdue || !listed(&standing).any(|it| it.name == node.name))
    };
    let wanted = witnesses_of(map, id, is_dead);
    let has_it = standing.witnesses.as_ref().is_some_and(|list| list.nodes == wanted.nodes);
    // A root gets its list before its map, so this one has been created again. With a list it would
    // answer that there are no buckets.
    let is_impostor = id == ShardId(0) && standing.witnesses.is_none() && !standing.is_inherited;
    if is_impostor
        || standing.phase() == Phase::Stopped
        || has_it && !standing.is_changing && standing.problem.is_empty()
    {
        return Ok(standing);
    }
    if standing.is_inherited && standing.witnesses.is_none() {
        // Its marks from the earlier format may be on any node, so silence leaves none out.
        let heard =
            map.storage_nodes.iter().filter_map(|it| Some((&it.name, survey.status(it.id)?)));
        let (names, statuses): (Vec<_>, Vec<_>) = heard.unzip();
        if !candidate_witnesses(map, |_| false).is_enough(|it| names.contains(&&it.name)) {
            return Ok(standing);
        } else if let stop @ Some(_) = catalog.check_upgrade(id, &statuses).await? {
            return Ok(catalog.order(id, Order { stop, ..Order::default() }, ROUND).await?);
        }
    }
    let gone = standing.silent.iter().filter(|name| map.keeper.given_up_witnesses.contains(name));
    let without = Vec::from_iter(gone.cloned());
    // A shard that can still confirm writes tells its old list, as in any other change.
    let give_up = !without.is_empty() && !standing.problem.is_empty();
    let order = Order { witnesses: Some(wanted), give_up, without, ..Order::default() };
    Ok(catalog.order(id, order, ROUND).await?)
}

/// An upgraded root that has no list holds no election, so every keeper sees to its first. Never returns.
pub(crate) async fn enlist_root(keeper: &Keeper) {
    loop {
        let root = keeper.catalog.order(ShardId(0), Order::default(), ROUND).await;
        if root.is_ok_and(|it| it.is_inherited && it.phase() != Phase::Stopped) {
            let survey = Survey::take(&keeper.storage, keeper.map(), &Status::default()).await;
            tend_all(keeper, &survey, &HashMap::new()).await;
        }
        sleep(ROUND / 2).await;
    }
}

/// A root that waits for nodes which have moved gives out no map, so it is told where this keeper's
/// config has them. Never returns.
pub(crate) async fn tell_addresses(catalog: &Catalog, configured: &ClusterMap) {
    let (known, mut wanted) = (candidate_witnesses(configured, |_| false).nodes, Vec::new());
    loop {
        sleep(ROUND / 2).await;
        let nodes = known.iter().filter(|node| wanted.contains(&node.name)).cloned().collect();
        // A list of no epoch is never taken.
        let order = Order { witnesses: Some(WitnessList { nodes, epoch: 0 }), ..Order::default() };
        if let Ok(standing) = catalog.order(ShardId(0), order, ROUND).await {
            wanted = listed(&standing)
                .map(|it| it.name.clone())
                .chain(standing.silent.clone())
                .collect();
        }
    }
}

pub(crate) fn listed(standing: &Standing) -> impl Iterator<Item = &Witness> {
    standing.witnesses.iter().flat_map(|list| &list.nodes)
}
