//! What keeps a chunk alive.
//!
//! A chunk belongs to one name, and is needed for as long as one of that name's records lists it.
//! Once its upload is fenced, it can only move forwards through [`Referrer::ALL`], or drop out. So
//! whoever reads those kinds in that order misses nothing, and needs no snapshot.
//!
//! An old version that becomes current again is no exception. The same commit lists its chunks in a
//! [`SharedLayout`], which comes later in the order, and stays until no version has them.

use bytes::Bytes;
use keelhaul_model::chunk::Layout;

use super::decode;
use super::keys::Space;
use super::records::{GarbageRecord, Kept, Progress, Record, SharedLayout, StoredPart};
use crate::Result;

/// A kind of record that lists chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Referrer {
    Checkpoint,
    Part,
    Object,
    Kept,
    Shared,
    Garbage,
}

impl Referrer {
    /// In the order in which a chunk can move.
    pub const ALL: [Self; 6] =
        [Self::Checkpoint, Self::Part, Self::Object, Self::Kept, Self::Shared, Self::Garbage];

    /// Whether a chunk of theirs that cannot be found is a loss. That of an upload is, since the
    /// upload can still commit.
    pub fn needs_chunks(self) -> bool {
        self != Self::Garbage
    }

    pub fn space(self) -> Space {
        match self {
            Self::Checkpoint => Space::Checkpoint,
            Self::Part => Space::Part,
            Self::Object => Space::Object,
            Self::Kept => Space::Kept,
            Self::Shared => Space::Shared,
            Self::Garbage => Space::Garbage,
        }
    }

    /// The kind of the record that is stored under `key`, if it is one of these.
    pub fn of_key(key: &[u8]) -> Option<Self> {
        Self::ALL.into_iter().find(|it| key.first() == Some(&(it.space() as u8)))
    }

    /// The chunks that a record of this kind lists.
    pub fn layout(self, value: &Bytes) -> Result<Layout> {
        Ok(match self {
            Self::Checkpoint => decode::<Progress>(value)?.layout,
            Self::Part => decode::<StoredPart>(value)?.layout,
            Self::Object => decode::<Record>(value)?.layout,
            Self::Kept => decode::<Kept>(value)?.record.layout,
            Self::Shared => decode::<SharedLayout>(value)?.layout,
            Self::Garbage => decode::<GarbageRecord>(value)?.layout,
        })
    }
}
