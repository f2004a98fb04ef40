//! The keeper: a cluster's background work, and the report on its health.
//!
//! One keeper leads and runs the jobs; any other stands by. A keeper has no disk and remembers
//! nothing that matters: each job works out what to do from the cluster map, the catalog and what
//! the storage nodes hold, so a successor simply carries on.
//!
//! Leading only saves duplicate work. A keeper may be paused at any line and wake long after it was
//! replaced, so each thing that it does is safe on its own:
//!
//! | It does this | which is safe because |
//! |---|---|
//! | makes the first map | every storage node has said that it never served under another |
//! | changes the map | the change is a compare-and-swap |
//! | copies a chunk | chunks never change, and a surplus copy is swept up later |
//! | deletes a chunk | the catalog has proved that nothing can ever name it again |
//! | drops a group from a node | the node refuses if it has heard of a later epoch |
//! | moves a key range | each step compares what the last one left in the shards |

mod compare;
mod config;
mod domains;
mod founding;
mod gateways;
mod invariants;
mod jobs;
mod metrics;
mod own_status;
mod placement;
mod reclaim;
mod report;
mod rivals;
mod roster;
mod server;
mod sites;
mod stalls;
pub mod status;
mod storage_admin;
mod survey;
mod timers;
mod walk;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

pub use config::Config;
pub use domains::check_shard_domains;
use keelhaul_catalog::Catalog;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::{Epoch, GroupId, now_ms};
use keelhaul_node::{Node, Shutdown};
pub use placement::first_map;
pub use roster::{Roster, Storage};
use tokio::sync::{Mutex, watch};

use metrics::Metrics;
use storage_admin::StorageAdmin;

/// A standby takes over when the leader has shown no life for this long. Shorter resumes repairs
/// sooner, and costs the root shard more renewals.
const TERM: Duration = Duration::from_secs(3);

/// Why a keeper could not start, or a job could not finish.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its credentials or addresses cannot be used.
    #[error(transparent)]
    Node(#[from] keelhaul_node::Error),
    /// Its roster describes no possible cluster.
    #[error("bad roster: {0}")]
    Roster(String),
    /// Its config is for another cluster than the catalog is.
    #[error("the catalog belongs to cluster {0}, and this keeper does not")]
    WrongCluster(String),
    /// A group moved again while its last move was being finished.
    #[error("the group has moved again")]
    Moved,
    /// The catalog failed.
    #[error(transparent)]
    Catalog(#[from] keelhaul_catalog::Error),
    /// A storage node failed.
    #[error(transparent)]
    Storage(#[from] keelhaul_model::Error),
}

/// Runs a keeper until `shutdown`.
pub async fn run(
    config: Config,
    node: Node,
    catalog: Catalog,
    shutdown: Shutdown,
) -> Result<(), Error> {
    let listener = node.listen()?;
    let establishing = founding::establish_map(&config, &node, &catalog);
    let Some(maps) = shutdown.run_until_cancelled(establishing).await else { return Ok(()) };
    let maps = maps?;
    let (storage, metrics) = (StorageAdmin::new(&node, maps.clone()), Metrics::new(&node));
    node.register(|registry| catalog.register(registry));
    let keeper = Arc::new(Keeper {
        config,
        node,
        catalog,
        maps,
        storage,
        metrics,
        deleting: Default::default(),
        map_edits: Default::default(),
        moved: Default::default(),
        stalls: Default::default(),
        reaches: Default::default(),
        audit_progress: Default::default(),
        audit_awaited_since: Default::default(),
    });
    keeper.node.set_ready(true);
    tokio::join!(server::serve(&keeper, listener, &shutdown), async {
        tokio::select! {
            () = keeper.lead_when_elected(&shutdown) => {}
            () = rivals::count_reach(&keeper) => {}
        }
        keeper.node.set_ready(false);
    });
    Ok(())
}

/// What the jobs and the report work with.
struct Keeper {
    config: Config,
    node: Node,
    catalog: Catalog,
    maps: watch::Receiver<Arc<ClusterMap>>,
    storage: StorageAdmin,
    metrics: Metrics,
    deleting: reclaim::Deleting,
    /// Held while the map is changed. Otherwise moves that end together would only spoil each other's swaps.
    map_edits: Mutex<()>,
    /// The epoch of each group's latest move that this keeper has seen to its end.
    moved: parking_lot::Mutex<HashMap<GroupId, Epoch>>,
    stalls: stalls::Stalls,
    /// See [`own_status::OwnStatus::reaches`].
    reaches: parking_lot::Mutex<Option<usize>>,
    audit_progress: own_status::AuditProgress,
    /// When a report first [waited](report::make) for the audit that is due. A long one delays only the
    /// first reports.
    audit_awaited_since: parking_lot::Mutex<Option<tokio::time::Instant>>,
}

impl Keeper {
    /// Runs the jobs whenever this keeper leads.
    async fn lead_when_elected(self: &Arc<Self>, shutdown: &Shutdown) {
        let election = async || {
            loop {
                self.until_may_lead_is(true).await;
                tokio::select! {
                    leadership = self.catalog.lead("keeper", self.node.name(), TERM) => {
                        return leadership;
                    }
                    () = self.until_may_lead_is(false) => {}
                }
            }
        };
        while let Some(leadership) = shutdown.run_until_cancelled(election()).await {
            tracing::info!("leading");
            self.metrics.leading.set(1);
            self.audit_progress.expect_after(Duration::ZERO);
            let mut is_outdone = false;
            tokio::select! {
                () = jobs::run_all(self) => {}
                () = rivals::until_outdone(self) => is_outdone = true,
                () = leadership.lost() => {}
                () = self.until_may_lead_is(false) => {}
                () = shutdown.cancelled() => {}
            }
            tracing::info!("no longer leading");
            self.audit_progress.expect_none();
            self.metrics.step_down();
            leadership.resign().await;
            if is_outdone {
                shutdown.run_until_cancelled(tokio::time::sleep(TERM)).await;
            }
        }
    }

    /// A keeper may lead if the roster lists it, or will once this keeper has enrolled its own. One
    /// that was drained may not: it is about to be stopped, and no health report asks after it.
    async fn until_may_lead_is(&self, wanted: bool) {
        let (name, own) = (self.node.name(), &self.config.roster);
        let may_lead = |map: &ClusterMap| {
            map.keepers.iter().any(|keeper| keeper.name == name)
                || own.keepers.contains_key(name) && own.check(map).is_ok()
        };
        // The catalog holds the sender, so the wait cannot fail.
        let _ = self.maps.clone().wait_for(|map| may_lead(map) == wanted).await;
    }

    fn reclaimer(&self) -> reclaim::Reclaimer<'_> {
        reclaim::Reclaimer(self)
    }

    /// The latest map that this process has seen.
    fn map(&self) -> Arc<ClusterMap> {
        self.maps.borrow().clone()
    }

    /// Changes the map by compare-and-swap. If another keeper got there first, `edit` is given the
    /// newer map to decide on afresh.
    async fn edit_map(
        &self,
        mut edit: impl FnMut(&mut ClusterMap) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let _alone = self.map_edits.lock().await;
        loop {
            let current = self.map();
            let mut next = ClusterMap::clone(&current);
            edit(&mut next)?;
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
    async fn renew_map(&self) -> Result<Arc<ClusterMap>, Error> {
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

fn millis(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}
