//! What a shard keeps of its own history.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bytes::Bytes;
use keelhaul_model::chunk::ShardMark;
use keelhaul_model::{Epoch, Term, now_ms};
use prost::Message;

use super::commands::{Action, Command, Entry, Swap};
use super::keys;
use crate::format;

/// Each request decodes them all. A mark from before the oldest shows nothing.
const MAX_REIGNS: usize = 64;
/// More than a shard has members, each of which may ask for the pardon of one override.
const MAX_OVERRIDES: usize = 16;

/// A place in a shard's history that a confirmed write is not beyond.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Mark {
    /// Stands for the creation of the shard. A mark says nothing of any other.
    #[prost(fixed64, tag = "1")]
    pub creation: u64,
    #[prost(uint64, tag = "2")]
    pub pardons: u64,
    #[prost(fixed64, tag = "3")]
    pub reign: u64,
    /// The index of the last entry that had changed any key.
    #[prost(uint64, tag = "4")]
    pub last_write: u64,
    /// The [date](Lineage::date_ms) of the lineage, or 0 from an older program.
    #[prost(uint64, tag = "5")]
    pub date_ms: u64,
}

impl Mark {
    /// Leaves only the last mark of each reign, and of those the `most` that are furthest on.
    pub fn keep_latest(marks: &mut Vec<Self>, most: usize) {
        marks.sort_by_key(|mark| Reverse((mark.pardons, mark.last_write)));
        let mut reigns = BTreeSet::new();
        marks.retain(|mark| reigns.insert((mark.creation, mark.reign)));
        marks.truncate(most);
    }
}

impl From<&ShardMark> for Mark {
    fn from(&ShardMark { creation, pardons, reign, last_write, date_ms, .. }: &ShardMark) -> Self {
        Self { creation, pardons, reign, last_write, date_ms }
    }
}

/// Where a shard's history ended when it was read.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Tip {
    /// As in a [`Mark`].
    #[prost(fixed64, tag = "1")]
    pub creation: u64,
    /// The index of the last entry that had changed any key.
    #[prost(uint64, tag = "2")]
    pub last_write: u64,
}

/// What a shard keeps of its own history.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Lineage {
    /// Oldest first.
    #[prost(message, repeated, tag = "1")]
    reigns: Vec<Reign>,
    /// The term of the last of them.
    #[prost(message, required, tag = "2")]
    pub term: Term,
    /// Rises whenever an operator accepts the shard as it is. Earlier marks then show nothing.
    #[prost(uint64, tag = "3")]
    pub pardons: u64,
    /// It has been shown a mark that it lacks, and has not been pardoned since.
    #[prost(bool, tag = "4")]
    pub has_gone_back: bool,
    /// The root's own era, as far as this shard has been told. A gateway of an
    /// earlier era may have the id of a bucket that the root has lost.
    #[prost(uint64, tag = "5")]
    pub era: u64,
    /// The other shards may not know the era that the last pardon began. Only the root heeds this: it
    /// serves no gateway meanwhile, since another may still be writing to a bucket that it has lost.
    #[prost(bool, tag = "6")]
    pub is_unannounced: bool,
    /// The ids of the latest overrides that have had their pardon, oldest first.
    #[prost(fixed64, repeated, tag = "7")]
    pub overrides: Vec<u64>,
    /// Drawn at each pardon. The count of them can come round again, since a pardon can be lost too.
    #[prost(fixed64, tag = "8")]
    pub last_pardon: u64,
    /// In the root: the last pardon has yet to be given an era that has never been used.
    #[prost(bool, tag = "9")]
    pub needs_era: bool,
    /// In the root: the last era that a pardon was given.
    #[prost(uint64, tag = "10")]
    pub chosen_era: u64,
    /// The highest that `era` was before it last changed, since a keeper may lower it.
    #[prost(uint64, tag = "11")]
    earlier_era: u64,
    /// Its guards have not been compared with the map since its last pardon, so it may have forgotten
    /// that it gave a range away. Any shard but the root serves no gateway meanwhile.
    #[prost(bool, tag = "12")]
    pub is_unchecked: bool,
    /// When the last reign began or the last pardon was given, by the wall clock. It never falls.
    #[prost(uint64, tag = "14")]
    date_ms: u64,
    /// What that was at the last pardon.
    #[prost(uint64, tag = "15")]
    pardoned_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Message)]
struct Reign {
    #[prost(fixed64, tag = "1")]
    id: u64,
    /// The last write of the reigns before it.
    #[prost(uint64, tag = "2")]
    after: u64,
}

impl Lineage {
    /// Where each shard keeps it.
    pub const KEY: Bytes = keys::LINEAGE;

    /// From the value of [`Self::KEY`].
    pub fn read(value: &Option<Bytes>) -> crate::Result<Self> {
        Ok(format::decode_value(value)?.unwrap_or_default())
    }

    /// The command that puts this in the place of the value `old`, unless that has changed.
    pub fn replacing(&self, old: Option<Bytes>) -> Bytes {
        let action = Some(Action::Swap(self.swap(old)));
        format::encode(&Command { range: Bytes::new(), epoch: Epoch(0), sent_ms: 0, action })
    }

    pub fn swap(&self, old: Option<Bytes>) -> Swap {
        let checks = vec![Entry { key: Self::KEY, value: old }];
        Swap { checks, writes: vec![Entry::new(Self::KEY, Some(self))], ..Swap::default() }
    }

    /// Whether a shard that has got as far as `last_write` is without some write up to `mark`.
    pub fn lacks(&self, mark: &Mark, last_write: u64) -> bool {
        if mark.pardons != self.pardons {
            return mark.pardons > self.pardons;
        } else if (1..self.pardoned_ms).contains(&mark.date_ms) {
            // It follows another pardon of the same number, which had been lost when this one was given.
            return false;
        }
        let end = match self.reigns.iter().position(|reign| reign.id == mark.reign) {
            Some(at) => self.reigns.get(at + 1).map_or(last_write, |next| next.after),
            None if self.reigns.len() == MAX_REIGNS => self.reigns[0].after,
            None => 0,
        };
        mark.last_write > end
    }

    /// The same as if the shard had been shown each of `marks`, which must be its own, and from
    /// before `tip` was read. An older program gives no tip.
    pub fn shown(self, marks: &[ShardMark], tip: Option<Tip>) -> Self {
        let Some(tip) = tip else { return self };
        match self.lacked(marks.iter().map(Mark::from), tip) {
            Some(mark) => self.behind(&mark),
            None => self,
        }
    }

    /// Of the `marks` that a shard at `tip` lacks, the one whose pardon would void them all.
    pub fn lacked(&self, marks: impl Iterator<Item = Mark>, tip: Tip) -> Option<Mark> {
        let own = marks.filter(|mark| mark.creation == tip.creation);
        own.filter(|mark| self.lacks(mark, tip.last_write)).max_by_key(|mark| mark.pardons)
    }

    /// A number that changes when the shard is found to have gone back, and when it is pardoned.
    pub fn losses(&self) -> u64 {
        (self.pardons ^ self.last_pardon).wrapping_mul(2) + u64::from(self.has_gone_back)
    }

    /// The era that this shard is in if it is the root, and its map has that `origin`.
    pub fn own_era(&self, origin: u64) -> u64 {
        origin.wrapping_add(self.pardons).max(self.chosen_era)
    }

    /// The latest era that this shard has ever been told.
    pub fn highest_era(&self) -> u64 {
        self.era.max(self.earlier_era)
    }

    /// For a shard that [lacks](Self::lacks) `mark`. One pardon must then be enough for that mark.
    #[must_use]
    pub fn behind(self, mark: &Mark) -> Self {
        Self { has_gone_back: true, pardons: self.pardons.max(mark.pardons), ..self }
    }

    /// For a shard that an operator has accepted as it is.
    #[must_use]
    pub fn pardoned(self) -> Self {
        let date_ms = self.date_ms.max(now_ms());
        Self {
            date_ms,
            pardoned_ms: date_ms,
            has_gone_back: false,
            pardons: self.pardons.saturating_add(1),
            last_pardon: rand::random(),
            needs_era: true,
            is_unannounced: true,
            is_unchecked: true,
            ..self
        }
    }

    /// The same for the override with this id.
    #[must_use]
    pub fn overridden(mut self, id: u64) -> Self {
        self.overrides.push(id);
        self.overrides.drain(..self.overrides.len().saturating_sub(MAX_OVERRIDES));
        self.pardoned()
    }

    /// For the root, which may have lost earlier pardons, and so cannot count its eras. The new one
    /// is above the `highest` that another shard has been told. In case there is no other, it is also
    /// no less than the time in microseconds, as that of a restore is.
    #[must_use]
    pub fn with_new_era(self, highest: u64) -> Self {
        let unused = highest.max(self.highest_era()).max(self.chosen_era).saturating_add(1);
        Self { chosen_era: unused.max(now_ms().saturating_mul(1000)), needs_era: false, ..self }
    }

    /// For the root, once every other shard knows `era`.
    #[must_use]
    pub fn announced(self, era: u64) -> Self {
        Self { is_unannounced: false, ..self.in_era(era) }
    }

    /// For a shard none of whose guards admits a map from before a move.
    #[must_use]
    pub fn checked(self) -> Self {
        Self { is_unchecked: false, ..self }
    }

    /// For a shard that is told of another era.
    #[must_use]
    pub fn in_era(self, era: u64) -> Self {
        Self { era, earlier_era: self.highest_era(), ..self }
    }

    /// For the leader of `term`, before it first writes.
    #[must_use]
    pub fn with_reign(mut self, term: Term, last_write: u64) -> Self {
        self.reigns.push(Reign { id: rand::random(), after: last_write });
        self.reigns.drain(..self.reigns.len().saturating_sub(MAX_REIGNS));
        Self { term, date_ms: self.date_ms.max(now_ms()), ..self }
    }

    /// The id of the latest reign.
    pub fn reign(&self) -> Option<u64> {
        self.reigns.last().map(|reign| reign.id)
    }

    /// The mark of a write of the latest reign. A shard that has gone back gives none, since the
    /// caller would forget how far the real one had come.
    pub fn mark(&self, creation: u64, last_write: u64) -> Option<Mark> {
        let reign = self.reign().filter(|_| !self.has_gone_back)?;
        Some(Mark { creation, pardons: self.pardons, reign, last_write, date_ms: self.date_ms })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_lacks_a_later_mark_however_far_it_goes_on() {
        let copy = Lineage::default().with_reign(Term(1), 0);
        let [before, after] = [10, 11].map(|index| copy.mark(7, index).unwrap());
        let next_reign = copy.clone().with_reign(Term(2), 11).mark(7, 13).unwrap();
        assert!(!copy.lacks(&before, 10) && copy.lacks(&after, 10));

        let copy = copy.with_reign(Term(2), 10);
        assert!(!copy.lacks(&before, 1000));
        assert!(copy.lacks(&after, 1000) && copy.lacks(&next_reign, 1000));
        assert!(!copy.behind(&after).pardoned().lacks(&after, 1000));
    }

    #[test]
    fn a_pardon_voids_the_marks_that_follow_a_lost_one_but_no_later_marks() {
        let copy = Lineage::default().with_reign(Term(1), 0);
        let lost = copy.clone().pardoned().with_reign(Term(2), 10);
        let ahead_ms = lost.date_ms + 3_600_000;
        let accepted = Lineage { date_ms: ahead_ms, ..copy }.pardoned();
        assert!(!accepted.lacks(&lost.mark(7, 20).unwrap(), 10));

        // The clock has been put right by then.
        let later = accepted.clone().with_reign(Term(2), 10);
        let revived = Lineage { date_ms: ahead_ms + 1, ..lost }.with_reign(Term(3), 20);
        assert!([later, revived].iter().all(|it| accepted.lacks(&it.mark(7, 30).unwrap(), 10)));
    }

    #[test]
    fn a_mark_that_is_older_than_the_lineage_is_not_lacked() {
        let first = Lineage::default().with_reign(Term(1), 0);
        let mark = first.mark(7, 20).unwrap();
        (2..200).fold(first, |lineage, term| {
            assert!(!lineage.lacks(&mark, 10 * term) && lineage.reigns.len() <= MAX_REIGNS);
            lineage.with_reign(Term(term), 10 * term)
        });
    }

    #[test]
    fn a_copy_from_before_a_pardon_lacks_a_later_mark_until_its_own_pardon() {
        let copy = Lineage::default().with_reign(Term(1), 0);
        let mark = copy.clone().pardoned().mark(7, 5).unwrap();
        assert!(copy.lacks(&mark, 1000));
        assert!(!copy.behind(&mark).pardoned().lacks(&mark, 0));
    }
}
