//! The small chunk that was last sealed here for each name, as far as is remembered.
//!
//! A gateway asks for it while it asks the catalog. It may be of a write that failed or was replaced, so
//! the gateway decides whether to use it.

use std::collections::HashMap;

use keelhaul_model::NameHash;
use keelhaul_model::chunk::Append;
use keelhaul_mux::{Budget, Charge};

use crate::store::ChunkKey;

/// The table takes at most one part in so many of the node's memory: 57,000 to 114,000 names in 512 MiB.
const BUDGET_DIVISOR: u64 = 100;
const BUCKET_BYTES: u64 = size_of::<(NameHash, ChunkKey)>() as u64 + 1;

/// When the newer of its two halves is full, the older is forgotten.
#[derive(Default)]
pub(super) struct Latest {
    newer: HashMap<NameHash, ChunkKey>,
    older: HashMap<NameHash, ChunkKey>,
    _charge: Option<Charge>,
}

impl Latest {
    pub(super) fn new(budget: &Budget) -> Self {
        let most = budget.usage().limit / BUDGET_DIVISOR / (2 * BUCKET_BYTES);
        // A hash table has a power of two of buckets, and fills seven eighths of them.
        let buckets = (most + 1).next_power_of_two() / 2;
        let half = || HashMap::with_capacity(buckets as usize / 8 * 7);
        let made = |charge| Self { newer: half(), older: half(), _charge: Some(charge) };
        budget.set_aside(2 * buckets * BUCKET_BYTES).map(made).unwrap_or_default()
    }

    pub(super) fn insert(&mut self, name: NameHash, key: ChunkKey) {
        if self.newer.len() == self.newer.capacity() {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.newer.insert(name, key);
    }

    pub(super) fn get(&self, name: NameHash) -> Option<ChunkKey> {
        self.newer.get(&name).or_else(|| self.older.get(&name)).copied()
    }
}

/// The name whose first chunk `append` seals, if it does.
pub(super) fn name_of(append: &Append) -> Option<NameHash> {
    append.seal.as_ref()?.owner.as_ref().filter(|_| append.origin == 0).map(NameHash::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_remembers_the_last_names_within_its_charge() {
        let mut latest = Latest::new(&Budget::new(8 << 20));
        let room = latest.newer.capacity();
        assert!((1..(8 << 20) / BUDGET_DIVISOR).contains(&(2 * room as u64 * BUCKET_BYTES)));
        (0..10_000).for_each(|name| latest.insert(NameHash(name), ChunkKey::default()));
        assert_eq!([latest.newer.capacity(), latest.older.capacity()], [room; 2]);
        assert!((10_000 - room as u64..10_000).all(|name| latest.get(NameHash(name)).is_some()));
        assert!(latest.get(NameHash(0)).is_none());
    }
}
