//! Keeps a copy of a bucket in another cluster. It is only a client of both.
//!
//! A [`Mirror`] compares every name once, and follows the source's feed. Either way it learns only
//! which names to look at, and then copies what each has by that time. `docs/design/mirror.md` says why
//! any number of mirrors may run, stop or sleep without taking the destination back.

mod backlog;
mod clearance;
mod config;
mod copier;
mod echoes;
mod error;
mod lanes;
mod losses;
mod mark;
mod metrics;
mod mirror;
mod names;
mod place;
mod route;
mod session;
mod start;

pub use config::{CONNECTIONS, ConfigFile};
pub use error::Error;
pub use metrics::Metrics;
pub use mirror::{Mirror, Until};
pub use route::{Folder, Part, Route};
