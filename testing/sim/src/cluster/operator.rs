//! The operator, who reads the health report and changes the cluster's size, through the gateways.

use std::cell::{Cell, RefCell};
use std::net::{IpAddr, Ipv4Addr};
use std::rc::Rc;
use std::time::Duration;

use keelhaul_client::{Client, Config, ErrorKind};
use keelhaul_keeper::status::{Report, WarningKind};
use keelhaul_model::cluster::policy_change;
use keelhaul_node::Role;
use tokio::time::{Instant, sleep};

use super::load::TENANT;
use super::machine::Machine;
use super::servers::CLUSTER_ID;
use super::trace::LOSS;
use super::verdict::{Check, count, has_counted, require};
use super::world::World;
use super::zones;
use crate::kernel;

/// Of the operator's own machine.
pub(super) const ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 1));
/// How long the cluster may take over anything once the faults have stopped, as in the fault suite.
pub(super) const PATIENCE: Duration = Duration::from_secs(120);
pub(super) const POLL: Duration = Duration::from_secs(1);
/// From this many failure domains on, chunks are coded.
const CODED_FROM: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Change {
    AddStorage,
    RemoveStorage,
    /// Key ranges move to it.
    AddShard,
    RemoveShard,
    AddGateway,
    /// The storage nodes turn out to be in three racks.
    Relabel,
}

impl Change {
    pub(crate) const ALL: [Self; 6] = [
        Self::AddStorage,
        Self::RemoveStorage,
        Self::AddShard,
        Self::RemoveShard,
        Self::AddGateway,
        Self::Relabel,
    ];

    pub(crate) fn counted_as(self) -> String {
        format!("change: {self:?}")
    }
}

/// What an operator may wait for before the next failure domain goes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Gate {
    Healthy,
    /// Every storage node's `/readyz`.
    Ready,
    /// It is no leave to replace a disk.
    MayStop,
}

pub(super) struct Operator<'a> {
    pub(super) world: &'a World,
    client: RefCell<Client>,
    /// The most storage nodes that the cluster has had, which decides how its groups are coded.
    pub(super) most_storage_nodes: Cell<usize>,
    /// More disks have been destroyed than the cluster can bear.
    pub(super) expects_losses: Cell<bool>,
}

impl<'a> Operator<'a> {
    pub(super) fn new(world: &'a World) -> Self {
        Self {
            world,
            client: new_client(world).into(),
            most_storage_nodes: world.plan.size.storage_nodes.into(),
            expects_losses: false.into(),
        }
    }

    pub(super) fn client(&self) -> Client {
        self.client.borrow().clone()
    }

    /// Takes a new token.
    pub(super) fn connect(&self) {
        self.client.replace(new_client(self.world));
    }

    /// Lifts the hold that a recovery has left, if one has.
    pub(super) async fn resume_collection(&self) {
        use policy_change::Change::{PrepareResumption, ResumeCollection};
        let client = self.client();
        let resume = async {
            let seen = client.admin_policy(Some(PrepareResumption(Default::default()))).await?;
            client.admin_policy(seen.resumption.map(ResumeCollection)).await
        };
        let resumed = resume.await.map(drop);
        require!(resumed.is_ok(), Check::Recovery, "collection cannot be resumed: {resumed:?}");
    }

    /// Asks for a report, and holds it against what is known of the servers.
    pub(super) async fn status(&self) -> Report {
        let revision = self.world.roster.borrow().revision;
        let mut down = self.world.machines();
        down.retain(|it| self.world.is_listed(it) && it.process().is_none());
        let starts = Vec::from_iter(down.iter().map(|it| it.starts.get()));
        let status: Report = match self.client().admin_status().await {
            Ok(json) => serde_json::from_str(&json).expect("the report is JSON"),
            Err(error) => Report { problems: vec![error.to_string()], ..Report::default() },
        };
        tracing::debug!(?status, "the health report");
        // A loss may have come and gone between two reports.
        let has_lost = status.lost_chunks > 0 || has_counted(LOSS);
        require!(!has_lost || self.expects_losses.get(), Check::NoLoss, "a loss: {status:?}");
        if status.healthy && status.roster_revision == revision {
            for (machine, starts) in down.iter().zip(starts) {
                let name = machine.name;
                require!(machine.starts.get() > starts, Check::Health, "healthy, with {name} down");
            }
        }
        for machine in self.warned_of(&status, WarningKind::UnreadableFiles) {
            let name = machine.name;
            require!(
                machine.was_damaged.get(),
                Check::Health,
                "the sound disk of {name} is to be replaced"
            );
        }
        if status.unreachable_chunks > 0 {
            count("a report showed unreachable chunks");
        }
        if status.coded_bytes > 0 {
            count("a report showed coded chunks");
        }
        status
    }

    /// Reads reports until one is `wanted`. It is a violation of `check` if none comes in time.
    pub(super) async fn await_status(
        &self,
        check: Check,
        wanted: impl Fn(&Report) -> bool,
    ) -> Report {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let status = self.status().await;
            if wanted(&status) {
                return status;
            }
            require!(Instant::now() < deadline, check, "after {PATIENCE:?}: {status:?}");
            self.replace_lossy_disks(&status);
            self.vouch_for_a_lone_witness(deadline - PATIENCE);
            for problem in &status.problems {
                self.give_up_lost_notes(problem, deadline - PATIENCE).await;
            }
            sleep(POLL).await;
        }
    }

    /// Mended chunks may land on bad sectors, or be damaged again. Such disks are replaced once nothing else is wrong.
    fn replace_lossy_disks(&self, status: &Report) {
        let lossy = |problem: &String| {
            let (name, _) = problem.split_once(": its disk is failing, and keeps losing chunks")?;
            let machine = self.world.machines().into_iter().find(|it| it.name == name)?;
            // The first loss cannot have been of anything that was mended.
            let has_relapsed = machine.device().condition().losses > 1;
            has_relapsed.then_some(machine)
        };
        let all: Option<Vec<_>> = status.problems.iter().map(lossy).collect();
        all.iter().flatten().for_each(|machine| super::faults::replace_disk(machine));
    }

    /// The machines of which a report has this kind of warning.
    pub(super) fn warned_of(&self, status: &Report, kind: WarningKind) -> Vec<Rc<Machine>> {
        let warnings = || status.warnings.iter().filter(|warning| warning.kind == kind);
        let mut machines = self.world.machines();
        machines.retain(|machine| warnings().any(|it| it.node.as_deref() == Some(machine.name)));
        machines
    }

    pub(super) async fn await_healthy(&self) {
        let revision = self.world.roster.borrow().revision;
        self.await_status(Check::Recovery, |it| it.healthy && it.roster_revision == revision).await;
        tracing::info!("HEALTHY");
    }

    pub(super) async fn await_gate(&self, gate: Gate) {
        let revision = self.world.roster.borrow().revision;
        match gate {
            Gate::Healthy => self.await_healthy().await,
            Gate::MayStop => {
                let may_stop = |it: &Report| it.may_stop_a_domain && it.roster_revision == revision;
                self.await_status(Check::Recovery, may_stop).await;
            }
            Gate::Ready => {
                let (nodes, deadline) =
                    (self.world.with_role(Some(Role::Storage)), Instant::now() + PATIENCE);
                while let Some(node) = nodes.iter().find(|node| !node.is_ready()) {
                    require!(
                        Instant::now() < deadline,
                        Check::Recovery,
                        "{} is not ready: {:?}",
                        node.name,
                        self.status().await
                    );
                    sleep(POLL / 20).await;
                }
            }
        }
    }

    /// Waits until the cluster is as its roster says, and then switches off the servers that have left.
    pub(super) async fn await_settled(&self) {
        let revision = self.world.roster.borrow().revision;
        let is_settled =
            |it: &Report| it.healthy && it.changes.is_empty() && it.roster_revision == revision;
        self.await_status(Check::Recovery, is_settled).await;
        tracing::info!("SETTLED");
        self.world.ledger.borrow_mut().confirm(&self.world.roster.borrow());
        for machine in self.world.machines() {
            if machine.role.is_some() && !self.world.is_listed(&machine) {
                self.world.retire(&machine);
            }
        }
    }

    /// Makes a change to the roster, and returns once a keeper has it. Says whether it suited the cluster.
    pub(super) async fn make(&self, change: Change) -> bool {
        if !self.edit_roster(change) {
            return false;
        }
        tracing::info!("CHANGE {change:?}");
        count(change.counted_as());
        self.apply().await;
        true
    }

    /// Returns once a keeper has the roster as it is now.
    pub(super) async fn apply(&self) {
        self.world.revise_roster();
        let deadline = Instant::now() + 2 * PATIENCE;
        while let Err(error) = self.try_apply().await {
            let may_yet = error.kind() != ErrorKind::Invalid && Instant::now() < deadline;
            require!(may_yet, Check::Recovery, "the roster cannot be applied: {error}");
            self.vouch_for_a_lone_witness(deadline - 2 * PATIENCE);
            self.give_up_lost_notes(&error.to_string(), deadline - 2 * PATIENCE).await;
            sleep(POLL).await;
        }
    }

    pub(super) async fn try_apply(&self) -> keelhaul_client::Result<()> {
        let json = serde_json::to_vec(&*self.world.roster.borrow()).expect("it is plain data");
        self.client().admin_apply(CLUSTER_ID, &json).await
    }

    fn edit_roster(&self, change: Change) -> bool {
        let (world, most) = (self.world, self.most_storage_nodes.get());
        let roster = world.roster.borrow().clone();
        let has_racks = roster.storage.iter().any(|(name, node)| *name != node.domain);
        let least = [(10, 9), (CODED_FROM, 6), (0, 3)].into_iter().find(|(from, _)| most >= *from);
        // A shard's number is free again only once its old members have gone.
        let are_all_listed =
            world.with_role(Some(Role::Catalog)).iter().all(|it| world.is_listed(it));
        let largest_zone = zones::by_size(&roster, world.plan.zones).pop().map(|(_, zone)| zone);
        match change {
            Change::AddStorage if world.plan.zones > 0 => world.add(Role::Storage),
            Change::RemoveStorage
                if largest_zone.is_some() && roster.storage.len() > zones::STORAGE_NODES =>
            {
                let mut names = Vec::from_iter(roster.storage.keys());
                names.retain(|it| Some(&roster.storage[*it].domain) == largest_zone.as_ref());
                world.roster.borrow_mut().storage.remove(kernel::pick(&names));
            }
            Change::AddStorage if !has_racks && roster.copies > 1 => {
                world.add(Role::Storage);
                self.most_storage_nodes.set(most.max(roster.storage.len() + 1));
            }
            Change::RemoveStorage
                if !has_racks && least.is_some_and(|it| roster.storage.len() > it.1) =>
            {
                let name = kernel::pick(&Vec::from_iter(roster.storage.keys()));
                world.roster.borrow_mut().storage.remove(name);
            }
            Change::AddShard if roster.shards.len() < 3 && are_all_listed => world.add_shard(),
            Change::RemoveShard if roster.shards.len() > 1 => world.remove_last_shard(),
            Change::AddGateway if roster.gateways.len() < 3 => world.add(Role::Gateway),
            Change::Relabel if (4..CODED_FROM).contains(&most) => {
                let first = kernel::pick(&[0, 1, 2]);
                for (node, rack) in world.roster.borrow_mut().storage.values_mut().zip(first..) {
                    node.domain = format!("rack-{}", rack % 3);
                }
            }
            _ => return false,
        }
        true
    }
}

fn new_client(world: &World) -> Client {
    let config = world.client_config(TENANT, "operator".into());
    Client::new(Config { connections: 1, ..config }).expect("the config is valid")
}
