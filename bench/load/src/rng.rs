//! Random numbers that depend only on the seed and on who is asking.

use rand::RngCore;
use rand::rand_core::impls::fill_bytes_via_next;

/// SplitMix64. Its state is one word, so each operation can have a generator of its own, and
/// what it draws does not depend on how the others were scheduled.
#[derive(Clone, Debug)]
pub(crate) struct SplitMix(u64);

impl SplitMix {
    pub(crate) fn new(seed: u64) -> Self {
        Self(seed)
    }

    /// An unrelated generator for each `number`.
    pub(crate) fn fork(&self, number: u64) -> Self {
        Self(Self(self.clone().next_u64() ^ number).next_u64())
    }

    /// An unrelated generator for each `name`.
    pub(crate) fn named(&self, name: &str) -> Self {
        name.as_bytes().chunks(8).fold(self.fork(name.len() as u64), |rng, chunk| {
            rng.fork(chunk.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)))
        })
    }
}

impl RngCore for SplitMix {
    fn next_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let word = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        word ^ (word >> 31)
    }

    fn next_u32(&mut self) -> u32 {
        (self.next_u64() >> 32) as u32
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        fill_bytes_via_next(self, bytes);
    }
}
