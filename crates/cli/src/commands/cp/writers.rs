//! The processes that feed a pipe, and how they have ended.
//!
//! Linux shows who is writing to a pipe, and from 6.15 on tells anyone who has a process's pidfd how that
//! has ended.

use std::collections::{BTreeSet, BinaryHeap, HashMap};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileTypeExt;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::sync::OnceLock;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use tokio::time::{Instant, sleep};

/// Fields of /proc/PID/stat, as proc(5) numbers them.
const PARENT: usize = 4;
const FLAGS: usize = 9;
const EXIT_CODE: usize = 52;

/// Many programs close their output just before they exit. One that runs on for longer has closed it on
/// purpose, and may be waiting for us.
const EXITS_WITHIN: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Writers {
    all: Vec<Writer>,
    /// When the pipe was first seen to have ended.
    ended: OnceLock<Instant>,
}

struct Writer {
    pid: i32,
    pidfd: OwnedFd,
    feeds: Feeds,
}

/// What a writer's output is. The later is the surer to reach us.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Feeds {
    /// A pipeline inside another writer, such as a script, which judges the codes of its own steps.
    Step,
    /// A pipe that a command has only inherited. In a function it reads that, and in a `while read` loop
    /// it may not, so this writer may well run on.
    Perhaps,
    Filter,
    Us,
}

impl Writers {
    /// The processes whose standard output is `pipe`, or is the input of another such. One whose parent
    /// has the same output is that parent's to judge.
    pub(super) fn of(pipe: &File) -> io::Result<Self> {
        let Some(own) = pipe_of(format!("/proc/self/fd/{}", pipe.as_raw_fd())) else {
            return Ok(Self::default());
        };
        let mut by_output = HashMap::<_, BTreeSet<i32>>::new();
        for pid in
            fs::read_dir("/proc")?.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok())
        {
            if let Ok(output) = fs::read_link(format!("/proc/{pid}/fd/1")) {
                by_output.entry(output).or_default().insert(pid);
            }
        }
        let (mut writers, mut pipes) = (Vec::new(), BinaryHeap::from([(Feeds::Us, own)]));
        while let Some((feeds, pipe)) = pipes.pop() {
            let pids = by_output.remove(&pipe).unwrap_or_default();
            for &pid in &pids {
                let is_step = stat(pid, PARENT).is_none_or(|it| pids.contains(&it));
                let pidfd = Pid::from_raw(pid).filter(|_| !is_step);
                let pidfd = pidfd.and_then(|it| pidfd_open(it, PidfdFlags::empty()).ok());
                writers.extend(pidfd.map(|pidfd| Writer { pid, pidfd, feeds }));
                pipes.extend(input_of(pid, if is_step { Feeds::Step } else { feeds }));
            }
        }
        Ok(Self { all: writers, ..Self::default() })
    }

    /// How one of them has failed, if any has. Call it at the pipe's end.
    pub(super) async fn failure(&self) -> Option<ExitStatus> {
        let deadline = *self.ended.get_or_init(Instant::now) + EXITS_WITHIN;
        let is_awaited = |it: &Writer| it.feeds >= Feeds::Filter && it.is_running();
        while self.all.iter().any(is_awaited) && Instant::now() < deadline {
            sleep(LOOK_EVERY).await;
        }
        self.all.iter().find_map(Writer::failure)
    }
}

/// The standard input of a writer that `feeds` so, if that is a pipe.
fn input_of(pid: i32, feeds: Feeds) -> Option<(Feeds, PathBuf)> {
    let input = |pid| pipe_of(format!("/proc/{pid}/fd/0"));
    let pipe = input(pid)?;
    let is_inherited = stat(pid, PARENT).and_then(input).as_ref() == Some(&pipe);
    Some((feeds.min(if is_inherited { Feeds::Perhaps } else { Feeds::Filter }), pipe))
}

/// The name of the pipe that a link in /proc leads to, if it leads to one.
fn pipe_of(link: String) -> Option<PathBuf> {
    fs::metadata(&link).ok()?.file_type().is_fifo().then(|| fs::read_link(link).ok())?
}

fn stat(pid: i32, field: usize) -> Option<i32> {
    let line = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    line.rsplit_once(')')?.1.split_whitespace().nth(field - 3)?.parse().ok()
}

impl Writer {
    fn is_running(&self) -> bool {
        poll(&mut [PollFd::new(&self.pidfd, PollFlags::IN)], Some(&Timespec::default())) != Ok(1)
    }

    fn failure(&self) -> Option<ExitStatus> {
        // /proc knows until it is reaped, and the pidfd from then on.
        let is_exiting = stat(self.pid, FLAGS).is_some_and(|it| it & libc::PF_EXITING != 0);
        let unreaped = stat(self.pid, EXIT_CODE).filter(|_| is_exiting);
        let status = ExitStatus::from_raw(self.reaped().or(unreaped)?);
        // A filter such as `head` stops reading, and what feeds it then gets SIGPIPE. A shell reports its
        // child's signal as 128 and more.
        let signal = status.signal().or(status.code().map(|code| code - 128))?;
        let has_failed = match self.feeds {
            Feeds::Us => true,
            Feeds::Filter | Feeds::Perhaps => signal != libc::SIGPIPE,
            Feeds::Step => signal != libc::SIGPIPE && (1..=libc::SIGRTMAX()).contains(&signal),
        };
        (has_failed && !status.success()).then_some(status)
    }

    #[allow(unsafe_code, reason = "no safe wrapper has this request")]
    fn reaped(&self) -> Option<i32> {
        // SAFETY: it has only integers.
        let mut info: libc::pidfd_info = unsafe { std::mem::zeroed() };
        info.mask = libc::PIDFD_INFO_EXIT.into();
        // SAFETY: the request's number includes the size of `info`, and the kernel writes no more.
        let result =
            unsafe { libc::ioctl(self.pidfd.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut info) };
        (result == 0 && info.mask & u64::from(libc::PIDFD_INFO_EXIT) != 0).then_some(info.exit_code)
    }
}
