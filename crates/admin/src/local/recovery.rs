//! What a recovery does to the processes and folders of a local cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Context;
use keelhaul_model::ShardId;
use keelhaul_node::{Role, config};
use rustix::process::Signal;

use super::{Cluster, TOPOLOGY, Unit, lock, stop};
use crate::deploy::{self, Shards};
use crate::note;
use crate::timers::ANSWER_TIMEOUT;

/// The nodes that were started only to be salvaged. They are stopped when it is dropped.
pub(crate) struct Salvaging(Vec<Unit>);

impl Drop for Salvaging {
    fn drop(&mut self) {
        let nodes = Vec::from_iter(self.0.iter().map(|unit| &unit.pid));
        stop(&nodes, Signal::TERM).unwrap_or_else(|error| note!("warning: {error}"));
    }
}

impl Cluster {
    /// The cluster in `dir`, if its nodes run from there. A topology file alone does not show that.
    pub(crate) fn if_local(dir: &Path) -> anyhow::Result<Option<Self>> {
        let cluster = dir.join(TOPOLOGY).exists().then(|| Self::open(dir)).transpose()?;
        let has_run = |it: &Self| it.topology.single_process || it.units.iter().any(Unit::has_run);
        Ok(cluster.filter(has_run))
    }

    /// Starts the `wanted` members and storage nodes. Those members take no part in their shards.
    pub(crate) fn start_for_salvage(&self, wanted: impl Fn(&str) -> bool) -> Salvaging {
        // In turn, since a node may have taken the port of one that has left.
        let mut units = Unit::apart(&self.dir, &self.topology);
        // A single server has its nodes while it runs, and its only member does not start with no data.
        let is_served =
            self.topology.single_process && self.units.iter().any(|it| it.pid.pid().is_some());
        let empty = self.empty_member();
        units.retain(|it| !is_served && !empty.contains(&it.address));
        let turns = [units, self.draining().collect()];
        let start = |units: Vec<Unit>| {
            self.start_with_data(
                units.into_iter().filter(|it| wanted(&it.name)).map(Unit::for_salvage),
            )
        };
        Salvaging(turns.into_iter().flat_map(start).collect())
    }

    /// Starts the nodes that a load needs.
    pub(crate) fn start_for_load(&self) {
        self.start_with_data(Unit::all(&self.dir, &self.topology).into_iter());
        self.start_with_data(
            self.draining().filter(|it| it.role == Role::Storage && it.has_data()),
        );
    }

    /// Starts the members that have left the topology. An earlier run may have left its salvage in their stores.
    pub(crate) fn start_former_members(&self) -> Salvaging {
        let members = self.draining().filter(|it| it.role == Role::Catalog && it.has_data());
        Salvaging(self.start_with_data(members.map(Unit::for_salvage)))
    }

    /// Gives those that it has started, once they listen.
    fn start_with_data(&self, units: impl Iterator<Item = Unit>) -> Vec<Unit> {
        // A member that has just been put in the topology has no config until the shards are renewed.
        let has_data = |unit: &Unit| match unit.role {
            Role::Catalog => deploy::config_path(&self.dir, &unit.name).exists(),
            role => role == Role::Storage || unit.is_server(),
        };
        let spawned = Vec::from_iter(units.filter(has_data).map(|unit| (self.spawn(&unit), unit)));
        let listens = |(is_started, unit): (anyhow::Result<bool>, Unit)| {
            if unit.is_server() {
                // It may yet find that it cannot open its catalog, and end.
                super::wait(2 * ANSWER_TIMEOUT, || unit.is_ready() || unit.pid.pid().is_none());
            }
            let runs =
                |it| unit.await_its_folder().and_then(|()| unit.expect_running()).map(|()| it);
            let is_started = is_started.and_then(runs).inspect_err(|it| note!("warning: {it:#}"));
            is_started.unwrap_or(false).then_some(unit)
        };
        spawned.into_iter().filter_map(listens).collect()
    }

    /// Records that no member which has left the topology need be started again: its keys have been loaded.
    pub(crate) fn release_members(&self) -> std::io::Result<()> {
        self.draining()
            .filter(|unit| unit.role == Role::Catalog)
            .try_for_each(|unit| unit.release())
    }

    /// Whether some node is stopped, and may have a folder of an earlier format.
    pub(crate) fn may_be_upgraded_by_a_start(&self) -> bool {
        !self.stopped().is_empty() && !super::version::is_noted(&self.dir)
    }

    /// The addresses of the nodes that do not run.
    pub(crate) fn stopped(&self) -> BTreeSet<String> {
        let is_served = self.units.iter().any(|it| it.is_server() && it.pid.pid().is_some());
        let units = Unit::apart(&self.dir, &self.topology).into_iter();
        units.filter(|it| !is_served && it.pid.pid().is_none()).map(|it| it.address).collect()
    }

    /// The address of a single server's member, if that is stopped and has no data. A member of a larger shard
    /// says so itself.
    pub(crate) fn empty_member(&self) -> BTreeSet<String> {
        let is_empty = |it: &Unit| it.role == Role::Catalog && !it.has_data();
        let units = Unit::apart(&self.dir, &self.topology).into_iter().filter(is_empty);
        let empty = BTreeSet::from_iter(
            units.filter(|_| self.topology.single_process).map(|it| it.address),
        );
        &empty & &self.stopped()
    }

    /// The addresses of the members that new shards would have. The topology may have been edited for the recovery.
    pub(crate) fn staying_members(&self) -> BTreeSet<String> {
        self.topology.staying(Role::Catalog).map(|it| self.topology.address(it)).collect()
    }

    /// The names of the members that do not run, in the first shard that they leave with no majority.
    pub(crate) fn stopped_majority(&self) -> Option<String> {
        self.members_by_shard().into_values().find_map(|members| {
            let stopped = members.iter().filter(|it| it.pid.pid().is_none());
            let names = Vec::from_iter(stopped.map(|it| it.name.as_str()));
            (names.len() > members.len() / 2).then(|| names.join(", "))
        })
    }

    fn members_by_shard(&self) -> BTreeMap<ShardId, Vec<&Unit>> {
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for unit in &self.units {
            unit.shard.into_iter().for_each(|shard| shards.entry(shard).or_default().push(unit));
        }
        shards
    }

    /// Creates every shard anew, with the members that the topology gives it now.
    pub(crate) fn renew_shards(&self) -> anyhow::Result<()> {
        let _lock = lock(&self.dir)?;
        deploy::generate(&self.topology, &self.dir, Shards::MadeAnew)?;
        for member in self.topology.of(Role::Catalog) {
            let config = config::load(&deploy::config_path(&self.dir, &member.name), &[])?;
            keelhaul_shard::create(&config)
                .with_context(|| format!("cannot create {}", member.name))?;
        }
        Ok(())
    }
}
