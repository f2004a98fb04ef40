//! What the root shard decides, and every range must know before it counts as in force.

use keelhaul_model::object::Versioning;
use prost::Message;

use super::guard::AuditFence;
use super::records::Bucket;

/// Each part has a number, and a range takes only those that are later than its own. So terms may
/// arrive twice, late or in any order. A part that is left at its default changes nothing.
#[derive(Clone, PartialEq, Message)]
pub struct Terms {
    /// For the guard's [`revoked_in`](super::guard::Guard::revoked_in).
    #[prost(uint64, tag = "1")]
    pub revoked_in: u64,
    /// Its number is its epoch.
    #[prost(message, optional, tag = "2")]
    pub audit_fence: Option<AuditFence>,
    /// The root shard has lost the maps of these, so they make way for `audit_fence` though they are later.
    #[prost(message, repeated, tag = "3")]
    pub lost_fences: Vec<AuditFence>,
    #[prost(message, optional, boxed, tag = "4")]
    pub bucket: Option<Box<BucketTerms>>,
}

/// One bucket's part of the [`Terms`].
#[derive(Clone, Copy, PartialEq, Message)]
pub struct BucketTerms {
    /// The root's confirmed record, whose number is its [`closings`](Bucket::closings). If it is marked,
    /// it closes the bucket. Otherwise it lifts the closure of any delete that it shows to be over.
    #[prost(message, required, tag = "1")]
    pub record: Bucket,
    /// Its number is `revision`.
    #[prost(message, optional, tag = "2")]
    pub versioning: Option<Versioning>,
    /// Of the settings that `versioning` is from.
    #[prost(uint64, tag = "3")]
    pub revision: u64,
    /// The range is to record the bucket's changes, though `record` does not say so yet.
    #[prost(bool, tag = "4")]
    pub adds_feed: bool,
    /// Raises the [`expiry_fence`](super::records::BucketState::expiry_fence), which is the range's own
    /// number. To raise it twice does no harm.
    #[prost(bool, tag = "5")]
    pub fences_expiry: bool,
    /// For the state's [`undo_number`](super::records::BucketState::undo_number).
    #[prost(uint64, tag = "6")]
    pub undo_number: u64,
}

impl From<Bucket> for BucketTerms {
    fn from(record: Bucket) -> Self {
        Self { record, ..Self::default() }
    }
}

impl From<BucketTerms> for Terms {
    fn from(bucket: BucketTerms) -> Self {
        Self { bucket: Some(Box::new(bucket)), ..Self::default() }
    }
}
