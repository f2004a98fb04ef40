//! The seals of a slow upload linger on their nodes, for a sync that others share.
//!
//! Alone, each costs its six or nine nodes two syncs. Only a node knows what all gateways send it, so the wait is there.

use std::time::Duration;

/// Longer shares more syncs, and both delays the end of a slow upload and keeps its last stripe for longer.
pub(crate) const LINGER: Duration = Duration::from_millis(100);

/// An upload is slow if it has lasted this long, and has moved less than a MB in each second. Lingering
/// then adds a thirtieth to its time at most.
const SLOW_AFTER_MS: u64 = 30 * LINGER.as_millis() as u64;
const SLOW_BYTES_A_MS: u64 = 1000;

/// Whether an upload is slow, if it began at `started_ms` and has moved so many `bytes`.
pub(crate) fn is_slow(started_ms: u64, bytes: u64, now_ms: u64) -> bool {
    let lasted_ms = now_ms.saturating_sub(started_ms);
    lasted_ms >= SLOW_AFTER_MS && bytes / SLOW_BYTES_A_MS < lasted_ms
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_upload_that_has_lasted_and_moved_little_is_slow() {
        assert!(is_slow(0, 1 << 20, 20_001));
        assert!(is_slow(15_000, 300_000, 20_099));
        // Brief, fast, and dated by a clock that has since been set back.
        for (started_ms, bytes) in [(19_000, 300_000), (0, 32 << 20), (90_000, 300_000)] {
            assert!(!is_slow(started_ms, bytes, 20_001));
        }
    }
}
