//! The bytes of each write, and a source that gives them at its own pace.

use std::io;
use std::time::Duration;

use keelhaul_client::{BLOCK_SIZE, Pages, Source};
use keelhaul_model::limits::SMALL_BYTES;
use keelhaul_sim::model::MOST_BYTES;
pub(super) use keelhaul_sim::model::content;
use tokio::time::{Instant, sleep_until};

use crate::kernel;

/// Those of a block, of a small object, and of a stripe of each scheme.
const BOUNDARIES: [usize; 4] = [BLOCK_SIZE, SMALL_BYTES as usize, 1 << 20, 3 << 19];

pub(super) fn draw_size(large_share: f64) -> usize {
    let below = |most: usize| (kernel::fraction() * most as f64) as usize;
    let near = |boundaries| kernel::pick::<usize>(boundaries) + below(3) - 1;
    match (kernel::chance(large_share), below(20)) {
        (true, 0..5) => near(&BOUNDARIES[1..]),
        (true, _) => BOUNDARIES[1] + below(MOST_BYTES - BOUNDARIES[1]) * below(100) / 100,
        (false, 0) => 0,
        (false, 1) => near(&BOUNDARIES[..1]),
        (false, 2 | 3) => below(8 * BLOCK_SIZE),
        (false, _) => below(2000),
    }
}

/// A time for which an application stalls. Some outlast the keeper's patience with an upload.
pub(super) fn draw_stall() -> Duration {
    Duration::from_millis(kernel::pick(&[20, 200, 1000, 8000])).mul_f64(kernel::fraction())
}

#[derive(Clone)]
pub(super) struct Body {
    bytes: &'static [u8],
    declares_size: bool,
    is_replayable: bool,
    /// The offsets at which it stalls, the next last.
    stalls: Vec<usize>,
    stalled_until: Option<Instant>,
    /// It fails in place of ending.
    is_broken: bool,
}

impl Body {
    pub(super) fn plain(bytes: &'static [u8]) -> Self {
        let (stalls, stalled_until) = Default::default();
        Self {
            bytes,
            declares_size: true,
            is_replayable: true,
            stalls,
            stalled_until,
            is_broken: false,
        }
    }

    pub(super) fn stalling_at_its_end(bytes: &'static [u8]) -> Self {
        Self { declares_size: false, stalls: vec![bytes.len(); 6], ..Self::plain(bytes) }
    }

    /// It stalls for an hour after its first block.
    pub(super) fn resting(bytes: &'static [u8]) -> Self {
        let stalled_until = Some(Instant::now() + Duration::from_secs(3600));
        Self { stalls: vec![BLOCK_SIZE], stalled_until, ..Self::plain(bytes) }
    }

    /// One that may stall or fail, and may be a pipe.
    pub(super) fn draw(bytes: &'static [u8]) -> Self {
        let count = kernel::pick(&[0, 0, 1, 3]) * usize::from(bytes.len() > BLOCK_SIZE);
        let mut stalls =
            Vec::from_iter((0..count).map(|_| (kernel::fraction() * bytes.len() as f64) as usize));
        stalls.sort_unstable_by(|a, b| b.cmp(a));
        let is_broken = kernel::chance(0.03);
        let (declares_size, is_replayable) =
            (!is_broken && kernel::chance(0.7), kernel::chance(0.7));
        Self { declares_size, is_replayable, stalls, is_broken, ..Self::plain(bytes) }
    }

    /// The same, but it is sure to stall, as a live upload's source does.
    pub(super) fn trickling(bytes: &'static [u8]) -> Self {
        let mut body = Self::draw(bytes);
        body.stalls.extend([(); 2].map(|()| (kernel::fraction() * bytes.len() as f64) as usize));
        body.stalls.sort_unstable_by(|a, b| b.cmp(a));
        body
    }

    /// Whether the cluster is right to fail an upload of it, even when all is well.
    pub(super) fn may_fail(&self) -> bool {
        self.is_broken || !self.stalls.is_empty()
    }
}

impl Source for Body {
    fn size(&self) -> Option<u64> {
        self.declares_size.then_some(self.bytes.len() as u64)
    }

    fn is_replayable(&self) -> bool {
        self.is_replayable
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        while self.stalls.last().is_some_and(|stall| *stall <= offset as usize) {
            sleep_until(*self.stalled_until.get_or_insert_with(|| Instant::now() + draw_stall()))
                .await;
            self.stalls.pop();
            self.stalled_until = None;
        }
        match *self.stalls.last().unwrap_or(&self.bytes.len()) as u64 - offset {
            0 if self.is_broken => Err(io::Error::other("the source is broken")),
            ready => Ok(ready),
        }
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        Ok(pages.copy_from(&self.bytes[offset as usize..]))
    }
}
