//! What an interrupted download leaves for the next one to the same file: its draft, and a record that names
//! that draft and the ranges that it has.
//!
//! Only the record's name can be foreseen. Every download writes a new draft, and copies into it what the last one
//! has. So a writer that is still alive, as on another machine that shares the drive but not its locks, cannot
//! reach another's file. Nothing is trusted: the download holds the whole file to the object's checksum.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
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
use tokio::task::{block_in_place, spawn_blocking};

use super::local::{DRAFT, is_at};

/// A smaller download starts afresh, and leaves nothing.
const LEAST_BYTES: u64 = 32 << 20;

/// A command that is killed outright forgets at most so much.
const RECORD_EVERY: u64 = 4 << 20;

/// Each takes a stream. Only a record that has been tampered with has more.
const MOST_RANGES: usize = 256;

/// A command that is told to stop copies at most so much more from the last draft.
const COPY_STEP: u64 = 32 << 20;

/// A record that this process has locked. Dropping it keeps a draft, if that is worth going on from.
pub(super) struct Resumable {
    dest: PathBuf,
    /// That of this download's draft.
    id: u64,
    pub(super) progress: Arc<Progress>,
}

pub(super) struct Progress {
    file: File,
    /// With the bytes that have come since it was saved.
    record: Mutex<(Record, u64)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Record {
    /// The object's size and checksum.
    object: (u64, u64),
    /// The id of the draft that has the ranges. That of release 0.2.0 has none.
    draft: Option<u64>,
    /// That of a draft into which they are being copied.
    next: Option<u64>,
    /// In order, and apart.
    has: Vec<Range<u64>>,
}

impl Resumable {
    /// There is none if `object` is small, or another download to `dest` has the record. Whatever an earlier
    /// one has left of another object is removed.
    pub(super) fn open(dest: &Path, object: &ObjectInfo) -> Option<Self> {
        let (path, is_large) = (beside(dest, None, "record"), object.size >= LEAST_BYTES);
        let file = open_own(&path, dest, is_large)?;
        match file.try_lock() {
            Ok(()) => {}
            Err(fs::TryLockError::WouldBlock) => return None,
            // Where nothing can be locked, no download has a record.
            Err(_) => return fs::remove_file(&path).ok().and(None),
        }
        // Its last holder may have removed it meanwhile.
        if !is_at(&file, &path) {
            return None;
        }
        let (mut record, id) = (Record::read(&file).unwrap_or_default(), rand::random());
        record.next.replace(id).into_iter().for_each(|it| remove_draft(dest, Some(it)));
        if record.object != (object.size, object.checksum) || !record.fits() || !is_large {
            (record.object, record.has) = ((object.size, object.checksum), Vec::new());
        }
        let progress = Arc::new(Progress { file, record: Mutex::new((record, 0)) });
        let resumable = Some(Self { dest: dest.into(), id, progress }).filter(|_| is_large)?;
        // Before the draft is made, so that a kill leaves none that the next download cannot find.
        resumable.progress.save(&resumable.progress.record.lock().0).ok()?;
        Some(resumable)
    }

    /// Where this download is to make its draft.
    pub(super) fn draft_path(&self) -> PathBuf {
        beside(&self.dest, Some(self.id), "draft")
    }

    /// Copies into the new `draft` what the last one has, as far as that can be done, and removes the last one.
    /// Gives the ranges that `draft` then has.
    pub(super) async fn take_over(&self, draft: &File) -> io::Result<Vec<Range<u64>>> {
        let (last, ranges) = {
            let record = &self.progress.record.lock().0;
            (record.draft, record.has.clone())
        };
        let path = beside(&self.dest, last, "draft");
        let mut copied = Record::default();
        if let Some(from) = block_in_place(|| open_own(&path, &self.dest, false)) {
            let steps = |it: Range<u64>| {
                it.clone().step_by(COPY_STEP as usize).map(move |at| at..it.end.min(at + COPY_STEP))
            };
            for step in ranges.into_iter().flat_map(steps) {
                let (from, to) = (from.try_clone()?, draft.try_clone()?);
                // On a disk that is too full for both, the rest is fetched once the last draft has gone.
                let Ok(step) = spawn_blocking(move || copy(from, to, step)).await? else { break };
                copied.add(step);
            }
        }
        block_in_place(|| {
            remove_draft(&self.dest, last);
            let record = &mut self.progress.record.lock().0;
            (record.draft, record.has) = (record.next.take(), copied.has.clone());
            _ = self.progress.save(record);
        });
        Ok(copied.has)
    }

    /// Nothing is to be kept: the draft is whole, or is of no use.
    pub(super) fn forget(&self) {
        let record = &mut self.progress.record.lock().0;
        (record.object, record.has) = Default::default();
    }
}

impl Drop for Resumable {
    fn drop(&mut self) {
        let record = &mut self.progress.record.lock().0;
        record.next.take().into_iter().for_each(|it| remove_draft(&self.dest, Some(it)));
        if record.has.is_empty() || self.progress.save(record).is_err() {
            remove_draft(&self.dest, record.draft);
            let path = beside(&self.dest, None, "record");
            if is_at(&self.progress.file, &path) {
                _ = fs::remove_file(path);
            }
        }
    }
}

/// A record can name no file but a draft of its own `dest`.
fn beside(dest: &Path, id: Option<u64>, kind: &str) -> PathBuf {
    let mut name = BodySum::default();
    name.update(dest.file_name().unwrap_or_default().as_bytes());
    let id = id.map(|it| format!("{it:016x}")).unwrap_or_default();
    dest.with_file_name(format!("{}{:016x}{id}-{kind}{}", DRAFT.0, name.checksum, DRAFT.1))
}

fn remove_draft(dest: &Path, id: Option<u64>) {
    _ = fs::remove_file(beside(dest, id, "draft"));
}

/// The kernel does it, and shares the blocks where the file system can.
fn copy(mut from: File, mut to: File, range: Range<u64>) -> io::Result<Range<u64>> {
    from.seek(SeekFrom::Start(range.start))?;
    to.seek(SeekFrom::Start(range.start))?;
    let copied = io::copy(&mut from.take(range.end - range.start), &mut to)?;
    if copied == range.end - range.start {
        Ok(range)
    } else {
        Err(io::ErrorKind::UnexpectedEof.into())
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
        let text = BufReader::new(file.take(64 * MOST_RANGES as u64));
        serde_json::Deserializer::from_reader(text).into_iter().next()?.ok()
    }

    fn fits(&self) -> bool {
        let ends = self.has.iter().flat_map(|it| [it.start, it.end]);
        self.has.len() <= MOST_RANGES
            && ends.clone().is_sorted_by(|a, b| a < b)
            && ends.last().is_none_or(|end| end <= self.object.0)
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

/// Opens the file at `path`, or makes it if it `may_create`. Others can learn its name, so one
/// that exists must belong to someone who could replace `dest` anyway.
fn open_own(path: &Path, dest: &Path, may_create: bool) -> Option<File> {
    let mut options = File::options();
    options.read(true).write(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK);
    if may_create && let Ok(made) = options.clone().create_new(true).mode(0o600).open(path) {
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

#[cfg(test)]
mod tests {
    use super::*;

    fn object(size: u64, checksum: u64) -> ObjectInfo {
        ObjectInfo { size, checksum, ..ObjectInfo::default() }
    }

    /// Begins a download to `dest`, and says what its draft has.
    async fn begin(dest: &Path, object: &ObjectInfo) -> Option<(Resumable, File, Vec<Range<u64>>)> {
        let resumable = Resumable::open(dest, object)?;
        let draft = File::create_new(resumable.draft_path()).unwrap();
        let has = resumable.take_over(&draft).await.unwrap();
        Some((resumable, draft, has))
    }

    /// A folder in which a download to `film` has been interrupted, and the path of its draft.
    async fn interrupted() -> (tempfile::TempDir, PathBuf, PathBuf) {
        let folder = tempfile::tempdir().unwrap();
        let dest = folder.path().join("film");
        let (first, file, _) = begin(&dest, &object(LEAST_BYTES, 7)).await.unwrap();
        file.write_all_at(&[1; 900], 0).unwrap();
        [500..600, 0..100, 100..200, 600..900].into_iter().for_each(|it| first.progress.add(it));
        (folder, dest, first.draft_path())
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_draft_is_taken_up_by_one_download_of_the_same_object_and_its_writer_is_shut_out() {
        let (_folder, dest, path) = interrupted().await;
        let writer = File::options().write(true).open(&path).unwrap();
        // One that stops before it has copied them loses none.
        drop(Resumable::open(&dest, &object(LEAST_BYTES, 7)));
        let (second, _, has) = begin(&dest, &object(LEAST_BYTES, 7)).await.unwrap();
        assert_eq!(has, [0..200, 500..900]);
        assert!(Resumable::open(&dest, &object(LEAST_BYTES, 7)).is_none());

        writer.write_all_at(&[2; 900], 0).unwrap();
        assert_eq!(
            fs::read(second.draft_path()).unwrap(),
            [&[1; 200][..], &[0; 300], &[1; 400]].concat()
        );
        assert!(!path.exists());
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_draft_of_another_object_is_removed() {
        for other in [object(LEAST_BYTES, 8), object(5, 7)] {
            let (folder, dest, _) = interrupted().await;
            let opened = begin(&dest, &other).await;
            assert!(opened.is_none_or(|it| it.2.is_empty() && it.1.metadata().unwrap().len() == 0));
            assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_link_in_place_of_a_draft_or_a_record_is_not_followed() {
        let links: [fn(PathBuf, PathBuf) -> io::Result<()>; 2] =
            [std::os::unix::fs::symlink, fs::hard_link];
        for (link, is_record) in links.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let (folder, dest, draft) = interrupted().await;
            let path = if is_record { beside(&dest, None, "record") } else { draft };
            let (precious, bytes) = (folder.path().join("precious"), fs::read(&path).unwrap());
            fs::rename(&path, &precious).unwrap();
            link(precious.clone(), path).unwrap();
            assert!(begin(&dest, &object(LEAST_BYTES, 7)).await.is_none_or(|it| it.2.is_empty()));
            assert_eq!(fs::read(precious).unwrap(), bytes);
        }
    }
}
