//! Histories of nothing but restarts, on disks that are kept, wiped or old.
//!
//! Restarts in turn, by any of the gates, must cost no pass over the catalog. Restarts that come too close together lose
//! objects, and the report must then name each of them, and never be healthy meanwhile.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::rc::Rc;
use std::slice;
use std::time::Duration;

use futures::future::join;
use keelhaul_keeper::status::Report;
use keelhaul_node::Role;
use tokio::time::sleep;

use super::faults::{self, Kind};
use super::load::{self, AtRisk, Upload};
use super::machine::Machine;
use super::network::network;
use super::operator::{Change, Gate, Operator, POLL};
use super::trace::URGENT_PASS;
use super::verdict::{Check, count, counted, require};
use super::world::World;
use crate::kernel;

const SCENES: usize = 6;
const IN_TURN: &str = "restarts: every machine had its turn";
const NAMED: &str = "restarts: a loss was named";
const HARMLESS: &str = "restarts: hasty ones lost nothing";
pub(super) const EVENTS: [&str; 3] = [IN_TURN, NAMED, HARMLESS];

pub(super) async fn play(world: &World, operator: &Operator<'_>) {
    operator.await_healthy().await;
    load::make_buckets(&operator.client()).await;
    // Otherwise the next slow pass would find what the rules have missed.
    AtRisk::pad_catalog(&operator.client(), 200).await;
    let scenes = Scenes { world, operator, objects: AtRisk::default() };
    scenes.restart_in_turn().await;
    operator.expects_losses.set(true);
    for _ in 0..SCENES {
        scenes.restart_hastily().await;
        scenes.check_report().await;
    }
}

struct Scenes<'a> {
    world: &'a World,
    operator: &'a Operator<'a>,
    objects: AtRisk,
}

/// What else happens while disks are lost.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Twist {
    None,
    /// The first victim answers a seal and is gone before the second has synced it.
    SlowSeal,
    /// The same, at a gateway that the roster then leaves out.
    SlowSealAtFormerGateway,
    /// The keeper is so slow to count a group that the next victim restarts meanwhile.
    SlowCatalog,
    /// The second victim is away until its groups have moved, and the keeper that moved them is gone.
    Move,
}

impl Scenes<'_> {
    async fn restart_in_turn(&self) {
        let Self { world, operator, objects } = self;
        objects.put(&operator.client(), Upload::Stripe).await;
        operator.await_settled().await;
        let passes = counted(URGENT_PASS);
        // More would bring a wider code, and the cluster could not shrink again.
        if matches!(world.plan.size.storage_nodes, 3 | 10) && kernel::chance(0.4) {
            (0..3).for_each(|_| world.add(Role::Storage));
            self.apply().await;
        }
        for node in world.with_role(Some(Role::Storage)) {
            let gate = kernel::pick(&[Gate::Healthy, Gate::Ready, Gate::Ready, Gate::MayStop]);
            operator.await_gate(gate).await;
            tracing::info!("TURN of {}, by {gate:?}", node.name);
            faults::remember_disks(world);
            let roles = [Role::Keeper, Role::Gateway, Role::Catalog];
            let roles = roles.into_iter().filter(|_| kernel::chance(0.4));
            let mut machine =
                Vec::from_iter(roles.map(|it| kernel::pick(&world.with_role(Some(it)))));
            machine.push(node.clone());
            let restart = async {
                sleep(POLL.mul_f64(kernel::fraction().powi(4))).await;
                let stop = kernel::pick(&[Machine::kill, Machine::cut_power]);
                let swap = async {
                    if gate != Gate::MayStop && kernel::chance(0.8) {
                        lose_disk(&node);
                    }
                    sleep(POLL.mul_f64(2.0 * kernel::fraction())).await;
                };
                faults::hold_down_during(&machine, stop, swap).await;
            };
            let upload = kernel::pick(&[Upload::Small, Upload::Stalling]);
            join(restart, objects.put(&operator.client(), upload)).await;
        }
        operator.await_settled().await;
        let nodes = world.with_role(Some(Role::Storage));
        if nodes.len() > world.plan.size.storage_nodes {
            let dead = kernel::pick(&nodes);
            world.retire(&dead);
            world.roster.borrow_mut().storage.remove(dead.name);
            self.apply().await;
            operator.await_settled().await;
        }
        self.shrink().await;
        let passes = counted(URGENT_PASS) - passes;
        require!(passes == 0, Check::Cost, "changes in turn have cost {passes} passes");
        let lost = objects.unreadable(&operator.client()).await;
        require!(lost.is_empty(), Check::NoLoss, "restarts in turn have lost {lost:?}");
        objects.clear(&operator.client(), lost).await;
        count(IN_TURN);
    }

    /// Takes the cluster back to the size that it began with.
    async fn shrink(&self) {
        let Self { world, operator, .. } = self;
        while world.roster.borrow().storage.len() > world.plan.size.storage_nodes
            && operator.make(Change::RemoveStorage).await
        {
            operator.await_settled().await;
        }
        operator.await_settled().await;
    }

    async fn apply(&self) {
        self.world.revise_roster();
        let applied = self.operator.try_apply().await;
        require!(applied.is_ok(), Check::Recovery, "the roster cannot be applied: {applied:?}");
    }

    /// Several nodes lose their disks, while no repair can get through. One other may miss the writes.
    async fn restart_hastily(&self) {
        use Twist::{Move, SlowCatalog, SlowSeal, SlowSealAtFormerGateway};
        let Self { world, objects, .. } = self;
        let twist = kernel::pick(&[
            Twist::None,
            Twist::None,
            SlowSeal,
            SlowSealAtFormerGateway,
            SlowCatalog,
            Move,
        ]);
        let upload = kernel::pick(&[Upload::Small, Upload::Stalling, Upload::Stripe]);
        tracing::info!("HASTE with {twist:?} and {upload:?}");
        let [mut nodes, gateways] =
            [Role::Storage, Role::Gateway].map(|it| world.with_role(Some(it)));
        nodes.sort_by_cached_key(|_| kernel::fraction().to_bits());
        faults::remember_disks(world);
        let client = load::client_at(world, &gateways[0]);
        let (laggards, victims) = nodes.split_at(kernel::chance(0.8).into());
        let victims = &victims[..victims.len().min(kernel::pick(&[2, 3, 4]))];
        let mut cuts = [paths(&nodes, &nodes), paths(&gateways, laggards)].concat();
        network().cut(&cuts);
        sleep(POLL * kernel::pick(&[0, 3])).await;

        if matches!(twist, SlowSeal | SlowSealAtFormerGateway) {
            let slow = victims[1].device();
            slow.condition().is_slow_by = POLL * kernel::pick(&[3, 6, 8]);
            let lose = async {
                sleep(POLL.mul_f64(kernel::fraction())).await;
                if twist == SlowSealAtFormerGateway {
                    world.roster.borrow_mut().gateways.remove(gateways[0].name);
                    self.apply().await;
                }
                lose_disk(&victims[0]);
            };
            join(lose, objects.put(&client, upload)).await;
            slow.condition().is_slow_by = Duration::ZERO;
        } else {
            objects.put(&client, upload).await;
        }
        match twist {
            SlowSeal | SlowSealAtFormerGateway => {}
            Twist::None => lose_disk(&victims[0]),
            SlowCatalog => cuts.extend(self.lose_in_a_count(&victims[0], &victims[1]).await),
            Move => cuts.extend(self.lose_in_a_move(&victims[0], &victims[1]).await),
        }
        for victim in &victims[1..] {
            sleep(POLL.mul_f64(kernel::pick(&[0.0, 6.0, 6.0]) * kernel::fraction())).await;
            lose_disk(victim);
        }
        sleep(POLL.mul_f64(4.0 * kernel::fraction())).await;
        network().mend(&cuts);
        if twist == SlowSealAtFormerGateway {
            let (name, address) = (gateways[0].name.into(), gateways[0].address().to_string());
            world.roster.borrow_mut().gateways.insert(name, address);
            self.apply().await;
        }
    }

    /// Gives the paths that it has left cut, so that no pass ends before the keepers do.
    async fn lose_in_a_count(
        &self,
        first: &Rc<Machine>,
        second: &Rc<Machine>,
    ) -> Vec<(IpAddr, IpAddr)> {
        let [keepers, gateways, members] =
            [Role::Keeper, Role::Gateway, Role::Catalog].map(|it| self.world.with_role(Some(it)));
        lose_disk(first);
        sleep(POLL.mul_f64(4.0 + kernel::fraction())).await;
        let members = Vec::from_iter(members.iter().filter_map(|it| it.process()));
        members.iter().for_each(|member| member.pause());
        sleep(POLL).await;
        let unasked = paths(&keepers, &gateways);
        network().cut(&unasked);
        lose_disk(second);
        second.revive();
        sleep(POLL / 2).await;
        members.iter().for_each(|member| member.resume());
        sleep(POLL * 3 / 2).await;
        keepers.iter().for_each(|keeper| keeper.kill());
        unasked
    }

    /// Gives the paths that it has left cut.
    async fn lose_in_a_move(
        &self,
        member: &Rc<Machine>,
        leaver: &Rc<Machine>,
    ) -> Vec<(IpAddr, IpAddr)> {
        let [keepers, gateways] =
            [Role::Keeper, Role::Gateway].map(|it| self.world.with_role(Some(it)));
        // A pass then waits for the gateways, and does not get to its end.
        let unasked = paths(&keepers, &gateways);
        let lose = async {
            self.operator.make(Change::AddStorage).await;
            sleep(8 * POLL).await;
            network().cut(&unasked);
            lose_disk(member);
            sleep(POLL.mul_f64(4.0 * kernel::fraction())).await;
            keepers.iter().for_each(|keeper| keeper.kill());
            lose_disk(leaver);
        };
        if self.world.plan.size.storage_nodes == 3 {
            faults::hold_down_during(slice::from_ref(leaver), Machine::kill, lose).await;
            return unasked;
        }
        Vec::new()
    }

    async fn check_report(&self) {
        let Self { operator, objects, .. } = self;
        let named =
            |it: &Report| BTreeSet::from_iter(it.lost_objects.iter().map(|it| it.name.clone()));
        let first =
            operator.await_status(Check::Recovery, |it| it.healthy || it.lost_chunks > 0).await;
        let lost = objects.unreadable(&operator.client()).await;
        let names_all = |report: &Report| {
            require!(!report.healthy || lost.is_empty(), Check::Health, "healthy without {lost:?}");
            named(report).is_superset(&lost)
        };
        names_all(&first);
        let mut report = operator.await_status(Check::Health, names_all).await;
        count(if lost.is_empty() { HARMLESS } else { NAMED });
        // A put that was not confirmed may have been saved too, and then lost.
        loop {
            objects.clear(&operator.client(), named(&report)).await;
            let has_news = |it: &Report| it.healthy || !named(it).is_subset(&named(&report));
            report = operator.await_status(Check::Recovery, has_news).await;
            if report.healthy {
                return self.shrink().await;
            }
        }
    }
}

fn lose_disk(node: &Rc<Machine>) {
    faults::destroy(kernel::pick(&[Kind::LostDisk, Kind::OldDisk]), slice::from_ref(node));
}

fn paths(from: &[Rc<Machine>], to: &[Rc<Machine>]) -> Vec<(IpAddr, IpAddr)> {
    from.iter().flat_map(|from| to.iter().map(|to| (from.ip, to.ip))).collect()
}
