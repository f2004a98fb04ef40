//! An upgrade to the next level, by a careless operator, among the faults of a history.
//!
//! Machines go forward and back in any order, and the upgrade is finished at any moment, even while one is
//! going back. Whatever was written at the new level must reach no program of the old.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures::future::join;
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_model::level::{self, Knowledge, OWN};
use keelhaul_node::Role;
use tokio::time::{sleep, timeout};

use super::machine::Machine;
use super::operator::{Operator, POLL};
use super::verdict::{Check, count, require};
use super::world::World;
use crate::kernel::{self, Pid};

const NEXT: u32 = OWN + 1;

const WENT_BACK: &str = "upgrade: a machine went back";
const REFUSED: &str = "upgrade: refused";
const FINISHED: &str = "upgrade: finished";
const SHUT_OUT: &str = "upgrade: an older program ran after the order";
pub(super) const EVENTS: [&str; 4] = [WENT_BACK, REFUSED, FINISHED, SHUT_OUT];

static KNOWLEDGE: Mutex<BTreeMap<Pid, &'static Knowledge>> = Mutex::new(BTreeMap::new());

fn knowledge() -> MutexGuard<'static, BTreeMap<Pid, &'static Knowledge>> {
    KNOWLEDGE.try_lock().expect("no thread blocks while it has them")
}

/// Makes the calling process one of this release, or of the next.
pub(super) fn begin_process(is_next: bool) {
    level::rehearsal::keep_apart(|| knowledge().get(&Pid::current()).copied());
    let own = Box::leak(Box::new(Knowledge::new(if is_next { NEXT } else { OWN })));
    knowledge().insert(Pid::current(), own);
}

/// Whether any process, even one that has ended, has heard that there is no going back.
pub(super) fn is_ordered() -> bool {
    knowledge().values().any(|it| it.known().floor == NEXT)
}

/// Does some of an upgrade within `time`, if the history has one.
pub(super) async fn play(world: &World, operator: &Operator<'_>, time: Duration) {
    if !world.plan.upgrades {
        return;
    }
    let steps = async {
        loop {
            let mut machines = servers(world);
            machines.sort_by_cached_key(|_| kernel::fraction().to_bits());
            let is_forward = kernel::chance(0.75);
            machines
                .retain(|it| it.is_next.get() != is_forward && (is_forward || kernel::chance(0.3)));
            for machine in &machines {
                install(machine, is_forward);
                sleep(time.mul_f64(kernel::fraction()) / 2 / machines.len() as u32).await;
            }
            sleep(2 * POLL.mul_f64(kernel::fraction())).await;
            let go_back = async {
                sleep(POLL.mul_f64(kernel::fraction().powi(4))).await;
                if kernel::chance(0.5) {
                    let machine = kernel::pick(&servers(world));
                    install(&machine, false);
                }
            };
            join(go_back, timeout(4 * POLL, finish(operator))).await.1.ok();
        }
    };
    let watch = async {
        loop {
            check_none_is_older(world);
            sleep(POLL / 50).await;
        }
    };
    world.is_upgrading.set(true);
    timeout(time, join(steps, watch)).await.ok();
    world.is_upgrading.set(false);
}

/// Does what the status advises once there is no going back.
pub(super) fn replace_older(world: &World) {
    if !world.is_upgrading.get() && is_ordered() {
        servers(world).iter().for_each(|machine| install(machine, true));
    }
}

/// Most histories go on at the new level. The rest stay as mixed as the faults have left them.
pub(super) async fn conclude(world: &World, operator: &Operator<'_>) {
    if !world.plan.upgrades || !is_ordered() && kernel::chance(0.3) {
        return;
    }
    servers(world).iter().for_each(|machine| install(machine, true));
    operator.await_settled().await;
    let finished = operator.client().admin_policy(Some(Change::FinishUpgrade(NEXT))).await;
    require!(finished.is_ok(), Check::Recovery, "the upgrade cannot be finished: {finished:?}");
    operator.await_status(Check::Recovery, |it| it.level == NEXT).await;
    count(FINISHED);
}

async fn finish(operator: &Operator<'_>) {
    let answer = operator.client().admin_policy(Some(Change::FinishUpgrade(NEXT))).await;
    tracing::info!("FINISH: {:?}", answer.as_ref().map(drop));
    if answer.is_err_and(|it| it.kind() == keelhaul_client::ErrorKind::Invalid) {
        count(REFUSED);
    }
}

fn servers(world: &World) -> Vec<Rc<Machine>> {
    world.machines().into_iter().filter(|it| it.role.is_some()).collect()
}

fn install(machine: &Machine, is_next: bool) {
    if machine.is_next.replace(is_next) != is_next {
        tracing::info!("INSTALL level {} on {}", OWN + u32::from(is_next), machine.name);
        if !is_next {
            count(if is_ordered() { SHUT_OUT } else { WENT_BACK });
        }
        machine.kill();
    }
}

/// Once any process writes at the new level, no older one may be at work.
fn check_none_is_older(world: &World) {
    let is_in_force = knowledge().values().any(|it| it.known().level == NEXT);
    // With more, a storage node that is cut off may have been rebuilt, and is then not waited for.
    let is_awaited =
        |it: &Machine| it.role != Some(Role::Storage) || world.roster.borrow().storage.len() <= 3;
    for machine in
        servers(world).iter().filter(|it| is_in_force && world.is_listed(it) && is_awaited(it))
    {
        let told = machine.process().and_then(|it| Some(knowledge().get(&it)?.known().level));
        let is_at_work = !machine.is_next.get() && told.is_some_and(|it| it > 0);
        require!(!is_at_work, Check::Level, "{} serves on the older program", machine.name);
    }
}
