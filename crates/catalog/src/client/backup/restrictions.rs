//! What a restore does not take back in time: revocations, privacy and locks.

use std::collections::HashMap;

use keelhaul_model::object::{BucketSettings, ObjectInfo, Versioning};

use crate::Result;
use crate::client::request::request_digest;
use crate::format::keys;

/// The documents by which the S3 front lets strangers read. Neither can refuse anyone anything.
const PUBLISHERS: [&str; 2] = ["s3:acl", "s3:policy"];

/// Whether these settings let strangers read anything.
pub(super) fn publishes(settings: &BucketSettings) -> bool {
    PUBLISHERS.iter().any(|name| settings.documents.contains_key(*name))
}

/// Leaves public only what the `other` settings publish in the same words.
pub(super) fn narrow(settings: &mut BucketSettings, other: Option<&BucketSettings>) {
    for name in PUBLISHERS {
        if settings.documents.get(name) != other.and_then(|it| it.documents.get(name)) {
            settings.documents.remove(name);
        }
    }
}

/// The `earlier` versioning, with the lock and the retention of the `later`.
pub(super) fn stricter(
    earlier: Option<Versioning>,
    later: Option<Versioning>,
) -> Option<Versioning> {
    let Some(later) = later.filter(|it| it.locked || it.retention_ms.is_some()) else {
        return earlier;
    };
    let earlier = earlier.unwrap_or_default();
    Some(Versioning {
        // A lock was agreed to for its own time, and must not be put on a longer one.
        keep_ms: match (earlier.locked, later.locked) {
            (true, true) | (false, false) => earlier.keep_ms.max(later.keep_ms),
            (true, false) => earlier.keep_ms,
            (false, true) => later.keep_ms,
        },
        locked: earlier.locked || later.locked,
        retention_ms: earlier.retention_ms.max(later.retention_ms),
        ..later
    })
}

/// The retention of each version that has one, and the date that is shown for its end.
#[derive(Default)]
pub(super) struct Retentions(HashMap<u64, (u64, u64)>);

impl Retentions {
    pub(super) fn note(&mut self, key: &[u8], info: &ObjectInfo) -> Result<()> {
        if info.retention_ms > 0 {
            let longest = self.0.entry(identity(key, info)?).or_default();
            *longest = (info.retention_ms, info.retain_until_ms).max(*longest);
        }
        Ok(())
    }

    pub(super) fn extend(&self, key: &[u8], info: &mut ObjectInfo) -> Result<()> {
        if !self.0.is_empty()
            && let Some(&(retention_ms, until_ms)) = self.0.get(&identity(key, info)?)
        {
            info.retention_ms = info.retention_ms.max(retention_ms);
            info.retain_until_ms = info.retain_until_ms.max(until_ms);
        }
        Ok(())
    }
}

/// It has only what no recovery changes, and so not the version's number.
fn identity(key: &[u8], info: &ObjectInfo) -> Result<u64> {
    let owner = keys::owner_at(&key[1..])?;
    let numbers = [owner.bucket_id.0, info.modified_ms, info.checksum].map(u64::to_be_bytes);
    Ok(request_digest(&[owner.name.as_bytes(), numbers.as_flattened()]))
}
