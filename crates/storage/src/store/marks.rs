//! The marks that gateways leave here, by which a keeper can tell that a catalog shard has lost a
//! write which was confirmed.
//!
//! Writes wait for a save, so it costs only one sync: two files are overwritten in turn, and one of
//! them is whole at every moment. Each is wrapped like a half of the [`superblock`].

use std::io;
use std::sync::Arc;

use keelhaul_model::chunk::ShardMark;
use parking_lot::Mutex;
use prost::Message;

use super::{Error, Store, superblock};
use crate::disk::{Disk, File, Mode, Reach};

pub(super) const NAMES: [&str; 2] = ["marks-0", "marks-1"];

/// An old copy of a shard goes on counting, so its marks must not replace those of the real one.
/// They do so only after it has taken writes under this many leaders.
const REIGNS_OF_A_SHARD: usize = 8;
/// A mark is *fading* once there are so many later reigns. No keeper may be looking, so each gateway
/// that brings yet another is given the mark, to compare the shard with.
const REIGNS_BEFORE_FADING: usize = 4;
/// So many fit in an answer.
const MAX_FADING: usize = 64;
const MAX_MARKS: usize = 4096;
/// More than that many marks take.
const MAX_FILE_BYTES: u64 = 256 << 10;
/// Enough for all the marks of some fifty shards.
const SPARE_BYTES: u64 = 16 << 10;

#[derive(Clone, PartialEq, Message)]
struct Edition {
    /// Rises with each change.
    #[prost(uint64, tag = "1")]
    number: u64,
    /// One for each reign, in the order in which the reigns were first heard of.
    #[prost(message, repeated, tag = "2")]
    marks: Vec<ShardMark>,
}

pub(super) struct Marks {
    latest: Mutex<Edition>,
    /// `None` once the store is closed.
    files: Mutex<Option<MarkFiles>>,
}

#[derive(Default)]
struct MarkFiles {
    open: [Option<Arc<dyn File>>; 2],
    /// Which of them does not hold the last edition that was saved.
    spare: usize,
    /// The number of the last edition that this process has synced.
    saved: u64,
}

impl Store {
    /// Returns once `marks`, or later ones, are durable. Calls that overlap share a sync. Gives the
    /// marks that these have brought nearer to being dropped, if they are fading.
    pub(crate) async fn keep_marks(&self, marks: Vec<ShardMark>) -> Result<Vec<ShardMark>, Error> {
        self.core.check_writable()?;
        let (core, (number, fading)) = (Arc::clone(&self.core), self.core.marks.add(marks));
        let save = move || core.marks.save(&*core.files.disk, number);
        self.marks_blocking_pool.run(save).await.unwrap_or(Err(Error::Closed)).map(|()| fading)
    }

    /// Gives the files room for more marks than they have. A delete waits for its mark, and deletes are
    /// what a full disk needs most. This blocks, and must come before any mark.
    pub(crate) fn reserve_room_for_marks(&self) -> io::Result<()> {
        let room = self.core.marks.latest.lock().encoded_len() as u64 + SPARE_BYTES;
        for name in NAMES {
            let file = open(&*self.core.files.disk, name)?;
            let size = file.size()?;
            if size < room {
                file.write_slice(&vec![0; (room - size) as usize], size)?;
                file.sync()?;
            }
        }
        Ok(())
    }

    /// It needs no disk.
    pub(crate) fn marks_of(&self, shard: u32) -> Vec<ShardMark> {
        self.core.marks.latest.lock().marks.iter().filter(|it| it.shard == shard).copied().collect()
    }
}

impl Marks {
    /// Other nodes have the marks too, so a file that cannot be read is only overwritten.
    pub(super) fn load(disk: &dyn Disk) -> Self {
        let [first, second] = NAMES.map(|name| read(disk, name).unwrap_or_default());
        let (latest, spare) = if first.number > second.number { (first, 1) } else { (second, 0) };
        let files = MarkFiles { spare, ..MarkFiles::default() };
        Self { latest: Mutex::new(latest), files: Mutex::new(Some(files)) }
    }

    pub(super) fn all(&self) -> Vec<ShardMark> {
        self.latest.lock().marks.clone()
    }

    /// Blocks until nothing is writing to the files, and nothing will.
    pub(super) fn close(&self) {
        *self.files.lock() = None;
    }

    /// Gives the number of an edition that has them, and what they make fade.
    fn add(&self, marks: Vec<ShardMark>) -> (u64, Vec<ShardMark>) {
        let mut latest = self.latest.lock();
        let mut fading = Vec::from_iter(marks.into_iter().flat_map(|mark| latest.add(mark)));
        fading.truncate(MAX_FADING);
        latest.number += 1;
        (latest.number, fading)
    }

    fn save(&self, disk: &dyn Disk, number: u64) -> Result<(), Error> {
        let mut files = self.files.lock();
        let files = files.as_mut().ok_or(Error::Closed)?;
        if files.saved < number {
            let edition = self.latest.lock().clone();
            let file = match files.open[files.spare].take() {
                Some(file) => file,
                None => open(disk, NAMES[files.spare])?,
            };
            file.write_slice(&superblock::wrap(superblock::FORMAT, &edition.encode_to_vec()), 0)?;
            file.sync()?;
            files.open[files.spare] = Some(file);
            (files.spare, files.saved) = (1 - files.spare, edition.number);
        }
        Ok(())
    }
}

impl Edition {
    /// Gives its shard's fading marks, if it is of a new reign.
    fn add(&mut self, mark: ShardMark) -> Vec<ShardMark> {
        let reign = |it: &ShardMark| (it.shard, it.creation, it.reign);
        if let Some(known) = self.marks.iter_mut().find(|it| reign(it) == reign(&mark)) {
            if (known.pardons, known.last_write) < (mark.pardons, mark.last_write) {
                *known = mark;
            }
            return Vec::new();
        }
        let earlier = self.marks.iter().rev().filter(|it| it.shard == mark.shard);
        let fading = earlier.skip(REIGNS_BEFORE_FADING - 1).copied().collect();
        let of_shard = (0..self.marks.len()).filter(|&at| self.marks[at].shard == mark.shard);
        let oldest_of_too_many = of_shard.rev().nth(REIGNS_OF_A_SHARD - 1);
        if let Some(at) = oldest_of_too_many.or((self.marks.len() >= MAX_MARKS).then_some(0)) {
            self.marks.remove(at);
        }
        self.marks.push(mark);
        fading
    }
}

fn read(disk: &dyn Disk, name: &str) -> Option<Edition> {
    let file = disk.open(name, Mode::ReadOnly).ok()?;
    let length = file.size().ok()?.min(MAX_FILE_BYTES) as usize;
    let bytes = file.read_vec(0, length, Reach::Device).ok()?;
    Edition::decode(superblock::unwrap(&bytes)?.1).ok()
}

fn open(disk: &dyn Disk, name: &str) -> io::Result<Arc<dyn File>> {
    let file = match disk.open(name, Mode::Existing) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => disk.open(name, Mode::Create)?,
        opened => opened?,
    };
    disk.sync()?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::simulated::SimulatedDisk;

    fn mark(shard: u32, reign: u64, last_write: u64) -> ShardMark {
        ShardMark { shard, reign, last_write, ..ShardMark::default() }
    }

    #[test]
    fn the_last_mark_of_each_of_a_shard_s_latest_reigns_is_kept() {
        let mut edition = Edition::default();
        for it in [mark(0, 1, 5), mark(0, 1, 7), mark(0, 1, 6), mark(0, 2, 90)] {
            edition.add(it);
        }
        (0..20).for_each(|reign| drop(edition.add(mark(1, reign, 1))));
        let of_second = (12..20).map(|reign| mark(1, reign, 1));
        let expected = [mark(0, 1, 7), mark(0, 2, 90)].into_iter().chain(of_second);
        assert_eq!(edition.marks, Vec::from_iter(expected));
    }

    #[test]
    fn a_torn_save_leaves_the_one_before_it() {
        let disk = SimulatedDisk::new(0);
        for last_write in 1..=3 {
            let marks = Marks::load(&disk);
            marks.save(&disk, marks.add(vec![mark(0, 1, last_write)]).0).unwrap();
            assert_eq!(Marks::load(&disk).all(), [mark(0, 1, last_write)]);
        }
        disk.flip(NAMES[0], 20);
        assert_eq!(Marks::load(&disk).all(), [mark(0, 1, 2)]);
    }
}
