//! Whether the nodes hold what the cluster map says that they do.
//!
//! A node can be well by its own account, and yet have been started on the wrong data.

use futures::future::join_all;
use keelhaul_catalog::Progress;
use keelhaul_model::chunk::LastMoves;
use keelhaul_model::cluster::Shard;
use keelhaul_model::{MoveProblem, ShardId};
use tokio::time::timeout;

use crate::Keeper;
use crate::status::ShardReport;
use crate::survey::Survey;
use crate::timers::ROUND;
use crate::watermarks::{is_behind, with_keys};

/// Finds out which shards serve their keys. Gives a problem for each that has a leader, and does not.
pub(super) async fn probe_ranges(keeper: &Keeper, shards: &mut [ShardReport]) -> Vec<String> {
    let probe = async |ShardReport { shard, serves, .. }: &mut ShardReport| {
        let failure = keeper.catalog.probe_ranges(*shard, 2 * ROUND).await.err();
        *serves = failure.is_none();
        Some(format!(
            "shard {shard} does not serve its keys ({}); if this lasts, see whether its members run \
             on the right folders",
            failure?
        ))
    };
    let led = shards.iter_mut().filter(|shard| shard.leader.is_some());
    join_all(led.map(probe)).await.into_iter().flatten().collect()
}

/// Why a shard that has a leader cannot be taken to have all the writes that it has committed, or to
/// give them to gateways.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum WatermarkProblem {
    #[error(
        "shard {0} has gone back in time, and lacks writes that were saved; put its members' latest \
         folders back, or give those writes up with `admin resume-collection`"
    )]
    Behind(ShardId),
    #[error("the watermark of shard {0} cannot be read, so it may lack writes that were saved")]
    Unread(ShardId),
    #[error(
        "the root shard serves no gateway after an override or `admin resume-collection`, until a \
         gateway has told every other shard; if this lasts, start or remove those that are down"
    )]
    Unannounced,
    #[error(
        "too many storage nodes are silent to tell whether a shard lacks writes that were saved, so \
         collection and expiry wait after any election; start or drain those nodes"
    )]
    Unwitnessed,
    #[error(transparent)]
    Move(MoveProblem),
}

impl WatermarkProblem {
    pub(super) fn holds_collection(&self) -> bool {
        matches!(self, Self::Behind(_) | Self::Move(MoveProblem::Forgotten))
    }
}

pub(super) async fn watermark_problems(
    keeper: &Keeper,
    survey: &Survey,
    shards: &[ShardReport],
) -> Vec<WatermarkProblem> {
    keeper.watermarks.hear(survey);
    // A restored shard is known to be old, but it is still a problem if it refuses the gateways.
    let is_excused = survey.map.restored.is_some();
    let compare = async |shard: &Shard| {
        let known = (keeper.watermarks.reached(shard.id), keeper.watermarks.marks(shard.id));
        let (reached, marks) = if is_excused { (0, Vec::new()) } else { known };
        compare_watermark(shard, reached, keeper.catalog.watermarks().read(shard.id, &marks)).await
    };
    // One that does not serve its keys may be waiting for the very acceptance that this asks for.
    let is_led = |id| shards.iter().any(|report| report.shard == id && report.leader.is_some());
    let compared = with_keys(&survey.map).filter(|shard| is_led(shard.id));
    let mut problems = Vec::from_iter(join_all(compared.map(compare)).await.into_iter().flatten());
    problems.extend((!survey.has_enough_witnesses()).then_some(WatermarkProblem::Unwitnessed));
    let is_held = problems.contains(&WatermarkProblem::Unannounced);
    problems.extend(move_problem(keeper, survey, is_held).await.map(WatermarkProblem::Move));
    problems
}

/// The keeper's own map may be older than the survey, or later than that of a root which has gone back.
async fn move_problem(keeper: &Keeper, survey: &Survey, is_held: bool) -> Option<MoveProblem> {
    let moves = keeper.watermarks.moves();
    if !is_held && moves.epochs.is_empty() {
        return None;
    }
    let map = timeout(ROUND, keeper.catalog.stored_map()).await.ok()?.ok()?;
    if moves.are_forgotten_by(&map) {
        return Some(MoveProblem::Forgotten);
    }
    LastMoves::check(&map, &survey.last_moves()).err().filter(|_| is_held)
}

async fn compare_watermark(
    shard: &Shard,
    reached: u64,
    read: impl Future<Output = Result<Progress, keelhaul_catalog::Error>>,
) -> Option<WatermarkProblem> {
    match timeout(2 * ROUND, read).await {
        Ok(Ok(found)) if is_behind(shard, &found, reached) => {
            Some(WatermarkProblem::Behind(shard.id))
        }
        Ok(Ok(found)) => (shard.id == ShardId(0) && found.is_unannounced)
            .then_some(WatermarkProblem::Unannounced),
        Ok(Err(_)) | Err(_) => Some(WatermarkProblem::Unread(shard.id)),
    }
}

/// Why the move of a key range cannot go on, if that is for an operator to mend.
pub(super) async fn refused_move(keeper: &Keeper, shards: &[ShardReport]) -> Option<String> {
    let destination = keeper.map().range_move.as_ref()?.destination;
    shards.iter().find(|it| it.shard == destination && it.serves)?;
    match timeout(ROUND, keeper.catalog.moves().check_destination()).await {
        Ok(Err(keelhaul_catalog::Error::Invalid(reason))) => Some(reason),
        _ => None,
    }
}

/// A problem, if storage nodes would refuse writes that are made by the map.
pub(super) async fn refused_epochs(keeper: &Keeper, survey: &Survey) -> Option<String> {
    if survey.refused_epochs(&survey.map).is_empty() {
        return None;
    }
    // A group may have begun to move since the survey's map was read.
    let _ = timeout(ROUND, keeper.catalog.refresh_map()).await;
    let count = survey.refused_epochs(&keeper.map()).len();
    (count > 0).then(|| {
        format!("{count} groups take no writes, since their nodes have seen a later cluster map")
    })
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_watermark_that_cannot_be_read_is_a_problem() {
        let shard = &Shard { id: ShardId(1), ..Shard::default() };
        let answered = |answer: Result<u64, _>| {
            let progress = answer.map(|watermark| Progress { watermark, ..Progress::default() });
            compare_watermark(shard, 7, ready(progress))
        };
        assert_eq!(answered(Ok(7)).await, None);
        assert_eq!(answered(Ok(6)).await, Some(WatermarkProblem::Behind(shard.id)));
        let unread = Some(WatermarkProblem::Unread(shard.id));
        assert_eq!(answered(Err(keelhaul_catalog::Error::Conflict)).await, unread);
        assert_eq!(compare_watermark(shard, 7, pending()).await, unread);
    }
}
