//! raft-rs, under the rules of [rejoining](super::rejoin).
//!
//! All that is added to Raft here is dropping messages, raising the term, and standing for election
//! early. Raft tolerates each of those at any moment.

mod claim;
mod continuity;
mod node;
mod suspicion;

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use keelhaul_catalog::transport::remote::protocol::Complaint;
use keelhaul_model::Term;
use keelhaul_model::defect::Defect;
use raft::eraftpb::{self, Entry, MessageType};

use self::claim::{Claim, Step};
pub(super) use self::node::ELECTION_TICKS;
use self::node::{Raft, may_replace};
use self::suspicion::Suspicion;
use super::log::Log;
use super::rejoin::Rejoin;
use super::{Action, DiskError, LogPosition, LogReader, MemberId, Message, Settings, Waiting};
use super::{Adrift, Clearance, RejoinReply, RejoinRequest};

/// So long without a leader, a member is [`Adrift`]. A rejoin and an election take less.
const ADRIFT_TICKS: usize = 2 * ELECTION_TICKS;

pub(super) struct Consensus<L: LogReader> {
    pub(super) raft: Raft<L>,
    pub(super) suspicion: Suspicion,
    settings: Settings,
    claim: Claim,
    contest: Option<Contest>,
    /// Until this member has caught up.
    rejoin: Option<Rejoin>,
    leaderless_ticks: usize,
    /// A leader that lacks no confirmed write has other entries than this member has committed.
    pub(super) has_diverged: bool,
}

/// Followers that suspect their leader all stand at once. So that they do not split the vote, each
/// supports only the best candidate that it has heard of. That one may be unable to win, so the rule
/// lapses before Raft's own timeout.
struct Contest {
    /// The end of that candidate's log, and its rank.
    best: (LogPosition, Reverse<usize>),
    ticks_left: usize,
    /// The term of a leader that is alive, and is not listened to meanwhile.
    shunned: Option<Term>,
}

impl<L: LogReader> Consensus<L> {
    pub(super) fn new(settings: &Settings, run: u64, mut log: Log<L>, applied: u64) -> Self {
        // A member that is alone has nobody to ask.
        let rejoin = (settings.size > 1 && !Defect::OldDiskVotes.is_planted())
            .then(|| Rejoin::new(settings, run, log.is_intact()));
        if rejoin.is_none() {
            log.mark_intact();
        }
        let raft = Raft::new(settings, log, applied);
        let (suspicion, settings) = (Suspicion::new(settings), settings.clone());
        Self {
            raft,
            suspicion,
            claim: Claim::new(settings.election_timeout),
            settings,
            contest: None,
            rejoin,
            leaderless_ticks: 0,
            has_diverged: false,
        }
    }

    /// The current term, or none while this member may have voted in a later one than it knows of.
    pub(super) fn term(&self) -> Term {
        if self.has_rejoin_term() { self.raft.term() } else { Term::NONE }
    }

    /// The term that is on its disk, or is about to be.
    pub(super) fn own_term(&self) -> Term {
        self.raft.term()
    }

    pub(super) fn adrift(&mut self) -> Option<Adrift> {
        let is_adrift = self.leaderless_ticks >= ADRIFT_TICKS && self.raft.leader().is_none();
        let (log, run) = (self.raft.last(), self.rejoin.as_ref().map(Rejoin::run));
        (is_adrift && self.raft.log().is_intact()).then_some(Adrift { log, run })
    }

    /// See [`leap`](super::leap).
    pub(super) fn leap(&mut self, clearance: Clearance) {
        self.rejoin.iter_mut().for_each(|rejoin| rejoin.clear(clearance));
        self.raft.raise_term(clearance.term);
        self.leaderless_ticks = 0;
    }

    fn has_rejoin_term(&self) -> bool {
        self.rejoin.as_ref().is_none_or(|rejoin| rejoin.term().is_some())
    }

    pub(super) fn waiting(&self) -> Option<Waiting> {
        self.rejoin.as_ref().map(|rejoin| rejoin.waiting(self.raft.leader().is_some()))
    }

    pub(super) fn tick(&mut self) {
        self.leaderless_ticks =
            if self.raft.leader().is_some() { 0 } else { self.leaderless_ticks + 1 };
        if self.has_rejoin_term() {
            self.raft.tick();
        }
        self.suspicion.tick();
        self.contest.take_if(|contest| {
            contest.ticks_left -= 1;
            contest.ticks_left == 0
        });
        if self.raft.silent_ticks() >= Some(self.suspicion.ticks()) {
            self.suspect();
        }
    }

    /// This member has been woken so much later than it asked. One that is catching up always is.
    pub(super) fn was_held_up(&mut self, by: Duration) {
        if self.rejoin.is_none() {
            if by >= self.settings.election_timeout / 5 {
                tracing::info!(?by, "this member was held up");
            }
            self.suspicion.was_held_up(by);
        }
    }

    pub(super) fn on_refusal(&mut self, by: MemberId) {
        if self.raft.leader() == Some(by) {
            self.suspect();
        }
    }

    /// See [`claim`].
    pub(super) fn on_complaint<C>(
        &mut self,
        complaint: Complaint,
        delay: Duration,
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) {
        let term = Term(complaint.term);
        let follows = term == self.term() && !self.raft.is_leader() && self.rejoin.is_none();
        let Some(leader) = self.raft.leader().filter(|_| follows) else { return };
        match self.claim.hear(complaint, delay, now) {
            Step::Wait => {}
            Step::Ask => {
                tracing::warn!(
                    ?complaint,
                    ?delay,
                    "claiming the lead, since the leader fails its callers"
                );
                actions.push(Action::Send(leader, Message::Claim(term)));
            }
            Step::Stand => {
                self.suspect();
                self.contest.iter_mut().for_each(|it| it.shunned = Some(term));
            }
        }
    }

    pub(super) fn on_claim(&mut self, from: MemberId, term: Term) {
        if term == self.term() && self.raft.keeps_the_lead() {
            tracing::warn!("handing over, since another member would serve the callers better");
            self.raft.hand_over(from);
        }
    }

    fn suspect(&mut self) {
        if self.rejoin.is_none() {
            let (ticks, lateness) = (self.raft.silent_ticks(), self.suspicion.lateness());
            tracing::info!(silent_ticks = ticks, ?lateness, "suspecting the leader");
            let best = (self.raft.last(), Reverse(self.settings.rank(self.settings.id)));
            self.contest = Some(Contest { best, ticks_left: ELECTION_TICKS / 2, shunned: None });
            self.raft.campaign();
        }
    }

    /// Whether a request for a pre-vote gets past the [`Contest`].
    fn admits_rival(&mut self, from: MemberId, request: &eraftpb::Message) -> bool {
        let is_next = Term(request.term) == self.raft.term().next();
        let Some(contest) = self.contest.as_mut().filter(|_| is_next) else { return true };
        let log = LogPosition { term: Term(request.log_term), index: request.index };
        let rival = (log, Reverse(self.settings.rank(from)));
        contest.best = contest.best.max(rival);
        let is_best = rival == contest.best;
        match (self.raft.seeks_pre_votes(), is_best) {
            (true, true) => self.raft.withdraw(),
            // The rival has ignored this member's request if it still trusted the leader then.
            (true, false) => self.raft.campaign(),
            (false, _) => {}
        }
        is_best
    }

    /// How many of the next ticks would only be counted, if no message came.
    pub(super) fn quiet_ticks(&self) -> usize {
        if self.rejoin.is_some() { 0 } else { self.raft.quiet_ticks() }
    }

    /// Sends the request of a member that is rejoining.
    pub(super) fn ask_peers<C>(&mut self, actions: &mut Vec<Action<C>>) {
        if let Some(request) = self.rejoin.as_mut().map(|it| it.next_request(self.raft.last())) {
            let send = |peer| Action::Send(peer, Message::RejoinRequest(request));
            actions.extend(self.settings.peers().map(send));
        }
    }

    pub(super) fn on_rejoin_request(&mut self, from: MemberId, request: RejoinRequest) {
        let RejoinRequest { run, round, term, overridden_with } = request;
        if self
            .rejoin
            .as_ref()
            .zip(overridden_with)
            .is_some_and(|(it, log)| it.shares_override(log))
        {
            tracing::warn!("an operator has overridden another member's wait, and so this one's");
            self.proceed_without_proof();
        }
        self.raft.regaining_lead(|raft| raft.raise_term(term));
        let (term, log, is_intact) =
            (self.raft.term(), self.raft.last(), self.raft.log().is_intact());
        let reply = RejoinReply { run, round, term, log, is_intact };
        self.raft.replies.push((from, Message::RejoinReply(reply)));
    }

    pub(super) fn on_rejoin_reply<C>(
        &mut self,
        from: MemberId,
        reply: RejoinReply,
        actions: &mut Vec<Action<C>>,
    ) {
        let own_term = self.raft.term();
        if self.rejoin.as_mut().is_some_and(|rejoin| rejoin.receive(from, reply, own_term)) {
            self.ask_peers(actions);
        }
        self.move_to_rejoin_term();
    }

    pub(super) fn proceed_without_proof(&mut self) {
        if let Some(rejoin) = &mut self.rejoin {
            rejoin.proceed_without_proof(self.raft.term());
            self.raft.log().mark_intact();
            self.move_to_rejoin_term();
        }
    }

    fn move_to_rejoin_term(&mut self) {
        if let Some(rejoin_term) = self.rejoin.as_ref().and_then(Rejoin::term) {
            self.raft.raise_term(rejoin_term);
        }
    }

    pub(super) fn on_raft_message<C>(
        &mut self,
        from: MemberId,
        message: eraftpb::Message,
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) {
        let is_addressed = message.from == from.0 && message.to == self.settings.id.0;
        let is_admitted =
            self.rejoin.as_ref().is_none_or(|it| it.admits(&message, self.raft.last()));
        let is_shunned =
            self.contest.as_ref().and_then(|it| it.shunned) == Some(Term(message.term));
        if is_shunned
            && matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgHeartbeat)
        {
            return;
        }
        // A message with no term is a proposal, which only the leader itself may make.
        if !is_addressed || !is_admitted || message.term == 0 || self.raft.must_withstand(&message)
        {
            return;
        }
        if self.raft.is_contradicted_by(&message) {
            self.has_diverged |= may_replace(&message);
            return;
        }
        // Rejoining relies on no member entering a term before a majority has reached the one
        // before. So a pre-vote is granted only from that term, and counts only for its own.
        match message.msg_type {
            MessageType::MsgRequestPreVote if !self.admits_rival(from, &message) => return,
            MessageType::MsgRequestPreVote => self.raft.raise_term(Term(message.term - 1)),
            MessageType::MsgRequestPreVoteResponse
                if !message.reject && Term(message.term) != self.raft.term().next() =>
            {
                return;
            }
            MessageType::MsgSnapshot => {
                let start = LogPosition::of_snapshot(message.get_snapshot());
                if self.raft.lacks(start) {
                    if Term(message.term) >= self.raft.term() {
                        actions.push(Action::FetchStore { leader: from, at_least: start.index });
                    }
                    return;
                }
            }
            _ => {}
        }
        self.raft.step(message);
        if self.raft.leader() == Some(from) && self.rejoin.is_none() {
            self.suspicion.hear(from, now);
        }
    }

    /// Hands out the writes and the messages that are due, and returns entries to apply.
    pub(super) fn drain<C>(
        &mut self,
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) -> Result<Vec<Entry>, DiskError> {
        let rejoin_term = self.rejoin.as_ref().and_then(Rejoin::term);
        if rejoin_term.is_some_and(|rejoin_term| self.raft.last().term >= rejoin_term) {
            self.rejoin = None;
            self.raft.log().mark_intact();
        }
        if self.raft.is_leader() {
            self.claim.led = Some(now);
        }
        self.raft.drain(now, actions)
    }
}
