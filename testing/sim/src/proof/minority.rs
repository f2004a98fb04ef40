//! A bare majority loses power, again and again, while the rest are away. One failure domain may come back on
//! old disks. The shard must never stop, and must serve meanwhile if no disk is old.

use std::collections::BTreeSet;
use std::time::Duration;

use super::world::{ELECTION_TIMEOUT, NODES, World};
use super::{Check, Verdict};
use crate::shard::disk::Disk;
use crate::shard::plan::Draw;

/// The wait before a leap, an election, and two waits for silent neighbours, with as much to spare.
pub(super) const OUTAGE: Duration = Duration::from_secs(6);

impl World {
    pub(super) fn lose_minorities(&mut self) -> Verdict {
        let size = self.members.len();
        let forgetful = if self.has_twins { vec![0, 1] } else { vec![self.rng.usize(..size)] };
        let copy = |it: &Self| Vec::from_iter(forgetful.iter().map(|seat| (*seat, it.disk(*seat))));
        let (mut copies, mut has_forgotten) = (copy(self), false);
        self.leaders = Some(Default::default());
        for _ in 0..self.rng.usize(1..=4) {
            let others = (0..size).filter(|seat| !forgetful.contains(seat));
            let count = self.rng.pick(&[1, size / 2, size / 2]);
            let away = self.rng.choose_multiple(others, count);
            let (is_old, silent) = (self.rng.chance(0.4), self.rng.pick(&[0, 0, 1, 1, NODES]));
            let silent = BTreeSet::from_iter(self.rng.choose_multiple(0..NODES, silent));
            self.note(format_args!(
                "AWAY {away:?}; {forgetful:?} old: {is_old}; silent: {silent:?}"
            ));
            for seat in 0..size {
                self.members[seat].is_cut_off = away.contains(&seat);
                if self.rng.chance(0.5) {
                    self.crash(seat);
                }
            }
            if is_old {
                copies.iter().for_each(|(seat, disk)| self.put_in(*seat, disk.clone()));
                has_forgotten = true;
            } else if self.rng.chance(0.2) {
                copies = copy(self);
            }
            self.freeze(&silent);
            self.start_all_but(&BTreeSet::new());
            self.go_on_without(&away, !has_forgotten && silent.len() <= 1)?;
        }
        self.note(format_args!("ALL ARE BACK"));
        let silent = self.rng.pick(&[0, NODES]);
        self.freeze(&(0..silent).collect());
        self.members.iter_mut().for_each(|member| member.is_cut_off = false);
        self.run_for(OUTAGE)?;
        self.freeze(&BTreeSet::new());
        self.require_service("once all members were back")?;
        self.leaders = None;
        Ok(())
    }

    /// Two disks are empty, as when a shard grows, and each has a twin that is sound.
    pub(super) fn empty_two_disks(&mut self) -> Verdict {
        [0, 2].into_iter().for_each(|seat| self.put_in(seat, Disk::default()));
        self.start_all_but(&BTreeSet::new());
        self.require_service("with two empty disks")
    }

    /// Two of three leap while a confirmed write is only in a tail, and on the third. The witnesses fall
    /// silent before it is replayed. The two that have run throughout must not then elect a warm leader.
    pub(super) fn leap_past_a_tail(&mut self) -> Verdict {
        let forgetful = self.leader().map_or(0, |it| it.0);
        let (lagging, third) = ((forgetful + 1) % 3, (forgetful + 2) % 3);
        self.note(format_args!("TAIL; m{} lags, and m{} forgets", lagging + 1, forgetful + 1));
        self.members[lagging].is_cut_off = true;
        let (copy, confirmed) = (self.disk(forgetful), self.confirmed.len());
        self.run_until(OUTAGE, |it| it.confirmed.len() > confirmed)?;
        self.put_in(forgetful, copy);
        (self.members[lagging].is_cut_off, self.members[third].is_cut_off) = (false, true);
        self.start_all_but(&BTreeSet::new());
        self.run_until(OUTAGE, |it| it.leader().is_some_and(|(seat, _)| seat != third))?;
        self.freeze(&(0..NODES).collect());
        self.members[forgetful].is_cut_off = true;
        self.run_for(3 * ELECTION_TIMEOUT)?;
        self.members[third].is_cut_off = false;
        self.run_for(OUTAGE)?;
        self.members[forgetful].is_cut_off = false;
        self.freeze(&BTreeSet::new());
        self.require_service("after a leap past a tail")
    }

    /// No witness hears the leader, and nor does one follower of two. The other then forgets, and those two leap.
    /// A write that needs no proof must not have been answered meanwhile.
    pub(super) fn leap_past_writes_without_notes(&mut self) -> Verdict {
        let leader = self.leader().map_or(0, |it| it.0);
        let (lagging, forgetful) = ((leader + 1) % 3, (leader + 2) % 3);
        self.note(format_args!("NO NOTES; m{} lags, and m{} forgets", lagging + 1, forgetful + 1));
        self.leaders = Some(Default::default());
        self.members[leader].frozen = (0..NODES).collect();
        self.members[lagging].is_cut_off = true;
        let copy = self.disk(forgetful);
        self.run_for(ELECTION_TIMEOUT)?;
        self.crash(leader);
        self.put_in(forgetful, copy);
        (self.members[lagging].is_cut_off, self.members[leader].is_cut_off) = (false, true);
        self.start_all_but(&BTreeSet::new());
        self.run_for(OUTAGE)?;
        self.members[leader].is_cut_off = false;
        self.freeze(&BTreeSet::new());
        self.require_service("after a leap past writes without notes")?;
        self.leaders = None;
        Ok(())
    }

    /// Runs until a leader has just been elected, or has served. Its last writes may get no notes.
    fn go_on_without(&mut self, away: &[usize], must_serve: bool) -> Verdict {
        let leads = |it: &Self| it.leader().is_some_and(|(seat, _)| !away.contains(&seat));
        if self.rng.chance(0.3) {
            self.run_until(OUTAGE, leads)?;
            return self.wait(&[0, 5, 50]);
        }
        self.run_for(ELECTION_TIMEOUT)?;
        let confirmed = self.confirmed.len();
        if self.run_until(OUTAGE, |it| it.confirmed.len() > confirmed)? {
            self.events.insert("a bare majority served");
        } else if must_serve {
            return Err((Check::Recovery, format!("a sound majority waits: {:?}", self.leader())));
        }
        if self.rng.chance(0.5) {
            self.freeze(&(0..NODES).collect());
        }
        self.wait(&[0, 500])
    }

    fn freeze(&mut self, nodes: &BTreeSet<usize>) {
        self.members.iter_mut().for_each(|member| member.frozen = nodes.clone());
        self.release();
    }
}
