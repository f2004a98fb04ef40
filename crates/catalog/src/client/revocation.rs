//! Stops a revoked token's commands that are on their way to a shard, however long they take (O-55).
//!
//! Before each attempt, a gateway checks the token against its map, and names that map's latest revocation
//! in the command. A revocation is confirmed only once every range turns back the commands that name an
//! earlier one. A gateway that is turned back reads the map, and checks again.

use std::sync::atomic::Ordering::SeqCst;

use futures::future::join_all;
use keelhaul_model::ShardId;
use keelhaul_model::cluster::{ClusterMap, KeyRange};
use tokio::time::Instant;

use super::router::{Destination, Router};
use super::terms;
use crate::format::terms::Terms;
use crate::map::Maps;
use crate::shard::retry::Retry;
use crate::transport::Query;
use crate::{Error, Result};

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
pub(super) async fn fence(router: &Router, deadline: Instant) -> Result<()> {
    router.maps.load(&mut Retry::until(deadline)).await?;
    let terms = Terms { revoked_in: router.maps.known().policy.revoked_in, ..Terms::default() };
    terms::spread(router, terms, Some(deadline)).await.map(drop)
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
