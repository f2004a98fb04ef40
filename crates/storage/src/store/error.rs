//! The ways in which a store fails to open, and fails a request.

use std::io;
use std::sync::Arc;

use keelhaul_model::{Epoch, ErrorKind, GroupId};
use rustix::io::Errno;

/// Why a data folder cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another process has locked it.
    #[error("it is in use by another process")]
    InUse,
    /// It was formatted for another cluster.
    #[error("it belongs to cluster {0}")]
    OtherCluster(String),
    /// It was formatted for another node of this cluster.
    #[error("it belongs to node {0}")]
    OtherNode(String),
    /// It is some other program's, or a catalog member's.
    #[error("it is not a storage node's, and not empty: it holds {0}")]
    Foreign(String),
    /// It was written by another version of Keelhaul.
    #[error("it has format {0}, which this program does not read")]
    OtherFormat(u32),
    /// It is of a level at which this program does not serve.
    #[error(transparent)]
    Level(#[from] keelhaul_model::level::Misfit),
    /// It holds chunks, but nothing says whose they are.
    #[error("its superblock is missing or damaged; empty the folder to start as a new disk")]
    BadSuperblock,
    /// The disk failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Why a request failed. One failed write can fail a whole batch, hence `Clone`.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum Error {
    #[error("{0}")]
    Invalid(&'static str),
    #[error("block {0} does not match its checksum")]
    BadBlock(u32),
    #[error("the blocks that were sent do not have the checksum that the seal names")]
    WrongChecksum,
    #[error("the blocks that were sent do not have the size that the seal names")]
    WrongSize,
    #[error("a different chunk with that id has been sealed")]
    Conflict,
    #[error("some of its blocks never came, or have been forgotten")]
    Incomplete,
    #[error("it is not sealed here")]
    Missing,
    #[error("it cannot be read back as it was written")]
    Damaged,
    #[error("group {group} is at epoch {known} or later")]
    StaleEpoch { group: GroupId, known: Epoch },
    #[error("this node has not read the cluster map yet")]
    NoMap,
    #[error("{0}")]
    Busy(&'static str),
    #[error("this node's disk has no room")]
    Full,
    #[error("this node's index of chunks has taken its share of `node.memory`")]
    IndexFull,
    #[error("an earlier write or sync failed, and may have lost some of the chunk")]
    Unsynced,
    #[error("disk error: {0}")]
    Disk(Arc<io::Error>),
    #[error("this node's disk does not answer")]
    Hung,
    #[error("this node's disk was read-only when it started")]
    ReadOnly,
    #[error("the store is closed")]
    Closed,
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) {
            return Self::Busy("this node has too many files open");
        }
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Disk(Arc::new(error)),
        }
    }
}

impl From<Error> for keelhaul_model::Error {
    fn from(error: Error) -> Self {
        let kind = match error {
            Error::Invalid(_) | Error::Conflict => ErrorKind::Invalid,
            Error::BadBlock(_) | Error::WrongChecksum => ErrorKind::ChecksumMismatch,
            Error::WrongSize => ErrorKind::SizeMismatch,
            Error::Incomplete | Error::Missing => ErrorKind::ChunkMissing,
            Error::Damaged => ErrorKind::ChunkDamaged,
            Error::StaleEpoch { .. } => ErrorKind::StaleEpoch,
            Error::NoMap => ErrorKind::Unavailable,
            Error::Busy(_) => ErrorKind::Busy,
            Error::Full | Error::IndexFull => ErrorKind::StorageFull,
            Error::Unsynced | Error::Disk(_) | Error::Hung | Error::ReadOnly => ErrorKind::Internal,
            Error::Closed => ErrorKind::Draining,
        };
        Self::new(kind, error.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p1_h_a_lack_of_file_descriptors_is_no_failure_of_the_disk() {
        assert!(matches!(io::Error::from(Errno::MFILE).into(), Error::Busy(_)));
        assert!(matches!(io::Error::from(Errno::IO).into(), Error::Disk(_)));
    }
}
