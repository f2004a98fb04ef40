//! Ordinary files for raft-engine, except that closing them does not sync them.
//!
//! raft-engine syncs two files as it is dropped, and panics if a sync fails. On a failing disk the
//! second panic would abort the process. Those syncs are not needed, since every write has its own.

use std::io::Result;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use raft_engine::env::{DefaultFileSystem as Plain, FileSystem, Handle, Permission};

type PlainFile = <Plain as FileSystem>::Handle;

#[derive(Default)]
pub(super) struct LogFiles {
    is_closing: Arc<AtomicBool>,
}

pub(super) struct LogFile {
    file: Arc<PlainFile>,
    is_closing: Arc<AtomicBool>,
}

impl LogFiles {
    /// Nothing may be written after this.
    pub(super) fn stop_syncing(&self) {
        self.is_closing.store(true, Ordering::Relaxed);
    }

    fn wrap(&self, file: PlainFile) -> LogFile {
        LogFile { file: Arc::new(file), is_closing: self.is_closing.clone() }
    }
}

impl FileSystem for LogFiles {
    type Handle = LogFile;
    type Reader = <Plain as FileSystem>::Reader;
    type Writer = <Plain as FileSystem>::Writer;

    fn create<P: AsRef<Path>>(&self, path: P) -> Result<LogFile> {
        Ok(self.wrap(Plain.create(path)?))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> Result<LogFile> {
        Ok(self.wrap(Plain.open(path, permission)?))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> Result<()> {
        Plain.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> Result<()> {
        Plain.rename(from, to)
    }

    fn new_reader(&self, handle: Arc<LogFile>) -> Result<Self::Reader> {
        Plain.new_reader(handle.file.clone())
    }

    fn new_writer(&self, handle: Arc<LogFile>) -> Result<Self::Writer> {
        Plain.new_writer(handle.file.clone())
    }
}

impl Handle for LogFile {
    fn truncate(&self, offset: usize) -> Result<()> {
        self.file.truncate(offset)
    }

    fn file_size(&self) -> Result<usize> {
        self.file.file_size()
    }

    fn sync(&self) -> Result<()> {
        if self.is_closing.load(Ordering::Relaxed) { Ok(()) } else { self.file.sync() }
    }
}
