//! Ordinary files for raft-engine, with the checks that it does not make itself.
//!
//! - While it opens a log, it takes any error in the last file for a torn write, and cuts the file
//!   there. It also passes over a file that it could not look up. Here nothing is cut or written
//!   until every file has been read without an error, and no cut may remove a write that was synced.
//! - It never reads what it has written until the next start. So the files that it has open are
//!   listed here, for the member to check while it runs.
//! - It syncs two files as it is dropped, and panics if a sync fails. On a failing disk the second
//!   panic would abort the process. Those syncs are left out, since every write has its own.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use raft_engine::env::{DefaultFileSystem as Plain, FileSystem, Handle, Permission, WriteExt};

use super::log_format::{self, Name};
use super::{forget_cached_pages, has_lost_name};
use crate::member::DiskError;

type PlainFile = <Plain as FileSystem>::Handle;
type PlainStream = <Plain as FileSystem>::Reader;

/// Clones share the list of files.
#[derive(Clone)]
pub(super) struct LogFiles(Arc<Shared>);

struct Shared {
    /// Until the log is open.
    opening: Mutex<Option<Opening>>,
    /// A file leaves this before it is renamed or deleted, so that no check takes that for a loss.
    in_use: Mutex<BTreeMap<PathBuf, Arc<Watched>>>,
    is_closing: AtomicBool,
    secret: [u8; 8],
}

struct Opening {
    /// The files that the engine has yet to open.
    unopened: BTreeSet<PathBuf>,
    /// The first reason why the log must be left as it is.
    obstacle: Option<DiskError>,
    /// An operator has agreed to lose the writes that follow any damage.
    may_lose_writes: bool,
}

/// A file that the next start would read.
struct Watched {
    path: PathBuf,
    name: Name,
    file: File,
    /// Where its last write ends. What follows is zeros, or is left from an earlier use.
    end: AtomicU64,
}

pub(super) struct LogFile {
    files: LogFiles,
    file: Arc<PlainFile>,
    /// `None` for a spare file, which holds nothing.
    watched: Option<Arc<Watched>>,
}

/// Reads or writes a [`LogFile`].
pub(super) struct Stream {
    stream: PlainStream,
    file: Arc<LogFile>,
}

impl LogFiles {
    pub(super) fn new(folder: &Path, may_lose_writes: bool) -> io::Result<Self> {
        let (secret, mut unopened) = (secret(folder)?, BTreeSet::new());
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            let file = File::open(&path)?;
            // After a failed sync, Linux may keep pages in its cache that will never reach the disk.
            // A member that read them back would build on entries which a power cut takes away.
            file.sync_data()?;
            forget_cached_pages(&file)?;
            unopened.extend(Name::of(&path).map(|_| path));
        }
        let opening = Mutex::new(Some(Opening { unopened, obstacle: None, may_lose_writes }));
        Ok(Self(Arc::new(Shared {
            opening,
            in_use: Mutex::default(),
            is_closing: false.into(),
            secret,
        })))
    }

    /// What each write must carry, to be told from bytes that only look like a write.
    pub(super) fn secret(&self) -> &[u8] {
        &self.0.secret
    }

    /// Fails if anything stood in the engine's way, whatever the engine made of that.
    pub(super) fn end_opening(&self) -> Result<(), DiskError> {
        self.0.opening.lock().take().and_then(|it| it.obstacle).map_or(Ok(()), Err)
    }

    /// Nothing may be written after this.
    pub(super) fn stop_syncing(&self) {
        self.0.is_closing.store(true, SeqCst);
    }

    /// The files that the next start would read.
    pub(super) fn paths(&self) -> Vec<PathBuf> {
        self.0.in_use.lock().keys().cloned().collect()
    }

    /// Fails if the next start would not find one of the files that are being used.
    pub(super) fn check_names(&self) -> Result<(), DiskError> {
        let all = Vec::from_iter(self.0.in_use.lock().values().cloned());
        match all.iter().find(|it| has_lost_name(&it.file, &it.path) && self.uses(it)) {
            Some(lost) => Err(DiskError::Damaged(format!(
                "{} has been removed or replaced",
                lost.path.display()
            ))),
            None => Ok(()),
        }
    }

    /// Reads one of the [files](Self::paths) from the disk itself, and verifies its checksums.
    pub(super) fn verify(&self, path: &Path) -> Result<(), DiskError> {
        let Some(watched) = self.0.in_use.lock().get(path).cloned() else { return Ok(()) };
        let end = watched.end.load(SeqCst);
        let damaged = |what| DiskError::Damaged(format!("{} is {what}", path.display()));
        forget_cached_pages(&watched.file)?;
        let result = match watched.read(0, end) {
            Ok(bytes) => log_format::first_flaw(&bytes, watched.name)
                .map_or(Ok(()), |offset| Err(damaged(format!("broken at byte {offset}")))),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(damaged(format!("shorter than the {end} bytes that were written")))
            }
            Err(error) => Err(DiskError::unreadable(path, &error)),
        };
        // A file that has been recycled meanwhile may hold anything.
        if self.uses(&watched) { result } else { Ok(()) }
    }

    fn uses(&self, watched: &Arc<Watched>) -> bool {
        self.0.in_use.lock().get(&watched.path).is_some_and(|it| Arc::ptr_eq(it, watched))
    }

    fn wrap(&self, path: &Path, file: io::Result<PlainFile>) -> io::Result<LogFile> {
        let watch = |name| {
            let file = File::open(path)?;
            let was_there =
                self.0.opening.lock().as_mut().is_some_and(|it| it.unopened.remove(path));
            let end = AtomicU64::new(if was_there { file.metadata()?.len() } else { 0 });
            let watched = Arc::new(Watched { path: path.to_owned(), name, file, end });
            self.0.in_use.lock().insert(path.to_owned(), watched.clone());
            Ok(watched)
        };
        self.noting(file.and_then(|file| {
            let watched = Name::of(path).map(watch).transpose().map_err(|it: io::Error| it)?;
            Ok(LogFile { files: self.clone(), file: Arc::new(file), watched })
        }))
    }

    /// Remembers an error that comes while the log is opened.
    fn noting<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|error| self.obstruct(DiskError::Failed(format!("the log: {error}"))))
    }

    fn obstruct(&self, obstacle: DiskError) {
        if let Some(opening) = &mut *self.0.opening.lock() {
            opening.obstacle.get_or_insert(obstacle);
        }
    }

    /// Fails if the engine is about to act on a log that it has not seen whole.
    fn check_opening(&self) -> io::Result<()> {
        let Some(opening) = &mut *self.0.opening.lock() else { return Ok(()) };
        if let Some(missed) = opening.unopened.first() {
            let reason = format!("the log: {} could not be looked up", missed.display());
            opening.obstacle.get_or_insert(DiskError::Failed(reason));
        }
        opening.obstacle.clone().map_or(Ok(()), |obstacle| Err(io::Error::other(obstacle)))
    }

    /// Each write is synced before the next begins. So only the last can be torn, and what is broken
    /// ahead of a whole write is damage.
    fn check_cut(&self, watched: &Watched, offset: u64) -> io::Result<()> {
        let is_checked = self.0.opening.lock().as_ref().is_some_and(|it| !it.may_lose_writes);
        if is_checked && watched.name.is_synced_in_order {
            let tail = self.noting(watched.read(offset, watched.end.load(SeqCst)))?;
            if log_format::has_later_write(&tail, watched.name, self.secret()) {
                self.obstruct(DiskError::Damaged(format!(
                    "{} is broken at byte {offset}, ahead of writes that were synced",
                    watched.path.display()
                )));
            }
        }
        self.check_opening()
    }
}

/// Draws one if the log in `folder` has none. Losing it only makes earlier writes prove nothing.
fn secret(folder: &Path) -> io::Result<[u8; 8]> {
    let path = folder.join("secret");
    let kept = if path.try_exists()? { fs::read(&path)?.try_into().ok() } else { None };
    kept.map(Ok).unwrap_or_else(|| {
        let secret = rand::random();
        fs::write(path, secret).map(|()| secret)
    })
}

impl Watched {
    fn read(&self, start: u64, end: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; end.saturating_sub(start) as usize];
        self.file.read_exact_at(&mut bytes, start).map(|()| bytes)
    }
}

impl FileSystem for LogFiles {
    type Handle = LogFile;
    type Reader = Stream;
    type Writer = Stream;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        self.check_opening()?;
        self.wrap(path.as_ref(), Plain.create(&path))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        self.wrap(path.as_ref(), Plain.open(&path, permission))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.0.in_use.lock().remove(path.as_ref());
        Plain.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.0.in_use.lock().remove(from.as_ref());
        Plain.rename(from, to)
    }

    fn new_reader(&self, file: Arc<LogFile>) -> io::Result<Stream> {
        self.check_opening()?;
        Ok(Stream { stream: Plain.new_reader(file.file.clone())?, file })
    }

    fn new_writer(&self, file: Arc<LogFile>) -> io::Result<Stream> {
        self.check_opening()?;
        Ok(Stream { stream: Plain.new_writer(file.file.clone())?, file })
    }
}

impl Handle for LogFile {
    /// The engine calls this only while it opens the log, to cut off what it takes for a torn write.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        let Some(watched) = &self.watched else { return self.file.truncate(offset) };
        self.files.check_cut(watched, offset as u64)?;
        watched.end.store(offset as u64, SeqCst);
        self.files.noting(self.file.truncate(offset))
    }

    fn file_size(&self) -> io::Result<usize> {
        self.files.noting(self.file.file_size())
    }

    fn sync(&self) -> io::Result<()> {
        let is_closing = self.files.0.is_closing.load(SeqCst);
        if is_closing { Ok(()) } else { self.files.noting(self.file.sync()) }
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.files.noting(self.stream.read(buffer))
    }
}

impl Seek for Stream {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.stream.seek(position)
    }
}

impl Write for Stream {
    /// The engine gives each of its writes whole.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.files.noting(self.stream.write_all(bytes))?;
        let end = self.stream.stream_position()?;
        self.file.watched.iter().for_each(|it| it.end.store(end, SeqCst));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}

impl WriteExt for Stream {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.stream.truncate(offset)
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.stream.allocate(offset, size)
    }
}
