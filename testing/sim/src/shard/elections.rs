//! Judges terms, votes and leaders, with a memory that no bad disk can reach.

use std::collections::{BTreeMap, BTreeSet};

use keelhaul_model::Term;
use keelhaul_shard::member::{LogPosition, MemberId, Message, Status};
use raft::eraftpb::MessageType;

use super::disk::Loss;
use super::world::{Seat, World};
use super::{Count, Verdict};

pub(super) struct Elections {
    /// The seat and the run id of each term's leader.
    leaders: BTreeMap<Term, (Seat, u64)>,
    /// By term and candidate, the end of the log that it stood with.
    candidates: BTreeMap<(Term, Seat), LogPosition>,
    /// By term and voter, the candidate.
    votes: BTreeMap<(Term, Seat), Seat>,
    voters: Vec<Voter>,
    /// An operator has overridden the rules of rejoining, which the lemmas are about.
    pub(super) is_overridden: bool,
}

#[derive(Clone, Default)]
struct Voter {
    /// The latest term that has ever been on its disk.
    term: Term,
    /// The latest term of any entry that has ever been on its disk, and that as of its last bad start.
    entry_term: Term,
    forgotten_term: Term,
    /// Since its start: who has replied to it, and the worst that each member's log has been.
    witnesses: BTreeSet<Seat>,
    worst_logs: Vec<LogPosition>,
    /// The end of its log when it said that it had caught up.
    caught_up_at: Option<LogPosition>,
}

impl Elections {
    pub(super) fn new(size: usize) -> Self {
        let (leaders, candidates, votes) = Default::default();
        let voter = Voter { worst_logs: vec![LogPosition::default(); size], ..Voter::default() };
        Self { leaders, candidates, votes, voters: vec![voter; size], is_overridden: false }
    }

    pub(super) fn on_reply(&mut self, seat: Seat, from: Seat) {
        self.voters[seat].witnesses.insert(from);
    }

    pub(super) fn candidates_in(&self, term: Term) -> usize {
        self.candidates.keys().filter(|it| it.0 == term).count()
    }

    pub(super) fn latest_leader(&self) -> Option<Seat> {
        self.leaders.last_key_value().map(|(_, (seat, _))| *seat)
    }
}

impl World {
    pub(super) fn on_start(&mut self, seat: Seat) {
        let worst_logs = self.seats().map(|other| self.testimony(other)).collect();
        let voter = &mut self.elections.voters[seat];
        (voter.witnesses, voter.worst_logs, voter.caught_up_at) =
            (BTreeSet::new(), worst_logs, None);
        if self.members[seat].loss.is_some() {
            voter.forgotten_term = voter.entry_term;
        }
        self.on_synced(seat);
    }

    /// The log that a member could show as a witness.
    fn testimony(&self, seat: Seat) -> LogPosition {
        let log = &self.members[seat].disk.borrow().log;
        if log.state.is_intact { log.end() } else { LogPosition::default() }
    }

    pub(super) fn on_synced(&mut self, seat: Seat) {
        let testimony = self.testimony(seat);
        for voter in &mut self.elections.voters {
            voter.worst_logs[seat] = voter.worst_logs[seat].min(testimony);
        }
        let (member, voter) = (&mut self.members[seat], &mut self.elections.voters[seat]);
        let disk = member.disk.borrow();
        voter.term = voter.term.max(disk.log.state.term);
        voter.entry_term = voter.entry_term.max(disk.log.end().term);
        if voter.caught_up_at.is_some_and(|position| testimony >= position) {
            member.loss = None;
        }
    }

    pub(super) fn on_status(&mut self, seat: Seat, old: Status, new: Status) -> Verdict {
        if old.waiting.is_some() && new.waiting.is_none() {
            self.counts.note(Count::Rejoin);
        }
        if new.waiting.is_none() && self.elections.voters[seat].caught_up_at.is_none() {
            self.elections.voters[seat].caught_up_at = Some(self.process(seat).log.end());
        }
        if new.term != old.term || new.applied != old.applied {
            let verdict = self.check_term(seat, old, new).and_then(|()| self.check_stores());
            self.note_lemma(verdict);
        }
        let leads = |status: Status| status.leader == Some(MemberId(seat as u64 + 1));
        if leads(new) && !(leads(old) && old.term == new.term && self.plan.size > 1) {
            self.check_leader(seat, new.term)?;
        }
        Ok(())
    }

    fn check_leader(&mut self, seat: Seat, term: Term) -> Verdict {
        let (run, id) = (self.process(seat).run, seat + 1);
        let earlier = self.elections.leaders.insert(term, (seat, run));
        if earlier == Some((seat, run)) {
            return Ok(());
        }
        self.counts.note(Count::Election);
        // A member that is alone leads at once, and again if that never reached its disk.
        let is_first = earlier.is_none() || self.plan.size == 1;
        require!(is_first, OneLeader, "m{id} is the second leader of term {term}");
        let needed = self.oracle.last_before(term);
        let log = &self.process(seat).log;
        let has_it = needed.index < log.state.trimmed.index
            || log.term_at(needed.index) == Some(needed.term);
        require!(has_it, CommittedEntry, "m{id} leads term {term} without {needed:?}");
        Ok(())
    }

    fn check_term(&self, seat: Seat, old: Status, new: Status) -> Verdict {
        let (voters, id, term) = (&self.elections.voters, seat + 1, new.term);
        if term == Term::NONE || self.plan.size == 1 || self.elections.is_overridden {
            return Ok(());
        }
        let reached = voters.iter().filter(|voter| voter.term.next() >= term).count();
        let is_in_order = reached > self.plan.size / 2;
        require!(is_in_order, LemmaTermOrder, "m{id} is in term {term} with {reached} just behind");
        let before = voters[seat].term;
        require!(
            old.term > Term::NONE || term >= before,
            LemmaRejoinTerm,
            "m{id} went from {before} to {term}"
        );
        let in_term = self.oracle.at(new.applied.position.index).in_term;
        require!(in_term <= term, LemmaCommitTerm, "m{id} in {term} has a commit of {in_term}");
        Ok(())
    }

    fn check_stores(&self) -> Verdict {
        let statuses = || self.members.iter().filter_map(|member| member.status());
        for leader in statuses().filter(|status| status.is_serving) {
            let vouching = statuses().filter(|status| status.term == leader.term).count();
            let (own, last) = (leader.applied.position, self.oracle.last());
            let is_current = self.oracle.at(own.index).version == last.version;
            let is_harmless = is_current || vouching <= self.plan.size / 2;
            require!(is_harmless, LemmaLeaderAhead, "{own:?} is behind {:?}", last.position);
        }
        Ok(())
    }

    pub(super) fn on_send(&mut self, seat: Seat, to: Seat, message: &Message) -> Verdict {
        let Message::Raft(message) = message else { return Ok(()) };
        let candidate = match message.msg_type {
            MessageType::MsgRequestVote => {
                let end = LogPosition { term: Term(message.log_term), index: message.index };
                self.elections.candidates.insert((Term(message.term), seat), end);
                seat
            }
            MessageType::MsgRequestVoteResponse if !message.reject => to,
            _ => return Ok(()),
        };
        if self.elections.is_overridden {
            return Ok(());
        }
        let verdict = self.check_vote(seat, Term(message.term), candidate);
        self.note_lemma(verdict);
        self.check_voter(seat)
    }

    fn check_vote(&mut self, seat: Seat, term: Term, candidate: Seat) -> Verdict {
        let (earlier, id) = (self.elections.votes.insert((term, seat), candidate), seat + 1);
        let is_only = earlier.is_none_or(|earlier| earlier == candidate);
        require!(is_only, LemmaOneVote, "m{id} votes twice in term {term}");

        let offered = self.elections.candidates[&(term, candidate)];
        let needed =
            self.oracle.last_before(term.min(self.elections.voters[seat].forgotten_term.next()));
        let is_informed = offered >= needed;
        require!(is_informed, LemmaInformedVote, "m{id} votes for {offered:?}, below {needed:?}");
        Ok(())
    }

    fn check_voter(&mut self, seat: Seat) -> Verdict {
        let (process, id) = (self.process(seat), seat + 1);
        let (own, is_rejoining) = (process.log.end(), process.status.waiting.is_some());
        if !is_rejoining {
            return Ok(());
        }
        self.counts.note(Count::VoteWhileRejoining);
        let is_empty = self.members[seat].loss == Some(Loss::Empty);
        require!(!is_empty, CatchesUpFirst, "m{id} votes with an empty disk");
        let Voter { witnesses, worst_logs, .. } = &self.elections.voters[seat];
        let is_needed = witnesses.iter().any(|witness| worst_logs[*witness] <= own);
        require!(is_needed, CatchesUpFirst, "m{id} votes though it is behind all its witnesses");
        Ok(())
    }
}
