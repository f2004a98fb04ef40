//! A cluster whose power, disks, links and clocks can fail.
//!
//! All of it is done from outside the nodes, so it works on release builds too.

mod clock;
mod disk;
mod network;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::ops::Deref;
use std::process::Command;
use std::{env, io, panic, thread};

use rustix::mount::{MountPropagationFlags, mount_change};
use rustix::process::Signal;
use rustix::thread::UnshareFlags;

use clock::Clocks;
pub use clock::{skew_node, skew_program};
pub use disk::{Disk, Image, Loss};
pub use network::{CLIENTS, Network};

use crate::programs::stdout_of;
use crate::{Builder, Cluster};

/// A [`Cluster`] in network and mount namespaces of its own, on [`Disk`]s.
///
/// The namespaces end with their last process, and a cluster's processes end with the test however
/// it ends. So no mount or firewall rule is ever left behind, or seen by the rest of the machine.
pub struct Lab {
    // First, so that the nodes are gone before their disks are.
    cluster: Cluster,
    disks: BTreeMap<String, Disk>,
    network: Network,
    clocks: Clocks,
}

impl Deref for Lab {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Lab {
    /// Starts a cluster and runs `test` on it, on a thread that is inside the namespaces, as is all
    /// that it starts.
    ///
    /// Where a lab cannot be had, it says why and gives `None`; or it panics, if `CI` is `true`.
    pub fn run<T: Send>(builder: Builder, test: impl FnOnce(&Self) -> T + Send) -> Option<T> {
        isolated(|| test(&Self::start(builder.start(), "")))
    }

    /// The same with `keelhaul serve`, whose disk is called `serve`. The disk takes the place of
    /// `folder` in the server's data folder, or if that is empty, of all of it.
    pub fn serve<T: Send>(folder: &str, test: impl FnOnce(&Self) -> T + Send) -> Option<T> {
        isolated(|| test(&Self::start(Cluster::builder().serve(), folder)))
    }

    /// Moves `folder` of each data folder of a cluster, which was made in the usual way, on to our
    /// disks.
    fn start(cluster: Cluster, folder: &str) -> Self {
        cluster.kill_all();
        let nodes = cluster.nodes();
        let disks = (nodes.iter())
            .filter(|node| {
                matches!(node.role.as_str(), "storage" | "catalog") || node.name == "serve"
            })
            .map(|node| (node.name.clone(), Disk::in_place_of(&node.data_dir.join(folder))))
            .collect();
        let (network, clocks) = (Network::new(&cluster), Clocks::new(&cluster));
        let lab = Self { cluster, disks, network, clocks };
        lab.start_all();
        lab
    }

    /// The disk of a storage node or a catalog member.
    #[track_caller]
    pub fn disk(&self, name: &str) -> &Disk {
        self.disks.get(name).unwrap_or_else(|| panic!("{name} has no disk"))
    }

    /// Every disk, by its node's name.
    pub fn disks(&self) -> &BTreeMap<String, Disk> {
        &self.disks
    }

    /// The links between the nodes, and to their clients.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Makes a node's wall clock wrong by so much, at once and across restarts.
    pub fn skew_clock(&self, name: &str, milliseconds: i64) {
        self.clocks.skew(name, milliseconds);
    }

    /// Stops these nodes at one moment, and makes their disks forget what was not synced. They stay
    /// down. Their peers see the connections reset, unless [`Network::isolate`] comes first.
    pub fn cut_power(&self, names: &[&str], loss: Loss) {
        let nodes = self.nodes().into_iter().filter(|node| names.contains(&node.name.as_str()));
        nodes.filter_map(|node| node.pid).for_each(|pid| self.send(pid, Signal::KILL));
        let disks = || names.iter().filter_map(|&name| self.disks.get(name));
        // Before the wait for them to die, in which a sync that is under way could finish.
        disks().for_each(Disk::unplug);
        names.iter().for_each(|name| self.kill(name));
        disks().for_each(|disk| disk.insert(disk.image().after_power_cut(loss)));
    }

    /// [`cut_power`](Self::cut_power) to every node.
    pub fn cut_all_power(&self, loss: Loss) {
        let nodes = self.nodes();
        self.cut_power(&nodes.iter().map(|node| node.name.as_str()).collect::<Vec<_>>(), loss);
    }

    /// Kills a node and gives it a disk that holds `image`. It stays down.
    pub fn swap_disk(&self, name: &str, image: Image) {
        self.kill(name);
        self.disk(name).insert(image);
    }

    /// Kills a node and gives it an empty disk. It stays down.
    pub fn lose_disk(&self, name: &str) {
        self.swap_disk(name, Image::default());
    }
}

/// Runs `test` in network and mount namespaces of its own, as [`Lab::run`] does, but with no cluster.
pub fn isolated<T: Send>(test: impl FnOnce() -> T + Send) -> Option<T> {
    let inside = || {
        enter_namespaces().map(|()| {
            stdout_of(Command::new("ip").args(["link", "set", "lo", "up"]));
            test()
        })
    };
    let outcome = thread::scope(|scope| scope.spawn(inside).join());
    match outcome.unwrap_or_else(|failure| panic::resume_unwind(failure)) {
        Ok(result) => Some(result),
        Err(lack) => {
            let message = format!("faults of power, disks, links and clocks need {lack}");
            assert!(!env::var("CI").is_ok_and(|ci| ci == "true"), "{message}");
            // Not `eprintln!`, which the harness hides when a test passes.
            let test = thread::current().name().unwrap_or("a test").to_owned();
            writeln!(io::stderr(), "LEFT OUT: {test}: {message}").ok();
            None
        }
    }
}

/// Moves this thread alone. An error says what is missing.
#[expect(unsafe_code, reason = "there is no safe call for it")]
fn enter_namespaces() -> Result<(), String> {
    let fuse = File::options().read(true).write(true).open("/dev/fuse");
    fuse.map_err(|error| format!("root and /dev/fuse: {error}"))?;
    let namespaces = UnshareFlags::NEWNS | UnshareFlags::NEWNET;
    // SAFETY: the hazard is in unsharing the table of file descriptors, which this does not.
    unsafe { rustix::thread::unshare_unsafe(namespaces) }
        .and_then(|()| {
            mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)
        })
        .map_err(|error| format!("root, for namespaces: {error}"))?;
    for (tool, probe) in [("nft", "list ruleset"), ("tc", "qdisc"), ("setpriv", "--version")] {
        let output = Command::new(tool).args(probe.split(' ')).output();
        if !output.is_ok_and(|output| output.status.success()) {
            return Err(format!("a working `{tool}`; `make setup` installs it"));
        }
    }
    Ok(())
}
