//! A range's guard: the record that every read and command in the range checks.
//!
//! Two kinds of time appear in the catalog. A *stamp* is a reading of the range's own time, which
//! follows its shard's logical [`Clock`]; every wait is measured in stamps. A *date* is what some
//! gateway's wall clock said when it made an idempotency key or began an upload. Dates may be wrong
//! by any amount, so they serve only to recognise keys and uploads that must be refused.

use std::time::Duration;

use keelhaul_model::cluster::DateSpan;
use keelhaul_model::{Epoch, Stamp, Version};
use prost::Message;

use super::clock::Clock;
use super::records::Receipt;
use super::usage::Census;
use super::write_key::WriteKey;

#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Guard {
    /// Equals the map's epoch for the range only while this shard owns it. A shard that gives a
    /// range away must change its guard, not remove it: a slow creator would write it again.
    #[prost(message, required, tag = "1")]
    pub epoch: Epoch,
    /// The range's time, less its shard's clock. It lets the range keep its time through a move.
    #[prost(sint64, tag = "2")]
    pub offset_ms: i64,
    /// No purged tombstone had a higher version.
    #[prost(message, required, tag = "3")]
    pub floor: Version,
    /// Set while part of the range is on its way to another shard.
    #[prost(message, optional, tag = "4")]
    pub departure: Option<Departure>,
    /// Keys of these dates may have lost their receipts, so they are refused.
    #[prost(message, required, tag = "5")]
    pub expired_keys: Dates,
    /// Uploads of these dates may have lost their fences or receipts, so they count as fenced.
    #[prost(message, required, tag = "6")]
    pub expired_uploads: Dates,
    /// Brief receipts that were stamped before this have been kept for long enough.
    #[prost(message, required, tag = "7")]
    pub brief_before_ms: Stamp,
    /// The same for the receipts that are not brief.
    #[prost(message, required, tag = "8")]
    pub lasting_before_ms: Stamp,
    /// The number of the first entry of any feed. A restore raises it, to void earlier cursors.
    #[prost(uint64, tag = "9")]
    pub feed_origin: u64,
    /// That of the latest audit which followed an event.
    #[prost(message, optional, tag = "10")]
    pub audit_fence: Option<AuditFence>,
    /// Clients' changes are turned back unless their tokens were checked after this revocation (O-55).
    #[prost(uint64, tag = "11")]
    pub revoked_in: u64,
    /// No alias whose receipt has been purged was higher.
    #[prost(uint64, tag = "12")]
    pub alias_floor: u64,
    /// Nor had any purged tombstone a later date, but for those that were still to come.
    #[prost(uint64, tag = "13")]
    pub former_ms: u64,
    /// Set if the catalog has been restored from a backup.
    #[prost(message, optional, tag = "20")]
    pub restored: Option<Restored>,
    /// Set once suspects have been noted while the shard was full.
    #[prost(message, optional, tag = "30")]
    pub overdraft: Option<Overdraft>,
    /// The tallies include all of the range's records. A range of format 1 needs a census first.
    #[prost(bool, tag = "40")]
    pub is_counted: bool,
    #[prost(message, optional, boxed, tag = "41")]
    pub census: Option<Box<Census>>,
}

/// The notes of suspects that a full shard has taken, whose rows or fences may still be there.
#[derive(Clone, Copy, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Overdraft {
    /// How many.
    #[prost(uint32, tag = "1")]
    pub notes: u32,
    /// The stamp of the last.
    #[prost(message, required, tag = "2")]
    pub last_ms: Stamp,
}

/// Keeps out of the catalog the chunks that may have been lost where no audit would see it (P1.h).
#[derive(Clone, Copy, PartialEq, Message)]
pub struct AuditFence {
    /// Of a cluster map that was made after the disks may have been lost.
    #[prost(uint64, tag = "1")]
    pub epoch: u64,
    /// The sum of the epochs of that map's groups. An earlier map with the same sum has the same groups.
    #[prost(uint64, tag = "3")]
    pub groups: u64,
}

/// What an [`AuditFence`] judges a step's chunks by.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Claim {
    /// Of the cluster map that the attempt began with, before it had any chunk.
    #[prost(uint64, tag = "1")]
    pub first_epoch: u64,
    /// The epoch of the fence that has turned this step back, or 0. Its chunks have been found on the
    /// storage nodes since.
    #[prost(uint64, tag = "3")]
    pub met_fence: u64,
}

impl AuditFence {
    /// Whether the step's chunks were all written after the event, or have been found after it.
    pub fn admits(self, claim: Claim) -> bool {
        claim.first_epoch >= self.epoch || claim.met_fence == self.epoch
    }
}

/// Recognises the keys that were made before a restore, whose receipts it may have lost.
///
/// Uploads need nothing of the kind. Each holds the origin under which it found its bucket, and no
/// command of its own is sent under another.
#[derive(Clone, PartialEq, Message)]
pub struct Restored {
    /// The cluster map's, from that restore on.
    #[prost(uint64, tag = "1")]
    pub origin: u64,
    /// For keys that name no origin. A wrong clock can put a new key in here, or keep an old one out.
    #[prost(message, required, tag = "2")]
    pub earlier_dates: Dates,
}

impl Guard {
    /// The epoch of a guard that has no range behind it. No map has this epoch.
    pub const VACANT: Epoch = Epoch(u64::MAX);

    /// The range's time.
    pub fn now_ms(&self, clock: Clock) -> u64 {
        clock.now_ms.saturating_add_signed(self.offset_ms)
    }

    /// The stamp for a record that is being written.
    pub fn stamp_ms(&self, clock: Clock) -> Stamp {
        Stamp(clock.stamp_ms().saturating_add_signed(self.offset_ms))
    }

    /// At least this much real time has passed since a record was given `stamp_ms`.
    pub fn age(&self, clock: Clock, stamp_ms: Stamp) -> Duration {
        Duration::from_millis(self.now_ms(clock).saturating_sub(stamp_ms.0))
    }

    /// Its [`former_ms`](Self::former_ms), unless that is after `wall_ms`. A clock that was once fast would
    /// otherwise spoil the date of every new name.
    pub fn former_ms_at(&self, wall_ms: u64) -> u64 {
        if self.former_ms <= wall_ms { self.former_ms } else { 0 }
    }

    /// The dates of which it refuses keys, uploads or both.
    pub fn refused_dates(self) -> impl Iterator<Item = DateSpan> {
        let earlier = self.restored.unwrap_or_default().earlier_dates;
        [self.expired_keys, self.expired_uploads, earlier].into_iter().flat_map(|it| it.spans)
    }

    /// Whether a dated key may have had a receipt that has been purged, or lost to a restore.
    pub fn may_have_forgotten(&self, key: &WriteKey) -> bool {
        let is_earlier = |restored: &Restored| match key.origin {
            Some(origin) => origin != restored.origin,
            None => restored.earlier_dates.contains(key.issued_ms),
        };
        self.expired_keys.contains(key.issued_ms) || self.restored.as_ref().is_some_and(is_earlier)
    }

    /// Whether a receipt is old enough to go, and all that it would stop is refused without it.
    pub fn covers(&self, receipt: &Receipt) -> bool {
        let before_ms = if receipt.brief { self.brief_before_ms } else { self.lasting_before_ms };
        receipt.stamp_ms < before_ms
            && !receipt.is_irreplaceable()
            && receipt.key_date().is_none_or(|date| self.expired_keys.contains(date))
            && receipt.upload_date().is_none_or(|date| self.expired_uploads.contains(date))
    }
}

/// A move of the end of a range, or all of it, as its source shard sees it.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Departure {
    /// The move's, which tells it from every other.
    #[prost(message, required, tag = "1")]
    pub epoch: Epoch,
    /// Changes from this position on are logged.
    #[prost(bytes = "vec", tag = "2")]
    pub start: Vec<u8>,
    /// Commands that would change the range must wait.
    #[prost(bool, tag = "3")]
    pub frozen: bool,
    /// Tells one freeze from the next.
    #[prost(uint32, tag = "4")]
    pub freezes: u32,
}

/// A set of dates that only ever grows, kept as a few spans.
///
/// A single horizon, with every earlier date refused, would be simpler. But if the clocks were ever
/// a year ahead, the true time could not be used for a year after they had been put right. Here such
/// dates get a span of their own, and the true time stays in the gap below it. When the true time
/// reaches that span, gateways [skip it](keelhaul_model::cluster::ClusterMap::date_ms).
#[derive(Clone, PartialEq, Message)]
pub struct Dates {
    /// In order, with gaps between them.
    #[prost(message, repeated, tag = "1")]
    spans: Vec<DateSpan>,
}

impl Dates {
    /// A date takes this much of the time before it along, so that a busy range has one span.
    const REACH_MS: u64 = 120_000;
    const MAX_SPANS: usize = 8;

    pub fn up_to(last_ms: u64) -> Self {
        Self { spans: vec![DateSpan { first_ms: 0, last_ms }] }
    }

    pub fn contains(&self, date_ms: u64) -> bool {
        self.spans.iter().any(|span| span.contains(date_ms))
    }

    /// Adds `date_ms`, and some earlier dates.
    ///
    /// If that makes too many spans, it fills the gap that is smallest in proportion to how long
    /// before `wall_ms` it ended. So a wrong clock must have been wrong for a good part of its
    /// error before the gap that holds the true time can be chosen.
    pub fn insert(&mut self, date_ms: u64, wall_ms: u64) {
        if self.contains(date_ms) {
            return;
        }
        let first_ms = date_ms.saturating_sub(Self::REACH_MS);
        self.add(DateSpan { first_ms, last_ms: date_ms }, wall_ms);
    }

    /// Adds all the dates of `other`, in the same way.
    pub fn include(&mut self, other: &Self, wall_ms: u64) {
        other.spans.iter().for_each(|span| self.add(*span, wall_ms));
    }

    fn add(&mut self, span: DateSpan, wall_ms: u64) {
        self.spans.push(span);
        DateSpan::merge(&mut self.spans);

        let proportion = |&index: &usize| {
            let (start_ms, end_ms) = (self.spans[index - 1].last_ms, self.spans[index].first_ms);
            end_ms.saturating_sub(start_ms) as f64 / wall_ms.saturating_sub(end_ms).max(1) as f64
        };
        let smallest = (1..self.spans.len()).min_by(|a, b| proportion(a).total_cmp(&proportion(b)));
        if let Some(index) = smallest.filter(|_| self.spans.len() > Self::MAX_SPANS) {
            self.spans[index - 1].last_ms = self.spans.remove(index).last_ms;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const HOUR: u64 = 3_600_000;
    const TODAY: u64 = 500_000 * HOUR;

    proptest! {
        #[test]
        fn p3_g_no_date_leaves_the_set_and_no_later_one_enters(
            steps in prop::collection::vec((0..100 * Dates::REACH_MS, 0..TODAY), 1..60),
        ) {
            let mut dates = Dates::default();
            for (count, &(date_ms, wall_ms)) in steps.iter().enumerate() {
                dates.insert(date_ms, wall_ms);
                let so_far = || steps[..=count].iter().map(|step| step.0);
                prop_assert!(so_far().all(|date| dates.contains(date)));
                prop_assert!(!dates.contains(so_far().max().unwrap() + 1));
                prop_assert!(dates.spans.len() <= Dates::MAX_SPANS);
            }
        }
    }

    #[test]
    fn a_day_of_clocks_that_are_a_month_ahead_leaves_the_true_time_free() {
        let mut dates = Dates::default();
        let quarterly = (1..=20).rev().map(|quarters| TODAY - quarters * 2200 * HOUR);
        let wrong = (0..24).map(|hours| TODAY + (720 + hours) * HOUR);
        let put_right = (24..100).map(|hours| TODAY + hours * HOUR);
        for date_ms in quarterly.chain(wrong).chain(put_right) {
            assert!(!dates.contains(date_ms));
            dates.insert(date_ms, date_ms + HOUR / 4);
        }
    }
}
