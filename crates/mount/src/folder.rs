//! The folder that a volume is mounted on: taking it for one mount, and clearing it afterwards.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::io::Errno;

/// What `statfs` calls FUSE.
const FUSE_MAGIC: rustix::fs::FsWord = 0x6573_5546;

/// How long a dead mount is left to its own warden, and how long that warden may then keep the folder.
const CLEAR_AFTER: Duration = Duration::from_secs(1);
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(5);

pub(crate) struct Folder {
    /// Its whole path.
    pub(crate) path: PathBuf,
    pub(crate) was_made: bool,
    /// The bare folder. Nobody else can take it while any copy of this is open.
    pub(crate) lock: File,
}

impl Folder {
    /// Takes an empty folder, or makes one.
    pub(crate) fn take(path: &Path) -> io::Result<Self> {
        let began = Instant::now();
        loop {
            if is_dead(path) && began.elapsed() > CLEAR_AFTER {
                unmount(&std::path::absolute(path)?);
            }
            let error = match Self::try_to_take(path) {
                Ok(Some(folder)) => return Ok(folder),
                Ok(None) => io::Error::other("another job or mount is using the folder"),
                Err(error) if is_passing(&error) || is_dead(path) => error,
                Err(error) => return Err(error),
            };
            if began.elapsed() > GIVE_UP_AFTER {
                return Err(error);
            }
            std::thread::sleep(PAUSE);
        }
    }

    fn try_to_take(path: &Path) -> io::Result<Option<Self>> {
        let was_made = !path.try_exists()?;
        if was_made {
            fs::create_dir_all(path)?;
        }
        let path = path.canonicalize()?;
        // It is opened first, so that what is locked cannot be the top of another's mount.
        let lock = File::open(&path);
        let is_fuse = rustix::fs::statfs(&path)?.f_type == FUSE_MAGIC;
        if is_fuse && fs::metadata(&path)?.dev() != fs::metadata(path.join(".."))?.dev() {
            return Err(io::Error::other("something is mounted there already"));
        }
        let lock = lock?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            locked => locked?,
        }
        let identity = |it: fs::Metadata| (it.dev(), it.ino());
        if identity(lock.metadata()?) != identity(fs::metadata(&path)?) {
            return Ok(None);
        }
        if fs::read_dir(&path)?.next().is_some() {
            return Err(io::Error::other("the folder is not empty"));
        }
        Ok(Some(Self { path, was_made, lock }))
    }

    /// Unmounts it if nothing answers there, and removes it if it was made. FUSE's own `auto_unmount`
    /// needs root, or a helper that is newer than Debian 12's.
    pub(crate) fn clear(&self) {
        if is_dead(&self.path) {
            unmount(&self.path);
        }
        if self.was_made {
            _ = fs::remove_dir(&self.path);
        }
    }
}

/// Whether the folder's last user may be clearing it away just now.
fn is_passing(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::NOTCONN | Errno::CONNABORTED))
}

fn is_dead(path: &Path) -> bool {
    matches!(rustix::fs::statfs(path), Err(Errno::NOTCONN | Errno::CONNABORTED))
}

fn unmount(path: &Path) {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", r#"fusermount3 -uz "$0" || umount -l "$0""#]).arg(path);
    _ = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).status();
}
