//! The catalog's stored format, and the rules that its shards run.
//!
//! The rules run on a shard's leader, through [`evaluate`]. They turn a command into an answer and
//! changes to keys. They do no I/O and read no clock. The catalog's client shares only
//! [`mod@format`] with them.

mod context;
mod error;
pub mod evaluate;
#[expect(missing_docs, reason = "most fields of the messages say what they are")]
pub mod format;
mod rules;

pub use error::Error;
pub use rules::{Purgeable, holds};

type Result<T, E = Error> = std::result::Result<T, E>;
