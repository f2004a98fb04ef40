//! Chunks that are kept as pieces. `keelhaul-coding` has their format.

mod rows;

pub use rows::{Recovery, Rows};
