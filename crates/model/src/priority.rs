//! How urgent a request is.

use crate::limits::SMALL_BYTES;

/// Which requests go first wherever they share a link, a thread or a disk with others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Priority {
    /// It moves [`SMALL_BYTES`] at most, and must never wait behind the other two.
    #[default]
    Small,
    /// It moves more than that for a client, or an amount that is not known yet.
    Bulk,
    /// It is the cluster's own upkeep, such as repair.
    Background,
}

impl Priority {
    /// The priority of a client's request that moves this many bytes in all.
    pub fn of_size(bytes: u64) -> Self {
        if bytes <= SMALL_BYTES { Self::Small } else { Self::Bulk }
    }

    /// Whether this is [`Priority::Small`].
    pub fn is_small(self) -> bool {
        self == Self::Small
    }
}
