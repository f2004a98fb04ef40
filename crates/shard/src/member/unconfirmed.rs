//! The keys whose values no client may see yet, since a rollback could undo them unnoticed (P4.b).
//!
//! Each entry says how far its leader's writes are [settled](super::Applied::settled). So every member
//! knows these keys, and a new leader that can reach no witness still serves all the others.
//!
//! A second such set has the keys of the writes that need no proof and are not yet
//! [secured](super::Status::secured). So a keeper's lease that is left so does not hide the cluster map.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use keelhaul_catalog::evaluate::Effect;
use keelhaul_catalog::transport::remote::protocol::{Found, Query};
use parking_lot::RwLock;

use super::Applied;
use super::undo::{Replaced, Undo};

/// Beyond this much memory, it forgets the keys, and all count as unconfirmed.
const MAX_BYTES: usize = 2 << 20;
const BYTES_PER_KEY: usize = 64;

/// Clones share the keys. A key is here before its value is in the store, so a reader asks afterwards.
#[derive(Clone, Default)]
pub struct Unconfirmed(Arc<RwLock<Keys>>);

#[derive(Default)]
struct Keys {
    /// Each with the index of its last write.
    written: BTreeMap<Box<[u8]>, u64>,
    bytes: usize,
    /// Which keys the entries up to here wrote is not known.
    unknown: u64,
    settled: u64,
    /// Empty unless this member leads.
    undo: Undo,
}

impl Unconfirmed {
    /// Whether what was `found` for `query` may rest on such a key.
    pub fn affects(&self, query: &Query, found: &Found) -> bool {
        let keys = self.0.read();
        let is_in_span = query.span.as_ref().is_some_and(|span| {
            let (next, start) = (found.next.as_deref(), Included(&*span.start));
            let within = |end| keys.written.range::<[u8], _>((start, end)).map(|(key, _)| key);
            span.start < span.end
                && match &query.merge {
                    Some(merge) => within(Excluded(&*span.end)).any(|key| merge.covers(key, next)),
                    None => within(next.map_or(Excluded(&*span.end), Included)).next().is_some(),
                }
        });
        keys.unknown > keys.settled
            || is_in_span
            || query.essential_keys().any(|key| keys.written.contains_key(&**key))
    }

    /// Changes what was `found` to what it was before those keys were written, and says whether it could. The store
    /// had `applied` so much before it was read.
    pub fn rewind(&self, applied: &Applied, query: &Query, found: &mut Found) -> bool {
        let keys = self.0.read();
        keys.undo.rewind(keys.settled, (applied.position.index, applied.clock_ms), query, found)
    }

    /// This member proposes an entry, at this time of the shard's clock.
    pub(super) fn proposed(&self, index: u64, clock_ms: u64, replaced: Replaced) {
        self.0.write().undo.push(index, clock_ms, replaced);
    }

    /// It no longer leads, so other entries may take the places of those.
    pub(super) fn deposed(&self) {
        self.0.write().undo = Undo::default();
    }

    /// A store that has got so far is about to be used.
    pub(crate) fn start_at(&self, applied: Applied) {
        self.settle(applied.settled);
        self.0.write().unknown = applied.last_write;
    }

    /// The same, for the set of those that are not secured.
    pub(crate) fn start_unsecured_at(&self, applied: Applied) {
        self.0.write().unknown = applied.unsecured;
    }

    /// An effect of the entry with this index is about to be applied.
    pub(super) fn record(&self, index: u64, effect: &Effect) {
        // The others fill or clear a range while it is not this shard's.
        let (Effect::Put(key, _) | Effect::Delete(key)) = effect else { return };
        let keys = &mut *self.0.write();
        if index > keys.settled && keys.written.insert(key[..].into(), index).is_none() {
            keys.bytes += key.len() + BYTES_PER_KEY;
        }
        if keys.bytes > MAX_BYTES {
            *keys = Keys { unknown: index, settled: keys.settled, ..Keys::default() };
        }
    }

    /// Clients may see the writes up to `index`.
    pub(super) fn settle(&self, index: u64) {
        if index > self.0.read().settled {
            let keys = &mut *self.0.write();
            let freed = keys.written.extract_if(.., |_, written| *written <= index);
            keys.bytes -= freed.map(|(key, _)| key.len() + BYTES_PER_KEY).sum::<usize>();
            keys.settled = index;
            keys.undo.settle(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn a_list_is_affected_only_as_far_as_it_has_read() {
        let (keys, query) = (Unconfirmed::default(), Query::span("a".into(), "z".into(), Some(1)));
        keys.record(5, &Effect::Delete("m".into()));
        let until = |next| Found { next: Some(Bytes::from_static(next)), ..Found::default() };
        assert!(!keys.affects(&query, &until(b"l")) && keys.affects(&query, &until(b"n")));
        keys.settle(5);
        assert!(!keys.affects(&query, &Found::default()));
    }

    #[test]
    fn keys_that_are_too_many_to_keep_affect_every_read_until_they_are_confirmed() {
        let (keys, query) = (Unconfirmed::default(), Query::keys(["other".into()]));
        let count = (MAX_BYTES / BYTES_PER_KEY) as u64;
        (1..=count).for_each(|index| keys.record(index, &Effect::Delete(index.to_string().into())));
        assert!(keys.affects(&query, &Found::default()) && keys.0.read().bytes <= MAX_BYTES);
        keys.settle(count);
        assert!(!keys.affects(&query, &Found::default()) && keys.0.read().bytes == 0);
    }
}
