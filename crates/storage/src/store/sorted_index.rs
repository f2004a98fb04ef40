//! A sorted set of chunks that wastes almost no memory.
//!
//! Ids arrive nearly in order, which leaves a `BTreeMap`'s nodes half empty; and a hash table
//! cannot be listed in pages, and stops the world to grow. This is a list of sorted runs, each
//! [packed](super::packed) and allocated to fit.

use super::chunk::ChunkKey;
use super::packed::Packed;
use super::sealed::Sealed;

/// An insertion moves at most this many chunks.
pub(super) const MAX_RUN: usize = 256;

/// Fewer chunks than this are put into a run one by one, which is quicker than packing it again.
const FEW: usize = 16;

#[derive(Default)]
pub(super) struct SortedIndex {
    /// The key at which each run but the first starts. They are kept apart from the runs so that
    /// a search does not chase a pointer at every step.
    bounds: Vec<ChunkKey>,
    /// None is empty.
    runs: Vec<Packed>,
    /// What they have allocated, added up.
    run_bytes: usize,
}

impl SortedIndex {
    pub(super) fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// The memory that it has allocated.
    pub(super) fn bytes(&self) -> usize {
        self.run_bytes
            + self.runs.capacity() * size_of::<Packed>()
            + self.bounds.capacity() * size_of::<ChunkKey>()
    }

    pub(super) fn last(&self) -> Option<Sealed> {
        self.runs.last().map(|run| run.get(run.len() - 1))
    }

    pub(super) fn get(&self, key: ChunkKey) -> Option<Sealed> {
        let (run, Ok(place)) = self.find(key) else { return None };
        Some(self.runs[run].get(place))
    }

    /// Returns false, and does nothing, if the key is not new.
    pub(super) fn insert(&mut self, sealed: &Sealed) -> bool {
        let (number, Err(place)) = self.find(sealed.key) else { return false };
        if self.runs.is_empty() {
            self.replace(0, &[*sealed]);
        } else if self.edit(number, |run| run.insert(place, sealed)) > MAX_RUN {
            self.replace(number, &Vec::from_iter(self.runs[number].from(0)));
        }
        true
    }

    /// Inserts chunks that are in order of key, and returns those whose keys were not new.
    pub(super) fn extend(&mut self, mut chunks: &[Sealed]) -> Vec<Sealed> {
        let mut repeats = Vec::new();
        while let Some(first) = chunks.first() {
            let (number, _) = self.find(first.key);
            let end = self.bounds.get(number);
            let belonging;
            (belonging, chunks) =
                chunks.split_at(chunks.partition_point(|it| end.is_none_or(|&end| it.key < end)));
            if belonging.len() < FEW {
                repeats.extend(belonging.iter().filter(|sealed| !self.insert(sealed)));
                continue;
            }
            let mut merged =
                Vec::from_iter(self.runs.get(number).iter().flat_map(|run| run.from(0)));
            merged.extend(belonging);
            merged.sort_by_key(|sealed| sealed.key);
            merged.dedup_by(|later, earlier| {
                repeats.extend((later.key == earlier.key).then_some(*later));
                later.key == earlier.key
            });
            self.replace(number, &merged);
        }
        repeats
    }

    pub(super) fn remove(&mut self, key: ChunkKey) -> Option<Sealed> {
        let (number, Ok(place)) = self.find(key) else { return None };
        let sealed = self.runs[number].get(place);
        if self.edit(number, |run| run.remove(place)) == 0 {
            self.run_bytes -= self.runs.remove(number).bytes();
            if !self.bounds.is_empty() {
                self.bounds.remove(number.saturating_sub(1));
            }
        } else if number > 0 && self.runs[number - 1].len() + self.runs[number].len() <= MAX_RUN / 4
        {
            let run = self.runs.remove(number);
            self.run_bytes -= run.bytes();
            self.bounds.remove(number - 1);
            self.replace(
                number - 1,
                &Vec::from_iter(self.runs[number - 1].from(0).chain(run.from(0))),
            );
        }
        Some(sealed)
    }

    /// The chunks whose keys follow `key`, or all of them.
    pub(super) fn after(&self, key: Option<ChunkKey>) -> impl Iterator<Item = Sealed> {
        let (run, mut skipped) = match key.map(|key| self.find(key)) {
            None => (0, 0),
            Some((run, Ok(place))) => (run, place + 1),
            Some((run, Err(place))) => (run, place),
        };
        self.runs[run..].iter().flat_map(move |run| run.from(std::mem::take(&mut skipped)))
    }

    /// The run where `key` belongs, and where in that run it is or would be.
    fn find(&self, key: ChunkKey) -> (usize, Result<usize, usize>) {
        let number = self.bounds.partition_point(|&bound| bound <= key);
        (number, self.runs.get(number).map_or(Err(0), |run| run.search(key)))
    }

    /// Returns the run's new length.
    fn edit(&mut self, number: usize, edit: impl FnOnce(&mut Packed)) -> usize {
        let run = &mut self.runs[number];
        self.run_bytes -= run.bytes();
        edit(run);
        self.run_bytes += run.bytes();
        run.len()
    }

    /// Puts runs of equal length that hold `chunks` in the place of one run, or of none if it is empty.
    fn replace(&mut self, number: usize, chunks: &[Sealed]) {
        let parts = chunks.chunks(chunks.len().div_ceil(chunks.len().div_ceil(MAX_RUN)));
        self.bounds.splice(number..number, parts.clone().skip(1).map(|part| part[0].key));
        let runs = Vec::from_iter(parts.map(Packed::new));
        self.run_bytes += runs.iter().map(Packed::bytes).sum::<usize>();
        let replaced = self.runs.splice(number..self.runs.len().min(number + 1), runs);
        self.run_bytes -= replaced.map(|run| run.bytes()).sum::<usize>();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::store::piece_role::PieceRole;

    fn key(number: u32) -> ChunkKey {
        let mut key = ChunkKey::default();
        key.0[..4].copy_from_slice(&number.to_be_bytes());
        key
    }

    /// Each field has a width of its own, from nothing to all that its type holds.
    fn chunk(key: ChunkKey, random: &mut SmallRng) -> Sealed {
        let role = PieceRole::new(random.random_range(0..3), random.random_range(0..9));
        let mut any = || random.random::<u64>().unbounded_shr(random.random_range(0..=64));
        let [size, segment, entry, offset] = [(); 4].map(|()| any() as u32);
        let (checksum, head_length, role) = (any(), any() as u16, role.unwrap_or_default());
        Sealed { key, size, checksum, role, segment, entry, offset, head_length }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn behaves_like_a_sorted_set(
            steps in prop::collection::vec((any::<[bool; 2]>(), 0..2000u32, 1..700u32, 1..4usize), 1..20)
        ) {
            let (mut sorted_index, mut model) = (SortedIndex::default(), BTreeMap::new());
            let random = &mut SmallRng::seed_from_u64(0);
            for ([add, at_once], start, length, stride) in steps {
                let keys = (start..start + length).step_by(stride).map(key);
                let (chunks, mut repeats) = (Vec::from_iter(keys.map(|it| chunk(it, random))), Vec::new());
                for sealed in &chunks {
                    prop_assert_eq!(sorted_index.get(sealed.key), model.get(&sealed.key).copied());
                    if !add {
                        prop_assert_eq!(sorted_index.remove(sealed.key), model.remove(&sealed.key));
                        continue;
                    }
                    let is_new = model.entry(sealed.key).or_insert(*sealed) == sealed;
                    repeats.extend((!is_new).then_some(*sealed));
                    prop_assert!(at_once || sorted_index.insert(sealed) == is_new);
                }
                if add && at_once {
                    prop_assert_eq!(sorted_index.extend(&chunks), repeats);
                }
                prop_assert!(sorted_index.after(None).eq(model.values().copied()));
                let rest = model.range(key(start + 1)..).map(|(_, sealed)| *sealed);
                prop_assert!(sorted_index.after(Some(key(start))).eq(rest));
                prop_assert_eq!(sorted_index.is_empty(), model.is_empty());
                let run_bytes: usize = sorted_index.runs.iter().map(Packed::bytes).sum();
                prop_assert_eq!(sorted_index.run_bytes, run_bytes);
            }
        }
    }

    #[test]
    fn pieces_that_come_in_order_take_under_30_bytes_each() {
        let (mut sorted_index, random) = (SortedIndex::default(), &mut SmallRng::seed_from_u64(0));
        for number in 0..50_000 {
            let (started_ms, entry) = (u64::from(number) * 600, number * 24 % 200_000);
            let upload = keelhaul_model::chunk::UploadId { started_ms, random: random.random() };
            sorted_index.insert(&Sealed {
                key: ChunkKey::new(upload, 0),
                size: random.random_range(300_000..6_000_000),
                checksum: random.random(),
                role: PieceRole::new(2, random.random_range(0..9)).unwrap(),
                segment: number * 24 / 200_000 * 180,
                entry,
                offset: (64 << 20) - entry * 240,
                head_length: random.random_range(50..200),
            });
        }
        assert!(sorted_index.bytes() < 50_000 * 30, "{} bytes", sorted_index.bytes());
    }
}
