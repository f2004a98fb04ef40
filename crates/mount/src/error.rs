//! Why a call on a file fails, and the number that its program is given.

use std::io;
use std::sync::Arc;

use keelhaul_client::ErrorKind;
use rustix::io::Errno;

/// A result whose error is, by default, this crate's.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call on a file failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// An answer that any file system might give.
    #[error(transparent)]
    Plain(#[from] Errno),
    /// It cannot be done safely here.
    #[error("{1}")]
    Refused(Errno, &'static str),
    /// A file has lost bytes, or may have.
    #[error("{1}")]
    Damaged(Errno, &'static str),
    /// The cluster refused it, or could not be reached.
    #[error(transparent)]
    Cluster(#[from] keelhaul_client::Error),
    /// The local copy of a file that is being written has failed.
    #[error("the spool failed: {0}")]
    Spool(Arc<io::Error>),
    /// The process that has made the call cannot be judged.
    #[error("cannot read about its process in /proc: {0}")]
    Proc(Arc<io::Error>),
}

impl Error {
    /// What the program is told.
    pub fn errno(&self) -> Errno {
        match self {
            Self::Plain(errno) | Self::Refused(errno, _) | Self::Damaged(errno, _) => *errno,
            Self::Proc(_) => Errno::IO,
            Self::Spool(error) => Errno::from_io_error(error).unwrap_or(Errno::IO),
            Self::Cluster(error) => match error.kind() {
                ErrorKind::Unauthenticated | ErrorKind::Forbidden => Errno::ACCESS,
                ErrorKind::StorageFull if error.is_over_quota() => Errno::DQUOT,
                ErrorKind::StorageFull => Errno::NOSPC,
                ErrorKind::ConditionFailed => Errno::EXIST,
                ErrorKind::VersionGone | ErrorKind::SourceChanged => Errno::STALE,
                _ => Errno::IO,
            },
        }
    }

    /// Whether a write may have taken effect all the same.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::Cluster(error) if error.is_outcome_unknown())
    }

    pub(crate) fn of_spool(error: io::Error) -> Self {
        Self::Spool(Arc::new(error))
    }

    pub(crate) fn of_proc(error: io::Error) -> Self {
        Self::Proc(Arc::new(error))
    }
}
