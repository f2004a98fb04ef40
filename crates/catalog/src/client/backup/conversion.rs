//! Turns a backup's rows into those of one new range.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use keelhaul_model::object::{ChangeKind, ObjectInfo};
use keelhaul_model::{BucketId, Stamp, Version, now_ms};

use super::buckets::Buckets;
use super::file::Row;
use super::restrictions::Retentions;
use crate::format::commands::Entry;
use crate::format::footprint::Footprint;
use crate::format::keys::{self, Space};
use crate::format::records::{Bucket, BucketState, FeedEntry, Kept, Receipt, Record};
use crate::format::usage::TallyKeys;
use crate::transport::recovery::Carried;
use crate::{Error, Referrer, format};

/// Where each range's time begins. It leaves room for the stamps of objects that are 100 years old.
pub(super) const START_MS: u64 = 100 * 365 * 86_400_000;

/// What all ranges go by.
pub(super) struct Rules {
    pub(super) states: BTreeMap<BucketId, BucketState>,
    pub(super) retentions: Retentions,
    pub(super) leap: u64,
}

pub(super) struct Conversion {
    pub(super) rules: Arc<Rules>,
    pub(super) range_start: Bytes,
    pub(super) carried: Carried,
}

impl Conversion {
    /// What comes before the rows.
    pub(super) fn first_writes(&self) -> Vec<Entry> {
        let Rules { states, leap, .. } = &*self.rules;
        let states = states.iter().filter(|it| it.1.versioning.is_some() || it.1.is_closed());
        Vec::from_iter(states.map(|(id, state)| {
            let state = BucketState { feed_start: *leap, feed_end: *leap, ..*state };
            Entry::new(keys::bucket_state(&self.range_start, *id), Some(&state))
        }))
    }

    /// And after them.
    pub(super) fn last_writes(&self) -> Vec<Entry> {
        let keys = TallyKeys(&self.range_start);
        self.carried.tallies.iter().flat_map(|(id, usage)| keys.first_rows(id, usage)).collect()
    }

    /// Also says how many objects they are.
    pub(super) fn writes(&mut self, rows: Vec<Row>) -> Result<(Vec<Entry>, u64), Error> {
        let (rules, mut writes, mut objects) = (self.rules.clone(), Vec::new(), 0);
        for Row { key, value, age_ms } in rows {
            if is_by_position(&key) {
                // Its bucket was lost, or was made and deleted while the backup ran.
                let state = rules.states.get(&keys::owner_at(&key[1..])?.bucket_id);
                if state.is_none_or(|it| it.is_closed() && key[0] != Space::Receipt as u8) {
                    continue;
                }
            }
            let Some(value) = after_restore(&key, &value, age_ms, &rules)? else {
                continue;
            };
            if let Some(bucket_id) = Footprint::space_of(&key).and(keys::bucket_id_at(&key[1..])) {
                self.carried.tallies.add(bucket_id, Footprint::of(&key, Some(&value))?.usage);
            }
            if key[0] == Space::Object as u8 {
                let info = format::decode::<Record>(&value)?.info;
                self.carried.dates.insert(info.modified_ms, now_ms());
                writes.extend(self.feed(&key, info)?.into_iter().flatten());
                objects += 1;
            }
            writes.push(Entry { key, value: Some(value) });
        }
        Ok((writes, objects))
    }

    /// The writes that add a restored object to its bucket's feed, if that has one.
    fn feed(&mut self, key: &[u8], info: ObjectInfo) -> Result<Option<[Entry; 2]>, Error> {
        let (owner, leap) = (keys::owner_at(&key[1..])?, self.rules.leap);
        let state = self.rules.states[&owner.bucket_id];
        if !state.has_feed {
            return Ok(None);
        }
        let ObjectInfo { version, size, modified_ms, .. } = info;
        let (name, kind) = (owner.name, ChangeKind::Put.into());
        let (stamp_ms, version) = (Stamp(START_MS), Version(version));
        let entry = FeedEntry { stamp_ms, name, kind, version, size, modified_ms, in_place: false };
        let end = self.carried.feed_ends.entry(owner.bucket_id.0).or_insert(leap);
        let entry_key = keys::feed_entry(&self.range_start, owner.bucket_id, *end);
        *end += 1;
        let state = BucketState { feed_start: leap, feed_end: *end, ..state };
        let state_key = keys::bucket_state(&self.range_start, owner.bucket_id);
        Ok(Some([Entry::new(entry_key, Some(&entry)), Entry::new(state_key, Some(&state))]))
    }
}

/// Whether the row belongs to the range that has its name. The others are the root's.
pub(super) fn is_by_position(key: &[u8]) -> bool {
    Referrer::of_key(key).is_some() || key[0] == Space::Receipt as u8
}

/// What to store for a row, if anything.
fn after_restore(
    key: &[u8],
    value: &Bytes,
    age_ms: u64,
    rules: &Rules,
) -> Result<Option<Bytes>, Error> {
    let (Rules { states, retentions, .. }, leap) = (rules, rules.leap);
    let stamp_ms = Stamp(START_MS.saturating_sub(age_ms));
    if key[0] == Space::Object as u8 {
        let mut record: Record = format::decode(value)?;
        retentions.extend(key, &mut record.info)?;
        if states[&keys::owner_at(&key[1..])?.bucket_id].versioning.is_some() {
            record.info.renumber(leap);
        }
        (record.info.version, record.stamp_ms) = (leap, stamp_ms);
        Ok(Some(format::encode(&record)))
    } else if key[0] == Space::Kept as u8 {
        let mut kept: Kept = format::decode(value)?;
        retentions.extend(key, &mut kept.record.info)?;
        if let Some(replaced) = &mut kept.replaced {
            let current_for_ms = replaced.stamp_ms.0.saturating_sub(kept.record.stamp_ms.0);
            replaced.stamp_ms =
                Stamp(START_MS.saturating_sub(age_ms.saturating_sub(current_for_ms)));
        }
        kept.record.stamp_ms = stamp_ms;
        if kept.replaced.is_none() {
            kept.record.info.renumber(leap);
        }
        Ok(Some(format::encode(&kept)))
    } else if key[0] == Space::Receipt as u8 || key[0] == Space::BucketReceipt as u8 {
        // The time of the root's own rows begins anew, so a bucket's receipt is kept for its whole term.
        let stamp_ms = if key[0] == Space::Receipt as u8 { stamp_ms } else { Stamp(0) };
        let receipt = Receipt { stamp_ms, ..format::decode(value)? };
        // A reservation would vouch that its key has no result, and that may have been lost.
        Ok((!receipt.is_reservation()).then(|| format::encode(&receipt)))
    } else if key[0] == Space::Bucket as u8 {
        // A delete that was under way has failed. The new ranges know of no generation but 0.
        // And the new root has another clock, by which no old stamp can be read.
        let old = format::decode(value)?;
        Ok(Some(format::encode(&Bucket { deleter: None, generation: 0, refused_ms: None, ..old })))
    } else if key[0] == Space::FormerBucket as u8 {
        Ok(Some(format::encode(&Bucket { refused_ms: None, ..format::decode(value)? })))
    } else if Buckets::SPACES.iter().chain([&Space::Shared]).any(|it| key[0] == *it as u8) {
        Ok(Some(value.clone()))
    } else {
        Ok(None)
    }
}
