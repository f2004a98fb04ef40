//! The steps of `keelhaul recover`, and what the operator does between them.

use std::io::Cursor;
use std::rc::Rc;
use std::time::Duration;

use keelhaul_admin::recovery::{Keeping, Plan, Recovery, Restraints, Retired};
use keelhaul_catalog::Backup;
use keelhaul_node::Role;
use tokio::time::{sleep, timeout};

use super::old_disks::Exposure;
use super::{Machines, Rollbacks, has, names, paths_between, shuffled, some_of, up_to};
use crate::cluster::load::{Excuse, client_at};
use crate::cluster::machine::Machine;
use crate::cluster::network::network;
use crate::cluster::operator::{self, PATIENCE, POLL};
use crate::cluster::verdict::{Check, count, end, require};
use crate::kernel;

/// A plan may fail while nodes restart, and so may what follows it.
const TRIES: u32 = 10;

impl Rollbacks<'_> {
    /// Some nodes go on talking to each other and to the clients, and miss the recovery.
    pub(super) async fn recover_beside_an_island(&self) {
        let (world, island) = (self.world, self.draw_island());
        let mut rest = world.machines();
        rest.retain(|machine| !has(&island, machine));
        // Some islands are only out of the operator's reach.
        let mut cut = if kernel::chance(0.7) { paths_between(&island, &rest) } else { Vec::new() };
        let with_disks = island.iter().filter(|machine| machine.disk.borrow().is_some());
        cut.extend(
            with_disks.flat_map(|it| [(operator::ADDRESS, it.ip), (it.ip, operator::ADDRESS)]),
        );
        tracing::info!("ISLAND {:?}", names(&island));
        count("rollback: a recovery left an island");
        network().cut(&cut);
        sleep(up_to(&[0, 3000])).await;

        let gateways = Vec::from_iter(island.iter().filter(|it| it.role == Some(Role::Gateway)));
        let islanders = Vec::from_iter(gateways.iter().map(|gateway| client_at(world, gateway)));
        let mut rest = rest.iter().filter(|machine| machine.role == Some(Role::Gateway));
        let stranger = client_at(world, rest.next().expect("the island has not every gateway"));
        let may_serve = self.may_serve_alone(&island);
        let has_shard = world.shards().iter().any(|members| is_most(members, &island));
        self.recover(None, &island).await;
        for islander in &islanders {
            let is_wrong = !may_serve && self.facts.is_answered(islander).await;
            require!(
                !is_wrong,
                Check::Rollback,
                "a gateway that has missed a recovery still serves"
            );
        }
        let is_wrong = has_shard && self.facts.is_answered(&stranger).await;
        require!(!is_wrong, Check::Rollback, "one token works on an island, and beside it");

        // They return with their old configs.
        network().mend(&cut);
        sleep(4 * POLL).await;
        self.reinstall(&island);
        require!(
            self.await_service().await,
            Check::Recovery,
            "an island's return has stopped a shard"
        );
    }

    /// It leaves the operator a gateway, a keeper and a member of the root.
    fn draw_island(&self) -> Machines {
        let (world, shards) = (self.world, self.world.shards());
        let all_but_one = |role| shuffled(world.with_role(Some(role))).split_off(1);
        let mut island = [Role::Gateway, Role::Keeper].map(all_but_one).concat();
        let is_large = kernel::chance(0.4);
        for (number, members) in shards.into_iter().enumerate() {
            let most =
                if is_large { members.len() - usize::from(number == 0) } else { members.len() / 2 };
            island.extend(some_of(&shuffled(members)[..most], 0.85));
        }
        let mut domains = self.domains();
        let most = if is_large { kernel::pick(&[0, 1, 2, domains.len()]) } else { 1 };
        domains.truncate(if domains.len() > 1 { most } else { 0 });
        [island, domains.concat()].concat()
    }

    /// Nothing can stop an island that has most of the root, and half of the storage nodes or domains. Nor one
    /// that has most of another shard, and half of the storage nodes in two domains.
    fn may_serve_alone(&self, island: &[Rc<Machine>]) -> bool {
        let (shards, storage) = (self.world.shards(), self.world.with_role(Some(Role::Storage)));
        let has_half = 2 * storage.iter().filter(|it| has(island, it)).count() >= storage.len();
        let domains = self.domains();
        let own_domains = domains.iter().filter(|it| has(island, &it[0])).count();
        is_most(&shards[0], island) && (has_half || 2 * own_domains >= domains.len())
            || shards.iter().any(|it| is_most(it, island)) && has_half && own_domains >= 2
    }

    /// Without an `exposure`, no disk has lost anything.
    pub(super) async fn recover(&self, exposure: Option<Exposure>, island: &[Rc<Machine>]) {
        self.recover_from(None, exposure, island).await;
    }

    /// With no `backup`, it loads the salvage.
    pub(super) async fn recover_from(
        &self,
        backup: Option<Vec<u8>>,
        exposure: Option<Exposure>,
        island: &[Rc<Machine>],
    ) {
        let world = self.world;
        let still_served = match exposure.filter(|it| it.has_evidence && !it.has_lost_keys) {
            Some(exposure) => self.facts.renew(exposure.since).await,
            None => Vec::new(),
        };
        tracing::info!("RECOVER");
        let mut recovery = self.recovery(backup.as_deref(), island);
        let (plan, retired, salvage) = retire(&mut recovery).await;
        // Whatever is confirmed meanwhile is not in the salvage.
        sleep(up_to(&[0, 4000])).await;

        if retired.is_in_stores {
            count("rollback: a salvage stayed in its stores");
        }
        count(if plan.loses_writes() {
            "rollback: a recovery lost writes"
        } else {
            "rollback: a recovery lost nothing"
        });
        let exposure = exposure.filter(|it| plan.loses_writes() || !it.has_evidence);
        if plan.replaces_token_key || exposure.is_some_and(|it| it.has_lost_keys) {
            self.facts.excuse(Duration::ZERO, Excuse::GivenUp);
            self.give_up_on_chunks();
        } else if let Some(exposure) = exposure {
            self.facts.excuse(exposure.since, Excuse::GivenUp);
            self.facts.insist_on(&still_served);
            // A delete that is undone brings back an object whose bytes may have been collected.
            self.operator.expects_losses.set(true);
        }
        if plan.replaces_token_key {
            count("rollback: a recovery replaced the token key");
            world.credentials.replace_token_key();
            self.facts.connect(world);
            self.operator.connect();
        }
        world.ledger.borrow_mut().generation = retired.next_generation;
        self.replace_what_is_abandoned(island);
        let mut reached = world.machines();
        reached.retain(|machine| !has(island, machine));
        self.reinstall(&reached);

        let roster = world.roster.borrow().clone();
        let mut restraints = Restraints::default();
        restraints.leaves_island = plan.leaves_island;
        let load = recovery.load(
            retired.next_generation,
            &roster,
            Cursor::new(backup.unwrap_or(salvage)),
            &restraints,
            retired.at,
        );
        let loaded = timeout(PATIENCE, load).await;
        require!(
            matches!(loaded, Ok(Ok(()))),
            Check::Recovery,
            "the salvage is not loaded: {loaded:?}"
        );
        tracing::info!("RECOVERED");
        self.facts.begin_generation();
        if island.is_empty() {
            if exposure.is_some() && !self.is_beyond_repair.get() {
                self.facts.delete_what_was_given_up(&self.operator.client()).await;
            }
            require!(self.await_service().await, Check::Recovery, "a new generation has stopped");
        }
    }

    fn recovery(&self, backup: Option<&[u8]>, island: &[Rc<Machine>]) -> Recovery {
        let inspect = |it: &[u8]| Backup::inspect(it).expect("it is whole").closed();
        let world = self.world;
        // The shards that an island has most of are replaced, with their folders.
        let keeping = if island.is_empty() && kernel::chance(0.5) {
            Keeping::Stores
        } else {
            Keeping::BySize
        };
        let new_replica = crate::cluster::disk::replicas(world.keeper_node());
        let staying = world.roster.borrow().shards.iter().flatten().cloned().collect();
        let ledger = world.ledger.borrow().clone();
        Recovery {
            keeper: world.keeper_node(),
            ledger,
            abandon: Vec::new(),
            stopped: Default::default(),
            empty: Default::default(),
            backup: backup.map(inspect),
            generation: None,
            earlier: None,
            rebuilt: Default::default(),
            keeping,
            staying,
            new_replica: Box::new(move || Ok(new_replica())),
            report: |line| tracing::info!("{line}"),
        }
    }

    /// New machines take the place of those that the new generation cannot do without.
    fn replace_what_is_abandoned(&self, island: &[Rc<Machine>]) {
        let world = self.world;
        for (number, members) in world.shards().iter().enumerate() {
            // A member that starts needs a majority that does not count itself.
            if members.iter().filter(|it| has(island, it)).count()
                > members.len().saturating_sub(3) / 2
            {
                world.replace_shard(number);
            }
        }
        let mut domains = self.domains();
        domains.retain(|nodes| has(island, &nodes[0]));
        if domains.len() > 1 {
            self.give_up_on_chunks();
            for node in domains.concat() {
                world.roster.borrow_mut().storage.remove(node.name);
                world.add(Role::Storage);
            }
        }
        world.revise_roster();
    }

    /// Restarts these with the configs of the new generation. Members that have left are switched off.
    fn reinstall(&self, machines: &[Rc<Machine>]) {
        for machine in machines.iter().filter(|machine| machine.role.is_some()) {
            match machine.role == Some(Role::Catalog) && !self.world.is_listed(machine) {
                true => self.world.retire(machine),
                false => self.world.reinstall(machine),
            }
        }
    }
}

fn is_most(members: &[Rc<Machine>], island: &[Rc<Machine>]) -> bool {
    members.iter().filter(|member| has(island, member)).count() > members.len() / 2
}

/// Runs the command up to the salvage, and abandons what it says to. Some runs are interrupted.
async fn retire(recovery: &mut Recovery) -> (Plan, Retired, Vec<u8>) {
    let mut errors = Vec::new();
    for _ in 0..TRIES {
        let patience =
            if errors.is_empty() && kernel::chance(0.2) { up_to(&[100, 2000]) } else { PATIENCE };
        let attempt = async {
            let (plan, mut salvage) = (recovery.plan().await?, Vec::new());
            tracing::info!("PLAN {plan}");
            let retired = recovery.retire(&plan, &mut salvage).await?;
            anyhow::Ok((plan, retired, salvage))
        };
        let error = match timeout(patience, attempt).await {
            Ok(Ok(outcome)) => return outcome,
            Ok(Err(error)) => format!("{error:#}"),
            Err(_) => "it was interrupted".to_owned(),
        };
        tracing::info!("the recovery has failed: {error}");
        // The first refusal may be for a node that is only starting.
        if let Some((_, names)) =
            error.rsplit_once("--abandon ").filter(|_| errors.contains(&error))
        {
            recovery.abandon = names.split(',').map(str::to_owned).collect();
        }
        errors.push(error);
        sleep(POLL).await;
    }
    end(Some((Check::Recovery, format!("no recovery succeeds: {errors:?}"))))
}
