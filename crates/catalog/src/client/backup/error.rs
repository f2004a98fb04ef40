//! Why a backup or a restore failed.

use std::io;

use crate::Error;

/// Why a backup or a restore failed.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// The file could not be read or written.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The catalog failed.
    #[error(transparent)]
    Catalog(#[from] Error),
    /// The file fails its checks.
    #[error("the file is damaged, cut short, or no backup")]
    Damaged,
    /// It was written by a later version of Keelhaul.
    #[error("the backup has format {0}, which is newer than this program")]
    NewerFormat(u32),
    /// A member that was being salvaged failed.
    #[error("{0}")]
    Member(String),
    /// The shards hold a catalog, or part of another backup.
    #[error("the shards are not empty; a restore needs newly created ones")]
    NotEmpty,
    /// One of them is wrong, and a slow one would let a write from before the restore apply again.
    #[error("this machine's clock is {seconds} s behind that of the catalog member at {member}")]
    ClocksDiffer {
        /// Its address.
        member: String,
        /// By how much.
        seconds: u64,
    },
}
