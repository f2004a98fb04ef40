//! Sizes the buffers in which chunks wait for the disk, and sets them aside from the node's memory
//! budget (P5.l).

use std::io;

use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::limits::MAX_TRANSFER_BLOCKS;
use keelhaul_mux::{Budget, Charge};

use super::run::RUN_BYTES;

/// They get an eighth of the budget, within these bounds.
const LEAST_BYTES: u64 = 8 << 20;
const MOST_BYTES: u64 = 56 << 20;

/// Each buffer takes one more request while it has any room, and the heap's has part-filled runs.
const SLACK_BYTES: u64 = 4 << 20;

/// The run that is filling is not written, so those who have blocks in it keep their permits. With
/// no more room than they can hold, the appends that would fill it would wait for ever.
const FEWEST_BLOCKS: u32 = (RUN_BYTES / BLOCK_SIZE) as u32 + MAX_TRANSFER_BLOCKS;

pub(super) struct WriteBuffers {
    /// For small chunks that arrive whole, and wait in memory for their sync. Beyond it they go through
    /// the heap, so more saves those a second write when very many come at once.
    pub(super) staging_bytes: u32,
    /// For small chunks that are copied out of the heap at their seal. Beyond it such seals wait, so more
    /// lets more of them share a sync.
    pub(super) gathering_bytes: u32,
    /// How many blocks may be waiting for the heap. Beyond that, appends wait and credit is withheld.
    pub(super) bulk_blocks: u32,
    /// The same for small objects that come in several appends, so that they never wait behind bulk.
    pub(super) small_blocks: u32,
    pub(super) charged_bytes: u64,
    _charge: Charge,
}

impl WriteBuffers {
    pub(super) fn set_aside(budget: &Budget) -> io::Result<Self> {
        let limit = budget.usage().limit;
        let total = (limit / 8).clamp(LEAST_BYTES, MOST_BYTES);
        // Only tests have budgets of under 32 MiB, which have no room for the least that works.
        let charged_bytes = total.min(limit / 4);
        let _charge = budget.set_aside(charged_bytes).ok_or(io::ErrorKind::OutOfMemory)?;

        let usable = total - SLACK_BYTES;
        let blocks =
            |most: u64| FEWEST_BLOCKS.max((most * usable / (MOST_BYTES - SLACK_BYTES)) as u32);
        let (bulk_blocks, small_blocks) = (blocks(512), blocks(256));
        let for_small_chunks = usable as u32 - (bulk_blocks + small_blocks) * BLOCK_SIZE as u32;
        let gathering_bytes = (for_small_chunks / 5).max(512 << 10);
        let staging_bytes = for_small_chunks - gathering_bytes;
        Ok(Self {
            staging_bytes,
            gathering_bytes,
            bulk_blocks,
            small_blocks,
            charged_bytes,
            _charge,
        })
    }
}
