//! The chunks of one window that the catalog names.

use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_catalog::{Cursor, Referrer};
use keelhaul_model::chunk::Chunk;
use keelhaul_model::now_ms;
use parking_lot::Mutex;
use rand::seq::SliceRandom;

use super::bloom_filter::BloomFilter;
use super::window::{CHUNKS_PER_UPLOAD, Window};
use crate::walk::{ChunkKey, Copies};
use crate::{Error, Keeper};

/// It reads as many ranges at once as there are shards, up to this many. Each holds a page.
const PARALLEL_RANGES: usize = 16;

/// Room for so many costs nothing, and a small cluster's filter then makes no mistakes.
const FEWEST_MARKS: u64 = 4096;

pub(super) struct Marks<'a> {
    pub(super) window: &'a Window,
    began_ms: u64,
    chunks: BloomFilter,
    /// These have checkpoints, so their later chunks may yet be named.
    uploads: BloomFilter,
    /// Every manifest could be read.
    pub(super) are_complete: bool,
}

impl<'a> Marks<'a> {
    /// Scans in the order in which a chunk can move, so that one which moves meanwhile is still seen.
    pub(super) async fn read(keeper: &Keeper, window: &'a Window) -> Result<Self, Error> {
        let wanted = window.chunks.max(FEWEST_MARKS);
        let [chunks, uploads] =
            [1, CHUNKS_PER_UPLOAD].map(|each| BloomFilter::new(wanted.min(window.room / each)));
        let marks =
            Mutex::new(Self { window, began_ms: now_ms(), chunks, uploads, are_complete: true });
        let parallel = keeper.map().shards.len().clamp(1, PARALLEL_RANGES);
        let mut ranges = keeper.catalog.scanner().cursors().await?;
        ranges.shuffle(&mut rand::rng());
        for referrer in Referrer::ALL {
            let scans = stream::iter(ranges.clone())
                .map(|range| Self::scan(&marks, keeper, referrer, range));
            scans.buffer_unordered(parallel).try_collect::<()>().await?;
        }
        Ok(marks.into_inner())
    }

    async fn scan(
        marks: &Mutex<Self>,
        keeper: &Keeper,
        referrer: Referrer,
        range: Cursor,
    ) -> Result<(), Error> {
        let mut next = Some(range);
        while let Some(cursor) = next {
            let page = keeper.catalog.scanner().references(referrer, &cursor).await?;
            for reference in &page.items {
                let (layout, chunks) =
                    (&reference.layout, keeper.storage.chunks(&reference.layout).await);
                let mut marks = marks.lock();
                // What an unreadable manifest hides goes unmarked, but the same failure fails its proof.
                marks.are_complete &= chunks.is_ok();
                let outermost =
                    |_| layout.extents.iter().filter_map(|extent| extent.chunk).collect();
                chunks
                    .unwrap_or_else(outermost)
                    .iter()
                    .for_each(|chunk| marks.add(referrer, chunk));
            }
            next = page.next;
        }
        Ok(())
    }

    fn add(&mut self, referrer: Referrer, chunk: &Chunk) {
        let key = ChunkKey::of(chunk);
        if referrer == Referrer::Checkpoint {
            self.uploads.insert((key.started_ms, key.random));
        } else if self.window.groups.contains(&chunk.group.0) && self.window.has(key, self.began_ms)
        {
            self.chunks.insert(key);
        }
    }

    /// Keeps those `chunks` of one of the window's groups that are in the window, and unmarked.
    pub(super) fn retain_suspects(&self, chunks: &mut Vec<Copies>) {
        let now_ms = now_ms().max(self.began_ms);
        chunks.retain(|&Copies { key, .. }| {
            self.window.has(key, now_ms)
                && !self.chunks.may_contain(key)
                && !self.uploads.may_contain((key.started_ms, key.random))
        });
    }
}
