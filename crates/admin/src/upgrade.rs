//! `keelhaul admin upgrade finish`

use anyhow::ensure;
use keelhaul_client::Client;
use keelhaul_keeper::status::Report;
use keelhaul_model::cluster::policy_change::Change;

use crate::change::{await_nothing, report};

/// Takes the cluster to the next level, if any node offers one. Gives the level that it is then at.
pub async fn finish(client: &Client) -> anyhow::Result<u32> {
    let before = report(client).await?;
    // A gateway's own report, and that of a release without levels, have none.
    ensure!(before.level > 0, "the cluster's level is not known: {}", before.problems.join("; "));
    let Some(next) = before.upgrade.next_level else {
        let silent = before.nodes.iter().filter(|it| !it.up && !it.role.is_client());
        let silent = silent.filter(|it| !before.rebuilt_nodes.contains(&it.name));
        let silent = Vec::from_iter(silent.map(|it| &*it.name)).join(", ");
        ensure!(silent.is_empty(), "nothing is known of the release of {silent}");
        return Ok(before.level);
    };
    client.admin_policy(Some(Change::FinishUpgrade(next))).await?;
    let remaining = |it: &Report| match &it.upgrade.obstacles[..] {
        _ if it.level >= next => Vec::new(),
        [] => vec!["the leading keeper has yet to raise the level".to_owned()],
        obstacles => obstacles.to_vec(),
    };
    Ok(await_nothing(client, remaining).await?.level)
}
