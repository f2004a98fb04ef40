//! Three machines fail whole: each has members and storage nodes, which go back in time together. Only one is
//! ever on old disks, so no write may be lost, and the shard must never stop.

use std::collections::BTreeSet;
use std::time::Duration;

use keelhaul_shard::member::Waiting;

use super::minority::OUTAGE;
use super::process::Input;
use super::world::{ELECTION_TIMEOUT, NODES, World};
use super::{Check, Verdict};
use crate::shard::plan::Draw;

const ROUNDS: usize = 3;

struct Host {
    seats: &'static [usize],
    nodes: &'static [usize],
}

impl World {
    pub(super) fn fail_machines(&mut self) -> Verdict {
        if self.members.len() != 3 && !self.has_twins {
            return Ok(());
        }
        let seats: [&[usize]; 3] =
            if self.has_twins { [&[0, 1], &[2, 3], &[4]] } else { [&[0], &[1], &[2]] };
        let nodes: [&[usize]; 3] = [&[0], &[1], &[NODES - 2, NODES - 1]];
        let mut hosts = [0, 1, 2].map(|it| Host { seats: seats[it], nodes: nodes[it] });
        self.order.neighbours = None;
        self.order_these(nodes.concat());
        self.start_all_but(&BTreeSet::new());
        self.require_service("at first")?;
        self.leaders = Some(Default::default());
        for _ in 0..ROUNDS {
            self.rng.shuffle(&mut hosts);
            self.fail_in_turn(&hosts)?;
            self.note(format_args!("ALL ARE BACK"));
            self.isolate(&[], &[]);
            self.require_service("once all machines were back")?;
        }
        Ok(())
    }

    /// One machine is away while writes are confirmed. It returns as another leaves, and the third restarts.
    fn fail_in_turn(&mut self, [lagging, leaving, restarted]: &[Host; 3]) -> Verdict {
        let disks = Vec::from_iter(restarted.seats.iter().map(|it| (*it, self.disk(*it))));
        let notes = Vec::from_iter(restarted.nodes.iter().map(|it| self.nodes[*it].disk.clone()));
        self.wait(&[0, 0, 500])?;
        self.isolate(lagging.seats, lagging.nodes);
        let wanted = self.confirmed.len() + self.rng.pick(&[0, 1, 1, 6]);
        self.run_until(OUTAGE, |it| it.confirmed.len() >= wanted)?;

        let [is_old, is_whole, is_power_cut, hears_all] =
            [0.5, 0.7, 0.3, 0.4].map(|it| self.rng.chance(it));
        self.note(format_args!(
            "MACHINES: {:?} leaves, {:?} restarts; old: {is_old}, whole: {is_whole}, power cut: \
             {is_power_cut}, every node is heard: {hears_all}",
            leaving.seats, restarted.seats
        ));
        self.isolate(leaving.seats, if hears_all { &[] } else { leaving.nodes });
        for (seat, disk) in disks {
            self.put_in(seat, if is_old { disk } else { self.disk(seat) });
        }
        for (node, notes) in restarted.nodes.iter().zip(notes).filter(|_| is_whole) {
            self.crash_node(*node);
            if is_old {
                self.nodes[*node].disk = notes;
            }
        }
        if is_power_cut {
            lagging.seats.iter().for_each(|seat| self.crash(*seat));
            lagging.nodes.iter().for_each(|node| self.crash_node(*node));
        }
        self.start_all_but(&BTreeSet::new());
        if !is_old {
            return self.serve_on_sound_disks(hears_all || !is_whole && !is_power_cut);
        }
        // The nodes that showed a leap to be safe may fall silent before its leader has heard them.
        let leads = |it: &Self| it.leader().is_some_and(|(seat, _)| !leaving.seats.contains(&seat));
        let is_elected = |it: &Self| {
            let members = [lagging.seats, restarted.seats].concat().into_iter();
            let mut running = members.filter_map(|seat| it.members[seat].process.as_ref());
            leads(it) || running.any(|it| it.member.status().leader.is_some())
        };
        self.run_for(ELECTION_TIMEOUT)?;
        self.run_until(OUTAGE, is_elected)?;
        self.isolate(leaving.seats, leaving.nodes);
        self.run_for(Duration::from_secs(2))
    }

    /// Without proof, the operator must be asked, and one member's having the word must be enough.
    fn serve_on_sound_disks(&mut self, has_proof: bool) -> Verdict {
        self.run_for(ELECTION_TIMEOUT)?;
        let confirmed = self.confirmed.len();
        let serves = |it: &Self| it.confirmed.len() > confirmed;
        self.run_until(OUTAGE, |it| serves(it) || it.seat_that_needs_word().is_some())?;
        if let Some(seat) = self.seat_that_needs_word().filter(|_| !has_proof) {
            self.note(format_args!("m{} GETS THE WORD", seat + 1));
            self.events.insert("an operator vouched for a bare majority");
            self.tell(Duration::ZERO, seat, Some(Input::Override));
        }
        let serves = self.run_until(OUTAGE, serves)?;
        serves.then_some(()).ok_or((Check::Recovery, "two sound machines wait".into()))
    }

    fn seat_that_needs_word(&self) -> Option<usize> {
        let waits = self.members.iter().map(|it| it.process.as_ref()?.member.status().waiting);
        waits.into_iter().position(|it| it == Some(Waiting::Word))
    }

    /// These members and nodes reach only each other, and nothing else is cut.
    fn isolate(&mut self, seats: &[usize], nodes: &[usize]) {
        for (seat, member) in self.members.iter_mut().enumerate() {
            member.is_cut_off = seats.contains(&seat);
            member.frozen =
                (0..NODES).filter(|it| nodes.contains(it) != member.is_cut_off).collect();
        }
        self.release();
    }
}
