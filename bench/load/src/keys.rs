//! A workload's keys: their names and sizes, which to pick, and what is known about each.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use rand::Rng;
use rand_distr::Zipf;

use crate::content::OpId;
use crate::rng::SplitMix;
use crate::workload::{Op, Part, Popularity, Sizes, Workload};

/// So that no set's names can start with another's prefix.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');

/// Nothing is remembered about the later keys of a huge set, so reads of them are judged by their
/// bytes alone.
const MAX_REMEMBERED: u32 = 1 << 22;

/// One set of keys.
pub(crate) struct Keys {
    /// What every name in the set starts with.
    pub prefix: String,
    /// 0 if every write makes a new key.
    pub count: u64,
    sizes: Sizes,
    popularity: Popularity,
    rng: SplitMix,
    part: Part,
    deleted_by: DeletedBy,
    /// By key number, if the set has a count.
    knowledge: Box<[Mutex<Knowledge>]>,
    /// The keys in the order that they were saved, if any class picks by that.
    saved: Option<boxcar::Vec<(u64, Mutex<Knowledge>)>>,
    anything_saved: AtomicBool,
    prefilled: AtomicBool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum DeletedBy {
    Nobody,
    ThisProcess,
    /// Another part, or perhaps another process that runs the classes left out here.
    Others,
}

/// One key, for the length of an operation.
pub(crate) struct Key<'a> {
    pub name: String,
    /// A key keeps its size however often it is written.
    pub size: u64,
    number: u64,
    set: &'a Keys,
    knowledge: Option<&'a Mutex<Knowledge>>,
}

/// What this process knows about a key from its own operations.
#[derive(Clone, Copy, Default)]
pub(crate) struct Knowledge {
    /// The version last seen, if the object was there.
    pub version: Option<u64>,
    /// A put succeeded, and no delete can have taken effect after it.
    present: bool,
    deletes_started: u32,
    /// Running, or ended with an unknown outcome.
    deletes_unsettled: u32,
}

impl Keys {
    pub(crate) fn new(workload: &Workload, index: usize, part: Part) -> Self {
        let set = &workload.sets[index];
        let classes = || workload.classes.iter().filter(|class| class.set == index);
        let deleters = || classes().filter(|class| class.op == Op::Delete);
        let shared = set.count > 0 && (part.count > 1 || deleters().any(|class| class.left_out));
        let by_age = set.count == 0 || matches!(set.popularity, Popularity::Recent(_));
        let is_read = classes().any(|class| class.op != Op::Put && !class.left_out);
        Self {
            prefix: format!("{}/", utf8_percent_encode(&set.name, ESCAPED)),
            count: set.count.into(),
            sizes: set.size,
            popularity: set.popularity,
            rng: SplitMix::new(workload.seed).named(&set.name),
            part,
            deleted_by: match deleters().next() {
                None => DeletedBy::Nobody,
                Some(_) if shared => DeletedBy::Others,
                Some(_) => DeletedBy::ThisProcess,
            },
            knowledge: (0..set.count.min(MAX_REMEMBERED)).map(|_| Mutex::default()).collect(),
            saved: (by_age && is_read).then(boxcar::Vec::new),
            anything_saved: AtomicBool::new(false),
            prefilled: AtomicBool::new(false),
        }
    }

    /// An earlier run, or another part, has saved some of the keys.
    pub(crate) fn assume_saved(&self) {
        self.anything_saved.store(true, Relaxed);
    }

    /// Every part has saved its share of the keys.
    pub(crate) fn mark_prefilled(&self) {
        self.assume_saved();
        self.prefilled.store(true, Relaxed);
    }

    /// Whether every key exists for the whole run.
    pub(crate) fn is_complete(&self) -> bool {
        self.deleted_by == DeletedBy::Nobody && self.prefilled.load(Relaxed)
    }

    /// The key that the put `id` writes. `turn` counts its class's picks.
    pub(crate) fn pick_to_write(&self, id: OpId, rng: &mut SplitMix, turn: &AtomicU64) -> Key<'_> {
        match (self.count, self.popularity) {
            (0, _) => self.new_key(id, None),
            // Writing only what was lately written would soon leave one key in use.
            (count, Popularity::Recent(_)) => self.numbered(rng.random_range(0..count)),
            (count, _) => self.numbered(self.rank(count, rng, turn)),
        }
    }

    /// The key to read or delete, unless nothing is saved yet.
    pub(crate) fn pick_to_read(
        &self,
        run: u64,
        rng: &mut SplitMix,
        turn: &AtomicU64,
    ) -> Option<Key<'_>> {
        if let Some(saved) = self.saved.as_ref().filter(|saved| !saved.is_empty()) {
            let rank = self.rank(saved.count() as u64, rng, turn) as usize;
            // An entry may still be on its way in; one nearby will do.
            let (number, knowledge) = (0..=rank).rev().find_map(|rank| saved.get(rank))?;
            return Some(match self.count {
                0 => self.new_key(OpId { run, serial: *number }, Some(knowledge)),
                _ => self.numbered(*number),
            });
        }
        let readable = self.count > 0 && self.anything_saved.load(Relaxed);
        readable.then(|| self.numbered(self.rank(self.count, rng, turn)))
    }

    fn rank(&self, count: u64, rng: &mut SplitMix, turn: &AtomicU64) -> u64 {
        match self.popularity {
            Popularity::Uniform => rng.random_range(0..count),
            Popularity::Recent(last) => rng.random_range(count.saturating_sub(last)..count),
            Popularity::Zipf(exponent) => Zipf::new(count as f64, exponent)
                .map_or(0, |zipf| (rng.sample(zipf) as u64).clamp(1, count) - 1),
            Popularity::Sequential => {
                // Parts that share a set start at different places in it.
                let start = self.count * u64::from(self.part.index) / u64::from(self.part.count);
                (start + turn.fetch_add(1, Relaxed)) % count
            }
        }
    }

    /// A key of a set that has a count.
    pub(crate) fn numbered(&self, number: u64) -> Key<'_> {
        let name = format!("{}{number:010}", self.prefix);
        self.key(name, number, self.knowledge.get(number as usize))
    }

    fn new_key<'a>(&'a self, id: OpId, knowledge: Option<&'a Mutex<Knowledge>>) -> Key<'a> {
        self.key(format!("{}{id}", self.prefix), id.serial, knowledge)
    }

    /// The key called `name`, if the set can have one.
    pub(crate) fn named(&self, name: &str) -> Option<Key<'_>> {
        let rest = name.strip_prefix(&self.prefix)?;
        let key = match self.count {
            0 => self.new_key(rest.parse().ok()?, None),
            count => self.numbered(rest.parse().ok().filter(|&number| number < count)?),
        };
        (key.name == name).then_some(key)
    }

    fn key<'a>(
        &'a self,
        name: String,
        number: u64,
        known: Option<&'a Mutex<Knowledge>>,
    ) -> Key<'a> {
        let size = self.sizes.draw(&mut self.rng.fork(number));
        Key { name, size, number, set: self, knowledge: known }
    }
}

impl<'a> Key<'a> {
    pub(crate) fn set(&self) -> &'a Keys {
        self.set
    }

    pub(crate) fn number(&self) -> u64 {
        self.number
    }

    /// To be taken before an operation starts, and handed back when it has ended.
    pub(crate) fn knowledge(&self) -> Knowledge {
        self.knowledge.map(|knowledge| *knowledge.lock()).unwrap_or_default()
    }

    /// Whether "not found" would be a wrong answer to a read that began with `before`.
    pub(crate) fn must_exist(&self, before: Knowledge) -> bool {
        let undisturbed = self.set.deleted_by != DeletedBy::Others
            && self.knowledge().deletes_started == before.deletes_started;
        self.set.is_complete() || (before.present && undisturbed)
    }

    /// A read found this version, or no object.
    pub(crate) fn seen(&self, version: Option<u64>) {
        self.update(|knowledge| knowledge.version = version);
    }

    /// A put that began with `before` has succeeded.
    pub(crate) fn saved(&self, before: Knowledge, version: Option<u64>) {
        self.update(|now| {
            now.version = version;
            now.present |=
                before.deletes_unsettled == 0 && now.deletes_started == before.deletes_started;
        });
        if let Some(saved) = &self.set.saved {
            let knowledge = Knowledge { version, present: true, ..Knowledge::default() };
            saved.push((self.number, Mutex::new(knowledge)));
        }
        // Read first, so that the cache line stays shared.
        if !self.set.anything_saved.load(Relaxed) {
            self.set.assume_saved();
        }
    }

    pub(crate) fn delete_started(&self) {
        self.update(|knowledge| {
            knowledge.present = false;
            knowledge.deletes_started = knowledge.deletes_started.wrapping_add(1);
            knowledge.deletes_unsettled += 1;
        });
    }

    /// A delete has taken effect, or never will.
    pub(crate) fn delete_settled(&self) {
        self.update(|knowledge| knowledge.deletes_unsettled -= 1);
    }

    fn update(&self, change: impl FnOnce(&mut Knowledge)) {
        if let Some(knowledge) = self.knowledge {
            change(&mut knowledge.lock());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::EXAMPLE;

    fn with_deletes(part: &str) -> Keys {
        let workload = Workload::parse(&EXAMPLE.replace("\"get\"", "\"delete\"")).unwrap();
        Keys::new(&workload, 0, part.parse().unwrap())
    }

    #[test]
    fn reads_wait_for_a_saved_key_and_then_pick_among_the_recent_ones() {
        let keys = Keys::new(&Workload::parse(EXAMPLE).unwrap(), 1, Part::WHOLE);
        let (mut rng, turn) = (SplitMix::new(1), AtomicU64::new(0));
        assert!(keys.pick_to_read(5, &mut rng, &turn).is_none());
        let written: Vec<_> =
            (0..30).map(|n| keys.pick_to_write(OpId::new(5, 1, n), &mut rng, &turn)).collect();
        written.iter().for_each(|key| key.saved(key.knowledge(), None));
        for _ in 0..100 {
            let read = keys.pick_to_read(5, &mut rng, &turn).unwrap();
            assert!(written[20..].iter().any(|key| key.name == read.name && key.size == read.size));
            assert_eq!(keys.named(&read.name).unwrap().size, read.size);
        }
    }

    #[test]
    fn a_key_must_exist_only_if_no_delete_can_have_come_after_its_put() {
        let keys = with_deletes("1/1");
        let key = keys.numbered(3);
        let put = || key.saved(key.knowledge(), None);
        assert!(!key.must_exist(key.knowledge()));
        put();
        let before_read = key.knowledge();
        assert!(key.must_exist(before_read));

        key.delete_started();
        assert!(!key.must_exist(before_read), "the delete overlaps the read");
        put();
        assert!(!key.must_exist(key.knowledge()), "the delete may still take effect");
        key.delete_settled();
        put();
        assert!(key.must_exist(key.knowledge()));
    }

    #[test]
    fn a_key_that_another_part_may_delete_never_has_to_exist() {
        let keys = with_deletes("1/2");
        keys.mark_prefilled();
        let key = keys.numbered(3);
        key.saved(key.knowledge(), None);
        assert!(!key.must_exist(key.knowledge()));
    }
}
