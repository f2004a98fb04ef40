//! A bundle is a folder with all that one machine needs, and no secret of any other's.
//!
//! ```text
//! BUNDLE/machine.toml    the machine's share of the topology, for `keelhaul machine`
//! BUNDLE/units           the names of its nodes' systemd units
//! BUNDLE/elsewhere       the names of the catalog members on other machines
//! BUNDLE/nodes/NAME/     each node's config and keys
//! ```

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use keelhaul_node::{Role, files};

use super::{Topology, node_dir};

/// The file that makes a folder a bundle.
pub(crate) const MACHINE: &str = "machine.toml";
/// Tells a member that has moved away from one whose shard is being removed.
pub(crate) const ELSEWHERE: &str = "elsewhere";

/// Writes `out/MACHINE` for each machine, from what [`generate`](super::generate) has put in `dir`.
/// A bundle that is there already is brought up to date, and keeps its nodes' data.
pub fn write_bundles(topology: &Topology, dir: &Path, out: &Path) -> anyhow::Result<()> {
    for (name, machine) in &topology.machines {
        let is_plain = Path::new(name).file_name().is_some_and(|file| file == name.as_str());
        ensure!(is_plain, "the machine {name:?} has no name that a folder could have");
        let bundle = out.join(name);
        let share = Topology {
            machines: [(name.clone(), machine.clone())].into(),
            nodes: topology.nodes.iter().filter(|node| node.machine == *name).cloned().collect(),
            ..Topology::default()
        };
        // A node that has been removed may still drain, and then needs a new generation or authority too.
        let present = fs::read_dir(bundle.join("nodes")).into_iter().flatten().flatten();
        let removed = present.filter_map(|it| it.file_name().into_string().ok()).filter(|name| {
            topology.nodes.iter().all(|node| node.name != *name) && node_dir(dir, name).exists()
        });
        for name in removed.chain(share.nodes.iter().map(|node| node.name.clone())) {
            let (from, to) = (node_dir(dir, &name), node_dir(&bundle, &name));
            copy_files(&from, &to).with_context(|| format!("cannot copy {}", from.display()))?;
        }
        let units = share.nodes.iter().map(|it| format!("keelhaul-{}@{}\n", it.role, it.name));
        files::write(&bundle.join("units"), &units.collect::<String>())?;
        let elsewhere = topology.of(Role::Catalog).filter(|node| node.machine != *name);
        let elsewhere = elsewhere.map(|node| format!("{}\n", node.name));
        files::write(&bundle.join(ELSEWHERE), &elsewhere.collect::<String>())?;
        files::write(&bundle.join(MACHINE), &toml::to_string(&share)?)?;
    }
    Ok(())
}

fn copy_files(from: &Path, to: &Path) -> anyhow::Result<()> {
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.path().is_file() {
            files::write_private(&to.join(entry.file_name()), &files::read(&entry.path())?)?;
        }
    }
    Ok(())
}
