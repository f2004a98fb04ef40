//! What gateways and storage nodes know an object's name by.

use crate::BucketId;
use crate::checksum::BodySum;
use crate::chunk::Owner;

/// The CRC-64/NVME of a bucket's id, in eight big-endian bytes, and a name in it. Anybody can make two
/// names collide, so only speed may depend on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct NameHash(pub u64);

impl NameHash {
    /// That of `name` in `bucket`.
    pub fn new(bucket: BucketId, name: &str) -> Self {
        let mut sum = BodySum::default();
        sum.update(&bucket.0.to_be_bytes());
        sum.update(name.as_bytes());
        Self(sum.checksum)
    }
}

impl From<&Owner> for NameHash {
    fn from(owner: &Owner) -> Self {
        Self::new(owner.bucket_id, &owner.name)
    }
}
