//! One process of a local cluster.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, anyhow, ensure};
use keelhaul_model::ShardId;
use keelhaul_node::Role;
use serde::Serialize;

use super::process::{PidFile, State, listens};
use super::wait;
use crate::deploy::{self, Node, Topology};
use crate::timers::{ANSWER_TIMEOUT, PROCESS_TIMEOUT, REFRESH};

/// In the folder of a node that was added, until it has been formatted. It has never run.
const UNFORMATTED: &str = "unformatted";
/// In the folder of a node that keeps data, from its first start until its removal is known to have
/// ended. It holds the node's role, which the topology may no longer give.
const NEEDED: &str = "needed";
/// Begins the name of the pid file of a front that has a successor, and may still serve downloads.
const RETIRED: &str = "retired-";
const LOG_TAIL_BYTES: u64 = 2000;

/// One node of a local cluster, whether or not it is running.
pub struct Unit {
    pub(super) name: String,
    /// The node that answers at `metrics`.
    signs_as: String,
    pub(super) role: Role,
    pub(super) shard: Option<ShardId>,
    pub(super) pid: PidFile,
    arguments: Vec<PathBuf>,
    is_only_for_recovery: bool,
    pub(super) address: String,
    metrics: String,
    folder: PathBuf,
    pub(super) data_dir: PathBuf,
    /// Where in its log the run begins that this process last started.
    log_start: AtomicU64,
}

/// An entry of `cluster status`.
#[derive(Serialize)]
pub struct Status {
    /// The node's name.
    pub name: String,
    /// What it does.
    pub role: Role,
    /// `None` when it is down.
    pub pid: Option<i32>,
    /// Where it listens.
    pub address: String,
    /// The URL of its metrics.
    pub metrics: String,
    /// What stands for its disk.
    pub data_dir: PathBuf,
    /// The file that it logs to.
    pub log: PathBuf,
}

impl Unit {
    pub(super) fn all(dir: &Path, topology: &Topology) -> Vec<Self> {
        if !topology.single_process {
            return Self::apart(dir, topology);
        }
        // The one process goes by its gateway's addresses, and keeps all its data in one folder.
        let serve = |gateway| Self {
            name: "serve".into(),
            pid: PidFile::new(dir.join("serve.pid")),
            arguments: vec!["serve".into(), dir.to_owned()],
            folder: dir.to_owned(),
            data_dir: dir.join("data"),
            ..Self::new(dir, topology, gateway)
        };
        topology.of(Role::Gateway).take(1).map(serve).collect()
    }

    /// One for each node. A single server's run apart only to be salvaged, so that one can answer without another.
    pub(super) fn apart(dir: &Path, topology: &Topology) -> Vec<Self> {
        let unit = |node| {
            let mut unit = Self::new(dir, topology, node);
            unit.arguments
                .extend(topology.single_process.then(|| "--set=node.skip_levels=true".into()));
            unit
        };
        topology.nodes.iter().map(unit).collect()
    }

    /// Whether it is a single server.
    pub(super) fn is_server(&self) -> bool {
        self.arguments[0] == Path::new("serve")
    }

    fn new(dir: &Path, topology: &Topology, node: &Node) -> Self {
        let folder = deploy::node_dir(dir, &node.name);
        let is_member = node.role == Role::Catalog;
        let config = deploy::config_path(dir, &node.name);
        Self {
            name: node.name.clone(),
            signs_as: node.name.clone(),
            role: node.role,
            shard: is_member.then(|| node.shard.unwrap_or(ShardId(0))),
            pid: PidFile::new(folder.join("pid")),
            arguments: vec![node.role.as_str().into(), "--config".into(), config],
            is_only_for_recovery: false,
            log_start: AtomicU64::new(0),
            address: topology.address(node),
            metrics: topology.machine(node).address(node.metrics_port()),
            data_dir: folder.join(node.data_dir()),
            folder,
        }
    }

    /// A member is then started only to be salvaged, and ends with this process on Ctrl-C.
    pub(super) fn for_salvage(self) -> Self {
        Self { is_only_for_recovery: self.role == Role::Catalog, ..self }
    }

    /// How it stands at this moment.
    pub fn status(&self) -> Status {
        Status {
            name: self.name.clone(),
            role: self.role,
            pid: self.pid.pid(),
            address: self.address.clone(),
            metrics: format!("http://{}/metrics", self.metrics),
            data_dir: self.data_dir.clone(),
            log: self.log(),
        }
    }

    /// Whether a node of this name has a folder, other than that of one which has never run.
    pub(super) fn is_home_used(dir: &Path, name: &str) -> io::Result<bool> {
        let folder = deploy::node_dir(dir, name);
        Ok(folder.try_exists()? && !folder.join(UNFORMATTED).try_exists()?)
    }

    /// A node that has left the topology, if the cluster may still need its data.
    pub(super) fn draining(dir: &Path, name: &str) -> Option<Self> {
        let folder = deploy::node_dir(dir, name);
        let role = fs::read_to_string(folder.join(NEEDED)).ok()?;
        let role = [Role::Storage, Role::Catalog].into_iter().find(|it| it.as_str() == role)?;
        let config: toml::Table =
            keelhaul_node::config::load(&deploy::config_path(dir, name), &[]).ok()?;
        let data_dir =
            folder.join(config.get("data_dir").and_then(|it| it.as_str()).unwrap_or("data"));
        Some(Self {
            name: name.to_owned(),
            signs_as: name.to_owned(),
            role,
            shard: None,
            pid: PidFile::new(folder.join("pid")),
            arguments: vec![
                role.as_str().into(),
                "--config".into(),
                deploy::config_path(dir, name),
            ],
            is_only_for_recovery: false,
            log_start: AtomicU64::new(0),
            address: String::new(),
            metrics: String::new(),
            data_dir,
            folder,
        })
    }

    /// A disk that has been taken away, or is not mounted, leaves an empty folder or none.
    pub(super) fn has_data(&self) -> bool {
        let mut entries = fs::read_dir(&self.data_dir).into_iter().flatten().flatten();
        entries.any(|entry| entry.file_name() != "lost+found")
    }

    /// Records that it need never be started again.
    pub(super) fn release(&self) -> io::Result<()> {
        fs::remove_file(self.folder.join(NEEDED))
    }

    /// Makes a clean folder for a node that is about to join the topology.
    pub(super) fn prepare_home(dir: &Path, node: &Node) -> anyhow::Result<()> {
        Self::clear_home(dir, node)?;
        Ok(keelhaul_node::files::write(&deploy::node_dir(dir, &node.name).join(UNFORMATTED), "")?)
    }

    /// The same, for one that is to start as if it had lost its disk.
    pub(super) fn clear_home(dir: &Path, node: &Node) -> anyhow::Result<()> {
        let folder = deploy::node_dir(dir, &node.name);
        ensure!(
            !Self::is_home_used(dir, &node.name)?,
            "{} may hold data that is still needed; once `cluster apply` has succeeded without \
             that node, stop it and move its folder away",
            folder.display()
        );
        if folder.exists() {
            fs::remove_dir_all(&folder)?;
        }
        Ok(())
    }

    /// Empties the data folder of a stopped node, which may be a mount point, and forgets its runs.
    pub(super) fn make_new(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.data_dir).into_iter().flatten() {
            let path = entry?.path();
            if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
        }
        if self.has_run() { fs::remove_file(self.folder.join("pid")) } else { Ok(()) }
    }

    pub(super) fn has_run(&self) -> bool {
        self.folder.join("pid").exists()
    }

    /// Makes the data folder of a node in a shard or a cluster that has never run.
    pub(super) fn format(&self) -> anyhow::Result<()> {
        if self.role != Role::Catalog {
            return Ok(keelhaul_node::files::create_folder(&self.data_dir)?);
        }
        if self.data_dir.exists() {
            fs::remove_dir_all(&self.data_dir)?;
        }
        self.create()
    }

    /// Prepares a catalog member's data folder, unless the member has served from it.
    pub(super) fn create(&self) -> anyhow::Result<()> {
        let status = self
            .with_arguments(&mut Command::new(std::env::current_exe()?))?
            .arg("--create")
            .status()?;
        if status.success() { Ok(()) } else { Err(self.failure("could not be formatted")) }
    }

    /// Starts the process in a group of its own, so that it outlives this one and hears no Ctrl-C.
    pub(super) fn spawn(&self) -> anyhow::Result<()> {
        if self.folder.join(UNFORMATTED).exists() {
            self.format()?;
            fs::remove_file(self.folder.join(UNFORMATTED))?;
            File::open(&self.folder)?.sync_all()?;
        }
        let needed = self.folder.join(NEEDED);
        if matches!(self.role, Role::Storage | Role::Catalog) && !needed.exists() {
            keelhaul_node::files::write(&needed, self.role.as_str())?;
        }
        // A process that no file names could never be stopped. So it ends at once if this one fails, or
        // is killed, before it has recorded that.
        let gate = ["-c", r#"read _ && exec "$0" "$@" </dev/null; kill $$"#];
        let mut shell = Command::new("/bin/sh");
        let command = self.with_arguments(shell.args(gate).arg(std::env::current_exe()?))?;
        match self.is_only_for_recovery {
            true => command.arg("--set=only_recovery=true"),
            false => command.process_group(0),
        };
        let child = command.stdin(Stdio::piped()).spawn();
        let child = child.with_context(|| format!("cannot start {}", self.name))?;
        self.pid.record(child.id())?;
        Ok(child.stdin.context("it has no input")?.write_all(b"\n")?)
    }

    fn with_arguments<'a>(&self, command: &'a mut Command) -> anyhow::Result<&'a mut Command> {
        let log = File::options().create(true).append(true).open(self.log())?;
        self.log_start.store(log.metadata()?.len(), Ordering::Relaxed);
        Ok(command.args(&self.arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log))
    }

    /// Waits until a process that was just started has read its config and answers.
    pub(super) fn await_alive(&self) -> anyhow::Result<()> {
        let is_alive = || self.answers("/healthz");
        wait(2 * ANSWER_TIMEOUT, || is_alive() || self.pid.state() == State::Gone);
        self.expect_running()
    }

    /// Whether it runs, and has yet to accept its data folder.
    pub(super) fn is_opening(&self) -> bool {
        match self.role {
            Role::Catalog => self.listens_at(&self.address) == Some(false),
            // It listens meanwhile, to say that it is starting. It has no metrics of its store yet.
            Role::Storage => {
                let metrics = keelhaul_node::http::get(&self.metrics, "/metrics", ANSWER_TIMEOUT);
                let has_store = metrics.unwrap_or_default().contains("keelhaul_storage_chunks");
                self.listens_at(&self.address).is_some_and(|listens| !(listens && has_store))
            }
            _ => false,
        }
    }

    /// Waits until it has accepted its data folder, or has stopped.
    /// One that is too slow may yet refuse the folder, so that is an error, but it is left running.
    pub(super) fn await_its_folder(&self) -> anyhow::Result<()> {
        if wait(3 * PROCESS_TIMEOUT, || !self.is_opening()) {
            Ok(())
        } else {
            Err(self.failure("runs, but is still opening its data folder"))
        }
    }

    /// `None` if it has stopped.
    fn listens_at(&self, address: &str) -> Option<bool> {
        let port = address.rsplit(':').next()?.parse().ok()?;
        let listens = listens(self.pid.pid()?, port);
        // A process that has ended meanwhile cannot be looked into either.
        self.pid.pid().map(|_| listens)
    }

    pub(super) fn is_alive(&self) -> bool {
        let page = keelhaul_node::http::get(&self.metrics, "/healthz", ANSWER_TIMEOUT);
        page.is_ok() && self.pid.pid().is_some()
    }

    pub(super) fn has_freed_ports(&self) -> bool {
        [&self.address, &self.metrics].into_iter().all(|address| {
            TcpStream::connect(address)
                .is_err_and(|it| it.kind() == io::ErrorKind::ConnectionRefused)
        })
    }

    /// Keeps track of its process, whose place another is about to take.
    pub(super) fn retire(&self) -> anyhow::Result<()> {
        self.retired().filter(|it| it.state() == State::Gone).try_for_each(|it| it.remove())?;
        let Some(pid) = self.pid.pid() else { return Ok(()) };
        Ok(fs::copy(self.folder.join("pid"), self.folder.join(format!("{RETIRED}{pid}")))
            .map(drop)?)
    }

    /// The processes that it has had before, and that may still run.
    pub(super) fn retired(&self) -> impl Iterator<Item = PidFile> {
        let files = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let files = files.filter(|it| it.file_name().to_string_lossy().starts_with(RETIRED));
        files.map(|it| PidFile::new(it.path()))
    }

    pub(super) fn expect_running(&self) -> anyhow::Result<()> {
        self.pid.pid().map(drop).ok_or_else(|| self.failure("stopped"))
    }

    /// Whether it serves. A storage node may take days more to catch up.
    pub(super) fn is_ready(&self) -> bool {
        self.answers("/servez")
    }

    /// The answer of another program that has the port does not count.
    fn answers(&self, path: &str) -> bool {
        let page = keelhaul_node::http::get(&self.metrics, path, REFRESH).unwrap_or_default();
        let signature = |pid: i32| keelhaul_node::signature(&self.signs_as, pid.cast_unsigned());
        self.pid.pid().is_some_and(|pid| page.ends_with(&signature(pid)))
    }

    /// An error that shows the end of the node's log, where the reason is.
    pub(super) fn failure(&self, what: &str) -> anyhow::Error {
        let read_tail = || -> io::Result<String> {
            let mut log = File::open(self.log())?;
            let start = log.metadata()?.len().saturating_sub(LOG_TAIL_BYTES);
            log.seek(SeekFrom::Start(start.max(self.log_start.load(Ordering::Relaxed))))?;
            let mut tail = Vec::new();
            log.read_to_end(&mut tail)?;
            Ok(String::from_utf8_lossy(tail.trim_ascii_end()).into_owned())
        };
        let tail = read_tail().unwrap_or_default();
        anyhow!("{} {what}. The end of {}:\n{tail}", self.name, self.log().display())
    }

    fn log(&self) -> PathBuf {
        self.folder.join("log")
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_strangers_answer_does_not_count_for_a_process_that_cannot_be_looked_into() {
        let (dir, listener) =
            (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let port = listener.local_addr().unwrap().port() - 1;
        let topology = format!(
            "machines.m.host = '127.0.0.1'
             nodes = [{{ name = 'g', role = 'gateway', machine = 'm', port = {port} }}]"
        );
        let unit = Unit::all(dir.path(), &toml::from_str(&topology).unwrap()).remove(0);
        let mut node = Command::new("sleep").arg("60").spawn().unwrap();
        unit.pid.record(node.id()).unwrap();
        let signatures = [None, Some(("g", 1)), Some(("other", node.id())), Some(("g", node.id()))];
        std::thread::spawn(move || {
            for (signer, mut peer) in signatures.into_iter().zip(listener.incoming().flatten()) {
                let signature = signer.map(|(name, pid)| keelhaul_node::signature(name, pid));
                let signature = signature.unwrap_or_default();
                _ = peer.read(&mut [0; 4096]);
                _ = write!(peer, "HTTP/1.0 200 OK\r\n\r\nready\n{signature}");
            }
        });
        let without_capabilities = move || {
            // Root can then no more see a process's sockets than another user can.
            let mut sets = rustix::thread::capabilities(None).unwrap();
            sets.effective = rustix::thread::CapabilitySet::empty();
            rustix::thread::set_capabilities(None, sets).unwrap();
            signatures.map(|_| unit.is_ready())
        };
        let answers = std::thread::spawn(without_capabilities).join().unwrap();
        node.kill().unwrap();
        node.wait().unwrap();
        assert_eq!(answers, [false, false, false, true]);
    }
}
