//! Finds orphans: chunks that nothing in the catalog names, and no garbage note leads to.
//!
//! They come from gateways that died in mid-upload, collections that were cut short, and old disks.
//! A pass goes through the groups in [windows](window) that fit its memory. For each, it marks the
//! chunks that the catalog names, and then lists what the nodes hold. So the catalog is asked about a
//! single chunk only if it is unmarked, which nearly none is.
//!
//! One whose upload is fenced goes at once. Any other may be of a live upload, so it gets a note, and
//! the collector looks again after `abandon_after`. One that is too damaged to name its owner cannot be
//! asked about, so it goes on the strength of the marks alone.
//!
//! Most orphans are young. So a pass of many windows takes turns with passes over only the latest uploads.

mod bloom_filter;
mod marks;
mod window;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, stream};
use keelhaul_model::chunk::Status;
use keelhaul_model::column::Holder;
use keelhaul_model::{GroupId, now_ms};

use self::marks::Marks;
use self::window::Window;
use super::{Job, rest_for};
use crate::survey::{Survey, ids};
use crate::walk::{Detail, Walk};
use crate::{Error, Keeper};

/// To list a group takes three requests, which cost as much as this many chunks. In a small
/// cluster that is too little to wait for.
const CHUNKS_PER_GROUP: u64 = 200;
const FREE_GROUPS: u64 = 256;

/// After a window it rests a second for each so many chunks, so that it takes a small share of the
/// cluster's time. A large cluster has the shards to bear more, and must not keep its orphans for weeks.
const CHUNKS_PER_SECOND_OF_REST: u64 = 2000;
const LONGEST_REST: Duration = Duration::from_secs(3600);

/// Once a window has added so many notes to the catalog, it is swept again when those have gone.
const MAX_NOTES: usize = 250_000;

/// Each holds a page from each of its nodes.
const PARALLEL_GROUPS: usize = 4;

#[derive(Default)]
pub(super) struct Sweep {
    /// What is left of the pass over all chunks, and of that over the young ones. The next is last.
    all: Vec<Window>,
    young: Vec<Window>,
    /// When the latest pass over young chunks began, or before that the first over all.
    young_since_ms: Option<u64>,
    is_turn_of_young: bool,
}

impl Job for Sweep {
    const NAME: &str = "sweep";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let (abandon_after, now_ms) = (keeper.config.abandon_after.0, now_ms());
        let young_since_ms = self.young_since_ms.get_or_insert(now_ms);
        if self.all.is_empty() {
            self.all = window::plan(keeper, 0).await;
        } else if self.is_turn_of_young && self.young.is_empty() {
            let from_ms = young_since_ms.saturating_sub(abandon_after.as_millis() as u64);
            (self.young, *young_since_ms) = (window::plan(keeper, from_ms).await, now_ms);
        }
        let windows = if self.is_turn_of_young { &mut self.young } else { &mut self.all };
        let Some(window) = windows.last() else { return Ok(rest_for(abandon_after)) };
        let (groups, notes) = sweep(keeper, window).await?;
        if notes >= MAX_NOTES {
            return Ok(abandon_after.max(rest_for(abandon_after)));
        }
        let work = window.chunks + groups.saturating_sub(FREE_GROUPS) * CHUNKS_PER_GROUP;
        let rest = Duration::from_secs(work / CHUNKS_PER_SECOND_OF_REST).min(LONGEST_REST);
        windows.pop();
        keeper.metrics.sweep_windows_left.set(self.all.len() as i64);
        self.is_turn_of_young = !(self.is_turn_of_young || self.all.is_empty());
        if !self.all.is_empty() {
            return Ok(rest);
        }
        keeper.metrics.sweeps.inc();
        Ok(rest.max(rest_for(abandon_after)))
    }
}

/// Says how many groups it listed, and how many notes it made.
async fn sweep(keeper: &Keeper, window: &Window) -> Result<(u64, usize), Error> {
    let (marks, notes) = (&Marks::read(keeper, window).await?, &AtomicUsize::new(0));
    // The marks may have taken hours, so the groups' nodes are looked up only now.
    let groups = {
        let digests = Status { digests: true, ..Status::default() };
        let survey = Survey::take(&keeper.storage, keeper.map(), &digests).await;
        let groups = survey.groups_where(|id| window.groups.contains(&id.0)).into_iter();
        Vec::from_iter(groups.filter(|it| !it.is_empty()).map(|it| (it.number, ids(it.holders()))))
    };
    let listed = groups.len() as u64;
    let sweep = async |(group, holders): (GroupId, Vec<Holder>)| {
        if let Err(error) = sweep_group(keeper, group, &holders, marks, notes).await {
            tracing::warn!(%group, %error, "a group was not swept");
        }
    };
    stream::iter(groups).for_each_concurrent(PARALLEL_GROUPS, sweep).await;
    Ok((listed, notes.load(Relaxed)))
}

async fn sweep_group(
    keeper: &Keeper,
    group: GroupId,
    holders: &[Holder],
    marks: &Marks<'_>,
    notes: &AtomicUsize,
) -> Result<(), Error> {
    let mut walk = Walk::new(&keeper.storage, holders, marks.window.from_ms);
    while notes.load(Relaxed) < MAX_NOTES
        && let Some(mut chunks) = walk.next().await?
    {
        marks.retain_suspects(&mut chunks);
        let chunks = walk.revisit(&chunks, Detail::Full).await?;
        if marks.are_complete {
            keeper.reclaimer().delete_nameless(&chunks).await?;
        }
        let unproven = keeper.reclaimer().delete_orphans(group, chunks, |_| false, false).await;
        notes.fetch_add(unproven.len(), Relaxed);
        keeper.reclaimer().note_suspects(&unproven).await?;
        keeper.metrics.suspect_chunks.inc_by(unproven.len() as u64);
    }
    Ok(())
}
