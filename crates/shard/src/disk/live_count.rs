//! The count of a log's writes, in the machine's memory.
//!
//! It outlasts a crash of the process, and no copy of a disk has it. It is the length of a file in
//! `/dev/shm` that is all one hole, so it takes no room there, and cannot be torn.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

const FOLDER: &str = "/dev/shm";
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

pub(super) struct LiveCount(File);

impl LiveCount {
    /// It says nothing until it has been [set](Self::set).
    pub(super) fn create(run: u64) -> io::Result<Self> {
        if rustix::fs::statfs(FOLDER)?.f_type != TMPFS_MAGIC {
            return Err(io::Error::other(format!("{FOLDER} is not in memory")));
        }
        File::options().write(true).create_new(true).mode(0o600).open(path(run)).map(Self)
    }

    pub(super) fn set(&self, count: u64) -> io::Result<()> {
        self.0.set_len(count)
    }

    /// Gives it once. Any user may make files there, so only this one's are believed.
    pub(super) fn take(run: u64) -> Option<u64> {
        let file = fs::symlink_metadata(path(run)).ok()?;
        let is_own = file.is_file() && file.uid() == rustix::process::geteuid().as_raw();
        (is_own && fs::remove_file(path(run)).is_ok() && file.len() > 0).then_some(file.len())
    }
}

fn path(run: u64) -> PathBuf {
    Path::new(FOLDER).join(format!("keelhaul-count-{run:016x}"))
}
