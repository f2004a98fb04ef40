//! Everything that one history consists of, and its queue of events.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use fastrand::Rng;

use super::clients::{ClientEvent, Clients};
use super::elections::Elections;
use super::faults::Ambush;
use super::member::{Machine, ProcessEvent};
use super::network::{Network, Packet};
use super::oracle::Oracle;
use super::plan::{Conditions, Plan};
use super::{Counts, Options, Verdict, Violation, rules};

/// Many times what the busiest history needs. Only a member that never rests gets here.
const MAX_EVENTS: u64 = 5_000_000;

/// A member's place in [`World::members`], which is its id less one. Traces show ids.
pub(super) type Seat = usize;

pub(super) enum Event {
    /// Starts a member, unless it is running.
    Start(Seat),
    /// For the process with this run id, unless it has ended.
    Process(Seat, u64, ProcessEvent),
    Arrival(Packet),
    Client(ClientEvent),
}

pub(super) struct World {
    pub(super) rng: Rng,
    pub(super) plan: Plan,
    pub(super) conditions: Conditions,
    /// Random faults are still being injected.
    pub(super) is_faulty: bool,
    /// Members that start from now on get clocks that run at the true rate.
    pub(super) has_true_clocks: bool,
    /// The true time since the history began.
    pub(super) now: Duration,
    /// Members' monotonic clocks count from here. Only differences between their readings matter.
    pub(super) epoch: Instant,
    /// By their times, and then in the order in which they were scheduled.
    events: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,

    pub(super) members: Vec<Machine>,
    pub(super) network: Network,
    pub(super) clients: Clients,
    pub(super) ambush: Option<Ambush>,

    pub(super) oracle: Oracle,
    pub(super) elections: Elections,
    pub(super) broken_lemma: Option<Violation>,
    pub(super) counts: Counts,
    pub(super) trace: Option<String>,
}

impl World {
    pub(super) fn new(seed: u64, options: Options) -> Self {
        // A history that panicked on this thread may have left some.
        rules::take_evaluations();
        let mut rng = Rng::with_seed(seed);
        let plan = Plan::draw(&mut rng, options.bad_disks);
        Self {
            rng,
            conditions: plan.conditions,
            is_faulty: true,
            has_true_clocks: false,
            now: Duration::ZERO,
            epoch: Instant::now(),
            events: BTreeMap::new(),
            scheduled: 0,
            members: (0..plan.size).map(|_| Machine::new()).collect(),
            network: Network::new(plan.size),
            clients: Clients::new(plan.clients),
            ambush: None,
            oracle: Oracle::new(),
            elections: Elections::new(plan.size),
            broken_lemma: None,
            counts: Counts::default(),
            trace: options.keeps_trace.then(|| format!("seed {seed}: {plan:#?}\n")),
            plan,
        }
    }

    pub(super) fn seats(&self) -> std::ops::Range<Seat> {
        0..self.plan.size
    }

    pub(super) fn schedule(&mut self, after: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now + after, self.scheduled), event);
    }

    pub(super) fn run_for(&mut self, time: Duration) -> Verdict {
        self.run_until(time, |_| false).map(drop)
    }

    /// Handles events until `is_done`, but for no longer than `limit`. Says whether it is done.
    pub(super) fn run_until(
        &mut self,
        limit: Duration,
        is_done: impl Fn(&Self) -> bool,
    ) -> Verdict<bool> {
        let end = self.now + limit;
        while !is_done(self) {
            let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) else {
                self.now = end;
                return Ok(false);
            };
            require!(self.scheduled < MAX_EVENTS, Recovery, "the events never end");
            self.now = next.key().0;
            match next.remove() {
                Event::Start(seat) => self.restart(seat)?,
                Event::Process(seat, run, event) => self.on_process_event(seat, run, event)?,
                Event::Arrival(packet) => self.on_arrival(packet),
                Event::Client(event) => self.on_client_event(event)?,
            }
        }
        Ok(true)
    }

    /// Keeps the gravest failure of a lemma, and lets the history go on.
    pub(super) fn note_lemma(&mut self, verdict: Verdict) {
        if let Err(violation) = verdict
            && self.broken_lemma.as_ref().is_none_or(|known| violation.check < known.check)
        {
            trace!(self, "BROKEN {violation:?}");
            self.broken_lemma = Some(violation);
        }
    }
}
