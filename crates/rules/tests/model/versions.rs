//! Kept versions, sets, removals and locks of one name, against a list of its versions.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use keelhaul_model::BucketId;
use keelhaul_model::chunk::{Chunk, Extent, Layout};
use keelhaul_model::object::{Edit, Versioning};
use keelhaul_rules::Error;
use keelhaul_rules::format::commands::{
    Action, Collect, Content, Intent, Removal, Write, WriteKey, WriteStep,
};
use keelhaul_rules::format::decode;
use keelhaul_rules::format::records::{Bucket, GarbageRecord, Kept, Receipt, Record};
use keelhaul_rules::format::referrer::Referrer;
use keelhaul_rules::format::replies::Reply;
use keelhaul_rules::format::terms::BucketTerms;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::{HOUR_MS, Shard, position};

/// Longer than a history without its purges, each of which takes an hour.
const HALF_HOUR_MS: u64 = HOUR_MS / 2;

#[derive(Clone, Copy, Debug)]
struct Entry {
    id: u64,
    /// Its one chunk. A marker has none.
    chunk: Option<u64>,
    versioned: bool,
    retained_until_ms: u64,
    replaced_ms: u64,
}

#[derive(Default)]
struct World {
    shard: Shard,
    versioning: Option<Versioning>,
    /// Oldest first.
    entries: Vec<Entry>,
    /// The `version` of the last.
    latest: u64,
    calls: u64,
    sent: Vec<Action>,
    /// Those that have been written, and not yet deleted.
    chunks: BTreeSet<u64>,
    /// A sweep: the chunks that there were at its start, those that it has marked, and the kinds it has read.
    sweep: (BTreeSet<u64>, BTreeSet<u64>, usize),
}

fn chunk_of(layout: &Layout) -> Option<u64> {
    Some(layout.extents.first()?.chunk?.checksum)
}

impl World {
    fn write(&mut self, step: WriteStep) -> Result<Receipt, Error> {
        self.calls += 1;
        let key = WriteKey::from_digest(self.calls.into(), self.shard.wall_ms());
        let intent = Intent { position: position(0), key, ..Intent::default() };
        let action = Action::Write(Write { intent, step: Some(step), claim: None });
        let first = self.send(action.clone());
        assert_eq!(first, self.shard.run(action), "a repeat got another answer");
        match first? {
            Reply::Decided(receipt) => receipt.answer(0),
            other => panic!("{other:?}"),
        }
    }

    fn send(&mut self, action: Action) -> Result<Reply, Error> {
        self.sent.push(action.clone());
        self.shard.run(action)
    }

    fn rows(&self, kind: Referrer) -> Vec<(Bytes, Bytes)> {
        self.shard
            .rows
            .clone()
            .into_iter()
            .filter(|it| Referrer::of_key(&it.0) == Some(kind))
            .collect()
    }

    fn renumber(&mut self, version: u64) {
        assert!(version > self.latest, "a version was used again");
        self.latest = version;
    }

    fn push(&mut self, id: u64, chunk: Option<u64>) {
        let (now_ms, versioned) =
            (self.shard.now_ms, self.versioning.is_some_and(|it| !it.suspended));
        let old = self.entries.pop().filter(|old| versioned || old.versioned);
        self.entries.extend(old.map(|old| Entry { replaced_ms: now_ms, ..old }));
        let retention_ms = self.versioning.and_then(|it| it.retention_ms).unwrap_or(0);
        self.entries.push(Entry {
            id,
            chunk,
            versioned,
            retained_until_ms: now_ms + retention_ms,
            replaced_ms: 0,
        });
        self.renumber(id);
    }

    fn put(&mut self) {
        let chunk = Chunk { size: 1, checksum: self.calls, ..Chunk::default() };
        let extents = vec![Extent { chunk: Some(chunk), ..Extent::default() }];
        let content = Content {
            size: 1,
            layout: Layout { extents, ..Layout::default() },
            ..Content::default()
        };
        let version = self.write(WriteStep::Store(content.into())).expect("a put").version;
        self.chunks.insert(chunk.checksum);
        self.push(version.0, Some(chunk.checksum));
    }

    fn delete(&mut self) {
        let marker = self.write(WriteStep::DeleteAndMark(())).expect("a delete").marker;
        match self.versioning {
            Some(_) => self.push(marker, None),
            None => self.entries.clear(),
        }
    }

    fn set(&mut self, at: usize, in_place: bool, is_stale: bool) {
        let Entry { id, chunk, .. } = self.entries[at];
        let if_latest = Some(self.latest - u64::from(is_stale));
        let edit = Edit { version_id: Some(id), if_latest, in_place, ..Edit::default() };
        let is_kept = |it: &Entry| it.versioned || self.versioning.is_some_and(|it| !it.suspended);
        let victim = self.entries[at + 1..].last().filter(|it| it.chunk.is_some() && !in_place);
        let would_destroy = victim.is_some_and(|it| !is_kept(it));
        match self.write(WriteStep::Set(Box::new(edit))) {
            result if is_stale => assert_eq!(result, Err(Error::ConditionFailed)),
            result if chunk.is_none() => assert_eq!(result, Err(Error::NotFound)),
            result if would_destroy => assert!(matches!(result, Err(Error::Invalid(_)))),
            Ok(new) if !in_place => self.push(new.version.0, chunk),
            Ok(same) if at + 1 == self.entries.len() => self.renumber(same.version.0),
            result => assert_eq!(result.expect("a set").untagged_info().id(), id),
        }
    }

    fn remove(&mut self, at: usize) {
        let (entry, is_last, now_ms) =
            (self.entries[at], at + 1 == self.entries.len(), self.shard.now_ms);
        let is_held = self
            .versioning
            .is_some_and(|it| it.locked && (is_last || now_ms < entry.replaced_ms + it.keep_ms));
        let next = at.checked_sub(1).map(|at| self.entries[at].id);
        let result = self.write(WriteStep::RemoveVersion(Removal {
            id: entry.id,
            latest: self.latest,
            next,
        }));
        if entry.chunk.is_some() && (is_held || now_ms < entry.retained_until_ms) {
            return assert_eq!(result, Err(Error::Locked));
        }
        assert_eq!(result.expect("a removal").marker != 0, entry.chunk.is_none());
        self.entries.remove(at);
        self.latest += u64::from(is_last && at > 0);
    }

    fn configure(&mut self, versioning: Versioning) {
        let bucket = Bucket { id: BucketId(1), ..Bucket::default() };
        let revision = self.shard.now_ms + 1;
        let terms = BucketTerms { versioning: Some(versioning), revision, ..bucket.into() };
        if self.send(Action::Adopt(terms.into())) == Ok(Reply::DONE)
            && let Some(old) = self.versioning.replace(versioning).filter(|old| old.locked)
        {
            assert!(
                versioning.locked && !versioning.suspended && versioning.keep_ms >= old.keep_ms
            );
        }
    }

    /// As the keeper does with one note.
    fn collect(&mut self, (key, value): (Bytes, Bytes)) {
        let note: GarbageRecord = decode(&value).expect("a note");
        let mut collect = Collect::default();
        if note.shared.is_some() {
            collect.sharing_notes.push(key);
        } else {
            collect.notes.push(key);
            assert!(
                self.chunks.remove(&chunk_of(&note.layout).expect("a chunk")),
                "it was freed twice"
            );
        }
        assert_eq!(self.send(Action::Collect(collect)), Ok(Reply::DONE));
    }

    /// Reads the next kind of record. After the last, it deletes what it has not marked.
    fn sweep(&mut self) {
        let kind = Referrer::ALL[self.sweep.2];
        let layouts = self.rows(kind).into_iter().map(|it| kind.layout(&it.1).expect("a layout"));
        self.sweep.1.extend(layouts.filter_map(|layout| chunk_of(&layout)));
        self.sweep.2 += 1;
        if self.sweep.2 == Referrer::ALL.len() {
            let (old, marked, _) = &self.sweep;
            self.chunks.retain(|chunk| !old.contains(chunk) || marked.contains(chunk));
            self.sweep = (self.chunks.clone(), BTreeSet::new(), 0);
        }
    }

    fn check(&self) {
        let mut found = BTreeMap::new();
        for (_, value) in self.rows(Referrer::Kept) {
            let Kept { record, replaced, .. } = decode(&value).expect("a version");
            found.insert(record.info.id(), (chunk_of(&record.layout), replaced.is_none()));
        }
        let object =
            self.rows(Referrer::Object).pop().map(|it| decode::<Record>(&it.1).expect("an object"));
        assert_eq!(object.is_some(), self.entries.last().is_some_and(|it| it.chunk.is_some()));
        found.extend(object.map(|it| (it.info.id(), (chunk_of(&it.layout), true))));
        let last = self.entries.last().map(|it| it.id);
        assert_eq!(
            found,
            self.entries.iter().map(|it| (it.id, (it.chunk, Some(it.id) == last))).collect()
        );
        for kind in Referrer::ALL {
            for (_, value) in self.rows(kind) {
                let chunk = chunk_of(&kind.layout(&value).expect("a layout"));
                assert!(
                    chunk.is_none_or(|it| self.chunks.contains(&it)),
                    "{kind:?} has lost its chunk"
                );
            }
        }
    }

    fn take(&mut self, step: Step) {
        let (count, notes) = (self.entries.len(), self.rows(Referrer::Garbage));
        match step {
            Step::Put => self.put(),
            Step::Delete => self.delete(),
            Step::Set(at, in_place, is_stale) if count > 0 => {
                self.set(at.index(count), in_place, is_stale)
            }
            Step::Remove(at) if count > 0 => {
                self.remove(at.map_or(count - 1, |at| at.index(count)))
            }
            Step::Configure(versioning) => self.configure(versioning),
            Step::Collect(at) if !notes.is_empty() => self.collect(at.get(&notes).clone()),
            Step::Repeat(at) if !self.sent.is_empty() => {
                _ = self.shard.run(at.get(&self.sent).clone())
            }
            Step::Sweep => self.sweep(),
            Step::Purge => self.shard.purge(),
            _ => {}
        }
        self.check();
    }
}

#[derive(Clone, Debug)]
enum Step {
    Put,
    Delete,
    Set(Index, bool, bool),
    /// With `None`, the latest.
    Remove(Option<Index>),
    Configure(Versioning),
    Collect(Index),
    /// An earlier command arrives again.
    Repeat(Index),
    Sweep,
    Purge,
}

fn step() -> impl Strategy<Value = Step> {
    let seldom = || prop::bool::weighted(0.2);
    let time = || prop::sample::select(vec![HALF_HOUR_MS, 3 * HALF_HOUR_MS]);
    let versioning = (time(), seldom(), seldom(), prop::option::weighted(0.2, time())).prop_map(
        |(keep_ms, locked, suspended, retention_ms)| Versioning {
            keep_ms,
            locked,
            suspended,
            retention_ms,
        },
    );
    prop_oneof![
        4 => Just(Step::Put),
        2 => Just(Step::Delete),
        4 => (any::<Index>(), any::<bool>(), seldom()).prop_map(|it| Step::Set(it.0, it.1, it.2)),
        6 => any::<Option<Index>>().prop_map(Step::Remove),
        2 => versioning.prop_map(Step::Configure),
        6 => any::<Index>().prop_map(Step::Collect),
        3 => any::<Index>().prop_map(Step::Repeat),
        8 => Just(Step::Sweep),
        1 => Just(Step::Purge),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn v_a_b_a_kept_version_is_never_lost_and_every_other_is_freed(steps in prop::collection::vec(step(), 1..120)) {
        let mut world = World::default();
        steps.into_iter().chain([Step::Delete, Step::Purge, Step::Purge]).for_each(|it| world.take(it));
        for _ in 0..world.entries.len() {
            world.remove(0);
        }
        while let Some(note) = world.rows(Referrer::Garbage).pop() {
            world.collect(note);
        }
        prop_assert_eq!(&world.chunks, &BTreeSet::new());
        prop_assert_eq!(Referrer::ALL.map(|kind| world.rows(kind)).concat(), []);
    }
}
