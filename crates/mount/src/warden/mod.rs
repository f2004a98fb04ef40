//! The warden: a second process, which outlives a mount however that ends.
//!
//! It starts the job and adopts its orphans, so the job is exactly its descendants. It holds the folder
//! until they are all gone, and then clears it. This file is the mount's side, and `watch` the warden's.

mod watch;

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::{self, IoSlice, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::pin::pin;
use std::process::{Child, Command, ExitStatus};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getpid, kill_process, set_child_subreaper, waitid,
};
use tokio::io::AsyncReadExt;
use tokio::time::timeout;

pub use self::watch::keep_watch;
use crate::Processes;
use crate::folder::Folder;
use crate::processes::Family;

/// How long a job's other processes may outlast its command, as a `tee` does.
const LINGERING: Duration = Duration::from_secs(10);

/// How long they may take to die. One that has become root cannot be killed at all.
const DYING: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(5);

/// What a warden calls itself.
const NAME: &std::ffi::CStr = c"kh-warden";

/// Holds a folder for a mount, and runs its job.
pub struct Warden {
    pub(crate) folder: Folder,
    process: Child,
    /// The warden clears up when this is closed.
    line: UnixStream,
    /// Whether the job becomes this process's if the warden is killed, and nothing else does.
    is_heir: bool,
}

/// How a job has ended. None of its processes is left.
pub struct Ending {
    /// That of its command.
    pub status: ExitStatus,
    /// The processes that outlasted the command by too long.
    pub killed: BTreeSet<u32>,
}

impl Warden {
    /// Takes `folder`, which must be empty. If there is none, it is made, and removed again at the end.
    ///
    /// `program` must hand the arguments that are added to it to [`keep_watch`]. `job` may be empty.
    pub fn start(mut program: Command, folder: &Path, job: &[OsString]) -> io::Result<Self> {
        if let Err(error) = std::fs::OpenOptions::new().read(true).write(true).open("/dev/fuse") {
            let advice = "a container needs `--device /dev/fuse --cap-add SYS_ADMIN`";
            return Err(io::Error::other(format!("cannot open /dev/fuse ({advice}): {error}")));
        }
        if !job.is_empty() {
            Family::check_proc()?;
        }
        let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let is_heir = !job.is_empty()
            && waitid(WaitId::All, peek).is_err_and(|it| it == Errno::CHILD)
            && set_child_subreaper(Some(getpid())).is_ok();
        let (line, its_end) = UnixStream::pair()?;
        let folder = Folder::take(folder)?;
        // The job belongs in our group, for the terminal's sake, and the warden must survive that group.
        // A group from outside our PID namespace has no id, and can only be inherited.
        let group = nix::unistd::getpgrp().as_raw();
        if group != 0 || job.is_empty() {
            program.process_group(0);
        }
        program.args([group.to_string(), folder.was_made.to_string()]).arg(&folder.path).args(job);
        let process = program.stdin(OwnedFd::from(its_end)).spawn();
        let process = process.inspect_err(|_| folder.clear())?;
        let warden = Self { folder, process, line, is_heir };
        warden.hand_over()?;
        Ok(warden)
    }

    /// Sends it the folder's lock, and the job's standard input.
    fn hand_over(&self) -> io::Result<()> {
        let input = io::stdin();
        let descriptors = [self.folder.lock.as_fd(), input.as_fd()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut rights = SendAncillaryBuffer::new(&mut space);
        rights.push(SendAncillaryMessage::ScmRights(&descriptors));
        sendmsg(&self.line, &[IoSlice::new(&[0])], &mut rights, SendFlags::NOSIGNAL)?;
        Ok(())
    }

    /// Tells of the job's processes.
    pub fn processes(&self) -> Arc<dyn Processes> {
        Arc::new(self.family())
    }

    fn family(&self) -> Family {
        Family(self.process.id())
    }

    /// Runs the job, until its last process has ended. Once `stop` resolves, they are all asked to.
    pub(crate) async fn run(&self, stop: impl Future<Output = ()>) -> io::Result<Ending> {
        self.line.set_nonblocking(true)?;
        let line = tokio::net::UnixStream::from_std(self.line.try_clone()?)?;
        // The first byte starts the job, and the second stops it. If one is lost, so is the warden.
        let tell = || _ = (&self.line).write_all(&[0]);
        tell();
        let mut ending = pin!(self.follow(line));
        let ending = tokio::select! {
            ending = &mut ending => ending,
            () = stop => {
                tell();
                ending.await
            }
        };
        let is_gone = |it: &io::Error| {
            use io::ErrorKind::{ConnectionReset, UnexpectedEof};
            matches!(it.kind(), UnexpectedEof | ConnectionReset)
        };
        ending
            .map_err(|it| if is_gone(&it) { io::Error::other("its warden was killed") } else { it })
    }

    /// The warden sends the command's status, or an error's number negated, and then a byte once it has
    /// no child.
    async fn follow(&self, mut line: tokio::net::UnixStream) -> io::Result<Ending> {
        let status = match line.read_i32().await? {
            errno @ ..0 => return Err(io::Error::from_raw_os_error(-errno)),
            status => ExitStatus::from_raw(status),
        };
        let mut killed = BTreeSet::new();
        let mut emptied = timeout(LINGERING, line.read_u8()).await;
        if emptied.is_err() {
            let family = self.family();
            killed = tokio::task::spawn_blocking(move || kill_all(&family)).await??;
            emptied = timeout(DYING, line.read_u8()).await;
        }
        emptied.map_err(|_| undying())??;
        Ok(Ending { status, killed })
    }

    /// Ends what is left of a job that could not be followed to its end.
    pub(crate) fn end_job(&self) {
        _ = kill_all(&if self.is_heir { Family(std::process::id()) } else { self.family() });
    }
}

impl Drop for Warden {
    fn drop(&mut self) {
        _ = self.line.shutdown(Shutdown::Both);
        if !self.process.wait().is_ok_and(|it| it.success()) {
            self.folder.clear();
        }
    }
}

/// Kills a family, and gives the ids of those that it found. Wardens are left to end by themselves, as
/// they do once their mounts have.
fn kill_all(family: &Family) -> io::Result<BTreeSet<u32>> {
    let (began, mut killed) = (Instant::now(), BTreeSet::new());
    loop {
        let mut members = family.members()?;
        members.retain(|it| it.name.as_bytes() != NAME.to_bytes());
        if members.is_empty() {
            return Ok(killed);
        } else if began.elapsed() > DYING {
            return Err(undying());
        }
        members.iter().for_each(|it| signal(it.id, Signal::KILL));
        killed.extend(members.iter().map(|it| it.id));
        std::thread::sleep(PAUSE);
    }
}

fn signal(process: u32, signal: Signal) {
    Pid::from_raw(process.cast_signed()).inspect(|it| _ = kill_process(*it, signal));
}

fn undying() -> io::Error {
    io::Error::other("one of its processes cannot be killed")
}
