//! Notices a node that has panicked, or has ended by itself.
//!
//! A panic ends only its task, a cluster is built to outlive any one node, and clients try again.
//! So nothing else that a test looks at would show either.

use std::collections::BTreeMap;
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

/// The first panic in a log, if there is one.
///
/// raft-engine reports a failed sync and some damage by a panic, which a catalog member catches.
pub fn first_panic(log: &str) -> Option<String> {
    let is_fine = |line: &&str| !line.contains("panicked at") || line.contains("/raft-engine-");
    let lines = Vec::from_iter(log.lines().skip_while(is_fine).take(2));
    (!lines.is_empty()).then(|| lines.join(" "))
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
        Self { dir: dir.to_owned(), runs: BTreeMap::new(), logs: BTreeMap::new() }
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

    /// All that has gone wrong, in words.
    pub(crate) fn findings(&mut self) -> Vec<String> {
        self.look();
        let (mut findings, mut stops_asked) = (Vec::new(), BTreeMap::<&str, usize>::new());
        for (node, log) in self.logs.values() {
            let log = read_all(log);
            findings.extend(first_panic(&log).map(|panic| format!("{node} has panicked: {panic}")));
            *stops_asked.entry(node).or_default() += log.matches(TOLD_TO_STOP).count();
        }
        for Run { node, status, is_excused } in self.runs.values() {
            let Some(status) = *status else { continue };
            let stops = stops_asked.entry(node).or_default();
            if status.success() && *stops > 0 {
                *stops -= 1;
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
