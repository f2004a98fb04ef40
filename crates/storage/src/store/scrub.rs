//! Reading everything back from the device, to find damage while there are other copies.

use std::collections::VecDeque;
use std::io;

use keelhaul_model::{BLOCK_SIZE, ColumnId};

use super::chunk::{ChunkKey, block_count};
use super::read::mismatch;
use super::sealed::Sealed;
use super::{Core, Error, Store, segment};
use crate::disk::{File, Reach};

/// How many blocks are read at once, which is all that a client's read can find ahead of it.
const READ_BLOCKS: usize = 16;

/// About how much one step checks.
const STEP_BLOCKS: u32 = 64;

/// One pass over the chunks.
pub(crate) struct Scrub {
    /// Each with its last chunk when the pass began. Later ones are left to the next pass, since
    /// they may come faster than they can be checked.
    columns: VecDeque<(ColumnId, ChunkKey)>,
    /// The last chunk that is done with, in the first of `columns`.
    after: Option<ChunkKey>,
    /// How far the pass has got in the chunk that follows it.
    progress: Option<(ChunkKey, u32)>,
}

impl Store {
    pub(crate) fn begin_scrub(&self) -> Scrub {
        let index = self.core.index.read();
        let with_end = |column| Some((column, index.last_key(column)?));
        let mut columns = VecDeque::from_iter(index.columns().into_iter().filter_map(with_end));
        // A node that restarts often still gets round to them all.
        columns.rotate_left(rand::random_range(0..=columns.len()));
        Scrub { columns, after: None, progress: None }
    }

    /// Checks a little more. Unless the pass is over, returns it and the bytes that the step
    /// cost, counting a short block as a whole one.
    pub(crate) async fn scrub(&self, mut pass: Scrub) -> Result<Option<(Scrub, u64)>, Error> {
        self.blocking(move |core| {
            let mut buffers = vec![Box::new([0; BLOCK_SIZE]); READ_BLOCKS];
            let mut blocks = 0;
            while blocks < STEP_BLOCKS {
                let Some(checked) = pass.advance(core, &mut buffers)? else {
                    core.metrics.scrub_passes.inc();
                    core.note_all_checked();
                    return Ok(None);
                };
                blocks += checked;
            }
            Ok(Some((pass, u64::from(blocks) * BLOCK_SIZE as u64)))
        })
        .await
    }
}

impl Scrub {
    /// Returns how many blocks it checked, or `None` at the end.
    fn advance(
        &mut self,
        core: &Core,
        buffers: &mut [Box<[u8; BLOCK_SIZE]>],
    ) -> io::Result<Option<u32>> {
        let Some(&(column, last)) = self.columns.front() else { return Ok(None) };
        let next = core.index.read().page(column, self.after, 1).pop();
        let Some(next) = next.filter(|next| next.key <= last) else {
            self.columns.pop_front();
            self.after = None;
            return Ok(Some(0));
        };
        let (key, size) = (next.key, next.stored_size());
        let first = self.progress.take().filter(|&(of, _)| of == key).map_or(0, |(_, next)| next);
        let checked = core.with_chunk(column, key, |sealed| {
            let filled = core.read(sealed, first, buffers, Reach::PastCache)?;
            let segment = core.files.reader(sealed.file(), Reach::Device)?;
            if first == 0 && !core.is_listed(&*segment, sealed)? {
                return Err(mismatch());
            }
            core.metrics
                .scrubbed_bytes
                .inc_by(filled.iter().map(|block| block.length as u64).sum());
            Ok(filled.len() as u32)
        })?;
        match checked {
            Ok(count) if first + count < block_count(size) => {
                self.progress = Some((key, first + count))
            }
            _ => self.after = Some(key),
        }
        Ok(Some(checked.unwrap_or(0).max(1)))
    }
}

impl Core {
    fn is_listed(&self, file: &dyn File, sealed: &Sealed) -> io::Result<bool> {
        if segment::is_listed(file, self.disk_id, sealed)? {
            return Ok(true);
        }
        // A deletion marks the entry before it changes the index. Once that is over, the caller
        // can tell it from damage.
        drop(self.alone());
        Ok(false)
    }
}
