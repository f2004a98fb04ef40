//! A run's [`LiveCounts`], in the machine's memory.
//!
//! They outlast a crash of the process, and no copy of a disk has them. They are a file in `/dev/shm`
//! of one word each: first the log's, and then that of each member at its number.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use aws_lc_rs::digest::{SHA256, digest};

use crate::engine::LiveCounts;
use crate::member::MemberId;

const FOLDER: &str = "/dev/shm";
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
const WORD: usize = size_of::<u64>();

/// Where the runs of one member keep their files.
pub(super) struct Place {
    prefix: String,
}

impl Place {
    /// It stays the same when the contents of `data_dir` are replaced.
    pub(super) fn new(data_dir: &Path, owner: &str) -> Self {
        let name = [data_dir.as_os_str().as_bytes(), owner.as_bytes()].join(&0);
        let hash = digest(&SHA256, &name).as_ref().first_chunk().copied().unwrap_or_default();
        Self { prefix: format!("keelhaul-count-{:016x}-", u64::from_be_bytes(hash)) }
    }

    pub(super) fn create(&self, run: u64) -> io::Result<LiveFile> {
        if rustix::fs::statfs(FOLDER)?.f_type != TMPFS_MAGIC {
            return Err(io::Error::other(format!("{FOLDER} is not in memory")));
        }
        let path = Path::new(FOLDER).join(format!("{}{run:016x}", self.prefix));
        let file = LiveFile(File::options().write(true).create_new(true).mode(0o600).open(&path)?);
        // This takes its one page, so that no later write lacks room.
        file.set_writes(0).inspect_err(|_| _ = fs::remove_file(path))?;
        Ok(file)
    }

    /// Removes the files of all runs, and gives that of `wanted`.
    pub(super) fn take(&self, wanted: Option<u64>) -> Option<LiveCounts> {
        let mut counts = None;
        for entry in fs::read_dir(FOLDER).ok()?.flatten() {
            let name = entry.file_name();
            let run = name.to_str().and_then(|it| it.strip_prefix(&self.prefix));
            let Some(run) = run.and_then(|it| u64::from_str_radix(it, 16).ok()) else { continue };
            // Any user may make files there, so only this one's are believed.
            let user = rustix::process::geteuid().as_raw();
            if entry.metadata().is_ok_and(|it| it.is_file() && it.uid() == user) {
                let bytes = fs::read(entry.path());
                if fs::remove_file(entry.path()).is_ok() && wanted == Some(run) {
                    counts = bytes.ok().and_then(|it| decode(&it));
                }
            }
        }
        counts
    }
}

/// The file of the present run.
pub(super) struct LiveFile(File);

impl LiveFile {
    pub(super) fn set_writes(&self, count: u64) -> io::Result<()> {
        self.0.write_all_at(&count.to_be_bytes(), 0)
    }

    pub(super) fn set_received(&self, from: MemberId, count: u64) -> io::Result<()> {
        self.0.write_all_at(&count.to_be_bytes(), from.0 * WORD as u64)
    }
}

fn decode(bytes: &[u8]) -> Option<LiveCounts> {
    let mut words = bytes.as_chunks::<WORD>().0.iter().copied().map(u64::from_be_bytes);
    Some(LiveCounts { writes: words.next()?, received: (1..).map(MemberId).zip(words).collect() })
}
