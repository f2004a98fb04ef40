//! The one true log, and the state after each of its entries.
//!
//! An entry counts as committed from when any member first applies it. The oracle then runs its
//! commands again, on a state of its own, so it shares no code with the sequencer or the overlay.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::Term;
use keelhaul_shard::member::{LogPosition, LogWrite};

use super::clients::CallId;
use super::disk::{Contents, MemoryStore};
use super::rules::{self, Evaluation, Verb};
use super::{Count, Counts, Verdict};
use crate::MemoryLog;

pub(super) struct Oracle {
    /// For every entry that a leader has made, the term of the entry before it.
    previous_terms: BTreeMap<LogPosition, Term>,
    /// The commands in each entry that is not known to be committed, and when they were evaluated.
    proposed: BTreeMap<LogPosition, (Duration, Vec<Evaluation>)>,
    /// By index. The first stands for the empty log.
    committed: Vec<Committed>,
    outcomes: HashMap<CallId, Outcome>,
    /// For each reading of the logical clock that records were stamped with, the latest commit of one.
    stamps: BTreeMap<u64, Duration>,
    latest_clock_ms: u64,
    pub(super) disk_reads: Rc<Cell<u64>>,
}

#[derive(Clone, Default)]
pub(super) struct Committed {
    pub(super) position: LogPosition,
    /// The earliest term in which a member has applied it.
    pub(super) in_term: Term,
    pub(super) contents: Contents,
    /// How many entries up to here have changed a key.
    pub(super) version: u64,
}

/// What has become of a call that was evaluated.
#[derive(Default)]
pub(super) struct Outcome {
    pub(super) answers: Vec<Bytes>,
    /// The index of its entry, once that is committed.
    pub(super) index: Option<u64>,
}

impl Oracle {
    pub(super) fn new() -> Self {
        Self {
            previous_terms: BTreeMap::new(),
            proposed: BTreeMap::new(),
            committed: vec![Committed::default()],
            outcomes: HashMap::new(),
            stamps: BTreeMap::new(),
            latest_clock_ms: 0,
            disk_reads: Rc::default(),
        }
    }

    pub(super) fn at(&self, index: u64) -> &Committed {
        &self.committed[index as usize]
    }

    pub(super) fn last(&self) -> &Committed {
        &self.committed[self.committed.len() - 1]
    }

    /// The last entry that was committed before `term`.
    pub(super) fn last_before(&self, term: Term) -> LogPosition {
        let found = self.committed.iter().rfind(|entry| entry.in_term < term);
        found.map_or_else(LogPosition::default, |entry| entry.position)
    }

    pub(super) fn outcome(&self, call: CallId) -> Option<&Outcome> {
        self.outcomes.get(&call)
    }

    /// Takes `evaluations` as the commands in the last entry of `write`, if it has any entries.
    pub(super) fn on_evaluated(
        &mut self,
        write: &LogWrite,
        evaluations: &mut Vec<Evaluation>,
        now: Duration,
    ) {
        let Some(entry) = write.entries.last().filter(|_| !evaluations.is_empty()) else { return };
        for Evaluation { command, answer, .. } in evaluations.iter() {
            self.outcomes.entry(command.call).or_default().answers.push(answer.clone());
        }
        let position = LogPosition::of(entry);
        self.proposed.insert(position, (now, std::mem::take(evaluations)));
    }

    /// `log` includes `write`.
    pub(super) fn on_write(&mut self, write: &LogWrite, log: &MemoryLog) {
        for entry in &write.entries {
            let previous = log.term_at(entry.index - 1).expect("the log has no gap");
            let position = LogPosition::of(entry);
            self.previous_terms.entry(position).or_insert(previous);
        }
    }

    /// A member has brought its store so far.
    pub(super) fn on_applied(
        &mut self,
        store: &MemoryStore,
        now: Duration,
        counts: &mut Counts,
    ) -> Verdict {
        let (mut position, term) = (store.applied.position, store.applied.member_term);
        let mut new = Vec::new();
        while position.index > self.last().position.index {
            new.push(position);
            position =
                LogPosition { term: self.previous_terms[&position], index: position.index - 1 };
        }
        let known = self.at(position.index).position;
        require!(position == known, CommittedEntry, "{position:?} has replaced {known:?}");
        // A deposed leader can learn of its own commit after its successor has applied the entry.
        let earlier = self.committed[..=position.index as usize].iter_mut().rev();
        earlier.take_while(|entry| entry.in_term > term).for_each(|entry| entry.in_term = term);
        new.into_iter().rev().try_for_each(|position| self.commit(position, term, now, counts))?;

        let (position, contents) = (store.applied.position, &store.contents);
        let expected = &self.at(position.index).contents;
        require!(contents == expected, Store, "a store has the wrong keys at {position:?}");
        self.check_clock(store.applied.clock_ms, now)
    }

    fn commit(
        &mut self,
        position: LogPosition,
        in_term: Term,
        now: Duration,
        counts: &mut Counts,
    ) -> Verdict {
        let Committed { mut contents, version, .. } = self.last().clone();
        let (evaluated_at, evaluations) = self.proposed.remove(&position).unwrap_or_default();
        for Evaluation { command, context, answer } in evaluations {
            let expected = rules::evaluate(&command, &mut contents, &context);
            let is_right = expected.answer == answer;
            require!(is_right, Evaluation, "{command:?} in {position:?} saw a wrong state");
            let changes_span = matches!(command.verb(), Verb::DeleteSpan | Verb::Ingest);
            counts.note_times(Count::SpanChange, changes_span && answer != rules::REPLAYED);
            expected.effects.into_iter().for_each(|effect| contents.apply(effect));

            self.check_clock(context.clock.now_ms, evaluated_at)?;
            self.stamps.insert(context.clock.stamp_ms(), now);
            self.outcomes.entry(command.call).or_default().index = Some(position.index);
        }
        let version = version + u64::from(contents != self.last().contents);
        self.committed.push(Committed { position, in_term, contents, version });
        counts.note(Count::Commit);
        Ok(())
    }

    /// The logical clock was seen to say `clock_ms` at the true time `seen`.
    fn check_clock(&mut self, clock_ms: u64, seen: Duration) -> Verdict {
        if clock_ms <= self.latest_clock_ms {
            return Ok(());
        }
        self.latest_clock_ms = clock_ms;
        for (stamp_ms, committed) in self.stamps.range(..clock_ms) {
            let claimed = Duration::from_millis(clock_ms - stamp_ms);
            let age = seen.saturating_sub(*committed);
            require!(claimed <= age, Clock, "a record of {age:?} is said to be {claimed:?} old");
        }
        Ok(())
    }
}
