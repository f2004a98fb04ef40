//! Ordinary files for raft-engine, with two differences.
//!
//! They grow by zeros that are really written. Space that is only reserved must be marked as used
//! when an entry reaches it, so that a sync also writes metadata, and waits for the filesystem's journal.
//!
//! Closing them does not sync them. raft-engine syncs two files as it is dropped, and panics if a sync
//! fails. On a failing disk the second panic would abort the process. Those syncs are not needed,
//! since every write has its own.

use std::io::{Result, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use raft_engine::env::{DefaultFileSystem as Plain, FileSystem, Handle, Permission, WriteExt};

type PlainFile = <Plain as FileSystem>::Handle;
type PlainWriter = <Plain as FileSystem>::Writer;

/// The kernel sizes its folios by the write that makes them, and a sync pays for the size of each
/// folio that it touches.
static ZEROS: [u8; 16 << 10] = [0; 16 << 10];

#[derive(Default)]
pub(super) struct LogFiles {
    is_closing: Arc<AtomicBool>,
}

pub(super) struct LogFile {
    file: Arc<PlainFile>,
    is_closing: Arc<AtomicBool>,
}

pub(super) struct LogWriter {
    file: Arc<PlainFile>,
    writer: PlainWriter,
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
    type Writer = LogWriter;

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
        Ok(LogWriter { file: handle.file.clone(), writer: Plain.new_writer(handle.file.clone())? })
    }
}

impl WriteExt for LogWriter {
    fn truncate(&mut self, offset: usize) -> Result<()> {
        self.writer.truncate(offset)
    }

    /// raft-engine asks for 2 MiB at a time, always past the last byte that it has written.
    fn allocate(&mut self, offset: usize, size: usize) -> Result<()> {
        if keelhaul_mux::task::trial("ZERO", 1) == 0 {
            return self.writer.allocate(offset, size);
        }
        assert!(offset as u64 >= self.writer.stream_position()?, "zeros would overwrite the log");
        let mut filler = Plain.new_writer(self.file.clone())?;
        filler.seek(SeekFrom::Start(offset as u64))?;
        let mut pieces = (0..size).step_by(ZEROS.len()).map(|done| ZEROS.len().min(size - done));
        pieces.try_for_each(|length| filler.write_all(&ZEROS[..length]))
    }
}

impl Write for LogWriter {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        self.writer.write(bytes)
    }

    fn flush(&mut self) -> Result<()> {
        self.writer.flush()
    }
}

impl Seek for LogWriter {
    fn seek(&mut self, to: SeekFrom) -> Result<u64> {
        self.writer.seek(to)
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
