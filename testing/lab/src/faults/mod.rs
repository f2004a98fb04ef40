//! The fault suite: a real cluster under load, seeded faults on every role, and the checker's
//! verdict on all that the clients saw. `docs/testing/fault-suite.md` describes it.
//!
//! ```no_run
//! use keelhaul_lab::faults::{Deck, Kind, Plan, Suite};
//!
//! Suite::run(&Plan::default(), |suite| {
//!     let mut deck = Deck::new(suite.lab(), Kind::all(), 7);
//!     for _ in 0..20 {
//!         suite.endure(&[deck.draw()]);
//!     }
//! });
//! ```

mod creep;
mod deck;
mod fault;
mod load;
mod suite;
mod watch;

pub use creep::{Trend, Trends};
pub use deck::Deck;
pub use fault::{Fault, Kind};
pub use suite::{Plan, Suite, Tally};
