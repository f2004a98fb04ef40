//! Room that is kept for the writes without which a full disk could not be emptied.
//!
//! To delete a chunk, a node must first write: a group's epoch, or an entry in a segment's table. On a
//! file system that copies on write, even an overwrite needs a free block, and another program may
//! have taken the last. So the folder has a few files of noise, which are removed one at a time.

use std::io::ErrorKind::{NotFound, QuotaExceeded, StorageFull};
use std::io::{self, IoSlice, IoSliceMut};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use super::{Disk, File, Mode, Reach, Stamp};

/// Whatever filled the disk may take the room of one too, before the node has done with it.
const FILES: u64 = 8;

/// Together they take this part of what the store does, since a larger store has more tables.
const STORE_PARTS: u64 = 1024;
const FILE_BYTES: RangeInclusive<u64> = 128 << 10..=8 << 20;

/// None is made unless this much stays free, which is what a compaction needs.
const LEFT_FREE_BYTES: u64 = 32 << 20;

/// A disk that answers a lack of room by dropping ballast, but not for the sake of new chunks.
#[derive(Clone)]
pub(crate) struct BallastedDisk {
    disk: Arc<dyn Disk>,
    /// Whether a new file of this name is for chunks or the archive. Deletes can do without those.
    is_for_chunks: fn(&str) -> bool,
}

/// A name that starts with a dot does not make a folder count as used.
fn name(number: u64) -> String {
    format!(".ballast-{number}")
}

impl BallastedDisk {
    pub(crate) fn new(disk: Arc<dyn Disk>, is_for_chunks: fn(&str) -> bool) -> Self {
        Self { disk, is_for_chunks }
    }

    /// Makes up the ballast for a store of `store_bytes`, as far as there is room. This blocks.
    pub(crate) fn fill(&self, store_bytes: u64) -> io::Result<()> {
        let wanted = (store_bytes / STORE_PARTS / FILES).next_power_of_two();
        let wanted = wanted.clamp(*FILE_BYTES.start(), *FILE_BYTES.end());
        for name in (0..FILES).map(name) {
            let size = self.disk.open(&name, Mode::ReadOnly).and_then(|file| file.size());
            if size.unwrap_or(0) < wanted && self.disk.free_bytes()? >= wanted + LEFT_FREE_BYTES {
                // Zeros would be compressed away.
                let mut noise = vec![0; wanted as usize];
                rand::fill(&mut noise[..]);
                self.disk.open(&name, Mode::Create)?.write_slice(&noise, 0)?;
            }
        }
        Ok(())
    }

    /// Repeats `change` until it has room, or there is no ballast left.
    fn with_room<T>(&self, mut change: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        for name in (0..FILES).map(name) {
            match change() {
                Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {}
                outcome => return outcome,
            }
            match self.disk.remove(&name) {
                Ok(()) => tracing::warn!("the disk has no free block, so ballast was removed"),
                Err(error) if error.kind() == NotFound => {}
                Err(error) => return Err(error),
            }
        }
        change()
    }
}

impl Disk for BallastedDisk {
    fn open(&self, name: &str, mode: Mode) -> io::Result<Arc<dyn File>> {
        // Chunks are written only through the handle that made their file.
        if mode == Mode::ReadOnly || mode != Mode::Existing && (self.is_for_chunks)(name) {
            return self.disk.open(name, mode);
        }
        let file = self.with_room(|| self.disk.open(name, mode))?;
        Ok(Arc::new(BallastedFile { file, disk: self.clone() }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.with_room(|| self.disk.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }

    fn names(&self) -> io::Result<Vec<String>> {
        self.disk.names()
    }

    fn listed_inodes(&self) -> io::Result<Vec<(String, u64)>> {
        self.disk.listed_inodes()
    }

    fn stamp(&self, name: &str) -> io::Result<Stamp> {
        self.disk.stamp(name)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
}

struct BallastedFile {
    file: Arc<dyn File>,
    disk: BallastedDisk,
}

impl File for BallastedFile {
    fn write(&self, buffers: &mut [IoSlice<'_>], offset: u64) -> io::Result<()> {
        // A write that fails may have moved the buffers on.
        self.disk.with_room(|| self.file.write(&mut buffers.to_vec(), offset))
    }

    fn punch(&self, range: Range<u64>) -> io::Result<bool> {
        self.disk.with_room(|| self.file.punch(range.clone()))
    }

    /// It is never repeated: a second sync would succeed without the bytes that the first lost.
    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn read(&self, buffers: &mut [IoSliceMut<'_>], offset: u64, reach: Reach) -> io::Result<()> {
        self.file.read(buffers, offset, reach)
    }

    fn evict(&self) -> io::Result<()> {
        self.file.evict()
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn footprint(&self) -> io::Result<u64> {
        self.file.footprint()
    }
}
