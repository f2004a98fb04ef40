//! Keeps ranges that name no version from coming out of two.
//!
//! `object_store`'s `BufReader` and Parquet's reader ask for each range as if it were their first, and never
//! say that they are done. So nothing tells their next range from a new reader's, and no name is forgotten.

use std::collections::HashMap;
use std::fmt;
use std::hash::BuildHasher;

use object_store::path::Path;
use object_store::{Error, Result};
use parking_lot::Mutex;

use crate::ObjectInfo;

const REPLACED: &str = "it has been replaced since this store gave a range of it, so a reader could mix \
                        two versions: use `if_match`, `Store::pinned`, a new store, or \
                        `Store::with_unrelated_ranges`";

/// By the hash of each name, the checksum of the object that its ranges have come from.
#[derive(Default)]
pub(super) struct Ranged(Mutex<HashMap<u64, u64>>);

impl Ranged {
    /// Fails if an earlier range of `path` came from other bytes than `object`'s.
    pub(super) fn admit(&self, path: &Path, object: &ObjectInfo) -> Result<()> {
        let mut checksums = self.0.lock();
        let name = checksums.hasher().hash_one(path);
        if *checksums.entry(name).or_insert(object.checksum) == object.checksum {
            return Ok(());
        }
        Err(Error::Precondition { path: path.to_string(), source: REPLACED.into() })
    }
}

impl fmt::Debug for Ranged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} names", self.0.lock().len())
    }
}
