//! The course of a history. In each round copies are taken, a few writes are confirmed, and a disaster
//! follows, with some storage nodes silent before it and others after it.

use std::collections::BTreeSet;
use std::time::Duration;

use keelhaul_model::note::{KeptNote, Phase, Standing, Witness, WitnessList};
use keelhaul_shard::member::MemberId;

use super::process::{Input, Past, Process};
use super::world::{ELECTION_TIMEOUT, NEIGHBOURS, NODES, World};
use super::{Check, Verdict};
use crate::shard::disk::Disk;
use crate::shard::plan::Draw;

const ROUNDS: usize = 4;
/// It outlasts every wait of a leader's that has a limit.
const SILENCE: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(30);
/// A few round trips and syncs, and half of what a cold leader gives the last witnesses.
const WARM_OPENING: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disaster {
    /// Of every member and storage node. No disk goes back, so the shard must not stop.
    PowerCut,
    AllOld,
    /// Any set of the members is on old disks, and the others run on. Some of those were cut off.
    SomeOld,
    /// A bare minority, which was cut off, keeps its disks. The operator overrides.
    MostEmpty,
    /// The leader is paused with its notes on their way, and wakes once the others serve on old disks.
    Zombie,
    /// Every member is back as it was, with its memory.
    Memory,
    /// One storage node is on an old disk too, so that a loss may be hidden for a while.
    AllOldWithNode,
}

type Nodes = BTreeSet<usize>;

struct Copies {
    disks: Vec<Disk>,
    memories: Vec<Past>,
    notes: Vec<Vec<KeptNote>>,
    confirmed: usize,
}

fn require_open(standing: &Standing, when: &str) -> Verdict {
    let is_open = standing.phase() == Phase::Open;
    is_open.then_some(()).ok_or((Check::FalseStop, format!("{when}: {}", standing.problem)))
}

impl World {
    pub(super) fn play(&mut self) -> Verdict {
        self.order_list();
        self.start_all_but(&Nodes::new());
        self.require_service("at first")?;
        if self.has_twins {
            (0..ROUNDS).try_for_each(|_| self.lose_minorities())?;
            return self.empty_two_disks();
        }
        for round in 0..ROUNDS {
            if self.members.len() > 1 && self.rng.chance(0.2) {
                self.fail_over()?;
            }
            if self.members.len() > 1 && round == 0 && self.rng.chance(0.5) {
                self.lose_minorities()?;
            } else if self.members.len() == 3 && round == 0 && self.rng.chance(0.3) {
                self.leap_past_a_tail()?;
            } else if self.members.len() == 3 && round == 0 && self.rng.chance(0.5) {
                self.leap_past_writes_without_notes()?;
            }
            if self.members.len() > 1 && self.rng.chance(0.05) {
                return self.fork();
            } else if self.members.len() == 5 && self.rng.chance(0.05) {
                return self.depose_beside_the_last_copy();
            } else if self.order.neighbours.is_some() && self.rng.chance(0.15) {
                return self.go_back_with_every_node();
            } else if !self.round()? {
                break;
            }
        }
        Ok(())
    }

    /// The leader is killed beside a silent storage node, which must not hold up its warm successor.
    fn fail_over(&mut self) -> Verdict {
        self.run_for(ELECTION_TIMEOUT)?;
        // A member that is still on another branch of the log has nobody to vouch for its vote.
        let mut members =
            self.members.iter().filter_map(|it| Some(it.process.as_ref()?.member.status()));
        let is_warm = members.all(|it| it.applied.position.term == it.term);
        let (dead, listed) = (self.leader().map_or(0, |it| it.0), self.listed());
        let silent = Nodes::from_iter(self.rng.choice(listed));
        self.note(format_args!("FAILOVER from m{}; silent: {silent:?}", dead + 1));
        self.crash(dead);
        for seat in (0..self.members.len()).filter(|seat| *seat != dead) {
            self.members[seat].frozen = silent.clone();
            self.tell(Duration::ZERO, seat, Some(Input::Refused(MemberId(dead as u64 + 1))));
        }
        self.run_until(PATIENCE, |it| it.leader().is_some())?;
        let is_open = |it: &Self| it.leader().is_some_and(|it| it.1.phase() == Phase::Open);
        if !self.run_until(if is_warm { WARM_OPENING } else { 3 * WARM_OPENING }, is_open)? {
            return Err((Check::Recovery, format!("a warm leader waits: {:?}", self.leader())));
        }
        self.events.insert("a warm leader passed a silent node over");
        self.wait(&[0, 200])?;
        self.members.iter_mut().for_each(|member| member.frozen.clear());
        self.release();
        self.start_all_but(&Nodes::new());
        self.require_service("after a failover")
    }

    /// The shard begins a reign that no storage node hears of, and writes much in it. A copy from before
    /// begins a reign of the same number, and has a few writes confirmed. Then the first is back.
    fn fork(&mut self) -> Verdict {
        self.note(format_args!("FORK"));
        self.events.insert("a history forked");
        let all_disks =
            |world: &Self| Vec::from_iter((0..world.members.len()).map(|it| world.disk(it)));
        self.members.iter_mut().for_each(|member| member.frozen = (0..NODES).collect());
        let copies = all_disks(self);
        self.crash(self.leader().map_or(0, |it| it.0));
        self.start_all_but(&Nodes::new());
        self.run_for(2 * SILENCE)?;
        for disks in [copies, all_disks(self)] {
            disks.into_iter().enumerate().for_each(|(seat, disk)| self.put_in(seat, disk));
            self.members.iter_mut().for_each(|member| member.frozen.clear());
            self.start_all_but(&Nodes::new());
            self.await_outcome()?;
        }
        Ok(())
    }

    /// One member has the last copy of writes, and hears only the leader of the others, which have stopped.
    /// That leader gets the member's answer to a heartbeat in one batch with the news of a later term.
    fn depose_beside_the_last_copy(&mut self) -> Verdict {
        let (copies, keeper) = (self.copy(), self.leader().map_or(0, |it| it.0));
        self.confirm_more_than_a_tail()?;
        let others = Vec::from_iter((0..self.members.len()).filter(|seat| *seat != keeper));
        others.iter().for_each(|seat| self.put_in(*seat, copies.disks[*seat].clone()));
        self.crash(keeper);
        let end = self.disk(keeper).log.end();
        self.members[keeper].is_cut_off = true;
        self.start_all_but(&Nodes::new());
        self.await_outcome()?;
        self.members[keeper].is_cut_off = false;
        for _ in 0..12 {
            self.run_for(5 * ELECTION_TIMEOUT)?;
            let Some((leader, _)) = self.leader() else { continue };
            self.note(format_args!("DEPOSING m{}", leader + 1));
            self.events.insert("a stopped shard's leader was deposed");
            self.members[keeper].parted =
                others.iter().copied().filter(|it| *it != leader).collect();
            self.members[keeper].is_paused = true;
            self.run_for(ELECTION_TIMEOUT / 4)?;
            (self.members[keeper].is_paused, self.members[leader].is_paused) = (false, true);
            self.release();
            self.run_for(2 * ELECTION_TIMEOUT)?;
            self.members[leader].is_paused = false;
            self.release();
            self.run_for(ELECTION_TIMEOUT)?;
            self.members[keeper].parted.clear();
        }
        let is_kept = self.disk(keeper).log.term_at(end.index) == Some(end.term);
        is_kept.then_some(()).ok_or((Check::Preserved, format!("m{} has lost {end:?}", keeper + 1)))
    }

    fn confirm_more_than_a_tail(&mut self) -> Verdict {
        for _ in 0..3 {
            let confirmed = self.confirmed.len();
            self.run_until(PATIENCE, |it| it.confirmed.len() > confirmed)?;
            self.run_for(ELECTION_TIMEOUT)?;
        }
        Ok(())
    }

    /// Only the neighbours know of the lost writes, which are more than a tail holds.
    fn go_back_with_every_node(&mut self) -> Verdict {
        self.events.insert("every storage node went back");
        let copies = self.copy();
        self.confirm_more_than_a_tail()?;
        for (node, notes) in copies.notes.into_iter().enumerate().take(NODES) {
            self.crash_node(node);
            self.nodes[node].disk = notes;
        }
        copies.disks.into_iter().enumerate().for_each(|(seat, disk)| self.put_in(seat, disk));
        self.start_all_but(&Nodes::new());
        self.await_outcome().map(drop)
    }

    /// Says whether the shard serves afterwards.
    fn round(&mut self) -> Verdict<bool> {
        use Disaster::*;
        let disaster = match self.members.len() {
            1 => self.rng.pick(&[PowerCut, AllOld, AllOld, Memory, AllOldWithNode]),
            _ => self.rng.pick(&[
                PowerCut,
                AllOld,
                AllOld,
                SomeOld,
                MostEmpty,
                Zombie,
                Memory,
                AllOldWithNode,
            ]),
        };
        let leader = self.leader().map_or(0, |it| it.0);
        let listed = self.listed();
        let changes_list = !matches!(disaster, Memory | AllOldWithNode) && self.rng.chance(0.3);
        // A member that is alone has only its witnesses to show it that it has gone back.
        let needs_all = disaster == Memory && self.members.len() == 1;
        let unheard = if needs_all { Nodes::new() } else { self.some_of(&listed) };
        self.note(format_args!("ROUND {disaster:?}; m{} leads; unheard: {unheard:?}", leader + 1));
        self.members.iter_mut().for_each(|member| member.frozen = unheard.clone());
        let mut behind = Vec::from_iter((0..self.members.len()).filter(|seat| *seat != leader));
        self.rng.shuffle(&mut behind);
        behind.truncate(if matches!(disaster, SomeOld | MostEmpty) {
            self.members.len() / 2
        } else {
            0
        });
        behind.iter().for_each(|seat| self.members[*seat].is_cut_off = true);
        self.wait(&[0, 20, 2000])?;

        let copies = self.copy();
        if changes_list {
            self.order_list();
            self.wait(&[0, 30, 500])?;
        }
        if disaster == Zombie {
            self.members[leader].frozen = (0..NODES).collect();
        }
        let wanted = self.confirmed.len() + self.rng.pick(&[0, 1, 1, 1, 2, 3, 6]);
        self.run_until(ELECTION_TIMEOUT * 3, |it| it.confirmed.len() >= wanted)?;
        self.wait(&[0, 0, 0, 5])?;

        let latest = Vec::from_iter((0..self.members.len()).map(|seat| self.disk(seat)));
        let has_lost_writes = self.confirmed.len() > copies.confirmed;
        let mut silent = match disaster {
            _ if needs_all => Nodes::new(),
            _ if self.rng.chance(0.4) => &(0..NODES).collect() - &unheard,
            _ => self.some_of(&listed),
        };
        if self.order.neighbours.is_some() && self.rng.chance(0.5) {
            silent.extend(NEIGHBOURS);
        }
        self.note(format_args!("DISASTER; silent: {silent:?}"));
        self.strike(disaster, copies, leader, &behind, &listed);
        self.has_opened = false;
        self.endure(disaster, leader, &behind, &silent)?;
        let serves = self.resolve(disaster, has_lost_writes, latest)?;
        if serves && changes_list && disaster != PowerCut {
            self.note_lost_marks(&listed - &self.listed());
        }
        Ok(serves)
    }

    /// Judges what has come of a disaster, and mends it if the `latest` disks can. Says whether the
    /// shard serves then.
    fn resolve(
        &mut self,
        disaster: Disaster,
        has_lost_writes: bool,
        latest: Vec<Disk>,
    ) -> Verdict<bool> {
        use Disaster::{AllOld, AllOldWithNode, PowerCut};
        let standing = self.await_outcome()?;
        if disaster == AllOldWithNode {
            return self.check_loss_is_reported(&standing).map(|()| false);
        }
        if standing.phase() == Phase::Open {
            self.events.extend((disaster == AllOld).then_some("a shard on old disks served"));
            self.events
                .extend((disaster == AllOld && has_lost_writes).then_some("a write was back"));
            return Ok(true);
        }
        self.events.insert("a shard stopped");
        if self.is_stopped_by_lost_mark(&standing) {
            return Ok(false);
        } else if disaster == PowerCut {
            return Err((Check::FalseStop, format!("after a power cut: {}", standing.problem)));
        }
        // A copy that has opened has notes of its own, which the latest disks lack.
        if self.has_opened || disaster != AllOld {
            return Ok(false);
        }
        self.note(format_args!("THE LATEST DISKS ARE BACK"));
        self.events.insert("the latest disks were put back");
        latest.into_iter().enumerate().for_each(|(seat, disk)| self.put_in(seat, disk));
        self.start_all_but(&Nodes::new());
        match self.await_outcome()? {
            standing if self.is_stopped_by_lost_mark(&standing) => Ok(false),
            standing => require_open(&standing, "on its latest disks").map(|()| true),
        }
    }

    fn strike(
        &mut self,
        disaster: Disaster,
        mut copies: Copies,
        leader: usize,
        behind: &[usize],
        listed: &Nodes,
    ) {
        let node = self.rng.choice(listed).copied().expect("the list has nodes");
        match disaster {
            Disaster::PowerCut => (0..NODES).for_each(|node| self.crash_node(node)),
            Disaster::AllOldWithNode => {
                self.crash_node(node);
                (self.nodes[node].disk, self.may_hide_loss) =
                    (copies.notes.swap_remove(node), true);
            }
            // A new list may have a node with no note yet, and with two the shard waits for an operator.
            Disaster::AllOld if *listed == self.listed() && self.rng.chance(0.3) => {
                self.note(format_args!("node {node} loses its disk"));
                self.crash_node(node);
                self.nodes[node].disk.clear();
            }
            _ => {}
        }
        for (seat, (disk, past)) in copies.disks.into_iter().zip(copies.memories).enumerate() {
            match disaster {
                Disaster::PowerCut => self.crash(seat),
                Disaster::SomeOld if behind.contains(&seat) => {}
                Disaster::SomeOld if self.rng.chance(0.3) => self.members[seat].is_paused = true,
                Disaster::MostEmpty if behind.contains(&seat) => {}
                Disaster::MostEmpty => self.put_in(seat, Disk::default()),
                Disaster::Zombie if seat == leader => self.members[seat].is_paused = true,
                Disaster::Memory => {
                    self.events.insert("members came back with their memory");
                    self.install(seat, Process::revive(past));
                }
                _ => self.put_in(seat, disk),
            }
        }
    }

    /// Runs the shard beside the `silent` nodes, and then ends every fault.
    fn endure(
        &mut self,
        disaster: Disaster,
        leader: usize,
        behind: &[usize],
        silent: &Nodes,
    ) -> Verdict {
        let zombie = (disaster == Disaster::Zombie).then_some(leader);
        self.only_reads = zombie.is_some() && self.rng.chance(0.5);
        for (seat, member) in self.members.iter_mut().enumerate() {
            member.is_cut_off = member.is_paused;
            if zombie != Some(seat) {
                member.frozen = silent.clone();
            }
        }
        self.start_all_but(&Nodes::new());
        self.release();
        self.run_for(ELECTION_TIMEOUT)?;
        // Without the one that is paused, the other two of three could not start.
        if disaster == Disaster::MostEmpty || zombie.is_some() && self.members.len() == 3 {
            let is_waiting = |seat: &usize| !behind.contains(seat) && zombie != Some(*seat);
            let seat = (0..self.members.len()).find(is_waiting).expect("most members wait");
            self.tell(Duration::ZERO, seat, Some(Input::Override));
        }
        self.run_for(SILENCE)?;
        if let Some(seat) = zombie {
            self.note(format_args!("m{} WAKES", seat + 1));
            self.events.insert("a deposed leader woke");
            self.members[seat].frozen.clear();
            self.release();
            self.wait(&[30])?;
            self.members[seat].is_paused = false;
            self.release();
            self.run_for(ELECTION_TIMEOUT * 3)?;
        }
        self.note(format_args!("CALM"));
        self.only_reads = false;
        for member in &mut self.members {
            (member.is_paused, member.is_cut_off) = (false, false);
            member.frozen.clear();
        }
        self.release();
        Ok(())
    }

    /// Waits until the shard has stopped, or has every witness and member with it and confirms writes.
    fn await_outcome(&mut self) -> Verdict<Standing> {
        self.run_for(ELECTION_TIMEOUT)?;
        let confirmed = self.confirmed.len();
        let is_over = |world: &Self| {
            let mut members = world.members.iter().filter_map(|it| it.process.as_ref());
            let is_whole = world.confirmed.len() > confirmed + 1
                && members.all(|it| it.member.status().waiting.is_none());
            world.leader().is_some_and(|(_, it)| {
                it.phase() == Phase::Stopped
                    || is_whole
                        && it.phase() == Phase::Open
                        && it.silent.is_empty()
                        && !it.is_changing
            })
        };
        let is_over = self.run_until(PATIENCE, is_over)?;
        let standing = self.leader().map(|it| it.1);
        let what = format!("it neither serves nor stops: {standing:?}");
        standing.filter(|_| is_over).ok_or((Check::Recovery, what))
    }

    pub(super) fn require_service(&mut self, when: &str) -> Verdict {
        require_open(&self.await_outcome()?, when)
    }

    fn check_loss_is_reported(&mut self, standing: &Standing) -> Verdict {
        if !self.has_hidden_loss {
            return Ok(());
        }
        self.events.insert("a hidden loss was reported");
        let is_reported = standing.phase() == Phase::Stopped || !standing.doubts.is_empty();
        is_reported
            .then_some(())
            .ok_or((Check::Reported, "a confirmed write is lost unnoticed".into()))
    }

    fn copy(&mut self) -> Copies {
        self.note(format_args!("COPY"));
        let memories = self.members.iter().filter_map(|it| Some(it.process.as_ref()?.past.clone()));
        Copies {
            disks: (0..self.members.len()).map(|seat| self.disk(seat)).collect(),
            memories: memories.collect(),
            notes: self.nodes.iter().map(|node| node.disk.clone()).collect(),
            confirmed: self.confirmed.len(),
        }
    }

    pub(super) fn put_in(&mut self, seat: usize, disk: Disk) {
        self.crash(seat);
        self.members[seat].disk = disk;
    }

    fn order_list(&mut self) {
        let size = self.rng.pick(&[3, 3, 4, 5]);
        let mut numbers = self.rng.choose_multiple(0..NODES - 1, size);
        numbers.extend(numbers.contains(&(NODES - 2)).then_some(NODES - 1));
        numbers.sort_unstable();
        self.order_these(numbers);
    }

    /// Each node is a failure domain, but for the last two, which are one.
    pub(super) fn order_these(&mut self, numbers: Vec<usize>) {
        self.note(format_args!("LIST {numbers:?}"));
        let witness = |number: usize| Witness {
            spinning: false,
            member_of: None,
            name: number.to_string(),
            domain: number.min(NODES - 2).to_string(),
            address: number.to_string(),
        };
        let epoch = self.order.witnesses.as_ref().map_or(1, |list| list.epoch + 1);
        self.events.extend((epoch > 1).then_some("a list of witnesses was changed"));
        self.order.witnesses =
            Some(WitnessList { nodes: numbers.into_iter().map(witness).collect(), epoch });
    }

    fn listed(&self) -> Nodes {
        let nodes = self.order.witnesses.iter().flat_map(|list| &list.nodes);
        nodes.filter_map(|node| node.name.parse().ok()).collect()
    }

    /// None, one, or all but a few.
    fn some_of(&mut self, nodes: &Nodes) -> Nodes {
        let all = nodes.len();
        let count = self.rng.pick(&[0, 0, 1, 1, all - 2, all - 1, all]);
        self.rng.choose_multiple(nodes.iter().copied(), count).into_iter().collect()
    }

    pub(super) fn wait(&mut self, millis: &[u64]) -> Verdict {
        let most = Duration::from_millis(self.rng.pick(millis));
        let time = self.rng.up_to(most);
        self.run_for(time)
    }
}
