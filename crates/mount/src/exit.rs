//! How a process has ended that is not our child, from Linux 6.15 on.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::LazyLock;

use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open};

/// Whether the kernel keeps an [`Exit`]'s status.
pub(crate) static IS_KEPT: LazyLock<bool> = LazyLock::new(|| {
    let system = rustix::system::uname();
    let release = system.release().to_string_lossy();
    let numbers =
        release.split(|it: char| !it.is_ascii_digit()).map_while(|it| it.parse::<u32>().ok());
    numbers.ge([6, 15])
});

/// The end of one process, which may be yet to come.
pub(crate) struct Exit(OwnedFd);

impl Exit {
    /// There is none if the process has gone already.
    pub(crate) fn of(process: u32) -> io::Result<Option<Self>> {
        let process = Pid::from_raw(process.cast_signed()).ok_or(Errno::INVAL)?;
        match pidfd_open(process, PidfdFlags::empty()) {
            Err(Errno::SRCH | Errno::NOENT | Errno::INVAL) => Ok(None),
            opened => Ok(Some(Self(opened?))),
        }
    }

    /// Its wait status, once its parent has collected that.
    #[allow(unsafe_code, reason = "neither rustix nor nix has this call")]
    pub(crate) fn status(&self) -> io::Result<Option<i32>> {
        // SAFETY: the struct has only integers, and the request's number has its size, beyond which the
        // kernel writes nothing.
        let (result, info) = unsafe {
            let mut info: libc::pidfd_info = std::mem::zeroed();
            info.mask = libc::PIDFD_INFO_EXIT.into();
            (libc::ioctl(self.0.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut info), info)
        };
        if result != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok((info.mask & u64::from(libc::PIDFD_INFO_EXIT) != 0).then_some(info.exit_code))
    }
}
