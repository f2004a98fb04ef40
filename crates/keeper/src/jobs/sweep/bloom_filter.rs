//! A set that takes two bytes for each member, and now and then claims one too many: a Bloom
//! filter whose bits for a member all lie in one word.

use std::hash::{BuildHasher, Hash, RandomState};

/// More bits take more memory, and let fewer orphans pass for named chunks until the next sweep.
pub(super) const BITS_PER_MEMBER: u64 = 16;
const BITS_SET: u32 = 6;

pub(super) struct BloomFilter {
    words: Vec<u64>,
    /// Fresh for each set, so that no two make the same mistakes.
    hasher: RandomState,
}

impl BloomFilter {
    /// With more than so many `members`, it errs more often.
    pub(super) fn new(members: u64) -> Self {
        let words = (members.saturating_mul(BITS_PER_MEMBER) / 64).max(16);
        Self { words: vec![0; words as usize], hasher: RandomState::new() }
    }

    pub(super) fn insert(&mut self, member: impl Hash) {
        let (word, bits) = self.place(member);
        self.words[word] |= bits;
    }

    /// Never false for a member.
    pub(super) fn may_contain(&self, member: impl Hash) -> bool {
        let (word, bits) = self.place(member);
        self.words[word] & bits == bits
    }

    fn place(&self, member: impl Hash) -> (usize, u64) {
        let hash = self.hasher.hash_one(member);
        // The high bits choose the word, and the low ones the bits in it.
        let word = (u128::from(hash) * self.words.len() as u128) >> 64;
        (word as usize, (0..BITS_SET).fold(0, |bits, n| bits | 1 << ((hash >> (6 * n)) % 64)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_member_is_missed_and_strangers_seldom_pass_twice() {
        let [first, second] = [(); 2].map(|()| {
            let mut marks = BloomFilter::new(100_000);
            (0..100_000).for_each(|member| marks.insert(member));
            marks
        });
        assert!((0..100_000).all(|member| first.may_contain(member)));
        let passed: Vec<_> = (100_000..200_000).filter(|n| first.may_contain(n)).collect();
        assert!(passed.len() < 1000, "{}", passed.len());
        assert!(passed.iter().filter(|n| second.may_contain(n)).count() < 30);
    }
}
