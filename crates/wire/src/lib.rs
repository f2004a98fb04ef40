//! The Keelhaul connection as a state machine, with no I/O and no clock.

mod code;

pub use code::{Code, Outcome};

/// The most bytes that a block holds. Credit is counted in blocks.
pub const BLOCK_SIZE: usize = 16 * 1024;
