//! What the catalog's shards ask of a store's [notes](super::notes).

use std::io;
use std::sync::Arc;

use keelhaul_model::ErrorKind;
use keelhaul_model::note::{Author, Keep, Mark, NoteReply};

use super::{Error, Store};

impl Store {
    /// See [`Notebook::unproven`](keelhaul_model::note::Notebook::unproven).
    pub(crate) fn unproven(&self, author: &Author) -> Option<Mark> {
        self.core.notes.unproven(author)
    }

    /// See [`Notebook::ask`](keelhaul_model::note::Notebook::ask). It needs no disk.
    pub(crate) fn ask_for_note(&self, author: Author) -> NoteReply {
        self.core.notes.ask(author)
    }

    /// Returns once the note, or a later one, is durable. Calls that overlap share a sync.
    pub(crate) async fn keep_note(&self, keep: Keep) -> Result<(), keelhaul_model::Error> {
        self.core.check_writable()?;
        let void =
            || keelhaul_model::Error::new(ErrorKind::Unavailable, "another leader has asked");
        Ok(self.save_notes(self.core.notes.add(keep).ok_or_else(void)?).await?)
    }

    /// Saves the same notes again, to see whether the disk still takes a write and a sync.
    pub(crate) async fn try_writing(&self) -> Result<(), Error> {
        self.core.check_writable()?;
        self.save_notes(self.core.notes.reissue()).await
    }

    async fn save_notes(&self, number: u64) -> Result<(), Error> {
        let core = Arc::clone(&self.core);
        let save = move || core.notes.save(&*core.files.disk, number);
        let saved = self.notes_blocking_pool.run(save).await.unwrap_or(Err(Error::Closed));
        if let Err(error @ Error::Disk(_)) = &saved {
            self.core.note_failure(error);
        }
        saved
    }

    /// Gives the files room for more than they hold. A delete waits for its note, and deletes are what
    /// a full disk needs most. This blocks, and must come before any note.
    pub(crate) fn reserve_room_for_notes(&self) -> io::Result<()> {
        self.core.notes.reserve_room(&*self.core.files.disk)
    }
}
