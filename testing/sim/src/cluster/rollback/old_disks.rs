//! One rollback: copies are taken, writes are confirmed, and machines crash and start on the copies.
//!
//! Before the crash some storage nodes are silent to the members, and after it others are. That is what
//! it takes to hide the notes of a write, if they are too few.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use keelhaul_node::Role;
use tokio::time::{sleep, timeout};

use super::{Machines, Rollbacks, has, names, paths_between, shuffled, some_of, up_to};
use crate::cluster::disk::Disk;
use crate::cluster::faults::hold_down_during;
use crate::cluster::load::Excuse;
use crate::cluster::machine::Machine;
use crate::cluster::network::network;
use crate::cluster::operator::{Change, POLL};
use crate::cluster::verdict::{Check, count, require};
use crate::kernel;

/// It outlasts every wait of a leader's that has a limit.
const SILENCE: Duration = Duration::from_secs(6);

/// What becomes of the members of a shard that is struck.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Blow {
    AllOld,
    /// Any set of them is on old disks, and some of the others are down for a while.
    SomeOld,
    /// A bare minority keeps its disks, old or not, and the operator overrides.
    MostEmpty,
}

type Disks = Vec<(Rc<Machine>, Disk)>;

/// The shards that a rollback strikes.
struct Target {
    blow: Blow,
    members: Machines,
    /// The members of one of those shards. Those behind are down while the copies are outdated.
    ahead: Machines,
    behind: Machines,
    /// What the operator has just asked for.
    change: Option<Change>,
    /// That change moves keys to one of those shards.
    has_got_keys: bool,
}

/// What a recovery may lose.
#[derive(Clone, Copy)]
pub(super) struct Exposure {
    /// Every member has the writes from before this.
    pub(super) since: Duration,
    /// A shard that was struck may have been given keys, whose source no longer has them.
    pub(super) has_lost_keys: bool,
    /// The storage nodes still have a note of every confirmed write, so the plan must name any loss.
    pub(super) has_evidence: bool,
}

pub(super) fn copy(machines: &[Rc<Machine>]) -> Disks {
    let disk = |it: &Machine| it.disk.borrow().as_ref().expect("it has a disk").after_power_cut();
    machines.iter().map(|machine| (machine.clone(), disk(machine))).collect()
}

pub(super) fn put_in(disks: impl IntoIterator<Item = (Rc<Machine>, Disk)>) {
    for (machine, disk) in disks {
        machine.kill();
        machine.disk.replace(Some(disk));
    }
}

impl Rollbacks<'_> {
    pub(super) async fn go_back(&self) {
        let settled_at = kernel::now() - POLL;
        let target = self.choose_target().await;
        let Target { blow, members, behind, change, .. } = &target;
        let (silent, heard) = self.draw_silence(*change);
        tracing::info!("ROLLBACK {blow:?} of {:?}", names(members));
        tracing::info!("SILENT {:?}, and behind are {:?}", names(&silent), names(behind));
        let cut = paths_between(members, &silent);
        network().cut(&cut);
        let storage = self.world.with_role(Some(Role::Storage));
        let newcomer = storage.last().filter(|_| *change == Some(Change::AddStorage));
        self.causes.borrow_mut().newcomer =
            newcomer.filter(|it| has(&silent, it)).map(|it| it.name);
        let is_new = *change == Some(Change::AddShard) && target.has_got_keys;
        self.causes.borrow_mut().new_shard =
            is_new.then(|| (self.world.shards().len() as u32 - 1, names(&silent)));
        let outdate = async {
            sleep(up_to(&[0, 0, 300, 3000])).await;
            let (copies, copied_at) = (copy(&[&members[..], &storage].concat()), kernel::now());
            (copies, copied_at, self.outdate_copies(*change).await)
        };
        let (copies, copied_at, is_far_behind) =
            hold_down_during(behind, Machine::kill, outdate).await;

        // Nothing runs between the last confirmation and this.
        let (latest, lost_time) = (copy(members), copied_at..kernel::now());
        let (absent, has_evidence) = self.crash(&target, copies);
        network().mend(&cut);
        let since = if *blow == Blow::MostEmpty { settled_at } else { copied_at };
        let exposure = Exposure { since, has_lost_keys: target.has_got_keys, has_evidence };
        if !has_evidence {
            count("rollback: storage nodes were on old disks");
            self.facts.excuse(since, Excuse::NoEvidence);
            self.give_up_on_chunks();
        }

        let is_overridden = *blow == Blow::MostEmpty && kernel::chance(0.7);
        let cut = paths_between(members, &self.draw_later_silence(heard));
        network().cut(&cut);
        let endure = async {
            sleep(POLL).await;
            if is_overridden {
                override_at(&target.ahead[0]);
            }
            sleep(if cut.is_empty() { POLL } else { SILENCE }).await;
        };
        hold_down_during(&absent, Machine::kill, endure).await;
        network().mend(&cut);

        // Such a shard never opens, so it leaves no trace on any other node.
        let must_stop = *blow == Blow::AllOld && is_far_behind && has_evidence && change.is_none();
        let has_no_leader = *blow == Blow::MostEmpty && !is_overridden;
        if has_no_leader || !self.serves_without_recovery(latest, lost_time, must_stop).await {
            self.recover(Some(exposure), &[]).await;
        }
    }

    /// Every member loses its disk, and the archive must have every confirmed write.
    pub(super) async fn lose_the_catalog(&self) {
        let (members, domains) = (self.world.with_role(Some(Role::Catalog)), self.domains());
        let storage = domains.concat();
        let wipe = |machines: &[Rc<Machine>]| {
            tracing::info!("EMPTY {:?}", names(machines));
            put_in(copy(machines).into_iter().map(|(machine, disk)| (machine, disk.emptied())));
        };
        // Each loss of a domain calls for a snapshot, which its keeper may not live to finish.
        let losses = if domains.len() > 2 { kernel::pick(&[0, 0, 1, 2, 3]) } else { 0 };
        let copies = Vec::from_iter(domains[..losses].iter().map(|it| copy(it)));
        let go_back = losses > 0 && kernel::chance(0.5);
        if go_back {
            self.facts.write_everywhere().await;
            self.operator.await_settled().await;
        }
        for (domain, old) in domains.iter().zip(copies) {
            if go_back {
                self.causes.borrow_mut().gone_back.extend(names(domain));
                put_in(old);
            } else {
                self.causes.borrow_mut().emptied.extend(names(domain));
                wipe(domain);
            }
            sleep(up_to(&[3000])).await;
            some_of(&self.world.with_role(Some(Role::Keeper)), 0.5).iter().for_each(|it| it.kill());
            require!(self.await_service().await, Check::Recovery, "a new disk has stopped a shard");
            self.operator.await_settled().await;
        }
        if kernel::chance(0.4) {
            // What commits meanwhile is confirmed by the next leaders.
            let cut = paths_between(&members, &storage);
            network().cut(&cut);
            sleep(up_to(&[300, 2000])).await;
            members.iter().for_each(|member| member.kill());
            network().mend(&cut);
            self.facts.write_everywhere().await;
        }
        let change = self.begin_change().await;
        self.outdate_copies(change).await;
        tracing::info!("THE CATALOG IS LOST");
        count("rollback: every member lost its disk");
        wipe(&self.world.with_role(Some(Role::Catalog)));
        self.recover(None, &[]).await;
    }

    async fn choose_target(&self) -> Target {
        let before = self.world.shards();
        let change = self.begin_change().await;
        let shards = if change == Some(Change::AddShard) { self.world.shards() } else { before };
        let (last, numbers) = (shards.len() - 1, Vec::from_iter(0..shards.len()));
        let first = kernel::pick(&numbers);
        let struck =
            Vec::from_iter(numbers.into_iter().filter(|it| *it == first || kernel::chance(0.2)));
        let blow = match self.world.plan.size.members {
            1 => Blow::AllOld,
            _ => kernel::pick(&[
                Blow::AllOld,
                Blow::AllOld,
                Blow::AllOld,
                Blow::SomeOld,
                Blow::MostEmpty,
            ]),
        };
        let mut ahead = shuffled(shards[first].clone());
        let majority = ahead.len() / 2 + 1;
        let behind = if blow == Blow::AllOld { Vec::new() } else { ahead.split_off(majority) };
        let has_got_keys = match change {
            Some(Change::AddShard) => struck.contains(&last),
            Some(Change::RemoveShard) => struck != [last],
            _ => false,
        };
        let members = struck.iter().flat_map(|shard| shards[*shard].clone()).collect();
        Target { blow, members, ahead, behind, change, has_got_keys }
    }

    /// Gives the members that are to stay down for a while, and whether no storage node is on an old disk.
    fn crash(
        &self,
        Target { blow, members, ahead, behind, .. }: &Target,
        copies: Disks,
    ) -> (Machines, bool) {
        let without = |mut machines: Machines, others: &[Rc<Machine>]| {
            machines.retain(|it| !has(others, it));
            machines
        };
        let (old_storage, wiped_storage) = self.draw_storage_faults();
        self.causes.borrow_mut().emptied = names(&wiped_storage);
        self.causes.borrow_mut().gone_back = names(&old_storage);
        let (old, wiped, absent) = match blow {
            Blow::AllOld => (members.clone(), Vec::new(), Vec::new()),
            Blow::MostEmpty => (some_of(members, 0.3), ahead.clone(), Vec::new()),
            Blow::SomeOld => {
                let old = without(some_of(members, 0.7), behind);
                let absent = without(some_of(ahead, 0.7), &old);
                (old, Vec::new(), absent)
            }
        };
        let (old, wiped) = ([&old[..], &old_storage].concat(), [wiped, wiped_storage].concat());
        tracing::info!(
            "CRASH old: {:?}; empty: {:?}; down: {:?}",
            names(&old),
            names(&wiped),
            names(&absent)
        );
        members.iter().for_each(|member| member.kill());
        put_in(copies.into_iter().filter(|(machine, _)| has(&old, machine)));
        put_in(copy(&wiped).into_iter().map(|(machine, disk)| (machine, disk.emptied())));
        if kernel::chance(if old_storage.is_empty() { 0.8 } else { 0.3 }) {
            let stateless =
                [Role::Gateway, Role::Keeper].map(|role| self.world.with_role(Some(role)));
            stateless.iter().flatten().for_each(|machine| machine.kill());
        }
        (absent, old_storage.is_empty())
    }

    /// If a shard has stopped, the operator may put the `latest` disks back, which have `lost_time`.
    async fn serves_without_recovery(
        &self,
        latest: Disks,
        lost_time: Range<Duration>,
        must_stop: bool,
    ) -> bool {
        if self.await_service().await {
            require!(!must_stop, Check::Rollback, "a shard that lacks many writes has not stopped");
            count("rollback: a shard on old disks had every write");
            return true;
        }
        count("rollback: a shard stopped");
        if kernel::chance(0.5) {
            tracing::info!("THE LATEST DISKS ARE BACK");
            put_in(latest);
            if self.await_service().await {
                count("rollback: the latest disks were put back");
                return true;
            }
            require!(!must_stop, Check::Recovery, "a shard has stopped on its latest disks");
            self.causes.borrow_mut().forked = Some(lost_time);
        }
        false
    }

    /// Some rollbacks meet the move of a key range, or a change of the nodes that keep the notes.
    async fn begin_change(&self) -> Option<Change> {
        use Change::{AddShard, AddStorage, RemoveShard, RemoveStorage};
        let change = kernel::pick(&[AddShard, AddShard, RemoveShard, AddStorage, RemoveStorage]);
        (kernel::chance(0.35) && self.operator.make(change).await).then_some(change)
    }

    /// The storage nodes that the members do not reach before the crash, and the others.
    fn draw_silence(&self, change: Option<Change>) -> (Machines, Machines) {
        let mut domains = self.domains();
        let all = domains.len();
        let count = kernel::pick(&[0, 0, 0, 1, all.saturating_sub(2), all - 1, all]);
        let heard =
            domains.split_off(if change.is_some() && kernel::chance(0.5) { 0 } else { count });
        (domains.concat(), heard.concat())
    }

    /// Those that they do not reach after it.
    fn draw_later_silence(&self, heard: Machines) -> Machines {
        let mut domains = self.domains();
        domains.truncate(kernel::pick(&[0, 0, 1, 2]));
        let silent = if kernel::chance(0.4) { heard } else { domains.concat() };
        tracing::info!("SILENT {:?}", names(&silent));
        silent
    }

    /// Lets none, one, a few or many writes be confirmed. Says whether every shard has had many.
    async fn outdate_copies(&self, change: Option<Change>) -> bool {
        if change.is_some() {
            sleep(up_to(&[500, 5000])).await;
        }
        if kernel::chance(0.25) {
            return self.facts.write_everywhere().await;
        }
        let confirmations = async {
            for _ in 0..kernel::pick(&[0, 1, 1, 1, 2, 3, 8]) {
                self.facts.next_confirmation().await;
            }
        };
        // Long enough for the bytes of a deleted object to be collected.
        timeout(self.world.plan.settings.grace + 4 * POLL, confirmations).await.ok();
        false
    }

    /// The storage nodes that get old disks too, and those that get empty ones.
    fn draw_storage_faults(&self) -> (Machines, Machines) {
        let (all, domains) = (self.world.with_role(Some(Role::Storage)), self.domains());
        match kernel::pick(&[0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 2]) {
            1 if domains.len() > 1 => (Vec::new(), domains[0].clone()),
            2 => (some_of(&all, kernel::pick(&[0.5, 1.0])), Vec::new()),
            _ => (Vec::new(), Vec::new()),
        }
    }
}

fn override_at(member: &Machine) {
    if let Some(Disk::Catalog(disk)) = &*member.disk.borrow() {
        tracing::info!("OVERRIDE at {}", member.name);
        count("rollback: a shard was overridden");
        disk.leave_override();
    }
}
