//! A running cluster, and the faults that can be done to it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::ToSocketAddrs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value;

use crate::crashes::Crashes;
use crate::programs::stdout_of;
use crate::wait::comes_true;
use crate::{Builder, TIMEOUT, keelhaul, wait_until};

/// Waits for its input to close, which happens however the test ends, even by SIGKILL.
const JANITOR: &str = r#"read _; "$0" cluster down --force "$1" 2>/dev/null
    grep -o " $1/[^ ]*" /proc/self/mounts | xargs -r umount -l; rm -rf "$1""#;

/// How much of each node's log a failed test shows.
const LOG_LINES: usize = 25;

/// A running cluster in a temporary folder. Both go when it is dropped.
///
/// That fails the test if a node has panicked, or has ended by itself. A test that wants one to stop
/// says so, with [`wait_stopped`](Self::wait_stopped) or [`excuse_exit`](Self::excuse_exit). So does a
/// kill that the test did not ask for, such as the kernel's when memory is short.
pub struct Cluster {
    dir: PathBuf,
    environment: Vec<(String, String)>,
    launches: Mutex<BTreeMap<String, Launch>>,
    janitor: Child,
    crashes: Mutex<Crashes>,
}

/// What sets one node's process apart from the others.
#[derive(Clone, Default)]
struct Launch {
    environment: BTreeMap<String, String>,
    group: Option<u32>,
}

/// A node, as `keelhaul cluster status` describes it.
#[derive(Clone, Debug, Deserialize)]
pub struct NodeStatus {
    /// Such as `storage-0`.
    pub name: String,
    /// `gateway`, `storage`, `catalog` or `keeper`.
    pub role: String,
    /// `None` when it is down.
    pub pid: Option<i32>,
    /// Where it serves.
    pub address: String,
    /// The URL of its metrics.
    pub metrics: String,
    /// Its disk.
    pub data_dir: PathBuf,
    /// Its log file.
    pub log: PathBuf,
}

impl NodeStatus {
    /// Whether it says that it serves, though it may have yet to catch up.
    pub fn is_ready(&self) -> bool {
        self.get("/readyz").or_else(|| self.get("/servez")).is_some()
    }

    /// As [`Cluster::metric`], or `None` if it does not answer.
    pub fn metric(&self, metric: &str) -> Option<f64> {
        let text = self.get("/metrics")?;
        fn split(series: &str) -> (&str, &str) {
            series.trim_end_matches('}').split_once('{').unwrap_or((series, ""))
        }
        let (wanted, label) = split(metric);
        let samples = text.lines().filter_map(|line| {
            let (series, value) = line.rsplit_once(' ')?;
            let (found, labels) = split(series);
            (found == wanted && labels.contains(label)).then(|| value.parse::<f64>().ok())?
        });
        Some(samples.fold(0.0, |sum, sample| sum + sample))
    }

    fn get(&self, path: &str) -> Option<String> {
        let token = std::fs::read_to_string(self.log.with_file_name("metrics.token")).ok();
        let (token, address) = (token.as_deref().map(str::trim), self.metrics.split('/').nth(2)?);
        keelhaul_node::http::get_as(token, address, path, TIMEOUT).ok()
    }
}

/// The body of a page at `address`, if it answers 200.
pub fn http_get(address: impl ToSocketAddrs, path: &str) -> Option<String> {
    keelhaul_node::http::get(address, path, TIMEOUT).ok()
}

impl Cluster {
    /// Starts the default cluster.
    pub fn start() -> Self {
        Self::builder().start()
    }

    /// Describes another.
    pub fn builder() -> Builder {
        Builder::default()
    }

    pub(crate) fn up(builder: Builder) -> Self {
        let cluster = Self::empty(&builder);
        let no_cache = (!builder.is_caching).then_some("--set=gateway.cache=0B");
        stdout_of(cluster.control("up").arg("--detach").args(no_cache).args(builder.arguments));
        cluster.crashes.lock().look();
        cluster
    }

    pub(crate) fn serve(builder: Builder) -> Self {
        let cluster = Self::empty(&builder);
        cluster.start_server(&builder.arguments);
        cluster
    }

    /// The cluster whose folder is packed in `archive`. It is not started. Its ports are fixed, so
    /// it must be [`isolated`](crate::isolated).
    pub fn unpack(archive: &Path) -> Self {
        let cluster = Self::empty(&Builder::default());
        stdout_of(Command::new("tar").arg("-xf").arg(archive).arg("-C").arg(&cluster.dir));
        cluster
    }

    /// Runs `keelhaul serve` on the folder, and waits until it is ready.
    pub fn start_server(&self, arguments: &[String]) {
        let log = File::options().create(true).append(true).open(self.dir.join("log"));
        let mut command = self.command();
        command.arg("serve").arg(&self.dir).args(arguments);
        command.stdout(Stdio::null()).stderr(log.expect("a log file"));
        let mut server = command.spawn().expect("keelhaul serve");
        wait_until("the server has made its folder", || {
            assert_eq!(server.try_wait().ok().flatten(), None, "the server stopped");
            self.dir.join("serve.pid").exists()
        });
        wait_until("the server is ready", || self.get("serve", "/readyz").is_some());
    }

    fn empty(builder: &Builder) -> Self {
        let environment = builder.environment.clone();
        let dir = tempfile::Builder::new().prefix("keelhaul-test-").tempdir();
        let dir = dir.expect("a temporary folder").keep();
        let mut janitor = Command::new("sh");
        janitor.args(["-c", JANITOR]).arg(keelhaul()).arg(&dir);
        janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        // In a group of its own, so that it survives whatever ends the test's.
        let janitor = janitor.process_group(0).spawn().expect("sh");
        let crashes = Mutex::new(Crashes::watch(&dir));
        Self { dir, environment, launches: Mutex::default(), janitor, crashes }
    }

    /// The cluster's folder. Tests may keep their own files in it.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// A config for clients, with every right.
    pub fn client_config(&self) -> PathBuf {
        self.dir.join("client.toml")
    }

    /// The `keelhaul` binary, set to be this cluster's client.
    pub fn command(&self) -> Command {
        // The command may start a node, or remove one.
        self.crashes.lock().look();
        let mut command = Command::new(keelhaul());
        command.env("KEELHAUL_CONFIG", self.client_config()).envs(self.environment.clone());
        command
    }

    /// Runs `keelhaul` with these arguments. It must succeed. Gives its standard output.
    #[track_caller]
    pub fn run(&self, arguments: &[&str]) -> String {
        stdout_of(self.command().args(arguments))
    }

    fn control(&self, verb: &str) -> Command {
        let mut command = self.command();
        command.args(["cluster", verb]).arg(&self.dir);
        command
    }

    /// Every node, as it is now.
    pub fn nodes(&self) -> Vec<NodeStatus> {
        self.try_nodes().expect("cluster status")
    }

    fn try_nodes(&self) -> Option<Vec<NodeStatus>> {
        self.listed("nodes")
    }

    fn listed(&self, kind: &str) -> Option<Vec<NodeStatus>> {
        let output = self.control("status").arg("--json").output().ok()?;
        let mut status: Value = serde_json::from_slice(&output.stdout).ok()?;
        serde_json::from_value(status.get_mut(kind)?.take()).ok()
    }

    /// One node or separate front, as it is now.
    #[track_caller]
    pub fn node(&self, name: &str) -> NodeStatus {
        let find = |nodes: Vec<NodeStatus>| nodes.into_iter().find(|node| node.name == name);
        let node = find(self.nodes()).or_else(|| find(self.listed("fronts")?));
        node.unwrap_or_else(|| panic!("there is no node {name}"))
    }

    /// The names of the nodes that have `role`.
    pub fn names(&self, role: &str) -> Vec<String> {
        self.nodes().into_iter().filter(|node| node.role == role).map(|node| node.name).collect()
    }

    /// Ends a node with SIGKILL, if it runs, and waits until it is gone.
    pub fn kill(&self, name: &str) {
        self.end(name, Signal::KILL);
    }

    /// Ends a node with SIGTERM, if it runs, and waits until it has drained and gone.
    pub fn terminate(&self, name: &str) {
        self.end(name, Signal::TERM);
    }

    fn end(&self, name: &str, signal: Signal) {
        let Some(pid) = self.node(name).pid else { return };
        self.send(pid, signal);
        // One thread is left of a process that nobody has waited for. A list of its threads would
        // not do, since that can leave some out while others are ending.
        let status = || fs::read_to_string(format!("/proc/{pid}/status"));
        let has_ended = || status().ok().is_none_or(|it| it.contains("\nThreads:\t1\n"));
        wait_until("the node has ended", || has_ended() && self.node(name).pid != Some(pid));
        // That thread may still hold its ports and locks. On a disk that hangs, it does so for long.
        for _ in 0..200 {
            if status().ok().is_none_or(|it| it.contains("\nState:\tZ")) {
                break;
            }
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
    }

    pub(crate) fn send(&self, pid: i32, signal: Signal) {
        self.crashes.lock().excuse_kills((signal == Signal::KILL).then_some(pid));
        kill_process(Pid::from_raw(pid).expect("a positive pid"), signal).expect("a live process");
    }

    /// Runs a command or a script that kills nodes. Any process that runs meanwhile may end so.
    pub fn allowing_kills<T>(&self, killer: impl FnOnce() -> T) -> T {
        let before = self.crashes.lock().pids();
        let result = killer();
        let mut crashes = self.crashes.lock();
        let pids = crashes.pids().into_iter().map(|(pid, _)| pid);
        crashes.excuse_kills(pids.filter(|pid| !before.contains(&(*pid, true))));
        result
    }

    /// Freezes a node with SIGSTOP, and waits until that has taken hold.
    pub fn pause(&self, name: &str) {
        let pid = self.node(name).pid.expect("a running node");
        self.send(pid, Signal::STOP);
        // One thread takes the signal, when it next gets a core. Until then the others serve on.
        let runs = |stat: String| !stat.contains(") T ") && !stat.contains(") Z ");
        let stat = || fs::read_to_string(format!("/proc/{pid}/stat"));
        wait_until("the node has stopped", || !stat().is_ok_and(runs));
    }

    /// Wakes a paused node.
    pub fn resume(&self, name: &str) {
        self.send(self.node(name).pid.expect("a paused node"), Signal::CONT);
    }

    /// Starts a node that is down.
    pub fn start_node(&self, name: &str) {
        stdout_of(&mut self.starter(name));
    }

    /// The same for a node that may well stop again at once. Says whether it runs, and if it does
    /// not, [excuses](Self::excuse_exit) that.
    pub fn try_start_node(&self, name: &str) -> bool {
        let runs = self.starter(name).output().is_ok_and(|output| output.status.success());
        if !runs {
            self.excuse_exit(name);
        }
        runs
    }

    /// Lets the process that a node has, or last had, give up with an error. It still may not panic
    /// or crash, and the node's next process is not excused.
    pub fn excuse_exit(&self, name: &str) {
        self.crashes.lock().excuse(name);
    }

    /// Waits until a node has stopped by itself, and [excuses](Self::excuse_exit) that.
    #[track_caller]
    pub fn wait_stopped(&self, name: &str) {
        self.excuse_exit(name);
        wait_until(&format!("{name} has stopped"), || self.node(name).pid.is_none());
    }

    /// Starts a node if it is down. It may be killed again at once, but has no excuse to stop.
    pub fn revive(&self, name: &str) {
        if self.node(name).pid.is_none() {
            self.starter(name).output().ok();
        }
    }

    fn starter(&self, name: &str) -> Command {
        self.crashes.lock().look();
        let launch = self.launches.lock().get(name).cloned().unwrap_or_default();
        let mut command = Command::new(keelhaul());
        if let Some(group) = launch.group {
            // `Command::gid` would fork this process, which may hold gigabytes of disks.
            command = Command::new("setpriv");
            command.arg(format!("--regid={group}")).arg("--clear-groups").arg(keelhaul());
        }
        command.envs(self.environment.clone()).envs(launch.environment);
        command.args(["cluster", "start"]).arg(&self.dir).arg(name);
        command
    }

    /// Starts those of these nodes that are down, at once. It waits only until they run, and so suits
    /// a cluster that cannot serve.
    pub fn launch(&self, names: &[impl AsRef<str>]) {
        let is_named = |node: &NodeStatus| names.iter().any(|name| name.as_ref() == node.name);
        let down = self.nodes().into_iter().filter(|node| node.pid.is_none() && is_named(node));
        let start = |node: NodeStatus| (self.starter(&node.name).spawn().expect("keelhaul"), node);
        for (mut starter, node) in Vec::from_iter(down.map(start)) {
            wait_until(&format!("{} runs", node.name), || node.get("/metrics").is_some());
            starter.kill().and_then(|()| starter.wait()).expect("a child");
        }
    }

    /// [`launch`](Self::launch)es every node.
    pub fn start_down_nodes(&self) {
        self.launch(&Vec::from_iter(self.nodes().into_iter().map(|node| node.name)));
    }

    /// Starts all the nodes that are down at once, and waits until every node serves.
    pub fn start_all(&self) {
        std::thread::scope(|scope| {
            for node in self.nodes().into_iter().filter(|node| node.pid.is_none()) {
                scope.spawn(move || self.start_node(&node.name));
            }
        });
        for node in self.nodes() {
            let what = format!("{} serves", node.name);
            wait_until(&what, || node.is_ready());
        }
    }

    /// Runs `keelhaul recover`, and agrees to its plan, which it gives. It restarts every node.
    #[track_caller]
    pub fn recover(&self, options: &[&str]) -> String {
        let mut command = self.command();
        command.arg("recover").arg(&self.dir).arg("--yes").args(options);
        self.allowing_kills(|| stdout_of(&mut command))
    }

    /// Sets an environment variable for one node, from its next start.
    pub fn set_env(&self, name: &str, variable: &str, value: &str) {
        let mut launches = self.launches.lock();
        launches.entry(name.into()).or_default().environment.insert(variable.into(), value.into());
    }

    /// Runs a node with this group id, from its next start.
    pub(crate) fn set_group(&self, name: &str, group: u32) {
        self.launches.lock().entry(name.into()).or_default().group = Some(group);
    }

    /// Kills the keepers, so that nothing is repaired.
    pub fn stop_repair(&self) {
        self.names("keeper").iter().for_each(|keeper| self.kill(keeper));
    }

    /// Kills every node, and waits until all are gone.
    pub fn kill_all(&self) {
        self.allowing_kills(|| stdout_of(self.control("down").arg("--force")));
    }

    /// Kills a node and starts it again.
    pub fn restart(&self, name: &str) {
        self.kill(name);
        self.start_node(name);
    }

    /// Kills every node at once, and starts the cluster again.
    pub fn restart_all(&self) {
        self.kill_all();
        self.start_all();
    }

    /// Kills a node and deletes its data. It stays down.
    pub fn wipe(&self, name: &str) {
        self.kill(name);
        let data_dir = self.node(name).data_dir;
        if data_dir.exists() {
            fs::remove_dir_all(data_dir).expect("deleting the data folder");
        }
    }

    /// The sum of a node's samples of `metric`: of all of them, or, given as `name{label="value"}`,
    /// of those that have the label. It is 0 if there are none.
    #[track_caller]
    pub fn metric(&self, name: &str, metric: &str) -> f64 {
        self.node(name).metric(metric).unwrap_or_else(|| panic!("{name} shows no metrics"))
    }

    /// The storage node that has the block of a coded object which `read` asks for. A slow read is
    /// decoded from the other nodes too, so it is repeated until only one has been asked.
    pub async fn holder_of(&self, read: impl AsyncFn()) -> String {
        let nodes = self.names("storage");
        let reads = |node: &String| self.metric(node, "keelhaul_storage_reads_total");
        crate::eventually_some("a read has gone to one node alone", async || {
            let before = Vec::from_iter(nodes.iter().map(reads));
            read().await;
            let mut asked = nodes.iter().zip(before).filter(|(node, before)| reads(node) > *before);
            let (first, _) = asked.next()?;
            asked.next().is_none().then(|| first.clone())
        })
        .await
    }

    /// A page from a node's monitoring endpoint, if it answers 200.
    pub fn get(&self, name: &str, path: &str) -> Option<String> {
        self.node(name).get(path)
    }

    /// What `keelhaul admin status --json` prints; if that is not JSON, its error as a string.
    pub fn admin_status(&self) -> Value {
        let output = self.command().args(["admin", "status", "--json"]).output().expect("keelhaul");
        serde_json::from_slice(&output.stdout)
            .unwrap_or_else(|_| String::from_utf8_lossy(&output.stderr).into())
    }

    /// Waits until every node is up and every chunk has all its copies.
    #[track_caller]
    pub fn wait_healthy(&self) {
        self.wait_status("the cluster is healthy", |status| status["healthy"] == true);
    }

    /// Waits until the admin status meets `condition`, and gives that status.
    #[track_caller]
    pub fn wait_status(&self, what: &str, mut condition: impl FnMut(&Value) -> bool) -> Value {
        let mut status = Value::Null;
        let met = comes_true(|| {
            status = self.admin_status();
            condition(&status)
        });
        assert!(met, "gave up waiting until {what}: {status:#}");
        status
    }

    fn show_logs(&self) {
        let nodes = self.try_nodes().map(|nodes| nodes.into_iter().map(|node| node.log).collect());
        for log in nodes.unwrap_or_else(|| vec![self.dir.join("log")]) {
            let text = fs::read_to_string(&log).unwrap_or_default();
            let lines: Vec<_> = text.lines().collect();
            let tail = lines[lines.len().saturating_sub(LOG_LINES)..].join("\n");
            eprintln!("---- {} ----\n{tail}", log.display());
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let (findings, has_failed) = (self.crashes.lock().findings(), std::thread::panicking());
        if has_failed || !findings.is_empty() {
            self.show_logs();
            findings.iter().for_each(|finding| eprintln!("{finding}"));
        }
        // Waiting closes the janitor's input, which sets it to work.
        self.janitor.wait().ok();
        self.crashes.lock().look();
        assert!(has_failed || findings.is_empty(), "{}", findings.join("\n"));
    }
}
