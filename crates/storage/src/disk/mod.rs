//! All of a node's file I/O goes through [`Disk`] and [`File`], so that tests and the simulator can
//! put a disk that tears writes and fails syncs in place of the real one.
//!
//! The store assumes this much of a disk, and no more:
//!
//! - Written bytes are durable once their file has been synced, and names once the folder has.
//! - A power cut keeps any part of the unsynced writes, but leaves the bytes around them alone.
//! - After a sync fails, reads may show bytes that will never reach the disk, however many later
//!   syncs succeed.

mod ballast;
mod local;
mod read_only;
#[cfg(any(test, fuzzing))]
#[cfg_attr(fuzzing, allow(dead_code))]
pub(crate) mod simulated;
mod throttled;
mod timed;

use std::io::{self, IoSlice, IoSliceMut};
use std::ops::Range;
use std::sync::Arc;

pub(crate) use ballast::BallastedDisk;
pub(crate) use local::{FolderLock, LocalDisk};
pub(crate) use read_only::ReadOnlyDisk;
pub use throttled::Throttle;
pub(crate) use throttled::ThrottledDisk;
pub(crate) use timed::{Activity, TimedDisk};

/// A flat folder of files.
pub trait Disk: Send + Sync {
    /// The names of its files.
    fn names(&self) -> io::Result<Vec<String>>;

    /// The inode of each file, by name, as far as the folder's listing tells. [`Disk::stamp`] is the
    /// authority, but costs a call for each file.
    fn listed_inodes(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.names()?.into_iter().map(|name| (name, Stamp::default().inode)).collect())
    }

    /// Shows whether another program has replaced a file. A disk that no other program can reach
    /// need only say whether the file is there.
    fn stamp(&self, name: &str) -> io::Result<Stamp> {
        self.open(name, Mode::ReadOnly).map(|_| Stamp::default())
    }

    /// Each handle hears of a failure to write back once, so those who sync must not share one.
    fn open(&self, name: &str, mode: Mode) -> io::Result<Arc<dyn File>>;

    /// Replaces any file that is called `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Handles that are open can still be used.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes the folder's names durable.
    fn sync(&self) -> io::Result<()>;

    /// The room that is left on its filesystem.
    fn free_bytes(&self) -> io::Result<u64>;
}

/// Which file has a name, and when it was last written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    inode: u64,
    modified: (i64, u64),
}

impl Stamp {
    pub(crate) fn inode(self) -> u64 {
        self.inode
    }

    pub(crate) fn modified_ns(self) -> u64 {
        (self.modified.0 as u64).wrapping_mul(1_000_000_000).wrapping_add(self.modified.1)
    }
}

/// How a file is opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Fails if there is none of that name.
    Existing,
    /// The same, but only to read it, which a disk allows even when it has stopped taking writes.
    ReadOnly,
    /// Makes an empty file, replacing any of that name.
    Create,
    /// The same, but writes go past the page cache. Their buffers and offsets must be whole pages.
    CreateDirect,
}

/// How far a read may go for its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// Fails with [`io::ErrorKind::WouldBlock`] rather than wait for the device.
    Cache,
    /// Waits for the device if need be.
    Device,
    /// The same, but what the device gives is not kept in the cache, if the kernel can help it.
    Once,
    /// The device fills the buffers itself, if they are whole pages. That takes the least CPU.
    Direct,
    /// Passes over what the cache holds, as that would hide damage.
    PastCache,
}

/// A handle to a file.
pub trait File: Send + Sync {
    /// Fills every buffer, or fails.
    fn read(&self, buffers: &mut [IoSliceMut<'_>], offset: u64, reach: Reach) -> io::Result<()>;

    /// Writes every buffer, or fails having written any part of them.
    fn write(&self, buffers: &mut [IoSlice<'_>], offset: u64) -> io::Result<()>;

    /// Makes what has been written durable.
    fn sync(&self) -> io::Result<()>;

    /// Drops the file's clean pages from the cache.
    fn evict(&self) -> io::Result<()>;

    /// Advises that the cache need not keep a range. Nothing but speed depends on it.
    fn forget(&self, _range: Range<u64>) {}

    /// Its length in bytes.
    fn size(&self) -> io::Result<u64>;

    /// The bytes of disk that the file takes, which leaves out its holes.
    fn footprint(&self) -> io::Result<u64>;

    /// Gives a range's space back to the filesystem. It then reads as zeros.
    ///
    /// Says whether the space stays taken until the bytes that were written together with it are written again.
    fn punch(&self, range: Range<u64>) -> io::Result<bool>;

    /// Reads into a new buffer.
    fn read_vec(&self, offset: u64, length: usize, reach: Reach) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.read(&mut [IoSliceMut::new(&mut bytes)], offset, reach)?;
        Ok(bytes)
    }

    /// Writes one buffer.
    fn write_slice(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write(&mut [IoSlice::new(bytes)], offset)
    }
}
