//! When a part of an upload that another process may resume asks for a checkpoint (O-27).
//!
//! The gateway makes one for each chunk, and a part is one chunk. So on a slow link, all the parts that
//! are under way would be lost with their process, and they may be the whole file.

use std::time::Duration;

use tokio::time::Instant;

/// Each checkpoint ends a chunk. So a fast upload asks for none, and no chunk is tiny.
const LEAST_GAP: Duration = Duration::from_secs(1);
const LEAST_BYTES: u64 = 4 << 20;

/// The gaps grow to this fraction of the whole upload's age, so a long one soon has whole chunks again.
const GAPS_IN_AGE: u32 = 4;

pub(crate) struct Cadence {
    upload_began: Instant,
    /// When a checkpoint was last asked for, and of how many bytes.
    last: (Instant, u64),
}

impl Cadence {
    pub(crate) fn new(upload_began: Instant) -> Self {
        Self { upload_began, last: (Instant::now(), 0) }
    }

    /// An attempt begins at `offset`.
    pub(super) fn rewind(&mut self, offset: u64) {
        self.last.1 = offset;
    }

    /// The size to ask a checkpoint for, if one is due now that `sent` bytes have gone out. It is
    /// where a stripe ends (O-93).
    pub(super) fn due(&mut self, sent: u64, stripe_bytes: u64) -> Option<u64> {
        let ((asked_at, asked), now) = (self.last, Instant::now());
        let more = sent.saturating_sub(asked) / stripe_bytes * stripe_bytes;
        let gap = LEAST_GAP.max((asked_at - self.upload_began) / GAPS_IN_AGE);
        (more >= LEAST_BYTES && now - asked_at >= gap).then(|| {
            self.last = (now, asked + more);
            asked + more
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// The sizes in MiB that a part of 32 MiB asks for, if each MiB takes `each`.
    async fn asked_for(upload_began: Instant, each: Duration) -> Vec<u64> {
        let (mut cadence, mut sizes) = (Cadence::new(upload_began), Vec::new());
        for sent in 1..32 {
            tokio::time::advance(each).await;
            sizes.extend(cadence.due(sent * MIB, 3 * MIB).map(|it| it / MIB));
        }
        sizes
    }

    #[tokio::test(start_paused = true)]
    async fn o_27_only_a_slow_part_of_a_young_upload_asks_for_checkpoints() {
        let (fast, slow) = (Duration::from_millis(30), Duration::from_millis(400));
        assert_eq!(asked_for(Instant::now(), fast).await, [0; 0]);
        let began = Instant::now();
        assert_eq!(asked_for(began, slow).await, [6, 12, 18, 24, 30]);
        tokio::time::advance(Duration::from_secs(60)).await;
        assert_eq!(asked_for(began, slow).await, [0; 0]);
    }
}
