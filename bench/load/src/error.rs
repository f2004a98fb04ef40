//! What keeps a run from happening at all. Operations that fail are counted in the report.

use std::io;
use std::path::{Path, PathBuf};

use crate::failure::Failure;
use crate::workload::WorkloadError;

/// Why there is no report.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file cannot be read or written.
    #[error("{}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// What went wrong.
        source: io::Error,
    },
    /// A workload is not valid.
    #[error("{}", path.display())]
    Workload {
        /// The file that holds it.
        path: PathBuf,
        /// What is wrong with it.
        source: WorkloadError,
    },
    /// Some part would have no client.
    #[error("there are more parts than clients")]
    TooManyParts,
    /// The client library turned its settings down.
    #[error(transparent)]
    Client(#[from] keelhaul_client::Error),
    /// An S3 endpoint is not a URL.
    #[error("the endpoint `{0}` is not of the form https://host:port or http://host:port")]
    Endpoint(String),
    /// The certificates to trust at an S3 endpoint are of no use.
    #[error("cannot set up TLS: {0}")]
    Tls(String),
    /// The store failed at something that a run cannot do without.
    #[error("cannot {task}: {reason}")]
    Store {
        /// What was being done.
        task: &'static str,
        /// What the store said.
        reason: String,
    },
    /// Reports do not belong together.
    #[error("cannot merge the reports: {0}")]
    Merge(&'static str),
    /// Histories cannot be read back.
    #[error("cannot read back: {0}")]
    ReadBack(&'static str),
    /// The other parts could not reach this one.
    #[error("cannot listen for the other parts")]
    Listen(#[source] io::Error),
    /// The system would not give us threads.
    #[error("cannot start threads")]
    Threads(#[source] io::Error),
    /// One of our own tasks panicked.
    #[error(transparent)]
    Task(#[from] tokio::task::JoinError),
}

impl Error {
    pub(crate) fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        |source| Self::File { path: path.to_owned(), source }
    }

    pub(crate) fn store(task: &'static str) -> impl FnOnce(Failure) -> Self {
        move |failure| Self::Store { task, reason: failure.to_string() }
    }
}
