//! Stops a revoked token's commands that are on their way to a shard, however long they take (O-55).
//!
//! Before each attempt, a gateway checks the token against its map, and names that map's latest revocation
//! in the command. A revocation is confirmed only once every range turns back the commands that name an
//! earlier one. A gateway that is turned back reads the map, and checks again.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;

use futures::future::join_all;
use futures::{StreamExt, stream};
use keelhaul_model::ShardId;
use keelhaul_model::cluster::{ClusterMap, KeyRange};
use tokio::time::Instant;

use super::router::{Destination, Router};
use crate::format::commands::Action;
use crate::format::replies::Reply;
use crate::map::Maps;
use crate::shard::retry::Retry;
use crate::transport::{Proof, Query};
use crate::{Error, Result};

/// More confirms a revocation sooner, and loads more shards at once.
const PARALLEL_RANGES: usize = 64;

/// The token for which a [`Catalog`](crate::Catalog) makes its changes.
pub trait Author: Send + Sync {
    /// Whether `map` revokes it.
    fn is_revoked_in(&self, map: &ClusterMap) -> bool;
}

/// The revocation that a command of `author` may name, unless that is revoked.
pub(super) fn check(maps: &Maps, author: &dyn Author) -> Result<u64> {
    // In this order, so that the map is no older than the one that was read for the fence.
    let met = maps.met_revocation.load(SeqCst);
    let map = maps.known();
    (!author.is_revoked_in(&map)).then_some(met.max(map.policy.revoked_in)).ok_or(Error::Revoked)
}

/// Catches up with a range's `fence`. The map stays behind that if the root shard has lost writes.
pub(super) async fn meet(maps: &Maps, fence: u64, retry: &mut Retry) -> Result<()> {
    maps.load(retry).await?;
    maps.met_revocation.fetch_max(fence, SeqCst);
    Ok(())
}

/// Has every range turn back the commands from before the map's latest revocation.
pub(super) async fn fence(maps: &Maps, deadline: Instant) -> Result<()> {
    let retry = &mut Retry::until(deadline);
    loop {
        maps.load(retry).await?;
        let map = maps.known();
        let action = &Action::FenceRevoked(map.policy.revoked_in);
        let mut ranges = vec![(ShardId(0), maps.root.clone())];
        ranges.extend(map.ranges.iter().map(|it| it.shard).zip(maps.plan(&map)?.ranges));
        // One that is moving is asked again. One that moves later takes its fence along.
        let commands = stream::iter(ranges).map(|(id, range)| async move {
            let (shard, command) = (range.shard.with(Proof::None), range.command(action.clone()));
            let reply = shard.execute(&command, &mut Retry::until(deadline)).await;
            (reply != Ok(Reply::DONE)).then(|| format!("shard-{}", id.0))
        });
        let silent: BTreeSet<_> = commands.buffer_unordered(PARALLEL_RANGES).collect().await;
        let silent = Vec::from_iter(silent.into_iter().flatten());
        if silent.is_empty() {
            return Ok(());
        }
        retry.pause(format!("no answer from {}", silent.join(", "))).await?;
    }
}

/// Every range is asked, since a revocation that has failed may have reached only some.
pub(super) async fn is_any_after(
    router: &Router,
    revoked_in: u64,
    deadline: Instant,
) -> Option<bool> {
    let (met, map) = (router.maps.met_revocation.load(SeqCst), router.maps.known());
    let ask = async |range: &KeyRange| {
        let (place, retry) = (Destination::At(&range.start), &mut Retry::until(deadline));
        let (_, guard, _) = router.read(place, retry, |_| Query::keys([])).await.ok()?;
        Some(guard.revoked_in > revoked_in.max(met))
    };
    let asking = Vec::from_iter(map.ranges.iter().filter(|it| it.shard != ShardId(0)).map(ask));
    join_all(asking).await.into_iter().flatten().max()
}
