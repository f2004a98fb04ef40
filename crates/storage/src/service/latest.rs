//! The small chunk that was last sealed here for each name, as far as is remembered.
//!
//! A gateway asks for it while it asks the catalog. It may be of a write that failed or was replaced, so
//! the gateway decides whether to use it.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use keelhaul_model::NameHash;
use keelhaul_model::chunk::Append;
use keelhaul_mux::{Budget, Charge};
use tokio::time::Instant;

use crate::store::ChunkKey;

/// The table takes at most one part in so many of the node's memory: 57,000 to 114,000 names in 512 MiB.
const BUDGET_DIVISOR: u64 = 100;
const BUCKET_BYTES: u64 = size_of::<(NameHash, ChunkKey)>() as u64 + 1;

/// So many of the latest overwrites are remembered: enough for those whose commits are under way.
const OVERWRITES: usize = 128;

/// When the newer of its two halves is full, the older is forgotten.
#[derive(Default)]
pub(super) struct Latest {
    newer: HashMap<NameHash, ChunkKey>,
    older: HashMap<NameHash, ChunkKey>,
    /// Oldest first, each with the chunk that the name had until then.
    overwrites: VecDeque<(Instant, NameHash, ChunkKey)>,
    _charge: Option<Charge>,
}

impl Latest {
    pub(super) fn new(budget: &Budget) -> Self {
        let most = budget.usage().limit / BUDGET_DIVISOR / (2 * BUCKET_BYTES);
        // A hash table has a power of two of buckets, and fills seven eighths of them.
        let buckets = (most + 1).next_power_of_two() / 2;
        let half = || HashMap::with_capacity(buckets as usize / 8 * 7);
        let made = |charge| Self {
            newer: half(),
            older: half(),
            _charge: Some(charge),
            ..Self::default()
        };
        budget.set_aside(2 * buckets * BUCKET_BYTES).map(made).unwrap_or_default()
    }

    pub(super) fn insert(&mut self, name: NameHash, key: ChunkKey, now: Instant) {
        if self.newer.len() == self.newer.capacity() {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        if let Some(former) = self.newer.insert(name, key).or_else(|| self.older.remove(&name)) {
            if self.overwrites.len() == OVERWRITES {
                self.overwrites.pop_front();
            }
            self.overwrites.push_back((now, name, former));
        }
    }

    /// The chunk that was the name's latest so long `ago`, or else its first since.
    pub(super) fn get(&self, name: NameHash, ago: Duration, now: Instant) -> Option<ChunkKey> {
        let since = self.overwrites.iter().rev().take_while(|(at, ..)| now < *at + ago);
        let former = since.filter(|it| it.1 == name).last().map(|it| &it.2);
        former.or_else(|| self.newer.get(&name)).or_else(|| self.older.get(&name)).copied()
    }
}

/// The name whose first chunk `append` seals, if it does.
pub(super) fn name_of(append: &Append) -> Option<NameHash> {
    append.seal.as_ref()?.owner.as_ref().filter(|_| append.origin == 0).map(NameHash::from)
}

#[cfg(test)]
mod tests {
    use keelhaul_model::chunk::ChunkId;

    use super::*;

    #[test]
    fn it_remembers_the_last_names_within_its_charge() {
        let mut latest = Latest::new(&Budget::new(8 << 20));
        let room = latest.newer.capacity();
        assert!((1..(8 << 20) / BUDGET_DIVISOR).contains(&(2 * room as u64 * BUCKET_BYTES)));
        let now = Instant::now();
        (0..10_000).for_each(|name| latest.insert(NameHash(name), ChunkKey::default(), now));
        let has = |name| latest.get(NameHash(name), Duration::ZERO, now).is_some();
        assert_eq!([latest.newer.capacity(), latest.older.capacity()], [room; 2]);
        assert!((10_000 - room as u64..10_000).all(has));
        assert!(!has(0));
    }

    #[test]
    fn a_chunk_that_is_too_young_to_be_committed_gives_way_to_the_one_before_it() {
        let (mut latest, began) = (Latest::new(&Budget::new(8 << 20)), Instant::now());
        let (ms, name) = (Duration::from_millis(1), NameHash(1));
        let id = |sequence| ChunkId { upload: Some(Default::default()), sequence };
        let key = |sequence| ChunkKey::try_from(Some(id(sequence))).unwrap();
        for at in [10, 20, 30] {
            latest.insert(name, key(at), began + at * ms);
            latest.insert(NameHash(2), key(0), began + at * ms);
        }
        let found = [0, 4, 6, 16, 1000].map(|ago| latest.get(name, ago * ms, began + 35 * ms));
        assert_eq!(found, [30, 30, 20, 10, 10].map(|it| Some(key(it))));
    }
}
