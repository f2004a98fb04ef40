//! The leader's work: it evaluates commands one after another, and puts their effects in the log.
//!
//! A sequencer exists only while this member leads one term, and from when it has applied an entry
//! of that term. Its store then holds all that earlier leaders committed, and every later entry is
//! its own. So the store and the [`Overlay`] together are exactly the state at the end of its log.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use keelhaul_catalog::evaluate::{Clock, Context};
use keelhaul_model::Term;

use super::message::Payload;
use super::overlay::Overlay;
use super::{Action, Applied, Call, CallError, DiskError, Settings, Store};

/// With more, a command waits less for its entry to leave. With fewer, entries are larger, and each
/// costs every member a sync and two messages.
const ENTRIES_IN_FLIGHT: usize = 2;
/// An entry is closed at either limit, so that evaluating it keeps heartbeats waiting for only a
/// few milliseconds.
const ENTRY_BYTES: usize = 512 << 10;
const ENTRY_COMMANDS: usize = 512;

pub(super) struct Sequencer<C> {
    pub(super) term: Term,
    overlay: Overlay,
    in_flight: VecDeque<Proposal<C>>,
    /// As of the end of the log.
    clock_ms: u64,
    /// One period after the last tick was applied. `None` while a tick is in flight.
    pub(super) next_tick: Option<Instant>,
}

/// An entry that has not yet been applied, and the answers that wait for it.
struct Proposal<C> {
    index: u64,
    is_tick: bool,
    answers: Vec<(C, Vec<Bytes>)>,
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
    /// The other members' clocks allow a tick.
    pub(super) may_tick: bool,
}

impl<C> Sequencer<C> {
    /// `next_tick` must be a period or more after the last tick was committed, in whatever term.
    pub(super) fn new(settings: &Settings, applied: Applied, next_tick: Instant) -> Self {
        Self {
            term: applied.position.term,
            overlay: Overlay::new(applied.position.index, settings.log_cache_bytes),
            in_flight: VecDeque::new(),
            clock_ms: applied.clock_ms,
            next_tick: Some(next_tick),
        }
    }

    pub(super) fn has_room(&self) -> bool {
        self.in_flight.len() < ENTRIES_IN_FLIGHT
    }

    /// Evaluates calls from the front of `waiting`. The caller must propose the entry that results.
    ///
    /// A command that changes nothing waits for an entry too. Its answer may rest on effects that
    /// are not committed, or on a store that a newer leader has overtaken.
    pub(super) fn evaluate<S: Store>(
        &mut self,
        waiting: &mut VecDeque<Call<C>>,
        inputs: &Inputs<'_, S>,
        actions: &mut Vec<Action<C>>,
    ) -> Result<Option<Payload>, DiskError> {
        let Inputs { settings, store, index, now, wall_ms, is_full, may_tick } = *inputs;
        let is_tick = self.next_tick.take_if(|due| may_tick && *due <= now).is_some();
        if waiting.is_empty() && !is_tick {
            return Ok(None);
        }
        let mut payload = Payload::default();
        let period_ms = settings.clock_period.as_millis() as u64;
        if is_tick {
            self.clock_ms += period_ms;
            payload.clock_ms = Some(self.clock_ms);
        }
        let context =
            Context { clock: Clock { now_ms: self.clock_ms, period_ms }, wall_ms, is_full };

        let (mut answers, mut bytes, mut count) = (Vec::new(), 0, 0);
        while let Some(call) =
            waiting.pop_front_if(|_| bytes < ENTRY_BYTES && count < ENTRY_COMMANDS)
        {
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
                    self.overlay.record(index, &effect);
                    bytes += payload.push(effect);
                }
                own.push(evaluated.answer);
            }
            count += own.len();
            answers.push((call.caller, own));
        }
        self.in_flight.push_back(Proposal { index, is_tick, answers });
        Ok(Some(payload))
    }

    /// Answers the calls whose entries the store now holds.
    pub(super) fn applied(&mut self, index: u64, next_tick: Instant, actions: &mut Vec<Action<C>>) {
        self.overlay.forget(index);
        while let Some(proposal) = self.in_flight.pop_front_if(|it| it.index <= index) {
            if proposal.is_tick {
                self.next_tick = Some(next_tick);
            }
            let answers = proposal.answers.into_iter();
            actions.extend(answers.map(|(caller, answers)| Action::Answer(caller, Ok(answers))));
        }
    }

    /// For when the term is over. The next leader may or may not commit what is in flight.
    pub(super) fn abandon(self, actions: &mut Vec<Action<C>>) {
        let callers = self.in_flight.into_iter().flat_map(|proposal| proposal.answers);
        actions.extend(callers.map(|(caller, _)| Action::Answer(caller, Err(CallError::Unknown))));
    }
}
