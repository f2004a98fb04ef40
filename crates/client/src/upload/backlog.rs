//! What an upload has read from a source that cannot be read again, until a checkpoint covers it.

use std::collections::VecDeque;

use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::limits::MAX_CHUNK_BYTES;
use keelhaul_mux::Block;

/// The most that is kept, whatever the budget, and so the most that is ever sent again.
const MAX_BYTES: u64 = 128 << 20;

/// With memory to spare, checkpoints fall where the gateway ends a chunk anyway.
const MAX_STRIDE: u64 = MAX_CHUNK_BYTES as u64;

const BLOCK: u64 = BLOCK_SIZE as u64;

/// Blocks that may have to be sent again, and the policy for asking to be rid of them.
///
/// An upload that asked for a checkpoint only when it had run out of memory would stand still
/// for a sync and a commit each time. So it learns how much it can hold, and asks at half of
/// that: one half fills while the other is being made durable.
pub(super) struct Backlog {
    blocks: VecDeque<Block>,
    /// The offsets that `blocks` cover.
    start: u64,
    end: u64,
    /// The size at which a checkpoint was last asked for, in this attempt.
    asked: u64,
    /// How much to send between one request and the next.
    stride: u64,
}

impl Backlog {
    pub(super) fn new() -> Self {
        Self { blocks: VecDeque::new(), start: 0, end: 0, asked: 0, stride: MAX_STRIDE }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub(super) fn bytes(&self) -> u64 {
        self.end - self.start
    }

    pub(super) fn end(&self) -> u64 {
        self.end
    }

    pub(super) fn is_full(&self) -> bool {
        self.bytes() >= MAX_BYTES
    }

    pub(super) fn push(&mut self, block: Block) {
        // Or `get` would find the wrong block for an offset, and a retry would send other bytes.
        assert!(self.end.is_multiple_of(BLOCK), "only a body's last block is short");
        self.end += block.len() as u64;
        self.blocks.push_back(block);
    }

    /// The block at `offset`, if it is here.
    pub(super) fn get(&self, offset: u64) -> Option<&Block> {
        let index = offset.checked_sub(self.start).filter(|_| offset < self.end)? / BLOCK;
        self.blocks.get(index as usize)
    }

    /// Frees what a checkpoint of `size` bytes covers.
    pub(super) fn release(&mut self, size: u64) {
        while let Some(block) = self.blocks.pop_front_if(|b| self.start + b.len() as u64 <= size) {
            self.start += block.len() as u64;
        }
    }

    /// Starts an attempt at `offset`. False if the bytes from there on are gone.
    pub(super) fn rewind(&mut self, offset: u64) -> bool {
        self.release(offset);
        self.asked = offset;
        offset >= self.start
    }

    /// The size to ask a checkpoint for, if one is due now that `sent` bytes have gone out. It is
    /// where a stripe ends, since a checkpoint anywhere else cuts a stripe short (O-93).
    pub(super) fn due(&mut self, sent: u64, stripe_bytes: u64) -> Option<u64> {
        let size = self.covered() + (self.stride / stripe_bytes).max(1) * stripe_bytes;
        if sent < size {
            return None;
        }
        // It got this far without running short, so there may be more memory than there was.
        self.stride = (self.stride + self.stride / 8).min(MAX_STRIDE);
        self.ask_for(size)
    }

    /// The size to ask a checkpoint for, now that no more memory is to be had.
    pub(super) fn ran_short(&mut self, sent: u64) -> Option<u64> {
        self.stride = (self.bytes() / 2).clamp(BLOCK, MAX_STRIDE);
        // A checkpoint that is on its way will free some. A second would only make small chunks.
        if self.asked > self.start { None } else { self.ask_for(sent) }
    }

    /// Whether a checkpoint of `sent` bytes would free any block.
    pub(super) fn holds_before(&self, sent: u64) -> bool {
        self.start < sent
    }

    /// Whether it holds blocks that no checkpoint has been asked for.
    pub(super) fn has_unasked(&self) -> bool {
        self.end > self.covered()
    }

    /// `size`, unless a checkpoint that covers it has been asked for already.
    pub(super) fn ask_for(&mut self, size: u64) -> Option<u64> {
        (size > self.covered()).then(|| {
            self.asked = size;
            size
        })
    }

    /// How much is covered by a checkpoint, or soon will be.
    fn covered(&self) -> u64 {
        self.asked.max(self.start)
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_mux::Budget;

    use super::*;

    async fn push_blocks(backlog: &mut Backlog, count: u8) {
        let account = Budget::new(16 << 20).account("test");
        for index in 0..count {
            let mut page = account.lease(1).await.page().unwrap();
            page.extend(&[index; BLOCK_SIZE]);
            backlog.push(page.into_block(0));
        }
    }

    #[tokio::test]
    async fn it_rewinds_only_as_far_as_the_last_checkpoint() {
        let mut backlog = Backlog::new();
        push_blocks(&mut backlog, 10).await;
        backlog.release(4 * BLOCK);
        assert!(!backlog.rewind(3 * BLOCK));
        assert!(backlog.rewind(6 * BLOCK));
        assert_eq!(backlog.get(7 * BLOCK).unwrap()[0], 7);
        assert!(backlog.get(5 * BLOCK).is_none() && backlog.get(10 * BLOCK).is_none());
    }

    #[tokio::test]
    async fn after_running_short_it_asks_when_half_full() {
        let mut backlog = Backlog::new();
        push_blocks(&mut backlog, 100).await;
        assert_eq!(backlog.due(100 * BLOCK, BLOCK), None);
        assert_eq!(backlog.ran_short(100 * BLOCK), Some(100 * BLOCK));
        assert_eq!(backlog.ran_short(100 * BLOCK), None);

        backlog.release(100 * BLOCK);
        push_blocks(&mut backlog, 49).await;
        assert_eq!(backlog.due(149 * BLOCK, BLOCK), None);
        push_blocks(&mut backlog, 1).await;
        assert_eq!(backlog.due(150 * BLOCK, BLOCK), Some(150 * BLOCK));
    }

    #[test]
    fn o_91_it_asks_where_a_stripe_ends() {
        let (mut backlog, stripe) = (Backlog::new(), 96 * BLOCK);
        assert_eq!(backlog.due(20 * stripe, stripe), None);
        assert_eq!(backlog.due(22 * stripe, stripe), Some(21 * stripe));
    }

    #[tokio::test]
    async fn a_new_attempt_asks_again() {
        let mut backlog = Backlog::new();
        push_blocks(&mut backlog, 4).await;
        assert_eq!(backlog.ran_short(4 * BLOCK), Some(4 * BLOCK));
        assert!(backlog.rewind(0));
        assert_eq!(backlog.ran_short(4 * BLOCK), Some(4 * BLOCK));
    }
}
