//! What a keeper's jobs and reports share, and how they change the map.

use std::collections::HashSet;
use std::sync::Arc;

use keelhaul_catalog::{Catalog, Totals};
use keelhaul_model::cluster::ClusterMap;
use keelhaul_node::Node;
use tokio::sync::{Mutex, watch};

use crate::ended_moves::EndedMoves;
use crate::metrics::Metrics;
use crate::status::Work;
use crate::storage_admin::StorageAdmin;
use crate::{Config, Error, invariants, maintenance, own_status, quorums, reclaim, stalls};

/// What the jobs and the report work with.
pub(crate) struct Keeper {
    pub(crate) config: Config,
    pub(crate) node: Node,
    pub(crate) catalog: Catalog,
    pub(crate) maps: watch::Receiver<Arc<ClusterMap>>,
    pub(crate) storage: StorageAdmin,
    pub(crate) metrics: Metrics,
    pub(crate) usage: Mutex<Totals>,
    pub(crate) deleting: reclaim::Deleting,
    /// Held while the map is changed. Otherwise moves that end together would only spoil each other's swaps.
    pub(crate) map_edits: Mutex<()>,
    pub(crate) moved: parking_lot::Mutex<EndedMoves>,
    pub(crate) stalls: stalls::Stalls,
    /// See [`OwnStatus::reaches`](own_status::OwnStatus::reaches).
    pub(crate) reaches: parking_lot::Mutex<Option<usize>>,
    /// A storage node that is up, and that this keeper has kept failing to reach.
    pub(crate) unreached_node: parking_lot::Mutex<Option<String>>,
    /// When the catalog last could not say whether a chunk is an orphan. Last copies do not wait for that again.
    pub(crate) proof_failed_at: parking_lot::Mutex<Option<tokio::time::Instant>>,
    pub(crate) map_read_at: parking_lot::Mutex<tokio::time::Instant>,
    pub(crate) audit_progress: own_status::AuditProgress,
    pub(crate) pass_progress: parking_lot::Mutex<Option<own_status::PassProgress>>,
    /// What was under way at the last survey that this keeper took as the leader.
    pub(crate) work: parking_lot::Mutex<Vec<Work>>,
    /// When a report first [waited](crate::report::make) for the audit that is due. A long one delays only the
    /// first reports.
    pub(crate) audit_awaited_since: parking_lot::Mutex<Option<tokio::time::Instant>>,
}

impl Keeper {
    /// The latest map that this process has seen.
    pub(crate) fn map(&self) -> Arc<ClusterMap> {
        self.maps.borrow().clone()
    }

    /// Changes the map by compare-and-swap. If another keeper got there first, `edit` is given the
    /// newer map to decide on afresh.
    pub(crate) async fn edit_map(
        &self,
        mut edit: impl FnMut(&mut ClusterMap) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let _alone = self.map_edits.lock().await;
        loop {
            let current = self.map();
            let mut next = ClusterMap::clone(&current);
            edit(&mut next)?;
            maintenance::forget_removed_nodes(&mut next);
            quorums::follow(&current, &mut next);
            if next == *current {
                return Ok(());
            }
            invariants::assert_may_follow(&current, &next);
            match self.catalog.update_map(next).await {
                Ok(next) => {
                    log_changes(&current, &next);
                    return Ok(());
                }
                Err(keelhaul_catalog::Error::Conflict) => drop(self.catalog.refresh_map().await?),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Gives the map an epoch that no process knew before this call, and changes nothing else.
    pub(crate) async fn renew_map(&self) -> Result<Arc<ClusterMap>, Error> {
        let _alone = self.map_edits.lock().await;
        loop {
            match self.catalog.update_map(ClusterMap::clone(&self.map())).await {
                Err(keelhaul_catalog::Error::Conflict) => drop(self.catalog.refresh_map().await?),
                renewed => return Ok(renewed?),
            }
        }
    }
}

fn log_changes(old: &ClusterMap, new: &ClusterMap) {
    let were_down: HashSet<_> =
        old.storage_nodes.iter().filter(|node| node.down).map(|node| node.id).collect();
    for is in &new.storage_nodes {
        match (were_down.contains(&is.id), is.down) {
            (false, true) => tracing::warn!(node = is.name, "a storage node is down"),
            (true, false) => tracing::info!(node = is.name, "a storage node is back"),
            _ => {}
        }
    }
    if new.keeper.skipped_dates.iter().any(|span| !old.keeper.skipped_dates.contains(span)) {
        let spans = &new.keeper.skipped_dates;
        tracing::warn!(?spans, "a clock is or was wrong: the catalog refuses dates yet to come");
    }
    let moving = new.groups.iter().filter(|group| !group.leavers.is_empty()).count();
    tracing::info!(epoch = %new.epoch, moving, "the cluster map has changed");
}
