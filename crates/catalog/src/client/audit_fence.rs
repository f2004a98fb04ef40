//! Stops a write from naming chunks that were lost before an audit which did not wait for it (P1.h).
//!
//! After disks may have been lost, the audit asks the roster's gateways for the commits and checkpoints
//! that they have under way, and waits for those. It cannot wait for a gateway that the roster does not
//! list, or for an attempt that makes no checkpoints. So it raises a fence in each range before it scans.
//! Such a write has then either been applied, and is scanned, or is refused.
//!
//! Nor can it wait for a command that is still on its way when its gateway dies or gives up. So the fence
//! turns back each earlier attempt once, and only a gateway that still waits for the answer can go on.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_model::cluster::ClusterMap;
use parking_lot::Mutex;

use super::router::Router;
use crate::Result;
use crate::format::commands::{Action, Claim, SetAuditFence};
use crate::format::guard::{AuditFence, Guard};
use crate::map::Maps;
use crate::map::routes::Range;
use crate::transport::Proof;

/// More lets an audit begin sooner, and loads more shards at once.
const PARALLEL_RANGES: usize = 16;

/// It fails if a range has moved meanwhile. One that moves later takes its fence along.
pub(super) async fn raise(router: &Router, map: &ClusterMap) -> Result<()> {
    let ranges = router.maps.routes(&mut router.retry()).await?.ranges.clone();
    let commands =
        stream::iter(ranges).map(|range| async move { set(router, &range, map, None).await });
    commands.buffer_unordered(PARALLEL_RANGES).try_collect().await
}

/// Replaces each fence whose map the root shard has lost. It might refuse every write for ever.
pub(super) async fn mend(router: &Router, map: &ClusterMap) -> Result<()> {
    let ranges = router.maps.routes(&mut router.retry()).await?.ranges.clone();
    let checks = stream::iter(ranges).map(|range| async move {
        let guard = range.shard.get::<Guard>(range.guard_key.clone(), &mut router.retry()).await?;
        let later = guard.and_then(|it| it.audit_fence).filter(|it| it.epoch > map.epoch.0);
        // A fence follows its map, so only a map that is read after it can show that this is lost.
        match later {
            Some(fence) if fence.epoch > router.maps.refresh().await?.epoch.0 => {
                set(router, &range, map, Some(fence)).await
            }
            _ => Ok(()),
        }
    });
    checks.buffer_unordered(PARALLEL_RANGES).try_collect().await
}

async fn set(
    router: &Router,
    range: &Range,
    map: &ClusterMap,
    lost: Option<AuditFence>,
) -> Result<()> {
    let fence = AuditFence { epoch: map.epoch.0, roster_revision: map.roster_revision };
    let set = Action::SetAuditFence(SetAuditFence { fence, lost });
    // The audit is needed most while storage nodes are down.
    router.execute_in(&range.with(Proof::None), set).await?.is_done().map(drop)
}

/// What one attempt can claim for its chunks.
#[derive(Debug)]
pub(super) struct Claims {
    first_epoch: u64,
    was_listed: bool,
    /// The claim for chunks that the catalog has been sent, and is not known to have recorded. A later
    /// roster does not improve it, since the gateway may have been left out of one in between.
    pending: Mutex<Option<Box<Claim>>>,
    met_fence: AtomicU64,
}

impl Claims {
    /// For an attempt that has no chunk yet.
    pub(super) fn new(maps: &Maps) -> Self {
        let map = maps.known();
        let was_listed = maps.gateway.get().is_some_and(|name| is_listed(name, &map));
        let (pending, met_fence) = Default::default();
        Self { first_epoch: map.epoch.0, was_listed, pending, met_fence }
    }

    /// For a checkpoint or a commit that is about to be sent.
    pub(super) fn next(&self, maps: &Maps) -> Option<Claim> {
        let (name, map) = (maps.gateway.get()?, maps.known());
        let awaited_under =
            (self.was_listed && is_listed(name, &map)).then_some(map.roster_revision);
        let claim = Claim { first_epoch: self.first_epoch, awaited_under, met_fence: None };
        let met_fence = Some(self.met_fence.load(Relaxed));
        Some(Claim { met_fence, ..**self.pending.lock().get_or_insert_with(|| Box::new(claim)) })
    }

    /// Takes note that the fence of this `epoch` has turned a step back.
    pub(super) fn meet_fence(&self, epoch: u64) {
        self.met_fence.store(epoch, Relaxed);
    }

    /// Takes note of the answer to a checkpoint. If it was not recorded, nothing names its chunks until
    /// the client ends the upload, and no audit waits for a client.
    pub(super) fn settle(&self, is_recorded: bool) {
        let unawaited = Claim { first_epoch: self.first_epoch, ..Claim::default() };
        *self.pending.lock() = (!is_recorded).then(|| Box::new(unawaited));
    }
}

/// Whether an audit under `map` asks the gateway. Of several with one name, none can tell that it does.
fn is_listed(name: &str, map: &ClusterMap) -> bool {
    map.gateways.iter().any(|it| it.name == name)
        && map.former_gateways.iter().all(|it| it.name != name)
}
