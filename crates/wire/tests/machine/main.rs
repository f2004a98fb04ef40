//! The state machine: by example, by random walk, and exhaustively.

#![allow(clippy::unwrap_used, reason = "a test's helpers may panic as the test does")]

mod harness;
mod model;
mod order;
mod pace;
mod pair;
mod policy;
mod properties;
mod vectors;
mod violations;
