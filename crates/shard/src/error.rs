//! Why a member stops.

use std::path::PathBuf;

use crate::member::DiskError;

/// Why a member cannot start, or cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its config makes no sense.
    #[error("{0}")]
    Config(String),
    /// Its certificate or its address cannot be used.
    #[error(transparent)]
    Node(#[from] keelhaul_node::Error),
    /// Another process has its data folder open.
    #[error("the data folder is in use by another process")]
    InUse,
    /// Its data folder was written by another member.
    #[error("the data folder belongs to {0}")]
    OtherOwner(String),
    /// Its data folder is of a level at which this program does not serve.
    #[error(transparent)]
    Level(#[from] keelhaul_model::level::Misfit),
    /// Its data folder is that of some other program.
    #[error("the data folder is not a catalog member's: it holds {0}")]
    Foreign(String),
    /// Its data folder was removed, emptied or replaced while it ran.
    #[error("the data folder {} has gone; start the member again to refill it", .0.display())]
    FolderGone(PathBuf),
    /// It is its shard's only member, so there is nobody to fill an empty data folder.
    #[error("the catalog's data folder is empty: it was lost, or the shard was never created")]
    NotCreated,
    /// [`create`](crate::create) was given the folder of a member that has run.
    #[error("the data folder is not empty; a shard is created only once")]
    NotEmpty,
    /// Its disk has failed, or it is the only member and its data is damaged.
    #[error(transparent)]
    Disk(#[from] DiskError),
}
