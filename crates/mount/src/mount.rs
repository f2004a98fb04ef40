//! Attaches a volume to a folder, and sees to it that no mount is left there.

use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::{fs, thread};

use fuser::{Config, MountOption, Session, SessionUnmounter};
use rustix::fs::{AtFlags, CWD, StatxFlags, makedev, statx};
use rustix::io::Errno;
use tokio_util::sync::CancellationToken;

use crate::fuse::Binding;
use crate::{Procfs, ROOT, Volume};

/// They take the kernel's calls, and wait only for the spool.
const THREADS: usize = 4;

/// What `statfs` calls FUSE.
const FUSE_MAGIC: rustix::fs::FsWord = 0x6573_5546;

/// Reads until this process is gone, however it ends. It then kills the job that it was last told of,
/// and unmounts `$1` if nothing answers there. FUSE's own `auto_unmount` needs root, or a helper that
/// is newer than Debian 12's.
const SWEEPER: &str = r#"
trap '' HUP INT TERM
while read -r line; do job=$line; done
[ -z "$job" ] || kill -KILL "$job"
stat -f "$1" || fusermount3 -uz "$1" || umount -l "$1"
[ -z "$2" ] || rmdir "$1"
"#;

/// A volume that the kernel shows in a folder. Dropping it unmounts it.
pub struct Mount {
    folder: PathBuf,
    device: u64,
    unmounter: SessionUnmounter,
    ended: CancellationToken,
    sweeper: Sweeper,
}

struct Sweeper(Child);

impl Mount {
    /// Mounts `volume` on `folder`, which must be empty. If there is none, it is made, and removed
    /// again at the end. `processes` is what the volume was given.
    ///
    /// Call it inside a tokio runtime.
    pub fn new(
        volume: Arc<Volume>,
        processes: &Procfs,
        folder: &Path,
        is_read_only: bool,
    ) -> io::Result<Self> {
        if let Err(error) = fs::OpenOptions::new().read(true).write(true).open("/dev/fuse") {
            let advice = "a container needs `--device /dev/fuse --cap-add SYS_ADMIN`";
            return Err(io::Error::other(format!("cannot open /dev/fuse ({advice}): {error}")));
        }
        let (folder, was_made) = prepare(folder)?;
        let sweeper = Sweeper::start(&folder, was_made)?;
        let mut config = Config::default();
        config.n_threads = Some(THREADS);
        config.mount_options = vec![
            MountOption::FSName(volume.url(ROOT, "")),
            MountOption::Subtype("keelhaul".to_owned()),
            MountOption::NoAtime,
            if is_read_only { MountOption::RO } else { MountOption::RW },
        ];
        let mut session = Session::new(Binding::new(volume), &folder, &config)?;
        // Nothing answers the kernel yet, so it must not be asked.
        let root = statx(CWD, &folder, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
        let device = makedev(root.stx_dev_major, root.stx_dev_minor);
        processes.set_device(device);
        let (unmounter, ended) = (session.unmount_callable(), CancellationToken::new());
        let ending = ended.clone().drop_guard();
        thread::Builder::new().name("fuse".to_owned()).spawn(move || {
            let _ending = ending;
            session.run().inspect_err(|error| tracing::error!("the mount has failed: {error}"))
        })?;
        Ok(Self { folder, device, unmounter, ended, sweeper })
    }

    /// Names a process to kill if this one is, or takes that back. Otherwise a job would go on, and
    /// write into the bare folder.
    pub fn bind_job(&mut self, process: Option<u32>) {
        let line = process.map_or(String::new(), |it| it.to_string());
        self.sweeper.0.stdin.iter_mut().for_each(|pipe| _ = writeln!(pipe, "{line}"));
    }

    /// Whether the folder still shows the volume.
    pub fn is_attached(&self) -> bool {
        fs::metadata(&self.folder).is_ok_and(|it| it.dev() == self.device)
    }

    /// Resolves once someone else has unmounted it, and its last file is closed.
    pub async fn ended(&self) {
        self.ended.cancelled().await;
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if let Err(error) = self.unmounter.unmount() {
            tracing::warn!("cannot unmount: {error}");
        }
    }
}

impl Sweeper {
    fn start(folder: &Path, removes_folder: bool) -> io::Result<Self> {
        let mut command = Command::new("/bin/sh");
        command.args(["-c", SWEEPER, "keelhaul-sweeper"]).arg(folder);
        command.args(removes_folder.then_some("made")).current_dir("/").process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Self)
    }
}

impl Drop for Sweeper {
    fn drop(&mut self) {
        // This closes its input first.
        _ = self.0.wait();
    }
}

/// Gives the folder's whole path, and whether it had to be made.
fn prepare(folder: &Path) -> io::Result<(PathBuf, bool)> {
    // A mount that was killed together with its sweeper is still there.
    if rustix::fs::statfs(folder).is_err_and(|it| it == Errno::NOTCONN) {
        drop(Sweeper::start(&std::path::absolute(folder)?, false)?);
    }
    let was_made = !folder.try_exists()?;
    fs::create_dir_all(folder)?;
    let folder = folder.canonicalize()?;
    let is_fuse = rustix::fs::statfs(&folder)?.f_type == FUSE_MAGIC;
    if is_fuse && fs::metadata(&folder)?.dev() != fs::metadata(folder.join(".."))?.dev() {
        return Err(io::Error::other("something is mounted there already"));
    }
    if fs::read_dir(&folder)?.next().is_some() {
        return Err(io::Error::other("the folder is not empty"));
    }
    Ok((folder, was_made))
}
