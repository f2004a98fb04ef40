//! One member of a shard as a state machine, with no socket, thread or clock of its own.
//!
//! A *driver* gives a [`Member`] what has happened (messages, calls, finished writes), then calls
//! [`Member::advance`], publishes its [`Status`], and takes the [`Action`]s. The server and the
//! simulator are two such drivers, so both run the same code.

mod consensus;
mod drag;
mod health;
mod leap;
mod log;
mod message;
mod overlay;
mod proof;
mod raft_codec;
mod rejoin;
mod salvage;
mod scout;
mod sequencer;
mod types;
mod unconfirmed;
mod undo;
mod writes;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use keelhaul_catalog::evaluate::Effect;
use keelhaul_catalog::transport::remote::protocol::{Complaint, KeyHash};
use keelhaul_model::Term;
use keelhaul_model::note::{Order, Standing};
use raft::eraftpb::Entry;

use self::consensus::{Consensus, ELECTION_TICKS};
use self::drag::Drag;
use self::health::{Health, STUCK_AFTER, micros};
use self::leap::{Crew, Leap};
use self::log::Log;
use self::message::Payload;
pub use self::message::{
    Adrift, Clearance, Message, Ping, Pong, RejoinReply, RejoinRequest, effects_of,
};
pub use self::overlay::Prefetched;
use self::proof::{Prover, read_history};
pub(crate) use self::salvage::apply_whole_log;
use self::scout::Scout;
use self::sequencer::{Inputs, Sequencer};
pub use self::types::{
    Action, Applied, Archived, Call, CallError, DiskError, DiskUsage, Heard, LogPosition,
    LogReader, LogState, LogWrite, MemberId, Settings, Status, Step, Store, StoredLog, Waiting,
};
pub use self::unconfirmed::Unconfirmed;

/// How often a member that is rejoining repeats its request, and how often members ping each
/// other, in Raft's ticks. Less often would be cheaper, and would notice a change later.
const REJOIN_TICKS: u64 = 2;
const PING_TICKS: u64 = 10;
/// For how many election timeouts a cold leader tries to commit its first entry before it sends a
/// [`Scout`]. Longer delays an opening that needs a member whose log differs.
const STUCK_TIMEOUTS: u32 = 4;
/// Calls are refused beyond this many. Their deadlines bound the queue long before.
const MAX_WAITING: usize = 16_384;

/// One member of a shard. `C` stands for a caller who waits for an answer.
pub struct Member<S, L: LogReader, C> {
    settings: Settings,
    store: S,
    consensus: Consensus<L>,
    /// While this member leads.
    sequencer: Option<Sequencer<C>>,
    /// While it leads, is cold, and is long in committing its first entry.
    scout: Option<Scout>,
    /// While it has the best log of a bare majority that cannot rejoin.
    leap: Option<Leap>,
    /// An operator has said that no disk was put back. That covers no member which starts afterwards.
    has_word: bool,
    /// Its prover lacks nothing but that.
    needs_word: bool,
    /// How many provers it has made.
    provers: u64,
    /// The last term in which it led, and since when.
    elected: (Term, Instant),
    /// Calls that have not been evaluated, oldest first.
    waiting: VecDeque<Call<C>>,
    /// The first calls of connections, which wait for an echo. Each has the number of its round.
    newcomers: VecDeque<(u64, Call<C>)>,
    rounds: u64,
    /// The round in which another member last began a connection.
    linked_in: u64,
    /// What the last [`Self::advance`] was told.
    wall_ms: u64,
    /// The age then of the oldest write to the log that was under way.
    writing_for: Duration,
    health: Health,
    drag: Drag,
    usage: DiskUsage,
    /// When its store last got a new reading of the shard's clock, or was opened.
    clock_moved: Instant,
    ticks: u64,
    next_tick: Instant,
    actions: Vec<Action<C>>,
    written_keys: Vec<KeyHash>,
    unconfirmed: Unconfirmed,
    unsecured: Unconfirmed,
}

impl<S: Store, L: LogReader, C> Member<S, L, C> {
    /// Starts from what is on the disk. `run` must be random.
    pub fn start(
        settings: Settings,
        run: u64,
        store: S,
        (reader, stored): (L, StoredLog),
        now: Instant,
    ) -> Result<Self, DiskError> {
        let applied = store.applied().position;
        let log = Log::new(reader, stored, &settings, applied)?;
        let [unconfirmed, unsecured] = [(); 2].map(|()| Unconfirmed::default());
        unconfirmed.start_at(store.applied());
        unsecured.start_unsecured_at(store.applied());
        Ok(Self {
            consensus: Consensus::new(&settings, run, log, applied.index),
            health: Health::new(&settings, now),
            drag: Drag::new(settings.machine, now),
            settings,
            store,
            sequencer: None,
            scout: None,
            leap: None,
            has_word: false,
            needs_word: false,
            provers: 0,
            elected: (Term::NONE, now),
            waiting: VecDeque::new(),
            newcomers: VecDeque::new(),
            rounds: 0,
            linked_in: 0,
            wall_ms: 0,
            writing_for: Duration::ZERO,
            usage: DiskUsage { log_limit: u64::MAX, log_ceiling: u64::MAX, ..DiskUsage::default() },
            clock_moved: now,
            ticks: 0,
            next_tick: now,
            actions: Vec::new(),
            written_keys: Vec::new(),
            unconfirmed,
            unsecured,
        })
    }

    /// A message has come from another member.
    pub fn receive(&mut self, from: MemberId, message: Message, now: Instant) {
        self.count_quiet_ticks(now);
        let (consensus, actions) = (&mut self.consensus, &mut self.actions);
        match message {
            Message::Raft(message) => consensus.on_raft_message(from, *message, now, actions),
            Message::RejoinRequest(request) => consensus.on_rejoin_request(from, request),
            Message::RejoinReply(reply) => consensus.on_rejoin_reply(from, reply, actions),
            Message::Clearance(clearance) => consensus.leap(clearance),
            Message::Claim(term) => consensus.on_claim(from, term),
            Message::Ping(Ping { sent_us }) => {
                let sync_time = self.sync_time(now);
                let may_lead = self.consensus.waiting().is_none();
                let commit_us = self.health.commit_time(sync_time).filter(|_| may_lead).map(micros);
                let (sync_us, is_full) = (micros(sync_time), self.usage.is_full);
                let (own_us, applied) =
                    (self.health.own_us(now), self.store.applied().position.index);
                let late_us = micros(self.consensus.suspicion.lateness());
                let vouches =
                    self.status().is_serving && self.consensus.raft.continuity.is_unbroken();
                let pong = Pong {
                    sent_us,
                    sync_us,
                    commit_us,
                    is_full,
                    own_us,
                    applied,
                    late_us,
                    held_us: micros(self.consensus.suspicion.held_up()),
                    vouches,
                    adrift: self.adrift(),
                    has_word: self.has_word,
                    drag_us: Some(micros(self.drag.reported(now))),
                    machine: self.settings.machine,
                };
                self.actions.push(Action::Send(from, Message::Pong(pong)));
            }
            Message::Pong(pong) => {
                self.health.receive(from, pong, now);
                consensus.suspicion.peers = self.health.delays();
                let is_followed = consensus.raft.leader() == Some(from)
                    && self.store.applied().position.term == consensus.term();
                consensus.raft.continuity.hear(from, pong, is_followed);
            }
        }
    }

    /// Another member has begun a new connection. The driver must say so before any of its messages.
    pub fn linked(&mut self, from: MemberId, now: Instant) {
        let sent_us = self.health.own_us(now);
        self.consensus.raft.continuity.linked(from, sent_us);
        self.has_word = false;
        (self.rounds, self.linked_in) = (self.rounds + 1, self.rounds + 1);
        self.ping_all(now);
    }

    /// Pings the other members, on the links that Raft's messages take.
    pub fn ping_all(&mut self, now: Instant) {
        let ping = Ping { sent_us: self.health.own_us(now) };
        self.actions.extend(self.settings.peers().map(|to| Action::Send(to, Message::Ping(ping))));
    }

    /// Whether it is a majority with those who have answered a ping that it sent `at` that time or later.
    pub fn has_majority_since(&self, at: Instant) -> bool {
        let answers =
            self.health.pongs().filter(|(_, pong)| pong.sent_us >= self.health.own_us(at));
        answers.count() + 1 >= self.settings.majority()
    }

    /// Another member's port has refused a connection, so its process has probably ended. The driver must
    /// report each refusal, since that member's last messages may come after the first.
    pub fn refused_by(&mut self, id: MemberId, now: Instant) {
        self.count_quiet_ticks(now);
        self.consensus.on_refusal(id);
    }

    /// A client wants commands run. Every call gets one [`Action::Answer`].
    pub fn submit(&mut self, call: Call<C>) {
        if self.waiting.len() + self.newcomers.len() >= MAX_WAITING {
            self.actions.push(Action::Answer(call.caller, Err(CallError::Overloaded)));
        } else if call.is_first {
            self.rounds += 1;
            self.newcomers.push_back((self.rounds, call));
        } else {
            self.waiting.push_back(call);
        }
    }

    /// This has come of a step on the [link](Action::Witness) with this number.
    pub fn witnessed(&mut self, link: u64, heard: Heard, now: Instant) {
        let leaping = self.leap.as_mut().and_then(|it| it.scout.prover.as_mut());
        if let Some(prover) = prover_of(&mut self.sequencer, &mut self.scout).or(leaping) {
            prover.hear(link, heard, (now, self.wall_ms), &mut self.actions);
        }
    }

    /// A keeper or an operator has an order for the leader. Any other member ignores it.
    pub fn order(&mut self, order: Order, now: Instant) {
        if let Some(prover) = prover_of(&mut self.sequencer, &mut self.scout) {
            prover.obey(order, now, &mut self.actions);
        }
    }

    /// How the shard stands, if this member leads it.
    pub fn standing(&self) -> Option<Standing> {
        let prover = self.sequencer.as_ref().map(|it| &it.prover);
        prover.or_else(|| self.scout.as_ref()?.prover.as_ref()).map(Prover::standing)
    }

    /// The log writes up to this number have been synced.
    pub fn written(&mut self, number: u64, now: Instant) {
        if let Some(took) = self.consensus.raft.writes.end(number, now) {
            self.health.synced(took);
        }
        self.consensus.raft.release(&mut self.actions);
    }

    /// The disk has been measured.
    pub fn measured(&mut self, usage: DiskUsage) {
        self.usage = usage;
    }

    /// The oldest read of the store that is under way has taken this long.
    pub fn reading_for(&mut self, age: Duration) {
        self.health.stuck_for = if age >= STUCK_AFTER { age } else { Duration::ZERO };
    }

    /// Whether a copied store that has got so far should be [installed](Self::install).
    pub fn wants(&self, applied: Applied) -> bool {
        self.consensus.raft.lacks(applied.position)
    }

    /// Replaces the store with a copy that it [wants](Self::wants), and returns the old one. The copy
    /// must be on the disk in full, as the store that the next start would open.
    pub fn install(&mut self, store: S, now: Instant) -> S {
        self.clock_moved = now;
        self.consensus.raft.restart_at(store.applied());
        std::mem::replace(&mut self.store, store)
    }

    /// An operator has said that the members which answer lack no write. This one rejoins with those, and a
    /// bare majority takes the notes that it hears to be enough. The next leader is cold, and stops the shard
    /// if those notes show a loss. If a storage node is on an old disk too, they may not.
    pub fn proceed_without_proof(&mut self) {
        self.has_word = true;
        self.consensus.proceed_without_proof();
    }

    /// If this member leads, asks the fastest follower to take over. Says whether there is one.
    pub fn hand_over(&mut self) -> bool {
        let raft = &mut self.consensus.raft;
        let successor = self.health.fastest(|id| raft.is_leader() && raft.is_replicating_to(id));
        successor.inspect(|id| raft.hand_over(*id)).is_some()
    }

    /// The driver had nothing to do until its [next wake](Self::next_wake), and has been woken this long after that.
    pub fn woke(&mut self, late: Duration, now: Instant) {
        self.drag.woke(late, now);
        if !self.sequencer.as_ref().is_some_and(|it| it.prover.is_open()) {
            return;
        }
        let (sync_time, raft) = (self.sync_time(now), &self.consensus.raft);
        let followers = self.health.pongs().filter(|(id, _)| raft.is_replicating_to(*id));
        if raft.can_propose()
            && let Some(id) =
                self.drag.successor(followers, || self.health.commit_time(sync_time), now)
        {
            self.consensus.raft.hand_over(id);
        }
    }

    /// A caller says that this member would serve it better than the leader does.
    pub fn hear_complaint(&mut self, complaint: Complaint, now: Instant) {
        self.count_quiet_ticks(now);
        let held_up = self.health.pongs().map(|(_, pong)| Duration::from_micros(pong.held_us));
        let delay = held_up
            .fold(self.consensus.suspicion.held_up().max(self.sync_time(now)), Duration::max);
        self.consensus.on_complaint(complaint, delay, now, &mut self.actions);
    }

    /// Does the work that is due. Nothing is decided by `wall_ms`.
    pub fn advance(&mut self, now: Instant, wall_ms: u64) -> Result<(), DiskError> {
        if self.consensus.has_diverged {
            return Err(DiskError::Damaged(
                "the shard has gone on without its last entries".into(),
            ));
        }
        self.written_keys.clear();
        (self.wall_ms, self.writing_for) = (wall_ms, self.consensus.raft.writes.age(now));
        self.count_quiet_ticks(now);
        if now >= self.next_tick {
            self.tick(now);
        }
        self.pass_on_word(now);
        self.try_to_leap(now)?;
        // Applying makes room for another entry, and proposing that gives Raft more to send.
        self.drain(now)?;
        if let Some(Sequencer { prover, .. }) = &mut self.sequencer {
            let continuity = &mut self.consensus.raft.continuity;
            if !continuity.is_unbroken()
                && prover.has_lasted(self.linked_in, self.rounds, &mut self.actions)
            {
                continuity.restore();
            }
            prover.take_turns(self.health.are_trips_long());
            prover.is_unbroken = continuity.is_unbroken();
            let needed = self.settings.securing();
            prover.spread = self.consensus.raft.spread(needed);
            prover.may_spread = self.health.pongs().count() + 1 >= needed;
        }
        self.propose(now, wall_ms)?;
        self.drain(now)?;
        if let Some(sequencer) = &mut self.sequencer {
            sequencer.prover.advance(now, &mut self.actions);
            self.unconfirmed.settle(sequencer.prover.confirmed());
            sequencer.answer(now, &mut self.actions);
        }
        if let Some(scout) = &mut self.scout {
            scout.advance(&self.settings, &self.consensus, now, &mut self.actions)?;
        }
        Ok(())
    }

    /// When [`Self::advance`] must be called again, if nothing happens before.
    pub fn next_wake(&self, now: Instant) -> Instant {
        let can_propose = self.consensus.raft.can_propose();
        let sequencer = self.sequencer.as_ref().filter(|it| can_propose && it.has_room());
        let prover = self.sequencer.as_ref().map(|it| &it.prover);
        let proof = prover.and_then(|it| it.next_wake(sequencer.is_some(), now));
        let sequencer = sequencer.filter(|it| it.prover.is_open());
        if self.consensus.raft.has_work() || sequencer.is_some() && !self.waiting.is_empty() {
            return now;
        }
        let tick = self.next_tick + self.quiet_ticks() * self.tick_period();
        let sequencer = sequencer.filter(|_| self.health.may_tick());
        sequencer
            .and_then(|it| it.next_tick)
            .into_iter()
            .chain(proof)
            .fold(tick, Instant::min)
            .max(now)
    }

    /// What readers may be told.
    pub fn status(&self) -> Status {
        let term = self.consensus.term();
        let unheard = self.settings.peers().filter(|id| !self.health.has_heard(*id));
        let prover = self.sequencer.as_ref().filter(|it| it.term == term).map(|it| &it.prover);
        let (is_all_confirmed, is_confirmed) =
            prover.map(Prover::are_confirmed).unwrap_or_default();
        // The rest of the timeout is for the messages.
        let is_slow =
            |writing_for| self.health.sync_time(writing_for) > self.election_timeout() * 3 / 4;
        let waiting = if self.needs_word { Some(Waiting::Word) } else { self.consensus.waiting() };
        Status {
            term,
            leader: self.consensus.raft.leader(),
            is_serving: prover.is_some_and(Prover::is_open),
            mark: prover.and_then(Prover::mark),
            secured_mark: prover.and_then(Prover::secured_mark),
            is_all_confirmed,
            is_confirmed,
            last_unawaited: prover.map_or(0, |it| it.last_unawaited),
            secured: prover.map_or(0, Prover::secured),
            applied: self.store.applied(),
            waiting,
            is_full: self.usage.is_full,
            is_dispensable: self.health.are_all_beyond(self.store.applied().position.index),
            unheard: unheard.map(|id| 1 << id.0).sum(),
            is_slow: is_slow(self.writing_for),
            is_fit: waiting.is_none()
                && !is_slow(Duration::ZERO)
                && !self.is_hung()
                && !self.consensus.raft.writes.is_full(),
            is_opened: self.consensus.raft.proven_in == Some(term),
        }
    }

    /// What the driver must do, in this order.
    pub fn take_actions(&mut self) -> impl Iterator<Item = Action<C>> {
        self.actions.drain(..)
    }

    /// The keys that the last [`Self::advance`] set or removed one by one, in the store.
    pub fn written_keys(&self) -> &[KeyHash] {
        &self.written_keys
    }

    /// The keys of its store that no client may read yet.
    pub fn unconfirmed(&self) -> &Unconfirmed {
        &self.unconfirmed
    }

    /// The keys that not even a read which needs no proof may see yet.
    pub fn unsecured(&self) -> &Unconfirmed {
        &self.unsecured
    }

    /// Its store.
    pub fn store(&self) -> &S {
        &self.store
    }

    /// The longest that followers wait for a silent leader.
    pub fn election_timeout(&self) -> Duration {
        self.settings.election_timeout
    }

    fn tick_period(&self) -> Duration {
        self.settings.election_timeout / ELECTION_TICKS as u32
    }

    /// How many of the next ticks send nothing and decide nothing. They are not worth a wake-up.
    fn quiet_ticks(&self) -> u32 {
        let until_ping = self.ticks.next_multiple_of(PING_TICKS) - self.ticks;
        until_ping.min(self.consensus.quiet_ticks() as u64) as u32
    }

    /// Counts the quiet ticks that have passed. Any others that were missed are not made up for, so a
    /// follower that was paused hears its leader before it stands for election.
    fn count_quiet_ticks(&mut self, now: Instant) {
        while self.next_tick <= now && self.quiet_ticks() > 0 {
            self.tick(self.next_tick);
        }
        self.consensus.was_held_up(now.saturating_duration_since(self.next_tick));
        self.next_tick = self.next_tick.max(now);
    }

    fn tick(&mut self, now: Instant) {
        self.next_tick = now + self.tick_period();
        self.consensus.tick();
        if self.ticks.is_multiple_of(REJOIN_TICKS) {
            self.consensus.ask_peers(&mut self.actions);
        }
        if self.ticks.is_multiple_of(PING_TICKS) {
            let ping = Message::Ping(self.health.ping(now));
            self.actions.extend(self.settings.peers().map(|to| Action::Send(to, ping.clone())));
        }
        self.ticks += 1;
    }

    fn sync_time(&self, now: Instant) -> Duration {
        self.health.sync_time(self.consensus.raft.writes.age(now))
    }

    /// One member's word is enough for all, until the shard is open.
    fn pass_on_word(&mut self, now: Instant) {
        self.has_word &= self.consensus.raft.proven_in != Some(self.consensus.own_term())
            || self.consensus.raft.leader().is_none();
        let leaping = self.leap.as_mut().and_then(|it| it.scout.prover.as_mut());
        let prover = prover_of(&mut self.sequencer, &mut self.scout).or(leaping);
        self.needs_word = prover.is_some_and(|prover| {
            prover.has_word = self.has_word || self.health.pongs().any(|(_, pong)| pong.has_word);
            prover.needs_word(now)
        });
    }

    /// One whose disk hangs could take no part in a leap, and may have a log that it will never sync.
    fn adrift(&mut self) -> Option<Adrift> {
        self.consensus.adrift().filter(|_| !self.is_hung())
    }

    fn is_hung(&self) -> bool {
        self.writing_for > self.election_timeout()
    }

    fn try_to_leap(&mut self, now: Instant) -> Result<(), DiskError> {
        let crew = self.adrift().and_then(|own| Crew::led_by(&self.settings, own, &self.health));
        if let Some(ended) = self.leap.take_if(|it| crew.as_ref() != Some(&it.crew)) {
            ended.scout.abandon(now, &mut self.actions);
        }
        if let Some(crew) = crew.filter(|_| self.leap.is_none()) {
            self.leap = Some(Leap { crew, scout: self.new_scout(true)? });
        }
        let Some(leap) = &mut self.leap else { return Ok(()) };
        leap.advance(&self.settings, &mut self.consensus, now, &mut self.actions)
    }

    fn new_scout(&mut self, is_for_a_leap: bool) -> Result<Scout, DiskError> {
        self.provers += 1;
        Scout::new(self.consensus.term(), is_for_a_leap, self.provers, &self.store)
    }

    fn is_warm(&self) -> bool {
        self.consensus.raft.proven_votes() >= self.settings.majority()
    }

    /// Whether this leader must overwrite no member's log.
    fn is_suspect(&mut self, now: Instant) -> Result<bool, DiskError> {
        if let Some(sequencer) = &self.sequencer {
            return Ok(sequencer.prover.is_suspect(self.is_warm()));
        }
        if self.elected.0 != self.consensus.term() {
            self.elected = (self.consensus.term(), now);
        }
        let is_stuck = now >= self.elected.1 + STUCK_TIMEOUTS * self.election_timeout();
        if is_stuck && !self.is_warm() && self.scout.is_none() {
            self.scout = Some(self.new_scout(false)?);
        }
        let lacks_nothing = self.scout.as_mut().is_some_and(|it| it.lacks_nothing(now));
        Ok(!(self.is_warm() || lacks_nothing) || read_history(&self.store)?.stop.is_some())
    }

    fn drain(&mut self, now: Instant) -> Result<(), DiskError> {
        // This comes before applying, since the entries of a later term are not this sequencer's.
        let (leads, term) = (self.consensus.raft.is_leader(), self.consensus.term());
        if let Some(ended) = self.sequencer.take_if(|it| !leads || it.term != term) {
            self.unconfirmed.deposed();
            ended.abandon(now, &mut self.actions);
        }
        if self.consensus.raft.has_work() {
            self.consensus.raft.replaces_in = (leads && !self.is_suspect(now)?).then_some(term);
            let committed = self.consensus.drain(now, &mut self.actions)?;
            self.apply(committed, now)?;
        }
        let applied = self.store.applied();
        let is_over = |it: &mut Scout| !leads || it.term != term || applied.position.term == term;
        if let Some(scout) = self.scout.take_if(is_over) {
            scout.abandon(now, &mut self.actions);
        }
        if leads && self.sequencer.is_none() && applied.position.term == term {
            // A whole period from now would let frequent elections stop the clock.
            let next_tick = self.clock_moved + self.settings.clock_period;
            self.provers += 1;
            let mut prover =
                Prover::new(&self.settings, self.provers, &self.store, now, &mut self.actions)?;
            prover.inherit(|index| self.consensus.raft.some_entries_after(index))?;
            self.sequencer = Some(Sequencer::new(&self.settings, prover, applied, next_tick));
        }
        Ok(())
    }

    fn apply(&mut self, entries: Vec<Entry>, now: Instant) -> Result<(), DiskError> {
        if entries.is_empty() {
            return Ok(());
        }
        let (mut applied, mut effects, mut trim) = (self.store.applied(), Vec::new(), None);
        for entry in entries {
            let (position, data) = (LogPosition::of(&entry), entry.data);
            assert_eq!(
                position.index,
                applied.position.index + 1,
                "entries are applied once, in order"
            );
            let payload = Payload::parse(data.clone())?;
            if payload.checksum_before.is_some_and(|it| it != applied.checksum) {
                return Err(DiskError::Damaged("it has other entries than its leader".into()));
            }
            applied.include(&data);
            // Only the leader of this term can have told it that such an entry is committed.
            let is_current = position.term == self.consensus.term();
            let raft = &mut self.consensus.raft;
            if payload.checksum_before.is_some() && is_current {
                // The links of a member that has started are all new.
                if raft.proven_in.replace(position.term).is_none() && !raft.is_leader() {
                    raft.continuity.restore();
                }
            }
            if payload.checksum_before.is_some() {
                applied.unsecured = payload.unsecured;
                if payload.unsecured == 0 {
                    self.unsecured.settle(position.index);
                }
            }
            applied.position = position;
            if let Some(clock_ms) = payload.clock_ms {
                (applied.clock_ms, self.clock_moved) = (clock_ms, now);
            }
            trim = payload.trim.or(trim);
            applied.settled = applied.settled.max(payload.settled);
            applied.archived = payload.archived.unwrap_or(applied.archived);
            self.unconfirmed.settle(applied.settled);
            for effect in payload.into_effects() {
                let effect = effect?;
                self.unconfirmed.record(position.index, &effect);
                if applied.unsecured == position.index {
                    self.unsecured.record(position.index, &effect);
                }
                effects.push(effect);
                applied.last_write = position.index;
            }
        }
        applied.member_term = self.consensus.term();
        for effect in &effects {
            if let Effect::Put(key, _) | Effect::Delete(key) = effect {
                self.written_keys.extend(KeyHash::reported_at(key));
            }
        }
        self.store.apply(effects, applied)?;
        if let Some(trim) = trim {
            // The log is the store's only write-ahead log.
            self.consensus.raft.trim(trim.min(self.usage.flushed));
        }
        if let Some(sequencer) = &mut self.sequencer {
            let next_tick = now + self.settings.clock_period;
            sequencer.applied(applied, next_tick);
        }
        Ok(())
    }

    fn propose(&mut self, now: Instant, wall_ms: u64) -> Result<(), DiskError> {
        let leads = self.consensus.raft.is_leader();
        let mut prover = prover_of(&mut self.sequencer, &mut self.scout);
        let is_closed = prover.as_ref().is_some_and(|it| it.is_closed(now));
        let refusal = match &prover {
            _ if !leads => CallError::NotLeader,
            Some(prover) if !prover.is_open() => CallError::Unproven,
            _ => CallError::Overloaded,
        };
        let is_refused = |call: &Call<C>| !leads || is_closed || call.deadline <= now;
        while let Some((_, call)) = self.newcomers.pop_front_if(|(round, call)| {
            let echo = |it: &mut &mut Prover| it.has_echoed(*round, self.rounds, &mut self.actions);
            is_refused(call) || prover.as_mut().is_some_and(echo)
        }) {
            // One that is refused must not get behind a call that is not.
            if is_refused(&call) {
                self.waiting.push_front(call)
            } else {
                self.waiting.push_back(call)
            }
        }
        while let Some(call) = self.waiting.pop_front_if(|call| is_refused(call)) {
            self.actions.push(Action::Answer(call.caller, Err(refusal)));
        }
        let (can_propose, is_warm) = (self.consensus.raft.can_propose(), self.is_warm());
        let Some(sequencer) = self.sequencer.as_mut().filter(|it| can_propose && it.has_room())
        else {
            return Ok(());
        };
        let inputs = Inputs {
            settings: &self.settings,
            store: &self.store,
            index: self.consensus.raft.last().index + 1,
            now,
            wall_ms,
            is_full: self.health.is_shard_full(self.usage.is_full),
            quota_bytes: self.usage.quota_bytes,
            may_tick: self.health.may_tick(),
            is_warm,
        };
        let was_asking = sequencer.prover.is_asking();
        let Some(mut payload) =
            sequencer.evaluate(&mut self.waiting, &inputs, &mut self.actions)?
        else {
            return Ok(());
        };
        if was_asking {
            // This entry opens the shard.
            self.consensus.raft.continuity.restore();
        }
        if payload.clock_ms.is_some() {
            self.health.ticked();
            payload.trim = Some(self.index_to_trim());
        }
        if let Some(sequencer) = &mut self.sequencer {
            self.consensus.raft.propose(sequencer.proposed(payload, &self.unconfirmed));
        }
        Ok(())
    }

    fn index_to_trim(&mut self) -> u64 {
        let (raft, DiskUsage { log_limit, log_ceiling, log_entries, .. }) =
            (&mut self.consensus.raft, self.usage);
        // The ceiling is made for this member's disk, and another's may be smaller.
        let log_ceiling = if self.health.is_any_full() { log_limit } else { log_ceiling };
        let answers = |id| id == self.settings.id || self.health.has_heard(id);
        let [too_old, far_too_old] = [log_limit, log_ceiling].map(|it| raft.log().index_within(it));
        let too_old = too_old.max(log_entries.map_or(0, |it| raft.log().index_before_last(it)));
        let archived = self.sequencer.as_ref().map_or(0, |it| it.prover.archived_through());
        let unneeded = raft.replicated_to(|_| true).min(archived);
        unneeded.max(too_old).min(raft.replicated_to(answers).max(far_too_old))
    }
}

fn prover_of<'a, C>(
    sequencer: &'a mut Option<Sequencer<C>>,
    scout: &'a mut Option<Scout>,
) -> Option<&'a mut Prover> {
    sequencer.as_mut().map(|it| &mut it.prover).or_else(|| scout.as_mut()?.prover.as_mut())
}
