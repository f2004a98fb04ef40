//! Slow uploads seal their chunks together, ten times a second.
//!
//! Alone, each costs its six or nine nodes two syncs, and its shard a commit. Together they share those.
//! The rounds go by the wall clock, so that all gateways have the same ones. Nothing but speed depends on it.

use std::time::Duration;

/// Longer shares more syncs, delays the end of a slow upload for longer, and makes each round a larger burst.
const ROUND_MS: u64 = 100;

/// An upload is slow if it has lasted this long, and has moved less than a MB in each second. A round
/// then adds a thirtieth to its time at most.
const SLOW_AFTER_MS: u64 = 30 * ROUND_MS;
const SLOW_BYTES_A_MS: u64 = 1000;

/// How long a seal is to wait, if its upload began at `started_ms` and has moved so many `bytes`.
pub(crate) fn wait_for_round(started_ms: u64, bytes: u64, now_ms: u64) -> Option<Duration> {
    let lasted_ms = now_ms.saturating_sub(started_ms);
    let is_slow = lasted_ms >= SLOW_AFTER_MS && bytes / SLOW_BYTES_A_MS < lasted_ms;
    is_slow.then(|| Duration::from_millis(ROUND_MS - now_ms % ROUND_MS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_slow_uploads_wait_and_all_until_the_same_instant() {
        let ends_at = |started_ms, bytes, now_ms| {
            wait_for_round(started_ms, bytes, now_ms).map(|it| now_ms + it.as_millis() as u64)
        };
        assert_eq!(ends_at(0, 1 << 20, 20_001), Some(20_100));
        assert_eq!(ends_at(15_000, 300_000, 20_099), Some(20_100));
        // Brief, fast, and dated by a clock that has since been set back.
        for (started_ms, bytes) in [(19_000, 300_000), (0, 32 << 20), (90_000, 300_000)] {
            assert_eq!(ends_at(started_ms, bytes, 20_001), None);
        }
    }
}
