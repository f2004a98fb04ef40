//! What this process has learned about storage nodes from their answers. It steers requests, and
//! nothing's safety depends on it, so it is kept in atomics whose races only blur a statistic.

use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

/// A late answer counts this many strikes, and a timely one forgives one. So strikes pile up only
/// on a node that is late more than one time in five, and three in a row reach the limit.
const STRIKES_FOR_LATENESS: u32 = 4;
const STRIKE_LIMIT: u32 = 12;

/// How long a node is avoided before it gets another chance.
const AVOID_FOR: Duration = Duration::from_secs(2);

/// How a storage node has been answering. Better is less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// As well as the others.
    Good,
    /// Often later than the others. Another node is preferred, if there is one.
    Slow,
    /// Unreachable, silent or stuck. It is used only when there is no other way.
    Down,
}

/// A node's record with one kind of request. Reads and writes have one each, because a disk that
/// is full or slow to sync may still read well.
#[derive(Default)]
pub(crate) struct Conduct {
    strikes: AtomicU32,
    slow: Spell,
    down: Spell,
}

impl Conduct {
    pub(crate) fn health(&self) -> Health {
        if self.down.holds() {
            Health::Down
        } else if self.slow.holds() {
            Health::Slow
        } else {
            Health::Good
        }
    }

    pub(crate) fn was_timely(&self) {
        let _ = self.strikes.fetch_update(Relaxed, Relaxed, |strikes| strikes.checked_sub(1));
    }

    pub(crate) fn was_late(&self) {
        let strikes = (self.strikes.load(Relaxed) + STRIKES_FOR_LATENESS).min(STRIKE_LIMIT);
        self.strikes.store(strikes, Relaxed);
        if strikes == STRIKE_LIMIT {
            self.slow.start();
        }
    }

    pub(crate) fn lagged(&self) {
        self.slow.start();
    }

    pub(crate) fn failed(&self) {
        self.down.start();
    }
}

/// A state that wears off after [`AVOID_FOR`].
#[derive(Default)]
struct Spell {
    /// 0 when it does not hold, which saves reading the clock.
    until_ms: AtomicU64,
}

impl Spell {
    fn start(&self) {
        self.until_ms.store(clock_ms() + AVOID_FOR.as_millis() as u64, Relaxed);
    }

    fn holds(&self) -> bool {
        let until_ms = self.until_ms.load(Relaxed);
        if until_ms == 0 {
            return false;
        }
        let holds = clock_ms() < until_ms;
        if !holds {
            self.until_ms.store(0, Relaxed);
        }
        holds
    }
}

pub(crate) fn clock_ms() -> u64 {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_late_now_and_then_stays_good() {
        let conduct = Conduct::default();
        for _ in 0..100 {
            conduct.was_late();
            (0..5).for_each(|_| conduct.was_timely());
        }
        assert_eq!(conduct.health(), Health::Good);
    }

    #[test]
    fn a_node_that_is_late_half_the_time_is_slow() {
        let conduct = Conduct::default();
        for _ in 0..4 {
            conduct.was_late();
            conduct.was_timely();
        }
        assert_eq!(conduct.health(), Health::Slow);
    }
}
