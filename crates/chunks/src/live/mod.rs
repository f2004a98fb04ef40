//! Chunks that are read while they are written. `docs/design/live.md` has the whole path.

mod check;
mod read;
mod rest;
mod write;

pub use read::Tail;
pub(crate) use rest::Rests;
pub(crate) use write::LiveChunks;
