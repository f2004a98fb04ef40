//! A pipe, as the source of an upload.
//!
//! Its end of file is the same whether its writer has finished or died. But Linux shows who is writing to
//! it, and from 6.15 on tells anyone who has a process's pidfd how that has ended.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileTypeExt;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use keelhaul_client::{Pages, ReaderSource, Source};
use rustix::process::{Pid, PidfdFlags, pidfd_open};

/// Fields of /proc/PID/stat, as proc(5) numbers them.
const PARENT: usize = 4;
const FLAGS: usize = 9;
const EXIT_CODE: usize = 52;

/// Its body fails at its end if one of its writers is known to have been killed (P2.c).
pub(super) struct Pipe {
    bytes: ReaderSource<tokio::fs::File>,
    writers: Vec<Writer>,
}

struct Writer {
    pid: i32,
    pidfd: OwnedFd,
}

impl Pipe {
    pub(super) fn new(file: File) -> Self {
        let writers = writers_of(&file).unwrap_or_default();
        super::local::widen_pipe(&file);
        Self { bytes: ReaderSource::new(file.into(), None), writers }
    }
}

/// The processes whose standard output is `pipe`. One whose parent is among them is that parent's to judge.
fn writers_of(pipe: &File) -> io::Result<Vec<Writer>> {
    if !pipe.metadata()?.file_type().is_fifo() {
        return Ok(Vec::new());
    }
    let name = fs::read_link(format!("/proc/self/fd/{}", pipe.as_raw_fd()))?;
    let writes = |pid: &i32| fs::read_link(format!("/proc/{pid}/fd/1")).is_ok_and(|it| it == name);
    let all = fs::read_dir("/proc")?.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok());
    let pids = BTreeSet::from_iter(all.filter(writes));
    let watch = |&pid: &i32| {
        let pidfd = pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok()?;
        (!pids.contains(&stat(pid, PARENT)?)).then_some(Writer { pid, pidfd })
    };
    Ok(pids.iter().filter_map(watch).collect())
}

fn stat(pid: i32, field: usize) -> Option<i32> {
    let line = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    line.rsplit_once(')')?.1.split_whitespace().nth(field - 3)?.parse().ok()
}

impl Writer {
    /// A shell reports its child's signal as 128 and more. Below that, a code may go with a whole
    /// output, as those of `grep`, `diff` and `timeout` do.
    fn death(&self) -> Option<ExitStatus> {
        // /proc knows until it is reaped, and the pidfd from then on.
        let is_exiting = stat(self.pid, FLAGS).is_some_and(|it| it & libc::PF_EXITING != 0);
        let unreaped = stat(self.pid, EXIT_CODE).filter(|_| is_exiting);
        let status = ExitStatus::from_raw(self.reaped().or(unreaped)?);
        status.code().is_none_or(|code| code > 128).then_some(status)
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

impl Source for Pipe {
    fn size(&self) -> Option<u64> {
        None
    }

    fn is_replayable(&self) -> bool {
        false
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        let ready = self.bytes.ready(offset).await?;
        if ready == 0
            && let Some(status) = self.writers.iter().find_map(Writer::death)
        {
            let message = format!("the pipe's writer ended with {status}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(ready)
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        self.bytes.fill(offset, pages).await
    }
}
