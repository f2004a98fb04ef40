//! The nodes of one machine of a larger cluster.

use std::path::Path;

use anyhow::ensure;
use keelhaul_node::{Role, config, files};

use super::{Cluster, Unit, lock};
use crate::deploy::{MACHINE, Topology};

impl Cluster {
    /// The nodes in a bundle that [`write_bundles`](crate::deploy::write_bundles) has made. They can
    /// be started and stopped. The cluster's shape is changed where its keys are.
    pub fn open_bundle(dir: &Path) -> anyhow::Result<Self> {
        ensure!(dir.join(MACHINE).exists(), "{} is not a machine's bundle", dir.display());
        let dir = dir.canonicalize()?;
        let topology_text = files::read(&dir.join(MACHINE))?;
        let topology: Topology = config::parse(&topology_text, &dir.join(MACHINE), &[])?;
        topology.check_nodes()?;
        let units = Unit::all(&dir, &topology);
        Ok(Self { units, dir, topology, topology_file: MACHINE, topology_text })
    }

    /// Prepares the data folders of the catalog members that have never been started here. If all
    /// have been, perhaps too early, it prepares them all, but one that has ever served is refused.
    pub fn create_members(&self) -> anyhow::Result<()> {
        let _lock = lock(&self.dir)?;
        let members = || self.units.iter().filter(|unit| unit.role == Role::Catalog);
        let has_new = members().any(|member| !member.has_run());
        members().filter(|member| !(has_new && member.has_run())).try_for_each(Unit::create)
    }

    /// Starts whichever nodes are down. They may not serve until other machines have done the same.
    pub fn launch(&self) -> anyhow::Result<()> {
        self.units.iter().try_for_each(|unit| self.spawn(unit).map(drop))?;
        self.units.iter().try_for_each(Unit::await_alive)?;
        self.units.iter().try_for_each(Unit::await_its_folder)?;
        self.units.iter().try_for_each(Unit::expect_running)?;
        self.start_draining()
    }
}
