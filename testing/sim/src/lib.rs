//! Runs Keelhaul's state machines in one thread, on simulated time, under faults that a seed chooses.
//!
//! A *history* is one such run. The same seed and the same source always give the same history, so
//! every failure can be replayed. `docs/testing/simulator.md` says how.

mod batch;
pub mod shard;

pub use batch::for_each_seed;
