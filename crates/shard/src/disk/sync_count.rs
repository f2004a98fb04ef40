//! Tells a log whose end was damaged from one whose last write was torn by a power cut.
//!
//! Damage to the last writes of a log looks like a torn write, and a log that was cut short looks
//! whole. So each write carries its number, which is copied to a file of its own once the write is
//! synced. A log that ends before that number has lost writes.
//!
//! An operator removes that file to go on without them.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::member::DiskError;

const NAME: &str = "tally";

/// How many writes to the log have been synced.
pub(super) struct SyncCount {
    file: File,
    count: u64,
    /// Unless the copy is synced, a power cut can leave an older one, which is a weaker check.
    pub(super) is_synced: bool,
}

impl SyncCount {
    pub(super) fn exists(folder: &Path) -> io::Result<bool> {
        folder.join(NAME).try_exists()
    }

    /// `count` is the number of the last write that the log in `folder` still has.
    pub(super) fn open(folder: &Path, count: u64) -> Result<Self, DiskError> {
        let (path, mut bytes) = (folder.join(NAME), Vec::new());
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.read_to_end(&mut bytes)?;
        // A count that is itself torn or damaged shows nothing.
        let synced = bytes.first_chunk().copied().map(u64::from_be_bytes);
        match synced.filter(|synced| bytes == encode(*synced) && *synced > count) {
            Some(synced) => Err(DiskError::Damaged(format!(
                "the log has only {count} of the {synced} writes that were synced"
            ))),
            None => Ok(Self { file, count, is_synced: false }),
        }
    }

    /// The number for the next write.
    pub(super) fn next(&self) -> u64 {
        self.count + 1
    }

    /// That write has been synced.
    pub(super) fn advance(&mut self) -> io::Result<()> {
        self.count += 1;
        self.file.write_all_at(&encode(self.count), 0)?;
        if self.is_synced { self.file.sync_data() } else { Ok(()) }
    }
}

fn encode(count: u64) -> Vec<u8> {
    [count, !count].map(u64::to_be_bytes).concat()
}
