//! What a mount must know about the programs that write to it.
//!
//! The kernel tells of every `close`, also of a copy that `dup` or `fork` has made, and of those that
//! it makes itself for a process that has been killed. It says which was the last only when it is too
//! late to return an error. So both are read from `/proc`, while the `close` waits.

use std::fs::{self, File};
use std::io::Read;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, Dir, Mode, OFlags, StatxFlags, makedev, statat, statx};
use rustix::process::geteuid;

use crate::{Inode, Thread};

/// What is becoming of a process that closes a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It goes on, or exits with 0.
    Sound,
    /// It exits with a failure, or nothing can be found out.
    Failed,
    /// A signal has ended it.
    Killed,
}

/// A point in the order in which processes begin.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    /// The id that was given out last.
    pub last_id: u32,
    /// When that was.
    pub at: Instant,
}

/// Answers questions about the machine's processes.
pub trait Processes: Send + Sync {
    /// The process that `thread` is part of.
    fn process_of(&self, thread: Thread) -> Option<u32>;

    /// What is becoming of the process of `thread`, which waits for an answer.
    fn fate(&self, thread: Thread) -> Fate;

    /// The present.
    fn now(&self) -> Moment;

    /// Whether the process of `thread` has `inode` open for writing.
    fn writes(&self, thread: Thread, inode: Inode) -> bool;

    /// The same of one of `known`, or of any process that began after `since`.
    fn is_written(&self, inode: Inode, known: &[Thread], since: Moment) -> bool;
}

/// Reads `/proc`.
#[derive(Default)]
pub struct Procfs {
    /// The mount's device number.
    device: OnceLock<u64>,
}

/// No machine goes through all its ids in less. After it, an id no longer shows a process's age.
const IDS_COME_ROUND_AFTER: Duration = Duration::from_secs(8);

/// So many ids are quicker to try one by one than to list.
const FEW_IDS: u32 = 64;

/// How often to look again for processes that began during the last look.
const MOST_LOOKS: usize = 8;

/// What is needed of a file in `/proc` comes within so much.
const MOST_BYTES: usize = 4096;

const PF_EXITING: u64 = 0x4;
const SIGNAL_BITS: u32 = 0x7f;

impl Procfs {
    pub(crate) fn set_device(&self, device: u64) {
        self.device.get_or_init(|| device);
    }
}

impl Processes for Procfs {
    fn writes(&self, thread: Thread, inode: Inode) -> bool {
        let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
        let folder = rustix::fs::open(format!("/proc/{thread}/fd"), flags, Mode::empty());
        let Ok(mut descriptors) = folder.and_then(Dir::new) else { return false };
        while let Some(Ok(entry)) = descriptors.read() {
            let (name, Ok(folder)) = (entry.file_name(), descriptors.fd()) else { continue };
            // With this flag no file system is asked, so a dead one cannot hang the call.
            let is_it =
                statx(folder, name, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).is_ok_and(|it| {
                    it.stx_ino == inode
                        && self.device.get() == Some(&makedev(it.stx_dev_major, it.stx_dev_minor))
                });
            let link = || statat(folder, name, AtFlags::SYMLINK_NOFOLLOW);
            if is_it && link().is_ok_and(|it| Mode::from_raw_mode(it.st_mode).contains(Mode::WUSR))
            {
                return true;
            }
        }
        false
    }

    fn process_of(&self, thread: Thread) -> Option<u32> {
        status(thread, "Tgid:")
    }

    fn fate(&self, thread: Thread) -> Fate {
        // Another user's exit code reads as 0.
        let is_ours = || geteuid().is_root() || status(thread, "Uid:") == Some(geteuid().as_raw());
        match read(&format!("/proc/{thread}/stat")).and_then(|it| ending(&it)) {
            Some(None) => Fate::Sound,
            Some(Some(0)) if is_ours() => Fate::Sound,
            Some(Some(code)) if code & SIGNAL_BITS != 0 => Fate::Killed,
            _ => Fate::Failed,
        }
    }

    fn now(&self) -> Moment {
        let last = read("/proc/sys/kernel/ns_last_pid").or_else(|| read("/proc/loadavg"));
        let last_id = last.and_then(|it| it.split_whitespace().last()?.parse().ok());
        Moment { last_id: last_id.unwrap_or(0), at: Instant::now() }
    }

    fn is_written(&self, inode: Inode, known: &[Thread], mut since: Moment) -> bool {
        let mut suspects = known.to_vec();
        for look in 0..MOST_LOOKS {
            let now = self.now();
            let begun = begun_between(since, now);
            if look > 0 && begun.is_empty() {
                break;
            }
            suspects.extend(begun);
            if suspects.iter().any(|it| self.writes(*it, inode)) {
                return true;
            }
            // One of them may have forked, and closed its own copy, before its turn came.
            suspects.clear();
            since = now;
        }
        false
    }
}

/// A program's name need not be UTF-8.
fn read(path: &str) -> Option<String> {
    // These files give no size, so `fs::read` would take eight calls for each.
    let mut bytes = Vec::with_capacity(MOST_BYTES);
    File::open(path).ok()?.take(MOST_BYTES as u64).read_to_end(&mut bytes).ok()?;
    Some(String::from_utf8_lossy(&bytes).into_owned())
}

/// The processes that may have begun between two moments.
fn begun_between(first: Moment, last: Moment) -> Vec<Thread> {
    let count = last.last_id.wrapping_sub(first.last_id);
    let is_recent = last.at - first.at < IDS_COME_ROUND_AFTER && first.last_id != 0;
    if is_recent && count <= FEW_IDS {
        // An older process's new thread has no descriptors of its own, and a server's may share thousands.
        let ids = first.last_id + 1..=last.last_id;
        let is_older = |id| status(id, "Tgid:").is_some_and(|it| !ids.contains(&it));
        return ids.clone().filter(|id| !is_older(*id)).collect();
    }
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let all = entries.filter_map(|it| it.file_name().to_str()?.parse::<u32>().ok());
    all.filter(|id| !is_recent || id.wrapping_sub(first.last_id + 1) < count).collect()
}

/// The first number on a line of `/proc/ID/status`.
fn status(thread: Thread, label: &str) -> Option<u32> {
    let status = read(&format!("/proc/{thread}/status"))?;
    status
        .lines()
        .find_map(|line| line.strip_prefix(label))?
        .split_whitespace()
        .next()?
        .parse()
        .ok()
}

/// The exit code in `/proc/ID/stat`, if its flags say that it is ending. The name before them may hold anything.
fn ending(stat: &str) -> Option<Option<u32>> {
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
    let flags: u64 = fields.nth(6)?.parse().ok()?;
    let exit_code = fields.nth(42)?.parse().ok()?;
    Some((flags & PF_EXITING != 0).then_some(exit_code))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_process_that_is_ending_has_an_exit_code() {
        let stat = |flags: u64, code: u32| {
            format!("7 (a) 1 (b) S 1 7 7 0 -1 {flags} {}{code}\n", "0 ".repeat(42))
        };
        assert_eq!(ending(&stat(PF_EXITING, 256)), Some(Some(256)));
        // One that is stopped shows the signal there.
        assert_eq!(ending(&stat(0x40_0000, 19)), Some(None));
        assert_eq!(ending("7 (a) S"), None);
        assert_eq!(Procfs::default().fate(std::process::id()), Fate::Sound);
    }
}
