//! What the catalog's shards ask of a store's [notes](super::notes), and the keeper of its [`archive`].

use std::io;

use keelhaul_model::ErrorKind;
use keelhaul_model::note::archive_request::Step;
use keelhaul_model::note::{Author, Keep, Mark, NoteReply, Shelf, Volume};

use super::archive::VolumeCheck;
use super::shared::Core;
use super::{Error, Store, archive, successions};

/// The archive's logs may take this part of a store's room, or so many bytes if that is more. The keeper
/// trims them long before.
const LOG_PARTS: u64 = 16;
const LEAST_LOG_ROOM: u64 = 32 << 20;
/// Each file of notes takes this part of the free room, up to so many bytes, and is small beside a segment.
/// In a larger one, more writes share the sync that files them.
const NOTES_PARTS: u64 = 4096;
const MAX_NOTES_BYTES: u64 = 2 << 20;

impl Core {
    pub(super) fn log_room(&self) -> u64 {
        (self.space.limit() / LOG_PARTS).max(LEAST_LOG_ROOM)
    }

    pub(super) fn shelf(&self) -> Shelf {
        self.notes.shelf(self.log_room())
    }
}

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
        Ok(self.note_saver.save(self.core.notes.add(keep).ok_or_else(void)?).await?)
    }

    /// Saves the same notes again, to see whether the disk still takes a write and a sync.
    pub(crate) async fn try_writing(&self) -> Result<(), Error> {
        self.core.check_writable()?;
        self.note_saver.save(self.core.notes.reissue()).await
    }

    /// See [`ArchiveRequest`](keelhaul_model::note::ArchiveRequest). A full store takes it too.
    pub(crate) async fn tend_archive(&self, step: Step) -> Result<Shelf, keelhaul_model::Error> {
        self.core.check_writable()?;
        let tend = self.blocking(move |core| {
            let (_alone, disk) = (core.alone()?, &*core.files.disk);
            let is_done = match step {
                Step::Cut(_) => return core.notes.cut(disk, core.log_room()).map(Some),
                Step::Write(part) => core.notes.archive.write(disk, part)?,
                Step::Remove(Shelf { volumes, .. }) => {
                    core.notes.archive.remove(disk, &volumes)?;
                    true
                }
                Step::DropSuccessions(_) => {
                    successions::remove_all(disk)?;
                    core.has_successions.store(false, std::sync::atomic::Ordering::SeqCst);
                    true
                }
            };
            Ok(is_done.then(|| core.shelf()))
        });
        let gone =
            || keelhaul_model::Error::new(ErrorKind::NotFound, "the snapshot has been removed");
        tend.await?.ok_or_else(gone)
    }

    pub(crate) fn shelf(&self) -> Shelf {
        self.core.shelf()
    }

    /// Some of a volume, from the offset `bytes` on. The log with the number 0 has what is yet to be filed.
    pub(crate) async fn read_volume(&self, volume: Volume) -> Result<Vec<u8>, Error> {
        self.unless_hung(self.blocking(move |core| match volume.number {
            0 if volume.bytes == 0 => Ok(core.notes.unfiled(volume.book)),
            0 => Ok(Vec::new()),
            _ => Ok(archive::read(&*core.files.disk, &volume)?),
        }))
        .await?
    }

    pub(crate) fn begin_volume_checks(&self) -> Vec<VolumeCheck> {
        VolumeCheck::of_all(&self.core.notes.archive)
    }

    /// Checks a little more. Unless the volume has ended, returns the check and the bytes that it read.
    pub(crate) async fn check_volume(
        &self,
        mut check: VolumeCheck,
    ) -> Result<Option<(VolumeCheck, u64)>, Error> {
        self.blocking(move |core| {
            let bytes = check.advance(&*core.files.disk)?;
            if bytes > 0 {
                return Ok(Some((check, bytes)));
            }
            // A removal deletes the file before it changes the list.
            let _alone = core.alone()?;
            if check.has_found_damage(&core.notes.archive) {
                tracing::warn!("a volume of the catalog's archive is damaged");
                core.notes.disown_shelf();
            }
            Ok(None)
        })
        .await
    }

    /// Gives the files room for more than they hold. A delete waits for its note, and deletes are what
    /// a full disk needs most. This blocks, and must come before any note.
    pub(crate) fn reserve_room_for_notes(&self) -> io::Result<()> {
        let (core, disk) = (&self.core, &*self.core.files.disk);
        let wanted = core.space.limit().min(disk.free_bytes()?) / NOTES_PARTS;
        let most = MAX_NOTES_BYTES.min(core.tuning.max_segment_bytes / 8);
        core.notes.reserve_room(disk, wanted.min(most))
    }
}
