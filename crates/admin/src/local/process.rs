//! Finds a process again from a file, without mistaking a zombie or a reused pid for it.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::path::PathBuf;

use anyhow::{Context, bail};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, wait};

/// `PF_EXITING` among the flags in `/proc/PID/stat`.
const EXITING: u64 = 0x4;
/// SIGKILL in a mask of signals.
const KILL_BIT: u64 = 1 << 8;
/// `TCP_LISTEN`, as a state in `/proc/PID/net/tcp`.
const LISTENING: &str = "0A";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Running(i32),
    Paused(i32),
    /// It will do nothing more, but may still hold its ports and locks.
    Dying,
    Gone,
}

/// Holds a pid, the moment when that process began, and the id of that boot.
pub(super) struct PidFile(PathBuf);

impl PidFile {
    pub(super) fn new(path: PathBuf) -> Self {
        Self(path)
    }

    pub(super) fn record(&self, pid: u32) -> anyhow::Result<()> {
        let stat = Stat::read(pid.cast_signed()).context("cannot read /proc")?;
        Ok(keelhaul_node::files::write(&self.0, &stat.identity)?)
    }

    pub(super) fn remove(&self) -> io::Result<()> {
        fs::remove_file(&self.0)
    }

    /// Records this process, unless the file stands for another that still runs.
    pub(super) fn claim(&self) -> anyhow::Result<()> {
        let own = std::process::id();
        match self.pid() {
            Some(pid) if pid.cast_unsigned() != own => bail!("process {pid} is running it already"),
            _ => self.record(own),
        }
    }

    pub(super) fn state(&self) -> State {
        let recorded = fs::read_to_string(&self.0).unwrap_or_default();
        let pid = recorded.split(' ').next().and_then(|pid| pid.parse().ok());
        let stat = pid.and_then(Stat::read).filter(|stat| stat.identity == recorded);
        stat.map_or(State::Gone, |stat| stat.state)
    }

    pub(super) fn pid(&self) -> Option<i32> {
        match self.state() {
            State::Running(pid) | State::Paused(pid) => Some(pid),
            State::Dying | State::Gone => None,
        }
    }

    /// Does nothing if the process has ended.
    pub(super) fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid().and_then(Pid::from_raw) {
            kill_process(pid, signal).ok();
        }
    }
}

/// Whether this process listens on `port`. A connection would not show whose socket it had reached.
/// A process that cannot be looked into, such as another user's or group's, is taken to listen.
pub(super) fn listens(pid: i32, port: u16) -> bool {
    let files = match open_files(pid) {
        Ok(files) => files,
        Err(error) => return error.kind() == ErrorKind::PermissionDenied,
    };
    let port = format!(":{port:04X}");
    let is_own = |line: String| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, address, _, LISTENING, _, _, _, _, _, inode, ..] => {
            address.ends_with(&port) && files.contains(&format!("socket:[{inode}]").into())
        }
        _ => false,
    };
    let tables = ["tcp", "tcp6"].map(|table| File::open(format!("/proc/{pid}/net/{table}")));
    let lines = |table| BufReader::new(table).lines().map_while(Result::ok);
    tables.into_iter().flatten().flat_map(lines).any(is_own)
}

fn open_files(pid: i32) -> io::Result<Vec<PathBuf>> {
    let files = fs::read_dir(format!("/proc/{pid}/fd"))?.flatten();
    let was_closed = |error: &io::Error| error.kind() == ErrorKind::NotFound;
    let files = files.map(|file| fs::read_link(file.path()));
    files.filter(|file| !file.as_ref().is_err_and(was_closed)).collect()
}

/// Clears away this process's children that have ended.
pub(super) fn reap_children() {
    while let Ok(Some(_)) = wait(WaitOptions::NOHANG) {}
}

struct Stat {
    identity: String,
    state: State,
}

impl Stat {
    fn read(pid: i32) -> Option<Self> {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
        let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // Numbered as in proc(5). The second field, the command, may itself hold anything.
        let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
        let field = |number: usize| fields.get(number - 3).copied();
        let (letter, threads, started) = (field(3)?, field(20)?, field(22)?);
        let flags: u64 = field(9)?.parse().ok()?;

        let state = match letter {
            // The first thread shows as a zombie while the others are still ending.
            "Z" | "X" if matches!(threads, "0" | "1") => State::Gone,
            "Z" | "X" => State::Dying,
            _ if flags & EXITING != 0 || pending.unwrap_or(0) & KILL_BIT != 0 => State::Dying,
            "T" => State::Paused(pid),
            _ => State::Running(pid),
        };
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        Some(Self { identity: format!("{pid} {started} {boot}"), state })
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::Duration;

    use super::*;

    #[test]
    fn zombies_and_reused_pids_are_not_the_process() {
        let dir = tempfile::tempdir().unwrap();
        let file = PidFile::new(dir.path().join("pid"));
        let becomes = |state| crate::local::wait(Duration::from_secs(30), || file.state() == state);
        let mut child = Command::new("sleep").arg("60").spawn().unwrap();
        let pid = child.id().cast_signed();
        file.record(child.id()).unwrap();
        assert_eq!(file.state(), State::Running(pid));

        let earlier = PidFile::new(dir.path().join("earlier"));
        fs::write(&earlier.0, fs::read_to_string(&file.0).unwrap().replacen(' ', " 1", 1)).unwrap();
        assert_eq!(earlier.state(), State::Gone);

        file.signal(Signal::STOP);
        assert!(becomes(State::Paused(pid)));
        file.signal(Signal::KILL);
        assert_eq!(file.pid(), None);
        assert!(becomes(State::Gone), "nobody has waited for it, so it is a zombie");
        child.wait().unwrap();
    }

    #[test]
    fn another_users_process_is_not_said_to_lack_its_socket() {
        let as_a_stranger = || {
            // It changes only this thread, and fails for one who is a stranger to root already.
            let _ = rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(65534));
            fs::read_dir("/proc/1/fd").is_ok() || listens(1, 7400)
        };
        assert!(
            std::thread::spawn(as_a_stranger).join().unwrap(),
            "it would be waited for in vain"
        );
    }

    #[test]
    fn a_process_whose_files_can_only_be_counted_is_not_said_to_lack_its_socket() {
        let mut child = Command::new("sleep").arg("60").spawn().unwrap();
        let pid = child.id().cast_signed();
        let without_capabilities = move || {
            // Root can then list the files of its own processes, but not see what they are.
            let mut sets = rustix::thread::capabilities(None).unwrap();
            sets.effective = rustix::thread::CapabilitySet::empty();
            rustix::thread::set_capabilities(None, sets).unwrap();
            fs::read_link(format!("/proc/{pid}/fd/0")).is_ok() || listens(pid, 7400)
        };
        let is_taken_to_listen = std::thread::spawn(without_capabilities).join().unwrap();
        child.kill().unwrap();
        child.wait().unwrap();
        assert!(is_taken_to_listen, "it would be waited for in vain");
    }
}
