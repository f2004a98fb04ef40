//! Makes a cluster's first map, and never a second.
//!
//! A root shard with no map is either new or lost, and cannot tell which. A new map in a lost one
//! would make every object "not found", and every chunk an orphan for the sweep to delete. The
//! storage nodes can tell, so all of them are asked. Until there is a map, requests fail as
//! unavailable and no job runs.

use std::sync::Arc;
use std::time::Instant;

use keelhaul_catalog::Catalog;
use keelhaul_model::chunk::{NodeStatus, Status};
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::{Epoch, level};
use keelhaul_node::Node;
use tokio::sync::watch;

use crate::placement::{Disks, NodeState};
use crate::storage_admin::StorageAdmin;
use crate::survey::Survey;
use crate::timers::{RETRY_AFTER, ROUND};
use crate::{Config, Error, placement, witnesses};

/// Why there is no map to work with yet.
#[derive(Debug, thiserror::Error)]
enum Obstacle {
    #[error("waiting for the catalog: {0}")]
    Catalog(#[from] keelhaul_catalog::Error),
    #[error("a new cluster needs an answer from every storage node, and {0} gives none: {1}")]
    Silent(String, keelhaul_model::Error),
    #[error(
        "the catalog has no cluster map, but {0} has served under one. Restore the catalog's \
         data, or, to give up every object, empty the data folders of all nodes"
    )]
    CatalogLost(String),
    #[error("waiting for `keelhaul recover` to load the catalog of this generation")]
    NotLoaded,
}

/// Follows the cluster's map, after making it if the cluster is new. It waits as long as it takes.
pub(crate) async fn establish_map(
    config: &Config,
    node: &Node,
    catalog: &Catalog,
) -> Result<watch::Receiver<Arc<ClusterMap>>, Error> {
    let first = Arc::new(placement::first_map(&config.node.cluster_id, &config.roster)?);
    let (_sender, only_first) = watch::channel(first.clone());
    let storage = StorageAdmin::new(node, only_first);
    let mut explained = Instant::now();
    loop {
        let found = tokio::select! {
            found = find_or_make(catalog, &storage, &first, config) => found,
            () = witnesses::tell_addresses(catalog, &first) => continue,
        };
        match found {
            Ok(map) if map.cluster_id == first.cluster_id => return Ok(catalog.watch_map().await),
            Ok(map) => return Err(Error::WrongCluster(map.cluster_id.clone())),
            Err(Obstacle::Catalog(error @ keelhaul_catalog::Error::Invalid(_))) => {
                return Err(error.into());
            }
            // Not at once: nodes start in any order, and another keeper may just have made the map.
            Err(obstacle) if explained.elapsed() >= RETRY_AFTER => {
                tracing::warn!("{obstacle}");
                explained = Instant::now();
            }
            Err(_) => {}
        }
        tokio::time::sleep(ROUND / 10).await;
    }
}

async fn find_or_make(
    catalog: &Catalog,
    storage: &StorageAdmin,
    first: &Arc<ClusterMap>,
    config: &Config,
) -> Result<Arc<ClusterMap>, Obstacle> {
    if catalog.has_map().await? {
        return Ok(catalog.refresh_map().await?);
    }
    // A recovered cluster is not new, even if all its storage nodes are.
    if config.node.generation != 0 {
        return Err(Obstacle::NotLoaded);
    }
    let survey = Survey::take(storage, first.clone(), &Status::default()).await;
    check_all_unused(&survey)?;
    let (mut map, disks) =
        (ClusterMap::clone(first), Disks::of(&survey, first, config.dead_after.0));
    map.policy.pieces_share_domains = config.share_domains;
    placement::regroup(&mut map, config.roster.copies, &disks);
    placement::choose_scheme(&mut map, config.erasure_coding, &disks, |_| NodeState::Fit);
    map.raise_level(level::newest());
    Ok(catalog.create_map(map).await?)
}

/// Most will not do: whatever emptied the catalog may have emptied the nodes that answer, too.
fn check_all_unused(survey: &Survey) -> Result<(), Obstacle> {
    let nodes = &survey.map.storage_nodes;
    if let Some(used) = nodes.iter().find(|node| survey.status(node.id).is_some_and(is_used)) {
        return Err(Obstacle::CatalogLost(used.name.clone()));
    }
    nodes.iter().try_for_each(|node| match survey.statuses.get(&node.id) {
        Some(Err(error)) => Err(Obstacle::Silent(node.name.clone(), error.clone())),
        _ => Ok(()),
    })
}

/// The mark alone would miss a disk that failed to record it.
fn is_used(status: &NodeStatus) -> bool {
    status.has_served || status.map_epoch > Epoch(0) || status.chunks + status.damaged_chunks > 0
}
