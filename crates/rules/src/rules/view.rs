//! One range of a shard, as a rule sees it.

use std::collections::BTreeMap;

use bytes::Bytes;
use keelhaul_model::object::Past;
use keelhaul_model::{BucketId, Stamp, Version};
use prost::Message;

use crate::context::{Context, Effect, Keys};
use crate::format::commands::WriteKey;
use crate::format::guard::Guard;
use crate::format::keys::{self, NamePosition, Space};
use crate::format::records::{BucketState, Counter, Receipt};
use crate::{Error, Result, format};

/// Reads keys as they were before the command, and gathers the command's effects.
pub(super) struct View<'a> {
    keys: &'a mut dyn Keys,
    guard_key: Bytes,
    pub(super) context: &'a Context,
    /// A rule that changes it must call [`Self::save_guard`].
    pub(super) guard: Guard,
    /// The sender's wall clock.
    pub(super) sent_ms: u64,
    pub(super) effects: Vec<Effect>,
    /// Why the command may add no records, if it may not.
    pub(super) no_room: Option<Error>,
    /// The guard's floor and horizons, as they were before the command.
    bounds: (Version, Stamp, Stamp),
}

impl<'a> View<'a> {
    /// A guard that is absent reads as epoch 0, so the root works before there is a map.
    pub(super) fn open(
        keys: &'a mut dyn Keys,
        context: &'a Context,
        guard_key: Bytes,
        sent_ms: u64,
    ) -> Result<Self> {
        let guard: Guard = format::decode_value(&keys.get(&guard_key))?.unwrap_or_default();
        let bounds = (guard.floor, guard.brief_before_ms, guard.lasting_before_ms);
        let no_room = context.is_full.then_some(Error::Full);
        Ok(Self { keys, guard_key, context, guard, sent_ms, effects: Vec::new(), no_room, bounds })
    }

    pub(super) fn bytes(&mut self, key: &[u8]) -> Option<Bytes> {
        self.keys.get(key)
    }

    pub(super) fn get<T: Message + Default>(&mut self, key: &[u8]) -> Result<Option<T>> {
        format::decode_value(&self.bytes(key))
    }

    pub(super) fn has(&mut self, key: &[u8]) -> bool {
        self.bytes(key).is_some()
    }

    /// The receipt or reservation of `key`, if that has a record of its own.
    pub(super) fn receipt(&mut self, at: &NamePosition, key: &WriteKey) -> Result<Option<Receipt>> {
        let row = at.receipt(&key.digest());
        match self.get(&row)? {
            None if !key.is_dated() => self.get(&Space::OldReceipt.key(&row[1..])),
            found => Ok(found),
        }
    }

    /// The value of a [`Counter`], which starts at 0.
    pub(super) fn count(&mut self, key: &[u8]) -> Result<u64> {
        Ok(self.get::<Counter>(key)?.unwrap_or_default().value)
    }

    pub(super) fn put(&mut self, key: Bytes, record: &impl Message) {
        self.effects.push(Effect::Put(key, format::encode(record)));
    }

    pub(super) fn remove(&mut self, key: Bytes) {
        self.effects.push(Effect::Delete(key));
    }

    /// Whether the command has so far written a record in `space`.
    pub(super) fn has_put_in(&self, space: Space) -> bool {
        let is_in = |key: &Bytes| key.first() == Some(&(space as u8));
        self.effects.iter().any(|effect| matches!(effect, Effect::Put(key, _) if is_in(key)))
    }

    /// Whether the command has so far left a row that is only about itself, and removed none.
    pub(super) fn only_adds(&self) -> bool {
        let leavings = [Space::Receipt, Space::BucketReceipt, Space::Fence, Space::Garbage];
        leavings.into_iter().any(|space| self.has_put_in(space))
            && !self.effects.iter().any(|effect| matches!(effect, Effect::Delete(_)))
    }

    pub(super) fn save_guard(&mut self) {
        let (floor, brief_before, lasting_before) = self.bounds;
        assert!(self.guard.floor >= floor, "a deleted object's version could be used again");
        assert!(
            self.guard.brief_before_ms >= brief_before
                && self.guard.lasting_before_ms >= lasting_before,
            "a range's horizon has gone back"
        );
        self.effects.push(Effect::Put(self.guard_key.clone(), format::encode(&self.guard)));
    }

    /// The stamp for the records that this command writes.
    pub(super) fn stamp_ms(&self) -> Stamp {
        self.guard.stamp_ms(self.context.clock)
    }

    /// That of a version which this command writes. It has the leader's date, if the sender's is far off.
    pub(super) fn new_past(&self) -> Option<Box<Past>> {
        const TOLERANCE_MS: u64 = 2000;
        let committed_ms = Some(self.context.wall_ms);
        let is_far_off = self.context.wall_ms.abs_diff(self.sent_ms) > TOLERANCE_MS;
        is_far_off.then(|| Box::new(Past { committed_ms, ..Past::default() }))
    }

    /// See [`Receipt::lasting`].
    pub(super) fn lasting_receipt(&self, key: &WriteKey) -> Receipt {
        Receipt::lasting(key, self.stamp_ms(), self.sent_ms)
    }

    /// Fails if the shard, or the tenant's share of it, is too full to take more records.
    pub(super) fn need_room(&self) -> Result<()> {
        self.no_room.clone().map_or(Ok(()), Err)
    }

    /// Fails if a receipt for `key` could have been purged or lost.
    pub(super) fn check_unexpired(&self, key: &WriteKey) -> Result<()> {
        let is_expired = key.is_dated() && self.guard.may_have_forgotten(key);
        if is_expired { Err(Error::KeyExpired) } else { Ok(()) }
    }

    /// Fails if `key` is bound to another generation of the name's bucket, which must be open (O-72).
    pub(super) fn check_generation(&mut self, key: &WriteKey, at: &NamePosition) -> Result<()> {
        let Some(bound) = key.generation else { return Ok(()) };
        let found = self.generation(at)?;
        if found == bound { Ok(()) } else { Err(Error::other_generation(found)) }
    }

    pub(super) fn bucket_state_key(&self, bucket_id: BucketId) -> Bytes {
        keys::bucket_state(self.range_start(), bucket_id)
    }

    pub(super) fn generation_key(&self, bucket_id: BucketId) -> Bytes {
        keys::generation(self.range_start(), bucket_id)
    }

    pub(super) fn feed_entry_key(&self, bucket_id: BucketId, number: u64) -> Bytes {
        keys::feed_entry(self.range_start(), bucket_id, number)
    }

    /// See [`BucketState::decode_or_new`].
    pub(super) fn bucket_state(
        &mut self,
        bucket_id: BucketId,
        has_feed: bool,
    ) -> Result<BucketState> {
        let value = self.bytes(&self.bucket_state_key(bucket_id));
        BucketState::decode_or_new(&value, &self.guard, has_feed)
    }

    /// Whether a delete of the name's bucket has stopped its writes.
    pub(super) fn is_closed(&mut self, at: &NamePosition) -> Result<bool> {
        BucketState::shows_closed(&self.bytes(&self.bucket_state_key(at.bucket_id())))
    }

    /// The [generation](format::records::Bucket::generation) of the name's bucket, if that is open.
    pub(super) fn generation(&mut self, at: &NamePosition) -> Result<u64> {
        self.count(&self.generation_key(at.bucket_id()))
    }

    pub(super) fn range_start(&self) -> &[u8] {
        &self.guard_key[1..]
    }

    /// Runs `rule` for each item, with a view that has the changes which it made for the earlier ones.
    /// It may only set and remove keys, and not the guard's.
    pub(super) fn one_by_one<T>(
        &mut self,
        items: Vec<T>,
        mut rule: impl FnMut(&mut View<'_>, T) -> Result<()>,
    ) -> Result<()> {
        let mut keys = Changed { below: self.keys, values: BTreeMap::new() };
        for item in items {
            let (guard_key, guard, effects) =
                (self.guard_key.clone(), self.guard.clone(), Vec::new());
            let (context, sent_ms, bounds) = (self.context, self.sent_ms, self.bounds);
            let no_room = self.no_room.clone();
            let mut view = View {
                keys: &mut keys,
                guard_key,
                context,
                guard,
                sent_ms,
                effects,
                no_room,
                bounds,
            };
            rule(&mut view, item)?;
            for effect in view.effects {
                match effect {
                    Effect::Put(key, value) => keys.values.insert(key, Some(value)),
                    Effect::Delete(key) => keys.values.insert(key, None),
                    other => unreachable!("{other:?} is only a swap's"),
                };
            }
        }
        self.effects.extend(keys.values.into_iter().map(|(key, value)| match value {
            Some(value) => Effect::Put(key, value),
            None => Effect::Delete(key),
        }));
        Ok(())
    }
}

struct Changed<'a> {
    below: &'a mut dyn Keys,
    values: BTreeMap<Bytes, Option<Bytes>>,
}

impl Keys for Changed<'_> {
    fn get(&mut self, key: &[u8]) -> Option<Bytes> {
        self.values.get(key).cloned().unwrap_or_else(|| self.below.get(key))
    }
}
