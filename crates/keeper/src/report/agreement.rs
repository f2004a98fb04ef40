//! Whether the nodes hold what the cluster map says that they do.
//!
//! A node can be well by its own account, and yet have been started on the wrong data.

use futures::future::join_all;
use tokio::time::timeout;

use crate::Keeper;
use crate::status::ShardReport;
use crate::survey::Survey;
use crate::timers::ROUND;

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
