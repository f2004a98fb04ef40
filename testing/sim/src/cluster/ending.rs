//! The two ways in which a history ends: everything is deleted, or too many disks are destroyed.

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use keelhaul_keeper::status::{Report, WarningKind};
use keelhaul_node::Role;
use tokio::time::{Instant, sleep};

use super::disk::Disk;
use super::faults::{self, Kind};
use super::load;
use super::machine::Machine;
use super::network::network;
use super::operator::{Operator, PATIENCE, POLL};
use super::verdict::{Check, count, require};
use super::world::World;
use crate::kernel;

const REPEATED_PARTS: u32 = 1000;
/// What the keepers may read of the catalog to collect those. Their scans read each part many times
/// meanwhile, but to read all the parts once for each would take several times this.
const BYTES_PER_PART: u64 = 30_000;
/// What an empty storage node may take beyond its garbage allowance, in its largest segments: each of
/// two lanes has one in use and one to follow.
const SPARE_SEGMENTS: u64 = 4;

/// What is wrong while everything is deleted.
#[derive(Clone, Copy, Debug)]
pub(super) enum Hindrance {
    SlowDisk,
    FullRootShard,
    /// A storage node is down meanwhile, and comes back with damage.
    DamagedGarbage,
}

pub(super) struct Ending<'a> {
    pub(super) world: &'a World,
    pub(super) operator: &'a Operator<'a>,
}

impl Ending<'_> {
    pub(super) async fn check_garbage_goes(&self) {
        tracing::info!("DELETING");
        if self.world.plan.faults.repeats_parts {
            self.check_collection_is_linear().await;
        }
        match self.world.plan.faults.hindrance {
            Hindrance::SlowDisk => self.delete_beside_a_slow_disk().await,
            Hindrance::FullRootShard => self.delete_from_a_full_shard().await,
            Hindrance::DamagedGarbage => self.delete_without_one_node().await,
        }
        self.operator.await_status(Check::Garbage, is_healthy_and_empty).await;
        let (tuning, deadline) = (self.world.plan.settings.tuning, Instant::now() + PATIENCE);
        let allowed = 2 * tuning.garbage_slack_bytes
            + SPARE_SEGMENTS * tuning.max_segment_bytes.max(512 << 10);
        for machine in self.world.machines() {
            while let Some(Disk::Storage(disk)) = { machine.disk.borrow().clone() }
                && let bytes = disk.footprint()
                && bytes > allowed
            {
                // The space of an unreadable file does not come back, and the report must say so.
                let status = self.operator.status().await;
                for bad in self.operator.warned_of(&status, WarningKind::UnreadableFiles) {
                    faults::replace_disk(&bad);
                }
                let name = machine.name;
                require!(
                    Instant::now() < deadline,
                    Check::Garbage,
                    "{name} still takes {bytes} bytes"
                );
                sleep(POLL).await;
            }
        }
        count("ending: all garbage went");
    }

    /// Work takes no time here, so work that grows faster than its input shows only in bytes read.
    async fn check_collection_is_linear(&self) {
        let (keepers, members) =
            (self.world.with_role(Some(Role::Keeper)), self.world.with_role(Some(Role::Catalog)));
        let bytes_read = || -> u64 {
            let paths = members.iter().flat_map(|from| keepers.iter().map(|to| (from.ip, to.ip)));
            paths.map(|(from, to)| network().bytes_carried(from, to)).sum()
        };
        let kept = self.operator.await_status(Check::Recovery, |it| it.healthy).await.chunks;
        let client = self.operator.client();
        let send = load::send_parts_twice(&client, REPEATED_PARTS);
        faults::hold_down_during(&keepers, Machine::kill, send).await;
        let (before, started) = (bytes_read(), Instant::now());
        let has_collected =
            |it: &Report| it.healthy && it.chunks < kept + u64::from(REPEATED_PARTS) * 3 / 2;
        self.operator.await_status(Check::Garbage, has_collected).await;
        let bytes = bytes_read() - before;
        let allowed = BYTES_PER_PART * u64::from(REPEATED_PARTS);
        tracing::info!("the keepers have read {bytes} bytes in {:?}", started.elapsed());
        require!(bytes < allowed, Check::Garbage, "one upload cost the keepers {bytes} bytes");
        count("ending: repeated parts were collected");
    }

    /// Only the keepers can free a full shard, so one must be able to take office in it.
    async fn delete_from_a_full_shard(&self) {
        let root = self.world.roster.borrow().shards[0].clone();
        let mut members = self.world.with_role(Some(Role::Catalog));
        members.retain(|member| root.contains(&member.address().to_string()));
        members.iter().for_each(|member| member.device().condition().is_nearly_full = true);
        let says_so = |it: &Report| it.shards.first().is_some_and(|root| root.is_full());
        self.operator.await_status(Check::Health, |it| !it.healthy && says_so(it)).await;
        self.world.with_role(Some(Role::Keeper)).iter().for_each(|keeper| keeper.kill());
        load::delete_everything(&self.operator.client()).await;
        let is_all_that_is_wrong = |it: &Report| says_so(it) && it.problems.len() == 1;
        self.operator
            .await_status(Check::Garbage, |it| is_all_that_is_wrong(it) && it.chunks == 0)
            .await;
        members.iter().for_each(|member| member.device().condition().is_nearly_full = false);
        count("ending: a full shard was emptied");
    }

    /// What it has kept is then the only copy of some garbage, and may not even say whose it was.
    async fn delete_without_one_node(&self) {
        let nodes = self.world.with_role(Some(Role::Storage));
        let (absent, client) = ([kernel::pick(&nodes)], &self.operator.client());
        let damage = async {
            sleep(self.world.plan.settings.grace + 4 * POLL).await;
            faults::destroy(Kind::Damage, &absent);
        };
        if nodes.len() == 1 {
            // The damage may hit the only copy of a part of an upload that is still open.
            self.operator.expects_losses.set(true);
            self.check_delete_waits_for(&absent).await;
            // With no keeper, it keeps all the garbage, as a node does that is down for the deletes.
            let keepers = self.world.with_role(Some(Role::Keeper));
            faults::hold_down_during(&keepers, Machine::kill, load::delete_everything(client))
                .await;
            faults::hold_down_during(&absent, Machine::kill, damage).await;
        } else {
            let delete = load::delete_everything(client).then(|()| damage);
            faults::hold_down_during(&absent, Machine::kill, delete).await;
        }
        self.operator.await_status(Check::Garbage, is_healthy_and_empty).await;
        // A record that is damaged cannot say which blocks to free, so they stay until a start.
        absent[0].terminate();
    }

    /// While every storage node is down, no disk outside its shard could tell a delete from one that
    /// was never made. So it must be neither confirmed nor denied, and must succeed afterwards.
    async fn check_delete_waits_for(&self, nodes: &[Rc<Machine>]) {
        let client = &self.operator.client();
        let (delete, version) = load::prepare_delete(client).await;
        let early = faults::hold_down_during(nodes, Machine::kill, delete(5 * POLL)).await;
        let is_unknown = early.as_ref().is_err_and(|error| error.is_outcome_unknown());
        require!(is_unknown, Check::History, "with no storage node, a delete gives {early:?}");
        let late = delete(PATIENCE).await;
        let is_done = late.as_ref().is_ok_and(|removed| *removed == Some(version));
        require!(
            is_done,
            Check::Recovery,
            "the delete of v{version} gives {late:?} when sent again"
        );
        count("ending: a delete waited for the only storage node");
    }

    /// One node deletes later than the others, which no report may take for a lack of copies.
    async fn delete_beside_a_slow_disk(&self) {
        let delete = async {
            load::delete_everything(&self.operator.client()).await;
            sleep(self.world.plan.settings.grace + 8 * POLL).await;
        };
        let has_bad_sectors = self.world.machines().iter().any(|it| it.has_bad_sectors.get());
        let read_reports = async {
            loop {
                let status = self.operator.status().await;
                let is_only_short =
                    status.under_replicated_chunks > 0 && status.problems.len() == 1;
                let is_false = is_only_short && !shows_damage(&status) && !has_bad_sectors;
                require!(!is_false, Check::Health, "only garbage is short: {status:?}");
                sleep(POLL).await;
            }
        };
        let slow = kernel::pick(&self.world.with_role(Some(Role::Storage)));
        let device = slow.device();
        device.condition().is_slow_by = Duration::from_millis(kernel::pick(&[0, 300, 2000]));
        tokio::select! {
            () = delete => device.condition().is_slow_by = Duration::ZERO,
            () = read_reports => unreachable!("it never ends"),
        }
    }

    /// Destroys many disks at once. The cluster may then be healthy only if nothing was lost.
    pub(super) async fn check_disaster_is_reported(&self) {
        tracing::info!("DISASTER");
        self.operator.expects_losses.set(true);
        let mut victims = self.world.with_role(Some(Role::Storage));
        let is_alone = victims.len() == 1;
        victims.retain(|_| is_alone || kernel::chance(0.7));
        let kind = kernel::pick(&[Kind::LostDisk, Kind::OldDisk, Kind::Damage]);
        let kind = if is_alone && kernel::chance(0.7) { Kind::Damage } else { kind };
        // By then a slow audit has made its pass, and will not be what finds the damage.
        sleep(kernel::pick(&[0, 10, 10]) * POLL).await;
        faults::destroy(kind, &victims);
        if kind == Kind::Damage {
            // No report can know of it until a read or the scrub has met it.
            let impatient = self.operator.client().with_timeout(5 * POLL);
            let lost = load::first_unreadable(&impatient).await;
            let is_false = lost.is_some() && self.operator.status().await.healthy;
            require!(!is_false, Check::Health, "healthy, yet {lost:?}");
            return count(format!(
                "ending: damage {}",
                lost.map_or("lost nothing", |_| "was reported")
            ));
        }
        for _ in 0..8 {
            sleep(POLL).await;
            if self.operator.status().await.healthy {
                let lost = load::first_unreadable(&self.operator.client()).await;
                require!(lost.is_none(), Check::Health, "healthy, yet {lost:?}");
                return count("ending: a disaster lost nothing");
            }
        }
        count("ending: a disaster was reported");
    }
}

fn is_healthy_and_empty(report: &Report) -> bool {
    report.healthy && report.chunks == 0 && !shows_damage(report)
}

fn shows_damage(report: &Report) -> bool {
    report.nodes.iter().flat_map(|node| &node.disk).any(|disk| disk.damaged_chunks > 0)
}
