//! Finds orphans: chunks that nothing in the catalog names, and no garbage note leads to.
//!
//! They come from gateways that died in mid-upload, collections that were cut short, and old disks.
//! A pass marks every chunk that the catalog names, and then lists what the nodes hold. So the
//! catalog is asked about a single chunk only if it is unmarked, which nearly none is.
//!
//! One whose upload is fenced goes at once. Any other may be of a live upload, so it gets a note, and
//! the collector looks again after `abandon_after`. One that is too damaged to name its owner cannot be
//! asked about, so it goes on the strength of the marks alone.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::Referrer;
use keelhaul_model::chunk::{Layout, Status};
use keelhaul_model::now_ms;

use super::bloom_filter::BloomFilter;
use super::{Job, Scan, rest_after_scan, rest_for};
use crate::survey::{GroupSurvey, Survey, ids};
use crate::walk::{ChunkKey, Copies, Detail, Walk};
use crate::{Error, Keeper};

/// To list a group takes three requests, which cost as much as this many chunks. In a small
/// cluster that is too little to wait for.
const CHUNKS_PER_GROUP: u64 = 200;
const FREE_GROUPS: u64 = 256;

/// The most notes that one pass adds to the catalog. Other suspects wait for the next.
const MAX_NOTES: usize = 250_000;

pub(super) struct Sweep;

#[derive(Hash)]
enum Mark {
    Chunk(ChunkKey),
    /// It has a checkpoint, so its later chunks may yet be named.
    Upload((u64, u64)),
}

/// The chunks that the catalog names.
struct Marks {
    filter: BloomFilter,
    /// Every manifest could be read.
    are_complete: bool,
}

impl Marks {
    async fn add(&mut self, keeper: &Keeper, layout: &Layout, mark: impl Fn(ChunkKey) -> Mark) {
        // What an unreadable manifest hides goes unmarked, but the same failure fails its proof.
        let chunks = keeper.storage.chunks(layout).await.unwrap_or_else(|_| {
            self.are_complete = false;
            layout.extents.iter().filter_map(|extent| extent.chunk).collect()
        });
        chunks.iter().for_each(|chunk| self.filter.insert(mark(ChunkKey::of(chunk))));
    }
}

impl Job for Sweep {
    const NAME: &str = "sweep";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let digests = Status { digests: true, ..Status::default() };
        let group_surveys =
            Survey::take(&keeper.storage, keeper.map(), &digests).await.group_surveys();
        let chunks = group_surveys.iter().map(GroupSurvey::chunks).sum();

        // A busy cluster has many chunks that are unmarked just because they are new. If a clock
        // is wrong, that hides an orphan for a while or makes a needless suspect, and no more.
        let new_from_ms = now_ms().saturating_sub(1000);
        let Marks { filter: marks, are_complete } = mark(keeper, chunks).await?;
        let is_suspect = |Copies { key, .. }: &Copies| {
            !(new_from_ms..=now_ms()).contains(&key.started_ms)
                && !marks.may_contain(Mark::Chunk(*key))
                && !marks.may_contain(Mark::Upload(upload_of(*key)))
        };
        let mut room = MAX_NOTES;
        for group_survey in group_surveys.iter().filter(|group_survey| !group_survey.is_empty()) {
            let swept = sweep_group(keeper, group_survey, is_suspect, are_complete, &mut room);
            if let Err(error) = swept.await {
                tracing::warn!(group = %group_survey.number, %error, "a group was not swept");
            }
        }
        let groups =
            group_surveys.iter().filter(|group_survey| !group_survey.is_empty()).count() as u64;
        let work = chunks + groups.saturating_sub(FREE_GROUPS) * CHUNKS_PER_GROUP;
        Ok(rest_for(keeper.config.abandon_after.0).max(rest_after_scan(work)))
    }
}

/// `room` is how many more notes may be made.
async fn sweep_group(
    keeper: &Keeper,
    group_survey: &GroupSurvey,
    is_suspect: impl Fn(&Copies) -> bool,
    marks_are_complete: bool,
    room: &mut usize,
) -> Result<(), Error> {
    let holders = ids(group_survey.holders());
    let mut walk = Walk::new(&keeper.storage, &holders, 0);
    while let Some(mut chunks) = walk.next().await? {
        chunks.retain(&is_suspect);
        let chunks = walk.revisit(&chunks, Detail::Full).await?;
        if marks_are_complete {
            keeper.reclaimer().delete_nameless(&chunks).await?;
        }
        let mut unproven =
            keeper.reclaimer().delete_orphans(group_survey.number, chunks, |_| false).await;
        unproven.truncate(*room);
        *room -= unproven.len();
        keeper.reclaimer().note_suspects(&unproven).await?;
    }
    Ok(())
}

/// Scans in the order in which a chunk can move, so that one which moves meanwhile is still seen.
async fn mark(keeper: &Keeper, chunks: u64) -> Result<Marks, Error> {
    let catalog = &keeper.catalog;
    let filter = BloomFilter::new(chunks, keeper.node.budget().usage().limit / 2);
    let mut marks = Marks { filter, are_complete: true };
    for referrer in Referrer::ALL {
        let mark = |key| match referrer {
            Referrer::Checkpoint => Mark::Upload(upload_of(key)),
            _ => Mark::Chunk(key),
        };
        let mut scan = Scan::start();
        while let Some(page) =
            scan.next(|at| async move { catalog.scanner().references(referrer, &at).await }).await?
        {
            for reference in page {
                marks.add(keeper, &reference.layout, mark).await;
            }
        }
    }
    Ok(marks)
}

fn upload_of(key: ChunkKey) -> (u64, u64) {
    (key.started_ms, key.random)
}
