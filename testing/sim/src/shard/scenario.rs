//! The course of a history: random faults, and then one of the [endings](Ending).

use std::time::Duration;

use keelhaul_shard::member::{Status, Waiting};

use super::disk::Loss;
use super::member::Input;
use super::network::{Harm, Kind, Obstacle};
use super::plan::{BadDisks, Conditions, Draw, Ending};
use super::world::{Seat, World};
use super::{Count, Verdict};

/// How many election timeouts a shard has to recover in. A fault that has begun may last for six,
/// a message may be late by eight, and a member's clock may run at half speed.
const RECOVERY_TIMEOUTS: u32 = 30;

impl World {
    pub(super) fn play(&mut self) -> Verdict {
        self.seats().try_for_each(|seat| self.start(seat))?;
        self.start_clients();
        while self.now < self.plan.faults_for {
            if self.rng.chance(self.plan.wait_for_leader) {
                self.run_until(self.plan.timeout * 8, |world| world.serving().is_some())?;
            }
            let gap = self.rng.up_to(self.plan.fault_gap);
            self.run_for(gap)?;
            let fault = self.rng.pick(&self.plan.faults);
            if self.rng.chance(self.plan.attack) {
                self.attack()?;
            } else {
                self.inject(fault);
            }
        }
        match self.plan.ending {
            Ending::Calm if self.plan.bad_disks == BadDisks::AnyEmpty => self.recover().map(drop),
            Ending::Calm => self.require_recovery(),
            Ending::OneStaysDown => self.one_stays_down(),
            Ending::LostTail => self.lost_tail(),
            Ending::SlowLeader => self.slow_leader(),
            Ending::DeadLeader => self.dead_leader(),
            Ending::FalseAlarms => self.false_alarms(),
            Ending::LostMajority => self.lost_majority(),
            Ending::TooFewWitnesses => self.too_few_witnesses(),
        }?;
        self.counts.note_times(Count::DiskRead, self.oracle.disk_reads.get());
        Ok(())
    }

    /// Ends the faults. Says whether clients are then served, and every member catches up, in time.
    fn recover(&mut self) -> Verdict<bool> {
        trace!(self, "CALM");
        (self.is_faulty, self.ambush) = (false, None);
        self.conditions = Conditions::calm(self.plan.timeout);
        self.network.heal();
        self.seats().try_for_each(|seat| self.restart(seat))?;

        let (call, index) = (self.clients.last_call(), self.oracle.last().position.index);
        let is_current = |it: Status| it.waiting.is_none() && it.applied.position.index > index;
        self.run_until(self.plan.timeout * RECOVERY_TIMEOUTS, |world| {
            let mut up = world.members.iter().filter(|member| !member.stays_down);
            world.clients.are_served_since(call)
                && up.all(|member| member.loss.is_none() && member.status().is_some_and(is_current))
                && world.serving().is_some()
        })
    }

    fn require_recovery(&mut self) -> Verdict {
        let has_recovered = self.recover()?;
        let waits = self.members.iter().map(|member| member.status().map(|it| it.waiting));
        require!(has_recovered, Recovery, "the members are at {:?}", waits.collect::<Vec<_>>());
        Ok(())
    }

    /// Recovers, lets the last late message arrive, and returns the leader.
    pub(super) fn settle(&mut self) -> Verdict<Seat> {
        self.require_recovery()?;
        self.run_for(self.plan.timeout * 8)?;
        self.require_recovery()?;
        Ok(self.serving().expect("the shard has recovered"))
    }

    /// The latest leader, if it is serving.
    pub(super) fn serving(&self) -> Option<Seat> {
        let is_serving = |seat: &Seat| self.members[*seat].status().is_some_and(|it| it.is_serving);
        self.elections.latest_leader().filter(is_serving)
    }

    fn one_stays_down(&mut self) -> Verdict {
        self.seats().for_each(|seat| self.crash(seat));
        // With two disks lost and a third member down, a write might be on no disk that is left.
        let lost: Vec<_> = self.seats().filter(|seat| self.members[*seat].loss.is_some()).collect();
        let any = self.rng.usize(self.seats());
        let leader = self.elections.latest_leader().unwrap_or(any);
        let down = self.rng.pick(&lost.try_into().unwrap_or([leader, any]));
        trace!(self, "ENDING a power cut, and m{} stays down", down + 1);
        self.members[down].stays_down = true;
        // Beside an empty disk, any other may be an old copy, which only the fifth member can show.
        let is_empty = |seat: Seat| !self.members[seat].disk.borrow().log.state.is_intact;
        if self.seats().any(|seat| seat != down && is_empty(seat)) && !self.recover()? {
            self.members[down].stays_down = false;
        }
        self.require_recovery()?;
        self.counts.note(Count::OneStaysDown);
        Ok(())
    }

    fn lost_tail(&mut self) -> Verdict {
        let (leader, timeout) = (self.settle()?, self.plan.timeout);
        let follower = (leader + self.rng.usize(1..self.plan.size)) % self.plan.size;
        trace!(self, "ENDING m{} learns of a tail that m{} loses", follower + 1, leader + 1);
        for kind in [Kind::Append, Kind::PreVoteRequest] {
            let obstacle = Obstacle { until: Duration::MAX, kind: Some(kind), harm: Harm::Drop };
            self.obstruct(obstacle, |_, _| true);
        }
        self.run_for(self.plan.clock_period * 2 + timeout / 2)?;
        self.crash(follower);
        self.start(follower)?;
        self.run_for(timeout)?;
        self.crash(leader);
        self.spoil_disk(leader, Loss::Empty);
        self.require_recovery()?;
        self.counts.note(Count::LostTail);
        Ok(())
    }

    fn slow_leader(&mut self) -> Verdict {
        let (leader, timeout) = (self.settle()?, self.plan.timeout);
        trace!(self, "ENDING m{} becomes slow", leader + 1);
        // Neither is slow enough to cost it an election.
        let (until, slowness) = (Duration::MAX, timeout / 8);
        let has_slow_disk = self.rng.bool();
        if has_slow_disk {
            self.members[leader].slow_disk = (until, slowness * self.rng.pick(&[1, 8, 1000]));
            let (call, term) = (self.clients.last_call(), self.process(leader).status.term);
            let is_served = self.run_until(timeout * 8, |it| it.clients.are_served_since(call))?;
            let is_same = self.process(leader).status.term == term;
            require!(is_served && is_same, HandOver, "calls wait for the disk of m{}", leader + 1);
        } else {
            let obstacle = Obstacle { until, kind: None, harm: Harm::Delay(slowness) };
            self.obstruct(obstacle, |from, to| from == leader || to == leader);
        }
        // A leader that does not hear the claims is replaced all the same.
        if !has_slow_disk && self.rng.bool() {
            let obstacle = Obstacle { until, kind: Some(Kind::Other), harm: Harm::Drop };
            self.obstruct(obstacle, |_, to| to == leader);
        }
        let limit = timeout * 4;
        self.seats().filter(|it| *it != leader).for_each(|it| self.complain_to(it, limit));
        let has_left = self.run_until(limit, |it| it.serving().is_some_and(|new| new != leader))?;
        require!(has_left, HandOver, "m{} is slow, and nobody has taken over", leader + 1);
        self.counts.note(Count::SlowLeader);
        Ok(())
    }

    /// The leader keeps its disk, so the override loses nothing, and the other checks still hold.
    fn lost_majority(&mut self) -> Verdict {
        let (leader, timeout) = (self.settle()?, self.plan.timeout);
        let mut lost = self.most_followers(leader);
        trace!(self, "ENDING most members lose their disks");
        let is_power_cut = self.rng.bool();
        self.seats().filter(|it| is_power_cut || lost.contains(it)).for_each(|it| self.crash(it));
        lost.iter().for_each(|seat| self.spoil_disk(*seat, Loss::Empty));
        self.seats().try_for_each(|seat| self.restart(seat))?;

        self.run_for(timeout)?;
        let committed = self.oracle.last().position;
        self.run_for(timeout * 8)?;
        let waiting = |seat: &Seat| self.members[*seat].status().and_then(|status| status.waiting);
        let is_waiting = lost.iter().all(|seat| waiting(seat) == Some(Waiting::Operator));
        let is_still = self.oracle.last().position == committed;
        require!(is_waiting && is_still, WaitsForOperator, "the shard has gone on by itself");

        lost.truncate(self.rng.usize(1..=lost.len()));
        self.proceed_without_proof(&lost)
    }

    fn too_few_witnesses(&mut self) -> Verdict {
        let (leader, timeout) = (self.settle()?, self.plan.timeout);
        let struck = self.most_followers(leader);
        let seat = struck[0];
        trace!(self, "ENDING most followers crash, and only m{} returns", seat + 1);
        for other in struck {
            self.crash(other);
            self.members[other].stays_down = other != seat;
        }
        let loss = self.rng.pick(&[None, Some(Loss::Old), Some(Loss::Empty)]);
        loss.into_iter().for_each(|loss| self.spoil_disk(seat, loss));
        self.start(seat)?;

        // An impatient operator may act before any member has replied.
        let wait = self.rng.pick(&[Duration::ZERO, timeout * 4]);
        self.run_for(wait)?;
        let waiting = self.process(seat).status.waiting;
        let is_waiting = matches!(waiting, Some(Waiting::Members(_)));
        require!(is_waiting, WaitsForOperator, "m{} is at {waiting:?}", seat + 1);
        self.proceed_without_proof(&[seat])
    }

    /// A majority of the shard that does not include its leader.
    fn most_followers(&mut self, leader: Seat) -> Vec<Seat> {
        let mut followers: Vec<_> = self.seats().filter(|seat| *seat != leader).collect();
        self.rng.shuffle(&mut followers);
        followers.truncate(self.plan.size / 2 + 1);
        followers
    }

    fn proceed_without_proof(&mut self, seats: &[Seat]) -> Verdict {
        self.elections.is_overridden = true;
        seats.iter().for_each(|seat| self.tell(*seat, Input::ProceedWithoutProof));
        self.require_recovery()?;
        self.counts.note(Count::Override);
        Ok(())
    }
}
