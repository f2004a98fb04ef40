//! The course of a history: rounds of faults under load, and then a calm in which all must be well.

use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join4};
use keelhaul_node::Role;
use keelhaul_sim::model::Feature;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::absence;
use super::ending::Ending;
use super::faults::{self, Kind};
use super::ledger;
use super::load::{self, Application, Mixed, Phase};
use super::machine::{Machine, Program};
use super::network::{Link, network};
use super::operator::{self, Change, Operator, PATIENCE};
use super::siege::Siege;
use super::verdict::{Check, count, require};
use super::world::World;
use super::{crowded, grey, restarts, rollback, shares, upgrade, zones};
use crate::kernel;

/// How soon the service manager starts a process that has ended.
const RESTART_WITHIN: Duration = Duration::from_millis(200);
/// More than twice `dead_after`, in most histories.
const OUTAGE: Duration = Duration::from_secs(8);
/// Clients get this long to notice that the cluster is healthy.
const CLIENTS_RETURN: Duration = Duration::from_secs(2);
/// On each name of the model.
const CALM_CALLS: u32 = 16;

pub(super) async fn play(world: &World) {
    let supervise = async {
        loop {
            upgrade::replace_older(world);
            world.machines().iter().for_each(Machine::revive);
            sleep(RESTART_WITHIN).await;
        }
    };
    let history = async {
        let operator = Operator::new(world);
        match world.plan.focus.only_restarts {
            true => restarts::play(world, &operator).await,
            false if world.plan.focus.only_traps => rollback::spring_trap(world, &operator).await,
            false if world.plan.focus.only_grey => grey::play(world, &operator).await,
            false if world.plan.focus.only_load => crowded::play(world, &operator).await,
            false if world.plan.focus.only_shares => shares::play(world, &operator).await,
            false if world.plan.focus.only_model => Scenario { world, operator }.play_model().await,
            false => Scenario { world, operator }.play().await,
        }
    };
    tokio::select! {
        biased;
        () = supervise => {}
        () = history => {}
    }
}

struct Scenario<'a> {
    world: &'a World,
    operator: Operator<'a>,
}

impl Scenario<'_> {
    async fn play(&self) {
        let Self { world, operator } = self;
        self.begin().await;
        let far_client = world.with_role(None)[0].ip;
        *network().link(far_client) = world.plan.bad_link.unwrap_or_default();
        let mut has_damage = false;
        let race = |name: &str| ledger::race_with_expiry(operator.client(), name.into());
        let races = JoinSet::from_iter(["a", "b", "c"].map(race));
        for round in 0..world.plan.faults.rounds {
            tracing::info!("ROUND {round}");
            has_damage = self.round(has_damage).await;
        }

        drop(races);
        tracing::info!("CALM");
        *network().link(far_client) = Link::default();
        self.settle().await;
        self.check_service().await;
        load::try_everything(&operator.client()).await;
        if std::env::var("KEELHAUL_DEFECT").is_ok_and(|it| it == "lost-records") {
            load::lose_records(&operator.client()).await;
        }
        if let Some(neighbour) = world.plan.faults.neighbour {
            tracing::info!("NEIGHBOUR {neighbour:?}");
            count(neighbour.counted_as());
            neighbour.endure(world).await;
        }
        if let Some(link) = world.plan.bad_link {
            tracing::info!("BAD LINK {link:?}");
            *network().link(operator::ADDRESS) = link;
            // With `abandon_after` cut to seconds, a keeper would end every slow upload.
            let copy = load::copy_folder(world.client_config(load::TENANT, "far".into()));
            faults::hold_down_during(&world.with_role(Some(Role::Keeper)), Machine::kill, copy)
                .await;
            *network().link(operator::ADDRESS) = Link::default();
        }
        load::read_back(&operator.client()).await;
        tracing::info!("BLACKOUT");
        faults::black_out(world, Duration::ZERO).await;
        operator.await_healthy().await;
        load::read_back(&operator.client()).await;
        load::judge(&world.credentials.path("history.jsonl"));
        let lost = load::first_unreadable(&operator.client()).await;
        require!(lost.is_none(), Check::NoLoss, "{lost:?}");
        ledger::await_expiry(&operator.client()).await;
        ledger::recount(&ledger::connect(world).await).await;
        match world.plan.zones {
            0 => self.check_one_rack_has_everything().await,
            _ => zones::check_one_and_a_disk_may_go(world, operator).await,
        }
        if absence::suits(world) && kernel::chance(0.6) {
            self.await_repair(has_damage).await;
            absence::play(world, operator).await;
        }
        if world.plan.rollbacks > 0 {
            self.await_repair(has_damage).await;
            operator.await_settled().await;
            if !rollback::play(world, operator).await {
                return;
            }
            operator.resume_collection().await;
            ledger::recount(&ledger::connect(world).await).await;
        }

        if world.plan.faults.ends_in_disaster {
            Ending { world, operator }.check_disaster_is_reported().await;
        } else {
            Ending { world, operator }.check_garbage_goes().await;
        }
    }

    /// Makes the buckets, and starts the clients.
    async fn begin(&self) {
        let Self { world, operator } = self;
        operator.await_healthy().await;
        if !world.plan.settings.share_domains {
            Box::pin(zones::begin_to_share(world, operator)).await;
        }
        load::make_buckets(&operator.client()).await;
        ledger::set_rules(&operator.client(), load::TENANT).await;
        for number in 0..world.plan.load.clients {
            let config = world.client_config(load::TENANT, format!("client-{number}"));
            world.add_client(Program::Client(Application::new(number, config, &world.plan).into()));
        }
    }

    async fn play_model(&self) {
        let Self { world, operator } = self;
        operator.await_healthy().await;
        load::make_buckets(&operator.client()).await;
        let mixed = Mixed::begin(world, operator).await;
        let rounds = async {
            let mut has_damage = false;
            for round in 0..world.plan.faults.rounds {
                tracing::info!("ROUND {round}");
                if mixed.has(Feature::Moves) && !operator.make(Change::AddShard).await {
                    operator.make(Change::RemoveShard).await;
                }
                has_damage = self.round(has_damage).await;
            }
            tracing::info!("CALM");
            self.settle().await;
            sleep(CLIENTS_RETURN).await;
            load::enter(Phase::Calm);
            has_damage
        };
        let (has_damage, ()) = join(rounds, mixed.work()).await;
        mixed.work_for(CALM_CALLS).await;
        if kernel::chance(0.5) {
            load::enter(Phase::Ending);
            self.await_repair(has_damage).await;
            operator.await_settled().await;
            kernel::pick(&Siege::ALL).play(world, operator, &mixed).await;
            sleep(CLIENTS_RETURN).await;
        }
        mixed.come_to_rest().await;
        mixed.read_back().await;
        load::enter(Phase::Ending);
        tracing::info!("BLACKOUT");
        faults::black_out(world, Duration::ZERO).await;
        operator.await_healthy().await;
        mixed.read_back().await;
        ledger::recount(&ledger::connect(world).await).await;
        if world.plan.rollbacks > 0 {
            self.await_repair(has_damage).await;
            operator.await_settled().await;
            if kernel::chance(0.4) {
                rollback::restore_backup(world, operator, async {}).await;
            } else if !rollback::play(world, operator).await {
                return;
            }
            operator.resume_collection().await;
            mixed.note_rollback();
            mixed.read_back().await;
            mixed.work_for(CALM_CALLS).await;
            ledger::recount(&ledger::connect(world).await).await;
        }
        mixed.empty().await;
        self.check_clients_end().await;
        Ending { world, operator }.check_garbage_goes().await;
    }

    /// Ends the changes that the rounds have begun.
    async fn settle(&self) {
        upgrade::conclude(self.world, &self.operator).await;
        self.operator.await_settled().await;
    }

    /// Takes and returns whether a disk may have damage that nobody has found.
    async fn round(&self, mut has_damage: bool) -> bool {
        let plan = &self.world.plan.faults;
        let mut destruction = None;
        if kernel::chance(plan.destroy_chance) {
            self.await_repair(has_damage).await;
            self.world.machines().iter().for_each(|it| it.was_emptied.set(false));
            let kind = kernel::pick(&Kind::DESTRUCTIVE);
            has_damage = kind == Kind::Damage;
            destruction = Some((kind, self.one_failure_domain()));
        }
        load::enter(Phase::Faults);
        let is_outage = kernel::chance(plan.outage_chance);
        let time = if is_outage { OUTAGE } else { plan.storm };
        let disturb = async {
            if is_outage {
                // Some stripes are saved before it, and some are on their way when it begins.
                load::put_large_objects(&self.operator.client()).await;
                let outage = async {
                    match self.world.plan.zones {
                        0 => faults::outage(self.world, time).await,
                        _ => zones::outage(self.world, time).await,
                    }
                };
                join(load::put_large_objects(&self.operator.client()), outage).await;
            } else if kernel::chance(0.15) {
                join(faults::wrong_clocks(self.world, time), faults::storm(self.world)).await;
            } else {
                faults::storm(self.world).await;
            }
        };
        let destroy = async {
            // At once it tests the last report, and later it meets the writes that the storm left short.
            sleep(time.mul_f64(kernel::fraction() * kernel::pick(&[0.0, 1.0, 1.0]))).await;
            destruction.inspect(|(kind, victims)| faults::destroy(*kind, victims));
            faults::remember_disks(self.world);
        };
        let change = async {
            if kernel::chance(plan.change_chance) {
                self.operator.make(kernel::pick(&Change::ALL)).await;
            }
        };
        let read_reports = async {
            loop {
                sleep(plan.storm.mul_f64(kernel::fraction())).await;
                self.operator.status().await;
            }
        };
        tokio::select! {
            _ = join4(destroy, change, disturb, upgrade::play(self.world, &self.operator, time)) => load::enter(Phase::Lull),
            () = read_reports => unreachable!("it never ends"),
        }
        has_damage
    }

    /// An operator would wait for this before taking another disk away.
    async fn await_repair(&self, has_damage: bool) {
        let mut bad = self.world.machines();
        bad.retain(|machine| machine.has_bad_sectors.get());
        if !bad.is_empty() {
            // The cluster must recover with them. But they go on doing damage, and it bears that in
            // only one failure domain.
            self.operator.await_settled().await;
            bad.iter().for_each(|machine| faults::replace_disk(machine));
        }
        if has_damage {
            // No report can know of it until the scrub has come by. A member's comes every 5 s.
            self.operator.await_healthy().await;
            sleep(Duration::from_secs(5).max(self.world.plan.settings.scrub_pause) * 2).await;
        }
        match kernel::chance(0.5) {
            true => self.operator.await_settled().await,
            false => self.operator.await_healthy().await,
        }
    }

    /// The storage nodes of one domain, or a catalog member that has others, or both.
    fn one_failure_domain(&self) -> Vec<Rc<Machine>> {
        let (world, roster) = (self.world, self.world.roster.borrow());
        let domain = &kernel::pick(&Vec::from_iter(roster.storage.values())).domain;
        let mut victims = world.machines();
        victims.retain(|it| roster.storage.get(it.name).is_some_and(|it| it.domain == *domain));
        if world.plan.size.members > 1 && kernel::chance(0.5) {
            victims.retain(|_| kernel::chance(0.5));
            victims.push(kernel::pick(&world.with_role(Some(Role::Catalog))));
        }
        victims
    }

    /// With three racks and three copies, each rack must have one of them.
    async fn check_one_rack_has_everything(&self) {
        let storage = self.world.roster.borrow().storage.clone();
        let rack = &kernel::pick(&Vec::from_iter(storage.values())).domain;
        let nodes = self.world.with_role(Some(Role::Storage)).into_iter();
        let (kept, others): (Vec<_>, Vec<_>) =
            nodes.partition(|node| storage.get(node.name).is_some_and(|it| it.domain == *rack));
        if storage.contains_key(rack) || kept.iter().any(|node| node.was_damaged.get()) {
            return;
        }
        let read = async {
            let lost = load::first_unreadable(&self.operator.client()).await;
            require!(lost.is_none(), Check::Health, "healthy, yet from {rack} alone {lost:?}");
        };
        faults::hold_down_during(&others, Machine::kill, read).await;
        self.operator.await_healthy().await;
        count("one rack had everything");
    }

    /// Every call that begins from now on must be answered. Then the clients stop.
    async fn check_service(&self) {
        sleep(CLIENTS_RETURN).await;
        load::enter(Phase::Calm);
        sleep(self.world.plan.load.rest).await;
        load::enter(Phase::Ending);
        self.check_clients_end().await;
    }

    async fn check_clients_end(&self) {
        let deadline = Instant::now() + PATIENCE;
        while let Some(call) = load::unfinished_call() {
            require!(Instant::now() < deadline, Check::Recovery, "this call does not end: {call}");
            sleep(RESTART_WITHIN).await;
        }
        let holder = || {
            let mut usages =
                self.world.machines().into_iter().filter_map(|it| Some((it.name, it.memory()?)));
            usages.find(|(_, usage)| usage.held > 0)
        };
        while let Some(holder) = holder() {
            require!(Instant::now() < deadline, Check::Budget, "pages are never freed: {holder:?}");
            sleep(RESTART_WITHIN).await;
        }
        self.world.with_role(None).iter().for_each(|client| self.world.retire(client));
    }
}
