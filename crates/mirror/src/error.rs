//! Why a mirror, or its work on one name, has stopped.

use keelhaul_client::ErrorKind;

pub(crate) type Result<T> = std::result::Result<T, Error>;

/// Why a mirror has stopped.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A request to the source has failed.
    #[error("at the source")]
    Source(#[source] keelhaul_client::Error),
    /// A request to the destination has.
    #[error("at the destination")]
    Dest(#[source] keelhaul_client::Error),
    /// One name keeps failing.
    #[error("cannot copy {0:?}")]
    Name(String, #[source] Box<Self>),
    /// It has gone down since the name was read.
    #[error("the source's shard for this name is down")]
    ShardIsDown,
    /// There are no changes to follow.
    #[error(
        "the source keeps no feed of its changes: give it one with `keelhaul bucket set URL --feed`"
    )]
    NoFeed,
    /// The destination may have the only copy of writes that the source has lost.
    #[error(
        "the source has been recovered or replaced, or can no longer show that it has not, so the \
         destination may have newer objects than it has. Copy those back, and \
         then run this mirror once with --forget"
    )]
    SourceWentBack,
    /// The place of another mirror, which has some of the same names, shows that.
    #[error(
        "the source has been recovered or replaced since the mirror of {0} ran, so the destination may \
         have newer objects than it has. Copy those back, and then run that mirror once with --forget"
    )]
    SourceWentBackFor(String),
    /// It may be the only copy of a confirmed write.
    #[error(
        "someone else has written this name at the destination, so it is left as it is. To have the \
         source's, delete it there, or run this mirror once with --forget"
    )]
    NotACopy,
    /// The place to forget has probably been misnamed.
    #[error("this mirror has no place to forget, but the mirror of {0} has one")]
    NoPlaceBut(String),
    /// Its name may have been mistyped.
    #[error("the source has nothing in that folder")]
    NoSuchFolder(#[source] keelhaul_model::Error),
    /// The two sides may have been mixed up.
    #[error(
        "the source is empty, so --delete would empty the destination. If that is meant, use `keelhaul rm -r`"
    )]
    SourceIsEmpty,
}

impl Error {
    pub(crate) fn of_feed(error: keelhaul_client::Error) -> Self {
        match error.kind() {
            ErrorKind::NoFeed => Self::NoFeed,
            _ if error.feed_went_back() => Self::SourceWentBack,
            _ => Self::Source(error),
        }
    }

    /// Whether it takes a person to put it right.
    pub(crate) fn is_lasting(&self) -> bool {
        match self {
            Self::Source(error) | Self::Dest(error) => {
                error.is_lasting() && error.cause_kind() != ErrorKind::StorageFull
            }
            Self::ShardIsDown => false,
            _ => true,
        }
    }

    /// With all its causes, for the log.
    pub(crate) fn in_full(&self) -> String {
        let chain = std::iter::successors(Some(self as &dyn std::error::Error), |it| it.source());
        chain.map(ToString::to_string).collect::<Vec<_>>().join(": ")
    }
}
