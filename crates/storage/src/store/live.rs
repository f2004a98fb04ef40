//! Reading chunks that are still open, for the followers of live uploads.

use std::io::IoSliceMut;
use std::sync::Arc;

use keelhaul_model::ColumnId;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_queue::RequestContext;

use super::chunk::{self, Blocks, ChunkKey};
use super::open::{Draft, HeapBlock, Preview};
use super::read::{Buffer, Filled};
use super::{Error, Store, heap};

impl Store {
    /// Verifies the start of block `number` of an open chunk, and keeps it for readers.
    pub(crate) fn preview(
        &self,
        key: ChunkKey,
        position: BlockPosition,
        number: u32,
        start: &impl Blocks,
        context: &RequestContext,
    ) -> Result<(), Error> {
        if start.count() != 1 {
            return Err(Error::Invalid("a preview is one block"));
        }
        chunk::verify(start, position, number)?;
        let (bytes, checksum) = start.block(0);
        let preview = Preview { number: number as u16, checksum, bytes: bytes.into() };
        self.core.open.set_preview(Draft::by_writer(key), context.tenant, position, preview)
    }

    /// How much of a chunk can be read. That is nothing while it is being sealed.
    pub(crate) fn readable_size(&self, column: ColumnId, key: ChunkKey) -> u32 {
        let open = || self.core.open.readable_size(Draft::by_writer(key));
        self.size_of(column, key).ok().or_else(open).unwrap_or(0)
    }

    /// Reads a block of an open chunk into each buffer, as far as there are any.
    ///
    /// Nothing keeps the chunk from being sealed or abandoned meanwhile, and its slots from being
    /// freed. So a read that fails is no sign of damage.
    pub(crate) async fn read_open<B: Buffer>(
        &self,
        key: ChunkKey,
        first_block: u32,
        mut buffers: Vec<B>,
        context: &RequestContext,
    ) -> Result<Vec<(B, Filled)>, Error> {
        let found =
            self.core.open.readable(Draft::by_writer(key), first_block as usize, buffers.len());
        let (position, blocks, preview) = found.ok_or(Error::Missing)?;
        let mut written = Vec::from_iter(blocks.iter().copied().enumerate());
        written.retain(|(index, block)| {
            !self.appender.read(block.slot, room(&mut buffers[*index], block))
        });
        if !written.is_empty() {
            let (core, count) = (Arc::clone(&self.core), written.len() as u32);
            let read = move |buffers: &mut Vec<B>, reach| {
                let mut rest = buffers.iter_mut().enumerate();
                let into = written.iter().filter_map(|(index, block)| {
                    let (_, buffer) = rest.find(|(at, _)| at == index)?;
                    Some((IoSliceMut::new(room(buffer, block)), block.slot))
                });
                let (mut into, slots): (Vec<_>, Vec<_>) = into.unzip();
                heap::read(&core.files, &slots, &mut into, reach)
            };
            let read = self.readers.run(context, count, buffers, read).await;
            (buffers, ()) = read.map_err(|_| Error::Missing)?;
        }
        let mut filled = Vec::with_capacity(buffers.len());
        for (buffer, block) in buffers.iter_mut().zip(&blocks) {
            if !chunk::matches(position, block.number.into(), room(buffer, block), block.checksum) {
                return Err(Error::Missing);
            }
            filled.push(Filled { length: block.length.into(), checksum: block.checksum });
        }
        if let Some(Preview { checksum, bytes, .. }) = preview.as_deref() {
            buffers[blocks.len()].bytes()[..bytes.len()].copy_from_slice(bytes);
            filled.push(Filled { length: bytes.len(), checksum: *checksum });
        }
        Ok(buffers.into_iter().zip(filled).collect())
    }
}

fn room<'a>(buffer: &'a mut impl Buffer, block: &HeapBlock) -> &'a mut [u8] {
    &mut buffer.bytes()[..block.length.into()]
}
