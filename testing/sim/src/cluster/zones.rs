//! Clusters of a few large failure domains, whose pieces share them.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use keelhaul_client::PutOptions;
use keelhaul_keeper::Roster;
use keelhaul_keeper::status::{AdviceKind, Report, WarningKind};
use keelhaul_model::cluster::ShareDomains;
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_node::Role;
use tokio::time::sleep;

use super::faults::{self, Kind};
use super::machine::Machine;
use super::operator::Operator;
use super::verdict::{Check, count, require};
use super::world::World;
use super::{load, rollback};
use crate::kernel;

/// The fewest that let three, four or six zones code.
pub(super) const STORAGE_NODES: usize = 12;

/// The counts that any long run must have.
pub(super) const EVENTS: [&str; 5] = [OUTAGE, BORNE, AGREED, RESTORED, SWAPPED];
const OUTAGE: &str = "zones: one was down under load";
const BORNE: &str = "zones: all was read without one, and without a disk";
const AGREED: &str = "zones: an operator let pieces share them";
const RESTORED: &str = "zones: a backup from before that was restored";
const SWAPPED: &str = "zones: two nodes changed theirs";

/// The zones of `roster`, if it is to have so many, with their numbers of nodes. The smallest come first.
pub(super) fn by_size(roster: &Roster, zones: usize) -> Vec<(usize, String)> {
    let size =
        |zone: String| (roster.storage.values().filter(|it| it.domain == zone).count(), zone);
    let mut sizes = Vec::from_iter((0..zones).map(|number| size(format!("zone-{number}"))));
    sizes.sort();
    sizes
}

/// The storage nodes of any one zone, and the others.
fn split(world: &World) -> (Vec<Rc<Machine>>, Vec<Rc<Machine>>) {
    let storage = &world.roster.borrow().storage;
    let zone = &kernel::pick(&Vec::from_iter(storage.values())).domain;
    let nodes = world.with_role(Some(Role::Storage)).into_iter();
    nodes.partition(|node| storage.get(node.name).is_some_and(|it| it.domain == *zone))
}

/// A whole zone is silent for `time`, and sometimes a node of another for the second half.
pub(super) async fn outage(world: &World, time: Duration) {
    let ((zone, others), kind) = (split(world), kernel::pick(&[Kind::PowerCut, Kind::Isolation]));
    let and_a_disk = async {
        sleep(time / 2).await;
        if kernel::chance(0.5) {
            faults::inflict(world, kind, &kernel::pick(&others), time / 2).await;
        }
    };
    join(join_all(zone.iter().map(|node| faults::inflict(world, kind, node, time))), and_a_disk)
        .await;
    count(OUTAGE);
}

/// Has a cluster that was made without sharing begin to, as its operator would.
pub(super) async fn begin_to_share(world: &World, operator: &Operator<'_>) {
    let status = operator.await_status(Check::Recovery, |it| it.healthy).await;
    let is_offered = status.advice.iter().any(|it| it.kind == AdviceKind::ShareDomains);
    require!(is_offered && status.scheme == "copies", Check::Health, "unasked: {status:?}");
    let agree = async {
        let change = Change::ShareDomains(ShareDomains {});
        let answer = operator.client().admin_policy(Some(change)).await;
        require!(answer.is_ok(), Check::Recovery, "sharing is refused: {answer:?}");
        operator.await_status(Check::Recovery, codes).await;
        count(AGREED);
    };
    if !world.plan.restores_before_sharing {
        return agree.await;
    }
    // Only the storage nodes will know of these, and of their groups.
    let write = async {
        agree.await;
        let client = operator.client();
        _ = client.create_bucket("forgotten").await;
        while operator.status().await.coded_bytes == 0 {
            _ = client
                .put("forgotten", "large", Bytes::from(vec![1; 2 << 20]), PutOptions::default())
                .await;
        }
    };
    rollback::restore_backup(world, operator, write).await;
    let status = operator.await_status(Check::Recovery, codes).await;
    let is_mistaken = status.warnings.iter().any(|it| it.kind == WarningKind::NarrowerCoding);
    require!(
        !is_mistaken,
        Check::Rollback,
        "it has groups of a scheme that it never had: {status:?}"
    );
    operator.resume_collection().await;
    count(RESTORED);
}

fn codes(status: &Report) -> bool {
    status.healthy && status.pieces_share_domains && status.scheme != "copies"
}

/// What health promises: any zone may go, and then any disk. Sometimes two nodes have just changed zones.
pub(super) async fn check_one_and_a_disk_may_go(world: &World, operator: &Operator<'_>) {
    operator.await_settled().await;
    load::put_large_objects(&operator.client()).await;
    if kernel::chance(0.5) {
        swap_two_nodes(world);
        operator.apply().await;
        count(SWAPPED);
    }
    operator.await_healthy().await;
    // Of damage, no report can know until the scrub has come by.
    if world.machines().iter().any(|it| it.was_damaged.get()) {
        return;
    }
    let (mut lost, others) = split(world);
    lost.push(kernel::pick(&others));
    let names = Vec::from_iter(lost.iter().map(|it| it.name));
    let read = async {
        let unread = load::first_unreadable(&operator.client()).await;
        require!(unread.is_none(), Check::Health, "healthy, yet without {names:?} {unread:?}");
    };
    lost.extend(world.with_role(Some(Role::Keeper)));
    faults::hold_down_during(&lost, Machine::kill, read).await;
    operator.await_healthy().await;
    count(BORNE);
}

fn swap_two_nodes(world: &World) {
    let (zone, others) = split(world);
    let names = [zone, others].map(|nodes| kernel::pick(&nodes).name);
    let storage = &mut world.roster.borrow_mut().storage;
    let domains = names.map(|name| storage[name].domain.clone());
    for (name, domain) in names.into_iter().rev().zip(domains) {
        storage.entry(name.to_owned()).and_modify(|it| it.domain = domain);
    }
}
