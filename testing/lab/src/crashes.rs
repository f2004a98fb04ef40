//! Notices a node that has panicked, or has ended by itself.
//!
//! A panic ends only its task, a cluster is built to outlive any one node, and clients try again.
//! So nothing else that a test looks at would show either.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{Read, Seek};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use rustix::process::{Pid, Signal, WaitOptions, getpid, set_child_subreaper, waitpid};

/// What a shell reports after SIGKILL. A keeper exits with it at a test's crash point.
const AS_IF_KILLED: i32 = 137;
/// A node logs this when a signal tells it to stop.
const TOLD_TO_STOP: &str = "shutting down";

/// raft-engine reports some failed system calls and two kinds of damage by a panic, which a catalog
/// member catches. Any other panic of its is a bug.
const ENGINE_REPORTS: [&str; 5] =
    ["Os {", "Custom {", "failed to reseek", "has a hole", "overwrite compacted entries"];

/// The first panic in a log, if there is one.
pub fn first_panic(log: &str) -> Option<String> {
    let is_report = |place: &str, message: &str| {
        place.contains("/raft-engine-") && ENGINE_REPORTS.iter().any(|it| message.contains(it))
    };
    let mut lines = log.lines().zip(log.lines().skip(1).chain([""]));
    let (place, message) = lines
        .find(|(place, message)| place.contains("panicked at") && !is_report(place, message))?;
    Some(format!("{place} {message}"))
}

/// Whether a process was ended from outside, with no say in it.
pub fn was_killed(status: ExitStatus) -> bool {
    let signal = status.signal().and_then(Signal::from_named_raw);
    matches!(signal, Some(Signal::KILL | Signal::TERM)) || status.code() == Some(AS_IF_KILLED)
}

/// Whether a process gave up with an error, which is not a crash.
pub fn gave_up(status: ExitStatus) -> bool {
    status.code() == Some(1)
}

/// The processes that have run from a cluster's folder, and their logs.
pub(crate) struct Crashes {
    dir: PathBuf,
    /// By their pid, and the moment when they began.
    runs: BTreeMap<(i32, String), Run>,
    /// By their inode, with their node's name. They are kept open, since a node's folder is deleted
    /// when it leaves.
    logs: BTreeMap<u64, (String, File)>,
    /// The pids to which the test has sent SIGKILL. The kernel sends it too, when memory is short.
    killed: BTreeSet<i32>,
}

struct Run {
    node: String,
    status: Option<ExitStatus>,
    is_excused: bool,
}

impl Crashes {
    /// Makes this process the parent of the nodes, once the commands that start them have ended.
    /// Only a parent can learn how a process ended.
    pub(crate) fn watch(dir: &Path) -> Self {
        set_child_subreaper(Some(getpid())).expect("Linux");
        let (runs, logs, killed) = Default::default();
        Self { dir: dir.to_owned(), runs, logs, killed }
    }

    /// Takes note of the nodes that have started or ended. A start replaces the node's pid file, so
    /// this must be called between any two.
    pub(crate) fn look(&mut self) {
        let folders = fs::read_dir(self.dir.join("nodes")).into_iter().flatten().flatten();
        let names = folders.filter_map(|folder| folder.file_name().into_string().ok());
        for node in names.chain(["serve".to_owned()]) {
            let (pid_file, log) = self.files_of(&node);
            if let Ok(log) = File::open(log) {
                let inode = log.metadata().expect("an open file").ino();
                self.logs.entry(inode).or_insert((node.clone(), log));
            }
            if let Some(process) = process_in(&pid_file) {
                self.runs.entry(process).or_insert(Run { node, status: None, is_excused: false });
            }
        }
        for ((pid, began), run) in self.runs.iter_mut().filter(|(_, run)| run.status.is_none()) {
            run.status = reap(*pid, began);
        }
    }

    fn files_of(&self, node: &str) -> (PathBuf, PathBuf) {
        if node == "serve" {
            return (self.dir.join("serve.pid"), self.dir.join("log"));
        }
        let folder = self.dir.join("nodes").join(node);
        (folder.join("pid"), folder.join("log"))
    }

    /// Lets the node's latest process give up with an error.
    pub(crate) fn excuse(&mut self, node: &str) {
        let latest = process_in(&self.files_of(node).0);
        self.look();
        if let Some(run) = latest.and_then(|process| self.runs.get_mut(&process)) {
            run.is_excused = true;
        }
    }

    /// Lets these processes end by SIGKILL.
    pub(crate) fn excuse_kills(&mut self, pids: impl IntoIterator<Item = i32>) {
        self.killed.extend(pids);
    }

    /// The pid of every process so far, and whether it is known to have ended.
    pub(crate) fn pids(&mut self) -> BTreeSet<(i32, bool)> {
        self.look();
        self.runs.iter().map(|((pid, _), run)| (*pid, run.status.is_some())).collect()
    }

    /// All that has gone wrong, in words.
    pub(crate) fn findings(&mut self) -> Vec<String> {
        self.look();
        let (mut findings, mut stops_asked) = (Vec::new(), BTreeMap::<&str, usize>::new());
        for (node, log) in self.logs.values() {
            let log = read_all(log);
            findings.extend(first_panic(&log).map(|panic| format!("{node} has panicked: {panic}")));
            *stops_asked.entry(node).or_default() += log.matches(TOLD_TO_STOP).count();
        }
        for ((pid, _), Run { node, status, is_excused }) in &self.runs {
            let Some(status) = *status else { continue };
            let stops = stops_asked.entry(node).or_default();
            let is_stray_kill =
                status.signal() == Some(Signal::KILL.as_raw()) && !self.killed.contains(pid);
            // The `cluster` commands kill a node that is slow to obey them.
            if (status.success() || is_stray_kill) && *stops > 0 {
                *stops -= 1;
            } else if is_stray_kill {
                findings.push(format!("{node} was killed, and not by the test. Is memory short?"));
            } else if !(was_killed(status) || *is_excused && gave_up(status)) {
                findings.push(format!("{node} has ended by itself, with {status}"));
            }
        }
        findings
    }
}

pub(crate) fn read_all(mut log: &File) -> String {
    let mut bytes = Vec::new();
    log.rewind().and_then(|()| log.read_to_end(&mut bytes)).expect("a log");
    String::from_utf8_lossy(&bytes).into_owned()
}

fn process_in(pid_file: &Path) -> Option<(i32, String)> {
    let text = fs::read_to_string(pid_file).ok()?;
    let mut words = text.split(' ');
    Some((words.next()?.parse().ok()?, words.next()?.to_owned()))
}

/// How a process has ended, if it has and is our child. The pid may by now be another's.
fn reap(pid: i32, began: &str) -> Option<ExitStatus> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // Field 22 of proc(5). The second, the command, may itself hold anything.
    if stat.rsplit_once(") ")?.1.split(' ').nth(22 - 3)? != began {
        return None;
    }
    let (_, status) = waitpid(Some(Pid::from_raw(pid)?), WaitOptions::NOHANG).ok()??;
    Some(ExitStatus::from_raw(status.as_raw()))
}
