//! What a member may do between its start and the time when it has caught up.
//!
//! Raft trusts a member to remember its votes and the entries that it acknowledged. A member whose
//! disk was replaced, or restored from an old copy, has forgotten some, and it cannot tell an old
//! disk from a current one. So at every start it assumes the worst, and asks the others.
//!
//! It needs replies from a majority that does not count itself. Call those members its
//! *witnesses*: every majority that it was ever part of holds at least one of them.
//!
//! 1. No member enters a term until a majority has reached the term before. So if the latest term
//!    among the witnesses is T, this member has promised nothing in any term after T + 1, and has
//!    acknowledged no entry in any term after T. T + 1 is its *rejoin term*.
//! 2. It moves the witnesses to that term. From then on no leader of an earlier term can commit,
//!    whatever acknowledgements it holds, and the witnesses' logs cover all that was committed.
//! 3. It moves to that term itself, and never votes in it. In later ones it votes only for a
//!    log that is as up to date as each witness's, so only as it would had it forgotten nothing.
//! 4. Once its log has an entry of the rejoin term or later, it holds every earlier committed
//!    entry. It has caught up, and these rules end.
//!
//! This is safe if at most one member has forgotten anything at a time. If that member is this one,
//! the witnesses are sound. If it is another, the rules here only withhold votes, which is always
//! safe. A member that *knows* that it lost its disk is no witness for another such member, so five
//! members also survive two empty disks. It is a witness for the others only once all members have
//! replied, so five survive an empty disk and an old one too: the old one then hears the three that
//! are sound. `journal/rejoin-term.md` has the alternatives.
//!
//! Two of five that share a failure domain may have forgotten together, so neither counts the other
//! towards its majority, unless it knows that its own disk is empty and so gives no vote.
//!
//! If too few members answer, [a leap](super::leap) takes the place of the first two steps.

use std::collections::BTreeMap;

use keelhaul_model::Term;
use raft::eraftpb::{Message, MessageType};

use super::{Clearance, LogPosition, MemberId, RejoinReply, RejoinRequest, Settings, Waiting};

/// One member's progress through the steps above.
#[derive(Debug)]
pub(super) struct Rejoin {
    size: usize,
    majority: usize,
    twin: Option<MemberId>,
    is_intact: bool,
    request: RejoinRequest,
    /// The latest reply of each member.
    replies: BTreeMap<MemberId, RejoinReply>,
    /// T, once enough members have replied.
    bound: Option<Term>,
    /// The ends of the witnesses' logs, once enough of them have reached the rejoin term.
    logs: Option<Vec<LogPosition>>,
    /// An operator has said to go on with whichever members have replied.
    is_overridden: bool,
}

impl Rejoin {
    pub(super) fn new(settings: &Settings, run: u64, is_intact: bool) -> Self {
        Self {
            size: settings.size,
            majority: settings.majority(),
            twin: settings.twin().filter(|_| is_intact),
            is_intact,
            request: RejoinRequest { run, round: 0, term: Term::NONE, overridden_with: None },
            replies: BTreeMap::new(),
            bound: None,
            logs: None,
            is_overridden: false,
        }
    }

    /// What to ask the others. They are asked again and again, since their logs change.
    pub(super) fn next_request(&mut self, own: LogPosition) -> RejoinRequest {
        self.request.round += 1;
        let overridden_with = self.is_overridden.then(|| self.best_log().max(own));
        RejoinRequest { overridden_with, ..self.request }
    }

    /// Whether another member's override, with that `log`, counts for this one too. It does for an
    /// empty disk that only an operator could help, once it is sure to vote for no less.
    pub(super) fn shares_override(&self, log: LogPosition) -> bool {
        !self.is_intact && self.is_beyond_repair() && log.index > 0 && self.best_log() >= log
    }

    fn best_log(&self) -> LogPosition {
        self.recent().filter(|it| it.is_intact).map(|it| it.log).max().unwrap_or_default()
    }

    /// The replies of the members that still answer.
    fn recent(&self) -> impl Iterator<Item = &RejoinReply> {
        let latest = self.replies.values().map(|reply| reply.round).max().unwrap_or(0);
        self.replies.values().filter(move |reply| reply.round + 1 >= latest)
    }

    /// Takes in a reply, and says whether the request has changed and should be sent at once.
    pub(super) fn receive(&mut self, from: MemberId, reply: RejoinReply, own_term: Term) -> bool {
        let is_latest = self.replies.get(&from).is_none_or(|old| old.round <= reply.round);
        if reply.run == self.request.run && is_latest {
            self.replies.insert(from, reply);
        }
        let asked = self.request.term;
        self.advance(own_term);
        asked != self.request.term
    }

    /// Takes the best log among the members that have replied to be complete. It may not be.
    pub(super) fn proceed_without_proof(&mut self, own_term: Term) {
        (self.is_overridden, self.is_intact) = (true, true);
        // A member that replied and then died must not be waited for.
        let oldest = self.recent().map(|reply| reply.round).min().unwrap_or(0);
        self.replies.retain(|_, reply| reply.round >= oldest);
        self.advance(own_term);
    }

    pub(super) fn run(&self) -> u64 {
        self.request.run
    }

    /// Takes the term of a leap for its rejoin term, and the log that was checked for its witnesses'.
    pub(super) fn clear(&mut self, Clearance { run, term, log }: Clearance) {
        if run == Some(self.run()) && Some(term) > self.bound.map(Term::next) {
            (self.bound, self.logs) = (Some(Term(term.0.saturating_sub(1))), Some(vec![log]));
            self.request.term = term;
        }
    }

    fn advance(&mut self, own_term: Term) {
        if self.bound.is_none() {
            let attempt =
                self.witnesses(Term::NONE).map(|all| all.into_iter().map(|reply| reply.term));
            self.bound = attempt.map(|attempt| attempt.fold(own_term, Term::max));
        }
        let Some(bound) = self.bound else { return };
        let rejoin_term = bound.next();
        // The rejoin term is a term like any other, so a majority must first reach the one before it.
        let next = if self.witnesses(bound).is_some() { rejoin_term } else { bound };
        self.request.term = self.request.term.max(next);
        // Each set of witnesses proves enough by itself, so the latest replaces the earlier ones.
        // Keeping the best log ever seen would wait for ever once its only holder had lost it.
        if let Some(witnesses) = self.witnesses(rejoin_term) {
            let intact = witnesses.into_iter().filter(|reply| reply.is_intact);
            self.logs = Some(intact.map(|reply| reply.log).collect());
        }
    }

    /// The most recent replies from members that have reached `term`, if there are enough.
    fn witnesses(&self, term: Term) -> Option<Vec<RejoinReply>> {
        let mut usable: Vec<_> = self.usable().filter(|reply| reply.term >= term).collect();
        if self.is_overridden {
            // With fewer it could not serve anyway, and it might miss the term of a living leader.
            let is_enough = usable.len() + 1 >= self.majority;
            return (is_enough && usable.len() == self.replies.len()).then_some(usable);
        }
        let needed = self.needed(term);
        if usable.iter().filter(|reply| reply.is_intact).count() < needed {
            // Each of these is needed, however long ago it came.
            let is_everyone = usable.len() + 1 == self.size;
            return (is_everyone && !self.is_beyond_repair()).then_some(usable);
        }
        usable.retain(|reply| reply.is_intact);
        usable.sort_by_key(|reply| std::cmp::Reverse(reply.round));
        let oldest = usable.get(needed - 1)?.round;
        usable.retain(|reply| reply.round >= oldest);
        (!self.is_beyond_repair()).then_some(usable)
    }

    /// How many intact members must have reached `term`: a majority, and its twin on top of that.
    fn needed(&self, term: Term) -> usize {
        let twin = self.twin.and_then(|id| self.replies.get(&id));
        self.majority + usize::from(twin.is_some_and(|it| it.is_intact && it.term >= term))
    }

    fn usable(&self) -> impl Iterator<Item = RejoinReply> {
        self.replies.values().copied().filter(|reply| self.is_intact || reply.is_intact)
    }

    /// How many more members must reply.
    fn missing(&self) -> usize {
        let intact = self.usable().filter(|reply| reply.is_intact).count();
        self.needed(Term::NONE).saturating_sub(intact).min(self.size - 1 - self.usable().count())
    }

    /// Whether a write could have been only on the disks that are known to be lost.
    fn is_beyond_repair(&self) -> bool {
        let lost = self.replies.values().filter(|reply| !reply.is_intact).count();
        lost + usize::from(!self.is_intact) >= self.majority
    }

    /// The rejoin term, once the witnesses have reached it. Until then Raft must hear nothing.
    pub(super) fn term(&self) -> Option<Term> {
        self.logs.as_ref().and(self.bound).map(Term::next)
    }

    /// Whether Raft may see `message`, when this member's log ends at `own`.
    pub(super) fn admits(&self, message: &Message, own: LogPosition) -> bool {
        let (Some(rejoin_term), Some(logs)) = (self.term(), &self.logs) else { return false };
        match message.msg_type {
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                let candidate = LogPosition { term: Term(message.log_term), index: message.index };
                // After a power cut nobody can catch up until somebody who is behind has voted. But
                // a member that is behind a whole majority is not needed, and so catches up first.
                let is_needed = logs.iter().filter(|log| **log > own).count() < self.majority;
                self.is_intact
                    && is_needed
                    && Term(message.term) > rejoin_term
                    && logs.iter().all(|log| candidate >= *log)
            }
            // Only these two make a member a candidate, which is a vote for itself.
            MessageType::MsgRequestPreVoteResponse | MessageType::MsgTimeoutNow => {
                self.is_intact && logs.iter().all(|log| own >= *log)
            }
            _ => true,
        }
    }

    pub(super) fn waiting(&self, has_leader: bool) -> Waiting {
        match self.term() {
            Some(_) if has_leader => Waiting::Entries,
            Some(_) => Waiting::Election,
            None if self.is_beyond_repair() => Waiting::Operator,
            None => Waiting::Members(self.missing().max(1)),
        }
    }
}
