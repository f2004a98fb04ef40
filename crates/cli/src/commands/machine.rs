//! `keelhaul machine`: runs the nodes of one machine's bundle, where systemd does not.

use std::path::PathBuf;

use keelhaul_admin::local::Cluster;
use keelhaul_admin::say;
use keelhaul_node::process::shutdown_on_signal;

use super::cluster::print_status;
use crate::runtime;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Start the nodes that are down. They serve once enough other machines have started theirs
    Up {
        /// One of the folders that `keelhaul generate --bundles` has made
        bundle: PathBuf,
        /// First prepare the catalog members, for a new cluster or a new shard, or when `recover` says
        /// so. Never use it otherwise, not even on a machine that has lost its disk
        #[arg(long)]
        create: bool,
        /// Return once they run, and restart nothing. Without this, stay, restart the nodes that
        /// die, and stop them all on Ctrl-C
        #[arg(long)]
        detach: bool,
    },
    /// List the nodes, and which of them run
    Status {
        bundle: PathBuf,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Stop the nodes. The data stays
    Down {
        bundle: PathBuf,
        /// Kill them at once, with no drain
        #[arg(long)]
        force: bool,
        /// Stop only those that have been removed from the bundle
        #[arg(long)]
        removed: bool,
    },
}

pub(crate) fn run(command: Command) -> anyhow::Result<()> {
    match command {
        // The work blocks this thread, while the runtime's own listens for signals.
        Command::Up { bundle, create, detach } => runtime::block_on(Some(1), async {
            let (shutdown, machine) = (shutdown_on_signal()?, Cluster::open_bundle(&bundle)?);
            if create {
                machine.create_members()?;
            }
            machine.launch()?;
            say!("{} nodes are running.", machine.units().len());
            if detach { Ok(()) } else { machine.supervise(&shutdown) }
        }),
        Command::Status { bundle, json } => print_status(&Cluster::open_bundle(&bundle)?, json),
        Command::Down { bundle, force, removed } => {
            let machine = Cluster::open_bundle(&bundle)?;
            if removed { machine.down_removed(force) } else { machine.down(force) }
        }
    }
}
