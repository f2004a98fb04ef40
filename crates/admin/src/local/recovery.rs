//! What a recovery does to the processes and folders of a local cluster.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Context;
use keelhaul_node::{Role, config};

use super::{Cluster, TOPOLOGY, Unit, lock};
use crate::deploy::{self, Shards};

impl Cluster {
    /// The cluster in `dir`, if its nodes run from there. A topology file alone does not show that.
    pub(crate) fn if_local(dir: &Path) -> anyhow::Result<Option<Self>> {
        let cluster = dir.join(TOPOLOGY).exists().then(|| Self::open(dir)).transpose()?;
        let has_run = |it: &Self| it.topology.single_process || it.units.iter().any(Unit::has_run);
        Ok(cluster.filter(has_run))
    }

    /// Starts the `wanted` members and storage nodes, and waits until they listen. Gives the addresses
    /// of all that do not run.
    pub(crate) fn start_those_with_data(&self, wanted: impl Fn(&str) -> bool) -> BTreeSet<String> {
        let has_data =
            |role| self.topology.single_process || matches!(role, Role::Catalog | Role::Storage);
        // A member that has only just been put in the topology has no config until the shards are renewed.
        let is_new = |unit: &Unit| {
            unit.shard.is_some() && !deploy::config_path(&self.dir, &unit.name).exists()
        };
        let draining = Vec::from_iter(self.draining());
        let units = self
            .units
            .iter()
            .chain(&draining)
            .filter(|it| has_data(it.role) && wanted(&it.name) && !is_new(it));
        let started = Vec::from_iter(units.map(|unit| (unit, self.spawn(unit))));
        for (unit, is_started) in started {
            let listens = |_| unit.await_its_folder().and_then(|()| unit.expect_running());
            if let Err(error) = is_started.and_then(listens) {
                eprintln!("warning: {error:#}");
            }
        }
        let is_stopped = |name: &str| {
            let mut units =
                self.units.iter().filter(|it| self.topology.single_process || it.name == name);
            units.all(|unit| unit.pid.pid().is_none())
        };
        let stopped = self.topology.nodes.iter().filter(|node| is_stopped(&node.name));
        stopped.map(|node| self.topology.address(node)).collect()
    }

    /// Creates every shard anew, with the members that the topology gives it now.
    pub(crate) fn renew_shards(&self) -> anyhow::Result<()> {
        let _lock = lock(&self.dir)?;
        deploy::generate(&self.topology, &self.dir, Shards::MadeAnew)?;
        for member in self.topology.staying(Role::Catalog) {
            match keelhaul_shard::create(&config::load(
                &deploy::config_path(&self.dir, &member.name),
                &[],
            )?) {
                // An earlier attempt has created it, and it has been started since.
                Ok(_) | Err(keelhaul_shard::Error::NotEmpty) => {}
                Err(error) => {
                    return Err(error).with_context(|| format!("cannot create {}", member.name));
                }
            }
        }
        Ok(())
    }
}
