//! Keeps ranges that name no version from coming out of two.
//!
//! `object_store`'s `BufReader` and Parquet's reader ask for each range as if it were their first, and never
//! say that they are done. So nothing tells their next range from a new reader's, and no name is forgotten.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::hash::BuildHasher;

use object_store::path::Path;
use object_store::{Error, GetRange, ObjectMeta, Result};
use parking_lot::Mutex;

use crate::ObjectInfo;

const REPLACED: &str = "it has been replaced since this store gave a range of it, so a reader could mix \
                        two versions: use `if_match`, `Store::pinned`, a new store, or \
                        `Store::with_unrelated_ranges`";

const RESIZED: &str = "this range ends where an earlier version did, so a reader could take a part for \
                       the whole: use `if_match`, `Store::pinned`, a new store, or \
                       `Store::with_unrelated_ranges`";

#[derive(Default)]
pub(super) struct Ranged {
    /// By the hash of each name, the checksum of the object that its ranges have come from.
    checksums: Mutex<HashMap<u64, u64>>,
    /// The hash of each name with each size that the store has given for it.
    sizes: Mutex<HashSet<u64>>,
}

impl Ranged {
    /// A reader may be made from `object`, and keeps only its name and size.
    pub(super) fn note(&self, object: &ObjectMeta) {
        let mut sizes = self.sizes.lock();
        let hash = sizes.hasher().hash_one((&object.location, object.size));
        sizes.insert(hash);
    }

    /// Fails if `range` may be the last of a reader that has another version's size.
    pub(super) fn admit_end(
        &self,
        path: &Path,
        object: &ObjectInfo,
        range: &GetRange,
    ) -> Result<()> {
        let sizes = self.sizes.lock();
        let is_former =
            |end| end != object.size && sizes.contains(&sizes.hasher().hash_one((path, end)));
        match range {
            GetRange::Bounded(range) if is_former(range.end) => {
                Err(Error::Precondition { path: path.to_string(), source: RESIZED.into() })
            }
            _ => Ok(()),
        }
    }

    /// Fails if an earlier range of `path` came from other bytes than `object`'s.
    pub(super) fn admit(&self, path: &Path, object: &ObjectInfo) -> Result<()> {
        let mut checksums = self.checksums.lock();
        let name = checksums.hasher().hash_one(path);
        if *checksums.entry(name).or_insert(object.checksum) == object.checksum {
            return Ok(());
        }
        Err(Error::Precondition { path: path.to_string(), source: REPLACED.into() })
    }
}

impl fmt::Debug for Ranged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} names", self.checksums.lock().len())
    }
}
