//! What can go wrong in a keeper.

/// Why a keeper could not start, or a job could not finish.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Some node is not ready for the next level.
    #[error("the upgrade cannot be finished: {0}")]
    Upgrade(String),
    /// Its credentials or addresses cannot be used.
    #[error(transparent)]
    Node(#[from] keelhaul_node::Error),
    /// Its roster describes no possible cluster.
    #[error("bad roster: {0}")]
    Roster(String),
    /// Its config is for another cluster than the catalog is.
    #[error("the catalog belongs to cluster {0}, and this keeper does not")]
    WrongCluster(String),
    /// A group moved again while its last move was being finished.
    #[error("the group has moved again")]
    Moved,
    /// The catalog failed.
    #[error(transparent)]
    Catalog(#[from] keelhaul_catalog::Error),
    /// A storage node failed.
    #[error(transparent)]
    Storage(#[from] keelhaul_model::Error),
}
