//! How often each part of a chunk has lately been asked for.

/// A count stops here, so that what was once popular is forgotten within four periods.
pub(super) const MOST_PASSES: u8 = 15;

/// So many spans whose hashes collide are remembered together.
const WAYS: usize = 8;

/// The demand for one span of a chunk.
#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    /// A bit for each block that the latest pass has asked for. A slow reader takes a span in many
    /// reads, and those make only one pass.
    asked: u16,
    passes: u8,
    /// When `passes` was counted. It halves with each period after that.
    period: u32,
}

impl Demand {
    pub(super) fn passes(self, now: u32) -> u8 {
        self.passes.checked_shr(now.wrapping_sub(self.period)).unwrap_or(0)
    }

    /// Counts a read of the `blocks` whose bits are set.
    pub(super) fn note(&mut self, blocks: u16, now: u32) {
        (self.passes, self.period) = (self.passes(now), now);
        if self.passes == 0 || self.asked & blocks != 0 {
            (self.passes, self.asked) = (MOST_PASSES.min(self.passes + 1), 0);
        }
        self.asked |= blocks;
    }
}

/// The demand for spans that are not kept, by their hashes. Each set has its latest first.
///
/// A sketch would forget less, but it errs upwards, and so would let parts of a scan in.
pub(super) struct History(Box<[[(u32, Demand); WAYS]]>);

impl History {
    pub(super) fn new(spans: usize) -> Self {
        Self(vec![Default::default(); spans / WAYS + 1].into())
    }

    pub(super) fn of(&mut self, hash: u64) -> &mut Demand {
        let (set, tag) = (&mut self.0[hash as u32 as usize % self.0.len()], (hash >> 32) as u32);
        let found = set.iter().position(|(known, _)| *known == tag);
        set[..=found.unwrap_or(WAYS - 1)].rotate_right(1);
        if found.is_none() {
            set[0] = (tag, Demand::default());
        }
        &mut set[0].1
    }
}
