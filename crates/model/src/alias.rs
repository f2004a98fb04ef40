//! The numbers by which a copy can name its version before that is saved (O-139).
//!
//! An alias has the minute in which it was drawn, and so a range need only remember the recent ones.

use crate::limits::ALIASES;

const MINUTE_MS: u64 = 60_000;
const RANDOM_BITS: u32 = 24;

/// An alias for a copy that begins at `now_ms`.
pub fn draw(now_ms: u64, random: u32) -> u64 {
    ALIASES.start + ((now_ms / MINUTE_MS) << RANDOM_BITS) + u64::from(random) % (1 << RANDOM_BITS)
}

/// The start of the minute in which `alias` says that it was drawn.
pub fn date_ms(alias: u64) -> u64 {
    (alias.saturating_sub(ALIASES.start) >> RANDOM_BITS) * MINUTE_MS
}
