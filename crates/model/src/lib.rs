//! Keelhaul's vocabulary: names, requests, errors, checksums and the cluster map.

pub mod checksum;
pub mod defect;
mod error;
mod etag;
pub mod limits;
mod part_set;
pub mod units;

pub use error::{Error, ErrorKind};
pub use etag::etag_digest;
pub use keelhaul_wire::{BLOCK_SIZE, Outcome};
pub use part_set::PartSet;

/// What a client and a gateway say to each other.
#[allow(missing_docs, clippy::large_enum_variant)]
pub mod object {
    include!(concat!(env!("OUT_DIR"), "/keelhaul.object.rs"));
}

/// Chunks, layouts, and the requests that storage nodes serve.
#[allow(missing_docs, clippy::large_enum_variant)]
pub mod chunk {
    include!(concat!(env!("OUT_DIR"), "/keelhaul.chunk.rs"));
}

/// The cluster map.
#[allow(missing_docs)]
pub mod cluster {
    include!(concat!(env!("OUT_DIR"), "/keelhaul.cluster.rs"));
}
