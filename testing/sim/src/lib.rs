//! Runs Keelhaul's code in one thread, on simulated time, under faults that a seed chooses.
//!
//! A *history* is one such run. The same seed and the same source always give the same history, so
//! every failure can be replayed. `docs/testing/simulator.md` says how.
//!
//! This library simulates one catalog shard, in two ways, and has the [`model`] of a bucket. The program
//! beside it also simulates a whole cluster.

mod batch;
mod log;
pub mod model;
pub mod proof;
pub mod shard;

pub use batch::{TUNABLES, for_each_seed};
pub use log::MemoryLog;

fn panic_text(panic: &dyn std::any::Any) -> String {
    let text = panic.downcast_ref::<&str>().map(|text| (*text).to_owned());
    text.or_else(|| panic.downcast_ref::<String>().cloned()).unwrap_or_default()
}
