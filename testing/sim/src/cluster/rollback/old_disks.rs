//! One rollback: copies are taken, writes are confirmed, and machines crash and start on the copies.
//!
//! Before the crash some storage nodes are silent to the members, and after it others are. That is what
//! it takes to hide the notes of a write, if they are too few.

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

fn copy(machines: &[Rc<Machine>]) -> Disks {
    let disk = |it: &Machine| it.disk.borrow().as_ref().expect("it has a disk").after_power_cut();
    machines.iter().map(|machine| (machine.clone(), disk(machine))).collect()
}

fn put_in(disks: impl IntoIterator<Item = (Rc<Machine>, Disk)>) {
    for (machine, disk) in disks {
        machine.kill();
        machine.disk.replace(Some(disk));
    }
}

impl Rollbacks<'_> {
    pub(super) async fn go_back(&self) {
        let (world, settled_at) = (self.world, kernel::now() - POLL);
        let mut shards = world.shards();
        let change = self.begin_change().await;
        shards = if world.shards().len() > shards.len() { world.shards() } else { shards };
        let first = kernel::pick(&Vec::from_iter(0..shards.len()));
        let struck =
            Vec::from_iter((0..shards.len()).filter(|it| *it == first || kernel::chance(0.2)));
        let members = Vec::from_iter(struck.iter().flat_map(|shard| shards[*shard].clone()));
        let blow = match world.plan.size.members {
            1 => Blow::AllOld,
            _ => kernel::pick(&[
                Blow::AllOld,
                Blow::AllOld,
                Blow::AllOld,
                Blow::SomeOld,
                Blow::MostEmpty,
            ]),
        };

        let (silent, heard) = self.draw_silence(change);
        let behind = match blow {
            Blow::AllOld => Vec::new(),
            _ => shuffled(shards[first].clone()).split_off(shards[first].len() / 2 + 1),
        };
        tracing::info!(
            "ROLLBACK {blow:?} of {struck:?}; silent: {:?}; behind: {:?}",
            names(&silent),
            names(&behind)
        );
        let cut = paths_between(&members, &silent);
        network().cut(&cut);
        let storage = world.with_role(Some(Role::Storage));
        let outdate = async {
            sleep(up_to(&[0, 0, 300, 3000])).await;
            let (copies, copied_at) = (copy(&[&members[..], &storage].concat()), kernel::now());
            (copies, copied_at, self.outdate_copies(change).await)
        };
        let (copies, copied_at, is_far_behind) =
            hold_down_during(&behind, Machine::kill, outdate).await;

        // Nothing runs between the last confirmation and this.
        let latest = copy(&members);
        let old = match blow {
            Blow::AllOld => members.clone(),
            Blow::SomeOld => {
                Vec::from_iter(some_of(&members, 0.7).into_iter().filter(|it| !has(&behind, it)))
            }
            Blow::MostEmpty => some_of(&members, 0.3),
        };
        let (old_storage, wiped_storage) = self.draw_storage_faults();
        tracing::info!(
            "CRASH old: {:?}; empty: {:?}",
            names(&[&old[..], &old_storage].concat()),
            names(&wiped_storage)
        );
        members.iter().for_each(|member| member.kill());
        put_in(copies.into_iter().filter(|(it, _)| has(&old, it) || has(&old_storage, it)));
        let mut wiped = wiped_storage.clone();
        if blow == Blow::MostEmpty {
            wiped.extend(shards[first].iter().filter(|it| !has(&behind, it)).cloned());
        }
        put_in(copy(&wiped).into_iter().map(|(machine, disk)| (machine, disk.emptied())));
        if kernel::chance(0.8) {
            let stateless = [Role::Gateway, Role::Keeper].map(|role| world.with_role(Some(role)));
            stateless.iter().flatten().for_each(|machine| machine.kill());
        }
        network().mend(&cut);

        let exposure = Exposure {
            since: if blow == Blow::MostEmpty { settled_at } else { copied_at },
            has_lost_keys: match change {
                Some(Change::AddShard) => struck.contains(&(shards.len() - 1)),
                Some(Change::RemoveShard) => first != shards.len() - 1 || struck.len() > 1,
                _ => false,
            },
            has_evidence: old_storage.is_empty(),
        };
        if !exposure.has_evidence {
            count("rollback: storage nodes were on old disks");
            self.facts.excuse(exposure.since, Excuse::NoEvidence);
            self.give_up_on_chunks();
        }
        let is_overridden = blow == Blow::MostEmpty && kernel::chance(0.7);
        let absent = match blow {
            Blow::SomeOld => some_of(
                &Vec::from_iter(
                    members.iter().filter(|it| !has(&old, it) && !has(&behind, it)).cloned(),
                ),
                0.7,
            ),
            _ => Vec::new(),
        };
        let cut = paths_between(&members, &self.draw_later_silence(heard));
        network().cut(&cut);
        let endure = async {
            sleep(POLL).await;
            if is_overridden {
                self.override_shard(&shards[first], &behind);
            }
            sleep(if cut.is_empty() { POLL } else { SILENCE }).await;
        };
        hold_down_during(&absent, Machine::kill, endure).await;
        network().mend(&cut);

        if blow == Blow::MostEmpty && !is_overridden {
            return self.recover(Some(exposure), &[]).await;
        }
        // Such a shard never opens, so it leaves no trace on any other node.
        let must_stop =
            blow == Blow::AllOld && is_far_behind && exposure.has_evidence && change.is_none();
        if self.await_service().await {
            require!(!must_stop, Check::Rollback, "a shard that lacks many writes has not stopped");
            return count("rollback: a shard on old disks had every write");
        }
        count("rollback: a shard stopped");
        if kernel::chance(0.5) {
            tracing::info!("THE LATEST DISKS ARE BACK");
            put_in(latest);
            if self.await_service().await {
                return count("rollback: the latest disks were put back");
            }
            require!(!must_stop, Check::Recovery, "a shard has stopped on its latest disks");
        }
        self.recover(Some(exposure), &[]).await;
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

    fn override_shard(&self, members: &[Rc<Machine>], survivors: &[Rc<Machine>]) {
        let empty = members.iter().find(|it| !has(survivors, it)).expect("most are empty");
        if let Some(Disk::Catalog(disk)) = &*empty.disk.borrow() {
            tracing::info!("OVERRIDE of {}", empty.name);
            count("rollback: a shard was overridden");
            disk.leave_override();
        }
    }
}
