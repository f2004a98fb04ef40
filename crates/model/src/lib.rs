//! Keelhaul's vocabulary: names, requests, errors, checksums and the cluster map.

pub mod address;
pub mod alias;
pub mod checksum;
mod cluster_map;
pub mod column;
mod dates;
pub mod defect;
pub mod digest_changes;
mod error;
mod etag;
pub mod hearing;
mod id;
pub mod level;
pub mod limits;
pub mod log_batch;
mod metadata;
pub mod mirror;
mod name_hash;
mod node_status;
pub mod note;
pub mod paged;
mod part_set;
pub mod path;
mod priority;
mod program;
pub mod proto;
mod retry_budget;
pub mod time_left;
pub mod units;
mod usage;
mod versions;

pub use error::{Error, ErrorKind};
pub use etag::etag_digest;
pub use id::{BucketId, ColumnId, Epoch, GroupId, NodeId, ShardId, Stamp, Term, Version};
pub use keelhaul_wire::{BLOCK_SIZE, Outcome};
pub use name_hash::NameHash;
pub use paged::Paged;
pub use part_set::PartSet;
pub use priority::Priority;
pub use retry_budget::RetryBudget;
pub use versions::TAGS_ATTRIBUTE;

/// The wall clock, in the Unix milliseconds that messages and records carry. Such times decide when
/// records may be purged, and are shown to people. They never decide order.
pub fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

/// What a client and a gateway say to each other.
#[allow(missing_docs, clippy::large_enum_variant)]
pub mod object {
    pub use crate::metadata::{Attributes, Metadata};

    include!(concat!(env!("OUT_DIR"), "/keelhaul.object.rs"));

    /// A part has the version 0.
    impl From<PartInfo> for Written {
        fn from(PartInfo { size, checksum, modified_ms, .. }: PartInfo) -> Self {
            Self { size, checksum, modified_ms, ..Self::default() }
        }
    }
}

/// Chunks, layouts, and the requests that storage nodes serve.
#[allow(missing_docs, clippy::large_enum_variant)]
pub mod chunk {
    include!(concat!(env!("OUT_DIR"), "/keelhaul.chunk.rs"));
}

/// The cluster map.
#[allow(missing_docs)]
pub mod cluster {
    pub use crate::cluster_map::ClusterMap;

    include!(concat!(env!("OUT_DIR"), "/keelhaul.cluster.rs"));
}
