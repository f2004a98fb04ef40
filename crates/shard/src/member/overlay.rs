//! The keys as the leader's next command must see them: its store, beneath the effects of entries
//! that are still on their way to it.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use keelhaul_catalog::evaluate::{Context, Effect, Keys};

use super::undo::Replaced;
use super::{DiskError, Settings, Store};

/// The most entries that stay in the overlay after they were applied. Keys that were prefetched before
/// those entries must be read again, on the leader's one thread. More costs memory.
const KEPT_ENTRIES: u64 = 32;

/// Keys that were read from the store before their commands reached the leader's thread, which
/// therefore waits for no disk.
#[derive(Debug, Default)]
pub struct Prefetched {
    /// Each value is as of this index or a later one.
    index: u64,
    values: HashMap<Bytes, Option<Bytes>>,
    /// The files that the commands would ingest, for the driver to check before it submits them.
    pub files: Vec<Bytes>,
}

impl Prefetched {
    /// Those that the commands read.
    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.values.keys()
    }

    /// Runs the rules once to learn which keys `commands` read. `get` must read from a store that
    /// has applied at least `index`.
    pub fn read<E>(
        settings: &Settings,
        commands: &[Bytes],
        index: u64,
        get: impl FnMut(&[u8]) -> Result<Option<Bytes>, E>,
    ) -> Result<Self, E> {
        let mut recorder = Recorder { get, values: HashMap::new(), failure: None };
        let mut files = Vec::new();
        for command in commands {
            for effect in (settings.rules)(command, &mut recorder, &Context::default()).effects {
                if let Effect::Ingest(file) = effect {
                    files.push(file);
                }
            }
        }
        recorder.failure.map_or(Ok(Self { index, values: recorder.values, files }), Err)
    }
}

struct Recorder<G, E> {
    get: G,
    values: HashMap<Bytes, Option<Bytes>>,
    failure: Option<E>,
}

impl<G: FnMut(&[u8]) -> Result<Option<Bytes>, E>, E> Keys for Recorder<G, E> {
    fn get(&mut self, key: &[u8]) -> Option<Bytes> {
        if self.failure.is_some() {
            return None;
        }
        if let Some(known) = self.values.get(key) {
            return known.clone();
        }
        let value = (self.get)(key).map_err(|error| self.failure = Some(error)).ok()?;
        self.values.insert(Bytes::copy_from_slice(key), value.clone());
        value
    }
}

/// The latest value of every key that has changed since some index.
#[derive(Debug)]
pub(super) struct Overlay {
    since: u64,
    /// With the index of the entry that wrote it.
    values: HashMap<Bytes, (u64, Option<Bytes>)>,
    /// Each change to `values`, oldest first, with its size.
    changes: VecDeque<(u64, Bytes, u64)>,
    /// The size of them all. Above `max_bytes`, only those that the store lacks are kept.
    bytes: u64,
    max_bytes: u64,
    /// The entries that change whole spans, which `values` cannot show.
    span_changes: VecDeque<u64>,
}

impl Overlay {
    pub(super) fn new(applied: u64, max_bytes: u64) -> Self {
        let (values, changes, span_changes) = Default::default();
        Self { since: applied, values, changes, bytes: 0, max_bytes, span_changes }
    }

    /// Shows later commands an effect of the entry that will have `index`.
    pub(super) fn record(&mut self, index: u64, effect: &Effect) {
        let (key, value) = match effect {
            Effect::Put(key, value) => (key, Some(value.clone())),
            Effect::Delete(key) => (key, None),
            Effect::DeleteSpan(..) | Effect::Ingest(_) => {
                return self.span_changes.push_back(index);
            }
        };
        let size = (key.len() + value.as_ref().map_or(0, Bytes::len)) as u64;
        self.values.insert(key.clone(), (index, value));
        self.changes.push_back((index, key.clone(), size));
        self.bytes += size;
    }

    /// Notes what a command's `effect` replaces, before that is [recorded](Self::record). It reads no disk.
    pub(super) fn note_replaced(&self, effect: &Effect, read: &Prefetched, into: &mut Replaced) {
        match effect {
            Effect::Put(key, _) | Effect::Delete(key) => {
                into.record(key, || self.in_memory(key, self.usable(read)).cloned());
            }
            Effect::DeleteSpan(..) | Effect::Ingest(_) => into.is_final = true,
        }
    }

    fn in_memory<'a>(
        &'a self,
        key: &[u8],
        prefetched: Option<&'a Prefetched>,
    ) -> Option<&'a Option<Bytes>> {
        self.values.get(key).map(|(_, value)| value).or_else(|| prefetched?.values.get(key))
    }

    /// Only if the overlay has every change since they were read.
    fn usable<'a>(&self, prefetched: &'a Prefetched) -> Option<&'a Prefetched> {
        Some(prefetched).filter(|it| it.index >= self.since)
    }

    /// Forgets what the store holds, now that it has `applied` so much.
    pub(super) fn forget(&mut self, applied: u64) {
        self.since = self.since.max(applied.saturating_sub(KEPT_ENTRIES));
        // Whatever was known before such an entry may be wrong after it.
        while let Some(index) = self.span_changes.pop_front_if(|index| *index <= applied) {
            self.since = self.since.max(index);
        }
        while let Some((index, key, size)) = self.changes.pop_front_if(|(index, ..)| {
            *index <= self.since || *index <= applied && self.bytes > self.max_bytes
        }) {
            (self.since, self.bytes) = (index.max(self.since), self.bytes - size);
            if self.values.get(&key).is_some_and(|(latest, _)| *latest <= self.since) {
                self.values.remove(&key);
            }
        }
    }

    /// The keys for one command.
    pub(super) fn over<'a, S>(&'a self, prefetched: &'a Prefetched, store: &'a S) -> Layers<'a, S> {
        Layers { overlay: self, prefetched: self.usable(prefetched), store, failure: None }
    }
}

/// An overlay, over prefetched keys, over a store.
pub(super) struct Layers<'a, S> {
    overlay: &'a Overlay,
    prefetched: Option<&'a Prefetched>,
    store: &'a S,
    pub(super) failure: Option<DiskError>,
}

impl<S: Store> Keys for Layers<'_, S> {
    fn get(&mut self, key: &[u8]) -> Option<Bytes> {
        match self.overlay.in_memory(key, self.prefetched) {
            Some(value) => value.clone(),
            None => self.store.get(key).map_err(|error| self.failure = Some(error)).ok()?,
        }
    }
}
