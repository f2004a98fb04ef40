//! Appending and sealing.

use std::io::IoSliceMut;
use std::sync::Arc;
use std::time::Duration;

use keelhaul_coding::CELL_BLOCKS;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::limits::MAX_TRANSFER_BLOCKS;
use keelhaul_model::{BLOCK_SIZE, Epoch, Priority};
use keelhaul_queue::{Permit, RequestContext};
use tokio::time::{Instant, timeout};

use super::chunk::{self, Blocks, Label, SMALL_BYTES};
use super::commit_queue::{HeldHeapSlots, HeldResources};
use super::epochs::Claim;
use super::heap::{self, HeapSlot};
use super::open::{self, Draft, HeapBlock};
use super::record::{Record, Row};
use super::{Error, Store};

/// The blocks of a small chunk that comes with its seal, or of a cell, copied end to end.
///
/// The copy lets the blocks' own memory go at once, so nobody holds pages while waiting for more
/// (P5.g), and it is the very buffer that is written.
pub(crate) struct Staged {
    data: Vec<u8>,
    checksums: Vec<u32>,
    size: u32,
    memory: Permit,
}

impl Staged {
    pub(crate) fn push(&mut self, block: &[u8], checksum: u32) -> Result<(), Error> {
        let follows_full_blocks = self.data.len() == self.checksums.len() * BLOCK_SIZE;
        let fits = block.len() <= BLOCK_SIZE.min(self.size as usize - self.data.len());
        if block.is_empty() || !follows_full_blocks || !fits {
            return Err(Error::WrongSize);
        }
        self.data.extend_from_slice(block);
        self.checksums.push(checksum);
        Ok(())
    }
}

impl Blocks for Staged {
    fn count(&self) -> usize {
        self.checksums.len()
    }

    fn block(&self, index: usize) -> (&[u8], u32) {
        let rest = &self.data[index * BLOCK_SIZE..];
        (&rest[..rest.len().min(BLOCK_SIZE)], self.checksums[index])
    }
}

impl Store {
    /// Verifies blocks and adds them to an open chunk, whose first block is at `position`.
    pub(crate) async fn append(
        &self,
        draft: Draft,
        position: BlockPosition,
        first_block: u32,
        blocks: impl Blocks,
        context: &RequestContext,
    ) -> Result<(), Error> {
        if blocks.count() > MAX_TRANSFER_BLOCKS as usize {
            return Err(Error::Invalid("too many blocks in one append"));
        }
        chunk::verify(&blocks, position, first_block)?;
        if blocks.count() == 0 {
            return Ok(());
        }
        self.appender.append(draft, position, first_block, &blocks, context).await
    }

    /// Whether the table of open chunks is short of room.
    pub(crate) fn is_crowded(&self) -> bool {
        self.core.open.is_crowded()
    }

    pub(crate) fn abandon(&self, draft: Draft) {
        self.core.open.forget(&self.core.heap, draft);
    }

    /// The same, when its writer says so. Appends that are still on their way are refused.
    pub(crate) fn abandon_for_good(&self, draft: Draft) {
        self.core.open.bar(draft);
        self.abandon(draft);
    }

    /// Room for a chunk that can skip the heap. It never waits: with no room, append the blocks.
    pub(crate) fn stage(&self, size: u32, context: &RequestContext) -> Option<Staged> {
        if size > SMALL_BYTES {
            return None;
        }
        let memory = self.staging.try_acquire(context, size)?;
        Some(Staged {
            data: Vec::with_capacity(size as usize),
            checksums: Vec::new(),
            size,
            memory,
        })
    }

    /// Room in which to gather a cell's blocks, if they must lie together in the heap. They arrive
    /// mixed with those of other cells, and on a spinning disk each part would cost every reader a seek.
    pub(crate) fn stage_cell(&self, context: &RequestContext) -> Option<Staged> {
        self.core.is_spinning().then(|| self.stage(CELL_BLOCKS * BLOCK_SIZE as u32, context))?
    }

    /// The same as appending `staged` at block 0 and then sealing, but if it is the whole chunk
    /// it is written only once.
    pub(crate) async fn seal_staged(
        &self,
        draft: Draft,
        label: &Label,
        epoch: Epoch,
        staged: Staged,
        context: &RequestContext,
    ) -> Result<(), Error> {
        // After a refusal, the writer may send the seal again without the blocks.
        let is_whole = staged.data.len() == label.size as usize;
        let Some(claim) = is_whole.then(|| self.claim(label, epoch).ok()).flatten() else {
            self.append(draft, label.position, 0, staged, &as_small(context)).await?;
            return self.seal(draft, label, epoch, context).await;
        };
        chunk::verify(&staged, label.position, 0)?;
        open::check_sum(staged.checksums.iter().copied(), label)?;
        self.abandon(draft);
        if self.holds(label)? {
            return Ok(());
        }
        let rows =
            staged.checksums.iter().map(|&checksum| Row { checksum, slot: HeapSlot::default() });
        let held_resources = HeldResources { claim, _memory: Some(staged.memory), slots: None };
        self.commit(Record::new(label, rows, staged.data), held_resources).await
    }

    /// Holds a seal back until the heap is synced for another reason, but for `longest` at most, and says how long
    /// that was. The first whose time runs out syncs for them all, and their records then share a commit.
    pub(crate) async fn linger(&self, longest: Duration) -> Duration {
        let began = Instant::now();
        _ = timeout(longest, self.appender.synced_anyway()).await;
        began.elapsed()
    }

    /// Makes an open chunk durable and readable, if it is exactly what `label` describes. A good
    /// copy that is already here will do instead, and a damaged one is replaced.
    pub(crate) async fn seal(
        &self,
        draft: Draft,
        label: &Label,
        epoch: Epoch,
        context: &RequestContext,
    ) -> Result<(), Error> {
        let claim = self.claim(label, epoch)?;
        if self.holds(label)? {
            self.abandon(draft);
            return Ok(());
        }
        let in_heap = self.core.open.take(draft, label)?;
        assert_eq!(in_heap.len(), chunk::block_count(label.size) as usize, "a block is missing");
        let slots = in_heap.iter().map(|block| block.slot).collect();
        let held = HeldHeapSlots { core: Arc::clone(&self.core), slots };
        let rows = in_heap.iter().map(|&HeapBlock { checksum, slot, .. }| Row { checksum, slot });
        if label.sealed().is_small() {
            // Copying it into its record is quicker than waiting for the heap to be synced.
            let (data, memory) = self.gather(label, &in_heap, held, &as_small(context)).await?;
            let held_resources = HeldResources { claim, _memory: Some(memory), slots: None };
            self.commit(Record::new(label, rows, data), held_resources).await
        } else {
            // The blocks are durable before the record is written, so a record vouches for them.
            self.appender.sync(&held.slots).await?;
            let held_resources = HeldResources { claim, _memory: None, slots: Some(held) };
            self.commit(Record::new(label, rows, Vec::new()), held_resources).await
        }
    }

    /// Whether a good copy of the chunk is sealed here.
    pub(crate) fn holds(&self, label: &Label) -> Result<bool, Error> {
        let (index, ours) = (self.core.index.read(), label.sealed());
        match index.get(label.column, label.key) {
            None => Ok(false),
            Some(sealed)
                if (sealed.size, sealed.checksum, sealed.role)
                    != (ours.size, ours.checksum, ours.role) =>
            {
                Err(Error::Conflict)
            }
            Some(_) => Ok(!index.is_damaged(label.column, label.key)),
        }
    }

    /// Whether it has been sent blocks of `draft`, which is neither sealed nor abandoned.
    pub(crate) fn is_open(&self, draft: Draft) -> bool {
        self.core.open.contains(draft)
    }

    /// Whether a seal of the chunk has begun, and waits for the disk.
    pub(crate) fn is_sealing(&self, label: &Label) -> bool {
        self.core.epochs.is_claimed(label.key)
    }

    /// Fails if a seal of this chunk at `epoch` would be refused for that.
    pub(crate) fn check_epoch(&self, label: &Label, epoch: Epoch) -> Result<(), Error> {
        self.claim(label, epoch).map(drop)
    }

    fn claim(&self, label: &Label, epoch: Epoch) -> Result<Claim, Error> {
        self.core.check_writable()?;
        self.core.epochs.claim(label.key, label.column.group(), epoch)
    }

    /// Reads a small chunk back from the heap, or from the buffer in front of it.
    async fn gather(
        &self,
        label: &Label,
        in_heap: &[HeapBlock],
        held: HeldHeapSlots,
        context: &RequestContext,
    ) -> Result<(Vec<u8>, Permit), Error> {
        let memory = self.gathering.acquire(context, label.size).await;
        let mut data = vec![0; label.size as usize];
        let blocks = data.chunks_mut(BLOCK_SIZE).zip(&held.slots);
        let in_memory: Vec<_> =
            blocks.map(|(into, &slot)| self.appender.read(slot, into)).collect();
        self.core.heap.check(&held.slots)?;
        let (data, ()) = self
            .readers
            .run(context, in_heap.len() as u32, data, move |data, reach| {
                let blocks = data.chunks_mut(BLOCK_SIZE).map(IoSliceMut::new).zip(&held.slots);
                let on_disk = blocks.zip(&in_memory).filter(|(_, in_memory)| !**in_memory);
                let (mut buffers, slots): (Vec<_>, Vec<HeapSlot>) = on_disk.map(|(b, _)| b).unzip();
                heap::read(&held.core.files, &slots, &mut buffers, reach)
            })
            .await?;
        let mut blocks = data.chunks(BLOCK_SIZE).zip(in_heap).zip(0..);
        if !blocks
            .all(|((bytes, block), n)| chunk::matches(label.position, n, bytes, block.checksum))
        {
            return Err(Error::Unsynced);
        }
        Ok((data, memory))
    }

    async fn commit(&self, record: Record, held_resources: HeldResources) -> Result<(), Error> {
        let (column, key) = (record.column, record.sealed.key);
        let commits =
            if record.sealed.is_small() { &self.small_commits } else { &self.large_commits };
        if self.core.index.read().get(column, key).is_none() {
            self.core.charge_index()?;
            return commits.submit(record, held_resources)?.await.unwrap_or(Err(Error::Closed));
        }
        let commits = Arc::clone(commits);
        let commit = move || {
            commits.submit(record, held_resources)?.blocking_recv().unwrap_or(Err(Error::Closed))
        };
        self.blocking(move |core| core.replace((column, key), commit)).await
    }
}

/// Sealing a small chunk is small work, whichever link its blocks came on.
fn as_small(context: &RequestContext) -> RequestContext {
    RequestContext { priority: Priority::Small, ..*context }
}
