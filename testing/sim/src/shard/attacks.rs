//! Sequences of faults that each aim at one safeguard.
//!
//! Each needs five or six things to go wrong in order, which random faults bring about in fewer than
//! one history in a thousand. They run among the random faults, and with random parts of their own.

use std::time::Duration;

use keelhaul_model::Term;

use super::disk::{Disk, Loss};
use super::network::{Harm, Kind, Obstacle};
use super::plan::Draw;
use super::world::{Seat, World};
use super::{Count, Verdict};

impl World {
    /// Runs one attack, if the shard has a leader.
    pub(super) fn attack(&mut self) -> Verdict {
        let Some(leader) = self.serving().filter(|_| self.plan.size > 1) else { return Ok(()) };
        let mut followers: Vec<_> = self.seats().filter(|seat| *seat != leader).collect();
        self.rng.shuffle(&mut followers);
        self.counts.note(Count::Attack);
        match self.rng.usize(..if self.plan.size == 5 { 8 } else { 5 }) {
            0 | 1 => self.forget_entries(leader, &followers),
            2 => self.forget_terms(&followers),
            3 => self.repeat_replies(followers[0]),
            4 => self.outlast_term(leader),
            5 => self.copy_across_election(leader, &followers),
            6 => self.forget_acknowledgement(leader, &followers),
            _ => self.forget_vote(&followers),
        }
    }

    /// A bare majority commits entries, and one of them forgets. The others cannot stand for election,
    /// so it falls to the one that forgot and those that never had the entries.
    fn forget_entries(&mut self, leader: Seat, followers: &[Seat]) -> Verdict {
        let (behind, holders) = followers.split_at(self.plan.size / 2);
        let (timeout, victim) = (self.plan.timeout, holders[0]);
        trace!(self, "ATTACK m{} forgets entries", victim + 1);
        self.block(timeout * 5, Some(Kind::Append), Harm::Drop, |_, to| behind.contains(&to));
        self.run_for(timeout / 4)?;
        // Both holders forget, if the fault model allows that.
        let victims = &holders[..self.rng.usize(1..=holders.len())];
        let backups: Vec<_> = victims.iter().map(|seat| (*seat, self.back_up(*seat))).collect();
        self.run_for(timeout / 2)?;

        let is_holder = |from, _| from == leader || holders.contains(&from) && from != victim;
        self.block(timeout * 4, Some(Kind::PreVoteRequest), Harm::Drop, is_holder);
        if self.rng.chance(0.3) {
            self.block(timeout * 4, None, Harm::Drop, |from, _| from == leader);
        }
        backups.into_iter().try_for_each(|(seat, backup)| self.forget(seat, backup))?;
        self.run_for(timeout * 3)
    }

    /// A bare majority goes through several terms, and its followers forget. Only the leader could
    /// tell them, and it is out of reach for a while.
    fn forget_terms(&mut self, followers: &[Seat]) -> Verdict {
        let (timeout, behind) = (self.plan.timeout, &followers[..self.plan.size / 2]);
        trace!(self, "ATTACK a majority forgets terms");
        let is_apart = |from, to| behind.contains(&from) != behind.contains(&to);
        self.block(timeout * 9, None, Harm::Drop, is_apart);
        self.run_for(timeout * 3)?;
        for _ in 0..3 {
            self.serving().into_iter().for_each(|leader| self.hand_over(leader));
            self.run_for(timeout)?;
        }
        self.network.heal();
        let Some(leader) = self.serving() else { return Ok(()) };
        self.block(timeout / 2, None, Harm::Drop, |from, to| from == leader || to == leader);
        for seat in self.seats().filter(|seat| *seat != leader && !behind.contains(seat)) {
            self.forget(seat, Disk::default())?;
        }
        self.run_for(timeout * 2)
    }

    /// A member starts twice, and the replies to its first start arrive again during its second.
    fn repeat_replies(&mut self, victim: Seat) -> Verdict {
        let (timeout, backup) = (self.plan.timeout, self.back_up(victim));
        trace!(self, "ATTACK m{} is sent old replies", victim + 1);
        self.block(timeout * 2, Some(Kind::RejoinReply), Harm::Repeat, |_, to| to == victim);
        self.crash(victim);
        self.start(victim)?;
        self.run_for(timeout * 2)?;
        self.block(timeout, Some(Kind::RejoinRequest), Harm::Drop, |from, _| from == victim);
        self.forget(victim, backup)?;
        self.run_for(timeout * 2)
    }

    /// Of five members, one acknowledges an entry and forgets. The leader cannot hear of that, and
    /// gets its third acknowledgement from a member that has already replied as a witness.
    fn forget_acknowledgement(&mut self, leader: Seat, followers: &[Seat]) -> Verdict {
        let (timeout, victim, late) = (self.plan.timeout, followers[0], followers[1]);
        trace!(self, "ATTACK m{} forgets an acknowledgement", victim + 1);
        let is_behind = |_, to| followers[2..].contains(&to);
        self.block(timeout * 4, Some(Kind::Append), Harm::Drop, is_behind);
        let backup = self.back_up(victim);
        self.block(timeout * 3 / 4, Some(Kind::Append), Harm::Hold, |_, to| to == late);
        self.run_for(timeout / 3)?;

        let is_cut = |from, to| [from, to].contains(&leader) && ![from, to].contains(&late);
        self.block(timeout * 4, None, Harm::Drop, is_cut);
        self.forget(victim, backup)?;
        self.run_for(timeout / 3)?;
        let is_apart = |seat| seat == leader || seat == late;
        self.block(timeout * 4, None, Harm::Drop, |from, to| is_apart(from) != is_apart(to));
        self.run_for(timeout * 3)
    }

    /// Of five members, one votes for a candidate that nobody else has heard, and forgets. One of its
    /// witnesses then stands in the same term, just before it would have reached the rejoin term.
    fn forget_vote(&mut self, followers: &[Seat]) -> Verdict {
        let (timeout, victim, first) = (self.plan.timeout, followers[0], followers[1]);
        trace!(self, "ATTACK m{} forgets a vote", victim + 1);
        let term = |world: &Self, seat: Seat| world.members[seat].disk.borrow().log.state.term;
        let old_term = term(self, victim);
        let backup = self.back_up(victim);
        for kind in [Kind::Append, Kind::Other] {
            self.block(timeout * 4, Some(kind), Harm::Drop, |_, _| true);
        }
        self.block(timeout * 9, Some(Kind::PreVoteRequest), Harm::Drop, |from, _| from != first);
        self.block(timeout * 9, Some(Kind::VoteRequest), Harm::Drop, |_, to| to != victim);
        self.run_until(timeout * 4, |world| term(world, victim) > old_term)?;
        // The candidate may go on to further terms.
        let longer = timeout * self.rng.pick(&[1, 1, 24]) / 8;
        self.run_for(longer)?;
        let old_term =
            followers[2..].iter().map(|seat| term(self, *seat)).fold(old_term, Term::max);

        self.network.heal();
        self.block(timeout * 6, None, Harm::Drop, |from, to| from == first || to == first);
        let is_near = |from, to| from != first && to != first;
        self.block(timeout * 5, Some(Kind::VoteRequest), Harm::Hold, is_near);
        self.block(timeout * 5, Some(Kind::RejoinRequest), Harm::Delay(timeout * 2), is_near);
        self.block(timeout * 9 / 4, Some(Kind::PreVoteRequest), Harm::Drop, is_near);
        self.forget(victim, backup)?;
        let has_stood = |world: &Self| {
            world.seats().any(|seat| is_near(seat, seat) && term(world, seat) > old_term)
        };
        self.run_until(timeout * 4, has_stood)?;
        self.block(timeout * 3, Some(Kind::PreVoteRequest), Harm::Drop, is_near);
        self.run_for(timeout * 3)
    }

    /// Reads that began under one leader end under the next, whose own disk is slower than its followers'.
    fn outlast_term(&mut self, leader: Seat) -> Verdict {
        let timeout = self.plan.timeout;
        trace!(self, "ATTACK reads on m{} outlast its term", leader + 1);
        self.members[leader].reads_wait_until = self.now + timeout * 2;
        self.run_for(timeout / 2)?;
        self.hand_over(leader);
        self.run_for(timeout / 2)?;
        if let Some(successor) = self.serving() {
            self.members[successor].slow_disk = (self.now + timeout, timeout * 2);
        }
        self.run_for(timeout * 2)
    }

    /// Of five members, one misses an election. It is given a store that ends with entries of the term
    /// that it is in, which only the next leader has committed.
    fn copy_across_election(&mut self, leader: Seat, followers: &[Seat]) -> Verdict {
        let (timeout, victim, source) = (self.plan.timeout, followers[0], followers[1]);
        trace!(self, "ATTACK m{} copies m{} across an election", victim + 1, source + 1);
        let is_cut = |from, to| from == victim || to == victim;
        self.block(timeout * 8, None, Harm::Drop, is_cut);
        self.block(timeout * 2, None, Harm::Drop, |_, to| to == leader);
        self.run_for(timeout * 3 / 4)?;
        self.block(timeout * 6, Some(Kind::Append), Harm::Drop, |_, to| to == source);
        let term = self.oracle.last().position.term;
        self.run_until(timeout * 5, |world| world.oracle.last().position.term > term)?;

        // A member applies only what it has synced, so the source stops short of the new term.
        self.members[source].slow_disk = (self.now + timeout, timeout * 2);
        self.network.heal();
        self.block(timeout, None, Harm::Drop, is_cut);
        self.run_for(timeout / 2)?;
        let has_rejoin_term =
            self.members[victim].status().is_some_and(|status| status.term > Term::NONE);
        if has_rejoin_term {
            self.copy(source, victim, 0);
        }
        self.run_for(timeout)
    }

    fn block(
        &mut self,
        time: Duration,
        kind: Option<Kind>,
        harm: Harm,
        is_struck: impl Fn(Seat, Seat) -> bool,
    ) {
        self.obstruct(Obstacle { until: self.now + time, kind, harm }, is_struck);
    }

    fn back_up(&self, seat: Seat) -> Disk {
        self.members[seat].disk.borrow().clone()
    }

    /// Crashes a member and starts it at once, with a bad disk if the fault model allows one.
    fn forget(&mut self, seat: Seat, backup: Disk) -> Verdict {
        self.crash(seat);
        self.members[seat].backups.push(backup);
        let loss = self.rng.pick(&[Loss::Old, Loss::Empty]);
        if let Some(loss) = [loss, Loss::Empty].into_iter().find(|it| self.may_spoil(seat, *it)) {
            self.spoil_disk(seat, loss);
        }
        self.start(seat)
    }
}
