//! A cluster's *level*, which says what its nodes send and store, and what this process knows of it.
//!
//! A program reads all of its own level and of the one before. It writes only what [`in_force`] allows.
//! The level rises in two steps. First every node raises its [`floor`], which shuts older programs out
//! of its links and its folder. Only then does the map put the level in force. See docs/design/upgrades.md.

mod formats;
#[cfg(debug_assertions)]
pub mod rehearsal;

use std::ops::RangeInclusive;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};

pub use self::formats::Formats;
use crate::chunk::Levels;

/// This program's level. CONTRIBUTING.md says when to raise it.
pub const OWN: u32 = 8;

/// The numbers before this were those of protocols, each of which took a stop of every node.
const FIRST: u32 = 7;

/// Why this program can have no part in a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Misfit {
    #[error(
        "this program is too old: its level is {own}, and the cluster has been upgraded to level \
         {cluster}. Install the release that the other nodes run"
    )]
    TooOld { own: u32, cluster: u32 },
    #[error(
        "this program is too new: its level is {own}, and the cluster is at level {cluster}. Install a \
         release of level {next} and run `keelhaul admin upgrade finish` first, or stop every node and \
         set `node.skip_levels`",
        next = cluster + 1
    )]
    TooNew { own: u32, cluster: u32 },
}

/// What one process knows. Its numbers only rise, and are 0 until it has heard of any.
#[derive(Debug)]
pub struct Knowledge {
    own: u32,
    may_skip: AtomicBool,
    level: AtomicU32,
    floor: AtomicU32,
    misfit: OnceLock<Misfit>,
}

impl Knowledge {
    /// That of a program of level `own` that has just started.
    pub const fn new(own: u32) -> Self {
        let (level, floor) = (AtomicU32::new(0), AtomicU32::new(0));
        Self { own, may_skip: AtomicBool::new(false), level, floor, misfit: OnceLock::new() }
    }

    /// What it has been told.
    pub fn known(&self) -> Levels {
        // In this order, so that the level is never above the floor.
        Levels { level: self.level.load(SeqCst), floor: self.floor.load(SeqCst) }
    }

    fn oldest(&self) -> u32 {
        FIRST.max(self.own - 1)
    }

    fn learn(&self, Levels { level, floor }: Levels) -> Result<(), Misfit> {
        let (own, floor) = (self.own, floor.max(level));
        if floor > own {
            return Err(*self.misfit.get_or_init(|| Misfit::TooOld { own, cluster: floor }));
        }
        // Once a level has fitted, word of a lower one is only stale.
        let is_first_word = || self.floor.load(SeqCst) == 0 && !self.may_skip.load(SeqCst);
        if (1..self.oldest()).contains(&floor) && is_first_word() {
            return Err(*self.misfit.get_or_init(|| Misfit::TooNew { own, cluster: floor }));
        }
        // The floor goes first, so that nothing is written at a level that an admitted peer lacks.
        for (known, heard) in [(&self.floor, floor), (&self.level, level)] {
            if heard > known.load(SeqCst) {
                known.fetch_max(heard.max(self.oldest()), SeqCst);
            }
        }
        Ok(())
    }
}

#[cfg(debug_assertions)]
use self::rehearsal::process;

#[cfg(not(debug_assertions))]
fn process() -> &'static Knowledge {
    static PROCESS: Knowledge = Knowledge::new(OWN);
    &PROCESS
}

/// The highest level at which this program serves, all of which it can read.
pub fn newest() -> u32 {
    if cfg!(debug_assertions) { process().own } else { OWN }
}

/// The levels at which this program serves.
pub fn served() -> RangeInclusive<u32> {
    process().oldest()..=newest()
}

/// The level at which to write records and messages. Other nodes may be a moment ahead of it, or behind.
pub fn in_force() -> u32 {
    process().level.load(SeqCst).max(*served().start())
}

/// A peer whose program is of a lower level than this is refused.
pub fn floor() -> u32 {
    process().floor.load(SeqCst).max(*served().start())
}

/// What this process has been told, to be passed on. A data folder records the `floor` of it.
pub fn known() -> Levels {
    process().known()
}

/// Takes in what a map, or another node, says of the cluster.
pub fn learn(levels: Levels) -> Result<(), Misfit> {
    process().learn(levels)
}

/// Takes in the floor that a data folder has recorded, or 0. Nothing in the folder may be changed before.
pub fn learn_of_folder(floor: u32) -> Result<(), Misfit> {
    learn(Levels { level: 0, floor })
}

/// Has this process take a cluster of any earlier level up to its oldest. That is safe only if no older program runs.
pub fn allow_skipping() {
    process().may_skip.store(true, SeqCst);
}

/// Why this process must end, if it has learnt of a level that it cannot serve.
pub fn misfit() -> Option<Misfit> {
    process().misfit.get().copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(level: u32, floor: u32) -> Levels {
        Levels { level, floor }
    }

    #[test]
    fn a_program_fits_its_own_level_and_the_one_before() {
        let fit = |level, floor| Knowledge::new(10).learn(at(level, floor));
        assert_eq!([fit(0, 0), fit(9, 9), fit(9, 10), fit(10, 10)], [Ok(()); 4]);
        assert_eq!(fit(10, 11), Err(Misfit::TooOld { own: 10, cluster: 11 }));
        assert_eq!(fit(8, 8), Err(Misfit::TooNew { own: 10, cluster: 8 }));
    }

    #[test]
    fn stale_word_lowers_nothing_and_is_no_misfit() {
        let process = Knowledge::new(10);
        for heard in [at(10, 10), at(9, 9), at(8, 8)] {
            assert_eq!(process.learn(heard), Ok(()));
            assert_eq!((process.level.load(SeqCst), process.floor.load(SeqCst)), (10, 10));
        }
    }

    #[test]
    fn one_that_may_skip_takes_an_old_cluster_to_its_oldest_level() {
        let process = Knowledge::new(10);
        process.may_skip.store(true, SeqCst);
        assert_eq!(process.learn(at(7, 7)), Ok(()));
        assert_eq!((process.level.load(SeqCst), process.floor.load(SeqCst)), (9, 9));
    }
}
