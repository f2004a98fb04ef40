//! When a receipt, a tombstone or a fence may go, and what takes its place.
//!
//! Each stays for its whole time by the range's own clock, which no wall clock can hurry. The
//! command that removes it also changes the range's guard, so that what it used to prevent is still
//! refused. Nothing can so refuse a key that an application chose, and its receipt is only moved aside.
//!
//! The guard refuses keys and uploads by their dates, and so refuses innocent ones of the same
//! dates too. Therefore a record also stays until the wall clocks of both the keeper and the shard's
//! leader say that its date is old. Wall clocks can only delay a purge.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::Stamp;

use super::view::View;
use crate::context::Effect;
use crate::format::clock::Clock;
use crate::format::commands::{Entry, Purge, PurgeLimits};
use crate::format::decode;
use crate::format::guard::Guard;
use crate::format::keys::Space;
use crate::format::records::{Fence, Receipt, Tombstone};
use crate::format::replies::Reply;
use crate::{Error, Result};

/// A record of one of the kinds that are purged.
#[derive(Clone)]
pub enum Purgeable {
    /// The result of a key.
    Receipt(Receipt),
    /// What a delete left.
    Tombstone(Tombstone),
    /// What stops an attempt from committing.
    Fence(Fence),
}

impl Purgeable {
    /// Reads the record that is stored under `key`.
    pub fn decode(key: &[u8], value: &Bytes) -> Result<Self> {
        let is_in = |space| key.first() == Some(&(space as u8));
        if is_in(Space::Receipt) || is_in(Space::OldReceipt) || is_in(Space::BucketReceipt) {
            decode(value).map(Self::Receipt)
        } else if is_in(Space::Tombstone) {
            decode(value).map(Self::Tombstone)
        } else if is_in(Space::Fence) {
            decode(value).map(Self::Fence)
        } else {
            Err(Error::Invalid(format!("{} cannot be purged", key.escape_ascii())))
        }
    }

    /// How long it has surely existed.
    pub fn age(&self, guard: &Guard, clock: Clock) -> Duration {
        let (Self::Receipt(Receipt { stamp_ms, .. })
        | Self::Tombstone(Tombstone { stamp_ms, .. })
        | Self::Fence(Fence { stamp_ms, .. })) = *self;
        guard.age(clock, stamp_ms)
    }

    /// Whether its going can end nothing but the retries of a dated key.
    pub fn is_brief(&self) -> bool {
        match self {
            Self::Receipt(Receipt { brief, .. }) | Self::Fence(Fence { brief, .. }) => *brief,
            Self::Tombstone(_) => true,
        }
    }

    /// Whether it has been kept for long enough.
    pub fn is_due(&self, limits: &PurgeLimits, age: Duration, wall_ms: u64) -> bool {
        let (is_soon, date_ms) = match self {
            Self::Receipt(it) => {
                // Nothing refuses a chosen key once its receipt has gone, so that waits for the
                // wall clocks too, in case the monotonic ones are fast.
                let committed_ms = it.key_date().is_none().then_some(it.modified_ms);
                (it.brief, it.key_date().max(it.upload_date()).max(committed_ms))
            }
            // Earlier uploads are refused with it. One that has no checkpoint can bear that, since
            // its client still has every byte, and sends it again.
            Self::Fence(it) if !it.brief => {
                let is_oldest = limits.oldest_upload_ms.is_none_or(|oldest| it.started_ms < oldest);
                (is_oldest, Some(it.started_ms))
            }
            Self::Fence(_) | Self::Tombstone(_) => (true, None),
        };
        let wait_ms = if is_soon { limits.brief_ms } else { limits.lasting_ms };
        age >= Duration::from_millis(wait_ms)
            && date_ms.is_none_or(|date_ms| date_ms.saturating_add(wait_ms) <= wall_ms)
    }

    /// Whether it is the result of a chosen key, which must be remembered even once it is due.
    fn must_last(&self, limits: &PurgeLimits, age: Duration, wall_ms: u64) -> bool {
        let has_lasted =
            |lasting_ms| self.is_due(&PurgeLimits { lasting_ms, ..*limits }, age, wall_ms);
        matches!(self, Self::Receipt(it) if it.is_irreplaceable())
            && !limits.chosen_ms.is_some_and(has_lasted)
    }

    /// Whether it is time to take it out of `space`.
    pub fn may_leave(&self, space: u8, limits: &PurgeLimits, age: Duration, wall_ms: u64) -> bool {
        self.is_due(limits, age, wall_ms)
            && (space == Space::Receipt as u8 || !self.must_last(limits, age, wall_ms))
    }

    /// Makes `guard` refuse whatever this record did.
    fn hand_over(&self, guard: &mut Guard, wall_ms: u64) {
        match self {
            Self::Receipt(receipt) => {
                if let Some(date_ms) = receipt.key_date() {
                    guard.expired_keys.insert(date_ms, wall_ms);
                }
                if let Some(date_ms) = receipt.upload_date() {
                    guard.expired_uploads.insert(date_ms, wall_ms);
                }
                guard.alias_floor = guard.alias_floor.max(receipt.spent_alias);
                let before_ms = match receipt.brief {
                    true => &mut guard.brief_before_ms,
                    false => &mut guard.lasting_before_ms,
                };
                *before_ms = Stamp(receipt.stamp_ms.0.saturating_add(1)).max(*before_ms);
            }
            Self::Tombstone(tombstone) => {
                guard.floor = guard.floor.max(tombstone.version);
                guard.former_ms = guard.former_ms_at(wall_ms).max(tombstone.former_ms.min(wall_ms));
            }
            Self::Fence(fence) if fence.brief => {}
            Self::Fence(fence) => {
                guard.expired_uploads.insert(fence.started_ms, wall_ms);
                // It is younger than the overdraft's notes, so their fences are going too.
                guard.overdraft.take_if(|overdraft| overdraft.last_ms <= fence.stamp_ms);
            }
        }
    }
}

pub(super) fn purge(view: &mut View<'_>, Purge { limits, rows }: Purge) -> Result<Reply> {
    let (clock, wall_ms) = (view.context.clock, view.context.wall_ms.min(view.sent_ms));
    let mut removed = 0;
    for Entry { key, value } in rows {
        let Some(value) = value.or_else(|| view.bytes(&key)) else { continue };
        let record = Purgeable::decode(&key, &value)?;
        let age = record.age(&view.guard, clock);
        if record.may_leave(key[0], &limits, age, wall_ms) {
            if record.must_last(&limits, age, wall_ms) {
                view.effects.push(Effect::Put(Space::OldReceipt.key(&key[1..]), value));
            }
            record.hand_over(&mut view.guard, wall_ms);
            view.remove(key);
            removed += 1;
        }
    }
    if removed > 0 {
        view.save_guard();
    }
    Ok(Reply::Removed(removed))
}

/// Purges, before they are written, the command's tombstones and those of its receipts that are due.
///
/// A tombstone waits only so that its name's next version is the next number, which the guard does not give.
pub(super) fn forestall(view: &mut View<'_>, limits: &PurgeLimits) -> Result<()> {
    let (clock, wall_ms) = (view.context.clock, view.context.wall_ms.min(view.sent_ms));
    let (count, spaces) = (view.effects.len(), [Space::Receipt, Space::Tombstone]);
    for effect in std::mem::take(&mut view.effects) {
        if let Effect::Put(key, value) = &effect
            && spaces.iter().any(|space| key.starts_with(&[*space as u8]))
            && let record = Purgeable::decode(key, value)?
            && let age = record.age(&view.guard, clock)
            && (matches!(record, Purgeable::Tombstone(_))
                || record.is_due(limits, age, wall_ms) && !record.must_last(limits, age, wall_ms))
        {
            record.hand_over(&mut view.guard, wall_ms);
        } else {
            view.effects.push(effect);
        }
    }
    if view.effects.len() < count {
        view.save_guard();
    }
    Ok(())
}
