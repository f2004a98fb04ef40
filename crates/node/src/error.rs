//! Why a node could not be set up.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

/// Why a node could not be set up. Each message is complete, and meant for an operator.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file could not be read or written.
    #[error("cannot {action} {}: {cause}", path.display())]
    File {
        /// "read" or "write".
        action: &'static str,
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// A config file is malformed, or has a field that is unknown, missing or of the wrong type.
    #[error("{}: {reason}", path.display())]
    Config {
        /// The file.
        path: PathBuf,
        /// What is wrong, and where.
        reason: String,
    },
    /// A certificate or a key cannot be used.
    #[error("bad certificate or key: {0}")]
    Credentials(String),
    /// It could not stay within its memory.
    #[error(
        "`node.memory` is too small: a {role} {} needs {least}, of which its program takes {}",
        if *role == crate::Role::Catalog { "member" } else { "node" },
        crate::machine::PROGRAM_MEMORY
    )]
    TooLittleMemory {
        /// What it does.
        role: crate::Role,
        /// What that takes.
        least: keelhaul_model::units::Size,
    },
    /// An address could not be bound.
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        /// The address.
        address: SocketAddr,
        /// What the system said.
        cause: io::Error,
    },
}

impl Error {
    pub(crate) fn in_file(path: &std::path::Path, reason: impl std::fmt::Display) -> Self {
        Self::Credentials(format!("{}: {reason}", path.display()))
    }

    pub(crate) fn credentials(reason: impl ToString) -> Self {
        Self::Credentials(reason.to_string())
    }
}
