//! A disk that took no writes when its node started.

use std::io;
use std::sync::Arc;

use rustix::io::Errno;

use super::{Disk, File, Mode, Stamp};

/// Refuses every change, even once the disk would take it. What was recovered from such a disk was
/// neither synced nor tidied, so nothing may be built on it.
pub(crate) struct ReadOnlyDisk(pub(crate) Arc<dyn Disk>);

impl Disk for ReadOnlyDisk {
    fn open(&self, name: &str, mode: Mode) -> io::Result<Arc<dyn File>> {
        if mode == Mode::ReadOnly { self.0.open(name, mode) } else { Err(Errno::ROFS.into()) }
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        Err(Errno::ROFS.into())
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        Err(Errno::ROFS.into())
    }

    fn sync(&self) -> io::Result<()> {
        Err(Errno::ROFS.into())
    }

    fn names(&self) -> io::Result<Vec<String>> {
        self.0.names()
    }

    fn listed_inodes(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.listed_inodes()
    }

    fn stamp(&self, name: &str) -> io::Result<Stamp> {
        self.0.stamp(name)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}
