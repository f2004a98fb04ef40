//! The leader's work: it evaluates commands one after another, and puts their effects in the log.
//!
//! A sequencer exists only while this member leads one term, and from when it has applied an entry
//! of that term. Its store then holds all that earlier leaders committed, and every later entry is
//! its own. So the store and the [`Overlay`] together are exactly the state at the end of its log.
//!
//! It evaluates nothing until its [`Prover`] has opened the shard, and answers once both Raft has
//! committed and the prover has had that confirmed.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelhaul_catalog::evaluate::{Clock, Context};
use keelhaul_catalog::transport::Proof;
use keelhaul_model::Term;

use super::message::Payload;
use super::overlay::Overlay;
use super::proof::Prover;
use super::undo::Replaced;
use super::{Action, Applied, Call, CallError, DiskError, Settings, Store, Unconfirmed};

/// With more, a command waits less for its entry to leave. With fewer, entries are larger, and each
/// costs every member a sync and two messages.
const ENTRIES_IN_FLIGHT: usize = 2;
/// An entry is closed at either limit, so that evaluating it keeps heartbeats waiting for only a
/// few milliseconds.
const ENTRY_BYTES: usize = 512 << 10;
const ENTRY_COMMANDS: usize = 512;

pub(super) struct Sequencer<C> {
    pub(super) term: Term,
    pub(super) prover: Prover,
    overlay: Overlay,
    in_flight: VecDeque<Proposal<C>>,
    /// Those whose entries have been applied.
    unconfirmed: Vec<Answer<C>>,
    /// As of the end of the log.
    clock_ms: u64,
    /// One period after the last tick was applied. `None` while a tick is in flight.
    pub(super) next_tick: Option<Instant>,
    /// The wall clock at the last tick.
    ticked_ms: u64,
}

/// An entry that has not yet been applied, and the answers that wait for it.
struct Proposal<C> {
    index: u64,
    is_tick: bool,
    /// Until it is proposed.
    replaced: Replaced,
    answers: Vec<Answer<C>>,
}

struct Answer<C> {
    caller: C,
    answers: Vec<Bytes>,
    proof: Proof,
    deadline: Instant,
    /// The index of the write that must be confirmed first, or only secured.
    awaited: u64,
}

impl<C> Answer<C> {
    /// Whether it is to commands that need no proof.
    fn is_unawaited(&self) -> bool {
        self.proof == Proof::None && !self.answers.is_empty()
    }
}

/// What the next entry is made from, beside its commands.
pub(super) struct Inputs<'a, S> {
    pub(super) settings: &'a Settings,
    pub(super) store: &'a S,
    /// The index that the entry will have.
    pub(super) index: u64,
    pub(super) now: Instant,
    pub(super) wall_ms: u64,
    pub(super) is_full: bool,
    pub(super) quota_bytes: Option<u64>,
    /// The other members' clocks allow a tick.
    pub(super) may_tick: bool,
    /// A majority of proven members has voted for this leader.
    pub(super) is_warm: bool,
}

impl<C> Sequencer<C> {
    /// `next_tick` must be a period or more after the last tick was committed, in whatever term.
    pub(super) fn new(
        settings: &Settings,
        prover: Prover,
        applied: Applied,
        next_tick: Instant,
    ) -> Self {
        Self {
            prover,
            term: applied.position.term,
            overlay: Overlay::new(applied.position.index, settings.log_cache_bytes),
            in_flight: VecDeque::new(),
            unconfirmed: Vec::new(),
            clock_ms: applied.clock_ms,
            next_tick: Some(next_tick),
            ticked_ms: 0,
        }
    }

    pub(super) fn has_room(&self) -> bool {
        self.in_flight.len() < ENTRIES_IN_FLIGHT
    }

    /// Evaluates calls from the front of `waiting`. The caller must [propose](Self::proposed) the entry
    /// that results.
    ///
    /// A command that changes nothing waits for an entry too. Its answer may rest on effects that
    /// are not committed, or on a store that a newer leader has overtaken.
    pub(super) fn evaluate<S: Store>(
        &mut self,
        waiting: &mut VecDeque<Call<C>>,
        inputs: &Inputs<'_, S>,
        actions: &mut Vec<Action<C>>,
    ) -> Result<Option<Payload>, DiskError> {
        let Inputs { settings, store, index, now, wall_ms, is_full, may_tick, is_warm, .. } =
            *inputs;
        if let Some(payload) = self.prover.next_entry(is_warm, now, wall_ms)? {
            self.take_provers_entry(index, &payload)?;
            return Ok(Some(payload));
        }
        let is_open = self.prover.is_open();
        let mut shown = waiting.iter_mut().take(ENTRY_COMMANDS).filter_map(|it| it.shown.take());
        if !is_open || !shown.all(|it| self.prover.check(it, "a gateway or a keeper", now, actions))
        {
            return Ok(None);
        }
        let is_refused =
            |call: &Call<C>| !self.prover.admits(call.proof, !call.commands.is_empty());
        while let Some(call) = waiting.pop_front_if(|call| is_refused(call)) {
            actions.push(Action::Answer(call.caller, Err(CallError::Unproven)));
        }
        // Every member's monotonic clock may be fast. A wall clock that is set, either way, only ends this wait.
        let slack = settings.clock_period / 16;
        if Duration::from_millis(wall_ms.abs_diff(self.ticked_ms) + 1) < settings.clock_period {
            self.next_tick = self.next_tick.map(|due| if due <= now { now + slack } else { due });
        }
        let is_tick = self.next_tick.take_if(|due| may_tick && *due <= now).is_some();
        if waiting.is_empty() && !is_tick {
            return Ok(None);
        }
        let mut payload = Payload::default();
        let period_ms = settings.clock_period.as_millis() as u64;
        if is_tick {
            self.clock_ms += period_ms;
            self.ticked_ms = wall_ms;
            payload.clock_ms = Some(self.clock_ms);
        }
        let context = Context {
            clock: Clock { now_ms: self.clock_ms, period_ms },
            wall_ms,
            is_full,
            quota_bytes: inputs.quota_bytes,
        };

        let (mut answers, mut replaced, mut bytes, mut count) = (vec![], Replaced::default(), 0, 0);
        while let Some(call) = waiting.pop_front_if(|call| {
            bytes < ENTRY_BYTES
                && count < ENTRY_COMMANDS
                && call.shown.is_none()
                && !is_refused(call)
        }) {
            if call.deadline <= now {
                actions.push(Action::Answer(call.caller, Err(CallError::Overloaded)));
                continue;
            }
            let mut own = Vec::with_capacity(call.commands.len());
            for command in &call.commands {
                let mut keys = self.overlay.over(&call.prefetched, store);
                let evaluated = (settings.rules)(command, &mut keys, &context);
                keys.failure.map_or(Ok(()), Err)?;
                for effect in evaluated.effects {
                    self.overlay.note_replaced(&effect, &call.prefetched, &mut replaced);
                    self.overlay.record(index, &effect);
                    bytes += payload.push(effect);
                }
                own.push(evaluated.answer);
            }
            count += own.len();
            let Call { caller, proof, deadline, .. } = call;
            answers.push(Answer { caller, answers: own, proof, deadline, awaited: 0 });
        }
        if count > 1 {
            payload.drop_overwritten();
        }
        self.in_flight.push_back(Proposal { index, is_tick, replaced, answers });
        Ok(Some(payload))
    }

    fn take_provers_entry(&mut self, index: u64, payload: &Payload) -> Result<(), DiskError> {
        for effect in payload.clone().into_effects() {
            self.overlay.record(index, &effect?);
        }
        let is_tick = payload.clock_ms.is_some();
        self.clock_ms = payload.clock_ms.unwrap_or(self.clock_ms);
        self.next_tick.take_if(|_| is_tick);
        let mut replaced = Replaced::default();
        replaced.is_final = payload.has_effects();
        self.in_flight.push_back(Proposal { index, is_tick, replaced, answers: Vec::new() });
        Ok(())
    }

    /// Gives the data of the entry that has just been evaluated.
    pub(super) fn proposed(&mut self, payload: Payload, unconfirmed: &Unconfirmed) -> Vec<u8> {
        let Proposal { index, replaced, answers, .. } =
            self.in_flight.back_mut().expect("an entry has been evaluated");
        let is_awaited = answers.iter().any(|answer| answer.proof != Proof::None);
        let is_unawaited = answers.iter().any(Answer::is_unawaited);
        replaced.is_final |= is_unawaited;
        unconfirmed.proposed(*index, self.clock_ms, std::mem::take(replaced));
        let data = self.prover.proposed(payload, self.clock_ms, (is_awaited, is_unawaited));
        // Even an answer that changes nothing may rest on an earlier write, as a repeat's does.
        for answer in answers {
            answer.awaited = if answer.is_unawaited() {
                self.prover.last_unawaited
            } else {
                self.prover.awaited(answer.proof)
            };
        }
        data
    }

    /// The store now holds the entries up to `applied`.
    pub(super) fn applied(&mut self, applied: Applied, next_tick: Instant) {
        let index = applied.position.index;
        self.overlay.forget(index);
        self.prover.applied(applied);
        while let Some(proposal) = self.in_flight.pop_front_if(|it| it.index <= index) {
            if proposal.is_tick {
                self.next_tick = Some(next_tick);
            }
            self.unconfirmed.extend(proposal.answers);
        }
    }

    /// Answers the calls that are confirmed, or have waited too long for that.
    pub(super) fn answer(&mut self, now: Instant, actions: &mut Vec<Action<C>>) {
        let (confirmed, secured) = (self.prover.confirmed(), self.prover.secured());
        let is_due =
            |it: &Answer<C>| it.awaited <= if it.is_unawaited() { secured } else { confirmed };
        let is_over = |it: &mut Answer<C>| is_due(it) || it.deadline <= now;
        actions.extend(self.unconfirmed.extract_if(.., is_over).map(|it| {
            let result = is_due(&it).then_some(it.answers);
            Action::Answer(it.caller, result.ok_or(CallError::Unconfirmed))
        }));
    }

    /// For when the term is over. The next leader may or may not commit what is in flight.
    pub(super) fn abandon(self, now: Instant, actions: &mut Vec<Action<C>>) {
        self.prover.abandon(now, actions);
        let in_flight = self.in_flight.into_iter().flat_map(|proposal| proposal.answers);
        let unanswered = self.unconfirmed.into_iter().chain(in_flight);
        actions.extend(unanswered.map(|it| Action::Answer(it.caller, Err(CallError::Unknown))));
    }
}
