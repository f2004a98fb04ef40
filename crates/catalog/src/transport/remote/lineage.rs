//! How a gateway shows that a shard has lost a write which it had confirmed.
//!
//! A shard whose members are put on old copies cannot tell by itself. It also goes on counting its
//! terms and entries, so no number shows it for long. Therefore a leader draws a random id for its
//! *reign* before it first writes, and the shard keeps the latest reigns, its [`Lineage`]. The answer
//! to a write has a [`Mark`], which a gateway shows with each later request. If the lineage does not
//! pass through the mark, the leader records that, and refuses gateways until the loss is *pardoned*.
//!
//! A gateway also [deposits](super::Deposits) its marks on storage nodes, where a keeper and
//! [other gateways](super::Inquiry) find them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use keelhaul_model::ShardId;
use keelhaul_model::chunk::ShardMark;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::Deposits;
use super::protocol::Request;
pub use crate::format::lineage::{Lineage, Mark, Tip};
use crate::transport::Fault;

/// Why an [unchecked](Lineage::is_unchecked) shard refuses. Gateways know it by these words.
pub const UNCHECKED: &str = "the shard may have lost writes, and waits until a gateway that reaches \
                             the root shard has checked it against the cluster map";

/// What one process has seen one shard confirm. Clones share it.
#[derive(Clone, Default)]
pub(super) struct Testimony {
    shard: ShardId,
    latest: Arc<Mutex<Option<Mark>>>,
    was_shown: Arc<AtomicBool>,
    pub(super) is_for_map: bool,
    /// The same for all shards.
    era: Arc<Mutex<Option<u64>>>,
    /// So are these.
    pub(super) deposits: Arc<Deposits>,
    /// And this, which changes when a shard says that it is [`UNCHECKED`].
    pub(super) refusals: watch::Sender<()>,
}

impl Testimony {
    /// For another shard.
    pub(super) fn sibling(&self, shard: ShardId) -> Self {
        let Self { era, deposits, refusals, .. } = self.clone();
        Self { shard, era, deposits, refusals, ..Self::default() }
    }

    /// Calls for a check of the shards, if that is what `fault` asks for.
    pub(super) fn heed(testimony: &Option<Self>, fault: &Fault) {
        if let (Some(testimony), Fault::Unavailable(reason)) = (testimony, fault)
            && reason.contains(UNCHECKED)
        {
            testimony.refusals.send_replace(());
        }
    }

    pub(super) fn note_era(&self, era: u64) {
        *self.era.lock() = Some(era);
    }

    pub(super) fn era(&self) -> Option<u64> {
        *self.era.lock()
    }

    /// A clone for [the map's](Request::is_for_map) requests.
    pub(super) fn for_map(&self) -> Self {
        Self { is_for_map: true, ..self.clone() }
    }

    /// No shard lacks the default mark.
    pub(super) fn show(&self, request: &mut Request) {
        self.was_shown.store(true, Ordering::Relaxed);
        (request.mark, request.is_for_map) =
            (Some(self.latest.lock().unwrap_or_default()), self.is_for_map);
    }

    /// Answers may overtake each other.
    pub(super) fn note(&self, mark: Mark) {
        let (mut latest, order) = (self.latest.lock(), |it: Mark| (it.pardons, it.last_write));
        let is_older = |old: Mark| {
            order(old) < order(mark) || old.pardons == mark.pardons && old.date_ms < mark.date_ms
        };
        if latest.is_none_or(|old| old.creation != mark.creation || is_older(old)) {
            *latest = Some(mark);
            let Mark { creation, pardons, reign, last_write, date_ms } = mark;
            let shard = self.shard.0;
            self.deposits.add(ShardMark { shard, creation, pardons, reign, last_write, date_ms });
        }
    }

    /// Whether there is a mark that no request has shown since this was last asked.
    pub(super) fn is_unshown(&self) -> bool {
        !self.was_shown.swap(false, Ordering::Relaxed) && self.latest.lock().is_some()
    }
}
