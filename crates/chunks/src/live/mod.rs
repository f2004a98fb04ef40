//! Chunks that are read while they are written. `docs/design/live.md` has the whole path.

mod check;
mod growth;
mod read;
mod write;

pub(crate) use growth::GrowthWaits;
pub use read::Tail;
pub(crate) use write::LiveChunks;
