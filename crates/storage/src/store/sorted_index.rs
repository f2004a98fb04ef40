//! A sorted set of chunks that wastes almost no memory.
//!
//! Ids arrive nearly in order, which leaves a `BTreeMap`'s nodes half empty; and a hash table
//! cannot be listed in pages, and stops the world to grow. This is a list of sorted runs, each
//! allocated to fit.

use super::chunk::ChunkKey;
use super::sealed::Sealed;

/// An insertion moves at most this many chunks.
const MAX_RUN: usize = 256;

/// A run grows by this much at a time, and shrinks when it has twice as much to spare.
const GROWTH: usize = 16;

#[derive(Default)]
pub(super) struct SortedIndex {
    /// The key at which each run but the first starts. They are kept apart from the runs so that
    /// a search does not chase a pointer at every step.
    bounds: Vec<ChunkKey>,
    /// None is empty.
    runs: Vec<Vec<Sealed>>,
    /// Their capacities, added up.
    capacity: usize,
}

impl SortedIndex {
    pub(super) fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// The memory that it has allocated.
    pub(super) fn bytes(&self) -> usize {
        self.capacity * size_of::<Sealed>()
            + self.runs.capacity() * size_of::<Vec<Sealed>>()
            + self.bounds.capacity() * size_of::<ChunkKey>()
    }

    pub(super) fn last(&self) -> Option<&Sealed> {
        self.runs.last()?.last()
    }

    pub(super) fn get(&self, key: ChunkKey) -> Option<&Sealed> {
        let (run, Ok(place)) = self.find(key) else { return None };
        Some(&self.runs[run][place])
    }

    pub(super) fn get_mut(&mut self, key: ChunkKey) -> Option<&mut Sealed> {
        let (run, Ok(place)) = self.find(key) else { return None };
        Some(&mut self.runs[run][place])
    }

    /// The key must be new.
    pub(super) fn insert(&mut self, sealed: Sealed) {
        let (number, found) = self.find(sealed.key);
        let place = found.expect_err("a seal's claim keeps a chunk from being added twice");
        if self.runs.is_empty() {
            self.runs.push(Vec::new());
        }
        let run = &mut self.runs[number];
        if run.len() == run.capacity() {
            run.reserve_exact(GROWTH);
            self.capacity += run.capacity() - run.len();
        }
        run.insert(place, sealed);
        if run.len() == MAX_RUN {
            // The upper half is the one that will grow, so it keeps the allocation. Shrinking that
            // instead leaves the allocator with scraps that are just too small for any run.
            let lower = Vec::from_iter(run.drain(..MAX_RUN / 2));
            self.capacity += lower.capacity();
            self.bounds.insert(number, run[0].key);
            self.runs.insert(number, lower);
        }
    }

    pub(super) fn remove(&mut self, key: ChunkKey) -> Option<Sealed> {
        let (number, Ok(place)) = self.find(key) else { return None };
        let run = &mut self.runs[number];
        let sealed = run.remove(place);
        if run.is_empty() {
            self.capacity -= self.runs.remove(number).capacity();
            if !self.bounds.is_empty() {
                self.bounds.remove(number.saturating_sub(1));
            }
        } else if run.capacity() - run.len() >= 2 * GROWTH {
            self.capacity -= run.capacity();
            *run = run.clone();
            self.capacity += run.capacity();
        }
        Some(sealed)
    }

    /// The chunks whose keys follow `key`, or all of them.
    pub(super) fn after(&self, key: Option<ChunkKey>) -> impl Iterator<Item = &Sealed> {
        let (run, skipped) = match key.map(|key| self.find(key)) {
            None => (0, 0),
            Some((run, Ok(place))) => (run, place + 1),
            Some((run, Err(place))) => (run, place),
        };
        self.runs[run..].iter().flatten().skip(skipped)
    }

    /// The run where `key` belongs, and where in that run it is or would be.
    fn find(&self, key: ChunkKey) -> (usize, Result<usize, usize>) {
        let number = self.bounds.partition_point(|&bound| bound <= key);
        let run = self.runs.get(number).map_or(&[][..], Vec::as_slice);
        (number, run.binary_search_by_key(&key, |sealed| sealed.key))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn key(number: u32) -> ChunkKey {
        let mut key = ChunkKey::default();
        key.0[..4].copy_from_slice(&number.to_be_bytes());
        key
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn behaves_like_a_sorted_set(
            steps in prop::collection::vec((any::<bool>(), 0..2000u32, 1..700u32, 1..4usize), 1..20)
        ) {
            let (mut sorted_index, mut model) = (SortedIndex::default(), BTreeSet::new());
            for (add, start, length, stride) in steps {
                for key in (start..start + length).step_by(stride).map(key) {
                    prop_assert_eq!(sorted_index.get(key).is_some(), model.contains(&key));
                    if !add {
                        prop_assert_eq!(sorted_index.remove(key).is_some(), model.remove(&key));
                    } else if model.insert(key) {
                        sorted_index.insert(Sealed { key, ..Sealed::default() });
                    }
                }
                prop_assert!(sorted_index.after(None).map(|sealed| &sealed.key).eq(&model));
                let rest = sorted_index.after(Some(key(start))).map(|sealed| &sealed.key);
                prop_assert!(rest.eq(model.range(key(start + 1)..)));
                prop_assert_eq!(sorted_index.is_empty(), model.is_empty());
                let capacity: usize = sorted_index.runs.iter().map(Vec::capacity).sum();
                prop_assert_eq!(sorted_index.capacity, capacity);
            }
        }
    }

    #[test]
    fn keys_that_come_in_order_leave_little_unused() {
        let mut sorted_index = SortedIndex::default();
        (0..50_000).for_each(|n| sorted_index.insert(Sealed { key: key(n), ..Sealed::default() }));
        assert!(sorted_index.runs.iter().map(Vec::capacity).sum::<usize>() < 50_500);
    }
}
