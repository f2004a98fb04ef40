//! The notes that the catalog's shards leave here, by which one can tell that it has lost a write
//! which was confirmed.
//!
//! Writes wait for a save, so it costs only one sync, and overwrites room that has been set aside. Each
//! *edition* goes behind the last in one of two files, and in the other when that one is full. It is
//! written twice, as the [`superblock`] is. With one copy, damage would pass for a torn save, and the
//! edition before would be taken for the latest.
//!
//! An edition also has the writes that came with its notes. They are filed in the [`Archive`] before it is
//! overwritten.

use std::collections::BTreeMap;
use std::io;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::sync::Arc;

use keelhaul_model::chunk::ShardMark;
use keelhaul_model::note::archive::frame;
use keelhaul_model::note::{Author, Keep, KeptNote, Mark, NoteReply, Notebook, Shelf};
use parking_lot::Mutex;
use prost::Message;

use super::archive::{Archive, OpenLogs, Unfiled};
use super::files::is_gone;
use super::salvage::Salvage;
use super::{Error, superblock};
use crate::disk::{Disk, File, Mode, Reach};

pub(super) const NAMES: [&str; 2] = ["notes-0", "notes-1"];
const NAMES_IN_FORMAT_2: [&str; 2] = ["marks-0", "marks-1"];

/// Enough for the longest tail, or for some hundreds of notes that have none.
const SPARE_BYTES: u64 = 160 << 10;

/// What one save writes.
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
    /// Those that have come since the last save, unless they have been filed.
    #[prost(message, repeated, tag = "20")]
    writes: Vec<Unfiled>,
    /// The archive has the writes of the editions up to this one.
    #[prost(uint64, tag = "21")]
    filed: u64,
}

/// What the next edition is made of.
struct Latest {
    book: Notebook,
    number: u64,
    writes: Vec<Unfiled>,
    /// See [`Shelf::id`].
    shelf: u64,
}

pub(super) struct Notes {
    /// When an earlier process last used the folder, give or take a few seconds, or 0 if that is not known.
    pub(super) last_used_ms: u64,
    disk_id: u64,
    latest: Mutex<Latest>,
    pub(super) archive: Archive,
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
    /// How much of each has been set aside.
    room: [u64; 2],
    /// Which of them holds the last edition that was saved, and where that ends, if this process saved it.
    current: usize,
    end: Option<u64>,
    /// The number of the last edition that this process has synced.
    saved: u64,
    /// The writes that are not in the archive. The last `unsaved` of them are in no edition either.
    unfiled: Vec<Unfiled>,
    unsaved: usize,
    /// Which files have editions with such writes.
    has_unfiled: [bool; 2],
    filed: u64,
    logs: OpenLogs,
}

impl Notes {
    /// Other nodes have the notes too, so a file that cannot be read is only overwritten.
    pub(super) fn load(disk: &dyn Disk, disk_id: u64, generation: u64) -> Self {
        let (mut editions, current) = read_all(disk, NAMES, disk_id);
        let Edition { number, notes, saved_ms, filed, .. } =
            editions.values().next_back().cloned().unwrap_or_default();
        let unfiled = editions.split_off(&(filed + 1)).into_values().flat_map(|it| it.writes);
        let (unfiled, has_unfiled) = (unfiled.collect(), [true; 2]);
        let files = NoteFiles { current, unfiled, has_unfiled, filed, ..NoteFiles::default() };
        // The folder may be an old copy, or have lost files, and nothing in it would show that.
        let shelf = rand::random();
        let book = Notebook::new(notes, rand::random());
        let of_format_2 = read_all(disk, NAMES_IN_FORMAT_2, 0).0.pop_last().unwrap_or_default();
        Self {
            last_used_ms: saved_ms,
            disk_id,
            latest: Mutex::new(Latest { book, number, writes: Vec::new(), shelf }),
            archive: Archive::load(disk, generation),
            files: Mutex::new(Some(files)),
            marks_of_format_2: of_format_2.1.marks,
        }
    }

    pub(super) fn unproven(&self, author: &Author) -> Option<Mark> {
        self.latest.lock().book.unproven(author)
    }

    pub(super) fn ask(&self, author: Author) -> NoteReply {
        self.latest.lock().book.ask(author)
    }

    pub(super) fn shelf(&self, log_room: u64) -> Shelf {
        Shelf { id: self.latest.lock().shelf, volumes: self.archive.volumes(), log_room }
    }

    /// Each file gets `wanted` bytes, or more if the notes need it.
    pub(super) fn reserve_room(&self, disk: &dyn Disk, wanted: u64) -> io::Result<()> {
        let room = wanted.max(self.edition(&self.latest.lock()).encoded_len() as u64 + SPARE_BYTES);
        let mut files = self.files.lock();
        let Some(files) = files.as_mut() else { return Ok(()) };
        for which in 0..NAMES.len() {
            let file = files.open(disk, which)?;
            let size = file.size()?;
            if size < room {
                // Zeros may become holes, as in a copy of the folder.
                file.write_slice(&vec![0xff; (room - size) as usize], size)?;
            }
            // The last process may have died before it synced the one that the next save relies on.
            file.sync()?;
            files.room[which] = room.max(size);
        }
        Ok(())
    }

    pub(super) fn without_entries(&self) -> Vec<KeptNote> {
        let mut notes = self.latest.lock().book.notes();
        let tails = notes.iter_mut().flat_map(|it| &mut it.note).flat_map(|note| &mut note.tail);
        tails.for_each(|write| (write.entry, write.tag) = Default::default());
        notes
    }

    /// Blocks until nothing is writing to the files, and nothing will.
    pub(super) fn close(&self) {
        *self.files.lock() = None;
    }

    fn edition(&self, latest: &Latest) -> Edition {
        Edition {
            number: latest.number,
            notes: latest.book.notes(),
            disk_id: self.disk_id,
            saved_ms: keelhaul_model::now_ms(),
            ..Edition::default()
        }
    }

    /// Gives the number of an edition that has the note and its writes, unless the ticket is void.
    pub(super) fn add(&self, mut keep: Keep) -> Option<u64> {
        let (mut frames, note) = (Vec::new(), keep.note.as_ref());
        for mut write in std::mem::take(&mut keep.log) {
            let mut tail = note.into_iter().flat_map(|it| &it.tail);
            if let Some(own) = tail.find(|it| Some(it.index) == write.mark.map(|it| it.write)) {
                write.entry.clone_from(&own.entry);
            }
            frame(&write.encode_to_vec(), &mut frames);
        }
        let (book, latest) = (note.map_or(0, |it| it.book), &mut *self.latest.lock());
        let shard = latest.book.shard_of(keep.ticket)?;
        latest.number += u64::from(latest.book.keep(keep)? || !frames.is_empty());
        latest.writes.extend((!frames.is_empty()).then_some(Unfiled { shard, book, frames }));
        Some(latest.number)
    }

    /// Gives the number of a new edition that has the same notes.
    pub(super) fn reissue(&self) -> u64 {
        let latest = &mut *self.latest.lock();
        latest.number += 1;
        latest.number
    }

    /// Has the keeper replace all that is in the archive here.
    pub(super) fn disown_shelf(&self) {
        self.latest.lock().shelf = rand::random();
    }

    /// Disowns the shelf if somebody else has removed a volume. No snapshot may be written or removed meanwhile.
    pub(super) fn forget_lost_volumes(&self, disk: &dyn Disk) -> io::Result<()> {
        if let Some(files) = self.files.lock().as_mut()
            && self.archive.forget_lost(disk)?
        {
            tracing::warn!(
                "files of the catalog's archive have been removed; the keeper will replace them"
            );
            files.logs.clear();
            self.disown_shelf();
        }
        Ok(())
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

    /// The archive's logs may take `log_room`.
    pub(super) fn save(&self, disk: &dyn Disk, number: u64, log_room: u64) -> Result<(), Error> {
        let mut files = self.files.lock();
        let files = files.as_mut().ok_or(Error::Closed)?;
        if files.saved >= number {
            return Ok(());
        }
        match self.save_edition(files, disk, log_room, false) {
            // The room that was set aside is not all there. The notes alone need only a file's first pages.
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                files.end = None;
                Ok(self.save_edition(files, disk, log_room, true)?)
            }
            saved => Ok(saved?),
        }
    }

    /// Files every write so far, in logs to which no more will be added, and lists the volumes.
    pub(super) fn cut(&self, disk: &dyn Disk, log_room: u64) -> Result<Shelf, Error> {
        let mut files = self.files.lock();
        let files = files.as_mut().ok_or(Error::Closed)?;
        self.reissue();
        self.save_edition(files, disk, log_room, true)?;
        files.logs.clear();
        Ok(self.shelf(log_room))
    }

    /// What a recovery needs beside the volumes, as frames. It writes nothing, since the disk may have failed.
    pub(super) fn unfiled(&self, book: u64) -> Vec<u8> {
        let files = self.files.lock();
        let writes = files.iter().flat_map(|it| &it.unfiled).filter(|it| it.book == book);
        writes.flat_map(|it| &it.frames).copied().collect()
    }

    fn save_edition(
        &self,
        files: &mut NoteFiles,
        disk: &dyn Disk,
        log_room: u64,
        must_file: bool,
    ) -> io::Result<()> {
        let mut edition = {
            let latest = &mut *self.latest.lock();
            files.unsaved += latest.writes.len();
            files.unfiled.append(&mut latest.writes);
            self.edition(latest)
        };
        edition.writes = files.unfiled[files.unfiled.len() - files.unsaved..].to_vec();
        // With room for its numbers to grow.
        let size = 2 * (edition.encoded_len() + 64).next_multiple_of(superblock::PAGE_BYTES) as u64;
        let (which, offset) = match files.end {
            Some(end) if end + size <= files.room[files.current] => (files.current, end),
            _ => (1 - files.current, 0),
        };
        if must_file || offset == 0 && files.has_unfiled[which] || size > files.room[which] {
            match self.archive.file(disk, &mut files.logs, &files.unfiled, log_room) {
                // A full disk must still confirm deletes. The new id has the keeper take a snapshot.
                Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                    tracing::warn!("there is no room for the catalog's archive");
                    self.disown_shelf();
                }
                filed => filed?,
            }
            (files.unfiled, files.unsaved, edition.writes) = Default::default();
            (files.has_unfiled, files.filed) = ([false; 2], edition.number);
        }
        edition.filed = files.filed;
        let file = match files.open[which].take() {
            Some(file) => file,
            None => files.open(disk, which)?,
        };
        let copy = superblock::wrap(superblock::FORMAT, &edition.encode_to_vec());
        match file.write_slice(&copy.repeat(2), offset) {
            // The longest tails have room for only one, and a full disk must still confirm deletes.
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                file.write_slice(&copy, offset)?;
            }
            written => written?,
        }
        file.sync()?;
        files.open[which] = Some(file);
        files.has_unfiled[which] |= !edition.writes.is_empty();
        (files.current, files.end) = (which, Some(offset + 2 * copy.len() as u64));
        (files.saved, files.unsaved) = (edition.number, 0);
        Ok(())
    }
}

/// The editions in two files, by number, and which of the files has the latest.
fn read_all(disk: &dyn Disk, names: [&str; 2], disk_id: u64) -> (BTreeMap<u64, Edition>, usize) {
    let read = |name| {
        let file = disk.open(name, Mode::ReadOnly).ok()?;
        let bytes = Salvage::new(&*file).read(0, file.size().ok()? as usize, Reach::Device).ok()?;
        let copies = (0..bytes.len())
            .step_by(superblock::PAGE_BYTES)
            .filter_map(|at| superblock::unwrap(&bytes[at..]));
        let editions = copies.filter_map(|(_, payload)| Edition::decode(payload).ok());
        Some(BTreeMap::from_iter(
            editions.filter(|it| it.disk_id == disk_id).map(|it| (it.number, it)),
        ))
    };
    let [mut first, mut second] = names.map(|name| read(name).unwrap_or_default());
    let current = usize::from(first.keys().next_back() <= second.keys().next_back());
    first.append(&mut second);
    (first, current)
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
    use std::collections::BTreeSet;

    use keelhaul_model::note::archive::Frames;
    use keelhaul_model::note::{Logged, Note};

    use super::*;
    use crate::disk::simulated::SimulatedDisk;

    #[test]
    fn a_torn_save_leaves_the_one_before_it_and_a_flipped_bit_does_not() {
        let disk = SimulatedDisk::new(0);
        let note =
            |write| Note { mark: Some(Mark { write, ..Mark::default() }), ..Note::default() };
        let ask = |notes: &Notes| notes.latest.lock().book.ask(Author::default());
        for write in 1..=3 {
            let notes = Notes::load(&disk, 7, 0);
            let keep =
                Keep { ticket: ask(&notes).ticket, note: Some(note(write)), ..Keep::default() };
            notes.save(&disk, notes.add(keep).unwrap(), 0).unwrap();
            assert_eq!(ask(&Notes::load(&disk, 7, 0)).note, Some(note(write)));
        }
        disk.flip(NAMES[0], 20);
        assert_eq!(ask(&Notes::load(&disk, 7, 0)).note, Some(note(3)));
        disk.flip(NAMES[0], 4096 + 20);
        assert_eq!(ask(&Notes::load(&disk, 7, 0)).note, Some(note(2)));
        assert_eq!(ask(&Notes::load(&disk, 8, 0)).note, None, "a new disk has another's note");
    }

    /// Saves writes of 3 KiB, and gives the id of the shelf before and after.
    fn log(disk: &SimulatedDisk, indexes: std::ops::Range<u64>, room: u64) -> [u64; 2] {
        let notes = Notes::load(disk, 7, 0);
        let first_id = notes.shelf(room).id;
        notes.reserve_room(disk, 0).unwrap();
        let ticket = notes.ask(Author::default()).ticket;
        for write in indexes {
            let mark = Some(Mark { write, ..Mark::default() });
            let entry = vec![1; if write == 77 { 3 << 20 } else { 3 << 10 }];
            let log = vec![Logged { mark, entry, ..Logged::default() }];
            let keep = Keep {
                ticket,
                note: Some(Note { mark, ..Note::default() }),
                log,
                is_current: true,
            };
            notes.save(disk, notes.add(keep).unwrap(), room).unwrap();
        }
        [first_id, notes.shelf(room).id]
    }

    fn archived(disk: &SimulatedDisk) -> BTreeSet<u64> {
        let notes = Notes::load(disk, 7, 0);
        let files = notes.archive.volumes().into_iter().map(|it| {
            let file = disk.open(&it.name(), Mode::ReadOnly).unwrap();
            file.read_vec(0, it.bytes as usize, Reach::Device).unwrap()
        });
        let frames = files.chain([notes.unfiled(0)]).flat_map(|it| Frames::default().feed(&it));
        frames.map(|it| Logged::decode(it).unwrap().mark.unwrap().write).collect()
    }

    #[test]
    fn every_saved_write_outlasts_its_edition_and_its_process() {
        let disk = SimulatedDisk::new(0);
        let ids = [0..1, 1..3, 3..900, 900..905].map(|indexes| {
            let (end, [id, later_id]) = (indexes.end, log(&disk, indexes, u64::MAX));
            assert_eq!((archived(&disk), id), ((0..end).collect(), later_id));
            id
        });
        assert_eq!(BTreeSet::from(ids).len(), 4, "a process vouches for an earlier one's shelf");
    }

    #[test]
    fn logs_that_have_no_room_hold_up_no_note_and_the_shelf_shows_it() {
        let disk = SimulatedDisk::new(0);
        log(&disk, 0..5, 1 << 20);
        let [before, after] = log(&disk, 5..900, 1 << 20);
        assert_ne!(before, after);
        assert!(Notes::load(&disk, 7, 0).shelf(0).log_bytes() <= 1 << 20);
    }
}
