//! The time by which records are stamped.

/// A shard's logical clock.
///
/// The leader adds one period to it, through the log, after it has waited for that long on its
/// monotonic clock. So it never runs faster than real time, whatever any wall clock says, and it
/// stands still while the shard has no leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Clock {
    /// The present reading.
    pub now_ms: u64,
    /// What the next tick will add.
    pub period_ms: u64,
}

impl Clock {
    /// The time to store in a record that is being written. It is the next reading, since the
    /// record will be committed before that tick is.
    pub fn stamp_ms(self) -> u64 {
        self.now_ms.saturating_add(self.period_ms)
    }
}
