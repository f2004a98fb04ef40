//! A member's files: the Raft log in raft-engine, and the store in RocksDB.

mod folder;
mod log;
mod log_files;
mod log_format;
mod store;
mod store_files;
mod sync_count;
#[cfg(test)]
mod tests;
mod transfer;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

pub(crate) use self::folder::Folder;
pub(crate) use self::log::DiskLog;
pub(crate) use self::store::Memory;
pub use self::store::RocksStore;
use crate::member::DiskError;

impl From<io::Error> for DiskError {
    fn from(error: io::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

impl DiskError {
    const UNREADABLE: &str = "a sector cannot be read in";

    fn unreadable(path: &Path, error: &io::Error) -> Self {
        Self::Failed(format!("{} {}: {error}", Self::UNREADABLE, path.display()))
    }

    /// If the disk refused to read a part of a file, a text that names the file.
    pub(crate) fn failed_read(&self) -> Option<&str> {
        let Self::Failed(message) = self else { return None };
        // The first is how RocksDB says it.
        let start = message.find("While pread offset").or_else(|| message.find(Self::UNREADABLE));
        start.map(|start| &message[start..])
    }
}

/// Whether `path` now leads to nothing, or to another file. A disk that only fails shows neither.
fn has_lost_name(file: &File, path: &Path) -> bool {
    match fs::metadata(path) {
        Ok(now) => file.metadata().is_ok_and(|it| (it.dev(), it.ino()) != (now.dev(), now.ino())),
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    }
}

/// Makes the next reads of `file` come from the disk, but for what has yet to be written there.
fn forget_cached_pages(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}

/// Runs work that may wait for a disk.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, DiskError> + Send + 'static,
) -> Result<T, DiskError> {
    tokio::task::spawn_blocking(work).await.map_err(|error| DiskError::Failed(error.to_string()))?
}
