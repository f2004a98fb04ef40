//! raft-rs, with the writes and the messages that it asks for turned into [`Action`]s.
//!
//! What could make a member vote or stand for election is visible only to [`Consensus`](super::Consensus).

use std::collections::BTreeSet;
use std::time::Instant;

use keelhaul_model::Term;
use raft::eraftpb::{self, Entry, MessageType};
use raft::{ProgressState, RawNode, SnapshotStatus, StateRole};

use super::continuity::Continuity;
use crate::member::log::Log;
use crate::member::types::era_of;
use crate::member::writes::Writes;
use crate::member::{
    Action, Applied, DiskError, LogPosition, LogReader, MemberId, Message, Settings,
};

/// The election timeout, and the time between heartbeats, in calls of [`Raft::tick`].
pub(crate) const ELECTION_TICKS: usize = 20;
pub(super) const HEARTBEAT_TICKS: usize = 2;
/// Each member waits this much longer than the one before it to stand for election. That avoids
/// split votes as random timeouts do, and keeps a member deterministic.
const STAGGER_TICKS: usize = 2;

/// Together these bound what is read from the disk at once for a follower that is far behind, and
/// how much a heartbeat can be queued behind.
const MESSAGE_BYTES: u64 = 256 << 10;
const MESSAGES_IN_FLIGHT: usize = 32;
/// How much of the log is applied before messages are looked at again.
const APPLY_BYTES: u64 = 1 << 20;

/// The context of a vote from a member that is [proven](Raft::is_proven).
const PROVEN: &[u8] = b"proven";
/// The context of entries, or of a snapshot, that may replace those which the receiver has.
const REPLACES: &[u8] = b"replaces";

pub(super) fn may_replace(message: &eraftpb::Message) -> bool {
    message.context == REPLACES
}

pub(crate) struct Raft<L: LogReader> {
    node: RawNode<Log<L>>,
    pub(crate) writes: Writes,
    /// To be sent when the term and the log that they report are on the disk.
    pub(super) replies: Vec<(MemberId, Message)>,
    /// Of the last batch of work that was taken from raft-rs.
    last_ready: u64,
    /// The index of the last entry that has been handed out to be applied. raft-rs counts only those that
    /// are on this member's own disk.
    applied: u64,
    /// The term in which it last had an entry from a leader that had opened the shard, since it started.
    pub(crate) proven_in: Option<Term>,
    pub(crate) continuity: Continuity,
    /// The term in which it leads a shard that is known to lack no confirmed write, if it does.
    pub(crate) replaces_in: Option<Term>,
    /// The latest term in which proven members have voted for this one, and which they are.
    proven_votes: (Term, BTreeSet<u64>),
}

impl<L: LogReader> Raft<L> {
    pub(super) fn new(settings: &Settings, log: Log<L>, applied: u64) -> Self {
        let timeout = ELECTION_TICKS + STAGGER_TICKS * (settings.rank(settings.id) + 1);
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
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, log, &logger).expect("the config above is valid");
        let mut this = Self {
            node,
            writes: Writes::default(),
            replies: Vec::new(),
            last_ready: 0,
            applied,
            proven_in: None,
            continuity: Continuity::default(),
            replaces_in: None,
            proven_votes: Default::default(),
        };
        if settings.size == 1 {
            this.campaign();
        }
        this
    }

    pub(super) fn term(&self) -> Term {
        Term(self.node.raft.term)
    }

    /// A candidate's time begins when its requests leave, which is after its own sync.
    pub(super) fn tick(&mut self) {
        if self.node.raft.state != StateRole::Candidate || self.writes.oldest().is_none() {
            self.node.tick();
        }
    }

    /// How many of the next ticks would only be counted, if no message came.
    pub(super) fn quiet_ticks(&self) -> usize {
        let raft = &self.node.raft;
        let until_timeout = (ELECTION_TICKS - 1).saturating_sub(raft.election_elapsed);
        if raft.state == StateRole::Candidate {
            // Whether they count depends on when its sync ends.
            0
        } else if self.is_leader() {
            until_timeout.min((HEARTBEAT_TICKS - 1).saturating_sub(raft.heartbeat_elapsed()))
        } else if self.leader().is_some() {
            // It must be awake for the rest of a silence, or it would blame the leader for its own pause.
            (HEARTBEAT_TICKS + 1).saturating_sub(raft.election_elapsed)
        } else {
            until_timeout
        }
    }

    /// For how many ticks the leader has been silent, if this member follows one.
    pub(super) fn silent_ticks(&self) -> Option<usize> {
        self.leader().filter(|_| !self.is_leader()).map(|_| self.node.raft.election_elapsed)
    }

    pub(super) fn seeks_pre_votes(&self) -> bool {
        self.node.raft.state == StateRole::PreCandidate
    }

    /// Stops seeking them. It stands again when it would have anyway.
    pub(super) fn withdraw(&mut self) {
        let raft = &mut self.node.raft;
        let elapsed = raft.election_elapsed;
        raft.become_follower(raft.term, raft::INVALID_ID);
        raft.election_elapsed = elapsed;
    }

    pub(super) fn step(&mut self, message: eraftpb::Message) {
        let is_vote = message.msg_type == MessageType::MsgRequestVoteResponse && !message.reject;
        if is_vote && message.context == PROVEN && Term(message.term) == self.term() {
            if self.proven_votes.0 != self.term() {
                self.proven_votes = (self.term(), BTreeSet::new());
            }
            self.proven_votes.1.insert(message.from);
        }
        // An error means that the message is of a kind that no peer should send.
        self.regaining_lead(|this| drop(this.node.step(message)));
    }

    pub(super) fn raise_term(&mut self, term: Term) {
        if term > self.term() {
            self.node.raft.become_follower(term.0, raft::INVALID_ID);
        }
    }

    /// Every start of a member ends the leader's term. So a leader or a candidate that `change`
    /// leaves with no leader and no vote stands at once, and the shard pauses for one election and
    /// not for a timeout.
    pub(super) fn regaining_lead(&mut self, change: impl FnOnce(&mut Self)) {
        let (term, was_follower) =
            (self.node.raft.term, self.node.raft.state == StateRole::Follower);
        change(self);
        let raft = &self.node.raft;
        let is_free = raft.leader_id == raft::INVALID_ID && raft.vote == raft::INVALID_ID;
        if !was_follower && raft.term > term && is_free {
            self.campaign();
        }
    }

    pub(super) fn campaign(&mut self) {
        // raft-rs returns no error for this kind of message.
        let _ = self.node.campaign();
    }

    /// Hands out the writes and the messages that are due, and returns entries to apply.
    pub(super) fn drain<C>(
        &mut self,
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) -> Result<Vec<Entry>, DiskError> {
        let mut ready = self.node.ready();
        self.last_ready = ready.number();
        let log = self.node.mut_store();
        log.take_failure()?;
        if let Some(state) = ready.hs() {
            log.set_vote(Term(state.term), state.vote);
        }
        if !ready.snapshot().is_empty() {
            log.restart_at(LogPosition::of_snapshot(ready.snapshot()));
        }
        if let Some(write) = log.append(ready.number(), ready.take_entries()) {
            self.writes.begin(&write, now);
            actions.push(Action::Write(write));
        }
        // A leader sends entries while it writes them. All else waits for the disk.
        let (at_once, after_writes) = (ready.take_messages(), ready.take_persisted_messages());
        let committed = ready.take_committed_entries();
        self.node.advance_append_async(ready);

        let committed = self.due_entries(committed);
        let applied = self.applied;
        for message in at_once {
            let (to, message) = self.outgoing(message, applied);
            actions.push(Action::Send(to, message));
        }
        for message in after_writes {
            let (to, message) = self.outgoing(message, applied);
            self.writes.hold(to, message);
        }
        self.replies.drain(..).for_each(|(to, message)| self.writes.hold(to, message));
        self.release(actions);
        Ok(committed)
    }

    /// A leader applies what any majority has, though its own disk may lack that. If it then crashes with its
    /// store ahead of its log, it starts as a member does that has copied a store.
    fn due_entries(&mut self, mut entries: Vec<Entry>) -> Vec<Entry> {
        entries.last().inspect(|last| self.node.advance_apply_to(last.index));
        entries.retain(|entry| entry.index > self.applied);
        if entries.is_empty() && self.is_ahead_of_its_disk() {
            let (log, context) = (&self.node.raft.raft_log, raft::GetEntriesContext::empty(false));
            entries = log
                .slice(self.applied + 1, log.committed + 1, APPLY_BYTES, context)
                .unwrap_or_default();
        }
        self.applied = entries.last().map_or(self.applied, |last| last.index);
        entries
    }

    fn is_ahead_of_its_disk(&self) -> bool {
        let log = &self.node.raft.raft_log;
        self.is_leader() && log.committed > self.applied && self.applied >= log.persisted
    }

    /// Every message of raft-rs passes through here. It sorts them by what this member is at the end of
    /// a batch of events, so a leader that was deposed in that batch has appends among the rest.
    fn outgoing(&mut self, mut message: eraftpb::Message, applied: u64) -> (MemberId, Message) {
        let to = MemberId(message.to);
        // No store may get ahead of the leader's. A read that began while another member led may
        // still be using that member's store, and later reads must see all that it sees.
        message.commit = message.commit.min(applied);
        match message.msg_type {
            MessageType::MsgAppend | MessageType::MsgSnapshot
                if self.replaces_in == Some(Term(message.term)) =>
            {
                message.context = REPLACES.into();
            }
            MessageType::MsgRequestVoteResponse
                if self.is_proven() && self.continuity.is_sure_of(to) =>
            {
                message.context = PROVEN.into();
            }
            _ => {}
        }
        // The follower copies a store by itself, and is told again at each heartbeat.
        if message.msg_type == MessageType::MsgSnapshot {
            self.node.report_snapshot(to.0, SnapshotStatus::Failure);
        }
        (to, Message::Raft(Box::new(message)))
    }

    pub(crate) fn leader(&self) -> Option<MemberId> {
        Some(MemberId(self.node.raft.leader_id)).filter(|id| id.0 != raft::INVALID_ID)
    }

    /// Whether its disk is known to be no old copy, and its log to have what a leap may have left in a tail.
    pub(crate) fn is_proven(&self) -> bool {
        self.proven_in.is_some_and(|term| era_of(term) == era_of(self.term()))
    }

    /// How many proven members have voted for this one in this term, itself included.
    pub(crate) fn proven_votes(&self) -> usize {
        let (term, voters) = &self.proven_votes;
        usize::from(self.is_proven()) + if *term == self.term() { voters.len() } else { 0 }
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    pub(crate) fn last(&self) -> LogPosition {
        let log = &self.node.raft.raft_log;
        LogPosition { term: Term(log.last_term()), index: log.last_index() }
    }

    /// As many as are applied at a time.
    pub(crate) fn some_entries_after(&self, index: u64) -> Vec<Entry> {
        let context = raft::GetEntriesContext::empty(false);
        self.node.raft.raft_log.entries(index + 1, APPLY_BYTES, context).unwrap_or_default()
    }

    pub(crate) fn log(&mut self) -> &mut Log<L> {
        self.node.mut_store()
    }

    /// Whether a committed entry is neither in the log nor in the store.
    pub(crate) fn lacks(&self, position: LogPosition) -> bool {
        let log = &self.node.raft.raft_log;
        position.index > log.committed && !log.match_term(position.index, position.term.0)
    }

    /// Whether `message` would replace entries, and does not say that it may. These may be the last
    /// copy of writes that its sender lacks.
    pub(super) fn must_withstand(&self, message: &eraftpb::Message) -> bool {
        let log = &self.node.raft.raft_log;
        let differs =
            |it: &Entry| it.index <= log.last_index() && !log.match_term(it.index, it.term);
        // One that has already copied the store must get to say so.
        let is_copy = message.msg_type == MessageType::MsgSnapshot
            && log.last_index() > 0
            && self.lacks(LogPosition::of_snapshot(message.get_snapshot()));
        !may_replace(message) && (is_copy || message.entries.iter().any(differs))
    }

    /// Whether `message` is from a leader that has leapt past entries which this member has committed.
    /// Those were never answered. raft-rs would acknowledge them as if they were that leader's.
    pub(super) fn is_contradicted_by(&self, message: &eraftpb::Message) -> bool {
        let before = match message.msg_type {
            MessageType::MsgAppend => {
                LogPosition { term: Term(message.log_term), index: message.index }
            }
            MessageType::MsgSnapshot => LogPosition::of_snapshot(message.get_snapshot()),
            _ => return false,
        };
        let log = &self.node.raft.raft_log;
        let ((committed, last_term), term) = (log.commit_info(), Term(message.term));
        let differs = |LogPosition { term, index }| {
            // The term of an entry that has been trimmed is given as 0.
            let is_other = || log.term(index).is_ok_and(|own| own != 0 && own != term.0);
            index <= committed && (term.0 > last_term || is_other())
        };
        era_of(term) > era_of(Term(last_term))
            && term >= self.term()
            && message.entries.iter().map(LogPosition::of).chain([before]).any(differs)
    }

    /// Empties the log, for a store that has reached a position which the log [lacks](Self::lacks).
    pub(crate) fn restart_at(&mut self, applied: Applied) {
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
        self.applied = applied.position.index;
    }

    /// Whether it leads, and is not handing over.
    pub(super) fn keeps_the_lead(&self) -> bool {
        self.is_leader() && self.node.raft.lead_transferee.is_none()
    }

    /// Whether [`Self::propose`] may be called.
    pub(crate) fn can_propose(&self) -> bool {
        self.keeps_the_lead() && !self.writes.is_full()
    }

    pub(crate) fn propose(&mut self, data: Vec<u8>) {
        self.node.propose(Vec::new(), data).expect("a leader accepts its own proposal");
    }

    /// For the leader: the index up to which every member that `counts` has the log.
    pub(crate) fn replicated_to(&self, counts: impl Fn(MemberId) -> bool) -> u64 {
        let members = self.node.raft.prs().iter().filter(|(id, _)| counts(MemberId(**id)));
        members.map(|(_, progress)| progress.matched).min().unwrap_or(0)
    }

    /// For the leader: the index up to which the `needed` number of members have the log.
    pub(crate) fn spread(&self, needed: usize) -> u64 {
        let all = || self.node.raft.prs().iter().map(|(_, progress)| progress.matched);
        all().filter(|index| all().filter(|it| it >= index).count() >= needed).max().unwrap_or(0)
    }

    /// For the leader: whether a member is being sent entries as they are made.
    pub(crate) fn is_replicating_to(&self, id: MemberId) -> bool {
        let progress = self.node.raft.prs().get(id.0);
        progress.is_some_and(|it| it.state == ProgressState::Replicate && !it.is_paused())
    }

    pub(crate) fn hand_over(&mut self, to: MemberId) {
        self.node.transfer_leader(to.0);
    }

    /// Whether there is something to drain.
    pub(crate) fn has_work(&self) -> bool {
        self.node.has_ready()
            || self.node.store().is_dirty()
            || !self.replies.is_empty()
            || self.is_ahead_of_its_disk()
    }

    /// Tells Raft what is on the disk, and sends the messages that waited for that.
    pub(crate) fn release<C>(&mut self, actions: &mut Vec<Action<C>>) {
        let written = self.writes.oldest().map_or(self.last_ready, |number| number - 1);
        self.node.on_persist_ready(written);
        let persisted = self.node.raft.raft_log.persisted;
        self.log().evict(persisted);
        let released = std::iter::from_fn(|| self.writes.release());
        actions.extend(released.map(|(to, message)| Action::Send(to, message)));
    }

    /// Removes the entries up to `index`, as far as raft-rs has done with them.
    pub(crate) fn trim(&mut self, index: u64) {
        let done = self.node.raft.raft_log.applied;
        self.log().trim(index.min(done));
    }
}
