//! The warden's own process.

use std::ffi::OsString;
use std::io::{self, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use nix::sys::signal::{SigSet, Signal};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{Pid, WaitOptions, getpid, set_child_subreaper, setpgid, setsid, wait};

use super::{DYING, NAME, PAUSE, kill_all, signal};
use crate::folder::Folder;
use crate::processes::Family;

/// Is the warden, with the arguments and the standard input that [`Warden::start`](super::Warden::start)
/// has given it. It returns once the mount and the job are gone.
pub fn keep_watch(arguments: &[OsString]) -> io::Result<()> {
    let [group, was_made, path, job @ ..] = arguments else { return Err(misused()) };
    let group = group.to_str().and_then(|it| it.parse().ok()).ok_or_else(misused)?;
    // A handler, unlike a mask, is not passed on to the job.
    let stops = [Signal::SIGINT, Signal::SIGTERM];
    for stop in stops {
        signal_hook::flag::register(stop as i32, Arc::default())?;
    }
    SigSet::from_iter(stops).thread_unblock()?;
    nix::sys::prctl::set_name(NAME)?;
    set_child_subreaper(Some(getpid()))?;
    let mut line = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let [lock, input] = receive(&line)?;
    let folder = Folder { path: path.into(), was_made: was_made == "true", lock: lock.into() };
    if let (Some(program), Ok(())) = (job.first(), line.read_exact(&mut [0])) {
        let mut command = Command::new(program);
        command.args(&job[1..]).stdin(input);
        // The folder that this process is in now lies beneath the mount.
        if std::env::current_dir().is_ok_and(|it| it == folder.path) {
            command.current_dir(&folder.path);
        }
        supervise(command, group, &line)?;
    }
    folder.clear();
    Ok(())
}

fn receive(line: &UnixStream) -> io::Result<[OwnedFd; 2]> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut rights = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::CMSG_CLOEXEC;
    retry_on_intr(|| recvmsg(line, &mut [IoSliceMut::new(&mut [0])], &mut rights, flags))?;
    match rights.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(all)) => {
            Vec::from_iter(all).try_into().map_err(|_| misused())
        }
        _ => Err(misused()),
    }
}

/// Runs the job until `line` is closed, and then ends whatever is left of it.
fn supervise(command: Command, group: i32, mut line: &UnixStream) -> io::Result<()> {
    let (mut reports, (alive, ended)) = (line.try_clone()?, mpsc::channel::<()>());
    let started = start(command, group);
    std::thread::Builder::new().spawn(move || {
        match started {
            Ok(process) => reap(process, &reports),
            Err(error) => {
                let errno = Errno::from_io_error(&error).unwrap_or(Errno::INVAL).raw_os_error();
                _ = reports.write_all(&(-errno).to_be_bytes());
            }
        }
        // The mount closes the line as soon as it has read this.
        drop(alive);
        _ = reports.write_all(&[0]);
    })?;
    let family = Family(std::process::id());
    while line.read_exact(&mut [0]).is_ok() {
        family
            .members()
            .iter()
            .flatten()
            .for_each(|it| signal(it.id, rustix::process::Signal::TERM));
    }
    // A search of `/proc` can miss one that is just forking. Only having no child shows that none is left.
    let began = Instant::now();
    while ended.try_recv() == Err(mpsc::TryRecvError::Empty) && began.elapsed() < DYING {
        _ = kill_all(&family);
        _ = ended.recv_timeout(PAUSE);
    }
    Ok(())
}

fn start(mut command: Command, group: i32) -> io::Result<u32> {
    if group != 0 {
        command.process_group(group);
    }
    let process = command.spawn()?.id();
    // With its parent in the same session, the job's exit could leave its group orphaned, and the kernel
    // would hang up on all of it. A group's leader cannot start a session.
    _ = Pid::from_raw(group).map(|it| setpgid(None, Some(it)));
    _ = setsid();
    Ok(process)
}

/// Returns once no child is left.
fn reap(command: u32, mut reports: &UnixStream) {
    while let Ok(Some((process, status))) = retry_on_intr(|| wait(WaitOptions::empty())) {
        if process.as_raw_pid().cast_unsigned() == command {
            _ = reports.write_all(&status.as_raw().to_be_bytes());
        }
    }
}

fn misused() -> io::Error {
    io::Error::other("only `run` and `mount` can start a warden")
}
