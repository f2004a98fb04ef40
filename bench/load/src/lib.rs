//! Runs a workload against Keelhaul or S3, checks every byte, and reports what it saw.
//!
//! `docs/guide/bench.md` describes workloads, reports and histories. The code reads from the top down:
//!
//! - `run` takes a `session` (clients, `keys`, `history`) through the `prefill`, the `rendezvous`
//!   with other parts, and the load itself.
//! - A `driver` is one class on one connection. It plans operations, in a closed loop or when the
//!   `metronome` says that one has arrived.
//! - An `operation` asks the `store`, judges its answer, and tells the class's `meter`.
//! - A `witness` records what the `peers`, which are the other parts, say of clocks and of puts.
//! - The readers of a `feed` follow the bucket beside all that.
//! - Each follower is given a `live` channel, whose uploads it follows in turn.
//! - A `body` makes or checks the `content`, as fast as its `flow` allows.

mod body;
mod content;
mod driver;
mod error;
mod failure;
mod feed;
mod flow;
mod gather;
mod history;
mod keys;
mod live;
mod meter;
mod metronome;
mod object;
mod operation;
mod peers;
mod prefill;
mod read_back;
mod rendezvous;
mod report;
mod rng;
mod run;
mod session;
mod store;
mod timeline;
mod timers;
mod witness;
mod workload;

pub use error::Error;
pub use gather::{Gathered, gather, upload};
pub use read_back::{ReadBack, read_back};
pub use report::Report;
pub use run::{Options, run};
pub use store::{S3Config, Target};
pub use workload::{Adjustments, Part, Workload, WorkloadError};
