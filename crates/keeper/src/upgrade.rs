//! Finishes an upgrade, in two changes of the map (P1.i).
//!
//! The first raises the floor, when an operator asks. A node may be put back on the older program between
//! the look at it and that change, so the level rises only once every node has said that it has the new
//! floor. From then on its folder, or the first map that it reads, would refuse the older program.

use keelhaul_model::chunk::Levels;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::level;

use crate::status::Report;
use crate::{Error, Keeper, report};

/// Fails unless the floor may rise to `level`, or has.
pub(crate) async fn check_all_serve(keeper: &Keeper, level: u32) -> Result<(), Error> {
    keeper.catalog.refresh_map().await?;
    if keeper.map().levels.unwrap_or_default().floor >= level {
        return Ok(());
    }
    let Report { upgrade, level: present, .. } = report::glance(keeper).await;
    let why = if present >= level {
        return Ok(());
    } else if upgrade.next_level != Some(level) {
        format!("the cluster is at level {present}, and no node offers level {level} next")
    } else if !upgrade.obstacles.is_empty() {
        upgrade.obstacles.join("; ")
    } else if level > level::newest() {
        format!("{} runs an older release", keeper.node.name())
    } else {
        return Ok(());
    };
    Err(Error::Upgrade(why))
}

pub(crate) fn raise_floor(map: &mut ClusterMap, floor: u32) {
    let levels = map.levels.get_or_insert_default();
    levels.floor = levels.floor.max(floor);
}

/// Puts the floor's level in force, if it is not and can be. Says whether it now is.
pub(crate) async fn advance(keeper: &Keeper) -> Result<bool, Error> {
    let Levels { level, floor } = keeper.map().levels.unwrap_or_default();
    // A map from before there were levels, or one whose levels are skipped, was left by a full stop.
    let mut next = *level::served().start();
    if floor > level.max(next) {
        let Report { upgrade, .. } = report::glance(keeper).await;
        if !upgrade.is_finishing
            || upgrade.next_level != Some(floor)
            || !upgrade.obstacles.is_empty()
        {
            return Ok(false);
        }
        next = floor;
    }
    if level < next {
        let raise = |map: &mut ClusterMap| {
            map.raise_level(next);
            Ok(())
        };
        keeper.edit_map(raise).await?;
        tracing::info!(level = next, "the cluster is at a new level");
    }
    Ok(true)
}
