//! What `admin resume-collection` does: it accepts the catalog as it is now.
//!
//! All of it is done while the operator waits. An acceptance that was noted down, to be carried out
//! later, would also cover whatever the shards had lost by then. So each shard takes it in one write,
//! and a keeper that dies half way leaves the other shards as they were.
//!
//! A request can also be delayed, or outlive its sender. So the command first learns each shard's
//! reign, and the acceptance holds only in those reigns.

use std::sync::Arc;

use keelhaul_model::chunk::{LastMoves, Status};
use keelhaul_model::cluster::{ClusterMap, ResumeCollection};
use keelhaul_model::{Error, ErrorKind, MoveProblem, ShardId};
use tokio::time::timeout;

use crate::Keeper;
use crate::survey::Survey;
use crate::timers::REQUEST_TIMEOUT;
use crate::watermarks::{LEAP, with_keys};

/// The first step: gives the request that would accept the catalog as it is now.
pub(crate) async fn prepare(keeper: &Keeper) -> Result<ResumeCollection, Error> {
    in_time(present_state(keeper)).await.map(|(_, state)| state)
}

pub(crate) async fn accept_catalog(keeper: &Keeper, seen: &ResumeCollection) -> Result<(), Error> {
    in_time(accept(keeper, seen)).await
}

async fn in_time<T>(step: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let late = |_| Error::new(ErrorKind::TimedOut, "a shard does not answer");
    timeout(REQUEST_TIMEOUT, step).await.map_err(late)?
}

async fn present_state(keeper: &Keeper) -> Result<(Arc<ClusterMap>, ResumeCollection), Error> {
    let map = confirm_map(keeper).await?;
    if map.restored.is_some_and(|restored| !restored.audited) {
        let reason = "the keeper has yet to audit the restored catalog";
        return Err(Error::new(ErrorKind::Invalid, reason));
    }
    let mut state = ResumeCollection::default();
    for shard in with_keys(&map) {
        state.reigns.insert(shard.id.0, keeper.catalog.watermarks().reign(shard.id).await?);
    }
    Ok((map, state))
}

async fn accept(keeper: &Keeper, seen: &ResumeCollection) -> Result<(), Error> {
    let (map, state) = present_state(keeper).await?;
    if state.reigns != seen.reigns {
        let reason = "a shard has restarted or changed its leader meanwhile; run the command again";
        return Err(Error::new(ErrorKind::ConditionFailed, reason));
    }
    let survey = Survey::take(&keeper.storage, map.clone(), &Status::default()).await;
    if !survey.statuses.values().any(Result::is_ok) {
        return Err(Error::new(ErrorKind::Unavailable, "no storage node answers"));
    }
    keeper.watermarks.hear(&survey);
    let has_forgotten = check_moves(keeper, &survey, seen.forget_moves)?;

    // The root is first, so the others are told the era that its pardon begins.
    let watermarks = keeper.catalog.watermarks();
    for (&shard, &reign) in &seen.reigns {
        let shard = ShardId(shard);
        let (reached, marks) = (keeper.watermarks.reached(shard), keeper.watermarks.marks(shard));
        let accepted = watermarks.accept(shard, reign, reached, LEAP, &marks);
        accepted.await.map_err(|error| Error::new(ErrorKind::Unavailable, error.to_string()))?;
        watermarks.pass_on_era(shard).await?;
    }
    let release = keeper.edit_map(|next| {
        next.restored.take_if(|restored| Some(*restored) == map.restored);
        if has_forgotten {
            next.give_up_moves();
        }
        Ok(())
    });
    release.await.map_err(|error| Error::new(ErrorKind::Unavailable, error.to_string()))
}

/// Refuses what no gateway would then let the root serve. Says whether there are moves to give up.
fn check_moves(keeper: &Keeper, survey: &Survey, may_forget: bool) -> Result<bool, Error> {
    let (moves, map) = (keeper.watermarks.moves(), keeper.map());
    let has_forgotten = moves.are_forgotten_by(&map);
    if has_forgotten && !may_forget {
        return Err(Error::new(ErrorKind::Invalid, MoveProblem::Forgotten.to_string()));
    }
    match LastMoves::check(&map, &survey.last_moves()) {
        Err(it @ MoveProblem::Unheard) => Err(Error::new(ErrorKind::Unavailable, it.to_string())),
        Ok(()) | Err(MoveProblem::Forgotten) => Ok(has_forgotten),
    }
}

/// Writes the map back as it is. That fails if the root has lost the map that this keeper has, by
/// which it must not go on to collect.
async fn confirm_map(keeper: &Keeper) -> Result<Arc<ClusterMap>, keelhaul_catalog::Error> {
    let _alone = keeper.map_edits.lock().await;
    loop {
        let map = keeper.catalog.refresh_map().await?;
        match keeper.catalog.update_map(ClusterMap::clone(&map)).await {
            Err(keelhaul_catalog::Error::Conflict) => {}
            outcome => return outcome,
        }
    }
}
