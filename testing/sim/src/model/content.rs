//! The bytes of each write.

use std::sync::LazyLock;

use keelhaul_model::checksum::BodySum;

/// Of one write.
pub const MOST_BYTES: usize = 3_200_000;
/// A prime, so that so many writes in a row all begin at different places in the pad.
const PLACES: u64 = 65_521;

static PAD: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut pad = vec![0; MOST_BYTES + PLACES as usize];
    fastrand::Rng::with_seed(0).fill(&mut pad);
    pad
});

/// The first `size` bytes of the write with this number.
pub fn content(write: u64, size: usize) -> &'static [u8] {
    &PAD[(write * 7919 % PLACES) as usize..][..size.min(MOST_BYTES)]
}

/// The size and the checksum of some bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sum(pub u64, pub u64);

impl Sum {
    /// That of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        let mut sum = BodySum::default();
        sum.update(bytes);
        Self(sum.size, sum.checksum)
    }
}

/// What an object or a part holds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Content {
    /// The number and the size of each write that it is joined from.
    pieces: Vec<(u64, usize)>,
    /// Of all its bytes.
    pub sum: Sum,
}

impl Content {
    /// That of one write.
    pub fn new(write: u64, size: usize) -> Self {
        Self { pieces: vec![(write, size)], sum: Sum::of(content(write, size)) }
    }

    /// That of the object which every [copy](super::Sending::Copied) is made from.
    pub fn original() -> Self {
        Self::new(0, 40_000)
    }

    pub(super) fn join<'a>(parts: impl Iterator<Item = &'a Self>) -> Self {
        let pieces = parts.flat_map(|part| part.pieces.clone()).collect();
        let joined = Self { pieces, sum: Sum(0, 0) };
        Self { sum: Sum::of(&joined.bytes()), ..joined }
    }

    /// The bytes of one that is not joined from several.
    pub fn piece(&self) -> &'static [u8] {
        content(self.pieces[0].0, self.pieces[0].1)
    }

    pub(super) fn bytes(&self) -> Vec<u8> {
        Vec::from_iter(self.pieces.iter().map(|(write, size)| content(*write, *size))).concat()
    }
}
