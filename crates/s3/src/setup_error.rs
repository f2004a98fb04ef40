//! The error of the crate's own interface. Those of requests are in `error`.

/// Why a front could not start, or a URL could not be made.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its settings, or a file that they name, will not do.
    #[error("{0}")]
    Config(String),
    /// Its address is taken, or is not this machine's.
    #[error("cannot listen on {0}")]
    Listen(String, #[source] std::io::Error),
    /// Its metrics cannot be served.
    #[error(transparent)]
    Monitor(#[from] keelhaul_node::Error),
    /// The client's config will not do, or the cluster accepts no key.
    #[error(transparent)]
    Cluster(#[from] keelhaul_client::Error),
}

impl Error {
    /// For a file that is followed while the front runs.
    pub(crate) fn in_reload(self) -> keelhaul_node::Error {
        keelhaul_node::Error::Credentials(self.to_string())
    }

    pub(crate) fn in_file(path: &std::path::Path, problem: impl std::fmt::Display) -> Self {
        Self::Config(format!("{}: {problem}", path.display()))
    }
}
