//! What is in an object: bytes that can be made, or checked, from any offset.
//!
//! Each 4 KiB of an object is a stretch of one random pad, XORed with a 64-bit mask. The write's
//! identity and the offset choose the stretch and the mask. No sequence of bytes repeats, so
//! there is nothing to compress or deduplicate, and yet making them costs no more than a copy.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::sync::LazyLock;

use rand::RngCore;
use serde::{Serialize, Serializer};

use crate::rng::SplitMix;

/// The attribute in which an object names the write that made it.
pub(crate) const WRITE_ATTRIBUTE: &str = "bench-write";

const STRETCH: usize = 4096;

/// Small enough to stay in the first-level cache.
static PAD: LazyLock<[u8; 3 * STRETCH]> = LazyLock::new(|| {
    let mut pad = [0; 3 * STRETCH];
    SplitMix::new(0).fill_bytes(&mut pad);
    pad
});

/// Names one operation among all that have ever run on a bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct OpId {
    /// Tells apart the runs that use one bucket.
    pub run: u64,
    /// Who started the operation, in the upper half, and how many it had started before.
    pub serial: u64,
}

impl OpId {
    pub(crate) fn new(run: u64, origin: u32, sequence: u32) -> Self {
        Self { run, serial: u64::from(origin) << 32 | u64::from(sequence) }
    }
}

impl fmt::Display for OpId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{:x}", self.run, self.serial)
    }
}

impl FromStr for OpId {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (run, serial) = text.split_once('-').ok_or(())?;
        let hex = |digits| u64::from_str_radix(digits, 16).map_err(drop);
        Ok(Self { run: hex(run)?, serial: hex(serial)? })
    }
}

impl Serialize for OpId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// The bytes of one write.
#[derive(Clone, Debug)]
pub(crate) struct Content(SplitMix);

impl Content {
    /// The name takes part, so that a whole object served under another's name is wrong too.
    pub(crate) fn new(seed: u64, name: &str, write: OpId) -> Self {
        Self(SplitMix::new(seed).named(name).fork(write.run).fork(write.serial))
    }

    /// Writes the bytes that belong at `offset`.
    pub(crate) fn fill(&self, offset: u64, bytes: &mut [u8]) {
        for (span, pad, mask) in self.stretches(offset, bytes.len()) {
            let (words, rest) = bytes[span].as_chunks_mut();
            let (pad_words, pad_rest) = pad.as_chunks();
            for (word, pad) in words.iter_mut().zip(pad_words) {
                *word = (u64::from_le_bytes(*pad) ^ mask).to_le_bytes();
            }
            for ((byte, pad), mask) in rest.iter_mut().zip(pad_rest).zip(mask.to_le_bytes()) {
                *byte = pad ^ mask;
            }
        }
    }

    /// Whether `bytes` are the ones that belong at `offset`.
    pub(crate) fn matches(&self, offset: u64, bytes: &[u8]) -> bool {
        self.stretches(offset, bytes.len()).all(|(span, pad, mask)| {
            let (words, rest) = bytes[span].as_chunks();
            let (pad_words, pad_rest) = pad.as_chunks();
            // No early exit, so that the loop is vectorised.
            let mut difference = 0;
            for (word, pad) in words.iter().zip(pad_words) {
                difference |= u64::from_le_bytes(*word) ^ u64::from_le_bytes(*pad) ^ mask;
            }
            for ((byte, pad), mask) in rest.iter().zip(pad_rest).zip(mask.to_le_bytes()) {
                difference |= u64::from(byte ^ pad ^ mask);
            }
            difference == 0
        })
    }

    /// Cuts `length` bytes from `offset` where the stretch changes. Each piece comes with its
    /// part of the pad, and the mask as it lines up with the piece's first byte.
    fn stretches(
        &self,
        offset: u64,
        length: usize,
    ) -> impl Iterator<Item = (Range<usize>, &'static [u8], u64)> {
        let mut done = 0;
        std::iter::from_fn(move || {
            (done < length).then(|| {
                let at = offset + done as u64;
                let skip = (at % STRETCH as u64) as usize;
                let span = done..length.min(done + STRETCH - skip);
                done = span.end;
                let mut rng = self.0.fork(at / STRETCH as u64);
                let start = rng.next_u32() as usize % (PAD.len() - STRETCH) / 8 * 8 + skip;
                let mask = rng.next_u64().rotate_right(8 * (skip % 8) as u32);
                (span.clone(), &PAD[start..start + span.len()], mask)
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use proptest::prelude::*;

    use super::*;

    const WRITE: OpId = OpId { run: 0, serial: 7 };

    fn bytes(content: &Content, offset: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        content.fill(offset, &mut bytes);
        bytes
    }

    proptest! {
        #[test]
        fn any_range_agrees_with_the_whole_and_any_flipped_bit_is_seen(
            base in prop::sample::select(vec![0, (1 << 32) - 9_000]),
            start in 0..10_000usize,
            length in 1..10_000usize,
            flip: prop::sample::Index,
        ) {
            let content = Content::new(1, "a", WRITE);
            let offset = base + start as u64;
            let mut range = bytes(&content, offset, length);
            prop_assert_eq!(&range, &bytes(&content, base, 20_000)[start..start + length]);
            prop_assert!(content.matches(offset, &range));
            let bit = flip.index(8 * length);
            range[bit / 8] ^= 1 << (bit % 8);
            prop_assert!(!content.matches(offset, &range));
        }
    }

    #[test]
    fn bytes_of_another_seed_name_write_or_offset_do_not_match() {
        let content = Content::new(1, "a", WRITE);
        let good = bytes(&content, 0, 8);
        assert!(!content.matches(STRETCH as u64, &good) && !content.matches(1 << 32, &good));
        assert!(!Content::new(2, "a", WRITE).matches(0, &good));
        assert!(!Content::new(1, "b", WRITE).matches(0, &good));
        assert!(!Content::new(1, "a", OpId { run: 1, ..WRITE }).matches(0, &good));
        assert!(!Content::new(1, "a", OpId { serial: 8, ..WRITE }).matches(0, &good));
    }

    #[test]
    fn no_eight_bytes_repeat() {
        let body = bytes(&Content::new(1, "a", WRITE), 0, 1 << 19);
        assert_eq!(body.windows(8).collect::<HashSet<_>>().len(), body.len() - 7);
    }
}
