//! The fault suite: a real cluster under load, seeded faults on every role, and the checker's
//! verdict on all that the clients saw. `docs/testing/fault-suite.md` describes it.
//!
//! ```no_run
//! use keelhaul_lab::faults::{Schedule, Kind, Plan, Suite};
//!
//! Suite::run(&Plan::default(), |suite| {
//!     let mut schedule = Schedule::new(suite.lab(), Kind::all(), 7);
//!     for _ in 0..20 {
//!         suite.endure(&[schedule.draw()]);
//!     }
//! });
//! ```

mod creep;
mod fault;
mod load;
mod schedule;
mod service;
mod suite;
mod watch;

pub use creep::{Trend, Trends};
pub use fault::{Fault, Kind};
pub use schedule::Schedule;
pub use suite::{Plan, Suite, Summary};
