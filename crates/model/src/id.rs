//! The numbers that name things and order changes. Each has a type of its own, so that one cannot
//! be passed for another. On the wire and on disk they are plain integers; see [`crate::proto`].

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident($integer:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl $name {
            /// What `prost::Message::clear` calls for each field.
            #[doc(hidden)]
            pub fn clear(&mut self) {
                self.0 = 0;
            }
        }

        impl crate::proto::Number for $name {
            fn from_varint(value: u64) -> Self {
                Self(value as $integer)
            }

            fn to_varint(self) -> u64 {
                self.0.into()
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, f)
            }
        }
    )*};
}

numbers! {
    /// A storage node. Ids begin at 1, and are never used again.
    NodeId(u32);

    /// A placement group: its place in the cluster map's list of groups.
    GroupId(u32);

    /// A [`Column`](crate::column::Column), as storage nodes know it in requests and on disk.
    ColumnId(u32);

    /// A shard of the catalog.
    ShardId(u32);

    /// A bucket. The keys of objects hold this, and not the bucket's name.
    BucketId(u64);

    /// Counts the changes of the cluster map, of a group's members, or of a key range's owner. A
    /// request names the epoch that its sender knew, and is refused by whoever knows a later one.
    Epoch(u64);

    /// Raft's count of a shard's elections.
    Term(u64);

    /// Orders the writes of one object name. Versions begin at 1, and are never used again.
    Version(u64);

    /// A reading, in milliseconds, of a key range's logical time. Unlike a wall clock's, it never
    /// goes back, so the catalog measures every wait in stamps.
    Stamp(u64);
}

impl GroupId {
    /// Its index in the cluster map's list of groups.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl Epoch {
    /// The epoch after one more change.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl Term {
    /// Earlier than the term of any leader.
    pub const NONE: Self = Self(0);

    /// The term of the next election.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl Version {
    /// Stands for no version at all.
    pub const NONE: Self = Self(0);

    /// The version after this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}
