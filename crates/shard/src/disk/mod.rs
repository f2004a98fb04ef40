//! A member's files: the Raft log in raft-engine, and the store in RocksDB.

mod folder;
mod log;
mod log_files;
mod store;
mod sync_count;
#[cfg(test)]
mod tests;
mod transfer;

use std::io;

pub(crate) use self::folder::{Folder, OVERRIDE};
pub(crate) use self::log::DiskLog;
pub use self::store::RocksStore;
use crate::member::DiskError;

impl From<io::Error> for DiskError {
    fn from(error: io::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

/// Runs work that may wait for a disk.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, DiskError> + Send + 'static,
) -> Result<T, DiskError> {
    tokio::task::spawn_blocking(work).await.map_err(|error| DiskError::Failed(error.to_string()))?
}
