//! Reading sealed chunks. Every block is verified, so a read either returns the truth or finds
//! damage.

use std::io::{self, IoSliceMut};
use std::sync::Arc;

use keelhaul_model::defect::Defect;
use keelhaul_model::{BLOCK_SIZE, ColumnId, Priority};
use keelhaul_queue::RequestContext;

use super::chunk::{self, ChunkKey, block_count, block_length};
use super::heap;
use super::record::{self, Head, Row};
use super::salvage::is_damage;
use super::sealed::Sealed;
use super::{Core, Error, Store};
use crate::disk::Reach;

/// Skipping less than this much of a record is not worth a second system call.
const WORTH_SKIPPING_BYTES: usize = 2048;

/// A shorter read is a slow download's, which will be back for the rest of its cell.
const DIRECT_BLOCKS: u32 = 8;

/// How far a spinning disk reads on into the page cache, so that a slow download costs one seek for each
/// cell and not one for every few blocks.
const AHEAD_BLOCKS: u32 = 32;

/// How far it reads on among the records for repair, which goes through a column in the order of its
/// writing. With 125 columns, that covers about the next dozen chunks.
const AHEAD_RECORD_BYTES: u64 = 512 << 10;

/// Memory for one block.
pub(crate) trait Buffer: Send + 'static {
    fn bytes(&mut self) -> &mut [u8; BLOCK_SIZE];
}

impl Buffer for Box<[u8; BLOCK_SIZE]> {
    fn bytes(&mut self) -> &mut [u8; BLOCK_SIZE] {
        self
    }
}

/// What a read put in one buffer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Filled {
    pub(crate) length: usize,
    pub(crate) checksum: u32,
}

impl Store {
    pub(crate) fn size_of(&self, column: ColumnId, key: ChunkKey) -> Result<u32, Error> {
        Ok(self.core.index.read().get(column, key).ok_or(Error::Missing)?.stored_size())
    }

    /// Reads a block into each buffer. The good blocks of a damaged chunk can still be read, as
    /// its other copies may be damaged elsewhere.
    pub(crate) async fn read<B: Buffer>(
        &self,
        column: ColumnId,
        key: ChunkKey,
        first_block: u32,
        buffers: Vec<B>,
        context: &RequestContext,
    ) -> Result<impl Iterator<Item = (B, Filled)> + use<B>, Error> {
        let core = Arc::clone(&self.core);
        // What it reads ahead counts too, or so many would queue at a spinning disk that writes starved.
        let count = (buffers.len() as u32).max(AHEAD_BLOCKS * u32::from(core.is_spinning()));
        let read = move |buffers: &mut Vec<B>, reach| {
            core.with_chunk(column, key, |sealed| core.read(sealed, first_block, buffers, reach))
        };
        let may_be_direct =
            context.priority == Priority::Bulk && count >= DIRECT_BLOCKS && !self.is_spinning();
        let (buffers, filled) =
            if may_be_direct && self.readers.is_cold(key, first_block + count / 2) {
                let read = move |buffers: &mut Vec<B>| read(buffers, Reach::Direct);
                self.readers.on_thread(context, count, buffers, read).await?
            } else {
                self.readers.run(context, count, buffers, read).await?
            };
        Ok(buffers.into_iter().zip(filled?))
    }
}

impl Core {
    /// Runs `read` on a chunk's record, and marks the chunk if that finds damage. The outer error
    /// is for failures that say nothing about the chunk.
    ///
    /// Reads take no lock, so one can fail because the chunk was moved or removed under it. The
    /// index then shows that, and it is tried again.
    pub(super) fn with_chunk<T>(
        &self,
        column: ColumnId,
        key: ChunkKey,
        mut read: impl FnMut(&Sealed) -> io::Result<T>,
    ) -> io::Result<Result<T, Error>> {
        loop {
            let Some(sealed) = self.index.read().get(column, key) else {
                return Ok(Err(Error::Missing));
            };
            match read(&sealed) {
                Err(error) if is_lost(&error) => {
                    if self.index.write().mark_damaged(column, &sealed) {
                        tracing::warn!(chunk = ?key, %column, %error, "a chunk is damaged");
                        self.metrics.damage_found.inc();
                        self.relapses.lock().note_damaged((column, key));
                        self.damage_found.notify_one();
                        return Ok(Err(Error::Damaged));
                    }
                }
                outcome => return outcome.map(Ok),
            }
        }
    }

    pub(super) fn read(
        &self,
        sealed: &Sealed,
        first_block: u32,
        buffers: &mut [impl Buffer],
        reach: Reach,
    ) -> io::Result<Vec<Filled>> {
        let size = sealed.stored_size();
        let end = first_block.saturating_add(buffers.len() as u32).min(block_count(size));
        let numbers = first_block.min(end)..end;
        let length = |number| block_length(size, number);
        // A record is read again for each of its chunk's cells.
        let (heap_reach, reach) =
            (reach, if reach == Reach::Direct { Reach::Device } else { reach });
        let file = self.files.reader(sealed.file(), reach)?;
        let offset = u64::from(sealed.offset);

        if reach == Reach::Once {
            self.load_records_from(sealed);
        }

        // The head, and the table up to the rows that are needed. A gap may be left unread.
        let ahead = if reach == Reach::Device && self.is_spinning() { AHEAD_BLOCKS } else { 0 };
        let span = record::rows_span(sealed, numbers.start..block_count(size).min(end + ahead));
        let head_length = usize::from(sealed.head_length);
        let mut front =
            vec![0; if sealed.is_small() { record::data_start(sealed) } else { span.end }];
        let mut slices = vec![IoSliceMut::new(&mut front)];
        let blocks = buffers.iter_mut().zip(numbers.clone());
        slices.extend(blocks.map(|(buffer, n)| IoSliceMut::new(&mut buffer.bytes()[..length(n)])));
        if sealed.is_small() && first_block == 0 {
            file.read(&mut slices, offset, reach)?;
        } else if sealed.is_small() {
            let skipped = record::data_start(sealed) + first_block as usize * BLOCK_SIZE;
            file.read(&mut slices[..1], offset, reach)?;
            file.read(&mut slices[1..], offset + skipped as u64, reach)?;
        } else {
            let front = &mut *slices[0];
            if span.start - head_length < WORTH_SKIPPING_BYTES {
                file.read(&mut [IoSliceMut::new(front)], offset, reach)?;
            } else {
                file.read(&mut [IoSliceMut::new(&mut front[..head_length])], offset, reach)?;
                let rows = IoSliceMut::new(&mut front[span.clone()]);
                file.read(&mut [rows], offset + span.start as u64, reach)?;
            }
            let rows = record::rows(sealed, &front[span.clone()]);
            let slots: Vec<_> = rows.map(|row| row.slot).collect();
            let onward = slots.windows(2).skip(numbers.len().saturating_sub(1));
            let ahead =
                onward.take_while(|pair| pair[0].0.checked_add(1) == Some(pair[1].0)).count();
            if ahead > 0 {
                // Whether those blocks are sound is for their own reads to find.
                let _ = heap::load(&self.files, &slots[..numbers.len() + ahead]);
            }
            heap::read(&self.files, &slots[..numbers.len()], &mut slices[1..], heap_reach)?;
        }

        let position = Head::parse(sealed, &front).ok_or_else(mismatch)?.position;
        let rows = record::rows(sealed, &front[span]);
        let verify = |((buffer, number), Row { checksum, .. }): ((&mut _, u32), Row)| {
            let bytes = &Buffer::bytes(buffer)[..length(number)];
            let checksum = match Defect::NoChecksum.is_planted() {
                true => position.advance(u64::from(number) * BLOCK_SIZE as u64).checksum(bytes),
                false => checksum,
            };
            let filled = Filled { length: bytes.len(), checksum };
            chunk::matches(position, number, bytes, checksum).then_some(filled).ok_or_else(mismatch)
        };
        buffers.iter_mut().zip(numbers).zip(rows).map(verify).collect()
    }

    /// Brings a large chunk's record, and those that follow it, into a spinning disk's page cache. Whether
    /// they are sound is for their own reads to find.
    pub(super) fn load_records_from(&self, sealed: &Sealed) {
        let (offset, head_length) = (u64::from(sealed.offset), sealed.head_length.into());
        if self.is_spinning()
            && !sealed.is_small()
            && let Ok(file) = self.files.reader(sealed.file(), Reach::Device)
            && file.read_vec(offset, head_length, Reach::Cache).is_err()
            && let Ok(size) = file.size()
        {
            let length = size.saturating_sub(offset).min(AHEAD_RECORD_BYTES);
            let _ = file.read_vec(offset, length as usize, Reach::Device);
        }
    }

    /// The first `length` bytes of a chunk's record, unchecked.
    pub(super) fn read_record(&self, sealed: &Sealed, length: usize) -> io::Result<Vec<u8>> {
        let file = self.files.reader(sealed.file(), Reach::Device)?;
        file.read_vec(sealed.offset.into(), length, Reach::Device)
    }
}

pub(super) fn mismatch() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "checksum mismatch")
}

/// Whether a failed read shows that a chunk's bytes are wrong, missing or unreadable.
pub(super) fn is_lost(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof) || is_damage(error)
}
