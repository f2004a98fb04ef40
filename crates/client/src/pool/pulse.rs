//! What the monitor has seen of time that is no operation's fault.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::timing::POLL_PERIOD;

/// If the monitor has not run for so long, neither has the process, as after Ctrl-Z.
const SHORTEST_PAUSE: Duration = POLL_PERIOD.saturating_mul(10);
const PAUSES_KEPT: usize = 16;

pub(crate) struct Pulse(Mutex<Seen>);

struct Seen {
    ran_at: Instant,
    pauses: VecDeque<Range<Instant>>,
    moved_at: Instant,
}

impl Pulse {
    pub(super) fn new() -> Self {
        let now = Instant::now();
        Self(Mutex::new(Seen { ran_at: now, pauses: VecDeque::new(), moved_at: now }))
    }

    pub(super) fn beat(&self, are_blocks_moving: bool) {
        let mut seen = self.0.lock();
        seen.note_running();
        if are_blocks_moving {
            seen.moved_at = seen.ran_at;
        }
    }

    /// For how much of the time `since` then the process has not run.
    pub(crate) fn paused_since(&self, since: Instant) -> Duration {
        let mut seen = self.0.lock();
        // The caller may have woken before the monitor.
        seen.note_running();
        seen.pauses.iter().map(|pause| pause.end - pause.start.max(since)).sum()
    }

    /// For how long after `since` the pool's blocks went on moving.
    pub(crate) fn moved_after(&self, since: Instant) -> Duration {
        self.0.lock().moved_at - since
    }
}

impl Seen {
    fn note_running(&mut self) {
        let gap = std::mem::replace(&mut self.ran_at, Instant::now())..self.ran_at;
        if gap.end - gap.start >= SHORTEST_PAUSE {
            self.pauses.truncate(PAUSES_KEPT - 1);
            self.pauses.push_front(gap);
        }
    }
}
