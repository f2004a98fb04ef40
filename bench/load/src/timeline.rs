//! When a run's phases begin and end.

use std::ops::Range;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use crate::timers::GRACE;
use crate::workload::{Class, Workload};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeline {
    /// The warm-up begins.
    pub start: Instant,
    /// Counting begins.
    pub zero: Instant,
    pub end: Instant,
}

impl Timeline {
    pub(crate) fn new(workload: &Workload, start: Instant) -> Self {
        let zero = start + workload.warmup.0;
        Self { start, zero, end: zero + workload.duration.0 }
    }

    /// When operations of `class` may start.
    pub(crate) fn window(&self, class: &Class) -> Range<Instant> {
        let at = |time: Duration| self.zero + time.min(self.end - self.zero);
        class.active.map_or(self.start..self.end, |[from, to]| at(from.0)..at(to.0))
    }

    /// How many seconds are counted. The last may be short.
    pub(crate) fn seconds(&self) -> usize {
        (self.end - self.zero).as_secs_f64().ceil() as usize
    }

    /// The counted second that is nearest to `moment`.
    pub(crate) fn second(&self, moment: Instant) -> usize {
        (moment.saturating_duration_since(self.zero).as_secs() as usize).min(self.seconds() - 1)
    }

    pub(crate) fn counts(&self, moment: Instant) -> bool {
        (self.zero..self.end).contains(&moment)
    }

    /// The wait of an operation that never succeeds: longer than the whole run.
    pub(crate) fn for_ever(&self) -> Duration {
        self.end - self.start + GRACE + Duration::from_secs(1)
    }
}

/// `moment` as time since 1970. The wall clock is read once, so these times never go back.
pub(crate) fn unix_time(moment: Instant) -> Duration {
    static ANCHOR: LazyLock<(Instant, Duration)> = LazyLock::new(|| {
        (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or(Duration::ZERO))
    });
    let (anchor, unix) = *ANCHOR;
    (unix + moment.saturating_duration_since(anchor))
        .saturating_sub(anchor.saturating_duration_since(moment))
}

/// Tells the clock of [`unix_time`] in this process from that of any other.
pub(crate) fn clock_name() -> String {
    static NAME: LazyLock<u64> = LazyLock::new(rand::random);
    format!("{:x}", *NAME)
}
