//! The keys of one range as a decision sees them.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;

use crate::Result;
use crate::engine::Transaction;
use crate::records::{self, Guard};
use crate::routes::Range;

/// Keys, and their values or absence.
pub(crate) type Snapshot = BTreeMap<Bytes, Option<Bytes>>;

/// Notes what a decision consults and what it changes, to make a transaction of them.
///
/// A key that the snapshot lacks is guessed to be absent. The transaction checks guesses like any
/// other value, so a decision can be committed with no read at all; and running a decision on an
/// empty snapshot is how we learn which keys to read for it.
pub(crate) struct View<'a> {
    range: &'a Range,
    snapshot: &'a Snapshot,
    consulted: Snapshot,
    changed: Snapshot,
    guessed: bool,
}

impl<'a> View<'a> {
    pub(crate) fn new(range: &'a Range, snapshot: &'a Snapshot) -> Self {
        let (consulted, changed) = Default::default();
        let mut view = Self { range, snapshot, consulted, changed, guessed: false };
        view.bytes(&range.guard_key);
        view
    }

    pub(crate) fn get<T: Message + Default>(&mut self, key: &Bytes) -> Result<Option<T>> {
        self.bytes(key).as_deref().map(records::decode).transpose()
    }

    pub(crate) fn has(&mut self, key: &Bytes) -> bool {
        self.bytes(key).is_some()
    }

    pub(crate) fn bytes(&mut self, key: &Bytes) -> Option<Bytes> {
        if let Some(value) = self.changed.get(key).or_else(|| self.consulted.get(key)) {
            return value.clone();
        }
        let known = self.snapshot.get(key);
        self.guessed |= known.is_none();
        let value = known.cloned().flatten();
        self.consulted.insert(key.clone(), value.clone());
        value
    }

    pub(crate) fn put(&mut self, key: Bytes, record: &(impl Message + 'static)) {
        self.changed.insert(key, Some(records::encode(record)));
    }

    pub(crate) fn remove(&mut self, key: Bytes) {
        self.changed.insert(key, None);
    }

    pub(crate) fn guard(&mut self) -> Result<Guard> {
        Ok(self.get(&self.range.guard_key)?.unwrap_or_default())
    }

    pub(crate) fn range(&self) -> &'a Range {
        self.range
    }

    pub(crate) fn guessed(&self) -> bool {
        self.guessed
    }

    /// How many checks and writes its transaction would have.
    pub(crate) fn operations(&self) -> usize {
        self.consulted.len() + self.changed.len()
    }

    pub(crate) fn into_transaction(self) -> Transaction {
        Transaction {
            checks: self.consulted.into_iter().collect(),
            writes: self.changed.into_iter().collect(),
            ..Transaction::default()
        }
    }
}
