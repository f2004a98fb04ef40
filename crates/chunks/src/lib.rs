//! The client side of the storage nodes.
//!
//! A [`Writer`] turns a stream of blocks into chunks, copied or coded, as they arrive, and a
//! [`Reader`] turns a layout back into verified blocks. Both ride through a dead, slow or damaged
//! replica. Neither keeps anything open on a storage link while it waits for its own caller:
//! every request is a bounded append or read that runs to its end by itself.

mod cache;
mod channel;
mod chunk;
mod client;
mod coded;
mod copies;
mod guess;
mod hedge;
mod held_back;
mod joiner;
mod layout;
mod linger;
mod link;
mod link_limit;
mod live;
mod loss;
mod lottery;
mod metrics;
mod node;
mod patience;
mod quorum;
mod read;
mod read_ahead;
mod reader;
mod scope;
mod source;
mod timers;
mod topology;
mod waits;
mod wanted;
mod writer;

#[cfg(fuzzing)]
pub use layout::fuzzing::layout as fuzz_layout;

pub use cache::Cache;
pub use chunk::Upload;
pub use client::{Config, StorageClient};
pub use coded::{DECODING_BYTES, Recovery, Rows};
pub use guess::Guess;
pub use joiner::Joiner;
pub use layout::{FEWEST_EXTENTS, MAX_EXTENTS};
pub use link_limit::{links_to_pay_for, most_links};
pub use live::Tail;
pub use lottery::Lottery;
pub use quorum::LastCopies;
pub use read_ahead::ReadAhead;
pub use reader::Reader;
pub use source::{OwnSource, Source};
pub use waits::Waits;
pub use writer::{Saved, Writer};
