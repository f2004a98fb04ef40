//! A storage node is away for longer than `dead_after`, and returns with its own disk, an old one or an
//! empty one.

use std::rc::Rc;
use std::time::Duration;

use keelhaul_keeper::status::Report;
use keelhaul_model::cluster::Maintenance;
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_node::Role;
use tokio::time::{Instant, sleep};

use super::faults::{self, Kind};
use super::load;
use super::machine::Machine;
use super::operator::{Operator, POLL};
use super::verdict::{Check, count, require};
use super::world::World;
use crate::kernel;

const MAINTENANCE: Duration = Duration::from_secs(10);

/// Whether every group has somewhere to go, and goes soon.
pub(super) fn suits(world: &World) -> bool {
    let storage = &world.roster.borrow().storage;
    world.plan.faults.rounds > 0
        && world.plan.settings.dead_after < MAINTENANCE / 2
        && ![1, 3, 6, 9].contains(&storage.len())
        && storage.iter().all(|(name, node)| *name == node.domain)
}

pub(super) async fn play(world: &World, operator: &Operator<'_>) {
    operator.await_settled().await;
    let mut others = world.with_role(Some(Role::Storage));
    let absent = [kernel::pick(&others)];
    others.retain(|other| !Rc::ptr_eq(other, &absent[0]));
    let (name, before) = (absent[0].name, operator.status().await);
    let fault = kernel::pick(&[None, None, Some(Kind::LostDisk), Some(Kind::OldDisk)]);
    tracing::info!("ABSENCE of {name}, and then {fault:?}");
    let announced = kernel::chance(0.4).then(Instant::now);
    if announced.is_some() {
        let (nodes, for_ms) = (vec![name.to_owned()], MAINTENANCE.as_millis() as u64);
        let change = Change::Maintain(Maintenance { nodes, for_ms, until_ms: 0 });
        let answer = operator.client().admin_policy(Some(change)).await;
        require!(answer.is_ok(), Check::Recovery, "maintenance is refused: {answer:?}");
    }
    let meanwhile = async {
        match announced {
            Some(at) => check_repair_waits(operator, at + MAINTENANCE).await,
            None => {
                sleep(world.plan.settings.dead_after + (4 * POLL).mul_f64(kernel::fraction())).await
            }
        }
        // Newcomers get these, and the absent node does not.
        load::put_large_objects(&operator.client()).await;
        fault.inspect(|&kind| faults::destroy(kind, &absent));
    };
    faults::hold_down_during(&absent, Machine::cut_power, meanwhile).await;
    tokio::select! {
        () = operator.await_healthy() => {}
        () = check_it_keeps_its_chunks(operator, name, &before), if fault.is_none() => {}
    }

    // Health promises that any two may now fail.
    others.rotate_left(kernel::pick(&[0, 1, 2]));
    let read = async {
        let lost = load::first_unreadable(&operator.client()).await;
        require!(lost.is_none(), Check::Health, "healthy with {name} back, yet {lost:?}");
    };
    let keepers = world.with_role(Some(Role::Keeper));
    faults::hold_down_during(&[&others[..2], &keepers].concat(), Machine::kill, read).await;
    tokio::select! {
        () = operator.await_settled() => {}
        () = check_it_keeps_its_chunks(operator, name, &before), if fault.is_none() => {}
    }
    count(format!("absence: back with {fault:?}"));
}

async fn check_repair_waits(operator: &Operator<'_>, until: Instant) {
    while let status = operator.status().await
        && Instant::now() < until
    {
        require!(status.moving_groups == 0, Check::Recovery, "moves in maintenance: {status:?}");
        sleep(POLL).await;
    }
    let is_whole = |it: &Report| it.groups > 0 && it.under_replicated_chunks == 0;
    operator.await_status(Check::Recovery, is_whole).await;
    count("absence: maintenance ran out");
}

/// It never returns. Garbage may go meanwhile, and a few groups may move to even the nodes out.
async fn check_it_keeps_its_chunks(operator: &Operator<'_>, name: &str, before: &Report) {
    let chunks = |report: &Report| {
        Some(report.nodes.iter().find(|node| node.name == name)?.disk.as_ref()?.chunks)
    };
    loop {
        let now = operator.status().await;
        if let Some((had, has)) = chunks(before).zip(chunks(&now)) {
            let collected = before.chunks.saturating_sub(now.chunks);
            let is_kept = had < 20 || 2 * (has + collected) >= had;
            require!(is_kept, Check::Recovery, "{name} came back with {had} chunks, and has {has}");
        }
        sleep(POLL / 2).await;
    }
}
