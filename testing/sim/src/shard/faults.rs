//! The random faults.

use std::time::Duration;

use keelhaul_shard::member::Message;

use super::disk::{Disk, Loss};
use super::member::ProcessEvent;
use super::network::{Harm, Kind, Obstacle};
use super::plan::Draw;
use super::world::{Event, Seat, World};
use super::{Count, Verdict};

/// Most faults strike the leader half of the time, and otherwise any member.
#[derive(Clone, Copy, Debug)]
pub(super) enum Fault {
    Crash,
    PowerCut,
    Pause,
    /// One member is cut off from the rest.
    Isolation,
    /// The members are split into two groups.
    Partition,
    /// Each link, in each direction, may fail.
    BrokenLinks,
    /// Only one kind of message is affected.
    Filter,
    /// A member's port refuses connections, though it lives.
    Refusals,
    SlowDisk,
    FullDisks,
    /// An operator, or a member that is stopping, asks for a hand-over.
    HandOver,
    /// Callers tell some members, rightly or not, that they would do better than the leader.
    Complaints,
    Ambush,
}

impl Fault {
    /// Those that are listed twice are drawn more often.
    pub(super) const ALL: &[Self] = &[
        Self::Crash,
        Self::Crash,
        Self::PowerCut,
        Self::Pause,
        Self::Isolation,
        Self::Partition,
        Self::BrokenLinks,
        Self::Filter,
        Self::Refusals,
        Self::SlowDisk,
        Self::FullDisks,
        Self::HandOver,
        Self::Complaints,
        Self::Ambush,
        Self::Ambush,
    ];
}

/// A fault that waits until some member sends a message of this kind, and then strikes that member
/// or the receiver. Faults at random times would rarely fall inside an election.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ambush(Kind);

impl World {
    pub(super) fn inject(&mut self, fault: Fault) {
        let any = self.rng.usize(self.seats());
        let seat = self.rng.pick(&[self.elections.latest_leader().unwrap_or(any), any]);
        self.strike(fault, seat);
    }

    fn strike(&mut self, fault: Fault, seat: Seat) {
        let (until, timeout) = (self.now + self.fault_time(), self.plan.timeout);
        trace!(self, "FAULT {fault:?} at m{} until {until:?}", seat + 1);
        let delay = self.rng.up_to(timeout);
        let harm =
            self.rng.pick(&[Harm::Drop, Harm::Drop, Harm::Hold, Harm::Repeat, Harm::Delay(delay)]);
        let (obstacle, bits) = (Obstacle { until, kind: None, harm }, self.rng.u32(..));
        let bit = |index: usize| bits >> index & 1 == 1;
        match fault {
            Fault::Crash => self.bounce(seat),
            Fault::PowerCut => {
                self.counts.note(Count::PowerCut);
                self.seats().for_each(|seat| self.bounce(seat));
            }
            Fault::Pause => self.pause(seat, until),
            Fault::Isolation => {
                let (is_mute, is_deaf) =
                    self.rng.pick(&[(true, true), (true, false), (false, true)]);
                self.obstruct(obstacle, |from, to| {
                    is_mute && from == seat || is_deaf && to == seat
                });
            }
            Fault::Partition => self.obstruct(obstacle, |from, to| bit(from) != bit(to)),
            Fault::BrokenLinks => self.obstruct(obstacle, |from, to| bit(from * 5 + to)),
            Fault::Filter => {
                let kind = Some(self.rng.pick(&Kind::ALL));
                self.obstruct(Obstacle { kind, ..obstacle }, |from, to| bit(from) || bit(5 + to));
            }
            Fault::Refusals => self.refuse_connections(seat),
            Fault::SlowDisk => self.members[seat].slow_disk = (until, delay * 2),
            Fault::FullDisks => {
                let struck = self.members.iter_mut().enumerate().filter(|(seat, _)| bit(*seat));
                struck.for_each(|(_, member)| member.full_until = until);
            }
            Fault::HandOver => self.hand_over(seat),
            Fault::Complaints => {
                let span = (until - self.now).min(timeout);
                self.seats().filter(|it| bit(*it)).for_each(|it| self.complain_to(it, span));
            }
            Fault::Ambush => self.ambush = Some(Ambush(self.rng.pick(&Kind::ALL[..8]))),
        }
    }

    pub(super) fn spring_ambush(&mut self, seat: Seat, sent: &[(Seat, Message)]) {
        let Some(Ambush(kind)) = self.ambush else { return };
        let Some((to, _)) = sent.iter().find(|(_, message)| Kind::of(message) == kind) else {
            return;
        };
        self.ambush = None;
        let other = self.rng.pick(&[Fault::Isolation, Fault::Pause, Fault::PowerCut]);
        match self.rng.u8(..4) {
            0 => self.strike(other, seat),
            1 => self.strike(Fault::Crash, seat),
            // The receiver is left holding a promise that the sender may forget.
            _ => {
                let fault = self.rng.pick(&[Fault::Isolation, Fault::Pause]);
                self.strike(fault, *to);
                self.strike(Fault::Crash, seat);
            }
        }
        // The election that a fault causes is the best time for the next one.
        if self.rng.chance(0.3) {
            self.strike(Fault::Ambush, seat);
        }
    }

    /// From a small part of an election timeout to several.
    fn fault_time(&mut self) -> Duration {
        let most = self.plan.timeout * self.rng.pick(&[1, 8, 24, 48]) / 8;
        self.rng.up_to(most)
    }

    pub(super) fn obstruct(&mut self, obstacle: Obstacle, is_struck: impl Fn(Seat, Seat) -> bool) {
        self.counts.note(Count::Partition);
        let links = self.seats().flat_map(|from| self.seats().map(move |to| (from, to)));
        let struck: Vec<_> =
            links.filter(|(from, to)| from != to && is_struck(*from, *to)).collect();
        let ids = struck.iter().map(|(from, to)| format!("{}>{}", from + 1, to + 1));
        trace!(self, "{obstacle:?} on {}", ids.collect::<Vec<_>>().join(" "));
        struck.into_iter().for_each(|(from, to)| self.network.obstruct(from, to, obstacle));
    }

    /// As often as a gateway would, for `span`.
    pub(super) fn complain_to(&mut self, seat: Seat, span: Duration) {
        let (period, mut after) = (self.plan.timeout / 50, self.travel_time());
        while after < span {
            self.schedule_for(seat, after, ProcessEvent::Complaint);
            after += period;
        }
    }

    pub(super) fn hand_over(&mut self, seat: Seat) {
        if let Some(process) = &mut self.members[seat].process {
            process.member.hand_over();
            self.wake(seat, self.now);
        }
    }

    /// Stops the driver. Its disk goes on, and readers still see the status that it last published.
    pub(super) fn pause(&mut self, seat: Seat, until: Duration) {
        if let Some(process) = &mut self.members[seat].process {
            process.paused_until = until;
            self.counts.note(Count::Pause);
            self.wake(seat, until);
        }
    }

    /// Crashes a member, and starts it again later.
    pub(super) fn bounce(&mut self, seat: Seat) {
        self.crash(seat);
        if self.rng.bool() {
            self.refuse_connections(seat);
        }
        let down = self.fault_time() / self.rng.pick(&[1, 2, 20]);
        self.schedule(down, Event::Start(seat));
    }

    /// Starts a member that is down. While the faults last its disk may be bad, and it may crash
    /// again before it has caught up.
    pub(super) fn restart(&mut self, seat: Seat) -> Verdict {
        if self.members[seat].process.is_some() || self.members[seat].stays_down {
            return Ok(());
        }
        let loss = self.rng.pick(&[Loss::Old, Loss::Empty]);
        if self.may_spoil(seat, loss) && self.rng.chance(self.plan.bad_start) {
            self.spoil_disk(seat, loss);
        }
        self.start(seat)?;
        if self.rng.chance(0.15) {
            let most = self.plan.timeout / self.rng.pick(&[1, 4, 32]);
            let after = self.rng.up_to(most);
            self.schedule_for(seat, after, ProcessEvent::Crash);
        }
        Ok(())
    }

    /// Whether the fault model allows a member to start with such a disk now.
    pub(super) fn may_spoil(&self, seat: Seat, loss: Loss) -> bool {
        let others = self.seats().filter(|other| *other != seat);
        let losses: Vec<_> = others.filter_map(|it| self.members[it].loss).chain([loss]).collect();
        self.is_faulty && self.plan.bad_disks.allow(self.plan.size, &losses)
    }

    pub(super) fn spoil_disk(&mut self, seat: Seat, loss: Loss) {
        trace!(self, "FAULT the disk of m{} is {loss:?}", seat + 1);
        let member = &mut self.members[seat];
        let mut disk = match loss {
            Loss::Empty => Disk::default(),
            Loss::Old => {
                let (latest, any) =
                    (member.backups.len() - 1, self.rng.usize(..member.backups.len()));
                member.backups[self.rng.pick(&[latest, latest, any])].clone()
            }
        };
        // The log and the store are separate folders, so the log may go bad alone.
        let store = member.disk.borrow().store.clone();
        if self.rng.chance(0.2) && store.applied.position >= disk.store.applied.position {
            disk.store = store;
        }
        member.backups.push(member.disk.replace(disk));
        member.loss = Some(loss);
        self.counts.note(if loss == Loss::Old { Count::OldDisk } else { Count::EmptyDisk });
        let empty = self.members.iter().filter(|member| member.loss == Some(Loss::Empty)).count();
        self.counts.note_times(Count::TwoEmptyDisks, self.is_faulty && empty == 2);
    }
}
