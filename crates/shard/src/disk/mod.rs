//! A member's files: the Raft log in raft-engine, and the store in RocksDB.

mod folder;
mod log;
mod log_files;
mod store;
mod tally;
#[cfg(test)]
mod tests;

use std::io;

pub(crate) use self::folder::{Folder, OVERRIDE};
pub(crate) use self::log::DiskLog;
pub use self::store::RocksStore;
pub(crate) use self::store::{ReadError, Tier};
use crate::replica::DiskError;

impl From<io::Error> for DiskError {
    fn from(error: io::Error) -> Self {
        Self::Failed(error.to_string())
    }
}
