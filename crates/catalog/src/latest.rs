//! The records that this process wrote last.
//!
//! An overwrite reads its name's record while its chunk is being written. For a popular name,
//! another write from this process often lands in between. Finding that out from the catalog takes
//! a failed commit and a read, which doubles the wait. What is kept here only improves the first
//! guess: the commit checks it like any other, and it never answers a read.

use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::keys::Position;
use crate::view::Snapshot;

/// A record is of use for a few milliseconds, and is pushed out by about this many others.
const PLACES: usize = 256;

pub(crate) struct Latest {
    hasher: RandomState,
    places: [Mutex<Option<Entry>>; PLACES],
}

struct Entry {
    position: Position,
    record: Option<Bytes>,
    written_at: Instant,
}

impl Default for Latest {
    fn default() -> Self {
        Self { hasher: RandomState::new(), places: [const { Mutex::new(None) }; PLACES] }
    }
}

impl Latest {
    pub(crate) fn note(&self, position: &Position, record: Option<&[u8]>) {
        // A copy, since the original may be a slice of a long answer.
        let record = record.map(Bytes::copy_from_slice);
        let entry = Entry { position: position.clone(), record, written_at: Instant::now() };
        *self.place(position).lock() = Some(entry);
    }

    /// Puts the name's record in `snapshot`, if it was written after `as_of`.
    pub(crate) fn mend(&self, position: &Position, as_of: Instant, snapshot: &mut Snapshot) {
        let place = self.place(position).lock();
        let newer = place.as_ref().filter(|it| it.position == *position && it.written_at >= as_of);
        snapshot.extend(newer.map(|entry| (position.object(), entry.record.clone())));
    }

    fn place(&self, position: &Position) -> &Mutex<Option<Entry>> {
        &self.places[self.hasher.hash_one(position) as usize % PLACES]
    }
}
