//! A cluster on this machine, one process a node.
//!
//! Its folder is one that [`deploy::generate`] fills, with `topology.toml` beside the keys, and
//! with `log`, `pid` and `data` in each node's folder.

mod bundle;
mod change;
mod handover;
mod plan;
mod ports;
mod process;
mod recovery;
mod stuck;
mod unit;
mod version;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use keelhaul_model::ShardId;
use keelhaul_node::{Role, Shutdown, config, files};
use rustix::process::Signal;

pub use change::Part;
pub(crate) use change::take_turn;
pub use plan::Shape;
use process::{PidFile, State};
use stuck::Stuck;
pub use unit::{Status, Unit};

use crate::deploy::{self, Setting, Shards, Topology};
use crate::note;
use crate::timers::{ANSWER_TIMEOUT, DRAIN_TIMEOUT, POLL, PROCESS_TIMEOUT, REFRESH};

const TOPOLOGY: &str = "topology.toml";
/// Exists from before a cluster's first file until its catalog is formatted. No node starts
/// meanwhile, so a creation that was cut short can safely be done again.
const CREATING: &str = "creating";

/// A cluster's folder, and the processes that run from it.
pub struct Cluster {
    dir: PathBuf,
    topology: Topology,
    /// The file that `topology` is from, and its text.
    topology_file: &'static str,
    topology_text: String,
    units: Vec<Unit>,
}

impl Cluster {
    /// The cluster in `dir`.
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        ensure!(dir.join(TOPOLOGY).exists(), "there is no cluster in {}", dir.display());
        let dir = dir.canonicalize()?;
        let topology_text = files::read(&dir.join(TOPOLOGY))?;
        let topology: Topology = config::parse(&topology_text, &dir.join(TOPOLOGY), &[])?;
        topology.check()?;
        Ok(Self {
            units: Unit::all(&dir, &topology),
            dir,
            topology,
            topology_file: TOPOLOGY,
            topology_text,
        })
    }

    /// The cluster in `dir`, made in this `shape` if there is none, with `settings` added to its
    /// configs for good.
    pub fn prepare(dir: &Path, shape: &Shape, settings: &[Setting]) -> anyhow::Result<Self> {
        files::create_folder(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        let dir = &dir.canonicalize()?;
        let _lock = lock(dir)?;
        let is_new = !dir.join(TOPOLOGY).exists();
        let mut topology = if is_new { shape.plan(dir)? } else { Self::open(dir)?.topology };
        shape.check_existing(&topology)?;
        let is_anothers =
            |it: &Unit| it.pid.pid().is_some_and(|it| it.cast_unsigned() != std::process::id());
        let is_in_use =
            topology.single_process && Unit::all(dir, &topology).iter().any(is_anothers);
        ensure!(!is_in_use, "{} is in use", dir.display());
        if matches!(shape, Shape::Cluster { gateway_s3: true, .. }) {
            plan::add_s3_ports(dir, &mut topology.nodes)?;
        }
        settings.iter().try_for_each(|setting| topology.set(setting))?;
        if is_new && !dir.join(CREATING).exists() {
            ensure!(!dir.join("nodes").exists(), "{} has nodes but no {TOPOLOGY}", dir.display());
            files::write(&dir.join(CREATING), "")?;
        }
        let is_creating = dir.join(CREATING).exists();
        deploy::generate(
            &topology,
            dir,
            if is_creating { Shards::MadeAnew } else { Shards::Kept },
        )?;
        files::write(&dir.join(TOPOLOGY), &toml::to_string(&topology)?)?;
        let cluster = Self::open(dir)?;
        if is_creating {
            cluster.units.iter().try_for_each(Unit::format)?;
            fs::remove_file(dir.join(CREATING))?;
            File::open(dir)?.sync_all()?;
        }
        Ok(cluster)
    }

    /// Its folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Its nodes, and their ports.
    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    /// One for each node.
    pub fn units(&self) -> &[Unit] {
        &self.units
    }

    /// Records that this process is the single-process server, and gives its data folder.
    pub fn claim(&self) -> anyhow::Result<PathBuf> {
        let [unit] = &self.units[..] else { bail!("this cluster has several processes") };
        let _lock = lock(&self.dir)?;
        wait(PROCESS_TIMEOUT, || unit.pid.state() != State::Dying);
        unit.pid.claim().with_context(|| format!("{} is in use", self.dir.display()))?;
        version::note(&self.dir)?;
        Ok(unit.data_dir.clone())
    }

    /// Starts whichever nodes are down, and waits until all serve. If they do not, it stops the
    /// ones that it started, unless the root shard waits for an operator, who then needs them.
    pub fn up(&self, shutdown: &Shutdown) -> anyhow::Result<()> {
        let mut started = Vec::new();
        let spawned = self.units.iter().try_for_each(|unit| {
            started.extend(self.spawn(unit)?.then_some(&unit.pid));
            Ok(())
        });
        let result = spawned.and_then(|()| {
            // The root may be waiting for the notes of those that drain.
            wait(ANSWER_TIMEOUT, || {
                shutdown.is_cancelled()
                    || self.units.iter().all(|it| it.is_ready() || it.pid.state() == State::Gone)
            });
            self.start_draining()?;
            self.await_ready(self.units.iter().collect(), shutdown)
        });
        if result.as_ref().is_err_and(|error| !error.is::<Stuck>()) {
            stop(&started, Signal::KILL)?;
        }
        result
    }

    fn await_ready(&self, mut waiting: Vec<&Unit>, shutdown: &Shutdown) -> anyhow::Result<()> {
        // Hundreds of nodes may be starting on a few cores.
        let deadline = Instant::now() + 3 * PROCESS_TIMEOUT;
        let (watched, mut looked, mut waits_since) = (waiting.clone(), Instant::now(), None);
        while let Some(last) = waiting.last() {
            if last.is_ready() {
                waiting.pop();
                continue;
            }
            if let Some(dead) = watched.iter().find(|unit| unit.pid.state() == State::Gone) {
                return Err(dead.failure("stopped"));
            }
            if Instant::now() > deadline {
                return Err(last.failure("does not serve"));
            }
            if looked.elapsed() > REFRESH {
                self.check_root(&mut waits_since)?;
                looked = Instant::now();
            }
            ensure!(!shutdown.is_cancelled(), "interrupted");
            sleep(POLL);
        }
        Ok(())
    }

    /// Starts one node, and waits a little for it to serve if the rest of the cluster allows that.
    pub fn start(&self, name: &str) -> anyhow::Result<()> {
        let Some(unit) = self.units.iter().find(|unit| unit.name == name) else {
            bail!("the cluster in {} has no node {name:?}", self.dir.display());
        };
        if !self.spawn(unit)? {
            // It may have been told to stop a moment ago. Then it is draining, or about to.
            sleep(8 * POLL);
            wait(PROCESS_TIMEOUT, || unit.is_ready() || !self.could_serve(unit));
            self.spawn(unit)?;
        }
        unit.await_alive()?;
        unit.await_its_folder()?;
        wait(2 * ANSWER_TIMEOUT, || unit.is_ready() || !self.could_serve(unit));
        unit.expect_running()
    }

    /// A starting member waits for a majority of its shard that does not count itself, and every
    /// other node for a majority of the root shard.
    fn could_serve(&self, unit: &Unit) -> bool {
        let runs = |unit: &Unit| matches!(unit.pid.state(), State::Running(_));
        let members =
            self.units.iter().filter(|it| it.shard == Some(unit.shard.unwrap_or(ShardId(0))));
        let size = members.clone().count();
        let others = members.filter(|it| it.name != unit.name && runs(it)).count();
        runs(unit) && (self.topology.single_process || others > size / 2)
    }

    /// Starts a node unless it runs. Says whether it did.
    fn spawn(&self, unit: &Unit) -> anyhow::Result<bool> {
        let _lock = lock(&self.dir)?;
        ensure!(!self.dir.join(CREATING).exists(), "the cluster is half made: run `cluster up`");
        // Until its last thread has ended, a killed process keeps its ports and its locks.
        wait(PROCESS_TIMEOUT, || unit.pid.state() != State::Dying);
        if unit.pid.state() != State::Gone {
            return Ok(false);
        }
        ensure!(!self.is_outdated(), "the topology has just changed");
        version::note(&self.dir)?;
        unit.spawn()?;
        Ok(true)
    }

    /// Whether another command has changed the topology since this one read it.
    fn is_outdated(&self) -> bool {
        files::read(&self.dir.join(self.topology_file)).is_ok_and(|text| text != self.topology_text)
    }

    /// Restarts the nodes that die, until `shutdown`. Then stops them all.
    pub fn supervise(mut self, shutdown: &Shutdown) -> anyhow::Result<()> {
        self.supervisor().claim()?;
        while !shutdown.is_cancelled() {
            process::reap_children();
            if self.is_outdated() {
                let open =
                    if self.topology_file == TOPOLOGY { Self::open } else { Self::open_bundle };
                self = open(&self.dir).unwrap_or(self);
            }
            for unit in self.units.iter().filter(|unit| unit.pid.state() == State::Gone) {
                match self.spawn(unit) {
                    Ok(false) => {}
                    Ok(true) => note!("{} had stopped, and is restarted", unit.name),
                    Err(error) => note!("cannot restart {}: {error:#}", unit.name),
                }
            }
            wait(REFRESH / 2, || shutdown.is_cancelled());
        }
        self.stop_nodes(Signal::TERM)
    }

    /// Stops every node: with SIGKILL if `force`, and otherwise after a short drain.
    pub fn down(&self, force: bool) -> anyhow::Result<()> {
        let signal = if force { Signal::KILL } else { Signal::TERM };
        // First, or it would restart them.
        stop(&[&self.supervisor()], signal)?;
        self.stop_nodes(signal)
    }

    fn stop_nodes(&self, signal: Signal) -> anyhow::Result<()> {
        let _lock = lock(&self.dir)?;
        // Fronts and gateways need the others in order to drain, and keepers would set about repairs.
        let order: [&[Role]; 3] = [
            &[Role::S3, Role::Mirror],
            &[Role::Gateway, Role::Keeper],
            &[Role::Storage, Role::Catalog],
        ];
        for roles in order {
            let units = self.units.iter().filter(|unit| roles.contains(&unit.role));
            let retired = Vec::from_iter(units.clone().flat_map(Unit::retired));
            stop(&units.map(|unit| &unit.pid).chain(&retired).collect::<Vec<_>>(), signal)?;
        }
        if self.topology.single_process {
            // A recovery may have left these running.
            let apart = Unit::apart(&self.dir, &self.topology);
            stop(&Vec::from_iter(apart.iter().map(|unit| &unit.pid)), signal)?;
        }
        self.stop_removed(signal)
    }

    /// Stops for good the nodes that were started from this folder, and have since left its topology.
    pub fn down_removed(&self, force: bool) -> anyhow::Result<()> {
        let _lock = lock(&self.dir)?;
        self.release_removed()?;
        self.stop_removed(if force { Signal::KILL } else { Signal::TERM })
    }

    /// Starts the nodes that have left the topology before their data was known to have moved. The
    /// others may have taken their ports, so this comes after those have started.
    fn start_draining(&self) -> anyhow::Result<()> {
        // A member that has moved to another machine must not run here too.
        let elsewhere = fs::read_to_string(self.dir.join(deploy::ELSEWHERE)).unwrap_or_default();
        for unit in self.draining().filter(|unit| elsewhere.lines().all(|name| name != unit.name)) {
            if !unit.has_data() {
                note!("{} has been removed, and is not started: its disk is empty", unit.name);
            } else if self.spawn(&unit)? {
                note!("{} has been removed, and is started in case it still drains", unit.name);
            }
        }
        Ok(())
    }

    fn release_removed(&self) -> anyhow::Result<()> {
        Ok(self.draining().try_for_each(|unit| unit.release())?)
    }

    fn draining(&self) -> impl Iterator<Item = Unit> {
        self.unlisted().filter_map(|name| Unit::draining(&self.dir, &name))
    }

    fn stop_removed(&self, signal: Signal) -> anyhow::Result<()> {
        let pids = Vec::from_iter(self.removed().iter().map(|name| self.pid_file(name)));
        stop(&Vec::from_iter(&pids), signal)
    }

    /// The nodes that have left the topology, and still run.
    pub fn removed(&self) -> Vec<String> {
        self.unlisted().filter(|name| self.pid_file(name).state() != State::Gone).collect()
    }

    /// The names of the nodes' folders that the topology does not account for.
    fn unlisted(&self) -> impl Iterator<Item = String> {
        let folders = fs::read_dir(self.dir.join("nodes")).into_iter().flatten().flatten();
        let names = folders.filter_map(|it| it.file_name().into_string().ok());
        names.filter(|name| self.topology.nodes.iter().all(|node| node.name != *name))
    }

    fn pid_file(&self, name: &str) -> PidFile {
        PidFile::new(deploy::node_dir(&self.dir, name).join("pid"))
    }

    fn supervisor(&self) -> PidFile {
        PidFile::new(self.dir.join("pid"))
    }
}

/// Returns once the processes are gone, killing those that `signal` does not end.
fn stop(processes: &[&PidFile], signal: Signal) -> anyhow::Result<()> {
    let all_gone = || processes.iter().all(|process| process.state() == State::Gone);
    for (signal, timeout) in [(signal, DRAIN_TIMEOUT), (Signal::KILL, PROCESS_TIMEOUT)] {
        for process in processes {
            process.signal(signal);
            process.signal(Signal::CONT);
        }
        if wait(timeout, all_gone) {
            return Ok(());
        }
    }
    bail!("some nodes outlive SIGKILL; is a disk stuck?")
}

/// Says whether `condition` came true in time.
fn wait(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() {
        if Instant::now() >= deadline {
            return false;
        }
        sleep(POLL);
    }
    true
}

/// Keeps other `keelhaul` commands from changing what is in `dir`, until the file is dropped.
fn lock(dir: &Path) -> anyhow::Result<File> {
    let locked = File::open(dir).and_then(|file| file.lock().map(|()| file));
    locked.with_context(|| format!("cannot lock {}", dir.display()))
}
