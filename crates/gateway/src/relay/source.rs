//! Where the bytes of a live upload are, by the catalog's latest word.

use std::sync::Arc;

use keelhaul_catalog::{Interruption, LiveState, Object};
use keelhaul_chunks::{MAX_EXTENTS, Reader, StorageClient, Tail};
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::chunk::{Chunk, Extent, Layout};
use keelhaul_model::object::{Metadata, ObjectInfo};
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind};
use keelhaul_mux::{Account, Block, Charge};
use prost::Message;

use crate::admission::Admission;

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

const LONGEST_LAYOUT_BYTES: usize = MAX_EXTENTS * size_of::<Extent>();

pub(crate) struct Source {
    pub(crate) metadata: Option<Metadata>,
    /// Once it has been committed. It has no metadata.
    pub(crate) object: Option<ObjectInfo>,
    pub(super) interruption: Option<Interruption>,
    /// How many bytes `layout` has.
    pub(super) saved: u64,
    layout: Layout,
    unsaved: Vec<Chunk>,
    _paid: Arc<Charge>,
}

/// An upload's first source pays for all that follow it (P5.g).
pub(crate) enum Payment {
    Due(Admission),
    Made(Arc<Charge>),
}

/// A verified block, and what its checksum is bound to.
pub(crate) type Placed = (BlockPosition, Block);

impl Source {
    /// Its memory is charged to the tenant of `account`, if `payment` is due.
    pub(crate) fn new(
        state: LiveState,
        payment: &mut Payment,
        account: &Account,
    ) -> Result<Self, Error> {
        let (saved, layout, live, mut object) = match state {
            LiveState::Writing { saved, layout, live } => (saved, layout, live, None),
            LiveState::Committed(Object { info, layout }) => {
                (info.size, layout, Default::default(), Some(info))
            }
            LiveState::Gone => return Err(ErrorKind::UploadAborted.into()),
        };
        let encoded = live.encoded_len() + object.as_ref().map_or(0, Message::encoded_len);
        let layouts = match object {
            Some(_) => size_of_val(&layout.extents[..]),
            // Those of this source, and of the next.
            None => 2 * LONGEST_LAYOUT_BYTES,
        };
        let bytes = (size_of::<Self>() + layouts + 2 * encoded) as u64;
        let paid = match payment {
            Payment::Made(paid) => paid.clone(),
            Payment::Due(admission) => Arc::new(admission.require(account.try_charge(bytes))?),
        };
        *payment = Payment::Made(paid.clone());
        Ok(Self {
            _paid: paid,
            metadata: object.as_mut().map_or(live.metadata, |object| object.metadata.take()),
            object,
            interruption: live.interruption,
            saved,
            layout,
            unsaved: live.unsaved,
        })
    }

    /// The chunk that has or will have the byte at `offset`, unless the layout has it.
    pub(super) fn unsaved_at(&self, offset: u64) -> Option<&Chunk> {
        self.unsaved.iter().rfind(|chunk| chunk.origin <= offset).filter(|_| offset >= self.saved)
    }

    /// The memory that a [`read`](Self::read) holds besides its pages: its futures, and afterwards a part of a block.
    pub(crate) fn reading_bytes(&self) -> u64 {
        BLOCK_BYTES + Reader::layout_bytes(&self.layout)
    }

    /// Up to `most` stored blocks, of which the first has the byte at `offset`. There are none if that
    /// is in an open chunk, and not to be had just now.
    pub(crate) async fn read(
        &self,
        (storage, tail): (&StorageClient, &mut Tail),
        offset: u64,
        most: u32,
        account: &Account,
    ) -> Result<Vec<Placed>, Error> {
        let (mut next, blocks) = if let Some(chunk) = self.unsaved_at(offset) {
            let start = offset - (offset - chunk.origin) % BLOCK_BYTES;
            let blocks = tail.read(chunk, offset, most, account).await?;
            (BlockPosition { salt: chunk.salt, offset: start }, blocks.unwrap_or_default())
        } else if offset < self.saved {
            let (layout, account) = (self.layout.clone(), account.child());
            let mut reader = Reader::new(storage, layout, offset..self.saved, &account).await?;
            reader.fetch(most).await?;
            (reader.position(), reader.next().await?)
        } else {
            return Ok(Vec::new());
        };
        let place = |block: Block| {
            let position = next;
            next = next.advance(block.len() as u64);
            (position, block)
        };
        Ok(blocks.into_iter().map(place).collect())
    }
}

pub(crate) fn end_of((position, block): &Placed) -> u64 {
    position.offset + block.len() as u64
}
