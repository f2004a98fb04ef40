//! Holding a slow upload's blocks back, so that they leave a stripe at a time (O-91).
//!
//! A gateway erasure-codes only what arrives fast, since it has no memory in which to collect
//! stripes from thousands of slow uploads. Bursts also cost every node on the way far fewer
//! wake-ups and requests. Nobody is waiting for the middle of a slow upload.

use std::mem;

use keelhaul_model::BLOCK_SIZE;
use keelhaul_mux::Block;

const BLOCK: u64 = BLOCK_SIZE as u64;

/// The blocks that one attempt has read and not yet sent.
pub(super) struct Burst {
    blocks: Vec<Block>,
    /// The offset of the first of them, up to which the body has been sent.
    sent: u64,
    /// The end of the stripes that the source is known to have. What follows is held back.
    cleared: u64,
}

impl Burst {
    /// For an attempt whose first block is at `offset`.
    pub(super) fn new(offset: u64) -> Self {
        Self { blocks: Vec::new(), sent: offset, cleared: offset }
    }

    pub(super) fn sent(&self) -> u64 {
        self.sent
    }

    pub(super) fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub(super) fn add(&mut self, blocks: Vec<Block>) {
        self.blocks.extend(blocks);
    }

    /// The blocks that may leave, now that the source has the body up to `at_hand`.
    ///
    /// A stripe need not have been read to begin leaving, so a file is never held back.
    pub(super) fn take_stripes(&mut self, at_hand: u64, stripe_bytes: u64) -> Vec<Block> {
        self.cleared += at_hand.saturating_sub(self.cleared) / stripe_bytes * stripe_bytes;
        let count = (self.cleared - self.sent) / BLOCK;
        self.take(count.min(self.blocks.len() as u64) as usize)
    }

    /// Every block. Unless they belong to a stripe that is on its way, the next begins after them.
    pub(super) fn take_all(&mut self) -> Vec<Block> {
        let blocks = self.take(self.blocks.len());
        self.cleared = self.cleared.max(self.sent);
        blocks
    }

    fn take(&mut self, count: usize) -> Vec<Block> {
        if count == 0 {
            return Vec::new();
        }
        let rest = self.blocks.split_off(count);
        self.sent += self.blocks.iter().map(|block| block.len() as u64).sum::<u64>();
        mem::replace(&mut self.blocks, rest)
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_mux::Budget;

    use super::*;

    const STRIPE: u64 = 4 * BLOCK;

    fn blocks(count: u32) -> Vec<Block> {
        let mut lease = Budget::new(16 << 20).account("test").try_lease(count).unwrap();
        let pages = std::iter::from_fn(|| lease.page()).map(|mut page| {
            page.set_len(BLOCK_SIZE);
            page.into_block(0)
        });
        pages.collect()
    }

    /// How many blocks leave as a slow source gives each of these numbers of them.
    fn trickle(burst: &mut Burst, pieces: &[u32]) -> Vec<usize> {
        let give = |&count| {
            burst.add(blocks(count));
            let at_hand = burst.sent + burst.blocks.len() as u64 * BLOCK;
            burst.take_stripes(at_hand, STRIPE).len()
        };
        pieces.iter().map(give).collect()
    }

    #[test]
    fn o_91_a_slow_source_leaves_in_whole_stripes_counted_from_the_last_block_sent() {
        let mut burst = Burst::new(3 * BLOCK);
        assert_eq!(trickle(&mut burst, &[1, 2, 2, 9, 1]), [0, 0, 4, 8, 0]);
        assert_eq!(burst.take_all().len(), 3);
        assert_eq!(trickle(&mut burst, &[3, 1]), [0, 4]);
        assert_eq!(burst.sent(), 22 * BLOCK);
    }

    #[test]
    fn a_source_that_has_the_stripe_at_hand_is_not_held_back() {
        let mut burst = Burst::new(0);
        for expected in [3, 1] {
            burst.add(blocks(3));
            assert_eq!(burst.take_stripes(7 * BLOCK, STRIPE).len(), expected);
        }
    }
}
