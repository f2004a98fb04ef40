//! Bugs that a test can plant, to show that the checker would catch them.
//!
//! A debug build plants the one that `KEELHAUL_DEFECT` names. A release build has none: there
//! [`Defect::is_planted`] is constant, and `scripts/check-no-defects` looks for what might be left.

/// A planted bug.
#[derive(Clone, Copy, Debug)]
pub enum Defect {
    /// `no-sync`: a storage node says that a chunk is saved without having synced it.
    NoSync,
    /// `stale-read`: a gateway answers with the first version of a name that it found.
    StaleRead,
    /// `no-receipt`: a commit does not look for its key's receipt.
    NoReceipt,
    /// `no-checksum`: a storage node vouches for whatever its disk returns.
    NoChecksum,
    /// `no-fence`: the collector deletes an upload's chunks, and lets it go on to commit.
    NoFence,
    /// `old-disk-votes`: a catalog member that has started trusts its disk, and votes at once.
    /// As a leader it also ignores the marks of others, which would show it what it has lost.
    OldDiskVotes,
    /// `wrong-index`: a gateway sends two data pieces each under the other's index.
    WrongIndex,
    /// `dirty-parity`: parity is added to a page that holds old bytes, not zeros.
    DirtyParity,
    /// `no-spare-piece`: a coded chunk counts as saved with just enough pieces to read it.
    NoSparePiece,
    /// `any-position`: a node that returns at another position passes its old pieces off as new.
    AnyPosition,
    /// `no-delete-in-feed`: a delete is committed without its entry in the feed.
    NoDeleteInFeed,
    /// `panics`: a gateway panics in one request of fifty, before it has looked at it.
    Panics,
    /// `rare-renewal`: a gateway renews a checkpoint once a minute, however short `abandon_after` is. The
    /// keeper then gives up a stalled upload whose gateway knows nothing of that.
    RareRenewal,
}

impl Defect {
    /// Whether this process is to have the bug.
    #[cfg(debug_assertions)]
    pub fn is_planted(self) -> bool {
        use std::sync::LazyLock;

        static PLANTED: LazyLock<String> =
            LazyLock::new(|| std::env::var("KEELHAUL_DEFECT").unwrap_or_default());
        let name = match self {
            Self::NoSync => "no-sync",
            Self::StaleRead => "stale-read",
            Self::NoReceipt => "no-receipt",
            Self::NoChecksum => "no-checksum",
            Self::NoFence => "no-fence",
            Self::OldDiskVotes => "old-disk-votes",
            Self::WrongIndex => "wrong-index",
            Self::DirtyParity => "dirty-parity",
            Self::NoSparePiece => "no-spare-piece",
            Self::AnyPosition => "any-position",
            Self::NoDeleteInFeed => "no-delete-in-feed",
            Self::Panics => "panics",
            Self::RareRenewal => "rare-renewal",
        };
        *PLANTED == name
    }

    /// Never, in this build.
    #[cfg(not(debug_assertions))]
    pub const fn is_planted(self) -> bool {
        false
    }
}
