//! The notes that a member keeps for other shards. Of each it keeps only the mark.

use std::sync::Arc;

use keelhaul_model::note::{Author, Keep, KeptNote, Note, NoteReply, Notebook};
use parking_lot::Mutex;
use tokio::time::Instant;

pub(super) struct Notes {
    /// With the number of its edition.
    latest: Mutex<(Notebook, u64)>,
    /// The last edition that is on the disk, and when the next may be saved.
    pub(super) saved: Arc<tokio::sync::Mutex<(u64, Instant)>>,
}

impl Notes {
    pub(super) fn new(saved: Vec<KeptNote>) -> Self {
        let latest = Mutex::new((Notebook::new(saved, rand::random()), 0));
        Self { latest, saved: Arc::new((0, Instant::now()).into()) }
    }

    pub(super) fn ask(&self, Author { shard, creation, .. }: Author) -> NoteReply {
        self.latest.lock().0.ask(Author { shard, creation, ..Author::default() })
    }

    /// Gives the number of an edition that has the note's mark, unless the ticket is void.
    pub(super) fn add(&self, Keep { ticket, note, .. }: Keep) -> Option<u64> {
        let note = note.map(|it| Note { mark: it.mark, ..Note::default() });
        let (book, number) = &mut *self.latest.lock();
        *number += u64::from(book.keep(Keep { ticket, note, ..Keep::default() })?);
        Some(*number)
    }

    pub(super) fn edition(&self) -> (Vec<KeptNote>, u64) {
        let (book, number) = &*self.latest.lock();
        (book.notes(), *number)
    }
}
