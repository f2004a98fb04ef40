//! A member's check of its log, for when it can commit nothing: before [a leap](super::leap), or as a cold leader.
//!
//! That leader may need a member whose log differs from its own, and that log may have the last copy of confirmed
//! writes. So it first asks the witnesses whether its own log, committed or not, lacks any.

use std::time::Instant;

use keelhaul_catalog::evaluate::Effect;
use keelhaul_model::Term;
use keelhaul_model::note::{HISTORY_KEY, History};

use super::consensus::Consensus;
use super::message::{Payload, parse_history};
use super::proof::{Prover, read_history};
use super::types::era_of;
use super::{Action, Applied, DiskError, LogPosition, LogReader, Settings, Store};

pub(super) struct Scout {
    pub(super) term: Term,
    /// It checks the log for a leap that has yet to be made.
    is_for_a_leap: bool,
    /// For its prover.
    serial: u64,
    /// These are as they will be once the entries that have been read are applied.
    history: History,
    read: Applied,
    /// Once the whole log has been read. It proposes nothing.
    pub(super) prover: Option<Prover>,
}

impl Scout {
    pub(super) fn new(
        term: Term,
        is_for_a_leap: bool,
        serial: u64,
        store: &impl Store,
    ) -> Result<Self, DiskError> {
        Ok(Self {
            term,
            is_for_a_leap,
            serial,
            history: read_history(store)?,
            read: store.applied(),
            prover: None,
        })
    }

    /// Reads a little more of the log, or asks the witnesses that are due.
    pub(super) fn advance<C>(
        &mut self,
        settings: &Settings,
        consensus: &Consensus<impl LogReader>,
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) -> Result<(), DiskError> {
        for entry in consensus.raft.some_entries_after(self.read.position.index) {
            self.read.position = LogPosition::of(&entry);
            for effect in Payload::parse(entry.data)?.into_effects() {
                self.read.last_write = self.read.position.index;
                if let Effect::Put(key, value) = effect?
                    && key == HISTORY_KEY
                {
                    self.history = parse_history(value)?;
                }
            }
        }
        if self.read.position == consensus.raft.last() {
            let new = || {
                Prover::scouting(
                    settings,
                    self.serial,
                    (self.history.clone(), self.read),
                    self.is_for_a_leap || era_of(self.term) > self.history.era,
                    now,
                    actions,
                )
            };
            self.prover.get_or_insert_with(new).advance(now, actions);
        }
        Ok(())
    }

    pub(super) fn abandon<C>(self, now: Instant, actions: &mut Vec<Action<C>>) {
        self.prover.into_iter().for_each(|prover| prover.abandon(now, actions));
    }

    /// Whether enough witnesses have answered, and none knows of a write that the log lacks.
    pub(super) fn lacks_nothing(&mut self, now: Instant) -> bool {
        self.prover.as_mut().is_some_and(|it| it.is_cleared(false, now))
    }
}
