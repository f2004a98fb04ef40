//! Disasters of the catalog, one after another, under the load of [`Facts`]. After each, the operator
//! does what the runbooks say, and every confirmed write must be there unless a recovery gave it up.
//!
//! - `old_disks` puts members and storage nodes on earlier copies of their disks, or on empty ones.
//! - `recovery` runs `keelhaul recover`, with an island of nodes cut off or without.
//! - `advice` mends what those may rightly leave.
//! - `traps` sets up what the drawn disasters reach too seldom.
//! - `rootless` only stops the root for a long time, which must not stop the other shards.

mod advice;
mod old_disks;
mod recovery;
mod rootless;
mod traps;

use std::cell::{Cell, RefCell};
use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use keelhaul_keeper::status::Report;
use keelhaul_node::Role;
use tokio::time::{Instant, sleep};

pub(super) use self::traps::spring_trap;
use super::ledger;
use super::load::{self, Facts};
use super::machine::Machine;
use super::operator::{Operator, PATIENCE, POLL};
use super::verdict::{Check, count, require};
use super::world::World;
use crate::kernel;

/// The counts that any long run must have.
pub(super) const EVENTS: [&str; 12] = [
    rootless::OUTLASTED,
    "rollback: every member lost its disk",
    "rollback: a shard stopped",
    "rollback: a shard on old disks had every write",
    "rollback: the latest disks were put back",
    "rollback: storage nodes were on old disks",
    "rollback: a shard was overridden",
    "rollback: a recovery lost writes",
    "rollback: a recovery lost nothing",
    "rollback: a salvage stayed in its stores",
    "rollback: a recovery left an island",
    "rollback: a recovery replaced the token key",
];

type Machines = Vec<Rc<Machine>>;

pub(super) struct Rollbacks<'a> {
    world: &'a World,
    operator: &'a Operator<'a>,
    facts: Facts,
    /// More has been destroyed than a cluster can bear, so the history ends with this disaster.
    is_beyond_repair: Cell<bool>,
    causes: RefCell<advice::Causes>,
}

/// Says whether the cluster is whole afterwards. It must be healthy before.
pub(super) async fn play(world: &World, operator: &Operator<'_>) -> bool {
    let rollbacks = Rollbacks::new(world, operator).await;
    tokio::select! {
        () = rollbacks.facts.run() => unreachable!("it never ends"),
        () = rollbacks.play() => !rollbacks.is_beyond_repair.get(),
    }
}

/// Takes a backup of a healthy cluster that nobody writes to, and restores it. Only what is done `meanwhile`
/// may be lost.
pub(super) async fn restore_backup(
    world: &World,
    operator: &Operator<'_>,
    meanwhile: impl Future<Output = ()>,
) {
    let (rollbacks, mut backup) = (Rollbacks::new(world, operator).await, Vec::new());
    let taken = ledger::connect(world).await.back_up(&mut backup).await;
    require!(taken.is_ok(), Check::Recovery, "a healthy cluster has no backup: {taken:?}");
    meanwhile.await;
    rollbacks.recover_from(Some(backup), None, &[]).await;
    count("rollback: a backup was restored");
    operator.await_settled().await;
}

impl<'a> Rollbacks<'a> {
    async fn new(world: &'a World, operator: &'a Operator<'a>) -> Self {
        let facts = Facts::begin(world, &operator.client()).await;
        let (is_beyond_repair, causes) = Default::default();
        Self { world, operator, facts, is_beyond_repair, causes }
    }

    async fn play(&self) {
        if self.world.shards().len() > 1 && kernel::chance(0.3) {
            self.outlast_the_root().await;
        }
        for _ in 0..self.world.plan.rollbacks {
            self.causes.take();
            self.facts.is_paused.set(false);
            sleep(POLL).await;
            match kernel::chance(0.2) {
                true => self.recover_beside_an_island().await,
                false if kernel::chance(0.3) => self.lose_the_catalog().await,
                false => self.go_back().await,
            }
            self.facts.is_paused.set(true);
            let (client, is_whole) = (self.operator.client(), !self.is_beyond_repair.get());
            self.facts.check_all(&client, is_whole).await;
            if !is_whole {
                return count("rollback: it was beyond repair");
            }
            self.operator.await_settled().await;
        }
        let lost = load::first_unreadable(&self.operator.client()).await;
        require!(lost.is_none(), Check::NoLoss, "after the rollbacks, {lost:?}");
    }

    /// From now on chunks may be lost, and the cluster need not become healthy again.
    fn give_up_on_chunks(&self) {
        self.is_beyond_repair.set(true);
        self.operator.expects_losses.set(true);
    }

    /// Waits until the cluster serves, or a shard has stopped, and says whether it serves. Either must
    /// last a while, since a gateway may yet show a mark, or repeat what a shard said before it restarted.
    async fn await_service(&self) -> bool {
        let (deadline, mut verdicts) = (Instant::now() + PATIENCE, Vec::new());
        loop {
            let status = self.operator.status().await;
            let has_stopped = status.problems.iter().any(|it| it.contains("has gone back in time"));
            verdicts.push((has_stopped || self.serves(&status)).then_some(!has_stopped));
            if let [.., first, second, Some(serves)] = verdicts[..]
                && [first, second] == [Some(serves); 2]
            {
                return serves;
            }
            require!(Instant::now() < deadline, Check::Recovery, "after a rollback: {status:?}");
            self.follow_advice(&status).await;
            // A root that has gone back may have lost the last change of nodes.
            if status.roster_revision < self.world.roster.borrow().revision {
                self.operator.try_apply().await.ok();
            }
            sleep(POLL).await;
        }
    }

    fn serves(&self, status: &Report) -> bool {
        let serves = !status.shards.is_empty() && status.shards.iter().all(|shard| shard.serves);
        let is_current = status.roster_revision == self.world.roster.borrow().revision;
        is_current && if self.is_beyond_repair.get() { serves } else { status.healthy }
    }

    /// The storage nodes, by failure domain, in a random order.
    fn domains(&self) -> Vec<Machines> {
        let (roster, mut domains) = (self.world.roster.borrow(), Vec::<(&str, Machines)>::new());
        for node in self.world.with_role(Some(Role::Storage)) {
            let domain = roster.storage.get(node.name).map_or(node.name, |it| &it.domain);
            match domains.iter_mut().find(|it| it.0 == domain) {
                Some((_, nodes)) => nodes.push(node),
                None => domains.push((domain, vec![node])),
            }
        }
        shuffled(domains.into_iter().map(|it| it.1).collect())
    }
}

fn shuffled<T>(mut items: Vec<T>) -> Vec<T> {
    items.sort_by_cached_key(|_| kernel::fraction().to_bits());
    items
}

fn some_of(machines: &[Rc<Machine>], chance: f64) -> Machines {
    machines.iter().filter(|_| kernel::chance(chance)).cloned().collect()
}

fn has(machines: &[Rc<Machine>], machine: &Rc<Machine>) -> bool {
    machines.iter().any(|it| Rc::ptr_eq(it, machine))
}

fn names(machines: &[Rc<Machine>]) -> Vec<&'static str> {
    machines.iter().map(|machine| machine.name).collect()
}

fn paths_between(one: &[Rc<Machine>], other: &[Rc<Machine>]) -> Vec<(IpAddr, IpAddr)> {
    let pairs = one.iter().flat_map(|a| other.iter().map(|b| (a.ip, b.ip)));
    pairs.flat_map(|(a, b)| [(a, b), (b, a)]).collect()
}

fn up_to(millis: &[u64]) -> Duration {
    Duration::from_millis(kernel::pick(millis)).mul_f64(kernel::fraction())
}
