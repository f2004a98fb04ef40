//! What an interrupted download leaves for the next one to the same file: its draft, and beside that a
//! record of the ranges that it has.
//!
//! Neither is synced, and neither is trusted. The next download reads those ranges, and holds the whole
//! file to the object's checksum.

use std::fs::{self, File, Metadata};
use std::io::{self, BufReader};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use keelhaul_client::ObjectInfo;
use keelhaul_model::checksum::BodySum;
use keelhaul_node::files;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::local::DRAFT;

/// A smaller download starts afresh, and leaves nothing.
const LEAST_BYTES: u64 = 32 << 20;

/// A command that is killed outright forgets at most so much.
const RECORD_EVERY: u64 = 4 << 20;

/// Each takes a stream. Only a record that has been tampered with has more.
const MOST_RANGES: usize = 256;

/// A draft that this process has locked. Dropping it keeps the draft, if that is worth going on from.
pub(super) struct Resumable {
    draft: File,
    path: PathBuf,
    pub(super) progress: Arc<Progress>,
}

pub(super) struct Progress {
    file: File,
    path: PathBuf,
    /// With the bytes that have come since it was saved.
    record: Mutex<(Record, u64)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Record {
    /// The object's size and checksum.
    object: (u64, u64),
    /// In order, and apart.
    has: Vec<Range<u64>>,
}

impl Resumable {
    /// The draft of `object` for `dest`, with its path. There is none if the object is small, or another
    /// download has that draft. Whatever an earlier one has left of another object is removed.
    pub(super) fn open(
        dest: &Path,
        object: &ObjectInfo,
        mode: u32,
    ) -> Option<(Self, File, PathBuf)> {
        let mut name = BodySum::default();
        name.update(dest.file_name()?.as_bytes());
        let beside = |kind| format!("{}{:016x}{kind}{}", DRAFT.0, name.checksum, DRAFT.1);
        let [path, record_path] = ["-draft", "-record"].map(|it| dest.with_file_name(beside(it)));
        let is_large = object.size >= LEAST_BYTES;
        let draft = open_own(&path, dest, is_large.then_some(mode | 0o600))?;
        match draft.try_lock() {
            Ok(()) => {}
            Err(fs::TryLockError::WouldBlock) => return None,
            // Where nothing can be locked, no download has a draft of this name.
            Err(_) => return fs::remove_file(&path).ok().and(None),
        }
        // Its last holder may have renamed it into place meanwhile.
        if !is_at(&draft, &path) {
            return None;
        }
        let Some(file) = open_own(&record_path, dest, Some(0o600)) else {
            return fs::remove_file(&path).ok().and(None);
        };
        let (object, length) = ((object.size, object.checksum), draft.metadata().ok()?.len());
        let record = Record::read(&file)
            .filter(|it| it.object == object && it.fits(length) && length <= object.0)
            .unwrap_or(Record { object, has: Vec::new() });
        let progress = Progress { file, path: record_path, record: Mutex::new((record, 0)) };
        let resumable = Self { draft, path: path.clone(), progress: progress.into() };
        if resumable.has().is_empty() {
            resumable.draft.set_len(0).ok()?;
        }
        let file = resumable.draft.try_clone().ok().filter(|_| is_large)?;
        Some((resumable, file, path))
    }

    pub(super) fn has(&self) -> Vec<Range<u64>> {
        self.progress.record.lock().0.has.clone()
    }

    /// Nothing is to be kept: the draft is whole, or is of no use.
    pub(super) fn forget(&self) {
        self.progress.record.lock().0 = Record::default();
    }
}

impl Drop for Resumable {
    fn drop(&mut self) {
        let record = &self.progress.record.lock().0;
        if record.has.is_empty() || self.progress.save(record).is_err() {
            _ = fs::remove_file(&self.progress.path);
            if is_at(&self.draft, &self.path) {
                _ = fs::remove_file(&self.path);
            }
        }
    }
}

impl Progress {
    pub(super) fn add(&self, range: Range<u64>) {
        let (record, unsaved) = &mut *self.record.lock();
        // A write may end after the download has been given up.
        if range.end > record.object.0 {
            return;
        }
        *unsaved += range.end - range.start;
        record.add(range);
        if *unsaved >= RECORD_EVERY && self.save(record).is_ok() {
            *unsaved = 0;
        }
    }

    /// What is left of a longer record is never read.
    fn save(&self, record: &Record) -> io::Result<()> {
        self.file.write_all_at(&serde_json::to_vec(record)?, 0)
    }
}

impl Record {
    fn read(file: &File) -> Option<Self> {
        let text = BufReader::new(io::Read::take(file, 64 * MOST_RANGES as u64));
        serde_json::Deserializer::from_reader(text).into_iter().next()?.ok()
    }

    fn fits(&self, length: u64) -> bool {
        let ends = self.has.iter().flat_map(|it| [it.start, it.end]);
        self.has.len() <= MOST_RANGES
            && ends.clone().is_sorted_by(|a, b| a < b)
            && ends.last().is_none_or(|end| end <= length)
    }

    fn add(&mut self, range: Range<u64>) {
        self.has.insert(self.has.partition_point(|it| it.start < range.start), range);
        self.has.dedup_by(|next, last| {
            let meet = next.start <= last.end;
            last.end = if meet { next.end.max(last.end) } else { last.end };
            meet
        });
    }
}

/// Opens the file at `path`, or makes it if it has a `mode` for that. Its name can be foreseen, so one
/// that exists must belong to someone who could replace `dest` anyway.
fn open_own(path: &Path, dest: &Path, mode: Option<u32>) -> Option<File> {
    let mut options = File::options();
    options.read(true).write(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK);
    if let Some(made) =
        mode.and_then(|it| options.clone().create_new(true).mode(it).open(path).ok())
    {
        return Some(made);
    }
    let file = options.open(path).ok()?;
    let found = file.metadata().ok()?;
    let is_owner_of = |path| fs::metadata(path).is_ok_and(|it| it.uid() == found.uid());
    let is_trusted = found.uid() == rustix::process::geteuid().as_raw()
        || is_owner_of(dest)
        || is_owner_of(files::folder_of(dest));
    (found.is_file() && found.nlink() == 1 && is_trusted).then_some(file)
}

fn is_at(file: &File, path: &Path) -> bool {
    let identity = |it: io::Result<Metadata>| it.ok().map(|it| (it.dev(), it.ino()));
    identity(file.metadata()).is_some_and(|it| Some(it) == identity(fs::symlink_metadata(path)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn object(size: u64, checksum: u64) -> ObjectInfo {
        ObjectInfo { size, checksum, ..ObjectInfo::default() }
    }

    /// A folder in which a download to `film` has been interrupted.
    fn interrupted() -> (tempfile::TempDir, PathBuf) {
        let folder = tempfile::tempdir().unwrap();
        let dest = folder.path().join("film");
        let (first, file, _) = Resumable::open(&dest, &object(LEAST_BYTES, 7), 0o644).unwrap();
        file.set_len(900).unwrap();
        [500..600, 0..100, 100..200, 600..900].into_iter().for_each(|it| first.progress.add(it));
        (folder, dest)
    }

    #[test]
    fn a_draft_is_taken_up_by_one_download_of_the_same_object() {
        let (_folder, dest) = interrupted();
        let open = || Resumable::open(&dest, &object(LEAST_BYTES, 7), 0o644);
        let second = open().unwrap();
        assert_eq!(second.0.has(), [0..200, 500..900]);
        assert!(open().is_none());
    }

    #[test]
    fn a_draft_of_another_object_is_removed() {
        for other in [object(LEAST_BYTES, 8), object(5, 7)] {
            let (folder, dest) = interrupted();
            let opened = Resumable::open(&dest, &other, 0o644);
            assert!(
                opened
                    .is_none_or(|it| it.0.has().is_empty() && it.1.metadata().unwrap().len() == 0)
            );
            assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
        }
    }

    #[test]
    fn a_link_in_place_of_a_draft_is_not_written_through() {
        let links: [fn(PathBuf, PathBuf) -> io::Result<()>; 2] =
            [std::os::unix::fs::symlink, fs::hard_link];
        for link in links {
            let (folder, dest) = interrupted();
            let path = Resumable::open(&dest, &object(LEAST_BYTES, 7), 0o644).unwrap().2;
            let precious = folder.path().join("precious");
            fs::rename(&path, &precious).unwrap();
            link(precious.clone(), path).unwrap();
            assert!(Resumable::open(&dest, &object(LEAST_BYTES, 8), 0o644).is_none());
            assert_eq!(fs::metadata(precious).unwrap().len(), 900);
        }
    }
}
