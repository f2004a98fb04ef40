//! The notes that the catalog's shards leave here, by which one can tell that it has lost a write
//! which was confirmed.
//!
//! Writes wait for a save, so it costs only one sync: two files are overwritten in turn, and one of
//! them is whole at every moment. Each holds its edition twice, as the [`superblock`] does. With one
//! copy, damage would pass for a torn save, and the edition before would be taken for the latest.

use std::io;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::sync::Arc;

use keelhaul_model::chunk::ShardMark;
use keelhaul_model::note::{Author, Keep, KeptNote, Mark, NoteReply, Notebook};
use parking_lot::Mutex;
use prost::Message;

use super::files::is_gone;
use super::salvage::Salvage;
use super::{Error, superblock};
use crate::disk::{Disk, File, Mode, Reach};

pub(super) const NAMES: [&str; 2] = ["notes-0", "notes-1"];
const NAMES_IN_FORMAT_2: [&str; 2] = ["marks-0", "marks-1"];

/// Enough for the longest tail, or for some hundreds of notes that have none.
const SPARE_BYTES: u64 = 160 << 10;

/// What one of the files holds.
#[derive(Clone, PartialEq, Message)]
struct Edition {
    /// Rises with each change.
    #[prost(uint64, tag = "1")]
    number: u64,
    /// Only in format 2.
    #[prost(message, repeated, tag = "2")]
    marks: Vec<ShardMark>,
    #[prost(message, repeated, tag = "3")]
    notes: Vec<KeptNote>,
    /// A file that was saved while its folder was being emptied may be out of date.
    #[prost(fixed64, tag = "4")]
    disk_id: u64,
    /// In Unix milliseconds. It is 0 before format 6.
    #[prost(uint64, tag = "10")]
    saved_ms: u64,
}

pub(super) struct Notes {
    /// When an earlier process last used the folder, give or take a few seconds, or 0 if that is not known.
    pub(super) last_used_ms: u64,
    disk_id: u64,
    /// With the number of its edition.
    latest: Mutex<(Notebook, u64)>,
    /// `None` once the store is closed.
    files: Mutex<Option<NoteFiles>>,
    /// The keeper compares each shard with these before it gives that shard its first witnesses.
    pub(super) marks_of_format_2: Vec<ShardMark>,
}

#[derive(Default)]
struct NoteFiles {
    open: [Option<Arc<dyn File>>; 2],
    /// Of each one that this process has opened.
    inodes: [Option<u64>; 2],
    /// Which of them does not hold the last edition that was saved.
    spare: usize,
    /// The number of the last edition that this process has synced.
    saved: u64,
}

impl Notes {
    /// Other nodes have the notes too, so a file that cannot be read is only overwritten.
    pub(super) fn load(disk: &dyn Disk, disk_id: u64) -> Self {
        let (Edition { number, notes, saved_ms, .. }, spare) = read_later(disk, NAMES, disk_id);
        Self {
            last_used_ms: saved_ms,
            disk_id,
            latest: Mutex::new((Notebook::new(notes, rand::random()), number)),
            files: Mutex::new(Some(NoteFiles { spare, ..NoteFiles::default() })),
            marks_of_format_2: read_later(disk, NAMES_IN_FORMAT_2, 0).0.marks,
        }
    }

    pub(super) fn unproven(&self, author: &Author) -> Option<Mark> {
        self.latest.lock().0.unproven(author)
    }

    pub(super) fn ask(&self, author: Author) -> NoteReply {
        self.latest.lock().0.ask(author)
    }

    pub(super) fn reserve_room(&self, disk: &dyn Disk) -> io::Result<()> {
        let room = self.edition().encoded_len() as u64 + SPARE_BYTES;
        let mut files = self.files.lock();
        let Some(files) = files.as_mut() else { return Ok(()) };
        for which in 0..NAMES.len() {
            let file = files.open(disk, which)?;
            let size = file.size()?;
            if size < room {
                file.write_slice(&vec![0; (room - size) as usize], size)?;
            }
            // The last process may have died before it synced the one that the next save relies on.
            file.sync()?;
        }
        Ok(())
    }

    pub(super) fn without_entries(&self) -> Vec<KeptNote> {
        let mut notes = self.edition().notes;
        let tails = notes.iter_mut().flat_map(|it| &mut it.note).flat_map(|note| &mut note.tail);
        tails.for_each(|write| (write.entry, write.tag) = Default::default());
        notes
    }

    /// Blocks until nothing is writing to the files, and nothing will.
    pub(super) fn close(&self) {
        *self.files.lock() = None;
    }

    fn edition(&self) -> Edition {
        let (book, number) = &*self.latest.lock();
        Edition {
            number: *number,
            marks: Vec::new(),
            notes: book.notes(),
            disk_id: self.disk_id,
            saved_ms: keelhaul_model::now_ms(),
        }
    }

    /// Gives the number of an edition that has the note, unless the ticket is void.
    pub(super) fn add(&self, keep: Keep) -> Option<u64> {
        let (book, number) = &mut *self.latest.lock();
        *number += u64::from(book.keep(keep)?);
        Some(*number)
    }

    /// Gives the number of a new edition that has the same notes.
    pub(super) fn reissue(&self) -> u64 {
        let (_, number) = &mut *self.latest.lock();
        *number += 1;
        *number
    }

    /// Whether somebody else has removed one of the files, or put another in its place.
    pub(super) fn is_any_gone(&self, disk: &dyn Disk) -> io::Result<bool> {
        let inodes = self.files.lock().as_ref().map(|files| files.inodes).unwrap_or_default();
        for (name, inode) in NAMES.into_iter().zip(inodes) {
            if let Some(inode) = inode
                && is_gone(disk, name, inode)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn save(&self, disk: &dyn Disk, number: u64) -> Result<(), Error> {
        let mut files = self.files.lock();
        let files = files.as_mut().ok_or(Error::Closed)?;
        if files.saved < number {
            let edition = self.edition();
            let file = match files.open[files.spare].take() {
                Some(file) => file,
                None => files.open(disk, files.spare)?,
            };
            let copy = superblock::wrap(superblock::FORMAT, &edition.encode_to_vec());
            match file.write_slice(&copy.repeat(2), 0) {
                // The longest tails have room for only one, and a full disk must still confirm deletes.
                Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                    file.write_slice(&copy, 0)?;
                }
                written => written?,
            }
            file.sync()?;
            files.open[files.spare] = Some(file);
            (files.spare, files.saved) = (1 - files.spare, edition.number);
        }
        Ok(())
    }
}

/// The later edition of two files, and which of them does not hold it.
fn read_later(disk: &dyn Disk, names: [&str; 2], disk_id: u64) -> (Edition, usize) {
    let read = |name| {
        let file = disk.open(name, Mode::ReadOnly).ok()?;
        let bytes = Salvage::new(&*file).read(0, file.size().ok()? as usize, Reach::Device).ok()?;
        let copies = (0..bytes.len())
            .step_by(superblock::PAGE_BYTES)
            .filter_map(|at| superblock::unwrap(&bytes[at..]));
        let editions = copies.filter_map(|(_, payload)| Edition::decode(payload).ok());
        editions.filter(|it| it.disk_id == disk_id).max_by_key(|it| it.number)
    };
    let [first, second] = names.map(|name| read(name).unwrap_or_default());
    if first.number > second.number { (first, 1) } else { (second, 0) }
}

impl NoteFiles {
    fn open(&mut self, disk: &dyn Disk, which: usize) -> io::Result<Arc<dyn File>> {
        let name = NAMES[which];
        let file = match disk.open(name, Mode::Existing) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                disk.open(name, Mode::Create)?
            }
            opened => opened?,
        };
        disk.sync()?;
        self.inodes[which].get_or_insert(disk.stamp(name)?.inode());
        Ok(file)
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_model::note::Note;

    use super::*;
    use crate::disk::simulated::SimulatedDisk;

    #[test]
    fn a_torn_save_leaves_the_one_before_it_and_a_flipped_bit_does_not() {
        let disk = SimulatedDisk::new(0);
        let note =
            |write| Note { mark: Some(Mark { write, ..Mark::default() }), ..Note::default() };
        let ask = |notes: &Notes| notes.latest.lock().0.ask(Author::default());
        for write in 1..=3 {
            let notes = Notes::load(&disk, 7);
            let keep = Keep { ticket: ask(&notes).ticket, note: Some(note(write)) };
            notes.save(&disk, notes.add(keep).unwrap()).unwrap();
            assert_eq!(ask(&Notes::load(&disk, 7)).note, Some(note(write)));
        }
        disk.flip(NAMES[0], 20);
        assert_eq!(ask(&Notes::load(&disk, 7)).note, Some(note(3)));
        disk.flip(NAMES[0], 4096 + 20);
        assert_eq!(ask(&Notes::load(&disk, 7)).note, Some(note(2)));
        assert_eq!(ask(&Notes::load(&disk, 8)).note, None, "a new disk has another's note");
    }
}
