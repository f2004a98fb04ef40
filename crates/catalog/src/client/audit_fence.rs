//! Stops a write from naming chunks that were lost where no audit would see it (P1.h).
//!
//! The audit finds a lost chunk by the record that names it. So after disks may have been lost, it raises
//! a fence in each range before it scans. A commit or a checkpoint of an earlier attempt has then either
//! been applied, and is scanned, or is turned back. It is sent again only if the storage nodes show that
//! they still have the chunks which it would be the first to name.

use futures::future::{BoxFuture, try_join_all};
use keelhaul_model::chunk::{Extent, Layout, UploadId};
use keelhaul_model::cluster::ClusterMap;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::router::Router;
use super::terms;
use crate::Result;
use crate::format::commands::Claim;
use crate::format::guard::{AuditFence, Guard};
use crate::format::terms::Terms;
use crate::map::Maps;
use crate::map::routes::Range;
use crate::shard::retry::Retry;
use crate::timers::SILENT_AFTER;

/// Raises the fence of `map` in every range. It takes the place of the `lost_fences` too.
pub(super) async fn raise(
    router: &Router,
    map: &ClusterMap,
    lost_fences: Vec<AuditFence>,
) -> Result<()> {
    let audit_fence = Some(AuditFence { epoch: map.epoch.0, groups: groups_of(map) });
    terms::spread(router, Terms { audit_fence, lost_fences, ..Terms::default() }, None)
        .await
        .map(drop)
}

/// Replaces each fence whose map the root shard has lost. No earlier epoch could take its place.
pub(super) async fn mend(router: &Router, map: &ClusterMap) -> Result<()> {
    let routes = router.maps.routes(&mut router.retry()).await?;
    let read = async |range: &Range| {
        range.shard.get::<Guard>(range.guard_key.clone(), &mut router.retry()).await
    };
    let guards =
        try_join_all(Vec::from_iter(routes.ranges.iter().map(|range| read(range)))).await?;
    let mut lost = Vec::from_iter(guards.into_iter().filter_map(|guard| guard?.audit_fence));
    lost.dedup();
    if lost.iter().all(|fence| fence.epoch <= map.epoch.0) {
        return Ok(());
    }
    // A fence follows its map, so only a map that is read after it can show that this is lost.
    let latest = router.maps.refresh().await?.epoch.max(map.epoch);
    lost.retain(|fence| fence.epoch > latest.0);
    if lost.is_empty() { Ok(()) } else { raise(router, map, lost).await }
}

fn groups_of(map: &ClusterMap) -> u64 {
    map.groups.iter().fold(0, |sum, group| sum.wrapping_add(group.epoch.0))
}

/// The storage nodes, as a write that has met the audit's fence asks them.
pub trait Holders: Sync {
    /// Whether each of `extents` that `is_new` is on a write quorum just now. So must be the new ones
    /// that the new manifests list.
    fn have<'a>(
        &'a self,
        extents: &'a [Extent],
        is_new: &'a (dyn Fn(&Extent) -> bool + Sync),
    ) -> BoxFuture<'a, bool>;
}

/// For a writer that cannot ask. It does not get past the fence.
pub(super) struct Unasked;

impl Holders for Unasked {
    fn have<'a>(
        &'a self,
        _: &'a [Extent],
        _: &'a (dyn Fn(&Extent) -> bool + Sync),
    ) -> BoxFuture<'a, bool> {
        Box::pin(std::future::ready(false))
    }
}

/// What one attempt can claim for its chunks.
#[derive(Debug)]
pub(super) struct Claims {
    first_epoch: u64,
    /// The sequence numbers of its own chunks in the layout of its last checkpoint.
    recorded: Mutex<Box<[u32]>>,
}

impl Claims {
    /// For an attempt that has no chunk yet.
    pub(super) fn new(map: &ClusterMap) -> Self {
        Self { first_epoch: map.epoch.0, recorded: Mutex::default() }
    }

    /// Takes note that a record names all of `layout`.
    pub(super) fn record(&self, upload: Option<UploadId>, layout: &Layout) {
        *self.recorded.lock() = layout.extents.iter().filter_map(|it| own(upload, it)).collect();
    }
}

/// The extent's sequence number, if `upload` wrote it. Any other came from a checkpoint or a part.
fn own(upload: Option<UploadId>, extent: &Extent) -> Option<u32> {
    extent.chunk?.id.filter(|id| id.upload == upload).map(|id| id.sequence)
}

/// The chunks of one commit or checkpoint.
#[derive(Clone, Copy)]
pub(super) struct Naming<'a> {
    pub(super) claims: &'a Claims,
    pub(super) upload: Option<UploadId>,
    pub(super) layout: &'a Layout,
    pub(super) holders: &'a dyn Holders,
}

impl Naming<'_> {
    /// There is none if records name all the chunks already.
    pub(super) fn claim(self, met_fence: u64) -> Option<Claim> {
        let claim = Claim { first_epoch: self.claims.first_epoch, met_fence };
        self.layout.extents.iter().any(|it| self.is_new(it)).then_some(claim)
    }

    /// Whether it may pass the fence that has just turned it back.
    pub(super) async fn is_sound(self, fence: AuditFence, maps: &Maps) -> bool {
        // The word of a node that has left a group must not count, since the audit may let it go.
        let map = maps.known();
        let is_stale = map.epoch.0 < fence.epoch && groups_of(&map) != fence.groups;
        if is_stale && maps.load(&mut Retry::until(Instant::now() + SILENT_AFTER)).await.is_err() {
            return false;
        }
        self.holders.have(&self.layout.extents, &|extent| self.is_new(extent)).await
    }

    fn is_new(self, extent: &Extent) -> bool {
        own(self.upload, extent).is_some_and(|it| !self.claims.recorded.lock().contains(&it))
    }
}
