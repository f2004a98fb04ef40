//! The endings about when there is an election: soon after a leader has died, and not while it lives.

use std::time::Duration;

use keelhaul_model::Term;

use super::member::{Input, ProcessEvent};
use super::network::{Harm, Obstacle};
use super::plan::Draw;
use super::world::{Seat, World};
use super::{Count, Verdict};

impl World {
    /// The others find, a little later, that a member's port refuses connections. As in the server, they
    /// dial again after pauses that double.
    pub(super) fn refuse_connections(&mut self, seat: Seat) {
        for other in self.seats().filter(|other| *other != seat) {
            let travel = self.travel_time();
            for paused in [0, 2, 6, 14, 30].map(|it| self.plan.timeout * it / 500) {
                self.schedule_for(other, travel + paused, ProcessEvent::Refused(seat));
            }
        }
    }

    pub(super) fn dead_leader(&mut self) -> Verdict {
        let (leader, timeout) = (self.start_afresh()?, self.plan.timeout);
        let is_killed = self.rng.bool();
        trace!(self, "ENDING m{} is {}", leader + 1, if is_killed { "killed" } else { "paused" });
        if is_killed {
            self.crash(leader);
            if self.rng.bool() {
                self.let_one_find_out_first(leader)?;
            }
            self.refuse_connections(leader);
        } else {
            self.pause(leader, self.now + timeout * 8);
        }
        let (next, is_over) =
            (self.term().next(), |it: &Self| it.serving().is_some_and(|new| new != leader));
        let mut is_replaced = self.run_until(timeout / if is_killed { 8 } else { 2 }, is_over)?;
        // Of four members, two can each get three pre-votes, and then two votes.
        if !is_replaced && self.plan.size == 5 && self.elections.candidates_in(next) > 1 {
            is_replaced = self.run_until(timeout * 2, is_over)?;
        }
        require!(is_replaced, Failover, "nobody has taken over from m{} in time", leader + 1);
        self.counts.note(Count::Failover);
        Ok(())
    }

    /// It stands for election while the others still trust the `dead` leader, and ignore it.
    fn let_one_find_out_first(&mut self, dead: Seat) -> Verdict {
        let first = (dead + self.rng.usize(1..self.plan.size)) % self.plan.size;
        // The leader's last words would make it trust that one again.
        self.run_for(2 * self.conditions.latency)?;
        self.tell(first, Input::Refused(dead));
        self.run_for(2 * self.conditions.latency)
    }

    pub(super) fn false_alarms(&mut self) -> Verdict {
        let (leader, timeout) = (self.start_afresh()?, self.plan.timeout);
        let follower = (leader + self.rng.usize(1..self.plan.size)) % self.plan.size;
        let (term, alarm) = (self.term(), self.rng.u8(..4));
        trace!(self, "ENDING false alarms of kind {alarm}");
        // In fortieths of the timeout. All but the first would end a punctual leader's term.
        for length in [7, 9, 14, 28].map(|it| timeout * it / 40) {
            let (until, kind) = (self.now + length, None);
            match alarm {
                0 => self.pause(leader, until),
                1 => self.seats().for_each(|seat| self.pause(seat, self.now + timeout * 4)),
                2 => {
                    self.tell(follower, Input::Refused(leader));
                    let obstacle = Obstacle { until, kind, harm: Harm::Drop };
                    self.obstruct(obstacle, |from, to| (from, to) == (leader, follower));
                }
                _ => {
                    let harm = Harm::Delay(length / 4);
                    self.obstruct(Obstacle { until: Duration::MAX, kind, harm }, |_, _| true);
                }
            }
            let rest = self.rng.up_to(timeout) + timeout * if alarm == 1 { 5 } else { 1 };
            self.run_for(rest)?;
        }
        require!(self.term() == term, NeedlessElection, "m{} has lost its term", leader + 1);
        self.counts.note(Count::FalseAlarms);
        Ok(())
    }

    /// Starts every member again, with a true clock and no memory of the faults. Returns the leader.
    fn start_afresh(&mut self) -> Verdict<Seat> {
        self.settle()?;
        self.seats().for_each(|seat| self.crash(seat));
        self.has_true_clocks = true;
        self.settle()
    }

    fn term(&self) -> Term {
        self.members.iter().filter_map(|it| Some(it.status()?.term)).max().unwrap_or_default()
    }
}
