//! raft-rs, under the rules of [rejoining](super::rejoin).
//!
//! All that is added to Raft here is dropping messages, raising the term, and standing for election
//! early. Raft tolerates each of those at any moment.

use std::time::Instant;

use keelhaul_model::defect::Defect;
use raft::eraftpb::{self, Entry, MessageType};
use raft::{ProgressState, RawNode, SnapshotStatus, StateRole};

use super::log::Log;
use super::rejoin::Rejoin;
use super::writes::Writes;
use super::{Action, DiskError, LogPosition, LogReader, MemberId, Message, Settings, Waiting};
use super::{Applied, RejoinReply, RejoinRequest};

/// The election timeout, and the time between heartbeats, in calls of [`Consensus::tick`].
pub(super) const ELECTION_TICKS: usize = 20;
const HEARTBEAT_TICKS: usize = 4;
/// Each member waits this much longer than the one before it to stand for election. That avoids
/// split votes as random timeouts do, and keeps a member deterministic.
const STAGGER_TICKS: usize = 2;

/// Together these bound what is read from the disk at once for a follower that is far behind, and
/// how much a heartbeat can be queued behind.
const MESSAGE_BYTES: u64 = 256 << 10;
const MESSAGES_IN_FLIGHT: usize = 32;
/// How much of the log is applied before messages are looked at again.
const APPLY_BYTES: u64 = 1 << 20;

pub(super) struct Consensus<L: LogReader> {
    node: RawNode<Log<L>>,
    peers: Vec<MemberId>,
    /// Until this member has caught up.
    rejoin: Option<Rejoin>,
    pub(super) writes: Writes,
    /// To be sent when the term and the log that they report are on the disk.
    replies: Vec<(MemberId, Message)>,
    /// Of the last batch of work that was taken from raft-rs.
    last_ready: u64,
}

impl<L: LogReader> Consensus<L> {
    pub(super) fn new(settings: &Settings, run: u64, mut log: Log<L>, applied: u64) -> Self {
        let rank = (settings.id.0 as usize + settings.shard.0 as usize) % settings.size;
        let timeout = ELECTION_TICKS + STAGGER_TICKS * (rank + 1);
        let config = raft::Config {
            id: settings.id.0,
            applied,
            election_tick: ELECTION_TICKS,
            heartbeat_tick: HEARTBEAT_TICKS,
            min_election_tick: timeout,
            max_election_tick: timeout + 1,
            max_size_per_msg: MESSAGE_BYTES,
            max_inflight_msgs: MESSAGES_IN_FLIGHT,
            max_committed_size_per_ready: APPLY_BYTES,
            check_quorum: true,
            pre_vote: true,
            // Followers serve no reads, so they can learn of a commit with the next message.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        // A member that is alone has nobody to ask.
        let rejoin = (settings.size > 1 && !Defect::OldDiskVotes.is_planted())
            .then(|| Rejoin::new(settings.majority(), run, log.is_intact()));
        if rejoin.is_none() {
            log.mark_intact();
        }
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, log, &logger).expect("the config above is valid");
        let (peers, writes) = (settings.peers().collect(), Writes::default());
        let mut this = Self { node, peers, rejoin, writes, replies: Vec::new(), last_ready: 0 };
        if settings.size == 1 {
            this.campaign();
        }
        this
    }

    /// The current term, or 0 while this member may have voted in a later one than it knows of.
    pub(super) fn term(&self) -> u64 {
        if self.has_rejoin_term() { self.node.raft.term } else { 0 }
    }

    fn has_rejoin_term(&self) -> bool {
        self.rejoin.as_ref().is_none_or(|rejoin| rejoin.term().is_some())
    }

    pub(super) fn leader(&self) -> Option<MemberId> {
        Some(MemberId(self.node.raft.leader_id)).filter(|id| id.0 != raft::INVALID_ID)
    }

    pub(super) fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    pub(super) fn waiting(&self) -> Option<Waiting> {
        self.rejoin.as_ref().map(|rejoin| rejoin.waiting(self.leader().is_some()))
    }

    pub(super) fn last(&self) -> LogPosition {
        let log = &self.node.raft.raft_log;
        LogPosition { term: log.last_term(), index: log.last_index() }
    }

    pub(super) fn log(&mut self) -> &mut Log<L> {
        self.node.mut_store()
    }

    pub(super) fn tick(&mut self) {
        if self.has_rejoin_term() {
            self.node.tick();
        }
    }

    /// How many of the next ticks would only be counted, if no message came.
    pub(super) fn quiet_ticks(&self) -> usize {
        let raft = &self.node.raft;
        let until_timeout = (ELECTION_TICKS - 1).saturating_sub(raft.election_elapsed);
        if self.rejoin.is_some() {
            0
        } else if self.is_leader() {
            until_timeout.min((HEARTBEAT_TICKS - 1).saturating_sub(raft.heartbeat_elapsed()))
        } else {
            until_timeout
        }
    }

    fn campaign(&mut self) {
        // raft-rs returns no error for this kind of message.
        let _ = self.node.campaign();
    }

    /// Sends the request of a member that is rejoining.
    pub(super) fn ask_peers<C>(&mut self, actions: &mut Vec<Action<C>>) {
        if let Some(request) = self.rejoin.as_mut().map(Rejoin::next_request) {
            let send = |peer: &MemberId| Action::Send(*peer, Message::RejoinRequest(request));
            actions.extend(self.peers.iter().map(send));
        }
    }

    pub(super) fn on_rejoin_request(&mut self, from: MemberId, request: RejoinRequest) {
        let RejoinRequest { run, round, term } = request;
        self.regaining_lead(|this| this.raise_term(term));
        let (term, log, is_intact) = (self.node.raft.term, self.last(), self.log().is_intact());
        let reply = RejoinReply { run, round, term, log, is_intact };
        self.replies.push((from, Message::RejoinReply(reply)));
    }

    pub(super) fn on_rejoin_reply<C>(
        &mut self,
        from: MemberId,
        reply: RejoinReply,
        actions: &mut Vec<Action<C>>,
    ) {
        let own_term = self.node.raft.term;
        if self.rejoin.as_mut().is_some_and(|rejoin| rejoin.receive(from, reply, own_term)) {
            self.ask_peers(actions);
        }
        self.move_to_rejoin_term();
    }

    pub(super) fn proceed_without_proof(&mut self) {
        if let Some(rejoin) = &mut self.rejoin {
            rejoin.proceed_without_proof(self.node.raft.term);
            self.log().mark_intact();
            self.move_to_rejoin_term();
        }
    }

    fn move_to_rejoin_term(&mut self) {
        if let Some(rejoin_term) = self.rejoin.as_ref().and_then(Rejoin::term) {
            self.raise_term(rejoin_term);
        }
    }

    fn raise_term(&mut self, term: u64) {
        if term > self.node.raft.term {
            self.node.raft.become_follower(term, raft::INVALID_ID);
        }
    }

    /// Every start of a member ends the leader's term. So a leader or a candidate that `change`
    /// leaves with no leader and no vote stands at once, and the shard pauses for one election and
    /// not for a timeout.
    fn regaining_lead(&mut self, change: impl FnOnce(&mut Self)) {
        let (term, was_follower) = (self.node.raft.term, self.is_follower());
        change(self);
        let raft = &self.node.raft;
        let is_free = raft.leader_id == raft::INVALID_ID && raft.vote == raft::INVALID_ID;
        if !was_follower && raft.term > term && is_free {
            self.campaign();
        }
    }

    fn is_follower(&self) -> bool {
        self.node.raft.state == StateRole::Follower
    }

    pub(super) fn on_raft_message<C>(
        &mut self,
        from: MemberId,
        message: eraftpb::Message,
        actions: &mut Vec<Action<C>>,
    ) {
        let is_addressed = message.from == from.0 && message.to == self.node.raft.id;
        let is_admitted = self.rejoin.as_ref().is_none_or(|it| it.admits(&message, self.last()));
        // A message with no term is a proposal, which only the leader itself may make.
        if !is_addressed || !is_admitted || message.term == 0 {
            return;
        }
        // Rejoining relies on no member entering a term before a majority has reached the one
        // before. So a pre-vote is granted only from that term, and counts only for its own.
        match message.msg_type {
            MessageType::MsgRequestPreVote => self.raise_term(message.term - 1),
            MessageType::MsgRequestPreVoteResponse
                if !message.reject && message.term != self.node.raft.term + 1 =>
            {
                return;
            }
            MessageType::MsgSnapshot => {
                let metadata = message.get_snapshot().get_metadata();
                let start = LogPosition { term: metadata.term, index: metadata.index };
                if self.lacks(start) {
                    if message.term >= self.node.raft.term {
                        actions.push(Action::FetchStore { leader: from, at_least: start.index });
                    }
                    return;
                }
            }
            _ => {}
        }
        // An error means that the message is of a kind that no peer should send.
        self.regaining_lead(|this| drop(this.node.step(message)));
    }

    /// Whether a committed entry is neither in the log nor in the store.
    pub(super) fn lacks(&self, position: LogPosition) -> bool {
        let log = &self.node.raft.raft_log;
        position.index > log.committed && !log.match_term(position.index, position.term)
    }

    /// Empties the log, for a store that has reached a position which the log [lacks](Self::lacks).
    pub(super) fn restart_at(&mut self, applied: Applied) {
        // A follower acknowledges its commit index to any leader of its term, without comparing logs.
        // A leader that was deposed before the commit may have other entries there.
        self.raise_term(applied.member_term);
        let raft = &mut self.node.raft;
        if raft.state != StateRole::Follower {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
        let snapshot = raft.store().snapshot_at(applied.position);
        assert!(raft.restore(snapshot), "Raft refused a store that is ahead of its log");
        // raft-rs reads the entries after this index when it stands, and panics if they are gone.
        raft.raft_log.applied = applied.position.index;
    }

    /// Whether [`Self::propose`] may be called. It may not during a hand-over.
    pub(super) fn can_propose(&self) -> bool {
        self.is_leader() && self.node.raft.lead_transferee.is_none()
    }

    pub(super) fn propose(&mut self, data: Vec<u8>) {
        self.node.propose(Vec::new(), data).expect("a leader accepts its own proposal");
    }

    /// For the leader: the index up to which every member has the log.
    pub(super) fn replicated_everywhere(&self) -> u64 {
        self.node.raft.prs().iter().map(|(_, progress)| progress.matched).min().unwrap_or(0)
    }

    /// For the leader: whether a member is being sent entries as they are made.
    pub(super) fn is_replicating_to(&self, id: MemberId) -> bool {
        let progress = self.node.raft.prs().get(id.0);
        progress.is_some_and(|it| it.state == ProgressState::Replicate && !it.is_paused())
    }

    pub(super) fn hand_over(&mut self, to: MemberId) {
        self.node.transfer_leader(to.0);
    }

    /// Whether [`Self::drain`] has something to do.
    pub(super) fn has_work(&self) -> bool {
        self.node.has_ready() || self.node.store().is_dirty() || !self.replies.is_empty()
    }

    /// Hands out the writes and the messages that are due, and returns entries to apply.
    pub(super) fn drain<C>(
        &mut self,
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) -> Result<Vec<Entry>, DiskError> {
        let rejoin_term = self.rejoin.as_ref().and_then(Rejoin::term);
        if rejoin_term.is_some_and(|rejoin_term| self.last().term >= rejoin_term) {
            self.rejoin = None;
            self.log().mark_intact();
        }

        let mut ready = self.node.ready();
        self.last_ready = ready.number();
        let log = self.node.mut_store();
        log.take_failure()?;
        if let Some(state) = ready.hs() {
            log.set_vote(state.term, state.vote);
        }
        if !ready.snapshot().is_empty() {
            let metadata = ready.snapshot().get_metadata();
            log.restart_at(LogPosition { term: metadata.term, index: metadata.index });
        }
        if let Some(write) = log.append(ready.number(), ready.take_entries()) {
            self.writes.begin(write.number, now);
            actions.push(Action::Write(write));
        }
        // A leader sends entries while it writes them. All else waits for the disk.
        let (at_once, after_writes) = (ready.take_messages(), ready.take_persisted_messages());
        let committed = ready.take_committed_entries();
        self.node.advance_append_async(ready);

        let applied = committed.last().map_or(self.node.raft.raft_log.applied, |entry| entry.index);
        for mut message in at_once {
            let to = MemberId(message.to);
            // No store may get ahead of the leader's. A read that began while another member led may
            // still be using that member's store, and later reads must see all that it sees.
            message.commit = message.commit.min(applied);
            // The follower copies a store by itself, and is told again at each heartbeat.
            if message.msg_type == MessageType::MsgSnapshot {
                self.node.report_snapshot(to.0, SnapshotStatus::Failure);
            }
            actions.push(Action::Send(to, Message::Raft(Box::new(message))));
        }
        let addressed = |it: eraftpb::Message| (MemberId(it.to), Message::Raft(Box::new(it)));
        for (to, message) in after_writes.into_iter().map(addressed).chain(self.replies.drain(..)) {
            self.writes.hold(to, message);
        }
        self.release(actions);
        Ok(committed)
    }

    /// Tells Raft what is on the disk, and sends the messages that waited for that.
    pub(super) fn release<C>(&mut self, actions: &mut Vec<Action<C>>) {
        let written = self.writes.oldest().map_or(self.last_ready, |number| number - 1);
        self.node.on_persist_ready(written);
        let persisted = self.node.raft.raft_log.persisted;
        self.log().evict(persisted);
        let released = std::iter::from_fn(|| self.writes.release());
        actions.extend(released.map(|(to, message)| Action::Send(to, message)));
    }

    pub(super) fn applied(&mut self, index: u64) {
        self.node.advance_apply_to(index);
    }
}
