//! The numbers of the stored formats.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What each kind of stored data says that it is. A program refuses a number that is higher than its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
pub struct Formats {
    /// Of the catalog's records, commands and replies.
    pub catalog: u8,
    /// Of a member's folder.
    pub shard: u32,
    /// Of a storage node's folder.
    pub storage: u32,
    /// Of a backup.
    pub backup: u32,
}

impl Formats {
    /// What is written at `level`, which this program must serve.
    pub const fn at(level: u32) -> Self {
        let own = Self { catalog: if level < 8 { 6 } else { 7 }, shard: 6, storage: 8, backup: 5 };
        let is_rehearsed = cfg!(debug_assertions) && level > super::OWN;
        Self { catalog: own.catalog + is_rehearsed as u8, ..own }
    }
}

impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { catalog, shard, storage, backup } = self;
        write!(f, "catalog {catalog}, shard {shard}, storage {storage}, backup {backup}")
    }
}
