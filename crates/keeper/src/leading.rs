//! Which keeper runs the jobs.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::cluster::ClusterMap;
use keelhaul_node::Shutdown;

use crate::{Keeper, jobs, rivals};

/// A standby takes over when the leader has shown no life for this long. Shorter resumes repairs
/// sooner, and costs the root shard more renewals.
const TERM: Duration = Duration::from_secs(3);

/// Runs the jobs whenever this keeper leads.
pub(crate) async fn lead_when_elected(keeper: &Arc<Keeper>, shutdown: &Shutdown) {
    let election = async || {
        loop {
            until_may_lead_is(keeper, true).await;
            tokio::select! {
                leadership = keeper.catalog.lead("keeper", keeper.node.name(), TERM) => {
                    return leadership;
                }
                () = until_may_lead_is(keeper, false) => {}
            }
        }
    };
    while let Some(leadership) = shutdown.run_until_cancelled(election()).await {
        tracing::info!("leading");
        keeper.metrics.leading.set(1);
        keeper.audit_progress.expect_after(Duration::ZERO);
        let mut is_outdone = false;
        tokio::select! {
            () = jobs::run_all(keeper) => {}
            () = rivals::until_outdone(keeper) => is_outdone = true,
            () = leadership.lost() => {}
            () = until_may_lead_is(keeper, false) => {}
            () = shutdown.cancelled() => {}
        }
        tracing::info!("no longer leading");
        keeper.audit_progress.expect_none();
        keeper.metrics.step_down();
        leadership.resign().await;
        if is_outdone {
            shutdown.run_until_cancelled(tokio::time::sleep(TERM)).await;
        }
    }
}

/// A keeper may lead if the roster lists it, or will once this keeper has enrolled its own. One
/// that was drained may not: it is about to be stopped, and no health report asks after it.
async fn until_may_lead_is(keeper: &Keeper, wanted: bool) {
    let (name, own) = (keeper.node.name(), &keeper.config.roster);
    let may_lead = |map: &ClusterMap| {
        map.keepers.iter().any(|keeper| keeper.name == name)
            || own.keepers.contains_key(name) && own.check(map).is_ok()
    };
    // The catalog holds the sender, so the wait cannot fail.
    let _ = keeper.maps.clone().wait_for(|map| may_lead(map) == wanted).await;
}
