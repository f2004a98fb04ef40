//! Gives the room between a heap file's live blocks back to the file system.

use std::io;
use std::ops::Range;

use super::appender::MAX_JOINED_RUNS;
use super::run::RUN_BYTES;
use crate::disk::{File, Reach};

/// No write to the heap is longer, so no extent reaches further from a hole.
const EXTENT_BYTES: u64 = (MAX_JOINED_RUNS * RUN_BYTES) as u64;

/// `holes` must be in order, and all that comes before the last must have been written.
pub(super) fn punch(file: &dyn File, holes: &[Range<u64>]) -> io::Result<()> {
    let (mut start, mut is_last_taken) = (0, false);
    for hole in holes {
        let is_taken = file.punch(hole.clone())?;
        let reach = |is_taken: bool| EXTENT_BYTES * u64::from(is_taken);
        let head = start..hole.start.min(start + reach(is_last_taken));
        let tail = hole.start.saturating_sub(reach(is_taken)).max(head.end)..hole.start;
        for neighbours in [head, tail].into_iter().filter(|it| !it.is_empty()) {
            // The old extent then stays, and so do the blocks.
            if let Err(error) = rewrite(file, neighbours) {
                tracing::debug!(%error, "cannot free the extent around a hole");
            }
        }
        (start, is_last_taken) = (hole.end, is_taken);
    }
    Ok(())
}

/// The bytes do not change, so no reader and no crash can tell how far this has come.
fn rewrite(file: &dyn File, Range { start, end }: Range<u64>) -> io::Result<()> {
    file.write_slice(&file.read_vec(start, (end - start) as usize, Reach::Device)?, start)
}
